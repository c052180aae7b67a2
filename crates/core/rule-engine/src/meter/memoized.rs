//! The code around a [pure loop](crate::pure_loops) that lets [the memo](crate::memo) stand in for it.
//!
//! ```text
//! block $after
//!   put the inputs in the scratch
//!   $exit = recall(..)
//!   if it knew: take the outputs from the scratch, pay the cost, br $after
//!   block $left
//!     block $exit_2, block $exit_1
//!       loop .. end                   its branches to the exits go to those blocks instead
//!       $exit = 0, br $left
//!     end, $exit = 1, br $left
//!     end, $exit = 2, br $left
//!   end
//!   put the outputs in the scratch
//!   remember(..)
//! end
//! branch to where $exit led
//! ```
//!
//! A loop that is left in any other way, such as by a trap or a `return`, is not remembered.

use wasm_encoder::{BlockType, InstructionSink, MemArg, ValType};
use wasmparser::Operator;

use super::{Meter, value_type};
use crate::{
    memo::{COST_AT, VALUES_AT},
    program::Program,
    pure_loops::{PureLoop, Variable},
};

impl Meter {
    /// Adds what comes before the `loop`.
    pub(super) fn begin_memoized(
        &mut self,
        pure: &PureLoop,
        index: usize,
        program: &Program,
        locals: &[ValType],
    ) {
        self.end_basic_block();
        let (recall, exit, fuel) = (self.imports, self.length_local, self.fuel_local);
        let scratch =
            Scratch { memory_index: self.scratch.expect("the module is reusable"), program, locals };
        let mut code = InstructionSink::new(&mut self.done);
        code.block(BlockType::Empty);
        scratch.put(&mut code, &pure.inputs);
        code.i32_const(index as i32).i32_const(pure.inputs.len() as i32).i32_const(pure.uses_memory.into());
        code.local_get(fuel).call(recall).local_tee(exit).i32_const(0).i32_ge_s().if_(BlockType::Empty);
        scratch.take(&mut code, &pure.outputs);
        code.local_get(fuel).i32_const(0).i64_load(scratch.at(COST_AT)).i64_sub().local_set(fuel).br(1).end();
        for _ in 0..=pure.exits.len() {
            code.block(BlockType::Empty);
        }
    }

    /// Adds what comes after its `end`.
    pub(super) fn end_memoized(&mut self, pure: &PureLoop, program: &Program, locals: &[ValType]) {
        let (remember, exit, exits) = (self.imports + 1, self.length_local, pure.exits.len() as u32);
        let scratch =
            Scratch { memory_index: self.scratch.expect("the module is reusable"), program, locals };
        let mut code = InstructionSink::new(&mut self.done);
        for number in 0..=exits {
            code.i32_const(number as i32).local_set(exit).br(exits - number).end();
        }
        scratch.put(&mut code, &pure.outputs);
        code.local_get(exit).i32_const(pure.outputs.len() as i32).i32_const(pure.writes_memory.into());
        code.local_get(self.fuel_local).call(remember).end();
        for (&depth, number) in pure.exits.iter().zip(1..) {
            code.local_get(exit).i32_const(number).i32_eq().br_if(self.depth - depth);
        }
    }
}

/// What a branch within the loop becomes, where so many of the rule's blocks are open.
pub(super) fn branch(pure: &PureLoop, depth: u32, operator: &Operator<'_>) -> Option<Vec<u8>> {
    let label = |relative: u32| match pure.exits.iter().position(|&exit| exit == depth - relative) {
        Some(place) => depth - pure.depth + 1 + place as u32,
        None if depth - relative >= pure.depth => relative,
        None => relative + pure.exits.len() as u32 + 2,
    };
    let mut bytes = Vec::new();
    let mut code = InstructionSink::new(&mut bytes);
    match operator {
        Operator::Br { relative_depth } => code.br(label(*relative_depth)),
        Operator::BrIf { relative_depth } => code.br_if(label(*relative_depth)),
        Operator::BrTable { targets } => {
            code.br_table(Vec::from_iter(targets.targets().flatten().map(label)), label(targets.default()))
        }
        _ => return None,
    };
    Some(bytes)
}

/// Moves variables to and from the scratch, where each takes eight bytes.
struct Scratch<'a> {
    memory_index: u32,
    program: &'a Program,
    locals: &'a [ValType],
}

impl Scratch<'_> {
    fn at(&self, offset: usize) -> MemArg {
        MemArg { offset: offset as u64, align: 0, memory_index: self.memory_index }
    }

    fn is_narrow(&self, variable: Variable) -> bool {
        ValType::I32
            == match variable {
                Variable::Local(index) => self.locals[index as usize],
                Variable::Global(index) => value_type(&self.program.globals[index as usize].0.content_type),
            }
    }

    fn put(&self, code: &mut InstructionSink<'_>, variables: &[Variable]) {
        for (&variable, offset) in variables.iter().zip((VALUES_AT..).step_by(size_of::<u64>())) {
            match variable {
                Variable::Local(index) => code.i32_const(0).local_get(index),
                Variable::Global(index) => code.i32_const(0).global_get(index),
            };
            if self.is_narrow(variable) {
                code.i64_extend_i32_u();
            }
            code.i64_store(self.at(offset));
        }
    }

    fn take(&self, code: &mut InstructionSink<'_>, variables: &[Variable]) {
        for (&variable, offset) in variables.iter().zip((VALUES_AT..).step_by(size_of::<u64>())) {
            code.i32_const(0).i64_load(self.at(offset));
            if self.is_narrow(variable) {
                code.i32_wrap_i64();
            }
            match variable {
                Variable::Local(index) => code.local_set(index),
                Variable::Global(index) => code.global_set(index),
            };
        }
    }
}
