//! One chunk on its way through an executor: fetch what did not come with it, run, and fetch again for
//! whatever missed.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use keelhaul_clearing::{Movement, Operation, Packed, Row, RuleId, Seq, Transaction, call_rules};
use keelhaul_protocol::{
    Io, NodeId, Shard, Time,
    speculation::{CallTime, Cell, Chunk, ChunkHeader, Key, PackedTraces, SpeculationMessage, Trace, Traces},
};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::HostCall;
use keelhaul_speculation::AccessPatterns;
use keelhaul_state::Catalog;
use rustc_hash::FxHashSet;

use super::{
    speculative_view::{KnownState, Miss, Scratch, SpeculativeView, Tracer},
    versioned_shard::VersionedShard,
    workers::Workers,
};

/// A rule that follows one read to the next may miss every time. After this many it is left to the resolver.
const PASSES_MAX: u8 = 4;
/// A source is given a few round trips. Then the resolver, which holds everything, is asked as well.
const FETCH_TIMEOUT: Duration = Duration::from_millis(12);
/// By now the resolver has had the work done elsewhere.
const RUN_TIMEOUT: Duration = Duration::from_secs(5);
/// A chunk is cut short once it has taken this long, and so many nanoseconds for each unit of its expected cost. Its calls
/// have turned slow, and the resolvers must see that for themselves.
const OVERRUN_MIN: Duration = Duration::from_millis(100);
const OVERRUN_UNIT_NS: u64 = 2;
/// A slice is longer when more threads must be woken for it, up to this many times.
const SLICES_MAX: usize = 3;
/// The resolvers are told the time of a transaction whose calls take this long. A broker cannot have enough quicker ones in flight for a stall.
const REPORTED_TIME_MIN: Duration = Duration::from_micros(50);

/// What all of an executor's chunk runs share.
#[derive(Default)]
pub(crate) struct RunContext {
    pub workers: Workers<Worker>,
    /// Whether calls are timed. A simulation's are not.
    pub has_clock: bool,
    pub access_patterns: AccessPatterns,
    pub next_fetch: u64,
    pub counts: Counts,
}

/// One thread's means, and what it has found in the present slice. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Worker {
    runner: Runner,
    scratch: Scratch,
    traces: Vec<Trace>,
    missed: Vec<Missed>,
    rule_cost: u64,
    second_runs: u32,
    times: Vec<CallTime>,
}

/// A transaction that read what was not there, and must run again.
struct Missed {
    place: usize,
    rules: Vec<RuleId>,
    misses: Vec<Miss>,
}

#[derive(Default)]
pub(crate) struct Counts {
    pub speculated: u64,
    pub rule_cost: u64,
    pub local_reads: u64,
    pub remote_reads: u64,
    pub fetches: u64,
    pub fetches_hedged: u64,
    pub missed: u64,
}

pub(crate) struct ChunkRun {
    pub header: ChunkHeader,
    /// The resolvers that get the traces.
    pub audience: Vec<NodeId>,
    predictions: Vec<(Seq, Key, Cell)>,
    doubts: FxHashSet<HostCall>,
    sources: Vec<NodeId>,
    expires: Time,
    /// This pass's transactions, and the places of those that it has yet to run.
    transactions: Vec<(Seq, Transaction)>,
    todo: Range<usize>,
    /// Those that missed, for the next pass.
    again: Vec<(Seq, Transaction)>,
    passes: u8,
    wanted: FxHashSet<Key>,
    known: KnownState,
    /// The keys of each fetch that is still out.
    fetches: BTreeMap<u64, Packed<Key>>,
    hedge_at: Time,
    traces: Vec<Trace>,
    times: Vec<CallTime>,
    busy: Duration,
    repeated: u32,
}

