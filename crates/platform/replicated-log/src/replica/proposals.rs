//! A leader's entries, from their proposal to their commit.
//!
//! Proposals enter Raft in batches. A batch costs every replica an fsync and the leader two messages a
//! follower whatever its size, so batches keep a least distance. A lone proposal does not wait.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use keelhaul_protocol::log::LogIndex;
use raft::eraftpb::Entry;

use super::Replica;
use crate::{log::weight, timers::Every};

/// Emptied whenever leadership is lost.
#[derive(Debug, Default)]
pub struct Proposals {
    queued: Vec<Entry>,
    batch: Every,
    /// The index and weight of each that is not committed, and the weights' sum.
    uncommitted: VecDeque<(u64, usize)>,
    uncommitted_bytes: usize,
}

impl Proposals {
    /// The waking time at which the next batch may go, if one is waiting.
    pub fn due(&self) -> Duration {
        if self.queued.is_empty() { Duration::MAX } else { self.batch.due() }
    }
}

impl Replica {
    /// Appends an entry, unless this replica does not lead or too much is waiting. The entry is lost if
    /// another is committed at its index, so believe only [`read`](Self::read).
    pub fn propose(&mut self, payload: Bytes) -> Option<LogIndex> {
        let (proposals, committed) = (&mut self.proposals, self.raft.raft_log.committed);
        while let Some((_, bytes)) = proposals.uncommitted.pop_front_if(|entry| entry.0 <= committed) {
            proposals.uncommitted_bytes -= bytes;
        }
        let has_room = proposals.uncommitted_bytes < self.settings.uncommitted_bytes_max;
        (has_room && self.is_leader()).then(|| LogIndex(self.enqueue(payload)))
    }

    /// Queues an entry as the leader, and says which index it will have.
    pub(super) fn enqueue(&mut self, data: Bytes) -> u64 {
        let proposals = &mut self.proposals;
        let index = self.raft.raft_log.last_index() + proposals.queued.len() as u64 + 1;
        proposals.uncommitted.push_back((index, weight(&data)));
        proposals.uncommitted_bytes += weight(&data);
        proposals.queued.push(Entry { data, ..Entry::default() });
        index
    }

    /// Hands what is queued to Raft, if its time has come.
    pub(super) fn append_batch(&mut self) {
        let (now, gap) = (self.timers.now(), Duration::from_micros(self.settings.batch_gap_us));
        if !self.is_leader() {
            self.proposals = Proposals::default();
        } else if !self.proposals.queued.is_empty() && self.proposals.batch.is_due(now, gap) {
            let appended = self.raft.append_entry(&mut std::mem::take(&mut self.proposals.queued));
            assert!(appended, "the library was given no limit of its own");
            self.raft.bcast_append();
        }
    }
}
