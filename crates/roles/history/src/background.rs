//! Throttles the storing of history, which may lag and catch up, so that it does not delay the work that brokers wait for.
//!
//! A low priority helps only against the archive's own threads, since Linux usually shares the cores equally among
//! services first. So unless it is behind, a job also rests between its steps, which turns a burst on a whole core into
//! a steady load on a part of one.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

/// At this niceness a thread still gets a quarter of a core that it must share, which is about what the close needs.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;
/// A job that is not behind takes this many times as long as it works. That stores about 150,000 transactions a second.
const STRETCH: u32 = 3;
/// Each rest costs a wake-up, so less work than this earns none.
const STEP_MIN: Duration = Duration::from_millis(1);

thread_local! {
    /// While this thread has a job that rests: when its present step began, by the clock and by its processor time.
    static STEP_BEGAN: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Begins a job on a worker's thread. In a simulation the thread is the node's own, and is left alone.
pub(crate) fn begin(is_simulated: bool, is_behind: bool) {
    if is_simulated {
        return;
    }
    // If this is refused, the work is merely done at the usual priority.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
    STEP_BEGAN.set((!is_behind).then(|| (Instant::now(), processor_time())));
}

/// Rests, if this thread's job is one that does. Time spent waiting for a core or for the store counts as rest.
pub(crate) fn rest() {
    let Some((began, processor_time_then)) = STEP_BEGAN.get() else { return };
    let worked = processor_time() - processor_time_then;
    if worked >= STEP_MIN {
        std::thread::sleep((worked * STRETCH).saturating_sub(began.elapsed()));
        STEP_BEGAN.set(Some((Instant::now(), processor_time())));
    }
}

fn processor_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[test]
fn a_job_rests_for_twice_as_long_as_it_works_unless_it_is_behind() {
    let started = Instant::now();
    begin(false, false);
    let until = processor_time() + 5 * STEP_MIN;
    while processor_time() < until {}
    rest();
    assert!(started.elapsed() >= 15 * STEP_MIN);
    begin(false, true);
    assert_eq!(STEP_BEGAN.get(), None);
}
