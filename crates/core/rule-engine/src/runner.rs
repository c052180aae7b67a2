//! Keeps the rules in use ready to run, and chooses how each is run.

use std::sync::Arc;

use keelhaul_clearing::{RuleId, Rules, View, answer};
use keelhaul_rules::{Arguments, Host, Module, ModuleHash, Run, Verdict};
use rustc_hash::FxHashMap;

use crate::{
    compiler::{self, Ticket},
    interpreter, lower,
    native::{Native, Unfinished},
    program::Program,
};

/// Roughly the most memory that one runner's rules may take: over 500 like rules/stress-charge.wat, compiled.
const CACHE_BYTES_MAX: usize = 64 << 20;
/// A rule is compiled once it has been interpreted for this much cost for each unit of its weight. By then it
/// has taken about as long as compiling will, so rules that are seldom called cannot keep the compiler busy.
const COST_PER_WEIGHT: u64 = 500;
/// Each takes up to 2 ms of its caller's time.
const PREPARED_AT_ONCE: usize = 2;

/// Runs rules. Every call starts from the module's initial state.
#[derive(Default)]
pub struct Runner {
    rules: FxHashMap<ModuleHash, Rule>,
    cached_bytes: usize,
    calls: u64,
}

struct Rule {
    program: Arc<Program>,
    tier: Tier,
    /// Its share of the cache, counted as if it were compiled already.
    bytes: usize,
    last_call: u64,
}

enum Tier {
    Warming { cost_left: u64 },
    Compiling(Ticket),
    Native(Native),
    Interpreted,
}

impl Runner {
    /// A runner that knows no rule yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Calls a rule. The `id` is only for the log.
    ///
    /// # Panics
    /// If the module has not passed [`validate`](keelhaul_rules::validate).
    pub fn run(&mut self, id: u32, module: &Module, arguments: &Arguments, host: &mut dyn Host) -> Run {
        self.rule(module).run(id, module, arguments, host)
    }

    /// Has the first few of these rules compiled that it does not know yet, so that their first calls are quick. An
    /// interpreted call takes ten times as long, which a busy cluster cannot afford even for a moment.
    pub fn prepare<'a>(&mut self, installed: impl Iterator<Item = (RuleId, &'a Module)>) {
        let mut prepared = 0;
        for (_, module) in installed {
            // A rule that may never be called must not push one out of the cache.
            if prepared == PREPARED_AT_ONCE || self.cached_bytes > CACHE_BYTES_MAX / 4 {
                return;
            }
            if !self.rules.contains_key(&module.hash()) {
                self.rule(module).promote(module, u64::MAX);
                prepared += 1;
            }
        }
    }

    /// Waits until a rule is compiled, and says whether it could be. Only measurements and tests need this.
    pub fn compile(&mut self, module: &Module) -> bool {
        let rule = self.rule(module);
        loop {
            match &rule.tier {
                Tier::Warming { .. } => std::thread::yield_now(),
                Tier::Compiling(ticket) => drop(ticket.wait()),
                Tier::Native(_) => return true,
                Tier::Interpreted => return false,
            }
            rule.promote(module, u64::MAX);
        }
    }

    fn rule(&mut self, module: &Module) -> &mut Rule {
        if self.cached_bytes > CACHE_BYTES_MAX {
            self.forget_idle_half();
        }
        let rule = self.rules.entry(module.hash()).or_insert_with(|| {
            let rule = Rule::new(module);
            self.cached_bytes += rule.bytes;
            rule
        });
        self.calls += 1;
        rule.last_call = self.calls;
        rule
    }

    fn forget_idle_half(&mut self) {
        let mut last_calls: Vec<u64> = self.rules.values().map(|rule| rule.last_call).collect();
        let (_, &mut median, _) = last_calls.select_nth_unstable(self.rules.len() / 2);
        self.rules.retain(|_, rule| rule.last_call > median);
        self.cached_bytes = self.rules.values().map(|rule| rule.bytes).sum();
    }
}

impl<V: View> Rules<V> for Runner {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let module = view.rule(rule).expect("an asset's rule is installed");
        self.run(rule.0, module, arguments, &mut |host_call| Some(answer(view, host_call))).verdict
    }
}

impl Rule {
    fn new(module: &Module) -> Self {
        /// An instance, and the least that its code takes.
        const INSTANCE_BYTES: usize = 32 << 10;
        let program = lower::module(module.wasm());
        let weight = compiler::weight(&program);
        let tier = match weight {
            ..=compiler::WEIGHT_MAX => Tier::Warming { cost_left: weight * COST_PER_WEIGHT },
            _ => Tier::Interpreted,
        };
        let mut bytes = program.size_bytes();
        if let Tier::Warming { .. } = tier {
            // Native code takes about as much as the steps do. An instance keeps its memory twice, to put it back.
            bytes += INSTANCE_BYTES
                + bytes
                + 2 * program.memory_bytes()
                + program.table_elements * size_of::<usize>();
        }
        Self { program: Arc::new(program), tier, bytes, last_call: 0 }
    }

    fn run(&mut self, id: u32, module: &Module, arguments: &Arguments, host: &mut dyn Host) -> Run {
        if let Tier::Compiling(_) = self.tier {
            self.promote(module, 0);
        }
        let Tier::Native(native) = &mut self.tier else {
            let run = Run::of(interpreter::call(&self.program, arguments, host), arguments);
            self.promote(module, run.cost);
            return run;
        };
        let ending = native.call(arguments, host);
        if native.is_too_slow() {
            tracing::warn!(
                rule = id,
                "a rule's native code takes longer than its cost allows, so it is now interpreted"
            );
            self.tier = Tier::Interpreted;
        }
        ending.unwrap_or_else(|Unfinished { answers, .. }| {
            // The rule will ask the same again, and the host must hear each host call only once.
            let mut answers = answers.into_iter();
            let mut replay = |host_call| answers.next().or_else(|| host.answer(host_call));
            Run::of(interpreter::call(&self.program, arguments, &mut replay), arguments)
        })
    }

    /// Moves towards native code, after `cost` more was spent in the interpreter.
    fn promote(&mut self, module: &Module, cost: u64) {
        match &mut self.tier {
            Tier::Warming { cost_left } if *cost_left > cost => *cost_left -= cost,
            Tier::Warming { .. } => {
                let ticket = compiler::request(module, &self.program);
                self.tier = ticket.map_or(Tier::Warming { cost_left: 0 }, Tier::Compiling);
            }
            Tier::Compiling(ticket) => match ticket.get() {
                Some(Some(code)) => self.tier = Tier::Native(Native::new(code.clone(), &self.program)),
                Some(None) => self.tier = Tier::Interpreted,
                None => {}
            },
            Tier::Native(_) | Tier::Interpreted => {}
        }
    }
}
