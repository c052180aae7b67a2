//! The cores that the engine may use.
//!
//! Work that owns its data goes to the [`Scheduler`]. Work that borrows it is fork-join, on threads of its own, which a resolver starts only if it must run many rules itself. A list of tasks that share nothing mutable is handed out, and the caller goes on
//! when all are done. No result depends on which worker takes which task, or in what order. So a simulation needs
//! no threads to stand in for them: it runs the tasks one after another, in an order drawn from its seed.

use std::{
    num::NonZero,
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use keelhaul_scheduler::{Pool, Scheduler};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use rayon::{ThreadPool, ThreadPoolBuilder, Yield};

/// How long the caller waits for the last tasks before it sleeps. In a virtual machine, waking a thread takes the
/// waker some 20 µs and the sleeper far longer.
const SPIN_MAX: Duration = Duration::from_millis(1);

/// How many spin-loop hints it gives between two checks, which comes to a microsecond or two.
const PAUSES: u32 = 32;

/// A fixed number of workers, of which the calling thread is one.
pub struct Workers {
    count: NonZero<usize>,
    fork_join: ForkJoin,
    pool: Pool,
    /// Work on fewer transactions than this is done sooner on one thread than the others can be woken.
    pub size_min: usize,
    /// The transactions that wait for the calling thread. They count too, as whatever else it does delays them.
    pub backlog: usize,
    /// Whether so many keep coming that all work is shared out, however little waits.
    pub is_busy: bool,
}

enum ForkJoin {
    Unstarted,
    Threads(ThreadPool),
    Simulated(SmallRng),
}

impl Workers {
    /// Real threads. The first to fork work becomes one of them for the rest of its life, so one thread must use the engine,
    /// and only this engine.
    pub fn threads(count: NonZero<usize>) -> std::io::Result<Self> {
        Ok(Self::new(count, ForkJoin::Unstarted, Pool::threads(count.get() - 1, || ())?))
    }

    /// As [`Self::threads`], but any thread may use them, and each of the others first calls `prepare`.
    pub fn in_own_threads(count: NonZero<usize>, prepare: fn()) -> std::io::Result<Self> {
        let builder =
            ThreadPoolBuilder::new().num_threads((count.get() - 1).max(1)).start_handler(move |_| prepare());
        let pool = builder.thread_name(|index| format!("engine-{index}")).build();
        Ok(Self::new(
            count,
            ForkJoin::Threads(pool.map_err(std::io::Error::other)?),
            Pool::threads(count.get() - 1, prepare)?,
        ))
    }

    /// Has one of those others do some work, and waits for it. Any thread that it starts has their priority.
    pub fn in_background<R: Send>(&self, work: impl FnOnce() -> R + Send) -> R {
        match &self.fork_join {
            ForkJoin::Threads(pool) => pool.install(work),
            ForkJoin::Unstarted | ForkJoin::Simulated(_) => work(),
        }
    }

    /// Workers that take turns on the calling thread, in an order that `seed` decides.
    pub fn simulated(count: NonZero<usize>, seed: u64) -> Self {
        Self::new(
            count,
            ForkJoin::Simulated(SmallRng::seed_from_u64(seed)),
            Pool::simulated(count.get() - 1, seed),
        )
    }

    fn new(count: NonZero<usize>, fork_join: ForkJoin, pool: Pool) -> Self {
        Self { count, fork_join, pool, size_min: 1, backlog: 0, is_busy: false }
    }

    /// For lanes, and other jobs that own their data.
    pub fn scheduler(&self) -> &Scheduler {
        &self.pool
    }

    /// Whether they belong to a simulation, in which no thread may be started.
    pub fn are_simulated(&self) -> bool {
        matches!(self.fork_join, ForkJoin::Simulated(_))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.count.get()
    }

    /// Whether work on this many transactions is shared out.
    pub fn pay_for(&self, size: usize) -> bool {
        size > 0 && (self.is_busy || size.saturating_add(self.backlog) >= self.size_min) && self.count() > 1
    }

    /// Does `work` on every task. Together they deal with `size` transactions.
    pub fn for_each<T: Send>(
        &mut self,
        size: usize,
        mut tasks: impl Iterator<Item = T>,
        work: impl Fn(T) + Sync,
    ) {
        let (first, locals) = (tasks.next(), &mut vec![(); self.count()]);
        self.run_alongside(size, locals, tasks, |(), task| work(task), |()| first.map(&work));
    }

    /// Does `own` on the calling thread, while the others do `work` on every task. Then it helps with what is left.
    /// Each worker has the use of one of the `locals`. Tasks are begun in order, so the longest should come first.
    pub(crate) fn run_alongside<L: Send, T: Send, R>(
        &mut self,
        size: usize,
        locals: &mut [L],
        tasks: impl Iterator<Item = T>,
        work: impl Fn(&mut L, T) + Sync,
        own: impl FnOnce(&mut L) -> R,
    ) -> R {
        assert_eq!(locals.len(), self.count(), "each worker has a local of its own");
        let is_shared = self.pay_for(size);
        if is_shared && matches!(self.fork_join, ForkJoin::Unstarted) {
            let builder = ThreadPoolBuilder::new().num_threads(self.count()).use_current_thread();
            // If they cannot be started now, the caller does their work.
            let pool = builder.thread_name(|index| format!("engine-{index}")).build();
            self.fork_join = pool.map_or(ForkJoin::Unstarted, ForkJoin::Threads);
        }
        match &mut self.fork_join {
            ForkJoin::Threads(pool) if is_shared => fork_join(pool, locals, tasks, work, own),
            ForkJoin::Simulated(random) if is_shared => {
                let mut tasks = Vec::from_iter(tasks);
                tasks.shuffle(random);
                let later = tasks.split_off(random.random_range(0..=tasks.len()));
                let mut run = |locals: &mut [L], tasks: Vec<T>| {
                    for task in tasks {
                        work(&mut locals[random.random_range(0..self.count.get())], task);
                    }
                };
                run(locals, tasks);
                let result = own(&mut locals[0]);
                run(locals, later);
                result
            }
            _ => {
                tasks.for_each(|task| work(&mut locals[0], task));
                own(&mut locals[0])
            }
        }
    }
}

fn fork_join<L: Send, T: Send, R>(
    pool: &ThreadPool,
    locals: &mut [L],
    tasks: impl Iterator<Item = T>,
    work: impl Fn(&mut L, T) + Sync,
    own: impl FnOnce(&mut L) -> R,
) -> R {
    let (own_local, others) = locals.split_first_mut().expect("there is at least one worker");
    let tasks = Vec::from_iter(tasks.map(|task| Mutex::new(Some(task))));
    let helpers = others.len().min(tasks.len());
    let (next, unfinished) = (AtomicUsize::new(0), AtomicUsize::new(helpers));
    // A thread that is slow to wake only does fewer tasks.
    let drain = |local: &mut L| {
        while let Some(task) = tasks.get(next.fetch_add(1, Ordering::Relaxed)) {
            let task = task.lock().ok().and_then(|mut task| task.take());
            work(local, task.expect("each task is taken once"));
        }
    };
    let help = |local: &mut L| {
        drain(local);
        unfinished.fetch_sub(1, Ordering::Relaxed);
    };
    pool.in_place_scope(|scope| {
        // The caller has the most to do, so it wakes one thread, and that one wakes the rest.
        if let Some((first, rest)) = others[..helpers].split_first_mut() {
            scope.spawn(|scope| {
                rest.iter_mut().for_each(|local| scope.spawn(|_| help(local)));
                help(first);
            });
        }
        let result = own(own_local);
        drain(own_local);
        // The end of the scope would wait too, but it soon sleeps, and waking is slow.
        let began = Instant::now();
        while unfinished.load(Ordering::Relaxed) > 0 && began.elapsed() < SPIN_MAX {
            help_or_yield();
        }
        result
    })
}

/// Does a job of the pool's if there is one, and otherwise lets any other thread have the core.
fn help_or_yield() {
    if rayon::yield_now() != Some(Yield::Executed) {
        // Two virtual cores often share a real one, and pausing leaves it to the thread that has work.
        (0..PAUSES).for_each(|_| std::hint::spin_loop());
        std::thread::yield_now();
    }
}
