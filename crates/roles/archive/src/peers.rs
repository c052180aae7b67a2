//! What the other archives have lately said that they hold.

use std::collections::BTreeMap;

use keelhaul_protocol::{Io, NodeId, Time, archive::ArchiveStatus, timing::ARCHIVE_TIMEOUT};

#[derive(Default)]
pub(crate) struct Peers {
    heard: BTreeMap<NodeId, (ArchiveStatus, Time)>,
}

impl Peers {
    pub fn hear(&mut self, peer: NodeId, status: ArchiveStatus, now: Time) {
        self.heard.insert(peer, (status, now));
    }

    /// A peer that is silent is taken to hold nothing.
    pub fn forget_silent(&mut self, now: Time) {
        self.heard.retain(|_, &mut (_, at)| now < at + ARCHIVE_TIMEOUT);
    }

    /// What each live peer last said.
    pub fn statuses(&self) -> impl Iterator<Item = (NodeId, &ArchiveStatus)> {
        self.heard.iter().map(|(&peer, (status, _))| (peer, status))
    }

    /// One of the live peers whose status passes a test, at random.
    pub fn pick(&self, test: impl Fn(&ArchiveStatus) -> bool, io: &mut dyn Io) -> Option<NodeId> {
        let peers: Vec<_> = self.statuses().filter(|(_, status)| test(status)).collect();
        Some(peers[(io.random() as usize).checked_rem(peers.len())?].0)
    }

    /// Whether there is any such peer.
    pub fn any(&self, test: impl Fn(&ArchiveStatus) -> bool) -> bool {
        self.heard.values().any(|(status, _)| test(status))
    }
}
