//! One chunk on its way through an executor: fetch what did not come with it, run, and fetch again for
//! whatever missed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use keelhaul_clearing::{Movement, Operation, Packed, Row, RuleId, Seq, Transaction};
use keelhaul_protocol::{
    Io, NodeId, Shard, Time,
    speculation::{CallTime, Cell, Chunk, ChunkHeader, Key, PackedTraces, SpeculationMessage, Traces},
};
use keelhaul_speculation::AccessPatterns;
use rustc_hash::FxHashSet;

use super::{
    pace::Pace,
    pass::{Found, Missed, Pass, Work, Worker},
    speculative_view::KnownState,
    versioned_shard::VersionedShard,
};

/// A rule that follows one read to the next may miss every time. After this many it is left to the resolver.
const PASSES_MAX: u8 = 4;
/// A source is given a few round trips. Then the resolver, which holds everything, is asked as well.
const FETCH_TIMEOUT: Duration = Duration::from_millis(12);
/// By now the resolver has had the work done elsewhere.
const RUN_TIMEOUT: Duration = Duration::from_secs(5);
/// A chunk is cut short once it has taken this long, and so many nanoseconds for each unit of one thread's part of its
/// expected cost. Its calls have turned slow, and the resolvers must see that for themselves.
const OVERRUN_MIN: Duration = Duration::from_millis(100);
const OVERRUN_UNIT_NS: u64 = 2;

