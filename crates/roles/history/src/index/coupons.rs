//! The table of coupons: each `declare`, and each `announce` of `open-day`'s, in order of asset and then of sequence.

use keelhaul_clearing::{BrokerId, Date, Operation, Seq, Status, Transaction};
use keelhaul_protocol::history::{
    Entry,
    moment::{CouponHistory, OPEN_DAY_STREAM, OTHER_DECLARES_MAX},
};

use super::sorted::Table;
use crate::parquet_file::{Column, Kind};

pub(crate) type Row = [i64; 4];

/// A `declare` that is not `open-day`'s.
const OTHER: i64 = 0;
/// `open-day` set a record date.
const ANNOUNCED: i64 = 1;
/// `open-day` declared all that was due, or removed the record date as the operator's word that it was paid.
const SETTLED: i64 = 2;

#[derive(Default)]
pub(crate) struct Coupons;

impl Table<4> for Coupons {
    const NUMBER: usize = 6;
    const COLUMNS: &[Column] = &[
        Column::new("asset", Kind::Rising),
        Column::new("seq", Kind::Rising),
        Column::new("day", Kind::Repeating),
        Column::new("step", Kind::Repeating),
    ];
}

#[inline]
pub(crate) fn may_have_row(transaction: &Transaction) -> bool {
    matches!(transaction.operation, Operation::Announce { .. } | Operation::Declare { .. })
}

#[inline]
pub(crate) fn row_of(entry: &Entry) -> Option<Row> {
    let is_open_days = || {
        let stream = entry.reference.as_ref().and_then(|reference| reference.stream());
        stream.is_some_and(|(it, _)| it.broker == BrokerId::VENUE && it.name.ends_with(OPEN_DAY_STREAM))
    };
    let (asset, step) = match entry.transaction.operation {
        _ if entry.outcome.status != Status::Ok => return None,
        Operation::Declare { asset, .. } => (asset, if is_open_days() { SETTLED } else { OTHER }),
        Operation::Announce { asset, record_date } if is_open_days() => {
            (asset, if record_date.is_some() { ANNOUNCED } else { SETTLED })
        }
        _ => return None,
    };
    Some([asset.0.into(), entry.seq.0.cast_signed(), entry.date.0.into(), step])
}

/// Adds an asset's next row to what is known of it.
pub(crate) fn fold(history: &mut CouponHistory, [_, seq, day, step]: Row) {
    let (seq, date) = (Seq(seq.cast_unsigned()), Date(day as u32));
    match step {
        SETTLED => *history = CouponHistory { settled: Some((seq, date)), other_declares: Vec::new() },
        ANNOUNCED => history.settled = history.settled.or(Some((seq, date))),
        _ => {
            if history.other_declares.len() == OTHER_DECLARES_MAX {
                history.other_declares.remove(0);
            }
            history.other_declares.push(seq);
        }
    }
}
