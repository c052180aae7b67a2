//! Where a thread sleeps until a socket stirs, its time is up, or another thread rings for it.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use mio::{Events, Poll, Registry, Token, Waker};

/// The token of the waker that other threads ring.
pub const BELL: Token = Token(0);
/// More sockets than a node of the largest cluster has peers. The rest would come a turn later.
const EVENTS_PER_TURN_MAX: usize = 1024;

/// Wakes a thread with one system call, and with none if it is awake.
pub struct Bell {
    waker: Waker,
    asleep: AtomicBool,
}

impl Bell {
    /// Call it after leaving the thread something to do.
    pub fn ring(&self) {
        if self.asleep.swap(false, Ordering::AcqRel) {
            self.waker.wake().expect("a waker that is still open can be woken");
        }
    }
}

pub struct Bed {
    pub bell: Arc<Bell>,
    poll: Poll,
    events: Events,
}

impl Bed {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let bell = Bell { waker: Waker::new(poll.registry(), BELL)?, asleep: AtomicBool::new(false) };
        Ok(Self { bell: Arc::new(bell), poll, events: Events::with_capacity(EVENTS_PER_TURN_MAX) })
    }

    /// Sockets that are registered here wake the sleeper.
    pub fn registry(&self) -> io::Result<Registry> {
        self.poll.registry().try_clone()
    }

    /// Sleeps no longer than `spare_time` says, which must look at all that the bell may be rung for.
    pub fn sleep(&mut self, spare_time: impl FnOnce() -> Duration) -> io::Result<()> {
        // Both sides swap, so either `spare_time` sees what was left for it, or the ringer sees the flag.
        self.bell.asleep.swap(true, Ordering::AcqRel);
        let polled = self.poll.poll(&mut self.events, Some(spare_time()));
        self.bell.asleep.swap(false, Ordering::AcqRel);
        polled.or_else(|error| if error.kind() == ErrorKind::Interrupted { Ok(()) } else { Err(error) })
    }

    /// What stirred during the last sleep.
    pub fn events(&self) -> &Events {
        &self.events
    }
}
