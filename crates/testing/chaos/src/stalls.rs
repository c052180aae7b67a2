//! When brokers had to wait.
//!
//! A transaction's *delay* is the time from when it was due until it was acknowledged. If it was not, it is
//! the time until one due no earlier was: what a broker that kept trying would have waited.

use std::time::Duration;

use keelhaul_history_checker::{Failed, Record};
use keelhaul_protocol::{Time, api::Code, log::Reference};

use crate::{recorder::Attempt, sender::STALE_MS};

/// A longer delay is a stall.
pub(crate) const DELAY_MAX: Duration = Duration::from_millis(200);

/// A stretch of time in which delays were long.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Stall {
    /// When its first transaction was due.
    pub began: Time,
    /// When its last was.
    pub ended: Time,
    /// The longest delay.
    pub delay: Duration,
    /// How many transactions were not acknowledged.
    pub missed: u64,
}

/// The submits, without those that misused an id on purpose.
pub(crate) fn honest_submits(record: &Record) -> impl Iterator<Item = &Attempt> {
    let is_stale = |submit: &Attempt| {
        let sent_at_ms = record.epoch.0 + submit.sent.as_millis() as u64;
        matches!(submit.request.reference, Some(Reference::Id(_, id)) if id.made_at_ms() + STALE_MS / 2 < sent_at_ms)
    };
    record.submits.iter().filter(move |submit| match submit.answer {
        Err(Failed::Error(Code::Expired, _)) => !is_stale(submit),
        Err(Failed::Error(Code::IdConflict, _)) => false,
        _ => true,
    })
}

/// Every request, in the order that they were due, as a stall of its own.
pub(crate) fn delays(record: &Record) -> Vec<Stall> {
    let mut submits: Vec<_> = honest_submits(record).collect();
    submits.sort_unstable_by_key(|submit| std::cmp::Reverse(submit.sent));
    let mut next_success = submits.iter().map(|submit| submit.returned).max().unwrap_or_default();
    let mut delays: Vec<_> = (submits.into_iter())
        .map(|submit| {
            let (ended, missed) = if submit.answer.is_ok() {
                next_success = next_success.min(submit.returned);
                (submit.returned, 0)
            } else {
                (next_success.max(submit.returned), submit.request.transactions.len() as u64)
            };
            Stall { began: submit.sent, ended: submit.sent, delay: ended - submit.sent, missed }
        })
        .collect();
    delays.reverse();
    delays
}

/// Joins the long delays and the misses that follow each other closely.
pub(crate) fn stalls(delays: &[Stall]) -> Vec<Stall> {
    let mut stalls: Vec<Stall> = Vec::new();
    for next in delays.iter().filter(|each| each.delay > DELAY_MAX || each.missed > 0) {
        match stalls.last_mut().filter(|last| next.began <= last.ended + DELAY_MAX) {
            Some(last) => {
                (last.ended, last.delay) = (next.ended, last.delay.max(next.delay));
                last.missed += next.missed;
            }
            None => stalls.push(*next),
        }
    }
    stalls
}

#[test]
fn a_refusal_lasts_until_the_next_acknowledgement() {
    use keelhaul_history_checker::{Due, Exchange, Failed, Submit};
    let ms = Duration::from_millis;
    let submit = |(sent, returned, is_acknowledged): (u64, u64, bool)| Exchange {
        request: Submit {
            reference: None,
            transactions: keelhaul_workload::conflict::random(1, 2).iter().collect(),
        },
        sent: ms(sent),
        returned: ms(returned),
        due: Due::Nothing,
        answer: is_acknowledged.then(Vec::new).ok_or(Failed::Silence),
    };
    let answers = [(0, 5, true), (100, 101, false), (200, 201, false), (900, 905, true), (2000, 2300, true)];
    let record = Record { submits: answers.map(submit).into(), ..Record::default() };
    let outage = Stall { began: ms(100), ended: ms(200), delay: ms(805), missed: 4 };
    let wait = Stall { began: ms(2000), ended: ms(2000), delay: ms(300), missed: 0 };
    assert_eq!(stalls(&delays(&record)), [outage, wait]);
}
