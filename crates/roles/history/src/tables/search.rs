//! Searching a file of `transactions/` for the few facts that the index may lack. Most columns are not decoded.

use std::{io, num::NonZero, sync::Arc};

use keelhaul_clearing::{Seq, json};
use lru::LruCache;
use parking_lot::Mutex;
use parquet::data_type::ByteArray;

use super::transactions::{self, Table};
use crate::{
    index::marks,
    parquet_file::{ParquetFiles, damaged},
};

/// So many files hold up to 17 billion transactions.
const FILES_KEPT: NonZero<usize> = NonZero::new(1 << 16).unwrap();

/// What was found in files, by the last transaction that was searched.
#[derive(smart_default::SmartDefault)]
pub(crate) struct Searches {
    #[default(Mutex::new(lazy_cache()))]
    pub opening_counts: Mutex<LruCache<Seq, usize>>,
    /// Each asset's last mark.
    #[default(Mutex::new(lazy_cache()))]
    pub marks: Mutex<LruCache<Seq, Arc<[marks::Row]>>>,
}

/// It takes no memory until it is used.
fn lazy_cache<T>() -> LruCache<Seq, T> {
    let mut cache = LruCache::unbounded();
    cache.resize(FILES_KEPT);
    cache
}

/// How many `open_accounts` succeeded, from the start of a file up to a transaction.
pub(crate) fn opening_count(files: &ParquetFiles, first: Seq, last: Seq) -> io::Result<usize> {
    Ok(successes(files, first, last, &["open_accounts"], false)?.len())
}

/// The marks that were set there, in order of asset and then of sequence.
pub(crate) fn marks(files: &ParquetFiles, first: Seq, last: Seq) -> io::Result<Vec<marks::Row>> {
    let mut rows = Vec::new();
    for (seq, text) in successes(files, first, last, &["list_asset", "set_price", "strike"], true)? {
        let parse =
            |text: ByteArray| serde_json::from_slice::<json::Draft>(text.data()).ok()?.unchecked(None).ok();
        let unreadable =
            || damaged(&transactions::key(first), format_args!("it does not hold transaction {seq}"));
        rows.extend(marks::set_by(&text.and_then(parse).ok_or_else(unreadable)?, seq));
    }
    rows.sort_unstable();
    Ok(rows)
}

/// The transactions with some operations that were `ok`, each with its JSON if that is wanted.
fn successes(
    files: &ParquetFiles,
    first: Seq,
    last: Seq,
    operations: &[&str],
    with_text: bool,
) -> io::Result<Vec<(Seq, Option<ByteArray>)>> {
    let file = transactions::open(files, first)?;
    let groups = Vec::from_iter(0..=file.group_for((last.0.cast_signed(), i64::MAX)));
    let is_one_of = |words: &[&str], text: &Option<ByteArray>| {
        text.as_ref().is_some_and(|text| words.iter().any(|word| word.as_bytes() == text.data()))
    };
    let search = |&group: &usize| {
        let columns = &["seq", "op", "status", "tx"][..3 + usize::from(with_text)];
        let Table { numbers: [seqs, ..], texts: [ops, statuses, _, texts, ..] } =
            file.read_columns(group, columns)?;
        let rows = (0..seqs.partition_point(|&seq| seq <= last.0.cast_signed()))
            .filter(|&row| is_one_of(operations, &ops[row]) && is_one_of(&["ok"], &statuses[row]));
        Ok(Vec::from_iter(
            rows.map(|row| (Seq(seqs[row].cast_unsigned()), texts.get(row).cloned().flatten())),
        ))
    };
    Ok(files.read_each(&groups, search).collect::<io::Result<Vec<_>>>()?.concat())
}
