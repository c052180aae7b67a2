//! The cores that the engine may use.
//!
//! All parallel work is fork-join: a list of tasks that share nothing mutable is handed out, and the caller goes on
//! when all are done. No result depends on which worker takes which task, or in what order. So a simulation needs
//! no threads to stand in for them: it runs the tasks one after another, in an order drawn from its seed.

use std::{
    num::NonZero,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use rayon::{ThreadPool, ThreadPoolBuilder, Yield};

/// How long threads stay awake after the last fork. In a virtual machine, waking one takes the waker some 20 µs and
/// the sleeper far longer, which is much of a phase. This bridges the serial work between two waves.
const LINGER: Duration = Duration::from_millis(1);

/// How often an idle thread pauses between two looks for work, which comes to a few microseconds.
const PAUSES: u32 = 128;

/// A fixed number of workers, of which the calling thread is one.
pub struct Workers {
    count: NonZero<usize>,
    scheduler: Scheduler,
}

enum Scheduler {
    Threads(Threads),
    Simulated(SmallRng),
}

impl Workers {
    /// Real threads. The calling thread becomes one of them for the rest of its life, so it must be the thread
    /// that will use the engine, and it can make this call only once.
    pub fn threads(count: NonZero<usize>) -> std::io::Result<Self> {
        let builder = ThreadPoolBuilder::new().num_threads(count.get()).use_current_thread();
        let pool = builder.thread_name(|index| format!("engine-{index}")).build();
        let is_lingering = (0..count.get()).map(|_| AtomicBool::new(false)).collect();
        let activity = Arc::new(Activity { events: AtomicU64::new(0), is_lingering });
        let threads = Threads { pool: pool.map_err(std::io::Error::other)?, activity };
        Ok(Self { count, scheduler: Scheduler::Threads(threads) })
    }

    /// Workers that take turns on the calling thread, in an order that `seed` decides.
    pub fn simulated(count: NonZero<usize>, seed: u64) -> Self {
        Self { count, scheduler: Scheduler::Simulated(SmallRng::seed_from_u64(seed)) }
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.count.get()
    }

    /// Does `work` on every task.
    pub fn for_each<T: Send>(
        &mut self,
        tasks: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(T) + Sync,
    ) {
        self.for_each_with(&mut vec![(); self.count()], tasks, |(), task| work(task));
    }

    /// Does `work` on every task, with the use of one of `locals`, which has an element for each worker.
    pub fn for_each_with<L: Send, T: Send>(
        &mut self,
        locals: &mut [L],
        tasks: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(&mut L, T) + Sync,
    ) {
        assert_eq!(locals.len(), self.count(), "each worker has a local of its own");
        match &mut self.scheduler {
            Scheduler::Threads(threads) => threads.fork_join(locals, tasks, work),
            Scheduler::Simulated(random) => {
                let mut tasks = Vec::from_iter(tasks);
                tasks.shuffle(random);
                for task in tasks {
                    work(&mut locals[random.random_range(0..self.count.get())], task);
                }
            }
        }
    }
}

struct Threads {
    pool: ThreadPool,
    activity: Arc<Activity>,
}

/// What lingering threads watch. It only decides when they sleep, so no access to it needs to be ordered.
struct Activity {
    /// Counts each fork and each join, so it is odd between the two.
    events: AtomicU64,
    /// One for each thread.
    is_lingering: Vec<AtomicBool>,
}

impl Threads {
    fn fork_join<L: Send, T: Send>(
        &self,
        locals: &mut [L],
        tasks: impl ExactSizeIterator<Item = T> + Send,
        work: impl Fn(&mut L, T) + Sync,
    ) {
        let (own, others) = locals.split_first_mut().expect("there is at least one worker");
        let helpers = others.len().min(tasks.len().saturating_sub(1));
        if helpers == 0 {
            return tasks.for_each(|task| work(own, task));
        }
        self.activity.events.fetch_add(1, Ordering::Relaxed);
        self.keep_awake();
        let tasks = Vec::from_iter(tasks.map(|task| Mutex::new(Some(task))));
        let unfinished = AtomicUsize::new(helpers);
        // Each thread begins with the same places in every list. A task is often one stripe of the state, which is a
        // fixed set of accounts, so those tend to stay in one core's cache.
        // Then it takes whatever is left, so a thread that is slow to start only does fewer tasks.
        let drain = |local: &mut L| {
            let thread = self.pool.current_thread_index().unwrap_or(0);
            let preferred = tasks.iter().skip(thread).step_by(self.pool.current_num_threads());
            let taken = preferred.chain(&tasks).filter_map(|task| task.try_lock().ok()?.take());
            taken.for_each(|task| work(local, task));
        };
        self.pool.in_place_scope(|scope| {
            for local in &mut others[..helpers] {
                scope.spawn(|_| {
                    drain(local);
                    unfinished.fetch_sub(1, Ordering::Relaxed);
                });
            }
            drain(own);
            // The end of the scope would wait too, but soon by sleeping.
            let began = Instant::now();
            while unfinished.load(Ordering::Relaxed) > 0 && began.elapsed() < LINGER {
                help_or_yield();
            }
        });
        self.activity.events.fetch_add(1, Ordering::Relaxed);
    }

    /// Has every other thread look for work until there has been none for a while, unless they are doing so.
    fn keep_awake(&self) {
        if self.activity.is_lingering[1..].iter().all(|is_lingering| is_lingering.load(Ordering::Relaxed)) {
            return;
        }
        let activity = self.activity.clone();
        self.pool.spawn_broadcast(move |context| {
            let is_lingering = &activity.is_lingering[context.index()];
            // The first is the caller's own thread, which has other things to do.
            if context.index() == 0 || is_lingering.swap(true, Ordering::Relaxed) {
                return;
            }
            let (mut seen, mut since) = (0, Instant::now());
            while seen % 2 == 1 || since.elapsed() < LINGER {
                help_or_yield();
                let events = activity.events.load(Ordering::Relaxed);
                if events != seen {
                    (seen, since) = (events, Instant::now());
                }
            }
            is_lingering.store(false, Ordering::Relaxed);
        });
    }
}

/// Does a job of the pool's if there is one, and otherwise lets any other thread have the core.
fn help_or_yield() {
    if rayon::yield_now() != Some(Yield::Executed) {
        // Two virtual cores often share a real one, and pausing leaves it to the thread that has work.
        (0..PAUSES).for_each(|_| std::hint::spin_loop());
        std::thread::yield_now();
    }
}
