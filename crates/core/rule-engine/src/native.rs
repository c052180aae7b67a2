//! Runs a metered rule as native code, through Wasmtime.
//!
//! Making an instance takes far longer than a small rule does, so one instance serves call after call, and
//! whatever a call could have changed is put back. The metered entry resets the globals. The memory is
//! copied over only if the module has an instruction that writes to it. What cannot be put back (a grown
//! or large memory, a changed table, a dropped segment) costs a new instance.

use std::sync::LazyLock;

use keelhaul_rules::{
    Arguments, Failure, Host, Returned, Run,
    imports::{self, IMPORTS, Import},
    limits::HOST_CALLS_MAX,
    validation::ENTRY,
};
use wasmtime::{
    Caller, Config, Engine, InstancePre, Linker, Memory, Store, StoreLimits, StoreLimitsBuilder, Trap,
    TypedFunc, UpdateDeadline,
};

use crate::{
    meter,
    program::{PAGE_BYTES, Program},
    step::{Bulk, Kind, Step},
    watchdog::{Stopwatch, Ticker, TimeBudget},
};

/// Native frames may take this much. A call that needs more is finished by the interpreter.
const WASM_STACK_BYTES: usize = 256 << 10;
/// Room above them for Wasmtime and the host. A thread with less left runs the call on another stack.
const STACK_BYTES: usize = WASM_STACK_BYTES + (256 << 10);
/// Copying more than this takes longer than making a new instance.
const RESTORED_BYTES_MAX: usize = 8 * PAGE_BYTES;

scoped_tls_hkt::scoped_thread_local! {
    /// The host of the call under way. A store cannot hold it, as it is only borrowed.
    static mut HOST: for<'a> &'a mut (dyn Host + 'a)
}

/// What the imports know of the call under way.
#[derive(Default)]
struct CallState {
    answers: Vec<i64>,
    abandoned: bool,
    stopwatch: Stopwatch,
    /// Kept here because Wasmtime looks for them nowhere else.
    limits: StoreLimits,
}

/// Code from the first cannot be stopped. Code from the second looks at its engine's epoch in every loop and
/// function, which costs a small hot loop up to a quarter of its speed.
static UNWATCHED: LazyLock<Linker<CallState>> =
    LazyLock::new(|| linker(false).expect("the settings are valid"));
static WATCHED: LazyLock<Linker<CallState>> = LazyLock::new(|| linker(true).expect("the settings are valid"));

static TICKER: LazyLock<Ticker> = LazyLock::new(|| Ticker::start(WATCHED.engine().clone(), &TICKER));

fn linker(is_watched: bool) -> wasmtime::Result<Linker<CallState>> {
    let mut config = Config::new();
    config.max_wasm_stack(WASM_STACK_BYTES).wasm_backtrace_max_frames(None);
    config.epoch_interruption(is_watched);
    config.native_unwind_info(false).generate_address_map(false);
    // Each memory lies in 4 GiB of addresses, so that loads and stores need no check of their bounds. That saves compiled
    // rules a fifth of their time. Copy-on-write would cost each module a file descriptor.
    config.memory_reservation(1 << 32).memory_may_move(false).memory_init_cow(false);

    let mut linker = Linker::new(&Engine::new(&config)?);
    for import in &IMPORTS {
        type Call<'a> = Caller<'a, CallState>;
        let (module, name) = (imports::MODULE, import.name);
        match import.operands {
            0 => linker.func_wrap(module, name, |call: Call| call_host(call, import, &[])),
            1 => linker.func_wrap(module, name, |call: Call, a| call_host(call, import, &[a])),
            2 => linker.func_wrap(module, name, |call: Call, a, b| call_host(call, import, &[a, b])),
            _ => linker.func_wrap(module, name, |call: Call, a, b, c| call_host(call, import, &[a, b, c])),
        }?;
    }
    Ok(linker)
}

fn call_host(mut call: Caller<'_, CallState>, import: &Import, operands: &[i64]) -> wasmtime::Result<i64> {
    let state = call.data_mut();
    if state.answers.len() == HOST_CALLS_MAX {
        return Err(Trap::Interrupt.into());
    }
    let answer = HOST.with(|host| host.answer((import.host_call)(operands)));
    state.answers.extend(answer);
    state.abandoned = answer.is_none();
    answer.ok_or_else(|| Trap::Interrupt.into())
}

/// A compiled rule, which any thread may make instances of.
#[derive(Clone)]
pub(crate) struct Code(InstancePre<CallState>);

/// What [`Code::load`] takes. Nothing bounds the memory and the time that this needs.
pub(crate) fn compile(metered: &[u8], is_watched: bool) -> wasmtime::Result<Vec<u8>> {
    let linker = if is_watched { &WATCHED } else { &UNWATCHED };
    linker.engine().precompile_module(metered)
}

impl Code {
    /// # Safety
    /// `compiled` must be all that [`compile`] gave in this same program, since it is run as it is.
    #[expect(unsafe_code, reason = "Wasmtime cannot check native code that another process has made")]
    pub unsafe fn load(compiled: &[u8], is_watched: bool) -> wasmtime::Result<Self> {
        let linker = if is_watched { &WATCHED } else { &UNWATCHED };
        // SAFETY: the caller vouches for it.
        let module = unsafe { wasmtime::Module::deserialize(linker.engine(), compiled) }?;
        linker.instantiate_pre(&module).map(Self)
    }
}

/// Native code could not finish the call, or cannot say why it failed. The interpreter must make it again.
pub(crate) struct Unfinished {
    /// What the host has answered so far.
    pub answers: Vec<i64>,
    /// Whether it failed by its own doing.
    pub has_trapped: bool,
}

/// The most that a module's instructions can change, besides globals.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Changes {
    Nothing,
    Memory,
    /// The table, a segment, or a large memory.
    TooMuch,
}

