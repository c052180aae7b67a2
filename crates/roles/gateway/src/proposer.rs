//! Packs jobs into numbered bundles, and proposes each to the log until it is answered.
//!
//! The log counts a channel's bundles once each and in order, so sending one again is always harmless, and
//! a change of leader costs only time. `Committed` is a hint that saves resending; only an answer is proof.

use std::{collections::VecDeque, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Report, Role, Time,
    api::REQUEST_TRANSACTIONS_MAX,
    log::{Bundle, Channel, Command, LogIndex, LogMessage},
    results::ResultMessage,
};

use crate::{cluster_view::ClusterView, job::Job};

/// A bundle is closed at this size, so that no entry holds up the log for long.
const BUNDLE_BYTES: usize = 512 << 10;
/// Many times what a commit or an answer takes. It doubles with each try in vain.
const RETRY: Duration = Duration::from_millis(80);
const RETRY_DOUBLINGS_MAX: u32 = 3;
/// When a later bundle is committed, an earlier one was lost or overtaken, and is sent again this soon.
const GAP_RETRY: Duration = Duration::from_millis(10);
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
        let requests = self.jobs.iter().filter_map(|job| job.task.request()).collect();
        Bundle { channel, number: self.number, requests, time: Default::default() }
    }
}

/// Fires when something has gone for too long without progress, and less often each time.
#[derive(Default)]
struct Timer {
    due: Time,
    firings: u32,
}

impl Timer {
    fn restart(&mut self, now: Time) {
        *self = Self { due: now + RETRY, firings: 0 };
    }

    fn fires(&mut self, now: Time) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.firings += 1;
            self.due = now + RETRY * (1 << self.firings.min(RETRY_DOUBLINGS_MAX));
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
    commit_timer: Timer,
    answer_timer: Timer,
    /// How far the log had come when answers were last asked for again.
    repeated_at: LogIndex,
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
            commit_timer: Timer::default(),
            answer_timer: Timer::default(),
            repeated_at: LogIndex(0),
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
        let horizon = self.unsent.front()?.arrived_at + CATCH_UP_STEP.max(4 * self.period);
        while self.unsent.front().is_some_and(|job| job.arrived_at <= horizon) {
            let open = || Channel { gateway: self.gateway, nonce: io.random(), opened: committed };
            let channel = *self.channel.get_or_insert_with(open);
            if self.sent.is_empty() {
                self.answer_timer.restart(now);
            }
            if self.first_uncommitted == self.next_number {
                self.commit_timer.restart(now);
            }
            let jobs = self.take_bundle(horizon);
            let oldest = jobs[0].arrived_at;
            let younger = self.sent.iter_mut().rev().take_while(|earlier| earlier.oldest > oldest);
            younger.for_each(|earlier| earlier.oldest = oldest);
            let sent = Sent { number: self.next_number, jobs, sent_at: now, oldest };
            io.send(leader, LogMessage::Propose(Command::Bundle(sent.bundle(channel))).into());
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
        let mut uncommitted = self
            .sent
            .iter()
            .filter(|sent| sent.number >= self.first_uncommitted && !sent.jobs.is_empty())
            .peekable();
        while uncommitted.peek().is_some() {
            let (mut bundles, mut bytes) = (Vec::new(), 0);
            while let Some(sent) = uncommitted.next_if(|_| bytes < RESEND_BYTES) {
                bytes += sent.jobs.iter().map(|job| job.task.size().1).sum::<usize>();
                bundles.push(sent.bundle(channel));
            }
            self.resends += bundles.len() as u64;
            io.send(leader, LogMessage::Repropose(bundles).into());
        }
    }

    /// Starts afresh with a new leader.
    pub fn follow(&mut self, leader: NodeId, io: &mut dyn Io) {
        self.commit_timer.restart(io.now());
        self.answer_timer.restart(io.now());
        self.resend(leader, io);
    }

    /// Notes a commit, and says how long it took. One that is out of turn did not count.
    pub fn commit(&mut self, channel: Channel, number: u64, now: Time) -> Option<Duration> {
        let sent_at = self.find(channel, number)?.sent_at;
        if number > self.first_uncommitted && self.commit_timer.firings == 0 {
            self.commit_timer.due = self.commit_timer.due.min(now + GAP_RETRY);
        }
        if number != self.first_uncommitted {
            return None;
        }
        self.first_uncommitted += 1;
        self.commit_timer.restart(now);
        Some(now - sent_at)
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
            self.commit_timer.restart(now);
        }
        while self.sent.pop_front_if(|sent| sent.jobs.is_empty()).is_some() {
            self.answer_timer.restart(now);
        }
        jobs
    }

    /// Repeats whatever is overdue, and says when to look again.
    pub fn retry(&mut self, cluster: &ClusterView, io: &mut dyn Io) -> Option<Time> {
        let (channel, leader, from) = (self.channel?, cluster.leader?, self.sent.front()?.number);
        let now = io.now();
        if self.answer_timer.fires(now) && from < self.first_uncommitted {
            for resolver in cluster.topology.of(Role::Resolver) {
                io.send(resolver, ResultMessage::Resend { channel, from }.into());
            }
            // A resolver has passed the place where the bundle should be. It was committed out of turn.
            if self.answer_timer.firings > 1 && cluster.progress.index >= self.repeated_at {
                self.first_uncommitted = from;
                self.commit_timer.due = now;
            }
            self.repeated_at = leader.committed;
        }
        if self.first_uncommitted == self.next_number {
            return Some(self.answer_timer.due);
        }
        if self.commit_timer.fires(now) {
            self.resend(leader.id, io);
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
