//! Where requests wait.
//!
//! Brokers can ask far more than an archive can answer, as when they all resend after an outage. So their
//! lookups have a queue of their own, and the requests that keep the cluster going never stand behind them.
//! Nor is work spent on a lookup that is already queued, or that has waited so long that nobody may be
//! left to hear the answer.
//!
//! To find a number of a stream takes as long as its broker has many streams. So those *searches* have a third queue, in
//! which the brokers take turns.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::discriminant,
    time::Duration,
};

use keelhaul_clearing::{BrokerId, PARTITIONS};
use keelhaul_protocol::{
    NodeId, Role, Time,
    archive::{ArchiveMessage, Delta, Lookup},
};

/// How long a request may wait, for its turn or for what it asks about.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Room in each queue for all the requests that a dead gateway's brokers repeat at once.
const QUEUED_MAX: usize = 16_384;

/// Whom a queue is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    Cluster,
    Brokers,
    Searches,
}

pub(crate) struct PendingRequest {
    pub from: NodeId,
    pub request: ArchiveMessage,
    until: Time,
    /// Its queue is in the order of these.
    turn: u64,
    /// The part of a long answer that earlier turns gathered.
    pub deltas: Vec<Delta>,
}

impl PendingRequest {
    /// Whether it has waited for half of the time that it may.
    pub fn is_half_over(&self, now: Time) -> bool {
        now + REQUEST_TIMEOUT / 2 >= self.until
    }

    /// What tells a broker's lookup from others, and not from its own repeats.
    fn lookup(&self) -> Option<(NodeId, u64)> {
        let ArchiveMessage::Lookup { id, .. } = self.request else { return None };
        (self.from.role == Role::Gateway).then_some((self.from, id))
    }

    /// The broker whose stream it searches for.
    fn searcher(&self) -> Option<BrokerId> {
        match &self.request {
            ArchiveMessage::Lookup { lookup: Lookup::Reference { reference, .. }, .. } => {
                reference.stream().map(|(stream, _)| stream.broker)
            }
            _ => None,
        }
    }

    fn priority(&self) -> Priority {
        match (self.lookup(), self.searcher()) {
            (None, _) => Priority::Cluster,
            (_, None) => Priority::Brokers,
            (_, Some(_)) => Priority::Searches,
        }
    }
}

#[derive(Default)]
pub(crate) struct RequestQueues {
    queues: [VecDeque<PendingRequest>; 3],
    /// The brokers' lookups in them.
    lookups: BTreeSet<(NodeId, u64)>,
    /// The turn that each broker's latest search was given.
    turns: BTreeMap<BrokerId, u64>,
}

impl RequestQueues {
    /// Queues a request. Lookups aside, a node's request replaces its last of that kind.
    pub fn take(&mut self, from: NodeId, request: ArchiveMessage, now: Time) {
        let kind = discriminant(&request);
        match request {
            ArchiveMessage::GetDeltas { shard, .. } | ArchiveMessage::GetCheckpoint { shard, .. }
                if shard.index >= shard.count || shard.count > PARTITIONS =>
            {
                return;
            }
            ArchiveMessage::Lookup { .. } => {}
            _ => self.queues[Priority::Cluster as usize]
                .retain(|old| (old.from, discriminant(&old.request)) != (from, kind)),
        }
        let mut pending =
            PendingRequest { from, request, until: now + REQUEST_TIMEOUT, turn: 0, deltas: Vec::new() };
        if !self.admit(&pending, now) {
            return;
        }
        let queue = &mut self.queues[pending.priority() as usize];
        if let Some(broker) = pending.searcher().filter(|_| pending.priority() == Priority::Searches) {
            if queue.is_empty() {
                self.turns.clear();
            }
            let latest = self.turns.entry(broker).or_default();
            *latest = queue.front().map_or(0, |first| first.turn).max(*latest + 1);
            pending.turn = *latest;
        }
        queue.insert(queue.partition_point(|other| other.turn <= pending.turn), pending);
    }

