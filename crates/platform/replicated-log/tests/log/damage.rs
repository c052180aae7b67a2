//! Damage on a disk is found, never served, and repaired from peers.

use std::time::Duration;

use keelhaul_disk::Disk;
use keelhaul_protocol::log::LogIndex;
use keelhaul_replicated_log::{Settings, StoppedLog};
use rand::Rng;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

fn segments(cluster: &Cluster, index: usize) -> Vec<String> {
    cluster.disks[index].list().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect()
}

#[test]
fn scrubbing_finds_and_repairs_any_flipped_bit_in_an_entry() {
    let mut cluster = Cluster::new(3, 0);
    cluster.load_for(100);
    for round in 0..150 {
        let (mut disk, names) = (cluster.disks[round % 3].clone(), segments(&cluster, round % 3));
        let name = &names[round / 3 % names.len()];
        let sound = disk.read(name, 0, usize::MAX).unwrap();
        disk.flip_bit_in(name, cluster.world.rng().random_range(0..disk.filled_bytes(name) * 8));
        cluster.until("it was repaired", |_| disk.clone().read(name, 0, usize::MAX).unwrap() == sound);
    }
    assert_eq!(cluster.elections(), 1);
}

/// If a bad checksum were taken for the end of the log, every replica would drop committed entries.
#[test]
fn damage_in_the_last_file_of_every_replica_at_once_loses_nothing() {
    for seed in 0..40 {
        let mut cluster = Cluster::new(3, seed);
        while cluster.disks[0].filled_bytes(segments(&cluster, 0).last().unwrap()) < 3000 {
            cluster.load_for(2);
        }
        cluster.all().for_each(|index| cluster.cut_power(index));
        for index in cluster.all() {
            let bit = (index as u64 * 800 + cluster.world.rng().random_range(0..400)) * 8;
            cluster.disks[index].flip_bit_in(segments(&cluster, index).last().unwrap(), bit);
            cluster.start(index);
        }
        cluster.settle();
    }
}

#[test]
fn a_stretch_of_lost_headers_is_refilled() {
    let mut cluster = Cluster::new(3, 0);
    cluster.load_for(200);
    let name = &segments(&cluster, 0)[1];
    cluster.disks[0].write(name, 1000, &[0; 1000]).unwrap();
    cluster.start(0);
    cluster.settle();
    assert!(cluster.metric(0, "log_repairs_total") > 0);
}

#[test]
fn a_header_lost_among_pruned_entries_does_not_hide_those_after_it() {
    let mut cluster = Cluster::new(3, 0);
    cluster.load_for(200);
    cluster.all().for_each(|index| cluster.prune(index, LogIndex(30)));
    // A leader removes files beside its thread, and the damage must not go to one that is about to be removed.
    cluster.until("the pruned files are gone", |cluster| {
        segments(cluster, 0).len() as u64 == cluster.metric(0, "log_segments")
    });
    let name = &segments(&cluster, 0)[0];
    cluster.disks[0].write(name, 0, &[0; 100]).unwrap();
    cluster.until("the rest of its file was fetched", |cluster| cluster.metric(0, "log_repairs_total") > 0);
    cluster.load_for(100);
    cluster.start(0);
    cluster.settle();
}

#[test]
fn an_entry_damaged_everywhere_is_neither_served_nor_dropped() {
    let mut cluster = Cluster::new(3, 0);
    cluster.load_for(200);
    let committed = cluster.committed();
    for index in cluster.all() {
        let name = &segments(&cluster, index)[0];
        let length = cluster.disks[index].length(name).unwrap();
        cluster.disks[index].write(name, length / 2, &[0; 1000]).unwrap();
        cluster.start(index);
    }
    cluster.load_for(1000);
    for index in cluster.all() {
        assert!(cluster.host(index).unwrap().checked < committed);
        assert!(cluster.metric(index, "log_damaged_entries") > 0);
        assert!(cluster.metric(index, "log_committed_index") > committed.0);
    }
}

#[test]
fn a_full_disk_stops_its_node_and_no_other() {
    let mut cluster = Cluster::new(3, 0);
    let [leader] = cluster.ranks();
    cluster.disks[leader].set_full(true);
    cluster.load_for(300);
    let failures = cluster.world.take_failures();
    assert!(
        matches!(&failures[..], [(id, error)] if *id == node(leader) && error.kind() == std::io::ErrorKind::StorageFull)
    );
    cluster.start(leader);
    cluster.settle();
}

#[test]
fn any_one_file_from_the_middle_of_a_log_is_made_again_though_a_term_began_in_it() {
    let mut cluster = Cluster::new(3, 0);
    for _ in 0..3 {
        let [leader] = cluster.ranks();
        cluster.start(leader);
        cluster.settle();
        cluster.load_for(100);
    }
    let mut files = segments(&cluster, 0);
    files.sort_unstable();
    for lost in &files[1..files.len() - 1] {
        cluster.world.kill(node(0));
        // A file that began no term is made again as part of the one before.
        if segments(&cluster, 0).contains(lost) {
            cluster.disks[0].remove(lost).unwrap();
        }
        cluster.start(0);
        cluster.settle();
    }
}

