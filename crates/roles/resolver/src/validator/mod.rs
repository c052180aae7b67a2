//! Deciding, for each call to a rule, whether a trace still holds.
//!
//! A rule is a pure function of its arguments and of the answers to its questions. So if the exact state
//! gives the same arguments and the same answers, running the rule would retrace the same steps.
//!
//! The validator sees every transaction, so it also keeps the `cost_estimator` of what rules cost, for the dispatcher, and
//! the `hottest` accounts, for the console.

mod cost_estimator;
mod hot_accounts;

use keelhaul_protocol::Report;
use std::collections::{BTreeMap, VecDeque};

use keelhaul_clearing::{Packed, RuleId, Rules, Seq, Transaction, View, answer};
use keelhaul_engine::{Conflict, find_conflict};
use keelhaul_protocol::speculation::{Key, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Host, HostCall, Verdict};

use self::{cost_estimator::CostEstimator, hot_accounts::HotAccounts};
use keelhaul_speculation::AccessPatterns;

/// Why a rule was run here.
#[derive(Clone, Copy)]
pub(super) enum Cause {
    /// It was too cheap to send away, or no executor came up with a trace.
    Unspeculated,
    /// The mark, the parameter or the rule itself was not what the executor saw.
    Arguments,
    /// An exact read of a balance was stale, be it the rule's or a sweep's.
    Balance,
    /// A predicate came out the other way.
    Predicate,
    /// A price, a date or some other record was stale.
    Record,
}

/// Running totals of the work done. Rules count by their cost.
#[derive(Clone, Copy, Default)]
pub(super) struct Costs {
    pub transactions: u64,
    /// Rules whose traces held.
    pub validated: u64,
    /// Rules that were re-run because of a stale balance.
    pub stale: u64,
}

impl Costs {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            transactions: self.transactions - earlier.transactions,
            validated: self.validated - earlier.validated,
            stale: self.stale - earlier.stale,
        }
    }
}

pub(super) struct Validator {
    runner: Runner,
    /// The traces that are next, in sequence order, as they came. Each is decoded just before its turn.
    packed: VecDeque<Packed<Trace>>,
    /// Those of this transaction, and then perhaps one of a later one.
    traces: VecDeque<Trace>,
    /// Traces that came in any order, where the read predictor can find them.
    filed: BTreeMap<Seq, Vec<Trace>>,
    seq: Seq,
    /// The stale balances that made this transaction's rules run again, by rule and asset.
    lessons: Vec<(RuleId, i64, Key)>,
    /// What rules have been seen to read stale.
    pub access_patterns: AccessPatterns,
    pub cost_estimator: CostEstimator,
    pub hottest: HotAccounts,
    pub costs: Costs,
    /// Of all rules that were run here, in instructions.
    pub cost_run: u64,
    validated: u64,
    runs: [u64; 5],
}

impl Validator {
    pub fn new() -> Self {
        Self {
            runner: Runner::new(),
            packed: VecDeque::new(),
            traces: VecDeque::new(),
            filed: BTreeMap::new(),
            seq: Seq(0),
            lessons: Vec::new(),
            access_patterns: AccessPatterns::default(),
            cost_estimator: CostEstimator::default(),
            hottest: HotAccounts::default(),
            costs: Costs::default(),
            cost_run: 0,
            validated: 0,
            runs: [0; 5],
        }
    }

    /// Takes the traces of the next chunk.
    pub fn admit(&mut self, traces: &Packed<Trace>) {
        self.packed.push_back(traces.clone());
    }

    /// Takes those of any chunk.
    pub fn file(&mut self, traces: &Packed<Trace>) {
        traces.iter().for_each(|trace| self.filed.entry(trace.seq).or_default().push(trace));
    }

    pub fn filed(&self, seq: Seq) -> &[Trace] {
        self.filed.get(&seq).map_or(&[], Vec::as_slice)
    }

    /// Forgets the traces of an earlier turn of duty. The forecast stays: without it, chunks start out tiny.
    pub fn forget(&mut self) {
        self.packed.clear();
        self.traces.clear();
        self.filed.clear();
    }

