//! Packs jobs into numbered bundles, and proposes each to the log until it is answered.
//!
//! The log counts a channel's bundles once each and in order, so sending one again is always harmless, and a change
//! of leader costs only time. When a commit is overdue, the bundles go to the leader again and also through a
//! follower, which relays them. New bundles go both ways for as long as the relayed copy is the one that gets an
//! answer first, so nothing has to decide whether the direct link is broken.

use std::{collections::VecDeque, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Report, Role, Time,
    api::REQUEST_TRANSACTIONS_MAX,
    log::{Bundle, Channel, Committed, LogIndex, LogMessage, Proposal},
    results::ResultMessage,
    timing::{Backoff, LOG_HEDGE_DELAY, MovingAverage},
};

use crate::{cluster_view::ClusterView, job::Job};

/// A bundle is closed at this size, so that no entry holds up the log for long.
const BUNDLE_BYTES: usize = 512 << 10;
/// Many times what an answer takes after the commit.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(80);
/// Both timeouts double with each try in vain, up to this.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(640);
/// The weight of the newest commit in the mean time that one takes.
const COMMIT_TIME_WEIGHT: f64 = 1.0 / 16.0;
/// A commit counts as this long at most, so that one outage does not slow the next hedge.
const COMMIT_TIME_SAMPLE_MAX: Duration = Duration::from_millis(100);
/// A relay that was the quicker way is used for this long more.
const RELAY_LEASE: Duration = Duration::from_millis(500);
/// A cautious rate at which resent bundles get committed, when every gateway resends to one leader at once.
const RESEND_BYTES_PER_S: f64 = 10e6;
/// About what a request takes besides its transactions: its stream's name and the proof of its key.
const REQUEST_OVERHEAD_BYTES: usize = 64;
/// Bundles that are sent again share messages of about this size.
const RESEND_BYTES: usize = 2 << 20;
/// Jobs that were held through a failover go out this much of their arrivals at a time. Else one gateway's
/// youngest would stand in the log before another's oldest.
const CATCH_UP_STEP: Duration = Duration::from_millis(16);

struct Sent<Ticket> {
    number: u64,
    /// Empty once it is answered.
    jobs: Vec<Job<Ticket>>,
    sent_at: Time,
    /// When the oldest job arrived, of this bundle and those after it.
    oldest: Time,
}

impl<Ticket> Sent<Ticket> {
    fn bundle(&self, channel: Channel) -> Bundle {
        Bundle::new(channel, self.number, self.jobs.iter().filter_map(|job| job.task.request()))
    }
}

/// Fires when something has gone for too long without progress, and less often each time.
struct RetryTimer {
    due: Time,
    backoff: Backoff,
}

impl RetryTimer {
    fn start(now: Time, timeout: Duration) -> Self {
        let mut backoff = Backoff::new(timeout, RETRY_DELAY_MAX);
        Self { due: now + backoff.fail(), backoff }
    }

    fn fires(&mut self, now: Time) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.due = now + self.backoff.fail();
        }
        is_due
    }
}

pub(crate) struct Proposer<Ticket> {
    gateway: NodeId,
    period: Duration,
    channel: Option<Channel>,
    pub unsent: VecDeque<Job<Ticket>>,
    /// Consecutive bundles, from the first that is unanswered.
    sent: VecDeque<Sent<Ticket>>,
    next_number: u64,
    first_uncommitted: u64,
    bundle_at: Time,
    commit_timer: RetryTimer,
    answer_timer: RetryTimer,
    /// In seconds.
    commit_time: MovingAverage,
    /// The follower that gets a copy of every proposal, and until when.
    relay: Option<(NodeId, Time)>,
    /// How many relays were tried since the last commit.
    hedge_attempts: usize,
    bundles: u64,
    resends: u64,
}