/// What all of an executor's chunk runs share.
#[derive(Default)]
pub(crate) struct RunContext {
    pub worker: Worker,
    /// Whether calls are timed. A simulation's are not.
    pub has_clock: bool,
    pub pace: Pace,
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
    sources: Vec<NodeId>,
    expires: Time,
    /// The pass under way. There is none before the next has all that it must fetch.
    pass: Option<Arc<Pass>>,
    /// Since when helpers have been at that pass, unless that time is counted as `busy`.
    helped_since: Option<Time>,
    /// The transactions for the next pass.
    again: Vec<(Seq, Transaction)>,
    passes: u8,
    wanted: FxHashSet<Key>,
    known: Arc<KnownState>,
    /// The keys of each fetch that is still out.
    fetches: BTreeMap<u64, Packed<Key>>,
    hedge_at: Time,
    traces: Vec<PackedTraces>,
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
        let mut known = KnownState::new(&chunk, rows);
        let (mut again, mut wanted) = (Vec::with_capacity(chunk.transactions.len()), FxHashSet::default());
        for (seq, transaction) in chunk.transactions.iter() {
            match &transaction.operation {
                Operation::InstallRule { rule, module } => held.install_early(*rule, module),
                operation if operation.may_call_rules() => again.push((seq, transaction)),
                _ if seq > held.head().seq => known.change(seq, &transaction, &held.catalog()),
                _ => {}
            }
        }
        let catalog = held.catalog();
        catalog.prefetch_assets(again.iter().flat_map(|(_, it)| it.movements()).map(Movement::asset));
        let mut predict = |movement: &Movement| {
            let rule = || catalog.asset(movement.asset()).map_or(RuleId::NONE, |asset| asset.rule);
            context.access_patterns.predict(rule, movement, |key| {
                if !known.has(key) {
                    wanted.insert(key);
                }
            });
        };
        again.iter().for_each(|(_, it)| it.for_each_call(|key| known.row(key), &mut predict));
        let mut run = Self {
            header: chunk.header,
            audience,
            // The resolver holds every shard, so it can stand in for them all.
            sources: if chunk.sources.is_empty() { vec![chunk.header.resolver] } else { chunk.sources },
            expires: io.now() + RUN_TIMEOUT,
            pass: None,
            helped_since: None,
            again,
            passes: 0,
            wanted,
            known: known.into(),
            fetches: BTreeMap::new(),
            hedge_at: Time::ZERO,
            traces: Vec::new(),
            times: Vec::new(),
            busy: Duration::ZERO,
            repeated: 0,
        };
        run.fetch_wanted(held, context, io);
        run
    }

    /// Reads the wanted keys: at once from this executor's own shard, and in one message from each other.
    fn fetch_wanted(&mut self, held: &VersionedShard, context: &mut RunContext, io: &mut dyn Io) {
        let mut remote: BTreeMap<NodeId, Vec<Key>> = BTreeMap::new();
        let mut own = None;
        for key in self.wanted.drain() {
            if held.shard().contains(key.0) {
                let read = own.get_or_insert_with(|| held.reader(self.header.first));
                Arc::make_mut(&mut self.known).insert(key, read(key));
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
            let known = Arc::make_mut(&mut self.known);
            keys.iter().zip(cells.iter()).for_each(|(key, cell)| known.insert(key, cell));
        }
    }

    /// Asks the resolver for what is overdue, and says when the chunk next needs attention.
    pub fn hedge(&mut self, counts: &mut Counts, io: &mut dyn Io) -> Time {
        let now = io.now();
        if self.fetches.is_empty() {
            return if self.is_runnable() { now } else { Time::MAX };
        }
        if now >= self.hedge_at {
            for (&id, keys) in &self.fetches {
                io.send(
                    self.header.resolver,
                    SpeculationMessage::Fetch { id, before: self.header.first, keys: keys.clone() }.into(),
                );
                counts.fetches_hedged += 1;
            }
            self.hedge_at = now + FETCH_TIMEOUT * 8;
        }
        self.hedge_at
    }

    /// Whether the node's thread has anything to do for it.
    pub fn is_runnable(&self) -> bool {
        self.fetches.is_empty() && self.pass.as_ref().is_none_or(|pass| !pass.waits_for_helpers())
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
        let pass = self.pass.clone().unwrap_or_else(|| self.begin_pass(held, context));
        if held.helpers.call(&pass, context.pace.time_for(self.cost_each()), || io.waker()) {
            self.helped_since.get_or_insert(began);
        }
        let mut now = began;
        pass.run(&mut context.worker, || {
            now = io.now();
            now < began + slice
        });
        self.busy += now - self.helped_since.as_mut().map_or(began, |since| std::mem::replace(since, now));
        let part = self.header.cost / u64::from(held.helpers.threads());
        let is_overrun = self.busy > OVERRUN_MIN + Duration::from_nanos(part.saturating_mul(OVERRUN_UNIT_NS));
        if is_overrun {
            pass.cut_short();
        }
        let (found, is_all) = pass.take_found();
        found.into_iter().for_each(|found| self.gather(found, &pass.work, context));
        if !is_all {
            return false;
        }
        (self.pass, self.helped_since) = (None, None);
        drop(pass);
        if !self.wanted.is_empty() && !is_overrun {
            self.fetch_wanted(held, context, io);
            return false;
        }
        self.send_traces(io);
        true
    }

    fn begin_pass(&mut self, held: &VersionedShard, context: &RunContext) -> Arc<Pass> {
        self.passes += 1;
        let pass = Pass::new(Work {
            transactions: std::mem::take(&mut self.again),
            known: self.known.clone(),
            catalog: held.shared_catalog(),
            may_retry: self.passes < PASSES_MAX,
            is_timed: context.has_clock,
        });
        self.pass.insert(pass).clone()
    }

    /// What each of its transactions is expected to cost.
    fn cost_each(&self) -> u64 {
        self.header.cost / u64::from(self.header.count.max(1))
    }

    fn gather(&mut self, mut found: Found, work: &Work, context: &mut RunContext) {
        context.counts.speculated += found.count as u64;
        if work.is_timed {
            context.pace.add(self.cost_each().saturating_mul(found.count as u64), found.time);
        }
        context.counts.rule_cost += found.rule_cost;
        context.counts.missed += found.missed.len() as u64;
        self.repeated += found.second_runs + found.missed.len() as u32;
        self.times.append(&mut found.times);
        self.traces.push(found.traces);
        for missed in found.missed {
            self.retry(&work.transactions[missed.place], missed, &mut context.access_patterns);
        }
    }

    fn retry(&mut self, numbered: &(Seq, Transaction), missed: Missed, access_patterns: &mut AccessPatterns) {
        let mut first = None;
        numbered.1.for_each_call(|key| self.known.row(key), |&movement| _ = first.get_or_insert(movement));
        let Some(movement) = &first else { return };
        for (account, asset) in missed.misses {
            let key = (account, asset.unwrap_or(movement.asset()));
            self.wanted.insert(key);
            missed.rules.iter().for_each(|&rule| access_patterns.learn(rule, movement, key));
        }
        self.again.push(numbered.clone());
    }

    fn send_traces(&mut self, io: &mut dyn Io) {
        // Calls that ran side by side share the time that has passed.
        let busy_us = self.busy.as_micros() as u32;
        let share = (busy_us as f32 / self.times.iter().map(|time| time.us as f32).sum::<f32>()).min(1.0);
        for CallTime { us, diagnosing_us, .. } in &mut self.times {
            [*us, *diagnosing_us] = [*us, *diagnosing_us].map(|us| (us as f32 * share) as u32);
        }
        let traces = PackedTraces::merge(&self.traces).with_times(&self.times);
        let done = Traces { header: self.header, traces, busy_us, repeated: self.repeated };
        io.send_each(self.audience.iter().copied(), SpeculationMessage::Traces(done));
    }
}

impl Drop for ChunkRun {
    /// Its helpers have newer chunks to see to.
    fn drop(&mut self) {
        self.pass.iter().for_each(|pass| pass.cut_short());
    }
}
