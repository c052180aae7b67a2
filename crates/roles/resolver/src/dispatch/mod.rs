//! Cutting the log into chunks, sending them to executors, and gathering their traces in order.
//!
//! Speculation is only ever an offer of help. A chunk that is overdue is *hedged*, which is to send it to another
//! executor. If that is overdue too, the resolver *abandons* it and runs its rules itself. So no executor can hold
//! up the log for long. journal/dispatching-chunks.md has the reasons.
//!
//! `cutting` makes the chunks. Both resolvers keep track of every chunk in `flights`, and the `lead` says which of them
//! sends it. The `executor_pool` says to whom. The `speculation_policy` says when to predict reads, and when to speculate
//! on a sample only.

mod catalog_changes;
mod chunk_builder;
mod counters;
mod cross_check;
mod cutting;
mod executor_pool;
mod flights;
mod lead;
mod open_chunk;
mod read_predictor;
mod sender;
mod speculation_policy;
mod upcoming;
mod upcoming_rows;

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_engine::Ticket;
use keelhaul_protocol::{
    Io, NodeId, Report, Time, Topology,
    log::{EncodedEntry, LogIndex},
    speculation::{ChunkHeader, Key, SpeculationMessage, Traces},
    timing::log_limited,
};

use self::{
    executor_pool::ExecutorPool,
    flights::{Flight, Flights, clip},
    lead::Lead,
    open_chunk::OpenChunk,
    sender::Sender,
    speculation_policy::SpeculationPolicy,
    upcoming::Upcoming,
};
use crate::{Reruns, Settings, pipeline::Pipeline, validator::Validator, visits};

/// A resolver that is far behind keeps no more of the other's chunks than this. It will get their blocks instead.
const FLIGHTS_MAX: usize = 4096;
/// While the workers have so many of the executors' reads to look up, more are dropped.
const FETCHES_MAX: usize = 1024;
/// The longest that work is put off because it may be running already. It is a little more than the largest chunk takes.
const PATIENCE: Duration = Duration::from_millis(30);
/// Among fewer busy executors, a chunk that runs twice takes too large a part of their time to be hedged early.
const URGENT_HEDGE_POOL_MIN: usize = 16;

pub(crate) struct Dispatcher {
    id: NodeId,
    settings: Settings,
    sender: Sender,
    lead: Lead,
    /// The last transaction that was looked at.
    cursor: Seq,
    /// The last transaction whose traces the validator has been given.
    released: Seq,
    open: OpenChunk,
    flights: Flights,
    policy: SpeculationPolicy,
    /// The answers to executors' reads, which the workers are looking up.
    fetches: VecDeque<Ticket<(NodeId, SpeculationMessage)>>,
}

impl Dispatcher {
    pub fn new(id: NodeId, topology: &Topology, settings: Settings) -> Self {
        Self {
            id,
            settings,
            sender: Sender::new(id, topology, settings),
            lead: Lead::new(id),
            cursor: Seq(0),
            released: Seq(0),
            open: OpenChunk::default(),
            flights: Flights::default(),
            policy: SpeculationPolicy::default(),
            fetches: VecDeque::new(),
        }
    }

    pub fn executor_pool(&mut self) -> &mut ExecutorPool {
        &mut self.sender.pool
    }

    pub fn on_log_leader(&mut self, leader: NodeId, topology: &Topology) {
        self.lead.on_log_leader(leader, topology);
    }

    /// Forgets every chunk, and will go on from whatever is executed by then.
    pub fn forget(&mut self) {
        self.released = Seq(0);
        self.forget_after(Seq(0));
        self.sender.uncommitted = Default::default();
        self.sender.filling.clear();
        self.fetches.clear();
    }

    /// Forgets the chunks that reach beyond `seq`, so that their transactions are cut again.
    fn forget_after(&mut self, seq: Seq) {
        let mut rewind_to = self.open.range().map_or(seq, |open| seq.min(Seq(open.start().0 - 1)));
        self.flights.retain_mut(|flight| {
            let is_kept = flight.header.last <= seq;
            if !is_kept {
                rewind_to = rewind_to.min(Seq(flight.first.0 - 1));
                self.sender.release(flight);
            }
            is_kept
        });
        self.cursor = self.cursor.min(rewind_to).max(self.released);
        self.open = OpenChunk::default();
        self.lead.forget_after(self.cursor);
        self.sender.catalog_changes.lock().forget_after(self.cursor);
        self.sender.read_predictor = None;
    }

