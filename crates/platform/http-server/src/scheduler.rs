//! Runs a port's tasks in the order that the [`FairQueue`] gives, on as few threads as keep up.
//!
//! Tokio's own queue is first come, first served, and spreads tasks over all its threads. So a flood would delay
//! everybody, nobody could say how long a request had waited, and most of a call's cost would go into waking threads and
//! moving memory between cores. Here tokio only watches the sockets and the timers, and has no thread of its own.
//!
//! The first thread works in *turns*: it looks at the sockets, and runs the steps that wait. It sleeps only when there
//! are none, so the busier it is, the more each turn takes in, and a quiet port adds no wait. Each further thread is the
//! *helper* of the one before, which calls it when it is [`BEHIND`].

use std::{
    cell::RefCell,
    future::poll_fn,
    io,
    mem::replace,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Poll, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use async_task::Runnable;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    runtime::Runtime,
    task::yield_now,
    time::{sleep, timeout_at},
};

use crate::{
    Owner,
    fair_queue::{FairQueue, Share, Turn},
};

/// A turn ends after this long, even if steps still wait.
const TURN: Duration = Duration::from_micros(200);
/// A thread calls its helper when more than this much work waits for each that is at work. That is several times what
/// a wake-up costs.
const BEHIND: Duration = Duration::from_micros(500);
/// A helper also joins in if one step has kept the thread before it for this long.
const STUCK: Duration = Duration::from_millis(4);
/// How often cancelled tasks are taken out of the queue. In a share that is held back they would stay, with their memory.
const SWEEP_PERIOD: Duration = Duration::from_millis(100);
const WATCH_PERIOD: Duration = Duration::from_millis(100);
/// A byte in either direction takes this much from its share's bucket, which so refills at 64 MB a second.
/// That is twice what a broker needs for half the peak in JSON, with each transaction in a request of its own.
const BYTE_TIME: Duration = Duration::from_nanos(16);
/// A step that takes longer than this takes its time from the bucket too.
const LONG_STEP: Duration = Duration::from_millis(1);

thread_local! {
    static CURRENT: RefCell<Option<Step>> = const { RefCell::new(None) };
}

/// The step that this thread is running.
struct Step {
    task: Arc<Task>,
    since: Instant,
    is_shed: bool,
    /// The share whose turn it has, until it has passed that on to a request that may show a key.
    turn: Option<Share>,
    /// Whether it is a newcomer's first, and has waited too long. It is not yet known who is to blame for that.
    is_overdue: bool,
    /// To whom it has given a stranger's connection.
    welcomed: Option<Owner>,
    /// What it has received and sent, and the share that it was in when it last did.
    bytes: usize,
    payer: Share,
}

fn with_current<T>(read: impl FnOnce(&mut Step) -> T) -> Option<T> {
    CURRENT.with_borrow_mut(|current| current.as_mut().map(read))
}

/// Spawns a task in the share of the one that is running.
pub fn spawn(future: impl Future<Output = ()> + Send + 'static) {
    spawn_in(with_current(|step| step.task.place().share).unwrap_or(Share::Common), future);
}

