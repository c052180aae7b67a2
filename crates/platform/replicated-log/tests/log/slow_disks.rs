//! Replicas whose syncs are slow. All times here are simulated.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_replicated_log::Settings;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

const SYNC: Duration = Duration::from_millis(100);
const ENTRY_BYTES: usize = 30_000;

fn cluster() -> Cluster {
    Cluster::with_settings(3, 0, Settings { scrub_ms: 3_600_000, ..Settings::default() })
}

/// Each of its turns takes a sync, and what it says leaves at the end of that.
fn set_sync_time(cluster: &mut Cluster, index: usize, sync_time: Duration) {
    cluster.world.call(node(index), |host: &mut Host, _| host.sync_time = sync_time);
    cluster.world.set_slow(node(index), Some(sync_time).filter(|it| !it.is_zero()));
    cluster.all().for_each(|peer| cluster.world.set_distance(node(index), node(peer), sync_time));
}

/// Proposes an entry in each millisecond, and says how many the leader had no room for.
fn load(cluster: &mut Cluster, leader: usize, count: usize) -> usize {
    let payload = Bytes::from(vec![7; ENTRY_BYTES]);
    let is_refused = |_: &usize| {
        cluster.world.run_for(Duration::from_millis(1));
        cluster
            .world
            .call(node(leader), |host: &mut Host, _| host.replica.propose(payload.clone()))
            .unwrap()
            .is_none()
    };
    (0..count).filter(is_refused).count()
}

/// The followers slow down gradually, so that no election comes into it.
fn slow_down(cluster: &mut Cluster, followers: [usize; 2]) {
    for sync_time in [SYNC / 4, SYNC / 2, SYNC] {
        followers.into_iter().for_each(|index| set_sync_time(cluster, index, sync_time));
        cluster.load_for(500);
    }
}

#[test]
fn slow_followers_store_with_each_sync_all_that_was_proposed_during_the_last() {
    let mut cluster = cluster();
    let [leader, one, other] = cluster.ranks();
    slow_down(&mut cluster, [one, other]);
    let mut refused = load(&mut cluster, leader, 500);
    let counts = |cluster: &Cluster| (cluster.metric(one, "log_durable_index"), cluster.disks[one].syncs());
    let before = counts(&cluster);
    refused += load(&mut cluster, leader, 1_000);
    let (entries, syncs) = (counts(&cluster).0 - before.0, counts(&cluster).1 - before.1);
    let bytes_a_sync = entries as usize * ENTRY_BYTES / syncs as usize;
    assert!(bytes_a_sync > 2_500_000, "{bytes_a_sync}");
    assert_eq!(refused, 0);
}

#[test]
fn a_slow_replica_that_recovers_copies_megabytes_with_each_sync() {
    let mut cluster = cluster();
    let [leader, slow] = cluster.ranks();
    cluster.world.kill(node(slow));
    assert_eq!(load(&mut cluster, leader, 800), 0);
    cluster.start(slow);
    cluster.world.call(node(slow), |host: &mut Host, _| host.sync_time = SYNC);
    let (before, goal) = (cluster.disks[slow].syncs(), cluster.committed().0);
    cluster.until("it has copied the log", |cluster| cluster.metric(slow, "log_durable_index") >= goal);
    let bytes_a_sync = 800 * ENTRY_BYTES / (cluster.disks[slow].syncs() - before) as usize;
    assert!(bytes_a_sync > 1_500_000, "{bytes_a_sync}");
}

/// Neighbours on one disk make both followers stall at once, with no warning.
#[test]
fn no_election_comes_of_followers_that_stall_in_a_sync_now_and_then() {
    let mut cluster = cluster();
    let [_, one, other] = cluster.ranks();
    for stall_ms in [70, 100, 250, 600, 1_000].into_iter().cycle().take(20) {
        let lag = |cluster: &Cluster, index| cluster.host(index).unwrap().lag;
        let before = [one, other].map(|index| (index, lag(&cluster, index)));
        for index in [one, other] {
            cluster
                .world
                .call(node(index), |host: &mut Host, _| host.sync_time = Duration::from_millis(stall_ms));
        }
        cluster.propose();
        while before.iter().any(|&(index, before)| lag(&cluster, index) == before) {
            cluster.world.run_for(Duration::from_micros(10));
        }
        for index in [one, other] {
            cluster.world.call(node(index), |host: &mut Host, _| host.sync_time = Duration::ZERO);
            cluster.world.set_paused(node(index), true);
        }
        cluster.load_for(stall_ms);
        // A gateway has long told them that work waits, and that is the last thing that they read.
        [one, other].into_iter().for_each(|index| cluster.world.set_paused(node(index), false));
        cluster.world.run_for(Duration::from_micros(50));
        for index in [one, other] {
            cluster.world.call(node(index), |host: &mut Host, io| host.replica.await_leader(io));
        }
        cluster.world.run_for(Duration::from_millis(30));
        assert!(cluster.load_for(500) < 10);
    }
    assert_eq!(cluster.elections(), 1);
}

/// Whoever led would need one of them.
#[test]
fn a_leader_is_not_outranked_for_its_followers_slow_disks() {
    let mut cluster = cluster();
    let [_, one, other] = cluster.ranks();
    for sync_time in [SYNC / 3, SYNC, Duration::ZERO] {
        [one, other].into_iter().for_each(|index| set_sync_time(&mut cluster, index, sync_time));
        cluster.load_for(10_000);
    }
    assert_eq!(cluster.elections(), 1);
}

#[test]
fn a_leader_that_hears_no_quorum_says_so_at_once_and_resigns_once_no_sync_can_explain_it() {
    let mut cluster = cluster();
    let [leader] = cluster.ranks();
    cluster.isolate(&[leader]);
    cluster.load_for(70);
    assert!(cluster.host(leader).unwrap().replica.is_unheard());
    cluster.load_for(1_200);
    assert_eq!(cluster.host(leader).unwrap().replica.leader(), None);
}
