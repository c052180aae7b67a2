//! Where requests wait.
//!
//! Brokers can ask far more than an archive can answer, as when they all resend after an outage. So their
//! lookups have a queue of their own, and the requests that keep the cluster going never stand behind them.
//! Nor is work spent on a lookup that is already queued, or that has waited so long that nobody may be
//! left to hear the answer.
//!
//! To find a number of a stream takes as long as its broker has many streams, and to cut a repeat's original out of
//! its bundle as long as that is large. So those *searches* have a third queue, in which the brokers take turns.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem::discriminant,
    time::Duration,
};

use keelhaul_clearing::{BrokerId, PARTITIONS};
use keelhaul_protocol::{
    NodeId, Role, Time,
    archive::{ArchiveMessage, Lookup},
};

use super::Range;

/// How long a request may wait, for its turn or for what it asks about.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Room in each queue for all the requests that a dead gateway's brokers repeat at once.
const QUEUED_MAX: usize = 16_384;
/// So many consecutive pages that one node has asked for can wait at once.
const PAGES_MAX: u32 = 16;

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
    pub ranges: Vec<Range>,
    /// Whether a worker will answer it.
    pub is_passed_on: bool,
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

    /// The broker whose stream or original it searches for.
    fn searcher(&self) -> Option<BrokerId> {
        match &self.request {
            ArchiveMessage::Lookup { lookup: Lookup::Reference { reference, .. }, .. } => {
                reference.stream().map(|(stream, _)| stream.broker)
            }
            ArchiveMessage::Lookup { lookup: Lookup::Entries { repeater, .. }, .. } => *repeater,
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
        let kind = |request: &ArchiveMessage| {
            let place =
                if let ArchiveMessage::GetPage { number, .. } = request { number % PAGES_MAX } else { 0 };
            (discriminant(request), place)
        };
        match request {
            ArchiveMessage::GetDeltas { shard, .. }
            | ArchiveMessage::GetCheckpoint(shard)
            | ArchiveMessage::GetPage { shard, .. }
                if shard.index >= shard.count || shard.count > PARTITIONS =>
            {
                return;
            }
            // Another firm may run a mirror, which must not be able to fill the queue.
            ArchiveMessage::Lookup { .. } if from.role != Role::Mirror => {}
            _ => self.queues[Priority::Cluster as usize]
                .retain(|old| (old.from, kind(&old.request)) != (from, kind(&request))),
        }
        let until = now + REQUEST_TIMEOUT;
        self.line_up(
            PendingRequest { from, request, until, turn: 0, ranges: Vec::new(), is_passed_on: false },
            now,
        );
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

    /// Gives a request a turn, unless its time is over or it has one. A full queue loses whichever would come last.
    pub fn line_up(&mut self, mut pending: PendingRequest, now: Time) {
        if now >= pending.until || pending.lookup().is_some_and(|it| !self.lookups.insert(it)) {
            return;
        }
        let queue = &mut self.queues[pending.priority() as usize];
        if let Some(broker) = pending.searcher().filter(|_| pending.priority() == Priority::Searches) {
            if queue.is_empty() {
                self.turns.clear();
            }
            let latest = self.turns.entry(broker).or_default();
            pending.turn = queue.front().map_or(0, |first| first.turn).max(*latest + 1);
            // One that finds no room must not put off its broker's next.
            if queue.get(QUEUED_MAX - 1).is_none_or(|last| pending.turn < last.turn) {
                *latest = pending.turn;
            }
        }
        queue.insert(queue.partition_point(|other| other.turn <= pending.turn), pending);
        if queue.len() > QUEUED_MAX
            && let Some(lookup) = queue.pop_back().and_then(|last| last.lookup())
        {
            self.lookups.remove(&lookup);
        }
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
        queues.take(RESOLVER, ArchiveMessage::GetCheckpoint(Shard::WHOLE), Time::ZERO);
        assert_eq!(queues.next(Priority::Cluster, Time::ZERO).map(|pending| pending.from), Some(RESOLVER));
    }

    #[test]
    fn a_mirror_has_one_lookup_waiting_at_most() {
        let (mut queues, mirror) = (RequestQueues::default(), NodeId { role: Role::Mirror, index: 0 });
        (0..100).for_each(|id| queues.take(mirror, lookup(id), Time::ZERO));
        assert_eq!(queues.len(Priority::Cluster), 1);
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

    fn next_search(queues: &mut RequestQueues) -> PendingRequest {
        queues.next(Priority::Searches, Time::ZERO).unwrap()
    }

    #[test]
    fn a_queue_that_one_broker_has_filled_has_room_for_anothers_searches() {
        let (mut queues, flood) = (RequestQueues::default(), 2 * QUEUED_MAX as u64);
        (0..flood).for_each(|id| queues.take(GATEWAY, search(id, 1), Time::ZERO));
        (flood..flood + 2).for_each(|id| queues.take(GATEWAY, search(id, 2), Time::ZERO));
        assert_eq!([queues.len(Priority::Searches), queues.lookups.len()], [QUEUED_MAX; 2]);
        assert_eq!([(); 4].map(|()| next_search(&mut queues).lookup().unwrap().1), [0, flood, 1, flood + 1]);
    }

    #[test]
    fn a_search_that_came_too_early_does_not_go_behind_anothers_flood() {
        let mut queues = RequestQueues::default();
        queues.take(GATEWAY, search(1_000, 2), Time::ZERO);
        (0..1_000).for_each(|id| queues.take(GATEWAY, search(id, 1), Time::ZERO));
        let early = next_search(&mut queues);
        queues.line_up(early, Time::ZERO);
        assert_eq!([(); 4].map(|()| next_search(&mut queues).lookup().unwrap().1), [0, 1, 1_000, 2]);
    }

    #[test]
    fn brokers_take_turns_to_have_their_repeats_originals_read() {
        let mut queues = RequestQueues::default();
        for (id, broker) in (0..1_000).map(|id| (id, 1)).chain([(1_000, 2)]) {
            let repeater = Some(BrokerId(broker));
            let lookup = Lookup::Entries { from: Seq(8_000), limit: 2, min_seq: Seq(0), repeater };
            queues.take(GATEWAY, ArchiveMessage::Lookup { id, lookup }, Time::ZERO);
        }
        assert_eq!(queues.len(Priority::Brokers), 0, "they hold up no other kind of lookup");
        assert_eq!([(); 3].map(|()| next_search(&mut queues).lookup().unwrap().1), [0, 1_000, 1]);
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
