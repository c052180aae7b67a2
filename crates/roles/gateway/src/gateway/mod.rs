//! The gateway's state machine, which routes each call and each message to the part that deals with it.
//!
//! A job is refused, or waits unsent, or is in a bundle. The log may then say that it is a repeat, and unless the
//! resolver remembers the original results, an archive is asked for them.
//!
//! A read is a hedged request to a resolver or an archive,
//! which follows an empty bundle through the log if it must cover everything acknowledged so far. Those three paths
//! are in `submissions`, `deduplication` and `queries`. A job whose stream the registry may have forgotten makes a detour
//! through `recalls`.

mod clerks;
mod deduplication;
mod expiries;
mod queries;
mod recalls;
mod submissions;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use keelhaul_protocol::{
    Fatal, Histogram, Io, Message, Node, NodeId, Report, Role, Time, Timestamp, Topology, VenueClock,
    api::{Code, Failure},
    archive::ArchiveMessage,
    clerical::ClerkMessage,
    keys::Keyring,
    lease::LeaseMessage,
    log::{KeyChange, LogIndex, LogMessage, StreamId},
    mirror::MirrorMessage,
    results::{Read, ResultMessage},
    timing::{FAILOVER_MAX, Periodic},
};

pub(crate) use self::clerks::{Caller, ClerkCall};
use crate::{
    admission::Admission,
    call::{Call, Provenance, Reply, Results},
    cluster_view::ClusterView,
    duplicates::{DuplicateLookups, Permit, Search},
    hedged_requests::{HedgedRequests, Query},
    job::{Job, Task},
    keys::{KeyProgress, Keys},
    proposer::Proposer,
    settings::Settings,
    stages::StageTimer,
};

/// A job is not sent, or asked about, with less than this left of its time.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
/// How often a gateway reviews the brokers' shares, and tells the others which keys it knows.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
/// Several probes may be lost before the gateway says that it cannot serve reads.
const PROBE_PERIOD: Duration = FAILOVER_MAX.checked_div(5).unwrap();

/// What to do with the answer to a hedged request.
enum Continuation<Ticket> {
    /// The answer is a caller's reply.
    Reply(Caller<Ticket>),
    /// The job is a duplicate, and an archive is asked for its original.
    Duplicate(Job<Ticket>, Search),
    /// The job is refused with this failure, unless it turns out to be a duplicate.
    Refusal(Job<Ticket>, Failure, Permit),
    /// Jobs are held until the history says where this stream stands.
    Recall(StreamId),
    /// The keys have changed.
    Keys,
    /// It only checks that a resolver answers.
    Probe,
    /// The assets' rules, or their limits on cost, have changed.
    Rules,
}

