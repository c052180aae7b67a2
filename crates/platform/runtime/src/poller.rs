//! Puts a thread to sleep until a socket is ready, a timeout passes, or another thread wakes it.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::Wake,
    time::Duration,
};

use mio::{Events, Poll, Registry, Token};
use tokio::io::{Interest, unix::AsyncFd};

/// The token of the waker that other threads use.
pub const WAKER: Token = Token(0);
/// More sockets than a node of the largest cluster has peers. The rest would come a turn later.
const EVENTS_PER_TURN_MAX: usize = 1024;

/// Wakes a thread with one system call, and with none if it is awake.
pub struct Waker {
    inner: mio::Waker,
    is_asleep: AtomicBool,
}

impl Waker {
    /// Call it after leaving the thread something to do.
    pub fn wake(&self) {
        if self.is_asleep.swap(false, Ordering::AcqRel) {
            self.inner.wake().expect("a waker that is still open can be woken");
        }
    }
}

/// The wish of one of a node's own workers that the node advance.
pub struct Nudge {
    is_pending: AtomicBool,
    waker: Arc<Waker>,
}

impl Nudge {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self { is_pending: AtomicBool::new(false), waker }
    }

    pub fn is_pending(&self) -> bool {
        self.is_pending.load(Ordering::Acquire)
    }

    pub fn take(&self) -> bool {
        self.is_pending.swap(false, Ordering::AcqRel)
    }
}

impl Wake for Nudge {
    fn wake(self: Arc<Self>) {
        self.is_pending.store(true, Ordering::Release);
        self.waker.wake();
    }
}

/// One thread's `epoll`, or its equivalent.
pub struct Poller {
    pub waker: Arc<Waker>,
    poll: Poll,
    events: Events,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker =
            Waker { inner: mio::Waker::new(poll.registry(), WAKER)?, is_asleep: AtomicBool::new(false) };
        Ok(Self { waker: Arc::new(waker), poll, events: Events::with_capacity(EVENTS_PER_TURN_MAX) })
    }

    /// Sockets that are registered here wake the sleeper.
    pub fn registry(&self) -> io::Result<Registry> {
        self.poll.registry().try_clone()
    }

    /// For a task of tokio, which cannot sleep here: this is readable when a sleep would end.
    #[expect(unsafe_code, reason = "tokio cannot know that the descriptor stays open")]
    pub fn descriptor(&self) -> io::Result<AsyncFd<Registry>> {
        let registry = self.registry()?;
        // SAFETY: a registry owns its descriptor, and never changes it.
        Ok(unsafe { AsyncFd::register_with_interest(registry, Interest::READABLE) }?)
    }

    /// Call it before looking whether there is anything to do. Both sides swap, so either that look sees what was left,
    /// or the waking thread sees the flag.
    pub fn prepare_to_sleep(&self) {
        self.waker.is_asleep.swap(true, Ordering::AcqRel);
    }

    /// [`Self::prepare_to_sleep`] must come before `timeout` is worked out.
    pub fn sleep(&mut self, timeout: Duration) -> io::Result<()> {
        let polled = self.poll.poll(&mut self.events, Some(timeout));
        self.waker.is_asleep.swap(false, Ordering::AcqRel);
        polled.or_else(|error| if error.kind() == ErrorKind::Interrupted { Ok(()) } else { Err(error) })
    }

    /// The sockets that became ready during the last sleep.
    pub fn events(&self) -> &Events {
        &self.events
    }
}