/// Spawns a task in any share.
pub fn spawn_in(share: Share, future: impl Future<Output = ()> + Send + 'static) {
    match with_current(|step| (step.task.scheduler.task(share, false), step.since)) {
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

/// Gives the running task's next step a head start. It is for an answer that is ready so soon that a second wait in
/// the queue would be much of its time.
pub fn hurry_next_step() {
    with_current(|step| step.task.is_hurried.store(true, Relaxed));
}

/// Has the running step's request refused, however soon it has come to be run.
pub(crate) fn shed_current() {
    with_current(|step| step.is_shed = true);
}

/// Notes that a connection has shown its first key. If it has waited too long, and its owner `is_to_blame`, that
/// request is refused.
pub(crate) fn welcome_current(owner: Owner, is_to_blame: bool) {
    with_current(|step| {
        step.welcomed = Some(owner);
        step.is_shed |= step.is_overdue && is_to_blame;
    });
}

/// Counts bytes that the running step receives or sends.
pub(crate) fn count_bytes(bytes: usize) {
    with_current(|step| (step.bytes, step.payer) = (step.bytes + bytes, step.task.place().share));
}

/// Changes where the running task queues from now on.
pub(crate) fn move_current(change: impl FnOnce(&mut Place)) {
    with_current(|step| change(&mut step.task.place()));
}

/// A connection, a stream of HTTP/2, or something that one of them has spawned.
pub(crate) struct Task {
    scheduler: Arc<Scheduler>,
    place: Mutex<Place>,
    /// A connection shares this with its streams.
    is_cancelled: Arc<AtomicBool>,
    /// Whether its next step gets a head start.
    is_hurried: AtomicBool,
    /// Whether its next step goes before the others of its share, as it may show whose its connection is.
    shows_key: AtomicBool,
    is_queued: AtomicBool,
    /// Whether it has had a step as a newcomer.
    has_begun: AtomicBool,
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
        lock(&self.place)
    }

    /// A task for a new request, which begins in this one's share, and is cancelled with it.
    pub fn child(&self) -> Arc<Self> {
        let (scheduler, place) = (self.scheduler.clone(), Place { is_new: true, ..*self.place() });
        Arc::new(Self {
            scheduler,
            place: place.into(),
            is_cancelled: self.is_cancelled.clone(),
            is_queued: false.into(),
            is_hurried: false.into(),
            shows_key: false.into(),
            has_begun: false.into(),
        })
    }

    /// Has its first step follow the running one. Each step can do that for only one, so nobody jumps the queue for long.
    pub fn may_show_key(&self) {
        if let Some(share) = with_current(|step| step.turn.take()).flatten() {
            *self.place() = Place { share, is_new: false };
            self.shows_key.store(true, Relaxed);
        }
    }

    /// Has it dropped, in place of its next step.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }

    /// Whether it has something to do, and waits for its turn.
    pub fn is_queued(&self) -> bool {
        self.is_queued.load(Relaxed)
    }

    pub fn start(self: Arc<Self>, since: Instant, future: impl Future<Output = ()> + Send + 'static) {
        let task = self.clone();
        let queue = move |runnable| task.queue(runnable, Instant::now());
        let (runnable, handle) = async_task::spawn(future, queue);
        handle.detach();
        self.queue(runnable, since);
    }

    fn queue(self: &Arc<Self>, runnable: Runnable, since: Instant) {
        let Place { share, is_new } = *self.place();
        self.is_queued.store(true, Relaxed);
        let mut state = lock(&self.scheduler.state);
        state.queue.push(share, is_new, since, (runnable, self.clone()));
        if self.shows_key.swap(false, Relaxed) {
            state.queue.put_newest_first(share);
        }
        if self.is_hurried.swap(false, Relaxed) {
            state.queue.hurry(share);
        }
        state.announce();
    }
}

pub(crate) struct Scheduler {
    state: Mutex<State>,
    /// It runs only between steps, on whichever thread looks at the sockets.
    pub runtime: Runtime,
}

struct State {
    queue: FairQueue<(Runnable, Arc<Task>)>,
    /// Whether a step has been queued, or a turn cut short, since a thread last found none that may run.
    has_news: bool,
    /// The first thread, while it waits for that.
    sleeper: Option<Waker>,
    swept_at: Instant,
}

impl State {
    fn announce(&mut self) {
        self.has_news = true;
        self.sleeper.take().into_iter().for_each(Waker::wake);
    }
}

impl Scheduler {
    /// Starts threads that last as long as the process.
    pub fn start(threads: usize) -> io::Result<Arc<Self>> {
        let state = State {
            queue: FairQueue::new(threads),
            has_news: false,
            sleeper: None,
            swept_at: Instant::now(),
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let scheduler = Arc::new(Self { state: Mutex::new(state), runtime });
        scheduler.runtime.spawn(scheduler.clone().watch_for_standstills());
        Worker::start(&scheduler, 0..threads, Worker::lead)?;
        Ok(scheduler)
    }

    /// The queue cannot tell a standstill from a time in which nothing came.
    async fn watch_for_standstills(self: Arc<Self>) {
        loop {
            let began = Instant::now();
            sleep(WATCH_PERIOD).await;
            lock(&self.state)
                .queue
                .excuse_newcomers(began.elapsed().saturating_sub(WATCH_PERIOD), Instant::now());
        }
    }

    pub fn task(self: &Arc<Self>, share: Share, is_new: bool) -> Arc<Task> {
        let place = Place { share, is_new }.into();
        Arc::new(Task {
            scheduler: self.clone(),
            place,
            is_cancelled: Arc::default(),
            is_queued: false.into(),
            is_hurried: false.into(),
            shows_key: false.into(),
            has_begun: false.into(),
        })
    }

    /// Looks at the sockets and timers, and goes on doing so until a step waits.
    async fn news(&self) {
        yield_now().await;
        // Tokio's own tasks run only before it looks. What that look woke must not wait for another whole turn.
        yield_now().await;
        let has_news = poll_fn(|context| {
            let mut state = lock(&self.state);
            state.sleeper = (!state.has_news).then(|| context.waker().clone());
            if state.has_news { Poll::Ready(()) } else { Poll::Pending }
        });
        has_news.await
    }

    /// Runs steps for a [`TURN`]. If none is left before that, the error says when one that is held back may run.
    fn run_steps(&self) -> Result<(), Option<Instant>> {
        let (mut now, processor_time_before) = (Instant::now(), processor_time());
        let (end, mut state) = (now + TURN, lock(&self.state));
        if now > state.swept_at + SWEEP_PERIOD {
            state.swept_at = now;
            let cancelled = state.queue.extract(|(_, task)| task.is_cancelled());
            // Dropping them wakes others, which takes the lock.
            drop((state, cancelled));
            (state, now) = (lock(&self.state), Instant::now());
        }
        while now < end {
            let Turn { step: (runnable, task), since, is_shed, claim } =
                state.queue.next(now).inspect_err(|_| state.has_news = false)?;
            drop(state);

            task.is_queued.store(false, Relaxed);
            let runnable = Some(runnable).filter(|_| !task.is_cancelled());
            // A later step follows a handshake, beside which a refusal would save next to nothing.
            let is_overdue =
                claim.share == Share::Newcomers && !task.has_begun.swap(true, Relaxed) && is_shed;
            let is_shed = is_shed && claim.share != Share::Newcomers;
            CURRENT.set(Some(Step {
                task,
                since,
                is_shed,
                turn: Some(claim.share),
                is_overdue,
                welcomed: None,
                bytes: 0,
                payer: claim.share,
            }));
            // This gives the step tokio's budget, so that it ends even if its socket is always ready.
            self.runtime.handle().block_on(async { runnable.map(Runnable::run) });
            let Step { bytes, payer, welcomed, .. } = CURRENT.take().expect("steps do not nest");
            let began = replace(&mut now, Instant::now());
            let (mut time, mut spent) = (now - began, BYTE_TIME * bytes as u32);
            if time > LONG_STEP {
                // A step is not to blame for a time in which the process did not run.
                time = time.min(processor_time() - processor_time_before);
                spent += time;
            }

            state = lock(&self.state);
            if let Some(owner) = welcomed {
                state.queue.vouch_for_newcomers(owner, now);
            }
            state.queue.finish(claim, time);
            state.queue.spend(payer, spent, now);
        }
        // Another thread may have found nothing that it could run only because this one held a place.
        state.has_news = true;
        Ok(())
    }
}

/// One of the port's threads.
struct Worker {
    scheduler: Arc<Scheduler>,
    /// How many threads come before it.
    rank: u32,
    activity: Arc<Mutex<Activity>>,
    helper: Option<Thread>,
}

/// What a thread's helper knows of it.
#[derive(Clone, Copy)]
enum Activity {
    Behind,
    WorkingSince(Instant),
    IdleSince(Instant),
}

impl Activity {
    fn needs_help(self) -> bool {
        matches!(self, Self::Behind) || matches!(self, Self::WorkingSince(time) if time.elapsed() >= STUCK)
    }

    /// Whether the helper has stopped watching it, and must be woken for its next turn.
    fn is_dormant(self) -> bool {
        matches!(self, Self::IdleSince(time) if time.elapsed() >= STUCK)
    }
}

impl Worker {
    /// Starts a thread that does `work`, and the chain of its helpers.
    fn start(
        scheduler: &Arc<Scheduler>,
        ranks: Range<usize>,
        work: impl FnOnce(Self) + Send + 'static,
    ) -> io::Result<Thread> {
        let activity = Arc::new(Mutex::new(Activity::IdleSince(Instant::now())));
        let (watched, rest) = (activity.clone(), ranks.start + 1..ranks.end);
        let help: Box<dyn FnOnce(Self) + Send> = Box::new(move |helper| helper.help(&watched));
        let helper = (!rest.is_empty()).then(|| Self::start(scheduler, rest, help)).transpose()?;
        let worker = Self { scheduler: scheduler.clone(), rank: ranks.start as u32, activity, helper };
        Ok(thread::Builder::new().name("port".into()).spawn(move || work(worker))?.thread().clone())
    }

    fn lead(self) {
        loop {
            let released_at = self.take_turn().err().flatten();
            self.scheduler.runtime.block_on(async {
                match released_at {
                    Some(time) => drop(timeout_at(time.into(), self.scheduler.news()).await),
                    None => self.scheduler.news().await,
                }
            });
        }
    }

    fn help(self, watched: &Mutex<Activity>) {
        loop {
            if lock(watched).needs_help() {
                self.work_off_backlog();
            }
            if lock(watched).is_dormant() { thread::park() } else { thread::park_timeout(STUCK) }
        }
    }

    fn work_off_backlog(&self) {
        // If another thread is at the sockets, this leaves them to it.
        let look_at_sockets = || self.scheduler.runtime.block_on(yield_now());
        look_at_sockets();
        loop {
            let outcome = self.take_turn();
            look_at_sockets();
            match outcome {
                Ok(()) => {}
                // Only the first thread waits for shares that are held back.
                Err(Some(_)) => return lock(&self.scheduler.state).announce(),
                Err(None) => return,
            }
        }
    }

    fn take_turn(&self) -> Result<(), Option<Instant>> {
        let now = Instant::now();
        let is_behind = lock(&self.scheduler.state).queue.backlog(now) > BEHIND * (self.rank + 1);
        let activity = if is_behind { Activity::Behind } else { Activity::WorkingSince(now) };
        if replace(&mut *lock(&self.activity), activity).is_dormant() || is_behind {
            self.helper.iter().for_each(Thread::unpark);
        }
        let outcome = self.scheduler.run_steps();
        *lock(&self.activity) = Activity::IdleSince(Instant::now());
        outcome
    }
}

/// Locks a mutex under which nothing panics.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

/// What this thread has used.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// The helper finds only steps that it may not run, as the first thread has the one place of the heavy shares.
#[test]
fn steps_that_a_helper_had_to_leave_are_run_though_nothing_more_comes() {
    let (scheduler, share) = (Scheduler::start(2).unwrap(), Share::Calls(1));
    let (done, finished) = std::sync::mpsc::channel();
    lock(&scheduler.state).queue.spend(share, Duration::from_millis(99), Instant::now());
    for _ in 0..2 {
        let done = done.clone();
        scheduler.task(share, false).start(Instant::now(), async move {
            thread::sleep(5 * STUCK);
            done.send(()).unwrap();
        });
    }
    (0..2).for_each(|_| finished.recv_timeout(Duration::from_secs(10)).expect("the port is asleep"));
}

#[test]
fn a_task_of_tokios_hears_its_socket_before_the_next_turn() {
    use std::io::Write;

    let (scheduler, (done, finished)) = (Scheduler::start(1).unwrap(), std::sync::mpsc::channel());
    let (mut near, far) = std::os::unix::net::UnixStream::pair().unwrap();
    let (heard, listening) = (done.clone(), done.clone());
    scheduler.runtime.spawn(async move {
        far.set_nonblocking(true).unwrap();
        let far = tokio::net::UnixStream::from_std(far).unwrap();
        listening.send("listening").unwrap();
        far.readable().await.unwrap();
        heard.send("heard").unwrap();
    });
    assert_eq!(finished.recv(), Ok("listening"));
    scheduler.task(Share::Calls(1), false).start(Instant::now(), async move {
        near.write_all(b"!").unwrap();
        spawn(async move { done.send("the next turn").unwrap() });
        thread::sleep(TURN);
    });
    assert_eq!([finished.recv(), finished.recv()], [Ok("heard"), Ok("the next turn")]);
}
