//! How much work a gateway may have in flight, which is between its proposal to the log and its result.
//!
//! The log is executed in order. So if a request is answered after a delay `d`, and the work `w` was in flight when it
//! was sent, then the cluster gets through at least `w / d` of this gateway's work in a second. By Little's law, that
//! rate times the wait that we will bear is the window. A cluster with room to spare answers in a tenth of that wait,
//! so the window is ten times what is in use. A full one gives its true rate.

use std::time::Duration;

use keelhaul_protocol::{Time, timing::FAILOVER_MAX};

/// The rate is never taken to be lower than this. It gives an idle gateway its window, and keeps a delay that has
/// nothing to do with the load from closing it.
const RATE_MIN: f64 = 0.05;
/// A result widens the window by at most so many times its own price.
const GROWTH: f64 = 3.0;
/// A silence as long as this, while results are awaited, is a *stall*: the cluster has stopped, and is not merely full.
const STALL_MIN: Duration = Duration::from_millis(100);
/// A cluster that is nine tenths full needs this many times as long as a stall to work off what came meanwhile.
const CATCH_UP_FACTOR: u32 = 10;

pub(super) struct Window {
    /// For how long work may wait in the log, once it is committed.
    wait: Duration,
    pub in_flight: Duration,
    /// One request at a time may go that does not fit, and this is its price. It takes no room from the others.
    pub outside: Duration,
    /// The seconds of this gateway's work that the cluster does in a second.
    rate: f64,
    commit_time: Duration,
    /// When the first request was sent that came after the last commit.
    uncommitted_since: Option<Time>,
    /// When the cluster was last seen to work, or no result was awaited.
    progress_at: Time,
    /// The stalls that had ended by then, as far as they may not have been worked off.
    stalls: Duration,
    /// The part of them in which it was the log that stood still.
    log_stalls: Duration,
}

impl Window {
    pub fn new(wait: Duration) -> Self {
        Self {
            wait,
            in_flight: Duration::ZERO,
            outside: Duration::ZERO,
            rate: RATE_MIN,
            commit_time: Duration::ZERO,
            uncommitted_since: None,
            progress_at: Time::ZERO,
            stalls: Duration::ZERO,
            log_stalls: Duration::ZERO,
        }
    }

    /// How much more may go, unless the window is overfull.
    ///
    /// A restrained broker has half of it, which keeps the log's queue short enough to leave room for others at every
    /// gateway. For those others it grows while the log commits nothing, as in an election. What comes meanwhile then
    /// keeps its order, and is all at hand for the next leader.
    pub fn room(&self, is_restrained: bool, now: Time) -> Option<Duration> {
        let wait =
            if is_restrained { self.wait / 2 } else { self.wait + self.log_stalls + self.log_silence(now) };
        (wait + self.commit_time).mul_f64(self.rate).checked_sub(self.in_flight - self.outside)
    }

    fn log_silence(&self, now: Time) -> Duration {
        self.uncommitted_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn on_sent(&mut self, price: Duration, now: Time) {
        self.in_flight += price;
        self.uncommitted_since.get_or_insert(now);
    }

    /// Notes how long the log took to commit a bundle. A log that is far away, or has slow disks, needs more in flight
    /// to carry the same rate. But the log may also be what is full, so only so much of its time is allowed for.
    pub fn on_commit(&mut self, delay: Duration, now: Time) {
        if self.log_silence(now) >= STALL_MIN {
            self.log_stalls += self.log_silence(now);
        }
        self.commit_time = delay.min(self.wait);
        self.uncommitted_since = None;
    }

    /// Notes the end of a request, `delay` after it brought what was in flight to `work`.
    pub fn on_result(&mut self, price: Duration, work: Duration, delay: Duration, now: Time) {
        // The gateway that is first into an idle log measures the rate of the whole cluster, and not its own part. So
        // the window grows as in TCP's slow start, with what is answered.
        let measured = work.div_duration_f64(delay);
        self.rate = measured.min(self.rate + GROWTH * price.div_duration_f64(self.wait)).max(RATE_MIN);
        self.in_flight -= price;
        self.uncommitted_since = None;
        self.note_progress(now);
    }

    /// Notes that a resolver has finished more of the log. It may be working through another gateway's bundles.
    pub fn on_progress(&mut self, now: Time) {
        if self.log_silence(now) < STALL_MIN {
            self.note_progress(now);
        }
    }

    /// Must be called often while nothing is in flight. A pause of the gateway itself then counts as a stall too.
    pub fn advance(&mut self, now: Time) {
        if self.in_flight.is_zero() {
            self.note_progress(now);
        }
    }

    fn note_progress(&mut self, now: Time) {
        self.stalls = self.stalls(now);
        self.log_stalls = self.log_stalls.min(self.stalls);
        self.progress_at = now;
    }

    /// For how long the cluster has lately stood still.
    pub fn stalls(&self, now: Time) -> Duration {
        match now - self.progress_at {
            silence if silence >= STALL_MIN => (self.stalls + silence).min(FAILOVER_MAX),
            silence => self.stalls.saturating_sub(silence / CATCH_UP_FACTOR),
        }
    }
}
