//! The time with which the leader stamps a bundle.
//!
//! The log's time never decreases, so a stamp from the future does lasting harm, and clocks fail together, since they
//! share a time server. So no stamp is read from a clock. Each sequencer keeps a *reckoning* of the time, which runs on
//! its uptime, and a stamp is a reckoning that a majority has reached. The time of day that most clocks show can only
//! steer the reckonings, by a tenth of the time that passes, and not at all in a short or an implausible jump.
//!
//! A sequencer that starts takes its reckoning from a peer. If none has kept one, the leader sets it by the clocks, once
//! they are plausible after the last time that was saved. But if resolvers ran on and agree, it goes by them, since
//! they can tell a stop from a jump. An operator can set it by the clocks at any time.

use std::{cmp::Reverse, collections::BTreeMap, io, time::Duration};

use keelhaul_disk::{Disk, Worker, record};
use keelhaul_protocol::{
    Io, NodeId, Role, Time, Timestamp, Topology,
    clocks::{ClockDoubt, ClockReading, Skew},
    log::LogMessage,
    timing::{Periodic, log_limited},
};

/// How often a sequencer asks the others for the time, and how often while it cannot tell the time itself or is outvoted.
const PERIOD: Duration = Duration::from_millis(200);
const HASTY_PERIOD: Duration = Duration::from_millis(10);
/// An answer counts for this long after its question, so none that has waited somewhere is taken for the present.
const ANSWER_LIFE: Duration = Duration::from_secs(2);
/// A longer time between two turns is a pause, and is checked against the time of day.
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// After a longer one that the time of day does not bear out, the reckoning is lost.
const UNCHECKED_PAUSE_MAX: Duration = Duration::from_secs(30);
/// The leader's reckoning may be this far beyond a majority's, whose answers took some time to come.
const LEAD_MAX: Duration = Duration::from_millis(200);
/// Times that differ by no more than this agree.
const TOLERANCE: Duration = Duration::from_secs(5);
/// Clocks that are no further off than this have only drifted, and steer at once.
const DRIFT_MAX: Duration = Duration::from_millis(500);
/// A reckoning gains or loses at most this part of the time that passes.
const SLEW_DIVISOR: u32 = 10;
/// A stop of all sequencers is believed at once if it seems no longer than this.
const SHORT_STOP_MAX: Duration = Duration::from_secs(120);
/// One that seems no longer than this is believed once the clocks have been steady for a while.
const STOP_MAX: Duration = Duration::from_secs(7 * 86_400);
/// A jump that passes within this time leaves no trace.
const SETTLING_TIME: Duration = Duration::from_secs(30);
/// How long a leader that would go by the clocks waits for a resolver that is silent.
const RESOLVER_TIMEOUT: Duration = Duration::from_secs(1);
const SAVE_PERIOD: Duration = Duration::from_secs(10);
const FILE: &str = "reckoning";

/// Notes on a sequencer's disk that the venue's time has come this far.
pub fn save_reckoning(disk: &mut dyn Disk, time: Timestamp) -> io::Result<()> {
    record::replace(disk, FILE, &time.0.to_le_bytes())
}

/// Another node's reading, which it took at some moment between two of this node's uptimes.
struct Answer {
    reading: ClockReading,
    asked_at: Time,
    heard_at: Time,
}

impl Answer {
    fn kept_at(&self, now: Time) -> Option<Duration> {
        Some(since_1970(self.reading.kept()?) + (now - self.heard_at))
    }
}

/// What a majority says of the time: it has reached `earliest`, and has not passed `latest`.
#[derive(Clone, Copy)]
struct Span {
    earliest: Duration,
    latest: Duration,
}

impl Span {
    fn at(time: Duration) -> Self {
        Self { earliest: time, latest: time }
    }

    fn nearest_to(self, time: Duration) -> Duration {
        time.clamp(self.earliest, self.latest)
    }

