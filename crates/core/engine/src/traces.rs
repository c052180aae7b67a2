//! The traces of transactions that are yet to be executed.

use std::{
    collections::{BTreeMap, VecDeque, vec_deque},
    ops::Range,
    sync::{Arc, OnceLock},
};

use keelhaul_clearing::{RuleId, Seq, View};
use keelhaul_protocol::speculation::{PackedTraces, Trace};
use keelhaul_rules::{Arguments, ModuleHash};
use keelhaul_state::prefetch;

use crate::{
    conflict::{Conflict, find_conflict},
    verdicts::{LOOKUP_COST, Source},
};

/// How many traces ahead of the present one are loaded into the cache.
const PREFETCH_DISTANCE: usize = 4;

/// The traces of one chunk. They take far more room once decoded, so that is done just before their turn.
pub(crate) struct ChunkTraces {
    packed: PackedTraces,
    decoded: OnceLock<Vec<Trace>>,
}

impl ChunkTraces {
    /// Decodes them, unless another thread has.
    pub fn decoded(&self) -> &[Trace] {
        self.decoded.get_or_init(|| {
            let mut traces = Vec::with_capacity(
                self.packed.encodings().filter(|it| it.len() > size_of::<ModuleHash>()).count(),
            );
            traces.extend(self.packed.iter());
            traces
        })
    }
}

/// Traces that wait for their turn. One that is missing or useless costs time, and never changes a result.
#[derive(Default)]
pub struct Traces {
    /// Whole chunks in sequence order.
    in_order: VecDeque<Arc<ChunkTraces>>,
    /// Traces that this node's own workers made, while looking ahead.
    local: BTreeMap<Seq, Vec<Trace>>,
}

impl Traces {
    /// Takes the traces of a chunk that follows all those before.
    pub fn admit(&mut self, traces: &PackedTraces) {
        self.in_order.push_back(Arc::new(ChunkTraces { packed: traces.clone(), decoded: OnceLock::new() }));
    }

    pub(crate) fn file_local(&mut self, trace: Trace) {
        self.local.entry(trace.seq).or_default().push(trace);
    }

    /// Drops the traces that no transaction after `executed` can use.
    pub fn release(&mut self, executed: Seq) {
        while self.in_order.pop_front_if(|chunk| chunk.packed.last() <= executed).is_some() {}
        while let Some(first) = self.local.first_entry().filter(|first| *first.key() <= executed) {
            first.remove();
        }
    }

    /// The chunks that end by `through` and are yet to be decoded.
    pub(crate) fn undecoded(&self, through: Seq) -> impl Iterator<Item = Arc<ChunkTraces>> {
        let near = self.in_order.iter().take_while(move |chunk| chunk.packed.last() <= through);
        near.filter(|chunk| chunk.decoded.get().is_none()).cloned()
    }

    /// The chunks that may have traces of these transactions.
    pub(crate) fn of(&self, seqs: Range<Seq>) -> Self {
        let [first, last] = [seqs.start, seqs.end]
            .map(|seq| self.in_order.partition_point(|chunk| chunk.packed.last() < seq));
        let in_order = self.in_order.range(first..self.in_order.len().min(last + 1)).cloned().collect();
        Self { in_order, local: BTreeMap::new() }
    }

    pub(crate) fn cursor(&self) -> Cursor<'_> {
        Cursor { traces: self, chunks: self.in_order.iter(), rest: &[], used: (Seq(0), 0) }
    }
}

/// Finds the traces of one transaction after another.
pub(crate) struct Cursor<'a> {
    traces: &'a Traces,
    chunks: vec_deque::Iter<'a, Arc<ChunkTraces>>,
    /// What is left of the present chunk.
    rest: &'a [Trace],
    /// The last transaction that had a valid trace, and the place after that one among its traces.
    used: (Seq, usize),
}

impl<'a> Cursor<'a> {
    /// A valid trace of a call, if there is one, and what became of the executors' traces.
    /// The work of validating them is added to `spent`.
    pub fn find_valid(
        &mut self,
        seq: Seq,
        rule: RuleId,
        arguments: &Arguments,
        view: &impl View,
        spent: &mut u64,
    ) -> (Option<&'a Trace>, Source) {
        let mut validate = |trace: &Trace| {
            *spent += LOOKUP_COST * trace.read_set.len() as u64;
            find_conflict(trace, rule, arguments, view)
        };
        let mut source = Source::Untraced;
        // A `settle` has up to 256 traces, and asks for them in order.
        let (traces, start) = (self.seek(seq), if self.used.0 == seq { self.used.1 } else { 0 });
        for place in (start..traces.len()).chain(0..start) {
            match validate(&traces[place]) {
                None => {
                    self.used = (seq, place + 1);
                    return (Some(&traces[place]), Source::Validated);
                }
                // It is probably the trace of another member of the group, so an earlier conflict says more.
                Some(Conflict::Arguments) if source != Source::Untraced => {}
                Some(conflict) => source = Source::Rerun(conflict),
            }
        }
        (self.traces.local.get(&seq).into_iter().flatten().rev().find(|it| validate(it).is_none()), source)
    }

    /// The admitted traces of a transaction, which must not come before the last one asked for.
    pub fn seek(&mut self, seq: Seq) -> &'a [Trace] {
        // A transaction is in one chunk only.
        if self.rest.last().is_none_or(|trace| trace.seq < seq) {
            let chunk =
                self.chunks.find(|chunk| chunk.packed.last() >= seq).map_or(&[][..], |chunk| chunk.decoded());
            self.rest = &chunk[chunk.partition_point(|trace| trace.seq < seq)..];
        }
        self.rest = &self.rest[self.rest.iter().take_while(|trace| trace.seq < seq).count()..];
        // They were most likely decoded on another core.
        let ahead = self.rest.as_ptr().wrapping_add(PREFETCH_DISTANCE).cast::<[u8; 64]>();
        (0..size_of::<Trace>().div_ceil(64)).for_each(|line| prefetch(ahead.wrapping_add(line)));
        &self.rest[..self.rest.iter().take_while(|trace| trace.seq == seq).count()]
    }
}
