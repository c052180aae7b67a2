//! The prices that a wave is going to set, worked out before it is planned.
//!
//! Prices are the one kind of record that changes all day, and they change most for the assets that are traded
//! most. If planning knew only the snapshot's, one plan in 25 would be void, and executing those again would be
//! much of the serial pass. But what a `set_price` does depends on no balance, so it can be known in advance.

use keelhaul_clearing::{
    AccountId, Amount, Asset, AssetId, Leg, Operation, Transaction, View, Write, execute,
};
use keelhaul_rule_engine::Runner;
use keelhaul_state::State;
use rustc_hash::FxHashMap;

/// The records that each `set_price` of a wave writes, by asset and then by its place in the wave. Only the venue
/// lists assets, so an unkeyed hash cannot be flooded.
#[derive(Default)]
pub(crate) struct NewPrices(FxHashMap<AssetId, Vec<(usize, Box<Asset>)>>);

impl NewPrices {
    /// Executes each `set_price` on the snapshot. Assets are never delisted, so one that succeeds here also does at
    /// its turn. It may then write other terms, and the serial pass checks for that.
    pub fn foresee(&mut self, snapshot: &State, wave: &[Transaction]) {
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
    snapshot: &'a State,
    written: Option<Write>,
}

impl View for DryRun<'_> {
    keelhaul_clearing::read_records_from!(snapshot);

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
