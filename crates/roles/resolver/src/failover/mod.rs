//! Which resolver does the work.
//!
//! No consensus is needed: two on duty at once reach the same results, and only waste the executors' time.
//! Resolvers send each other *beats*, which say how far they have come. The spare takes over on mere suspicion,
//! with a higher *term*, and the one with the lower term gives way. But none gives way to one that is far behind
//! it, which would hold everything up while it caught up.
//!
//! A takeover throws away the chunks in flight. So a resolver that is only slow is *relieved* of its duty only
//! when `merit` shows that the spare would do better. journal/which-resolver-works.md lists every cause.

mod merit;

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{NodeId, Time, log::LogIndex, speculation::Heartbeat};

use self::merit::Merit;

/// How many entries behind another a resolver may be and still count as level: some 100 ms of a busy log.
pub(super) const LAG_MAX: u64 = 128;
/// How long the one on duty may be silent. It may be stuck for twice as long.
const PATIENCE: Duration = Duration::from_millis(60);
/// Patience doubles with each recent takeover, so that a slow machine does not make them trade places for ever.
const DOUBLINGS_MAX: u32 = 5;
const CALM_PERIOD: Duration = Duration::from_secs(3);
/// Two beats. A resolver that looks less often was itself away, and does not hold that time against the other.
const REVIEW_GAP_MAX: Duration = Duration::from_millis(30);
/// The rest after a takeover on merit. It doubles if another soon follows, as the fault may go with the duty.
const REST_MIN: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_secs(32);

/// Another resolver that is on duty.
#[derive(Clone, Copy)]
pub(super) struct Lead {
    pub node: NodeId,
    pub beat: Heartbeat,
    heard: Time,
    /// When it last had nothing to do, or got something done.
    moved: Time,
    /// How this resolver has just shown itself the better.
    shortcoming: Option<&'static str>,
}

/// How far this resolver has come.
pub(super) struct Own {
    pub taken: LogIndex,
    pub finished: LogIndex,
    pub executed: Seq,
}

pub(super) struct Failover {
    pub merit: Merit,
    id: NodeId,
    term: u64,
    on_duty: bool,
    lead: Option<Lead>,
    doublings: u32,
    changed: Time,
    reviewed: Time,
    takeovers: u64,
    rest: Duration,
    rested: Time,
}

impl Failover {
    pub fn new(id: NodeId) -> Self {
        Self {
            merit: Merit::default(),
            id,
            term: 0,
            on_duty: false,
            lead: None,
            doublings: 0,
            changed: Time::ZERO,
            reviewed: Time::ZERO,
            takeovers: 0,
            rest: Duration::ZERO,
            rested: Time::ZERO,
        }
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

    pub fn hear(&mut self, node: NodeId, beat: Heartbeat, own: Own, now: Time) {
        let is_late = self.merit.is_quicker(node, &beat, now);
        let Some(term) = beat.term else { return };
        let is_outranked = term < self.term || (term == self.term && self.on_duty && self.id < node);
        if is_outranked || beat.finished.0 + LAG_MAX < own.finished.0 {
            return;
        }
        if term > self.term {
            self.begin_term(term, now);
        }
        self.on_duty = false;
        let stuck = self.lead.filter(|last| {
            own.taken > beat.finished
                && (last.beat.finished, last.beat.executed) == (beat.finished, beat.executed)
        });
        // To repeat what was done here is no progress either, and one entry may take minutes.
        let stuck = stuck.or(self.lead.filter(|_| beat.executed < own.executed));
        let is_starved =
            self.merit.is_more_present(&beat, now) && own.finished.0 + LAG_MAX >= beat.finished.0;
        let shortcoming = is_late.then_some("late").or(is_starved.then_some("short of a core"));
        let moved = stuck.map_or(now, |last| last.moved);
        self.lead = Some(Lead { node, beat, heard: now, moved, shortcoming });
    }

    fn begin_term(&mut self, term: u64, now: Time) {
        if self.term > 0 && now < self.changed + CALM_PERIOD {
            self.doublings = (self.doublings + 1).min(DOUBLINGS_MAX);
        }
        (self.term, self.changed, self.lead) = (term, now, None);
        self.merit.begin_term();
    }

    /// Takes over if there is cause. So many `executors` are heard from here.
    pub fn review(&mut self, executors: usize, now: Time) {
        let absence = (now - std::mem::replace(&mut self.reviewed, now)).saturating_sub(REVIEW_GAP_MAX);
        if let Some(lead) = &mut self.lead {
            (lead.heard, lead.moved) = (now.min(lead.heard + absence), now.min(lead.moved + absence));
        }
        if self.doublings > 0 && now > self.changed + CALM_PERIOD {
            (self.doublings, self.changed) = (self.doublings - 1, now);
        }
        if !self.on_duty
            && now > self.patience() * 2
            && let Some(cause) = self.failing(executors, now).or_else(|| self.claim_merit(now))
        {
            self.begin_term(self.term + 1, now);
            tracing::info!(term = self.term, "taking over, as the other is {cause}");
            self.on_duty = true;
            self.takeovers += 1;
        }
    }

    fn failing(&self, executors: usize, now: Time) -> Option<&'static str> {
        let Some(lead) = self.lead(now) else { return Some("silent") };
        let is_stuck = lead.heard > lead.moved + self.patience() * 2;
        let is_settled = now > self.changed + CALM_PERIOD / 3;
        let is_cut_off = is_settled && usize::from(lead.beat.executors) < executors / 2;
        is_stuck.then_some("stuck").or(is_cut_off.then_some("cut off from most executors"))
    }

