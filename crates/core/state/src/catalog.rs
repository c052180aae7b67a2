//! The part of the state that belongs to no account.

use indexmap::IndexMap;
use itertools::Itertools;
use keelhaul_clearing::{Asset, AssetId, Date, FeatureLevel, RuleId, Write};
use keelhaul_rules::Module;
use rustc_hash::FxBuildHasher;

use crate::{
    assets::Assets,
    memory::{Directory, list_of, with_lists},
};

/// The date, the feature level, the assets and the rules. Every shard holds all of it. Copies share the assets that neither changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    date: Date,
    is_day_closed: bool,
    date_limit: u16,
    feature_level: FeatureLevel,
    assets: Assets,
    /// Only the venue chooses these keys, so an unkeyed hash cannot be flooded.
    rules: IndexMap<RuleId, Module, FxBuildHasher>,
    rules_digest: u64,
}

impl Catalog {
    /// The business date.
    #[inline]
    pub fn date(&self) -> Date {
        self.date
    }

    /// Whether the business date has been closed.
    #[inline]
    pub fn is_day_closed(&self) -> bool {
        self.is_day_closed
    }

    /// The business date, if it has been closed.
    pub fn closed_day(&self) -> Option<Date> {
        self.is_day_closed.then_some(self.date)
    }

    /// How many days one `set_date` may move the date by, or 0 for any number.
    pub fn date_limit(&self) -> u16 {
        self.date_limit
    }

    /// Which behaviour is in force.
    #[inline]
    pub fn feature_level(&self) -> FeatureLevel {
        self.feature_level
    }

    /// The feature level, unless it is still the first. Roots and checkpoints leave that one out.
    pub fn raised_feature_level(&self) -> Option<FeatureLevel> {
        (self.feature_level != FeatureLevel::FIRST).then_some(self.feature_level)
    }

    /// An asset's record, if it is listed.
    #[inline]
    pub fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.assets.get(asset)
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`](crate::PREFETCH_BATCH) assets.
    pub fn prefetch_assets(&self, assets: impl Iterator<Item = AssetId>) {
        with_lists(|lists| _ = self.directory().get_all(&list_of(assets, lists), |asset| asset.0, lists));
    }

    #[inline]
    pub(crate) fn directory(&self) -> &Directory<Asset> {
        self.assets.settled()
    }

    /// A rule's module, if it is installed.
    pub fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.rules.get(&rule)
    }

    /// Every asset, in order of id.
    pub fn assets(&self) -> impl Iterator<Item = (AssetId, &Asset)> {
        self.assets_from(AssetId(0))
    }

    /// The same, from an id on.
    pub fn assets_from(&self, first: AssetId) -> impl Iterator<Item = (AssetId, &Asset)> {
        self.assets.iter_from(first)
    }

    /// The assets with a symbol, in order from one on. Only those from before level 4 can share one.
    pub fn assets_named(&self, symbol: &str, first: AssetId) -> impl Iterator<Item = (AssetId, &Asset)> {
        self.assets.named(symbol, first)
    }

    /// How many assets are listed.
    pub fn asset_count(&self) -> usize {
        self.assets.len()
    }

    /// About how many bytes of memory so many assets take.
    pub fn memory_for(assets: u64) -> u64 {
        assets * 220
    }

    /// Every rule, in order of id.
    pub fn rules(&self) -> impl Iterator<Item = (RuleId, &Module)> {
        self.rules_from(0).sorted_unstable_by_key(|&(rule, _)| rule)
    }

    /// The rules after the first `known`, in the order in which this catalog got them.
    pub fn rules_from(&self, known: usize) -> impl Iterator<Item = (RuleId, &Module)> {
        self.rules.iter().skip(known).map(|(&rule, module)| (rule, module))
    }

    /// A digest of every asset's rule and `cost_max`, which does not depend on the order in which they were set.
    pub fn rules_digest(&self) -> u64 {
        self.rules_digest
    }

    /// How many assets it has changed while another copy shared the rest. With tens of thousands it would copy them all.
    pub fn changed_apart(&self) -> usize {
        self.assets.apart_count()
    }

    pub(crate) fn settle(&mut self) {
        self.assets.settle();
    }

    /// Makes a change, unless it is one to accounts or rows.
    pub fn apply(&mut self, write: &Write) {
        match write {
            Write::Date(date) => (self.is_day_closed, self.date) = (self.closed_day() == Some(*date), *date),
            Write::DayClosed(date) => self.is_day_closed = *date == self.date,
            Write::DateLimit(days) => self.date_limit = *days,
            Write::FeatureLevel(level) => self.feature_level = *level,
            Write::Asset { asset, record } => {
                let before = self.assets.get(*asset);
                if before.is_none_or(|it| (it.rule, it.cost_max) != (record.rule, record.cost_max)) {
                    self.rules_digest ^= before.map_or(0, |before| rule_digest(*asset, before));
                    self.rules_digest ^= rule_digest(*asset, record);
                }
                self.assets.set(*asset, record);
            }
            Write::Rule { rule, module } => drop(self.rules.insert(*rule, Module::clone(module))),
            Write::Balance { .. }
            | Write::Credit { .. }
            | Write::Accounts { .. }
            | Write::Authority { .. }
            | Write::Row(_) => {}
        }
    }
}

fn rule_digest(asset: AssetId, record: &Asset) -> u64 {
    if record.rule == RuleId(0) {
        return 0;
    }
    let hash = blake3::hash([asset.0, record.rule.0, record.cost_max].map(u32::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
