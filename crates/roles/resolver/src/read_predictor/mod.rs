//! Predicting what rules will read, so that conflicting ones can run side by side on the executors.
//!
//! Legs hardly depend on verdicts. So the *read predictor* runs ahead of the exact state without running a rule: it
//! takes a verdict from a trace if there is one, and guesses otherwise. Its changes go into an `overlay`. What it
//! finds in the keys that a rule is in the access pattern of reading goes out with the transaction, as *predictions*.
//!
//! A wrong guess can turn a funds check, and then every later prediction of that balance is wrong. So the
//! read predictor keeps starting a new *pass* from the exact state, and notes whose predictions changed since they
//! were sent. Those are sent again, as a *repair*.

use std::collections::BTreeMap;

use keelhaul_clearing::{Operation, RuleId, Rules, Seq, Transaction, View, execute};
use keelhaul_protocol::speculation::{Cell, Key};
use keelhaul_rules::{Arguments, Verdict};
use keelhaul_state::State;
use rustc_hash::FxHashMap;

use super::{pipeline::Pipeline, validator::Validator};
use crate::overlay::{Expected, Overlay};

/// What predicting one transaction costs, in a rule's instructions.
pub(super) const PREDICTION_COST: u64 = 2_000;
/// How far the read predictor goes. Further out, too many predictions would rest on a wrong guess.
pub(super) const RANGE_MAX: u64 = 16_384;
/// Transactions predicted in one turn.
const PREDICTION_SLICE: u64 = 2048;
/// After this many repairs a transaction is left to the resolver.
const REPAIRS_MAX: u8 = 3;

#[derive(Default)]
struct Note {
    predictions: Vec<(Key, Cell)>,
    repairs: u8,
}

/// How far things had come when a pass began.
#[derive(Clone, Copy, Default)]
struct Pass {
    executed: Seq,
    predicted: Seq,
    stale_cost: u64,
}

#[derive(Default)]
pub(super) struct ReadPredictor {
    /// The last transaction that this pass has been through.
    cursor: Seq,
    pass: Pass,
    /// A rule that is expected to cost less is never sent out.
    cost_min: u64,
    changes: Expected,
    notes: FxHashMap<Seq, Note>,
    /// The transactions that need a repair, with their costs.
    pub outdated: BTreeMap<Seq, u64>,
}

impl ReadPredictor {
    pub fn new(cost_min: u64) -> Self {
        Self { cost_min, ..Self::default() }
    }

    /// Goes on towards `goal`, and says whether it is there. Those after `sent` have not gone out yet.
    pub fn advance(&mut self, goal: Seq, sent: Seq, pipeline: &Pipeline, validator: &Validator) -> bool {
        let executed = pipeline.executed();
        let goal = goal.min(Seq(executed.0 + RANGE_MAX));
        if self.cursor < executed
            || (self.cursor >= self.pass.predicted && self.is_pass_due(executed, validator))
        {
            self.pass = Pass { executed, predicted: self.cursor, stale_cost: validator.costs.stale };
            self.cursor = executed;
            self.changes.clear();
            self.notes.retain(|&seq, _| seq > executed);
        }
        self.outdated = self.outdated.split_off(&Seq(executed.0 + 1));
        for seq in (self.cursor.0 + 1..=goal.0.min(self.cursor.0 + PREDICTION_SLICE)).map(Seq) {
            self.visit(seq, seq <= sent, pipeline.transaction(seq), &pipeline.state, validator);
            self.cursor = seq;
        }
        self.cursor >= goal
    }

    /// A new pass is due once re-runs have cost as much as it will, or when errors have had time to add up.
    fn is_pass_due(&self, executed: Seq, validator: &Validator) -> bool {
        let ahead = self.cursor.0 - executed.0;
        validator.costs.stale - self.pass.stale_cost > ahead * PREDICTION_COST
            || executed.0 - self.pass.executed.0 > ahead
    }

    fn visit(
        &mut self,
        seq: Seq,
        sent: bool,
        transaction: &Transaction,
        exact: &State,
        validator: &Validator,
    ) {
        use Operation::{Atomic, Move, SetDate, SetPrice};
        if !matches!(transaction.operation, Move(_) | Atomic(_) | SetPrice { .. } | SetDate { .. }) {
            return;
        }
        let mut overlay = Overlay { exact, changes: &mut self.changes };
        let cost = validator.cost_estimator.cost(transaction, exact).filter(|&cost| cost >= self.cost_min);
        let mut predictions = Vec::new();
        for movement in transaction.movements().iter().filter(|_| cost.is_some()) {
            let rule = exact.asset(movement.asset()).map_or(RuleId::NONE, |asset| asset.rule);
            validator.access_patterns.predict(rule, movement, |key| {
                predictions.push((key, keelhaul_speculation::read_cell(&overlay, key)))
            });
        }
        let mut guesser = Guesser { validator, seq, guessed: false };
        execute(transaction, &mut overlay, &mut guesser);
        let Some(cost) = cost else { return };
        let note = self.notes.entry(seq).or_default();
        if !guesser.guessed {
            self.outdated.remove(&seq);
        } else if sent && note.predictions != predictions && note.repairs < REPAIRS_MAX {
            note.repairs += u8::from(self.outdated.insert(seq, cost).is_none());
        }
        note.predictions = predictions;
    }

    /// The latest predictions for a transaction.
    pub fn predictions(&self, seq: Seq) -> &[(Key, Cell)] {
        self.notes.get(&seq).map_or(&[], |note| &note.predictions)
    }
}

/// Gives verdicts without running a rule.
struct Guesser<'a> {
    validator: &'a Validator,
    seq: Seq,
    /// Whether some rule had no trace that holds.
    guessed: bool,
}

impl<V: View> Rules<V> for Guesser<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let mut guess = Verdict::Charge(0);
        for trace in self.validator.filed(self.seq) {
            if keelhaul_engine::find_conflict(trace, rule, arguments, view).is_none() {
                return trace.verdict;
            } else if trace.arguments.asset == arguments.asset {
                guess = trace.verdict;
            }
        }
        self.guessed = true;
        guess
    }
}
