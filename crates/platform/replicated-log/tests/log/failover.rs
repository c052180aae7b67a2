//! Leaders are replaced quickly, and only when they must be. All times here are simulated.

use std::{cell::Cell, rc::Rc, time::Duration};

use bytes::Bytes;
use keelhaul_protocol::{Message, NodeId};
use keelhaul_replicated_log::Settings;
use keelhaul_sim_world::{Delivery, NetworkConditions};

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

/// Of the 300 ms that a client may wait, what the log may use.
const STALL_MS_MAX: u128 = 170;

fn assert_quick_failover(what: &str, fault: impl Fn(&mut Cluster, usize)) {
    let mut stalls = Vec::new();
    for seed in 0..40 {
        let mut cluster = Cluster::new([3, 5][seed as usize % 2], seed);
        cluster.world.set_network_conditions(NetworkConditions {
            jitter: Duration::from_micros(500),
            ..NetworkConditions::RELIABLE
        });
        cluster.load_for(100 + 2 * seed);
        let [leader] = cluster.ranks();
        fault(&mut cluster, leader);
        stalls.push(cluster.load_for(700));
        assert_eq!(cluster.elections(), 2, "seed {seed}");
    }
    stalls.sort_unstable();
    println!("{what}: commits stalled for {} ms at the median, {} ms at worst", stalls[20], stalls[39]);
    assert!(stalls[39] <= STALL_MS_MAX);
}

fn slow_down_disk(cluster: &mut Cluster, index: usize, sync_ms: u64) {
    let sync_time = Duration::from_millis(sync_ms);
    cluster.world.call(node(index), |host: &mut Host, _| host.sync_time = sync_time);
    cluster.world.set_slow(node(index), Some(sync_time));
}

#[test]
fn a_killed_leader_is_replaced() {
    assert_quick_failover("killed", |cluster, leader| cluster.world.kill(node(leader)));
}

#[test]
fn a_paused_leader_is_replaced() {
    assert_quick_failover("paused", |cluster, leader| cluster.world.set_paused(node(leader), true));
}

#[test]
fn a_leader_that_cannot_send_is_replaced() {
    assert_quick_failover("mute", |cluster, leader| {
        cluster.all().for_each(|other| cluster.world.cut(node(leader), node(other)));
    });
}

#[test]
fn a_leader_that_cannot_hear_is_replaced() {
    assert_quick_failover("deaf", |cluster, leader| {
        cluster.all().for_each(|other| cluster.world.cut(node(other), node(leader)));
    });
}

#[test]
fn a_leader_with_a_slow_disk_is_replaced() {
    assert_quick_failover("30 ms fsync", |cluster, leader| slow_down_disk(cluster, leader, 30));
    assert_quick_failover("300 ms fsync", |cluster, leader| slow_down_disk(cluster, leader, 300));
}

/// The delay grows so gently that nobody is ever silent for long. `is_slow` is asked about each sender.
fn creep(cluster: &mut Cluster, is_slow: impl Fn(NodeId) -> bool + Clone + 'static) {
    for delay in (10..=80).step_by(10).map(Duration::from_millis) {
        let is_slow = is_slow.clone();
        cluster.world.set_filter(
            move |from, _, _| if is_slow(from) { Delivery::Delay(delay) } else { Delivery::Pass },
        );
        cluster.load_for(100);
    }
}

#[test]
fn a_leader_that_is_slow_but_steady_is_replaced() {
    for size in [3, 5] {
        let mut cluster = Cluster::new(size, 0);
        let [leader] = cluster.ranks();
        creep(&mut cluster, move |from| from == node(leader));
        cluster.load_for(500);
        assert_ne!(cluster.ranks(), [leader]);
        cluster.load_for(5_000);
        assert_eq!(cluster.elections(), 2);
    }
}

/// No stall is as long as a timeout, so nobody ever finds the leader silent.
#[test]
fn the_lead_leaves_a_machine_that_often_stalls_and_passes_over_another() {
    // The follower's stalls begin together with the leader's, or some time before.
    for lead_in in [0, 60] {
        let mut cluster = Cluster::with_settings(5, 0, Settings::default());
        let noisy: [usize; 2] = cluster.ranks();
        for round in 0..200 {
            let stalled = node(noisy[if round < lead_in { 1 } else { round % 2 }]);
            cluster.world.set_paused(stalled, true);
            cluster.world.run_for(Duration::from_millis(19));
            cluster.world.set_paused(stalled, false);
            cluster.world.run_for(Duration::from_millis(11));
        }
        let [leader] = cluster.ranks();
        assert!(!noisy.contains(&leader));
        assert_eq!(cluster.elections(), 2, "after {lead_in} rounds of the follower alone");
    }
}

#[test]
fn a_leader_stays_when_a_follower_is_slow_or_every_link_is() {
    for everyone in [false, true] {
        let mut cluster = Cluster::new(3, 0);
        let [_, follower] = cluster.ranks();
        creep(&mut cluster, move |from| everyone || from == node(follower));
        cluster.load_for(5_000);
        assert_eq!(cluster.elections(), 1);
    }
}

