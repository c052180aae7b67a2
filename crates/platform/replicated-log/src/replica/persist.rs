//! Fsync before answering.
//!
//! A leader's appends promise nothing, so they leave first and travel while it syncs. Votes and
//! acknowledgements are promises. Sending one takes a [`Durable`], which only [`Replica::persist`] makes.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Fatal, Io};
use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::{
    log::Entry,
    store,
    wire::{Letter, Life, RaftMessage},
};

/// A disk counts as slow only if this many syncs in a row were.
const SYNC_SAMPLES: usize = 5;

/// Proof that all which Raft had accepted when this turn began is on the disk.
pub struct Durable(());

#[derive(Debug, Default)]
pub struct Outbox {
    /// Messages that wait for the fsync of this turn.
    held: Vec<Message>,
    sync_times: [Duration; SYNC_SAMPLES],
    pub syncs: u64,
    pub sync_time_total: Duration,
}

impl Outbox {
    pub fn fastest_recent_sync(&self) -> Duration {
        self.sync_times.into_iter().min().unwrap_or_default()
    }

    fn slowest_recent_sync(&self) -> Duration {
        self.sync_times.into_iter().max().unwrap_or_default()
    }

    fn note_sync(&mut self, took: Duration) {
        self.sync_times[self.syncs as usize % SYNC_SAMPLES] = took;
        self.syncs += 1;
        self.sync_time_total += took;
    }

    /// Holds a message. An acknowledgement replaces the one before it, if that says less.
    fn hold(&mut self, message: Message) {
        let acknowledges = |other: &Message| {
            other.msg_type == MessageType::MsgAppendResponse
                && !other.reject
                && (other.to, other.term) == (message.to, message.term)
        };
        if acknowledges(&message) {
            self.held.retain(|earlier| !acknowledges(earlier) || earlier.index > message.index);
        }
        self.held.push(message);
    }
}

impl Replica {
    /// Sends what may go early, then makes the ballot and all new entries durable.
    pub(super) fn persist(&mut self, io: &mut dyn Io) -> Result<Durable, Fatal> {
        self.send_early(io);
        if self.has_unsaved_state() {
            io.flush();
            let began = io.now();
            self.save()?;
            self.outbox.note_sync(io.now().saturating_sub(began));
        }
        // The library reads whatever is not applied before it stands for election. We apply nothing.
        self.raft.commit_apply(self.committed().0);
        Ok(Durable(()))
    }

    pub(super) fn send_held(&mut self, _: &Durable, life: Life, io: &mut dyn Io) {
        for mut message in std::mem::take(&mut self.outbox.held) {
            if message.msg_type == MessageType::MsgRequestVote {
                message.context = life.0.to_le_bytes().to_vec().into();
            }
            self.send_raft(&message, io);
        }
    }

    pub(super) fn has_unsaved_work(&self) -> bool {
        !self.raft.msgs.is_empty() || self.has_unsaved_state()
    }

    fn has_unsaved_state(&self) -> bool {
        let unstable = &self.raft.raft_log.unstable;
        !unstable.entries.is_empty() || unstable.snapshot.is_some() || self.has_unsaved_ballot()
    }

    fn has_unsaved_ballot(&self) -> bool {
        self.log().ballot() != (self.raft.term, self.raft.vote)
    }

    fn send_early(&mut self, io: &mut dyn Io) {
        // Followers that keep up are all sent the same append, which is encoded once.
        let mut encoded = BTreeMap::new();
        for message in std::mem::take(&mut self.raft.msgs) {
            match message.msg_type {
                MessageType::MsgAppend => {
                    let identity = (message.term, message.index, message.entries.len(), message.commit);
                    let letter = encoded.entry(identity).or_insert_with(|| self.letter_of(&message).encode());
                    io.send(self.node_of(message.to), letter.clone());
                }
                MessageType::MsgHeartbeat => self.send_raft(&message, io),
                MessageType::MsgSnapshot => {
                    self.send_raft(&message, io);
                    // Expect no report on it. If it is lost, the next probe leads to another.
                    if let Some(progress) = self.raft.mut_prs().get_mut(message.to) {
                        progress.become_probe();
                    }
                }
                _ => self.outbox.hold(message),
            }
        }
    }

    fn save(&mut self) -> Result<(), Fatal> {
        if self.has_unsaved_ballot() {
            self.log_mut().save_ballot(self.raft.term, self.raft.vote)?;
        }
        if let Some(pruned) = self.raft.snap().map(store::position_of) {
            self.log_mut().restart_after(pruned)?;
            self.raft.raft_log.stable_snap(pruned.index);
            self.raft.on_persist_snap(pruned.index);
        }
        let entries: Vec<Entry> = self.raft.raft_log.unstable_entries().iter().map(Into::into).collect();
        if let Some(last) = entries.last().map(|entry| entry.position) {
            self.log_mut().append(&entries, self.raft.raft_log.committed)?;
            self.raft.raft_log.stable_entries(last.index, last.term);
            self.raft.on_persist_entries(last.index, last.term);
        }
        Ok(())
    }

    fn send_raft(&self, message: &Message, io: &mut dyn Io) {
        self.send(message.to, &self.letter_of(message), io);
    }

    fn letter_of(&self, message: &Message) -> Letter {
        Letter::Raft(RaftMessage::pack(message), self.outbox.slowest_recent_sync())
    }
}
