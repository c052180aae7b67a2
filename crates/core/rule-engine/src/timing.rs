//! What calls really take. Their cost does not say: a unit takes from 0.01 to 12 ns, and a call that fails or is
//! abandoned has no cost of its own. No result may depend on these times.

use std::{
    cell::RefCell,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

use crate::Runner;

/// How many times as long a rule takes until it is compiled.
const INTERPRETER_SLOWNESS: u32 = 20;
/// The processor's clock is a system call, and is read only about this often.
const READING_PERIOD: Duration = Duration::from_micros(500);
/// Some kernels move that clock only so often.
const PROCESSOR_TICK: Duration = Duration::from_millis(10);

/// What some calls to rules took.
#[derive(Clone, Copy, Debug)]
pub struct Timed {
    /// The time that passed.
    pub elapsed: Duration,
    /// The part of it in which the thread ran.
    pub running: Duration,
    /// The part of that which they would have taken even if the compiler had been done with the rule.
    pub own: Duration,
    /// The part of the time that passed which went on finding the causes of traps.
    pub diagnosing: Duration,
}

/// Tells for how much of some time this thread ran.
struct ProcessorClock {
    read_at: Instant,
    /// The processor time that is accounted for.
    given: Duration,
}

thread_local! {
    static CLOCK: RefCell<ProcessorClock> = RefCell::new(ProcessorClock::read(Instant::now()));
}

impl ProcessorClock {
    fn read(now: Instant) -> Self {
        Self { read_at: now, given: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default() }
    }

    fn begin(&mut self, now: Instant) {
        if now > self.read_at + READING_PERIOD {
            *self = Self::read(now);
        }
    }

    fn end(&mut self, now: Instant, elapsed: Duration) -> Duration {
        if elapsed < READING_PERIOD {
            self.given += elapsed;
            return elapsed;
        }
        let before = std::mem::replace(self, Self::read(now));
        let available = self.given.saturating_sub(before.given);
        self.given -= available.saturating_sub(elapsed).min(PROCESSOR_TICK);
        available.min(elapsed)
    }
}

impl Runner {
    /// Times some `calls`.
    pub fn timed<R>(&mut self, calls: impl FnOnce(&mut Self) -> R) -> (R, Timed) {
        let (began, diagnosed) = (Instant::now(), self.diagnosing);
        CLOCK.with_borrow_mut(|clock| clock.begin(began));
        let (result, elapsed) = (calls(self), began.elapsed());
        let running = CLOCK.with_borrow_mut(|clock| clock.end(began + elapsed, elapsed));
        let own = if self.awaits_compiler() { running / INTERPRETER_SLOWNESS } else { running };
        (result, Timed { elapsed, running, own, diagnosing: self.diagnosing - diagnosed })
    }
}

#[test]
fn time_in_which_the_thread_ran_is_the_calls_own() {
    let used = || ProcessorClock::read(Instant::now()).given;
    let ((), timed) = Runner::new().timed(|_| {
        let end = used() + 4 * PROCESSOR_TICK;
        while used() < end {}
    });
    assert!(timed.own >= 2 * PROCESSOR_TICK, "{timed:?}");
}