impl ChunkRun {
    pub fn start(
        chunk: Chunk,
        rows: &Packed<Row>,
        audience: Vec<NodeId>,
        held: &mut VersionedShard,
        context: &mut RunContext,
        io: &mut dyn Io,
    ) -> Self {
        let mut run = Self {
            header: chunk.header,
            audience,
            predictions: chunk.predictions.iter().collect(),
            doubts: chunk.doubts.iter().collect(),
            // The resolver holds every shard, so it can stand in for them all.
            sources: if chunk.sources.is_empty() { vec![chunk.header.resolver] } else { chunk.sources },
            expires: io.now() + RUN_TIMEOUT,
            transactions: Vec::new(),
            todo: 0..0,
            again: Vec::with_capacity(chunk.transactions.len()),
            passes: 0,
            wanted: FxHashSet::default(),
            known: KnownState::with_capacity(chunk.predictions.len()),
            fetches: BTreeMap::new(),
            hedge_at: Time::ZERO,
            traces: Vec::with_capacity(chunk.transactions.len()),
            times: Vec::new(),
            busy: Duration::ZERO,
            repeated: 0,
        };
        for (seq, transaction) in chunk.transactions.iter() {
            match &transaction.operation {
                Operation::InstallRule { rule, module } => held.install_early(*rule, module),
                operation if operation.may_call_rules() => run.again.push((seq, transaction)),
                _ if seq > held.head().seq => run.known.change(seq, &transaction, held.catalog()),
                _ => {}
            }
        }
        run.predictions.iter().for_each(|&(_, key, cell)| run.known.insert(key, cell));
        run.known.rows.extend(rows.iter().map(|row| (row.key, row.value)));
        let mut predict = |movement: &Movement| {
            let rule = || held.catalog().asset(movement.asset()).map_or(RuleId::NONE, |asset| asset.rule);
            context.access_patterns.predict(rule, movement, |key| {
                if !run.known.has(key) {
                    run.wanted.insert(key);
                }
            });
        };
        run.again.iter().for_each(|(_, it)| it.for_each_call(|key| run.known.row(key), &mut predict));
        run.begin_pass(held, context, io);
        run
    }

    /// Reads the wanted keys: at once from this executor's own shard, and in one message from each other.
    fn begin_pass(&mut self, held: &VersionedShard, context: &mut RunContext, io: &mut dyn Io) {
        self.passes += 1;
        (self.todo, self.transactions) = (0..self.again.len(), std::mem::take(&mut self.again));
        let mut remote: BTreeMap<NodeId, Vec<Key>> = BTreeMap::new();
        for key in self.wanted.drain() {
            if held.shard().contains(key.0) {
                self.known.insert(key, held.read(key, self.header.first));
                context.counts.local_reads += 1;
            } else {
                let shard = Shard::of(key.0, self.sources.len() as u16);
                remote.entry(self.sources[usize::from(shard.index)]).or_default().push(key);
                context.counts.remote_reads += 1;
            }
        }
        for (source, keys) in remote {
            let (id, keys): (_, Packed<Key>) = (context.next_fetch, keys.iter().collect());
            context.next_fetch = id.wrapping_add(1);
            context.counts.fetches += 1;
            io.send(
                source,
                SpeculationMessage::Fetch { id, before: self.header.first, keys: keys.clone() }.into(),
            );
            self.fetches.insert(id, keys);
        }
        self.hedge_at = io.now() + FETCH_TIMEOUT;
    }

    pub fn on_fetched(&mut self, id: u64, cells: &Packed<Cell>) {
        if let Some(keys) = self.fetches.remove(&id) {
            keys.iter().zip(cells.iter()).for_each(|(key, cell)| self.known.insert(key, cell));
        }
    }

    /// Asks the resolver for what is overdue, and says when the chunk next needs attention.
    pub fn hedge(&mut self, counts: &mut Counts, io: &mut dyn Io) -> Time {
        let now = io.now();
        if !self.is_runnable() && now >= self.hedge_at {
            for (&id, keys) in &self.fetches {
                io.send(
                    self.header.resolver,
                    SpeculationMessage::Fetch { id, before: self.header.first, keys: keys.clone() }.into(),
                );
                counts.fetches_hedged += 1;
            }
            self.hedge_at = now + FETCH_TIMEOUT * 8;
        }
        if self.is_runnable() { now } else { self.hedge_at }
    }

    pub fn is_runnable(&self) -> bool {
        self.fetches.is_empty()
    }

    pub fn is_expired(&self, now: Time) -> bool {
        now > self.expires
    }