    fn claim_merit(&mut self, now: Time) -> Option<&'static str> {
        let shortcoming = self.lead?.shortcoming.filter(|_| now >= self.rested)?;
        let is_soon = now < self.rested + self.rest * 2;
        self.rest = if is_soon { REST_MAX.min(self.rest * 2) } else { REST_MIN };
        self.rested = now + self.rest;
        Some(shortcoming)
    }

    pub fn stand_down(&mut self) {
        self.on_duty = false;
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_protocol::Role;

    use super::*;

    const OTHER: NodeId = NodeId { role: Role::Resolver, index: 1 };

    fn failover() -> Failover {
        Failover::new(NodeId { role: Role::Resolver, index: 0 })
    }

    /// The other is heard to have finished an entry, while entry 1,000 is the last here.
    fn hear(failover: &mut Failover, finished: u64, now: Time) {
        let (finished, shelved_after) = (LogIndex(finished), LogIndex(0));
        let beat = Heartbeat {
            term: Some(9),
            taken: finished,
            finished,
            executed: Seq(finished.0),
            shelved_after,
            executors: 0,
            absence: Duration::ZERO,
            your_lateness: None,
        };
        let own = Own { taken: LogIndex(1_000), finished: LogIndex(1_000), executed: Seq(1_000) };
        failover.hear(OTHER, beat, own, now);
    }

    #[test]
    fn nobody_gives_way_to_a_resolver_that_is_far_behind() {
        let (mut failover, now) = (failover(), Time::from_secs(1));
        failover.review(0, now);
        hear(&mut failover, 100, now);
        assert!(failover.term().is_some());
        hear(&mut failover, 990, now);
        assert!(failover.term().is_none());
    }

    #[test]
    fn one_that_stays_a_little_behind_is_relieved() {
        let mut failover = failover();
        for step in 1..20 {
            let now = Time::from_millis(1_000 + 15 * step);
            hear(&mut failover, 900 + step, now);
            failover.review(0, now);
        }
        assert!(failover.term().is_some());
    }

    #[test]
    fn a_resolver_does_not_take_its_own_pause_for_the_others_silence() {
        let (mut failover, now) = (failover(), Time::from_secs(1));
        hear(&mut failover, 1_000, now);
        failover.review(0, now);
        failover.review(0, now * 2);
        assert!(failover.term().is_none());
        (3..6).for_each(|pauses| failover.review(0, now * pauses));
        assert!(failover.term().is_some(), "however slow it is, it takes over from one that is dead");
    }
}