    fn agrees_with(self, time: Duration) -> bool {
        self.earliest.abs_diff(time).max(self.latest.abs_diff(time)) <= TOLERANCE
    }
}

/// Each `Time` here is an uptime, and each `Duration` that is a time counts from 1970.
pub struct Clocks {
    peers: Vec<NodeId>,
    resolvers: Vec<NodeId>,
    /// The time, if it `is_kept`. Otherwise the last time that is known to have been reached, if any is.
    reckoning: Option<Duration>,
    is_kept: bool,
    /// The uptime and the time of day at the last turn.
    now: Time,
    shown: Duration,
    answers: BTreeMap<NodeId, Answer>,
    resolvers_answers: BTreeMap<NodeId, Answer>,
    asked_at: Option<Time>,
    /// Since when it has led without a reckoning.
    leads_since: Option<Time>,
    /// Since when most clocks have been off and have run without a step, and what they showed then.
    steady: Option<(Time, Duration)>,
    /// What came of the last turn.
    stamp: Option<(Timestamp, Skew)>,
    /// Whether its own clock is not what most are said to show.
    is_outvoted: bool,
    doubt: Option<ClockDoubt>,
    save_timer: Periodic,
    saver: Worker<io::Result<()>>,
    disk: Box<dyn Disk>,
}

impl Clocks {
    pub fn new(id: NodeId, topology: &Topology, mut disk: Box<dyn Disk>) -> Self {
        let saved = record::read(&mut *disk, FILE, 0).ok().and_then(|it| it.ok()?.try_into().ok());
        Self {
            peers: topology.of(Role::Sequencer).filter(|&peer| peer != id).collect(),
            resolvers: topology.of(Role::Resolver).collect(),
            reckoning: saved.map(|bytes| Duration::from_millis(u64::from_le_bytes(bytes))),
            is_kept: false,
            now: Time::ZERO,
            shown: Duration::ZERO,
            answers: BTreeMap::new(),
            resolvers_answers: BTreeMap::new(),
            asked_at: None,
            leads_since: None,
            steady: None,
            stamp: None,
            is_outvoted: false,
            doubt: Some(ClockDoubt::Unheard),
            save_timer: Periodic::new(SAVE_PERIOD),
            saver: Worker::new("reckoning", disk.is_simulated()),
            disk,
        }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.resolvers = topology.of(Role::Resolver).collect();
    }

    /// The venue's time at the last turn, and how far most clocks were from it.
    pub fn stamp(&self) -> Option<(Timestamp, Skew)> {
        self.stamp
    }

    /// The last moment, as [`Io::now`] counts, at which a bundle may have come to get that stamp.
    ///
    /// If this node's clock is outvoted, the others may have been corrected since they answered, and the bundle's ids may
    /// go by the correction. So it waits until a majority has answered a later question.
    pub fn stamp_serves_until(&self, io: &dyn Io) -> Time {
        if !self.is_outvoted {
            return Time::MAX;
        }
        let mut asked = Vec::from_iter(self.answers.values().map(|answer| answer.asked_at));
        asked.sort_unstable_by_key(|&asked_at| Reverse(asked_at));
        let last = asked.into_iter().take(self.peers.len().div_ceil(2)).next_back().unwrap_or_default();
        io.now().saturating_sub(io.uptime() - last)
    }

    /// How long a bundle may have to wait for those answers.
    pub fn stamp_wait_max(&self) -> Duration {
        if self.is_outvoted { ANSWER_LIFE } else { Duration::ZERO }
    }

    /// Tells a gateway or a resolver the venue's time, or without a majority its own reckoning, unless the last turn was long ago.
    pub fn tell(&self, node: NodeId, asked_at: Time, io: &mut dyn Io) {
        let (passed, own) = (io.uptime() - self.now, self.reckoning.filter(|_| self.is_kept));
        if let Some(time) = self.stamp.map(|(time, _)| since_1970(time)).or(own)
            && passed < PAUSE_MIN
        {
            io.send(node, LogMessage::Time(asked_at, timestamp(time + passed), self.stamp.is_some()).into());
        }
    }

