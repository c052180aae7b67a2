//! A job's way from the door to its answer.
//!
//! A job is refused, or waits unsent, or is in a bundle. The log may then say that its numbers were used
//! before. An archive recalls for what, and if for the same transactions, their results are the answer.

use std::time::Duration;

use keelhaul_clearing::{Outcome, Packed, Seq};
use keelhaul_protocol::{
    Io, Time,
    api::{Code, Failure},
    archive::{Looked, Lookup, Run},
    log::LogIndex,
    results::{BundleResult, Disposition, Read},
};

use crate::{
    Gateway, PATIENCE, Reply, Submission,
    asks::Question,
    line::{Job, Task},
    reads::Purpose,
};

/// A connected gateway whose oldest request has waited this long is overloaded, whatever else it has seen.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// In an outage the line is given up this much sooner, so that the repeats in it can still be recalled.
const LAST_RECALL: Duration = Duration::from_millis(600);
/// How often the clock is looked at while jobs wait.
const TICK: Duration = Duration::from_millis(50);
/// Admission bounds the submissions. This bounds the reads that wait for a barrier.
const UNSENT_JOBS_MAX: usize = 131_072;

impl<Ticket> Gateway<Ticket> {
    pub(crate) fn admit(&mut self, job: Job<Ticket>, io: &mut dyn Io) {
        let now = io.now();
        let is_submission = matches!(job.task, Task::Submit { .. });
        let refusal = match (self.cluster.progress.halted, self.cluster.outage(now)) {
            (Some(_), _) if is_submission => Some(halted()),
            (_, Some(outage)) => Some(Code::Unavailable.because(outage)),
            _ if is_submission && self.cluster.is_braked => Some(
                Code::SettlementBacklog.because("too much waits for the base ledger; it drains by itself"),
            ),
            _ => None,
        };
        if let Some(failure) = refusal {
            return self.refuse_unless_repeated(job, failure, io);
        }
        let has_room = self.line.unsent.len() < UNSENT_JOBS_MAX
            && match &job.task {
                Task::Submit { submission, .. } => self.admission.admit(submission, now),
                _ => true,
            };
        if has_room {
            // A job that comes back from a recall is older than the others, and so is its deadline.
            let place = self.line.unsent.iter().rposition(|other| other.arrived_at <= job.arrived_at);
            self.line.unsent.insert(place.map_or(0, |before| before + 1), job);
        } else {
            self.fail(job.ticket, Code::Overloaded.because("more is offered than the cluster can take"));
        }
    }

    /// A refusal that may last must not keep a broker from learning what became of an earlier attempt.
    fn refuse_unless_repeated(&mut self, job: Job<Ticket>, failure: Failure, io: &mut dyn Io) {
        match &job.task {
            Task::Submit { submission: Submission { stream: Some((stream, _)), .. }, .. }
                if self.cluster.has_resolver(io.now()) =>
            {
                let read = Read::Stream(stream.clone());
                let question =
                    Question::Read { read, min_seq: self.cluster.progress.executed, min_index: LogIndex(0) };
                let deadline = (job.arrived_at + PATIENCE).min(io.now() + WAIT_MAX);
                self.ask(question, Purpose::Refusal(job, failure), deadline, io);
            }
            _ => self.fail(job.ticket, failure),
        }
    }

    /// Sends, repeats and gives up what is due, and says when more will be.
    pub(crate) fn advance_line(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        let is_connected = self.cluster.is_connected(now);
        if !is_connected {
            self.admission.note_failover(now);
        }
        let can_only_recall = self.cluster.outage(now).is_some() && self.cluster.has_resolver(now);
        let patience = if can_only_recall { PATIENCE - LAST_RECALL } else { PATIENCE };
        match self.line.oldest_arrival().map(|arrived_at| now - arrived_at) {
            Some(wait) if wait >= patience => self.abandon_channel(io),
            Some(wait) if wait >= WAIT_MAX && is_connected => self.admission.start_shedding(now),
            _ => {}
        }
        let outage = self.cluster.outage(now);
        let is_lost = |job: &mut Job<Ticket>| outage.is_some() || now >= job.arrived_at + PATIENCE - WAIT_MAX;
        while let Some(job) = self.line.unsent.pop_front_if(is_lost) {
            self.release(&job);
            let failure = Code::Unavailable.because(outage.unwrap_or("the cluster is not answering"));
            self.refuse_unless_repeated(job, failure, io);
        }
        let leader = self.cluster.leader.filter(|_| self.cluster.is_connected(now));
        let bundle_at = leader.and_then(|leader| self.line.propose(leader.id, leader.committed, io));
        let retry_at = self.line.retry(&self.cluster, io);
        bundle_at.into_iter().chain(retry_at).fold(now + TICK, Time::min)
    }

