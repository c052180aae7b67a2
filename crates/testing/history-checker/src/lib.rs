//! A record of all that clients sent and got, and a check of it against the five promises.
//!
//! The simulation and `keelhaul chaos` both write a [`Record`] while faults strike. When all is healed and
//! settled they export the log, and [`check`] holds the record, that log and the base ledger against each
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
use keelhaul_protocol::settlement::Header;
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
    /// Batches whose headers are final, whether their bodies are or not.
    pub anchored_batches: u64,
}

/// Checks a finished run, and gives the first broken promise.
///
/// Export `log` after the last submit has ended, and call this once all of it is final.
pub fn check(record: &Record, log: &Log, ledger: &mut dyn LedgerSource) -> Result<Summary, Violation> {
    anchors::read(record, ledger)?;
    check_answers(record, log)?;
    let batch_ends = settlement::audit(log, ledger)?;
    let (finalized, end) = (batch_ends.last().copied().unwrap_or_default(), log.len() as u64);
    require!(finalized.0 == end, Recovery, "only {finalized} of {end} transactions became final");
    settlement::check_stages(record, log, &batch_ends, finalized)?;
    conclude(record, log, batch_ends.len(), batch_ends.len())
}

/// As [`check`], for a ledger that is too slow to take the whole log: call it once every header is final.
/// What has been published is audited, and every anchored root is held against execution of the log.
pub fn check_backlogged(
    record: &Record,
    log: &Log,
    ledger: &mut dyn LedgerSource,
) -> Result<Summary, Violation> {
    let headers = anchors::check(record, log, ledger)?;
    check_with_roots(record, log, &headers)?;
    let final_ends = settlement::audit(log, ledger)?;
    let batch_ends = headers.iter().map(|header| header.last).collect();
    settlement::check_stages(record, log, &batch_ends, final_ends.last().copied().unwrap_or_default())?;
    conclude(record, log, final_ends.len(), headers.len())
}

fn conclude(
    record: &Record,
    log: &Log,
    batches: usize,
    anchored_batches: usize,
) -> Result<Summary, Violation> {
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
        batches: batches as u64,
        anchored_batches: anchored_batches as u64,
    })
}

/// The part of [`check`] that needs no ledger: promises 1, 2, 4 and 5.
fn check_answers(record: &Record, log: &Log) -> Result<(), Violation> {
    check_with_roots(record, log, &[])
}

fn check_with_roots(record: &Record, log: &Log, headers: &[Header]) -> Result<(), Violation> {
    let frontier = frontier::Frontier::of(record);
    let streams = placement::check(record, log, &frontier)?;
    replay::check(record, log, headers)?;
    reads::check(record, log, &frontier, &streams)?;
    answers::check(record, log, &frontier, &streams)
}
