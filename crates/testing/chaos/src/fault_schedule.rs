//! What each kind of fault does, and which come together. All of it follows from the seed, and from who
//! leads at the time.
//!
//! A fault is a sequence of [`Phase`]s, each in force for a while. The schedule holds every kind, and is shuffled
//! again only when it is empty, so a run of a few minutes meets them all.

use std::{ops::Range, time::Duration};

use keelhaul_history_checker::FaultKind::{self, *};
use keelhaul_node::Cut;
use keelhaul_protocol::{NodeId, Role, Topology, ledger::Rewrite as Rewriting};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::damage::Damage;

/// The kinds that can be injected into real processes without privileges.
pub const KINDS: &[FaultKind] = &[
    Kill,
    KillLeader,
    KillMinority,
    Pause,
    Slow,
    Isolate,
    CutOneWay,
    Partition,
    RoughNetwork,
    EmptyDisk,
    OldDisk,
    BareMajority,
    PowerLoss,
    TornWrite,
    FlippedBit,
    LostMajority,
    LostShard,
    LostRole,
    LostArchives,
    Disaster,
    Rewrite,
    RollingRestart,
];
/// These leave no room for another fault beside them.
const SOLITARY_KINDS: [FaultKind; 3] = [RollingRestart, LostArchives, Disaster];
/// Well past the time of a failover, and past the 200 ms in which a node learns of a cut.
const PHASE_MS: Range<u64> = 600..2_500;
/// One fault in so many lasts so many times as long, which outlasts the 5 s that a request may take, and lets
/// the others prune what its victims lack.
const LONG_ONE_IN: u32 = 5;
/// A companion may begin while the first fault is in force, or while its victims recover.
const COMPANION_DELAY_MS: Range<u64> = 0..2_500;
const COMPANIONS_MAX: usize = 3;
const ROLES_WITH_DISKS: [Role; 3] = [Role::Sequencer, Role::Archive, Role::Ledger];

/// What is done to the cluster for a while.
#[derive(Default)]
pub(crate) struct Phase {
    pub duration: Duration,
    pub down: Vec<NodeId>,
    pub frozen: Vec<NodeId>,
    pub slow: Vec<NodeId>,
    pub cuts: Vec<Cut>,
    pub is_rough: bool,
    /// Done once, as soon as those that are to be down are.
    pub damage: Vec<(NodeId, Damage)>,
    pub rewrite: Option<Rewriting>,
    /// The nodes whose disks are lost in a disaster, and the seed for interrupting the recovery.
    pub disaster: Option<(Vec<NodeId>, u64)>,
    /// It begins only when every node is ready.
    pub awaits_health: bool,
}

pub(crate) struct Fault {
    pub kind: FaultKind,
    pub victims: Vec<NodeId>,
    /// From the start of its round.
    pub delay: Duration,
    pub phases: Vec<Phase>,
}

pub(crate) struct FaultSchedule {
    rng: ChaCha8Rng,
    topology: Topology,
    kinds: Vec<FaultKind>,
    left: Vec<FaultKind>,
    /// Counts the shuffles, from the seed on.
    turn: u64,
}

