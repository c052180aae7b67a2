//! The script of each kind of fault.

use std::time::Duration;

use keelhaul_history_checker::FaultKind;
use keelhaul_protocol::{NodeId, Role, ledger::Rewrite};
use keelhaul_sim_world::NetworkConditions;
use keelhaul_store::Condition as StoreCondition;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    SeededRng,
    cluster::Cluster,
    fault_model::{Action, Condition, Phase, UntrustedDisks},
    scenario::pick,
};

/// The roles with disks. Sequencers hold what cannot be replaced, so they are hit most.
const DURABLE: [Role; 5] = [Role::Sequencer, Role::Sequencer, Role::Archive, Role::Archive, Role::Ledger];
const REPLICATED: [Role; 4] = [Role::Sequencer, Role::Sequencer, Role::Sequencer, Role::Ledger];

/// Whom a fault strikes, and its phases.
type Script = (Vec<NodeId>, Vec<Phase>);

pub(crate) struct ScriptBuilder<'a> {
    pub rng: &'a mut SeededRng,
    pub cluster: &'a Cluster,
    pub untrusted_disks: &'a UntrustedDisks,
    /// The role that is struck more than its share, so that faults pile up on it.
    pub focus: Role,
    /// How long the main phase is.
    pub duration: Duration,
}

