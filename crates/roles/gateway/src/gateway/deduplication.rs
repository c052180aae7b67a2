//! A submission whose numbers may have been used before. A resolver says how far its stream has got, and an archive
//! what those numbers were used for.

use keelhaul_protocol::{
    Io,
    api::{Code, Failure},
    archive::{Lookup, LookupResult},
    log::LogIndex,
    results::Read,
    timing::GATEWAY_CALL_TIMEOUT,
};

use super::{Continuation, Gateway, ROUND_TRIP_MAX};
use crate::{
    call::{Reply, Submission},
    duplicates::{self, StoreComparison},
    hedged_requests::Query,
    job::{Job, Task, outcome_unknown},
};

impl<Ticket> Gateway<Ticket> {
    /// A refusal that may last must not keep a broker from learning what became of an earlier attempt.
    pub(super) fn refuse_unless_duplicate(&mut self, job: Job<Ticket>, failure: Failure, io: &mut dyn Io) {
        let Some(submission @ Submission { stream: Some((stream, _)), .. }) = job.submission() else {
            return self.fail(job.ticket, failure);
        };
        if !self.cluster.has_resolver(io.now()) || self.cluster.fork_guard.doubt().is_some() {
            return self.fail(job.ticket, without_lookup(failure));
        }
        if !self.duplicate_lookups.begin_for_refusal(submission) {
            // A refusal for a share would let the broker think that these numbers are known to be unused.
            let failure =
                if failure.share.is_some() { job.unless_in_doubt(too_many_duplicates()) } else { failure };
            return self.fail(job.ticket, failure);
        }
        let read = Read::Stream(stream.clone());
        let query = Query::Read {
            reader: stream.broker,
            read,
            min_seq: self.cluster.progress.executed,
            min_index: LogIndex(0),
        };
        let deadline = (job.arrived_at + GATEWAY_CALL_TIMEOUT).min(io.now() + ROUND_TRIP_MAX);
        self.request(query, Continuation::Refusal(job, failure), deadline, io);
    }

    /// Goes on with a refusal, now that the stream is known to expect `next`.
    pub(super) fn resume_refusal(&mut self, job: Job<Ticket>, failure: Failure, next: u64, io: &mut dyn Io) {
        self.duplicate_lookups.end(duplicate(&job));
        match &job.task {
            Task::Submit { submission: Submission { stream: Some((_, first)), .. }, .. } if *first < next => {
                self.look_up_original(job, next, io);
            }
            _ => self.fail(job.ticket, failure),
        }
    }

    pub(super) fn look_up_original(&mut self, job: Job<Ticket>, next: u64, io: &mut dyn Io) {
        let submission @ Submission { stream: Some((stream, first)), transactions, .. } = duplicate(&job)
        else {
            panic!("only a submission on a stream can be a repeat");
        };
        if !self.duplicate_lookups.begin(submission) {
            let failure = job.unless_in_doubt(too_many_duplicates());
            return self.fail(job.ticket, failure);
        }
        let count = (next - first).min(transactions.len() as u64) as u32;
        let query = Query::Lookup(Lookup::StreamRange { stream: stream.clone(), first: *first, count });
        let deadline = job.arrived_at + GATEWAY_CALL_TIMEOUT;
        self.request(query, Continuation::Duplicate(job, next), deadline, io);
    }

    /// Ends a duplicate for which no archive has answered in time.
    pub(super) fn give_up_duplicate(&mut self, job: Job<Ticket>) {
        self.duplicate_lookups.end(duplicate(&job));
        self.fail(job.ticket, outcome_unknown());
    }

    /// Goes on with a duplicate, now that an archive has said what its numbers were used for.
    pub(super) fn on_original(
        &mut self,
        mut job: Job<Ticket>,
        next: u64,
        result: LookupResult,
        io: &mut dyn Io,
    ) {
        self.duplicate_lookups.end(duplicate(&job));
        match duplicates::match_original(&mut job, next, result) {
            Err(failure)
                if failure.code == Code::AlreadyApplied && self.duplicate_lookups.begin(duplicate(&job)) =>
            {
                let deadline = (job.arrived_at + GATEWAY_CALL_TIMEOUT).min(io.now() + 2 * ROUND_TRIP_MAX);
                let comparison = StoreComparison::new(duplicate(&job), next, deadline);
                return self.compare_with_store(job, comparison, None, io);
            }
            Err(failure) => return self.fail(job.ticket, failure),
            Ok(()) => {}
        }
        match job.task {
            Task::Submit { submission, original_results } if submission.transactions.is_empty() => {
                self.reply(job.ticket, Reply::Results(original_results, None));
            }
            // The rest of the request is new.
            _ => self.admit(job, io),
        }
    }

    pub(super) fn compare_with_store(
        &mut self,
        job: Job<Ticket>,
        mut comparison: StoreComparison,
        found: Option<LookupResult>,
        io: &mut dyn Io,
    ) {
        match comparison.step(duplicate(&job), found) {
            Ok(lookup) => {
                let deadline = comparison.deadline;
                self.request(
                    Query::Lookup(lookup),
                    Continuation::OldDuplicate(job, comparison),
                    deadline,
                    io,
                );
            }
            Err(verdict) => {
                self.duplicate_lookups.end(duplicate(&job));
                self.fail(job.ticket, verdict);
            }
        }
    }
}

pub(super) fn duplicate<Ticket>(job: &Job<Ticket>) -> &Submission {
    job.submission().expect("only a submission can be a duplicate")
}

/// What becomes of a refusal if nobody can say whether the request is a duplicate. One for the backlog, its size
/// or a share would let the broker think that its numbers are known to be unused.
pub(super) fn without_lookup(refusal: Failure) -> Failure {
    if matches!(refusal.code, Code::SettlementBacklog | Code::TooLarge) || refusal.share.is_some() {
        Code::Unavailable.because("this gateway cannot tell at the moment whether the request is a repeat")
    } else {
        refusal
    }
}

fn too_many_duplicates() -> Failure {
    Code::Overloaded.because("this broker has too many requests that may be duplicates under way")
}
