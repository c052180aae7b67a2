//! Deciding, for each call to a rule, whether a trace still holds.
//!
//! A rule is a pure function of its arguments and of the answers to its questions. So if the exact state
//! gives the same arguments and the same answers, running the rule would retrace the same steps.

use std::collections::VecDeque;

use keelhaul_clearing::{Packed, RuleId, Rules, Seq, Transaction, View, answer};
use keelhaul_protocol::speculate::Trace;
use keelhaul_rules::{Arguments, Host, Question, Runner, Verdict};

use super::{forecast::Forecast, hottest::Hottest};

/// Why a rule was run here.
#[derive(Clone, Copy)]
enum Cause {
    /// It was too cheap to send away, or no executor came up with a trace.
    Unspeculated,
    /// The quantity, the mark, the parameter or the rule itself was not what the executor saw.
    Arguments,
    /// An exact read of a balance was stale.
    Balance,
    /// A predicate came out the other way.
    Predicate,
    /// A price, a date or some other record was stale.
    Record,
}

pub(super) struct Judge {
    runner: Runner,
    /// In sequence order.
    traces: VecDeque<Trace>,
    seq: Seq,
    pub forecast: Forecast,
    pub hottest: Hottest,
    transactions: u64,
    upheld: u64,
    runs: [u64; 5],
}

impl Judge {
    pub fn new() -> Self {
        Self {
            runner: Runner::new(),
            traces: VecDeque::new(),
            seq: Seq(0),
            forecast: Forecast::default(),
            hottest: Hottest::default(),
            transactions: 0,
            upheld: 0,
            runs: [0; 5],
        }
    }

    /// Takes the traces of the next chunk.
    pub fn admit(&mut self, traces: &Packed<Trace>) {
        self.traces.extend(traces.iter());
    }

    /// Forgets the traces and costs of an earlier turn of duty.
    pub fn forget(&mut self) {
        self.traces.clear();
        self.forecast = Forecast::default();
    }

    /// Turns to the next transaction.
    pub fn begin(&mut self, seq: Seq, transaction: &Transaction) {
        self.seq = seq;
        self.transactions += 1;
        self.hottest.sample(seq, transaction);
        while let Some(trace) = self.traces.pop_front_if(|trace| trace.seq < seq) {
            self.forecast.observe(trace.rule, &trace.arguments, trace.cost);
        }
    }

    /// How many times a rule has been run here.
    pub fn rules_run(&self) -> u64 {
        self.runs.iter().sum()
    }

    /// Transactions executed, and the re-runs among their rules.
    pub fn executions(&self) -> u64 {
        self.transactions + self.rules_run() - self.runs[Cause::Unspeculated as usize]
    }

    pub fn metrics(&self) -> [(&'static str, u64); 7] {
        [
            ("transactions_total", self.transactions),
            ("traces_upheld_total", self.upheld),
            ("rules_unspeculated_total", self.runs[Cause::Unspeculated as usize]),
            ("reruns_arguments_total", self.runs[Cause::Arguments as usize]),
            ("reruns_balance_total", self.runs[Cause::Balance as usize]),
            ("reruns_predicate_total", self.runs[Cause::Predicate as usize]),
            ("reruns_record_total", self.runs[Cause::Record as usize]),
        ]
    }

    fn recall(&self, rule: RuleId, arguments: &Arguments, view: &impl View) -> Result<Verdict, Cause> {
        let mut cause = Cause::Unspeculated;
        for trace in self.traces.iter().take_while(|trace| trace.seq == self.seq) {
            match conflict(trace, rule, arguments, view) {
                None => return Ok(trace.verdict),
                Some(Cause::Arguments) if !matches!(cause, Cause::Unspeculated) => {}
                Some(conflict) => cause = conflict,
            }
        }
        Err(cause)
    }
}

/// The first thing in a trace that the exact state contradicts.
fn conflict(trace: &Trace, rule: RuleId, arguments: &Arguments, view: &impl View) -> Option<Cause> {
    if (trace.rule, &trace.arguments) != (rule, arguments) {
        return Some(Cause::Arguments);
    }
    let (question, _) =
        trace.observations.iter().find(|&&(question, seen)| answer(view, question) != seen)?;
    Some(match question {
        Question::Balance { .. } => Cause::Balance,
        Question::Holds { .. } => Cause::Predicate,
        _ => Cause::Record,
    })
}

struct Exact<'a, V>(&'a V);

impl<V: View> Host for Exact<'_, V> {
    fn answer(&mut self, question: Question) -> Option<i64> {
        Some(answer(self.0, question))
    }
}

impl<V: View> Rules<V> for Judge {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let cause = match self.recall(rule, arguments, view) {
            Ok(verdict) => {
                self.upheld += 1;
                return verdict;
            }
            Err(cause) => cause,
        };
        let module = view.rule(rule).expect("an asset's rule is installed");
        let run = self.runner.run(rule.0, module, arguments, &mut Exact(view));
        self.runs[cause as usize] += 1;
        self.forecast.observe(rule, arguments, run.cost);
        run.verdict
    }
}
