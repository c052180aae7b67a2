//! Where requests wait.
//!
//! Brokers can ask far more than an archive can answer, as when they all resend after an outage. So their
//! lookups have a line of their own, and the requests that keep the cluster going never stand behind them.
//! Nor is work spent on a lookup that is already in line, or that has waited so long that nobody may be
//! left to hear the answer.

use std::{
    collections::{BTreeSet, VecDeque},
    mem::discriminant,
    time::Duration,
};

use keelhaul_clearing::PARTITIONS;
use keelhaul_protocol::{
    NodeId, Role, Time,
    archive::{ArchiveMessage, Delta, Run},
};

/// How long a request may wait, for its turn or for what it asks about.
const HOLD: Duration = Duration::from_secs(1);
/// Room in each line for all the requests that a dead gateway's brokers repeat at once.
const WAITING_MAX: usize = 16_384;

/// Who a line is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Patrons {
    Cluster,
    Brokers,
}

pub(crate) struct Waiting {
    pub from: NodeId,
    pub request: ArchiveMessage,
    until: Time,
    /// The part of a long answer that earlier turns gathered.
    pub deltas: Vec<Delta>,
    pub runs: Vec<Run>,
}

impl Waiting {
    pub fn is_begun(&self) -> bool {
        !self.deltas.is_empty() || !self.runs.is_empty()
    }

    /// Whether it has waited for half of the time that it may.
    pub fn is_half_over(&self, now: Time) -> bool {
        now + HOLD / 2 >= self.until
    }

    /// What tells a lookup from others, and not from its own repeats.
    fn lookup(&self) -> Option<(NodeId, u64)> {
        if let ArchiveMessage::Lookup { id, .. } = self.request { Some((self.from, id)) } else { None }
    }

    fn patrons(&self) -> Patrons {
        if self.from.role == Role::Gateway && self.lookup().is_some() {
            Patrons::Brokers
        } else {
            Patrons::Cluster
        }
    }
}

#[derive(Default)]
pub(crate) struct Lines {
    lines: [VecDeque<Waiting>; 2],
    /// Those in the brokers' line.
    lookups: BTreeSet<(NodeId, u64)>,
    pub answered_count: u64,
}

impl Lines {
    /// Lines a request up. Lookups aside, a node's request replaces its last of that kind.
    pub fn take(&mut self, from: NodeId, request: ArchiveMessage, now: Time) {
        let kind = discriminant(&request);
        match request {
            ArchiveMessage::WantDeltas { shard, .. } | ArchiveMessage::WantCheckpoint { shard, .. }
                if shard.index >= shard.count || shard.count > PARTITIONS =>
            {
                return;
            }
            ArchiveMessage::Lookup { .. } => {}
            _ => self.lines[Patrons::Cluster as usize]
                .retain(|old| (old.from, discriminant(&old.request)) != (from, kind)),
        }
        self.put_back(
            Waiting { from, request, until: now + HOLD, deltas: Vec::new(), runs: Vec::new() },
            now,
        );
    }

    pub fn waiting_count(&self, patrons: Patrons) -> usize {
        self.lines[patrons as usize].len()
    }

    /// Takes out the request whose turn it is.
    pub fn next(&mut self, patrons: Patrons, now: Time) -> Option<Waiting> {
        loop {
            let waiting = self.lines[patrons as usize].pop_front()?;
            if let Some(lookup) = waiting.lookup() {
                self.lookups.remove(&lookup);
            }
            if patrons == Patrons::Cluster || now < waiting.until || waiting.is_begun() {
                return Some(waiting);
            }
        }
    }

    /// A request goes to the back, except a broker's that is half answered, which might not last another round.
    pub fn put_back(&mut self, waiting: Waiting, now: Time) {
        let (patrons, line) = (waiting.patrons(), &mut self.lines[waiting.patrons() as usize]);
        let brokers_lookup = waiting.lookup().filter(|_| patrons == Patrons::Brokers);
        let has_place = (now < waiting.until || brokers_lookup.is_some() && waiting.is_begun())
            && line.len() < WAITING_MAX;
        if !has_place || brokers_lookup.is_some_and(|lookup| !self.lookups.insert(lookup)) {
            return;
        }
        if brokers_lookup.is_some() && waiting.is_begun() {
            line.push_front(waiting)
        } else {
            line.push_back(waiting)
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
        let mut lines = Lines::default();
        (0..2 * WAITING_MAX as u64).for_each(|id| lines.take(GATEWAY, lookup(id), Time::ZERO));
        lines.take(
            RESOLVER,
            ArchiveMessage::WantCheckpoint { shard: Shard::WHOLE, index: None, page: 0 },
            Time::ZERO,
        );
        assert_eq!(lines.next(Patrons::Cluster, Time::ZERO).map(|waiting| waiting.from), Some(RESOLVER));
    }

    #[test]
    fn no_work_goes_to_a_lookup_that_is_repeated_or_stale() {
        let mut lines = Lines::default();
        for (id, now) in [(1, Time::ZERO), (2, HOLD / 2), (2, HOLD / 2), (1, HOLD / 2), (3, HOLD)] {
            lines.take(GATEWAY, lookup(id), now);
        }
        let served: Vec<_> = std::iter::from_fn(|| lines.next(Patrons::Brokers, HOLD)?.lookup()).collect();
        assert_eq!(served, [(GATEWAY, 2), (GATEWAY, 3)]);
    }
}