    fn abandon_channel(&mut self, io: &mut dyn Io) {
        self.cluster.await_resolvers();
        for job in self.line.abandon() {
            self.release(&job);
            let failure = match job.task {
                Task::Barrier(_) => Code::Unavailable.because("the cluster did not answer in time"),
                _ => outcome_unknown(),
            };
            self.refuse_unless_repeated(job, failure, io);
        }
    }

    fn release(&mut self, job: &Job<Ticket>) {
        if let Task::Submit { submission, .. } = &job.task {
            self.admission.release(submission);
        }
    }

    pub(crate) fn take_answer(&mut self, answer: &BundleResult, io: &mut dyn Io) {
        let now = io.now();
        let jobs = self.line.take_answered(answer.channel, answer.number, now);
        let Some(arrived_at) = jobs.first().map(|job| job.arrived_at) else { return };
        self.cluster.note_executed(answer.seq);
        let (mut dispositions, mut outcomes) = (answer.dispositions.iter(), answer.outcomes.iter());
        for job in jobs {
            self.release(&job);
            match job.task {
                Task::Barrier(None) => self.reply(job.ticket, Reply::Reached(answer.seq)),
                Task::Barrier(Some(read)) => {
                    let question = Question::Read { read, min_seq: answer.seq, min_index: answer.index };
                    self.ask(question, Purpose::Reply(job.ticket), job.arrived_at + PATIENCE, io);
                }
                Task::Submit { .. } | Task::SetKey(..) => {
                    let disposition = *dispositions.next().expect("every request has a disposition");
                    self.conclude(job, disposition, answer.seq, &mut outcomes, io);
                }
            }
        }
        if !answer.outcomes.is_empty() {
            self.confirmed += answer.outcomes.len() as u64;
            self.admission.note_answer(answer.outcomes.len() as u64, answer.seq, now - arrived_at, now);
        }
    }

    fn conclude(
        &mut self,
        job: Job<Ticket>,
        disposition: Disposition,
        reached: Seq,
        outcomes: &mut impl Iterator<Item = Outcome>,
        io: &mut dyn Io,
    ) {
        let failure = match disposition {
            Disposition::Sequenced { first, count } => {
                let Task::Submit { mut recalled, .. } = job.task else {
                    panic!("only submissions are sequenced")
                };
                self.waits.observe(count.into(), io.now() - job.arrived_at);
                recalled.extend(numbered(first, outcomes.take(count as usize)));
                return self.reply(job.ticket, Reply::Results(recalled));
            }
            Disposition::KeySet => return self.reply(job.ticket, Reply::Reached(reached)),
            Disposition::AuthorRevoked => Code::Unauthenticated.because("this key has just been revoked"),
            Disposition::LastVenueKey => {
                Code::Forbidden.because("this is the venue's last key: add another first")
            }
            Disposition::Repeat { next } => return self.recall(job, next, io),
            Disposition::OutOfOrder { next } => {
                Code::OutOfOrder.because(format_args!("the stream expects number {next}")).with_next(next)
            }
            Disposition::TooManyStreams => Code::Forbidden.because("this broker may open no more streams"),
            Disposition::Halted => halted(),
        };
        self.fail(job.ticket, failure);
    }