    /// Hands the validator the traces that are next, and says through which transaction it may now execute.
    pub fn release(&mut self, pipeline: &Pipeline, validator: &mut Validator) -> Seq {
        let (next, sequenced) = (Seq(pipeline.executed().0 + 1), pipeline.sequenced());
        let cut = self.open.range().map_or(self.cursor, |open| Seq(open.start().0 - 1));
        // Traces must go in order, and beyond the cut an earlier chunk may yet be sent.
        let reach = next.max(cut);
        while let Some(flight) = self.flights.front_mut() {
            match &flight.traces {
                // A block has overtaken it.
                _ if flight.header.last < next => self.sender.release(flight),
                Some(traces) if flight.first <= reach && flight.header.last <= sequenced => {
                    validator.engine.traces.admit(traces);
                    self.released = flight.header.last;
                }
                // The rest of it is not committed, and its numbers may still prove wrong.
                Some(traces) if flight.first <= next.min(sequenced) => {
                    validator.engine.traces.admit(&clip(traces, flight.first..=sequenced));
                    self.released = sequenced;
                    flight.first = Seq(sequenced.0 + 1);
                    flight.traces = Some(clip(traces, flight.range()));
                    continue;
                }
                _ => return cut.min(Seq(flight.first.0 - 1)),
            }
            self.flights.pop_front();
        }
        cut
    }

    /// Takes in the entries that the leader has appended and not yet committed.
    pub fn look_ahead<'a>(
        &mut self,
        entries: impl Iterator<Item = (LogIndex, &'a EncodedEntry)>,
        pipeline: &Pipeline,
        now: Time,
    ) {
        if let Err(sound) = self.sender.uncommitted.confirm(pipeline, now) {
            self.sender.counters.wrong_guesses += 1;
            self.forget_after(sound);
        }
        if self.settings.early_dispatch {
            self.sender.uncommitted.extend(entries, pipeline, now);
        }
    }

    /// Hedges, cuts and sends what it can, and says when there may be more to do. Nothing is sent for the
    /// transactions through `made_elsewhere`, since their blocks are on the way.
    pub fn poll(
        &mut self,
        made_elsewhere: Seq,
        pipeline: &Pipeline,
        validator: &mut Validator,
        io: &mut dyn Io,
    ) -> Time {
        let (now, executed) = (io.now(), pipeline.executed());
        // Blocks from another node may have overtaken the cutting.
        self.cursor = self.cursor.max(executed);
        if self.open.range().is_some_and(|open| *open.start() <= executed) {
            self.open.retain(|seq| seq > executed);
        }
        validator.cost_estimator.catch_up(executed);
        self.sender.rows.catch_up(executed);
        let tolerance = self.settings.chunk_cost_min;
        let predicts = self.policy.should_predict(validator.costs, tolerance, executed, self.cursor)
            && self.settings.reruns == Reruns::Parallel;
        self.sender.read_predictor = predicts.then(|| self.sender.read_predictor.take().unwrap_or_default());
        let hedge_at = self.hedge(made_elsewhere, pipeline, validator, now);
        let cut_at = self.cut_and_send(made_elsewhere, pipeline, validator, now);
        self.sender.fill(pipeline, validator);
        self.sender.send_filled(io);
        hedge_at.min(cut_at)
    }

    /// Has some keys looked up for an executor.
    pub fn on_fetch(
        &mut self,
        executor: NodeId,
        id: u64,
        keys: Vec<Key>,
        pipeline: &Pipeline,
        validator: &Validator,
        io: &mut dyn Io,
    ) {
        if self.fetches.len() < FETCHES_MAX {
            let answer = move |state: &_| {
                (executor, SpeculationMessage::Fetched { id, cells: visits::cells(state, &keys).collect() })
            };
            self.fetches.push_back(visits::visit(
                &pipeline.book,
                validator.engine.workers.scheduler(),
                answer,
            ));
        }
        self.send_fetched(io);
    }

    fn send_fetched(&mut self, io: &mut dyn Io) -> bool {
        let unsent = self.fetches.len();
        while let Some((executor, answer)) = self.fetches.front_mut().and_then(|ticket| ticket.try_take()) {
            self.fetches.pop_front();
            io.send(executor, answer.into());
        }
        self.fetches.len() < unsent
    }

    /// Starts on their way the chunks and fetches that the workers have completed meanwhile.
    pub fn send_filled(&mut self, io: &mut dyn Io) {
        if self.sender.send_filled(io) | self.send_fetched(io) {
            io.flush();
        }
    }