    /// Why the venue's time is not what most clocks show, if it is not.
    pub fn doubt(&self) -> Option<ClockDoubt> {
        self.doubt
    }

    /// The doubt, if it is more than a jump that may pass by itself while the venue goes on.
    pub fn trouble(&self) -> Option<ClockDoubt> {
        self.doubt.filter(|doubt| match doubt {
            ClockDoubt::Skewed(skew) => !skew.is_plausible() && self.have_settled(),
            _ => true,
        })
    }

    pub fn answer(&mut self, peer: NodeId, asked_at: Time, io: &mut dyn Io) {
        self.run_on(io);
        let (shown, reckoning) = (timestamp(self.shown), self.reckoning.map(timestamp));
        io.send(
            peer,
            LogMessage::Clock(asked_at, ClockReading { shown, reckoning, is_kept: self.is_kept }).into(),
        );
    }

    pub fn hear(&mut self, from: NodeId, asked_at: Time, reading: ClockReading, io: &dyn Io) {
        let answers =
            if from.role == Role::Sequencer { &mut self.answers } else { &mut self.resolvers_answers };
        let is_newest = answers.get(&from).is_none_or(|known| known.asked_at <= asked_at);
        if is_newest && Some(asked_at) <= self.asked_at {
            answers.insert(from, Answer { reading, asked_at, heard_at: io.uptime() });
        }
    }

    /// Sets the reckoning by the clocks, on an operator's word. The peers take it over, since the clocks bear it out.
    pub fn confirm(&mut self, io: &mut dyn Io) {
        self.run_on(io);
        if let Some(clocks) = self.clocks().filter(|clocks| clocks.agrees_with(clocks.earliest)) {
            self.set(clocks.nearest_to(self.shown), "an operator has confirmed the clocks");
        }
        self.advance(false, io);
    }

    /// Only a leader sets a reckoning that nobody has kept, since most of the disks are then whole.
    pub fn advance(&mut self, is_leader: bool, io: &mut dyn Io) {
        let passed = self.run_on(io);
        let clocks = self.clocks();
        self.steady = clocks.map(|Span { earliest, .. }| {
            let has_held =
                |&(since, then): &(Time, Duration)| earliest.abs_diff(then + (self.now - since)) <= TOLERANCE;
            self.steady.filter(has_held).unwrap_or((self.now, earliest))
        });
        self.take_over(clocks);
        self.leads_since = (is_leader && !self.is_kept).then(|| self.leads_since.unwrap_or(self.now));
        self.doubt = match clocks {
            _ if self.is_kept => None,
            Some(clocks) => self.start(clocks).err(),
            None => Some(ClockDoubt::Unheard),
        };
        self.stamp = clocks.and_then(|clocks| self.steer(clocks, passed));
        if let Some((_, skew)) = self.stamp.filter(|(_, skew)| skew.size() > TOLERANCE) {
            self.doubt = Some(ClockDoubt::Skewed(skew));
        }
        if let Some(doubt) = self.doubt.filter(|&doubt| doubt != ClockDoubt::Unheard) {
            log_limited!(warn, "this sequencer {doubt}");
        }
        self.is_outvoted = clocks.is_some_and(|clocks| !clocks.agrees_with(self.shown));
        let period =
            if self.stamp.is_some() && !(is_leader && self.is_outvoted) { PERIOD } else { HASTY_PERIOD };
        if self.asked_at.is_none_or(|asked_at| self.now >= asked_at + period) {
            self.asked_at = Some(self.now);
            let resolvers = self.resolvers.iter().filter(|_| !self.is_kept);
            io.send_each(self.peers.iter().chain(resolvers).copied(), LogMessage::AskClock(self.now));
        }
        self.save();
    }

