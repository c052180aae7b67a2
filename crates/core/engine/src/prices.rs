//! The prices that are going to be set between the snapshot and the end of a wave, worked out before it is planned.
//!
//! Prices are the one kind of record that changes all day, and they change most for the assets that are traded
//! most. If planning knew only the snapshot's, one plan in 25 would be void, and executing those again would be
//! much of the serial pass. But what a `set_price` does depends on no balance, so it can be known in advance.

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, Operation,
    RuleId, Transaction, View, Write, execute,
};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::Module;
use rustc_hash::FxHashMap;

use crate::snapshot::Snapshot;

/// The records that each `set_price` of a wave writes, by asset and then by its place in the wave. Only the venue
/// lists assets, so an unkeyed hash cannot be flooded.
#[derive(Default)]
pub(crate) struct UpcomingPrices(FxHashMap<AssetId, Vec<(usize, Box<Asset>)>>);

impl UpcomingPrices {
    /// Executes each `set_price` on the snapshot. Assets are never delisted, so one that succeeds here also does at
    /// its turn. If the asset is listed or given other terms in between, that voids the plans which read it.
    pub fn precompute(&mut self, snapshot: &Snapshot, wave: &[Transaction]) {
        self.0.clear();
        for (place, transaction) in wave.iter().enumerate() {
            if let Operation::SetPrice { .. } = transaction.operation {
                let mut view = DryRun { snapshot, written: None };
                execute(transaction, &mut view, &mut Runner::new());
                if let Some(Write::Asset { asset, record }) = view.written {
                    self.0.entry(asset).or_default().push((place, record));
                }
            }
        }
    }

    /// An asset's record for the transaction at `place`, if an earlier one in the wave has set its price.
    #[inline]
    pub fn before(&self, place: usize, asset: AssetId) -> Option<&Asset> {
        let records = self.0.get(&asset)?;
        records[..records.partition_point(|&(set_at, _)| set_at < place)].last().map(|(_, record)| &**record)
    }
}

/// A view that keeps a transaction's write instead of making it.
struct DryRun<'a> {
    snapshot: &'a Snapshot,
    written: Option<Write>,
}

impl View for DryRun<'_> {
    fn date(&self) -> Date {
        self.snapshot.catalog.date()
    }

    fn date_limit(&self) -> u16 {
        self.snapshot.catalog.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.snapshot.catalog.feature_level()
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.snapshot.catalog.asset(asset)
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.snapshot.catalog.rule(rule)
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.snapshot.account(account)
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.snapshot.authority(account, broker)
    }

    fn balance(&self, _: AccountId, _: AssetId) -> Amount {
        unreachable!("a new price depends on no balance")
    }

    fn try_leg(&mut self, _: Leg) -> bool {
        unreachable!("a new price has no legs")
    }

    fn undo_leg(&mut self, _: Leg) {}

    fn write(&mut self, write: Write) {
        self.written = Some(write);
    }
}
