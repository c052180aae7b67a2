//! A submission whose id or numbers may have been used before. A resolver says whether they were, and it or an archive
//! says for what.

use keelhaul_clearing::{FeatureLevel, Seq};
use keelhaul_protocol::{
    Io,
    api::{Code, Failure},
    archive::{Lookup, LookupResult},
    log::LogIndex,
    results::{Original, Precedent, Read},
    timing::GATEWAY_CALL_TIMEOUT,
};

use super::{Continuation, Gateway, ROUND_TRIP_MAX};
use crate::{
    call::{Provenance, Reply, Submission, numbered},
    duplicates::{self, Found, Permit, Search, too_many_duplicates},
    hedged_requests::Query,
    job::{Job, Task, outcome_unknown},
};

impl<Ticket> Gateway<Ticket> {
    /// A refusal that may last must not keep a broker from learning what became of an earlier attempt.
    pub(super) fn refuse_unless_duplicate(&mut self, job: Job<Ticket>, failure: Failure, io: &mut dyn Io) {
        let Some(submission @ Submission { reference: Some(reference), .. }) = job.submission() else {
            let failure = if matches!(job.task, Task::Expiry(_) | Task::CloseId(..)) {
                job.unless_in_doubt(failure)
            } else {
                failure
            };
            return self.fail(job.ticket, failure);
        };
        if !self.cluster.has_resolver(io.now())
            || self.cluster.doubt(io.now()).is_some()
            || !self.cluster.sequencers.had_lease_lately(io)
        {
            return self.fail(job.ticket, without_lookup(failure));
        }
        let Some(permit) = self.duplicate_lookups.begin(submission) else {
            // A refusal for a share or a form would let the broker think that its reference is known to be unused.
            let is_misleading = failure.share.is_some() || failure.code == Code::Malformed;
            let failure = if is_misleading { job.unless_in_doubt(too_many_duplicates()) } else { failure };
            return self.fail(job.ticket, failure);
        };
        let query = Query::Read {
            reader: submission.broker,
            read: Read::Precedent(reference.clone()),
            min_seq: self.cluster.progress.executed,
            min_index: LogIndex(0),
        };
        let deadline = (job.timed_from() + GATEWAY_CALL_TIMEOUT).min(io.now() + ROUND_TRIP_MAX);
        self.request(query, Continuation::Refusal(job, failure, permit), deadline, io);
    }

    /// Goes on with such a refusal, once it is known what the log had `through` some transaction.
    pub(super) fn refuse_unless(
        &mut self,
        precedent: Option<Precedent>,
        through: Seq,
        (job, failure, permit): (Job<Ticket>, Failure, Permit),
        io: &mut dyn Io,
    ) {
        if let (Some(Precedent::Forgotten { through }), Some((stream, _))) = (precedent, job.stream()) {
            let query = Query::Lookup(Lookup::Recall { stream: stream.clone(), through });
            let deadline = job.timed_from() + GATEWAY_CALL_TIMEOUT;
            return self.request(query, Continuation::Refusal(job, failure, permit), deadline, io);
        }
        self.duplicate_lookups.end(permit);
        match precedent {
            Some(precedent) => {
                // What is left of it could begin with its `set_date`, and be applied after the whole was refused for good.
                let may_go_on = !job.task.venues_demands().misplace_date(FeatureLevel::SUPPORTED);
                self.search_for_original(job, precedent, through, may_go_on, io)
            }
            None => self.refuse_unless_expired(job, failure, io),
        }
    }

    /// Goes on with a job that the log found to be a repeat, when it had given out the numbers `through` this one.
    pub(super) fn on_repeat(
        &mut self,
        mut job: Job<Ticket>,
        precedent: Precedent,
        original: &Original,
        through: Seq,
        io: &mut dyn Io,
    ) {
        if let Precedent::Forgotten { through } = precedent {
            return self.hold(job, through, io);
        }
        match (original, &mut job.task) {
            (Original::Same { first, outcomes, reasons }, Task::Submit { original_results, .. }) => {
                original_results.results.extend(numbered(*first, outcomes.iter()));
                original_results.reasons.extend(reasons);
                self.replay(job, io);
            }
            (Original::Different, _) => self.fail(job.ticket, duplicates::conflict(precedent)),
            _ => self.search_for_original(job, precedent, through, true, io),
        }
    }

