//! When to act. Nothing here bears on safety.
//!
//! The Raft library's own timers count ticks and draw unseeded random numbers, so it is never ticked.
//! These run on *waking time*: a gap between two turns counts for two heartbeats at most. A replica that
//! was paused, starved or stuck in an fsync, or whose clock jumped, thus blames nobody for the silence.

use std::time::Duration;

use keelhaul_protocol::Time;

use crate::Settings;

/// Elections in quick succession that do not yet lengthen the timeouts.
const STRAIN_FREE: u32 = 3;
/// Each further one doubles them, this many times at most.
const DOUBLINGS_MAX: u32 = 5;
/// One election is forgiven after this many timeouts without another.
const CALM_TIMEOUTS: u32 = 10;

/// Something done at intervals of waking time, and at once the first time.
#[derive(Debug, Default)]
pub struct Every {
    due: Duration,
}

impl Every {
    pub fn is_due(&mut self, now: Duration, period: Duration) -> bool {
        let due = now >= self.due;
        if due {
            self.due = now + period;
        }
        due
    }

    pub fn hasten(&mut self) {
        self.due = Duration::ZERO;
    }

    pub fn due(&self) -> Duration {
        self.due
    }
}

#[derive(Debug)]
pub struct Timers {
    pub heartbeat: Duration,
    election: Duration,
    clock: Time,
    now: Duration,
    term: u64,
    strain: u32,
    calm_since: Duration,
}

impl Timers {
    pub fn new(settings: &Settings) -> Self {
        Self {
            heartbeat: settings.heartbeat(),
            election: settings.election(),
            clock: Time::ZERO,
            now: Duration::ZERO,
            term: 0,
            strain: 0,
            calm_since: Duration::ZERO,
        }
    }

    /// Takes a reading of the node's clock, and notices elections by the term.
    pub fn observe(&mut self, clock: Time, term: u64) {
        self.now += clock.saturating_sub(self.clock).min(2 * self.heartbeat);
        self.clock = clock;
        if std::mem::replace(&mut self.term, term) != term {
            self.strain = (self.strain + 1).min(STRAIN_FREE + DOUBLINGS_MAX);
            self.calm_since = self.now;
        } else if self.now > self.calm_since + self.timeout() * CALM_TIMEOUTS {
            self.strain = self.strain.saturating_sub(1);
            self.calm_since = self.now;
        }
    }

    /// The waking time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// What the node's clock will read at a waking time, or in one heartbeat if that is sooner.
    pub fn clock_at(&self, due: Duration) -> Time {
        self.clock + due.saturating_sub(self.now).min(self.heartbeat)
    }

    /// The silence after which a leader, or a leader's majority, is given up.
    pub fn timeout(&self) -> Duration {
        self.election * (1 << self.strain.saturating_sub(STRAIN_FREE))
    }

    /// For how long after hearing its leader a replica helps no rival. It is shorter than the timeout,
    /// as replicas do not hear their last from a leader at the same moment.
    pub fn loyalty(&self) -> Duration {
        self.timeout() * 2 / 3
    }

    /// The gap between two replicas' turns to stand: enough for the first to have asked for votes.
    pub fn stagger(&self) -> Duration {
        self.timeout() / 7
    }
}
