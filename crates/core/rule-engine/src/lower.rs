//! Turns a valid module's structured code into a flat list of steps for the interpreter.
//!
//! A node does this on a rule's first call. A call is charged only one unit of cost for each byte of the module, so
//! this must be quick whatever the bytes are: it does not validate again, which can take 250 ns a byte, and it
//! allocates nothing for each function or branch.
//!
//! Unreachable code becomes no step. Nor do the instructions that cost nothing (`nop`, `block`, `loop` and `end`),
//! with two exceptions that are not charged: `else` jumps past its branch, and a function's last `end` returns.

use wasmparser::{BlockType, FunctionBody, Operator, Parser, Payload, Result};

use crate::{
    program::{Body, OuterLoop, Program, Signature},
    step::{Branch, Bulk, Kind, Step, from_i32},
};

/// Prepares a module for running.
///
/// # Panics
/// If it has not passed validation.
pub(crate) fn module(wasm: &[u8]) -> Program {
    let mut lowering = Lowering {
        program: Program { module_bytes: wasm.len(), ..Program::default() },
        ..Lowering::default()
    };
    let lowered = Parser::new(0).parse_all(wasm).try_for_each(|payload| match payload? {
        Payload::CodeSectionEntry(code) => lowering.function(&code),
        section => lowering.program.add_section(section),
    });
    lowered.expect("a rule is validated before it is installed");
    lowering.program
}

/// A block that has not ended yet.
struct Open {
    /// A branch to it. Its height is that of the frame beneath the block's parameters.
    branch: Branch,
    signature: Signature,
    /// For an `if`, where to jump when the condition is false. It is placed at the `else`, or failing that the `end`.
    else_label: Option<u32>,
    is_loop: bool,
    /// How many loops enclose its body, counting itself if it is one.
    loop_depth: usize,
}

#[derive(Default)]
struct Lowering {
    program: Program,
    /// The function under way.
    body: Body,
    open: Vec<Open>,
    /// How many values its frame holds at this point, locals included.
    height: usize,
    /// In unreachable code: how many blocks have begun within it and not ended.
    skipped_depth: Option<usize>,
}

impl Lowering {
    fn function(&mut self, code: &FunctionBody<'_>) -> Result<()> {
        let signature =
            self.program.signature((self.program.imports.len() + self.program.bodies.len()) as u32);
        let declared: u32 = code.get_locals_reader()?.into_iter().flatten().map(|(count, _)| count).sum();
        let (parameters, first_label) = (signature.parameters(), self.program.labels.len());
        let (locals, start) = (parameters + declared as usize, self.program.steps.len());
        let first_loop = self.program.outer_loops.len();
        self.body = Body { steps: start..start, parameters, locals, ..Body::default() };
        self.height = locals;
        self.open_block(Signature::new(0, signature.results()), None, false);

        let mut operators = code.get_operators_reader()?;
        while !operators.eof() {
            let (operator, offset) = operators.read_with_offset()?;
            if !self.skips(&operator) {
                self.body.looped_instructions +=
                    usize::from(self.open.last().is_some_and(|it| it.loop_depth > 0));
                self.add(&operator, offset);
                self.body.height_max = self.body.height_max.max(self.height);
            }
        }
        assert!(self.open.is_empty(), "a valid function ends all its blocks");
        self.program.steps.push(Step::End { results: signature.results() as u32 });
        self.body.steps.end = self.program.steps.len();
        self.body.outer_loops = first_loop..self.program.outer_loops.len();
        self.body.labels = self.program.labels.len() - first_label;
        self.program.bodies.push(std::mem::take(&mut self.body));
        Ok(())
    }

    /// Whether an instruction is unreachable. Such code runs up to the `else` or `end` of the block that it is in.
    fn skips(&mut self, operator: &Operator<'_>) -> bool {
        let Some(depth) = self.skipped_depth else { return false };
        self.skipped_depth = match operator {
            Operator::Block { .. } | Operator::Loop { .. } | Operator::If { .. } => Some(depth + 1),
            Operator::Else | Operator::End if depth == 0 => None,
            Operator::End => Some(depth - 1),
            _ => Some(depth),
        };
        self.skipped_depth.is_some()
    }

    fn add(&mut self, operator: &Operator<'_>, offset: usize) {
        match *operator {
            Operator::Nop => {}
            Operator::Block { blockty } => self.open_block(self.block_signature(blockty), None, false),
            Operator::Loop { blockty } => {
                let (signature, start) = (self.block_signature(blockty), self.program.steps.len());
                self.open_block(signature, None, true);
                if let Some(&Open { loop_depth: 1, branch: Branch { depth, .. }, .. }) = self.open.last() {
                    let has_operands = signature.parameters() + signature.results() > 0;
                    self.program.outer_loops.push(OuterLoop {
                        offset,
                        steps: start..start,
                        depth,
                        has_operands,
                    });
                }
            }
            Operator::If { blockty } => {
                let else_label = self.new_label();
                self.program.steps.push(Step::If { else_label });
                self.height -= 1;
                self.open_block(self.block_signature(blockty), Some(else_label), false);
            }
            Operator::Else => {
                let open = self.open.last_mut().expect("a valid `else` is inside its `if`");
                let else_label = open.else_label.take();
                self.height = usize::from(open.branch.height) + open.signature.parameters();
                self.program.steps.push(Step::Else { end_label: open.branch.label });
                self.place(else_label);
            }
            Operator::End => {
                let open = self.open.pop().expect("a valid `end` has its block");
                self.height = usize::from(open.branch.height) + open.signature.results();
                self.place(open.else_label);
                self.place((!open.is_loop).then_some(open.branch.label));
                if open.is_loop && open.loop_depth == 1 {
                    let outer = self.program.outer_loops.last_mut().expect("it was added when it began");
                    outer.steps.end = self.program.steps.len();
                }
            }
            _ => {
                let step = self.step(operator);
                let (pops, pushes) = self.stack_effect(step);
                self.height = self.height + pushes - pops;
                self.program.steps.push(step);
                if matches!(step, Step::Unreachable | Step::Br(_) | Step::BrTable { .. }) {
                    self.skipped_depth = Some(0);
                }
            }
        }
    }

