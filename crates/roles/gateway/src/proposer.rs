//! Packs jobs into numbered bundles, and proposes each to the log until it is answered.
//!
//! The log counts a channel's bundles once each and in order, so sending one again is always harmless, and a change
//! of leader costs only time. Bundles go to the leader alone while their commits come on time. As a commit grows late,
//! they take more ways, and nothing has to decide what is broken:
//!
//! 1. After a few milliseconds the followers are told that work waits, so that they replace a stalled leader at once.
//!    They are not sent the bundles. Most commits are only late, and five times the bytes would make them later.
//!    While the leader, in answer to the pings, says that it holds the oldest, the log is only slow, and that is all.
//! 2. Otherwise one follower is asked to relay them, in case only the link to the leader is broken. New bundles go that way
//!    too, for as long as the relayed copy is the one that gets an answer first.
//! 3. From then on they are sent again, to the leader and through one follower after another, less and less often.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Report, Role, Time,
    log::{BUNDLE_DATES_MAX, Bundle, Channel, Committed, LogIndex, LogMessage, Proposal},
    results::ResultMessage,
    timing::{Backoff, LOG_HEDGE_DELAY, MovingAverage, SEQUENCER_PING_TIMEOUT},
};

use crate::{cluster_view::ClusterView, job::Job};

/// A bundle is closed at this size, so that no entry holds up the log for long.
const BUNDLE_BYTES: usize = 512 << 10;
/// Or at this price. Its results come all at once, and a long wait for them would be taken for a stall.
const BUNDLE_PRICE: Duration = Duration::from_millis(8);
/// Or at so many calls to rules, whose price is only a guess until some have been answered.
const BUNDLE_CALLS: u32 = 512;
/// A bundle never gives more accounts another broker. Each move may end 65,536 authorities, which take ten bytes each in the
/// bundle's block, and a block can neither travel nor be stored unless it is under 4 GiB.
pub(crate) const BUNDLE_MOVES_MAX: u32 = 6_000;
/// A busy gateway proposes so many bundles in the time of one commit, but within these bounds. More would hardly shorten
/// the wait, and each costs the leader a packet and a wake-up.
const BUNDLES_PER_COMMIT: u32 = 3;
const BUNDLE_PERIOD_MIN: Duration = Duration::from_micros(500);
const BUNDLE_PERIOD_MAX: Duration = Duration::from_millis(2);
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
/// A commit is late once it has taken this many mean deviations longer than usual, as in TCP.
const LATE_DEVIATIONS: f64 = 4.0;
/// But never sooner than this, since the leader's batches are a little apart.
const LATE_MARGIN_MIN: Duration = Duration::from_millis(3);
/// After an outage, the jobs that were held go out this many times as fast as they came. Otherwise one gateway's
/// youngest would stand in the log before another's oldest.
const CATCH_UP_SPEED: u32 = 4;

struct Sent<Ticket> {
    number: u64,
    /// Empty once it is answered.
    jobs: Vec<Job<Ticket>>,
    sent_at: Time,
    /// When the earliest timeout began, of this bundle and those after it.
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

fn seconds(average: MovingAverage) -> Duration {
    Duration::from_secs_f64(average.get().unwrap_or_default())
}

pub(crate) struct Proposer<Ticket> {
    gateway: NodeId,
    channel: Option<Channel>,
    pub unsent: VecDeque<Job<Ticket>>,
    /// Consecutive bundles, from the first that is unanswered.
    sent: VecDeque<Sent<Ticket>>,
    next_number: u64,
    first_uncommitted: u64,
    /// The first bundle that has gone by no route yet.
    first_untried: u64,
    bundle_at: Time,
    commit_timer: RetryTimer,
    answer_timer: RetryTimer,
    /// How long a commit takes, and how far that strays, in seconds.
    commit_time: MovingAverage,
    commit_deviation: MovingAverage,
    /// How often the commit timer has fired since the last commit, or since the leader last held the oldest bundle.
    commit_timeouts: usize,
    /// The leader has said that it holds the bundles before this number, and whether it has since the last timeout.
    first_unheld: u64,
    has_leader_answered: bool,
    /// The next bundle that each sequencer is to be sent. One that is missing is sent all that are uncommitted.
    next_for: BTreeMap<NodeId, u64>,
    /// The leader, while a sequencer that answers is in touch with it.
    leader: Option<NodeId>,
    /// The follower that relays every proposal, and until when.
    relay: Option<(NodeId, Time)>,
    bundles: u64,
    resends: u64,
}

impl<Ticket> Proposer<Ticket> {
    pub fn new(gateway: NodeId) -> Self {
        Self {
            gateway,
            channel: None,
            unsent: VecDeque::new(),
            sent: VecDeque::new(),
            next_number: 0,
            first_uncommitted: 0,
            first_untried: 0,
            bundle_at: Time::ZERO,
            commit_timer: RetryTimer::start(Time::ZERO, LOG_HEDGE_DELAY),
            answer_timer: RetryTimer::start(Time::ZERO, ANSWER_TIMEOUT),
            commit_time: MovingAverage::new(COMMIT_TIME_WEIGHT),
            commit_deviation: MovingAverage::new(COMMIT_TIME_WEIGHT),
            commit_timeouts: 0,
            first_unheld: 0,
            has_leader_answered: false,
            next_for: BTreeMap::new(),
            leader: None,
            relay: None,
            bundles: 0,
            resends: 0,
        }
    }