/// A gateway whose callers mark their calls with a `Ticket`.
pub struct Gateway<Ticket = u64> {
    id: NodeId,
    cluster: ClusterView,
    admission: Admission<Ticket>,
    review_timer: Periodic,
    proposer: Proposer<Ticket>,
    requests: HedgedRequests<Continuation<Ticket>>,
    keys: Keys,
    clock: VenueClock,
    replies: Vec<(Ticket, Result<Reply, Failure>)>,
    receipts: Vec<(NodeId, ClerkMessage)>,
    failures: BTreeMap<Code, u64>,
    confirmed: u64,
    replayed: u64,
    /// From a transaction's arrival to its result.
    waits: Histogram,
    /// The log's part of that: from a bundle's proposal to its commit.
    commits: Histogram,
    stages: StageTimer,
    duplicate_lookups: DuplicateLookups,
    recalls: BTreeMap<StreamId, recalls::Held<Ticket>>,
    /// The jobs that were struck or whose ids have expired, oldest first, each with the entry that the store must first hold.
    expiries: VecDeque<(LogIndex, Job<Ticket>)>,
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
            cluster: ClusterView::new(id, topology, &settings),
            admission: Admission::new(&settings, topology),
            review_timer: Periodic::new(REVIEW_PERIOD),
            proposer: Proposer::new(id),
            requests: HedgedRequests::default(),
            keys: Keys::new(keys),
            clock: VenueClock::default(),
            replies: Vec::new(),
            receipts: Vec::new(),
            // Prometheus sees a counter grow only if it has seen it at 0.
            failures: Code::all().map(|code| (code, 0)).collect(),
            confirmed: 0,
            replayed: 0,
            waits: Histogram::default(),
            commits: Histogram::default(),
            stages: StageTimer::new(Duration::from_millis(settings.slow_request_ms)),
            duplicate_lookups: DuplicateLookups::default(),
            recalls: BTreeMap::new(),
            expiries: VecDeque::new(),
            is_ready: false,
            read_answered_at: Time::ZERO,
            can_read: false,
            probe_timer: Periodic::new(PROBE_PERIOD),
        }
    }

    /// Takes in a call. [`Node::advance`] must follow.
    pub fn call(&mut self, ticket: Ticket, call: Call, io: &mut dyn Io) {
        self.call_late(ticket, call, Duration::ZERO, io);
    }

    /// As [`Self::call`], for one that has `waited` since it reached the socket. That counts towards its deadline.
    pub fn call_late(&mut self, ticket: Ticket, call: Call, waited: Duration, io: &mut dyn Io) {
        self.take_call(Caller::Host(ticket), call, waited, io);
    }

    fn take_call(&mut self, ticket: Caller<Ticket>, call: Call, waited: Duration, io: &mut dyn Io) {
        let now = io.now();
        if let Call::Read { reader, read: Read::DryRun(transactions, wants_legs), .. } = &call
            && let Err(failure) = self.admission.check_dry_run(*reader, transactions, *wants_legs)
        {
            return self.fail(ticket, failure);
        }
        let mut refusal = None;
        let task = match call {
            Call::Submit(submission) if submission.transactions.is_empty() => {
                return self.reply(ticket, Reply::Results(Results::new(), Provenance::default()));
            }
            Call::Submit(submission) => Task::submit(submission),
            Call::Refuse(submission, failure) => {
                refusal = Some(*failure);
                Task::submit(submission)
            }
            Call::SetKey { key, grant, author } => {
                let initial_venue_keys = self.keys.initial_venue_keys.clone();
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
                return self.reply(ticket, Reply::Overview(Box::new(self.cluster.overview(now))));
            }
            Call::Ping => {
                let log_round_trip = self.cluster.sequencers.round_trip(now).unwrap_or_default();
                let oldest_wait = now.saturating_sub(self.proposer.oldest_arrival().unwrap_or(now));
                let (is_connected, log_end) = (self.is_connected(now), self.cluster.log_end.get(now));
                return self
                    .reply(ticket, Reply::Pong { is_connected, log_round_trip, oldest_wait, log_end });
            }
        };
        let arrived_after = self.cluster.progress.executed;
        let job = Job {
            ticket,
            task,
            arrived_at: now,
            waited,
            admitted_at: now,
            reservation: None,
            sent_at: now,
            is_in_doubt: false,
            arrived_after,
        };
        match refusal {
            Some(failure) => self.refuse_unless_duplicate(job, failure, io),
            None => self.admit(job, now, io),
        }
    }

    /// The calls that have ended since this was last asked.
    pub fn take_replies(&mut self) -> Vec<(Ticket, Result<Reply, Failure>)> {
        let room = Vec::with_capacity(self.replies.len().min(256));
        if self.replies.is_empty() { room } else { std::mem::replace(&mut self.replies, room) }
    }

    /// The keys in force, once this gateway has learnt which of the first ones were revoked.
    pub fn keyring(&self) -> Option<&Arc<Keyring>> {
        self.keys.keyring()
    }

    /// The time by which keys are issued and expire, once another node has told of it.
    pub fn venue_time(&self, uptime: Time) -> Option<Timestamp> {
        self.clock.at(uptime)
    }

    /// The log has ended the keys that expire by this time, whatever the venue's is.
    pub fn key_time(&self) -> Timestamp {
        self.keys.time
    }

    /// The uptime until which no recovery can have replaced this venue.
    pub fn unreplaced_until(&self) -> Time {
        self.cluster.sequencers.unreplaced_until()
    }

    /// How far it knows the keys, and how far they would survive the loss of every disk.
    pub fn key_progress(&self) -> KeyProgress {
        self.keys.progress
    }

    fn is_connected(&self, now: Time) -> bool {
        self.cluster.is_connected(now) && self.keys.keyring().is_some()
    }

    fn reply(&mut self, ticket: Caller<Ticket>, reply: Reply) {
        self.answer(ticket, Ok(reply));
    }

    fn fail(&mut self, ticket: Caller<Ticket>, failure: Failure) {
        self.answer(ticket, Err(failure));
    }

    fn review(&mut self, io: &mut dyn Io) {
        let now = io.now();
        self.admission.review(self.cluster.backlog(), now);
        self.announce_keys(now, io);
    }

    fn announce_keys(&mut self, now: Time, io: &mut dyn Io) {
        self.keys.announced = self.keys.version();
        self.on_keys_version(self.id, self.keys.version(), now);
        for other in self.cluster.topology.of(Role::Gateway).filter(|&other| other != self.id) {
            io.send(other, Message::KeysVersion(self.keys.version()));
        }
    }

    fn on_keys_version(&mut self, gateway: NodeId, version: u64, now: Time) {
        self.keys.progress.shared_version =
            self.cluster.on_keys_version(gateway, version, now).min(self.keys.version());
    }

    fn on_log_message(&mut self, from: NodeId, message: LogMessage, io: &mut dyn Io) {
        let now = io.now();
        let is_from_leader = self.cluster.sequencers.leader.is_some_and(|leader| leader.id == from);
        let status = match message {
            LogMessage::Committed(news) => {
                if let Some(delay) = self.proposer.on_committed(news, is_from_leader, now) {
                    self.commits.observe(1, delay);
                    self.admission.on_committed(delay);
                    self.stages.on_committed(news.through, now);
                }
                return;
            }
            LogMessage::Holds(channel, before) => {
                return self.proposer.on_held(from, is_from_leader, channel, before);
            }
            LogMessage::Pong(sent, status, attestation) => {
                attestation.into_iter().for_each(|it| self.cluster.on_attestation(*it, now));
                self.cluster.on_pong(from, sent, status.clone(), now);
                status
            }
            LogMessage::Status(status) => status,
            LogMessage::Time(asked_at, time, is_borne_out) => {
                return self.clock.hear(asked_at, time, is_borne_out, io.uptime());
            }
            _ => return,
        };
        if self.cluster.on_sequencer_status(from, &status, now) {
            self.proposer.forget_leader();
        }
    }
}

