//! A chunk that is still being cut from the log.

use std::ops::RangeInclusive;

use keelhaul_clearing::Seq;
use keelhaul_protocol::Time;

/// What speculating on a transaction costs besides its rule, in instructions.
const TRANSACTION_COST: u64 = 5_000;

#[derive(Default)]
pub(super) struct OpenChunk {
    pub seqs: Vec<Seq>,
    pub cost: u64,
    /// Since when it could have been sent, but was left for the other resolver to send.
    pub deferred_since: Option<Time>,
}

impl OpenChunk {
    /// Adds a transaction whose rules are expected to cost this much.
    pub fn push(&mut self, seq: Seq, cost: u64) {
        self.seqs.push(seq);
        self.cost += cost + TRANSACTION_COST;
    }

    /// From its first transaction to its last, unless it is empty.
    pub fn range(&self) -> Option<RangeInclusive<Seq>> {
        Some(*self.seqs.first()?..=*self.seqs.last()?)
    }

    /// Keeps some of its transactions, which are taken to have cost alike.
    pub fn retain(&mut self, keep: impl Fn(Seq) -> bool) {
        let (count, first) = (self.seqs.len(), self.seqs.first().copied());
        self.seqs.retain(|&seq| keep(seq));
        self.cost = self.cost * self.seqs.len() as u64 / count.max(1) as u64;
        if self.seqs.first().copied() != first {
            self.deferred_since = None;
        }
    }
}
