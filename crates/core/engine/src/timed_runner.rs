//! Runs rules, and says what each call really took.

use std::{cell::Cell, time::Duration};

use keelhaul_clearing::{RuleId, Seq};
use keelhaul_rule_engine::{Runner, Timed};
use keelhaul_rules::{Arguments, Host, Module, Run, worst_case_time};

thread_local! {
    static ARE_CALLS_SLOW: Cell<bool> = const { Cell::new(false) };
}

/// Simulated workers have no clock, so their calls take no time. With this, those on this thread take as long as they can.
pub fn simulate_slow_calls(are_slow: bool) {
    ARE_CALLS_SLOW.set(are_slow);
}

/// One call that ran on this node, whether or not its verdict was then needed.
#[derive(Clone, Copy, Debug)]
pub struct RuleRun {
    /// The transaction that made the call.
    pub seq: Seq,
    /// The rule.
    pub rule: RuleId,
    /// Its [own](Timed::own) time. No result depends on it.
    pub time: Duration,
    /// The part of that which shows how slow the rule is. Whoever makes any rule trap has its call interpreted again.
    pub rule_time: Duration,
    /// Its cost, less that of the loops that were skipped.
    pub worked_cost: u64,
}

/// A runner that times its calls.
#[derive(Default)]
pub(crate) struct TimedRunner {
    runner: Runner,
    is_simulated: bool,
    pub runs: Vec<RuleRun>,
}

impl TimedRunner {
    pub fn new(is_simulated: bool) -> Self {
        Self { is_simulated, ..Self::default() }
    }

    /// Also gives the call's *work*, which counts against a step's budget. That is its cost, or a unit for each
    /// nanosecond if that is more.
    pub fn run(
        &mut self,
        seq: Seq,
        rule: RuleId,
        module: &Module,
        arguments: &Arguments,
        host: &mut dyn Host,
    ) -> (Run, u64) {
        let mut call = |runner: &mut Runner| runner.run(rule.0, module, arguments, host);
        let (run, Timed { elapsed, own, diagnosing, .. }) = if self.is_simulated {
            let run = call(&mut self.runner);
            let own = worst_case_time(run.cost as u32) * ARE_CALLS_SLOW.get().into();
            (run, Timed { elapsed: Duration::ZERO, running: own, own, diagnosing: Duration::ZERO })
        } else {
            self.runner.timed(call)
        };
        // A virtual machine may count its own pause as processor time.
        let cost = if run == Run::ABANDONED { arguments.cost_max } else { run.cost as u32 };
        let time = own.min(2 * worst_case_time(cost));
        // What is skipped depends on when the compiler finishes, which a simulation must not.
        let worked_cost =
            run.cost.saturating_sub(if self.is_simulated { 0 } else { self.runner.recalled_cost() });
        self.runs.push(RuleRun { seq, rule, time, rule_time: time.saturating_sub(diagnosing), worked_cost });
        (run, run.cost.max(elapsed.as_nanos() as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time and the work of a call that only asks its host.
    fn run(host: impl Host) -> (Duration, u64) {
        let (run, timed, work) = run_body("(call $date)", host);
        assert_eq!(run, Run::ABANDONED);
        (timed.time, work)
    }

    fn run_body(body: &str, mut host: impl Host) -> (Run, RuleRun, u64) {
        let rule = format!(
            r#"(module (import "keelhaul" "date" (func $date (result i64)))
            (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) {body}))"#
        );
        let module = Module::new(wat::parse_str(rule).unwrap().into());
        let arguments = Arguments {
            op: 1,
            from: 1,
            to: 2,
            asset: 2,
            quantity: 1,
            price: 1,
            param: 0,
            cost_max: 10_000_000,
        };
        let mut runner = TimedRunner::new(false);
        runner.runner.compile(&module);
        let (run, work) = runner.run(Seq(1), RuleId(1), &module, &arguments, &mut host);
        (run, runner.runs[0], work)
    }

    #[test]
    fn a_rule_is_not_blamed_for_the_time_that_it_takes_to_explain_a_trap() {
        let body = "(loop (br_if 0 (i64.lt_u (local.tee 6 (i64.add (local.get 6) (i64.const 1))) (i64.const 1000000))))
            unreachable";
        let (_, RuleRun { time, rule_time, .. }, _) = run_body(body, |_| None);
        assert!(rule_time <= time / 2, "{rule_time:?} of {time:?}");
    }

    #[test]
    fn an_abandoned_call_counts_for_what_it_took() {
        let (time, work) = run(|_| {
            let began = std::time::Instant::now();
            while began.elapsed() < Duration::from_millis(200) {}
            None
        });
        assert!(time > 2 * worst_case_time(0) && work >= 200_000_000, "{time:?}, {work}");
    }

    #[test]
    fn time_in_which_the_thread_did_not_run_is_nobodys_debt() {
        let (time, _) = run(|_| {
            std::thread::sleep(Duration::from_millis(200));
            None
        });
        assert!(time < Duration::from_millis(100), "{time:?}");
    }
}
