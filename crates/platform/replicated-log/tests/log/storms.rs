//! Every kind of fault at once, drawn from a seed. `SEEDS=100..200` runs others than the usual ones.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use keelhaul_disk::DiskImage;
use keelhaul_protocol::log::LogIndex;
use keelhaul_sim_world::NetworkConditions;
use rand::Rng;

use crate::cluster::{Cluster, node};

const FAULTS: usize = 40;

struct Storm {
    cluster: Cluster,
    backups: Vec<DiskImage>,
    /// Replicas whose disk went back in time, and that have not caught up. Always a minority.
    forgetful: BTreeSet<usize>,
    /// A replica whose bits flip. It counts against the same minority.
    flaky: Option<usize>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut cluster = Cluster::new([3, 5][seed as usize % 2], seed);
        cluster.world.set_network_conditions(if seed.is_multiple_of(3) {
            NetworkConditions::RELIABLE
        } else {
            NetworkConditions::LOSSY
        });
        let backups = cluster.disks.iter().map(|disk| disk.snapshot()).collect();
        Self { cluster, backups, forgetful: BTreeSet::new(), flaky: (seed % 5 < 2).then_some(0) }
    }

    fn draw(&mut self, range: Range<usize>) -> usize {
        self.cluster.world.rng().random_range(range)
    }

    fn victim(&mut self) -> usize {
        if self.draw(0..3) == 0 { self.cluster.ranks::<1>()[0] } else { self.draw(self.cluster.all()) }
    }

    fn strike(&mut self) {
        let (victim, other, kind) = (self.victim(), self.victim(), self.draw(0..20));
        let cluster = &mut self.cluster;
        match kind {
            0 => cluster.world.kill(node(victim)),
            1 => cluster.start(victim),
            2 => cluster.world.set_paused(node(victim), true),
            3 => cluster.isolate(&[victim, other]),
            4 => cluster.world.cut(node(victim), node(other)),
            5 => cluster.world.jump_clock(node(victim), Duration::from_secs(100)),
            6 => cluster.disks[victim].fail_syncs(true),
            7 => self.black_out(),
            8 => self.backups[victim] = cluster.disks[victim].snapshot(),
            9..=11 => self.forget(victim, kind == 9),
            12 => cluster.prune(victim, LogIndex(cluster.committed().0.saturating_sub(10))),
            13 | 14 if let Some(flaky) = self.flaky => {
                drop(cluster.disks[flaky].flip_bit(cluster.world.rng().random()))
            }
            _ => self.end_faults(),
        }
        let pause_ms = [4, 40, 400][self.draw(0..3)];
        let pause_ms = self.draw(0..pause_ms);
        self.cluster.load_for(pause_ms as u64);
    }

    fn black_out(&mut self) {
        self.cluster.disks.iter().for_each(|disk| disk.fail_syncs(true));
        self.cluster.load_for(4);
        self.cluster.all().for_each(|index| self.cluster.cut_power(index));
    }

    fn forget(&mut self, victim: usize, wipe: bool) {
        self.forgetful.retain(|&index| !self.cluster.is_ready(index));
        let mut unsound = self.forgetful.clone();
        unsound.insert(victim);
        unsound.extend(self.flaky);
        if 2 * unsound.len() < self.cluster.disks.len() {
            self.forgetful.insert(victim);
            let disk = &self.cluster.disks[victim];
            if wipe {
                disk.wipe()
            } else {
                disk.restore(&self.backups[victim])
            }
            self.cluster.start(victim);
        }
    }

    fn end_faults(&mut self) {
        self.cluster.world.heal();
        for index in self.cluster.all() {
            self.cluster.world.set_paused(node(index), false);
            self.cluster.disks[index].fail_syncs(false);
            if !self.cluster.world.is_up(node(index)) {
                self.cluster.cut_power(index);
                self.cluster.start(index);
            }
        }
    }

    fn run(mut self) -> Cluster {
        (0..FAULTS).for_each(|_| self.strike());
        self.end_faults();
        self.cluster.settle();
        self.cluster
    }
}

pub fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("SEEDS") else { return 0..300 };
    let (first, end) = seeds.split_once("..").expect("SEEDS looks like 100..200");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_storm_loses_or_changes_a_committed_entry_and_the_log_always_comes_back() {
    let failed: Vec<_> =
        seeds().filter(|&seed| std::panic::catch_unwind(|| drop(Storm::new(seed).run())).is_err()).collect();
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

#[test]
fn nor_does_one_in_which_reads_fail() {
    let run = |seed| {
        let mut storm = Storm::new(seed);
        for _ in 0..FAULTS {
            // A replica whose read fails as it opens its log does not start at all.
            let (victim, after) = (storm.victim(), storm.draw(0..3) as u64);
            storm.cluster.disks[victim].fail_read(Some(after));
            storm.cluster.load_for(20);
            storm.cluster.disks[victim].fail_read(None);
            storm.strike();
        }
        storm.run();
    };
    let once_failed = [1812, 2974];
    let failed: Vec<_> = seeds()
        .step_by(7)
        .chain(once_failed)
        .filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err())
        .collect();
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
}

#[test]
fn storms_that_once_failed_pass() {
    let header_lost_among_pruned_entries = 4406;
    let rivals_making_way_for_each_other = 6744;
    for seed in [header_lost_among_pruned_entries, rivals_making_way_for_each_other] {
        Storm::new(seed).run();
    }
}

#[test]
fn a_seed_replays_its_storm() {
    assert_eq!(Storm::new(1).run().world.fingerprint(), Storm::new(1).run().world.fingerprint());
}
