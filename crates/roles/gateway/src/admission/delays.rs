//! Delays that are not the brokers' doing, such as a failover, and for which admission makes allowance.
//!
//! A cluster that has stopped differs from one that is full in that nothing at all comes back. What piles up meanwhile
//! will be worked off, so it must not be refused. But overload causes silences too, and allowing for those would only
//! lengthen them. So no allowance is made for a while after a request has passed its deadline in spite of it.

use std::time::Duration;

use keelhaul_protocol::{Time, timing::FAILOVER_MAX};

/// A silence as long as this, while results are awaited, is a *stall*. The window and the deadline absorb a shorter one.
const STALL_MIN: Duration = Duration::from_millis(100);
/// A cluster that is nine tenths full needs this many times as long as a stall to work off what came meanwhile.
const CATCH_UP_FACTOR: u32 = 10;

#[derive(Default)]
pub(super) struct Delays {
    /// When a result last came, or none was awaited.
    progress_at: Time,
    /// The stalls that had ended by then, as far as they may not have been worked off.
    stalls: Duration,
    /// The part of them in which it was the log that stood still.
    log_stalls: Duration,
    /// What the last commit took.
    commit_time: Duration,
    /// When the first request was sent that came after it.
    uncommitted_since: Option<Time>,
    overloaded_until: Time,
}

impl Delays {
    /// For how long the cluster has lately stood still.
    pub fn stalls(&self, now: Time) -> Duration {
        match now - self.progress_at {
            _ if now < self.overloaded_until => Duration::ZERO,
            silence if silence >= STALL_MIN => (self.stalls + silence).min(FAILOVER_MAX),
            silence => self.stalls.saturating_sub(silence / CATCH_UP_FACTOR),
        }
    }

    /// How late the log is. The window grows by as much, so what comes during an election keeps its order, and is all
    /// at hand for the next leader. It must not grow while execution stands still, as a slow rule may be the cause.
    pub fn of_log(&self, now: Time) -> Duration {
        if now < self.overloaded_until {
            return Duration::ZERO;
        }
        self.commit_time + self.log_stalls + self.log_silence(now)
    }

    fn log_silence(&self, now: Time) -> Duration {
        self.uncommitted_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn on_sent(&mut self, now: Time) {
        self.uncommitted_since.get_or_insert(now);
    }

    pub fn on_commit(&mut self, delay: Duration, now: Time) {
        if self.log_silence(now) >= STALL_MIN {
            self.log_stalls += self.log_silence(now);
        }
        // The log may also be what is full.
        self.commit_time = delay.min(STALL_MIN);
        self.uncommitted_since = None;
    }

    /// Notes that a result has come, or that none is awaited. As an idle gateway does so all the time, a pause of the
    /// gateway itself counts as a stall too.
    pub fn on_answered(&mut self, now: Time) {
        self.uncommitted_since = None;
        self.stalls = self.stalls(now);
        self.log_stalls = self.log_stalls.min(self.stalls);
        self.progress_at = now;
    }

    pub fn make_no_allowance_until(&mut self, until: Time) {
        self.overloaded_until = until;
    }
}