    /// Moves the reckoning on by the time that has passed, and says how much that is.
    fn run_on(&mut self, io: &dyn Io) -> Duration {
        let (now, shown) = (io.uptime(), since_1970(io.wall_clock()));
        let passed = now - std::mem::replace(&mut self.now, now);
        let step = shown.abs_diff(std::mem::replace(&mut self.shown, shown) + passed);
        for answers in [&mut self.answers, &mut self.resolvers_answers] {
            answers.retain(|_, answer| now <= answer.asked_at + ANSWER_LIFE);
        }
        if passed >= PAUSE_MIN {
            self.steady = None;
            // A leap of the uptime cannot explain a step that is larger than itself.
            self.is_kept &= step < PAUSE_MIN || (passed <= UNCHECKED_PAUSE_MAX && step > passed + PAUSE_MIN);
        }
        if self.is_kept {
            self.reckoning = self.reckoning.map(|time| time + passed);
        }
        passed
    }

    /// What a majority says, if one has answered. A peer of which `read` says nothing sides with this node.
    fn majority(&self, own: Duration, read: impl Fn(&ClockReading) -> Option<Timestamp>) -> Option<Span> {
        let span = |answer: &Answer| {
            read(&answer.reading).map(since_1970).map_or(Span::at(own), |time| Span {
                earliest: time + (self.now - answer.heard_at),
                latest: time + (self.now - answer.asked_at),
            })
        };
        let mut spans: Vec<_> = self.answers.values().map(span).chain([Span::at(own)]).collect();
        let quorum = self.peers.len().div_ceil(2) + 1;
        spans.sort_unstable_by_key(|span| span.earliest);
        let earliest = spans[spans.len().checked_sub(quorum)?].earliest;
        spans.sort_unstable_by_key(|span| span.latest);
        Some(Span { earliest, latest: spans[quorum - 1].latest })
    }

    fn clocks(&self) -> Option<Span> {
        self.majority(self.shown, |reading| Some(reading.shown))
    }

    fn have_settled(&self) -> bool {
        self.steady.is_some_and(|(since, _)| self.now >= since + SETTLING_TIME)
    }

    /// Takes a peer's reckoning if it has kept none, or if the clocks bear out the peer's and not its own.
    fn take_over(&mut self, clocks: Option<Span>) {
        let is_borne_out = |time| clocks.is_some_and(|clocks| clocks.agrees_with(time));
        let better =
            self.answers.values().filter_map(|it| it.kept_at(self.now)).filter(|&time| {
                !self.is_kept || is_borne_out(time) && !self.reckoning.is_some_and(is_borne_out)
            });
        if let Some(time) = better.min_by_key(|time| time.abs_diff(self.shown)) {
            self.set(time, "taking the time from a peer");
        }
    }

    /// Judges how long all the sequencers seem to have been stopped, and if it may, goes on from what the resolvers have
    /// kept, or else from what the clocks show.
    fn start(&mut self, clocks: Span) -> Result<(), ClockDoubt> {
        let shown = clocks.nearest_to(self.shown);
        if !clocks.agrees_with(shown) {
            return Err(ClockDoubt::Split);
        }
        let stop = self.stop_until(shown)?;
        let kept = self.kept_by_resolvers(shown, stop);
        if kept.is_none() && stop.is_ahead() && stop.size() > SHORT_STOP_MAX && !self.have_settled() {
            return Err(ClockDoubt::Settling(stop));
        }
        let leads_since = self.leads_since.ok_or(ClockDoubt::Unheard)?;
        let is_one_awaited =
            self.resolvers_answers.len() < self.resolvers.len() && self.now < leads_since + RESOLVER_TIMEOUT;
        match kept {
            Some(time) => self.set(time, "no sequencer has kept the time: taking it from the resolvers"),
            None if is_one_awaited && self.resolvers.len() > 1 => return Err(ClockDoubt::Unheard),
            None => {
                // Clocks that are behind the saved time only steer, as they would have without the stop.
                let time = if stop.is_ahead() { shown } else { shown + stop.size() };
                self.set(time, "no sequencer has kept the time: going on from what most clocks show");
            }
        }
        Ok(())
    }

