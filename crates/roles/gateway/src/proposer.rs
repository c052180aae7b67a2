//! Packs jobs into numbered bundles, and proposes each to the log until it is answered.
//!
//! The log counts a channel's bundles once each and in order, so sending one again is always harmless, and a change
//! of leader costs only time. When a commit is overdue, the bundles also go through a follower, which relays them.
//! New bundles go both ways for as long as the relayed copy is the one that gets an answer first, so nothing has to
//! decide whether the direct link is broken.
//!
//! Bundles that are sent again are *replayed*: they keep their original spacing, only faster. Every gateway does the
//! same, so a new leader gets the oldest work of all gateways first, in small batches. Sent at once, the whole pile
//! would be one batch, and its oldest transaction would wait for its youngest at every stage.

use std::{collections::VecDeque, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Report, Role, Time,
    log::{Bundle, Channel, Committed, LogIndex, LogMessage, Proposal},
    results::ResultMessage,
    timing::{Backoff, LOG_HEDGE_DELAY, MovingAverage, SEQUENCER_PING_TIMEOUT},
};

use crate::{cluster_view::ClusterView, job::Job};

/// A bundle is closed at this size, so that no entry holds up the log for long.
const BUNDLE_BYTES: usize = 512 << 10;
/// Or at this price. Its results come all at once, and a long wait for them would be taken for a stall.
const BUNDLE_PRICE: Duration = Duration::from_millis(8);
/// After this long the resolvers are asked again for an answer. It is many times what one takes after the commit.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(80);
/// Both timeouts double with each try that fails, up to this.
const RETRY_DELAY_MAX: Duration = Duration::from_millis(640);
/// The weight of the newest commit in the mean time that one takes.
const COMMIT_TIME_WEIGHT: f64 = 1.0 / 16.0;
/// A commit counts as this long at most, so that one outage does not slow the next hedge.
const COMMIT_TIME_SAMPLE_MAX: Duration = Duration::from_millis(100);
/// A relay that was the quicker way is used for this long more.
const RELAY_LEASE: Duration = Duration::from_millis(500);
/// A hedge for bundles older than this is not paced. Of many small messages, a bad network loses or swaps one nearly
/// every time, and the leader takes none after a gap.
const PACED_HEDGE_AGE_MAX: Duration = Duration::from_millis(100);
/// A replay runs this many times as fast as the original, so it catches up in a third of the time that was lost.
const REPLAY_SPEED: u32 = 4;
/// It begins with this much of the original at once, which is about what is in flight when all is well.
const REPLAY_HEAD_START: Duration = Duration::from_millis(8);
/// A longer pause between two bundles counts as this long, so that a replay does not sit out the time in which the
/// clients were at another gateway.
const REPLAY_PAUSE_MAX: Duration = Duration::from_millis(20);
/// After a failover, the jobs that were held go out in steps, each with those that arrived within this time.
/// Otherwise one gateway's youngest would stand in the log before another's oldest.
const CATCH_UP_STEP: Duration = Duration::from_millis(16);

struct Sent<Ticket> {
    number: u64,
    /// Empty once it is answered.
    jobs: Vec<Job<Ticket>>,
    sent_at: Time,
    /// Its place in a replay: when its first job was admitted, with long pauses cut out.
    replay_offset: Duration,
    /// When the oldest job arrived, of this bundle and those after it.
    oldest: Time,
}

impl<Ticket> Sent<Ticket> {
    fn bundle(&self, channel: Channel) -> Bundle {
        Bundle::new(channel, self.number, self.jobs.iter().filter_map(|job| job.task.request()))
    }
}

/// A sequencer to which bundles are sent in order, and how far that has come.
struct Route {
    sequencer: NodeId,
    /// The next bundle to send.
    next: u64,
    /// When the replay began, and the offset of its first bundle.
    replay: Option<(Time, Duration)>,
}