    fn bundle_period(&self) -> Duration {
        (seconds(self.commit_time) / BUNDLES_PER_COMMIT).clamp(BUNDLE_PERIOD_MIN, BUNDLE_PERIOD_MAX)
    }

    /// Bundles what is unsent, or says when it will. [`Self::transmit`] must follow.
    pub fn bundle(&mut self, committed: LogIndex, io: &mut dyn Io) -> Option<Time> {
        let now = io.now();
        if now < self.bundle_at {
            return (!self.unsent.is_empty()).then_some(self.bundle_at);
        }
        let period = self.bundle_period();
        let elapsed = period + (now - self.bundle_at).min(LATE_MARGIN_MIN);
        let horizon = self.unsent.front()?.admitted_at + elapsed * CATCH_UP_SPEED;
        while self.unsent.front().is_some_and(|job| job.arrived_at <= horizon) {
            let open = || Channel { gateway: self.gateway, nonce: io.random(), opened: committed };
            self.channel.get_or_insert_with(open);
            if self.sent.is_empty() {
                self.answer_timer = RetryTimer::start(now, ANSWER_TIMEOUT);
            }
            if self.first_uncommitted == self.next_number {
                self.restart_commit_timer(now, now);
            }
            let mut jobs = self.take_bundle(horizon);
            jobs.iter_mut().for_each(|job| job.sent_at = now);
            let oldest = jobs.iter().map(Job::timed_from).fold(now, Time::min);
            let younger = self.sent.iter_mut().rev().take_while(|earlier| earlier.oldest > oldest);
            younger.for_each(|earlier| earlier.oldest = oldest);
            self.sent.push_back(Sent { number: self.next_number, jobs, sent_at: now, oldest });
            self.next_number += 1;
            self.bundles += 1;
        }
        self.bundle_at = now + period;
        (!self.unsent.is_empty()).then_some(self.bundle_at)
    }

    /// As [`Self::bundle`], for the urgent jobs alone. One does not pass another of its stream.
    pub fn bundle_urgent(&mut self, committed: LogIndex, io: &mut dyn Io) -> Option<Time> {
        let (mut urgent, mut held) = (VecDeque::new(), VecDeque::new());
        if !self.unsent.iter().any(Job::is_urgent) {
            return None;
        }
        for job in self.unsent.drain(..) {
            let may_pass = job.is_urgent() && !held.iter().any(|other| job.shares_stream_with(other));
            if may_pass { &mut urgent } else { &mut held }.push_back(job);
        }
        self.unsent = urgent;
        let bundle_at = self.bundle(committed, io);
        self.unsent.append(&mut held);
        self.unsent.make_contiguous().sort_by_key(|job| job.arrived_at);
        bundle_at
    }

    fn take_bundle(&mut self, horizon: Time) -> Vec<Job<Ticket>> {
        let (mut jobs, mut price, mut calls, mut bytes) =
            (Vec::with_capacity(self.unsent.len().min(1_024)), Duration::ZERO, 0, 0);
        let (mut moves, moves_of) = (0, |job: &Job<Ticket>| job.reservation.map_or(0, |it| it.moves()));
        let mut dates = 0;
        while price < BUNDLE_PRICE
            && calls < BUNDLE_CALLS
            && bytes < BUNDLE_BYTES
            && let Some(job) = self.unsent.pop_front_if(|job| {
                job.arrived_at <= horizon
                    && moves + moves_of(job) <= BUNDLE_MOVES_MAX
                    && dates + job.task.batch_beginnings() <= BUNDLE_DATES_MAX
            })
        {
            price += job.reservation.map_or(Duration::ZERO, |reservation| reservation.price);
            calls += job.reservation.map_or(0, |reservation| reservation.calls());
            bytes += job.task.bytes();
            moves += moves_of(&job);
            dates += job.task.batch_beginnings();
            jobs.push(job);
        }
        jobs
    }

    /// The bundles from this number on, leaving out those known to be committed.
    fn uncommitted_from(&self, number: u64) -> impl Iterator<Item = &Sent<Ticket>> {
        let count = self.next_number.saturating_sub(number.max(self.first_uncommitted));
        self.sent.range(self.sent.len() - count as usize..)
    }

