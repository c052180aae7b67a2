//! Keeps native code within the time that its cost allows.
//!
//! Metering counts a rule's instructions, but an optimising compiler does not run just those. It may hoist thousands
//! out of a branch that is never taken, for example, and then a call takes thousands of times what it cost. Rather
//! than foresee every such case, we time native code, and hand a rule that overruns back to the interpreter.
//! That changes how long calls take, and never a result.
//!
//! Time is sampled, not read from a clock. A thread ticks, and a call is charged one tick for each that it notices.
//! A call that loses its core for long notices only one, so a busy machine does not make an honest rule look slow.
//! Code that need not be stopped in mid-call does without the thread: it reads the clock, and is charged a tick at most.

use std::{
    sync::{
        LazyLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use keelhaul_rules::worst_case_time;
use wasmtime::Engine;

const TICK: Duration = Duration::from_millis(2);
/// A call can lose its core between asking for a tick and starting to look for one, so ticks never stop altogether.
const IDLE_TICK: Duration = Duration::from_millis(25);
/// A short call that happens to meet a tick is charged a whole one, so a rule may run ahead of its cost by a few.
const CREDIT_MAX: Duration = TICK.saturating_mul(3);

/// Advances an engine's epoch, which native code looks at in every loop and function.
pub(crate) struct Ticker {
    ticks: AtomicU64,
    /// Whether native code has been called since the last tick. The thread ticks seldom while none is.
    is_needed: AtomicBool,
    thread: Thread,
}

impl Ticker {
    /// Starts the thread of `ticker`, which this is the initialiser of.
    pub fn start(engine: Engine, ticker: &'static LazyLock<Self>) -> Self {
        let tick = move || {
            loop {
                thread::sleep(TICK);
                ticker.ticks.fetch_add(1, Relaxed);
                engine.increment_epoch();
                if !ticker.is_needed.swap(false, Relaxed) {
                    thread::park_timeout(IDLE_TICK);
                }
            }
        };
        let handle = thread::Builder::new().name("rule-watchdog".into()).spawn(tick);
        let thread = handle.expect("the process can start a thread").thread().clone();
        Self { ticks: AtomicU64::new(0), is_needed: AtomicBool::new(false), thread }
    }

    /// The number of the latest tick. Asking makes sure that there will be another.
    fn now(&self) -> u64 {
        // Nearly every call finds the flag set, and so shares its cache line without writing to it.
        if !self.is_needed.load(Relaxed) && !self.is_needed.swap(true, Relaxed) {
            self.thread.unpark();
        }
        self.ticks.load(Relaxed)
    }
}

/// The time that one call has taken, and may take.
#[derive(Clone, Copy, Default)]
pub(crate) struct Stopwatch {
    /// That of a watched call, and the last tick that it noticed.
    ticker: Option<(&'static Ticker, u64)>,
    /// When an unwatched call began.
    began: Option<Instant>,
    taken: Duration,
    allowed: Duration,
}

impl Stopwatch {
    /// Notices any tick since it last looked, and says whether the call may go on.
    pub fn has_time(&mut self) -> bool {
        if let Some((ticker, last_tick)) = &mut self.ticker {
            let tick = ticker.now();
            self.taken += TICK * u32::from(std::mem::replace(last_tick, tick) != tick);
        }
        self.taken <= self.allowed
    }
}

/// How far one rule's native code may still run ahead of its cost.
pub(crate) struct TimeBudget {
    /// `None` once it has overrun.
    credit: Option<Duration>,
}

impl TimeBudget {
    pub fn new() -> Self {
        Self { credit: Some(CREDIT_MAX) }
    }

    pub fn is_overrun(&self) -> bool {
        self.credit.is_none()
    }

    pub fn begin_call(&self, cost_max: u32, ticker: Option<&'static Ticker>) -> Stopwatch {
        let allowed = self.credit.unwrap_or_default() + worst_case_time(cost_max);
        let began = ticker.is_none().then(Instant::now);
        Stopwatch {
            ticker: ticker.map(|ticker| (ticker, ticker.now())),
            began,
            taken: Duration::ZERO,
            allowed,
        }
    }

    /// Sets a call's time against what it turned out to cost.
    pub fn end_call(&mut self, mut stopwatch: Stopwatch, cost: u32) {
        // Making an instance and putting its memory back happen outside the rule's code, which notices no tick then.
        stopwatch.has_time();
        let taken = stopwatch.began.map_or(stopwatch.taken, |began| began.elapsed().min(TICK));
        let earned = self.credit.map(|credit| credit + worst_case_time(cost));
        self.credit =
            earned.and_then(|credit| credit.checked_sub(taken)).map(|credit| credit.min(CREDIT_MAX));
    }
}

#[test]
fn ticks_go_on_for_a_call_that_missed_those_it_asked_for() {
    static TICKER: LazyLock<Ticker> = LazyLock::new(|| Ticker::start(Engine::default(), &TICKER));
    let (asked_at, deadline) = (TICKER.now(), Instant::now() + Duration::from_secs(60));
    while TICKER.ticks.load(Relaxed) < asked_at + 8 {
        assert!(Instant::now() < deadline, "the ticks have stopped");
        thread::sleep(TICK);
    }
}
