//! Slow work on a disk, done beside the node's thread.
//!
//! A *job* owns all that it needs, a second handle to the disk included, and shares nothing with the node but
//! the files. On a simulated disk there is no thread, so a seed still decides everything. The job is *held* for
//! some polls and then done at once, which lets the node get ahead of it, or die before it.

use std::{
    io,
    sync::mpsc::{self, Receiver, Sender, TryRecvError},
    thread,
};

use crate::Disk;

type Job = Box<dyn FnOnce() + Send>;

/// For how many polls one job after another is held. Most disks are quick, and now and then one is not.
const DELAY_POLLS: [u32; 7] = [0, 0, 3, 1, 40, 0, 8];

/// Does one job at a time, each with a result of type `T`. Dropping it waits for a job that has begun.
pub struct Worker<T> {
    name: &'static str,
    /// The way to its thread, which is started with the first job on a real disk.
    thread: Option<Sender<Job>>,
    pub(crate) result: Option<Receiver<T>>,
    /// A job on a simulated disk, and how many more polls it waits for.
    delayed: Option<(Job, u32)>,
    jobs_started: usize,
}

impl<T: Send + 'static> Worker<T> {
    /// An idle worker. Its thread will show under this name.
    pub fn new(name: &'static str) -> Self {
        Self { name, thread: None, result: None, delayed: None, jobs_started: 0 }
    }

    /// Whether a job's result is yet to be taken.
    pub fn is_busy(&self) -> bool {
        self.result.is_some()
    }

    /// Starts a job.
    ///
    /// # Panics
    /// If it is busy.
    pub fn start(
        &mut self,
        disk: &dyn Disk,
        work: impl FnOnce(Box<dyn Disk>) -> T + Send + 'static,
    ) -> io::Result<()> {
        let handle = disk.share();
        self.start_job(disk.is_simulated(), move || work(handle))
    }

    /// As [`Self::start`], for a job that needs no disk, such as one on the object store.
    pub fn start_job(
        &mut self,
        is_simulated: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<()> {
        assert!(!self.is_busy(), "a worker has one job at a time");
        let (sender, receiver) = mpsc::sync_channel(1);
        let job: Job = Box::new(move || drop(sender.send(work())));
        if is_simulated {
            self.delayed = Some((job, DELAY_POLLS[self.jobs_started % DELAY_POLLS.len()]));
            self.jobs_started += 1;
            self.pass_polls(0);
        } else {
            self.thread()?.send(job).expect("the thread outlives its worker");
        }
        self.result = Some(receiver);
        Ok(())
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

    fn thread(&mut self) -> io::Result<&Sender<Job>> {
        if let Some(ref sender) = self.thread {
            return Ok(sender);
        }
        let (sender, jobs) = mpsc::channel::<Job>();
        thread::Builder::new().name(self.name.to_owned()).spawn(|| jobs.into_iter().for_each(|job| job()))?;
        Ok(self.thread.insert(sender))
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        self.delayed = None;
        self.result.take().and_then(|result| result.recv().ok());
    }
}