    /// Sends a sequencer the bundles that it lacks.
    fn send_to(&mut self, sequencer: NodeId, wrap: fn(Proposal) -> LogMessage, io: &mut dyn Io) {
        let Some(channel) = self.channel else { return };
        let first = self.next_for.insert(sequencer, self.next_number).unwrap_or_default();
        let mut lacking = self.uncommitted_from(first).peekable();
        let mut resends = 0;
        while lacking.peek().is_some() {
            let (mut bundles, mut bytes) = (Vec::new(), 0);
            while let Some(sent) = lacking.next_if(|_| bytes < BUNDLE_BYTES) {
                bytes += sent.jobs.iter().map(|job| job.task.bytes()).sum::<usize>();
                resends += u64::from(sent.number < self.first_untried);
                bundles.push(sent.bundle(channel));
            }
            io.send(sequencer, wrap(Proposal { first_uncommitted: self.first_uncommitted, bundles }).into());
        }
        drop(lacking);
        self.resends += resends;
        self.first_untried = self.next_number;
    }

    /// Begins the wait for the commit of a bundle that was sent at this time.
    fn restart_commit_timer(&mut self, sent_at: Time, now: Time) {
        let usual = seconds(self.commit_time);
        let margin = seconds(self.commit_deviation).mul_f64(LATE_DEVIATIONS).max(LATE_MARGIN_MIN);
        let backoff = Backoff::new(usual + LOG_HEDGE_DELAY, RETRY_DELAY_MAX);
        self.commit_timer = RetryTimer { due: now.max(sent_at + usual) + margin, backoff };
        self.commit_timeouts = 0;
    }

    /// Notes that the bundles up to this one are committed.
    fn commit_through(&mut self, number: u64, now: Time) {
        self.first_uncommitted = number + 1;
        let sent_at = self.uncommitted_from(0).next().map_or(now, |next| next.sent_at);
        self.restart_commit_timer(sent_at, now);
    }

    /// Forgets who leads, as when there has been an election. [`Self::transmit`] then starts afresh.
    pub fn forget_leader(&mut self) {
        self.leader = None;
        self.relay = None;
        self.first_unheld = 0;
    }

    /// Notes that the leader holds the bundles before this number.
    pub fn on_held(&mut self, from: NodeId, is_from_leader: bool, channel: Channel, before: u64) {
        let is_route = is_from_leader || self.relay.is_some_and(|(relay, _)| relay == from);
        if is_route && self.channel == Some(channel) {
            (self.first_unheld, self.has_leader_answered) = (before, true);
        }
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
        let sample = took.min(COMMIT_TIME_SAMPLE_MAX).as_secs_f64();
        self.commit_time.add(sample);
        self.commit_deviation.add((sample - self.commit_time.get().unwrap_or(sample)).abs());
        self.commit_through(news.through, now);
        Some(took)
    }

    fn find(&mut self, channel: Channel, number: u64) -> Option<&mut Sent<Ticket>> {
        let place = number.checked_sub(self.sent.front()?.number)?;
        self.sent.get_mut(place as usize).filter(|_| self.channel == Some(channel))
    }

    /// The jobs of a bundle that was answered, unless they were taken before.
    pub fn take_answered(
        &mut self,
        answer: &keelhaul_protocol::results::BundleResult,
        now: Time,
    ) -> Vec<Job<Ticket>> {
        let number = answer.number;
        let Some(sent) = self.find(answer.channel, number) else { return Vec::new() };
        if !sent.jobs.is_empty() && !crate::answers::fits_bundle(&sent.jobs, answer) {
            keelhaul_protocol::timing::log_limited!(
                warn,
                "dropped a resolver's results that do not fit their bundle"
            );
            return Vec::new();
        }
        let jobs = std::mem::take(&mut sent.jobs);
        if self.first_uncommitted <= number {
            self.commit_through(number, now);
        }
        while self.sent.pop_front_if(|sent| sent.jobs.is_empty()).is_some() {
            self.answer_timer = RetryTimer::start(now, ANSWER_TIMEOUT);
        }
        jobs
    }

    /// Sends what is new, repeats what is overdue, and says when to look again.
    pub fn transmit(&mut self, cluster: &ClusterView, io: &mut dyn Io) -> Option<Time> {
        let now = io.now();
        let leader = cluster.sequencers.reachable_leader(now, SEQUENCER_PING_TIMEOUT);
        // After a cut it starts afresh too, as clients come back long before a timeout that has grown would end.
        if let (None, Some(leader)) = (std::mem::replace(&mut self.leader, leader), leader) {
            self.next_for.insert(leader, self.first_unheld);
            self.restart_commit_timer(now, now);
            self.answer_timer = RetryTimer::start(now, ANSWER_TIMEOUT);
        }
        let commit_due = self.commit_timer.due;
        let retry_at = self.retry(cluster, io);
        let is_late = self.commit_timer.due != commit_due;
        self.relay.take_if(|(_, until)| now >= *until);
        for sequencer in cluster.topology.of(Role::Sequencer) {
            if self.relay.is_some_and(|(relay, _)| relay == sequencer) {
                self.send_to(sequencer, LogMessage::Relay, io);
            } else if Some(sequencer) == leader {
                self.send_to(sequencer, LogMessage::Propose, io);
            } else if is_late {
                let nothing = Proposal { first_uncommitted: self.first_uncommitted, bundles: Vec::new() };
                io.send(sequencer, LogMessage::Propose(nothing).into());
            }
        }
        retry_at
    }

