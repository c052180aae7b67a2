//! Where background work runs, and at what priority.
//!
//! A priority only divides one core. Work on many threads still takes every idle core, and the main job's threads, which
//! sleep and wake thousands of times a second, then find none. So where background work shares a machine with them it
//! keeps to a part of the cores. Each process of a venue picks the same part, so that is the venue's budget, and needs no
//! privilege. The venue's id chooses the part, so that several venues on one machine do not all crowd into one.

use std::sync::OnceLock;

/// Background work has one core in so many.
const CORES_PER_SHARE: usize = 4;
/// With fewer cores than this for itself, one long job would hold up the others.
const SHARE_CORES_MIN: usize = 2;
/// At this niceness a thread gets a tenth of a core that it must share.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

static PART: OnceLock<usize> = OnceLock::new();

/// Has this process's background work keep to its venue's share of the cores. Call it before any has begun.
pub fn confine_background_work(venue: &str) {
    PART.get_or_init(|| part_of(venue));
}

fn part_of(venue: &str) -> usize {
    crc32fast::hash(venue.as_bytes()) as usize % CORES_PER_SHARE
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
    if let Some(&part) = PART.get() {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
        // This thread's own cores may be a share already.
        let Ok(all) = sched_getaffinity(Some(rustix::process::getpid())) else { return };
        let (cores, mut share) =
            (Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| all.is_set(it))), CpuSet::new());
        share_of(&cores, part).iter().for_each(|&core| share.set(core));
        _ = sched_setaffinity(None, &share);
    }
}

#[cfg_attr(not(target_os = "linux"), expect(dead_code))]
fn share_of(cores: &[usize], part: usize) -> &[usize] {
    let count = cores.len() / CORES_PER_SHARE;
    if count < SHARE_CORES_MIN { cores } else { &cores[cores.len() - (part + 1) * count..][..count] }
}

#[test]
fn background_work_has_a_quarter_of_eight_cores_or_more_and_all_of_fewer() {
    let cores = Vec::from_iter(10..42);
    assert_eq!(
        [32, 9, 7, 1].map(|count| share_of(&cores[..count], 0)),
        [&cores[24..], &[17, 18], &cores[..7], &[10]]
    );
}

#[test]
fn the_background_work_of_many_venues_is_spread_over_all_cores() {
    let (cores, mut venues_on) = (Vec::from_iter(0..32), [0; 32]);
    for venue in 0..100 {
        share_of(&cores, part_of(&format!("{venue:016x}"))).iter().for_each(|&core| venues_on[core] += 1);
    }
    assert!(venues_on.iter().all(|count| (15..=35).contains(count)), "{venues_on:?}");
}
