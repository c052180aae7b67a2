//! Promise 3: the final chain passes the audit, is the log, and bears out every status that was shown.

use std::{collections::BTreeSet, sync::Arc};

use keelhaul_audit::{Audit, BodySources, Error, Executed, LedgerSource};
use keelhaul_clearing::{Packed, Seq, Transaction};
use keelhaul_protocol::settlement::Header;

use crate::{Check, Log, Observation, Record, Stages, Violation, violation::require};

/// Gives the last sequence number of each final batch.
pub(crate) fn audit(log: &Log, ledger: &mut dyn LedgerSource) -> Result<BTreeSet<Seq>, Violation> {
    let broken = |error: Error| Check::Chain.fails(error);
    let finalized = ledger.standing().map_err(broken)?.finalized.watermarks;
    let bodies = finalized.certified.map(|_| bodies_of(log)).unwrap_or_default();
    let mut audit = Audit::start(ledger).map_err(broken)?.with_bodies(bodies);
    let mut ends = BTreeSet::new();
    while let Some(Executed { seq, transaction, outcome, ends_batch }) = audit.step().map_err(broken)? {
        let (posted, logged) = ((transaction, outcome), log.get(seq.0 as usize - 1));
        require!(
            logged == Some(&posted),
            Chain,
            "the ledger has {posted:?} at {seq}, and the log {logged:?}"
        );
        // With bodies, the audit goes on through batches that are only anchored.
        if ends_batch && (finalized.certified.is_none() || seq <= finalized.published.seq) {
            ends.insert(seq);
        }
    }
    Ok(ends)
}

fn bodies_of(log: &Log) -> BodySources {
    let log = log.to_vec();
    let body = move |header: &Header| {
        let batch = log.get(header.first.0 as usize - 1..header.last.0 as usize).unwrap_or_default();
        Ok(Some(
            Packed::<Transaction>::from_iter(batch.iter().map(|(transaction, _)| transaction))
                .bytes()
                .clone(),
        ))
    };
    Arc::new([("the log".to_owned(), Box::new(body) as _)])
}

/// `ends` are those of all batches, and `audited` is the last transaction that was found to be final.
pub(crate) fn check_stages(
    record: &Record,
    log: &Log,
    ends: &BTreeSet<Seq>,
    audited: Seq,
) -> Result<(), Violation> {
    let end = Seq(log.len() as u64);
    for read in &record.reads {
        let Ok(Observation::Status(stages)) = read.answer else { continue };
        let Stages { sequenced, executed, anchored, published, finalized } = stages;
        let is_in_order =
            [finalized, published, anchored, executed, sequenced, end].is_sorted() && finalized <= audited;
        let are_batches = [finalized, published, anchored].iter().all(|seq| seq.0 == 0 || ends.contains(seq));
        require!(is_in_order && are_batches, Stages, "at {:?} the status was {stages:?}", read.returned);
    }
    Ok(())
}
