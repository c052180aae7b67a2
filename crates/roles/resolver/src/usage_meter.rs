//! Measures for how long each request's rules held up the transactions behind it, so that gateways can charge its broker.
//!
//! A rule's cost says only roughly how long it takes, so times are measured, and then divided among the calls by
//! their cost. No call is charged more than its cost can explain: the rest was a pause of the machine.
//!
//! The log also waits for calls that an executor runs and that are never made, as their transaction fails before them.
//! So a transaction that fails is charged at least what was run for it.

use std::{cell::OnceCell, collections::VecDeque, ops::RangeInclusive, time::Duration};

use keelhaul_clearing::{Outcome, Packed, Seq, Status};
use keelhaul_engine::{RuleCall, Source};
use keelhaul_protocol::{
    results::{Disposition, RequestUsage},
    speculation::{CallTime, ChunkHeader, PackedTraces, Traces},
};
use keelhaul_rules::worst_case_time;

/// An executor's work is taken to overlap with that of the others, unless one transaction takes longer than this.
const BLOCKING_MIN: Duration = Duration::from_millis(5);
/// Nor does a chunk overlap if it takes this much longer than a nanosecond for each unit of its expected cost.
const CHUNK_SLACK: Duration = Duration::from_millis(5);
/// A chunk whose transactions took less than this each is not worth decoding for those that fail.
const WASTE_MIN: Duration = Duration::from_micros(20);
/// Far more chunks than can be waiting for their turn.
const CHUNKS_MAX: usize = 4_096;

/// How quickly an executor got through a chunk.
struct ChunkSpeed {
    seqs: RangeInclusive<Seq>,
    unit_seconds: f32,
    /// It was far slower than expected, so the log stood still for it.
    is_blocking: bool,
}

/// What an executor ran for the transactions of a chunk, whether or not they then made those calls.
struct ChunkWork {
    seqs: RangeInclusive<Seq>,
    busy: Duration,
    traces: PackedTraces,
    /// Each call's transaction and seconds, once they are needed.
    calls: OnceCell<Vec<(Seq, f32)>>,
}

impl ChunkWork {
    fn seconds_for(&self, seq: Seq) -> f32 {
        let calls = self.calls.get_or_init(|| {
            let costs = Vec::from_iter(self.traces.iter().map(|trace| (trace.seq, trace.cost)));
            let total: u64 = costs.iter().map(|(_, cost)| cost).sum();
            let unit_seconds = self.busy.as_secs_f32() / total.max(1) as f32;
            let seconds = |cost| (cost as f32 * unit_seconds).min(seconds_max(cost));
            costs.into_iter().map(|(seq, cost)| (seq, seconds(cost))).collect()
        });
        let own = calls[calls.partition_point(|&(other, _)| other < seq)..].iter();
        own.map_while(|&(other, seconds)| (other == seq).then_some(seconds)).sum()
    }
}

/// The seconds that one transaction's rules took.
#[derive(Clone, Copy, Default)]
struct Spent {
    /// Those in which everything behind it waited.
    serial: f32,
    /// Those that passed on one executor of many.
    parallel: f32,
}

#[derive(Default)]
pub(crate) struct UsageMeter {
    /// In the order of their first transactions.
    chunks: VecDeque<ChunkSpeed>,
    /// In the same order, until their bundles are finished.
    work: VecDeque<ChunkWork>,
    /// The transactions that have called a rule, in order, until their bundles are finished.
    spent: VecDeque<(Seq, Spent)>,
}

/// What the node's thread has seen since the meter, which is the publisher's, was last told.
#[derive(Default)]
pub(crate) struct UsageNotes {
    notes: Vec<Note>,
    /// What executors have reported since the debts were last counted.
    pub call_times: Vec<CallTime>,
}

pub(crate) enum Note {
    Chunk(ChunkHeader, Duration, PackedTraces),
    Calls(Vec<RuleCall>, Duration),
    Forget,
}

impl UsageNotes {
    pub fn on_traces(&mut self, Traces { header, traces, busy_us, .. }: &Traces) {
        let (busy, (traces, times)) = (Duration::from_micros((*busy_us).into()), traces.split_times());
        self.call_times.extend(times);
        if self.notes.len() < CHUNKS_MAX {
            self.notes.push(Note::Chunk(*header, busy, traces));
        }
    }

    /// Notes the calls of one step of execution, which took `elapsed`. They are in order.
    pub fn on_calls(&mut self, calls: &[RuleCall], elapsed: Duration) {
        if !calls.is_empty() {
            self.notes.push(Note::Calls(calls.to_vec(), elapsed));
        }
    }

    /// Forgets all times that were not yet charged.
    pub fn forget(&mut self) {
        *self = Self { notes: vec![Note::Forget], call_times: Vec::new() };
    }

    pub fn take(&mut self) -> Vec<Note> {
        std::mem::take(&mut self.notes)
    }
}

