//! Storms in which the roster changes all the time. `SEEDS=100..200` runs others than the usual ones.

use std::{collections::BTreeSet, ops::Range};

use keelhaul_disk::DiskImage;
use keelhaul_protocol::log::LogIndex;
use keelhaul_sim_world::NetworkConditions;
use rand::Rng;

use crate::{
    cluster::{Cluster, node},
    storms::seeds,
};

const FAULTS: usize = 60;

struct Storm {
    cluster: Cluster,
    /// Whether it goes between three, four and five replicas. Only one disk may then be unsound at a time.
    resizes: bool,
    backups: Vec<(usize, DiskImage)>,
    /// Replicas whose disk went back in time, and that have not caught up.
    forgetful: BTreeSet<usize>,
    /// A replica whose bits flip.
    flaky: Option<usize>,
    /// Each number of voters and of excused ones that any replica went by.
    rosters: BTreeSet<(u64, u64)>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let excuse_ms = [30, 120, 120, 600, 6_000][seed as usize % 5];
        let mut cluster = Cluster::with_roster([3, 5][seed as usize % 2], seed, excuse_ms);
        if !seed.is_multiple_of(3) {
            cluster.world.set_network_conditions(NetworkConditions::LOSSY);
        }
        let (backups, forgetful, rosters) = Default::default();
        Self {
            cluster,
            resizes: seed % 4 < 2,
            backups,
            forgetful,
            flaky: (seed % 7 < 2).then_some(0),
            rosters,
        }
    }

    fn draw(&mut self, range: Range<usize>) -> usize {
        self.cluster.world.rng().random_range(range)
    }

    fn victim(&mut self) -> usize {
        if self.draw(0..3) == 0 { self.cluster.ranks::<1>()[0] } else { self.draw(self.cluster.all()) }
    }

    fn strike(&mut self) {
        let (victim, other, size, kind) = (self.victim(), self.victim(), self.draw(3..6), self.draw(0..30));
        let cluster = &mut self.cluster;
        self.backups.push((other, cluster.disks[other].snapshot()));
        match kind {
            0 | 1 => cluster.world.kill(node(victim)),
            2 | 3 => cluster.start(victim),
            4 => cluster.world.set_paused(node(victim), true),
            5..=9 => {
                cluster.world.heal();
                cluster.isolate(&[victim, other]);
            }
            10 => cluster.world.cut(node(victim), node(other)),
            11 => cluster.disks[victim].fail_syncs(true),
            12 => self.black_out(),
            13..=16 => self.forget(victim, kind == 13),
            17 => cluster.prune(victim, LogIndex(cluster.committed().0.saturating_sub(10))),
            18 | 19 if let Some(flaky) = self.flaky => {
                drop(cluster.disks[flaky].flip_bit(cluster.world.rng().random()))
            }
            20..=23 if self.resizes => cluster.resize(size),
            _ => self.end_faults(),
        }
        let pause_ms = [4, 40, 400, 900][self.draw(0..4)];
        let pause_ms = self.draw(0..pause_ms);
        self.cluster.load_for(pause_ms as u64);
        self.rosters.insert((
            self.cluster.metric(victim, "log_voters"),
            self.cluster.metric(victim, "log_excused_voters"),
        ));
    }

    /// All that run lose power in the middle of a write, and start again.
    fn black_out(&mut self) {
        let cluster = &mut self.cluster;
        let running: Vec<_> = cluster.all().filter(|&index| cluster.world.is_up(node(index))).collect();
        cluster.disks.iter().for_each(|disk| disk.fail_syncs(true));
        cluster.load_for(4);
        running.iter().for_each(|&index| cluster.cut_power(index));
        running.iter().for_each(|&index| cluster.start(index));
    }

    fn forget(&mut self, victim: usize, wipe: bool) {
        self.forgetful.retain(|&index| !self.cluster.is_ready(index));
        let unsound: BTreeSet<_> = self.forgetful.iter().copied().chain([victim]).chain(self.flaky).collect();
        if unsound.len() > if self.resizes { 1 } else { self.cluster.disks.len() / 2 } {
            return;
        }
        self.forgetful.insert(victim);
        let age = self.draw(0..4);
        let disk = &self.cluster.disks[victim];
        match self.backups.iter().rev().filter(|(owner, _)| *owner == victim).nth(age) {
            Some((_, image)) if !wipe => disk.restore(image),
            _ => disk.wipe(),
        }
        self.cluster.start(victim);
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

    fn run(mut self) -> BTreeSet<(u64, u64)> {
        (0..FAULTS).for_each(|_| self.strike());
        self.end_faults();
        let cluster = &mut self.cluster;
        cluster.await_roster();
        (cluster.listed().end..cluster.disks.len()).for_each(|index| cluster.world.kill(node(index)));
        cluster.settle();
        self.rosters
    }
}

#[test]
fn no_storm_of_excuses_and_resizing_changes_a_committed_entry_and_the_log_always_comes_back() {
    let (mut failed, mut rosters) = (Vec::new(), BTreeSet::new());
    for seed in seeds() {
        match std::panic::catch_unwind(|| Storm::new(seed).run()) {
            Ok(seen) => rosters.extend(seen),
            Err(_) => failed.push(seed),
        }
    }
    assert!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    let expected = [(3, 0), (3, 1), (4, 0), (4, 1), (5, 0), (5, 1), (5, 2)];
    assert!(
        seeds().count() < 100 || expected.iter().all(|it| rosters.contains(it)),
        "it saw only {rosters:?}"
    );
}
