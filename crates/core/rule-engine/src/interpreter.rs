//! Runs a rule one instruction at a time, with the limits applied just as the contract words them.
//!
//! Every call builds its own memory, table and globals, and keeps its frames on the heap.

use std::ops::Range;

use keelhaul_rules::{
    Arguments, Failure, Host, Returned,
    limits::{FRAMES_MAX, HOST_CALLS_MAX, PAGE_COST},
};

use crate::{
    program::{PAGE_BYTES, Program, Segment},
    step::{Body, Branch, Bulk, Step},
};

/// A function that has been called and has not returned.
#[derive(Clone, Copy)]
struct Frame<'a> {
    body: &'a Body,
    next_step: usize,
    /// Where on the stack its locals begin. Its operands follow them.
    base: usize,
}

struct Machine<'a> {
    program: &'a Program,
    host: &'a mut dyn Host,
    stack: Vec<u64>,
    frames: Vec<Frame<'a>>,
    globals: Vec<u64>,
    memory: Space<'a, u8>,
    table: Space<'a, Option<u32>>,
    cost: u64,
    cost_max: u64,
    host_calls: usize,
}

pub(crate) fn call(
    program: &Program,
    arguments: &Arguments,
    host: &mut dyn Host,
) -> Result<Returned, Failure> {
    // The start is paid for first, so that a call which cannot afford its memory does not make us build it.
    let (cost, cost_max) = (program.start_cost(), arguments.cost_max.into());
    if cost > cost_max {
        return Err(Failure::Cost);
    }
    let mut machine = Machine {
        program,
        host,
        stack: arguments.in_order().map(i64::cast_unsigned).to_vec(),
        frames: Vec::new(),
        globals: program.globals.iter().map(|&(_, value)| value).collect(),
        memory: Space::new(program.memory_bytes(), &program.data)?,
        table: Space::new(program.table_elements, &program.elements)?,
        cost,
        cost_max,
        host_calls: 0,
    };
    machine.enter(program.check)?;
    while let Some(frame) = machine.frames.pop() {
        machine.resume(frame)?;
    }
    Ok(Returned { result: machine.pop() as i64, cost: machine.cost })
}

impl<'a> Machine<'a> {
    /// Runs a function until it returns or calls.
    fn resume(&mut self, mut frame: Frame<'a>) -> Result<(), Failure> {
        let Body { steps, labels, results, .. } = frame.body;
        loop {
            let step = &steps[frame.next_step];
            frame.next_step += 1;
            self.charge(u64::from(!matches!(step, Step::Else { .. } | Step::End)))?;
            match *step {
                Step::End => {
                    self.unwind(frame.base, *results);
                    return Ok(());
                }
                Step::Else { end_label } => frame.next_step = labels[end_label as usize] as usize,
                Step::If { else_label } => {
                    if self.pop() == 0 {
                        frame.next_step = labels[else_label as usize] as usize;
                    }
                }
                Step::Br(branch) => self.take(branch, &mut frame),
                Step::BrIf(branch) => {
                    if self.pop() != 0 {
                        self.take(branch, &mut frame);
                    }
                }
                Step::BrTable(ref branches) => {
                    let chosen = (self.pop() as usize).min(branches.len() - 1);
                    self.take(branches[chosen], &mut frame);
                }
                Step::Call(function) => {
                    self.frames.push(frame);
                    return self.enter(function);
                }
                Step::CallIndirect { canonical_type } => {
                    self.frames.push(frame);
                    return self.enter_through_table(canonical_type);
                }
                _ => self.compute(step, frame.base)?,
            }
        }
    }

    /// Does a step after which the next one follows.
    fn compute(&mut self, step: &Step, base: usize) -> Result<(), Failure> {
        match *step {
            Step::Unreachable => return Err(Failure::Trap("`unreachable` was reached")),
            Step::Drop => drop(self.pop()),
            Step::Select => {
                let [first, second, condition] = self.pop_three();
                self.stack.push(if condition != 0 { first } else { second });
            }
            Step::LocalGet(local) => self.stack.push(self.stack[base + local as usize]),
            Step::LocalSet(local) => self.stack[base + local as usize] = self.pop(),
            Step::LocalTee(local) => self.stack[base + local as usize] = *self.top(),
            Step::GlobalGet(global) => self.stack.push(self.globals[global as usize]),
            Step::GlobalSet(global) => self.globals[global as usize] = self.pop(),
            Step::Const(value) => self.stack.push(value),
            Step::Unary(compute) => *self.top() = compute(*self.top()),
            Step::Binary(compute) => {
                let second = self.pop();
                *self.top() = compute(*self.top(), second);
            }
            Step::Division(divide) => {
                let divisor = self.pop();
                let quotient = divide(*self.top(), divisor);
                *self.top() = quotient.ok_or(Failure::Trap("a division was by 0, or overflowed"))?;
            }
            _ => self.access(step)?,
        }
        Ok(())
    }

    /// Does a step that concerns the memory or the table.
    fn access(&mut self, step: &Step) -> Result<(), Failure> {
        let pages = (self.memory.cells.len() / PAGE_BYTES) as u64;
        match *step {
            Step::Load { offset, bytes, extend } => {
                let (address, mut value) = (self.pop() + offset, [0; 8]);
                value[..bytes.into()].copy_from_slice(self.memory.at(address, bytes.into())?);
                self.stack.push(extend(u64::from_le_bytes(value)));
            }
            Step::Store { offset, bytes } => {
                let (value, address) = (self.pop().to_le_bytes(), self.pop() + offset);
                self.memory.at(address, bytes.into())?.copy_from_slice(&value[..bytes.into()]);
            }
            Step::MemorySize => self.stack.push(pages),
            Step::MemoryGrow => {
                let asked = self.pop();
                self.charge(asked * PAGE_COST)?;
                let wanted = pages + asked;
                let allowed = self.program.memory.is_some_and(|memory| wanted <= memory.max);
                if allowed {
                    self.memory.cells.resize(wanted as usize * PAGE_BYTES, 0);
                }
                self.stack.push(if allowed { pages } else { u32::MAX.into() });
            }
            Step::Bulk(bulk) => self.bulk(bulk)?,
            Step::DataDrop(segment) => self.memory.segments[segment as usize] = &[],
            Step::ElemDrop(segment) => self.table.segments[segment as usize] = &[],
            _ => unreachable!("the callers do all other steps"),
        }
        Ok(())
    }