impl FaultSchedule {
    pub fn new(seed: u64, kinds: &[FaultKind], topology: Topology) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            topology,
            kinds: kinds.into(),
            left: vec![],
            turn: seed % 2,
        }
    }

    /// The faults of the next round. Half the kinds come alone, and after a shuffle the other half, so
    /// that each kind's own stall can be told.
    pub fn next_round(&mut self, leaders: &[NodeId]) -> Vec<Fault> {
        if self.left.is_empty() {
            self.left = self.kinds.clone();
            self.left.shuffle(&mut self.rng);
            self.turn += 1;
        }
        let first = self.left.pop().expect("a trial has some kind of fault");
        let place = self.kinds.iter().position(|&kind| kind == first).unwrap_or_default();
        let mut round = vec![self.fault(first, leaders)];
        let is_alone = SOLITARY_KINDS.contains(&first) || (place + self.turn as usize).is_multiple_of(2);
        for _ in 0..if is_alone { 0 } else { self.rng.random_range(1..=COMPANIONS_MAX) } {
            let kind = *self.kinds.choose(&mut self.rng).expect("a trial has some kind of fault");
            let delay = Duration::from_millis(self.rng.random_range(COMPANION_DELAY_MS));
            round.push(Fault { delay, ..self.fault(kind, leaders) });
            if SOLITARY_KINDS.contains(&kind) || !self.is_survivable(&round) {
                round.pop();
            }
        }
        round
    }

    /// No protocol survives a majority of forgetful disks, so a round damages a minority of each role's.
    fn is_survivable(&self, round: &[Fault]) -> bool {
        let damage = round.iter().flat_map(|fault| &fault.phases).flat_map(|phase| &phase.damage);
        let forgetful: Vec<_> = damage.filter(|(_, damage)| damage.forgets()).map(|(id, _)| id).collect();
        ROLES_WITH_DISKS.into_iter().all(|role| {
            2 * self.topology.of(role).filter(|id| forgetful.contains(&id)).count() < self.count(role)
        })
    }

    fn fault(&mut self, kind: FaultKind, leaders: &[NodeId]) -> Fault {
        let victims = self.victims(kind, leaders);
        let stretch = if self.rng.random_ratio(1, LONG_ONE_IN) { LONG_ONE_IN } else { 1 };
        let duration = Duration::from_millis(self.rng.random_range(PHASE_MS)) * stretch;
        let calm = Phase { duration, ..Phase::default() };
        let phases = match kind {
            BareMajority => self.bare_majority(&victims, calm),
            RollingRestart => {
                let restart = |&id| Phase { down: vec![id], awaits_health: true, ..Phase::default() };
                victims.iter().map(restart).collect()
            }
            _ => vec![self.phase(kind, &victims, calm)],
        };
        Fault { kind, victims, delay: Duration::ZERO, phases }
    }

    fn victims(&mut self, kind: FaultKind, leaders: &[NodeId]) -> Vec<NodeId> {
        let minority = (self.count(Role::Sequencer) - 1) / 2;
        let everyone = self.topology.nodes.clone();
        match kind {
            KillLeader => leaders.choose(&mut self.rng).into_iter().copied().collect(),
            KillMinority => self.some(Role::Sequencer, minority, leaders),
            LostMajority | BareMajority => self.some(Role::Sequencer, minority + 1, leaders),
            EmptyDisk | OldDisk | TornWrite | FlippedBit => {
                let role = ROLES_WITH_DISKS[self.rng.random_range(0..ROLES_WITH_DISKS.len())];
                let count = self.rng.random_range(1..=((self.count(role) - 1) / 2).max(1));
                self.some(role, count, leaders)
            }
            LostShard => {
                let shards = self.topology.shards;
                let shard = self.rng.random_range(0..shards);
                self.topology.of(Role::Executor).filter(|id| id.index % shards == shard).collect()
            }
            LostRole => {
                let role = self.role();
                self.topology.of(role).collect()
            }
            Partition => everyone.into_iter().filter(|_| self.rng.random()).collect(),
            LostArchives => self.topology.of(Role::Archive).collect(),
            Disaster => {
                let sequencer_count = *[minority + 1, self.count(Role::Sequencer)]
                    .choose(&mut self.rng)
                    .expect("there are two");
                let mut lost = self.some(Role::Sequencer, sequencer_count, leaders);
                if self.rng.random_ratio(2, 3) {
                    lost.extend(self.topology.of(Role::Archive));
                }
                lost
            }
            PowerLoss | RollingRestart => everyone,
            RoughNetwork | Rewrite => Vec::new(),
            _ => {
                let role = self.role();
                self.some(role, 1, leaders)
            }
        }
    }

    fn phase(&mut self, kind: FaultKind, victims: &[NodeId], calm: Phase) -> Phase {
        let seed = self.rng.random();
        let damaged = |damage| victims.iter().map(|&id| (id, damage)).collect();
        let down = |damage, calm| Phase { down: victims.into(), damage: damaged(damage), ..calm };
        match kind {
            Pause => Phase { frozen: victims.into(), ..calm },
            Slow => Phase { slow: victims.into(), ..calm },
            Isolate | Partition => Phase { cuts: self.cut_both_ways(victims, &[true, false]), ..calm },
            CutOneWay => Phase { cuts: self.cut_both_ways(victims, &[seed % 2 == 0]), ..calm },
            RoughNetwork => Phase { is_rough: true, ..calm },
            EmptyDisk | LostArchives => down(Damage::Empty, calm),
            Disaster => Phase { disaster: Some((victims.into(), seed)), ..Phase::default() },
            OldDisk => down(Damage::Old, calm),
            PowerLoss => down(Damage::HalfWritten(seed), calm),
            TornWrite => down(Damage::Torn(seed), calm),
            FlippedBit if self.rng.random() => Phase { damage: damaged(Damage::Flipped(seed)), ..calm },
            FlippedBit => down(Damage::Flipped(seed), calm),
            Rewrite => {
                let rewrite = Rewriting { depth: self.rng.random_range(1..=2), replace: self.rng.random() };
                Phase { rewrite: Some(rewrite), ..calm }
            }
            _ => Phase { down: victims.into(), ..calm },
        }
    }

    /// Only the `majority` takes transactions. Then one of it forgets them, and the rest are not heard.
    fn bare_majority(&mut self, majority: &[NodeId], calm: Phase) -> Vec<Phase> {
        let both_ways = &[true, false];
        let minority: Vec<_> =
            self.topology.of(Role::Sequencer).filter(|id| !majority.contains(id)).collect();
        let (&forgetful, unheard) = majority.split_last().expect("a majority is not empty");
        let duration = calm.duration;
        let damage = vec![(forgetful, if self.rng.random() { Damage::Empty } else { Damage::Old })];
        vec![
            Phase { cuts: self.cut_both_ways(&minority, both_ways), ..calm },
            Phase { frozen: unheard.into(), down: vec![forgetful], damage, ..Phase::default() },
            Phase { frozen: unheard.into(), duration, ..Phase::default() },
        ]
    }

    /// The links between these nodes and all others: outward for `true`, and inward for `false`.
    fn cut_both_ways(&self, inside: &[NodeId], directions: &[bool]) -> Vec<Cut> {
        let outside = self.topology.nodes.iter().filter(|id| !inside.contains(id));
        let pairs = outside.flat_map(|&far| inside.iter().map(move |&near| (near, far)));
        let cut =
            |(from, to), is_outward| if is_outward { Cut { from, to } } else { Cut { from: to, to: from } };
        pairs.flat_map(|pair| directions.iter().map(move |&is_outward| cut(pair, is_outward))).collect()
    }

    /// So many nodes of a role. Half the time its leader comes first.
    fn some(&mut self, role: Role, count: usize, leaders: &[NodeId]) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.topology.of(role).collect();
        nodes.shuffle(&mut self.rng);
        if self.rng.random() {
            nodes.sort_by_key(|id| !leaders.contains(id));
        }
        nodes.truncate(count);
        nodes
    }

    fn role(&mut self) -> Role {
        Role::CORE[self.rng.random_range(0..Role::CORE.len())]
    }

    fn count(&self, role: Role) -> usize {
        self.topology.of(role).count()
    }
}

#[test]
fn a_seed_deals_the_same_rounds_and_soon_every_kind_both_alone_and_in_company() {
    let nodes = Role::CORE.into_iter().flat_map(|role| (0..3).map(move |index| NodeId { role, index }));
    let topology =
        Topology { nodes: nodes.collect(), shards: 1, slot: Duration::from_secs(1), ..Topology::default() };
    let rounds = |seed| {
        let mut fault_schedule = FaultSchedule::new(seed, KINDS, topology.clone());
        let faces = |round: Vec<Fault>| round.into_iter().map(|fault| (fault.kind, fault.victims)).collect();
        (0..2 * KINDS.len()).map(|_| faces(fault_schedule.next_round(&[]))).collect::<Vec<Vec<_>>>()
    };
    let injected = rounds(1);
    assert!(injected == rounds(1) && injected != rounds(2));
    for &kind in KINDS {
        let sizes: Vec<_> =
            injected.iter().filter(|round| round.iter().any(|fault| fault.0 == kind)).map(Vec::len).collect();
        assert!(
            sizes.contains(&1) && (SOLITARY_KINDS.contains(&kind) || sizes.iter().any(|&size| size > 1)),
            "{kind}"
        );
    }
}
