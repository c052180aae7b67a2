//! Finds the loops that are worth [memoizing](crate::memo), and what each reads and leaves behind.
//!
//! A loop is *pure* if neither it nor anything that it may call asks the host or grows the memory. What it does, and
//! what that costs, then follows from some variables and the memory as they are on entry.
//!
//! Only a loop that a call enters at most once is taken. So memoized loops never nest, each always begins with the same
//! number of frames left, and a rule cannot make the memo do work again and again without paying for it.

use std::{collections::BTreeSet, ops::Range};

use crate::{
    program::{Body, OuterLoop, Program},
    step::{Branch, Kind, Step},
};

/// The most that are taken from one module.
pub(crate) const LOOPS_MAX: usize = 16;
/// A loop that mentions more variables, or has more exits, is not taken.
pub(crate) const VARIABLES_MAX: usize = 128;
const EXITS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Variable {
    Local(u32),
    Global(u32),
}

pub(crate) struct PureLoop {
    /// Where its `loop` instruction is in the module.
    pub offset: usize,
    /// That of a branch to it.
    pub depth: u32,
    /// The depths of the blocks that it may branch out to with no operands.
    pub exits: Vec<u32>,
    /// Those whose values on entry matter to it. One that it only sometimes sets, and that is read later, is among them.
    pub inputs: Vec<Variable>,
    /// Those that it may set, and that may be read later.
    pub outputs: Vec<Variable>,
    pub uses_memory: bool,
    pub writes_memory: bool,
}

pub(crate) fn find(program: &Program) -> Vec<PureLoop> {
    // An earlier change to the table or a segment would be one more input.
    if !program.is_reusable() {
        return Vec::new();
    }
    let bodies = entered_once(program).into_iter();
    let loops = bodies.flat_map(|body| &program.outer_loops[body.outer_loops.clone()]);
    loops.filter_map(|outer| analyse(program, outer)).take(LOOPS_MAX).collect()
}

/// The functions that no call enters twice: `check`, and those whose only caller is such a one, outside its loops.
fn entered_once(program: &Program) -> Vec<&Body> {
    let callee = |step: &Step| if let Step::Call(function) = *step { Some(function) } else { None };
    let mut mentions = vec![0; program.function_types.len()];
    let mentioned = program.steps.iter().filter_map(callee).chain(program.table_functions());
    mentioned.chain([program.check]).for_each(|function| mentions[function as usize] += 1);

    let (mut found, mut called) = (Vec::new(), vec![program.check]);
    while let Some(function) = called.pop() {
        let Some(body) = program.body(function).filter(|_| mentions[function as usize] == 1) else {
            continue;
        };
        let loops = &program.outer_loops[body.outer_loops.clone()];
        let calls = body.steps.clone().filter_map(|place| Some((place, callee(&program.steps[place])?)));
        let is_outside = |place: usize| loops.iter().all(|outer| !outer.steps.contains(&place));
        called.extend(calls.filter(|&(place, _)| is_outside(place)).map(|(_, function)| function));
        found.push(body);
    }
    found
}

fn analyse(program: &Program, outer: &OuterLoop) -> Option<PureLoop> {
    let steps = &program.steps[outer.steps.clone()];
    let branches = || steps.iter().flat_map(|step| branches(program, step));
    if outer.has_operands || !branches().any(|branch| branch.depth == outer.depth) {
        return None;
    }
    // A branch out of the function has more to do than to jump, so it is no exit.
    let exits = branches().filter(|branch| (1..outer.depth).contains(&branch.depth) && branch.carried == 0);
    let exits = BTreeSet::from_iter(exits.map(|it| (it.depth, program.labels[it.label as usize] as usize)));
    let Effects { mentioned, set, uses_memory, writes_memory } = Effects::of(program, outer.steps.clone())?;
    if exits.len() > EXITS_MAX || mentioned.len() > VARIABLES_MAX {
        return None;
    }
    let sequels = Vec::from_iter(exits.iter().map(|&(_, step)| step).chain([outer.steps.end]));
    let live = |variables: BTreeSet<Variable>, from: &[usize]| {
        Vec::from_iter(variables.into_iter().filter(|&variable| is_live(program, variable, from)))
    };
    Some(PureLoop {
        offset: outer.offset,
        depth: outer.depth.into(),
        exits: exits.iter().map(|&(depth, _)| depth.into()).collect(),
        inputs: live(mentioned, &[outer.steps.start]),
        outputs: live(set, &sequels),
        uses_memory,
        writes_memory,
    })
}

