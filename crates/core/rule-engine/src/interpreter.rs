//! Runs a rule one instruction at a time, with the limits applied just as the contract words them.
//!
//! Each step does a bounded amount of work for what it costs, which no optimising compiler promises. So the
//! interpreter is what bounds a rule's time, and native code is used only as long as it is no slower.
//! Every call builds its own memory, table and globals.

use std::cell::Cell;

use keelhaul_rules::{
    Arguments, Failure, Host, Returned, Trap,
    limits::{FRAMES_MAX, HOST_CALLS_MAX, LOCALS_MAX, OPERANDS_MAX, PAGE_COST},
};

use crate::{
    program::{PAGE_BYTES, Program},
    space::Space,
    step::{Branch, Bulk, Compute, Step},
};

/// Room for the locals and operands of as many of the largest frames as a call may have.
type Values = [u64; FRAMES_MAX * (LOCALS_MAX + OPERANDS_MAX) as usize];

thread_local! {
    /// Kept from call to call, as no call pays for a mebibyte. Valid code reads only values that it has written.
    static SPARE_VALUES: Cell<Option<Box<Values>>> = const { Cell::new(None) };
}

/// Sets `spent` to what the call has paid for, however it ends.
pub(crate) fn call(
    program: &Program,
    arguments: &Arguments,
    host: &mut dyn Host,
    spent: &mut u64,
) -> Result<Returned, Failure> {
    // The start is paid for first, so that a call which cannot afford its memory does not make us build it.
    let cost_max = u64::from(arguments.cost_max);
    let mut fuel = cost_max.checked_sub(program.start_cost()).ok_or(Failure::Cost)?;
    *spent = program.start_cost();
    let mut instance = Instance {
        program,
        host,
        host_calls: 0,
        globals: program.globals.iter().map(|&(_, value)| value).collect(),
        memory: Space::new(program.memory_bytes(), &program.data)?,
        table: Space::new(program.table_elements, &program.elements)?,
        callers: [(0, 0); FRAMES_MAX],
    };
    let mut values = SPARE_VALUES.take().unwrap_or_else(|| {
        vec![0; size_of::<Values>() / size_of::<u64>()].try_into().expect("it has that length")
    });
    let ending = run(&mut instance, &mut values, arguments, &mut fuel);
    SPARE_VALUES.set(Some(values));
    *spent = cost_max - fuel;
    ending.map(|result| Returned { result, cost: cost_max - fuel })
}

/// What one call has besides its stack.
struct Instance<'a> {
    program: &'a Program,
    host: &'a mut dyn Host,
    host_calls: usize,
    globals: Vec<u64>,
    memory: Space<'a, u8>,
    table: Space<'a, Option<u32>>,
    /// For each function on the stack, the `next_step` and the `base` to go back to.
    callers: [(usize, usize); FRAMES_MAX],
}

/// What changes at every step. Its methods are all inlined, so that it can live in the processor's registers.
struct Machine<'a> {
    values: &'a mut Values,
    /// How many values there are.
    height: usize,
    /// Where the running function's locals begin. Its operands follow them.
    base: usize,
    next_step: usize,
    frames: usize,
    /// What the call may still spend.
    fuel: u64,
}

/// Gives what `check` returned, and leaves the `fuel` that it did not need.
fn run(
    instance: &mut Instance<'_>,
    values: &mut Values,
    arguments: &Arguments,
    fuel: &mut u64,
) -> Result<i64, Failure> {
    let mut machine = Machine { values, height: 0, base: 0, next_step: 0, frames: 0, fuel: *fuel };
    let ending = run_steps(&mut machine, instance, arguments);
    *fuel = machine.fuel;
    ending.map_err(|failure| {
        // Native code pays for a basic block on entry, and so may run out just before a trap. Both must give one cause.
        let rest = instance.program.steps[machine.next_step..].iter();
        let is_straight = |step: &&Step| {
            !matches!(
                step,
                Step::End { .. } | Step::Else { .. } | Step::Br(_) | Step::BrIf(_) | Step::BrTable { .. }
            )
        };
        let would_run_out = || machine.fuel <= rest.take_while(is_straight).count() as u64;
        if matches!(failure, Failure::Trap(_)) && would_run_out() { Failure::Cost } else { failure }
    })
}