    /// How long the sequencers were stopped if this is the time now, unless that is implausible.
    fn stop_until(&self, time: Duration) -> Result<Skew, ClockDoubt> {
        let saved = self.answers.values().filter_map(|answer| answer.reading.reckoning);
        let stops = saved.chain(self.reckoning.map(timestamp)).map(|it| Skew::between(it, timestamp(time)));
        let is_plausible = |stop: Skew| stop.is_plausible() || stop.is_ahead() && stop.size() <= STOP_MAX;
        let stop = stops.min_by_key(|&stop| (!is_plausible(stop), stop.size())).unwrap_or_default();
        if is_plausible(stop) { Ok(stop) } else { Err(ClockDoubt::Implausible(stop)) }
    }

    /// The time on which most of the resolvers that ran on agree. It takes two, since one machine's uptime may be wrong.
    ///
    /// One that is far ahead of its own clock, when the saved time bears the clocks out, has missed that a jump was taken back.
    fn kept_by_resolvers(&self, shown: Duration, stop: Skew) -> Option<Duration> {
        let kept = |answer: &Answer| {
            let latest = since_1970(answer.reading.shown) + Skew::PLAUSIBLE_MAX;
            answer.kept_at(self.now).filter(|&time| time <= latest || stop.size() > SHORT_STOP_MAX)
        };
        let times = Vec::from_iter(self.resolvers_answers.values().filter_map(kept));
        let votes = |time: Duration| times.iter().filter(|other| other.abs_diff(time) <= TOLERANCE).count();
        let agreed = times.iter().copied().filter(|&time| votes(time) > (times.len() / 2).max(1));
        agreed.min_by_key(|time| time.abs_diff(shown)).filter(|&time| self.stop_until(time).is_ok())
    }

    /// Turns the reckoning towards the clocks, and gives the stamp.
    fn steer(&mut self, clocks: Span, passed: Duration) -> Option<(Timestamp, Skew)> {
        let skew = |time| Skew::between(timestamp(time), timestamp(clocks.nearest_to(time)));
        let mut own = self.reckoning.filter(|_| self.is_kept)?;
        let is_near = skew(own).size() <= DRIFT_MAX;
        if is_near {
            self.steady = None;
        }
        if is_near || (skew(own).is_plausible() && self.have_settled()) {
            let slew = passed.min(PAUSE_MIN) / SLEW_DIVISOR;
            own = clocks.nearest_to(own).clamp(own.saturating_sub(slew), own + slew);
            self.reckoning = Some(own);
        }
        let reached = self.majority(own, ClockReading::kept)?.earliest;
        let time = own.clamp(reached, reached + LEAD_MAX);
        Some((timestamp(time), skew(time)))
    }

    fn set(&mut self, time: Duration, cause: &str) {
        tracing::info!(time = %timestamp(time), "{cause}");
        (self.reckoning, self.is_kept) = (Some(time), true);
        self.save_timer = Periodic::new(SAVE_PERIOD);
    }

    /// A save that fails only makes the next stop seem longer.
    fn save(&mut self) {
        if let Some(Err(error)) = self.saver.poll() {
            log_limited!(warn, %error, "cannot save the venue's time");
        }
        if let Some((time, _)) = self.stamp
            && !self.saver.is_busy()
            && self.save_timer.due(self.now)
        {
            let mut disk = self.disk.share();
            self.saver.start(move || save_reckoning(&mut *disk, time));
        }
    }
}

fn since_1970(time: Timestamp) -> Duration {
    Duration::from_millis(time.0)
}

fn timestamp(time: Duration) -> Timestamp {
    Timestamp(time.as_millis() as u64)
}
