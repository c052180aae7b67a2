//! Checking a cold start against all that was made from the log.
//!
//! If most of the sequencers' disks are put back to an older copy, their logs agree with each other, and would give out
//! numbers a second time. But such a change takes a restart of the majority. So at a cold start each sequencer asks the
//! *witnesses* how far they have come: the archives, which also say where the store ends, the resolvers and the
//! executors. The gateways show their receipts unasked. It joins only if its log holds all that they do. Until then nothing
//! is appended, so no fork is ever made.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Fatal, Io, NodeId, Role, Time, Topology,
    archive::Position,
    log::{LogIndex, LogMessage, Outage, OutageKind, Witness, receipts::Testimony},
    timing::Periodic,
};
use keelhaul_replicated_log::Replica;

use crate::payload;

const ROLES: [Role; 3] = [Role::Archive, Role::Resolver, Role::Executor];
const ASK_PERIOD: Duration = Duration::from_millis(50);
/// Once enough archives have answered, the other witnesses have this long. A link that is up takes far less.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Witnesses {
    /// The furthest that each has shown. It stands even if the witness then stops, or loses its disk.
    shown: BTreeMap<Witness, Position>,
    /// The archives that have read the store.
    store_readers: Vec<NodeId>,
    /// When those became half of all archives.
    had_enough_at: Option<Time>,
    timer: Periodic,
}

impl Witnesses {
    /// Begins by holding back a cold start of this replica.
    pub fn new(replica: &mut Replica) -> Self {
        replica.object_to_cold_start(Some(OutageKind::Unwitnessed.into()));
        replica.note_witnessed(Default::default());
        let (shown, store_readers) = Default::default();
        Self { shown, store_readers, had_enough_at: None, timer: Periodic::new(ASK_PERIOD) }
    }

    pub fn hear(&mut self, from: NodeId, held: Position, store_end: Option<Position>) {
        if store_end.is_some() && !self.store_readers.contains(&from) {
            self.store_readers.push(from);
        }
        let store = store_end.map(|end| (Witness::Store, end));
        for (witness, position) in store.into_iter().chain([(Witness::Node(from), held)]) {
            let known = self.shown.entry(witness).or_insert(position);
            if position.index > known.index {
                *known = position;
            }
        }
    }

    /// The signature of its receipt must have been verified.
    pub fn hear_gateway(&mut self, gateway: NodeId, testimony: Option<Testimony>) {
        self.hear(gateway, testimony.and_then(position_of).unwrap_or_default(), None);
    }

    /// Has the next review come at once.
    pub fn hasten(&mut self) {
        self.timer = Periodic::new(ASK_PERIOD);
    }

    /// While the log has no leader or changes its epoch, keeps asking, and tells the replica what speaks against a cold start from its log.
    pub fn review(
        &mut self,
        replica: &mut Replica,
        topology: &Topology,
        io: &mut dyn Io,
    ) -> Result<(), Fatal> {
        let now = io.now();
        if !self.timer.due(now) {
            return Ok(());
        }
        if !replica.needs_review() {
            *self = Self { timer: self.timer.clone(), ..Self::new(replica) };
            return Ok(());
        }
        let witnesses = ROLES.into_iter().flat_map(|role| topology.of(role));
        witnesses.clone().for_each(|witness| io.send(witness, LogMessage::AskWitness.into()));
        if 2 * self.store_readers.len() >= topology.of(Role::Archive).count() {
            self.had_enough_at.get_or_insert(now);
        }
        let is_awaited = |id: &NodeId| match self.had_enough_at {
            None => id.role == Role::Archive && !self.store_readers.contains(id),
            Some(since) => now < since + STRAGGLER_TIMEOUT && !self.shown.contains_key(&Witness::Node(*id)),
        };
        let waiting_for: Vec<_> = witnesses.chain(topology.of(Role::Gateway)).filter(is_awaited).collect();
        let objection = match self.contradiction(replica)? {
            Some(kind) => Some(kind.into()),
            None if waiting_for.is_empty() => None,
            None => Some(Outage { kind: OutageKind::Unwitnessed, waiting_for }),
        };
        replica.object_to_cold_start(objection);
        replica.note_witnessed(self.prunable(topology));
        Ok(())
    }

    /// How far the true log can have been pruned. That takes both the store and most archives, so either shows it if the
    /// other has lost its data. One archive may be of another history, and so may any node that has loaded its state from it.
    fn prunable(&self, topology: &Topology) -> LogIndex {
        let held = |witness| self.shown.get(&witness).map_or(LogIndex(0), |held| held.index);
        let mut archives: Vec<_> = self.store_readers.iter().map(|&id| held(Witness::Node(id))).collect();
        archives.sort_unstable();
        let by_most = archives.into_iter().nth_back(topology.of(Role::Archive).count() / 2);
        held(Witness::Store).max(by_most.unwrap_or_default())
    }

    fn contradiction(&self, replica: &mut Replica) -> Result<Option<OutageKind>, Fatal> {
        let last = replica.last();
        for (&witness, &theirs) in &self.shown {
            if let Some(kind) = compare(replica, last, witness, theirs)?.flatten() {
                return Ok(Some(kind));
            }
        }
        Ok(None)
    }
}

pub fn position_of(Testimony { receipt, seq, .. }: Testimony) -> Option<Position> {
    receipt.map(|receipt| Position { index: receipt.index, seq, hash: receipt.hash, ..Position::default() })
}

/// Says how a witness contradicts the log up to `last`, if it does. There is no answer where that is pruned or damaged.
/// A node that differs there stops at the next link.
pub fn compare(
    replica: &mut Replica,
    last: LogIndex,
    witness: Witness,
    theirs: Position,
) -> Result<Option<Option<OutageKind>>, Fatal> {
    if theirs.index > last {
        return Ok(Some(Some(OutageKind::Shorter { witness, theirs, last })));
    }
    let ours = payload::hash_through(replica, theirs.index)?;
    Ok(ours.map(|ours| (ours != theirs.hash).then_some(OutageKind::Forked { witness, theirs, ours })))
}