#[inline(always)]
fn run_steps(
    machine: &mut Machine<'_>,
    instance: &mut Instance<'_>,
    arguments: &Arguments,
) -> Result<i64, Failure> {
    let program = instance.program;
    let (steps, labels) = (&program.steps[..], &program.labels[..]);
    for argument in arguments.in_order() {
        machine.push(argument as u64);
    }
    machine.enter(program.check, instance)?;
    loop {
        let step = &steps[machine.next_step];
        machine.next_step += 1;
        machine.charge(u64::from(!matches!(step, Step::Else { .. } | Step::End { .. })))?;
        match *step {
            Step::End { results } => {
                machine.unwind(machine.base, results as usize);
                machine.frames -= 1;
                if machine.frames == 0 {
                    return Ok(machine.pop() as i64);
                }
                (machine.next_step, machine.base) = instance.callers[machine.frames];
            }
            Step::Else { end_label } => machine.next_step = labels[end_label as usize] as usize,
            Step::If { else_label } => {
                if machine.pop() == 0 {
                    machine.next_step = labels[else_label as usize] as usize;
                }
            }
            Step::Br(branch) => machine.take(branch, labels),
            Step::BrIf(branch) => {
                if machine.pop() != 0 {
                    machine.take(branch, labels);
                }
            }
            Step::BrTable { first, count } => {
                let chosen = first + (machine.pop() as u32).min(count);
                machine.take(program.table_branches[chosen as usize], labels);
            }
            Step::Call(function) => machine.enter(function, instance)?,
            Step::CallIndirect { ty } => {
                let function = instance.function_in_table(machine.pop(), ty)?;
                machine.enter(function, instance)?;
            }
            Step::Unreachable => return Err(Failure::Trap(Trap::Unreachable)),
            Step::Drop => _ = machine.pop(),
            Step::Select => {
                let [first, second, condition] = machine.pop_three();
                machine.push(if condition != 0 { first } else { second });
            }
            Step::LocalGet(local) => machine.push(machine.values[machine.base + local as usize]),
            Step::LocalSet(local) => machine.values[machine.base + local as usize] = machine.pop(),
            Step::LocalTee(local) => machine.values[machine.base + local as usize] = *machine.top(),
            Step::GlobalGet(global) => machine.push(instance.globals[global as usize]),
            Step::GlobalSet(global) => instance.globals[global as usize] = machine.pop(),
            Step::Const(value) => machine.push(value),
            Step::MemorySize => machine.push(instance.pages()),
            Step::MemoryGrow => {
                let pages = machine.pop();
                machine.charge(pages * PAGE_COST)?;
                machine.push(instance.grow_memory(pages));
            }
            Step::Bulk(bulk) => {
                let [to, source, length] = machine.pop_three();
                machine.charge(length)?;
                instance.bulk(bulk, to, source, length)?;
            }
            Step::DataDrop(segment) => instance.memory.segments[segment as usize] = &[],
            Step::ElemDrop(segment) => instance.table.segments[segment as usize] = &[],
            _ => {
                step.compute((&mut *machine, &mut instance.memory)).expect("all other steps only compute")?
            }
        }
    }
}

impl Machine<'_> {
    #[inline(always)]
    fn enter(&mut self, function: u32, instance: &mut Instance<'_>) -> Result<(), Failure> {
        let program = instance.program;
        let Some(own) = (function as usize).checked_sub(program.imports.len()) else {
            let first = self.height - program.imports[function as usize].operands;
            let answer = instance.call_host(function, &self.values[first..self.height])?;
            self.height = first;
            self.push(answer);
            return Ok(());
        };
        *instance.callers.get_mut(self.frames).ok_or(Failure::Frames)? = (self.next_step, self.base);
        self.frames += 1;
        let body = &program.bodies[own];
        self.charge(body.locals as u64)?;
        self.base = self.height - body.parameters;
        self.next_step = body.steps.start;
        if body.locals > body.parameters {
            self.values[self.height..self.base + body.locals].fill(0);
            self.height = self.base + body.locals;
        }
        Ok(())
    }

    #[inline(always)]
    fn charge(&mut self, cost: u64) -> Result<(), Failure> {
        self.fuel = self.fuel.checked_sub(cost).ok_or(Failure::Cost)?;
        Ok(())
    }

    #[inline(always)]
    fn take(&mut self, branch: Branch, labels: &[u32]) {
        self.unwind(self.base + usize::from(branch.height), branch.carried.into());
        self.next_step = labels[branch.label as usize] as usize;
    }

    /// Removes what lies between the lowest `height` values and the top `carried`.
    #[inline(always)]
    fn unwind(&mut self, height: usize, carried: usize) {
        // Nearly all branches carry one value or none, for which a call to `memmove` would be most of the work.
        match carried {
            0 => {}
            1 => self.values[height] = *self.top(),
            _ => self.values.copy_within(self.height - carried..self.height, height),
        }
        self.height = height + carried;
    }

    #[inline(always)]
    fn push(&mut self, value: u64) {
        self.values[self.height] = value;
        self.height += 1;
    }

    #[inline(always)]
    fn top(&mut self) -> &mut u64 {
        &mut self.values[self.height.wrapping_sub(1)]
    }

    #[inline(always)]
    fn pop(&mut self) -> u64 {
        self.height = self.height.wrapping_sub(1);
        self.values[self.height]
    }

    #[inline(always)]
    fn pop_three(&mut self) -> [u64; 3] {
        let (third, second) = (self.pop(), self.pop());
        [self.pop(), second, third]
    }
}

