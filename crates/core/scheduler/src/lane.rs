//! Data with a queue of jobs, which run on it in order.

use std::{collections::VecDeque, sync::Arc};

use crate::{
    Guard, Scheduler, Ticket,
    board::{Ready, Source},
    sync::{Mutex, unlock_fairly},
    ticket,
};

type Job<S> = Box<dyn FnOnce(&mut S) + Send>;

/// A handle to a lane that owns an `S`.
pub struct Lane<S>(Arc<Inner<S>>);

struct Inner<S> {
    state: Mutex<S>,
    queue: Mutex<Queue<S>>,
    scheduler: Scheduler,
    source: Source,
    home: usize,
}

struct Queue<S> {
    /// A place is empty while its job is being prepared, and those behind it wait.
    places: VecDeque<Option<Job<S>>>,
    begun_count: usize,
    /// Whether a job is on the board or running. Only one ever is, which keeps them in order.
    is_posted: bool,
}

impl<S> Queue<S> {
    fn end_job(&mut self) {
        self.is_posted = false;
    }
}

impl<S> Clone for Lane<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: Send + 'static> Lane<S> {
    pub(crate) fn new(scheduler: Scheduler, home: usize, state: S) -> Self {
        let queue = Mutex::new(Queue { places: VecDeque::new(), begun_count: 0, is_posted: false });
        Self(Arc::new(Inner {
            state: Mutex::new(state),
            queue,
            source: scheduler.new_source(),
            scheduler,
            home,
        }))
    }

    /// Queues a job.
    pub fn push(&self, job: impl FnOnce(&mut S) + Send + 'static) {
        self.update(|queue| queue.places.push_back(Some(Box::new(job))));
    }

    /// Queues a job that has a result.
    pub fn ask<R: Send + 'static>(&self, job: impl FnOnce(&mut S) -> R + Send + 'static) -> Ticket<R> {
        let (promise, ticket) = ticket::pair(&self.0.scheduler, Some(self.0.source));
        self.push(move |state| promise.keep(job(state)));
        ticket
    }

    /// Queues a job whose first half needs no order, so that any worker may `prepare` it beside the lane's other jobs.
    pub fn ask_after<T: Send + 'static, R: Send + 'static>(
        &self,
        prepare: impl FnOnce() -> T + Send + 'static,
        job: impl FnOnce(&mut S, T) -> R + Send + 'static,
    ) -> Ticket<R> {
        let (promise, ticket) = ticket::pair(&self.0.scheduler, Some(self.0.source));
        let mut queue = self.0.queue.lock();
        let number = queue.begun_count + queue.places.len();
        queue.places.push_back(None);
        drop(queue);
        let lane = self.clone();
        self.0.scheduler.push(move || {
            let prepared = prepare();
            let job: Job<S> = Box::new(move |state| promise.keep(job(state, prepared)));
            lane.update(|queue| queue.places[number - queue.begun_count] = Some(job));
        });
        ticket
    }

    /// The data between any two jobs. It waits for the one that is running, and no other.
    pub fn lock(&self) -> Guard<'_, S> {
        self.0.state.lock()
    }

    /// The data after all jobs that are queued. The caller helps with them, and so must hold no lane's lock.
    pub fn drain(&self) -> Guard<'_, S> {
        let queue = self.0.queue.lock();
        let is_idle = !queue.is_posted && queue.places.is_empty();
        drop(queue);
        if !is_idle {
            self.ask(|_| ()).wait();
        }
        self.lock()
    }

    /// Changes the queue, and posts its first job if that can run now.
    fn update(&self, change: impl FnOnce(&mut Queue<S>)) {
        let mut queue = self.0.queue.lock();
        change(&mut queue);
        let is_free = !queue.is_posted;
        let Some(job) = queue.places.pop_front_if(|job| is_free && job.is_some()).flatten() else { return };
        (queue.is_posted, queue.begun_count) = (true, queue.begun_count + 1);
        drop(queue);
        let lane = self.clone();
        let work = Box::new(move || {
            let mut state = lane.lock();
            job(&mut state);
            unlock_fairly(state);
            lane.update(Queue::end_job);
        });
        self.0.scheduler.post(Ready { source: self.0.source, home: Some(self.0.home), work });
    }
}
