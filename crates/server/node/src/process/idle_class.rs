//! Keeps background threads in Linux's idle class, while the cores have time to spare.
//!
//! Niceness divides one core fairly, but does not say on which core a thread wakes. One that runs background work looks
//! busy, so the threads that brokers wait for crowd on the others. A core that runs only `SCHED_IDLE` counts as free.
//!
//! But that class gets next to nothing of cores that are always full, not even the time to die when it is killed. There
//! the threads go back to their niceness. Only a process with the right to do that, such as `LimitNICE` gives, uses the
//! class at all.

use std::{
    collections::{BTreeMap, VecDeque},
    fs, thread,
    time::Duration,
};

use keelhaul_protocol::Role;
use libc::{SCHED_IDLE, SCHED_OTHER, c_int};
use rustix::{
    process::{Pid, getpriority_process},
    thread::{CpuSet, sched_getaffinity},
};

const PERIOD: Duration = Duration::from_millis(250);
/// The cores are judged over so many, since a short surge of the main job is when the class helps most.
const PERIODS: usize = 6;
/// The main job must leave more than one part in so many of the cores, as niceness alone would give up to a tenth.
const SPARE_DIVISOR: u32 = 8;
/// Other work of a low priority counts as spare time too. So a thread that gets less than that part of a core for this many
/// periods also ends the class.
const STARVED_PERIODS: u32 = 2;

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
        if spare * u64::from(SPARE_DIVISOR) > all { SCHED_IDLE } else { SCHED_OTHER }
    }
}

/// Starts the thread that sees to it, in a node that has much background work. An executor is left out, as the archives
/// hash a shard themselves if its roots are two seconds late.
pub fn use_for(role: Role) {
    if matches!(role, Role::Archive | Role::Poster | Role::Referee) {
        _ = thread::Builder::new().name("idle-class".into()).spawn(supervise);
    }
}

/// For each background thread that was last seen ready to run: its time so far, and for how many periods that has hardly grown.
#[derive(Default)]
struct Progress(BTreeMap<i32, (Duration, u32)>);

impl Progress {
    /// Takes each thread that is ready to run, with the time that it has ever run. It says whether one is starving.
    fn review(&mut self, ready: impl IntoIterator<Item = (i32, Duration)>) -> bool {
        let before = std::mem::take(&mut self.0);
        for (thread, ran) in ready {
            let is_short = |&&(earlier, _): &&(Duration, u32)| ran < earlier + PERIOD / SPARE_DIVISOR;
            self.0.insert(thread, (ran, before.get(&thread).filter(is_short).map_or(0, |it| it.1 + 1)));
        }
        self.0.values().any(|&(_, periods)| periods >= STARVED_PERIODS)
    }
}

/// How long a thread has run, if it is running or waits for a core.
fn time_if_ready(thread: i32) -> Option<(i32, Duration)> {
    let read = |file| fs::read_to_string(format!("/proc/self/task/{thread}/{file}")).ok();
    read("stat").filter(|stat| stat.rsplit_once(") ").is_some_and(|(_, rest)| rest.starts_with('R')))?;
    Some((thread, Duration::from_nanos(read("schedstat")?.split(' ').next()?.parse().ok()?)))
}

/// Sets the policy of this process's threads of a low priority, for ever. The calling thread must not be one.
fn supervise() {
    // If the main job has a low priority too, its time cannot be told from what is spare.
    if is_background(0) || !may_leave_idle_class() {
        return tracing::info!("cannot use the scheduler's idle class, so background work is only nice");
    }
    // It judges the cores that they have.
    keelhaul_disk::keep_to_background_cores();
    let read = || Some(Ticks::parse(&fs::read_to_string("/proc/stat").ok()?, &sched_getaffinity(None).ok()?));
    let (mut earlier, mut progress, mut fed_periods) =
        (VecDeque::from([read(); PERIODS]), Progress::default(), 0);
    loop {
        thread::sleep(PERIOD);
        let entries = fs::read_dir("/proc/self/task").into_iter().flatten();
        let threads = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let threads = Vec::from_iter(threads.filter(|&id| is_background(id)));
        let is_starving = progress.review(threads.iter().copied().filter_map(time_if_ready));
        fed_periods = if is_starving { 0 } else { PERIODS.min(fed_periods + 1) };
        let (now, before) = (read(), earlier.pop_front().flatten());
        let judged = now.zip(before).filter(|_| fed_periods == PERIODS);
        let policy = judged.map_or(SCHED_OTHER, |(now, before)| now.policy(before));
        threads.into_iter().for_each(|id| _ = set_policy(id, policy));
        earlier.push_back(now);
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

#[test]
fn a_thread_starves_if_it_stays_ready_and_hardly_runs() {
    let starves = |ran_ms: &[Option<u64>]| {
        let mut progress = Progress::default();
        let busy = |period| (2, PERIOD * period);
        let mut review = |(period, ms): (u32, &Option<u64>)| {
            progress.review(ms.map(|ms| (1, Duration::from_millis(ms))).into_iter().chain([busy(period)]))
        };
        (0..).zip(ran_ms).position(&mut review)
    };
    assert_eq!(starves(&[Some(5), Some(5), Some(12), Some(12)]), Some(2));
    assert_eq!(starves(&[Some(0), Some(50), Some(100), Some(150)]), None, "it has a fifth of a core");
    assert_eq!(starves(&[Some(5), Some(5), None, Some(6), Some(6)]), None, "it has slept in between");
}
