//! Sending one chunk to executors, and what is done when it does not come back.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_engine::Ticket;
use keelhaul_protocol::{
    Io, NodeId, Time, Topology,
    speculation::{Chunk, ChunkHeader, PackedTraces, SpeculationMessage},
};
use parking_lot::Mutex;

use super::{
    catalog_changes::CatalogChanges,
    chunk_builder::{Booked, ChunkBuilder, Draft, Filled},
    counters::Counters,
    executor_pool::{ExecutorPool, Seen, Urgency},
    flights::Flight,
    open_chunk::OpenChunk,
    read_predictor::ReadPredictor,
    upcoming::{Uncommitted, Upcoming},
    upcoming_rows::UpcomingRows,
};
use crate::{Settings, pipeline::Pipeline, validator::Validator, visits::visit};

/// The executors, and all that goes into a chunk besides the pipeline's transactions and state.
pub(super) struct Sender {
    id: NodeId,
    settings: Settings,
    pub pool: ExecutorPool,
    pub uncommitted: Uncommitted,
    pub catalog_changes: Arc<Mutex<CatalogChanges>>,
    pub rows: UpcomingRows,
    /// There is one while predicting pays.
    pub read_predictor: Option<ReadPredictor>,
    pub counters: Counters,
    last_number: u64,
    outbox: Vec<Booked>,
    /// The chunks that workers are filling in. Their bookings bound them.
    pub filling: VecDeque<Ticket<Filled>>,
}

impl Sender {
    pub fn new(id: NodeId, topology: &Topology, settings: Settings) -> Self {
        Self {
            id,
            settings,
            pool: ExecutorPool::new(id, topology),
            uncommitted: Uncommitted::default(),
            catalog_changes: Arc::default(),
            rows: UpcomingRows::default(),
            read_predictor: None,
            counters: Counters::default(),
            last_number: 0,
            outbox: Vec::new(),
            filling: VecDeque::new(),
        }
    }

    /// The executors for a new chunk, or those that an overdue `flight` still needs, if enough have room.
    pub fn pick(
        &self,
        cost: u64,
        urgency: Urgency,
        flight: Option<&Flight>,
        now: Time,
    ) -> Option<Vec<NodeId>> {
        let needs_two = self.settings.cross_check && flight.is_none_or(|flight| flight.unconfirmed.is_none());
        let mut picked = Vec::with_capacity(2);
        for _ in 0..=usize::from(needs_two) {
            let is_taken =
                |executor| picked.contains(&executor) || flight.is_some_and(|it| it.involves(executor));
            picked.push(self.pool.pick(cost, urgency, is_taken, now)?);
        }
        Some(picked)
    }

    /// Names a chunk, which must not be empty.
    pub fn launch(&mut self, chunk: OpenChunk, is_leading: bool, now: Time) -> Flight {
        let (first, last) = chunk.range().expect("an empty chunk is never sent").into_inner();
        self.counters.dispatched += chunk.seqs.len() as u64;
        self.last_number += 1;
        let (resolver, number, cost) = (self.id, self.last_number, chunk.cost);
        Flight::new(
            ChunkHeader { resolver, number, first, last, count: chunk.seqs.len() as u32, cost, is_leading },
            chunk.seqs,
            now,
        )
    }

    /// Books a chunk with its executors. It goes out after the next [`Self::fill`].
    pub fn send(&mut self, flight: &mut Flight, executors: &[NodeId], pipeline: &Pipeline, now: Time) {
        let seqs = &flight.seqs;
        self.counters.dispatched_early +=
            (seqs.len() - seqs.partition_point(|&seq| seq <= pipeline.sequenced())) as u64;
        let mut seen = Seen { changes: Seq(u64::MAX), installs: Seq(u64::MAX) };
        let last_install = self.catalog_changes.lock().last_install();
        for &executor in executors {
            let Seen { changes, installs } = self.pool.brief(executor, last_install);
            seen = Seen { changes: seen.changes.min(changes), installs: seen.installs.min(installs) };
            let booked = self.pool.book(executor, flight.header.cost, true, now);
            let (attempt, usual) = booked.expect("it was picked from the pool");
            flight.attempts.push(attempt);
            flight.deadline = flight.deadline.max(usual);
            self.counters.chunks += 1;
        }
        self.outbox.push(Booked {
            executors: executors.to_vec(),
            seen,
            seqs: seqs.clone(),
            header: flight.header,
        });
    }

