//! The table that leads from a `reference` to the transactions that have it.
//!
//! A transaction has a row for each broker that may see its `reference`, the venue included. So a lookup never passes
//! over what its reader may not see, and neither its cost nor its pages tell of others' use of the same text.

use std::io;

use keelhaul_clearing::{AccountId, BrokerId, Seq};
use keelhaul_protocol::history::Entry;

use super::{
    Manifest, Span,
    sorted::{Cursor, Table},
};
use crate::parquet_file::{Column, Kind, ParquetFiles};

pub(crate) const WIDTH: usize = 2;
pub(crate) type Row = [i64; WIDTH];

#[derive(Default)]
pub(crate) struct NoteReaders;

impl Table<WIDTH> for NoteReaders {
    const NUMBER: usize = 8;
    const COLUMNS: &[Column] =
        &[Column::new("hash_and_reader", Kind::Scattered), Column::new("seq", Kind::Scattered)];
}

/// Gives each reader's key. Those of one text lie together, and so compress well. Two texts may share a key, so whoever
/// shows an entry compares them.
pub(crate) fn keys_of(reference: &str) -> impl Fn(BrokerId) -> i64 + use<> {
    let hash = blake3::hash(reference.as_bytes());
    let hash = i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    move |reader| hash << u16::BITS | i64::from(reader.0)
}

/// Who may see an entry's note, perhaps with repeats.
pub(crate) fn readers_of(
    entry: &Entry,
    carrier: impl Fn(AccountId) -> Option<BrokerId>,
) -> impl Iterator<Item = BrokerId> {
    let named = entry.accounts_sharing_note().flat_map(|(first, count)| first.range(count));
    let brokers = named.filter_map(carrier);
    [BrokerId::VENUE, entry.transaction.by].into_iter().chain(brokers)
}

/// Adds an entry's rows, if it has a `reference`.
#[inline]
pub(crate) fn add_rows(entry: &Entry, carrier: impl Fn(AccountId) -> Option<BrokerId>, rows: &mut Vec<Row>) {
    let Some(key_of) = entry.note.reference().map(keys_of) else { return };
    for reader in readers_of(entry, carrier) {
        let row = [key_of(reader), entry.seq.0.cast_signed()];
        if rows.last() != Some(&row) {
            rows.push(row);
        }
    }
}

pub(crate) fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_unstable();
    rows.dedup();
    rows
}

/// The first transactions of a run that have a key and lie within a span.
pub(crate) fn find(
    files: &ParquetFiles,
    run: &Manifest,
    key: i64,
    span: Span,
    limit: usize,
) -> io::Result<Vec<Seq>> {
    let mut cursor = Cursor::<WIDTH>::seek::<NoteReaders>(files, run, (key, span.first.0.cast_signed()))?;
    let mut found = Vec::new();
    while found.len() < limit
        && let Some(group) = cursor.next_group_of((key, span.last.0.cast_signed()))?
    {
        let seqs = group.numbers[1].iter().map(|seq| Seq(seq.cast_unsigned()));
        found.extend(seqs.filter(|seq| (span.first..=span.last).contains(seq)));
    }
    Ok(found)
}
