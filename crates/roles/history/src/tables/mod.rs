//! The two tables that SQL engines read: `transactions/` and `legs/`.
//!
//! Each has one file for each range of the sequence, named after the range's first transaction. A file is never
//! changed, merged or deleted, so whoever lists the folder at any moment finds no row twice.

mod findings;
pub(crate) mod legs;
pub(crate) mod search;
pub(crate) mod transactions;

use keelhaul_clearing::Seq;

/// A folder takes the files of this many transactions, so that no listing grows without end.
pub(crate) const FOLDER_TRANSACTIONS: u64 = 100_000_000;

fn folder(table: &str, first: Seq) -> String {
    format!("{table}/{:06}", first.0 / FOLDER_TRANSACTIONS)
}

fn file_key(table: &str, first: Seq) -> String {
    format!("{}/{:016}.parquet", folder(table, first), first.0)
}

/// The folders of the two files that begin with a transaction.
pub(crate) fn folders(first: Seq) -> [String; 2] {
    ["transactions", "legs"].map(|table| folder(table, first))
}

/// The first transaction of the file under a key, if that is one of either table's.
pub(crate) fn first_of(key: &str) -> Option<Seq> {
    let first = Seq(key.rsplit_once('/')?.1.strip_suffix(".parquet")?.parse().ok()?);
    (key == transactions::key(first) || key == legs::key(first)).then_some(first)
}