impl ScriptBuilder<'_> {
    /// `None` if the cluster or the fault model has no room for this fault now.
    pub fn build(mut self, kind: FaultKind) -> Option<Script> {
        let roles = Vec::from_iter(
            Role::CORE.into_iter().chain(self.cluster.of(Role::Clerk).iter().map(|id| id.role)),
        );
        let (mut node, mut durable) = (self.one_of(&roles), self.one_of(&DURABLE));
        if !self.cluster.of(Role::Mirror).is_empty() && self.rng.random() {
            (node, durable) = (self.one_of(&[Role::Mirror, Role::Poster]), self.one_of(&[Role::Mirror]));
        }
        let (executor, rest) = (self.one_of(&[Role::Executor]), self.all_but(&[node]));
        match kind {
            FaultKind::Kill => self.kill(vec![node]),
            FaultKind::KillLeader => self.leader().and_then(|leader| self.kill(vec![leader])),
            FaultKind::KillMinority | FaultKind::LostMajority => self.kill_sequencers(kind),
            FaultKind::LostShard => self.kill(self.copies(executor)),
            FaultKind::LostRole => self.kill(self.cluster.of(node.role)),
            FaultKind::LostArchives if self.cluster.is_store_harmed => None,
            FaultKind::LostArchives => {
                let archives = self.cluster.of(Role::Archive);
                let (down, wipes) = (
                    archives.iter().copied().map(Condition::Down),
                    archives.iter().copied().map(Action::Wipe),
                );
                let phases = vec![phase(self.duration, down, wipes)];
                Some((archives, phases))
            }
            FaultKind::StoreOutage => {
                let condition =
                    pick(self.rng, &[StoreCondition::Away, StoreCondition::Full, StoreCondition::Flaky(3)]);
                self.hold(Vec::new(), vec![Condition::Store(condition)])
            }
            // A recovery is a command that works on real folders.
            FaultKind::Disaster => None,
            FaultKind::Pause => self.hold(vec![node], vec![Condition::Paused(node)]),
            FaultKind::Slow => self.slow(node),
            FaultKind::Isolate => self.hold(vec![node], cut_both_ways(&[node], &rest)),
            FaultKind::CutOneWay if self.rng.random() => self.hold(vec![node], cut(&[node], &rest)),
            FaultKind::CutOneWay => self.hold(vec![node], cut(&rest, &[node])),
            FaultKind::Partition if self.rng.random_ratio(1, 3) => self.twin().or_else(|| self.partition()),
            FaultKind::Partition => self.partition(),
            FaultKind::RoughNetwork => self.rough_network(),
            FaultKind::EmptyDisk | FaultKind::OldDisk => self.forget(durable, kind),
            FaultKind::BareMajority => self.bare_majority(),
            FaultKind::PowerLoss => self.power_loss_everywhere(),
            FaultKind::TornWrite => Some((vec![durable], self.power_loss(&[durable], 12))),
            FaultKind::FlippedBit if self.cluster.scenario.is_mixed && self.rng.random_ratio(3, 4) => {
                self.damage_end()
            }
            FaultKind::FlippedBit => self.flip_bits(durable),
            FaultKind::FailedSync => self.failed_sync(durable),
            FaultKind::FullDisk => self.hold(vec![durable], vec![Condition::Full(durable)]),
            FaultKind::ClockJump => {
                let by = Duration::from_millis(pick(self.rng, &[150, 2_000, 60_000, 86_400_000]));
                self.do_once(node, vec![Action::JumpClock(node, by)])
            }
            FaultKind::Rewrite => self.rewrite(),
            FaultKind::RollingRestart => self.restart_in_turn(),
            FaultKind::AddExecutor | FaultKind::RemoveExecutor => self.change_executors(kind),
        }
    }

    /// Half the time it is the role's leader, if it has one.
    fn one_of(&mut self, roles: &[Role]) -> NodeId {
        let is_focused = roles.contains(&self.focus) && self.rng.random_ratio(2, 3);
        let nodes = self.cluster.of(if is_focused { self.focus } else { pick(self.rng, roles) });
        let leader = nodes.iter().copied().find(|&id| self.cluster.report(id).leader);
        leader.filter(|_| self.rng.random()).unwrap_or_else(|| pick(self.rng, &nodes))
    }

    fn leader(&mut self) -> Option<NodeId> {
        self.cluster.of(pick(self.rng, &REPLICATED)).into_iter().find(|&id| self.cluster.report(id).leader)
    }

    fn all_but(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        self.cluster.nodes().into_iter().filter(|id| !nodes.contains(id)).collect()
    }

    /// The executors that are given the same shard as this one.
    fn copies(&self, executor: NodeId) -> Vec<NodeId> {
        let (mut executors, shards) =
            (self.cluster.of(Role::Executor), self.cluster.scenario.topology.shards);
        executors.retain(|other| other.index % shards == executor.index % shards);
        executors
    }

    fn milliseconds(&mut self, least: u64, most: u64) -> Duration {
        Duration::from_millis(self.rng.random_range(least..=most))
    }

    fn hold(&self, nodes: Vec<NodeId>, conditions: Vec<Condition>) -> Option<Script> {
        Some((nodes, vec![phase(self.duration, conditions, [])]))
    }

    fn do_once(&self, node: NodeId, actions: Vec<Action>) -> Option<Script> {
        Some((vec![node], vec![phase(self.duration, [], actions)]))
    }

    fn kill(&self, nodes: Vec<NodeId>) -> Option<Script> {
        self.hold(nodes.clone(), nodes.into_iter().map(Condition::Down).collect())
    }

    fn kill_sequencers(&mut self, kind: FaultKind) -> Option<Script> {
        let mut sequencers = self.cluster.of(Role::Sequencer);
        sequencers.shuffle(self.rng);
        sequencers.truncate(sequencers.len() / 2 + usize::from(kind == FaultKind::LostMajority));
        self.kill(sequencers)
    }

    fn slow(&mut self, node: NodeId) -> Option<Script> {
        let turn = self.milliseconds(5, 200);
        self.hold(vec![node], vec![Condition::Slow(node, turn)])
    }

    /// Two sides, or else links that fail at random and in one direction each.
    fn partition(&mut self) -> Option<Script> {
        let nodes = self.cluster.nodes();
        if self.rng.random() {
            let links = cut(&nodes, &nodes).into_iter().filter(|_| self.rng.random_ratio(1, 5)).collect();
            return self.hold(Vec::new(), links);
        }
        let (side, rest): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|_| self.rng.random_ratio(1, 3));
        self.hold(side.clone(), cut_both_ways(&side, &rest))
    }

    fn rough_network(&mut self) -> Option<Script> {
        let severe = NetworkConditions {
            jitter: self.milliseconds(0, 40),
            loss: 0.2,
            straggle: 0.1,
            ..NetworkConditions::LOSSY
        };
        let network = pick(self.rng, &[NetworkConditions::LOSSY, severe]);
        self.hold(Vec::new(), vec![Condition::Network(network)])
    }

    fn forget(&mut self, node: NodeId, kind: FaultKind) -> Option<Script> {
        self.untrusted_disks.has_room_for(node, self.cluster).then_some(())?;
        let (age, loss) = match kind {
            FaultKind::OldDisk => (self.milliseconds(10, 3_000), Action::Restore(node)),
            _ => (Duration::ZERO, Action::Wipe(node)),
        };
        let phases = vec![
            phase(age, [], [Action::BackUp(node)]),
            phase(self.duration, [Condition::Down(node)], [loss]),
        ];
        Some((vec![node], phases))
    }

    /// An old machine comes back beside its successor, and takes over its links. Then the network splits between them.
    fn twin(&mut self) -> Option<Script> {
        let node = self.one_of(&REPLICATED);
        self.untrusted_disks.has_room_for(node, self.cluster).then_some(())?;
        let mut others = self.all_but(&[node]);
        let links =
            |peers: &[NodeId]| Vec::from_iter(peers.iter().map(|&peer| Condition::TwinLink(node, peer)));
        others.shuffle(self.rng);
        others.sort_by_key(|id| id.role);
        let side: Vec<_> = others.iter().copied().step_by(2).collect();
        let split =
            [links(&side), cut_both_ways(&side, &self.all_but(&[&side[..], &[node]].concat()))].concat();
        let phases = vec![
            phase(self.milliseconds(10, 500), [], [Action::BackUp(node)]),
            phase(self.milliseconds(20, 500), links(&others), [Action::StartTwin(node)]),
            phase(self.duration.max(Duration::from_millis(600)), split, []),
            // The first process lacks what the twin has acknowledged, and only a restart makes its health show that at once.
            phase(self.milliseconds(1, 20), [Condition::Down(node)], [Action::EndTwin(node)]),
        ];
        Some((vec![node], phases))
    }

    /// A bare majority commits alone. Then one of it forgets, and is left with those that never knew.
    fn bare_majority(&mut self) -> Option<Script> {
        let leader = self.leader()?;
        let mut majority = self.cluster.of(leader.role);
        majority.shuffle(self.rng);
        majority.sort_by_key(|&id| id != leader);
        let minority = majority.split_off(majority.len() / 2 + 1);
        let victim =
            *majority.choose(self.rng).filter(|&&id| self.untrusted_disks.has_room_for(id, self.cluster))?;
        let witnesses: Vec<_> = majority.iter().copied().filter(|&id| id != victim).collect();
        let unheard = cut_both_ways(&witnesses, &self.all_but(&witnesses));
        let loss = pick(self.rng, &[Action::Wipe(victim), Action::Restore(victim)]);
        let phases = vec![
            phase(self.milliseconds(50, 700), cut_both_ways(&majority, &minority), [Action::BackUp(victim)]),
            phase(self.milliseconds(1, 20), [&unheard[..], &[Condition::Down(victim)]].concat(), [loss]),
            phase(self.duration.max(Duration::from_millis(600)), unheard, []),
        ];
        Some((majority, phases))
    }

    /// Each node stops within so many changes to its disk, and at the latest some milliseconds from now.
    fn power_loss(&mut self, nodes: &[NodeId], changes_max: u64) -> Vec<Phase> {
        let disk_failures: Vec<_> = nodes
            .iter()
            .map(|&id| Action::FailDiskAfter(id, self.rng.random_range(0..changes_max)))
            .collect();
        let down = nodes.iter().copied().map(Condition::Down);
        let powered_off = phase(self.duration, down, nodes.iter().copied().map(Action::LosePower));
        vec![phase(self.milliseconds(5, 80), [], disk_failures), powered_off]
    }

    /// The leader's disk may die of it, so that only what its followers had synced is left.
    fn power_loss_everywhere(&mut self) -> Option<Script> {
        let mut phases = self.power_loss(&self.cluster.nodes(), 4);
        let leader = self.leader().filter(|&leader| self.untrusted_disks.has_room_for(leader, self.cluster));
        let victim = leader.filter(|_| self.rng.random());
        phases[0].actions.extend(victim.map(|id| Action::FailDiskAfter(id, u64::MAX)));
        phases[1].actions.extend(victim.map(Action::Wipe));
        Some((victim.into_iter().collect(), phases))
    }

    /// The node may be restarted too, and so have to read what was damaged.
    fn flip_bits(&mut self, node: NodeId) -> Option<Script> {
        self.untrusted_disks.has_room_for(node, self.cluster).then_some(())?;
        let flips = vec![Action::FlipBit(node); self.rng.random_range(1..=4)];
        let down = self.rng.random::<bool>().then_some(Condition::Down(node));
        Some((vec![node], vec![phase(self.duration, down, flips)]))
    }

    /// One replica stops, or all do at once. One then finds the end of its log damaged.
    fn damage_end(&mut self) -> Option<Script> {
        let node = self.one_of(&REPLICATED);
        self.untrusted_disks.has_room_for(node, self.cluster).then_some(())?;
        let stopped = if self.rng.random() { self.cluster.of(node.role) } else { vec![node] };
        let down =
            phase(self.duration, stopped.iter().copied().map(Condition::Down), [Action::DamageEnd(node)]);
        Some((stopped, vec![down]))
    }

    /// What a failed sync was to write may be gone afterwards.
    fn failed_sync(&mut self, node: NodeId) -> Option<Script> {
        let reboot = phase(self.milliseconds(1, 20), [Condition::Down(node)], [Action::LosePower(node)]);
        Some((vec![node], vec![phase(self.duration, [Condition::SyncFails(node)], []), reboot]))
    }

    fn rewrite(&mut self) -> Option<Script> {
        let rewrite = Rewrite { depth: self.rng.random_range(1..=2), replace: self.rng.random() };
        let replica = self.one_of(&[Role::Ledger]);
        self.do_once(replica, vec![Action::Rewrite(replica, rewrite)])
    }

    /// An operator in a hurry, who does not wait for one node to be ready before stopping the next.
    fn restart_in_turn(&self) -> Option<Script> {
        let nodes = self.cluster.nodes();
        let pause = self.duration / nodes.len() as u32;
        let restart = |&id| [phase(Duration::ZERO, [Condition::Down(id)], []), phase(pause, [], [])];
        Some((Vec::new(), nodes.iter().flat_map(restart).collect()))
    }

    fn change_executors(&mut self, kind: FaultKind) -> Option<Script> {
        if kind == FaultKind::AddExecutor {
            let last = *self.cluster.of(Role::Executor).last()?;
            let executor = NodeId { index: last.index + 1, ..last };
            return self.do_once(executor, vec![Action::Join(executor)]);
        }
        let executor = self.one_of(&[Role::Executor]);
        self.do_once(executor, vec![Action::Leave(executor)]).filter(|_| self.copies(executor).len() > 1)
    }
}

fn phase(
    duration: Duration,
    conditions: impl IntoIterator<Item = Condition>,
    actions: impl IntoIterator<Item = Action>,
) -> Phase {
    Phase { duration, conditions: conditions.into_iter().collect(), actions: actions.into_iter().collect() }
}

fn cut(from: &[NodeId], to: &[NodeId]) -> Vec<Condition> {
    from.iter().flat_map(|&from| to.iter().map(move |&to| Condition::Cut(from, to))).collect()
}

fn cut_both_ways(side: &[NodeId], other: &[NodeId]) -> Vec<Condition> {
    [cut(side, other), cut(other, side)].concat()
}
