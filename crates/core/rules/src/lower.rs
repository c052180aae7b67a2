//! Turns a function's structured code into a flat list of steps for the interpreter, while validating it.
//!
//! The free instructions leave no step behind, but for two jumps. Every other instruction is one step,
//! so the list is never longer than the code.

use wasmparser::{BlockType, FrameKind, FuncValidator, FunctionBody, Operator, ValidatorResources};

use crate::{
    limits::{LOCALS_MAX, OPERANDS_MAX},
    numeric,
    program::{InvalidRule, Program},
};

/// A jump that keeps the top `carried` operands, and leaves `height` others beneath them.
#[derive(Clone, Copy)]
pub(crate) struct Branch {
    pub label: u32,
    pub height: u16,
    pub carried: u16,
}

/// One instruction.
pub(crate) enum Step {
    /// The `else` that a `then` arm runs into. It is free.
    Else {
        end_label: u32,
    },
    /// The function's last `end`. It is free.
    End,
    Unreachable,
    If {
        else_label: u32,
    },
    Br(Branch),
    BrIf(Branch),
    /// The last is the default.
    BrTable(Box<[Branch]>),
    Call(u32),
    CallIndirect {
        canonical_type: u32,
    },
    Drop,
    Select,
    LocalGet(u32),
    LocalSet(u32),
    LocalTee(u32),
    GlobalGet(u32),
    GlobalSet(u32),
    Const(u64),
    Unary(fn(u64) -> u64),
    Binary(fn(u64, u64) -> u64),
    Division(fn(u64, u64) -> Option<u64>),
    Load {
        offset: u64,
        bytes: u8,
        extend: fn(u64) -> u64,
    },
    Store {
        offset: u64,
        bytes: u8,
    },
    MemorySize,
    MemoryGrow,
    Bulk(Bulk),
    DataDrop(u32),
    ElemDrop(u32),
}

/// The instructions that cost their length on top.
#[derive(Clone, Copy)]
pub(crate) enum Bulk {
    MemoryFill,
    MemoryCopy,
    MemoryInit(u32),
    TableCopy,
    TableInit(u32),
}

/// One of the module's own functions.
#[derive(Default)]
pub(crate) struct Body {
    pub steps: Vec<Step>,
    /// The step at which each label stands.
    pub labels: Vec<u32>,
    pub parameters: usize,
    /// Parameters included.
    pub locals: usize,
    pub operands_max: usize,
    pub results: usize,
    /// How many loops lie one within another.
    pub loop_depth_max: usize,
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

struct Lowering<'a> {
    program: &'a Program,
    validator: FuncValidator<ValidatorResources>,
    open: Vec<Open>,
    body: Body,
}

pub(crate) fn body(
    program: &Program,
    mut validator: FuncValidator<ValidatorResources>,
    code: &FunctionBody<'_>,
) -> Result<Body, InvalidRule> {
    let function = validator.index();
    validator.read_locals(&mut code.get_binary_reader())?;
    if validator.len_locals() > LOCALS_MAX {
        return Err(InvalidRule::Locals(function));
    }
    let signature = program.signature(function);
    let body = Body {
        parameters: signature.params().len(),
        locals: validator.len_locals() as usize,
        results: signature.results().len(),
        ..Body::default()
    };
    let mut lowering = Lowering { program, validator, open: Vec::new(), body };
    lowering.open_block(None, false);

    let mut operators = code.get_operators_reader()?;
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        lowering.validator.op(offset, &operator)?;
        let operands = lowering.validator.operand_stack_height();
        if operands > OPERANDS_MAX {
            return Err(InvalidRule::Operands(function));
        }
        lowering.body.operands_max = lowering.body.operands_max.max(operands as usize);
        lowering.add(&operator)?;
    }
    operators.finish()?;
    lowering.body.steps.push(Step::End);
    Ok(lowering.body)
}

impl Lowering<'_> {
    /// Lowers an instruction that the validator has just accepted.
    fn add(&mut self, operator: &Operator<'_>) -> Result<(), InvalidRule> {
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
                let step = self.step(operator)?;
                self.body.steps.push(step);
            }
        }
        Ok(())
    }

    fn step(&self, operator: &Operator<'_>) -> Result<Step, InvalidRule> {
        Ok(match *operator {
            Operator::Unreachable => Step::Unreachable,
            Operator::Br { relative_depth } => Step::Br(self.branch(relative_depth)),
            Operator::BrIf { relative_depth } => Step::BrIf(self.branch(relative_depth)),
            Operator::BrTable { ref targets } => {
                let depths = targets.targets().flatten().chain([targets.default()]);
                Step::BrTable(depths.map(|depth| self.branch(depth)).collect())
            }
            Operator::Return => Step::Br(self.branch(self.open.len() as u32 - 1)),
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
            // In unreachable code, `wasmparser` lets through conversions from floating point.
            _ => numeric::step(operator).ok_or_else(|| InvalidRule::Instruction {
                function: self.validator.index(),
                instruction: format!("{operator:?}"),
            })?,
        })
    }

    fn branch(&self, depth: u32) -> Branch {
        let frame = self.validator.get_control_frame(depth as usize).expect("a valid branch has a target");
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