impl<Ticket> Node for Gateway<Ticket> {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let now = io.now();
        if let Some(observer) = &mut self.cluster.observer {
            observer.receive(&message, now);
        }
        match message {
            Message::Log(message) => self.on_log_message(from, message, io),
            Message::Results(ResultMessage::Results(answers)) => {
                self.cluster.on_resolver(now);
                answers.iter().for_each(|answer| self.on_bundle_result(answer, io));
            }
            Message::Results(ResultMessage::Progress(progress)) => {
                progress.feature_level.ensure_supported()?;
                self.cluster.fork_guard.on_progress(from, progress.executed, now);
                if self.cluster.log_ends_by(progress.index, now) || self.cluster.sequencers.is_log_short(now)
                {
                    self.cluster.fork_guard.on_end_of_log(progress.executed);
                }
                progress.holdups.iter().for_each(|&holdup| self.admission.on_holdup(holdup, now));
                self.cluster.on_progress(from, progress, now);
            }
            Message::Results(ResultMessage::QueuedReads(queued)) => {
                self.requests.on_queued(from, queued, now)
            }
            Message::Results(ResultMessage::ReadResult { id, seq, found }) => {
                self.on_read_result(from, id, seq, found, io)
            }
            Message::Archive(ArchiveMessage::Status(holding)) => {
                let known = &mut self.keys.progress.backed_up_through;
                *known = holding.backup.map_or(*known, |end| end.position.index.max(*known));
                if holding.is_current && holding.backup.is_some() {
                    self.requests.on_archive_current(
                        from,
                        self.cluster.topology.is_same_site(self.id, from),
                        now,
                    );
                }
                self.cluster.on_archive_status(from, *holding, now);
                if self.cluster.is_overflowing() {
                    io.send(from, MirrorMessage::Overflowing.into());
                }
            }
            Message::Archive(message) => self.on_archive_message(from, message, io),
            // A poster holds no key, so its word on the base ledger does not count.
            Message::Settlement(settled) if from.role == Role::Archive => self.cluster.on_settled(settled),
            Message::Lease(LeaseMessage::Answer { id, left, .. }) => {
                self.cluster.sequencers.on_lease(id, left)
            }
            Message::ForkCheck(check) if from.role == Role::Archive => {
                self.cluster.on_posters_check(check, now)
            }
            Message::ForkCheck(check) => self.cluster.fork_guard.on_hearsay(check),
            Message::KeysVersion(version) => self.on_keys_version(from, version, now),
            Message::Clerk(message) => self.on_clerk(from, message, io),
            Message::Results(ResultMessage::SuspendedRules(rules)) => {
                self.admission.rules.suspend(&rules, now)
            }
            Message::Room(room) => self.cluster.disk_brake.on_warning(from, room, now),
            Message::Report(report) => self.cluster.on_report(from, report, now),
            _ => {}
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let observer_due = self.cluster.observe_ledger(self.id, io);
        let now = io.now();
        self.cluster.fork_guard.update(now);
        self.is_ready = self.is_connected(now);
        self.cluster.log_outage(now);
        self.stages.log_slowest(now);
        if !self.clock.is_borne_out() && !self.cluster.has_log(now) && self.cluster.has_listened(now) {
            self.clock.ask(self.cluster.topology.of(Role::Resolver), io);
        }
        self.keys.follow_time(self.cluster.progress.key_time, self.cluster.progress.keys_version);
        if !self.keys.is_older_than(self.cluster.progress.keys_version) {
            self.keys.progress.known_through = self.cluster.progress.index;
        }
        self.keys.progress.version = self.keys.version();
        self.keys.progress.heard_version = self.cluster.heard_keys_version(now);
        self.keys.progress.is_cut_off = !self.cluster.hears_of_revocations(self.id, now);
        if self.keys.announced != self.keys.version() {
            self.announce_keys(now, io);
        }
        self.refresh_keys(io);
        self.probe_resolvers(io);
        self.refresh_rules(io);
        if self.review_timer.due(now) {
            self.review(io);
        }
        self.advance_expiries(now, io);
        self.advance_recalls(io);
        self.advance_admission(io);
        let cluster_due = self.cluster.ping(io).min(observer_due);
        let proposer_due = self.advance_proposer(io);
        let due = proposer_due.min(cluster_due).min(self.admission.due()).min(self.advance_requests(io));
        self.receipts.drain(..).for_each(|(clerk, receipt)| io.send(clerk, receipt.into()));
        Ok(due)
    }

