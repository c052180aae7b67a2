//! Answering gateways' questions, each on one of a few workers.

use std::{collections::VecDeque, io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_disk::Worker;
use keelhaul_protocol::{
    NodeId, Time,
    archive::{Lookup, LookupResult},
    timing::{GATEWAY_CALL_TIMEOUT, LogLimiter},
};
use keelhaul_store::Store;
use tracing::warn;

use crate::{snapshot::Snapshot, statement::statement};

const WORKERS: usize = 3;
/// An answer from the store stops at this many transactions, whatever was asked for.
const ENTRIES_MAX: u32 = 8_192;
const WAITING_MAX: usize = 4096;
/// A gateway asks again for as long as it cares, so a question that has waited this long is dropped.
const WAIT_MAX: Duration = GATEWAY_CALL_TIMEOUT.checked_div(2).expect("two is not zero");

/// Who asked, and its number for the question.
pub type Asker = (NodeId, u64);

pub(crate) struct Readers {
    /// Each with the question that it is working on.
    workers: [(Worker<io::Result<LookupResult>>, Option<Asker>); WORKERS],
    waiting: VecDeque<(Asker, Lookup, Time)>,
    pub answers: Vec<(Asker, LookupResult)>,
    failures: LogLimiter,
    pub answer_count: u64,
}

/// The last transaction that a snapshot must hold to answer a question. `None` if it is not for the historian.
pub(crate) fn reach(lookup: &Lookup) -> Option<Seq> {
    match *lookup {
        Lookup::Entries { from, .. } => Some(from),
        Lookup::Statement(query) => Some(query.to),
        Lookup::Reference { min_seq, .. } => Some(min_seq),
        Lookup::Skip { .. } => Some(Seq(0)),
        _ => None,
    }
}

fn answer(snapshot: &Snapshot, lookup: &Lookup) -> io::Result<LookupResult> {
    Ok(match *lookup {
        Lookup::Entries { from, limit, .. } if from <= snapshot.catalog.stored() => LookupResult::Entries(
            snapshot.stored_entries(from.max(Seq(1)), limit.clamp(1, ENTRIES_MAX) as usize)?,
        ),
        Lookup::Entries { .. } => LookupResult::Entries(
            snapshot.tail.last().map(|unstored| unstored.bundle.clone()).into_iter().collect(),
        ),
        Lookup::Statement(query) => LookupResult::Statement(statement(snapshot, query)?),
        Lookup::Reference { ref reference, .. } => {
            LookupResult::Reference(snapshot.find(reference.borrowed())?)
        }
        Lookup::Skip { broker, from } => LookupResult::Skip(snapshot.skip(broker, from)?),
        _ => unreachable!("only a question with a reach is taken in"),
    })
}

impl Readers {
    pub fn new() -> Self {
        Self {
            workers: std::array::from_fn(|_| (Worker::new("history-reader"), None)),
            waiting: VecDeque::new(),
            answers: Vec::new(),
            failures: LogLimiter::default(),
            answer_count: 0,
        }
    }

    pub fn is_busy(&self) -> bool {
        self.workers.iter().any(|(worker, _)| worker.is_busy())
    }

    /// Lines a question up, unless it repeats one that is being answered.
    pub fn ask(&mut self, asker: Asker, lookup: Lookup, now: Time) {
        let is_repeat = self.workers.iter().any(|&(_, current)| current == Some(asker))
            || self.waiting.iter().any(|&(waiting, ..)| waiting == asker);
        if !is_repeat && self.waiting.len() < WAITING_MAX {
            self.waiting.push_back((asker, lookup, now + WAIT_MAX));
        }
    }

    /// Collects finished answers, and says whether a read failed. Its asker gets no answer, and asks another node.
    pub fn poll(&mut self, now: Time) -> bool {
        let mut has_failed = false;
        for (worker, current) in &mut self.workers {
            let Some(result) = worker.poll() else { continue };
            let asker = current.take().expect("a busy worker has a question");
            match result {
                Ok(result) => {
                    self.answer_count += 1;
                    self.answers.push((asker, result));
                }
                Err(error) => {
                    has_failed = true;
                    if let Some(suppressed) = self.failures.admit(now) {
                        warn!(%error, suppressed, "cannot read history from the store");
                    }
                }
            }
        }
        has_failed
    }

    /// Gives each idle worker the oldest question that history up to `end` can answer.
    pub fn advance(&mut self, end: Seq, snapshot: impl Fn(Seq) -> Snapshot, now: Time) -> io::Result<()> {
        while self.waiting.pop_front_if(|&mut (.., until)| now >= until).is_some() {}
        for (worker, current) in self.workers.iter_mut().filter(|(worker, _)| !worker.is_busy()) {
            let ready = self.waiting.iter().position(|(_, lookup, _)| reach(lookup) <= Some(end));
            let Some((asker, lookup, _)) = ready.and_then(|place| self.waiting.remove(place)) else { break };
            let snapshot = snapshot(reach(&lookup).expect("only a question with a reach is taken in"));
            *current = Some(asker);
            worker.start_job(snapshot.files.store.is_simulated(), move || answer(&snapshot, &lookup))?;
        }
        Ok(())
    }
}
