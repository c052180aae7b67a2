//! Slow work on a disk, done beside the node's thread.
//!
//! A *job* owns all that it needs, a second handle to the disk included, and shares nothing with the node but
//! the files. On a simulated disk it is done the moment it is started, so a seed still decides everything.

use std::{
    io,
    sync::mpsc::{self, Receiver, Sender, TryRecvError},
    thread,
};

use crate::Disk;

type Job = Box<dyn FnOnce() + Send>;

/// Does one job at a time, each with a result of type `T`. Dropping it waits for the job in hand.
pub struct Worker<T> {
    name: &'static str,
    /// The way to its thread, which is started with the first job on a real disk.
    thread: Option<Sender<Job>>,
    result: Option<Receiver<T>>,
}

impl<T: Send + 'static> Worker<T> {
    /// An idle worker. Its thread will show under this name.
    pub fn new(name: &'static str) -> Self {
        Self { name, thread: None, result: None }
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
        assert!(!self.is_busy(), "a worker has one job at a time");
        let (handle, (sender, receiver)) = (disk.share(), mpsc::sync_channel(1));
        let job: Job = Box::new(move || drop(sender.send(work(handle))));
        if disk.is_simulated() {
            job();
        } else {
            self.thread()?.send(job).expect("the thread outlives its worker");
        }
        self.result = Some(receiver);
        Ok(())
    }

    /// The job's result, if it has finished.
    pub fn poll(&mut self) -> Option<T> {
        match self.result.as_ref()?.try_recv() {
            Err(TryRecvError::Empty) => None,
            result => self.result.take().map(|_| result.expect("a job does not panic")),
        }
    }

    /// Waits for the job's result, if there is a job.
    pub fn wait(&mut self) -> Option<T> {
        self.result.take().map(|result| result.recv().expect("a job does not panic"))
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
        self.result.take().and_then(|result| result.recv().ok());
    }
}