    /// Whether the next traces have been awaited for a while, and no executor is known to be making them.
    pub fn is_stuck(&self, now: Time) -> bool {
        self.flights.front().is_some_and(|it| it.attempts.is_empty() && now >= it.known_since + PATIENCE / 2)
    }

    /// Whether the oldest chunk, or the gap before it, has been left to others for as long as any may.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.flights.front().is_some_and(|flight| now >= flight.known_since + PATIENCE)
    }

    /// When to send work that may be running already, if that would otherwise be `due`.
    ///
    /// With no executor idle it would only take other work's place. And while the other resolver's claims keep coming,
    /// it will see to its own chunks.
    fn put_off(&self, due: Time, now: Time) -> Time {
        let latest = due + PATIENCE;
        if self.is_pool_busy() { latest } else { self.lead.is_left_until(now).clamp(due, latest) }
    }

    fn is_pool_busy(&self) -> bool {
        self.sender.pool.booked() as usize >= self.sender.pool.usable().max(1)
    }

    /// Deals with overdue chunks, and says when the next will be.
    fn hedge(&mut self, made_elsewhere: Seq, pipeline: &Pipeline, validator: &Validator, now: Time) -> Time {
        let mut next = Time::MAX;
        let mut flights = std::mem::take(&mut self.flights);
        for flight in flights.iter_mut().filter(|flight| flight.traces.is_none()) {
            // Every later result waits for a late chunk, so its sender puts it off only for work that lacks an executor.
            // The other resolver's claims are no reason to, as that one may have the traces already.
            let has_room = !self.is_pool_busy()
                || self.open.seqs.is_empty() && self.sender.pool.usable() >= URGENT_HEDGE_POOL_MIN;
            let is_urgent = flight.header.resolver == self.id && has_room;
            let due = if is_urgent { flight.deadline } else { self.put_off(flight.deadline, now) };
            // No second executor is known to have it, so it waits no longer than a gap between two chunks would.
            let lacks_second = flight.unconfirmed.is_some() && flight.attempts.is_empty();
            let due = if lacks_second { due.min(flight.known_since + PATIENCE) } else { due };
            if now < due {
                next = next.min(due);
                continue;
            }
            // The other resolver may have claimed transactions that have not come here, and perhaps never will.
            if flight.header.resolver != self.id && flight.range().contains(&self.cursor) {
                flight.header.last = self.cursor;
            }
            let is_needed = made_elsewhere.max(pipeline.executed()) < flight.header.last
                && flight.header.last <= self.cursor;
            if is_needed {
                let upcoming = Upcoming { pipeline, uncommitted: &self.sender.uncommitted };
                if flight.header.resolver != self.id {
                    let range = (flight.first.0..=flight.header.last.0)
                        .map(Seq)
                        .filter(|&seq| seq > pipeline.executed());
                    let is_sent = |&seq: &Seq| {
                        self.worth_sending(seq, upcoming.get(seq), &pipeline.book, &validator.cost_estimator)
                            .is_some()
                    };
                    flight.seqs = range.filter(is_sent).collect();
                }
                self.sender.hedge(flight, pipeline, now);
            } else {
                // Its executors must not stay booked for ever.
                self.sender.release(flight);
                continue;
            }
            next = next.min(flight.deadline);
        }
        self.flights = flights;
        next
    }

    /// Notes that an executor has taken a chunk from another resolver.
    pub fn on_claim(&mut self, executor: NodeId, header: ChunkHeader, executed: Seq, now: Time) {
        self.sender.pool.hear(executor, now);
        if header.resolver != self.id {
            self.lead.count_doubled(&header, now);
        }
        let needed = header.first.max(Seq(executed.max(self.released).0 + 1))..=header.last;
        // A resolver that is this far behind is at work on other chunks, and must not wait for the one that leads.
        let is_out_of_reach = header.first.0 > executed.0 + 2 * cutting::LOOKAHEAD_MAX;
        if needed.is_empty() || is_out_of_reach || header.resolver == self.id {
            return;
        }
        self.lead.on_claim(&header, now);
        let deferral = self.lead.deferral();
        // It may be a hedge, or the second of two executors, or a chunk that this resolver has sent too.
        if let Some(flight) = self.flights.served_by(&header, self.id).last() {
            self.sender.watch(flight, executor, deferral, now);
            if flight.header.last == header.last {
                return;
            }
        }
        let Some(first) = self.flights.uncovered_tail(needed).filter(|_| self.flights.len() < FLIGHTS_MAX)
        else {
            return;
        };
        self.sender.counters.peer_chunks += 1;
        let flight = self.flights.insert(Flight { first, ..Flight::new(header, Vec::new(), now) });
        self.sender.watch(flight, executor, deferral, now);
        // The open chunk must lie wholly before the flight or wholly after it. What it loses is looked at again.
        if let Some(open) = self.open.range().filter(|open| first <= *open.end()) {
            if first <= *open.start() {
                self.open.retain(|seq| seq > header.last);
            } else {
                self.open.retain(|seq| seq < first);
                self.cursor = Seq(first.0 - 1);
                self.sender.catalog_changes.lock().forget_after(self.cursor);
            }
        }
    }

    /// Takes in an executor's traces, of either resolver's chunk.
    pub fn on_traces(&mut self, executor: NodeId, returned: &Traces, executed: Seq, now: Time) {
        let header = &returned.header;
        // A short chunk has no claim, and any other's may have been lost.
        self.on_claim(executor, *header, executed, now);
        let mut is_used = false;
        let busy = Duration::from_micros(returned.busy_us.into());
        let (all, _) = returned.traces.split_times();
        for flight in self.flights.served_by(header, self.id).filter(|flight| flight.traces.is_none()) {
            if let Some(place) = flight.attempts.iter().position(|attempt| attempt.executor == executor) {
                self.sender.pool.on_returned(flight.attempts.swap_remove(place), header.cost, busy, now);
            }
            let is_whole = flight.range() == (header.first..=header.last);
            let traces = if is_whole { all.clone() } else { clip(&all, flight.range()) };
            match &flight.unconfirmed {
                _ if !self.settings.cross_check => flight.traces = Some(traces),
                Some((author, earlier)) if *author != executor => {
                    let comparison = cross_check::compare(earlier, &traces);
                    self.sender.counters.contradictions += comparison.contradictions;
                    if comparison.contradictions > 0 {
                        log_limited!(error, %author, other = %executor, "two executors gave different verdicts on the same inputs: one is faulty");
                    }
                    if header.resolver == self.id {
                        self.sender.counters.cross_checks += u64::from(header.count);
                    }
                    flight.traces = Some(comparison.agreed);
                }
                _ => flight.unconfirmed = Some((executor, traces)),
            }
            if flight.traces.is_some() {
                self.sender.release(flight);
                is_used = true;
            }
        }
        if header.resolver == self.id {
            let wasted = if is_used { 0 } else { header.count };
            self.sender.counters.speculated_again += u64::from(returned.repeated) + u64::from(wasted);
        }
    }

    pub fn check_invariants(&self) {
        self.flights.check_invariants();
        self.sender.pool.check_invariants(self.flights.iter().flat_map(|flight| &flight.attempts));
        assert!(self.open.seqs.is_sorted() && self.open.seqs.last().is_none_or(|&last| last <= self.cursor));
    }

    /// Executions beyond one a transaction that this resolver caused on executors.
    pub fn speculated_again(&self) -> u64 {
        self.sender.counters.speculated_again
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        let pool = &self.sender.pool;
        let report = report
            .leading(self.lead.is_held())
            .gauge("executors_usable", "Executors that can be given work.", pool.usable())
            .gauge("chunks_out", "Chunks that executors are working on.", pool.booked())
            .gauge(
                "chunk_lateness_seconds",
                "How long a chunk usually takes beyond its work.",
                pool.median_lateness(),
            )
            .gauge(
                "predicting_reads",
                "Whether reads are being predicted.",
                self.sender.read_predictor.is_some(),
            );
        self.sender.counters.report(report)
    }
}

#[test]
fn a_resolver_that_is_far_behind_does_not_wait_for_the_one_that_leads() {
    use keelhaul_protocol::Role;
    let [id, resolver] = [0, 1].map(|index| NodeId { role: Role::Resolver, index });
    let (first, last, now) = (Seq(3_000_000), Seq(3_000_100), Time::from_secs(1));
    let header = ChunkHeader { resolver, number: 1, first, last, count: 50, cost: 1, is_leading: true };
    for (executed, waits) in [(2_999_000, true), (0, false)] {
        let mut dispatcher = Dispatcher::new(id, &Topology::default(), Settings::default());
        dispatcher.on_claim(NodeId { role: Role::Executor, index: 0 }, header, Seq(executed), now);
        assert_eq!(dispatcher.put_off(now, now) > now && dispatcher.flights.len() == 1, waits);
    }
}
