//! A chunk that is still being cut from the log.

use std::{collections::BTreeMap, ops::RangeInclusive};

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

    /// A repair: the first of the transactions whose predictions are `outdated`, as many as are one executor's
    /// share, within the `sizes` that a chunk may have.
    pub fn repair(
        outdated: &mut BTreeMap<Seq, u64>,
        sizes: RangeInclusive<u64>,
        executors: usize,
    ) -> Option<Self> {
        let (least, most) = sizes.into_inner();
        let total: u64 = outdated.values().sum();
        // Less than this is re-run in place sooner than it could come back.
        if total <= least {
            return None;
        }
        let share = (total / executors as u64).min(most).max(least);
        let mut chunk = Self::default();
        while (chunk.cost <= share || total <= chunk.cost + least)
            && let Some((seq, cost)) = outdated.pop_first()
        {
            chunk.push(seq, cost);
        }
        Some(chunk)
    }
}
