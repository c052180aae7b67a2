//! A job's way through the log: admission, a bundle, and the answer that a resolver gives to it.

use std::time::Duration;

use keelhaul_clearing::{FeatureLevel, Outcome, Seq};
use keelhaul_protocol::{
    Io, Role, Time,
    api::{Code, Failure},
    archive::ArchiveMessage,
    results::{BundleResult, Disposition, reasons_of},
    timing::GATEWAY_CALL_TIMEOUT,
};

use super::{Caller, Continuation, Gateway, ROUND_TRIP_MAX};
use crate::{
    admission::{Decision, QUEUE_TIMEOUT, is_urgent},
    call::{Provenance, Reply, numbered},
    disk_brake::Growth,
    duplicates::Found,
    hedged_requests::Query,
    job::{Job, Task, outcome_unknown},
    stages::Timing,
};

/// In an outage the channel is given up this much sooner, so that duplicates in it can still get their results.
const DUPLICATE_LOOKUP_TIME: Duration = Duration::from_millis(600);
/// How often the clock is looked at while jobs wait.
const TICK: Duration = Duration::from_millis(50);
/// Admission bounds the submissions. This bounds the reads that wait for a barrier.
const UNSENT_JOBS_MAX: usize = 131_072;

impl<Ticket> Gateway<Ticket> {
    pub(super) fn admit(&mut self, job: Job<Ticket>, now: Time, io: &mut dyn Io) {
        if job.stream().is_some_and(|(stream, _)| self.recalls.contains_key(stream)) {
            return self.hold(job, Seq(0), io);
        }
        let is_submission = matches!(job.task, Task::Submit { .. });
        let outage = if job.is_urgent() { self.cluster.outage_of_log(now) } else { self.cluster.outage(now) };
        let lack_of_room = || self.cluster.lack_of_room(Growth::of(&job.task), now);
        let refusal = match (self.cluster.progress.halted, outage) {
            (Some(_), _) if is_submission => Some(halted()),
            // A sequencer whose disk is exhausted answers nothing, but it goes on warning of that.
            (_, Some(outage)) => lack_of_room().or_else(|| Some(Code::Unavailable.because(outage))),
            _ if self.cluster.is_backlog_full && job.submission().is_some_and(|it| !is_urgent(it)) => Some(
                Code::SettlementBacklog.because("too much waits for the base ledger; it drains by itself"),
            ),
            _ if self.cluster.may_backlog_be_full(now)
                && job.submission().is_some_and(|it| !is_urgent(it)) =>
            {
                Some(job.unless_in_doubt(
                    Code::Unavailable.because("the backlog was full when the archives last knew it"),
                ))
            }
            // Once it was sequenced, it could be answered neither in full nor with a refusal.
            _ if job.submission().is_some_and(|it| it.wants_legs) && !self.cluster.has_archive(now) => Some(
                job.unless_in_doubt(
                    Code::Unavailable
                        .because("no archive is up to give legs: send it without asking for them"),
                ),
            ),
            // The new part of a duplicate may return from its lookup so late that it would be queued past its deadline.
            // Nor can one that was long in its socket wait out a failover, behind others that have more time.
            _ if now + QUEUE_TIMEOUT > job.timed_from() + GATEWAY_CALL_TIMEOUT
                || (job.waited > ROUND_TRIP_MAX && !job.is_urgent() && !self.cluster.is_connected(now)) =>
            {
                Some(job.unless_in_doubt(Code::Unavailable.because("the cluster did not answer in time")))
            }
            _ => lack_of_room(),
        };
        if let Some(failure) = refusal {
            return self.refuse_unless_duplicate(job, failure, io);
        }
        if is_submission {
            if let Some(decision) = self.admission.push(job, now) {
                self.carry_out(decision, now, io);
            }
        } else if self.proposer.unsent.len() < UNSENT_JOBS_MAX || matches!(job.task, Task::SetKey(..)) {
            // A flood of reads must not keep the venue from revoking the key that sends it.
            self.send(job);
        } else {
            self.fail(job.ticket, Code::Overloaded.because("too many reads wait for the log"));
        }
    }

