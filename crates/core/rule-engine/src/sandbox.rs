//! Where one thread runs native code.
//!
//! Making an instance takes far longer than a small rule does, so an instance serves call after call. But it has no
//! memory of its own: all rules that need one of the same size take turns in one, which so stays in the processor's cache
//! however many rules there are. Before a call that memory is cleared and given the rule's data, and the metered entry resets
//! the globals. What cannot be put back (a grown memory, a changed table, a dropped segment) costs a new sandbox.

use std::ops::Range;

use keelhaul_rules::{Arguments, Failure, Host, ModuleHash, Returned, Run, validation::ENTRY};
use rustc_hash::FxHashMap;
use wasmtime::{Memory, MemoryType, Store, StoreLimitsBuilder, Trap, TypedFunc, UpdateDeadline};

use crate::{
    cache::Rule,
    meter,
    native::{self, CallState, Code, HOST, TICKER},
    program::{PAGE_BYTES, Pages, Program},
    step::{Bulk, Kind, Step},
    watchdog::TimeBudget,
};

/// Room for native frames, and above them for Wasmtime and the host. A thread with less left runs the call on another stack.
const STACK_BYTES: usize = native::WASM_STACK_BYTES + (256 << 10);
/// An instance with a larger table takes too much memory to be kept, and its calls pay enough for a new one.
const KEPT_ELEMENTS_MAX: usize = 1024;
/// Clearing more than this takes longer than making a new memory.
const CLEARED_BYTES_MAX: usize = 8 * PAGE_BYTES;

/// Native code could not finish the call, or cannot say why it failed. The interpreter must make it again.
pub(crate) struct Unfinished {
    /// What the host has answered so far.
    pub answers: Vec<i64>,
    /// Whether it failed by its own doing.
    pub has_trapped: bool,
}

/// The most that a module's instructions can change, besides globals.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Changes {
    Nothing,
    Memory,
    MemorySize,
    /// The table, a segment, or a large memory.
    TooMuch,
}

impl Changes {
    fn of(step: &Step) -> Self {
        match step {
            Step::DataDrop(_) | Step::ElemDrop(_) => Self::TooMuch,
            Step::Bulk(Bulk::TableCopy | Bulk::TableInit(_)) => Self::TooMuch,
            Step::MemoryGrow => Self::MemorySize,
            Step::Bulk(_) => Self::Memory,
            _ if step.kind() == Some(Kind::Store) => Self::Memory,
            _ => Self::Nothing,
        }
    }
}

/// Rules with the same needs share a sandbox.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Needs {
    pub is_watched: bool,
    pages: Option<Pages>,
    changes: Changes,
}

impl Needs {
    pub fn of(program: &Program, is_watched: bool) -> Self {
        let changes = program.steps.iter().map(Changes::of).max().unwrap_or(Changes::Nothing);
        let is_large = program.table_elements > KEPT_ELEMENTS_MAX
            || changes > Changes::Nothing && program.memory_bytes() > CLEARED_BYTES_MAX;
        Self { is_watched, pages: program.memory, changes: if is_large { Changes::TooMuch } else { changes } }
    }
}

#[derive(Default)]
pub(crate) struct Sandboxes(FxHashMap<Needs, Box<Sandbox>>);

impl Sandboxes {
    pub fn call(
        &mut self,
        rule: &Rule,
        code: &Code,
        time_budget: &mut TimeBudget,
        arguments: &Arguments,
        host: &mut dyn Host,
    ) -> Result<Run, Unfinished> {
        if rule.program.start_cost() > arguments.cost_max.into() {
            return Ok(Run::failed(Failure::Cost, arguments));
        }
        let mut stopwatch =
            time_budget.begin_call(arguments.cost_max, code.needs.is_watched.then(|| &*TICKER));
        let run = stacker::maybe_grow(STACK_BYTES, 2 * STACK_BYTES, || {
            let sandbox = self.0.remove(&code.needs).map_or_else(|| Sandbox::new(code.needs), Ok);
            // The interpreter can tell a segment that does not fit from a machine short of memory.
            let mut sandbox = sandbox
                .and_then(|mut sandbox| sandbox.load(rule, code).map(|()| sandbox))
                .or(Err(Unfinished { answers: Vec::new(), has_trapped: false }))?;
            sandbox.store.data_mut().stopwatch = stopwatch;
            let run = sandbox.call(rule, arguments, host);
            stopwatch = sandbox.store.data().stopwatch;
            let pages = sandbox.memory.map(|memory| (memory.data_size(&sandbox.store) / PAGE_BYTES) as u64);
            if code.needs.changes < Changes::TooMuch && pages == code.needs.pages.map(|it| it.initial) {
                self.0.insert(code.needs, sandbox);
            }
            run
        });
        let cost = match &run {
            // These have no cost to show for their time, and whoever can cause them could have the rule taken for too slow.
            Ok(Run::ABANDONED) | Err(Unfinished { has_trapped: true, .. }) => arguments.cost_max,
            Ok(run) => run.cost as u32,
            // The interpreter will take its own time over the call, so it earns native code nothing.
            Err(_) => 0,
        };
        time_budget.end_call(stopwatch, cost);
        run
    }
}

