//! How long a call to one particular rule can take, as far as its code shows.
//!
//! [`worst_case_time`] holds for any rule, and is about a hundred times what most take. Gateways reserve time for
//! calls before they are sequenced, so a closer bound lets an honest broker have that many more under way.
//!
//! Code outside loops runs at most once for each place that it is called from, so its cost can be added up. A loop
//! may run until the cost is used up. Its speed is bounded by the time of *all* its instructions, since a compiler
//! may hoist them out of any branch, over the cost of the cheapest way round. No result depends on any of this.

use std::time::Duration;

use keelhaul_rules::{Module, limits::FRAMES_MAX, worst_case_time};

use crate::{
    compiler, lower,
    program::Program,
    step::{Kind, Step},
};

/// The nanoseconds of native code, if each instruction waits for the one before, each branch is mispredicted as
/// often as it can be, and each access to memory misses the cache.
const PLAIN_NANOS: f64 = 0.5;
const GLOBAL_NANOS: f64 = 2.0;
const BRANCH_NANOS: f64 = 4.0;
const CALL_NANOS: f64 = 5.0;
const DIVISION_NANOS: f64 = 8.0;
const MEMORY_NANOS: f64 = 12.0;
/// The values of a frame beyond so many live in memory, and may all be moved at a branch.
const REGISTERS: usize = 16;
/// No loop is taken to be quicker than this, since a rule is interpreted until it has been compiled.
const UNIT_NANOS_MIN: f64 = 1.0;
/// The analysis gives up after looking at so many steps, which takes about a millisecond.
const STEPS_MAX: usize = 100_000;

/// What a rule's code says of the time of its calls.
#[derive(Clone, Copy, Debug)]
pub struct TimeBound {
    /// The most that a call can cost if it goes through no loop twice.
    straight_cost: u32,
    /// The most that a unit of cost can take in any of its loops, or 0 if it has none.
    unit_nanos: f64,
}

impl TimeBound {
    /// What holds for any rule.
    pub const ANY: Self = Self { straight_cost: u32::MAX, unit_nanos: 0.0 };

    /// Analyses a rule.
    ///
    /// # Panics
    /// If the module has not passed [`validate`](keelhaul_rules::validate).
    pub fn of(module: &Module) -> Self {
        let program = lower::module(&module.0);
        let mut analysis = Analysis {
            program: &program,
            functions: vec![None; program.bodies.len()],
            unit_nanos: 0.0,
            steps_left: STEPS_MAX,
        };
        let Some(check) = analysis.function(program.check, 1) else { return Self::ANY };
        // The times above are not the interpreter's.
        if analysis.unit_nanos > 0.0 && compiler::weight(&program) > compiler::WEIGHT_MAX {
            return Self::ANY;
        }
        let straight_cost = (program.start_cost() as f64 + check.cost_max) as u32;
        Self { straight_cost, unit_nanos: analysis.unit_nanos }
    }

    /// The longest that one call may take, if its asset has this `cost_max`. What comes on top of
    /// [`worst_case_time`] comes on top of this too, and so does the interpreter's slowness until the rule is compiled.
    pub fn call_time(self, cost_max: u32) -> Duration {
        let looping = Duration::from_nanos((self.unit_nanos * f64::from(cost_max)) as u64);
        worst_case_time(self.straight_cost).saturating_add(looping).min(worst_case_time(cost_max))
    }
}

/// One pass through a step or a function, with all that it calls.
#[derive(Clone, Copy)]
struct Pass {
    nanos: f64,
    cost_min: f64,
    cost_max: f64,
}

struct Analysis<'a> {
    program: &'a Program,
    functions: Vec<Option<Pass>>,
    unit_nanos: f64,
    steps_left: usize,
}

