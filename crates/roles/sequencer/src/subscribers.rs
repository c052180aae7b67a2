//! Pushing the log to the resolvers that subscribe to it.
//!
//! A subscriber names the last entry that it has and the last that it has room for, and each entry between them is
//! pushed once. If one is lost, the subscriber asks to rewind. The leader pushes an entry *tentatively* when it
//! sends it to its followers, and confirms it when it is committed, so that the subscriber can begin on it meanwhile. Each
//! subscriber gets one message of entries in each turn of the event loop, so one that is far behind does not hold up
//! commits.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_protocol::{
    Fatal, Io, NodeId, Time,
    epochs::Epoch,
    log::{EncodedEntry, LogIndex, LogMessage},
    timing::LOG_SUBSCRIPTION_TIMEOUT,
};
use keelhaul_replicated_log::Replica;

/// The entries in one message, unless a single one is larger. Copying this much takes well under 1 ms.
const PUSH_BYTES_MAX: usize = 512 << 10;
/// A leader that sends its followers this much pushes nothing, and its subscribers turn to a follower, as they do when it
/// is cut off. That adds a few milliseconds to each wait, but the leader's link is what limits the highest rates.
const SATURATED_BYTES_PER_SECOND: f64 = 100e6;

struct Subscriber {
    /// The last entry that it was told is committed.
    confirmed: LogIndex,
    /// The last entry that it was sent. Those after `confirmed` are tentative.
    pushed: LogIndex,
    /// The term in which this sequencer, as leader, pushed the tentative ones.
    term: u64,
    /// The last entry that it has room for.
    limit: LogIndex,
    expires_at: Time,
}

#[derive(Default)]
pub struct Subscribers {
    subscribers: BTreeMap<NodeId, Subscriber>,
    has_more: bool,
}

impl Subscribers {
    /// Begins or renews a subscription.
    pub fn subscribe(&mut self, from: NodeId, have: LogIndex, limit: LogIndex, rewind: bool, now: Time) {
        let expires_at = now + LOG_SUBSCRIPTION_TIMEOUT;
        let subscriber = match self.subscribers.remove(&from) {
            Some(known) if !rewind => Subscriber {
                confirmed: known.confirmed.max(have),
                pushed: known.pushed.max(have),
                term: known.term,
                limit,
                expires_at,
            },
            _ => Subscriber { confirmed: have, pushed: have, term: 0, limit, expires_at },
        };
        self.subscribers.insert(from, subscriber);
    }

    /// Sends every subscriber what is new to it.
    pub fn push(&mut self, replica: &mut Replica, io: &mut dyn Io) -> Result<(), Fatal> {
        let now = io.now();
        let pruned = replica.pruned();
        self.subscribers.retain(|_, subscriber| now < subscriber.expires_at);
        for (id, _) in self.subscribers.extract_if(.., |_, subscriber| subscriber.confirmed < pruned) {
            io.send(id, LogMessage::Pruned(pruned).into());
        }
        self.has_more = false;
        if replica.replicated_bytes_per_second() > SATURATED_BYTES_PER_SECOND {
            return Ok(());
        }
        for (&id, subscriber) in &mut self.subscribers {
            subscriber.confirm(id, replica, io);
            self.has_more |= subscriber.push(id, replica, io)?;
        }
        Ok(())
    }

    /// Whether another push may have more to send at once.
    pub fn has_more(&self) -> bool {
        self.has_more
    }

    pub fn check_invariants(&self) {
        assert!(self.subscribers.values().all(|subscriber| subscriber.confirmed <= subscriber.pushed));
    }
}

impl Subscriber {
    fn confirm(&mut self, id: NodeId, replica: &Replica, io: &mut dyn Io) {
        if replica.leading() != Some(self.term) {
            // Another leader may put other entries at these indexes, so they are pushed again once committed.
            self.pushed = self.confirmed;
        }
        let through = self.pushed.min(replica.committed());
        if through > self.confirmed {
            self.confirmed = through;
            io.send(id, LogMessage::Confirm { term: self.term, through }.into());
        }
    }

    /// Returns whether it sent committed entries, after which there may be more.
    fn push(&mut self, id: NodeId, replica: &mut Replica, io: &mut dyn Io) -> Result<bool, Fatal> {
        let first = self.pushed.next();
        if first > self.limit {
            return Ok(false);
        }
        if first <= replica.committed() {
            assert_eq!(
                self.confirmed, self.pushed,
                "tentative entries are confirmed before later ones are pushed"
            );
            let entries = self.take(replica.read(first, PUSH_BYTES_MAX)?);
            self.confirmed = self.pushed;
            // There are none while the entry is damaged and being repaired.
            if !entries.is_empty() {
                io.send(
                    id,
                    LogMessage::Entries { epoch: Epoch::of(replica.committed_term()), first, entries }.into(),
                );
                return Ok(true);
            }
        } else if let Some(term) = replica.leading() {
            let entries = self.take(replica.read_proposed(first, PUSH_BYTES_MAX));
            if !entries.is_empty() {
                self.term = term;
                io.send(id, LogMessage::Tentative { term, first, entries }.into());
            }
        }
        Ok(false)
    }

    /// Takes as many of the next entries as the window allows, and counts them as pushed.
    fn take(&mut self, payloads: Vec<Bytes>) -> Vec<EncodedEntry> {
        let room = usize::try_from(self.limit.0 - self.pushed.0).unwrap_or(usize::MAX);
        let entries = Vec::from_iter(payloads.into_iter().take(room).map(EncodedEntry::of_payload));
        self.pushed.0 += entries.len() as u64;
        entries
    }
}
