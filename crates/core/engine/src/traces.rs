//! The traces of transactions that are yet to be executed.

use std::collections::{BTreeMap, VecDeque, vec_deque};

use keelhaul_clearing::{RuleId, Seq, View};
use keelhaul_protocol::speculation::{PackedTraces, Trace, TraceReader};
use keelhaul_rules::{Arguments, Verdict};

use crate::{
    conflict::{Conflict, find_conflict},
    verdicts::{LOOKUP_COST, Source},
};

type BySeq = BTreeMap<Seq, Vec<Trace>>;

/// Traces that wait for their turn. One that is missing or useless costs time, and never changes a result.
#[derive(Default)]
pub struct Traces {
    /// Whole chunks in sequence order. They stay packed, until a trace is validated.
    in_order: VecDeque<PackedTraces>,
    /// Executors' traces that came in any order.
    filed: BySeq,
    /// Traces that this node's own workers made, while looking ahead.
    local: BySeq,
}

impl Traces {
    /// Takes the traces of a chunk that follows all those taken this way before.
    pub fn admit(&mut self, traces: &PackedTraces) {
        self.in_order.push_back(traces.clone());
    }

    /// Takes the traces of any chunk.
    pub fn file(&mut self, traces: &PackedTraces) {
        traces.iter().for_each(|trace| self.filed.entry(trace.seq).or_default().push(trace));
    }

    /// What [`Self::file`] has taken for one transaction.
    pub fn filed(&self, seq: Seq) -> &[Trace] {
        self.filed.get(&seq).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn file_local(&mut self, trace: Trace) {
        self.local.entry(trace.seq).or_default().push(trace);
    }

    /// Drops the traces that no transaction after `executed` can use.
    pub fn release(&mut self, executed: Seq) {
        while self.in_order.pop_front_if(|chunk| chunk.last() <= executed).is_some() {}
        for traces in [&mut self.filed, &mut self.local] {
            while let Some(first) = traces.first_entry().filter(|first| *first.key() <= executed) {
                first.remove();
            }
        }
    }

    pub(crate) fn cursor(&self) -> Cursor<'_> {
        Cursor {
            traces: self,
            chunks: self.in_order.iter(),
            reader: TraceReader::default(),
            found: Vec::new(),
            seq: Seq(0),
        }
    }
}

/// Finds the admitted traces of one transaction after another, and decodes no others.
pub(crate) struct Cursor<'a> {
    traces: &'a Traces,
    chunks: vec_deque::Iter<'a, PackedTraces>,
    reader: TraceReader<'a>,
    /// The traces of the transaction `seq`, which was asked for last.
    found: Vec<Trace>,
    seq: Seq,
}

impl Cursor<'_> {
    /// The verdict and cost in a valid trace of a call, if there is one, and what became of the executors' traces.
    /// The work of validating them is added to `spent`.
    pub fn find_valid(
        &mut self,
        seq: Seq,
        rule: RuleId,
        arguments: &Arguments,
        view: &impl View,
        spent: &mut u64,
    ) -> (Option<(Verdict, u64)>, Source) {
        let mut validate = |trace: &Trace| {
            *spent += LOOKUP_COST * trace.read_set.len() as u64;
            find_conflict(trace, rule, arguments, view)
        };
        let (traces, mut source) = (self.traces, Source::Untraced);
        for trace in traces.filed(seq).iter().rev().chain(self.seek(seq)) {
            match validate(trace) {
                None => return (Some((trace.verdict, trace.cost)), Source::Validated),
                // It is probably the trace of another member of the group, so an earlier conflict says more.
                Some(Conflict::Arguments) if source != Source::Untraced => {}
                Some(conflict) => source = Source::Rerun(conflict),
            }
        }
        let local = traces.local.get(&seq).into_iter().flatten().rev().find(|it| validate(it).is_none());
        (local.map(|trace| (trace.verdict, trace.cost)), source)
    }

    /// The admitted traces of a transaction, which must not come before the last one asked for.
    fn seek(&mut self, seq: Seq) -> &[Trace] {
        if seq != self.seq {
            self.seq = seq;
            self.found.clear();
            self.reader.read(seq, &mut self.found);
            // A transaction is in one chunk only, so the next is needed only if this one had nothing.
            if self.found.is_empty()
                && self.reader.is_empty()
                && let Some(chunk) = self.chunks.find(|chunk| chunk.last() >= seq)
            {
                self.reader = chunk.reader();
                self.reader.read(seq, &mut self.found);
            }
        }
        &self.found
    }
}