impl Changes {
    fn of(step: Step, memory_bytes: usize) -> Self {
        let writes_memory = matches!(step, Step::Bulk(_)) || step.kind() == Some(Kind::Store);
        match step {
            Step::DataDrop(_) | Step::ElemDrop(_) => Self::TooMuch,
            Step::Bulk(Bulk::TableCopy | Bulk::TableInit(_)) => Self::TooMuch,
            Step::MemoryGrow => Self::Memory,
            _ if writes_memory && memory_bytes > RESTORED_BYTES_MAX => Self::TooMuch,
            _ if writes_memory => Self::Memory,
            _ => Self::Nothing,
        }
    }
}

/// A compiled rule, ready to be called.
pub(crate) struct Native {
    code: Code,
    changes: Changes,
    start_cost: u64,
    time_budget: TimeBudget,
    /// In its initial state, if there is one.
    instance: Option<Box<Instance>>,
}

type Check = TypedFunc<(i64, i64, i64, i64, i64, i64, i64, i64), (i64, i64)>;

struct Instance {
    store: Store<CallState>,
    check: Check,
    /// A memory that can change, its initial size, and its initial contents up to the zeros at their end.
    memory: Option<(Memory, usize, Vec<u8>)>,
}

impl Native {
    pub fn new(code: Code, program: &Program) -> Self {
        let changes = program.steps.iter().map(|&step| Changes::of(step, program.memory_bytes())).max();
        Self {
            code,
            changes: changes.unwrap_or(Changes::Nothing),
            start_cost: program.start_cost(),
            time_budget: TimeBudget::new(),
            instance: None,
        }
    }

    /// Whether it has taken longer than its calls' costs allow, and must not be used again.
    pub fn is_too_slow(&self) -> bool {
        self.time_budget.is_overrun()
    }

    pub fn call(&mut self, arguments: &Arguments, host: &mut dyn Host) -> Result<Run, Unfinished> {
        if self.start_cost > arguments.cost_max.into() {
            return Ok(Run::failed(Failure::Cost, arguments));
        }
        let mut stopwatch = self.time_budget.begin_call(arguments.cost_max, &TICKER);
        let run = stacker::maybe_grow(STACK_BYTES, 2 * STACK_BYTES, || {
            let instance = self.instance.take().map_or_else(|| Instance::new(&self.code, self.changes), Ok);
            // The interpreter can tell a segment that does not fit from a machine short of memory.
            let mut instance = instance.or(Err(Unfinished { answers: Vec::new(), has_trapped: false }))?;
            instance.store.data_mut().stopwatch = stopwatch;
            let run = instance.call(arguments, self.start_cost, host);
            stopwatch = instance.store.data().stopwatch;
            if self.changes < Changes::TooMuch && instance.restore() {
                self.instance = Some(instance);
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
        self.time_budget.end_call(stopwatch, cost, &TICKER);
        run
    }
}

impl Instance {
    fn new(code: &Code, changes: Changes) -> wasmtime::Result<Box<Self>> {
        // A machine short of memory must not make `memory.grow` give -1. So the interpreter decides every refusal.
        let limits = StoreLimitsBuilder::new().trap_on_grow_failure(true).build();
        let mut store = Store::new(code.0.module().engine(), CallState { limits, ..CallState::default() });
        store.limiter(|state| &mut state.limits);
        // Instantiating runs code too, but only as much as the module's size, so the watchdog need not interrupt it.
        store.set_epoch_deadline(u32::MAX.into());
        store.epoch_deadline_callback(|mut store| {
            if store.data_mut().stopwatch.has_time(&TICKER) {
                Ok(UpdateDeadline::Continue(1))
            } else {
                Err(wasmtime::Error::msg("the call has overrun its time"))
            }
        });
        let instance = code.0.instantiate(&mut store)?;
        let check = instance.get_typed_func(&mut store, ENTRY)?;
        let memory = instance.get_memory(&mut store, meter::MEMORY).filter(|_| changes == Changes::Memory);
        let memory = memory.map(|memory| {
            let contents = memory.data(&store);
            let end = contents.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            (memory, contents.len(), contents[..end].to_vec())
        });
        Ok(Box::new(Self { store, check, memory }))
    }

    fn call(
        &mut self,
        arguments: &Arguments,
        start_cost: u64,
        host: &mut dyn Host,
    ) -> Result<Run, Unfinished> {
        self.store.data_mut().answers.clear();
        self.store.data_mut().abandoned = false;
        self.store.set_epoch_deadline(1);
        let Arguments { op, from, to, asset, quantity, price, param, cost_max } = *arguments;
        let fuel = i64::from(cost_max) - start_cost.cast_signed();
        match HOST.set(host, || {
            self.check.call(&mut self.store, (op, from, to, asset, quantity, price, param, fuel))
        }) {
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

    /// Puts the memory back as it was, unless it has grown.
    fn restore(&mut self) -> bool {
        let Some((memory, size, initial)) = &self.memory else { return true };
        let contents = memory.data_mut(&mut self.store);
        contents[..initial.len()].copy_from_slice(initial);
        contents[initial.len()..*size].fill(0);
        contents.len() == *size
    }
}
