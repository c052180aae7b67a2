//! Measures for how long each request's rules held up the transactions behind it, so that gateways can charge its broker.
//!
//! A rule's cost says only roughly how long it takes, so times are measured, and then divided among the calls by
//! their cost. No call is charged more than its cost can explain: the rest was a pause of the machine.

use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_engine::{RuleCall, Source};
use keelhaul_protocol::{
    results::{Disposition, RequestUsage},
    speculation::Traces,
};
use keelhaul_rules::worst_case_time;

/// An executor's work is taken to overlap with that of the others, unless one transaction takes longer than this.
const BLOCKING_MIN: Duration = Duration::from_millis(5);
/// Nor does a chunk overlap if it takes this much longer than a nanosecond for each unit of its expected cost.
const CHUNK_SLACK: Duration = Duration::from_millis(5);
/// Far more chunks than can be waiting for their turn.
const CHUNKS_MAX: usize = 4_096;

/// How quickly an executor got through a chunk.
struct ChunkSpeed {
    seqs: RangeInclusive<Seq>,
    unit_seconds: f32,
    /// It was far slower than expected, so the log stood still for it.
    is_blocking: bool,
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
    /// The transactions that have called a rule, in order, until their bundles are finished.
    spent: VecDeque<(Seq, Spent)>,
}

impl UsageMeter {
    pub fn on_traces(&mut self, Traces { header, traces, busy_us, .. }: &Traces) {
        let busy = Duration::from_micros((*busy_us).into());
        let is_blocking = busy > CHUNK_SLACK + Duration::from_nanos(header.cost);
        // Decoding is too costly to do for every chunk, and one that took the expected time had about the expected cost.
        let cost = if is_blocking { traces.iter().map(|trace| trace.cost).sum() } else { header.cost };
        let unit_seconds = busy.as_secs_f32() / cost.max(1) as f32;
        let place = self.chunks.partition_point(|chunk| *chunk.seqs.start() <= header.first);
        self.chunks.insert(place, ChunkSpeed { seqs: header.first..=header.last, unit_seconds, is_blocking });
        self.chunks.truncate(CHUNKS_MAX);
    }

    /// Counts the calls of one step of execution, which took `elapsed`. They are in order.
    pub fn on_calls(&mut self, calls: &[RuleCall], elapsed: Duration) {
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
        new_entries: &[(u32, i32)],
        executors: usize,
    ) -> Vec<RequestUsage> {
        if self.spent.is_empty() && new_entries.is_empty() {
            return Vec::new();
        }
        let (mut new_entries, mut end) = (new_entries.iter().peekable(), 0);
        let usage = |disposition: &Disposition| {
            let Disposition::Sequenced { first, count } = *disposition else {
                return RequestUsage::default();
            };
            end += count;
            let own = std::iter::from_fn(|| new_entries.next_if(|&&(place, _)| place < end));
            let new_entries = own.map(|&(_, added)| added).sum();
            RequestUsage {
                rule_time: self.take_time(Seq(first.0 + u64::from(count)), executors),
                new_entries,
            }
        };
        requests.iter().map(usage).collect()
    }

    /// The time of all transactions before `end` that has not been taken yet.
    fn take_time(&mut self, end: Seq, executors: usize) -> Duration {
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
    use keelhaul_clearing::{AssetId, RuleId};
    use keelhaul_protocol::{
        NodeId, Role,
        speculation::{ChunkHeader, PackedTraces},
    };

    use super::*;

    fn call(seq: u64, cost: u64, source: Source) -> RuleCall {
        RuleCall { seq: Seq(seq), rule: RuleId(1), asset: AssetId(1), op: 1, cost, is_exact: false, source }
    }

    /// The microseconds of two requests of two transactions each, on eight executors.
    fn charges(meter: &mut UsageMeter) -> Vec<u128> {
        let requests = [1, 3].map(|first| Disposition::Sequenced { first: Seq(first), count: 2 });
        let usage = meter.take(&requests, &[(1, 1), (2, 2), (3, -1)], 8);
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
            assert_eq!(charges(&mut meter), expected);
        }
    }

    #[test]
    fn time_on_executors_overlaps_unless_one_transaction_takes_long() {
        let resolver = NodeId { role: Role::Resolver, index: 0 };
        let header = ChunkHeader {
            resolver,
            number: 0,
            first: Seq(1),
            last: Seq(4),
            count: 2,
            cost: 44_000_000,
            is_leading: true,
        };
        let mut meter = UsageMeter::default();
        meter.on_traces(&Traces { header, traces: PackedTraces::default(), busy_us: 8_800, repeated: 0 });
        let mut calls = vec![call(3, 10_000_000, Source::Validated); 4];
        calls.insert(0, call(1, 4_000_000, Source::Validated));
        meter.on_calls(&calls, Duration::ZERO);
        assert_eq!(charges(&mut meter), [800 / 8, 8_000]);
    }
}