    fn retry(&mut self, cluster: &ClusterView, io: &mut dyn Io) -> Option<Time> {
        let (channel, from) = (self.channel?, self.sent.front()?.number);
        let now = io.now();
        if self.answer_timer.fires(now) && from < self.first_uncommitted {
            io.send_each(cluster.topology.of(Role::Resolver), ResultMessage::Resend { channel, from });
        }
        if self.first_uncommitted == self.next_number {
            return Some(self.answer_timer.due);
        }
        if self.commit_timer.fires(now) {
            self.on_commit_timeout(cluster, now);
        }
        Some(self.answer_timer.due.min(self.commit_timer.due))
    }

    /// Decides which ways the uncommitted bundles take again, if any.
    fn on_commit_timeout(&mut self, cluster: &ClusterView, now: Time) {
        if std::mem::take(&mut self.has_leader_answered) && self.first_uncommitted < self.first_unheld {
            // It may be the relay that brought them there.
            self.relay.iter_mut().for_each(|(_, until)| *until = self.commit_timer.due.max(*until));
            self.commit_timeouts = 0;
        } else if let Some(attempt) = self.commit_timeouts.checked_sub(1) {
            // The relay has until the next timeout to prove itself.
            let relay = cluster.sequencers.relay(attempt, now);
            self.relay = relay.map(|relay| (relay, self.commit_timer.due));
            // Most commits are only late, and copies would hold up the new bundles behind them.
            self.next_for
                .retain(|&sequencer, _| attempt == 0 && relay.is_some_and(|relay| relay != sequencer));
        }
        self.commit_timeouts += 1;
    }

    /// Every job that it holds, sent or not.
    pub fn jobs(&self) -> impl Iterator<Item = &Job<Ticket>> {
        self.sent.iter().flat_map(|sent| &sent.jobs).chain(&self.unsent)
    }

    /// When the longest-waiting job in flight arrived.
    pub fn oldest_arrival(&self) -> Option<Time> {
        self.sent.front().map(|sent| sent.oldest)
    }

    /// How long ago the oldest unanswered bundle was sent.
    pub fn flight_time(&self, now: Time) -> Option<Duration> {
        self.sent.front().map(|sent| now - sent.sent_at)
    }

    /// Has `answer` called for each job in flight whose timeout began by this time. A bundle that was sent cannot change, so
    /// the job stays in it, and is from then on timed from its arrival at the gateway.
    pub fn answer_overdue(&mut self, timed_by: Time, mut answer: impl FnMut(&mut Job<Ticket>)) {
        let mut oldest = Time::MAX;
        for sent in self.sent.iter_mut().rev() {
            if sent.oldest > timed_by {
                oldest = sent.oldest;
                continue;
            }
            for job in &mut sent.jobs {
                if job.timed_from() <= timed_by {
                    answer(job);
                    job.waited = Duration::ZERO;
                }
                oldest = oldest.min(job.timed_from());
            }
            oldest = oldest.min(sent.sent_at);
            sent.oldest = oldest;
        }
    }

    /// Leaves the channel, and gives back all its jobs. Their bundles may still be committed.
    pub fn abandon(&mut self) -> Vec<Job<Ticket>> {
        self.channel = None;
        (self.next_number, self.first_uncommitted, self.first_untried) = (0, 0, 0);
        self.next_for.clear();
        self.forget_leader();
        self.sent.drain(..).flat_map(|sent| sent.jobs).map(|job| Job { is_in_doubt: true, ..job }).collect()
    }

    /// Asserts that the bundles are consecutive, and that only a committed one can have been answered.
    pub fn check_invariants(&self) {
        let first = self.next_number - self.sent.len() as u64;
        assert!(self.sent.iter().map(|sent| sent.number).eq(first..self.next_number));
        assert!((first..=self.next_number).contains(&self.first_uncommitted));
        assert!(self.uncommitted_from(0).chain(self.sent.front()).all(|sent| !sent.jobs.is_empty()));
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        report
            .counter("bundles_total", "Bundles of requests proposed to the sequencers.", self.bundles)
            .counter("bundles_resent_total", "Bundles that were proposed again.", self.resends)
    }
}