/// Its successor would be just as slow. With the same delay and a light load, a leader is replaced.
#[test]
fn a_leader_stays_when_its_load_explains_its_slowness() {
    for (entry_bytes, elections) in [(30_000, 1), (30, 2)] {
        let mut cluster = Cluster::with_settings(3, 0, Settings::default());
        let [leader] = cluster.ranks();
        let delay = Delivery::Delay(Duration::from_millis(20));
        cluster.world.set_filter(move |from, _, _| if from == node(leader) { delay } else { Delivery::Pass });
        let payload = Bytes::from(vec![1; entry_bytes]);
        for _ in 0..300 {
            cluster.world.call(node(leader), |host: &mut Host, _| host.replica.propose(payload.clone()));
            cluster.world.run_for(Duration::from_millis(2));
        }
        assert_eq!(cluster.elections(), elections, "entries of {entry_bytes} bytes");
    }
}

#[test]
fn elections_grow_rare_when_whoever_leads_is_slow() {
    let mut cluster = Cluster::new(3, 0);
    let history = cluster.history.clone();
    creep(&mut cluster, move |from| history.borrow().leaders.values().last() == Some(&from));
    cluster.load_for(30_000);
    let before = cluster.elections();
    cluster.load_for(20_000);
    assert!(before > 2 && cluster.elections() <= before + 2, "{before} to {}", cluster.elections());
}

#[test]
fn a_leader_stays_when_every_disk_slows_down_alike() {
    let mut cluster = Cluster::new(5, 0);
    cluster.all().for_each(|index| slow_down_disk(&mut cluster, index, 15));
    for _ in 0..20 {
        cluster.propose();
        cluster.world.run_for(Duration::from_millis(100));
    }
    assert_eq!(cluster.elections(), 1);
}

#[test]
fn losing_the_leader_and_its_successor_costs_one_election() {
    let mut cluster = Cluster::new(5, 0);
    for index in cluster.ranks::<2>() {
        cluster.world.kill(node(index));
    }
    assert!(cluster.load_for(500) <= STALL_MS_MAX);
    assert_eq!(cluster.elections(), 2);
}

#[test]
fn followers_that_come_back_or_lose_track_of_time_disturb_nobody() {
    let mut cluster = Cluster::new(3, 0);
    let [leader, first, second] = cluster.ranks();
    cluster.isolate(&[first]);
    let mut stalls = vec![cluster.load_for(1000)];
    cluster.world.heal();
    cluster.world.cut(node(leader), node(first));
    stalls.push(cluster.load_for(1000));
    cluster.world.heal();
    cluster.world.set_paused(node(first), true);
    stalls.push(cluster.load_for(1000));
    cluster.world.set_paused(node(first), false);
    stalls.push(cluster.load_for(500));
    cluster.start(second);
    stalls.push(cluster.load_for(500));
    cluster.all().for_each(|index| cluster.world.jump_clock(node(index), Duration::from_secs(3600)));
    stalls.push(cluster.load_for(500));
    assert!(stalls.iter().all(|&stall| stall < 10), "{stalls:?}");
    assert_eq!(cluster.elections(), 1);
}

/// With sites far apart, each round trip is a large part of a failover.
#[test]
fn a_new_leader_commits_a_proposal_in_one_round_trip() {
    let mut cluster = Cluster::new(3, 0);
    let delay = Duration::from_millis(10);
    cluster.world.set_network_conditions(NetworkConditions { delay, ..NetworkConditions::RELIABLE });
    cluster.load_for(100);
    let [leader, next] = cluster.ranks();
    cluster.world.kill(node(leader));
    cluster.until("the next in turn is elected", |cluster| {
        cluster.host(next).unwrap().replica.leader() == Some(node(next))
    });
    let index = cluster.world.call(node(next), |host: &mut Host, _| host.replica.propose("first".into()));
    cluster.world.run_for(3 * delay);
    assert!(cluster.committed() >= index.flatten().unwrap());
}

/// A link that was idle carries only so much in a round trip, so the first entries must not wait for the last.
#[test]
fn a_large_batch_crosses_to_the_followers_in_small_pieces() {
    let mut cluster = Cluster::with_settings(3, 0, Settings::default());
    let [leader] = cluster.ranks();
    let largest = Rc::new(Cell::new(0));
    let seen = largest.clone();
    cluster.world.set_filter(move |_, _, message| {
        if let Message::Consensus(bytes) = message {
            seen.set(seen.get().max(bytes.len()));
        }
        Delivery::Pass
    });
    let propose =
        |host: &mut Host| (0..100).filter_map(|_| host.replica.propose(vec![1; 2_000].into())).last();
    let last = cluster.world.call(node(leader), |host: &mut Host, _| propose(host));
    cluster.world.run_for(Duration::from_millis(10));
    assert!(cluster.committed() >= last.flatten().unwrap());
    assert!(largest.get() < 20_000, "{} bytes", largest.get());
}

