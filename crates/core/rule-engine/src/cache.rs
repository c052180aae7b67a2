//! The rules that this process has lowered and compiled. All its runners share them.

use std::sync::{
    Arc, LazyLock, Mutex, MutexGuard, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use keelhaul_rules::{Module, ModuleHash};
use rustc_hash::FxHashMap;

use crate::{compiler, lower, native::Code, program::Program};

/// Roughly the most memory that they may take.
const BYTES_MAX: usize = 512 << 20;
/// The least that a rule counts for. Its code takes three of the 65,530 mappings that Linux allows a process.
const RULE_BYTES_MIN: usize = 48 << 10;

/// How many rules were ever added, which serves as the cache's clock.
static ADDITIONS: AtomicU64 = AtomicU64::new(0);
static EVICTIONS: AtomicU64 = AtomicU64::new(0);

pub(crate) struct Rule {
    pub module: Module,
    pub program: Program,
    pub weight: u64,
    /// Set when the compiler is done with it: to `None` if it is interpreted for ever.
    pub code: OnceLock<Option<Code>>,
    /// What its calls have cost in the interpreter.
    pub interpreted: AtomicU64,
    pub is_requested: AtomicBool,
    pub is_evicted: AtomicBool,
    used_at: AtomicU64,
}

impl Rule {
    pub fn mark_used(&self) {
        // While no rule is added, the runners share this cache line without writing to it.
        let now = ADDITIONS.load(Relaxed);
        if self.used_at.load(Relaxed) != now {
            self.used_at.store(now, Relaxed);
        }
    }
}

#[derive(Default)]
struct Cache {
    /// Each with the bytes that it counts for.
    rules: FxHashMap<ModuleHash, (Arc<Rule>, usize)>,
    bytes: usize,
}

fn lock() -> MutexGuard<'static, Cache> {
    static CACHE: LazyLock<Mutex<Cache>> = LazyLock::new(Mutex::default);
    CACHE.lock().expect("nothing panics with the lock")
}

/// Lowers a module if it is not there yet, which takes up to 2 ms.
pub(crate) fn get(module: &Module) -> Arc<Rule> {
    if let Some((rule, _)) = lock().rules.get(&module.hash()) {
        return rule.clone();
    }
    let program = lower::module(module.wasm());
    let (weight, bytes) = (compiler::weight(&program), program.size_bytes().max(RULE_BYTES_MIN));
    let code = if weight > compiler::WEIGHT_MAX { OnceLock::from(None) } else { OnceLock::new() };
    let (interpreted, is_requested, is_evicted, used_at) = Default::default();
    let rule = Rule {
        module: module.clone(),
        program,
        weight,
        code,
        interpreted,
        is_requested,
        is_evicted,
        used_at,
    };
    let cache = &mut *lock();
    cache.make_room();
    let add = || {
        ADDITIONS.fetch_add(1, Relaxed);
        cache.bytes += bytes;
        (Arc::new(rule), bytes)
    };
    cache.rules.entry(module.hash()).or_insert_with(add).0.clone()
}

/// Counts a rule's native code.
pub(crate) fn grow(rule: &Rule, bytes: usize) {
    let cache = &mut *lock();
    if let Some((_, counted)) = cache.rules.get_mut(&rule.module.hash()) {
        (*counted, cache.bytes) = (*counted + bytes, cache.bytes + bytes);
    }
    cache.make_room();
}

/// Whether a rule that may never be called can be added and compiled without pushing another out.
pub(crate) fn has_room() -> bool {
    lock().bytes < BYTES_MAX / 2
}

/// It changes whenever rules are evicted. Their memory is free once every runner has let go of them.
pub(crate) fn evictions() -> u64 {
    EVICTIONS.load(std::sync::atomic::Ordering::Acquire)
}

/// Has every rule lowered and compiled afresh from its next call on, for a caller that doubts this process's memory.
pub fn forget_rules() {
    lock().shrink_to(0);
}

impl Cache {
    fn make_room(&mut self) {
        if self.bytes > BYTES_MAX {
            self.shrink_to(BYTES_MAX / 8 * 7);
            tracing::warn!(
                kept = self.rules.len(),
                "more rules are in use than fit in memory, so some run slowly"
            );
        }
    }

    fn shrink_to(&mut self, bytes_max: usize) {
        let mut by_use =
            Vec::from_iter(self.rules.iter().map(|(&hash, it)| (it.0.used_at.load(Relaxed), hash)));
        by_use.sort_unstable_by_key(|&(used_at, _)| std::cmp::Reverse(used_at));
        while self.bytes > bytes_max
            && let Some((rule, bytes)) = by_use.pop().and_then(|(_, hash)| self.rules.remove(&hash))
        {
            rule.is_evicted.store(true, Relaxed);
            self.bytes -= bytes;
        }
        EVICTIONS.fetch_add(1, std::sync::atomic::Ordering::Release);
    }
}
