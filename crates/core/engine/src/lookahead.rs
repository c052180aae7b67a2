//! Running costly rules side by side, when the serial pass cannot go on without one.
//!
//! This is Block-STM's idea, applied to calls to rules rather than to whole transactions. One thread walks ahead and
//! makes a [`Forecast`]. What a rule will charge is unknown, so the two balances that the charge changes are marked as
//! *estimates*. The workers then run the rules, and one that reads an estimate is abandoned at once.
//!
//! A balance that most rules read is *contended*, and an estimate of it would have them all abandoned. The calls whose
//! charges change such a balance form a *chain*. So one thread runs the next links of the chain, one after another,
//! while the workers run the calls between its earlier links.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Movement, RuleId, Rules, Seq, Transaction, View, answer, charge_leg,
    execute_movements,
};
use keelhaul_protocol::speculation::{Key, ReadSet, Trace};
use keelhaul_rules::{Arguments, HostCall, Run, Verdict};
use keelhaul_state::State;

use crate::{
    forecast::{Expected, Forecast, GUESS, Moment},
    timed_runner::TimedRunner,
    traces::{Cursor, Traces},
    verdicts::{BUDGET, PAUSE_COST},
};

/// A call that has no valid trace.
pub(crate) struct Call {
    seq: Seq,
    rule: RuleId,
    arguments: Arguments,
    moment: Moment,
    /// The balances that it read exactly, once it is begun.
    exact_reads: Option<Vec<Key>>,
    /// What came of it, unless it was abandoned or never begun.
    pub trace: Option<Trace>,
}

/// A walk ahead of the serial pass.
pub(crate) struct Walk<'a> {
    pub state: &'a State,
    pub traces: &'a Traces,
    /// The transactions from the first that is not executed, and that one's number.
    pub transactions: &'a [Transaction],
    pub first: Seq,
    pub contended: &'a [Key],
    /// It ends when it has found this many calls.
    pub calls_max: usize,
}

impl Walk<'_> {
    /// Finds the calls that can run side by side, which are those before the next link of the chain.
    pub fn find_calls(&self) -> (Forecast, Vec<Call>) {
        self.walk(None, BUDGET)
    }

    /// Runs the next links of the chain, until it has spent `budget`.
    pub fn run_chain(&self, runner: &mut TimedRunner, budget: u64) -> Vec<Call> {
        if self.contended.is_empty() {
            return Vec::new();
        }
        // It passes the calls that are being run meanwhile, and goes as far again.
        let (_, mut calls) = Self { calls_max: 2 * self.calls_max, ..*self }.walk(Some(runner), budget);
        calls.retain(|call| call.exact_reads.is_some());
        calls
    }

    /// Goes through the legs and lists the calls. At a link of the chain it stops, unless it has a `runner` for it.
    fn walk(&self, runner: Option<&mut TimedRunner>, budget: u64) -> (Forecast, Vec<Call>) {
        let mut view = Expected::from(self.state);
        let mut finder = CallFinder {
            cursor: self.traces.cursor(),
            runner,
            seq: self.first,
            calls: Vec::new(),
            is_link: false,
            spent: 0,
        };
        for transaction in self.transactions {
            let movements = transaction.movements().iter();
            let charged = movements.filter_map(|movement| charged_balances(self.state, movement)).flatten();
            finder.is_link = charged.clone().any(|key| self.contended.contains(&key));
            let calls_before = finder.calls.len();
            execute_movements(transaction, &mut view, &mut finder);
            if finder.calls[calls_before..].iter().any(|call| call.trace.is_none()) {
                if finder.is_link && finder.runner.is_none() {
                    finder.calls.truncate(calls_before);
                    break;
                }
                charged.for_each(|key| view.mark_estimate(key));
            }
            if finder.calls.len() >= self.calls_max || finder.spent > budget {
                break;
            }
            finder.seq.0 += 1;
        }
        (view.forecast.into_owned(), finder.calls)
    }
}

/// The balances that more than half of the calls which were begun have read exactly.
pub(crate) fn contended(calls: &[Call]) -> Vec<Key> {
    let begun = calls.iter().filter_map(|call| call.exact_reads.as_ref());
    let mut reads = Vec::from_iter(begun.clone().flatten().copied());
    reads.sort_unstable();
    let half = begun.count() / 2;
    reads.chunk_by(PartialEq::eq).filter(|same| same.len() > half).map(|same| same[0]).collect()
}

/// The two balances that a movement's charge would change, if it can have one.
fn charged_balances(state: &State, movement: &Movement) -> Option<[Key; 2]> {
    let asset = state.asset(movement.asset())?;
    let security =
        asset.listing.security.filter(|_| asset.rule != RuleId::NONE && asset.charge_max > Amount(0))?;
    let leg = charge_leg(movement, security.terms(), Amount(0));
    Some([(leg.from, leg.asset), (leg.to, leg.asset)])
}

impl Call {
    /// Runs the rule on what the state is expected to be at its turn, and returns the work that this took.
    pub fn run(&mut self, state: &State, forecast: &Forecast, runner: &mut TimedRunner) -> u64 {
        let view = forecast.at(state, self.moment);
        let mut read_set = ReadSet::new();
        let mut host = |question| {
            let answer = answer(&view, question);
            read_set.push((question, answer));
            (!view.has_read_estimate.get()).then_some(answer)
        };
        let Self { seq, rule, arguments, .. } = *self;
        let module = state.rule(rule).expect("an asset's rule is installed");
        let (run, work) = runner.run(seq, rule, module, &arguments, &mut host);
        let mut exact_reads = Vec::from_iter(read_set.iter().filter_map(|&(question, _)| match question {
            HostCall::Balance { account, asset } => Some((AccountId(account as u32), AssetId(asset as u32))),
            _ => None,
        }));
        exact_reads.sort_unstable();
        exact_reads.dedup();
        self.exact_reads = Some(exact_reads);
        if !view.has_read_estimate.get() {
            let (module, Run { verdict, cost }) = (module.hash(), run);
            self.trace = Some(Trace { seq, rule, module, arguments, read_set, verdict, cost });
        }
        work
    }
}

/// Lists the calls that have no valid trace, and guesses their verdicts.
struct CallFinder<'a> {
    cursor: Cursor<'a>,
    runner: Option<&'a mut TimedRunner>,
    seq: Seq,
    calls: Vec<Call>,
    /// Whether others will read what the present transaction's calls charge, so that the runner runs them instead.
    is_link: bool,
    spent: u64,
}

impl Rules<Expected<'_>> for CallFinder<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &Expected<'_>) -> Verdict {
        if let (Some(trace), _) = self.cursor.find_valid(self.seq, rule, arguments, view, &mut self.spent) {
            return trace.verdict;
        }
        let moment = view.forecast.now();
        let mut call =
            Call { seq: self.seq, rule, arguments: *arguments, moment, exact_reads: None, trace: None };
        if let Some(runner) = self.runner.as_mut().filter(|_| self.is_link && self.spent <= PAUSE_COST) {
            self.spent += call.run(view.state, &view.forecast, runner);
        }
        let verdict = call.trace.as_ref().map_or(GUESS, |trace| trace.verdict);
        self.calls.push(call);
        verdict
    }
}
