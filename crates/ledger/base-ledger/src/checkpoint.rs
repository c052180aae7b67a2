//! What lets a replica restart without reading its whole log.
//!
//! | file | holds |
//! |---|---|
//! | `checkpoint` | the chain's newest entries, as of one place in the log |
//! | `final-entries` | for each final entry, a slot of fixed size that says where in the log its payload is |
//! | `notes` | the notice board |
//! | `memos` | for each memo, a slot of fixed size that holds it |
//!
//! All four follow from the log, so if one is damaged the replica makes them again. The last three are written as
//! the log is applied and synced only before a checkpoint. A restart writes the same bytes over what came after.

use std::{collections::BTreeMap, io};

use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_protocol::{
    ledger::{Height, LedgerEntry, NOTE_BYTES_MAX, Note},
    log::LogIndex,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Chain;

const CHECKPOINT: &str = "checkpoint";
const NOTES: &str = "notes";
/// Has room for a [`FinalEntry`] with a filler's payload.
const FINAL_ENTRIES: Slots = Slots { name: "final-entries", record_bytes: 128 };
const MEMOS: Slots = Slots { name: "memos", record_bytes: NOTE_BYTES_MAX + 48 };

/// A slot holds its record twice. Damage is noticed only when a leader reads it, and to replay the whole log then
/// would stop the ledger for as long.
const COPIES: usize = 2;

/// A file of records that are found by their number, from 1.
#[derive(Clone, Copy)]
struct Slots {
    name: &'static str,
    /// The room for each, with its header.
    record_bytes: usize,
}

impl Slots {
    fn offset(self, number: u64, copy: usize) -> u64 {
        ((number - 1) * COPIES as u64 + copy as u64) * self.record_bytes as u64
    }
}

/// The chain after some prefix of the log.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub applied: LogIndex,
    /// It has handed over its final entries and memos, and its notes are stored apart.
    pub chain: Chain,
    /// For each height that is not final, the last append that was accepted there.
    pub appends: BTreeMap<Height, LogIndex>,
    /// The length of the file of notes.
    pub notes_bytes: u64,
}

/// An entry that no rewrite can take.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FinalEntry {
    /// If it has an `append`, its payload is left out.
    pub entry: LedgerEntry,
    /// The command that has its payload. A filler has none.
    pub append: Option<LogIndex>,
}

/// The four files.
pub(crate) struct CheckpointFiles(pub Box<dyn Disk>);

impl CheckpointFiles {
    /// The last checkpoint, with its notes. If there is none or it is damaged, the start of the log.
    pub fn load(&mut self) -> io::Result<Checkpoint> {
        let Some(mut checkpoint) = self.read::<Checkpoint>(CHECKPOINT, 0)?.map(|(value, _)| value) else {
            return Ok(Checkpoint::default());
        };
        let mut offset = 0;
        while offset < checkpoint.notes_bytes {
            let Some((note, size)) = self.read(NOTES, offset)? else {
                return self.discard("a note is damaged");
            };
            checkpoint.chain.board.push(note);
            offset += size;
        }
        Ok(checkpoint)
    }

    /// Gives up the checkpoint, and gives the start of the log in its place.
    pub fn discard(&mut self, reason: &str) -> io::Result<Checkpoint> {
        tracing::warn!(reason, "discarding the checkpoint: applying the whole log again");
        self.0.remove(CHECKPOINT)?;
        Ok(Checkpoint::default())
    }

    pub fn save(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        for name in [FINAL_ENTRIES.name, NOTES, MEMOS.name] {
            or_missing(self.0.sync(name))?;
        }
        record::replace(&mut *self.0, CHECKPOINT, &encode(checkpoint))
    }

    /// Writes a note at an offset, and gives the offset after it.
    pub fn write_note(&mut self, offset: u64, note: &Note) -> io::Result<u64> {
        let mut bytes = Vec::new();
        record::append(&mut bytes, &encode(note));
        self.0.write(NOTES, offset, &bytes)?;
        Ok(offset + bytes.len() as u64)
    }

    pub fn write_final_entry(&mut self, final_entry: &FinalEntry) -> io::Result<()> {
        self.write_slot(FINAL_ENTRIES, final_entry.entry.height.0, final_entry)
    }

    /// A final entry, unless all its copies are damaged.
    pub fn read_final_entry(&mut self, height: Height) -> io::Result<Option<FinalEntry>> {
        self.read_slot(FINAL_ENTRIES, height.0, |found: &FinalEntry| found.entry.height.0)
    }

    pub fn write_memo(&mut self, memo: &Note) -> io::Result<()> {
        self.write_slot(MEMOS, memo.number, memo)
    }

    /// A memo, unless all its copies are damaged.
    pub fn read_memo(&mut self, number: u64) -> io::Result<Option<Note>> {
        self.read_slot(MEMOS, number, |found: &Note| found.number)
    }

    fn write_slot(&mut self, file: Slots, number: u64, value: &impl Serialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::append(&mut bytes, &encode(value));
        assert!(bytes.len() <= file.record_bytes, "only a memo or a filler's short payload is kept here");
        bytes.resize(file.record_bytes, 0);
        self.0.write(file.name, file.offset(number, 0), &bytes.repeat(COPIES))
    }

    fn read_slot<T: DeserializeOwned>(
        &mut self,
        file: Slots,
        number: u64,
        number_of: fn(&T) -> u64,
    ) -> io::Result<Option<T>> {
        for copy in 0..COPIES {
            let read = self.read(file.name, file.offset(number, copy))?;
            if let Some((found, _)) = read.filter(|(found, _)| number_of(found) == number) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The value of an intact record, and that record's size.
    fn read<T: DeserializeOwned>(&mut self, name: &str, offset: u64) -> io::Result<Option<(T, u64)>> {
        let payload = or_missing(record::read(&mut *self.0, name, offset).map(Result::ok))?;
        Ok(payload.and_then(|payload| {
            Some((postcard::from_bytes(&payload).ok()?, (record::HEADER_BYTES + payload.len()) as u64))
        }))
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding into memory cannot fail")
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<Checkpoint>("a checkpoint")
        .with::<FinalEntry>("a final entry")
        .assert_pinned("base-ledger-checkpoint");
}
