//! The gateway's state machine, which routes each call and each message to the part that deals with it.
//!
//! A job is refused, or waits unsent, or is in a bundle. The log may then say that its numbers were used before, in
//! which case an archive is asked for the original results. A read is a hedged request to a resolver or an archive,
//! which follows an empty bundle through the log if it must cover everything acknowledged so far.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelhaul_clearing::{BrokerId, Outcome, Seq};
use keelhaul_protocol::{
    Fatal, Histogram, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    api::{Code, Failure},
    archive::{ArchiveMessage, Lookup, LookupResult},
    keys::Keyring,
    log::{KeyChange, LogIndex, LogMessage, StreamId},
    results::{BundleResult, Disposition, Read, ReadResult, ResultMessage},
    timing::{FAILOVER_MAX, GATEWAY_CALL_TIMEOUT, Periodic},
    usage::{GatewayUsage, RequestUsage},
};

use crate::{
    admission::{Admission, Dequeued, QUEUE_TIMEOUT, is_urgent},
    call::{Call, Reply, Results, Submission, numbered},
    cluster_view::{ClusterView, Overview},
    duplicates::{self, DuplicateLookups, StoreComparison},
    hedged_requests::{HedgedRequests, Query},
    job::{Job, Task, outcome_unknown},
    keys::Keys,
    proposer::Proposer,
    settings::Settings,
    stages::{StageTimer, Timing},
    state_export::{StateCursor, StatePage, checkpoint_page, delta_page},
};

/// A job is not sent, or asked about, with less than this left of its time.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
/// How often gateways tell each other what brokers have used.
const USAGE_PERIOD: Duration = Duration::from_millis(100);
/// In an outage the channel is given up this much sooner, so that duplicates in it can still get their results.
const DUPLICATE_LOOKUP_TIME: Duration = Duration::from_millis(600);
/// How often the clock is looked at while jobs wait.
const TICK: Duration = Duration::from_millis(50);
/// Admission bounds the submissions. This bounds the reads that wait for a barrier.
const UNSENT_JOBS_MAX: usize = 131_072;
/// Several probes may be lost before the gateway says that it cannot serve reads.
const PROBE_PERIOD: Duration = FAILOVER_MAX.checked_div(5).unwrap();

/// What to do with the answer to a hedged request.
enum Continuation<Ticket> {
    /// The answer is a caller's reply.
    Reply(Ticket),
    /// The job repeats numbers of a stream that expects this one.
    Duplicate(Job<Ticket>, u64),
    /// The job repeats numbers that the archives have pruned, and is being compared with the store.
    OldDuplicate(Job<Ticket>, StoreComparison),
    /// The job fails so, unless it turns out to be a repeat.
    Refusal(Job<Ticket>, Failure),
    /// The keys have changed.
    Keys,
    /// That it is answered is all that matters.
    Probe,
    /// The assets' limits on cost have changed.
    CostLimits,
}

/// A gateway whose callers mark their calls with a `Ticket`.
pub struct Gateway<Ticket = u64> {
    id: NodeId,
    cluster: ClusterView,
    admission: Admission<Job<Ticket>>,
    usage_timer: Periodic,
    proposer: Proposer<Ticket>,
    requests: HedgedRequests<Continuation<Ticket>>,
    keys: Keys,
    replies: Vec<(Ticket, Result<Reply, Failure>)>,
    failures: BTreeMap<Code, u64>,
    confirmed: u64,
    /// From a transaction's arrival to its result.
    waits: Histogram,
    /// The log's part of that: from a bundle's proposal to its commit.
    commits: Histogram,
    stages: StageTimer,
    duplicate_lookups: DuplicateLookups,
    is_ready: bool,
    /// When a resolver last answered a read, and whether that was lately.
    read_answered_at: Time,
    can_read: bool,
    probe_timer: Periodic,
}

