//! Every test of a call makes it both in the interpreter and as native code, and demands that they agree.

mod differential;
mod extremes;
mod isolation;
mod limits;
mod memo;
mod validation;

use keelhaul_rule_engine::{Runner, explain};
use keelhaul_rules::{Arguments, HostCall, InvalidRule, Module, Run, Verdict, limits::COST_MAX, validate};

const CHECK: &str =
    r#"func $check (export "check") (param i64 i64 i64 i64) (param $n i64) (param i64 i64) (result i64)"#;

/// A module with these fields, and a `check` with this body, in which `$n` is the quantity.
fn module(fields: &str, body: &str) -> Module {
    Module::new(wat::parse_str(format!("(module {fields} ({CHECK} {body}))")).unwrap().into())
}

fn arguments(quantity: i64) -> Arguments {
    Arguments { op: 1, from: 2, to: 3, asset: 4, quantity, price: 6, param: 7, cost_max: COST_MAX }
}

fn charge(amount: u64, cost: u64) -> Run {
    Run { verdict: Verdict::Charge(amount), cost }
}

fn validity(fields: &str) -> Result<(), InvalidRule> {
    validate(module(fields, "(i64.const 0)").wasm())
}

/// Stands for any failure, once both engines have been seen to give the same cause.
const FAILED: Verdict = Run::ABANDONED.verdict;

struct Both {
    module: Module,
    runner: Runner,
}

impl Both {
    fn new(module: Module) -> Self {
        let mut both = Self::compiled_if_possible(module);
        assert!(both.runner.compile(&both.module));
        both
    }

    fn compiled_if_possible(module: Module) -> Self {
        let mut runner = Runner::new();
        runner.compile(&module);
        Self { module, runner }
    }

    /// The cost that it gives leaves out what every call of the module pays for its size and `check`'s seven
    /// parameters. A call that returns is made twice more, to show that its cost is just what `cost_max` must cover.
    fn call(&mut self, quantity: i64) -> Run {
        let call_within = |both: &mut Self, cost_max: u64| {
            both.call_answering(&Arguments { cost_max: cost_max as u32, ..arguments(quantity) }, usize::MAX).0
        };
        let run = call_within(self, COST_MAX.into());
        if run.verdict == FAILED {
            return run;
        }
        assert_eq!(call_within(self, run.cost), run);
        assert_eq!(call_within(self, run.cost - 1), Run { verdict: FAILED, cost: run.cost - 1 });
        Run { cost: run.cost - self.module.wasm().len() as u64 - 7, ..run }
    }

    /// The host answers each host call with its number, and abandons the call after `answers_max`.
    fn call_answering(&mut self, arguments: &Arguments, answers_max: usize) -> (Run, Vec<HostCall>) {
        let answer = |asked: &mut Vec<HostCall>, host_call| {
            asked.push(host_call);
            (asked.len() <= answers_max).then_some(asked.len() as i64)
        };
        let (mut natively, mut interpreted) = (Vec::new(), Vec::new());
        let run =
            self.runner.run(1, &self.module, arguments, &mut |host_call| answer(&mut natively, host_call));
        let ending =
            explain(self.module.wasm(), arguments, &mut |host_call| answer(&mut interpreted, host_call));
        assert_eq!((run, &natively), (Run::of(ending.unwrap(), arguments), &interpreted));
        let verdict = if let Verdict::Failed(_) = run.verdict { FAILED } else { run.verdict };
        (Run { verdict, ..run }, natively)
    }
}
