//! What happens to a message on its way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelhaul_protocol::{Message, NodeId};
use rand::Rng;

/// The conditions on every link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NetworkConditions {
    /// The least time that a message takes.
    pub delay: Duration,
    /// A random extra of up to this much, which lets messages pass each other.
    pub jitter: Duration,
    /// The chance that a message is lost.
    pub loss: f64,
    /// The chance that it arrives twice.
    pub repeat: f64,
    /// The chance that it is held up for as long as half a second.
    pub straggle: f64,
}

impl NetworkConditions {
    /// A 2 ms round trip, in order and without loss.
    pub const RELIABLE: Self = Self {
        delay: Duration::from_millis(1),
        jitter: Duration::ZERO,
        loss: 0.0,
        repeat: 0.0,
        straggle: 0.0,
    };

    /// Messages delayed, lost, repeated and reordered.
    pub const LOSSY: Self =
        Self { jitter: Duration::from_millis(4), loss: 0.02, repeat: 0.03, straggle: 0.01, ..Self::RELIABLE };
}

const STRAGGLE_MAX: Duration = Duration::from_millis(500);

/// What a test's filter decides for one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The network conditions decide.
    Pass,
    /// It is lost.
    Drop,
    /// It takes this much longer.
    Delay(Duration),
}

pub(crate) type Filter = Box<dyn FnMut(NodeId, NodeId, &Message) -> Delivery>;

pub(crate) struct Network {
    pub conditions: NetworkConditions,
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    /// What some links take on top of the conditions.
    pub distances: BTreeMap<(NodeId, NodeId), Duration>,
    pub filter: Filter,
}

impl Network {
    pub fn reliable() -> Self {
        Self {
            conditions: NetworkConditions::RELIABLE,
            cuts: BTreeSet::new(),
            distances: BTreeMap::new(),
            filter: Box::new(|_, _, _| Delivery::Pass),
        }
    }

    /// How long each copy of a message takes. There may be none, one or two.
    pub fn delays(
        &mut self,
        from: NodeId,
        to: NodeId,
        message: &Message,
        rng: &mut impl Rng,
    ) -> Vec<Duration> {
        let conditions = self.conditions;
        let extra = match (self.filter)(from, to, message) {
            Delivery::Pass => Duration::ZERO,
            Delivery::Delay(extra) => extra,
            Delivery::Drop => return Vec::new(),
        };
        if self.cuts.contains(&(from, to)) || rng.random_bool(conditions.loss) {
            return Vec::new();
        }
        let extra = extra + self.distances.get(&(from, to)).copied().unwrap_or_default();
        let copies = 1 + usize::from(rng.random_bool(conditions.repeat));
        let draw = |_| {
            let spread = if rng.random_bool(conditions.straggle) { STRAGGLE_MAX } else { conditions.jitter };
            conditions.delay + extra + spread.mul_f64(rng.random())
        };
        (0..copies).map(draw).collect()
    }
}
