//! Where one thread runs native code.
//!
//! Making an instance takes far longer than a small rule does, so an instance serves call after call. But it has no
//! memory of its own: all rules that need one of the same size take turns in one, which so stays in the processor's cache
//! however many rules there are. Before a call what was written there is cleared, the memory is given the rule's data, and the metered entry resets
//! the globals. What cannot be put back (a grown memory, a changed table, a dropped segment) costs a new sandbox.

use std::ops::Range;

use keelhaul_rules::{Arguments, Failure, Host, Returned, Run, validation::ENTRY};
use rustc_hash::FxHashMap;
use wasmtime::{Memory, MemoryType, Store, StoreLimitsBuilder, Trap, TypedFunc, UpdateDeadline};

use crate::{
    cache::Rule,
    cards::{self, SCRATCH_PAGES},
    memo::Credits,
    meter,
    native::{self, CallState, Code, HOST, Memories, TICKER},
    program::{PAGE_BYTES, Pages, Program},
    watchdog::TimeBudget,
};

/// Room for native frames, and above them for Wasmtime and the host. A thread with less left runs the call on another stack.
const STACK_BYTES: usize = native::WASM_STACK_BYTES + (256 << 10);

/// Native code could not finish the call, or cannot say why it failed. The interpreter must make it again.
pub(crate) struct Unfinished {
    /// What the host has answered so far.
    pub answers: Vec<i64>,
    /// Whether it failed by its own doing.
    pub has_trapped: bool,
}

/// Rules with the same needs share a sandbox.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Needs {
    pub is_watched: bool,
    pages: Option<Pages>,
    is_reusable: bool,
}

impl Needs {
    pub fn of(program: &Program, is_watched: bool) -> Self {
        Self { is_watched, pages: program.memory, is_reusable: program.is_reusable() }
    }
}

#[derive(Default)]
pub(crate) struct Sandboxes {
    kept: FxHashMap<Needs, Box<Sandbox>>,
    /// The part of the last call's cost that it did not have to run.
    pub recalled_cost: u64,
}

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
            let sandbox = self.kept.remove(&code.needs).map_or_else(|| Sandbox::new(code.needs), Ok);
            // The interpreter can tell a segment that does not fit from a machine short of memory.
            let mut sandbox = sandbox
                .and_then(|mut sandbox| sandbox.load(rule, code).map(|()| sandbox))
                .or(Err(Unfinished { answers: Vec::new(), has_trapped: false }))?;
            sandbox.store.data_mut().stopwatch = stopwatch;
            let run = sandbox.call(rule, code, arguments, host);
            self.recalled_cost = sandbox.store.data().memoizer.recalled_cost;
            stopwatch = sandbox.store.data().stopwatch;
            let memory = sandbox.store.data().memories.own;
            let pages = memory.map(|memory| (memory.data_size(&sandbox.store) / PAGE_BYTES) as u64);
            if code.needs.is_reusable && pages == code.needs.pages.map(|it| it.initial) {
                self.kept.insert(code.needs, sandbox);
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
    /// Outside this and the dirty cards, the memory holds only zeros.
    used: Range<usize>,
    /// The entry of each instance, by the id of its code.
    checks: FxHashMap<u64, (Check, Credits)>,
    /// Only its room is kept from call to call.
    dirty_cards: Vec<u16>,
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
        let mut new_memory = |pages: Pages| {
            Memory::new(&mut store, MemoryType::new(pages.initial as u32, Some(pages.max as u32)))
        };
        let own = needs.pages.map(&mut new_memory).transpose()?;
        let scratch = needs.is_reusable.then(|| new_memory(SCRATCH_PAGES)).transpose()?;
        store.data_mut().memories = Memories { own, scratch };
        Ok(Box::new(Self { store, used: 0..0, checks: FxHashMap::default(), dirty_cards: Vec::new() }))
    }

    /// Gives a rule an instance and its initial memory. After a failure the sandbox must not be used again.
    fn load(&mut self, rule: &Rule, code: &Code) -> wasmtime::Result<()> {
        if let std::collections::hash_map::Entry::Vacant(entry) = self.checks.entry(code.id) {
            // Instantiating runs code too, but only as much as the module's size, so the watchdog need not interrupt it.
            self.store.set_epoch_deadline(u32::MAX.into());
            let instance = code.instantiate(&rule.program, &mut self.store)?;
            entry.insert((instance.get_typed_func(&mut self.store, ENTRY)?, Credits::default()));
        }
        // A sandbox with no scratch memory is new, and instantiating has written the data.
        let Memories { own: Some(memory), scratch: Some(scratch) } = self.store.data().memories else {
            return Ok(());
        };
        let bytes = memory.data_size(&self.store);
        let marks = scratch.data_mut(&mut self.store);
        cards::list_dirty(marks, bytes, &mut self.dirty_cards);
        self.dirty_cards.iter().for_each(|&card| marks[usize::from(card)] = 0);
        let contents = memory.data_mut(&mut self.store);
        self.dirty_cards.iter().for_each(|&card| contents[cards::span(card, bytes)].fill(0));
        contents[self.used.clone()].fill(0);
        let mut used: Option<Range<usize>> = None;
        for segment in &rule.program.data {
            let Some(start) = segment.offset.map(|offset| offset as usize) else { continue };
            let end = start + segment.items.len();
            contents[start..end].copy_from_slice(&segment.items);
            used = Some(used.map_or(start..end, |used| used.start.min(start)..used.end.max(end)));
        }
        self.used = used.unwrap_or_default();
        Ok(())
    }

    fn call(
        &mut self,
        rule: &Rule,
        code: &Code,
        arguments: &Arguments,
        host: &mut dyn Host,
    ) -> Result<Run, Unfinished> {
        self.store.data_mut().answers.clear();
        self.store.data_mut().abandoned = false;
        self.store.set_epoch_deadline(1);
        let Arguments { op, from, to, asset, quantity, price, param, cost_max } = *arguments;
        let (check, credits) = self.checks.get_mut(&code.id).expect("the rule was loaded");
        let start_cost = rule.program.start_cost();
        let fuel = i64::from(cost_max) - start_cost.cast_signed();
        self.store.data_mut().memoizer.begin_call(code.id, *credits);
        let ending = HOST
            .set(host, || check.call(&mut self.store, (op, from, to, asset, quantity, price, param, fuel)));
        *credits = self.store.data().memoizer.credits;
        match ending {
            // The fuel is not looked at on the way out, so a call can return after it has run out.
            Ok((_, spent)) if spent > fuel => Ok(Run::failed(Failure::Cost, arguments)),
            Ok((result, spent)) => {
                Ok(Run::of(Ok(Returned { result, cost: start_cost + spent.cast_unsigned() }), arguments))
            }
            Err(_) if self.store.data().abandoned => Ok(Run::ABANDONED),
            Err(error) => match error.downcast_ref::<Trap>() {
                Some(&meter::OUT_OF_FUEL) => Ok(Run::failed(Failure::Cost, arguments)),
                trap => {
                    // On some processors a store that traps writes the part that fits, and that has no mark.
                    self.used = 0..rule.program.memory_bytes();
                    Err(Unfinished {
                        answers: self.store.data().answers.clone(),
                        // Time, memory and native stack are no limits of the contract.
                        has_trapped: !matches!(trap, None | Some(Trap::StackOverflow)),
                    })
                }
            },
        }
    }
}
