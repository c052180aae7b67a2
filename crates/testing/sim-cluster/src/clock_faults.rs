//! Sets the sequencers' clocks a month ahead for some seconds at a time, whatever else goes wrong meanwhile.
//!
//! A sequencer that starts during a jump cannot tell it from a long outage, so only one of them may.

use std::time::Duration;

use keelhaul_history_checker::{FaultKind, Incident};
use keelhaul_protocol::{NodeId, Role, Time};
use rand::{Rng, SeedableRng};

use crate::{SeededRng, cluster::Cluster};

const MONTH_MS: i64 = 30 * 86_400_000;

pub(crate) struct ClockFaults {
    rng: SeededRng,
    next_change: Time,
    ahead: Vec<NodeId>,
    pub jumps: u64,
}

impl ClockFaults {
    pub fn new(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed.rotate_left(32));
        Self {
            next_change: if rng.random() { Time::ZERO } else { Time::MAX },
            rng,
            ahead: Vec::new(),
            jumps: 0,
        }
    }

    pub fn step(&mut self, cluster: &mut Cluster, incidents: &[Incident]) {
        let (now, before) = (cluster.world.now(), self.ahead.clone());
        if now >= self.next_change {
            self.next_change = now + Duration::from_millis(self.rng.random_range(200..5_000));
            self.ahead = if before.is_empty() { cluster.of(Role::Sequencer) } else { Vec::new() };
            self.ahead.retain(|&id| cluster.report(id).is_ready());
            self.jumps += u64::from(self.ahead.len() > 1);
        }
        // A node whose own clock has jumped as well has nothing left to go by.
        let has_jumped = |id| incidents.iter().any(|it| it.kind == FaultKind::ClockJump && it.nodes == [id]);
        self.ahead.retain(|&id| id.index == 0 || (cluster.world.is_up(id) && !has_jumped(id)));
        before.into_iter().for_each(|id| cluster.world.set_wall_clock_error(id, 0));
        self.ahead.iter().for_each(|&id| cluster.world.set_wall_clock_error(id, MONTH_MS));
    }
}
