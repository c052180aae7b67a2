//! Replicas come back with disks that are sound, old or empty, and no committed entry is lost.

use std::time::Duration;

use keelhaul_protocol::{Message, log::LogIndex};
use keelhaul_sim_world::Delivery;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

#[test]
fn a_fresh_cluster_of_any_size_commits_and_resumes() {
    for size in 1..=5 {
        let mut cluster = Cluster::new(size, 0);
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
    }
}

/// The hard case: all who still hold an entry are slow, and a majority without it could otherwise form.
#[test]
fn an_entry_on_a_bare_majority_survives_one_of_them_forgetting_it() {
    for (size, wipe) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut cluster = Cluster::new(size, 0);
        let majority = &cluster.ranks::<3>()[..=size / 2];
        let (&forgetful, slow) = majority.split_last().unwrap();
        let old_disk = cluster.disks[forgetful].snapshot();
        cluster.isolate(majority);
        cluster.load_for(50);

        slow.iter().for_each(|&index| cluster.world.set_paused(node(index), true));
        cluster.world.run_for(Duration::from_millis(5));
        if wipe {
            cluster.disks[forgetful].wipe()
        } else {
            cluster.disks[forgetful].restore(&old_disk)
        }
        cluster.start(forgetful);
        cluster.world.heal();
        assert!(cluster.load_for(2000) >= 2000, "the forgetful replica helped to commit");
        assert!(!cluster.is_ready(forgetful));

        slow.iter().for_each(|&index| cluster.world.set_paused(node(index), false));
        cluster.settle();
    }
}

#[test]
fn a_deposed_leader_cannot_vouch_for_a_replica_that_forgot_deposing_it() {
    let mut cluster = Cluster::new(3, 0);
    let [deposed, successor, forgetful] = cluster.ranks();
    let old_disk = cluster.disks[forgetful].snapshot();
    cluster.world.set_paused(node(deposed), true);
    cluster.isolate(&[deposed]);
    cluster.load_for(300);
    assert_eq!(cluster.ranks(), [successor]);

    cluster.world.heal();
    cluster.isolate(&[successor]);
    cluster.disks[forgetful].restore(&old_disk);
    cluster.start(forgetful);
    cluster.world.run_for(Duration::from_millis(5));
    cluster.world.set_paused(node(deposed), false);
    assert!(cluster.load_for(1000) >= 1000);
    cluster.world.heal();
    cluster.settle();
}

