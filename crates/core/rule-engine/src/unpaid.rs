//! Whether a compiler could make a rule do much work that it does not pay for, so that the watchdog must be able to stop it.
//!
//! It can hoist code out of a loop, from a branch that is never taken, and it can move a frame's values about wherever paths
//! join. It can also sink arithmetic to where its result is first needed, which may be inside a later loop. So one round of a
//! loop, or one call of a function, does at worst *all* that lies within it, and all the arithmetic before it. If even the
//! cheapest way through pays for that, no call can run away.

use wasmparser::{FunctionBody, Operator, Parser, Payload};

use crate::{
    meter,
    program::{Body, Program},
    step::{Kind, Step},
};

/// With no more than this in any function's loops and frame, the slowest rule that the search found stays within
/// `worst_case_time`, whatever it pays.
const SMALL_WORK_MAX: usize = 96;
/// Work is counted in moves between registers and the stack, which take up to a quarter of a nanosecond.
const INSTRUCTION_MOVES: u64 = 4;
/// What a unit of cost pays for: half of the time that it may take.
const UNIT_MOVES: u64 = 24;
const UNREACHED: u64 = u64::MAX;

/// Whether a module has too little to hide work in, as long as none of it is inlined.
pub(crate) fn is_small(program: &Program) -> bool {
    program.bodies.iter().all(|body| {
        let (mut unlooped, mut sinkable) = (body.steps.start, 0);
        for outer in &program.outer_loops[body.outer_loops.clone()] {
            sinkable +=
                program.steps[unlooped..outer.steps.start].iter().filter(|&&step| may_sink(step)).count();
            unlooped = outer.steps.end;
        }
        body.looped_instructions + sinkable + body.height_max <= SMALL_WORK_MAX
    })
}

/// Whether a step may have no effect but its result, so that the compiler can put it off.
fn may_sink(step: Step) -> bool {
    matches!(step, Step::Select) || matches!(step.kind(), Some(Kind::Unary | Kind::Binary | Kind::Division))
}

