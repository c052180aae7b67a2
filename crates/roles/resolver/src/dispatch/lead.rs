//! Which of the resolvers sends the chunks.
//!
//! Every resolver is ready to send every chunk, and executors send their traces to them all. So that a rule runs
//! only once, an executor also tells the others of each chunk that it takes, which is a *claim*. The resolver whose
//! chunks reach furthest into the log *leads*, and sends the next one at once. Another waits a moment for the claim,
//! and if none comes it sends the chunk itself.
//!
//! Nobody is ever judged to have failed. A needless change of lead costs a chunk or two that are run twice, so the
//! wait can be a few milliseconds. And since claims come by way of the executors, a resolver that cannot reach them
//! cannot keep the lead.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{NodeId, Role, Time, Topology, speculation::ChunkHeader, timing::log_limited};

/// A claim comes one round trip after the entry, or up to 2 ms more if a short chunk's traces stand for it.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(6);
/// Each resolver waits this much longer than the one before it, so that two which both defer do not start together.
const CLAIM_TIMEOUT_STEP: Duration = Duration::from_millis(3);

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
}

impl Lead {
    pub fn new(id: NodeId) -> Self {
        Self {
            id,
            held_since: None,
            preferred: NodeId { index: 0, ..id },
            frontier: Seq(0),
            claimed_at: Time::ZERO,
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
    }

    /// How long this resolver leaves a piece of work to the one that leads.
    pub fn deferral(&self) -> Duration {
        if self.is_held() {
            Duration::ZERO
        } else {
            CLAIM_TIMEOUT + CLAIM_TIMEOUT_STEP * self.id.index.into()
        }
    }

    /// Until when another resolver is known to be leading.
    pub fn is_left_until(&self) -> Time {
        if self.is_held() { Time::ZERO } else { self.claimed_at + self.deferral() }
    }

    /// Notes that this resolver sends a chunk that ends at `last`. True if it takes the lead by that.
    pub fn on_send(&mut self, last: Seq, now: Time) -> bool {
        // A chunk that only fills a gap between the other's is no reason to take the rest from it.
        let is_taken = !self.is_held() && last > self.frontier;
        if is_taken {
            log_limited!(info, seq = last.0, "sending chunks, as no other resolver has claimed them");
        }
        self.held_since = if is_taken { Some(now) } else { self.held_since };
        self.frontier = self.frontier.max(last);
        is_taken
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
