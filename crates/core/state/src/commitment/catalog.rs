//! The hashes of the date, the assets and the rules.

use std::collections::BTreeSet;

use keelhaul_clearing::{Asset, AssetId, RuleId};

use super::{Hash, hash, list::ListTree};
use crate::Catalog;

#[derive(Clone, Debug, Default)]
pub(super) struct CatalogTree {
    assets: RecordTree,
    rules: RecordTree,
    root: Hash,
}

impl CatalogTree {
    pub fn touch_asset(&mut self, asset: AssetId) {
        self.assets.touched.insert(asset.0);
    }

    pub fn touch_rule(&mut self, rule: RuleId) {
        self.rules.touched.insert(rule.0);
    }

    pub fn update(&mut self, catalog: &Catalog) {
        let assets = self.assets.update(|id| catalog.asset(AssetId(id)).map(hash_asset));
        let rules = self.rules.update(|id| catalog.rule(RuleId(id)).map(|module| hash(module.wasm())));
        let (date, date_limit) = (catalog.date().0.to_le_bytes(), catalog.date_limit().to_le_bytes());
        let mut bytes = [&date[..], &date_limit, &assets, &rules].concat();
        if let Some(level) = catalog.raised_feature_level() {
            bytes.extend(level.0.to_le_bytes());
        }
        self.root = hash(&bytes);
    }

    pub fn root(&self) -> Hash {
        self.root
    }
}

/// Records by id, of which none is ever removed.
#[derive(Clone, Debug, Default)]
struct RecordTree {
    /// The hash of each, in order of id.
    records: Vec<(u32, Hash)>,
    tree: ListTree,
    touched: BTreeSet<u32>,
}

impl RecordTree {
    fn update(&mut self, hash_record: impl Fn(u32) -> Option<Hash>) -> Hash {
        for id in std::mem::take(&mut self.touched) {
            let record = (id, hash_record(id).expect("what was touched was also written"));
            match self.records.binary_search_by_key(&id, |&(id, _)| id) {
                Ok(place) => self.records[place] = record,
                Err(place) => self.records.insert(place, record),
            }
            self.tree.touch(id);
        }
        self.tree.hash(&self.records, &mut Vec::new())
    }
}

/// The length of a record's terms tells its kind.
fn hash_asset(asset: &Asset) -> Hash {
    let mut bytes = Vec::new();
    bytes.extend(asset.supply.0.to_le_bytes());
    bytes.extend(asset.rule.0.to_le_bytes());
    bytes.extend(asset.param.0.to_le_bytes());
    bytes.extend(asset.cost_max.to_le_bytes());
    bytes.extend(asset.charge_max.0.to_le_bytes());
    bytes.push(asset.listing.symbol.0.len() as u8);
    bytes.extend(asset.listing.symbol.0.bytes());
    if let Some(security) = asset.listing.security {
        bytes.extend(security.cash.0.to_le_bytes());
        bytes.extend(security.issuer.0.to_le_bytes());
        bytes.extend(security.price.0.to_le_bytes());
        bytes.extend(security.band_bps.to_le_bytes());
        bytes.extend(security.fee_bps.to_le_bytes());
        if let Some(coupon) = security.coupon {
            bytes.extend(coupon.rate_bps.to_le_bytes());
            bytes.push(coupon.frequency);
            bytes.extend(coupon.maturity.0.to_le_bytes());
            bytes.extend([coupon.end_of_month.into(), coupon.day_count as u8]);
            if let Some(dated) = coupon.dated {
                bytes.extend(dated.0.to_le_bytes());
            }
        }
    }
    hash(&bytes)
}
