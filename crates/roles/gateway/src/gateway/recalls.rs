//! Jobs on a stream that the registry may have forgotten. They are *held* while an archive says where that stands, and
//! then go to the log again with its answer.
//!
//! They must keep their order. So whatever comes later on the stream is held too, and none goes on before all that was
//! ahead of it has come back.

use std::collections::{BTreeSet, btree_map::Entry};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    Io, Time,
    api::{Code, Failure},
    archive::Lookup,
    log::{Recall, StreamId},
    timing::GATEWAY_CALL_TIMEOUT,
};

use super::{Continuation, Gateway, ROUND_TRIP_MAX};
use crate::{
    duplicates::{Permit, too_many_duplicates},
    hedged_requests::Query,
    job::{Job, Task},
};

/// The jobs of one stream.
pub(super) struct Held<Ticket> {
    jobs: Vec<(Job<Ticket>, Permit)>,
    /// After this, the oldest could not be sent in time.
    deadline: Time,
    answer: Option<Recall>,
}

impl<Ticket> Held<Ticket> {
    pub fn permits(&self) -> impl Iterator<Item = &Permit> {
        self.jobs.iter().map(|(_, permit)| permit)
    }
}

impl<Ticket> Gateway<Ticket> {
    /// Holds a job. If it is the first of its stream, the history `through` this transaction is asked.
    pub(super) fn hold(&mut self, job: Job<Ticket>, through: Seq, io: &mut dyn Io) {
        let submission = job.submission().expect("only a submission has a stream");
        let Some(permit) = self.duplicate_lookups.begin(submission) else {
            let failure = job.unless_in_doubt(too_many_duplicates());
            return self.fail(job.ticket, failure);
        };
        let stream = submission.stream().expect("only a stream is forgotten").0.clone();
        let deadline = job.timed_from() + GATEWAY_CALL_TIMEOUT - ROUND_TRIP_MAX;
        match self.recalls.entry(stream.clone()) {
            Entry::Occupied(held) => {
                let held = held.into_mut();
                held.jobs.push((job, permit));
                held.deadline = held.deadline.min(deadline);
            }
            Entry::Vacant(place) => {
                place.insert(Held { jobs: vec![(job, permit)], deadline, answer: None });
                let query = Query::Lookup(Lookup::Recall { stream: stream.clone(), through });
                self.request(query, Continuation::Recall(stream), deadline, io);
            }
        }
    }

    pub(super) fn on_recall(&mut self, stream: &StreamId, recall: Option<Recall>) {
        match (self.recalls.get_mut(stream), recall) {
            (Some(held), Some(_)) => held.answer = recall,
            _ => self.end_recall(stream, super::submissions::may_repeat()),
        }
    }

    /// Refuses what is held.
    pub(super) fn end_recall(&mut self, stream: &StreamId, failure: Failure) {
        for (job, permit) in self.recalls.remove(stream).into_iter().flat_map(|held| held.jobs) {
            self.duplicate_lookups.end(permit);
            let failure = job.unless_in_doubt(failure.clone());
            self.fail(job.ticket, failure);
        }
    }

    /// Sends on what has its answer, and refuses what has waited too long.
    pub(super) fn advance_recalls(&mut self, io: &mut dyn Io) {
        let late = self.recalls.iter().filter(|(_, held)| held.deadline <= io.now());
        for stream in Vec::from_iter(late.map(|(stream, _)| stream.clone())) {
            self.end_recall(&stream, unanswered());
        }
        let answered = self.recalls.iter().filter(|(_, held)| held.answer.is_some());
        let mut ready = BTreeSet::from_iter(answered.map(|(stream, _)| stream.clone()));
        let mut brokers = BTreeSet::from_iter(ready.iter().map(|stream| stream.broker));
        if brokers.is_empty() {
            return;
        }
        // The venue's key may use a broker's stream.
        brokers.insert(BrokerId::VENUE);
        let queued = brokers.into_iter().flat_map(|broker| self.admission.queued(broker));
        for (stream, _) in self.proposer.jobs().chain(queued).filter_map(Job::stream) {
            ready.remove(stream);
        }
        for stream in ready {
            let Held { mut jobs, answer, .. } = self.recalls.remove(&stream).expect("it is held");
            jobs.sort_by_key(|(job, _)| job.stream().map(|(_, number)| number));
            for (mut job, permit) in jobs {
                self.duplicate_lookups.end(permit);
                if let Task::Submit { recall, .. } = &mut job.task {
                    *recall = answer;
                }
                self.admit(job, io.now(), io);
            }
        }
    }
}

pub(super) fn unanswered() -> Failure {
    Code::Unavailable.because(
        "only the store knows where this stream stands, and it cannot be read: send the request again, as it is",
    )
}
