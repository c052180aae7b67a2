//! The table of marks: each price that a bond or a fund was given, in order of asset and then of sequence.
//! It ends with a row for each `set_decimals`.

use keelhaul_clearing::{BrokerId, Operation, Seq, Status, Transaction};
use keelhaul_protocol::history::Entry;

use super::sorted::Table;
use crate::parquet_file::{Column, Kind};

pub(crate) type Row = [i64; 3];

/// The first column of a `set_decimals`, which is above every asset. Its last has the asset.
pub(crate) const DECIMALS: i64 = 1 << 32;

#[derive(Default)]
pub(crate) struct Marks;

impl Table<3> for Marks {
    const NUMBER: usize = 3;
    const COLUMNS: &[Column] = &[
        Column::new("asset", Kind::Rising),
        Column::new("seq", Kind::Rising),
        Column::new("price", Kind::Scattered),
    ];
}

#[inline]
pub(crate) fn row_of(entry: &Entry) -> Option<Row> {
    set_by(&entry.transaction, entry.seq).filter(|_| entry.outcome.status == Status::Ok)
}

/// The row that a transaction has if it is `ok`. An agent's `strike` sets none.
#[inline]
pub(crate) fn set_by(transaction: &Transaction, seq: Seq) -> Option<Row> {
    let (asset, price) = match transaction.operation {
        _ if transaction.by != BrokerId::VENUE => return None,
        Operation::SetDecimals { asset, .. } => return Some([DECIMALS, seq.0.cast_signed(), asset.0.into()]),
        Operation::SetPrice { asset, price } | Operation::Strike { asset, price, .. } => (asset, price),
        ref other => other.listing().and_then(|(asset, listing)| Some((asset, listing.security?.price)))?,
    };
    Some([asset.0.into(), seq.0.cast_signed(), price.0.cast_signed()])
}
