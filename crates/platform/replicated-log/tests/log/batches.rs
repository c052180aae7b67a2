//! What a leader's batches cost in messages and in time. All times here are simulated.

use std::{cell::Cell, rc::Rc, time::Duration};

use keelhaul_protocol::log::LogIndex;
use keelhaul_sim_world::{Delivery, NetworkConditions};

use crate::cluster::Cluster;

/// Proposes an entry every 0.1 ms for a second. Returns the messages sent, and the most entries that awaited their commit.
fn load_steadily(one_way: Duration) -> (u32, u64) {
    let (mut cluster, messages) = (Cluster::new(3, 0), Rc::new(Cell::new(0)));
    cluster.world.set_network_conditions(NetworkConditions { delay: one_way, ..NetworkConditions::RELIABLE });
    let (count, LogIndex(before)) = (messages.clone(), cluster.committed());
    cluster.world.set_filter(move |_, _, _| {
        count.set(count.get() + 1);
        Delivery::Pass
    });
    let waiting = (1..=10_000).map(|proposed| {
        cluster.propose();
        cluster.world.run_for(Duration::from_micros(100));
        (before + proposed).saturating_sub(cluster.committed().0)
    });
    let waiting_max = waiting.skip(100).max().unwrap();
    (messages.get(), waiting_max)
}

/// That is 500 batches of four messages, and the replicas' pings. Heartbeats would add 800.
#[test]
fn between_machines_a_busy_leader_sends_a_batch_every_two_milliseconds_and_no_heartbeats() {
    let (messages, _) = load_steadily(Duration::from_micros(1500));
    assert!(messages < 2_400, "{messages}");
}

#[test]
fn where_commits_are_quick_no_entry_waits_two_milliseconds() {
    let (_, waiting_max) = load_steadily(Duration::from_micros(50));
    assert!(waiting_max < 17, "{waiting_max}");
}
