//! What a node keeps about each link to another node: which connection to use, and when and where to dial.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
    time::Duration,
};

use keelhaul_protocol::{Message, Time, timing::Backoff};
use mio::Token;
use smart_default::SmartDefault;

use crate::frame::Frames;

/// The backoff between dials doubles from the first of these to the second. An unanswered dial does not hold
/// up the next, so a link is back within the longer backoff of a partition's end.
const REDIAL_MIN: Duration = Duration::from_millis(10);
const REDIAL_MAX: Duration = Duration::from_millis(200);
/// A message that has waited this long for a connection has been sent again, if it still matters.
const WAITING_TIME_MAX: Duration = Duration::from_secs(1);
/// A name that leads to nobody is looked up again this often.
const LOOKUP_PERIOD: Duration = Duration::from_secs(2);

#[derive(SmartDefault)]
pub struct Peer {
    /// The open connection that we send on.
    pub current: Option<Token>,
    /// An earlier one that the peer may be sending on.
    pub previous: Option<Token>,
    pub waiting: Waiting,
    /// When a caller's claim to its name may next be checked at its address.
    next_check: Time,
    next_dial: Time,
    #[default(Backoff::new(REDIAL_MIN, REDIAL_MAX))]
    backoff: Backoff,
    found: Vec<SocketAddr>,
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    next_lookup: Time,
}

/// Messages that wait for a connection.
#[derive(Default)]
pub struct Waiting {
    pub frames: Frames,
    pub count: u64,
    expiry: Time,
}

impl Waiting {
    pub fn push(&mut self, message: &Message, bytes_max: usize, now: Time) -> Option<usize> {
        if self.count == 0 {
            self.expiry = now + WAITING_TIME_MAX;
        }
        self.frames.push(message, bytes_max).inspect(|_| self.count += 1)
    }

    /// Drops them all once the first is stale, and returns how many that was.
    pub fn expire(&mut self, now: Time) -> u64 {
        if now < self.expiry { 0 } else { std::mem::take(self).count }
    }
}

impl Peer {
    /// When to dial next, if there is anything to say.
    pub fn dial_due(&self) -> Option<Time> {
        (self.waiting.count > 0).then_some(self.next_dial)
    }

    /// Whether it has no connection, and the backoff is over.
    pub fn may_dial(&self, now: Time) -> bool {
        self.current.is_none() && now >= self.next_dial
    }

    /// Starts an attempt, and returns where to dial if that is known yet.
    pub fn attempt(&mut self, address: &str, now: Time) -> Option<SocketAddr> {
        self.next_dial = now + self.backoff.fail();
        address.parse().ok().or_else(|| self.look_up(address, now))
    }

    /// Whether to dial now, to see which process is at its address.
    pub fn is_check_due(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_check;
        if is_due {
            self.next_check = now + REDIAL_MAX;
        }
        is_due
    }

    /// Sends on this connection from now on, or keeps it in reserve. Returns the one that is left over.
    pub fn adopt(&mut self, token: Token, preferred: bool) -> Option<Token> {
        self.backoff.reset();
        let reserve = if preferred { self.current.replace(token) } else { Some(token) };
        std::mem::replace(&mut self.previous, reserve)
    }

    pub fn forget(&mut self, token: Token) {
        self.previous.take_if(|previous| *previous == token);
        if self.current == Some(token) {
            self.current = self.previous.take();
        }
    }

    /// A lookup can take seconds, so it gets a thread, and the last answer serves until it is done.
    fn look_up(&mut self, address: &str, now: Time) -> Option<SocketAddr> {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished()) {
            match lookup.join() {
                Ok(found) if !found.is_empty() => self.found = found,
                _ => tracing::warn!(address, "cannot resolve a peer's host name"),
            }
        }
        if self.lookup.is_none() && now >= self.next_lookup {
            self.next_lookup = now + LOOKUP_PERIOD;
            let address = address.to_owned();
            let resolve = move || address.to_socket_addrs().into_iter().flatten().collect();
            self.lookup = thread::Builder::new().name("lookup".into()).spawn(resolve).ok();
        }
        let first = *self.found.first()?;
        self.found.rotate_left(1);
        Some(first)
    }
}