    /// Turns to the next transaction.
    pub fn begin(&mut self, seq: Seq, transaction: &Transaction) {
        self.seq = seq;
        self.costs.transactions += 1;
        self.hottest.sample(seq, transaction);
        while self.traces.back().is_none_or(|trace| trace.seq <= seq)
            && let Some(packed) = self.packed.front_mut()
        {
            match packed.pop_front() {
                Some(trace) => self.traces.push_back(trace),
                None => drop(self.packed.pop_front()),
            }
        }
        while let Some(trace) = self.traces.front().filter(|trace| trace.seq < seq) {
            self.cost_estimator.observe(trace.rule, &trace.arguments, trace.cost);
            self.traces.pop_front();
        }
        while let Some(filed) = self.filed.first_entry().filter(|filed| *filed.key() <= seq) {
            let traces = filed.remove().into_iter().filter(|trace| trace.seq == seq);
            traces.for_each(|trace| self.traces.push_front(trace));
        }
    }

    /// Learns from the conflicts of the transaction just executed.
    pub fn end(&mut self, transaction: &Transaction) {
        while let Some((rule, asset, key)) = self.lessons.pop() {
            let movements = transaction.movements().iter().filter(|it| i64::from(it.asset().0) == asset);
            movements.for_each(|movement| self.access_patterns.learn(rule, movement, key));
        }
    }

    /// How many times a rule has been run here.
    pub fn rules_run(&self) -> u64 {
        self.runs.iter().sum()
    }

    /// Transactions executed, and the re-runs among their rules.
    pub fn executions(&self) -> u64 {
        self.costs.transactions + self.rules_run() - self.runs[Cause::Unspeculated as usize]
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        report
            .counter(
                "transactions_total",
                "Transactions executed in sequence order.",
                self.costs.transactions,
            )
            .counter(
                "rule_cost_upheld_total",
                "The cost of rule calls taken from traces.",
                self.costs.validated,
            )
            .counter(
                "rule_cost_in_place_total",
                "The cost of rule calls made by the resolver.",
                self.cost_run,
            )
            .counter("traces_upheld_total", "Traces whose read set was still valid.", self.validated)
            .counter(
                "rules_unspeculated_total",
                "Rule calls that had no trace.",
                self.runs[Cause::Unspeculated as usize],
            )
            .counter(
                "reruns_arguments_total",
                "Traces with other arguments.",
                self.runs[Cause::Arguments as usize],
            )
            .counter(
                "reruns_balance_total",
                "Traces with a stale balance.",
                self.runs[Cause::Balance as usize],
            )
            .counter(
                "reruns_predicate_total",
                "Traces with a stale `holds`.",
                self.runs[Cause::Predicate as usize],
            )
            .counter("reruns_record_total", "Traces with a stale record.", self.runs[Cause::Record as usize])
    }

    /// A valid trace of this call, or else the conflict in one that is not, if there is any trace at all.
    fn recall(
        &self,
        rule: RuleId,
        arguments: &Arguments,
        view: &impl View,
    ) -> Result<&Trace, Option<Conflict>> {
        let mut found = None;
        for trace in self.traces.iter().take_while(|trace| trace.seq == self.seq) {
            match find_conflict(trace, rule, arguments, view) {
                None => return Ok(trace),
                // It is probably the trace of another member of the group, so an earlier conflict says more.
                Some(Conflict::Arguments) if found.is_some() => {}
                conflict => found = conflict,
            }
        }
        Err(found)
    }
}

struct Exact<'a, V>(&'a V);

impl<V: View> Host for Exact<'_, V> {
    fn answer(&mut self, question: HostCall) -> Option<i64> {
        Some(answer(self.0, question))
    }
}

impl<V: View> Rules<V> for Validator {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let conflict = match self.recall(rule, arguments, view) {
            Ok(&Trace { verdict, cost, .. }) => {
                self.costs.validated += cost;
                self.validated += 1;
                return verdict;
            }
            Err(conflict) => conflict,
        };
        let module = view.rule(rule).expect("an asset's rule is installed");
        let run = self.runner.run(rule.0, module, arguments, &mut Exact(view));
        let cause = match conflict {
            None => Cause::Unspeculated,
            Some(Conflict::Arguments) => Cause::Arguments,
            Some(Conflict::Balance(_)) => Cause::Balance,
            Some(Conflict::Predicate(_)) => Cause::Predicate,
            Some(Conflict::Record) => Cause::Record,
        };
        self.runs[cause as usize] += 1;
        self.cost_run += run.cost;
        if let Some(key) = conflict.and_then(Conflict::stale_balance) {
            self.costs.stale += run.cost;
            self.lessons.push((rule, arguments.asset, key));
        }
        self.cost_estimator.observe(rule, arguments, run.cost);
        run.verdict
    }
}
