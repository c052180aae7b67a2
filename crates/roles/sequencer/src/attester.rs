//! The sequencer's side of the [receipts](keelhaul_protocol::log::receipts).

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_protocol::{
    Fatal, NodeId, Time,
    archive::Position,
    keys::HaltKeys,
    log::{
        OutageKind, SequencerStatus, Witness,
        receipts::{Attestation, Testimony},
    },
    timing::{FAILOVER_MAX, log_limited},
};
use keelhaul_replicated_log::Replica;

use crate::{lineage::Lineage, payload, witnesses};

/// A receipt that the log has yet to be found to hold.
struct Claim {
    witness: Witness,
    theirs: Position,
    heard_at: Time,
    /// How it is known to be of another history. That stands once the entry is pruned.
    proof: Option<OutageKind>,
}

/// Each `Time` here is an uptime.
pub struct Attester {
    id: NodeId,
    /// When receipts were last compared.
    now: Time,
    /// The gateways whose receipts this log was found to hold. Looking only once keeps them from causing reads of old files.
    compared: BTreeSet<NodeId>,
    /// The first and the furthest receipt of each other gateway. Only a match ends the first, so a proof outlasts the
    /// gateway's restart. One that a follower has reported is under that follower's name.
    unmatched: BTreeMap<NodeId, Vec<Claim>>,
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
    pub fn advance(&mut self, replica: &mut Replica, lineage: &mut Lineage, now: Time) -> Result<(), Fatal> {
        if replica.outage().is_some() {
            self.compared.clear();
        } else if now < self.checked_until {
            self.checked_until = now + FAILOVER_MAX;
        }
        self.compare(replica, lineage, now)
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

    /// What a follower must report to its leader, which the gateway may not reach: a receipt that contradicts what is
    /// committed, or one that the leader should have reached by now.
    pub fn doubt(&self, replica: &Replica) -> Option<OutageKind> {
        let last = replica.head()?;
        self.unmatched.values().flatten().find_map(|&Claim { witness, theirs, heard_at, proof }| {
            let is_overdue = theirs.index > last && self.now >= heard_at + FAILOVER_MAX;
            proof.or(is_overdue.then_some(OutageKind::Shorter { witness, theirs, last }))
        })
    }

    /// Takes such a report. It proves nothing by itself unless the follower has committed that far.
    pub fn hear_doubt(&mut self, follower: NodeId, status: SequencerStatus) {
        use OutageKind::{Forked, Parted, Shorter};
        let kind = status.outage.map(|outage| outage.kind);
        if let Some(
            Shorter { witness, theirs, .. } | Forked { witness, theirs, .. } | Parted { witness, theirs },
        ) = kind
        {
            let proof = kind.filter(|_| theirs.index <= status.committed);
            let claim = Claim { witness, theirs, heard_at: self.now, proof };
            self.unmatched.entry(follower).or_insert_with(|| vec![claim]);
        }
    }

    fn compare(&mut self, replica: &mut Replica, lineage: &mut Lineage, now: Time) -> Result<(), Fatal> {
        let (last, committed, leads) =
            (replica.last(), replica.committed(), replica.leader() == Some(self.id));
        let (mut found, mut unjudged) = (None, BTreeSet::new());
        for (&shower, shown) in &mut self.unmatched {
            while let Some(claim) = shown.first_mut().filter(|it| leads || it.theirs.index <= committed) {
                let &mut Claim { witness, theirs, proof, .. } = claim;
                let contradiction = match witnesses::compare(replica, last, witness, theirs)? {
                    Some(contradiction) => contradiction,
                    None => match lineage.holds(replica, theirs)? {
                        Some(holds) => (!holds).then_some(OutageKind::Parted { witness, theirs }),
                        None => {
                            log_limited!(warn, %witness, "cannot check a receipt until a peer tells of the pruned log");
                            unjudged.insert(shower);
                            proof
                        }
                    },
                };
                if theirs.index <= committed {
                    claim.proof = contradiction;
                }
                found = found.or(contradiction);
                if contradiction.is_some() || theirs.index > committed {
                    break;
                }
                shown.remove(0);
            }
        }
        // What could not be judged does not pass. Its gateway gets no other receipt, and so shows it again.
        let ended = self.unmatched.extract_if(.., |_, shown| shown.is_empty()).map(|(gateway, _)| gateway);
        self.compared.extend(ended.filter(|gateway| !unjudged.contains(gateway)));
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
        lineage: &mut Lineage,
        keys: &HaltKeys,
        now: Time,
    ) -> Result<Option<Attestation>, Fatal> {
        if !replica.is_ready() || replica.outage().is_some() {
            return Ok(None);
        }
        let verdict = testimony.and_then(|it| it.verdict);
        if let Some(position) = testimony.and_then(witnesses::position_of) {
            if !self.compared.contains(&gateway) {
                let shown = self.unmatched.entry(gateway).or_default();
                if shown.last().is_none_or(|known| known.theirs.index < position.index) {
                    shown.truncate(1);
                    shown.push(Claim {
                        witness: Witness::Node(gateway),
                        theirs: position,
                        heard_at: now,
                        proof: None,
                    });
                }
                self.compare(replica, lineage, now)?;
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
