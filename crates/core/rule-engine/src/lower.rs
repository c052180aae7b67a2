//! Turns a function's structured code into a flat list of steps for the interpreter.
//!
//! The free instructions leave no step behind, but for two jumps. Every other instruction is one step,
//! so the list is never longer than the code.

use keelhaul_rules::{
    InvalidRule,
    validation::{self, Visitor},
};
use wasmparser::{BlockType, FrameKind, FuncValidator, Operator, Payload, ValidatorResources};

use crate::{
    numeric,
    program::Program,
    step::{Body, Branch, Bulk, Step},
};

type Validator = FuncValidator<ValidatorResources>;

/// Validates a module, and prepares it for running.
pub(crate) fn module(wasm: &[u8]) -> Result<Program, InvalidRule> {
    let mut lowering =
        Lowering { program: Program::new(wasm.len()), open: Vec::new(), body: Body::default() };
    validation::visit(wasm, &mut lowering)?;
    Ok(lowering.program)
}

/// A block that has not ended yet.
struct Open {
    /// Where a branch to it goes.
    label: u32,
    /// Where its `if` goes on 0, until an `else` takes that over.
    else_label: Option<u32>,
    is_loop: bool,
    /// How many loops it is, or is within.
    loop_depth: usize,
}

struct Lowering {
    program: Program,
    open: Vec<Open>,
    /// The function under way.
    body: Body,
}

impl Visitor for Lowering {
    fn section(&mut self, section: Payload<'_>) -> Result<(), InvalidRule> {
        self.program.add_section(section)
    }

    fn function(&mut self, validator: &Validator) {
        let signature = self.program.signature(validator.index());
        self.body.parameters = signature.params().len();
        self.body.results = signature.results().len();
        self.body.locals = validator.len_locals() as usize;
        self.open_block(None, false);
    }

    fn instruction(&mut self, operator: &Operator<'_>, validator: &Validator) {
        self.body.operands_max = self.body.operands_max.max(validator.operand_stack_height() as usize);
        self.add(operator, validator);
        // The function's own block is the last to end.
        if self.open.is_empty() {
            self.body.steps.push(Step::End);
            self.program.bodies.push(std::mem::take(&mut self.body));
        }
    }
}

impl Lowering {
    fn add(&mut self, operator: &Operator<'_>, validator: &Validator) {
        match operator {
            Operator::Nop => {}
            Operator::Block { .. } => self.open_block(None, false),
            Operator::Loop { .. } => self.open_block(None, true),
            Operator::If { .. } => {
                let else_label = self.new_label();
                self.body.steps.push(Step::If { else_label });
                self.open_block(Some(else_label), false);
            }
            Operator::Else => {
                let open = self.open.last_mut().expect("a valid `else` is inside its `if`");
                let else_label = open.else_label.take();
                self.body.steps.push(Step::Else { end_label: open.label });
                self.place(else_label);
            }
            Operator::End => {
                let open = self.open.pop().expect("a valid `end` has its block");
                self.place(open.else_label);
                self.place((!open.is_loop).then_some(open.label));
            }
            _ => {
                let step = self.step(operator, validator);
                self.body.steps.push(step);
            }
        }
    }

    fn step(&self, operator: &Operator<'_>, validator: &Validator) -> Step {
        match *operator {
            Operator::Unreachable => Step::Unreachable,
            Operator::Br { relative_depth } => Step::Br(self.branch(validator, relative_depth)),
            Operator::BrIf { relative_depth } => Step::BrIf(self.branch(validator, relative_depth)),
            Operator::BrTable { ref targets } => {
                let depths = targets.targets().flatten().chain([targets.default()]);
                Step::BrTable(depths.map(|depth| self.branch(validator, depth)).collect())
            }
            Operator::Return => Step::Br(self.branch(validator, self.open.len() as u32 - 1)),
            Operator::Call { function_index } => Step::Call(function_index),
            Operator::CallIndirect { type_index, .. } => {
                Step::CallIndirect { canonical_type: self.program.canonical_types[type_index as usize] }
            }
            Operator::Drop => Step::Drop,
            Operator::Select => Step::Select,
            Operator::LocalGet { local_index } => Step::LocalGet(local_index),
            Operator::LocalSet { local_index } => Step::LocalSet(local_index),
            Operator::LocalTee { local_index } => Step::LocalTee(local_index),
            Operator::GlobalGet { global_index } => Step::GlobalGet(global_index),
            Operator::GlobalSet { global_index } => Step::GlobalSet(global_index),
            Operator::MemorySize { .. } => Step::MemorySize,
            Operator::MemoryGrow { .. } => Step::MemoryGrow,
            Operator::MemoryFill { .. } => Step::Bulk(Bulk::MemoryFill),
            Operator::MemoryCopy { .. } => Step::Bulk(Bulk::MemoryCopy),
            Operator::MemoryInit { data_index, .. } => Step::Bulk(Bulk::MemoryInit(data_index)),
            Operator::TableCopy { .. } => Step::Bulk(Bulk::TableCopy),
            Operator::TableInit { elem_index, .. } => Step::Bulk(Bulk::TableInit(elem_index)),
            Operator::DataDrop { data_index } => Step::DataDrop(data_index),
            Operator::ElemDrop { elem_index } => Step::ElemDrop(elem_index),
            _ => numeric::step(operator).expect("validation lets no other instruction through"),
        }
    }

    fn branch(&self, validator: &Validator, depth: u32) -> Branch {
        let frame = validator.get_control_frame(depth as usize).expect("a valid branch has a target");
        let (parameters, results) = match frame.block_type {
            BlockType::Empty => (0, 0),
            BlockType::Type(_) => (0, 1),
            BlockType::FuncType(index) => {
                let signature = self.program.type_at(index);
                (signature.params().len(), signature.results().len())
            }
        };
        Branch {
            label: self.open[self.open.len() - 1 - depth as usize].label,
            height: frame.height as u16,
            carried: if frame.kind == FrameKind::Loop { parameters } else { results } as u16,
        }
    }

    fn open_block(&mut self, else_label: Option<u32>, is_loop: bool) {
        let label = self.new_label();
        let loop_depth = self.open.last().map_or(0, |outer| outer.loop_depth) + usize::from(is_loop);
        self.body.loop_depth_max = self.body.loop_depth_max.max(loop_depth);
        self.open.push(Open { label, else_label, is_loop, loop_depth });
    }

    /// A label that stands here until it is placed elsewhere.
    fn new_label(&mut self) -> u32 {
        self.body.labels.push(self.body.steps.len() as u32);
        self.body.labels.len() as u32 - 1
    }

    fn place(&mut self, label: Option<u32>) {
        if let Some(label) = label {
            self.body.labels[label as usize] = self.body.steps.len() as u32;
        }
    }
}
