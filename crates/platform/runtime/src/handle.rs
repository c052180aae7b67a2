//! How other threads reach a node.

use std::sync::Arc;

use keelhaul_protocol::{Io, Report};
use tokio::sync::{mpsc, oneshot};

use crate::{Surroundings, bed::Bell};

/// About a second of a busy gateway's requests. Beyond it, callers are told at once.
const QUEUED_ERRANDS_MAX: usize = 65_536;

type Call<N> = Box<dyn FnOnce(&mut N, &mut dyn Io) + Send>;

/// Something for the node's thread to do.
pub enum Errand<N> {
    Call(Call<N>),
    Report(oneshot::Sender<Report>),
    Reconfigure(Box<Surroundings>),
}

/// The node has stopped or is too far behind. The call did not run, and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped or is too far behind")]
pub struct Busy;

/// Runs closures on a node's thread. The node's `advance` follows every burst of them.
pub struct Handle<N> {
    queue: mpsc::Sender<Errand<N>>,
    bell: Arc<Bell>,
}

/// The node's end of its handles.
pub struct Errands<N> {
    queue: mpsc::Receiver<Errand<N>>,
}

pub fn pair<N>(bell: Arc<Bell>) -> (Handle<N>, Errands<N>) {
    let (sender, receiver) = mpsc::channel(QUEUED_ERRANDS_MAX);
    (Handle { queue: sender, bell }, Errands { queue: receiver })
}

impl<N> Errands<N> {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn next(&mut self) -> Option<Errand<N>> {
        self.queue.try_recv().ok()
    }

    /// Whether every handle has been dropped.
    pub fn abandoned(&self) -> bool {
        self.queue.is_closed() && self.queue.is_empty()
    }
}

impl<N> Clone for Handle<N> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), bell: self.bell.clone() }
    }
}

impl<N> Handle<N> {
    /// Queues a closure without waiting. For an answer that comes later, give the node a channel's sender.
    pub fn cast(&self, call: impl FnOnce(&mut N, &mut dyn Io) + Send + 'static) -> Result<(), Busy> {
        self.ask(Errand::Call(Box::new(call)))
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
        self.ask(Errand::Report(sender))?;
        report.await.map_err(|_| Busy)
    }

    /// Tells the node that the cluster has changed.
    pub fn reconfigure(&self, surroundings: Surroundings) -> Result<(), Busy> {
        self.ask(Errand::Reconfigure(Box::new(surroundings)))
    }

    fn ask(&self, errand: Errand<N>) -> Result<(), Busy> {
        self.queue.try_send(errand).map_err(|_| Busy)?;
        self.bell.ring();
        Ok(())
    }
}
