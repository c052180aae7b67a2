//! Work that leaves a node's thread.
//!
//! A [`Lane`] owns some data, and runs its jobs on that one at a time, in the order in which they were queued. Other jobs
//! need no order, and are [spawned](Scheduler::spawn). A result comes back as a [`Ticket`]. A job takes a few milliseconds
//! at most, and never waits for another. Its caller bounds the queues, by counting its tickets.
//!
//! **Queueing a job wakes nobody,** since waking a thread costs more than a small job does. The node then either
//! [runs the jobs itself](Scheduler::run_here) or [shares](Scheduler::share) them, and it ends each turn with [`Scheduler::rest`].
//!
//! No result may depend on which thread runs a job, or on how the lanes interleave. So a simulation needs no threads:
//! it runs the same jobs within those calls, in an order drawn from its seed.

mod board;
mod lane;
#[cfg(test)]
mod model;
mod sync;
mod ticket;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::Waker,
    time::Duration,
};

use rand::{SeedableRng, rngs::SmallRng};

use self::{
    board::{Board, Ready, Rest, Source},
    sync::{Mutex, thread},
};
pub use self::{
    lane::Lane,
    sync::MutexGuard as Guard,
    ticket::{Promise, Ticket},
};

/// The workers. Once it is dropped they stop, and jobs that are not begun never run.
#[derive(derive_more::Deref)]
pub struct Pool(Scheduler);

/// A handle by which any thread gives a [`Pool`] work.
#[derive(Clone)]
pub struct Scheduler(Arc<Shared>);

struct Shared {
    board: Mutex<Board>,
    last_source: AtomicU64,
    workers: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    None,
    Threads,
    Simulated,
}

impl Pool {
    /// So many threads, each of which first calls `prepare`. With none, the caller does all that it would share.
    pub fn threads(count: usize, prepare: fn()) -> std::io::Result<Self> {
        let pool = Self::new(Board::new(count, None), if count == 0 { Kind::None } else { Kind::Threads });
        for worker in 0..count {
            let scheduler = pool.0.clone();
            thread::Builder::new().name(format!("lanes-{worker}")).spawn(move || {
                prepare();
                scheduler.serve(worker);
            })?;
        }
        Ok(pool)
    }

    /// Stands in for so many threads, on the caller's.
    pub fn simulated(count: usize, seed: u64) -> Self {
        let board = Board::new(0, Some(SmallRng::seed_from_u64(seed)));
        Self::new(board, if count == 0 { Kind::None } else { Kind::Simulated })
    }

    fn new(board: Board, workers: Kind) -> Self {
        Self(Scheduler(Arc::new(Shared { board: Mutex::new(board), last_source: 0.into(), workers })))
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        let (sleepers, _unbegun) = self.0.0.board.lock().stop();
        sleepers.iter().for_each(thread::Thread::unpark);
    }
}

impl Scheduler {
    /// A lane that owns `state`. The workers take turns at being a lane's home.
    pub fn lane<S: Send + 'static>(&self, state: S) -> Lane<S> {
        let home = self.0.board.lock().next_home();
        Lane::new(self.clone(), home, state)
    }

    /// Queues a job that any worker may do at any time.
    pub fn spawn<R: Send + 'static>(&self, job: impl FnOnce() -> R + Send + 'static) -> Ticket<R> {
        let source = self.new_source();
        let (promise, ticket) = ticket::pair(self, Some(source));
        self.post(Ready { source, home: None, work: Box::new(move || promise.keep(job())) });
        ticket
    }

    /// The same for a job without a result, such as freeing memory.
    pub fn push(&self, job: impl FnOnce() + Send + 'static) {
        self.post(Ready { source: self.new_source(), home: None, work: Box::new(job) });
    }

    /// A ticket for a result that several jobs make together.
    pub fn promise<R>(&self) -> (Promise<R>, Ticket<R>) {
        ticket::pair(self, None)
    }

    /// A seed for a hash whose collisions steer the work. Without real threads it is fixed, so that a simulation repeats.
    pub fn hash_seed(&self) -> u64 {
        use std::hash::{BuildHasher, RandomState};
        if self.0.workers == Kind::Threads { RandomState::new().hash_one(0) } else { 0 }
    }

    /// Has the workers begin what is queued. The caller wakes one at most, and that one wakes the rest.
    pub fn share(&self) {
        match self.0.workers {
            Kind::None => self.run_here(),
            Kind::Simulated => self.simulate(),
            Kind::Threads => {
                let mut board = self.0.board.lock();
                let sleeper = if board.is_anybody_called() { None } else { board.call() };
                drop(board);
                sleeper.inspect(|thread| thread.unpark());
            }
        }
    }

    /// Does every job that no worker has begun, and any that follow from those.
    pub fn run_here(&self) {
        while self.help(None) {}
    }

    /// Ends a turn of the node: shares what is left, and says when to take the next. That is `now` if a ticket has come
    /// due since the last call, and otherwise the next one that does calls the `waker`.
    ///
    /// A worker may have been woken and have no core. So the caller does any job that has waited for too long.
    pub fn rest(&self, now: Duration, waker: Waker) -> Duration {
        self.share();
        let rest = self.0.board.lock().rest(now, waker);
        match rest {
            Rest::Until(time) => time,
            Rest::Run(overdue) => {
                (overdue.work)();
                now
            }
        }
    }

    fn new_source(&self) -> Source {
        self.0.last_source.fetch_add(1, Ordering::Relaxed)
    }

    fn post(&self, ready: Ready) {
        let refused = self.0.board.lock().post(ready);
        drop(refused);
    }

    /// Does one job, and says whether there was any.
    fn help(&self, wanted: Option<Source>) -> bool {
        let ready = self.0.board.lock().take_for_helper(wanted);
        ready.map(|ready| (ready.work)()).is_some()
    }

    /// Lets simulated workers get on a little.
    fn simulate(&self) {
        let next = || self.0.board.lock().take_by_chance();
        while self.0.workers == Kind::Simulated
            && let Some(ready) = next()
        {
            (ready.work)();
        }
    }

    /// The life of a worker.
    fn serve(&self, worker: usize) {
        let _abort = AbortOnPanic;
        loop {
            let mut board = self.0.board.lock();
            if board.is_stopped {
                return;
            }
            if let Some(ready) = board.take_for_worker(worker) {
                // Each wakes two, so that all are soon awake and none is kept long from its own job.
                let sleepers = [board.call(), board.call()];
                drop(board);
                sleepers.iter().flatten().for_each(thread::Thread::unpark);
                (ready.work)();
            } else {
                board.fall_asleep(worker, thread::current());
                drop(board);
                thread::park();
            }
        }
    }
}

/// A job that panics leaves its lane half changed, and others waiting for it.
struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() && !cfg!(test) {
            std::process::abort();
        }
    }
}
