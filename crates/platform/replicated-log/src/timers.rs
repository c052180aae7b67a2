//! A replica's clock and timeouts. Nothing here bears on safety.
//!
//! The Raft library's own timers count ticks and draw unseeded random numbers, so it is never ticked.
//! These run on *waking time*: a gap between two turns counts for two heartbeats at most. A replica that
//! was paused, starved or stuck in an fsync, or whose clock jumped, thus blames nobody for the silence.

use std::time::Duration;

use keelhaul_protocol::{Time, timing::FAILOVER_MAX};

use crate::settings::Settings;

/// Each recent election doubles the timeouts, this many times at most. A new leader is sent all that piled up without
/// one, and its heartbeats wait behind that. And a starved cluster must still be able to elect a leader.
const DOUBLINGS_MAX: u32 = 5;
/// One election is forgotten after this many timeouts without another, so faults a second apart cost the same each.
const STABLE_TIMEOUTS: u32 = 2;
/// What a change of leader takes: the pre-vote, the vote, the gateways' resends and the first commit.
const FAILOVER_ROUND_TRIPS: u32 = 4;
/// A candidate needs one to hear its votes. More would only put off the start of the election.
const TIMEOUT_ROUND_TRIPS: u32 = 2;
/// A follower's turn may sync its metadata, its entries and their file's name.
const SYNCS_IN_A_TURN: u32 = 3;
/// A leader that replicates more than this is slow from its load. Its heir would be too, and would first be sent all that
/// is in flight again. The close is about 7 MB.
const BUSY_BYTES_PER_SECOND: f64 = 10e6;
/// The load is measured over this time.
const LOAD_PERIOD: Duration = Duration::from_millis(100);

/// How long a replica may say nothing while it syncs a disk that is this slow.
pub fn syncing_silence(sync_time: Duration) -> Duration {
    SYNCS_IN_A_TURN * sync_time.min(FAILOVER_MAX / 2)
}

#[derive(Debug, Default)]
pub struct Timers {
    pub heartbeat: Duration,
    election: Duration,
    patience: Duration,
    /// The mean time in which a quorum answers.
    pub round_trip: Duration,
    /// The same for the furthest replica. The near ones may be lost with the leader, and an election then needs that one.
    pub longest_round_trip: Duration,
    /// What the last write to this replica's disk took.
    pub sync_time: Duration,
    sync_time_before: Duration,
    /// What a write takes the peers whose votes it would need.
    pub voters_sync_time: Duration,
    /// What the log has grown by in this period, and in the last.
    pub saved_bytes: usize,
    saved_before: usize,
    period_end: Duration,
    clock: Time,
    now: Duration,
    /// When a gap between two turns was last cut short.
    woke_at: Duration,
    term: u64,
    recent_elections: u32,
    stable_since: Duration,
}

impl Timers {
    pub fn new(settings: &Settings) -> Self {
        Self {
            heartbeat: settings.heartbeat(),
            election: settings.election(),
            patience: Duration::from_millis(settings.patience_ms),
            ..Self::default()
        }
    }

    /// Takes a reading of the node's clock, and notices elections by the term.
    pub fn observe(&mut self, clock: Time, term: u64) {
        let gap = clock.saturating_sub(self.clock);
        self.now += gap.min(2 * self.heartbeat);
        if gap > 2 * self.heartbeat {
            self.woke_at = self.now;
        }
        self.clock = clock;
        if self.now >= self.period_end {
            (self.saved_before, self.period_end) =
                (std::mem::take(&mut self.saved_bytes), self.now + LOAD_PERIOD);
        }
        let before = std::mem::replace(&mut self.term, term);
        // The first term that a replica learns of is no news of a failure.
        if before != term && before != 0 {
            self.recent_elections = (self.recent_elections + 1).min(DOUBLINGS_MAX);
            self.stable_since = self.now;
        } else if self.now > self.stable_since + self.timeout() * STABLE_TIMEOUTS {
            self.recent_elections = self.recent_elections.saturating_sub(1);
            self.stable_since = self.now;
        }
    }

    /// Notes what a write to the disk took.
    pub fn note_sync(&mut self, took: Duration) {
        self.sync_time_before = std::mem::replace(&mut self.sync_time, took);
    }

    /// The slower of the last two writes. A ping that comes during one is answered after the next.
    pub fn slower_sync_time(&self) -> Duration {
        self.sync_time.max(self.sync_time_before)
    }

    /// How fast the log grows.
    pub fn bytes_per_second(&self) -> f64 {
        self.saved_bytes.max(self.saved_before) as f64 / LOAD_PERIOD.as_secs_f64()
    }

    /// Whether that is too fast for a change of leader to pay.
    pub fn is_busy(&self) -> bool {
        self.bytes_per_second() > BUSY_BYTES_PER_SECOND
    }

    /// The waking time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// Whether it may still be reading what came while it was paused, starved or stuck in an fsync.
    pub fn has_just_woken(&self) -> bool {
        self.now < self.woke_at + self.heartbeat
    }

    /// What the node's clock will read at a waking time, or in one heartbeat if that is sooner.
    pub fn clock_at(&self, due: Duration) -> Time {
        self.clock + due.saturating_sub(self.now).min(self.heartbeat)
    }

    /// The silence after which a leader is given up. A round of votes must fit into it.
    pub fn timeout(&self) -> Duration {
        self.election.max(TIMEOUT_ROUND_TRIPS * self.round_trip) * (1 << self.recent_elections)
    }

    /// The same for a leader's majority.
    pub fn quorum_timeout(&self) -> Duration {
        self.timeout().max(self.voters_silence())
    }

    /// Their disks may be as slow as this one, before they have said so.
    fn voters_silence(&self) -> Duration {
        syncing_silence(self.sync_time.max(self.voters_sync_time))
    }

    /// How soon pre-votes are asked for again. Those that are on their way still count, so distance does not bear on it.
    pub fn pre_vote_period(&self) -> Duration {
        self.election / 2 * (1 << self.recent_elections)
    }

    /// How long a round of votes is left alone, whatever waits. Another would only make its answers void.
    pub fn voting_time(&self) -> Duration {
        (TIMEOUT_ROUND_TRIPS * self.longest_round_trip)
            .max(self.voters_silence().saturating_sub(self.election))
    }

    /// Whether a waking time is within the last few pings.
    pub fn is_recent(&self, moment: Duration) -> bool {
        self.now < moment + self.timeout() * 5
    }

    /// The silence after which a leader is given up while work waits for it. It is about what replacing the leader
    /// costs, so whichever way the stall turns out, no more than twice the necessary time is lost.
    pub fn patience(&self) -> Duration {
        let patience =
            self.patience.max(FAILOVER_ROUND_TRIPS * self.round_trip) * (1 << self.recent_elections);
        if self.is_busy() { self.timeout() } else { self.timeout().min(patience) }
    }
}
