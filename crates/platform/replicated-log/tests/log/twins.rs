//! Two processes run under one replica's name, as when a machine that was replaced comes back.

use std::time::Duration;

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    epochs::{Answer, Claim, Epoch, EpochMessage},
};
use keelhaul_replicated_log::operator;
use keelhaul_sim_world::{NetworkConditions, twin_of};
use rand::Rng;

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

const ARCHIVE: NodeId = NodeId { role: Role::Archive, index: 0 };

/// An archive that promises epochs, and has yet to hear of any commit.
#[derive(Default)]
struct LaggingArchive {
    answer: Answer,
    promised: Vec<Claim>,
}

impl Node for LaggingArchive {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        let Message::Epoch(EpochMessage::Ask { claim, .. }) = message else { return Ok(()) };
        if let Some(claim) = claim.filter(|claim| claim.epoch > self.answer.floors.epoch) {
            self.answer.floors.epoch = claim.epoch;
            self.answer.claimants.note(from, claim.life);
            self.promised.push(claim);
        }
        let verdict = claim.map(|claim| (claim, self.promised.contains(&claim)));
        let answer = Answer { verdict, has_read_store: true, ..self.answer.clone() };
        io.send(from, EpochMessage::Answer(answer).into());
        Ok(())
    }

    fn advance(&mut self, _: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(Time::MAX)
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        Report::healthy()
    }
}

impl Cluster {
    /// Starts a second process of a replica, on an empty disk or a copy of the first's, and has it take over every link.
    fn start_twin(&mut self, index: usize, is_copy: bool) {
        let disk = SimulatedDisk::new();
        if is_copy {
            disk.restore(&self.disks[index].snapshot());
        }
        let host = self.open(index, disk.clone(), disk.share());
        self.world.start(twin_of(node(index)), host);
        self.lead_to_twin(index, &Vec::from_iter(self.all()));
    }

    /// Heals the network, and has just these peers talk with the twin.
    fn lead_to_twin(&mut self, index: usize, peers: &[usize]) {
        self.world.heal();
        peers.iter().for_each(|&peer| self.world.lead_to_twin(node(index), node(peer)));
    }

    fn has_twin_joined(&self, index: usize) -> bool {
        self.world.node(twin_of(node(index))).is_some_and(|host: &Host| host.replica.is_ready())
    }

    /// Splits the network in two, with the twin and these peers on one side.
    fn split(&mut self, index: usize, side: &[usize]) {
        self.lead_to_twin(index, side);
        for outside in self.all().filter(|other| *other != index && !side.contains(other)) {
            for &inside in side {
                self.world.cut(node(inside), node(outside));
                self.world.cut(node(outside), node(inside));
            }
        }
    }

    fn end_twin(&mut self, index: usize) {
        self.world.heal();
        self.world.kill(twin_of(node(index)));
    }
}

/// The hosts compare all that is committed, and fail if it differs.
#[test]
fn only_the_side_with_the_newer_life_commits_and_the_older_recovers_once_that_is_gone() {
    for (size, rank, is_copy) in [(3, 0, false), (3, 1, false), (3, 2, true), (5, 0, true), (5, 1, false)] {
        let mut cluster = Cluster::new(size, rank as u64);
        let doubled = cluster.ranks::<3>()[rank];
        cluster.start_twin(doubled, is_copy);
        cluster.until("the twin has joined", |cluster| cluster.has_twin_joined(doubled));
        let peers: Vec<_> = cluster.all().filter(|&index| index != doubled).collect();
        for side in peers.chunks(size / 2) {
            let before = cluster.committed();
            cluster.split(doubled, side);
            cluster.load_for(3_000);
            assert!(
                side != &peers[..size / 2] || cluster.committed() > before,
                "the twin's side is a majority"
            );
        }
        cluster.end_twin(doubled);
        cluster.settle();
    }
}