    /// Sends on or refuses whatever admission has decided about.
    pub(super) fn advance_admission(&mut self, io: &mut dyn Io) {
        let now = io.now();
        while let Some(decision) = self.admission.next(self.proposer.oldest_arrival(), now) {
            self.carry_out(decision, now, io);
        }
    }

    /// Admission is asked again with the same `now`, and so must not be told of a later one.
    fn carry_out(&mut self, decision: Decision<Ticket>, now: Time, io: &mut dyn Io) {
        match decision {
            Ok(mut job) if self.would_run_out(&job, now) => {
                self.admission.finish(&mut job, None, now);
                let failure =
                    Code::Overloaded.because("it waited too long at the gateway to get its results in time");
                let failure = job.unless_in_doubt(failure);
                self.refuse_unadmitted(job, failure, io);
            }
            Ok(job) => self.send(job),
            Err((job, failure)) => self.refuse_unadmitted(job, failure, io),
        }
    }

    /// Whether a job was so long in its socket that it may not outlast a slow cluster. One whose time ends in flight is in doubt.
    fn would_run_out(&self, job: &Job<Ticket>, now: Time) -> bool {
        const SLOWDOWN_MAX: u32 = 8;
        // Just after a batch of results, all that is in flight is young. With nothing in flight, this job must find out.
        let flight_time = self.proposer.flight_time(now).map(|age| age.max(self.admission.latest_wait()));
        job.waited > ROUND_TRIP_MAX
            && now + SLOWDOWN_MAX * flight_time.unwrap_or_default() > job.timed_from() + GATEWAY_CALL_TIMEOUT
            && !job.is_urgent()
    }

    pub(super) fn send(&mut self, job: Job<Ticket>) {
        // A job that was queued, or comes back from a lookup, is older than the others, and so is its deadline.
        let place = self.proposer.unsent.iter().rposition(|other| other.arrived_at <= job.arrived_at);
        self.proposer.unsent.insert(place.map_or(0, |before| before + 1), job);
    }

    fn refuse_unadmitted(&mut self, job: Job<Ticket>, failure: Failure, io: &mut dyn Io) {
        if let Some(outage) = self.cluster.outage(io.now()) {
            // It was not the broker that kept its queue from moving.
            self.refuse_unless_duplicate(job, Code::Unavailable.because(outage), io);
        } else if failure.code == Code::Overloaded && failure.share.is_none() {
            // Overload passes in a moment, and asking about every request that it refuses would only add to it.
            self.fail(job.ticket, failure);
        } else {
            self.refuse_unless_duplicate(job, failure, io);
        }
    }

    /// Sends, repeats and gives up what is due, and says when more will be.
    pub(super) fn advance_proposer(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        let can_only_look_up = self.cluster.outage(now).is_some() && self.cluster.has_resolver(now);
        let timeout = if can_only_look_up {
            GATEWAY_CALL_TIMEOUT - DUPLICATE_LOOKUP_TIME
        } else {
            GATEWAY_CALL_TIMEOUT
        };
        let is_overdue = |oldest: Option<Time>| oldest.is_some_and(|since| now >= since + timeout);
        if !can_only_look_up && is_overdue(self.proposer.oldest_arrival()) {
            self.give_up_late_calls(now - timeout);
        }
        if is_overdue(self.proposer.oldest_arrival()) {
            self.abandon_channel(io);
        }
        let outage = self.cluster.outage(now);
        let is_late = |job: &Job<Ticket>| now >= job.timed_from() + GATEWAY_CALL_TIMEOUT - ROUND_TRIP_MAX;
        let is_lost = |job: &mut Job<Ticket>| outage.is_some() || is_late(job);
        let mut lost = Vec::from_iter(std::iter::from_fn(|| self.proposer.unsent.pop_front_if(is_lost)));
        if outage.is_some() && self.cluster.outage_of_log(now).is_none() {
            let may_wait = |job: &mut Job<Ticket>| job.is_urgent() && !is_late(job);
            self.proposer.unsent.extend(lost.extract_if(.., may_wait));
        }
        for mut job in lost {
            self.admission.finish(&mut job, None, io.now());
            let failure =
                Code::Unavailable.because(outage.as_deref().unwrap_or("the cluster is not answering"));
            self.refuse_unless_duplicate(job, failure, io);
        }
        let bundle_at = match self.cluster.sequencers.leader {
            Some(leader) if self.cluster.is_connected(now) => self.proposer.bundle(leader.committed, io),
            Some(leader) if self.cluster.has_log(now) => self.proposer.bundle_urgent(leader.committed, io),
            _ => None,
        };
        let retry_at = self.proposer.transmit(&self.cluster, io);
        bundle_at.into_iter().chain(retry_at).fold(now + TICK, Time::min)
    }

