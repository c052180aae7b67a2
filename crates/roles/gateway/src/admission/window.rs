//! How much work a gateway may have in flight, which is between its proposal to the log and its result.
//!
//! By Little's law, that is the rate at which the cluster gets through this gateway's work, times the wait that we will
//! bear. Both are measured, so a cluster that is far away, or runs on noisy machines, gets the room that it needs.
//!
//! A cluster that has stopped differs from one that is full in that nothing at all comes back. Such a *stall* says
//! nothing of the rate, and what piles up meanwhile will be worked off.

use std::time::Duration;

use keelhaul_protocol::{Time, timing::FAILOVER_MAX};

/// The window follows the results of about the shorter time. What is usual follows those of the longer.
const SHORT_MEMORY: Duration = Duration::from_millis(200);
const LONG_MEMORY: Duration = Duration::from_secs(1);
/// Trust halves in this time while results are late, and doubles while the venue is calm. At its least it is *spent*.
const TRUST_HALF_LIFE: Duration = Duration::from_millis(40);
const TRUST_MIN: f64 = 1.0 / 32.0;
/// With full trust the window is open to this part of the nominal rate, since what it lets in cannot be taken back.
const NOMINAL_IN_WINDOW: f64 = 0.25;
/// Until trust is spent the cluster may yet do this multiple of it, as a cold start or a slow moment says little.
pub(super) const NOMINAL_IN_CAPACITY: f64 = 2.0;
/// A silence as long as this, while results are awaited, is a stall. No longer wait is taken to be usual.
pub(super) const STALL_MIN: Duration = Duration::from_millis(100);
/// Even on quiet machines, one result may take this much longer than the last.
const RESULT_SLACK: Duration = Duration::from_millis(4);
/// A cluster that is nine tenths full needs this many times as long as a stall to work off what came meanwhile.
const CATCH_UP_FACTOR: u32 = 10;

/// As `Duration::mul_f64`, which takes several times as long in order to round exactly.
pub(super) fn scaled(time: Duration, factor: f64) -> Duration {
    Duration::from_nanos((time.as_nanos() as i64 as f64 * factor) as u64)
}

/// Which part of the window a request takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Place {
    Anywhere,
    /// Throttled brokers go only while little over half of the window is taken, by anybody. They then keep the log's queue
    /// short enough to leave room for the others. Were others' requests not counted, the gateway with the most of those would
    /// bear a longer queue than the rest, and so slowly take the whole cluster from them.
    Half,
    /// What is overdue goes outside the window, and so may one request that does not fit. They take no room from others.
    Outside,
}

/// Seconds of work for each second that passed, in which the past counts for less and less.
#[derive(Default)]
struct Rate {
    work: f64,
    time: f64,
}

impl Rate {
    fn fade(&mut self, time: Duration, memory: Duration) {
        // The results of one bundle come at one moment.
        if time.is_zero() {
            return;
        }
        let kept = (-time.div_duration_f64(memory)).exp();
        (self.work, self.time) = (self.work * kept, self.time * kept);
    }

    fn add(&mut self, work: Duration, time: Duration, memory: Duration) {
        self.fade(time, memory);
        self.work += work.as_secs_f64();
        // A result may take no time when the past has faded to nothing, and the rate must stay finite.
        self.time = (self.time + time.as_secs_f64()).max(1e-6);
    }

    fn get(&self) -> f64 {
        if self.time > 0.0 { self.work / self.time } else { 0.0 }
    }
}

/// What one result tells of the cluster.
pub(super) struct Sample {
    /// What the request was expected to take, and what it took.
    pub price: Duration,
    pub work: Duration,
    /// The price of all that had been answered when it was sent.
    pub answered: Duration,
    /// For how long it was in flight.
    pub wait: Duration,
    /// Whether brokers that are not throttled are waiting for room.
    pub is_queueing: bool,
}

