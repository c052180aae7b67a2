//! Holds a leader's reads until a majority confirms that it still leads, as Raft's ReadIndex does.
//!
//! A leader that was paused or cut off may have been deposed without knowing it, and its chain may be out of date.
//! If a majority still follows it *after* a read arrived, then no other leader had committed anything by then.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{Io, NodeId, Time, ledger::LedgerMessage};
use keelhaul_replicated_log::Replica;

/// A round that gets no majority in this time is sent again, as its messages may have been lost.
const RETRY_PERIOD: Duration = Duration::from_millis(20);
/// Reads past this many are dropped, and their senders try again.
const WAITING_MAX: usize = 4096;

/// The reads of one term that wait for confirmation.
pub(crate) struct ReadIndex<Read> {
    /// The last round that each other replica has confirmed.
    confirmed: BTreeMap<NodeId, u64>,
    first_round: u64,
    /// The last round that was sent, and when.
    round: u64,
    sent_at: Time,
    /// Each read, with the first round that is sent after its arrival.
    waiting: VecDeque<(u64, Read)>,
}

impl<Read> ReadIndex<Read> {
    pub fn new(io: &mut dyn Io) -> Self {
        // Rounds start anywhere, so that a late confirmation from another term or life matches none of them.
        let round = io.random() / 2;
        Self {
            confirmed: BTreeMap::new(),
            first_round: round,
            round,
            sent_at: Time::ZERO,
            waiting: VecDeque::new(),
        }
    }

    pub fn push(&mut self, read: Read) {
        if self.waiting.len() < WAITING_MAX {
            self.waiting.push_back((self.round + 1, read));
        }
    }

    pub fn on_confirmation(&mut self, from: NodeId, round: u64) {
        let confirmed = self.confirmed.entry(from).or_insert(self.first_round);
        if (*confirmed..=self.round).contains(&round) {
            *confirmed = round;
        }
    }

    /// Sends a round if a read needs one, and says when to be called again.
    pub fn advance(&mut self, peers: &[NodeId], life: (u64, u64), io: &mut dyn Io) -> Time {
        let Some(&(needed, _)) = self.waiting.back() else { return Time::MAX };
        if needed > self.round || io.now() >= self.sent_at + RETRY_PERIOD {
            self.round += 1;
            self.sent_at = io.now();
            io.send_each(peers.iter().copied(), LedgerMessage::ConfirmLeader { round: self.round, life });
        }
        self.sent_at + RETRY_PERIOD
    }

    /// Takes the oldest read, if it may now be answered.
    pub fn pop_confirmed(&mut self, replica: &Replica) -> Option<Read> {
        let is_confirmed = |round: u64| {
            let confirmers = self.confirmed.iter().filter(|&(_, &last)| last >= round);
            replica.is_quorum_with(confirmers.map(|(&peer, _)| peer))
        };
        self.waiting.pop_front_if(|(round, _)| is_confirmed(*round)).map(|(_, read)| read)
    }
}
