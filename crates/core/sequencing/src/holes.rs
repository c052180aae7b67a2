//! What a recovery does for the streams whose uses the history has lost, and that it therefore cannot recall.

use std::{collections::BTreeMap, ops::RangeInclusive};

use keelhaul_clearing::{BrokerId, Seq, Transaction};

use crate::Registry;

/// Where a recovery found each broker's transactions without their streams. The venue may submit for anyone.
#[derive(Default)]
pub struct Holes(BTreeMap<BrokerId, Hole>);

#[derive(Clone, Copy)]
pub(crate) struct Hole {
    pub first: Seq,
    pub last: Seq,
    pub count: u64,
}

impl Holes {
    /// Adds some that lie `within` a stretch, which follows those that were added before.
    pub fn add(&mut self, within: RangeInclusive<Seq>, transactions: impl Iterator<Item = Transaction>) {
        let (first, last) = within.into_inner();
        let owners = |by| [BrokerId::VENUE].into_iter().chain((by != BrokerId::VENUE).then_some(by));
        for broker in transactions.flat_map(|transaction| owners(transaction.by)) {
            let hole = self.0.entry(broker).or_insert(Hole { first, last, count: 0 });
            (hole.last, hole.count) = (last, hole.count + 1);
        }
    }
}

impl Registry {
    /// Stops relying on the history for what it has lost. A checkpoint from after a hole needs this too: it knows the
    /// streams that it keeps, but not those that it has forgotten.
    pub fn lose_history(&mut self, holes: Holes) {
        holes.0.into_iter().for_each(|(broker, hole)| self.streams.lose_history(broker, hole));
    }
}