pub(super) struct Window {
    /// For how long work may wait in the log of a cluster that usually answers at once.
    pub margin: Duration,
    /// The price of what is in flight, by its place.
    pub in_flight: [Duration; 3],
    /// The price of all that has been answered.
    pub answered: Duration,
    /// How fast the cluster has got through this gateway's requests: by their prices while the last one was in flight and
    /// just now, and lately by their work.
    latest_rate: f64,
    rate: Rate,
    usual_rate: Rate,
    /// A cluster with room to spare shows only what it is given. But prices are real times, so it is expected to do a
    /// second of them in a second, and this is one gateway's part. `trust` is how far that is still believed.
    nominal_rate: f64,
    trust: f64,
    /// The latest seconds in which the venue was *calm*: results were prompt, and nobody waited here or was throttled.
    calm_seconds: f64,
    /// What results take while the venue is calm, and the least that any has taken.
    usual_wait: Duration,
    least_wait: Option<Duration>,
    pub latest_wait: Duration,
    /// When a result last came, or none was awaited.
    progress_at: Time,
    /// The longest stall that had ended by then, as far as it may not have been worked off.
    stall: Duration,
}

impl Window {
    pub fn new(margin: Duration, gateways: usize) -> Self {
        Self {
            margin,
            in_flight: [Duration::ZERO; 3],
            answered: Duration::ZERO,
            latest_rate: 0.0,
            rate: Rate::default(),
            usual_rate: Rate::default(),
            nominal_rate: 1.0 / gateways.max(1) as f64,
            trust: 1.0,
            calm_seconds: 0.0,
            usual_wait: Duration::ZERO,
            least_wait: None,
            latest_wait: Duration::ZERO,
            progress_at: Time::ZERO,
            stall: Duration::ZERO,
        }
    }

    pub fn total(&self) -> Duration {
        self.in_flight.iter().sum()
    }

    /// The wait that we will bear.
    pub fn span(&self) -> Duration {
        self.margin + 2 * self.usual_wait.max(self.round_trip())
    }

    /// A request that takes longer than this has held up the log.
    pub fn request_time_max(&self) -> Duration {
        self.margin * 5 / 2
    }

    /// By when a result should have come for what is sent now, if it takes no time itself.
    pub fn result_due(&self, now: Time) -> Time {
        now + 2 * self.latest_wait.max(self.usual_wait) + RESULT_SLACK
    }

    /// The most of this gateway's work that the cluster may be able to do in this time.
    pub fn capacity_in(&self, time: Duration) -> Duration {
        let hoped = if self.trust > TRUST_MIN { NOMINAL_IN_CAPACITY * self.nominal_rate } else { 0.0 };
        self.done_in(time).max(scaled(time, hoped))
    }

    /// How much of it the cluster has lately done in this time.
    pub fn done_in(&self, time: Duration) -> Duration {
        scaled(time, self.rate.get().max(self.usual_rate.get()))
    }

    /// How much of it the cluster can be counted on to do in this time.
    pub fn work_in(&self, time: Duration) -> Duration {
        scaled(time, self.rate.get().max(NOMINAL_IN_WINDOW * self.trust * self.nominal_rate))
    }

    /// How long the cluster can be expected to take over this much.
    pub fn time_for(&self, price: Duration) -> Duration {
        scaled(
            price,
            1.0 / self
                .rate
                .get()
                .max(self.usual_rate.get())
                .max(NOMINAL_IN_WINDOW * self.trust * self.nominal_rate),
        )
    }

    /// How much more may go in a place inside the window, unless that is overfull.
    pub fn room(&self, place: Place) -> Option<Duration> {
        let [anywhere, half, _] = self.in_flight;
        let size = self.work_in(self.span());
        if place == Place::Half {
            return (size * 5 / 9).checked_sub(anywhere + half);
        }
        // A cluster that answers at once has room to spare, and one round trip is enough to show it.
        size.max(scaled(self.span(), self.latest_rate)).checked_sub(anywhere + half)
    }

    /// Whether results come, but only after a wait in the log.
    pub fn is_queued(&self, now: Time) -> bool {
        self.latest_wait > self.span() / 2 && !self.is_stalled(now)
    }

