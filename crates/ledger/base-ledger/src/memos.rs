//! The venue's notes to itself.
//!
//! There may be some in every slot, for years, and only a recovery reads them. So they stay off the notice board, which
//! is in memory, and which posters, the referee and challengers read whole.

use std::collections::VecDeque;

use bytes::Bytes;
use keelhaul_protocol::{
    Hash,
    ledger::{Author, NOTE_BYTES_MAX, Note, PAGE_NOTES_MAX, Rejection},
};
use serde::{Deserialize, Serialize};

/// A repeat of one of the last so many is recognized. It comes from the other poster, or after a slow answer.
const RECENT_MAX: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Memos {
    count: u64,
    /// The hashes of the last ones, the newest first.
    recent: VecDeque<Hash>,
    /// Those that have not been handed over.
    held: Vec<Note>,
}

impl Memos {
    pub fn len(&self) -> u64 {
        self.count
    }

    /// Adds a memo and gives its number. A repeat adds nothing and gives the original's.
    pub fn add(&mut self, slot: u64, body: Bytes) -> Result<u64, Rejection> {
        if let Some(number) = self.check(&body)? {
            return Ok(number);
        }
        self.count += 1;
        self.recent.truncate(RECENT_MAX - 1);
        self.recent.push_front(blake3::hash(&body).into());
        self.held.push(Note { number: self.count, slot, author: Author::Venue, body });
        Ok(self.count)
    }

    /// Whether a memo would be taken, and its number if it is a repeat.
    pub fn check(&self, body: &[u8]) -> Result<Option<u64>, Rejection> {
        if body.len() > NOTE_BYTES_MAX {
            return Err(Rejection::TooLarge);
        }
        let digest = blake3::hash(body);
        Ok(self.recent.iter().position(|recent| digest == *recent).map(|age| self.count - age as u64))
    }

    pub fn page(&self, from: u64, limit: u32) -> Vec<Note> {
        let start = self.held.partition_point(|memo| memo.number < from);
        self.held[start..].iter().take(limit.min(PAGE_NOTES_MAX) as usize).cloned().collect()
    }

    /// Hands over all that it holds, which it then no longer serves.
    pub fn take(&mut self) -> Vec<Note> {
        std::mem::take(&mut self.held)
    }
}