    fn step(&mut self, operator: &Operator<'_>) -> Step {
        match *operator {
            Operator::Unreachable => Step::Unreachable,
            Operator::Br { relative_depth } => Step::Br(self.branch(relative_depth)),
            Operator::BrIf { relative_depth } => Step::BrIf(self.branch(relative_depth)),
            Operator::BrTable { ref targets } => {
                let first = self.program.table_branches.len() as u32;
                for depth in targets.targets().flatten().chain([targets.default()]) {
                    let branch = self.branch(depth);
                    self.program.table_branches.push(branch);
                }
                Step::BrTable { first, count: targets.len() }
            }
            Operator::Return => Step::Br(self.open[0].branch),
            Operator::Call { function_index } => Step::Call(function_index),
            Operator::CallIndirect { type_index, .. } => Step::CallIndirect { ty: type_index },
            Operator::Drop => Step::Drop,
            Operator::Select => Step::Select,
            Operator::LocalGet { local_index } => Step::LocalGet(local_index),
            Operator::LocalSet { local_index } => Step::LocalSet(local_index),
            Operator::LocalTee { local_index } => Step::LocalTee(local_index),
            Operator::GlobalGet { global_index } => Step::GlobalGet(global_index),
            Operator::GlobalSet { global_index } => Step::GlobalSet(global_index),
            Operator::I32Const { value } => Step::Const(from_i32(value)),
            Operator::I64Const { value } => Step::Const(value as u64),
            Operator::MemorySize { .. } => Step::MemorySize,
            Operator::MemoryGrow { .. } => Step::MemoryGrow,
            Operator::MemoryFill { .. } => Step::Bulk(Bulk::MemoryFill),
            Operator::MemoryCopy { .. } => Step::Bulk(Bulk::MemoryCopy),
            Operator::MemoryInit { data_index, .. } => Step::Bulk(Bulk::MemoryInit(data_index)),
            Operator::TableCopy { .. } => Step::Bulk(Bulk::TableCopy),
            Operator::TableInit { elem_index, .. } => Step::Bulk(Bulk::TableInit(elem_index)),
            Operator::DataDrop { data_index } => Step::DataDrop(data_index),
            Operator::ElemDrop { elem_index } => Step::ElemDrop(elem_index),
            _ => Step::computing(operator).expect("validation lets no other instruction through"),
        }
    }

    /// How many operands a step takes and leaves, if the next step follows it.
    fn stack_effect(&self, step: Step) -> (usize, usize) {
        match (step, step.kind()) {
            (Step::Call(function), _) => {
                let signature = self.program.signature(function);
                (signature.parameters(), signature.results())
            }
            (Step::CallIndirect { ty }, _) => {
                let signature = self.program.types[ty as usize];
                (signature.parameters() + 1, signature.results())
            }
            (Step::LocalGet(_) | Step::GlobalGet(_) | Step::Const(_) | Step::MemorySize, _) => (0, 1),
            (Step::BrIf(_) | Step::Drop | Step::LocalSet(_) | Step::GlobalSet(_), _) => (1, 0),
            (Step::LocalTee(_) | Step::MemoryGrow, _) | (_, Some(Kind::Unary | Kind::Load)) => (1, 1),
            (_, Some(Kind::Binary | Kind::Division)) => (2, 1),
            (_, Some(Kind::Store)) => (2, 0),
            (Step::Select, _) => (3, 1),
            (Step::Bulk(_), _) => (3, 0),
            _ => (0, 0),
        }
    }

    fn branch(&self, depth: u32) -> Branch {
        self.open[self.open.len() - 1 - depth as usize].branch
    }

    fn block_signature(&self, ty: BlockType) -> Signature {
        match ty {
            BlockType::Empty => Signature::new(0, 0),
            BlockType::Type(_) => Signature::new(0, 1),
            BlockType::FuncType(index) => self.program.types[index as usize],
        }
    }

    fn open_block(&mut self, signature: Signature, else_label: Option<u32>, is_loop: bool) {
        let branch = Branch {
            label: self.new_label(),
            height: (self.height - signature.parameters()) as u16,
            carried: if is_loop { signature.parameters() } else { signature.results() } as u16,
            depth: self.open.len() as u16,
        };
        let loop_depth = self.open.last().map_or(0, |outer| outer.loop_depth) + usize::from(is_loop);
        self.body.loop_depth_max = self.body.loop_depth_max.max(loop_depth);
        self.open.push(Open { branch, signature, else_label, is_loop, loop_depth });
    }

    /// A label that stands here until it is placed elsewhere.
    fn new_label(&mut self) -> u32 {
        self.program.labels.push(self.program.steps.len() as u32);
        self.program.labels.len() as u32 - 1
    }

    fn place(&mut self, label: Option<u32>) {
        if let Some(label) = label {
            self.program.labels[label as usize] = self.program.steps.len() as u32;
        }
    }
}
