//! The table of references, which leads from a number of a stream to its transaction.
//!
//! It is sparse: it has a stream's first number in each row group of `transactions/`. A stream's numbers rise with
//! the sequence, so the last such row at or below a number names the one row group that can hold it.

use std::io;

use keelhaul_clearing::Seq;
use keelhaul_protocol::history::Reference;

use super::{
    Manifest,
    sorted::{Cursor, Table, key_of},
};
use crate::parquet_file::{Column, Files, Key, Kind};

pub(crate) const WIDTH: usize = 3;
pub(crate) type Row = [i64; WIDTH];

#[derive(Default)]
pub(crate) struct References;

impl Table<WIDTH> for References {
    const NAME: &str = "references";
    const COLUMNS: &[Column] = &[
        Column::new("stream_hash", Kind::Repeating),
        Column::new("number", Kind::Rising),
        Column::new("seq", Kind::Rising),
    ];

    fn parts(run: &Manifest) -> &[Key] {
        &run.references
    }
}

/// The hash is cryptographic, so that no broker can choose a name that hides another's stream.
fn key_for(reference: Reference) -> Key {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&reference.broker.0.to_le_bytes()).update(reference.stream.as_bytes());
    let hash = *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
    (i64::from_le_bytes(hash), reference.number.min(i64::MAX as u64).cast_signed())
}

pub(crate) fn row_of(reference: Reference, seq: Seq) -> Row {
    let (hash, number) = key_for(reference);
    [hash, number, seq.0.cast_signed()]
}

/// The stream's last transaction in this run that is indexed and not after the reference.
pub(crate) fn floor(files: &Files, run: &Manifest, reference: Reference) -> io::Result<Option<Seq>> {
    let key = key_for(reference);
    let group = Cursor::seek::<References>(files, run, key)?.next_group(key)?.unwrap_or_default();
    let found = (0..group.len()).map(|row| group.numbers_at(row)).take_while(|row| key_of(row) <= key).last();
    Ok(found.filter(|&[hash, ..]| hash == key.0).map(|[.., seq]| Seq(seq.cast_unsigned())))
}
