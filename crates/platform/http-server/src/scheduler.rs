//! Runs a port's tasks in the order that the [`FairQueue`] gives, on as few threads as keep up.
//!
//! Tokio's own queue is first come, first served, and spreads tasks over all its threads. So a flood would delay
//! everybody, nobody could say how long a request had waited, and most of a call's cost would go into waking threads and
//! moving memory between cores. Here tokio runs only the sockets, the timers and one *runner* for each thread.

use std::{
    cell::RefCell,
    io::{self, PipeWriter, Write},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use async_task::Runnable;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe,
    runtime::Handle,
    sync::Notify,
    task::{coop::has_budget_remaining, yield_now},
    time::timeout_at,
};

use crate::fair_queue::{FairQueue, Share, Turn};

/// A byte in either direction takes this much from its share's bucket, which so refills at 64 MB a second.
/// That is twice what a broker needs for half the peak in JSON, with each transaction in a request of its own.
const BYTE_TIME: Duration = Duration::from_nanos(16);
/// A step that takes longer than this takes its time from the bucket too.
const LONG_STEP: Duration = Duration::from_millis(1);
/// Another runner is woken whenever steps have been waiting for this long.
const BEHIND: Duration = Duration::from_micros(150);
/// A runner lets tokio look at the sockets after so many steps.
const STEPS_PER_POLL: usize = 16;

thread_local! {
    static CURRENT: RefCell<Option<Step>> = const { RefCell::new(None) };
}

/// The step that this thread is running.
struct Step {
    task: Arc<Task>,
    since: Instant,
    is_shed: bool,
    /// What it has received and sent, and the share that it was in when it last did.
    bytes: usize,
    payer: Share,
}

fn with_current<T>(read: impl FnOnce(&mut Step) -> T) -> Option<T> {
    CURRENT.with_borrow_mut(|current| current.as_mut().map(read))
}

/// Spawns a task in the share of the one that is running.
pub fn spawn(future: impl Future<Output = ()> + Send + 'static) {
    spawn_child(false, future);
}

/// As [`spawn`]. A new request has waited since the socket that brought it was ready.
pub(crate) fn spawn_child(is_new: bool, future: impl Future<Output = ()> + Send + 'static) {
    match with_current(|step| (step.task.scheduler.task(step.task.place().share, is_new), step.since)) {
        Some((task, since)) => task.start(since, future),
        None => drop(tokio::spawn(future)),
    }
}

/// When the running task was woken. In a request's first step, that is when it reached the socket.
pub fn waiting_since() -> Instant {
    with_current(|step| step.since).unwrap_or_else(Instant::now)
}

/// Whether a request that begins in this step has waited too long, and should be refused as cheaply as possible.
pub fn is_shed() -> bool {
    with_current(|step| step.is_shed).unwrap_or(false)
}

/// Counts bytes that the running step receives or sends.
pub(crate) fn count_bytes(bytes: usize) {
    with_current(|step| (step.bytes, step.payer) = (step.bytes + bytes, step.task.place().share));
}

pub(crate) fn current_task() -> Option<Arc<Task>> {
    with_current(|step| step.task.clone())
}

/// A connection, a stream of HTTP/2, or something that one of them has spawned.
pub(crate) struct Task {
    scheduler: Arc<Scheduler>,
    place: Mutex<Place>,
}

/// Where a task queues when it is next woken.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub share: Share,
    /// Whether that step would begin a request.
    pub is_new: bool,
}

impl Task {
    pub fn place(&self) -> MutexGuard<'_, Place> {
        self.place.lock().expect("nothing panics under this lock")
    }

    pub fn start(self: Arc<Self>, since: Instant, future: impl Future<Output = ()> + Send + 'static) {
        let task = self.clone();
        let (runnable, handle) = async_task::spawn(future, move |runnable| task.queue(runnable, None));
        handle.detach();
        self.queue(runnable, Some(since));
    }

    fn queue(self: &Arc<Self>, runnable: Runnable, since: Option<Instant>) {
        let (Place { share, is_new }, now) = (*self.place(), Instant::now());
        let mut state = self.scheduler.lock();
        if state.queue.is_empty() {
            state.behind_since = now;
        }
        state.queue.push(share, is_new, since.unwrap_or(now), (runnable, self.clone()));
        let is_first = !std::mem::replace(&mut state.has_runner, true);
        let is_behind = state.is_behind(now);
        drop(state);
        if is_first {
            self.scheduler.wake_first_runner();
        } else if is_behind {
            self.scheduler.add_runner();
        }
    }
}