    /// Runs transactions for about `slice`. True once the traces have been sent.
    pub fn run(
        &mut self,
        slice: Duration,
        held: &VersionedShard,
        context: &mut RunContext,
        io: &mut dyn Io,
    ) -> bool {
        let cost_left = self.header.cost / u64::from(self.header.count.max(1))
            * self.todo.len().min(self.header.count as usize) as u64;
        let (threads, mut todo) = (context.workers.count_for(cost_left), self.todo.clone());
        let (began, mut spent, catalog) = (io.now(), Duration::ZERO, held.catalog());
        let has_time = || {
            spent = io.now() - began;
            spent < slice * threads.min(SLICES_MAX) as u32
        };
        context.workers.share(
            threads,
            &mut todo,
            |worker, place| self.run_one(place, catalog, context.has_clock, worker),
            has_time,
        );
        context.counts.speculated += (todo.start - self.todo.start) as u64;
        (self.todo, self.busy) = (todo, self.busy + spent);
        if context.has_clock {
            self.gather_times(&mut context.workers.each[..threads], io.now() - began);
        }
        for worker in &mut context.workers.each[..threads] {
            self.traces.append(&mut worker.traces);
            context.counts.rule_cost += std::mem::take(&mut worker.rule_cost);
            context.counts.missed += worker.missed.len() as u64;
            self.repeated += std::mem::take(&mut worker.second_runs) + worker.missed.len() as u32;
            worker.missed.drain(..).for_each(|missed| self.retry(missed, &mut context.access_patterns));
        }
        let is_overrun =
            self.busy > OVERRUN_MIN + Duration::from_nanos(self.header.cost.saturating_mul(OVERRUN_UNIT_NS));
        if !self.todo.is_empty() && !is_overrun {
            return false;
        }
        if !self.wanted.is_empty() && !is_overrun {
            self.begin_pass(held, context, io);
            return false;
        }
        let mut in_order = Vec::from_iter(&self.traces);
        in_order.sort_by_key(|trace| trace.seq);
        let traces = PackedTraces::from_iter(in_order).with_times(&self.times);
        let busy_us = self.busy.as_micros() as u32;
        let done = Traces { header: self.header, traces, busy_us, repeated: self.repeated };
        for &resolver in &self.audience {
            io.send(resolver, SpeculationMessage::Traces(done.clone()).into());
        }
        true
    }

    /// Calls that ran side by side share the time that has `elapsed`.
    fn gather_times(&mut self, workers: &mut [Worker], elapsed: Duration) {
        let total_us: f32 = workers.iter().flat_map(|worker| &worker.times).map(|time| time.us as f32).sum();
        let share = (elapsed.as_micros() as f32 / total_us).min(1.0);
        let times = workers.iter_mut().flat_map(|worker| worker.times.drain(..));
        let part = |us| (us as f32 * share) as u32;
        self.times.extend(times.map(|it| CallTime {
            us: part(it.us),
            diagnosing_us: part(it.diagnosing_us),
            ..it
        }));
    }

    fn run_one(&self, place: usize, catalog: &Catalog, is_timed: bool, worker: &mut Worker) {
        let Worker { runner, scratch, traces, missed, rule_cost, second_runs, times } = worker;
        let (&(seq, ref transaction), kept) = (&self.transactions[place], traces.len());
        let later = &self.predictions[self.predictions.partition_point(|&(it, ..)| it < seq)..];
        let own = later.iter().take_while(|&&(it, ..)| it == seq).map(|&(_, key, cell)| (key, cell));
        let mut view = SpeculativeView::new(catalog, &self.known, seq, own, scratch);
        let mut calls = |runner: &mut Runner| {
            call_rules(
                transaction,
                &mut view,
                &mut Tracer { runner, seq, doubts: &self.doubts, second_runs, traces },
            );
        };
        if !is_timed {
            calls(runner);
        } else if let ((), timed) = runner.timed(calls)
            && timed.own >= REPORTED_TIME_MIN
        {
            let [us, diagnosing_us] = [timed.own, timed.diagnosing].map(|time| time.as_micros() as u32);
            times.push(CallTime { seq, by: transaction.by, us, diagnosing_us });
        }
        *rule_cost += traces[kept..].iter().map(|trace| trace.cost).sum::<u64>();
        let misses = view.into_misses();
        if !misses.is_empty() && self.passes < PASSES_MAX {
            missed.push(Missed {
                place,
                rules: traces.drain(kept..).map(|trace| trace.rule).collect(),
                misses,
            });
        }
    }

    fn retry(&mut self, Missed { place, rules, misses }: Missed, access_patterns: &mut AccessPatterns) {
        let (mut first, (_, transaction)) = (None, &self.transactions[place]);
        transaction.for_each_call(|key| self.known.row(key), |&movement| _ = first.get_or_insert(movement));
        let Some(movement) = &first else { return };
        for (account, asset) in misses {
            let key = (account, asset.unwrap_or(movement.asset()));
            self.wanted.insert(key);
            rules.iter().for_each(|&rule| access_patterns.learn(rule, movement, key));
        }
        self.again.push(self.transactions[place].clone());
    }
}
