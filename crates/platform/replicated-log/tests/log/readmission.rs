//! An excused replica returns, and the quorum that would count it again is gone. The archives here hear of no commit, so
//! their floor protects nothing.

use keelhaul_replicated_log::operator;
use keelhaul_sim_world::NetworkConditions;
use rand::Rng;

use crate::{
    archive::archive,
    cluster::{Cluster, node},
};

const EXCUSE_MS: u64 = 6_000;

/// The last replicas by rank have stopped and are excused, as many as can be.
fn after_a_loss(size: usize, archives: u16, seed: u64) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::with_roster(size, seed, EXCUSE_MS);
    cluster.add_archives(archives);
    let ranks = cluster.ranks::<5>()[..size].to_vec();
    ranks[size / 2 + 1..].iter().for_each(|&index| cluster.world.kill(node(index)));
    cluster.load_for(500);
    assert_eq!(cluster.metric(ranks[0], "log_excused_voters"), size as u64 / 2);
    (cluster, ranks)
}

#[track_caller]
fn assert_waits(cluster: &mut Cluster) {
    cluster.load_for(10);
    (0..6).for_each(|_| cluster.assert_stands_still());
}

#[test]
fn an_excused_replica_returns_after_another_is_lost_and_the_log_goes_on() {
    for (size, lost, is_old) in [(3, 1, false), (3, 0, false), (3, 1, true), (5, 0, false), (5, 2, true)] {
        let mut cluster = Cluster::with_roster(size, 0, EXCUSE_MS);
        cluster.add_archives(3);
        let ranks = cluster.ranks::<5>();
        let (lost, excused) = (ranks[lost], ranks[size - 1]);
        let old_disk = cluster.disks[excused].snapshot();
        cluster.load_for(100);
        ranks[size / 2 + 1..size].iter().for_each(|&index| cluster.world.kill(node(index)));
        cluster.load_for(500);
        cluster.world.kill(node(lost));
        cluster.world.set_paused(archive(0), true);
        if is_old {
            cluster.disks[excused].restore(&old_disk);
        }
        cluster.start(excused);
        cluster.assert_commits();
        // The lost one is excused in its turn.
        let running = Vec::from_iter(cluster.all().filter(|&index| cluster.world.is_up(node(index))));
        running.iter().for_each(|&index| cluster.start(index));
        cluster.assert_commits();
        cluster.all().filter(|index| !running.contains(index)).for_each(|index| cluster.start(index));
        cluster.await_roster();
    }
}

#[test]
fn two_that_hear_only_the_excused_replica_do_not_both_readmit_it() {
    for seed in 0..20 {
        let (mut cluster, ranks) = after_a_loss(3, 3, seed);
        cluster.world.cut(node(ranks[0]), node(ranks[1]));
        cluster.world.cut(node(ranks[1]), node(ranks[0]));
        cluster.load_for(100);
        cluster.start(ranks[2]);
        cluster.assert_commits();
        cluster.world.heal();
        cluster.await_roster();
    }
}

#[test]
fn an_old_disk_and_the_lost_replica_do_not_undo_a_readmission() {
    for has_lost_one_run_on in [false, true] {
        let (mut cluster, ranks) = after_a_loss(3, 3, 0);
        let [readmitter, lost, excused] = ranks[..] else { unreachable!() };
        let old_disk = cluster.disks[readmitter].snapshot();
        cluster.isolate(&[lost]);
        cluster.world.set_paused(archive(0), true);
        cluster.start(excused);
        cluster.assert_commits();

        cluster.world.heal();
        cluster.isolate(&[excused]);
        cluster.world.set_paused(archive(1), true);
        cluster.world.set_paused(archive(0), false);
        cluster.disks[readmitter].restore(&old_disk);
        cluster.start(readmitter);
        if !has_lost_one_run_on {
            cluster.start(lost);
        }
        assert_waits(&mut cluster);
        cluster.world.heal();
        cluster.settle();
    }
}