/// A majority of running peers, none of which has an entry, does not prove that it will not be committed.
#[test]
fn an_acknowledgement_that_outlives_its_disk_loses_nothing() {
    let mut cluster = Cluster::new(5, 0);
    let [leader, late, forgetful] = cluster.ranks();
    cluster.world.run_for(Duration::from_millis(30));
    cluster.world.set_filter(move |from, to, _| match to {
        _ if from != node(leader) || to == node(forgetful) => Delivery::Pass,
        _ if to == node(late) => Delivery::Delay(Duration::from_millis(40)),
        _ => Delivery::Drop,
    });
    let before = cluster.committed();
    cluster.propose();
    cluster.world.run_for(Duration::from_millis(3));

    cluster.world.cut(node(leader), node(forgetful));
    cluster.disks[forgetful].wipe();
    cluster.start(forgetful);
    cluster.until("the old acknowledgement counted", |cluster| cluster.committed() > before);
    cluster.isolate(&[leader, late]);
    assert!(cluster.load_for(1000) >= 1000);
    cluster.world.set_filter(|_, _, _| Delivery::Pass);
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn a_follower_whose_fsync_fails_has_acknowledged_nothing() {
    let mut cluster = Cluster::new(3, 0);
    let [leader, failing] = cluster.ranks();
    cluster.isolate(&[leader, failing]);
    cluster.world.run_for(Duration::from_millis(10));
    let before = cluster.committed();
    cluster.disks[failing].fail_syncs(true);
    cluster.load_for(50);
    assert!(!cluster.world.is_up(node(failing)));
    assert_eq!(cluster.committed(), before);
}

#[test]
fn power_lost_everywhere_in_mid_write_loses_nothing_even_with_a_minority_of_old_disks() {
    for seed in 0..60 {
        let size = [3, 5][seed as usize % 2];
        let mut cluster = Cluster::new(size, seed);
        let old_disks: Vec<_> = cluster.disks.iter().map(|disk| disk.snapshot()).collect();
        let majority = cluster.ranks::<3>();
        cluster.isolate(&majority[..=size / 2]);
        cluster.load_for(30);
        // Each node now dies between a write and its fsync.
        cluster.disks[majority[1]].fail_syncs(true);
        cluster.load_for(seed % 5);
        cluster.disks.iter().for_each(|disk| disk.fail_syncs(true));
        cluster.load_for(4);
        cluster.all().for_each(|index| cluster.cut_power(index));

        for offset in 0..size / 2 {
            let index = majority[(seed as usize / 2 + offset) % (size / 2 + 1)];
            match seed % 3 {
                0 => cluster.disks[index].wipe(),
                1 => cluster.disks[index].restore(&old_disks[index]),
                _ => {}
            }
        }
        cluster.world.heal();
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
    }
}

#[test]
fn a_replica_rejoins_a_running_majority_while_another_stays_dead() {
    let mut cluster = Cluster::new(5, 0);
    let [leader, wiped] = cluster.ranks();
    cluster.world.kill(node(leader));
    cluster.disks[wiped].wipe();
    cluster.start(wiped);
    cluster.settle();
}

#[test]
fn a_restarted_majority_waits_for_a_dead_replica_until_that_is_replaced() {
    let mut cluster = Cluster::new(3, 0);
    cluster.all().for_each(|index| cluster.cut_power(index));
    cluster.start(0);
    cluster.start(1);
    assert!(cluster.load_for(1000) >= 1000);
    cluster.disks[2].wipe();
    cluster.start(2);
    cluster.settle();
}

#[test]
fn replicas_behind_the_pruned_point_skip_to_it_and_disks_stay_small() {
    let mut cluster = Cluster::new(5, 0);
    let [_, cut_off, wiped] = cluster.ranks();
    cluster.isolate(&[cut_off]);
    cluster.world.kill(node(wiped));
    cluster.load_for(2000);
    let through = LogIndex(cluster.committed().0 - 20);
    cluster.all().for_each(|index| cluster.prune(index, through));
    cluster.disks[wiped].wipe();
    cluster.start(wiped);
    cluster.world.heal();
    cluster.settle();
    for index in cluster.all() {
        assert_eq!(cluster.metric(index, "log_pruned_index"), through.0);
        assert!(cluster.disks[index].used_bytes() < 16384);
    }
}

#[test]
fn opening_a_long_log_reads_only_its_end() {
    let mut cluster = Cluster::new(3, 0);
    cluster.load_for(5000);
    let before = cluster.disks[0].bytes_read();
    cluster.start(0);
    assert!(cluster.disks[0].used_bytes() > 400_000);
    assert!(cluster.disks[0].bytes_read() - before < 10_000);
}

#[test]
fn a_leader_without_a_majority_takes_only_so_much() {
    let mut cluster = Cluster::new(3, 0);
    let [leader] = cluster.ranks();
    cluster.isolate(&[leader]);
    let before = cluster.disks[leader].used_bytes();
    (0..10_000).for_each(|_| cluster.propose());
    cluster.world.run_for(Duration::from_millis(10));
    assert!((10_000..25_000).contains(&(cluster.disks[leader].used_bytes() - before)));
}

/// With one follower away, the leader's own copy completes every quorum.
#[test]
fn a_leader_counts_its_own_copy_only_once_it_is_synced() {
    for load_ms in (0..30).step_by(2) {
        let mut cluster = Cluster::new(3, 0);
        let [leader, away] = cluster.ranks();
        cluster.isolate(&[away]);
        cluster.load_for(load_ms);
        cluster.world.run_for(Duration::from_millis(20));
        let before = cluster.committed();
        cluster.disks[leader].fail_syncs(true);
        cluster.propose();
        cluster.world.run_for(Duration::from_millis(20));
        assert_eq!(cluster.committed(), before);
    }
}

#[test]
fn a_replica_stops_waiting_for_uncommitted_entries_that_were_lost_with_a_disk() {
    let mut cluster = Cluster::new(3, 0);
    let [leader, _, restarted] = cluster.ranks();
    // The entry is too large to get through, so the restarted replica hears of it and cannot copy it.
    cluster.world.set_filter(|_, _, message| match message {
        Message::Consensus(bytes) if bytes.len() > 5_000 => Delivery::Drop,
        _ => Delivery::Pass,
    });
    cluster.world.call(node(leader), |host: &mut Host, _| host.replica.propose(vec![1; 5_000].into()));
    cluster.world.run_for(Duration::from_millis(5));
    cluster.start(restarted);
    cluster.world.run_for(Duration::from_millis(50));
    assert!(!cluster.is_ready(restarted));
    cluster.disks[leader].wipe();
    cluster.start(leader);
    cluster.settle();
}
