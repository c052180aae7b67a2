//! Has rules compiled in the background, the busiest first, so that no call ever waits for the compiler.
//!
//! Whether a rule has been compiled yet changes how long a call takes, and nothing else.

use std::{
    sync::{Arc, LazyLock, Mutex, MutexGuard, atomic::Ordering::Relaxed},
    time::Duration,
};

use keelhaul_rules::Module;
use tracing::warn;

use crate::{
    cache::{self, Rule},
    isolation::Compiler,
    native::Code,
    program::{Program, Signature},
    step::{Kind, Step},
};

/// A module heavier than this is never compiled. See journal/running-rules.md for what the worst take.
pub(crate) const WEIGHT_MAX: u64 = 100_000;
/// A rule that was not prepared is compiled once it has been interpreted for this much cost for each unit of its weight. By
/// then it has taken about as long as compiling will, so rules that are seldom called cannot keep the compiler busy.
const COST_PER_WEIGHT: u64 = 500;
/// It uses half of the machine's cores, up to so many.
const THREADS_MAX: usize = 4;
/// Native code may be only so many times as large as its program, besides its headers.
const CODE_GROWTH_MAX: usize = 8;
const CODE_BYTES_MIN: usize = 256 << 10;
/// A machine may be out of processes or files for a moment.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(100);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(60);
/// Four times the default, as the compiler's depth on strange code is not ours to bound.
const THREAD_STACK_BYTES: usize = 8 << 20;

struct Queue {
    /// Modules that are yet to be lowered.
    installed: Vec<Module>,
    requested: Vec<Arc<Rule>>,
    /// Each ends when it finds no work.
    threads: usize,
}

fn queue() -> MutexGuard<'static, Queue> {
    static QUEUE: Mutex<Queue> =
        Mutex::new(Queue { installed: Vec::new(), requested: Vec::new(), threads: 0 });
    QUEUE.lock().expect("nothing panics with the lock")
}

/// Has rules compiled before they are called. An interpreted call takes twenty times as long, which a busy cluster cannot
/// afford even for a moment. It returns at once.
pub fn prepare<'a>(installed: impl Iterator<Item = &'a Module>) {
    let mut queue = queue();
    queue.installed.extend(installed.cloned());
    queue.add_thread();
}

/// Whether any rule is still to be compiled.
pub fn is_compiling() -> bool {
    queue().threads > 0
}

pub(crate) fn on_interpreted(rule: &Arc<Rule>, cost: u64) {
    if rule.interpreted.fetch_add(cost, Relaxed) + cost >= rule.weight * COST_PER_WEIGHT {
        request(rule);
    }
}

pub(crate) fn request(rule: &Arc<Rule>) {
    if rule.code.get().is_none() {
        let mut queue = queue();
        queue.requested.extend((!rule.is_requested.swap(true, Relaxed)).then(|| rule.clone()));
        queue.add_thread();
    }
}

impl Queue {
    fn add_thread(&mut self) {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
        if self.threads
            < (self.installed.len() + self.requested.len()).min(CORES.div_ceil(2)).min(THREADS_MAX)
        {
            let thread =
                std::thread::Builder::new().name("rule-compiler".into()).stack_size(THREAD_STACK_BYTES);
            // If the machine has no thread to spare, the next request tries again.
            self.threads += usize::from(thread.spawn(serve).is_ok());
        }
    }

    fn take_busiest(&mut self) -> Option<Arc<Rule>> {
        let places = 0..self.requested.len();
        let place = places.max_by_key(|&place| self.requested[place].interpreted.load(Relaxed))?;
        Some(self.requested.swap_remove(place))
    }
}

fn serve() {
    let mut compiler = Compiler::default();
    loop {
        let mut queue = queue();
        if let Some(module) = queue.installed.pop() {
            drop(queue);
            if cache::has_room() {
                request(&cache::get(&module));
            }
        } else if let Some(rule) = queue.take_busiest() {
            drop(queue);
            // Nobody holds one that was evicted meanwhile.
            if Arc::strong_count(&rule) > 1 {
                rule.code.get_or_init(|| compile(&rule, &mut compiler));
            }
        } else {
            queue.threads -= 1;
            return;
        }
    }
}

#[expect(unsafe_code, reason = "native code comes from another process")]
fn compile(rule: &Rule, compiler: &mut Compiler) -> Option<Code> {
    let Rule { module, program, .. } = rule;
    let images = program.memory_bytes() + program.table_elements * size_of::<usize>();
    let bytes_max = CODE_BYTES_MIN + images + CODE_GROWTH_MAX * program.size_bytes();
    let mut delay = RETRY_DELAY_MIN;
    let compiled = loop {
        match compiler.compile(module, bytes_max, rule.interpreted.load(Relaxed) > 0) {
            Ok(compiled) => break compiled,
            Err(error) => {
                warn!(%error, ?delay, "cannot run the compiler, so new rules are interpreted until it can")
            }
        }
        std::thread::sleep(delay);
        delay = RETRY_DELAY_MAX.min(2 * delay);
    };
    cache::grow(rule, compiled.as_ref().map_or(0, Vec::len));
    // SAFETY: this same program made it, and it came whole, through a pipe that nobody else holds.
    let load = |compiled: Vec<u8>| unsafe { Code::load(&compiled, program) };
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
