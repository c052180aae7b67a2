//! What lets a replica restart without reading its whole log.
//!
//! | file | holds |
//! |---|---|
//! | `checkpoint-2` | the chain's newest entries, as of one place in the log |
//! | `final-entries` | for each final entry, a slot of fixed size that says where in the log its payload is |
//! | `notes` | the notice board |
//!
//! All three follow from the log, so if one is damaged the replica makes them again. The last two are written as
//! the log is applied and synced only before a checkpoint. A restart writes the same bytes over what came after.

use std::{collections::BTreeMap, io};

use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_protocol::{
    Hash,
    ledger::{Height, LedgerEntry, Note},
    log::LogIndex,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Chain;

const CHECKPOINT: &str = "checkpoint-2";
/// It also counts the memos, and is read until there is another.
const CHECKPOINT_OF_0_4: &str = "checkpoint";
const NOTES: &str = "notes";
const FINAL_ENTRIES: &str = "final-entries";
/// Room for a [`FinalEntry`] with a filler's payload, and its record's header.
const RECORD_BYTES: usize = 128;
/// A slot holds its record twice. Damage is noticed only when a leader reads it, and to replay the whole log then
/// would stop the ledger for as long.
const COPIES: usize = 2;

fn slot_offset(height: Height, copy: usize) -> u64 {
    ((height.0 - 1) * COPIES as u64 + copy as u64) * RECORD_BYTES as u64
}

/// The chain after some prefix of the log.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub applied: LogIndex,
    /// It has handed over its final entries, and its notes are stored apart.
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

/// The three files.
pub(crate) struct CheckpointFiles(pub Box<dyn Disk>);

impl CheckpointFiles {
    /// The last checkpoint, with its notes. If there is none or it is damaged, the start of the log.
    pub fn load(&mut self) -> io::Result<Checkpoint> {
        let Some(mut checkpoint) = self.read_checkpoint()? else {
            return Ok(Checkpoint::default());
        };
        let mut offset = 0;
        while offset < checkpoint.notes_bytes {
            // A misdirected write leaves an intact record of something else.
            let is_next = |(note, size): &(Note, u64)| {
                note.number == checkpoint.chain.board.len() + 1
                    && *size == (record::HEADER_BYTES + encode(note).len()) as u64
            };
            let Some((note, size)) = self.read(NOTES, offset)?.filter(is_next) else {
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
        self.0.remove(CHECKPOINT_OF_0_4)?;
        self.0.remove(CHECKPOINT)?;
        Ok(Checkpoint::default())
    }

    pub fn save(&mut self, checkpoint: &Checkpoint) -> io::Result<()> {
        for name in [FINAL_ENTRIES, NOTES] {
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
        let mut bytes = Vec::new();
        record::append(&mut bytes, &encode(final_entry));
        assert!(bytes.len() <= RECORD_BYTES, "only a filler's short payload is kept here");
        bytes.resize(RECORD_BYTES, 0);
        self.0.write(FINAL_ENTRIES, slot_offset(final_entry.entry.height, 0), &bytes.repeat(COPIES))
    }

    /// A final entry, unless all its copies are damaged.
    pub fn read_final_entry(&mut self, height: Height) -> io::Result<Option<FinalEntry>> {
        for copy in 0..COPIES {
            let read = self.read::<FinalEntry>(FINAL_ENTRIES, slot_offset(height, copy))?;
            if let Some((found, _)) = read.filter(|(found, _)| found.entry.height == height) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    fn read_checkpoint(&mut self) -> io::Result<Option<Checkpoint>> {
        type Memos = (u64, Vec<Hash>, Vec<Note>);
        if let Some((checkpoint, _)) = self.read(CHECKPOINT, 0)? {
            return Ok(Some(checkpoint));
        }
        let old = self.read::<(_, _, Memos, _, _)>(CHECKPOINT_OF_0_4, 0)?;
        Ok(old.map(|((applied, chain, _, appends, notes_bytes), _)| Checkpoint {
            applied,
            chain,
            appends,
            notes_bytes,
        }))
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

#[test]
fn a_checkpoint_of_0_4_is_read_past_its_memos_and_left_in_place() {
    let (mut files, mut chain) =
        (CheckpointFiles(Box::new(keelhaul_disk::SimulatedDisk::new())), Chain::default());
    chain.tick();
    let (memos, appends) =
        ((300u64, vec![[7u8; 32]; 64], Vec::<Note>::new()), BTreeMap::from([(Height(4), LogIndex(8))]));
    let old = encode(&(LogIndex(9), chain, memos, &appends, 0u64));
    record::replace(&mut *files.0, CHECKPOINT_OF_0_4, &old).unwrap();
    let loaded = files.load().unwrap();
    assert_eq!((loaded.applied, loaded.chain.head().slot, &loaded.appends), (LogIndex(9), 1, &appends));
    files.save(&Checkpoint { applied: LogIndex(50), ..loaded }).unwrap();
    assert_eq!(files.load().unwrap().applied, LogIndex(50));
    assert!(record::read(&mut *files.0, CHECKPOINT_OF_0_4, 0).unwrap().is_ok_and(|kept| kept == old));
}

#[test]
fn a_checkpoint_is_discarded_if_an_intact_record_stands_in_the_place_of_a_note() {
    let note = |number| Note {
        number,
        slot: 0,
        author: keelhaul_protocol::ledger::Author::Public,
        body: "hello".into(),
    };
    for misplaced in [encode(&note(2)), encode(&(note(1), "only begins like a note"))] {
        let mut files = CheckpointFiles(Box::new(keelhaul_disk::SimulatedDisk::new()));
        let notes_bytes = files.write_note(0, &note(1)).unwrap();
        files.save(&Checkpoint { applied: LogIndex(9), notes_bytes, ..Checkpoint::default() }).unwrap();
        assert_eq!(files.load().unwrap().applied, LogIndex(9));
        record::replace(&mut *files.0, NOTES, &misplaced).unwrap();
        assert_eq!(files.load().unwrap().applied, LogIndex(0));
    }
}
