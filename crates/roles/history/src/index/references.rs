//! The table of references, which leads from an id, or from a number of a stream, to its transaction.
//!
//! For streams it is sparse: it has a stream's first number in each row group of `transactions/`. A stream's numbers
//! rise with the sequence, so the last such row at or below a number names the one row group that can hold it. An id
//! has a row of its own, whose key begins with the id's time, so that these rows are nearly in order already.

use std::io;

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{RequestId, log::Reference};

use super::{
    Manifest,
    sorted::{Cursor, Table, key_of},
};
use crate::parquet_file::{Column, Key, Kind, ParquetFiles};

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

pub(crate) fn key_for(reference: Reference<&str>) -> Key {
    match reference {
        Reference::Stream(stream, number) => (stream.short_hash(), number.min(i64::MAX as u64).cast_signed()),
        Reference::Id(broker, id) | Reference::Piece(broker, id, _) => {
            let mut both = [0; size_of::<BrokerId>() + size_of::<RequestId>()];
            both[..size_of::<BrokerId>()].copy_from_slice(&broker.0.to_le_bytes());
            both[size_of::<BrokerId>()..].copy_from_slice(&id.0);
            let hash = blake3::hash(&both);
            let hash = i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
            (id.made_at_ms().cast_signed(), hash)
        }
    }
}

pub(crate) fn row_of(reference: Reference<&str>, seq: Seq) -> Row {
    let (first, second) = key_for(reference);
    [first, second, seq.0.cast_signed()]
}

/// The transaction of this run in whose row group a number of a stream lies, if it lies in this run.
pub(crate) fn find_number(files: &ParquetFiles, run: &Manifest, key: Key) -> io::Result<Option<Seq>> {
    let group = Cursor::seek::<References>(files, run, key)?.next_group(key)?.unwrap_or_default();
    let rows = (0..group.len()).map(|row| group.numbers_at(row)).take_while(|row| key_of(row) <= key);
    Ok(rows.last().filter(|row| row[0] == key.0 && row[1] > 0).map(|[.., seq]| Seq(seq.cast_unsigned())))
}

/// This run's rows for some ids, whose keys are in order. Each row group is read once, however many it serves.
pub(crate) fn find_ids(files: &ParquetFiles, run: &Manifest, mut keys: &[Key]) -> io::Result<Vec<Row>> {
    let mut found = Vec::new();
    while let Some(&key) = keys.first() {
        let mut cursor = Cursor::seek::<References>(files, run, key)?;
        let (group, next) = (cursor.next_group(key)?.unwrap_or_default(), cursor.next_key()?);
        let served;
        (served, keys) = keys.split_at(keys.partition_point(|&key| next.is_none_or(|next| key < next)));
        let rows = (0..group.len()).map(|row| group.numbers_at(row));
        found.extend(rows.filter(|row| served.binary_search(&key_of(row)).is_ok()));
    }
    Ok(found)
}
