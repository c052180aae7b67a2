//! The notice board, on which anyone may post.
//!
//! A fixed quota would let one flooder shut everybody else out. So the public's first notes of each slot
//! are free, and each further one needs twice the proof of work of the one before. The board then grows
//! with the logarithm of a flooder's effort, and anyone gets in for about what the flooder spends on a slot.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_protocol::{
    Hash,
    ledger::{Author, BoardEnd, NOTE_BYTES_MAX, Note, PAGE_NOTES_MAX, Rejection},
};

/// Enough for honest use, which is a challenge now and then.
const FREE_NOTES_PER_SLOT: u8 = 8;

/// Every note, in order.
#[derive(Clone, Debug, Default)]
pub(crate) struct NoticeBoard {
    notes: Vec<Note>,
    numbers: BTreeMap<(Author, Hash), u64>,
    /// The checksum after each note.
    checksums: Vec<u64>,
}

impl NoticeBoard {
    pub fn len(&self) -> u64 {
        self.notes.len() as u64
    }

    /// The checksum of the first so many notes, if there are as many.
    pub fn checksum(&self, count: u64) -> Option<u64> {
        count.checked_sub(1).map_or(Some(0), |last| self.checksums.get(last as usize).copied())
    }

    /// Adds a note and gives its number. A repeat adds nothing and gives the original's.
    pub fn post(&mut self, slot: u64, author: Author, body: Bytes, stamp: u64) -> Result<u64, Rejection> {
        if let Some(number) = self.check(slot, author, &body, stamp)? {
            return Ok(number);
        }
        let number = self.len() + 1;
        // A copy, so that the note does not keep a larger buffer alive.
        self.push(Note { number, slot, author, body: Bytes::copy_from_slice(&body) });
        Ok(number)
    }

    pub fn push(&mut self, note: Note) {
        let mut end = BoardEnd { count: self.len(), checksum: self.checksums.last().copied().unwrap_or(0) };
        assert!(end.take(&note), "notes are numbered without gaps");
        self.checksums.push(end.checksum);
        self.numbers.insert((note.author, blake3::hash(&note.body).into()), note.number);
        self.notes.push(note);
    }

    /// Whether a note would be taken, and its number if it is already there.
    pub fn check(
        &self,
        slot: u64,
        author: Author,
        body: &[u8],
        stamp: u64,
    ) -> Result<Option<u64>, Rejection> {
        if body.len() > NOTE_BYTES_MAX {
            return Err(Rejection::TooLarge);
        }
        let digest = blake3::hash(body).into();
        let known = self.numbers.get(&(author, digest)).copied();
        let needed_bits = self.needed_bits(slot);
        if known.is_none() && author == Author::Public && work_bits(&digest, stamp) < needed_bits {
            return Err(Rejection::NeedsWork(needed_bits));
        }
        Ok(known)
    }

    pub fn page(&self, from: u64, limit: u32) -> Vec<Note> {
        let skipped = from.saturating_sub(1).min(self.len()) as usize;
        self.notes[skipped..].iter().take(limit.min(PAGE_NOTES_MAX) as usize).cloned().collect()
    }

    fn needed_bits(&self, slot: u64) -> u8 {
        let in_slot = self.notes.iter().rev().take_while(|note| note.slot == slot);
        let public = in_slot.filter(|note| note.author == Author::Public).count();
        u8::try_from(public + 1).unwrap_or(u8::MAX).saturating_sub(FREE_NOTES_PER_SLOT)
    }
}

/// Searches for a stamp that shows `bits` of work on a note. It takes about 2^`bits` hashes.
pub fn find_stamp(body: &[u8], bits: u8) -> Option<u64> {
    let digest = blake3::hash(body).into();
    (0..=u64::MAX).find(|&stamp| work_bits(&digest, stamp) >= bits)
}

fn work_bits(digest: &Hash, stamp: u64) -> u8 {
    let hash = blake3::keyed_hash(digest, &stamp.to_le_bytes());
    u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index])).leading_zeros() as u8
}