/// By its own roster, the lost one is still in every quorum.
#[test]
fn an_old_disk_of_the_readmitted_replica_does_not_join_on_the_lost_ones_word() {
    let (mut cluster, ranks) = after_a_loss(3, 3, 0);
    let [readmitter, lost, excused] = ranks[..] else { unreachable!() };
    let old_disk = cluster.disks[excused].snapshot();
    cluster.isolate(&[lost]);
    cluster.start(excused);
    cluster.assert_commits();

    cluster.world.heal();
    cluster.isolate(&[readmitter]);
    cluster.disks[excused].restore(&old_disk);
    cluster.start(excused);
    assert_waits(&mut cluster);
    assert!(!cluster.is_ready(excused));
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn nobody_is_readmitted_with_only_half_of_the_archives_or_on_an_empty_disk() {
    for is_empty in [false, true] {
        let (mut cluster, ranks) = after_a_loss(3, 2, 0);
        cluster.world.kill(node(ranks[1]));
        cluster.world.set_paused(archive(0), !is_empty);
        if is_empty {
            cluster.disks[ranks[2]].wipe();
        }
        cluster.start(ranks[2]);
        assert_waits(&mut cluster);
        // The attempt has cost the other two nothing.
        cluster.world.kill(node(ranks[2]));
        ranks[..2].iter().for_each(|&index| cluster.start(index));
        cluster.assert_commits();
    }
}

#[test]
fn resume_goes_on_though_an_era_was_begun_that_no_log_has_an_entry_of() {
    let (mut cluster, ranks) = after_a_loss(3, 1, 0);
    cluster.world.kill(node(ranks[1]));
    cluster.start(ranks[2]);
    cluster.world.set_distance(node(ranks[0]), node(ranks[2]), std::time::Duration::from_millis(5));
    cluster.until("it enters the era", |it| it.host(ranks[0]).unwrap().replica.term() > 1 << 32);
    cluster.world.kill(node(ranks[2]));
    ranks[..2].iter().for_each(|&index| cluster.start(index));
    assert_waits(&mut cluster);
    let orders = operator::resume(&cluster.survey()).unwrap();
    cluster.give(orders);
    cluster.assert_commits();
}

/// Replicas are excused within 300 ms here, and one at a time may have an old disk.
#[test]
fn no_storm_of_losses_returns_and_old_disks_changes_a_committed_entry() {
    let seeds = crate::storms::seeds().step_by(7);
    let mut readmissions = 0;
    for seed in seeds.clone() {
        println!("seed {seed}");
        let size = [3, 3, 3, 5][seed as usize % 4];
        let mut cluster = Cluster::with_roster(size, seed, 300);
        cluster.add_archives(3);
        if seed % 3 == 0 {
            cluster.world.set_network_conditions(NetworkConditions::LOSSY);
        }
        let mut rng = cluster.world.rng().clone();
        let mut copies = Vec::from_iter(cluster.disks.iter().map(|disk| disk.snapshot()));
        let mut forgetful = None;
        for _ in 0..20 {
            let index = rng.random_range(cluster.all());
            forgetful.take_if(|it| cluster.is_ready(*it));
            match rng.random_range(0..8) {
                0..=3 => {
                    cluster.world.heal();
                    cluster.isolate(&Vec::from_iter((index..index + size / 2).map(|it| it % size)));
                }
                4 => copies[index] = cluster.disks[index].snapshot(),
                5 | 6 if *forgetful.get_or_insert(index) == index => {
                    cluster.disks[index].restore(&copies[index]);
                    cluster.start(index);
                }
                _ => {
                    cluster.cut_power(index);
                    cluster.start(index);
                }
            }
            // The middle one ends about as an era begins.
            let wait_ms = [2, 400, rng.random_range(1_190..1_330), 2_000][rng.random_range(0..4)];
            cluster.load_for(wait_ms);
        }
        cluster.world.heal();
        cluster.world.set_network_conditions(NetworkConditions::RELIABLE);
        cluster.settle();
        readmissions += cluster.history.borrow().leaders.last_key_value().unwrap().0 >> 48;
    }
    assert!(readmissions > seeds.count() as u64 / 2, "{readmissions}");
    println!("{readmissions} readmissions");
}
