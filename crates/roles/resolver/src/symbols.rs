//! The assets by their symbols. To go through a million records instead would stop execution for tens of milliseconds.

use std::{collections::BTreeSet, hash::BuildHasher};

use keelhaul_clearing::{Asset, AssetId, Transaction, View};
use keelhaul_state::State;
use rustc_hash::FxBuildHasher;

/// Each asset after its symbol's hash. Only the venue chooses symbols, and none ever changes.
pub(crate) struct Symbols(BTreeSet<(u32, AssetId)>);

fn hash(symbol: &str) -> u32 {
    FxBuildHasher.hash_one(symbol) as u32
}

impl Symbols {
    pub fn new(state: &State) -> Self {
        Self(
            state.catalog().assets().map(|(asset, record)| (hash(&record.listing.symbol.0), asset)).collect(),
        )
    }

    /// Notes transactions that have just brought about `state`.
    pub fn note<'a>(&mut self, transactions: impl Iterator<Item = &'a Transaction>, state: &State) {
        if self.0.len() == state.catalog().asset_count() {
            return;
        }
        for (asset, _) in transactions.filter_map(|transaction| transaction.operation.listing()) {
            self.0.extend(state.asset(asset).map(|record| (hash(&record.listing.symbol.0), asset)));
        }
    }

    /// The assets with a symbol, in order from one on.
    pub fn find<'a>(
        &'a self,
        symbol: &'a str,
        first: AssetId,
        state: &'a State,
    ) -> impl Iterator<Item = (AssetId, &'a Asset)> {
        let alike = self.0.range((hash(symbol), first)..=(hash(symbol), AssetId(u32::MAX)));
        let records = alike.filter_map(|&(_, asset)| Some((asset, state.asset(asset)?)));
        records.filter(move |(_, record)| *record.listing.symbol.0 == *symbol)
    }
}