/// A flood of copies once stalled each leader in turn for as long as it takes to be replaced.
#[test]
fn a_follower_that_wakes_is_sent_what_it_missed_about_once() {
    let mut cluster = Cluster::with_settings(3, 0, Settings::default());
    let [leader, sleeper] = cluster.ranks();
    // The link loses some of what is sent to the sleeper, as a full queue does.
    cluster.world.cut(node(leader), node(sleeper));
    cluster.load_for(20);
    cluster.world.heal();
    cluster.world.set_paused(node(sleeper), true);
    let before = cluster.committed();
    cluster.load_for(2_000);
    let missed_bytes: usize =
        cluster.history.borrow().entries.range(before..).map(|(_, entry)| entry.len()).sum();

    let sent_bytes = Rc::new(Cell::new(0));
    let counter = sent_bytes.clone();
    cluster.world.set_filter(move |_, to, message| {
        if let Message::Consensus(bytes) = message
            && to == node(sleeper)
        {
            counter.set(counter.get() + bytes.len());
        }
        Delivery::Pass
    });
    cluster.world.set_paused(node(sleeper), false);
    cluster.settle();
    assert!(sent_bytes.get() < missed_bytes * 3 / 2, "{} bytes for {missed_bytes}", sent_bytes.get());
    assert_eq!(cluster.elections(), 1);
}

#[test]
fn timeouts_grow_until_a_starved_cluster_commits_and_shrink_again_afterwards() {
    let mut cluster = Cluster::new(5, 0);
    let conditions = NetworkConditions {
        delay: Duration::from_millis(150),
        jitter: Duration::from_millis(150),
        ..NetworkConditions::RELIABLE
    };
    cluster.world.set_network_conditions(conditions);
    cluster.all().for_each(|index| cluster.world.set_slow(node(index), Some(Duration::from_millis(30))));
    cluster.load_for(15_000);
    let before = cluster.committed();
    cluster.load_for(15_000);
    assert!(cluster.committed().0 > before.0 + 500, "{before:?} to {:?}", cluster.committed());

    cluster.world.set_network_conditions(NetworkConditions::RELIABLE);
    cluster.all().for_each(|index| cluster.world.set_slow(node(index), None));
    let usual = Duration::from_millis(Settings::default().election_ms).as_secs_f64();
    cluster.until("timeouts shrank", |cluster| {
        cluster.world.report(node(0)).unwrap().fractional_metric("election_timeout_seconds") == usual
    });
}

/// Some of these stalls end between the pre-vote and the vote. The leader's next entries then outdo the candidate's log.
#[test]
fn a_leader_that_wakes_in_the_middle_of_an_election_leaves_no_long_gap() {
    let gaps = (28..64).map(|quarters| {
        let mut cluster = Cluster::new(5, 0);
        cluster.load_for(300);
        let [leader] = cluster.ranks();
        cluster.world.set_paused(node(leader), true);
        cluster.world.run_for(Duration::from_millis(4));
        for follower in cluster.all().filter(|&index| index != leader) {
            cluster.world.call(node(follower), |host: &mut Host, io| host.replica.await_leader(io));
        }
        cluster.world.run_for(Duration::from_micros(250 * quarters) - Duration::from_millis(4));
        cluster.world.set_paused(node(leader), false);
        cluster.load_for(200)
    });
    let gaps: Vec<_> = gaps.collect();
    assert!(gaps.iter().all(|&gap| gap <= 20), "{gaps:?}");
}

/// Between distant sites the patience is as long as the timeout. Each word that work waits used to begin half of it anew.
#[test]
fn word_that_work_waits_never_puts_an_election_off() {
    let [unprompted, prompted] = [false, true].map(|is_prompted| {
        let mut cluster = Cluster::new(5, 0);
        let far = NetworkConditions { delay: Duration::from_millis(10), ..NetworkConditions::RELIABLE };
        cluster.world.set_network_conditions(far);
        cluster.load_for(10_000);
        let [leader] = cluster.ranks();
        cluster.world.kill(node(leader));
        cluster.load_for(64);
        for follower in cluster.all().filter(|_| is_prompted) {
            cluster.world.call(node(follower), |host: &mut Host, io| host.replica.await_leader(io));
        }
        cluster.load_for(300)
    });
    assert!(prompted <= unprompted, "{prompted} ms against {unprompted}");
}

/// At the highest rates the leader's machine is saturated, and each election made the wait longer.
#[test]
fn a_short_stall_unseats_a_leader_unless_it_is_busy() {
    let elections = [100, 50_000].map(|bytes| {
        let mut cluster = Cluster::with_settings(3, 0, Settings::default());
        let [leader] = cluster.ranks();
        for _ in 0..100 {
            cluster
                .world
                .call(node(leader), |host: &mut Host, _| host.replica.propose(vec![1; bytes].into()));
            cluster.world.run_for(Duration::from_millis(2));
        }
        cluster.world.set_paused(node(leader), true);
        for follower in cluster.all().filter(|&index| index != leader) {
            cluster.world.call(node(follower), |host: &mut Host, io| host.replica.await_leader(io));
        }
        cluster.world.run_for(Duration::from_millis(30));
        cluster.world.set_paused(node(leader), false);
        cluster.settle();
        cluster.elections()
    });
    assert_eq!(elections, [2, 1]);
}
