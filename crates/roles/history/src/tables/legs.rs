//! The table `legs/`: one row for each leg, in the order in which they ran. Keelhaul answers nothing from it.

use std::io;

use bytes::Bytes;
use keelhaul_clearing::{AccountId, Seq, SettledLeg};
use keelhaul_protocol::history::Entry;
use keelhaul_store::{VenueStore, if_intact};

use super::file_key;
use crate::{
    index::Span,
    parquet_file::{Column, FileWriter, Kind, Lifetime, NULL, ParquetFiles},
};

const COLUMNS: &[Column] = &[
    Column::new("seq", Kind::Rising),
    // The leg's place in its transaction, from 0.
    Column::new("leg", Kind::Repeating),
    Column::new("time", Kind::Time),
    Column::new("date", Kind::Date),
    Column::nullable("from_account", Kind::Scattered),
    Column::nullable("to_account", Kind::Scattered),
    Column::new("asset", Kind::Repeating),
    Column::new("amount", Kind::Scattered),
    Column::new("kind", Kind::Word),
];
const GROUP_ROWS: usize = 64 << 10;

pub(crate) fn key(first: Seq) -> String {
    file_key("legs", first)
}

/// The last transaction that the file which begins with `first` has a sign of. It fails unless the footer is intact.
pub(crate) fn last_shown(files: &ParquetFiles, first: Seq) -> io::Result<Seq> {
    let file = files.open(key(first), COLUMNS)?;
    let Some(group) = file.group_count().checked_sub(1) else { return Ok(first) };
    let last = if_intact(file.read_group::<8, 1>(group))?.and_then(|rows| rows.numbers[0].last().copied());
    Ok(Seq(last.unwrap_or(file.first_key(group).0).cast_unsigned()))
}

pub(crate) struct Writer {
    file: FileWriter<8, 1>,
    /// The last leg's transaction, and its place in that.
    last: (Seq, i64),
}

impl Writer {
    pub fn new() -> Self {
        Self { file: FileWriter::new(COLUMNS, Lifetime::Long), last: (Seq(0), 0) }
    }

    pub fn push(&mut self, entry: &Entry, leg: &SettledLeg) {
        let place = if self.last.0 == entry.seq { self.last.1 + 1 } else { 0 };
        self.last = (entry.seq, place);
        let account = |account: Option<AccountId>| account.map_or(NULL, |account| account.0.into());
        let numbers = [
            entry.seq.0.cast_signed(),
            place,
            entry.time.0.cast_signed(),
            entry.date.0.into(),
            account(leg.from),
            account(leg.to),
            leg.asset.0.into(),
            leg.amount.0.cast_signed(),
        ];
        self.file.push(numbers, [Some(leg.kind.name().as_bytes())]);
        if self.file.rows.len() == GROUP_ROWS {
            self.file.end_group();
        }
    }

    pub fn finish(self, store: &VenueStore, span: Span) -> (String, Bytes) {
        self.file.finish(store, key(span.first), span.last)
    }
}
