//! Sets the sequencers' clocks hours or a month ahead or back, for some seconds at a time, whatever else goes wrong
//! meanwhile. Any number of them may restart during a jump. The store's clock stays right.

use std::time::{Duration, UNIX_EPOCH};

use keelhaul_protocol::{Role, Time};
use rand::{Rng, SeedableRng};

use crate::{SeededRng, cluster::Cluster, scenario::pick};

const HOUR_MS: i64 = 3_600_000;
const JUMPS_HOURS: [i64; 6] = [720, 9, 1, -1, -9, -720];

pub(crate) struct ClockFaults {
    rng: SeededRng,
    next_change: Time,
    is_jumping: bool,
    pub jumps: u64,
}

impl ClockFaults {
    pub fn new(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed.rotate_left(32));
        Self {
            next_change: if rng.random() { Time::ZERO } else { Time::MAX },
            rng,
            is_jumping: false,
            jumps: 0,
        }
    }

    /// Leaves the clocks to a test.
    #[cfg(test)]
    pub fn end(&mut self) {
        self.next_change = Time::MAX;
    }

    pub fn step(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        cluster.store.set_time(UNIX_EPOCH + Duration::from_millis(cluster.world.wall_clock().0));
        if now < self.next_change {
            return;
        }
        self.next_change = now + Duration::from_millis(self.rng.random_range(200..5_000));
        self.is_jumping = !self.is_jumping;
        let error_ms = if self.is_jumping { pick(&mut self.rng, &JUMPS_HOURS) * HOUR_MS } else { 0 };
        let sequencers = cluster.of(Role::Sequencer);
        // In one jump of three, one clock stays right.
        let spared = self.rng.random_range(0..3 * sequencers.len());
        for (place, id) in sequencers.into_iter().enumerate() {
            cluster.world.set_wall_clock_error(id, if place == spared { 0 } else { error_ms });
        }
        self.jumps += u64::from(self.is_jumping);
    }
}
