//! Executing transactions with the [`Engine`], which validates traces, and learning from what it finds.
//!
//! What is learnt changes no result. The dispatcher uses the `cost_estimator` to size chunks, and the access patterns
//! and `doubts` to choose what to send with them. The `hot_accounts` are for the console.

mod cost_estimator;
mod doubts;
mod hot_accounts;

use std::{sync::Arc, time::Duration};

use keelhaul_clearing::{Seq, Transaction, View};
use keelhaul_engine::{Book, Conflict, Engine, RuleCall, Source, Step, Traces};
use keelhaul_protocol::{Io, Report};
use keelhaul_speculation::AccessPatterns;
use parking_lot::Mutex;

pub(crate) use self::cost_estimator::CostEstimator;
use self::{doubts::Doubts, hot_accounts::HotAccounts};
use crate::usage_meter::UsageNotes;

/// Of a long run of valid traces, the cost estimator is shown only about so many. Looking at all of them would be
/// a large part of what is left on the node's own thread.
const ESTIMATOR_SAMPLE: usize = 256;

/// Running totals of the work done. Rules count by their cost.
#[derive(Clone, Copy, Default, derive_more::Sub)]
pub(super) struct Costs {
    pub transactions: u64,
    /// Rules whose traces held.
    pub validated: u64,
    /// Those of them that read an exact balance.
    pub exact: u64,
    /// Rules that were re-run because of a stale balance.
    pub stale: u64,
}

/// How many calls to rules had each kind of source.
#[derive(Default)]
struct Calls {
    validated: u64,
    untraced: u64,
    other_arguments: u64,
    stale_balance: u64,
    stale_predicate: u64,
    stale_record: u64,
}

/// What stale traces have shown of the rules.
#[derive(Default)]
pub(crate) struct Lessons {
    /// What rules have been seen to read stale.
    pub access_patterns: AccessPatterns,
    pub doubts: Doubts,
    /// Whether a rule has been seen to read a stale price of another asset than its own.
    pub asks_other_prices: bool,
}

pub(super) struct Validator {
    pub engine: Engine,
    /// The workers that fill in chunks share it.
    pub lessons: Arc<Mutex<Lessons>>,
    pub cost_estimator: CostEstimator,
    pub hottest: HotAccounts,
    pub usage: UsageNotes,
    pub costs: Costs,
    /// The cost of all verdicts that were found on this node, in instructions.
    pub cost_run: u64,
    calls: Calls,
}

impl Validator {
    pub fn new(engine: Engine) -> Self {
        Self {
            engine,
            lessons: Arc::default(),
            cost_estimator: CostEstimator::default(),
            hottest: HotAccounts::default(),
            usage: UsageNotes::default(),
            costs: Costs::default(),
            cost_run: 0,
            calls: Calls::default(),
        }
    }

    /// Forgets every trace, and all times that were not yet charged. The cost estimates stay, because without them chunks start out tiny.
    pub fn forget(&mut self) {
        self.engine.traces = Traces::default();
        self.usage.forget();
    }

    /// Has the engine take a [step](Engine::step), and returns how many transactions it executed, and how long that took.
    pub fn execute(
        &mut self,
        book: &mut Book,
        first: Seq,
        transactions: &[Transaction],
        io: &dyn Io,
    ) -> (usize, Duration) {
        let is_behind = self.engine.workers.backlog >= self.engine.workers.size_min;
        let began = io.now();
        let Step { executed: count, calls } = self.engine.step(book, first, transactions);
        let elapsed = io.now() - began;
        self.usage.on_calls(calls, elapsed);
        let sample_period = 1 + calls.len() / ESTIMATOR_SAMPLE;
        for (place, call) in calls.iter().enumerate() {
            self.calls.count(call);
            if call.source != Source::Validated || place % sample_period == 0 {
                self.cost_estimator.observe(call);
            }
            if call.source == Source::Validated {
                self.costs.validated += call.cost;
                self.costs.exact += if call.is_exact { call.cost } else { 0 };
                continue;
            }
            self.cost_run += call.cost;
            let Source::Rerun(conflict) = call.source else { continue };
            let mut lessons = self.lessons.lock();
            lessons.asks_other_prices |= conflict == Conflict::OtherPrice;
            // Unless transactions are waiting for this thread, one run here is cheaper than many on the executors.
            if is_behind && let Conflict::Predicate(key, threshold) = conflict {
                lessons.doubts.raise(key, threshold);
            }
            if let Some(key) = conflict.stale_balance() {
                self.costs.stale += call.cost;
                transactions[(call.seq.0 - first.0) as usize].for_each_call(
                    |row| book.row(row),
                    |movement| {
                        if movement.asset() == call.asset {
                            lessons.access_patterns.learn(call.rule, movement, key);
                        }
                    },
                );
            }
        }
        self.costs.transactions += count as u64;
        self.hottest.sample(first, &transactions[..count]);
        (count, elapsed)
    }

    /// Transactions executed, and the re-runs among their rules.
    pub fn executions(&self) -> u64 {
        let Calls { other_arguments, stale_balance, stale_predicate, stale_record, .. } = self.calls;
        self.costs.transactions + other_arguments + stale_balance + stale_predicate + stale_record
    }

    pub fn report(&self, report: Report) -> Report {
        let (calls, engine) = (&self.calls, self.engine.totals());
        report
            .counter(
                "transactions_total",
                "Transactions executed in sequence order.",
                self.costs.transactions,
            )
            .counter("overlapped_total", "Those executed while other cores worked too.", engine.overlapped)
            .counter("leased_total", "Those committed on leased values.", engine.leased)
            .counter("planned_total", "Those of them that only a runner executed.", engine.planned)
            .counter("far_reads_total", "Their reads that had to lock the state.", engine.far_reads)
            .counter("book_splits_total", "Times that the book was split among the cores.", engine.splits)
            .counter("book_drains_total", "Waits for all the writes to a split book.", engine.drains)
            .counter("lookahead_runs_total", "Rule calls that were run side by side.", engine.lookahead_runs)
            .counter(
                "rule_cost_validated_total",
                "The cost of rule calls taken from traces.",
                self.costs.validated,
            )
            .counter(
                "rule_cost_in_place_total",
                "The cost of rule calls made by the resolver.",
                self.cost_run,
            )
            .counter("traces_validated_total", "Traces whose read set was still valid.", calls.validated)
            .counter("rules_unspeculated_total", "Rule calls that had no trace.", calls.untraced)
            .counter("reruns_arguments_total", "Traces with other arguments.", calls.other_arguments)
            .counter("reruns_balance_total", "Traces with a stale balance.", calls.stale_balance)
            .counter("reruns_predicate_total", "Traces with a stale `holds`.", calls.stale_predicate)
            .counter("reruns_record_total", "Traces with a stale record.", calls.stale_record)
    }
}

impl Calls {
    fn count(&mut self, call: &RuleCall) {
        *match call.source {
            Source::Validated => &mut self.validated,
            Source::Untraced => &mut self.untraced,
            Source::Rerun(Conflict::Arguments) => &mut self.other_arguments,
            Source::Rerun(Conflict::Balance(_)) => &mut self.stale_balance,
            Source::Rerun(Conflict::Predicate(..)) => &mut self.stale_predicate,
            Source::Rerun(Conflict::Record | Conflict::OtherPrice) => &mut self.stale_record,
        } += 1;
    }
}
