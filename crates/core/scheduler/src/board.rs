//! The jobs that could run now, and the workers that sleep. It only decides: no job runs and no thread is woken under its lock.

use std::{collections::VecDeque, task::Waker, time::Duration};

use rand::{Rng, rngs::SmallRng};

use crate::sync::thread::Thread;

/// The node's thread does a job itself if no worker has begun it after this long.
const PATIENCE: Duration = Duration::from_millis(1);
/// The longest that simulated workers let the node's thread sleep.
const SIMULATED_DELAY_MAX: Duration = Duration::from_micros(100);

/// Names a lane, or a job that is in none.
pub type Source = u64;

pub struct Ready {
    pub source: Source,
    /// The worker whose caches hold its lane's data.
    pub home: Option<usize>,
    pub work: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
struct Worker {
    asleep: Option<Thread>,
    /// It was woken, and has yet to look at the board.
    is_called: bool,
}

#[derive(Default)]
pub struct Board {
    /// Oldest first, each with its number in that order.
    ready: VecDeque<(u64, Ready)>,
    posted_count: u64,
    workers: Vec<Worker>,
    /// Simulated workers have this in place of threads.
    pub random: Option<SmallRng>,
    lane_count: usize,
    /// The job that was the oldest when the node's thread last looked, and since when.
    watched: Option<(u64, Duration)>,
    /// Whether a promise was kept since the node's thread last came to rest.
    has_news: bool,
    resting: Option<Waker>,
    pub is_stopped: bool,
}

/// What the node's thread should do, now that it has nothing else to.
pub enum Rest {
    Run(Ready),
    Until(Duration),
}

impl Board {
    pub fn new(threads: usize, random: Option<SmallRng>) -> Self {
        Self { workers: (0..threads).map(|_| Worker::default()).collect(), random, ..Self::default() }
    }

    pub fn next_home(&mut self) -> usize {
        self.lane_count += 1;
        (self.lane_count - 1) % self.workers.len().max(1)
    }

    /// Gives the job back if the pool has stopped, as it must not be dropped under the lock.
    pub fn post(&mut self, ready: Ready) -> Option<Ready> {
        if self.is_stopped {
            return Some(ready);
        }
        self.posted_count += 1;
        self.ready.push_back((self.posted_count, ready));
        None
    }

    fn take_where(&mut self, is_meant: impl Fn(&Ready) -> bool) -> Option<Ready> {
        let place = self.ready.iter().position(|(_, ready)| is_meant(ready))?;
        self.ready.remove(place).map(|(_, ready)| ready)
    }

    /// A worker's next job. It relieves another worker of a lane only if it would otherwise sleep.
    pub fn take_for_worker(&mut self, worker: usize) -> Option<Ready> {
        self.workers[worker] = Worker::default();
        self.take_where(|it| it.home == Some(worker))
            .or_else(|| self.take_where(|it| it.home.is_none()))
            .or_else(|| self.take_where(|_| true))
    }

    /// A job for any other thread, which may be waiting for one of `wanted`.
    pub fn take_for_helper(&mut self, wanted: Option<Source>) -> Option<Ready> {
        if let Some(random) = self.random.as_mut().filter(|_| !self.ready.is_empty()) {
            return self.ready.remove(random.random_range(0..self.ready.len())).map(|(_, ready)| ready);
        }
        self.take_where(|it| Some(it.source) == wanted)
            .or_else(|| self.take_where(|it| it.home.is_none()))
            .or_else(|| self.take_where(|_| true))
    }

    /// The next job that simulated workers do before the caller goes on, if they do another.
    pub fn take_by_chance(&mut self) -> Option<Ready> {
        self.random.as_mut()?.random_ratio(2, 3).then(|| self.take_for_helper(None))?
    }

    pub fn fall_asleep(&mut self, worker: usize, thread: Thread) {
        self.workers[worker].asleep = Some(thread);
    }

    pub fn is_anybody_called(&self) -> bool {
        self.workers.iter().any(|worker| worker.is_called)
    }

    /// A sleeper to wake, if more jobs wait than workers are on their way. Lanes get their homes from the front of the
    /// list, so other jobs go to its end.
    pub fn call(&mut self) -> Option<Thread> {
        if self.ready.len() <= self.workers.iter().filter(|worker| worker.is_called).count() {
            return None;
        }
        let mut homes = self.ready.iter().filter_map(|(_, ready)| ready.home);
        let home = homes.find(|&home| self.workers.get(home).is_some_and(|it| it.asleep.is_some()));
        let worker = home.or_else(|| self.workers.iter().rposition(|it| it.asleep.is_some()))?;
        self.workers[worker].is_called = true;
        self.workers[worker].asleep.take()
    }

    /// Notes that a promise was kept, and gives the node's waker if its thread rests.
    pub fn note_news(&mut self) -> Option<Waker> {
        self.has_news = true;
        self.resting.take()
    }

    pub fn rest(&mut self, now: Duration, waker: Waker) -> Rest {
        if std::mem::take(&mut self.has_news) {
            return Rest::Until(now);
        }
        self.resting = Some(waker);
        let Some(&(oldest, _)) = self.ready.front() else { return Rest::Until(Duration::MAX) };
        if let Some(random) = &mut self.random {
            return Rest::Until(now + random.random_range(Duration::ZERO..SIMULATED_DELAY_MAX));
        }
        self.watched.take_if(|(watched, _)| *watched != oldest);
        let due = self.watched.get_or_insert((oldest, now)).1 + PATIENCE;
        self.ready.pop_front_if(|_| now >= due).map_or(Rest::Until(due), |(_, ready)| Rest::Run(ready))
    }

    /// Gives the sleepers to wake, and the jobs that will never run.
    pub fn stop(&mut self) -> (Vec<Thread>, VecDeque<(u64, Ready)>) {
        self.is_stopped = true;
        let sleepers = self.workers.iter_mut().filter_map(|worker| worker.asleep.take());
        (sleepers.collect(), std::mem::take(&mut self.ready))
    }
}
