//! One chunk on its way through an executor: fetch what did not come with it, run, and fetch again for
//! whatever missed.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::{Movement, Operation, Packed, Row, RuleId, Seq, Transaction, call_rules, execute};
use keelhaul_protocol::{
    Io, NodeId, Shard, Time,
    speculation::{Cell, Chunk, ChunkHeader, Key, SpeculationMessage, Trace, Traces},
};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::HostCall;
use keelhaul_speculation::AccessPatterns;
use rustc_hash::FxHashSet;

use super::{
    speculative_view::{KnownState, SpeculativeView, Tracer},
    versioned_shard::VersionedShard,
};

/// A rule that follows one read to the next may miss every time. After this many it is left to the resolver.
const PASSES_MAX: u8 = 4;
/// A source is given a few round trips. Then the resolver, which holds everything, is asked as well.
const FETCH_TIMEOUT: Duration = Duration::from_millis(12);
/// By now the resolver has had the work done elsewhere.
const RUN_TIMEOUT: Duration = Duration::from_secs(5);

/// What all of an executor's chunk runs share.
#[derive(Default)]
pub(crate) struct RunContext {
    pub runner: Runner,
    pub access_patterns: AccessPatterns,
    pub next_fetch: u64,
    pub counts: Counts,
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
    /// What this pass has yet to run, last first.
    todo: Vec<(Seq, Transaction)>,
    /// What the next pass will: the transactions that missed, among the changes to the catalog.
    again: Vec<(Seq, Transaction)>,
    passes: u8,
    wanted: FxHashSet<Key>,
    known: KnownState,
    /// The keys of each fetch that is still out.
    fetches: BTreeMap<u64, Packed<Key>>,
    hedge_at: Time,
    traces: Vec<Trace>,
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
            todo: Vec::new(),
            again: chunk.transactions.iter().collect(),
            passes: 0,
            wanted: FxHashSet::default(),
            known: KnownState::default(),
            fetches: BTreeMap::new(),
            hedge_at: Time::ZERO,
            traces: Vec::new(),
            busy: Duration::ZERO,
            repeated: 0,
        };
        for (_, transaction) in &run.again {
            if let Operation::InstallRule { rule, module } = &transaction.operation {
                held.install_early(*rule, module);
            }
        }
        run.known.rows.extend(rows.iter().map(|row| (row.key, row.value)));
        let mut predict = |movement: &Movement| {
            let rule = held.catalog().asset(movement.asset()).map_or(RuleId::NONE, |asset| asset.rule);
            context.access_patterns.predict(rule, movement, |key| _ = run.wanted.insert(key));
        };
        run.again.iter().for_each(|(_, it)| it.for_each_call(|key| run.known.row(key), &mut predict));
        for &(_, key, cell) in &run.predictions {
            run.wanted.remove(&key);
            run.known.insert(key, cell);
        }
        run.begin_pass(held, context, io);
        run
    }

    /// Reads the wanted keys: at once from this executor's own shard, and in one message from each other.
    fn begin_pass(&mut self, held: &VersionedShard, context: &mut RunContext, io: &mut dyn Io) {
        self.passes += 1;
        self.todo.extend(self.again.drain(..).rev());
        self.known.rewind();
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
        let began = io.now();
        let mut spent = Duration::ZERO;
        while spent < slice
            && let Some((seq, transaction)) = self.todo.pop()
        {
            self.run_one(seq, transaction, held, context);
            spent = io.now() - began;
        }
        self.busy += spent;
        if !self.todo.is_empty() {
            return false;
        }
        if !self.wanted.is_empty() {
            self.begin_pass(held, context, io);
            return false;
        }
        self.traces.sort_by_key(|trace| trace.seq);
        let (traces, busy_us) = (self.traces.iter().collect(), self.busy.as_micros() as u32);
        let done = Traces { header: self.header, traces, busy_us, repeated: self.repeated };
        for &resolver in &self.audience {
            io.send(resolver, SpeculationMessage::Traces(done.clone()).into());
        }
        true
    }

    fn run_one(
        &mut self,
        seq: Seq,
        transaction: Transaction,
        held: &VersionedShard,
        context: &mut RunContext,
    ) {
        let is_change = !transaction.operation.may_call_rules();
        if is_change && seq <= held.head().seq {
            return;
        }
        let later = &self.predictions[self.predictions.partition_point(|&(it, ..)| it < seq)..];
        for &(_, key, cell) in later.iter().take_while(|&&(it, ..)| it == seq) {
            self.known.correct(key, cell);
        }
        let kept = self.traces.len();
        let mut speculative_view = SpeculativeView::new(held.catalog(), &mut self.known);
        let (runner, doubts, traces) = (&mut context.runner, &self.doubts, &mut self.traces);
        let mut tracer = Tracer { runner, seq, doubts, second_runs: &mut self.repeated, traces };
        if is_change {
            execute(&transaction, &mut speculative_view, &mut tracer);
            return self.again.push((seq, transaction));
        }
        call_rules(&transaction, &mut speculative_view, &mut tracer);
        let misses = speculative_view.finish();
        context.counts.speculated += 1;
        context.counts.rule_cost += self.traces[kept..].iter().map(|trace| trace.cost).sum::<u64>();
        if misses.is_empty() || self.passes == PASSES_MAX {
            return;
        }
        let mut first = None;
        transaction.for_each_call(|key| self.known.row(key), |&movement| _ = first.get_or_insert(movement));
        let Some(movement) = &first else { return };
        for (account, asset) in misses {
            let key = (account, asset.unwrap_or(movement.asset()));
            self.wanted.insert(key);
            self.traces[kept..]
                .iter()
                .for_each(|trace| context.access_patterns.learn(trace.rule, movement, key));
        }
        context.counts.missed += 1;
        self.repeated += 1;
        self.traces.truncate(kept);
        self.again.push((seq, transaction));
    }
}
