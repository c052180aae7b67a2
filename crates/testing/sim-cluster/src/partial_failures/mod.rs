//! Every partial failure of the network, one at a time: each link, and each node against each whole role, cut one
//! way, the other way, and both. Also the loss of a whole site.
//!
//! The seeded runs ask whether answers stay true under any faults. This asks whether they stay *quick* under one,
//! whether settlement goes on, and whether every node's health says what is so.

mod far_site;
mod trial;

use std::{fmt, time::Duration};

use keelhaul_protocol::{NodeId, Role, Site, Topology};

pub use self::far_site::FarSite;
use self::trial::Trial;
pub use self::trial::{Effects, Service};
use crate::{cluster::Cluster, scenario::Scenario};

/// How many nodes each role has, in the order of `Role::ALL`: the fewest with which any one may fail.
const COUNTS: [u16; 8] = [2, 3, 2, 4, 3, 2, 3, 1];
const SHARDS: u16 = 2;
const SLOT: Duration = Duration::from_millis(300);
/// The time after a cut is healed counts as part of the fault.
const RETURN_TIME: Duration = Duration::from_secs(1);
/// A site's return ends with the leader's handover to it.
const SITE_RETURN_TIME: Duration = Duration::from_secs(7);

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
            for peers in later_nodes.chain(Role::CORE.map(Peers::Role)) {
                let directions = [Direction::Outgoing, Direction::Incoming, Direction::Both];
                cuts.extend(directions.map(|direction| Self { node, peers, direction }));
            }
        }
        cuts
    }

    /// Runs a cluster under load through this cut and its healing.
    pub fn simulate(&self) -> Effects {
        Trial::start(Scenario::with_default_settings(topology()), |_| Duration::ZERO)
            .run(|cluster| self.apply(cluster), RETURN_TIME)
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

/// Runs a cluster of three sites under load, through the loss of one and its return. Each of the first two has a
/// gateway, a resolver and every shard, and the third only completes the majorities.
pub fn lose_site(lost: Site, round_trip: Duration) -> Effects {
    let mut topology = topology();
    let site =
        |node: NodeId| Site(if node.role == Role::Executor { node.index / SHARDS } else { node.index });
    topology.sites = topology.nodes.iter().map(|&node| (node, site(node))).collect();
    Trial::start(Scenario::with_default_settings(topology), |_| round_trip)
        .run(|cluster| isolate(cluster, lost), SITE_RETURN_TIME)
}

fn isolate(cluster: &mut Cluster, site: Site) {
    let (inside, outside): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|&node| cluster.scenario.topology.site_of(node) == site);
    for (&node, &peer) in inside.iter().flat_map(|node| outside.iter().map(move |peer| (node, peer))) {
        Cut { node, peers: Peers::Node(peer), direction: Direction::Both }.apply(cluster);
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