impl<Ticket> Proposer<Ticket> {
    pub fn new(gateway: NodeId, period: Duration) -> Self {
        Self {
            gateway,
            period,
            channel: None,
            unsent: VecDeque::new(),
            sent: VecDeque::new(),
            next_number: 0,
            first_uncommitted: 0,
            bundle_at: Time::ZERO,
            commit_timer: RetryTimer::start(Time::ZERO, LOG_HEDGE_DELAY),
            answer_timer: RetryTimer::start(Time::ZERO, ANSWER_TIMEOUT),
            commit_time: MovingAverage::new(COMMIT_TIME_WEIGHT),
            relay: None,
            hedge_attempts: 0,
            bundles: 0,
            resends: 0,
        }
    }

    /// Bundles and proposes what is unsent, or says when it will.
    pub fn propose(&mut self, leader: NodeId, committed: LogIndex, io: &mut dyn Io) -> Option<Time> {
        let now = io.now();
        if now < self.bundle_at {
            return (!self.unsent.is_empty()).then_some(self.bundle_at);
        }
        let horizon = self.unsent.front()?.admitted_at + CATCH_UP_STEP.max(4 * self.period);
        while self.unsent.front().is_some_and(|job| job.arrived_at <= horizon) {
            let open = || Channel { gateway: self.gateway, nonce: io.random(), opened: committed };
            let channel = *self.channel.get_or_insert_with(open);
            if self.sent.is_empty() {
                self.answer_timer = RetryTimer::start(now, ANSWER_TIMEOUT);
            }
            if self.first_uncommitted == self.next_number {
                self.restart_commit_timer(now);
            }
            let mut jobs = self.take_bundle(horizon);
            jobs.iter_mut().for_each(|job| job.sent_at = now);
            let oldest = jobs[0].arrived_at;
            let younger = self.sent.iter_mut().rev().take_while(|earlier| earlier.oldest > oldest);
            younger.for_each(|earlier| earlier.oldest = oldest);
            let sent = Sent { number: self.next_number, jobs, sent_at: now, oldest };
            self.send(vec![sent.bundle(channel)], leader, io);
            self.sent.push_back(sent);
            self.next_number += 1;
            self.bundles += 1;
        }
        self.bundle_at = now + self.period;
        (!self.unsent.is_empty()).then_some(self.bundle_at)
    }

    fn take_bundle(&mut self, horizon: Time) -> Vec<Job<Ticket>> {
        let (mut jobs, mut count, mut bytes) = (Vec::new(), 0, 0);
        while count < REQUEST_TRANSACTIONS_MAX
            && bytes < BUNDLE_BYTES
            && let Some(job) = self.unsent.pop_front_if(|job| job.arrived_at <= horizon)
        {
            let size = job.task.size();
            (count, bytes) = (count + size.0, bytes + size.1);
            jobs.push(job);
        }
        jobs
    }

    /// Proposes again every bundle that is not known to be committed.
    fn resend(&mut self, leader: NodeId, io: &mut dyn Io) {
        let Some(channel) = self.channel else { return };
        let mut uncommitted =
            self.sent.iter().filter(|sent| sent.number >= self.first_uncommitted).peekable();
        while uncommitted.peek().is_some() {
            let (mut bundles, mut bytes) = (Vec::new(), 0);
            while let Some(sent) = uncommitted.next_if(|_| bytes < RESEND_BYTES) {
                bytes += sent.jobs.iter().map(|job| job.task.size().1).sum::<usize>();
                bundles.push(sent.bundle(channel));
            }
            // What is only taking its time on the wire must not be sent yet again, or resends would pile up.
            let requests: usize = bundles.iter().map(|bundle| bundle.requests.len()).sum();
            let on_the_wire = (bytes + requests * REQUEST_OVERHEAD_BYTES) as f64 / RESEND_BYTES_PER_S;
            self.commit_timer.due += Duration::from_secs_f64(on_the_wire);
            self.send(bundles, leader, io);
        }
        self.resends += self.next_number - self.first_uncommitted;
    }

    fn send(&self, bundles: Vec<Bundle>, leader: NodeId, io: &mut dyn Io) {
        let proposal = Proposal { first_uncommitted: self.first_uncommitted, bundles };
        if let Some((relay, until)) = self.relay
            && io.now() < until
        {
            io.send(relay, LogMessage::Propose(proposal.clone()).into());
        }
        io.send(leader, LogMessage::Propose(proposal).into());
    }

