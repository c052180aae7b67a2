//! Has rules compiled one at a time in the background, so that no call ever waits for the compiler.
//!
//! Whether a rule has been compiled yet changes how long a call takes, and nothing else.

use std::{
    collections::VecDeque,
    sync::{Arc, LazyLock, OnceLock, mpsc},
    time::Duration,
};

use keelhaul_rules::{Module, ModuleHash};
use tracing::warn;

use crate::{
    isolation,
    native::Code,
    program::{Program, Signature},
    step::{Kind, Step},
    watchdog,
};

/// A module heavier than this is never compiled. See journal/running-rules.md for what the worst take.
pub(crate) const WEIGHT_MAX: u64 = 100_000;
/// Rules that find the queue full ask again later.
const QUEUE_MAX: usize = 64;
/// The latest results are kept for other runners in the process that want the same modules.
const REMEMBERED_MAX: usize = 32;
/// A runner counts a rule's memory by its program, so native code may be only so many times as large, besides its headers.
const CODE_GROWTH_MAX: usize = 8;
const CODE_BYTES_MIN: usize = 256 << 10;
/// A machine may be out of processes or files for a moment.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(60);
/// Four times the default, as the compiler's depth on strange code is not ours to bound.
const THREAD_STACK_BYTES: usize = 8 << 20;

/// Filled when the compiler is done: with `None` if it could not compile the module.
pub(crate) type Ticket = Arc<OnceLock<Option<Code>>>;

struct Compilation {
    module: Module,
    program: Arc<Program>,
    ticket: Ticket,
}

static QUEUE: LazyLock<mpsc::SyncSender<Compilation>> = LazyLock::new(|| {
    let (sender, compilations) = mpsc::sync_channel(QUEUE_MAX);
    let thread = std::thread::Builder::new().name("rule-compiler".into()).stack_size(THREAD_STACK_BYTES);
    thread.spawn(|| serve(compilations)).expect("the process can start a thread");
    sender
});

/// Asks for a module to be compiled, unless the queue is full.
pub(crate) fn request(module: &Module, program: &Arc<Program>) -> Option<Ticket> {
    let ticket = Ticket::default();
    let compilation =
        Compilation { module: module.clone(), program: program.clone(), ticket: ticket.clone() };
    QUEUE.try_send(compilation).ok().map(|()| ticket)
}

fn serve(compilations: mpsc::Receiver<Compilation>) {
    let mut remembered = VecDeque::<(ModuleHash, Option<Code>)>::new();
    for Compilation { module, program, ticket } in compilations {
        let known = remembered.iter().position(|(known, _)| *known == module.hash());
        let known = known.and_then(|index| remembered.remove(index));
        let (hash, code) = known.unwrap_or_else(|| (module.hash(), compile(&module, &program)));
        ticket.get_or_init(|| code.clone());
        remembered.truncate(REMEMBERED_MAX - 1);
        remembered.push_front((hash, code));
    }
}

#[expect(unsafe_code, reason = "native code comes from another process")]
fn compile(module: &Module, program: &Program) -> Option<Code> {
    let images = program.memory_bytes() + program.table_elements * size_of::<usize>();
    let bytes_max = CODE_BYTES_MIN + images + CODE_GROWTH_MAX * program.size_bytes();
    let mut delay = RETRY_DELAY_MIN;
    let compiled = loop {
        match isolation::compile(module, bytes_max) {
            Ok(compiled) => break compiled,
            Err(error) => {
                warn!(%error, ?delay, "cannot run the compiler, so new rules are interpreted until it can")
            }
        }
        std::thread::sleep(delay);
        delay = RETRY_DELAY_MAX.min(2 * delay);
    };
    // SAFETY: this same program made it, and it came whole, through a pipe that nobody else holds.
    let load = |compiled: Vec<u8>| unsafe { Code::load(&compiled, watchdog::must_watch(program)) };
    let code = compiled.and_then(|compiled| load(compiled).map_err(|error| error.to_string()));
    let bytes = module.wasm().len();
    code.inspect_err(|cause| warn!(bytes, cause, "a rule could not be compiled, so it is interpreted")).ok()
}

/// Estimates the compiler's work, in units of about one plain instruction. It saves futile attempts, and is no bound.
///
/// The size of a module says little: at each place where paths part or join, the compiler may have to
/// carry every local and operand round every loop, and two bytes can pass a thousand values.
pub(crate) fn weight(program: &Program) -> u64 {
    /// Every function and type gets a frame or a trampoline, and every segment code to install it.
    const ITEM_WEIGHT: usize = 50;
    /// A junction is a block or two, and a check of the fuel.
    const JUNCTION_WEIGHT: usize = 10;

    let signature = |ty: Signature| ITEM_WEIGHT + 4 * (ty.parameters() + ty.results());
    let types = program.types.iter().copied();
    let functions = (0..program.function_types.len()).map(|function| program.signature(function as u32));
    let signatures: usize = types.chain(functions).map(signature).sum();
    let segments = ITEM_WEIGHT * (program.data.len() + program.elements.len());
    let elements: usize = program.elements.iter().map(|segment| segment.items.len()).sum();
    let bodies = program.bodies.iter().map(|body| {
        let junctions = body.labels + program.steps_of(body).iter().map(junctions).sum::<usize>();
        let carried = body.height_max + body.loop_depth_max;
        body.steps.len() + junctions * (JUNCTION_WEIGHT + carried)
    });
    // Unreachable code has left no steps, but the compiler validates it.
    (program.module_bytes / 4
        + signatures
        + segments
        + JUNCTION_WEIGHT * (elements + program.globals.len())
        + bodies.sum::<usize>()) as u64
}

fn junctions(step: &Step) -> usize {
    match step {
        Step::BrTable { count, .. } => *count as usize + 1,
        Step::Br(_)
        | Step::BrIf(_)
        | Step::Call(_)
        | Step::MemoryGrow
        | Step::DataDrop(_)
        | Step::ElemDrop(_) => 1,
        Step::CallIndirect { .. } | Step::Bulk(_) => 4,
        // These can trap.
        _ => matches!(step.kind(), Some(Kind::Division | Kind::Load | Kind::Store)).into(),
    }
}