impl<Ticket> Gateway<Ticket> {
    /// A gateway that knows the cluster's first keys by their hash.
    pub fn new(id: NodeId, topology: &Topology, settings: Settings, keys: Keyring) -> Self {
        Self {
            id,
            cluster: ClusterView::new(id, topology, settings.backlog_budget_bytes),
            admission: Admission::new(&settings, topology.of(Role::Gateway).count()),
            usage_timer: Periodic::new(USAGE_PERIOD),
            proposer: Proposer::new(id, Duration::from_micros(settings.bundle_period_us)),
            requests: HedgedRequests::default(),
            keys: Keys::new(keys),
            replies: Vec::new(),
            // Prometheus sees a counter grow only if it has seen it at 0.
            failures: Code::all().map(|code| (code, 0)).collect(),
            confirmed: 0,
            waits: Histogram::default(),
            commits: Histogram::default(),
            stages: StageTimer::new(Duration::from_millis(settings.slow_request_ms)),
            duplicate_lookups: DuplicateLookups::default(),
            is_ready: false,
            read_answered_at: Time::ZERO,
            can_read: false,
            probe_timer: Periodic::new(PROBE_PERIOD),
        }
    }

    /// Takes in a call. [`Node::advance`] must follow.
    pub fn call(&mut self, ticket: Ticket, call: Call, io: &mut dyn Io) {
        let now = io.now();
        let task = match call {
            Call::Submit(submission) if submission.transactions.is_empty() => {
                return self.reply(ticket, Reply::Results(Results::new(), None));
            }
            Call::Submit(submission) => Task::Submit { submission, original_results: Results::new() },
            Call::SetKey { key, grant, author } => {
                let initial_venue_keys = self.keys.initial_venue_keys();
                Task::SetKey(KeyChange { key, grant, author: author.key_id(), initial_venue_keys }, author)
            }
            Call::Barrier => Task::Barrier(None),
            Call::Read { reader, read, min_seq: None } => Task::Barrier(Some((reader, read))),
            Call::Read { reader, read, min_seq: Some(seq) } => {
                return self.read(ticket, reader, read, seq, io);
            }
            Call::Lookup(lookup) => return self.request_for(ticket, Query::Lookup(lookup), io),
            Call::Prove(account, asset) => return self.request_for(ticket, Query::Proof(account, asset), io),
            Call::State(cursor) => return self.request_for(ticket, Query::State(cursor), io),
            Call::Overview => {
                let overview = Overview { usage: self.admission.usage(), ..self.cluster.overview(now) };
                return self.reply(ticket, Reply::Overview(Box::new(overview)));
            }
            Call::Ping => {
                let log_round_trip = self.cluster.sequencers.round_trip(now).unwrap_or_default();
                return self
                    .reply(ticket, Reply::Pong { is_connected: self.is_connected(now), log_round_trip });
            }
        };
        let arrived_after = self.cluster.progress.executed;
        self.admit(
            Job {
                ticket,
                task,
                arrived_at: now,
                admitted_at: now,
                reservation: None,
                sent_at: now,
                is_in_doubt: false,
                arrived_after,
            },
            io,
        );
    }

    /// The calls that have ended since this was last asked.
    pub fn take_replies(&mut self) -> Vec<(Ticket, Result<Reply, Failure>)> {
        std::mem::take(&mut self.replies)
    }

    /// The keys in force, once this gateway has learnt which of the first ones were revoked.
    pub fn keyring(&self) -> Option<&Arc<Keyring>> {
        self.keys.keyring()
    }

    fn is_connected(&self, now: Time) -> bool {
        self.cluster.is_connected(now) && self.keys.keyring().is_some()
    }

    fn reply(&mut self, ticket: Ticket, reply: Reply) {
        self.replies.push((ticket, Ok(reply)));
    }

    fn fail(&mut self, ticket: Ticket, failure: Failure) {
        *self.failures.entry(failure.code).or_default() += 1;
        self.replies.push((ticket, Err(failure)));
    }

