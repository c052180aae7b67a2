//! The time with which the leader stamps a bundle.
//!
//! The log's time never decreases, so a stamp from the future does lasting harm, and clocks fail together, since they
//! share a time server. So no stamp is read from a clock. Each sequencer keeps a *reckoning* of the time, which runs on
//! its uptime, and a stamp is a reckoning that a majority has reached. The time of day that most clocks show can only
//! steer the reckonings, by a tenth of the time that passes, and not at all in a short or an implausible jump.
//!
//! A sequencer that starts takes its reckoning from a peer. If none has kept one, a stop and a jump of the clocks look
//! alike here. So it is set by the clocks only if the store's clock has run on by as much since the last time
//! that was saved. An operator can set it by the clocks at any time.

use std::{cmp::Reverse, collections::BTreeMap, io, time::Duration};

use keelhaul_disk::{Disk, Worker, or_missing, record};
use keelhaul_protocol::{
    Io, NodeId, Time, Timestamp,
    clocks::{ClockDoubt, ClockReading, Skew, StoreTime},
    log::LogMessage,
    timing::{LEASE_RENEWAL_PERIOD, Periodic, log_limited},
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
/// While the store is away, a stop of all sequencers is believed only if it seems no longer than this.
const SHORT_STOP_MAX: Duration = Duration::from_secs(120);
/// A longer stop than this needs an operator even if the store's clock bears it out, since that may share a jump.
const STOP_MAX: Duration = Duration::from_secs(7 * 86_400);
/// A jump that passes within this time leaves no trace.
const SETTLING_TIME: Duration = Duration::from_secs(30);
/// For how long a reading of the store's clock counts, and how long a leader waits for one.
const STORE_TIMEOUT: Duration = LEASE_RENEWAL_PERIOD.saturating_mul(3);
const SAVE_PERIOD: Duration = Duration::from_secs(10);
const FILE: &str = "reckoning";
const STORE_SKEW_FILE: &str = "store-skew";

/// Notes on a sequencer's disk that the venue's time has come this far.
pub fn save_reckoning(disk: &mut dyn Disk, time: Timestamp) -> io::Result<()> {
    record::replace(disk, FILE, &time.0.to_le_bytes())
}

/// Gives nothing for a file that is missing or damaged.
fn load(disk: &mut dyn Disk, file: &str) -> io::Result<Option<[u8; 8]>> {
    or_missing(record::read(disk, file, 0).map(|read| read.ok()?.try_into().ok()))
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

    fn skew_at(self, time: Duration) -> Skew {
        Skew::between(timestamp(time), timestamp(self.nearest_to(time)))
    }

    fn agrees_with(self, time: Duration) -> bool {
        self.earliest.abs_diff(time).max(self.latest.abs_diff(time)) <= TOLERANCE
    }
}

/// Each `Time` here is an uptime, and each `Duration` that is a time counts from 1970.
pub struct Clocks {
    /// The other voters of the log.
    peers: Vec<NodeId>,
    /// The time, if it `is_kept`. Otherwise the last time that is known to have been reached, if any is.
    reckoning: Option<Duration>,
    is_kept: bool,
    /// The uptime and the time of day at the last turn.
    now: Time,
    shown: Duration,
    answers: BTreeMap<NodeId, Answer>,
    asked_at: Option<Time>,
    /// When most clocks last seemed to have stepped, and to where. No answer to an earlier question counts.
    step: (Time, Skew),
    /// When the store's clock was last read, and what it showed.
    store_clock: Option<(Time, StoreTime)>,
    /// How far that was ahead of the venue's time when both were last known.
    store_skew: Skew,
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
    pub fn new(mut disk: Box<dyn Disk>) -> io::Result<Self> {
        Ok(Self {
            peers: Vec::new(),
            reckoning: load(&mut *disk, FILE)?.map(|bytes| Duration::from_millis(u64::from_le_bytes(bytes))),
            is_kept: false,
            now: Time::ZERO,
            shown: Duration::ZERO,
            answers: BTreeMap::new(),
            asked_at: None,
            step: Default::default(),
            store_clock: None,
            store_skew: Skew(load(&mut *disk, STORE_SKEW_FILE)?.map_or(0, i64::from_le_bytes)),
            leads_since: None,
            steady: None,
            stamp: None,
            is_outvoted: false,
            doubt: Some(ClockDoubt::Unheard),
            save_timer: Periodic::new(SAVE_PERIOD),
            saver: Worker::new("reckoning", disk.is_simulated()),
            disk,
        })
    }

    pub fn follow_roster(&mut self, other_voters: impl Iterator<Item = NodeId>) {
        self.peers.clear();
        self.peers.extend(other_voters);
        self.answers.retain(|peer, _| self.peers.contains(peer));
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
        if self.is_outvoted || self.has_just_stepped() { ANSWER_LIFE } else { Duration::ZERO }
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
        let oldest = self.answers.get(&from).map_or(self.step.0, |known| known.asked_at);
        // A late answer of a sequencer that has left would make two majorities possible.
        if self.peers.contains(&from) && oldest <= asked_at && Some(asked_at) <= self.asked_at {
            self.answers.insert(from, Answer { reading, asked_at, heard_at: io.uptime() });
        }
    }

    pub fn hear_store(&mut self, shown: StoreTime, io: &dyn Io) {
        if self.store_clock.replace((io.uptime(), shown)).is_none() {
            self.save_timer = Periodic::new(SAVE_PERIOD);
        }
    }

    /// Sets the reckoning by the clocks, on an operator's word. The peers take it over, since the clocks bear it out.
    pub fn confirm(&mut self, io: &mut dyn Io) {
        self.run_on(io);
        if let Some(clocks) = self.clocks().filter(|clocks| clocks.agrees_with(clocks.earliest)) {
            self.set(clocks.nearest_to(self.shown), "an operator has confirmed the clocks");
        }
        self.advance(false, false, io);
    }

    /// A reckoning that nobody has kept is set only once the log has a leader, since most of the disks are then whole.
    pub fn advance(&mut self, is_leader: bool, has_leader: bool, io: &mut dyn Io) {
        let passed = self.run_on(io);
        self.ask_again_after_step();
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
            Some(clocks) => self.start(clocks, has_leader).err(),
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
            io.send_each(self.peers.iter().copied(), LogMessage::AskClock(self.now));
        }
        self.save();
    }

    /// Moves the reckoning on by the time that has passed, and says how much that is.
    fn run_on(&mut self, io: &dyn Io) -> Duration {
        let (now, shown) = (io.uptime(), since_1970(io.wall_clock()));
        let passed = now - std::mem::replace(&mut self.now, now);
        let step = shown.abs_diff(std::mem::replace(&mut self.shown, shown) + passed);
        self.answers.retain(|_, answer| now <= answer.asked_at + ANSWER_LIFE);
        self.store_clock.take_if(|(read_at, _)| now > *read_at + STORE_TIMEOUT);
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

    /// Clocks that were wrong one after the other can seem to be a majority. So when most seem to have stepped away from
    /// the reckoning, only those count that still say so afterwards.
    fn ask_again_after_step(&mut self) {
        let Some((clocks, own)) = self.clocks().zip(self.reckoning.filter(|_| self.is_kept)) else { return };
        let skew = clocks.skew_at(own);
        let is_off = skew.size() > TOLERANCE;
        if is_off && Skew(skew.0.wrapping_sub(self.step.1.0)).size() > TOLERANCE {
            (self.step, self.asked_at) = ((self.now, skew), None);
            self.answers.clear();
        } else if is_off {
            self.step.1 = skew;
        } else if !self.has_just_stepped() {
            self.step.1 = Skew::default();
        }
    }

    fn has_just_stepped(&self) -> bool {
        self.step.1 != Skew::default() && self.now <= self.step.0 + ANSWER_LIFE
    }

    /// What the store's clock shows now, if it has been read lately.
    fn store_time(&self) -> Option<StoreTime> {
        self.store_clock.map(|(read_at, shown)| shown.after(self.now - read_at))
    }

    /// How far the store's clock is ahead of `time`. Only what the reading's span rules out counts as a change.
    fn store_skew_at(&self, time: Timestamp, store_time: StoreTime) -> Skew {
        Skew::between(time, store_time.nearest_to(self.store_skew.added_to(time)))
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

    /// Judges how long all the sequencers seem to have been stopped, and if it may, goes on from what the clocks show.
    fn start(&mut self, clocks: Span, has_leader: bool) -> Result<(), ClockDoubt> {
        let shown = clocks.nearest_to(self.shown);
        if !clocks.agrees_with(shown) {
            return Err(ClockDoubt::Split);
        }
        let stop = self.stop_until(shown)?;
        let has_led_for = |wait| self.leads_since.is_some_and(|since| self.now >= since + wait);
        let may_start = match (stop, self.store_time()) {
            // A new venue believes its clocks.
            (None, _) => has_led_for(Duration::ZERO),
            // The leader's own disk may have forgotten how far off the store's clock is.
            (_, Some(store_time)) if self.is_borne_out_by(store_time, shown) => has_leader,
            (Some(stop), None) if !stop.is_ahead() || stop.size() <= SHORT_STOP_MAX => {
                has_led_for(STORE_TIMEOUT)
            }
            (Some(stop), _) => return Err(ClockDoubt::Unconfirmed(stop)),
        };
        if !may_start {
            return Err(ClockDoubt::Unheard);
        }
        // Clocks that are behind the saved time only steer, as they would have without the stop.
        let behind = stop.filter(|stop| !stop.is_ahead()).unwrap_or_default();
        self.set(
            shown + behind.size(),
            "no sequencer has kept the time: going on from what most clocks show",
        );
        Ok(())
    }

    /// How long the sequencers were stopped if this is the time now, unless that is implausible. None may have saved a time.
    fn stop_until(&self, time: Duration) -> Result<Option<Skew>, ClockDoubt> {
        let saved = self.answers.values().filter_map(|answer| answer.reading.reckoning);
        let stops = saved.chain(self.reckoning.map(timestamp)).map(|it| Skew::between(it, timestamp(time)));
        let is_plausible = |stop: Skew| stop.is_plausible() || stop.is_ahead() && stop.size() <= STOP_MAX;
        match stops.min_by_key(|&stop| (!is_plausible(stop), stop.size())) {
            Some(stop) if !is_plausible(stop) => Err(ClockDoubt::Implausible(stop)),
            stop => Ok(stop),
        }
    }

    /// Whether the store's clock has run on by as much as the venue's time would, if that were set to `time`. If the two
    /// then show the same, one of them may also have been corrected meanwhile.
    fn is_borne_out_by(&self, store_time: StoreTime, time: Duration) -> bool {
        let time = timestamp(time);
        let skew = Skew::between(time, store_time.nearest_to(time));
        let change = Skew(self.store_skew_at(time, store_time).0.wrapping_sub(self.store_skew.0));
        change.size() <= TOLERANCE || skew.size() <= TOLERANCE && change.is_plausible()
    }

    /// Turns the reckoning towards the clocks, and gives the stamp.
    fn steer(&mut self, clocks: Span, passed: Duration) -> Option<(Timestamp, Skew)> {
        let skew = |time| clocks.skew_at(time);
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
            self.store_skew =
                self.store_time().map_or(self.store_skew, |shown| self.store_skew_at(time, shown));
            let (mut disk, store_skew) = (self.disk.share(), self.store_skew.0.to_le_bytes());
            self.saver.start(move || {
                save_reckoning(&mut *disk, time)?;
                record::replace(&mut *disk, STORE_SKEW_FILE, &store_skew)
            });
        }
    }
}

fn since_1970(time: Timestamp) -> Duration {
    Duration::from_millis(time.0)
}

fn timestamp(time: Duration) -> Timestamp {
    Timestamp(time.as_millis() as u64)
}

#[test]
fn a_slow_reading_of_the_store_is_judged_by_the_known_offset() {
    let mut clocks = Clocks::new(Box::new(keelhaul_disk::SimulatedDisk::new())).unwrap();
    clocks.store_skew = Skew(-30_000);
    let reading = StoreTime { earliest: Timestamp(970_000), width: Duration::from_secs(7) };
    let verdicts =
        [994, 1_000, 1_012, 1_013].map(|it| clocks.is_borne_out_by(reading, Duration::from_secs(it)));
    assert_eq!(verdicts, [false, true, true, false]);
}
