//! Which resolver does the work.
//!
//! No consensus is needed: two on duty at once reach the same results, and only waste the executors' time.
//! So a resolver that stands by takes over on mere suspicion, and the one with the lower term gives way.

use std::time::Duration;

use keelhaul_protocol::{NodeId, Time, speculate::Beat};

/// How long the one on duty may be silent. It may be stuck for twice as long.
const PATIENCE: Duration = Duration::from_millis(60);
/// Patience doubles with each recent takeover, so that a slow machine does not make them trade places for ever.
const DOUBLINGS_MAX: u32 = 5;
const CALM_PERIOD: Duration = Duration::from_secs(3);

/// Another resolver that is on duty.
#[derive(Clone, Copy)]
pub(super) struct Lead {
    pub node: NodeId,
    pub beat: Beat,
    heard: Time,
    /// When it last had nothing to do, or got something done.
    moved: Time,
}

pub(super) struct Duty {
    id: NodeId,
    term: u64,
    on_duty: bool,
    lead: Option<Lead>,
    doublings: u32,
    changed: Time,
    takeovers: u64,
}

impl Duty {
    pub fn new(id: NodeId) -> Self {
        Self { id, term: 0, on_duty: false, lead: None, doublings: 0, changed: Time::ZERO, takeovers: 0 }
    }

    /// This resolver's term, if it is on duty.
    pub fn term(&self) -> Option<u64> {
        self.on_duty.then_some(self.term)
    }

    pub fn takeovers(&self) -> u64 {
        self.takeovers
    }

    /// The other resolver that is on duty, if it was heard lately.
    pub fn lead(&self, now: Time) -> Option<Lead> {
        self.lead.filter(|lead| now < lead.heard + self.patience())
    }

    fn patience(&self) -> Duration {
        PATIENCE * 2u32.pow(self.doublings) + PATIENCE / 8 * self.id.index.into()
    }

    /// Takes in a beat, given whether the log is known to go beyond it.
    pub fn hear(&mut self, node: NodeId, beat: Beat, work_waiting: bool, now: Time) {
        if beat.term < self.term || (beat.term == self.term && self.on_duty && self.id < node) {
            return;
        }
        if beat.term > self.term {
            self.begin_term(beat.term, now);
        }
        self.on_duty = false;
        let stuck = self.lead.filter(|last| {
            work_waiting && (last.beat.finished, last.beat.executed) == (beat.finished, beat.executed)
        });
        self.lead = Some(Lead { node, beat, heard: now, moved: stuck.map_or(now, |last| last.moved) });
    }

    fn begin_term(&mut self, term: u64, now: Time) {
        if self.term > 0 && now < self.changed + CALM_PERIOD {
            self.doublings = (self.doublings + 1).min(DOUBLINGS_MAX);
        }
        (self.term, self.changed, self.lead) = (term, now, None);
    }

    /// Takes over if the one on duty is silent, stuck, or cut off from most of the `executors` seen from here.
    pub fn review(&mut self, executors: usize, now: Time) {
        if self.doublings > 0 && now > self.changed + CALM_PERIOD {
            (self.doublings, self.changed) = (self.doublings - 1, now);
        }
        let settled = now > self.changed + CALM_PERIOD / 3;
        let failing = self.lead(now).is_none_or(|lead| {
            lead.heard > lead.moved + self.patience() * 2
                || (settled && usize::from(lead.beat.executors) < executors / 2)
        });
        if !self.on_duty && failing && now > self.patience() * 2 {
            self.begin_term(self.term + 1, now);
            tracing::info!(term = self.term, "taking over");
            self.on_duty = true;
            self.takeovers += 1;
        }
    }

    pub fn stand_down(&mut self) {
        self.on_duty = false;
    }
}