    fn admit(&mut self, job: Job<Ticket>, io: &mut dyn Io) {
        let now = io.now();
        let is_submission = matches!(job.task, Task::Submit { .. });
        let refusal = match (self.cluster.progress.halted, self.cluster.outage(now)) {
            (Some(_), _) if is_submission => Some(halted()),
            (_, Some(outage)) => Some(Code::Unavailable.because(outage)),
            _ if self.cluster.is_backlog_full && job.submission().is_some_and(|it| !is_urgent(it)) => Some(
                Code::SettlementBacklog.because("too much waits for the base ledger; it drains by itself"),
            ),
            // The new part of a repeat may come back from its lookup so late that the queue would keep it past its deadline.
            _ if now + QUEUE_TIMEOUT > job.arrived_at + GATEWAY_CALL_TIMEOUT => {
                Some(job.unless_in_doubt(Code::Unavailable.because("the cluster did not answer in time")))
            }
            _ => None,
        };
        if let Some(failure) = refusal {
            return self.refuse_unless_duplicate(job, failure, io);
        }
        let Some(submission) = job.submission() else {
            // A flood of reads must not keep the venue from revoking the key that sends it.
            if self.proposer.unsent.len() < UNSENT_JOBS_MAX || matches!(job.task, Task::SetKey(..)) {
                return self.send(job);
            }
            return self.fail(job.ticket, Code::Overloaded.because("too many reads wait for the log"));
        };
        match self.admission.reserve(submission, now) {
            Ok(reservation) => {
                self.admission.enqueue(job, reservation, Job::shares_stream_with, now);
                self.advance_admission(io);
            }
            Err(failure) => self.refuse_unadmitted(job, failure, io),
        }
    }

    /// Sends on or refuses whatever has waited long enough in its broker's queue.
    fn advance_admission(&mut self, io: &mut dyn Io) {
        let now = io.now();
        while let Some(dequeued) = self.admission.next(now) {
            match (dequeued, self.cluster.outage(now)) {
                (Dequeued::Send(job, reservation), _) => {
                    self.send(Job { admitted_at: now, reservation: Some(reservation), ..job });
                }
                // It was not the broker that kept its queue from moving.
                (Dequeued::Refuse(job, _), Some(outage)) => {
                    self.refuse_unless_duplicate(job, Code::Unavailable.because(outage), io);
                }
                (Dequeued::Refuse(job, failure), None) => self.refuse_unadmitted(job, failure, io),
            }
        }
    }

    fn send(&mut self, job: Job<Ticket>) {
        // A job that was queued, or comes back from a lookup, is older than the others, and so is its deadline.
        let place = self.proposer.unsent.iter().rposition(|other| other.arrived_at <= job.arrived_at);
        self.proposer.unsent.insert(place.map_or(0, |before| before + 1), job);
    }

    fn refuse_unadmitted(&mut self, job: Job<Ticket>, failure: Failure, io: &mut dyn Io) {
        // Overload passes in a moment, and asking about every request that it refuses would only add to it.
        if failure.code == Code::Overloaded && failure.share.is_none() {
            self.fail(job.ticket, failure);
        } else {
            self.refuse_unless_duplicate(job, failure, io);
        }
    }

    /// Tells the other gateways what brokers have used here, and asks for the limits on cost if they have changed.
    fn share_usage(&mut self, io: &mut dyn Io) {
        let (now, progress) = (io.now(), &self.cluster.progress);
        let limits = &mut self.admission.cost_limits;
        if limits.digest != progress.cost_limits_digest && !limits.is_asking {
            limits.is_asking = true;
            let query = Query::Read {
                reader: BrokerId::VENUE,
                read: Read::CostLimits,
                min_seq: Seq(0),
                min_index: progress.index,
            };
            self.request(query, Continuation::CostLimits, now + GATEWAY_CALL_TIMEOUT / 8, io);
        }
        if self.usage_timer.due(now) {
            let brokers = self.admission.review(self.cluster.backlog(), now);
            let usage = GatewayUsage { keys_version: self.keys.version(), brokers };
            self.cluster.on_keys_version(self.id, usage.keys_version);
            for other in self.cluster.topology.of(Role::Gateway).filter(|&other| other != self.id) {
                io.send(other, Message::Usage(usage.clone()));
            }
        }
    }