/// Whether every loop and function of a metered module pays for the most that it can do.
pub(crate) fn is_all_paid(metered: &[u8], program: &Program) -> wasmparser::Result<bool> {
    let is_entry_called =
        program.steps.iter().any(|step| matches!(step, &Step::Call(it) if it == program.check))
            || program.table_functions().any(|function| function == program.check);
    let mut bodies = program.bodies.iter().zip(program.imports.len() as u32..);
    for payload in Parser::new(0).parse_all(metered) {
        if let Payload::CodeSectionEntry(code) = payload?
            && let Some((body, function)) = bodies.next()
        {
            let runs_once = function == program.check && !is_entry_called;
            if !is_paid(&code, body, if runs_once { program.module_bytes as u64 } else { 0 })? {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// A block that is open. Each cost is the least with which that place can be reached from the function's start.
struct Block {
    /// For a loop, the cost at its top, and the work before it that cannot sink into it.
    top: Option<(u64, u64)>,
    /// Of the branches to its label.
    branched: u64,
    /// For an `if`, of the way round its first arm.
    skipped: u64,
    /// The arithmetic before it. Once in an `else`, that of the first arm instead, which cannot sink into the second.
    sinkable: u64,
    has_else: bool,
}

fn is_paid(code: &FunctionBody<'_>, body: &Body, prepaid: u64) -> wasmparser::Result<bool> {
    use Operator::*;
    let declared: u32 = code.get_locals_reader()?.into_iter().flatten().map(|(count, _)| count).sum();
    let frame = (body.parameters + declared as usize + body.height_max - body.locals) as u64;
    let operators = code.get_operators_reader()?.into_iter().collect::<Result<Vec<_>, _>>()?;
    let block =
        |top, skipped| self::Block { top, branched: UNREACHED, skipped, sinkable: 0, has_else: false };
    let (mut open, mut cost, mut work) = (vec![block(None, UNREACHED)], prepaid, 0);
    let mut sinkable = 0;
    for (place, operator) in operators.iter().enumerate() {
        if let [LocalGet { local_index }, I64Const { value }, I64Sub, ..] = operators[place..]
            && local_index == meter::fuel_local(body.locals as u32)
        {
            cost = cost.saturating_add(value.cast_unsigned());
        }
        let innermost = open.len() - 1;
        let mut branch = |depth: u32| {
            let target = &mut open[innermost - depth as usize];
            target.branched = target.branched.min(cost);
        };
        match operator {
            Block { .. } => open.push(block(None, UNREACHED)),
            Loop { .. } => open.push(block(Some((cost, work - sinkable)), UNREACHED)),
            If { .. } => open.push(self::Block { sinkable, ..block(None, cost) }),
            Br { relative_depth } | BrIf { relative_depth } => branch(*relative_depth),
            BrTable { targets } => targets.targets().flatten().chain([targets.default()]).for_each(branch),
            Return => branch(innermost as u32),
            Else => {
                branch(0);
                let arms = &mut open[innermost];
                cost = std::mem::replace(&mut arms.skipped, UNREACHED);
                (sinkable, arms.sinkable, arms.has_else) = (arms.sinkable, sinkable - arms.sinkable, true);
            }
            End => {
                let self::Block { top, branched, skipped, sinkable: first_arm, has_else } =
                    open.remove(innermost);
                sinkable += if has_else { first_arm } else { 0 };
                let ways_in = [cost, skipped].into_iter().filter(|&it| it != UNREACHED).count();
                work += if branched != UNREACHED || ways_in > 1 { frame } else { 0 };
                match top {
                    Some(_) if branched == UNREACHED => {}
                    Some((cost, before)) if work - before > (branched - cost) * UNIT_MOVES => {
                        return Ok(false);
                    }
                    Some(_) => {}
                    None => cost = cost.min(branched).min(skipped),
                }
            }
            _ => {}
        }
        if matches!(operator, Br { .. } | BrTable { .. } | Return | Unreachable) {
            cost = UNREACHED;
        }
        let moves = match operator {
            LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | I32Const { .. } | I64Const { .. } => 1,
            Block { .. } | Loop { .. } | Else | End | Nop | Drop | Unreachable => 0,
            // One by a constant cannot trap, so it may be hoisted, and becomes several instructions.
            _ if Step::computing(operator).and_then(Step::kind) == Some(Kind::Division) => {
                3 * INSTRUCTION_MOVES
            }
            _ => INSTRUCTION_MOVES,
        };
        work += moves;
        // A branch needs its condition at once, and every loop the fuel.
        let is_needed = match operators.get(place + 1) {
            Some(If { .. } | BrIf { .. }) => true,
            Some(&LocalSet { local_index }) => local_index == meter::fuel_local(body.locals as u32),
            _ => false,
        };
        if !is_needed && (matches!(operator, Select) || Step::computing(operator).is_some_and(may_sink)) {
            sinkable += moves;
        }
    }
    // A function that never returns is entered no more often than there are frames.
    Ok(work <= cost.saturating_mul(UNIT_MOVES))
}

#[test]
fn work_is_unpaid_if_any_way_round_a_loop_or_through_a_function_skips_it() {
    let work = format!("(global.set 0 (local.get 1) {})", "(i64.popcnt)".repeat(300));
    let is_paid = |fields: &str, body: &str| {
        let check =
            r#"func $check (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (local $c i32)"#;
        let text =
            format!("(module (global (mut i64) (i64.const 0)) {fields} ({check} {body} (i64.const 0)))");
        let wasm = wat::parse_str(text.replace("WORK", &work).replace("COND", "(local.get $c)")).unwrap();
        let program = crate::lower::module(&wasm);
        is_all_paid(&meter::rewrite(&wasm, &program, true, &[]).unwrap(), &program).unwrap()
    };
    for (body, expected) in [
        ("(if COND (then WORK))", true),
        ("(loop WORK (br_if 0 COND))", true),
        ("(loop (if COND (then WORK) (else WORK)) (br_if 0 COND))", true),
        ("(loop (br_if 0 COND)) WORK", true),
        ("(if COND (then WORK) (else (loop (br_if 0 COND))))", true),
        ("(if COND (then WORK) (else (nop))) (loop (br_if 0 COND))", false),
        ("WORK (loop (br_if 0 COND))", false),
        ("(loop (if COND (then WORK)) (br_if 0 COND))", false),
        ("(loop (if COND (then) (else WORK)) (br_if 0 COND))", false),
        ("(loop (br_if 0 COND) WORK (br_if 0 COND))", false),
        ("(loop (block (block (br_table 0 1 COND)) WORK) (br_if 0 COND))", false),
        ("(loop (loop (br_if 1 COND) WORK (br_if 0 COND)))", false),
    ] {
        assert_eq!(is_paid("", body), expected, "{body}");
    }
    assert!(is_paid("(func (param i64 i64) WORK)", ""));
    assert!(!is_paid("(func (param i64 i64) (local $c i32) (br_if 0 COND) WORK)", ""));
    assert!(!is_paid("(table funcref (elem $check))", "(if COND (then WORK))"));
}
