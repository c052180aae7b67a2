//! Where requests wait.
//!
//! Brokers can ask far more than an archive can answer, as when they all resend after an outage. So their
//! lookups have a queue of their own, and the requests that keep the cluster going never stand behind them.
//! Nor is work spent on a lookup that is already queued, or that has waited so long that nobody may be
//! left to hear the answer.

use std::{
    collections::{BTreeSet, VecDeque},
    mem::discriminant,
    time::Duration,
};

use keelhaul_clearing::PARTITIONS;
use keelhaul_protocol::{
    NodeId, Role, Time,
    archive::{ArchiveMessage, Delta},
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
}

pub(crate) struct PendingRequest {
    pub from: NodeId,
    pub request: ArchiveMessage,
    until: Time,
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
}

#[derive(Default)]
pub(crate) struct RequestQueues {
    queues: [VecDeque<PendingRequest>; 2],
    /// Those in the brokers' queue.
    lookups: BTreeSet<(NodeId, u64)>,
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
        self.requeue(PendingRequest { from, request, until: now + REQUEST_TIMEOUT, deltas: Vec::new() }, now);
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
        let priority = if pending.lookup().is_some() { Priority::Brokers } else { Priority::Cluster };
        let queue = &mut self.queues[priority as usize];
        if now < pending.until
            && queue.len() < QUEUED_MAX
            && pending.lookup().is_none_or(|it| self.lookups.insert(it))
        {
            queue.push_back(pending);
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Seq, Shard};
    use keelhaul_protocol::archive::Lookup;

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
