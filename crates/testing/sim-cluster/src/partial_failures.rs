//! Every partial failure of the network, one at a time: each link, and each node against each whole role, cut one
//! way, the other way, and both.
//!
//! The seeded runs ask whether answers stay true under any faults. This asks whether they stay *quick* under one,
//! whether settlement goes on, and whether every node's health says what is so.

use std::{collections::BTreeMap, fmt, time::Duration};

use keelhaul_clearing::{BrokerId, Seq, Transaction};
use keelhaul_gateway::{Call, Reply, Submission};
use keelhaul_protocol::{NodeId, Role, Time, Topology, results::Read, timing::HEALTHY_LAG_MAX};
use keelhaul_sim_world::World;

use crate::{cluster::Cluster, fork_detector::ForkDetector, gateway_host::CallId, scenario::Scenario};

/// How many nodes each role has, in the order of `Role::ALL`: the fewest with which any one may fail.
const COUNTS: [u16; 8] = [2, 3, 2, 4, 3, 2, 3, 1];
const SHARDS: u16 = 2;
const SLOT: Duration = Duration::from_millis(300);
/// Each gateway gets a submission, a read and a ping this often.
const STEP: Duration = Duration::from_millis(10);
/// Long enough for every node to notice, and for a batch to become final meanwhile.
const CUT_TIME: Duration = HEALTHY_LAG_MAX.saturating_add(Duration::from_millis(500));
/// The time after the cut is healed counts as part of the fault.
const RETURN_TIME: Duration = Duration::from_secs(1);
/// How long the cluster may take to start, and to be healthy again.
const RECOVERY_MAX: Duration = Duration::from_secs(10);

/// Which messages of a [`Cut`] are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Those that its node sends.
    Outgoing,
    /// Those that its node should receive.
    Incoming,
    /// All.
    Both,
}

/// The far side of a [`Cut`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peers {
    /// One node.
    Node(NodeId),
    /// Every node of a role.
    Role(Role),
}

/// One node, cut off from some others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cut {
    /// The node.
    pub node: NodeId,
    /// The others.
    pub peers: Peers,
    /// What is lost between them.
    pub direction: Direction,
}

/// What was seen at one gateway, from the cut until a while after it was healed.
#[derive(Clone, Debug, Default)]
pub struct Service {
    /// The longest that a submission waited for its result. One that got none waited for ever.
    pub longest_submit: Duration,
    /// The same for reads.
    pub longest_read: Duration,
    /// How long after the cut its pings began to send clients away for the rest of it, if they did.
    pub sent_clients_away_after: Option<Duration>,
    /// The last error that a submission got.
    pub last_error: Option<String>,
}

/// What came of one [`Cut`].
#[derive(Clone, Debug, Default)]
pub struct Effects {
    /// At each gateway.
    pub service: BTreeMap<NodeId, Service>,
    /// Whether transactions that were made during the cut became final during it.
    pub has_settled: bool,
    /// The nodes that were not ready at the end of the cut, and why.
    pub not_ready: BTreeMap<NodeId, String>,
    /// Whether every node was ready again afterwards.
    pub has_recovered: bool,
}

fn topology() -> Topology {
    let nodes = Role::ALL.into_iter().zip(COUNTS);
    let nodes = nodes.flat_map(|(role, count)| (0..count).map(move |index| NodeId { role, index }));
    Topology { nodes: nodes.collect(), shards: SHARDS, slot: SLOT, ..Topology::default() }
}

impl Cut {
    /// Every cut of the cluster. Each runs from the same seed, so some are of the leader and some of its followers.
    pub fn all() -> Vec<Self> {
        let nodes = topology().nodes;
        let mut cuts = Vec::new();
        for &node in &nodes {
            let later_nodes = nodes.iter().filter(|&&other| other > node).map(|&other| Peers::Node(other));
            for peers in later_nodes.chain(Role::ALL.map(Peers::Role)) {
                let directions = [Direction::Outgoing, Direction::Incoming, Direction::Both];
                cuts.extend(directions.map(|direction| Self { node, peers, direction }));
            }
        }
        cuts
    }

    /// Runs a cluster under load through this cut and its healing.
    ///
    /// # Panics
    /// If the cluster does not start, a node stops, or two nodes disagree about the past.
    pub fn simulate(&self) -> Effects {
        let mut world = World::new(0);
        let fork_detector = ForkDetector::install(&mut world);
        let mut trial = Trial::new(Cluster::new(world, Scenario::with_default_settings(topology())));
        assert!(trial.run_until_healthy(), "the cluster did not start");
        trial.set_up();

        self.apply(&mut trial.cluster);
        trial.cut_at = Some(trial.cluster.world.now());
        let acknowledged_before = trial.acknowledged;
        trial.run_load(CUT_TIME);
        let has_settled = trial.finalized > acknowledged_before;
        let reason = |id| (id, trial.cluster.report(id).not_ready.unwrap_or_default());
        let not_ready = trial.cluster.unhealthy().into_iter().map(reason).collect();

        trial.cluster.world.heal();
        trial.cut_at = None;
        trial.run_load(RETURN_TIME);
        let has_recovered = trial.run_until_healthy();
        trial.cluster.check_failures().expect("no node stops");
        assert_eq!(fork_detector.borrow().violation, None);
        Effects { service: trial.service, has_settled, not_ready, has_recovered }
    }

