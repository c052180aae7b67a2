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
    cluster_of(3, 0)
}

fn cluster_of(size: usize, seed: u64) -> Cluster {
    Cluster::with_settings(size, seed, Settings { scrub_ms: 3_600_000, ..Settings::default() })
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

/// Neighbours on one disk make these followers stall at once, with no warning.
fn stall_now_and_then(cluster: &mut Cluster, stalling: &[usize]) {
    for stall_ms in [70, 100, 250, 600, 1_000].into_iter().cycle().take(20) {
        let lag = |cluster: &Cluster, index| cluster.host(index).unwrap().lag;
        let before = Vec::from_iter(stalling.iter().map(|&index| (index, lag(cluster, index))));
        for &index in stalling {
            cluster
                .world
                .call(node(index), |host: &mut Host, _| host.sync_time = Duration::from_millis(stall_ms));
        }
        cluster.propose();
        while before.iter().any(|&(index, before)| lag(cluster, index) == before) {
            cluster.world.run_for(Duration::from_micros(10));
        }
        for &index in stalling {
            cluster.world.call(node(index), |host: &mut Host, _| host.sync_time = Duration::ZERO);
            cluster.world.set_paused(node(index), true);
        }
        cluster.load_for(stall_ms);
        // A gateway has long told them that work waits, and that is the last thing that they read.
        stalling.iter().for_each(|&index| cluster.world.set_paused(node(index), false));
        cluster.world.run_for(Duration::from_micros(50));
        for &index in stalling {
            cluster.world.call(node(index), |host: &mut Host, io| host.replica.await_leader(io));
        }
        cluster.world.run_for(Duration::from_millis(30));
        assert!(cluster.load_for(500) < 10);
    }
}

#[test]
fn no_election_comes_of_followers_that_stall_in_a_sync_now_and_then() {
    let mut cluster = cluster();
    let [_, one, other] = cluster.ranks();
    stall_now_and_then(&mut cluster, &[one, other]);
    assert_eq!(cluster.elections(), 1);
}

#[test]
fn no_election_comes_of_three_of_four_followers_that_stall_in_a_sync() {
    for awake in 0..4 {
        let mut cluster = cluster_of(5, awake);
        let mut stalling = cluster.ranks::<5>()[1..].to_vec();
        stalling.remove(awake as usize);
        stall_now_and_then(&mut cluster, &stalling);
        assert_eq!(cluster.elections(), 1);
    }
}

/// Runs under load until something holds, or for so long. A replica is held up only by the syncs that it makes.
fn load_with_syncs(
    cluster: &mut Cluster,
    time_max: Duration,
    is_done: impl Fn(&Cluster) -> bool,
) -> Duration {
    let lag = |cluster: &Cluster, index| cluster.host(index).unwrap().lag;
    let began = cluster.world.now();
    let mut pauses = Vec::from_iter(cluster.all().map(|index| (lag(cluster, index), began)));
    for step in 0.. {
        let now = cluster.world.now();
        if is_done(cluster) || now >= began + time_max {
            break;
        }
        if step % 50 == 0 {
            cluster.propose();
        }
        for (index, (known_lag, until)) in pauses.iter_mut().enumerate() {
            let synced_for = lag(cluster, index) - std::mem::replace(known_lag, lag(cluster, index));
            *until = now.max(*until) + synced_for;
            cluster.world.set_paused(node(index), now < *until);
        }
        cluster.world.run_for(Duration::from_millis(1));
    }
    cluster.world.now() - began
}

#[test]
fn a_leader_that_cannot_hear_is_replaced_though_all_syncs_are_slow() {
    for seed in 0..40 {
        let mut cluster = cluster_of([3, 5][seed as usize % 2], seed);
        let sync_time = Duration::from_millis(150 + 50 * (seed % 5));
        for index in cluster.all() {
            cluster.world.call(node(index), |host: &mut Host, _| host.sync_time = sync_time);
        }
        load_with_syncs(&mut cluster, Duration::from_millis(5_000 + 17 * seed), |_| false);
        let ([deaf], elections) = (cluster.ranks(), cluster.elections());
        cluster.all().for_each(|other| cluster.world.cut(node(other), node(deaf)));
        // The others are still syncing when it resigns, and so hear it ask before they stand.
        cluster.all().for_each(|index| cluster.world.set_paused(node(index), index != deaf));
        cluster.world.run_for(Duration::from_millis(1_300));
        let wait = load_with_syncs(&mut cluster, Duration::from_secs(20), |it| it.elections() > elections);
        assert!(wait < 6 * sync_time, "seed {seed}: {wait:?}");
    }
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
