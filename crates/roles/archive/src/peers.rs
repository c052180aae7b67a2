//! What the other archives have lately said that they hold.

use std::collections::BTreeMap;

use keelhaul_protocol::{
    Io, NodeId, Role, Time, Topology, archive::ArchiveMessage, archive::ArchiveStatus,
    timing::ARCHIVE_TIMEOUT,
};

pub(crate) struct Peers {
    heard: BTreeMap<NodeId, (ArchiveStatus, Time)>,
    pub others: Vec<NodeId>,
}

impl Peers {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            heard: BTreeMap::new(),
            others: topology.of(Role::Archive).filter(|&peer| peer != id).collect(),
        }
    }

    pub fn hear(&mut self, peer: NodeId, status: ArchiveStatus, now: Time) {
        if self.others.contains(&peer) {
            self.heard.insert(peer, (status, now));
        }
    }

    /// A peer that is silent is taken to hold nothing.
    pub fn forget_silent(&mut self, now: Time) {
        self.heard.retain(|_, &mut (_, at)| now < at + ARCHIVE_TIMEOUT);
    }

    /// What each live peer last said.
    pub fn statuses(&self) -> impl Iterator<Item = (NodeId, &ArchiveStatus)> {
        self.heard.iter().map(|(&peer, (status, _))| (peer, status))
    }

    /// The live peers whose status passes a test.
    pub fn matching(&self, test: impl Fn(&ArchiveStatus) -> bool) -> Vec<NodeId> {
        self.heard.iter().filter(|(_, (status, _))| test(status)).map(|(&peer, _)| peer).collect()
    }

    /// One of those, at random.
    pub fn pick(&self, test: impl Fn(&ArchiveStatus) -> bool, io: &mut dyn Io) -> Option<NodeId> {
        let peers = self.matching(test);
        peers.get((io.random() as usize).checked_rem(peers.len())?).copied()
    }

    /// Whether there is any such peer.
    pub fn any(&self, test: impl Fn(&ArchiveStatus) -> bool) -> bool {
        self.heard.values().any(|(status, _)| test(status))
    }
}

pub(crate) fn send(io: &mut dyn Io, to: NodeId, message: ArchiveMessage) {
    io.send(to, message.into());
}
