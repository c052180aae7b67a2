//! Finding, on all cores, which of the next transactions matter to the cutting of chunks.
//!
//! Most transactions have no rule worth sending away, but it takes a look at each one's asset to know. On a busy
//! resolver that would be an eighth of what is left on its own thread.

use std::collections::VecDeque;

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_engine::Workers;

/// Transactions that one worker looks at in one go.
const SLICE: usize = 512;

/// Why a transaction matters.
#[derive(Clone, Copy)]
pub(super) enum Finding {
    /// Its rules should run on an executor, and are expected to cost this much.
    Costly(u64),
    /// It sets a price, the date or an asset's rule.
    ChangesCatalog,
}

/// What was found among the transactions after `after`, through `through`.
#[derive(Default)]
pub(super) struct Survey {
    after: Seq,
    through: Seq,
    findings: VecDeque<(Seq, Finding)>,
}

impl Survey {
    /// Looks at the transactions that follow `after`, on this thread if there are no `workers`.
    pub fn make(
        after: Seq,
        transactions: &[Transaction],
        workers: Option<&mut Workers>,
        examine: impl Fn(Seq, &Transaction) -> Option<Finding> + Sync,
    ) -> Self {
        let mut slices = Vec::from_iter(transactions.chunks(SLICE).map(|slice| (slice, Vec::new())));
        let survey = |(index, (slice, findings)): (usize, &mut (&[Transaction], Vec<_>))| {
            let numbered = (after.0 + 1 + (index * SLICE) as u64..).map(Seq).zip(*slice);
            *findings = numbered.filter_map(|(seq, it)| Some((seq, examine(seq, it)?))).collect();
        };
        match workers {
            Some(workers) => workers.for_each(slices.iter_mut().enumerate(), survey),
            None => slices.iter_mut().enumerate().for_each(survey),
        }
        let findings = slices.into_iter().flat_map(|(_, findings)| findings).collect();
        Self { after, through: Seq(after.0 + transactions.len() as u64), findings }
    }

    /// Whether it knows of the transaction after `cursor`.
    pub fn covers(&self, cursor: Seq) -> bool {
        (self.after..self.through).contains(&cursor)
    }

    /// The next transaction after `cursor` that matters, or else the last that it knows of. It forgets those before.
    pub fn next(&mut self, cursor: Seq) -> (Seq, Option<Finding>) {
        self.after = cursor;
        while self.findings.pop_front_if(|(seq, _)| *seq <= cursor).is_some() {}
        self.findings.front().map_or((self.through, None), |&(seq, finding)| (seq, Some(finding)))
    }
}
