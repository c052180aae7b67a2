//! The hashes of the date, the assets and the rules.

use std::collections::BTreeMap;

use keelhaul_clearing::{Asset, AssetId, RuleId, Tracking};

use super::{
    Hash,
    forest::{Forest, Tree},
    hash,
    lanes::Lanes,
    stale::Stale,
};
use crate::{Catalog, PREFETCH_BATCH, State};

#[derive(Clone, Debug, Default)]
pub(super) struct CatalogTree {
    assets: RecordTree,
    rules: RecordTree,
    root: Hash,
    /// What the root is the hash of.
    pub preimage: Vec<u8>,
}

impl CatalogTree {
    pub fn touch_asset(&mut self, asset: AssetId) {
        self.assets.stale.insert(asset.0);
    }

    pub fn touch_rule(&mut self, rule: RuleId) {
        self.rules.stale.insert(rule.0);
    }

    pub fn touch_all(&mut self, catalog: &Catalog) {
        catalog.assets().for_each(|(asset, _)| self.touch_asset(asset));
        catalog.rules().for_each(|(rule, _)| self.touch_rule(rule));
    }

    pub fn work(&self) -> usize {
        self.assets.stale.len() + self.rules.stale.len()
    }

    pub fn update(&mut self, state: &State, lanes: &mut Lanes) {
        const WRITTEN: &str = "what was touched was also written";
        let (catalog, mut bytes) = (state.catalog(), Vec::new());
        let assets = self.assets.update(lanes, |ids, lanes| {
            state.prefetch_assets(ids.iter().copied().map(AssetId));
            for &id in ids {
                encode_asset(catalog.asset(AssetId(id)).expect(WRITTEN), &mut bytes);
                lanes.push_bytes(&bytes);
            }
        });
        let rules = self.rules.update(lanes, |ids, lanes| {
            ids.iter()
                .for_each(|&id| _ = lanes.push_hash(hash(catalog.rule(RuleId(id)).expect(WRITTEN).wasm())));
        });
        let (date, date_limit) = (catalog.date().0.to_le_bytes(), catalog.date_limit().to_le_bytes());
        let mut bytes = [&date[..], &date_limit, &assets, &rules].concat();
        if let Some(level) = catalog.raised_feature_level() {
            bytes.extend(level.0.to_le_bytes());
        }
        bytes.extend(catalog.is_day_closed().then_some(1));
        self.root = hash(&bytes);
        self.preimage = bytes;
    }

    pub fn root(&self) -> Hash {
        self.root
    }
}

/// Records by id, of which none is ever removed.
#[derive(Clone, Debug, Default)]
struct RecordTree {
    /// The hash of each, without which a change would encode and hash all the others of its bucket.
    records: BTreeMap<u32, Hash>,
    forest: Forest<u32>,
    tree: Option<Tree>,
    stale: Stale<u32>,
}

impl RecordTree {
    /// `push` queues the records of some ids.
    fn update(&mut self, lanes: &mut Lanes, mut push: impl FnMut(&[u32], &mut Lanes)) -> Hash {
        let (stale, mut hashes) = (self.stale.take(), Vec::new());
        stale.chunks(PREFETCH_BATCH).for_each(|ids| push(ids, lanes));
        lanes.finish(&mut hashes);
        let records = stale.iter().copied().zip(hashes);
        // A map that is made at once has full nodes, and so half the size.
        if self.records.is_empty() {
            self.records = records.collect();
        } else {
            self.records.extend(records);
        }
        let tree = *self.tree.get_or_insert_with(|| self.forest.plant());
        let records_from = |first| self.records.range(first..).map(|(&id, &hash)| (id, hash));
        self.forest.refresh(tree, &stale, records_from, lanes);
        self.forest.settle([tree], lanes);
        self.forest.hash(tree)
    }
}

/// The length of a record's terms tells its kind, and whether the fields of level 4 follow.
fn encode_asset(asset: &Asset, bytes: &mut Vec<u8>) {
    bytes.clear();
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
    if asset.has_level_4_fields() {
        bytes.extend([asset.decimals.is_some().into(), asset.decimals.unwrap_or(0)]);
        bytes.extend(asset.tolerance.0.to_le_bytes());
        if let Some(Tracking { first_due, due }) = asset.tracking {
            bytes.extend(first_due.0.to_le_bytes());
            bytes.push(due.is_some().into());
            bytes.extend(due.unwrap_or_default().0.to_le_bytes());
        }
    }
}
