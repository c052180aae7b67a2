//! Which of the resolvers sends the chunks.
//!
//! Every resolver is ready to send every chunk, and executors send their traces to them all. So that a rule runs
//! only once, an executor also tells the others of each chunk that it takes, which is a *claim*. The resolver whose
//! chunks reach furthest into the log *leads*, and sends the next one at once. Another waits a moment for the claim,
//! and if none comes it sends the chunk itself.
//!
//! Nobody is ever judged to have failed. A needless change of lead costs a chunk or two that are run twice, so the
//! wait can be a few milliseconds. On a crowded machine claims are often later than that, so the wait grows with the work
//! that has lately run twice. And since claims come by way of the executors, a resolver that cannot reach them cannot keep
//! the lead.

use std::{ops::Range, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{NodeId, Role, Time, Topology, speculation::ChunkHeader, timing::log_limited};

/// A claim comes one round trip after the entry, or up to 2 ms more if a short chunk's traces stand for it.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(6);
/// Each resolver waits this much longer than the one before it, so that two which both defer do not start together.
const CLAIM_TIMEOUT_STEP: Duration = Duration::from_millis(3);
/// The wait is a microsecond longer for so many instructions that both resolvers have sent, up to a bound.
const DOUBLED_COST_PER_US: u64 = 20_000;
const BACKOFF_MAX: Duration = Duration::from_millis(20);
const BACKOFF_HALF_LIFE: Duration = Duration::from_secs(1);

pub(super) struct Lead {
    id: NodeId,
    /// Since when it leads, if it does.
    held_since: Option<Time>,
    /// The resolver that goes on when two lead side by side.
    preferred: NodeId,
    /// The last transaction of the furthest chunk, whoever sent it.
    frontier: Seq,
    /// When another resolver last went further.
    claimed_at: Time,
    /// What this one sent while it last led, as far as no other is known to have sent it too.
    sent: Range<Seq>,
    /// What the wait had grown by, and when.
    backoff: (Duration, Time),
}

impl Lead {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            held_since: None,
            preferred: NodeId { index: 0, ..id },
            frontier: Seq(0),
            claimed_at: Time::ZERO,
            sent: Range::default(),
            backoff: Default::default(),
        }
    }

    /// Prefers the first resolver in the site of the sequencers' leader, which has each entry soonest.
    pub fn on_log_leader(&mut self, leader: NodeId, topology: &Topology) {
        self.preferred = topology.nearest_first(Role::Resolver, leader)[0];
    }

    pub fn is_held(&self) -> bool {
        self.held_since.is_some()
    }

    /// Whether it has led for so long that it would have heard if the other were leading too.
    pub fn is_settled(&self, now: Time) -> bool {
        self.held_since.is_some_and(|since| now >= since + CLAIM_TIMEOUT)
    }

    pub fn forget_after(&mut self, seq: Seq) {
        self.frontier = self.frontier.min(seq);
        self.sent.end = self.sent.end.min(Seq(seq.0 + 1));
    }

    /// How long this resolver leaves a piece of work to the one that leads.
    pub fn deferral(&self) -> Duration {
        if self.is_held() {
            Duration::ZERO
        } else {
            CLAIM_TIMEOUT + CLAIM_TIMEOUT_STEP * self.id.index.into()
        }
    }

    /// The same for a chunk that nobody is known to have sent.
    pub fn claim_timeout(&self, now: Time) -> Duration {
        if self.is_held() { Duration::ZERO } else { self.deferral() + self.backoff(now) }
    }

    fn backoff(&self, now: Time) -> Duration {
        let (backoff, since) = self.backoff;
        backoff.mul_f64((-now.saturating_sub(since).div_duration_f64(BACKOFF_HALF_LIFE)).exp2())
    }

    /// Until when another resolver is known to be leading.
    pub fn is_left_until(&self, now: Time) -> Time {
        if self.is_held() { Time::ZERO } else { self.claimed_at + self.claim_timeout(now) }
    }

    /// Notes that this resolver sends a chunk. True if it takes the lead by that.
    pub fn on_send(&mut self, first: Seq, last: Seq, now: Time) -> bool {
        // A chunk that only fills a gap between the other's is no reason to take the rest from it.
        let is_taken = !self.is_held() && last > self.frontier;
        if is_taken {
            log_limited!(info, seq = last.0, "sending chunks, as no other resolver has claimed them");
        }
        self.held_since = if is_taken { Some(now) } else { self.held_since };
        if self.is_held() {
            self.sent = if is_taken { first } else { self.sent.start }..self.sent.end.max(Seq(last.0 + 1));
        }
        self.frontier = self.frontier.max(last);
        is_taken
    }

    /// Counts the part of another resolver's chunk that this one has sent too.
    pub fn count_doubled(&mut self, header: &ChunkHeader, now: Time) {
        let (first, end) = (header.first.max(self.sent.start), Seq(header.last.0 + 1).min(self.sent.end));
        if first < end {
            let share = (end.0 - first.0) as f64 / (header.last.0 - header.first.0 + 1) as f64;
            let more = Duration::from_micros(header.cost / DOUBLED_COST_PER_US).mul_f64(share);
            (self.backoff, self.sent.start) = (((self.backoff(now) + more).min(BACKOFF_MAX), now), end);
        }
    }

    /// Notes another resolver's chunk, of which some transactions are still to be executed here.
    pub fn on_claim(&mut self, header: &ChunkHeader, now: Time) {
        let is_ahead = header.first > self.frontier;
        // Two that lead side by side each see the other's claims late, so neither would ever seem to be ahead.
        let wins_tie = header.is_leading && header.resolver == self.preferred;
        if self.is_held() && (is_ahead || wins_tie) {
            self.held_since = None;
            log_limited!(info, to = %header.resolver, "leaving the chunks to a resolver that is level or ahead");
        }
        if header.last > self.frontier {
            (self.frontier, self.claimed_at) = (header.last, now);
        }
    }
}

#[test]
fn the_wait_for_a_claim_grows_with_the_work_that_ran_twice_and_shrinks_again() {
    let [other, id] = [0, 1].map(|index| NodeId { role: Role::Resolver, index });
    let (mut lead, now, ms) = (Lead::new(id), Time::from_secs(1), Duration::from_millis);
    let usual = lead.claim_timeout(now);
    let mut backoff_after = |first, last, cost| {
        let (first, last) = (Seq(first), Seq(last));
        let header =
            ChunkHeader { resolver: other, number: 1, first, last, count: 9, cost, is_leading: true };
        if first == Seq(101) {
            assert!(lead.on_send(Seq(151), Seq(400), now));
        }
        lead.count_doubled(&header, now);
        lead.on_claim(&header, now);
        lead.claim_timeout(now) - usual
    };
    assert_eq!(backoff_after(1, 100, 80_000_000), ms(0));
    assert_eq!(backoff_after(101, 200, 80_000_000), ms(2));
    assert_eq!(backoff_after(102, 200, 80_000_000), ms(2), "each of two executors claims it");
    assert_eq!(backoff_after(201, 400, 1 << 50), BACKOFF_MAX);
    assert!(lead.claim_timeout(now + 5 * BACKOFF_HALF_LIFE) < usual + ms(1));
}
