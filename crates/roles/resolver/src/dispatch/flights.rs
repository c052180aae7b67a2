//! The chunks that are out with executors, or back and waiting for their turn, whichever resolver sent them.

use std::{collections::VecDeque, ops::RangeInclusive};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    NodeId, Time,
    speculation::{ChunkHeader, PackedTraces},
};

/// One executor's work on a chunk.
#[derive(Clone, Copy)]
pub(super) struct Attempt {
    pub executor: NodeId,
    /// When the work itself should be done, the network aside.
    pub expected: Time,
    /// Whether this resolver asked for it.
    pub is_own: bool,
}

/// One chunk, from when it is sent until the validator has its traces.
pub(super) struct Flight {
    pub header: ChunkHeader,
    /// The first transaction that this flight answers for. The chunk may begin earlier, inside the flight before.
    pub first: Seq,
    /// The chunk's transactions. Of another resolver's chunk, only the range is known.
    pub seqs: Vec<Seq>,
    pub attempts: Vec<Attempt>,
    pub known_since: Time,
    pub deadline: Time,
    pub is_hedged: bool,
    /// Traces that a second executor has yet to confirm, and who made them.
    pub unconfirmed: Option<(NodeId, PackedTraces)>,
    /// Present once nothing more is awaited. They are empty if the chunk was abandoned.
    pub traces: Option<PackedTraces>,
}

impl Flight {
    pub fn new(header: ChunkHeader, seqs: Vec<Seq>, now: Time) -> Self {
        Self {
            header,
            first: header.first,
            seqs,
            attempts: Vec::new(),
            known_since: now,
            deadline: Time::ZERO,
            is_hedged: false,
            unconfirmed: None,
            traces: None,
        }
    }

    pub fn range(&self) -> RangeInclusive<Seq> {
        self.first..=self.header.last
    }

    /// Whether a chunk's traces will do for this flight. Those of `own`'s chunks do only for the flight that they
    /// were sent for, because it may have sent others before on a wrong guess at the sequence numbers.
    fn is_served_by(&self, header: &ChunkHeader, own: NodeId) -> bool {
        if header.resolver == own {
            return (header.resolver, header.number) == (self.header.resolver, self.header.number);
        }
        header.first <= self.first && self.header.last <= header.last
    }

    /// Whether an executor has worked on it, or is doing so.
    pub fn involves(&self, executor: NodeId) -> bool {
        self.attempts.iter().any(|attempt| attempt.executor == executor)
            || self.unconfirmed.as_ref().is_some_and(|(author, _)| *author == executor)
    }
}

/// Flights in the order of their first transactions. No two overlap.
#[derive(Default, derive_more::Deref, derive_more::DerefMut)]
pub(super) struct Flights(VecDeque<Flight>);

impl Flights {
    pub fn check_invariants(&self) {
        assert!(self.iter().is_sorted_by(|one, next| one.header.last < next.first), "no two flights overlap");
        assert!(self.iter().all(|flight| flight.traces.is_none() || flight.attempts.is_empty()));
    }

    /// How many flights begin at or before a transaction.
    fn count_through(&self, seq: Seq) -> usize {
        self.0.partition_point(|flight| flight.first <= seq)
    }

    pub fn insert(&mut self, flight: Flight) -> &mut Flight {
        let place = self.count_through(flight.first);
        self.0.insert(place, flight);
        &mut self.0[place]
    }

    /// The first flight that ends at or after a transaction.
    pub fn next_covered(&self, seq: Seq) -> Option<&Flight> {
        self.0.get(self.0.partition_point(|flight| flight.header.last < seq))
    }

    /// The first transaction of `range` from which no flight covers any, if there is one.
    pub fn uncovered_tail(&self, range: RangeInclusive<Seq>) -> Option<Seq> {
        let before = self.0.range(..self.count_through(*range.end())).next_back();
        let first = before.map_or(Seq(0), |flight| Seq(flight.header.last.0 + 1)).max(*range.start());
        (first <= *range.end()).then_some(first)
    }

    /// The flights that a chunk's traces will do for.
    pub fn served_by<'a>(
        &'a mut self,
        header: &'a ChunkHeader,
        own: NodeId,
    ) -> impl Iterator<Item = &'a mut Flight> {
        let start = self.0.partition_point(|flight| flight.first < header.first);
        let end = self.count_through(header.last);
        self.0.range_mut(start..end.max(start)).filter(move |flight| flight.is_served_by(header, own))
    }
}

/// The traces of a range of transactions.
pub(super) fn clip(traces: &PackedTraces, range: RangeInclusive<Seq>) -> PackedTraces {
    traces.filter(|seq, _| range.contains(&seq))
}
