//! Where a rule's verdict comes from: a valid trace if there is one, and otherwise running the rule.

use keelhaul_clearing::{AssetId, RuleId, Rules, Seq, View, answer};
use keelhaul_protocol::speculation::Trace;
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Run, Verdict};
use rustc_hash::FxHashMap;

use crate::{
    conflict::{Conflict, find_conflict},
    traces::{Cursor, Traces},
};

/// A call that costs this much, some 25 µs, takes long enough to be worth waking another core for.
const COSTLY: u64 = 100_000;
/// What it costs to look at one account or to answer one question, counted in a rule's instructions.
pub(crate) const LOOKUP_COST: u64 = 100;

/// One verdict that the engine needed, and how it came by it.
#[derive(Clone, Copy, Debug)]
pub struct RuleCall {
    /// The transaction that made the call.
    pub seq: Seq,
    /// The rule.
    pub rule: RuleId,
    /// The asset that carries the rule.
    pub asset: AssetId,
    /// The call's `op` argument.
    pub op: u8,
    /// What the rule cost, wherever it ran.
    pub cost: u64,
    /// Where it ran.
    pub source: Source,
}

/// Where a verdict came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// An executor's trace was valid.
    Validated,
    /// No executor had traced the call, so the rule ran on this node.
    Untraced,
    /// An executor's trace was not valid, so the rule ran again on this node.
    Rerun(Conflict),
}

/// What the latest call to each rule cost, for each kind of operation. Only the venue installs rules, so an
/// unkeyed hash cannot be flooded.
#[derive(Default)]
pub(crate) struct LatestCosts(FxHashMap<(RuleId, u8), u64>);

impl LatestCosts {
    pub fn observe(&mut self, call: &RuleCall) {
        self.0.insert((call.rule, call.op), call.cost);
    }

    fn is_costly(&self, rule: RuleId, arguments: &Arguments) -> bool {
        self.0.get(&(rule, arguments.op as u8)).is_none_or(|&cost| cost >= COSTLY)
    }
}

/// Which rules to run when there is no valid trace. A transaction that needs any other is *deferred* to a later pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RunPolicy {
    /// Every one.
    All,
    /// Those that are expected to be cheap.
    Cheap,
    /// Those that are expected to be cheap and that nobody has traced. On a snapshot, a conflict may only mean that
    /// the trace is newer than the snapshot is.
    CheapAndUntraced,
}

/// A view that traces can be validated on.
pub(crate) trait TraceView: View {
    /// Tells it of the trace that is about to be validated, in case it has no balances of its own to answer from.
    fn expect(&self, _trace: &Trace) {}
}

/// Gives verdicts to one transaction after another.
pub(crate) struct Verdicts<'a> {
    traces: &'a Traces,
    cursor: Cursor<'a>,
    costs: &'a LatestCosts,
    pub runner: &'a mut Runner,
    calls: &'a mut Vec<RuleCall>,
    seq: Seq,
    pub policy: RunPolicy,
    /// Whether this transaction was denied only because its rule may not run now. Like any denied transaction it
    /// has changed nothing, and its outcome must be thrown away.
    pub is_deferred: bool,
    /// The work done so far, in a rule's instructions.
    pub spent: u64,
}

impl<'a> Verdicts<'a> {
    pub fn new(
        traces: &'a Traces,
        costs: &'a LatestCosts,
        runner: &'a mut Runner,
        calls: &'a mut Vec<RuleCall>,
        policy: RunPolicy,
    ) -> Self {
        let cursor = traces.cursor();
        Self { traces, cursor, costs, runner, calls, seq: Seq(0), policy, is_deferred: false, spent: 0 }
    }

    /// Turns to a later transaction.
    #[inline]
    pub fn begin(&mut self, seq: Seq) {
        self.seq = seq;
        self.is_deferred = false;
    }

    /// The verdict and cost in a valid trace of this call, if there is one, and what became of the executors' traces.
    pub fn find_valid_trace(
        &mut self,
        rule: RuleId,
        arguments: &Arguments,
        view: &impl TraceView,
    ) -> (Option<(Verdict, u64)>, Source) {
        let mut validate = |trace: &Trace| {
            self.spent += LOOKUP_COST * trace.read_set.len() as u64;
            view.expect(trace);
            find_conflict(trace, rule, arguments, view)
        };
        let mut source = Source::Untraced;
        for trace in self.traces.filed(self.seq).iter().rev().chain(self.cursor.seek(self.seq)) {
            match validate(trace) {
                None => return (Some((trace.verdict, trace.cost)), Source::Validated),
                // It is probably the trace of another member of the group, so an earlier conflict says more.
                Some(Conflict::Arguments) if source != Source::Untraced => {}
                Some(conflict) => source = Source::Rerun(conflict),
            }
        }
        let local = self.traces.local(self.seq).iter().rev().find(|trace| validate(trace).is_none());
        (local.map(|trace| (trace.verdict, trace.cost)), source)
    }

    fn may_run(&self, rule: RuleId, arguments: &Arguments, source: Source) -> bool {
        match self.policy {
            RunPolicy::All => true,
            RunPolicy::CheapAndUntraced if source != Source::Untraced => false,
            RunPolicy::Cheap | RunPolicy::CheapAndUntraced => !self.costs.is_costly(rule, arguments),
        }
    }
}

impl<V: TraceView> Rules<V> for Verdicts<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let (traced, source) = self.find_valid_trace(rule, arguments, view);
        let (verdict, cost) = match traced {
            Some(traced) => traced,
            None if self.may_run(rule, arguments, source) => {
                let module = view.rule(rule).expect("an asset's rule is installed");
                let run = self.runner.run(rule.0, module, arguments, &mut |asked| Some(answer(view, asked)));
                self.spent += run.cost;
                (run.verdict, run.cost)
            }
            None => {
                self.is_deferred = true;
                return Run::ABANDONED.verdict;
            }
        };
        let (asset, op) = (AssetId(arguments.asset as u32), arguments.op as u8);
        self.calls.push(RuleCall { seq: self.seq, rule, asset, op, cost, source });
        verdict
    }
}