    fn restart_commit_timer(&mut self, now: Time) {
        let usual = Duration::from_secs_f64(self.commit_time.get().unwrap_or_default());
        self.commit_timer = RetryTimer::start(now, usual + LOG_HEDGE_DELAY);
        self.hedge_attempts = 0;
    }

    /// Starts afresh with a new leader.
    pub fn on_new_leader(&mut self, leader: NodeId, io: &mut dyn Io) {
        self.relay = None;
        self.restart_commit_timer(io.now());
        self.answer_timer = RetryTimer::start(io.now(), ANSWER_TIMEOUT);
        self.resend(leader, io);
    }

    /// Notes that bundles are committed, and if that is news, says how long the last of them took.
    pub fn on_committed(&mut self, news: Committed, is_from_leader: bool, now: Time) -> Option<Duration> {
        let took = now - self.find(news.channel, news.through)?.sent_at;
        if news.through < self.first_uncommitted {
            return None;
        }
        if let Some((_, until)) = &mut self.relay
            && (news.was_relayed || !is_from_leader)
        {
            *until = now + RELAY_LEASE;
        }
        self.first_uncommitted = news.through + 1;
        self.commit_time.add(took.min(COMMIT_TIME_SAMPLE_MAX).as_secs_f64());
        self.restart_commit_timer(now);
        Some(took)
    }

    fn find(&mut self, channel: Channel, number: u64) -> Option<&mut Sent<Ticket>> {
        let place = number.checked_sub(self.sent.front()?.number)?;
        self.sent.get_mut(place as usize).filter(|_| self.channel == Some(channel))
    }

    /// The jobs of a bundle that was answered, unless they were taken before.
    pub fn take_answered(&mut self, channel: Channel, number: u64, now: Time) -> Vec<Job<Ticket>> {
        let Some(sent) = self.find(channel, number) else { return Vec::new() };
        let jobs = std::mem::take(&mut sent.jobs);
        if self.first_uncommitted <= number {
            self.first_uncommitted = number + 1;
            self.restart_commit_timer(now);
        }
        while self.sent.pop_front_if(|sent| sent.jobs.is_empty()).is_some() {
            self.answer_timer = RetryTimer::start(now, ANSWER_TIMEOUT);
        }
        jobs
    }

    /// Repeats whatever is overdue, and says when to look again.
    pub fn retry(&mut self, cluster: &ClusterView, io: &mut dyn Io) -> Option<Time> {
        let (channel, leader, from) = (self.channel?, cluster.sequencers.leader?, self.sent.front()?.number);
        let now = io.now();
        if self.answer_timer.fires(now) && from < self.first_uncommitted {
            for resolver in cluster.topology.of(Role::Resolver) {
                io.send(resolver, ResultMessage::Resend { channel, from }.into());
            }
        }
        if self.first_uncommitted == self.next_number {
            return Some(self.answer_timer.due);
        }
        if self.commit_timer.fires(now) {
            // The relay has until the next timeout to prove itself.
            let relay = cluster.sequencers.relay(self.hedge_attempts, now);
            self.relay = relay.map(|relay| (relay, self.commit_timer.due));
            self.hedge_attempts += 1;
            self.resend(leader.id, io);
            self.relay = relay.map(|relay| (relay, self.commit_timer.due));
        }
        Some(self.answer_timer.due.min(self.commit_timer.due))
    }

    /// When the longest-waiting job in flight arrived.
    pub fn oldest_arrival(&self) -> Option<Time> {
        self.sent.front().map(|sent| sent.oldest)
    }

    /// Leaves the channel, and gives back all its jobs. Their bundles may still be committed.
    pub fn abandon(&mut self) -> Vec<Job<Ticket>> {
        (self.channel, self.next_number, self.first_uncommitted) = (None, 0, 0);
        self.sent.drain(..).flat_map(|sent| sent.jobs).map(|job| Job { is_in_doubt: true, ..job }).collect()
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        report
            .counter("bundles_total", "Bundles of requests proposed to the sequencers.", self.bundles)
            .counter("bundles_resent_total", "Bundles that were proposed again.", self.resends)
    }
}