    /// A call that spent its time in its socket says nothing against the channel, whose other calls may yet get their results.
    fn give_up_late_calls(&mut self, timed_by: Time) {
        if self.proposer.jobs().any(|job| job.arrived_at <= timed_by) {
            return;
        }
        let mut failures = Vec::new();
        self.proposer.answer_overdue(timed_by, |job| {
            let failure = job.unless_in_doubt(unanswered(&job.task));
            failures.push((std::mem::replace(&mut job.ticket, Caller::Answered), failure));
        });
        failures.into_iter().for_each(|(caller, failure)| self.fail(caller, failure));
    }

    fn abandon_channel(&mut self, io: &mut dyn Io) {
        self.cluster.await_resolvers();
        for mut job in self.proposer.abandon() {
            self.admission.finish(&mut job, None, io.now());
            let failure = unanswered(&job.task);
            self.refuse_unless_duplicate(job, failure, io);
        }
    }

    pub(super) fn on_bundle_result(&mut self, answer: &BundleResult, io: &mut dyn Io) {
        let now = io.now();
        let jobs = self.proposer.take_answered(answer, now);
        if jobs.is_empty() {
            return;
        }
        self.confirmed += answer.outcomes.len() as u64;
        self.cluster.note_executed(answer.seq);
        let (mut dispositions, mut outcomes) = ((0..).zip(&answer.dispositions), answer.outcomes.iter());
        let (mut usages, mut originals) = (answer.usage.iter().copied(), answer.originals.iter());
        let awaiting_backup = self.expiries.len();
        // A resolver takes every rise of the level in a bundle for granted, before it knows which are sequenced.
        let mut has_refused_a_rise = false;
        for mut job in jobs {
            let deadline = job.timed_from() + GATEWAY_CALL_TIMEOUT;
            match job.task {
                Task::Expiry(_) => self.await_backup(answer.index, job),
                Task::Barrier(None) => self.reply(job.ticket, Reply::Reached(answer.seq, answer.index)),
                Task::Barrier(Some((reader, read))) => {
                    let query = Query::Read { reader, read, min_seq: answer.seq, min_index: answer.index };
                    self.request(query, Continuation::Reply(job.ticket), deadline, io);
                }
                Task::CloseId(submission, failure) => {
                    usages.next();
                    let Some((_, &Disposition::Repeat(precedent))) = dispositions.next() else {
                        self.fail(job.ticket, *failure);
                        continue;
                    };
                    originals.next();
                    let job = Job { task: Task::submit(submission), ..job };
                    self.search_for_original(job, precedent, answer.seq, false, io);
                }
                Task::Submit { .. } | Task::SetKey(..) => {
                    let (place, &disposition) = dispositions.next().expect("every request has a disposition");
                    let usage = usages.next().unwrap_or_default();
                    if disposition == Disposition::Struck {
                        self.admission.on_struck(&job, now);
                    }
                    self.admission.finish(
                        &mut job,
                        matches!(disposition, Disposition::Sequenced { .. }).then_some(usage),
                        now,
                    );
                    let is_level_unsure = has_refused_a_rise;
                    has_refused_a_rise |= !matches!(disposition, Disposition::Sequenced { .. })
                        && job.task.venues_demands().raised >= FeatureLevel::FOURTH;
                    if let Disposition::Repeat(precedent) = disposition {
                        let original = originals.next().expect("every repeat has an original");
                        self.on_repeat(job, precedent, original, answer.seq, io);
                        continue;
                    }
                    if disposition == Disposition::Struck {
                        self.await_backup(answer.index, job);
                        continue;
                    }
                    if disposition == Disposition::MisplacedDate {
                        if is_level_unsure {
                            self.admit(job, now, io);
                        } else {
                            self.refuse_unless_duplicate(job, Failure::misplaced_date(), io);
                        }
                        continue;
                    }
                    let timing = self.stages.timing(answer, place, job.arrived_at, job.sent_at, now);
                    self.finish_job(job, disposition, answer, timing, &mut outcomes);
                }
            }
        }
        if self.expiries.len() > awaiting_backup {
            io.send_each(self.cluster.topology.of(Role::Archive), ArchiveMessage::AwaitBackup(answer.index));
        }
    }

