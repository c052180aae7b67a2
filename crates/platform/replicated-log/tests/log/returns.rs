//! A replica that returns soon has its place again.

use std::{cell::Cell, rc::Rc, time::Duration};

use keelhaul_protocol::Message;
use keelhaul_replicated_log::Settings;
use keelhaul_sim_world::Delivery;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

/// Restarts the preferred replica, and says for how many seconds it then waits for the lead.
fn seconds_without_the_lead(cluster: &mut Cluster) -> u64 {
    cluster.world.kill(node(0));
    cluster.until("another leads", |cluster| cluster.ranks() != [0]);
    cluster.start(0);
    let began = cluster.world.now();
    while cluster.ranks() != [0] && cluster.world.now() < began + Duration::from_secs(60) {
        cluster.world.run_for(Duration::from_millis(10));
    }
    (cluster.world.now() - began).as_secs_f64().round() as u64
}

#[test]
fn the_first_site_waits_longer_for_the_lead_only_while_it_cannot_keep_it() {
    let mut cluster = Cluster::new(3, 0);
    cluster.spread_over_sites();
    let waits = [25, 15, 15, 1, 1, 15].map(|seconds_led| {
        cluster.world.run_for(Duration::from_secs(seconds_led));
        seconds_without_the_lead(&mut cluster)
    });
    assert_eq!(waits, [5, 5, 5, 10, 20, 5]);
}

#[test]
fn the_first_site_waits_ever_longer_though_two_others_take_turns_at_replacing_it() {
    let mut cluster = Cluster::new(3, 0);
    cluster.spread_over_sites();
    cluster.world.run_for(Duration::from_secs(25));
    let waits = [1, 2, 1, 2, 1, 2].map(|loser| {
        cluster.world.run_for(Duration::from_secs(1));
        // A shorter log loses the election.
        cluster
            .world
            .set_filter(move |_, to, _| if to == node(loser) { Delivery::Drop } else { Delivery::Pass });
        cluster.load_for(6);
        cluster.world.set_filter(|_, _, _| Delivery::Pass);
        seconds_without_the_lead(&mut cluster)
    });
    assert_eq!(waits, [5, 5, 10, 10, 20, 20]);
}

/// Puts the preferred site this far from the two others, which are neighbours.
fn set_round_trip_of_the_first_site(cluster: &mut Cluster, round_trip_ms: u64) {
    for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
        cluster.world.set_distance(node(from), node(to), Duration::from_micros(500 * round_trip_ms));
    }
}

#[test]
fn the_first_site_keeps_the_lead_if_a_trip_to_a_quicker_one_would_cost_more_than_it_saves() {
    let mut cluster = Cluster::new(3, 0);
    cluster.spread_over_sites();
    set_round_trip_of_the_first_site(&mut cluster, 6);
    cluster.world.run_for(Duration::from_secs(25));
    let before = cluster.elections();
    cluster.world.run_for(Duration::from_secs(150));
    assert_eq!((cluster.ranks(), cluster.elections()), ([0], before));
}

/// Stalls the preferred replica for two thirds of the time, but never for as long as a timeout.
fn stall_the_first_site(cluster: &mut Cluster, seconds: u64, only_as_leader: bool) {
    for _ in 0..seconds * 1000 / 45 {
        let stalls = !only_as_leader || cluster.ranks() == [0];
        cluster.world.set_paused(node(0), stalls);
        cluster.world.run_for(Duration::from_millis(30));
        cluster.world.set_paused(node(0), false);
        cluster.world.run_for(Duration::from_millis(15));
    }
}

#[test]
fn the_first_site_is_not_handed_a_lead_that_it_would_give_up_as_the_slower() {
    for only_as_leader in [false, true] {
        let mut cluster = Cluster::new(3, 0);
        cluster.spread_over_sites();
        cluster.world.run_for(Duration::from_secs(25));
        let before = cluster.elections();
        stall_the_first_site(&mut cluster, if only_as_leader { 150 } else { 400 }, only_as_leader);
        assert_eq!(cluster.elections(), before + 1, "only as leader: {only_as_leader}");
        cluster.world.run_for(Duration::from_secs(180));
        assert_eq!(cluster.ranks(), [0]);
    }
}

#[test]
fn a_replica_behind_a_slow_link_is_sent_little_more_than_it_lacks() {
    const ENTRY_BYTES: usize = 60_000;
    const ENTRIES: usize = 200;
    for (size, megabits) in [(3, 50), (5, 50), (3, 2)] {
        let mut cluster = Cluster::with_settings(size, 0, Settings::default());
        let [leader, laggard] = cluster.ranks();
        cluster.world.kill(node(laggard));
        for _ in 0..ENTRIES {
            cluster
                .world
                .call(node(leader), |host: &mut Host, _| host.replica.propose(vec![7; ENTRY_BYTES].into()));
            cluster.world.run_for(Duration::from_millis(5));
        }
        let (queued, sent) = (Rc::new(Cell::new(Duration::ZERO)), Rc::new(Cell::new(0)));
        let link = (queued.clone(), sent.clone());
        cluster.world.set_filter(move |_, to, message| match message {
            Message::Consensus(bytes) if to == node(laggard) => {
                link.0.update(|queued| queued + Duration::from_micros(8 * bytes.len() as u64 / megabits));
                link.1.update(|sent| sent + bytes.len());
                Delivery::Delay(link.0.get())
            }
            _ => Delivery::Pass,
        });
        cluster.start(laggard);
        while !cluster.is_ready(laggard) {
            cluster.world.run_for(Duration::from_millis(1));
            queued.update(|queued| queued.saturating_sub(Duration::from_millis(1)));
            assert!(sent.get() < ENTRIES * ENTRY_BYTES * 3 / 2, "{size} replicas at {megabits} Mbit/s");
        }
    }
}