    /// If only the first numbers of a request on a stream were used, the rest is admitted, provided that it `may_go_on`.
    pub(super) fn search_for_original(
        &mut self,
        job: Job<Ticket>,
        precedent: Precedent,
        through: Seq,
        may_go_on: bool,
        io: &mut dyn Io,
    ) {
        let submission = job.submission().expect("only a submission can be a duplicate");
        let Some(permit) = self.duplicate_lookups.begin(submission) else {
            let failure = job.unless_in_doubt(too_many_duplicates());
            return self.fail(job.ticket, failure);
        };
        let (search, lookup) = Search::begin(submission, precedent, through, may_go_on, permit);
        self.ask_archive(job, search, lookup, io);
    }

    fn ask_archive(&mut self, job: Job<Ticket>, search: Search, lookup: Lookup, io: &mut dyn Io) {
        let deadline = job.timed_from() + GATEWAY_CALL_TIMEOUT;
        self.request(Query::Lookup(lookup), Continuation::Duplicate(job, search), deadline, io);
    }

    pub(super) fn continue_search(
        &mut self,
        mut job: Job<Ticket>,
        mut search: Search,
        found: LookupResult,
        io: &mut dyn Io,
    ) {
        // If all that is pruned was there before this attempt, then this attempt did not use the numbers.
        job.is_in_doubt &= !(matches!(search.precedent, Precedent::Stream { .. })
            && matches!(found, LookupResult::Pruned(kept) if kept.0 <= job.arrived_after.0 + 1));
        let Task::Submit { submission, original_results, .. } = &mut job.task else {
            panic!("only a submission can be a duplicate")
        };
        match search.step(submission, original_results, found, &mut self.duplicate_lookups) {
            Ok(Some(lookup)) => self.ask_archive(job, search, lookup, io),
            Ok(None) if !submission.transactions.is_empty() && !search.may_go_on => {
                let used = original_results.results.len();
                let failure = Code::TooLarge.because(format_args!(
                    "only its first {used} transactions were applied before, and it has a `set_date` that is not first: \
                     send those alone for their results, and then the rest"
                ));
                let failure = job.unless_in_doubt(failure.with_fits(used as u32));
                self.end_search(job, search, failure)
            }
            Ok(None) => {
                self.duplicate_lookups.end(search.permit);
                // What is left of a request on a stream is new.
                if submission.transactions.is_empty() {
                    self.replay(job, io)
                } else {
                    self.admit(job, io.now(), io)
                }
            }
            Err(failure) => self.end_search(job, search, failure),
        }
    }

    pub(super) fn end_search(&mut self, job: Job<Ticket>, search: Search, failure: Failure) {
        self.duplicate_lookups.end(search.permit);
        if failure.code == Code::Expired {
            return self.send(Job { task: Task::Expiry(failure), ..job });
        }
        // The other verdicts hold for every copy of the request, even one that is still on its way.
        let is_inconclusive =
            matches!(failure.code, Code::Unavailable | Code::AlreadyApplied | Code::Overloaded);
        let failure = if is_inconclusive { job.unless_in_doubt(failure) } else { failure };
        self.fail(job.ticket, failure);
    }

    fn replay(&mut self, job: Job<Ticket>, io: &dyn Io) {
        // This may be the broker's first acknowledgement, of a request that a successor did not keep.
        if !self.cluster.sequencers.had_lease_lately(io) {
            return self.fail(job.ticket, outcome_unknown());
        }
        let Task::Submit { original_results: Found { results, reasons }, .. } = job.task else {
            panic!("only a submission can be a duplicate")
        };
        // The original may be this very attempt, and a broker must be able to tell its own doing from another's.
        if job.is_in_doubt && results.iter().any(|&(seq, _)| seq > job.arrived_after) {
            return self.fail(job.ticket, outcome_unknown());
        }
        self.replayed += 1;
        self.reply(
            job.ticket,
            Reply::Results(results, Provenance { reasons, is_replayed: true, timing: None }),
        );
    }
}

/// What becomes of a refusal if nobody can say whether the request is a duplicate. One for the backlog, its size, its
/// form or a share would let the broker think that its reference is known to be unused.
pub(super) fn without_lookup(refusal: Failure) -> Failure {
    if matches!(refusal.code, Code::SettlementBacklog | Code::StorageFull | Code::TooLarge | Code::Malformed)
        || refusal.share.is_some()
    {
        Code::Unavailable.because("this gateway cannot tell at the moment whether the request is a repeat")
    } else {
        refusal
    }
}