pub(crate) struct Scheduler {
    state: Mutex<State>,
    /// Wakes a runner.
    wanted: Notify,
    /// Does the same, by way of the thread that watches the sockets.
    doorbell: PipeWriter,
    runtime: Handle,
}

struct State {
    queue: FairQueue<(Runnable, Arc<Task>)>,
    awake: usize,
    /// Whether a runner is awake, or is being woken.
    has_runner: bool,
    /// When the queue was last empty, or was last given another runner.
    behind_since: Instant,
}

impl State {
    /// True at most once in each [`BEHIND`].
    fn is_behind(&mut self, now: Instant) -> bool {
        let is_behind = !self.queue.is_empty() && now > self.behind_since + BEHIND;
        if is_behind {
            self.behind_since = now;
        }
        is_behind
    }
}

impl Scheduler {
    /// Starts the runners on the current runtime.
    pub fn start() -> io::Result<Arc<Self>> {
        let runtime = Handle::current();
        let threads = runtime.metrics().num_workers();
        let state = State {
            queue: FairQueue::new(threads),
            awake: threads,
            has_runner: true,
            behind_since: Instant::now(),
        };
        let (rings, doorbell) = io::pipe()?;
        let scheduler = Arc::new(Self { state: Mutex::new(state), wanted: Notify::new(), doorbell, runtime });
        tokio::spawn(scheduler.clone().answer_doorbell(pipe::Receiver::from_owned_fd(rings.into())?));
        (0..threads).for_each(|_| drop(tokio::spawn(scheduler.clone().run())));
        Ok(scheduler)
    }

    pub fn task(self: &Arc<Self>, share: Share, is_new: bool) -> Arc<Task> {
        Arc::new(Task { scheduler: self.clone(), place: Mutex::new(Place { share, is_new }) })
    }

    /// A task that is woken from outside has tokio wake two of its threads, and the work then wanders between them.
    fn wake_first_runner(&self) {
        if Handle::try_current().is_ok() || (&self.doorbell).write(&[0]).is_err() {
            self.wanted.notify_one();
        }
    }

    async fn answer_doorbell(self: Arc<Self>, mut rings: pipe::Receiver) {
        while rings.read(&mut [0; 64]).await.is_ok() {
            self.wanted.notify_one();
        }
    }

    /// Tokio keeps the last task that a thread has woken for that same thread. The empty task takes that place, so
    /// that the runner goes to another thread, which afterwards also watches the sockets.
    fn add_runner(&self) {
        self.wanted.notify_one();
        self.runtime.spawn(async {});
    }

    async fn run(self: Arc<Self>) {
        loop {
            let Err(released_at) = self.run_steps() else {
                yield_now().await;
                continue;
            };
            match released_at {
                Some(time) => drop(timeout_at(time.into(), self.wanted.notified()).await),
                None => self.wanted.notified().await,
            }
            let mut state = self.lock();
            (state.awake, state.has_runner) = (state.awake + 1, true);
        }
    }

    /// Runs a few steps. If none is left, the runner counts as asleep, and the error says until when at most.
    fn run_steps(&self) -> Result<(), Option<Instant>> {
        let (mut now, processor_time_before) = (Instant::now(), processor_time());
        let mut state = self.lock();
        for _ in (0..STEPS_PER_POLL).take_while(|_| has_budget_remaining()) {
            let Turn { step: (runnable, task), since, is_shed, claim } =
                state.queue.next(now).inspect_err(|_| {
                    state.awake -= 1;
                    (state.has_runner, state.behind_since) = (state.awake > 0, now);
                })?;
            let needs_help = claim.is_heavy || state.is_behind(now);
            drop(state);
            if needs_help {
                self.add_runner();
            }

            CURRENT.set(Some(Step { task, since, is_shed, bytes: 0, payer: claim.share }));
            runnable.run();
            let Step { bytes, payer, .. } = CURRENT.take().expect("steps do not nest");
            let began = std::mem::replace(&mut now, Instant::now());
            let (mut time, mut spent) = (now - began, BYTE_TIME * bytes as u32);
            if time > LONG_STEP {
                // A step is not to blame for a time in which the process did not run.
                time = time.min(processor_time() - processor_time_before);
                spent += time;
            }

            state = self.lock();
            state.queue.finish(claim, time);
            state.queue.spend(payer, spent, now);
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }
}

/// What this thread has used.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
