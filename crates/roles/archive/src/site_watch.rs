//! Noticing that a whole site is lost, so that no root waits for its executors.
//!
//! Executors send an archive no heartbeats, but the sequencers, resolvers and archives beside them do.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_protocol::{NodeId, Role, Site, Topology};

const WATCHED_ROLES: [Role; 3] = [Role::Sequencer, Role::Resolver, Role::Archive];
/// Silence is counted in this archive's own heartbeats, so that a pause of its own loses no site.
const SILENT_HEARTBEATS_MAX: u32 = 4;

/// For each site that has been heard, the heartbeats since.
#[derive(Default)]
pub(crate) struct SiteWatch(BTreeMap<Site, u32>);

impl SiteWatch {
    pub fn hear(&mut self, from: NodeId, topology: &Topology) {
        if WATCHED_ROLES.contains(&from.role) {
            self.0.insert(topology.site_of(from), 0);
        }
    }

    /// Counts a heartbeat of the archive `own`, and gives the sites that are lost. One node's silence shows no such thing.
    pub fn beat(&mut self, own: NodeId, topology: &Topology) -> BTreeSet<Site> {
        self.0.values_mut().for_each(|count| *count = count.saturating_add(1));
        let watched = || topology.nodes.iter().filter(|node| WATCHED_ROLES.contains(&node.role));
        let is_lost = |&(&site, &count): &(&Site, &u32)| {
            count > SILENT_HEARTBEATS_MAX
                && site != topology.site_of(own)
                && watched().filter(|&&node| topology.site_of(node) == site).count() > 1
        };
        self.0.iter().filter(is_lost).map(|(&site, _)| site).collect()
    }
}

#[test]
fn a_site_is_lost_only_while_several_nodes_there_are_silent_and_no_other_is_heard() {
    let node = |role, index| NodeId { role, index };
    let mut nodes = Vec::from_iter((0..3).flat_map(|index| WATCHED_ROLES.map(|role| node(role, index))));
    nodes.push(node(Role::Archive, 3));
    let sites = nodes.iter().map(|&node| (node, Site(node.index))).collect();
    let (topology, own) = (Topology { nodes, sites, ..Topology::default() }, node(Role::Archive, 0));
    let mut watch = SiteWatch::default();
    topology.nodes.iter().for_each(|&node| watch.hear(node, &topology));
    for beat in 1..10 {
        watch.hear(node(Role::Resolver, 2), &topology);
        let expected = BTreeSet::from_iter((beat > SILENT_HEARTBEATS_MAX).then_some(Site(1)));
        assert_eq!(watch.beat(own, &topology), expected);
    }
    watch.hear(node(Role::Sequencer, 1), &topology);
    assert!(watch.beat(own, &topology).is_empty());
}