impl UsageMeter {
    pub fn take_in(&mut self, notes: Vec<Note>) {
        for note in notes {
            match note {
                Note::Chunk(header, busy, traces) => self.on_chunk(header, busy, traces),
                Note::Calls(calls, elapsed) => self.on_calls(&calls, elapsed),
                Note::Forget => *self = Self::default(),
            }
        }
    }

    fn on_chunk(&mut self, header: ChunkHeader, busy: Duration, traces: PackedTraces) {
        let is_blocking = busy > CHUNK_SLACK + Duration::from_nanos(header.cost);
        // Decoding is too costly to do for every chunk, and one that took the expected time had about the expected cost.
        let cost = if is_blocking { traces.iter().map(|trace| trace.cost).sum() } else { header.cost };
        let unit_seconds = busy.as_secs_f32() / cost.max(1) as f32;
        let place = self.chunks.partition_point(|chunk| *chunk.seqs.start() <= header.first);
        self.chunks.insert(place, ChunkSpeed { seqs: header.first..=header.last, unit_seconds, is_blocking });
        self.chunks.truncate(CHUNKS_MAX);
        if busy >= WASTE_MIN * header.count {
            let seqs = header.first..=header.last;
            let place = self.work.partition_point(|chunk| *chunk.seqs.start() <= header.first);
            self.work.insert(place, ChunkWork { seqs, busy, traces, calls: OnceCell::new() });
            self.work.truncate(CHUNKS_MAX);
        }
    }

    fn on_calls(&mut self, calls: &[RuleCall], elapsed: Duration) {
        let run_here = calls.iter().filter(|call| call.source != Source::Validated).map(|call| call.cost);
        let own_unit_seconds = elapsed.as_secs_f32() / run_here.sum::<u64>().max(1) as f32;
        for call in calls {
            // Of chunks that overlap, the later one counts.
            while self.chunks.get(1).is_some_and(|next| *next.seqs.start() <= call.seq) {
                self.chunks.pop_front();
            }
            let (unit_seconds, is_blocking) = match self.chunks.front() {
                _ if call.source != Source::Validated => (own_unit_seconds, true),
                Some(chunk) if chunk.seqs.contains(&call.seq) => (chunk.unit_seconds, chunk.is_blocking),
                _ => continue,
            };
            if self.spent.back().is_none_or(|&(seq, _)| seq != call.seq) {
                self.spent.push_back((call.seq, Spent::default()));
            }
            let (seconds, (_, spent)) =
                (call.cost as f32 * unit_seconds, self.spent.back_mut().expect("there is one"));
            if is_blocking {
                spent.serial += seconds.min(seconds_max(call.cost));
            } else {
                spent.parallel += seconds;
            }
        }
    }

    /// What each request of a finished bundle took. `new_entries` goes by its transactions' places in the bundle.
    pub fn take(
        &mut self,
        requests: &[Disposition],
        outcomes: &Packed<Outcome>,
        new_entries: &[(u32, i32)],
        executors: usize,
    ) -> Vec<RequestUsage> {
        if self.spent.is_empty() && self.work.is_empty() && new_entries.is_empty() {
            return Vec::new();
        }
        let (mut new_entries, mut end) = (new_entries.iter().peekable(), 0);
        // Nothing was run in vain unless some chunk was slow, and only then are the outcomes worth decoding.
        let mut outcomes = outcomes.iter().take(if self.work.is_empty() { 0 } else { usize::MAX });
        let usage = |disposition: &Disposition| {
            let Disposition::Sequenced { first, count } = *disposition else {
                return RequestUsage::default();
            };
            end += count;
            let own = std::iter::from_fn(|| new_entries.next_if(|&&(place, _)| place < end));
            let new_entries = own.map(|&(_, added)| added).sum();
            let failures = (first.0..)
                .zip(outcomes.by_ref().take(count as usize))
                .filter(|(_, it)| it.status != Status::Ok);
            let waste: f32 = failures.map(|(seq, _)| self.waste(Seq(seq), executors)).sum();
            let rule_time = self.take_time(Seq(first.0 + u64::from(count)), executors);
            RequestUsage { rule_time: rule_time + Duration::from_secs_f32(waste), new_entries }
        };
        requests.iter().map(usage).collect()
    }

    /// For how many seconds a failed transaction held up the log, beyond those of the calls that it made.
    fn waste(&self, seq: Seq, executors: usize) -> f32 {
        let begun = self.work.partition_point(|chunk| *chunk.seqs.start() <= seq);
        let Some(chunk) = self.work.range(..begun).next_back().filter(|chunk| chunk.seqs.contains(&seq))
        else {
            return 0.0;
        };
        let run = Spent { serial: 0.0, parallel: chunk.seconds_for(seq) };
        (run.held_up(executors) - self.time_so_far(seq, 1, executors).as_secs_f32()).max(0.0)
    }