    /// Has the chunks that are booked filled in. While the book is split a worker does that, and a later
    /// [`Self::send_filled`] sends them.
    pub fn fill(&mut self, pipeline: &Pipeline, validator: &Validator) {
        let upcoming = Upcoming { pipeline, uncommitted: &self.uncommitted };
        for booked in self.outbox.drain(..) {
            let seqs = &booked.seqs;
            let draft = Draft {
                slices: upcoming.share(seqs[0], seqs[seqs.len() - 1]),
                expected_rows: self.rows.for_chunk(seqs, upcoming),
                predicted: self
                    .read_predictor
                    .as_mut()
                    .map(|it| it.reads(seqs, upcoming, &self.rows, validator)),
                booked,
            };
            let builder = ChunkBuilder {
                changes: self.catalog_changes.clone(),
                lessons: validator.lessons.clone(),
                reads: self.settings.reads,
                executed: pipeline.executed(),
            };
            let scheduler = validator.engine.workers.scheduler();
            self.filling.push_back(visit(&pipeline.book, scheduler, move |state| builder.fill(draft, state)));
        }
    }

    /// Sends the chunks that are complete, and says whether there were any.
    pub fn send_filled(&mut self, io: &mut dyn Io) -> bool {
        let unsent = self.filling.len();
        while let Some(Filled { executors, chunk, rows }) =
            self.filling.front_mut().and_then(|ticket| ticket.try_take())
        {
            self.filling.pop_front();
            for executor in executors {
                self.counters.reads_inlined += chunk.predictions.len() as u64;
                let chunk = Chunk { sources: self.pool.sources(executor), ..chunk.clone() };
                let message = if rows.is_empty() {
                    SpeculationMessage::Chunk(chunk)
                } else {
                    SpeculationMessage::ChunkWithRows(Box::new(chunk), rows.clone())
                };
                io.send(executor, message.into());
            }
        }
        self.filling.len() < unsent
    }

    /// Books the work that another resolver has given an executor. That resolver has `deferral` to hedge it first.
    pub fn watch(&mut self, flight: &mut Flight, executor: NodeId, deferral: Duration, now: Time) {
        // The cost was passed on by an executor, and must not be able to put off the hedge for ever.
        let cost = flight.header.cost.min(self.pool.scaled(self.settings.chunk_cost_max * 2));
        if flight.traces.is_none()
            && !flight.involves(executor)
            && let Some((attempt, usual)) = self.pool.book(executor, cost, false, now)
        {
            flight.attempts.push(attempt);
            flight.deadline = flight.deadline.max(usual + deferral);
        }
    }

    /// Sends an overdue chunk again, or abandons it if that was tried or nobody has room.
    pub fn hedge(&mut self, flight: &mut Flight, pipeline: &Pipeline, now: Time) {
        let others = self.pick(flight.header.cost, Urgency::Urgent, Some(flight), now);
        flight.attempts.drain(..).for_each(|attempt| self.pool.on_overdue(attempt, now));
        flight.seqs.retain(|&seq| seq > pipeline.executed());
        match others {
            Some(executors) if !flight.is_hedged && !flight.seqs.is_empty() => {
                // The other resolver's chunk becomes this one's, and the first executor's traces will still do.
                if flight.header.resolver != self.id {
                    self.last_number += 1;
                    flight.header = ChunkHeader {
                        resolver: self.id,
                        number: self.last_number,
                        first: flight.first,
                        ..flight.header
                    };
                }
                flight.header.is_leading = false;
                flight.is_hedged = true;
                self.send(flight, &executors, pipeline, now);
                self.counters.hedged += 1;
            }
            _ => {
                flight.traces = Some(PackedTraces::default());
                self.counters.abandoned += 1;
            }
        }
    }

    /// Stops waiting for the executors that have a chunk.
    pub fn release(&mut self, flight: &mut Flight) {
        flight.attempts.drain(..).for_each(|attempt| self.pool.release(attempt));
    }
}