#[test]
fn a_lost_file_is_not_filled_with_the_entries_that_it_overruled() {
    let mut cluster = Cluster::with_settings(3, 0, Settings { scrub_ms: 50, ..Settings::default() });
    let [deposed, victim, other] = cluster.ranks();
    cluster.isolate(&[deposed]);
    cluster.load_for(400);
    let lost = segments(&cluster, victim).into_iter().max().unwrap();
    // A further term begins a further file.
    cluster.world.set_paused(node(other), true);
    cluster.load_for(400);
    cluster.until("the leader resigns", |cluster| cluster.host(victim).unwrap().replica.leader().is_none());
    cluster.world.set_paused(node(other), false);
    cluster.load_for(1_000);
    assert!(segments(&cluster, victim).into_iter().max().unwrap() > lost);

    cluster.world.kill(node(victim));
    cluster.world.kill(node(other));
    cluster.disks[victim].remove(&lost).unwrap();
    cluster.world.heal();
    cluster.start(victim);
    cluster.world.run_for(Duration::from_secs(1));
    cluster.start(other);
    cluster.settle();
}

/// If the lost entries passed for those of the term before, a deposed leader's would seem to match them.
#[test]
fn a_leader_that_has_lost_a_file_does_not_confirm_the_entries_that_it_overruled() {
    let mut cluster = Cluster::with_settings(5, 0, Settings { scrub_ms: 600_000, ..Settings::default() });
    let replace_leader = |cluster: &mut Cluster| {
        let [leader] = cluster.ranks();
        cluster.start(leader);
        cluster.load_for(400);
    };
    // The first file is scrubbed at every start, so the hole must lie beyond the second.
    replace_leader(&mut cluster);
    let [deposed, _, _, _, victim] = cluster.ranks();
    cluster.isolate(&[deposed]);
    // The next term is so short that the deposed leader has more entries than it.
    cluster.load_for(40);
    cluster.until("another leads", |cluster| cluster.ranks() != [deposed]);
    cluster.load_for(10);
    let lost = segments(&cluster, victim).into_iter().max().unwrap();
    replace_leader(&mut cluster);

    cluster.world.kill(node(victim));
    cluster.disks[victim].remove(&lost).unwrap();
    cluster.start(victim);
    // Nothing reads its old entries, so it does not come upon the hole.
    let committed = cluster.committed();
    cluster.world.call(node(victim), |host: &mut Host, _| host.checked = committed);
    cluster.load_for(400);
    let leads = (0..20).any(|_| {
        replace_leader(&mut cluster);
        cluster.ranks() == [victim]
    });
    assert!(leads);
    cluster.world.heal();
    cluster.settle();
}

/// Five terms' files, on every disk.
fn with_five_terms() -> Cluster {
    let mut cluster = Cluster::new(3, 0);
    for _ in 0..4 {
        let [leader] = cluster.ranks();
        cluster.start(leader);
        cluster.settle();
        cluster.load_for(100);
    }
    cluster
}

fn sorted_segments(cluster: &Cluster, index: usize) -> Vec<String> {
    let mut names = segments(cluster, index);
    names.sort_unstable();
    names
}

#[test]
fn every_replica_may_lose_another_file_at_once() {
    for first in 0..segments(&with_five_terms(), 0).len() - 7 {
        let mut cluster = with_five_terms();
        cluster.all().for_each(|index| cluster.cut_power(index));
        for index in cluster.all() {
            let lost = &sorted_segments(&cluster, index)[first + 2 * index];
            cluster.disks[index].remove(lost).unwrap();
            cluster.start(index);
        }
        cluster.settle();
    }
}

#[test]
fn any_run_of_lost_files_is_made_up_for_though_the_peers_have_pruned_into_it() {
    for (first, count) in (0..segments(&with_five_terms(), 0).len() - 4).flat_map(|it| [(it, 1), (it, 4)]) {
        let mut cluster = with_five_terms();
        cluster.world.kill(node(0));
        let lost = &sorted_segments(&cluster, 0)[first..first + count];
        lost.iter().for_each(|name| cluster.disks[0].remove(name).unwrap());
        let pruned = LogIndex(lost[0].split('-').nth(1).unwrap().parse::<u64>().unwrap() + 2);
        (1..3).for_each(|index| cluster.prune(index, pruned));
        cluster.start(0);
        cluster.settle();
    }
}

/// A recovery must not drop what a log shows to have been committed.
#[test]
fn a_stopped_log_shows_its_end_and_its_damage_whatever_files_before_the_last_are_lost() {
    let mut cluster = with_five_terms();
    cluster.cut_power(0);
    let (names, whole) = (sorted_segments(&cluster, 0), cluster.disks[0].snapshot());
    let disk = &mut cluster.disks[0];
    let true_log = StoppedLog::open(disk.share()).unwrap();
    let end = (true_log.last(), true_log.committed());
    for lost in names[..names.len() - 1].windows(4) {
        disk.restore(&whole);
        lost.iter().for_each(|name| disk.remove(name).unwrap());
        let mut log = StoppedLog::open(disk.share()).unwrap();
        assert_eq!((log.last(), log.committed()), end);
        assert!(!log.find_damage().unwrap().is_empty());
    }
}
