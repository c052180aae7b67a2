//! Disks of two histories meet, and neither is spoilt.

use std::time::Duration;

use keelhaul_disk::{Disk, OverlayDisk};
use keelhaul_protocol::log::{LogIndex, OutageKind};
use keelhaul_replicated_log::StoppedLog;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

/// A stopped cluster whose first disk is of a history that was made after all disks had been put back.
fn with_one_forked_disk(forked_ms: u64, forked_starts: usize) -> Cluster {
    fork(forked_ms, forked_starts, false)
}

fn fork(forked_ms: u64, forked_starts: usize, is_pruned: bool) -> Cluster {
    let mut cluster = Cluster::new(3, 0);
    let stop = |cluster: &mut Cluster| cluster.all().for_each(|index| cluster.cut_power(index));
    let run = |cluster: &mut Cluster, duration_ms| {
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
        cluster.load_for(duration_ms);
        stop(cluster);
    };
    stop(&mut cluster);
    let old_disks: Vec<_> = cluster.disks.iter().map(|disk| disk.snapshot()).collect();
    (0..forked_starts).for_each(|_| run(&mut cluster, forked_ms));
    if is_pruned {
        cluster.start(0);
        cluster.prune(0, LogIndex(cluster.committed().0 - 10));
        cluster.world.kill(node(0));
    }
    let forked = cluster.disks[0].snapshot();
    cluster.history.take();
    cluster.disks.iter().zip(&old_disks).for_each(|(disk, old)| disk.restore(old));
    run(&mut cluster, 100);
    cluster.disks[0].restore(&forked);
    cluster
}

/// Its host would otherwise object to reading back what its disk held all along.
fn start_forked(cluster: &mut Cluster) {
    cluster.start(0);
    cluster.world.call(node(0), |host: &mut Host, _| host.checked = LogIndex(u64::MAX / 2));
}

fn is_estranged(cluster: &Cluster, index: usize) -> bool {
    let outage = cluster.host(index).unwrap().replica.outage();
    outage.is_some_and(|outage| matches!(outage.kind, OutageKind::Estranged { .. }))
}

/// The fork is longer in the same term, shorter in the same term, or shorter in a later one.
#[test]
fn a_cold_start_with_a_disk_of_another_history_changes_no_log_and_waits_until_that_is_emptied() {
    for (forked_ms, forked_starts) in [(300, 1), (10, 1), (10, 2)] {
        let mut cluster = with_one_forked_disk(forked_ms, forked_starts);
        let ends = |cluster: &Cluster| -> Vec<_> {
            cluster
                .disks
                .iter()
                .map(|disk| StoppedLog::open(Box::new(OverlayDisk::new(disk.share()))).unwrap().last())
                .collect()
        };
        let before = ends(&cluster);
        start_forked(&mut cluster);
        (1..3).for_each(|index| cluster.start(index));
        cluster.world.run_for(Duration::from_secs(2));
        assert_eq!(ends(&cluster), before);
        assert!(cluster.all().all(|index| is_estranged(&cluster, index)));

        cluster.world.kill(node(0));
        cluster.disks[0].wipe();
        cluster.start(0);
        cluster.settle();
    }
}

/// If that history has had more starts, its disk knows of newer lives than those that are at work.
#[test]
fn a_disk_of_another_history_does_not_join_a_working_majority_or_unseat_it() {
    [1, 5].into_iter().for_each(|starts| start_forked_beside_a_majority(with_one_forked_disk(10, starts)));
}

#[test]
fn a_disk_of_another_history_that_has_pruned_all_that_could_be_compared_does_not_join_a_majority() {
    [1, 5].into_iter().for_each(|starts| start_forked_beside_a_majority(fork(3000, starts, true)));
}

fn start_forked_beside_a_majority(mut cluster: Cluster) {
    let forked = cluster.disks[0].snapshot();
    cluster.disks[0].wipe();
    cluster.all().for_each(|index| cluster.start(index));
    cluster.settle();
    cluster.world.kill(node(0));
    cluster.settle();
    cluster.disks[0].restore(&forked);
    start_forked(&mut cluster);
    assert!(cluster.load_for(1000) < 100);
    assert!(is_estranged(&cluster, 0));
}

#[test]
fn no_log_gives_way_in_a_cold_start_to_one_that_is_pruned_beyond_all_witnesses() {
    for restarted in [0..2, 0..3] {
        let mut cluster = fork(3000, 5, true);
        let forked = cluster.disks[0].snapshot();
        cluster.disks[0].wipe();
        cluster.all().for_each(|index| cluster.start(index));
        cluster.settle();
        let witnessed = cluster.committed();
        restarted.clone().for_each(|index| cluster.world.kill(node(index)));
        cluster.disks[0].restore(&forked);
        start_forked(&mut cluster);
        restarted.skip(1).for_each(|index| cluster.start(index));
        for index in cluster.all() {
            cluster.world.call(node(index), |host: &mut Host, _| {
                host.replica.object_to_cold_start(None);
                host.replica.note_witnessed(witnessed);
            });
        }
        cluster.world.run_for(Duration::from_secs(20));
        assert!(is_estranged(&cluster, 0));
        assert_eq!([1, 2].map(|index| cluster.metric(index, "log_pruned_index")), [0, 0]);
    }
}