impl Route {
    /// When a bundle may be sent. Once a replay has caught up, that is always in the past.
    fn due(&self, replay_offset: Duration) -> Time {
        self.replay.map_or(Time::ZERO, |(began, origin)| {
            began + replay_offset.saturating_sub(origin + REPLAY_HEAD_START) / REPLAY_SPEED
        })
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
    /// The first bundle that has gone by no route yet.
    first_untried: u64,
    bundle_at: Time,
    /// When the last bundle's first job was admitted, and its place in a replay.
    last_admitted_at: Time,
    replay_offset: Duration,
    commit_timer: RetryTimer,
    answer_timer: RetryTimer,
    /// In seconds.
    commit_time: MovingAverage,
    /// The way to the leader. There is none while no sequencer that answers is in touch with one.
    direct: Option<Route>,
    /// The follower that gets a copy of every proposal, and until when.
    relay: Option<(Route, Time)>,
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
            first_untried: 0,
            bundle_at: Time::ZERO,
            last_admitted_at: Time::ZERO,
            replay_offset: Duration::ZERO,
            commit_timer: RetryTimer::start(Time::ZERO, LOG_HEDGE_DELAY),
            answer_timer: RetryTimer::start(Time::ZERO, ANSWER_TIMEOUT),
            commit_time: MovingAverage::new(COMMIT_TIME_WEIGHT),
            direct: None,
            relay: None,
            hedge_attempts: 0,
            bundles: 0,
            resends: 0,
        }
    }

    /// Bundles what is unsent, or says when it will. [`Self::transmit`] must follow.
    pub fn bundle(&mut self, committed: LogIndex, io: &mut dyn Io) -> Option<Time> {
        let now = io.now();
        if now < self.bundle_at {
            return (!self.unsent.is_empty()).then_some(self.bundle_at);
        }
        let horizon = self.unsent.front()?.admitted_at + CATCH_UP_STEP.max(4 * self.period);
        while self.unsent.front().is_some_and(|job| job.arrived_at <= horizon) {
            let open = || Channel { gateway: self.gateway, nonce: io.random(), opened: committed };
            self.channel.get_or_insert_with(open);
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
            let replay_offset = self.advance_replay_offset(jobs[0].admitted_at);
            self.sent.push_back(Sent { number: self.next_number, jobs, sent_at: now, replay_offset, oldest });
            self.next_number += 1;
            self.bundles += 1;
        }
        self.bundle_at = now + self.period;
        (!self.unsent.is_empty()).then_some(self.bundle_at)
    }

    fn advance_replay_offset(&mut self, admitted_at: Time) -> Duration {
        self.replay_offset += admitted_at.saturating_sub(self.last_admitted_at).min(REPLAY_PAUSE_MAX);
        self.last_admitted_at = self.last_admitted_at.max(admitted_at);
        self.replay_offset
    }

    fn take_bundle(&mut self, horizon: Time) -> Vec<Job<Ticket>> {
        let (mut jobs, mut price, mut bytes) = (Vec::new(), Duration::ZERO, 0);
        while price < BUNDLE_PRICE
            && bytes < BUNDLE_BYTES
            && let Some(job) = self.unsent.pop_front_if(|job| job.arrived_at <= horizon)
        {
            price += job.reservation.map_or(Duration::ZERO, |reservation| reservation.price);
            bytes += job.task.size().1;
            jobs.push(job);
        }
        jobs
    }

    /// The bundles from this number on, leaving out those known to be committed.
    fn uncommitted_from(&self, number: u64) -> impl Iterator<Item = &Sent<Ticket>> {
        let count = self.next_number.saturating_sub(number.max(self.first_uncommitted));
        self.sent.range(self.sent.len() - count as usize..)
    }

    /// A route that begins with the first bundle that is not known to be committed.
    fn replay_to(&self, sequencer: NodeId, now: Time) -> Route {
        let replay = self.uncommitted_from(0).next().map(|first| (now, first.replay_offset));
        Route { sequencer, next: self.first_uncommitted, replay }
    }

    /// As [`Self::replay_to`], after a timeout.
    fn hedge_to(&self, sequencer: NodeId, now: Time) -> Route {
        let mut route = self.replay_to(sequencer, now);
        if self.uncommitted_from(0).next().is_some_and(|first| now > first.sent_at + PACED_HEDGE_AGE_MAX) {
            route.replay = None;
        }
        route
    }

    /// Sends on each route what is due, and says when more will be.
    fn send_due(&mut self, io: &mut dyn Io) -> Option<Time> {
        let (mut direct, mut relay) = (self.direct.take(), self.relay.take());
        let in_use = relay.as_mut().filter(|(_, until)| io.now() < *until).map(|(route, _)| route);
        let due = direct.iter_mut().chain(in_use).filter_map(|route| self.send_along(route, io)).min();
        (self.direct, self.relay) = (direct, relay);
        due
    }

    fn send_along(&mut self, route: &mut Route, io: &mut dyn Io) -> Option<Time> {
        let (channel, now) = (self.channel?, io.now());
        loop {
            let (mut bundles, mut bytes) = (Vec::new(), 0);
            for sent in self.uncommitted_from(route.next) {
                if bytes >= BUNDLE_BYTES || route.due(sent.replay_offset) > now {
                    break;
                }
                bytes += sent.jobs.iter().map(|job| job.task.size().1).sum::<usize>();
                bundles.push(sent.bundle(channel));
            }
            let Some(last) = bundles.last() else {
                return self.uncommitted_from(route.next).next().map(|sent| route.due(sent.replay_offset));
            };
            route.next = last.number + 1;
            self.resends += bundles.iter().filter(|bundle| bundle.number < self.first_untried).count() as u64;
            self.first_untried = self.first_untried.max(route.next);
            let proposal = Proposal { first_uncommitted: self.first_uncommitted, bundles };
            io.send(route.sequencer, LogMessage::Propose(proposal).into());
        }
    }

    fn restart_commit_timer(&mut self, now: Time) {
        let usual = Duration::from_secs_f64(self.commit_time.get().unwrap_or_default());
        self.commit_timer = RetryTimer::start(now, usual + LOG_HEDGE_DELAY);
        self.hedge_attempts = 0;
    }

    /// Forgets what was sent where, as when the leader has changed. [`Self::transmit`] then starts afresh.
    pub fn drop_routes(&mut self) {
        self.direct = None;
        self.relay = None;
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

    /// Sends what is new, repeats what is overdue, and says when to look again.
    pub fn transmit(&mut self, cluster: &ClusterView, io: &mut dyn Io) -> Option<Time> {
        let now = io.now();
        match cluster.sequencers.reachable_leader(now, SEQUENCER_PING_TIMEOUT) {
            None => self.drop_routes(),
            // After a cut it starts afresh too, as clients come back long before a timeout that has grown would end.
            Some(leader) if self.direct.is_none() => {
                self.direct = Some(self.replay_to(leader, now));
                self.restart_commit_timer(now);
                self.answer_timer = RetryTimer::start(now, ANSWER_TIMEOUT);
            }
            Some(_) => {}
        }
        let retry_at = self.retry(cluster, io);
        retry_at.into_iter().chain(self.send_due(io)).min()
    }

    fn retry(&mut self, cluster: &ClusterView, io: &mut dyn Io) -> Option<Time> {
        let (channel, from) = (self.channel?, self.sent.front()?.number);
        let now = io.now();
        if self.answer_timer.fires(now) && from < self.first_uncommitted {
            for resolver in cluster.topology.of(Role::Resolver) {
                io.send(resolver, ResultMessage::Resend { channel, from }.into());
            }
        }
        let leader = self.direct.as_ref().map(|route| route.sequencer);
        let (Some(leader), true) = (leader, self.first_uncommitted < self.next_number) else {
            return Some(self.answer_timer.due);
        };
        if self.commit_timer.fires(now) {
            // The relay has until the next timeout to prove itself.
            let relay = cluster.sequencers.relay(self.hedge_attempts, now);
            self.relay = relay.map(|relay| (self.hedge_to(relay, now), self.commit_timer.due));
            // Most commits are only late, and a replay to the leader would hold up the new bundles behind it.
            if relay.is_none() || self.hedge_attempts > 0 {
                self.direct = Some(self.hedge_to(leader, now));
            }
            self.hedge_attempts += 1;
        }
        Some(self.answer_timer.due.min(self.commit_timer.due))
    }

    /// Every job that it holds, sent or not.
    pub fn jobs(&self) -> impl Iterator<Item = &Job<Ticket>> {
        self.sent.iter().flat_map(|sent| &sent.jobs).chain(&self.unsent)
    }

    /// When the longest-waiting job in flight arrived.
    pub fn oldest_arrival(&self) -> Option<Time> {
        self.sent.front().map(|sent| sent.oldest)
    }

    /// Leaves the channel, and gives back all its jobs. Their bundles may still be committed.
    pub fn abandon(&mut self) -> Vec<Job<Ticket>> {
        self.channel = None;
        (self.next_number, self.first_uncommitted, self.first_untried) = (0, 0, 0);
        self.drop_routes();
        self.sent.drain(..).flat_map(|sent| sent.jobs).map(|job| Job { is_in_doubt: true, ..job }).collect()
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        report
            .counter("bundles_total", "Bundles of requests proposed to the sequencers.", self.bundles)
            .counter("bundles_resent_total", "Bundles that were proposed again.", self.resends)
    }
}
