//! Slow work on a disk, done beside the node's thread.
//!
//! A *job* owns all that it needs, a second handle to the disk included, and shares nothing with the node but
//! the files. On a simulated disk there is no thread, so a seed still decides everything. The job is *held* for
//! some polls and then done at once, which lets the node get ahead of it, or die before it.

use std::{
    sync::mpsc::{self, Receiver, Sender, TryRecvError},
    thread,
};

pub(crate) type Job = Box<dyn FnOnce() + Send>;

/// For how many polls one job after another is held. Most disks are quick, and now and then one is not.
const DELAY_POLLS: [u32; 7] = [0, 0, 3, 1, 40, 0, 8];

/// Does one job at a time, each with a result of type `T`. Dropping it waits for a job that has begun.
pub struct Worker<T> {
    name: &'static str,
    pub(crate) is_simulated: bool,
    /// The way to its thread, which is started with the first job on a real disk.
    pub(crate) thread: Option<Sender<Job>>,
    pub(crate) result: Option<Receiver<T>>,
    /// A job on a simulated disk, and how many more polls it waits for.
    delayed: Option<(Job, u32)>,
    jobs_started: usize,
}

impl<T: Send + 'static> Worker<T> {
    /// An idle worker. Its thread will show under this name, and in a simulation it has none.
    pub fn new(name: &'static str, is_simulated: bool) -> Self {
        Self { name, is_simulated, thread: None, result: None, delayed: None, jobs_started: 0 }
    }

    /// Whether a job's result is yet to be taken.
    pub fn is_busy(&self) -> bool {
        self.result.is_some()
    }

    /// Starts a job.
    ///
    /// # Panics
    /// If it is busy.
    pub fn start(&mut self, work: impl FnOnce() -> T + Send + 'static) {
        assert!(!self.is_busy(), "a worker has one job at a time");
        let (sender, receiver) = mpsc::sync_channel(1);
        let job: Job = Box::new(move || drop(sender.send(work())));
        if self.is_simulated {
            self.delayed = Some((job, DELAY_POLLS[self.jobs_started % DELAY_POLLS.len()]));
            self.jobs_started += 1;
            self.pass_polls(0);
        } else {
            self.thread
                .get_or_insert_with(|| spawn(self.name))
                .send(job)
                .expect("the thread outlives its worker");
        }
        self.result = Some(receiver);
    }

    /// The job's result, if it has finished.
    pub fn poll(&mut self) -> Option<T> {
        self.pass_polls(1);
        match self.result.as_ref()?.try_recv() {
            Err(TryRecvError::Empty) => None,
            result => self.result.take().map(|_| result.expect("a job does not panic")),
        }
    }

    /// Waits for the job's result, if there is a job.
    pub fn wait(&mut self) -> Option<T> {
        self.pass_polls(u32::MAX);
        self.result.take().map(|result| result.recv().expect("a job does not panic"))
    }

    fn pass_polls(&mut self, count: u32) {
        match self.delayed.take() {
            Some((job, polls)) if polls > count => self.delayed = Some((job, polls - count)),
            Some((job, _)) => job(),
            None => {}
        }
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        self.delayed = None;
        self.result.take().and_then(|result| result.recv().ok());
    }
}

fn spawn(name: &str) -> Sender<Job> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let thread = thread::Builder::new().name(name.to_owned());
    thread.spawn(|| jobs.into_iter().for_each(|job| job())).expect("a process can start a thread");
    sender
}