    /// Goes on with a refusal, now that the stream is known to expect `next`.
    pub(crate) fn resume_refusal(&mut self, job: Job<Ticket>, failure: Failure, next: u64, io: &mut dyn Io) {
        match &job.task {
            Task::Submit { submission: Submission { stream: Some((_, first)), .. }, .. } if *first < next => {
                self.recall(job, next, io);
            }
            _ => self.fail(job.ticket, failure),
        }
    }

    fn recall(&mut self, job: Job<Ticket>, next: u64, io: &mut dyn Io) {
        let submission @ Submission { stream: Some((stream, first)), transactions, .. } = repeated(&job)
        else {
            panic!("only a submission on a stream can be a repeat");
        };
        if !self.recalls.begin(submission) {
            return self.refuse_repeat(job, Code::Overloaded.because("this broker repeats too much at once"));
        }
        let count = (next - first).min(transactions.len() as u64) as u32;
        let question = Question::Lookup(Lookup::Recall { stream: stream.clone(), first: *first, count });
        let deadline = job.arrived_at + PATIENCE;
        self.ask(question, Purpose::Recall(job, next), deadline, io);
    }

    fn refuse_repeat(&mut self, job: Job<Ticket>, failure: Failure) {
        self.fail(job.ticket, if job.is_in_doubt { outcome_unknown() } else { failure });
    }

    /// Ends a repeat that no archive has spoken of in time.
    pub(crate) fn give_up_recall(&mut self, job: Job<Ticket>) {
        self.recalls.end(repeated(&job));
        self.fail(job.ticket, outcome_unknown());
    }

    /// Goes on with a repeat, now that an archive has said what its numbers were used for.
    pub(crate) fn resume_recall(&mut self, mut job: Job<Ticket>, next: u64, looked: Looked, io: &mut dyn Io) {
        let Task::Submit { submission, recalled } = &mut job.task else {
            panic!("only submissions are recalled")
        };
        self.recalls.end(submission);
        // If all that is pruned was there before this attempt, then this attempt did not use the numbers.
        job.is_in_doubt &= !matches!(looked, Looked::Pruned(kept) if kept.0 <= job.arrived_after.0 + 1);
        let Looked::Recall(runs) = looked else {
            let failure =
                Code::AlreadyApplied.because(
                "these numbers were used so long ago that it cannot be told for what: if these transactions are \
                 new, they were not applied, so send them again from `next`");
            return self.refuse_repeat(job, failure.with_next(next));
        };
        if !runs.iter().all(|run| strip(submission, run)) {
            let failure = Code::StreamConflict.because("these numbers were used for other transactions");
            return self.fail(job.ticket, failure.with_next(next));
        }
        recalled.extend(runs.iter().flat_map(|run| numbered(run.first, run.outcomes.iter())));
        if submission.transactions.is_empty() {
            let results = std::mem::take(recalled);
            self.reply(job.ticket, Reply::Results(results));
        } else {
            self.admit(job, io);
        }
    }
}

fn repeated<Ticket>(job: &Job<Ticket>) -> &Submission {
    let Task::Submit { submission, .. } = &job.task else { panic!("only a submission can be a repeat") };
    submission
}

/// Takes a run's transactions off the front of a submission, if that is what it begins with. Encodings are
/// canonical and delimit themselves, so equal bytes are equal transactions.
fn strip(submission: &mut Submission, run: &Run) -> bool {
    let (offered, used) = (&submission.transactions, &run.transactions);
    let is_prefix = offered.bytes().starts_with(used.bytes());
    if is_prefix {
        let rest = offered.bytes().slice(used.bytes().len()..);
        submission.transactions = Packed::from_parts((offered.len() - used.len()) as u32, rest);
        if let Some((_, first)) = &mut submission.stream {
            *first += used.len() as u64;
        }
    }
    is_prefix
}

fn numbered(first: Seq, outcomes: impl Iterator<Item = Outcome>) -> impl Iterator<Item = (Seq, Outcome)> {
    (first.0..).map(Seq).zip(outcomes)
}

fn halted() -> Failure {
    Code::Halted.because("a challenge was upheld, and the venue takes no more transactions")
}

fn outcome_unknown() -> Failure {
    Code::OutcomeUnknown.because("it may have been sequenced: send it again to find out")
}