    /// The least that a result has taken, as far as that may be usual.
    fn round_trip(&self) -> Duration {
        self.least_wait.unwrap_or_default().min(STALL_MIN)
    }

    /// Results from a far log bunch up, with up to a round trip between the bunches. To leave those silences out of the
    /// rate would widen the window.
    pub fn is_stalled(&self, now: Time) -> bool {
        now.saturating_sub(self.progress_at) >= STALL_MIN.max(2 * self.round_trip())
    }

    /// For how long a result has been awaited since the last one.
    pub fn silence(&self, now: Time) -> Duration {
        now.saturating_sub(self.progress_at)
    }

    /// For how long the cluster has lately stood still.
    pub fn stall(&self, now: Time) -> Duration {
        let silence = now.saturating_sub(self.progress_at);
        if self.is_stalled(now) {
            self.stall.max(silence).min(FAILOVER_MAX)
        } else {
            self.stall.saturating_sub(silence / CATCH_UP_FACTOR)
        }
    }

    /// What was seen before a quiet spell, such as a slow set-up, is soon forgotten.
    pub fn note_if_idle(&mut self, now: Time) {
        if !self.in_flight.iter().all(Duration::is_zero) {
            return;
        }
        let elapsed = now.saturating_sub(self.progress_at);
        self.on_progress(now);
        self.rate.fade(elapsed, SHORT_MEMORY);
        self.trust = (self.trust * elapsed.div_duration_f64(TRUST_HALF_LIFE).exp2()).min(1.0);
    }

    /// An idle gateway makes progress all the time, so a pause of the gateway itself counts as a stall too.
    fn on_progress(&mut self, now: Time) {
        self.stall = self.stall(now);
        self.progress_at = now;
    }

    /// Takes in a result, and says whether the venue is calm.
    pub fn on_result(&mut self, sample: Sample, now: Time) -> bool {
        let Sample { price, work, answered, wait, is_queueing } = sample;
        let mut elapsed = now.saturating_sub(self.progress_at);
        if self.is_stalled(now) {
            elapsed = elapsed.min(price.div_f64(self.nominal_rate));
        }
        self.on_progress(now);
        self.answered += price;
        self.latest_rate = (self.answered - answered).div_duration_f64(wait).min(self.nominal_rate);
        self.rate.add(price, elapsed, SHORT_MEMORY);
        self.usual_rate.add(work, elapsed, LONG_MEMORY);
        self.latest_wait = wait;
        self.least_wait = Some(self.least_wait.map_or(wait, |least| least.min(wait)));
        // Otherwise the wait is the window's own doing, and to allow for it would only lengthen it.
        let is_calm = !is_queueing && self.in_flight[Place::Half as usize].is_zero();
        if is_calm && !elapsed.is_zero() {
            let kept = (-elapsed.div_duration_f64(LONG_MEMORY)).exp();
            self.usual_wait = scaled(self.usual_wait, kept) + scaled(wait.min(STALL_MIN), 1.0 - kept);
        }
        let factor = if elapsed.is_zero() { 1.0 } else { elapsed.div_duration_f64(TRUST_HALF_LIFE).exp2() };
        let is_late = wait > self.span() / 2;
        if is_late {
            // Otherwise its noise would keep a full window wider than the span.
            self.latest_rate = 0.0;
            self.trust = (self.trust / factor).max(TRUST_MIN);
        } else if is_calm {
            self.calm_seconds += elapsed.as_secs_f64();
            self.trust = (self.trust * factor).min(1.0);
        }
        is_calm && !is_late
    }

    /// Forgets all but the latest of the calm, and says which part is kept.
    pub fn fade_calm(&mut self) -> f64 {
        let kept = (LONG_MEMORY.as_secs_f64() / self.calm_seconds).min(1.0);
        self.calm_seconds *= kept;
        kept
    }

    /// How much calm is remembered. A moment's calm counts for little.
    pub fn calm_seconds(&self) -> f64 {
        self.calm_seconds.max(SHORT_MEMORY.as_secs_f64())
    }
}
