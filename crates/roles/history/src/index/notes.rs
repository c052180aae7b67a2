//! The table of notes: each `reference` and `memo` under every account that has a line from its transaction.
//!
//! A statement's lines may lie in as many row groups of `transactions/` as there are lines. Here their notes lie together.
//! The index holds only integers, so a note's encoding is cut into words, and fills as many rows as it needs.

use std::io;

use keelhaul_clearing::{AccountId, BrokerId, Note, Operation, Packer, Seq};
use keelhaul_protocol::history::{Entry, LineNote};

use super::{
    Manifest, Span,
    sorted::{Cursor, Table},
};
use crate::parquet_file::{Column, Kind, NULL, ParquetFiles, damaged};

pub(crate) const WIDTH: usize = 6;
type Row = [i64; WIDTH];
/// One row holds a `reference` of 22 bytes.
type Words = [i64; 3];

#[derive(Default)]
pub(crate) struct LineNotes;

impl Table<WIDTH> for LineNotes {
    const NUMBER: usize = 7;
    const COLUMNS: &[Column] = &[
        Column::new("account", Kind::Rising),
        Column::new("seq", Kind::Rising),
        Column::nullable("only_for", Kind::Repeating),
        Column::new("text_0", Kind::Scattered),
        Column::new("text_1", Kind::Scattered),
        Column::new("text_2", Kind::Scattered),
    ];
}

/// Whether an entry's lines show a note. Those of a `settle` are about its instructions, and not about it.
#[inline]
pub(crate) fn is_on_lines(entry: &Entry) -> bool {
    entry.note.has_text() && !matches!(entry.transaction.operation, Operation::Settle { .. })
}

/// The one broker that sees an entry's note on an account's lines, unless whoever carried the account does.
pub(crate) fn only_for(entry: &Entry, account: AccountId) -> Option<BrokerId> {
    let is_named =
        entry.accounts_sharing_note().any(|(first, count)| account.0.wrapping_sub(first.0) < count);
    (!is_named).then_some(entry.transaction.by)
}

/// The notes of one range, in the order of the sequence.
#[derive(Default)]
pub(crate) struct UnsortedNotes {
    bytes: Vec<u8>,
    /// Each one's transaction and submitter, and where its bytes end.
    notes: Vec<(Seq, BrokerId, usize)>,
    /// For each line: its account, its note's place, and whether only the submitter sees that, all in one number.
    order: Vec<u64>,
}

impl UnsortedNotes {
    /// Takes in that an entry has a line for an account.
    pub fn push(&mut self, entry: &Entry, account: AccountId) {
        if self.notes.last().is_none_or(|&(seq, ..)| seq != entry.seq) {
            Packer::encode_onto(&mut self.bytes, &entry.note);
            self.bytes.resize(self.bytes.len().next_multiple_of(size_of::<Words>()), 0);
            self.notes.push((entry.seq, entry.transaction.by, self.bytes.len()));
        }
        let (place, is_private) = (self.notes.len() as u64 - 1, only_for(entry, account).is_some());
        self.order.push(u64::from(account.0) << 32 | place << 1 | u64::from(is_private));
    }

    pub fn sorted(&mut self) -> impl Iterator<Item = Row> {
        self.order.sort_unstable();
        self.order.dedup();
        self.order.iter().flat_map(|&key| {
            let place = (key as u32 >> 1) as usize;
            let (seq, by, end) = self.notes[place];
            let start = place.checked_sub(1).map_or(0, |before| self.notes[before].2);
            let only_for = if key & 1 == 1 { by.0.into() } else { NULL };
            let words: &[[[u8; 8]; 3]] = self.bytes[start..end].as_chunks().0.as_chunks().0;
            words.iter().map(move |words| {
                let [first, second, third]: Words = words.map(i64::from_le_bytes);
                [(key >> 32).cast_signed(), seq.0.cast_signed(), only_for, first, second, third]
            })
        })
    }
}

/// Gives `take` the notes on an account's lines in one run and within a span, until it says that it has enough.
pub(crate) fn read(
    files: &ParquetFiles,
    run: &Manifest,
    (account, span): (AccountId, Span),
    mut take: impl FnMut(LineNote) -> bool,
) -> io::Result<()> {
    let (account, wanted) = (account.0.into(), span.first.0.cast_signed()..=span.last.0.cast_signed());
    let mut cursor = Cursor::<WIDTH>::seek::<LineNotes>(files, run, (account, *wanted.start()))?;
    while let Some(group) = cursor.next_group_of((account, *wanted.end()))? {
        let rows = (0..group.len()).map(|row| group.numbers_at(row));
        let rows = Vec::from_iter(rows.filter(|row| wanted.contains(&row[1])));
        for rows in rows.chunk_by(|row, next| row[1] == next[1]) {
            let words = rows.iter().flat_map(|&[_, _, _, words @ ..]| words);
            let note: Note = postcard::from_bytes(&Vec::from_iter(words.flat_map(i64::to_le_bytes)))
                .map_err(|error| damaged("the index", error))?;
            let [_, seq, only_for, ..] = rows[0];
            let only_for = (only_for != NULL).then_some(BrokerId(only_for as u16));
            if !take(LineNote { seq: Seq(seq.cast_unsigned()), note, only_for }) {
                return Ok(());
            }
        }
    }
    Ok(())
}