    /// A refusal that may last must not keep a broker from learning what became of an earlier attempt.
    fn refuse_unless_duplicate(&mut self, job: Job<Ticket>, failure: Failure, io: &mut dyn Io) {
        let Some(submission @ Submission { stream: Some((stream, _)), .. }) = job.submission() else {
            return self.fail(job.ticket, failure);
        };
        if !self.cluster.has_resolver(io.now()) || self.cluster.fork_guard.doubt().is_some() {
            return self.fail(job.ticket, without_lookup(failure));
        }
        if !self.duplicate_lookups.begin(submission) {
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

    /// Sends, repeats and gives up what is due, and says when more will be.
    fn advance_proposer(&mut self, io: &mut dyn Io) -> Time {
        let now = io.now();
        let can_only_look_up = self.cluster.outage(now).is_some() && self.cluster.has_resolver(now);
        let timeout = if can_only_look_up {
            GATEWAY_CALL_TIMEOUT - DUPLICATE_LOOKUP_TIME
        } else {
            GATEWAY_CALL_TIMEOUT
        };
        if self.proposer.oldest_arrival().is_some_and(|arrived_at| now >= arrived_at + timeout) {
            self.abandon_channel(io);
        }
        let outage = self.cluster.outage(now);
        let is_lost = |job: &mut Job<Ticket>| {
            outage.is_some() || now >= job.arrived_at + GATEWAY_CALL_TIMEOUT - ROUND_TRIP_MAX
        };
        while let Some(mut job) = self.proposer.unsent.pop_front_if(is_lost) {
            self.release(&mut job, None);
            let failure =
                Code::Unavailable.because(outage.as_deref().unwrap_or("the cluster is not answering"));
            self.refuse_unless_duplicate(job, failure, io);
        }
        let leader = self.cluster.sequencers.leader.filter(|_| self.cluster.is_connected(now));
        let bundle_at = leader.and_then(|leader| self.proposer.propose(leader.id, leader.committed, io));
        let retry_at = self.proposer.retry(&self.cluster, io);
        bundle_at.into_iter().chain(retry_at).fold(now + TICK, Time::min)
    }

    fn abandon_channel(&mut self, io: &mut dyn Io) {
        self.cluster.await_resolvers();
        for mut job in self.proposer.abandon() {
            self.release(&mut job, None);
            let failure = match job.task {
                Task::Barrier(_) => Code::Unavailable.because("the cluster did not answer in time"),
                _ => outcome_unknown(),
            };
            self.refuse_unless_duplicate(job, failure, io);
        }
    }

    fn release(&mut self, job: &mut Job<Ticket>, usage: Option<RequestUsage>) {
        if let Some(reservation) = job.reservation.take() {
            self.admission.finish(reservation, usage);
        }
    }

    fn on_bundle_result(&mut self, answer: &BundleResult, io: &mut dyn Io) {
        let now = io.now();
        let jobs = self.proposer.take_answered(answer.channel, answer.number, now);
        let Some(admitted_at) = jobs.iter().map(|job| job.admitted_at).min() else { return };
        self.confirmed += answer.outcomes.len() as u64;
        // Duplicates have no outcome, but they were in flight, and after a failover they are much of what is answered.
        let answered: usize = jobs.iter().map(|job| job.task.size().0).sum();
        if answered > 0 {
            self.admission.on_results(answered as u64, now - admitted_at, now);
        }
        self.cluster.note_executed(answer.seq);
        let (mut dispositions, mut outcomes) = ((0..).zip(&answer.dispositions), answer.outcomes.iter());
        let mut usages = answer.usage.iter().copied();
        for mut job in jobs {
            match job.task {
                Task::Barrier(None) => self.reply(job.ticket, Reply::Reached(answer.seq)),
                Task::Barrier(Some((reader, read))) => {
                    let query = Query::Read { reader, read, min_seq: answer.seq, min_index: answer.index };
                    self.request(
                        query,
                        Continuation::Reply(job.ticket),
                        job.arrived_at + GATEWAY_CALL_TIMEOUT,
                        io,
                    );
                }
                Task::Submit { .. } | Task::SetKey(..) => {
                    let (place, &disposition) = dispositions.next().expect("every request has a disposition");
                    let usage = usages.next().unwrap_or_default();
                    self.release(
                        &mut job,
                        matches!(disposition, Disposition::Sequenced { .. }).then_some(usage),
                    );
                    let timing = self.stages.timing(answer, place, job.arrived_at, job.sent_at, now);
                    self.finish_job(job, disposition, answer.seq, timing, &mut outcomes, io);
                }
            }
        }
    }

    fn finish_job(
        &mut self,
        job: Job<Ticket>,
        disposition: Disposition,
        reached: Seq,
        timing: Timing,
        outcomes: &mut impl Iterator<Item = Outcome>,
        io: &mut dyn Io,
    ) {
        let failure = match disposition {
            Disposition::Sequenced { first, count } if first <= job.arrived_after => {
                self.cluster.fork_guard.note_reused(first);
                outcomes.take(count as usize).for_each(drop);
                outcome_unknown()
            }
            Disposition::Sequenced { first, count } => {
                let Task::Submit { submission, mut original_results } = job.task else {
                    panic!("only submissions are sequenced")
                };
                self.waits.observe(count.into(), io.now() - job.arrived_at);
                self.stages.record(timing, submission.broker, first, count);
                original_results.extend(numbered(first, outcomes.take(count as usize)));
                return self.reply(job.ticket, Reply::Results(original_results, Some(timing)));
            }
            Disposition::KeySet => return self.reply(job.ticket, Reply::Reached(reached)),
            Disposition::AuthorRevoked => Code::Unauthenticated.because("this key has just been revoked"),
            // An earlier copy of the request may have been sequenced while the key still worked.
            Disposition::Unauthorized => job.unless_in_doubt(
                Code::Unauthenticated.because("this key has just been revoked, or has expired"),
            ),
            Disposition::LastVenueKey => {
                Code::Forbidden.because("this is the venue's last key: add another first")
            }
            Disposition::Repeat { next } => return self.look_up_original(job, next, io),
            Disposition::OutOfOrder { next } => {
                Code::OutOfOrder.because(format_args!("the stream expects number {next}")).with_next(next)
            }
            Disposition::TooManyStreams => Code::Forbidden.because("this broker may open no more streams"),
            Disposition::StreamEnded => {
                job.unless_in_doubt(Code::Pruned.because("this temporary stream has ended: open a new one"))
            }
            Disposition::TooManyKeys => Code::Forbidden.because("the venue may add no more keys"),
            Disposition::Halted => halted(),
        };
        self.fail(job.ticket, failure);
    }

    /// Goes on with a refusal, now that the stream is known to expect `next`.
    fn resume_refusal(&mut self, job: Job<Ticket>, failure: Failure, next: u64, io: &mut dyn Io) {
        self.duplicate_lookups.end(duplicate(&job));
        match &job.task {
            Task::Submit { submission: Submission { stream: Some((_, first)), .. }, .. } if *first < next => {
                self.look_up_original(job, next, io);
            }
            _ => self.fail(job.ticket, failure),
        }
    }

    fn look_up_original(&mut self, job: Job<Ticket>, next: u64, io: &mut dyn Io) {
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

    /// Ends a repeat that no archive has spoken of in time.
    fn give_up_duplicate(&mut self, job: Job<Ticket>) {
        self.duplicate_lookups.end(duplicate(&job));
        self.fail(job.ticket, outcome_unknown());
    }

    /// Goes on with a repeat, now that an archive has said what its numbers were used for.
    fn on_original(&mut self, mut job: Job<Ticket>, next: u64, result: LookupResult, io: &mut dyn Io) {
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

    fn compare_with_store(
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

    fn read(&mut self, ticket: Ticket, reader: BrokerId, read: Read, min_seq: Seq, io: &mut dyn Io) {
        if self.cluster.has_resolver(io.now()) {
            self.request_for(ticket, Query::Read { reader, read, min_seq, min_index: LogIndex(0) }, io);
        } else {
            self.fail(ticket, Code::Unavailable.because("this gateway reaches no resolver"));
        }
    }

    fn request_for(&mut self, ticket: Ticket, query: Query, io: &mut dyn Io) {
        if let Some(doubt) = self.cluster.fork_guard.doubt() {
            return self.fail(ticket, Code::Unavailable.because(doubt));
        }
        self.request(query, Continuation::Reply(ticket), io.now() + GATEWAY_CALL_TIMEOUT, io);
    }

    fn request(&mut self, query: Query, continuation: Continuation<Ticket>, deadline: Time, io: &mut dyn Io) {
        if self.requests.is_full() {
            self.give_up(continuation);
        } else {
            self.requests.request(query, continuation, deadline, &self.cluster.topology, io);
        }
    }

    /// A gateway that has just started asks for the keys as of the log's end, if a leader tells it of that.
    fn refresh_keys(&mut self, io: &mut dyn Io) {
        let progress = &self.cluster.progress;
        let is_due = self.keys.is_older_than(progress.keys_version) && self.cluster.has_listened(io.now());
        if is_due && !self.keys.is_asking {
            self.keys.is_asking = true;
            let committed =
                if self.keys.keyring().is_none() { self.cluster.committed() } else { LogIndex(0) };
            let query = Query::Read {
                reader: BrokerId::VENUE,
                read: Read::Keys,
                min_seq: Seq(0),
                min_index: committed.max(progress.index),
            };
            self.request(query, Continuation::Keys, io.now() + GATEWAY_CALL_TIMEOUT / 8, io);
        }
    }

    /// Results come unasked, so only a read shows that the resolvers hear this gateway. An idle one makes its own.
    fn probe_resolvers(&mut self, io: &mut dyn Io) {
        let now = io.now();
        let silence = now.saturating_sub(self.read_answered_at);
        self.can_read = silence < FAILOVER_MAX;
        if silence >= PROBE_PERIOD && self.probe_timer.due(now) {
            let read = Read::Stream(StreamId { broker: BrokerId::VENUE, name: String::new() });
            let query =
                Query::Read { reader: BrokerId::VENUE, read, min_seq: Seq(0), min_index: LogIndex(0) };
            self.request(query, Continuation::Probe, now + PROBE_PERIOD, io);
        }
    }

    fn advance_requests(&mut self, io: &mut dyn Io) -> Time {
        let (expired, due) = self.requests.advance(&self.cluster.topology, io);
        expired.into_iter().for_each(|continuation| self.give_up(continuation));
        due
    }

    fn give_up(&mut self, continuation: Continuation<Ticket>) {
        match continuation {
            Continuation::Reply(ticket) => {
                self.fail(ticket, Code::Unavailable.because("no node could serve this read in time"))
            }
            Continuation::Duplicate(job, _) => self.give_up_duplicate(job),
            Continuation::Refusal(job, failure) => {
                self.duplicate_lookups.end(duplicate(&job));
                self.fail(job.ticket, without_lookup(failure));
            }
            Continuation::OldDuplicate(job, comparison) => {
                self.duplicate_lookups.end(duplicate(&job));
                self.fail(job.ticket, duplicates::beyond_comparison(comparison.next));
            }
            Continuation::Keys => self.keys.is_asking = false,
            Continuation::Probe => {}
            Continuation::CostLimits => self.admission.cost_limits.is_asking = false,
        }
    }

    fn on_read_result(&mut self, from: NodeId, id: u64, seq: Seq, found: ReadResult, io: &mut dyn Io) {
        let Some(continuation) = self.requests.close(id, from) else { return };
        self.read_answered_at = io.now();
        match &found {
            ReadResult::Keys(version, changes) => self.keys.learn(*version, changes),
            ReadResult::CostLimits(digest, limits) => self.admission.cost_limits.learn(*digest, limits),
            _ => {}
        }
        match (continuation, found) {
            (Continuation::Reply(ticket), found) => self.reply(ticket, Reply::Found(seq, found)),
            (Continuation::Refusal(job, failure), ReadResult::Stream(next)) => {
                self.resume_refusal(job, failure, next, io)
            }
            (continuation, _) => self.give_up(continuation),
        }
    }

    fn on_log_message(&mut self, from: NodeId, message: LogMessage, io: &mut dyn Io) {
        let now = io.now();
        let status = match message {
            LogMessage::Committed(news) => {
                let is_from_leader = self.cluster.sequencers.leader.is_some_and(|leader| leader.id == from);
                if let Some(delay) = self.proposer.on_committed(news, is_from_leader, now) {
                    self.admission.on_commit(delay);
                    self.commits.observe(1, delay);
                    self.stages.on_committed(news.through, now);
                }
                return;
            }
            LogMessage::Pong(sent, status) => {
                self.cluster.sequencers.on_pong(from, sent, status.clone(), now);
                status
            }
            LogMessage::Status(status) => status,
            _ => return,
        };
        if self.cluster.on_sequencer_status(from, &status, now)
            && let Some(leader) = status.leader
        {
            self.proposer.on_new_leader(leader, io);
        }
    }

    fn on_archive_message(&mut self, from: NodeId, message: ArchiveMessage, io: &mut dyn Io) {
        match message {
            ArchiveMessage::LookupResult { id, result } => {
                if matches!(result, LookupResult::Pruned(_))
                    && !self.requests.is_lacking(id, from, &self.cluster.topology, io)
                {
                    return;
                }
                match self.requests.close(id, from) {
                    Some(Continuation::Duplicate(job, next)) => self.on_original(job, next, result, io),
                    Some(Continuation::OldDuplicate(job, comparison)) => {
                        self.compare_with_store(job, comparison, Some(result), io)
                    }
                    Some(Continuation::Reply(ticket)) => self.reply(ticket, Reply::Lookup(result)),
                    other => other.into_iter().for_each(|continuation| self.give_up(continuation)),
                }
            }
            ArchiveMessage::Proof { id, batch, path } => self.pass_on(id, from, Reply::Path(batch, path)),
            ArchiveMessage::Checkpoint(_, page) => {
                self.pass_on_state(from, |cursor| checkpoint_page(cursor, &page));
            }
            ArchiveMessage::Deltas { after, deltas, .. } => {
                self.pass_on_state(from, |cursor| {
                    (cursor == Some(StateCursor::Deltas(after))).then(|| delta_page(&deltas))
                });
            }
            _ => {}
        }
    }

    fn pass_on(&mut self, id: u64, from: NodeId, reply: Reply) {
        if let Some(Continuation::Reply(ticket)) = self.requests.close(id, from) {
            self.reply(ticket, reply);
        }
    }

    fn pass_on_state(&mut self, from: NodeId, page_for: impl Fn(Option<StateCursor>) -> Option<StatePage>) {
        for (id, cursor) in self.requests.state_cursors() {
            if let Some(page) = page_for(cursor) {
                self.pass_on(id, from, Reply::State(page));
            }
        }
    }
}

impl<Ticket> Node for Gateway<Ticket> {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let now = io.now();
        match message {
            Message::Log(message) => self.on_log_message(from, message, io),
            Message::Results(ResultMessage::Results(answers)) => {
                self.cluster.on_resolver(now);
                answers.iter().for_each(|answer| self.on_bundle_result(answer, io));
            }
            Message::Results(ResultMessage::Progress(progress)) => {
                self.cluster.fork_guard.on_progress(from, progress.executed, now);
                self.cluster.on_progress(progress, now);
            }
            Message::Results(ResultMessage::ReadResult { id, seq, found }) => {
                self.on_read_result(from, id, seq, found, io)
            }
            Message::Archive(ArchiveMessage::Status(holding)) => {
                self.cluster.on_archive_status(from, holding, now)
            }
            Message::Archive(message) => self.on_archive_message(from, message, io),
            Message::Settlement(settled) => self.cluster.on_settled(settled),
            Message::ForkCheck(check) => self.cluster.fork_guard.on_check(check),
            Message::Usage(GatewayUsage { keys_version, brokers }) => {
                self.cluster.on_keys_version(from, keys_version);
                self.admission.on_peer_usage(from, brokers);
            }
            Message::Report(report) => self.cluster.on_report(from, report, now),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.cluster.fork_guard.update(io.now());
        self.is_ready = self.is_connected(io.now());
        self.cluster.log_outage(io.now());
        self.stages.log_slowest(io.now());
        self.refresh_keys(io);
        self.probe_resolvers(io);
        self.share_usage(io);
        self.advance_admission(io);
        let ping_due = self.cluster.sequencers.ping(io);
        let proposer_due = self.advance_proposer(io);
        Ok(proposer_due.min(ping_due).min(self.advance_requests(io)))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.cluster.topology = topology.clone();
    }

    fn report(&self) -> Report {
        let objection = self.cluster.fork_guard.objection();
        let mut report = Report::healthy()
            .not_ready_if(objection.is_some(), objection.unwrap_or_default())
            .not_ready_if(
                !self.is_ready,
                self.cluster.known_outage().unwrap_or("it cannot reach a leader and a resolver"),
            )
            .not_ready_if(!self.can_read, "no resolver answers its reads")
            .counter("transactions_confirmed_total", "Transactions answered with a result.", self.confirmed)
            .counter(
                "duplicate_lookups_total",
                "Lookups of whether a request is a duplicate, and of its results.",
                self.duplicate_lookups.begun,
            )
            .gauge("keys_version", "The number of key changes that this gateway knows.", self.keys.version())
            .gauge(
                "backlog_budget_bytes",
                "The backlog at which transactions are refused.",
                self.cluster.backlog_budget_bytes,
            )
            .histogram("wait_seconds", "Time from a transaction's arrival to its result.", &self.waits)
            .histogram("commit_seconds", "Time from proposing a bundle to its commit.", &self.commits);
        for (code, &count) in &self.failures {
            report = report
                .counter("errors_total", "Transactions answered with an error.", count)
                .label("code", code.name());
        }
        self.admission.report(self.proposer.report(self.stages.report(report)))
    }
}

fn duplicate<Ticket>(job: &Job<Ticket>) -> &Submission {
    job.submission().expect("only a submission can be a duplicate")
}

/// What becomes of a refusal if nobody can say whether the request is a repeat. One for the backlog, its size or a
/// share would let the broker think that its numbers are known to be unused.
fn without_lookup(refusal: Failure) -> Failure {
    if matches!(refusal.code, Code::SettlementBacklog | Code::TooLarge) || refusal.share.is_some() {
        Code::Unavailable.because("this gateway cannot tell at the moment whether the request is a repeat")
    } else {
        refusal
    }
}

fn too_many_duplicates() -> Failure {
    Code::Overloaded.because("this broker has too many requests that may be duplicates under way")
}

fn halted() -> Failure {
    Code::Halted.because("a challenge was upheld, and the venue takes no more transactions")
}
