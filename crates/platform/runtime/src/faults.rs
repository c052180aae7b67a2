//! Network faults on demand. A node can drop, repeat and delay its own outgoing messages, so that tests need
//! neither privileges nor a proxy.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Message, NodeId, Time};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

/// Beyond this many delayed messages, further ones are lost.
const HELD_MESSAGES_MAX: usize = 100_000;

/// What happens to outgoing messages. By default, nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Seeds the draws.
    pub seed: u32,
    /// The share that is lost.
    pub drop_percent: u8,
    /// The share that is sent twice.
    pub repeat_percent: u8,
    /// Every message is held this long.
    pub delay_ms: u32,
    /// And a random time up to this much longer, which reorders them.
    pub jitter_ms: u32,
    /// Links that carry nothing.
    pub cuts: Vec<Cut>,
}

/// One direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The node that is not heard.
    pub from: NodeId,
    /// The node that does not hear it.
    pub to: NodeId,
}

impl Faults {
    /// Whether no fault is configured.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn rng(&self, NodeId { role, index }: NodeId) -> SmallRng {
        SmallRng::seed_from_u64(u64::from(self.seed) << 32 | (role as u64) << 16 | u64::from(index))
    }
}

/// Applies one node's [`Faults`].
pub struct FaultInjector {
    id: NodeId,
    faults: Faults,
    rng: SmallRng,
    /// By when they are due, and then in the order that they were sent.
    held: BTreeMap<(Time, u64), (NodeId, Message)>,
    held_count: u64,
}

impl FaultInjector {
    pub fn new(id: NodeId, faults: Faults) -> Self {
        Self { id, rng: faults.rng(id), faults, held: BTreeMap::new(), held_count: 0 }
    }

    pub fn set(&mut self, faults: Faults) {
        (self.rng, self.faults) = (faults.rng(self.id), faults);
    }

    pub fn is_active(&self) -> bool {
        !self.faults.is_empty()
    }

    /// Takes a message, to [`release`](Self::release) it later, twice or never.
    pub fn take(&mut self, to: NodeId, message: Message, now: Time) {
        let is_cut = self.faults.cuts.contains(&Cut { from: self.id, to });
        if is_cut || self.held.len() >= HELD_MESSAGES_MAX || self.draw(self.faults.drop_percent) {
            return;
        }
        if self.draw(self.faults.repeat_percent) {
            self.hold(to, message.clone(), now);
        }
        self.hold(to, message, now);
    }

    pub fn due(&self) -> Time {
        self.held.first_key_value().map_or(Time::MAX, |(&(due, _), _)| due)
    }

    pub fn release(&mut self, now: Time) -> Option<(NodeId, Message)> {
        self.held.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }

    fn draw(&mut self, percent: u8) -> bool {
        self.rng.random_range(0..100) < percent
    }

    fn hold(&mut self, to: NodeId, message: Message, now: Time) {
        let jitter = Duration::from_millis(self.faults.jitter_ms.into()).mul_f64(self.rng.random());
        let due = now + Duration::from_millis(self.faults.delay_ms.into()) + jitter;
        self.held_count += 1;
        self.held.insert((due, self.held_count), (to, message));
    }
}