    fn bulk(&mut self, bulk: Bulk) -> Result<(), Failure> {
        let [to, source, length] = self.pop_three();
        self.charge(length)?;
        match bulk {
            Bulk::MemoryFill => self.memory.at(to, length).map(|cells| cells.fill(source as u8)),
            Bulk::MemoryCopy => self.memory.copy(to, source, length),
            Bulk::MemoryInit(segment) => self.memory.init(segment, to, source, length),
            Bulk::TableCopy => self.table.copy(to, source, length),
            Bulk::TableInit(segment) => self.table.init(segment, to, source, length),
        }
    }

    fn enter(&mut self, function: u32) -> Result<(), Failure> {
        let Some(own) = (function as usize).checked_sub(self.program.imports.len()) else {
            return self.ask(function);
        };
        if self.frames.len() == FRAMES_MAX {
            return Err(Failure::Frames);
        }
        let body = &self.program.bodies[own];
        self.charge(body.locals as u64)?;
        let base = self.stack.len() - body.parameters;
        self.stack.resize(base + body.locals, 0);
        self.frames.push(Frame { body, next_step: 0, base });
        Ok(())
    }

    fn enter_through_table(&mut self, canonical_type: u32) -> Result<(), Failure> {
        let element = self.pop();
        let function = self.table.at(element, 1)?[0].ok_or(Failure::Trap("an empty element was called"))?;
        let its_type = self.program.function_types[function as usize];
        if self.program.canonical_types[its_type as usize] != canonical_type {
            return Err(Failure::Trap("a function of another type was called through the table"));
        }
        self.enter(function)
    }

    fn ask(&mut self, import: u32) -> Result<(), Failure> {
        if self.host_calls == HOST_CALLS_MAX {
            return Err(Failure::HostCalls);
        }
        self.host_calls += 1;
        let import = self.program.imports[import as usize];
        let mut operands = [0; 3];
        for operand in operands[..import.operands].iter_mut().rev() {
            *operand = self.pop() as i64;
        }
        let answer = self.host.answer((import.host_call)(&operands)).ok_or(Failure::Abandoned)?;
        self.stack.push(answer as u64);
        Ok(())
    }

    fn charge(&mut self, cost: u64) -> Result<(), Failure> {
        self.cost += cost;
        if self.cost > self.cost_max { Err(Failure::Cost) } else { Ok(()) }
    }

    fn take(&mut self, branch: Branch, frame: &mut Frame<'_>) {
        self.unwind(frame.base + frame.body.locals + usize::from(branch.height), branch.carried.into());
        frame.next_step = frame.body.labels[branch.label as usize] as usize;
    }

    /// Removes what lies between the lowest `height` values and the top `carried`.
    fn unwind(&mut self, height: usize, carried: usize) {
        self.stack.drain(height..self.stack.len() - carried);
    }

    fn top(&mut self) -> &mut u64 {
        self.stack.last_mut().expect("valid code has its operands")
    }

    fn pop(&mut self) -> u64 {
        self.stack.pop().expect("valid code has its operands")
    }

    fn pop_three(&mut self) -> [u64; 3] {
        let (third, second) = (self.pop(), self.pop());
        [self.pop(), second, third]
    }
}

/// The memory or the table, and the segments that it can be filled from. A dropped segment is empty.
struct Space<'a, T> {
    cells: Vec<T>,
    segments: Vec<&'a [T]>,
}

impl<'a, T: Copy + Default> Space<'a, T> {
    fn new(size: usize, segments: &'a [Segment<T>]) -> Result<Self, Failure> {
        let mut space = Self { cells: vec![T::default(); size], segments: Vec::new() };
        for Segment { items, offset } in segments {
            if let Some(offset) = *offset {
                let outside = Failure::Trap("a segment does not fit in the memory or the table");
                space.at(offset, items.len() as u64).or(Err(outside))?.copy_from_slice(items);
            }
            space.segments.push(if offset.is_some() { &[] } else { items });
        }
        Ok(space)
    }

    fn at(&mut self, start: u64, length: u64) -> Result<&mut [T], Failure> {
        let range = within(self.cells.len(), start, length)?;
        Ok(&mut self.cells[range])
    }

    fn copy(&mut self, to: u64, from: u64, length: u64) -> Result<(), Failure> {
        let size = self.cells.len();
        self.cells.copy_within(within(size, from, length)?, within(size, to, length)?.start);
        Ok(())
    }

    fn init(&mut self, segment: u32, to: u64, from: u64, length: u64) -> Result<(), Failure> {
        let items = self.segments[segment as usize];
        self.at(to, length)?.copy_from_slice(&items[within(items.len(), from, length)?]);
        Ok(())
    }
}

fn within(size: usize, start: u64, length: u64) -> Result<Range<usize>, Failure> {
    if start + length > size as u64 {
        return Err(Failure::Trap("an access was out of bounds"));
    }
    Ok(start as usize..(start + length) as usize)
}