    fn apply(&self, cluster: &mut Cluster) {
        let peers = match self.peers {
            Peers::Node(peer) => vec![peer],
            Peers::Role(role) => cluster.of(role),
        };
        for peer in peers.into_iter().filter(|&peer| peer != self.node) {
            if self.direction != Direction::Incoming {
                cluster.world.cut(self.node, peer);
            }
            if self.direction != Direction::Outgoing {
                cluster.world.cut(peer, self.node);
            }
        }
    }
}

impl fmt::Display for Cut {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lost = match self.direction {
            Direction::Outgoing => "cannot send to",
            Direction::Incoming => "cannot hear",
            Direction::Both => "is cut from",
        };
        match self.peers {
            Peers::Node(peer) => write!(formatter, "{} {lost} {peer}", self.node),
            Peers::Role(role) => write!(formatter, "{} {lost} any {role}", self.node),
        }
    }
}

/// A cluster, and clients that stay with their gateways whatever happens.
struct Trial {
    cluster: Cluster,
    setup: Vec<Transaction>,
    traffic: Box<dyn Iterator<Item = Transaction>>,
    /// The gateway, the call and the time of each that is unanswered.
    pending: BTreeMap<CallId, (NodeId, Call, Time)>,
    last_call_id: CallId,
    /// Set while the cut lasts.
    cut_at: Option<Time>,
    acknowledged: Seq,
    finalized: Seq,
    service: BTreeMap<NodeId, Service>,
}

impl Trial {
    fn new(mut cluster: Cluster) -> Self {
        cluster.nodes().into_iter().for_each(|id| cluster.start(id));
        let traffic = cluster.scenario.traffic(0);
        Self {
            cluster,
            setup: traffic.setup,
            traffic: traffic.endless,
            pending: BTreeMap::new(),
            last_call_id: 0,
            cut_at: None,
            acknowledged: Seq(0),
            finalized: Seq(0),
            service: BTreeMap::new(),
        }
    }

    fn set_up(&mut self) {
        let setup = submission(std::mem::take(&mut self.setup));
        self.cluster.call_and_wait(setup).expect("the set-up is taken");
        self.run_load(10 * STEP);
        self.service.clear();
    }

    /// Runs without new load until every node is ready and every call is answered. False if that takes too long.
    fn run_until_healthy(&mut self) -> bool {
        let end = self.cluster.world.now() + RECOVERY_MAX;
        while !self.pending.is_empty() || !self.cluster.unhealthy().is_empty() {
            if self.cluster.world.now() > end {
                return false;
            }
            self.wait(STEP);
        }
        true
    }

    fn run_load(&mut self, duration: Duration) {
        for step in 0..duration.div_duration_f64(STEP) as u64 {
            for gateway in self.cluster.of(Role::Gateway) {
                let submit = submission(self.traffic.by_ref().take(2));
                let read = Call::Read { read: Read::Keys, min_seq: Some(self.acknowledged) };
                let overview = step.is_multiple_of(20).then_some(Call::Overview);
                for call in [submit, read, Call::Ping].into_iter().chain(overview) {
                    self.last_call_id += 1;
                    self.pending.insert(self.last_call_id, (gateway, call.clone(), self.cluster.world.now()));
                    self.cluster.call(gateway, self.last_call_id, call);
                }
            }
            self.wait(STEP);
        }
    }

    fn wait(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 2 {
            self.cluster.world.run_for(Duration::from_millis(2));
            for (call_id, reply) in self.cluster.take_replies() {
                // Calls of the set-up may have been answered while it was awaited.
                let Some((gateway, call, sent_at)) = self.pending.remove(&call_id) else { continue };
                let now = self.cluster.world.now();
                let service = self.service.entry(gateway).or_default();
                match (call, reply) {
                    (_, Ok(Reply::Results(results, _))) => {
                        service.longest_submit = service.longest_submit.max(now - sent_at);
                        self.acknowledged =
                            results.iter().fold(self.acknowledged, |last, &(seq, _)| last.max(seq));
                    }
                    (_, Ok(Reply::Pong { is_connected, .. })) => match self.cut_at {
                        Some(_) if is_connected => service.sent_clients_away_after = None,
                        Some(cut_at) => drop(service.sent_clients_away_after.get_or_insert(now - cut_at)),
                        None => {}
                    },
                    (_, Ok(Reply::Overview(overview))) => {
                        self.finalized = self.finalized.max(overview.settled.finalized)
                    }
                    (_, Ok(_)) => service.longest_read = service.longest_read.max(now - sent_at),
                    (Call::Submit(_), Err(failure)) => {
                        service.longest_submit = Duration::MAX;
                        if self.cut_at.is_some() {
                            service.last_error = Some(failure.to_string());
                        }
                    }
                    (_, Err(_)) => service.longest_read = Duration::MAX,
                }
            }
        }
    }
}

fn submission(transactions: impl IntoIterator<Item = Transaction>) -> Call {
    Call::Submit(Submission {
        broker: BrokerId::VENUE,
        stream: None,
        transactions: transactions.into_iter().collect(),
    })
}
