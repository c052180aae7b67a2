//! The record while it is being written, and what it tells of the cluster's health meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard},
};

use keelhaul_clearing::{Outcome, Seq};
use keelhaul_client::rpc::StatusReply;
use keelhaul_history_checker::{Exchange, Observation, Question, Record, Submit};
use keelhaul_protocol::{NodeId, Time, Timestamp, log::Reference};

/// An outage of some seconds reaches this, and further reads are left out.
const READS_IN_FLIGHT_MAX: usize = 2_000;
/// What brokers are promised.
const RESULTS_KEPT: Time = Time::from_secs(600);

pub(crate) type Attempt = Exchange<Submit, Vec<(Seq, Outcome)>>;

/// Orders submits by when they were sent.
pub(crate) type SubmitId = (Time, u64);

/// A recorder that many tasks share.
#[derive(Clone, Default)]
pub(crate) struct SharedRecorder(Arc<Mutex<Recorder>>);

#[derive(Default)]
pub(crate) struct Recorder {
    /// Nothing more may be sent.
    pub is_closed: bool,
    /// The latest, and when it was asked for.
    pub status: Option<(Time, StatusReply)>,
    /// The time of day at the record's time 0.
    pub epoch: Timestamp,
    last_submit_id: u64,
    submits: Vec<(SubmitId, Attempt)>,
    submits_in_flight: BTreeSet<SubmitId>,
    /// With the number of the gateway that was asked.
    reads: Vec<(usize, Exchange<Question, Observation>)>,
    reads_in_flight: usize,
    /// When the latest submit that was acknowledged was sent.
    written_at: Time,
    /// The same for a read of balances.
    read_at: Time,
}

impl SharedRecorder {
    pub fn open(&self) -> MutexGuard<'_, Recorder> {
        self.0.lock().expect("nobody panics while recording")
    }
}

impl Recorder {
    /// `None` if it may not be sent.
    pub fn begin_submit(&mut self, sent: Time) -> Option<SubmitId> {
        self.last_submit_id += 1;
        (!self.is_closed)
            .then_some((sent, self.last_submit_id))
            .inspect(|&submit_id| _ = self.submits_in_flight.insert(submit_id))
    }

    pub fn end_submit(&mut self, submit_id: SubmitId, attempt: Attempt) {
        if attempt.answer.is_ok() {
            self.written_at = self.written_at.max(attempt.sent);
        }
        self.submits_in_flight.remove(&submit_id);
        self.submits.push((submit_id, attempt));
    }

    /// Whether it may be sent.
    pub fn begin_read(&mut self) -> bool {
        let may_go = !self.is_closed && self.reads_in_flight < READS_IN_FLIGHT_MAX;
        self.reads_in_flight += usize::from(may_go);
        may_go
    }

    pub fn end_read(&mut self, gateway: usize, read: Exchange<Question, Observation>) {
        if matches!(read.answer, Ok(Observation::Accounts(..))) {
            self.read_at = self.read_at.max(read.sent);
        }
        self.reads_in_flight -= 1;
        self.reads.push((gateway, read));
    }

    pub fn is_awaiting(&self) -> bool {
        !self.submits_in_flight.is_empty() || self.reads_in_flight > 0
    }

    /// Those that led at the last status.
    pub fn leaders(&self) -> Vec<NodeId> {
        let nodes = self.status.iter().flat_map(|(_, status)| &status.nodes);
        nodes.filter(|node| node.leader).filter_map(|node| node.name.parse().ok()).collect()
    }

    /// Whether all submits up to a time have their answers, and a later submit, read and status have succeeded.
    pub fn is_healthy(&self, since: Time) -> bool {
        self.submits_in_flight.first().is_none_or(|&(sent, _)| sent > since)
            && self.written_at.min(self.read_at) > since
            && self.status.as_ref().is_some_and(|(at, _)| *at > since)
    }

    /// The record, and the gateway of each of its reads.
    ///
    /// The client picks a request's stream numbers unseen, so until now those are 0. Each gets the numbers
    /// that the client promises it: the next in order, and none if it was refused.
    pub fn take_record(&mut self) -> (Record, Vec<usize>) {
        self.submits.sort_unstable_by_key(|&(submit_id, _)| submit_id);
        let mut submits: Vec<_> = self.submits.drain(..).map(|(_, attempt)| attempt).collect();
        let mut next_numbers = BTreeMap::new();
        for submit in &mut submits {
            let is_numbered = submit.answer.is_ok() || submit.is_in_doubt();
            let Some(Reference::Stream(stream, first @ 0)) = &mut submit.request.reference else { continue };
            if is_numbered {
                let next = next_numbers.entry(stream.clone()).or_insert(1);
                *first = *next;
                *next += submit.request.transactions.len() as u64;
            } else {
                submit.request.reference = None;
            }
        }
        let (gateways, reads) = self.reads.drain(..).unzip();
        (
            Record { submits, reads, results_kept: RESULTS_KEPT, epoch: self.epoch, ..Record::default() },
            gateways,
        )
    }
}
