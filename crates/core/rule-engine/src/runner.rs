//! One thread's means to run rules, and the choice of how each call is run.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use keelhaul_clearing::{RuleId, Rules, View, answer};
use keelhaul_rules::{Arguments, Host, Module, ModuleHash, Run, Verdict};
use rustc_hash::FxHashMap;

use crate::{
    cache::{self, Rule},
    compiler, interpreter,
    sandbox::{Sandboxes, Unfinished},
    watchdog::TimeBudget,
};

/// Runs rules. Every call starts from the module's initial state.
#[derive(Default)]
pub struct Runner {
    /// Those of the cache's rules that it has called, so that it needs no lock to find them.
    rules: FxHashMap<ModuleHash, (Arc<Rule>, TimeBudget)>,
    sandboxes: Sandboxes,
    evictions: u64,
    awaits_compiler: bool,
    interpreted_cost: u64,
    /// All the time that the interpreter has taken to find why native code trapped.
    pub(crate) diagnosing: Duration,
}

impl Runner {
    /// A runner that has called no rule yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Calls a rule. The `id` is only for the log.
    ///
    /// # Panics
    /// If the module has not passed [`validate`](keelhaul_rules::validate).
    pub fn run(&mut self, id: u32, module: &Module, arguments: &Arguments, host: &mut dyn Host) -> Run {
        if self.evictions != cache::evictions() {
            self.evictions = cache::evictions();
            self.rules.retain(|_, (rule, _)| !rule.is_evicted.load(Relaxed));
            self.sandboxes = Sandboxes::default();
        }
        let (rule, time_budget) =
            self.rules.entry(module.hash()).or_insert_with(|| (cache::get(module), TimeBudget::new()));
        rule.mark_used();
        (self.awaits_compiler, self.interpreted_cost) = (rule.code.get().is_none(), 0);
        self.sandboxes.recalled_cost = 0;
        let Some(Some(code)) = rule.code.get().filter(|_| !time_budget.is_overrun()) else {
            let run = Run::of(
                interpreter::call(&rule.program, arguments, host, &mut self.interpreted_cost),
                arguments,
            );
            compiler::on_interpreted(rule, run.cost);
            return run;
        };
        let ending = self.sandboxes.call(rule, code, time_budget, arguments, host);
        if time_budget.is_overrun() {
            tracing::warn!(
                rule = id,
                "a rule's native code takes longer than its cost allows, so it is now interpreted"
            );
        }
        ending.unwrap_or_else(|Unfinished { answers, has_trapped }| {
            // The rule will ask the same again, and the host must hear each host call only once.
            let mut answers = answers.into_iter();
            let mut replay = |host_call| answers.next().or_else(|| host.answer(host_call));
            let began = Instant::now();
            let ending = interpreter::call(&rule.program, arguments, &mut replay, &mut self.interpreted_cost);
            self.diagnosing += began.elapsed() * has_trapped.into();
            Run::of(ending, arguments)
        })
    }

    /// Whether the last call was interpreted only because its rule had yet to be compiled.
    pub fn awaits_compiler(&self) -> bool {
        self.awaits_compiler
    }

    /// What the interpreter spent on the last call. Every trap is found there, so this is what a call cost before it trapped.
    pub fn interpreted_cost(&self) -> u64 {
        self.interpreted_cost
    }

    /// The part of the last call's cost that took no time, because the outcome of a loop was known from an earlier call.
    pub fn recalled_cost(&self) -> u64 {
        self.sandboxes.recalled_cost
    }

    /// Waits until a rule is compiled, and says whether it runs as native code. Only measurements and tests need this.
    pub fn compile(&mut self, module: &Module) -> bool {
        let rule = cache::get(module);
        rule.mark_used();
        compiler::request(&rule);
        rule.code.wait().is_some()
            && self.rules.get(&module.hash()).is_none_or(|(_, budget)| !budget.is_overrun())
    }
}

impl<V: View> Rules<V> for Runner {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let module = view.rule(rule).expect("an asset's rule is installed");
        self.run(rule.0, module, arguments, &mut |host_call| Some(answer(view, host_call))).verdict
    }
}
