//! Replacing every connection after a node's key has changed.
//!
//! Its peers will close those that were made with the old key, once they no longer list it. So each is dialed anew
//! before that, and no message has to wait.

use std::time::Duration;

use keelhaul_protocol::{NodeId, Time};
use mio::Token;

/// A handshake takes a fraction of a millisecond of the node's thread, and a node may have a hundred peers.
const DIAL_PERIOD: Duration = Duration::from_millis(10);
/// How long the old connections stay after the last dial.
const GRACE: Duration = Duration::from_secs(1);

pub struct Renewal {
    /// The last connection that was begun with the old key.
    pub last_old: Token,
    pub due: Time,
    to_dial: Vec<NodeId>,
}

impl Renewal {
    pub fn new(last_old: Token, peers: Vec<NodeId>) -> Self {
        // A peer that has only ever called us must be looked up first, so each gets a second turn.
        Self { last_old, due: Time::ZERO, to_dial: peers.repeat(2) }
    }

    /// The peer whose turn it is, or `None` when it is time to close the old connections.
    pub fn next_peer(&mut self, now: Time) -> Option<NodeId> {
        let peer = self.to_dial.pop()?;
        self.due = now + if self.to_dial.is_empty() { GRACE } else { DIAL_PERIOD };
        Some(peer)
    }
}