impl Compute for (&mut Machine<'_>, &mut Space<'_, u8>) {
    #[inline(always)]
    fn unary(self, compute: impl FnOnce(u64) -> u64) -> Result<(), Failure> {
        let (machine, _) = self;
        *machine.top() = compute(*machine.top());
        Ok(())
    }

    #[inline(always)]
    fn binary(self, compute: impl FnOnce(u64, u64) -> u64) -> Result<(), Failure> {
        self.division(|first, second| Some(compute(first, second)))
    }

    #[inline(always)]
    fn division(self, divide: impl FnOnce(u64, u64) -> Option<u64>) -> Result<(), Failure> {
        let (machine, _) = self;
        let second = machine.pop();
        let result = divide(*machine.top(), second);
        *machine.top() = result.ok_or(Failure::Trap(Trap::Division))?;
        Ok(())
    }

    #[inline(always)]
    fn load<const BYTES: usize>(self, offset: u32, extend: impl FnOnce(u64) -> u64) -> Result<(), Failure> {
        let (machine, memory) = self;
        let mut value = [0; 8];
        value[..BYTES].copy_from_slice(memory.at(*machine.top() + u64::from(offset), BYTES as u64)?);
        *machine.top() = extend(u64::from_le_bytes(value));
        Ok(())
    }

    #[inline(always)]
    fn store<const BYTES: usize>(self, offset: u32) -> Result<(), Failure> {
        let (machine, memory) = self;
        let (value, address) = (machine.pop().to_le_bytes(), machine.pop() + u64::from(offset));
        memory.at(address, BYTES as u64)?.copy_from_slice(&value[..BYTES]);
        Ok(())
    }
}

impl Instance<'_> {
    fn pages(&self) -> u64 {
        (self.memory.cells.len() / PAGE_BYTES) as u64
    }

    /// Gives what `memory.grow` does: the size before, or -1.
    fn grow_memory(&mut self, more_pages: u64) -> u64 {
        let pages = self.pages();
        if self.program.memory.is_none_or(|memory| pages + more_pages > memory.max) {
            return u32::MAX.into();
        }
        self.memory.cells.resize((pages + more_pages) as usize * PAGE_BYTES, 0);
        pages
    }

    fn bulk(&mut self, bulk: Bulk, to: u64, source: u64, length: u64) -> Result<(), Failure> {
        match bulk {
            Bulk::MemoryFill => self.memory.at(to, length).map(|cells| cells.fill(source as u8)),
            Bulk::MemoryCopy => self.memory.copy(to, source, length),
            Bulk::MemoryInit(segment) => self.memory.init(segment, to, source, length),
            Bulk::TableCopy => self.table.copy(to, source, length),
            Bulk::TableInit(segment) => self.table.init(segment, to, source, length),
        }
    }

    fn function_in_table(&mut self, element: u64, ty: u32) -> Result<u32, Failure> {
        let function = self.table.at(element, 1)?[0].ok_or(Failure::Trap(Trap::EmptyElement))?;
        if self.program.signature(function) != self.program.types[ty as usize] {
            return Err(Failure::Trap(Trap::IndirectCallType));
        }
        Ok(function)
    }

    fn call_host(&mut self, import: u32, operands: &[u64]) -> Result<u64, Failure> {
        if self.host_calls == HOST_CALLS_MAX {
            return Err(Failure::HostCalls);
        }
        self.host_calls += 1;
        let operands: [i64; 3] = std::array::from_fn(|place| operands.get(place).map_or(0, |&it| it as i64));
        let host_call = (self.program.imports[import as usize].host_call)(&operands);
        self.host.answer(host_call).map(i64::cast_unsigned).ok_or(Failure::Abandoned)
    }
}
