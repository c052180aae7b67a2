//! Which nodes the cluster has, what each does, and where it runs.

use std::{collections::BTreeMap, fmt, str::FromStr, time::Duration};

pub use keelhaul_clearing::Shard;
pub use keelhaul_public_types::Role;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// Names a node, as in `executor-7`, which is also how text formats write it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    /// Its job.
    pub role: Role,
    /// Its number among the nodes of that role, from 0.
    pub index: u16,
}

impl NodeId {
    /// The part of an archive that signs entries, as the rest of that archive knows it. No node has this name.
    pub const SIGNER: Self = Self { role: Role::Poster, index: u16::MAX };
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{}-{}", self.role, self.index))
    }
}

impl FromStr for NodeId {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let parts = name.split_once('-').and_then(|(role, index)| Some((role, index.parse().ok()?)));
        let (role, index) =
            parts.ok_or_else(|| format!("`{name}` is not a node's name, such as executor-7"))?;
        Ok(Self { role: role.parse()?, index })
    }
}

impl Serialize for NodeId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.role, self.index).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for NodeId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(|(role, index)| Self { role, index })
        }
    }
}

/// A group of machines that are close together and may fail together, such as a data centre. Sites are numbered
/// from 0 in the operator's order of preference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Site(pub u16);

/// What every node knows about the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Topology {
    /// Every node, in order.
    pub nodes: Vec<NodeId>,
    /// How many shards the executors divide the accounts into.
    pub shards: u16,
    /// The base ledger's slot, which is also its latency.
    pub slot: Duration,
    /// The sequencers and ledgers that their logs began with, if those are not the ones in `nodes`.
    pub founders: Vec<NodeId>,
    /// Sequencers and ledgers that are no longer in `nodes`, but take part in their logs until those have let them go.
    pub leaving: Vec<NodeId>,
    /// Where each node runs. It is empty if the whole cluster is in one site.
    pub sites: BTreeMap<NodeId, Site>,
    /// What the base ledger calls this generation of the venue.
    pub generation_name: crate::settlement::GenerationName,
    /// Which bodies go to the base ledger.
    pub publish: crate::mirror::Publish,
    /// Whether the last mirror was once taken away, so that certificates can be true although `nodes` has none.
    pub had_mirrors: bool,
}

impl Topology {
    /// The nodes of one role.
    pub fn of(&self, role: Role) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.nodes.iter().copied().filter(move |node| node.role == role)
    }

    /// In a venue that never had a mirror, every certificate is a thief's.
    pub fn trusts_certificates(&self) -> bool {
        self.had_mirrors || self.of(Role::Mirror).next().is_some()
    }

    /// The nodes that the log of a role began with.
    pub fn founders_of(&self, role: Role) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let has_changed = self.founders.iter().any(|node| node.role == role);
        let nodes = if has_changed { &self.founders } else { &self.nodes };
        nodes.iter().copied().filter(move |node| node.role == role)
    }

    /// Where a node runs.
    pub fn site_of(&self, node: NodeId) -> Site {
        self.sites.get(&node).copied().unwrap_or_default()
    }

    /// Whether two nodes share a site. In a cluster without sites, all do.
    pub fn is_same_site(&self, one: NodeId, other: NodeId) -> bool {
        self.site_of(one) == self.site_of(other)
    }

    /// The nodes of one role, with those that share `origin`'s site first.
    pub fn nearest_first(&self, role: Role, origin: NodeId) -> Vec<NodeId> {
        let mut nodes: Vec<NodeId> = self.of(role).collect();
        nodes.sort_by_key(|&node| !self.is_same_site(node, origin));
        nodes
    }

    /// How often a batch is sealed.
    pub fn batch_period(&self) -> Duration {
        self.slot / 6
    }
}