    fn check_invariants(&self) {
        self.admission.check_invariants(self.proposer.jobs());
        self.proposer.check_invariants();
        let permits = self.requests.continuations().filter_map(|it| match it {
            Continuation::Duplicate(_, Search { permit, .. }) | Continuation::Refusal(.., permit) => {
                Some(permit)
            }
            _ => None,
        });
        self.duplicate_lookups
            .check_invariants(permits.chain(self.recalls.values().flat_map(recalls::Held::permits)));
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.cluster.topology = topology.clone();
        self.cluster.sequencers.reconfigure(self.id, topology);
        self.cluster.observer.iter_mut().for_each(|observer| observer.reconfigure(topology));
    }

    fn report(&self) -> Report {
        let objection = self.cluster.fork_guard.objection();
        let cause = self.cluster.known_outage().or(objection);
        let mut report = Report::healthy()
            .not_ready_if(
                objection.is_some() || !self.is_ready,
                cause.unwrap_or("it cannot reach a leader and a resolver"),
            )
            .not_ready_if(!self.can_read, "no resolver answers its reads")
            .counter("transactions_confirmed_total", "Transactions answered with a result.", self.confirmed)
            .counter(
                "requests_replayed_total",
                "Repeats that were answered with their original results.",
                self.replayed,
            )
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