/// Only its own disk can tell a peer that the first process was outlived, and so lacks what the twin acknowledged.
#[test]
fn an_older_life_is_not_counted_after_all_its_peers_have_restarted() {
    let mut cluster = Cluster::new(3, 0);
    let [leader, doubled, other] = cluster.ranks();
    cluster.world.set_paused(node(doubled), true);
    cluster.start_twin(doubled, false);
    cluster.until("the twin has joined", |cluster| cluster.has_twin_joined(doubled));
    cluster.world.set_paused(twin_of(node(doubled)), true);
    cluster.world.heal();
    cluster.world.set_paused(node(doubled), false);
    for index in [leader, other] {
        cluster.cut_power(index);
        cluster.start(index);
    }
    cluster.settle();
    cluster.world.set_paused(twin_of(node(doubled)), false);
    cluster.split(doubled, &[other]);
    cluster.load_for(3_000);
    cluster.end_twin(doubled);
    cluster.settle();
}

#[test]
fn no_storm_of_splits_and_restarts_around_two_lives_changes_a_committed_entry() {
    for seed in 0..60 {
        let mut cluster = Cluster::new([3, 5][seed as usize % 2], seed);
        if seed % 3 == 0 {
            cluster.world.set_network_conditions(NetworkConditions::LOSSY);
        }
        let mut rng = cluster.world.rng().clone();
        let doubled = rng.random_range(cluster.all());
        for step in 0..16 {
            let side: Vec<_> = cluster.all().filter(|&index| index != doubled && rng.random()).collect();
            match if step == 0 { 0 } else { rng.random_range(0..8) } {
                0 => cluster.start_twin(doubled, rng.random()),
                1 => cluster.start(rng.random_range(cluster.all())),
                2 => cluster.world.heal(),
                3 => cluster.lead_to_twin(doubled, &side),
                _ => cluster.split(doubled, &side),
            }
            cluster.load_for([10, 150, 600][rng.random_range(0..3)]);
        }
        cluster.end_twin(doubled);
        cluster.settle();
    }
}

/// With that process, it would have a second majority in an epoch that the archives believe.
#[test]
fn a_left_out_leader_that_stands_again_does_not_count_the_earlier_process_of_a_resumed_replica() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(3, seed);
        cluster.list(ARCHIVE);
        cluster.world.start(ARCHIVE, LaggingArchive::default());
        cluster.settle();
        let [left_out, doubled, other] = cluster.ranks();
        cluster.start_twin(doubled, true);
        cluster.split(doubled, &[other]);
        cluster.world.lead_to_twin(node(doubled), ARCHIVE);
        cluster.start(other);
        cluster.world.run_for(Duration::from_secs(1));
        let process = |id| if id == node(doubled) { twin_of(id) } else { id };
        let mut surveys = operator::Surveys::from_iter([(node(left_out), None)]);
        surveys.extend([doubled, other].map(node).map(|id| (id, cluster.tell(process(id), None))));
        for (id, order) in operator::resume(&surveys).unwrap() {
            cluster.tell(process(id), Some(order));
        }
        cluster.until("the twin has joined", |cluster| cluster.has_twin_joined(doubled));
        cluster.until("the left-out leader stands again", |cluster| {
            Epoch::of(cluster.host(left_out).unwrap().replica.term()) > Epoch(0)
        });
        cluster.world.run_for(Duration::from_secs(2));
        let before = cluster.committed();
        cluster.load_for(3_000);
        assert!(cluster.committed() > before, "the twin's side goes on");
        assert!(!cluster.is_ready(doubled), "the earlier process has withdrawn");
    }
}

/// Only one disk would remember the successor. Once that was put back, it would go on with the predecessor.
#[test]
fn an_empty_successor_beside_an_excused_replica_begins_no_history_that_one_old_disk_undoes() {
    let (mut cluster, [other, doubled, excused]) = Cluster::after_a_loss(0);
    let old_disk = cluster.disks[other].snapshot();
    cluster.start_twin(doubled, false);
    cluster.load_for(3_000);
    cluster.world.kill(node(other));
    cluster.end_twin(doubled);
    cluster.load_for(100);
    cluster.disks[other].restore(&old_disk);
    cluster.start(other);
    cluster.settle();

    cluster.restart_empty(doubled);
    cluster.start(excused);
    cluster.settle();
}
