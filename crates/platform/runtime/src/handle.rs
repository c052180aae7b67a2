//! How other threads reach a node.

use std::sync::Arc;

use keelhaul_protocol::{Io, Node, Report};
use tokio::sync::{mpsc, oneshot};

use crate::{
    Runtime,
    config::{ClusterView, Identity},
    poller::Waker,
};

/// Beyond these, callers are told at once.
const QUEUED_TASKS_MAX: usize = 65_536;

/// Something for the node's thread to do.
pub type Task<N> = Box<dyn FnOnce(&mut N, &mut Runtime<N>) + Send>;

/// The node has stopped or is too far behind. The call did not run, and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped or is too far behind")]
pub struct Busy;

/// Runs closures on a node's thread. The node's `advance` follows every burst of them.
pub struct Handle<N> {
    queue: mpsc::Sender<Task<N>>,
    waker: Arc<Waker>,
}

/// A handle, and the node's end of it.
pub fn pair<N>(waker: Arc<Waker>) -> (Handle<N>, mpsc::Receiver<Task<N>>) {
    let (queue, tasks) = mpsc::channel(QUEUED_TASKS_MAX);
    (Handle { queue, waker }, tasks)
}

impl<N> Clone for Handle<N> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), waker: self.waker.clone() }
    }
}

impl<N: Node + 'static> Handle<N> {
    /// Queues a closure without waiting. For an answer that comes later, give the node a channel's sender.
    pub fn cast(&self, call: impl FnOnce(&mut N, &mut dyn Io) + Send + 'static) -> Result<(), Busy> {
        self.enqueue(|node, runtime| call(node, &mut runtime.io))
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
        self.enqueue(|node, runtime| drop(sender.send(runtime.report(node))))?;
        report.await.map_err(|_| Busy)
    }

    /// Tells the node that the cluster has changed.
    pub fn reconfigure(&self, cluster_view: ClusterView) -> Result<(), Busy> {
        self.enqueue(|node, runtime| runtime.reconfigure(node, cluster_view))
    }

    /// Gives the node new credentials. Within a few seconds it has no connection left that was made with an older key.
    pub fn set_identity(&self, identity: Identity) -> Result<(), Busy> {
        self.enqueue(|_, runtime| runtime.set_identity(identity))
    }

    fn enqueue(&self, task: impl FnOnce(&mut N, &mut Runtime<N>) + Send + 'static) -> Result<(), Busy> {
        self.queue.try_send(Box::new(task)).map_err(|_| Busy)?;
        self.waker.wake();
        Ok(())
    }
}
