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
