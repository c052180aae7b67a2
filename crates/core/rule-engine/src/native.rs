//! Runs a metered rule as native code, through Wasmtime.
//!
//! Making an instance takes far longer than a small rule does, so one instance serves call after call, and
//! whatever a call could have changed is put back. The metered entry resets the globals. The memory is
//! copied over only if the module has an instruction that writes to it. What cannot be put back (a grown
//! or large memory, a changed table, a dropped segment) costs a new instance.

use std::sync::LazyLock;

use keelhaul_rules::{
    Arguments, Host, Returned, Run,
    imports::{self, IMPORTS, Import},
    limits::{HOST_CALLS_MAX, MEMORY_PAGES_MAX},
    validation::ENTRY,
};
use wasmtime::{
    Caller, Config, Engine, InstancePre, Linker, Memory, Store, StoreLimits, StoreLimitsBuilder, Trap,
    TypedFunc,
};

use crate::{
    meter,
    program::{PAGE_BYTES, Program},
    step::{Bulk, Step},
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
struct Asked {
    answers: Vec<i64>,
    abandoned: bool,
    /// Kept here because Wasmtime looks for them nowhere else.
    limits: StoreLimits,
}

static LINKER: LazyLock<Linker<Asked>> = LazyLock::new(|| linker().expect("the engine's settings are valid"));

fn linker() -> wasmtime::Result<Linker<Asked>> {
    let mut config = Config::new();
    config.max_wasm_stack(WASM_STACK_BYTES).wasm_backtrace_max_frames(None);
    config.native_unwind_info(false).generate_address_map(false);
    // The defaults would give each instance 4 GiB of addresses, and each module a file descriptor.
    config.memory_reservation(MEMORY_PAGES_MAX * PAGE_BYTES as u64).memory_may_move(false);
    config.memory_guard_size(PAGE_BYTES as u64).memory_init_cow(false);

    let mut linker = Linker::new(&Engine::new(&config)?);
    for import in &IMPORTS {
        type Call<'a> = Caller<'a, Asked>;
        let (module, name) = (imports::MODULE, import.name);
        match import.operands {
            0 => linker.func_wrap(module, name, |call: Call| ask(call, import, &[])),
            1 => linker.func_wrap(module, name, |call: Call, a| ask(call, import, &[a])),
            2 => linker.func_wrap(module, name, |call: Call, a, b| ask(call, import, &[a, b])),
            _ => linker.func_wrap(module, name, |call: Call, a, b, c| ask(call, import, &[a, b, c])),
        }?;
    }
    Ok(linker)
}

fn ask(mut call: Caller<'_, Asked>, import: &Import, operands: &[i64]) -> wasmtime::Result<i64> {
    let asked = call.data_mut();
    if asked.answers.len() == HOST_CALLS_MAX {
        return Err(Trap::Interrupt.into());
    }
    let answer = HOST.with(|host| host.answer((import.host_call)(operands)));
    asked.answers.extend(answer);
    asked.abandoned = answer.is_none();
    answer.ok_or_else(|| Trap::Interrupt.into())
}

/// A compiled rule, which any thread may make instances of.
#[derive(Clone)]
pub(crate) struct Code(InstancePre<Asked>);

impl Code {
    pub fn compile(metered: &[u8]) -> wasmtime::Result<Self> {
        LINKER.instantiate_pre(&wasmtime::Module::new(LINKER.engine(), metered)?).map(Self)
    }
}

/// Native code could not finish the call, through no fault of the rule's.
pub(crate) struct Unfinished {
    /// What the host has answered so far.
    pub answers: Vec<i64>,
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
    fn of(step: &Step, memory_bytes: usize) -> Self {
        match step {
            Step::DataDrop(_) | Step::ElemDrop(_) => Self::TooMuch,
            Step::Bulk(Bulk::TableCopy | Bulk::TableInit(_)) => Self::TooMuch,
            Step::Bulk(_) | Step::Store { .. } if memory_bytes > RESTORED_BYTES_MAX => Self::TooMuch,
            Step::Bulk(_) | Step::Store { .. } | Step::MemoryGrow => Self::Memory,
            _ => Self::Nothing,
        }
    }
}

/// A compiled rule, ready to be called.
pub(crate) struct Native {
    code: Code,
    changes: Changes,
    start_cost: u64,
    /// In its initial state, if there is one.
    instance: Option<Box<Instance>>,
}

type Check = TypedFunc<(i64, i64, i64, i64, i64, i64, i64, i64), (i64, i64)>;

struct Instance {
    store: Store<Asked>,
    check: Check,
    /// A memory that can change, and its initial contents.
    memory: Option<(Memory, Vec<u8>)>,
}

impl Native {
    pub fn new(code: Code, program: &Program) -> Self {
        let steps = program.bodies.iter().flat_map(|body| &body.steps);
        let changes = steps.map(|step| Changes::of(step, program.memory_bytes())).max();
        Self {
            code,
            changes: changes.unwrap_or(Changes::Nothing),
            start_cost: program.start_cost(),
            instance: None,
        }
    }

    pub fn call(&mut self, arguments: &Arguments, host: &mut dyn Host) -> Result<Run, Unfinished> {
        if self.start_cost > arguments.cost_max.into() {
            return Ok(Run::failed(arguments));
        }
        stacker::maybe_grow(STACK_BYTES, 2 * STACK_BYTES, || {
            let instance = self.instance.take().map_or_else(|| Instance::new(&self.code, self.changes), Ok);
            // The interpreter can tell a segment that does not fit from a machine short of memory.
            let mut instance = instance.or(Err(Unfinished { answers: Vec::new() }))?;
            let run = instance.call(arguments, self.start_cost, host);
            if self.changes < Changes::TooMuch && instance.restore() {
                self.instance = Some(instance);
            }
            run
        })
    }
}

impl Instance {
    fn new(code: &Code, changes: Changes) -> wasmtime::Result<Box<Self>> {
        // A machine short of memory must not make `memory.grow` give -1. So the interpreter decides every refusal.
        let limits = StoreLimitsBuilder::new().trap_on_grow_failure(true).build();
        let mut store = Store::new(LINKER.engine(), Asked { limits, ..Asked::default() });
        store.limiter(|asked| &mut asked.limits);
        let instance = code.0.instantiate(&mut store)?;
        let check = instance.get_typed_func(&mut store, ENTRY)?;
        let memory = instance.get_memory(&mut store, meter::MEMORY).filter(|_| changes == Changes::Memory);
        let memory = memory.map(|memory| (memory, memory.data(&store).to_vec()));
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
        let Arguments { op, from, to, asset, quantity, price, param, cost_max } = *arguments;
        let fuel = i64::from(cost_max) - start_cost.cast_signed();
        match HOST.set(host, || {
            self.check.call(&mut self.store, (op, from, to, asset, quantity, price, param, fuel))
        }) {
            // The fuel is not looked at on the way out, so a call can return after it has run out.
            Ok((_, spent)) if spent > fuel => Ok(Run::failed(arguments)),
            Ok((result, spent)) => {
                Ok(Run::of(Ok(Returned { result, cost: start_cost + spent.cast_unsigned() }), arguments))
            }
            Err(_) if self.store.data().abandoned => Ok(Run::ABANDONED),
            Err(error) => match error.downcast_ref::<Trap>() {
                None | Some(Trap::StackOverflow) => {
                    Err(Unfinished { answers: self.store.data().answers.clone() })
                }
                Some(_) => Ok(Run::failed(arguments)),
            },
        }
    }

    /// Puts the memory back as it was, unless it has grown.
    fn restore(&mut self) -> bool {
        let Some((memory, initial)) = &self.memory else { return true };
        let contents = memory.data_mut(&mut self.store);
        let same_size = contents.len() == initial.len();
        if same_size {
            contents.copy_from_slice(initial);
        }
        same_size
    }
}
