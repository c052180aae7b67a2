//! Answering peers that are recovering. An answer describes the disk, so it waits for this turn's fsync.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_protocol::{Fatal, Io};

use super::Fingerprint;
use crate::{
    log::Position,
    member::Member,
    persistence::Durable,
    proposals::Proposals,
    window::RANGE_BYTES_MAX,
    wire::{Incarnation, LogRange, LogState, Peer, PeerMessage, RecoveryRequest, Stage},
};

#[derive(Debug, Default)]
pub struct RecoveryServer {
    requests: BTreeMap<Peer, RecoveryRequest>,
    /// After which index each peer wants entries, and how many bytes of them.
    fetches: BTreeMap<Peer, (u64, usize)>,
    /// The entry that this replica made, as leader, on first hearing of a peer's incarnation.
    markers: BTreeMap<Peer, (Incarnation, Position)>,
}

impl RecoveryServer {
    pub fn on_request(
        &mut self,
        member: &Member,
        proposals: &mut Proposals,
        from: Peer,
        request: RecoveryRequest,
        is_outlived: bool,
    ) {
        self.requests.insert(from, request);
        if member.is_leader() && !is_outlived && self.marker(member, from, request.incarnation).is_none() {
            let marker = Position { term: member.raft.term, index: proposals.enqueue(member, Bytes::new()) };
            self.markers.insert(from, (request.incarnation, marker));
        }
    }

    pub fn on_fetch(&mut self, from: Peer, after: u64, bytes: usize) {
        self.fetches.insert(from, (after, bytes.min(RANGE_BYTES_MAX)));
    }

    pub fn answer(
        &mut self,
        _: &Durable,
        member: &Member,
        incarnation: Incarnation,
        stage: Stage,
        foreign_at: Option<u64>,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        let last = member.log().last();
        let committed = member.committed();
        for (peer, request) in std::mem::take(&mut self.requests) {
            let marker =
                self.marker(member, peer, request.incarnation).filter(|marker| marker.index <= committed);
            let (fingerprint, contradiction) =
                (Fingerprint::of(member)?, request.fingerprint.contradiction(member)?.or(foreign_at));
            let state = LogState {
                incarnation,
                stage,
                term: member.raft.term,
                last,
                marker,
                fingerprint,
                contradiction,
                roster: member.log().roster_at(last.index),
            };
            member.send(peer, &PeerMessage::LogState(request, state), io);
        }
        for (peer, (after, bytes)) in std::mem::take(&mut self.fetches) {
            let mut log = member.log_mut();
            let pruned = log.pruned();
            let Some(previous) = log.position(after.clamp(pruned.index, last.index)) else { continue };
            let entries = log.read(previous.index + 1, last.index, bytes)?;
            let roster = log.roster_at(pruned.index);
            let range = LogRange { incarnation, pruned, previous, entries, last, committed, roster };
            member.send(peer, &PeerMessage::LogRange(range), io);
        }
        Ok(())
    }

    /// A marker of an earlier term may have been overwritten, and so proves nothing.
    fn marker(&self, member: &Member, peer: Peer, incarnation: Incarnation) -> Option<Position> {
        let &(marked, marker) = self.markers.get(&peer)?;
        (marked == incarnation && marker.term == member.raft.term).then_some(marker)
    }
}
