//! How other threads reach a node.

use std::sync::Arc;

use keelhaul_protocol::{Io, Report};
use tokio::sync::{mpsc, oneshot};

use crate::{
    config::{ClusterView, Identity},
    poller::Waker,
};

/// About a second of a busy gateway's requests. Beyond it, callers are told at once.
const QUEUED_TASKS_MAX: usize = 65_536;

type Call<N> = Box<dyn FnOnce(&mut N, &mut dyn Io) + Send>;

/// Something for the node's thread to do.
pub enum Task<N> {
    Call(Call<N>),
    Report(oneshot::Sender<Report>),
    Reconfigure(Box<ClusterView>),
    SetIdentity(Box<Identity>),
}

/// The node has stopped or is too far behind. The call did not run, and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped or is too far behind")]
pub struct Busy;

/// Runs closures on a node's thread. The node's `advance` follows every burst of them.
pub struct Handle<N> {
    queue: mpsc::Sender<Task<N>>,
    waker: Arc<Waker>,
}

/// The node's end of its handles.
pub struct TaskQueue<N> {
    queue: mpsc::Receiver<Task<N>>,
}

pub fn pair<N>(waker: Arc<Waker>) -> (Handle<N>, TaskQueue<N>) {
    let (sender, receiver) = mpsc::channel(QUEUED_TASKS_MAX);
    (Handle { queue: sender, waker }, TaskQueue { queue: receiver })
}

impl<N> TaskQueue<N> {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn next(&mut self) -> Option<Task<N>> {
        self.queue.try_recv().ok()
    }

    /// Whether every handle has been dropped.
    pub fn is_abandoned(&self) -> bool {
        self.queue.is_closed() && self.queue.is_empty()
    }
}

impl<N> Clone for Handle<N> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), waker: self.waker.clone() }
    }
}

impl<N> Handle<N> {
    /// Queues a closure without waiting. For an answer that comes later, give the node a channel's sender.
    pub fn cast(&self, call: impl FnOnce(&mut N, &mut dyn Io) + Send + 'static) -> Result<(), Busy> {
        self.enqueue(Task::Call(Box::new(call)))
    }

    /// Runs a closure and returns its result.
    pub async fn call<R: Send + 'static>(
        &self,
        call: impl FnOnce(&mut N, &mut dyn Io) -> R + Send + 'static,
    ) -> Result<R, Busy> {
        let (sender, result) = oneshot::channel();
        self.cast(move |node, io| drop(sender.send(call(node, io))))?;
        result.await.map_err(|_| Busy)
    }

    /// The node's report, with the process's own metrics added.
    pub async fn report(&self) -> Result<Report, Busy> {
        let (sender, report) = oneshot::channel();
        self.enqueue(Task::Report(sender))?;
        report.await.map_err(|_| Busy)
    }

    /// Tells the node that the cluster has changed.
    pub fn reconfigure(&self, cluster_view: ClusterView) -> Result<(), Busy> {
        self.enqueue(Task::Reconfigure(Box::new(cluster_view)))
    }

    /// Gives the node new credentials. Within a few seconds it has no connection left that was made with the old.
    pub fn set_identity(&self, identity: Identity) -> Result<(), Busy> {
        self.enqueue(Task::SetIdentity(Box::new(identity)))
    }

    fn enqueue(&self, task: Task<N>) -> Result<(), Busy> {
        self.queue.try_send(task).map_err(|_| Busy)?;
        self.waker.wake();
        Ok(())
    }
}
