//! Gathers what the checker needs once the load has ended: the log, and a ledger that has caught up.

use std::time::{Duration, Instant};

use keelhaul_audit::LedgerSource;
use keelhaul_base_ledger::http;
use keelhaul_clearing::{AccountId, Outcome, Seq, Transaction};
use keelhaul_client::{Client, Failure};
use keelhaul_history_checker::{
    Check, Due, Exchange, FaultKind, Incident, Log, Record, Submit, Summary, Violation,
};
use keelhaul_manifest::Manifest;
use keelhaul_protocol::{NodeId, Role, Time};

use crate::{RECOVERY_TIMEOUT, load::Load};

const PAGE_ENTRIES: u64 = 32_768;
const POLL_PERIOD: Duration = Duration::from_millis(300);
/// More than it takes to kill a few processes, even on a busy machine.
const KILL_TIME_MAX: Duration = Duration::from_millis(500);

/// Holds the record against the promises. Unless it `must_settle`, the ledger may have a backlog.
pub(crate) fn check_run(
    load: &Load,
    manifest: &Manifest,
    record: &mut Record,
    must_settle: bool,
) -> anyhow::Result<Result<Summary, Violation>> {
    let mut ledger =
        http::Client::new(&manifest.ledgers, manifest.ledger_authority())?.with_timeout(RECOVERY_TIMEOUT);
    let log = match load.runtime.block_on(export(&load.venue)) {
        Ok(log) => log,
        Err(failure) => return Ok(Err(Check::Recovery.fails(format!("the log cannot be read: {failure}")))),
    };
    if let Err(error) = await_ledger(&mut ledger, Seq(log.len() as u64), must_settle) {
        return Ok(Err(Check::Recovery.fails(error)));
    }
    record.submits.extend(earlier_work(&log[..log.len().min(load.before.0 as usize)]));
    let check = if must_settle {
        keelhaul_history_checker::check
    } else {
        keelhaul_history_checker::check_backlogged
    };
    Ok(check_lost_majorities(record).and_then(|()| check(record, &log, &mut ledger)))
}

/// A read is owed an answer within 5 s, unless its gateway was the victim of a fault meanwhile.
pub(crate) fn set_deadlines(record: &mut Record, read_gateways: &[usize]) {
    for (read, &index) in record.reads.iter_mut().zip(read_gateways) {
        let gateway = NodeId { role: Role::Gateway, index: index as u16 };
        let excuses = |incident: &Incident| {
            incident.nodes.contains(&gateway)
                && incident.began <= read.returned
                && read.sent <= incident.ended
        };
        read.due = if record.incidents.iter().any(excuses) { Due::Nothing } else { Due::Answer };
    }
}

async fn export(venue: &Client) -> Result<Vec<(Transaction, Outcome)>, Failure> {
    let end = venue.query_at(&[AccountId::FEES], None).await?.seq;
    let mut log = Vec::with_capacity(end as usize);
    let mut moved_at = Instant::now();
    while (log.len() as u64) < end && moved_at.elapsed() < RECOVERY_TIMEOUT {
        let entries = venue.log(Seq(log.len() as u64 + 1), PAGE_ENTRIES).await?.entries;
        moved_at = if entries.is_empty() { moved_at } else { Instant::now() };
        log.extend(entries.into_iter().map(|entry| (entry.transaction, entry.outcome)));
    }
    Ok(log)
}

/// Waits until the final entries hold the whole log, or else its headers, or until settlement stands still.
fn await_ledger(ledger: &mut http::Client, end: Seq, must_settle: bool) -> Result<(), keelhaul_audit::Error> {
    let (mut reached, mut moved_at) = (Seq(0), Instant::now());
    while reached < end && moved_at.elapsed() < RECOVERY_TIMEOUT {
        std::thread::sleep(POLL_PERIOD);
        let height = ledger.head()?.finalized.height;
        let mark = ledger.watermarks_at(height)?;
        let stage = if must_settle { mark.published.seq } else { mark.anchored.seq };
        if stage > reached {
            (reached, moved_at) = (stage, Instant::now());
        }
    }
    Ok(())
}

/// What the cluster held before the load began, the set-up too, is taken as acknowledged at time 0.
fn earlier_work(log: &Log) -> Option<Exchange<Submit, Vec<(Seq, Outcome)>>> {
    (!log.is_empty()).then(|| Exchange {
        request: Submit { reference: None, transactions: log.iter().map(|entry| &entry.0).collect() },
        sent: Time::ZERO,
        returned: Time::ZERO,
        due: Due::Nothing,
        answer: Ok((1..).map(Seq).zip(log.iter().map(|entry| entry.1)).collect()),
    })
}

/// While a majority of the sequencers is dead, nothing new may be acknowledged. An echo may be, if its first
/// attempt left before.
fn check_lost_majorities(record: &Record) -> Result<(), Violation> {
    for incident in record.incidents.iter().filter(|incident| incident.kind == FaultKind::LostMajority) {
        let outage = incident.began + KILL_TIME_MAX..incident.ended;
        let is_echo = |request: &Submit| {
            record.submits.iter().any(|first| first.sent < outage.start && first.request == *request)
        };
        let acknowledged = record.submits.iter().filter(|submit| submit.answer.is_ok());
        let mut within =
            acknowledged.filter(|each| outage.contains(&each.sent) && outage.contains(&each.returned));
        if let Some(Exchange { sent, .. }) = within.find(|submit| !is_echo(&submit.request)) {
            return Err(Check::Durable.fails(format!("a submit of {sent:?} was acknowledged in {incident}")));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{BrokerId, Packed};
    use keelhaul_protocol::log::{Reference, StreamId};

    use super::*;

    /// Whether acknowledged submits pass, with the majority lost from second 10 to 20. Each is given as its
    /// number in a stream and the second in which it was sent and answered.
    fn passes(submits: &[(u64, u64)]) -> bool {
        let stream = StreamId { broker: BrokerId::VENUE, name: "desk".into() };
        let submit = |&(number, second)| Exchange {
            request: Submit {
                reference: Some(Reference::Stream(stream.clone(), number)),
                transactions: Packed::default(),
            },
            sent: Time::from_secs(second),
            returned: Time::from_secs(second),
            due: Due::Nothing,
            answer: Ok(Vec::new()),
        };
        let (began, ended) = (Time::from_secs(10), Time::from_secs(20));
        let incidents = vec![Incident { kind: FaultKind::LostMajority, nodes: Vec::new(), began, ended }];
        let record = Record { submits: submits.iter().map(submit).collect(), incidents, ..Record::default() };
        check_lost_majorities(&record).is_ok()
    }

    #[test]
    fn without_a_majority_only_an_echo_from_before_may_be_acknowledged() {
        assert!(passes(&[(1, 5), (1, 15), (2, 25)]));
        assert!(!passes(&[(1, 5), (2, 15)]), "a new request");
        assert!(!passes(&[(1, 12), (1, 15)]), "an echo of a new request");
    }
}