    /// The time of all transactions before `end` that has not been taken yet.
    fn take_time(&mut self, end: Seq, executors: usize) -> Duration {
        while self.work.pop_front_if(|chunk| *chunk.seqs.end() < end).is_some() {}
        let taken = std::iter::from_fn(|| self.spent.pop_front_if(|(seq, _)| *seq < end));
        Duration::from_secs_f32(taken.map(|(_, spent)| spent.held_up(executors)).sum())
    }

    /// What a request has taken so far, while its bundle is not finished.
    pub fn time_so_far(&self, first: Seq, count: u32, executors: usize) -> Duration {
        let [start, end] = [first.0, first.0 + u64::from(count)]
            .map(|bound| self.spent.partition_point(|(seq, _)| seq.0 < bound));
        Duration::from_secs_f32(self.spent.range(start..end).map(|(_, spent)| spent.held_up(executors)).sum())
    }
}

impl Spent {
    fn held_up(self, executors: usize) -> f32 {
        let overlap = if self.parallel > BLOCKING_MIN.as_secs_f32() { 1 } else { executors.max(1) };
        self.serial + self.parallel / overlap as f32
    }
}

/// The most seconds that a call of this cost can take on a machine that is running.
fn seconds_max(cost: u64) -> f32 {
    worst_case_time(u32::try_from(cost).unwrap_or(u32::MAX)).as_secs_f32()
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Amount, AssetId, RuleId};
    use keelhaul_protocol::{NodeId, Role, speculation::Trace};
    use keelhaul_rules::{Arguments, ModuleHash, Verdict};

    use super::*;

    fn call(seq: u64, cost: u64, source: Source) -> RuleCall {
        RuleCall { seq: Seq(seq), rule: RuleId(1), asset: AssetId(1), op: 1, cost, is_exact: false, source }
    }

    /// The microseconds of two requests of two transactions each, on eight executors.
    fn charges(meter: &mut UsageMeter, status: Status) -> Vec<u128> {
        let outcomes = [Outcome { status, amount: Amount(0) }; 4].iter().collect();
        let requests = [1, 3].map(|first| Disposition::Sequenced { first: Seq(first), count: 2 });
        let usage = meter.take(&requests, &outcomes, &[(1, 1), (2, 2), (3, -1)], 8);
        assert_eq!([usage[0].new_entries, usage[1].new_entries], [1, 1]);
        usage.iter().map(|usage| (usage.rule_time.as_nanos() + 500) / 1_000).collect()
    }

    #[test]
    fn time_on_this_node_is_divided_by_cost_but_a_pause_is_charged_to_nobody() {
        let pause = [worst_case_time(1_000_000).as_micros(), worst_case_time(3_000_000).as_micros()];
        for (elapsed_ms, expected) in [(2, [500, 1_500]), (900, pause)] {
            let mut meter = UsageMeter::default();
            let calls = [call(2, 1_000_000, Source::Untraced), call(4, 3_000_000, Source::Untraced)];
            meter.on_calls(&calls, Duration::from_millis(elapsed_ms));
            assert_eq!(charges(&mut meter, Status::Ok), expected);
        }
    }

    fn header() -> ChunkHeader {
        let resolver = NodeId { role: Role::Resolver, index: 0 };
        ChunkHeader {
            resolver,
            number: 0,
            first: Seq(1),
            last: Seq(4),
            count: 2,
            cost: 44_000_000,
            is_leading: true,
        }
    }

    #[test]
    fn time_on_executors_overlaps_unless_one_transaction_takes_long() {
        let header = header();
        let mut meter = UsageMeter::default();
        meter.on_chunk(header, Duration::from_micros(8_800), PackedTraces::default());
        let mut calls = vec![call(3, 10_000_000, Source::Validated); 4];
        calls.insert(0, call(1, 4_000_000, Source::Validated));
        meter.on_calls(&calls, Duration::ZERO);
        assert_eq!(charges(&mut meter, Status::Ok), [800 / 8, 8_000]);
    }

    /// Executors take every authority to be granted, and every leg to succeed.
    #[test]
    fn a_transaction_that_fails_is_charged_once_for_all_that_was_run_for_it() {
        let trace = |seq, cost| Trace {
            seq: Seq(seq),
            rule: RuleId(1),
            module: ModuleHash([0; 32]),
            arguments: Arguments {
                op: 2,
                from: 1,
                to: 2,
                asset: 1,
                quantity: 1,
                price: 1,
                param: 0,
                cost_max: 10_000_000,
            },
            read_set: Default::default(),
            verdict: Verdict::Charge(0),
            cost,
        };
        let traces: PackedTraces =
            std::iter::once(trace(1, 4_000_000)).chain(vec![trace(3, 10_000_000); 4]).collect();
        for calls_made in [0, 1, 4] {
            let mut meter = UsageMeter::default();
            meter.on_chunk(header(), Duration::from_micros(8_800), traces.clone());
            meter.on_calls(&vec![call(3, 10_000_000, Source::Validated); calls_made], Duration::ZERO);
            assert_eq!(charges(&mut meter, Status::NotPermitted), [800 / 8, 8_000]);
        }
    }
}
