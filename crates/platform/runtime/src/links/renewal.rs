//! Replacing every connection after a node's key has changed.
//!
//! Its peers will close those that were made with the old key, once they no longer list it. So each is dialed anew
//! before that, and no message has to wait.

use std::time::Duration;

use keelhaul_protocol::Time;
use mio::Token;

use super::link::Link;

/// A handshake takes a fraction of a millisecond of the node's thread, and a node may have a hundred peers.
const DIAL_PERIOD: Duration = Duration::from_millis(10);
/// How long the old connections stay after the last dial.
const GRACE: Duration = Duration::from_secs(1);

pub struct Renewal {
    /// The last connection that was begun with the old key.
    pub last_old: Token,
    pub due: Time,
    to_dial: Vec<Link>,
}

impl Renewal {
    pub fn new(last_old: Token, links: Vec<Link>) -> Self {
        // A peer that has only ever called us must be looked up first, so each gets a second turn.
        Self { last_old, due: Time::ZERO, to_dial: links.repeat(2) }
    }

    /// The link whose turn it is, or `None` when it is time to close the old connections.
    pub fn next_link(&mut self, now: Time) -> Option<Link> {
        let link = self.to_dial.pop()?;
        self.due = now + if self.to_dial.is_empty() { GRACE } else { DIAL_PERIOD };
        Some(link)
    }
}
