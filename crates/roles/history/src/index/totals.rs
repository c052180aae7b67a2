//! The table of totals: what all of a run's lines add up to, for each account and asset.
//!
//! Only the largest runs have it. With it, reading every balance costs as much as the book is large, and not as the
//! history is long.

use super::sorted::Table;
use crate::parquet_file::{Column, Kind};

#[derive(Default)]
pub(crate) struct Totals;

impl Table<4> for Totals {
    const NUMBER: usize = 5;
    const COLUMNS: &[Column] = &[
        Column::new("account", Kind::Rising),
        // The run's last transaction. So an account has one key, and its rows stay in one row group.
        Column::new("seq", Kind::Rising),
        Column::new("asset", Kind::Repeating),
        Column::new("amount", Kind::Scattered),
    ];
}