    fn finish_job(
        &mut self,
        job: Job<Ticket>,
        disposition: Disposition,
        answer: &BundleResult,
        timing: Timing,
        outcomes: &mut impl Iterator<Item = Outcome>,
    ) {
        let failure = match disposition {
            Disposition::Sequenced { first, count } if first <= job.arrived_after => {
                self.cluster.fork_guard.note_reused(first);
                outcomes.take(count as usize).for_each(drop);
                outcome_unknown()
            }
            Disposition::Sequenced { first, count } => {
                let Task::Submit { submission, original_results: Found { mut results, mut reasons }, .. } = job.task else {
                    panic!("only submissions are sequenced")
                };
                self.waits.observe(count.into(), timing.total());
                self.stages.record(timing, submission.broker, first, count);
                reasons.extend(reasons_of(&answer.reasons, first, count as usize));
 let provenance = Provenance { reasons, is_replayed: !results.is_empty(), timing: Some(timing) };
                results.extend(numbered(first, outcomes.take(count as usize)));
                return self.reply(job.ticket, Reply::Results(results, provenance));
            }
            Disposition::KeySet | Disposition::RunRecorded => return self.reply(job.ticket, Reply::Reached(answer.seq, answer.index)),
            Disposition::AuthorRevoked => Code::Unauthenticated.because("this key has just been revoked"),
            // An earlier copy of the request may have been sequenced while the key still worked.
            Disposition::Unauthorized => job.unless_in_doubt(
                Code::Unauthenticated.because("this key has just been revoked, or has expired"),
            ),
            Disposition::LastVenueKey => {
                Code::Forbidden.because("this is the venue's last key: add another first")
            }
            Disposition::Repeat(_) | Disposition::Struck | Disposition::MisplacedDate => unreachable!("each has its own way"),
            Disposition::OutOfOrder { next } => {
                Code::OutOfOrder.because(format_args!("the stream expects number {next}")).with_next(next)
            }
            Disposition::MayRepeat => may_repeat(),
            Disposition::IdAhead => {
                Code::Malformed.because("this `id` is more than 10 s ahead of the venue's clock: check your own")
            }
            Disposition::IdInDispute => Code::Unavailable.because(
                "this `id` goes by clocks that are far from the venue's time, and its operator has yet to say which is right",
            ),
            Disposition::TooManyIds => Code::Overloaded
                .because("this broker has used too many ids in the last minute: put more in each request, or use a stream"),
            Disposition::StreamClosed { next } => {
                Code::StreamConflict.because("this stream is closed: use another name").with_next(next)
            }
            Disposition::TooManyKeys => Code::Forbidden.because("too many keys are in force; revoke one first"),
            Disposition::Halted => halted(),
        };
        self.fail(job.ticket, failure);
    }
}

/// What is said of a task that was sent, and is given up.
fn unanswered(task: &Task) -> Failure {
    match task {
        Task::Barrier(_) | Task::Expiry(_) | Task::CloseId(..) => {
            Code::Unavailable.because("the cluster did not answer in time")
        }
        _ => outcome_unknown(),
    }
}

fn halted() -> Failure {
    Code::Halted.because("a challenge was upheld, and the venue takes no more transactions")
}

pub(super) fn may_repeat() -> Failure {
    Code::Unavailable.because(
                "these numbers may have been applied, in a stretch that was recovered without its streams, and to wait will \
                 not help: look for the transactions in /v1/log, and send only those that are not there, with an id or on a new stream. \
                 If a new name is refused too, begin it with `after-N-`, where N is the number of the latest transaction",
            )
}