type Check = TypedFunc<(i64, i64, i64, i64, i64, i64, i64, i64), (i64, i64)>;

struct Sandbox {
    store: Store<CallState>,
    memory: Option<Memory>,
    /// Outside this, the memory holds only zeros.
    used: Range<usize>,
    /// The entry of each instance.
    checks: FxHashMap<ModuleHash, Check>,
}

impl Sandbox {
    fn new(needs: Needs) -> wasmtime::Result<Box<Self>> {
        // A machine short of memory must not make `memory.grow` give -1. So the interpreter decides every refusal.
        let limits =
            StoreLimitsBuilder::new().trap_on_grow_failure(true).instances(usize::MAX).tables(usize::MAX);
        let state = CallState { limits: limits.build(), ..CallState::default() };
        let mut store = Store::new(native::linker(needs.is_watched).engine(), state);
        store.limiter(|state| &mut state.limits);
        store.epoch_deadline_callback(|mut store| {
            if store.data_mut().stopwatch.has_time() {
                Ok(UpdateDeadline::Continue(1))
            } else {
                Err(wasmtime::Error::msg("the call has overrun its time"))
            }
        });
        let ty = needs.pages.map(|pages| MemoryType::new(pages.initial as u32, Some(pages.max as u32)));
        let memory = ty.map(|ty| Memory::new(&mut store, ty)).transpose()?;
        Ok(Box::new(Self { store, memory, used: 0..0, checks: FxHashMap::default() }))
    }

    /// Gives a rule an instance and its initial memory. After a failure the sandbox must not be used again.
    fn load(&mut self, rule: &Rule, code: &Code) -> wasmtime::Result<()> {
        if let std::collections::hash_map::Entry::Vacant(entry) = self.checks.entry(rule.module.hash()) {
            // Instantiating runs code too, but only as much as the module's size, so the watchdog need not interrupt it.
            self.store.set_epoch_deadline(u32::MAX.into());
            let instance = code.instantiate(&rule.program, self.memory, &mut self.store)?;
            entry.insert(instance.get_typed_func(&mut self.store, ENTRY)?);
        }
        let Some(memory) = self.memory else { return Ok(()) };
        let contents = memory.data_mut(&mut self.store);
        contents[self.used.clone()].fill(0);
        let mut used = (code.needs.changes > Changes::Nothing).then_some(0..contents.len());
        for segment in &rule.program.data {
            let Some(start) = segment.offset.map(|offset| offset as usize) else { continue };
            let end = start + segment.items.len();
            contents[start..end].copy_from_slice(&segment.items);
            used = Some(used.map_or(start..end, |used| used.start.min(start)..used.end.max(end)));
        }
        self.used = used.unwrap_or_default();
        Ok(())
    }

    fn call(&mut self, rule: &Rule, arguments: &Arguments, host: &mut dyn Host) -> Result<Run, Unfinished> {
        self.store.data_mut().answers.clear();
        self.store.data_mut().abandoned = false;
        self.store.set_epoch_deadline(1);
        let Arguments { op, from, to, asset, quantity, price, param, cost_max } = *arguments;
        let (check, start_cost) = (&self.checks[&rule.module.hash()], rule.program.start_cost());
        let fuel = i64::from(cost_max) - start_cost.cast_signed();
        match HOST
            .set(host, || check.call(&mut self.store, (op, from, to, asset, quantity, price, param, fuel)))
        {
            // The fuel is not looked at on the way out, so a call can return after it has run out.
            Ok((_, spent)) if spent > fuel => Ok(Run::failed(Failure::Cost, arguments)),
            Ok((result, spent)) => {
                Ok(Run::of(Ok(Returned { result, cost: start_cost + spent.cast_unsigned() }), arguments))
            }
            Err(_) if self.store.data().abandoned => Ok(Run::ABANDONED),
            Err(error) => match error.downcast_ref::<Trap>() {
                Some(&meter::OUT_OF_FUEL) => Ok(Run::failed(Failure::Cost, arguments)),
                trap => Err(Unfinished {
                    answers: self.store.data().answers.clone(),
                    // Time, memory and native stack are no limits of the contract.
                    has_trapped: !matches!(trap, None | Some(Trap::StackOverflow)),
                }),
            },
        }
    }
}
