//! The table of references, which leads from an id, or from a number of a stream, to its transaction.
//!
//! For streams it is sparse: it has a stream's first number in each row group of `transactions/`. A stream's numbers
//! rise with the sequence, so the last such row at or below a number names the one row group that can hold it. An id
//! has a row of its own, whose key begins with the id's time, so that these rows are nearly in order already.

use std::io;

use keelhaul_clearing::Seq;
use keelhaul_protocol::log::Reference;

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
    const NUMBER: usize = 1;
    const COLUMNS: &[Column] = &[
        Column::new("stream_hash_or_time", Kind::Repeating),
        Column::new("number_or_id_hash", Kind::Rising),
        Column::new("seq", Kind::Rising),
    ];
}

/// The hash is cryptographic, so that no broker can choose a name that hides another's stream.
fn key_for(reference: Reference<&str>) -> Key {
    let hash = |name: &[u8]| {
        let hash = blake3::Hasher::new().update(&reference.broker().0.to_le_bytes()).update(name).finalize();
        i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    };
    match reference {
        Reference::Stream(stream, number) => {
            (hash(stream.name.as_bytes()), number.min(i64::MAX as u64).cast_signed())
        }
        Reference::Id(_, id) => (id.made_at_ms().cast_signed(), hash(&id.0)),
    }
}

pub(crate) fn row_of(reference: Reference<&str>, seq: Seq) -> Row {
    let (first, second) = key_for(reference);
    [first, second, seq.0.cast_signed()]
}

/// The transactions of this run from which a reference must be looked for, as far as their row groups go.
pub(crate) fn candidates(files: &Files, run: &Manifest, reference: Reference<&str>) -> io::Result<Vec<Seq>> {
    let key = key_for(reference);
    let group = Cursor::seek::<References>(files, run, key)?.next_group(key)?.unwrap_or_default();
    let rows = (0..group.len()).map(|row| group.numbers_at(row)).take_while(|row| key_of(row) <= key);
    let is_candidate = |row: &Row| row[0] == key.0 && (reference.id().is_none() || row[1] == key.1);
    Ok(rows.filter(is_candidate).map(|[.., seq]| Seq(seq.cast_unsigned())).collect())
}