    pub fn len(&self, priority: Priority) -> usize {
        self.queues[priority as usize].len()
    }

    /// Takes out the request whose turn it is.
    pub fn next(&mut self, priority: Priority, now: Time) -> Option<PendingRequest> {
        loop {
            let pending = self.queues[priority as usize].pop_front()?;
            if let Some(lookup) = pending.lookup() {
                self.lookups.remove(&lookup);
            }
            if priority == Priority::Cluster || now < pending.until {
                return Some(pending);
            }
        }
    }

    /// Puts a request at the back of its queue, unless its time is over.
    pub fn requeue(&mut self, pending: PendingRequest, now: Time) {
        if self.admit(&pending, now) {
            let queue = &mut self.queues[pending.priority() as usize];
            let turn = queue.back().map_or(pending.turn, |last| last.turn);
            queue.push_back(PendingRequest { turn, ..pending });
        }
    }

    /// Says whether a request is to be queued, and if so counts it as queued.
    fn admit(&mut self, pending: &PendingRequest, now: Time) -> bool {
        now < pending.until
            && self.len(pending.priority()) < QUEUED_MAX
            && pending.lookup().is_none_or(|it| self.lookups.insert(it))
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Seq, Shard};
    use keelhaul_protocol::log::{Reference, StreamId};

    use super::*;

    const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };
    const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };

    fn lookup(id: u64) -> ArchiveMessage {
        ArchiveMessage::Lookup { id, lookup: Lookup::HeaderOf(Seq(id)) }
    }

    #[test]
    fn a_flood_of_lookups_neither_shuts_out_nor_delays_a_node_that_is_starting() {
        let mut queues = RequestQueues::default();
        (0..2 * QUEUED_MAX as u64).for_each(|id| queues.take(GATEWAY, lookup(id), Time::ZERO));
        queues.take(
            RESOLVER,
            ArchiveMessage::GetCheckpoint { shard: Shard::WHOLE, index: None, page: 0 },
            Time::ZERO,
        );
        assert_eq!(queues.next(Priority::Cluster, Time::ZERO).map(|pending| pending.from), Some(RESOLVER));
    }

    fn search(id: u64, broker: u16) -> ArchiveMessage {
        let reference = Reference::Stream(StreamId { broker: BrokerId(broker), name: "desk".into() }, 1);
        ArchiveMessage::Lookup { id, lookup: Lookup::Reference { reference, min_seq: Seq(0) } }
    }

    #[test]
    fn a_flood_of_one_brokers_searches_delays_no_other_lookup() {
        let mut queues = RequestQueues::default();
        (0..1_000).for_each(|id| queues.take(GATEWAY, search(id, 1), Time::ZERO));
        for request in [search(1_000, 2), search(1_001, 2), lookup(1_002)] {
            queues.take(GATEWAY, request, Time::ZERO);
        }
        let mut next = |priority| queues.next(priority, Time::ZERO).unwrap().lookup().unwrap().1;
        assert_eq!(next(Priority::Brokers), 1_002);
        assert_eq!([Priority::Searches; 5].map(next), [0, 1_000, 1, 1_001, 2]);
    }

    #[test]
    fn no_work_goes_to_a_lookup_that_is_repeated_or_stale() {
        let mut queues = RequestQueues::default();
        for (id, now) in [
            (1, Time::ZERO),
            (2, REQUEST_TIMEOUT / 2),
            (2, REQUEST_TIMEOUT / 2),
            (1, REQUEST_TIMEOUT / 2),
            (3, REQUEST_TIMEOUT),
        ] {
            queues.take(GATEWAY, lookup(id), now);
        }
        let served: Vec<_> =
            std::iter::from_fn(|| queues.next(Priority::Brokers, REQUEST_TIMEOUT)?.lookup()).collect();
        assert_eq!(served, [(GATEWAY, 2), (GATEWAY, 3)]);
    }
}
