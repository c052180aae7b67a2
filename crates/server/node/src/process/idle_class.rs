//! Keeps background threads in Linux's idle class, while the cores have time to spare.
//!
//! Niceness divides one core fairly, but does not say on which core a thread wakes. One that runs background work looks
//! busy, so the threads that brokers wait for crowd on the others. A core that runs only `SCHED_IDLE` counts as free.
//!
//! But that class gets next to nothing of cores that are always full, not even the time to die when it is killed. There
//! the threads go back to their niceness. Only a process with the right to do that, such as `LimitNICE` gives, uses the
//! class at all.

use std::{fs, thread, time::Duration};

use libc::{SCHED_IDLE, SCHED_OTHER, c_int};
use rustix::{
    process::{Pid, getpriority_process},
    thread::{CpuSet, sched_getaffinity},
};

const PERIOD: Duration = Duration::from_millis(250);
/// The main job must leave more than one part in so many of the cores, as niceness alone would give up to a tenth.
const SPARE_DIVISOR: u64 = 8;

/// What some cores have done since the machine started, in ticks of its clock.
#[derive(Clone, Copy, Default)]
struct Ticks {
    all: u64,
    /// Those in which they were idle, or ran threads of a low priority.
    spare: u64,
}

impl Ticks {
    /// Reads them from the text of `/proc/stat`.
    fn parse(text: &str, cores: &CpuSet) -> Self {
        let of_core = |line: &str| {
            let mut fields = line.strip_prefix("cpu")?.split(' ');
            fields.next()?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
            let ticks: Vec<u64> = fields.map_while(|field| field.parse().ok()).take(8).collect();
            let &[_, nice, _, idle, awaiting_disk, ..] = &ticks[..] else { return None };
            Some((ticks.iter().sum::<u64>(), nice + idle + awaiting_disk))
        };
        let add = |sum: Self, (all, spare)| Self { all: sum.all + all, spare: sum.spare + spare };
        text.lines().filter_map(of_core).fold(Self::default(), add)
    }

    /// The scheduling policy that suits the time since `before`.
    fn policy(self, before: Self) -> c_int {
        let (spare, all) = (self.spare.saturating_sub(before.spare), self.all.saturating_sub(before.all));
        if spare * SPARE_DIVISOR > all { SCHED_IDLE } else { SCHED_OTHER }
    }
}

/// Sets the policy of this process's threads of a low priority, for ever. The calling thread must not be one.
pub fn supervise() {
    // If the main job has a low priority too, its time cannot be told from what is spare.
    if is_background(0) || !may_leave_idle_class() {
        return tracing::info!("cannot use the scheduler's idle class, so background work is only nice");
    }
    let read = || Some(Ticks::parse(&fs::read_to_string("/proc/stat").ok()?, &sched_getaffinity(None).ok()?));
    let mut before = read();
    loop {
        thread::sleep(PERIOD);
        let now = read();
        let policy = now.zip(before).map_or(SCHED_OTHER, |(now, before)| now.policy(before));
        let entries = fs::read_dir("/proc/self/task").into_iter().flatten();
        let threads = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        threads.filter(|&id| is_background(id)).for_each(|id| _ = set_policy(id, policy));
        before = now;
    }
}

/// Here and below, 0 is the calling thread.
fn is_background(thread: i32) -> bool {
    getpriority_process(Pid::from_raw(thread)).is_ok_and(|niceness| niceness > 0)
}

/// Tries it on a thread that is not needed again.
fn may_leave_idle_class() -> bool {
    let try_it = || {
        keelhaul_disk::yield_to_main_job();
        set_policy(0, SCHED_IDLE) && set_policy(0, SCHED_OTHER)
    };
    thread::Builder::new().spawn(try_it).is_ok_and(|trial| trial.join().is_ok_and(|may| may))
}

/// Says whether it was allowed. The thread keeps its niceness, and its priority at the disk. Left alone that would
/// become idle too, and a busy disk would then put off each of its writes for up to 10 s.
#[expect(unsafe_code, reason = "neither the standard library nor rustix has these system calls")]
fn set_policy(thread: i32, policy: c_int) -> bool {
    const IOPRIO_WHO_PROCESS: c_int = 1;
    /// The ordinary class, at the level that Linux derives from a niceness of 10.
    const DISK_PRIORITY: c_int = 2 << 13 | 6;
    let priority: c_int = 0;
    // SAFETY: the first call takes only numbers. The kernel's `sched_param` is one number, which it only reads.
    unsafe {
        libc::syscall(libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS, thread, DISK_PRIORITY) == 0
            && libc::syscall(libc::SYS_sched_setscheduler, thread, policy, &raw const priority) == 0
    }
}

#[test]
fn the_idle_class_is_used_unless_the_main_job_fills_the_cores_that_this_process_may_use() {
    let mut cores = CpuSet::new();
    cores.set(1);
    let policy = |ticks: &str| {
        let text =
            format!("cpu  9 9 9 999 9 9 9 9 0 0\ncpu0 0 0 0 999 0 0 0 0 0 0\ncpu1 {ticks} 0 0\nctxt 5\n");
        Ticks::parse(&text, &cores).policy(Ticks::default())
    };
    assert_eq!(policy("60 0 20 20 0 0 0 0"), SCHED_IDLE, "a fifth is idle");
    assert_eq!(policy("60 20 20 0 0 0 0 0"), SCHED_IDLE, "background work takes that fifth");
    assert_eq!(policy("70 10 20 0 0 0 0 0"), SCHED_OTHER, "it gets only what niceness gives");
    assert_eq!(policy("40 0 10 5 0 0 15 30"), SCHED_OTHER, "the network and the host take the rest");
    assert_eq!(policy("unreadable"), SCHED_OTHER);
}
