//! The table of notes: each `reference` and `memo` under every account that has a line from its transaction.
//!
//! A statement's lines may lie in as many row groups of `transactions/` as there are lines. Here their notes lie together.
//! A long note on many accounts is *shared*: it is stored once, and each account has one row that says so.
//! The index holds only integers, so a note's encoding is cut into words, and fills as many rows as it needs.

use std::io;

use keelhaul_clearing::{AccountId, BrokerId, Note, Operation, Packer, Seq, Transaction};
use keelhaul_protocol::history::{Entry, LineNote};

use super::{
    Manifest, Span,
    sorted::{Cursor, Seeker, Table},
};
use crate::parquet_file::{Column, Kind, NULL, ParquetFiles, damaged};

pub(crate) const WIDTH: usize = 6;
type Row = [i64; WIDTH];
/// One row holds a `reference` of 22 bytes.
type Words = [i64; 3];
/// Shared notes lie under this account. No note's encoding begins with this word, so it also stands in for one.
const SHARED: i64 = -1;
/// A note is shared if its copies would take more rows than this beyond one each. The longest on a trade with a fee does not.
const EXTRA_ROWS_MAX: usize = 96;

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

/// What a note adds to the [weight](crate::tail::weight) of a transaction that has about so many lines.
#[inline]
pub(crate) fn weight(note: Note<&str>, transaction: &Transaction, line_count: u64) -> u64 {
    if !note.has_text() {
        return 0;
    }
    // Each account that it names may have another reader, and an `instruct` has its reference under both sides.
    let copies = line_count.max(transaction.named_accounts().map(|(_, count)| u64::from(count)).sum());
    let extra_rows = (note.fields().map(|(_, text)| text.len()).sum::<usize>() / size_of::<Words>()) as u64;
    // Two rows take about as much memory as a line.
    copies - line_count + (extra_rows * copies).min(extra_rows + EXTRA_ROWS_MAX as u64) / 2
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
        let place_in = |key: u64| (key as u32 >> 1) as usize;
        let mut account_counts = vec![0; self.notes.len()];
        self.order.iter().for_each(|&key| account_counts[place_in(key)] += 1);
        let this = &*self;
        let is_shared =
            move |place: usize, count: usize| (this.words(place).len() - 1) * count > EXTRA_ROWS_MAX;
        let shared = Vec::from_iter((0..this.notes.len()).filter(|&it| is_shared(it, account_counts[it])));
        let once = shared.into_iter().map(|place| (SHARED, place, NULL, this.words(place)));
        let own = this.order.iter().map(move |&key| {
            const STAND_IN: &[[[u8; 8]; 3]] = &[[SHARED.to_le_bytes(), [0; 8], [0; 8]]];
            let place = place_in(key);
            let only_for = if key & 1 == 1 { this.notes[place].1.0.into() } else { NULL };
            let words = if is_shared(place, account_counts[place]) { STAND_IN } else { this.words(place) };
            ((key >> 32).cast_signed(), place, only_for, words)
        });
        once.chain(own).flat_map(|(account, place, only_for, words)| {
            let seq = this.notes[place].0.0.cast_signed();
            words.iter().map(move |words| {
                let [first, second, third]: Words = words.map(i64::from_le_bytes);
                [account, seq, only_for, first, second, third]
            })
        })
    }

    /// A note's encoding, row by row.
    fn words(&self, place: usize) -> &[[[u8; 8]; 3]] {
        let start = place.checked_sub(1).map_or(0, |before| self.notes[before].2);
        self.bytes[start..self.notes[place].2].as_chunks().0.as_chunks().0
    }
}

/// Gives `take` the notes on an account's lines in one run and within a span, until it says that it has enough. With each
/// comes the number of row groups that were read for that one alone.
pub(crate) fn read(
    files: &ParquetFiles,
    run: &Manifest,
    (account, span): (AccountId, Span),
    mut take: impl FnMut(LineNote, usize) -> bool,
) -> io::Result<()> {
    let (account, wanted) = (account.0.into(), span.first.0.cast_signed()..=span.last.0.cast_signed());
    let mut cursor = Cursor::<WIDTH>::seek::<LineNotes>(files, run, (account, *wanted.start()))?;
    let mut shared = Seeker::<LineNotes, WIDTH>::new(files, run);
    while let Some(group) = cursor.next_group_of((account, *wanted.end()))? {
        let rows = (0..group.len()).map(|row| group.numbers_at(row));
        let rows = Vec::from_iter(rows.filter(|row| wanted.contains(&row[1])));
        for rows in rows.chunk_by(|row, next| row[1] == next[1]) {
            let [_, seq, only_for, first_word, ..] = rows[0];
            let rows = if first_word == SHARED { &shared.last_through((SHARED, seq))? } else { rows };
            let words = rows.iter().filter(|row| row[1] == seq).flat_map(|&[_, _, _, words @ ..]| words);
            let note: Note = postcard::from_bytes(&Vec::from_iter(words.flat_map(i64::to_le_bytes)))
                .map_err(|error| damaged("the index", error))?;
            let only_for = (only_for != NULL).then_some(BrokerId(only_for as u16));
            let note = LineNote { seq: Seq(seq.cast_unsigned()), note, only_for };
            if !take(note, std::mem::take(&mut shared.read_count)) {
                return Ok(());
            }
        }
    }
    Ok(())
}