impl Analysis<'_> {
    /// `None` if nothing is known: it recurses, calls through the table, or does work that depends on a length.
    fn function(&mut self, function: u32, depth: usize) -> Option<Pass> {
        let program = self.program;
        // Every call is allowed the time for as many host calls as it may make.
        let Some(index) = (function as usize).checked_sub(program.imports.len()) else {
            return Some(Pass { nanos: 0.0, cost_min: 0.0, cost_max: 0.0 });
        };
        if self.functions[index].is_some() || depth > FRAMES_MAX {
            return self.functions[index];
        }
        let body = &program.bodies[index];
        let (steps, start) = (program.steps_of(body), body.steps.start);
        let spill_nanos = PLAIN_NANOS * body.height_max.saturating_sub(REGISTERS) as f64;
        let passes: Vec<_> =
            steps.iter().map(|step| self.step(step, spill_nanos, depth)).collect::<Option<_>>()?;
        for (place, step) in steps.iter().enumerate() {
            for head in targets(program, step).map(|head| head - start).filter(|&head| head <= place) {
                let round = self.walk(start + head, &passes[head..=place])?;
                self.unit_nanos = self.unit_nanos.max(round.nanos / round.cost_min).max(UNIT_NANOS_MIN);
            }
        }
        let (whole, locals) = (self.walk(start, &passes)?, body.locals as f64);
        let values = locals + program.signature(function).results() as f64;
        self.functions[index] = Some(Pass {
            nanos: whole.nanos + PLAIN_NANOS * values,
            // A function that never returns ends the call, so what it costs is of no account.
            cost_min: whole.cost_min.min(whole.cost_max) + locals,
            cost_max: whole.cost_max + locals,
        });
        self.functions[index]
    }

    fn step(&mut self, step: &Step, spill_nanos: f64, depth: usize) -> Option<Pass> {
        let nanos = match (step, step.kind()) {
            (Step::CallIndirect { .. } | Step::Bulk(_) | Step::MemoryGrow, _) => return None,
            (Step::DataDrop(_) | Step::ElemDrop(_), _) => return None,
            (Step::End { .. }, _) => return Some(Pass { nanos: 0.0, cost_min: 0.0, cost_max: 0.0 }),
            (Step::Else { .. }, _) => return Some(Pass { nanos: spill_nanos, cost_min: 0.0, cost_max: 0.0 }),
            (&Step::Call(function), _) => {
                let Pass { nanos, cost_min, cost_max } = self.function(function, depth + 1)?;
                let nanos = nanos + CALL_NANOS + spill_nanos;
                return Some(Pass { nanos, cost_min: cost_min + 1.0, cost_max: cost_max + 1.0 });
            }
            (Step::BrTable { .. }, _) => 3.0 * BRANCH_NANOS + spill_nanos,
            (Step::If { .. } | Step::BrIf(_), _) => BRANCH_NANOS + spill_nanos,
            (Step::Br(_), _) => PLAIN_NANOS + spill_nanos,
            (Step::GlobalGet(_) | Step::GlobalSet(_), _) => GLOBAL_NANOS,
            (_, Some(Kind::Division)) => DIVISION_NANOS,
            (_, Some(Kind::Load | Kind::Store)) => MEMORY_NANOS,
            // A multiplication takes twice this, but needs a second instruction for its operand.
            _ => PLAIN_NANOS,
        };
        Some(Pass { nanos, cost_min: 1.0, cost_max: 1.0 })
    }

    /// Goes from the step at `start` through the last of `passes`, by branches that lead forwards.
    fn walk(&mut self, start: usize, passes: &[Pass]) -> Option<Pass> {
        let mut cheapest = vec![f64::INFINITY; passes.len() + 1];
        cheapest[0] = 0.0;
        for (place, pass) in passes.iter().enumerate() {
            let (step, after) = (&self.program.steps[start + place], cheapest[place] + pass.cost_min);
            let goes_on = !matches!(step, Step::Br(_) | Step::BrTable { .. } | Step::Else { .. });
            let next = (goes_on || place + 1 == passes.len()).then_some(start + place + 1);
            for target in targets(self.program, step).chain(next) {
                self.steps_left = self.steps_left.checked_sub(1)?;
                let is_last = place + 1 == passes.len();
                if target > start + place && target < start + passes.len() + usize::from(is_last) {
                    cheapest[target - start] = cheapest[target - start].min(after);
                }
            }
        }
        Some(Pass {
            nanos: passes.iter().map(|pass| pass.nanos).sum(),
            cost_min: cheapest[passes.len()],
            cost_max: passes.iter().map(|pass| pass.cost_max).sum(),
        })
    }
}

/// The steps that a step may branch to.
fn targets(program: &Program, step: &Step) -> impl Iterator<Item = usize> {
    let (label, table) = match *step {
        Step::Else { end_label: label } | Step::If { else_label: label } => (Some(label), 0..0),
        Step::Br(branch) | Step::BrIf(branch) => (Some(branch.label), 0..0),
        Step::BrTable { first, count } => (None, first as usize..(first + count + 1) as usize),
        _ => (None, 0..0),
    };
    let labels = label.into_iter().chain(program.table_branches[table].iter().map(|branch| branch.label));
    labels.map(|label| program.labels[label as usize] as usize)
}

#[cfg(test)]
mod tests {
    use keelhaul_rules::limits::COST_MAX;

    use super::*;

    fn millis(text: &str) -> u128 {
        let module = Module(wat::parse_str(text).unwrap().into());
        keelhaul_rules::validate(&module.0).unwrap();
        TimeBound::of(&module).call_time(COST_MAX).as_millis()
    }

    fn millis_of_body(body: &str) -> u128 {
        millis(&format!(
            r#"(module (memory 1) (table 1 funcref) (func $again (call $again)) (func $nothing)
                (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (local $i i32)
                    {body} (i64.const 0)))"#
        ))
    }

    #[test]
    fn honest_rules_are_known_to_be_far_quicker_than_the_slowest() {
        assert_eq!(millis(include_str!("../../../../rules/holding-limit.wat")), 0);
        assert_eq!(millis(include_str!("../../../../rules/stress-charge.wat")), 10);
    }

    #[test]
    fn a_loop_is_as_slow_as_all_its_work_over_its_cheapest_round() {
        let chase = format!("(loop (local.set $i (local.get $i) {}) (br 0))", "(i32.load)".repeat(200));
        let squares = "(local.set 0 (i64.mul (local.get 0) (local.get 0)))".repeat(100);
        let hoisted = format!("(loop (if (local.get $i) (then {squares})) (br 0))");
        assert_eq!(millis_of_body(&format!("(loop {squares} (br 0))")), 10);
        assert!(millis_of_body("(loop (call $nothing) (br 0))") > 25);
        assert!(millis_of_body(&chase) > 115 && millis_of_body(&hoisted) == 120);
    }

    #[test]
    fn what_cannot_be_followed_is_as_slow_as_any_rule() {
        let fill = "(memory.fill (i32.const 0) (i32.const 0) (local.get $i))";
        for body in ["(call $again)", "(call_indirect (i32.const 0))", fill] {
            assert_eq!(millis_of_body(body), 120, "{body}");
        }
    }
}
