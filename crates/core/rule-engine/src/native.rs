//! Native code from Wasmtime, and the imports through which it asks its host.

use std::sync::{
    LazyLock, OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use keelhaul_rules::{
    Host,
    imports::{self, IMPORTS, Import},
    limits::HOST_CALLS_MAX,
};
use wasmtime::{Caller, Config, Engine, Instance, Linker, Memory, Store, StoreLimits, Trap};

use crate::{
    memo::{self, Memoizer},
    meter,
    program::Program,
    pure_loops,
    sandbox::Needs,
    unpaid,
    watchdog::{Stopwatch, Ticker},
};

/// Native frames may take this much. A call that needs more is finished by the interpreter.
pub(crate) const WASM_STACK_BYTES: usize = 256 << 10;

scoped_tls_hkt::scoped_thread_local! {
    /// The host of the call under way. A store cannot hold it, as it is only borrowed.
    pub(crate) static mut HOST: for<'a> &'a mut (dyn Host + 'a)
}

/// The memories of a sandbox.
#[derive(Clone, Copy, Default)]
pub(crate) struct Memories {
    /// The one that the rule sees.
    pub own: Option<Memory>,
    /// The one that only metering sees. A sandbox for a single call has none.
    pub scratch: Option<Memory>,
}

/// What the imports know of the call under way.
#[derive(Default)]
pub(crate) struct CallState {
    pub answers: Vec<i64>,
    pub abandoned: bool,
    pub stopwatch: Stopwatch,
    pub memories: Memories,
    pub memoizer: Memoizer,
    /// Kept here because Wasmtime looks for them nowhere else.
    pub limits: StoreLimits,
}

pub(crate) static TICKER: LazyLock<Ticker> =
    LazyLock::new(|| Ticker::start(linker(true).engine().clone(), &TICKER));

/// Only watched code can be stopped. It looks at its engine's epoch in every loop and function, which costs a small hot loop
/// up to a quarter of its speed.
pub(crate) fn linker(is_watched: bool) -> &'static Linker<CallState> {
    static LINKERS: [OnceLock<Linker<CallState>>; 2] = [const { OnceLock::new() }; 2];
    LINKERS[usize::from(is_watched)].get_or_init(|| new_linker(is_watched).expect("the settings are valid"))
}

fn new_linker(is_watched: bool) -> wasmtime::Result<Linker<CallState>> {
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
    let [recall, remember] = memo::IMPORTS;
    linker.func_wrap(imports::MODULE, recall, memo::recall)?;
    linker.func_wrap(imports::MODULE, remember, memo::remember)?;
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
pub(crate) struct Code {
    module: wasmtime::Module,
    pub needs: Needs,
    /// No other code of this process has had it, not even an earlier compilation of the same rule.
    pub id: u64,
}

/// What [`Code::load`] takes: the code, and a byte that says whether it is watched. Nothing bounds the memory and the time
/// that this needs.
pub(crate) fn compile(wasm: &[u8], program: &Program) -> wasmtime::Result<Vec<u8>> {
    // What memoizing adds runs at most once in a call, so it is left out of what must be paid for.
    let is_paid = unpaid::is_all_paid(&meter::rewrite(wasm, program, true, &[])?, program)?;
    let inlines = is_paid || !unpaid::is_small(program);
    let is_watched = inlines && !is_paid;
    let metered = meter::rewrite(wasm, program, inlines, &pure_loops::find(program))?;
    let mut compiled = linker(is_watched).engine().precompile_module(&metered)?;
    compiled.push(is_watched.into());
    Ok(compiled)
}

impl Code {
    /// # Safety
    /// `compiled` must be all that [`compile`] gave in this same program, since it is run as it is.
    #[expect(unsafe_code, reason = "Wasmtime cannot check native code that another process has made")]
    pub unsafe fn load(compiled: &[u8], program: &Program) -> wasmtime::Result<Self> {
        let (&is_watched, code) =
            compiled.split_last().ok_or_else(|| wasmtime::Error::msg("there is no code"))?;
        static LOADS: AtomicU64 = AtomicU64::new(0);
        let needs = Needs::of(program, is_watched != 0);
        // SAFETY: the caller vouches for it.
        Ok(Self {
            module: unsafe { wasmtime::Module::deserialize(linker(needs.is_watched).engine(), code) }?,
            needs,
            id: LOADS.fetch_add(1, Relaxed),
        })
    }

    pub fn instantiate(&self, program: &Program, store: &mut Store<CallState>) -> wasmtime::Result<Instance> {
        let linker = linker(self.needs.is_watched);
        let Memories { own, scratch } = store.data().memories;
        let names = program.imports.iter().map(|import| import.name).chain(memo::IMPORTS);
        let functions = names.flat_map(|name| linker.get(&mut *store, imports::MODULE, name));
        let imports = Vec::from_iter(functions.chain(own.into_iter().chain(scratch).map(Into::into)));
        Instance::new(store, &self.module, &imports)
    }
}
