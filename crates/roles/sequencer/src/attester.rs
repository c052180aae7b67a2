//! The sequencer's side of the [receipts](keelhaul_protocol::log::receipts).

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_protocol::{
    Fatal, NodeId, Time,
    archive::Position,
    keys::HaltKeys,
    log::{
        OutageKind, Witness,
        receipts::{Attestation, Testimony},
    },
    timing::FAILOVER_MAX,
};
use keelhaul_replicated_log::Replica;

use crate::{payload, witnesses};

/// Each `Time` here is an uptime.
pub struct Attester {
    id: NodeId,
    /// When receipts were last compared.
    now: Time,
    /// The gateways whose receipts this log was found to hold. Looking only once keeps them from causing reads of old files.
    compared: BTreeSet<NodeId>,
    /// The first and the furthest receipt of each other gateway. Only a match ends the first, so a proof outlasts the
    /// gateway's restart.
    unmatched: BTreeMap<NodeId, Vec<Position>>,
    /// How one of those contradicts this node's log as it leads, and since when.
    contradiction: Option<(OutageKind, Time)>,
    /// The log counts as checked until then. That lapses without a leader, as the others may meanwhile be put back.
    checked_until: Time,
}

impl Attester {
    pub fn new(id: NodeId) -> Self {
        let (now, compared, unmatched, contradiction, checked_until) = Default::default();
        Self { id, now, compared, unmatched, contradiction, checked_until }
    }

    /// Call it in every turn, before anything is appended.
    pub fn advance(&mut self, replica: &mut Replica, now: Time) -> Result<(), Fatal> {
        if replica.outage().is_some() {
            self.compared.clear();
        } else if now < self.checked_until {
            self.checked_until = now + FAILOVER_MAX;
        }
        self.compare(replica, now)
    }

    /// A follower may only lag, but a leader holds all that was committed. One that lacks a receipt's entry has been
    /// deposed, or its log was put back. Either way it must sequence nothing.
    pub fn is_contradicted(&self) -> bool {
        self.contradiction.is_some()
    }

    /// The contradiction, once a deposed leader would have stepped down.
    pub fn outage(&self) -> Option<OutageKind> {
        self.contradiction.filter(|&(_, since)| self.now >= since + FAILOVER_MAX).map(|(kind, _)| kind)
    }

    fn compare(&mut self, replica: &mut Replica, now: Time) -> Result<(), Fatal> {
        let (last, committed, leads) =
            (replica.last(), replica.committed(), replica.leader() == Some(self.id));
        let mut found = None;
        for (&gateway, shown) in &mut self.unmatched {
            while let Some(&theirs) = shown.first().filter(|it| leads || it.index <= committed) {
                let contradiction = witnesses::compare(replica, last, Witness::Node(gateway), theirs)?;
                found = found.or(contradiction);
                if contradiction.is_some() || theirs.index > committed {
                    break;
                }
                shown.remove(0);
            }
        }
        self.compared
            .extend(self.unmatched.extract_if(.., |_, shown| shown.is_empty()).map(|(gateway, _)| gateway));
        let since = self.contradiction.map_or(now, |(_, since)| since);
        (self.contradiction, self.now) = (found.filter(|_| leads).map(|kind| (kind, since)), now);
        Ok(())
    }

    /// Answers a gateway's ping. The signature of its receipt must have been verified.
    pub fn answer(
        &mut self,
        gateway: NodeId,
        testimony: Option<Testimony>,
        replica: &mut Replica,
        keys: &HaltKeys,
        now: Time,
    ) -> Result<Option<Attestation>, Fatal> {
        if replica.outage().is_some() {
            return Ok(None);
        }
        let verdict = testimony.and_then(|it| it.verdict);
        if let Some(position) = testimony.and_then(witnesses::position_of) {
            if !self.compared.contains(&gateway) {
                let shown = self.unmatched.entry(gateway).or_default();
                if shown.last().is_none_or(|known| known.index < position.index) {
                    shown.truncate(1);
                    shown.push(position);
                }
                self.compare(replica, now)?;
            }
            if !self.compared.contains(&gateway) {
                return Ok(None);
            }
            if verdict == Some(true) {
                self.checked_until = now + FAILOVER_MAX;
            }
        }
        if verdict == Some(false) {
            self.checked_until = Time::ZERO;
        }
        let (index, is_checked) = (replica.committed(), now < self.checked_until);
        let hash = payload::hash_through(replica, index)?;
        Ok(hash.map(|hash| Attestation { receipt: keys.sign_receipt(index, hash), is_checked }))
    }
}
