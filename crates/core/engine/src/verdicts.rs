//! Where a rule's verdict comes from: a valid trace if there is one, and otherwise running the rule.

use keelhaul_clearing::{AssetId, RuleId, Rules, Seq, View, answer};
use keelhaul_protocol::speculation::{ReadSet, Trace};
use keelhaul_rules::{Arguments, HostCall, Run, Verdict};

use crate::{
    conflict::Conflict,
    timed_runner::TimedRunner,
    traces::{Cursor, Traces},
};

/// What one thread may spend on rules and other slow work in one step, in a rule's instructions: about a
/// millisecond. The transaction that passes it is finished first, unless it must be [paused](PAUSE_COST).
pub(crate) const BUDGET: u64 = 4_000_000;
/// A transaction whose calls have cost this much in one step runs no more of them. It is deferred, and goes on from their
/// traces. So a step takes about as long as one call at worst, and not as sixteen.
pub(crate) const PAUSE_COST: u64 = 2 * BUDGET;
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
    /// Whether its trace has read an exact balance.
    pub is_exact: bool,
    /// Where it ran.
    pub source: Source,
}

impl RuleCall {
    #[inline]
    pub(crate) fn new(
        seq: Seq,
        rule: RuleId,
        arguments: &Arguments,
        cost: u64,
        traced: Option<&Trace>,
        source: Source,
    ) -> Self {
        let (asset, op) = (AssetId(arguments.asset as u32), arguments.op as u8);
        let is_exact =
            traced.is_some_and(|it| it.read_set.iter().any(|it| matches!(it.0, HostCall::Balance { .. })));
        Self { seq, rule, asset, op, cost, is_exact, source }
    }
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

/// Gives verdicts to one transaction after another.
pub(crate) struct Verdicts<'a> {
    cursor: Cursor<'a>,
    runner: &'a mut TimedRunner,
    calls: &'a mut Vec<RuleCall>,
    /// What has run for the present transaction, if that may make several calls.
    unfinished: &'a mut Vec<Trace>,
    unfinished_work: u64,
    has_several_calls: bool,
    /// What the pass may spend.
    pub budget: u64,
    /// The present transaction.
    pub seq: Seq,
    /// The last transaction whose rules may be run. A later one that needs any is *deferred* to the next pass.
    runs_through: Seq,
    /// Whether this transaction was denied only because its rule may not run now. Like any denied transaction it
    /// has changed nothing, and its outcome must be thrown away.
    pub is_deferred: bool,
    /// The work done so far, in a rule's instructions.
    pub spent: u64,
}

impl<'a> Verdicts<'a> {
    pub fn new(
        traces: &'a Traces,
        runner: &'a mut TimedRunner,
        calls: &'a mut Vec<RuleCall>,
        unfinished: &'a mut Vec<Trace>,
        budget: u64,
        runs_through: Seq,
    ) -> Self {
        let cursor = traces.cursor();
        Self {
            cursor,
            runner,
            calls,
            unfinished,
            unfinished_work: 0,
            has_several_calls: false,
            budget,
            seq: Seq(0),
            runs_through,
            is_deferred: false,
            spent: 0,
        }
    }

    /// Moves on to a transaction that has so many members or items.
    #[inline]
    pub fn begin(&mut self, seq: Seq, steps: u32) {
        (self.seq, self.has_several_calls, self.unfinished_work) = (seq, steps > 1, 0);
        self.unfinished.clear();
    }

    /// Notes calls whose traces a runner has validated.
    #[inline]
    pub fn note(&mut self, calls: &[RuleCall]) {
        calls.iter().for_each(|&call| self.calls.push(call));
    }

    /// Whether the present transaction may run no more calls in this step.
    pub fn is_paused(&self) -> bool {
        self.unfinished_work > PAUSE_COST / BUDGET * self.budget
    }
}

impl<V: View> Rules<V> for Verdicts<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let (traced, source) = self.cursor.find_valid(self.seq, rule, arguments, view, &mut self.spent);
        let (verdict, cost) = match traced {
            Some(trace) => (trace.verdict, trace.cost),
            None if self.seq <= self.runs_through && !self.is_paused() => {
                let module = view.rule(rule).expect("an asset's rule is installed");
                let (seq, mut read_set) = (self.seq, ReadSet::new());
                let mut host = |question| {
                    let answer = answer(view, question);
                    if self.has_several_calls {
                        read_set.push((question, answer));
                    }
                    Some(answer)
                };
                let (Run { verdict, cost }, work) = self.runner.run(seq, rule, module, arguments, &mut host);
                if self.has_several_calls {
                    let (module, arguments) = (module.hash(), *arguments);
                    self.unfinished.push(Trace { seq, rule, module, arguments, read_set, verdict, cost });
                    self.unfinished_work += work;
                }
                self.spent += work;
                (verdict, cost)
            }
            None => {
                self.is_deferred = true;
                return Run::ABANDONED.verdict;
            }
        };
        self.calls.push(RuleCall::new(self.seq, rule, arguments, cost, traced, source));
        verdict
    }
}
