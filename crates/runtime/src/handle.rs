//! How other threads reach a node.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use keelhaul_protocol::Io;
use tokio::sync::{mpsc, oneshot};

type Call<N> = Box<dyn FnOnce(&mut N, &mut dyn Io) + Send>;

/// The node has stopped or is too far behind. The call did not run, and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped or is too far behind")]
pub struct Busy;

/// Runs closures on a node's thread. The node's `advance` follows every burst of them.
pub struct Handle<N> {
    queue: mpsc::Sender<Call<N>>,
    bell: Arc<Bell>,
}

/// Wakes the node's thread with one system call, however many callers ring before it comes.
struct Bell {
    waker: mio::Waker,
    rung: AtomicBool,
}

impl<N> Clone for Handle<N> {
    fn clone(&self) -> Self {
        Self { queue: self.queue.clone(), bell: self.bell.clone() }
    }
}

impl<N> Handle<N> {
    /// Queues a closure without waiting. For an answer that comes later, give the node a channel's sender.
    pub fn cast(&self, call: impl FnOnce(&mut N, &mut dyn Io) + Send + 'static) -> Result<(), Busy> {
        self.queue.try_send(Box::new(call)).map_err(|_| Busy)?;
        if !self.bell.rung.swap(true, Ordering::SeqCst) {
            self.bell.waker.wake().expect("a waker that is still open can be woken");
        }
        Ok(())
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
}
