//! Keeps background threads in Linux's idle class, unless they starve there.
//!
//! Niceness divides one core fairly, but does not say on which core a thread wakes. One that runs background work looks
//! busy, so the threads that brokers wait for crowd on the others. A core that runs only `SCHED_IDLE` counts as free.
//!
//! But that class gets next to nothing of cores that are always full. So a thread that starves goes back to its
//! niceness for a while. Only a process with the right to do that, such as `LimitNICE` gives, uses the class at all.

use std::{
    collections::BTreeMap,
    fs, thread,
    time::{Duration, Instant},
};

use libc::{SCHED_IDLE, SCHED_OTHER, c_int};
use rustix::process::{Pid, getpriority_process};

const PERIOD: Duration = Duration::from_millis(100);
/// A thread starves if it wants a core and gets less than one part in so many. Its niceness would give it a tenth.
const STARVED_DIVISOR: u32 = 8;
/// It keeps its niceness for this long after it last starved.
const RELIEF: Duration = Duration::from_secs(1);

/// What one look at a thread shows.
#[derive(Clone, Copy)]
struct Look {
    at: Instant,
    is_runnable: bool,
    processor_time: Duration,
}

struct Watched {
    last: Look,
    relieved_until: Instant,
}

impl Watched {
    /// The scheduling policy that it should have now.
    fn review(&mut self, look: Look) -> c_int {
        let last = std::mem::replace(&mut self.last, look);
        let got = look.processor_time.saturating_sub(last.processor_time);
        if last.is_runnable && look.is_runnable && got * STARVED_DIVISOR < look.at - last.at {
            self.relieved_until = look.at + RELIEF;
        }
        if look.at < self.relieved_until { SCHED_OTHER } else { SCHED_IDLE }
    }
}

/// Looks after this process's background threads for ever. They are those that are nicer than the calling one.
pub fn supervise() {
    if !may_return_from_idle_class() {
        return tracing::info!("may not leave the idle class, so background work only has a high niceness");
    }
    let (own_niceness, mut watched) = (getpriority_process(None).unwrap_or_default(), BTreeMap::new());
    while let Ok(entries) = fs::read_dir("/proc/self/task") {
        let ids = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let is_background =
            |&id: &i32| getpriority_process(Pid::from_raw(id)).is_ok_and(|it| it > own_niceness);
        let mut before = std::mem::take(&mut watched);
        for (id, look) in ids.filter(is_background).filter_map(|id| Some((id, look_at(id)?))) {
            let mut thread = before.remove(&id).unwrap_or(Watched { last: look, relieved_until: look.at });
            set_policy(id, thread.review(look));
            watched.insert(id, thread);
        }
        thread::sleep(PERIOD);
    }
}

/// Tries it on a thread that is not needed again.
fn may_return_from_idle_class() -> bool {
    let try_it = || {
        keelhaul_disk::yield_to_main_job();
        set_policy(0, SCHED_IDLE) && set_policy(0, SCHED_OTHER)
    };
    thread::Builder::new().spawn(try_it).is_ok_and(|trial| trial.join().is_ok_and(|may| may))
}

fn look_at(id: i32) -> Option<Look> {
    let read = |file| fs::read_to_string(format!("/proc/self/task/{id}/{file}")).ok();
    let is_runnable = read("stat")?.rsplit_once(") ")?.1.starts_with('R');
    let processor_time = Duration::from_nanos(read("schedstat")?.split(' ').next()?.parse().ok()?);
    Some(Look { at: Instant::now(), is_runnable, processor_time })
}

/// Says whether it was allowed. The thread keeps its niceness, and 0 is the calling one.
#[expect(unsafe_code, reason = "neither the standard library nor rustix has this system call")]
fn set_policy(id: i32, policy: c_int) -> bool {
    let priority: c_int = 0;
    // SAFETY: the kernel's `sched_param` is this one number, which it only reads.
    unsafe { libc::syscall(libc::SYS_sched_setscheduler, id, policy, &raw const priority) == 0 }
}

#[test]
fn a_thread_leaves_the_idle_class_only_while_it_wants_a_core_and_gets_none() {
    let mut look = Look { at: Instant::now(), is_runnable: false, processor_time: Duration::ZERO };
    let mut thread = Watched { last: look, relieved_until: look.at };
    let mut policies = |periods, is_runnable, percent: u32| {
        let next = |_| {
            let processor_time = look.processor_time + PERIOD * percent / 100;
            look = Look { at: look.at + PERIOD, is_runnable, processor_time };
            if thread.review(look) == SCHED_IDLE { 'i' } else { 'n' }
        };
        (0..periods).map(next).collect::<String>()
    };
    assert_eq!(policies(2, false, 0), "ii", "it sleeps");
    assert_eq!(policies(3, true, 30), "iii", "it finds time to spare");
    assert_eq!(policies(1, false, 0) + &policies(2, true, 0), "iin", "it starves");
    assert_eq!(policies(20, true, 10), "n".repeat(20), "the cores stay full");
    assert_eq!(policies(11, true, 100), "nnnnnnnnnii", "they are free again");
}