/// What some steps may do, with all that they may call.
#[derive(Default)]
struct Effects {
    /// The variables that are read or set. The locals of a callee are gone when it returns, so they are not among them.
    mentioned: BTreeSet<Variable>,
    set: BTreeSet<Variable>,
    uses_memory: bool,
    writes_memory: bool,
}

impl Effects {
    /// `None` unless the steps are pure.
    fn of(program: &Program, own: Range<usize>) -> Option<Self> {
        let mut effects = Self::default();
        let (mut reached, mut called_types) = (BTreeSet::new(), BTreeSet::new());
        let mut pending = vec![(own, true)];
        while let Some((steps, is_own)) = pending.pop() {
            let mut callees = Vec::new();
            for &step in &program.steps[steps] {
                match step {
                    Step::Call(function) => callees.push(function),
                    Step::CallIndirect { ty } if called_types.insert(ty) => {
                        let fits =
                            |&function: &u32| program.signature(function) == program.types[ty as usize];
                        callees.extend(program.table_functions().filter(fits));
                    }
                    Step::MemoryGrow => return None,
                    Step::LocalGet(index) if is_own => effects.mention(Variable::Local(index), false),
                    Step::LocalSet(index) | Step::LocalTee(index) if is_own => {
                        effects.mention(Variable::Local(index), true)
                    }
                    Step::GlobalGet(index) => effects.mention(Variable::Global(index), false),
                    Step::GlobalSet(index) => effects.mention(Variable::Global(index), true),
                    _ => {}
                }
                let writes = matches!(step, Step::Bulk(_)) || step.kind() == Some(Kind::Store);
                let reads = matches!(step, Step::MemorySize) || step.kind() == Some(Kind::Load);
                effects.writes_memory |= writes;
                effects.uses_memory |= writes || reads;
            }
            for function in callees.into_iter().filter(|&function| reached.insert(function)) {
                pending.push((program.body(function)?.steps.clone(), false));
            }
        }
        Some(effects)
    }

    fn mention(&mut self, variable: Variable, sets: bool) {
        self.mentioned.insert(variable);
        self.set.extend(sets.then_some(variable));
    }
}

fn branches<'a>(program: &'a Program, step: &'a Step) -> &'a [Branch] {
    match step {
        Step::Br(branch) | Step::BrIf(branch) => std::slice::from_ref(branch),
        &Step::BrTable { first, count } => &program.table_branches[first as usize..=(first + count) as usize],
        _ => &[],
    }
}

/// Whether any way on from these steps reads a variable before it sets it. A global is taken to be always read.
fn is_live(program: &Program, variable: Variable, from: &[usize]) -> bool {
    let Variable::Local(local) = variable else { return true };
    let (mut is_seen, mut pending) = (vec![false; program.steps.len()], from.to_vec());
    let place_of = |label: u32| program.labels[label as usize] as usize;
    while let Some(place) = pending.pop() {
        if std::mem::replace(&mut is_seen[place], true) {
            continue;
        }
        let step = &program.steps[place];
        pending.extend(branches(program, step).iter().map(|branch| place_of(branch.label)));
        match *step {
            Step::LocalGet(index) if index == local => return true,
            Step::LocalSet(index) | Step::LocalTee(index) if index == local => {}
            Step::End { .. } | Step::Unreachable | Step::Br(_) | Step::BrTable { .. } => {}
            Step::Else { end_label } => pending.push(place_of(end_label)),
            Step::If { else_label } => pending.extend([place_of(else_label), place + 1]),
            _ => pending.push(place + 1),
        }
    }
    false
}
