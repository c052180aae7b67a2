//! Where background work runs, and at what priority.
//!
//! A priority only divides one core. Work on many threads still takes every idle core, and the main job's threads, which
//! sleep and wake thousands of times a second, then find none. So where background work shares a machine with them it
//! keeps to a part of the cores. Each process picks the same part, so that is a budget for the machine, and needs no privilege.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Background work has one core in so many.
const CORES_PER_SHARE: usize = 4;
/// With fewer cores than this for itself, one long job would hold up the others.
const SHARE_CORES_MIN: usize = 2;
/// At this niceness a thread gets a tenth of a core that it must share.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

static IS_CONFINED: AtomicBool = AtomicBool::new(false);

/// Has this process's background work keep to its share of the cores. Call it before any has begun.
pub fn confine_background_work() {
    IS_CONFINED.store(true, Relaxed);
}

/// Makes background threads of this one, and of those that it starts from now on.
pub fn yield_to_main_job() {
    // Elsewhere this would be the whole process's priority. If it is refused, the work is done at the usual one.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(NICENESS);
    keep_to_background_cores();
}

/// The same for work that is late, and so keeps its priority.
pub(crate) fn keep_to_background_cores() {
    #[cfg(target_os = "linux")]
    if IS_CONFINED.load(Relaxed) {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
        // This thread's own cores may be a share already.
        let Ok(all) = sched_getaffinity(Some(rustix::process::getpid())) else { return };
        let (cores, mut share) =
            (Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| all.is_set(it))), CpuSet::new());
        share_of(&cores).iter().for_each(|&core| share.set(core));
        _ = sched_setaffinity(None, &share);
    }
}

#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
fn share_of(cores: &[usize]) -> &[usize] {
    let count = cores.len() / CORES_PER_SHARE;
    if count < SHARE_CORES_MIN { cores } else { &cores[cores.len() - count..] }
}

#[test]
fn background_work_has_the_last_quarter_of_eight_cores_or_more_and_all_of_fewer() {
    let cores = Vec::from_iter(10..42);
    assert_eq!(
        [32, 9, 7, 1].map(|count| share_of(&cores[..count])),
        [&cores[24..], &[17, 18], &cores[..7], &[10]]
    );
}
