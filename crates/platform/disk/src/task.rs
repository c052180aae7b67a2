//! Background work, which yields to the work that brokers wait for.
//!
//! Nothing paces it. Its thread has a low priority, so it gets the cores that the main job leaves, and a small share of
//! those that it does not. If that is too little, work that is promised in good time says that it is *late*, and goes on
//! at the node's own priority. For the rest, the archives' brake slows the venue down.
//!
//! A job is an `async` block only so that it can be written straight through and still go in *steps*: each [`pause`]
//! ends one. Between two steps a job can be given up, and a simulation lets the node get ahead of it, or die.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::Pin,
    sync::mpsc::Sender,
    task::{Context, Poll, Waker},
    time::Duration,
};

use keelhaul_protocol::Time;

use crate::{Worker, background, worker};

/// How soon the end of a step is noticed.
const POLL_PERIOD: Duration = Duration::from_millis(5);

thread_local! {
    /// How long the job that has just paused on this thread asked to rest.
    static REST: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static IS_PREPARED: Cell<bool> = const { Cell::new(false) };
}

type Job<T> = Pin<Box<dyn Future<Output = T> + Send>>;

enum Step<T> {
    Paused(Job<T>, Duration),
    Done(T),
}

/// Does one job at a time in the background, each with a result of type `T`.
pub struct Task<T> {
    worker: Worker<Step<T>>,
    /// The job between two steps, and when it goes on.
    paused: Option<(Job<T>, Time)>,
    is_late: bool,
    /// A thread cannot take its priority back, so late steps have another. This is the one that is not in use.
    other_thread: Option<Sender<worker::Job>>,
}

impl<T: Send + 'static> Task<T> {
    /// An idle task. Its thread will show under this name, and in a simulation it has none.
    pub fn new(name: &'static str, is_simulated: bool) -> Self {
        Self { worker: Worker::new(name, is_simulated), paused: None, is_late: false, other_thread: None }
    }

    /// Says whether the steps that begin from now on are late, and so yield to nothing.
    pub fn set_late(&mut self, is_late: bool) {
        if std::mem::replace(&mut self.is_late, is_late) != is_late {
            std::mem::swap(&mut self.worker.thread, &mut self.other_thread);
        }
    }

    /// What it was last [told](Self::set_late).
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// Whether a job's result is yet to be taken.
    pub fn is_busy(&self) -> bool {
        self.worker.is_busy() || self.paused.is_some()
    }

    /// Starts a job.
    ///
    /// # Panics
    /// If it is busy.
    pub fn start(&mut self, job: impl Future<Output = T> + Send + 'static) {
        assert!(self.paused.is_none(), "a task has one job at a time");
        self.take_step(Box::pin(job));
    }

    /// Keeps the job going, and gives its result if it has finished.
    pub fn poll(&mut self, now: Time) -> Option<T> {
        match self.worker.poll() {
            Some(Step::Done(result)) => return Some(result),
            Some(Step::Paused(job, rest)) => self.paused = Some((job, now + rest)),
            None => {}
        }
        if let Some((job, _)) = self.paused.take_if(|(_, resume_at)| now >= *resume_at) {
            self.take_step(job);
        }
        None
    }

    /// When it should next be polled.
    pub fn due(&self, now: Time) -> Time {
        let resume_at = self.paused.as_ref().map_or(Time::MAX, |&(_, resume_at)| resume_at);
        if self.worker.is_busy() { now + POLL_PERIOD } else { resume_at }
    }

    /// Waits for the step under way, and gives the job up. There is a result if that step was its last.
    pub fn abandon(&mut self) -> Option<T> {
        self.paused = None;
        if let Step::Done(result) = self.worker.wait()? { Some(result) } else { None }
    }

    fn take_step(&mut self, mut job: Job<T>) {
        let has_thread = !self.worker.is_simulated;
        let prepare =
            if self.is_late { background::keep_to_background_cores } else { background::yield_to_main_job };
        self.worker.start(move || {
            if has_thread && !IS_PREPARED.replace(true) {
                prepare();
            }
            match job.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(result) => Step::Done(result),
                Poll::Pending => Step::Paused(job, REST.take()),
            }
        });
    }
}

impl<T> Drop for Task<T> {
    /// A step may take long at its priority, so it is left to end by itself.
    fn drop(&mut self) {
        self.worker.result = None;
    }
}

/// Ends a step of a [`Task`]'s job. The next begins after a rest of this long.
pub async fn pause(rest: Duration) {
    REST.set(rest);
    let mut has_paused = false;
    poll_fn(|_| if std::mem::replace(&mut has_paused, true) { Poll::Ready(()) } else { Poll::Pending }).await;
}
