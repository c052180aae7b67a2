//! A record of all that clients sent and got, and a check of it against the five promises.
//!
//! The simulation writes a [`Record`] while faults strike. When all is healed and
//! settled it exports the log, and [`check`] holds the record, that log and the base ledger against each
//! other. It trusts nothing but one-at-a-time execution. docs/internals/testing.md lists every [`Check`].

mod anchors;
mod answers;
mod fault;
mod frontier;
mod placement;
mod reads;
mod record;
mod replay;
mod settlement;
mod violation;

pub use fault::{FaultKind, Incident};
use keelhaul_audit::LedgerSource;
use keelhaul_clearing::{Outcome, Transaction};
pub use record::{Due, Exchange, Failed, Observation, Question, Record, Stages, Submit};
use serde::Serialize;
use violation::require;
pub use violation::{Check, Violation};

/// The exported log: every transaction from the first, with the result that the cluster gives for it.
pub type Log = [(Transaction, Outcome)];

/// How much a check that passed had to go on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// Transactions in the log.
    pub transactions: u64,
    /// Submits that were acknowledged.
    pub acknowledged: u64,
    /// Submits that were refused.
    pub refused: u64,
    /// Submits that ended in `outcome_unknown`, or in no answer.
    pub in_doubt: u64,
    /// Reads that were answered.
    pub reads: u64,
    /// Final batches.
    pub batches: u64,
}

/// Checks a finished run, and gives the first broken promise.
///
/// Export `log` after the last submit has ended, and call this once all of it is final.
pub fn check(record: &Record, log: &Log, ledger: &mut dyn LedgerSource) -> Result<Summary, Violation> {
    anchors::check(record, ledger)?;
    check_answers(record, log)?;
    let batch_ends = settlement::audit(log, ledger)?;
    let (finalized, end) = (batch_ends.last().copied().unwrap_or_default(), log.len() as u64);
    require!(finalized.0 == end, Recovery, "only {finalized} of {end} transactions became final");
    settlement::check_stages(record, log, &batch_ends, finalized)?;
    answers::check_recovery(record)?;
    let count = |is: fn(&&Exchange<_, _>) -> bool| record.submits.iter().filter(is).count() as u64;
    let (acknowledged, in_doubt) =
        (count(|submit| submit.answer.is_ok()), count(|submit| submit.is_in_doubt()));
    Ok(Summary {
        transactions: log.len() as u64,
        acknowledged,
        refused: record.submits.len() as u64 - acknowledged - in_doubt,
        in_doubt,
        reads: record.reads.iter().filter(|read| read.answer.is_ok()).count() as u64,
        batches: batch_ends.len() as u64,
    })
}

/// The part of [`check`] that needs no ledger: promises 1, 2, 4 and 5.
fn check_answers(record: &Record, log: &Log) -> Result<(), Violation> {
    let frontier = frontier::Frontier::of(record);
    let streams = placement::check(record, log, &frontier)?;
    replay::check(record, log)?;
    reads::check(record, log, &frontier, &streams)?;
    answers::check(record, log, &frontier, &streams)
}
