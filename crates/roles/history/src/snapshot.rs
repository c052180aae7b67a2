//! What a worker is given: all history up to some transaction, partly in the store and partly in memory.

use std::{io, sync::Arc};

use keelhaul_clearing::{AssetId, BrokerId, Seq, Terms};
use keelhaul_protocol::{
    history::{Entry, ExecutedBundle},
    log::Reference,
};
use keelhaul_store::in_parallel;
use rustc_hash::FxHashMap;

use crate::{
    index::{Span, brokers, catalog::Catalog, references},
    parquet_file::{FileReader, Files, damaged},
    tables::transactions,
    tail::Unstored,
};

pub(crate) struct Snapshot {
    pub files: Files,
    pub catalog: Catalog,
    /// It may begin with transactions that are stored already.
    pub tail: Vec<Arc<Unstored>>,
}

impl Snapshot {
    /// The entries that are not stored, from those bundles of the tail that are `wanted`.
    pub fn unstored(&self, wanted: impl Fn(&Unstored) -> bool) -> impl Iterator<Item = Entry<'_>> {
        let stored = self.catalog.stored();
        let bundles = self.tail.iter().filter(move |unstored| wanted(unstored));
        bundles.flat_map(|unstored| unstored.bundle.entries()).filter(move |entry| entry.seq > stored)
    }

    /// The terms of every bond and fund, including those that were listed in the tail.
    pub fn terms(&self) -> Arc<FxHashMap<AssetId, Terms>> {
        let mut terms = self.catalog.terms.clone();
        for (asset, listed) in self.unstored(Unstored::is_administrative).filter_map(|entry| entry.listed()) {
            Arc::make_mut(&mut terms).insert(asset, listed);
        }
        terms
    }

    /// Up to `limit` transactions from a stored one on, and at least that one.
    pub fn stored_entries(&self, from: Seq, limit: usize) -> io::Result<Vec<ExecutedBundle>> {
        transactions::read(&self.file_of(from)?.0, from, limit)
    }

    /// The file that holds a stored transaction, and the span that the index was made from.
    fn file_of(&self, seq: Seq) -> io::Result<(FileReader, Span)> {
        let span = self.catalog.file_span(seq).expect("the transaction is stored");
        Ok((transactions::open(&self.files, span.first)?, span))
    }

    /// The first transaction that has a reference.
    pub fn find(&self, reference: Reference<&str>) -> io::Result<Option<Seq>> {
        // The store may have cut a request in two, and then a tail that was fed from there lacks its beginning.
        let unstored = self.tail.iter().find_map(|unstored| unstored.bundle.find(reference));
        if unstored.is_some() && reference.id().is_none() {
            return Ok(unstored);
        }
        let in_runs = in_parallel(&self.files.store, &self.catalog.runs, |run| {
            references::candidates(&self.files, run, reference)
        });
        let mut candidates = in_runs.collect::<io::Result<Vec<_>>>()?.concat();
        // Of a stream, only the last indexed number before the one that is wanted can share its row group.
        candidates.sort_unstable();
        let skipped = if reference.id().is_some() { 0 } else { candidates.len().saturating_sub(1) };
        for &candidate in &candidates[skipped..] {
            let found =
                self.stored_entries(candidate, usize::MAX)?.iter().find_map(|bundle| bundle.find(reference));
            if found.is_some() {
                return Ok(found);
            }
            self.check_file_is_whole(candidate)?;
        }
        Ok(unstored)
    }

    /// A transaction from `from` on, before which a broker other than the venue has no entry. It is at most the first
    /// that is not stored, unless `from` is later still.
    pub fn skip(&self, broker: BrokerId, from: Seq) -> io::Result<Seq> {
        let runs = &self.catalog.runs;
        let runs = &runs[runs.partition_point(|run| run.span.last < from)..];
        let blocks =
            in_parallel(&self.files.store, runs, |run| brokers::next_block(&self.files, run, broker, from));
        let before = blocks
            .filter_map(Result::transpose)
            .next()
            .transpose()?
            .map(|last| last.0 - brokers::BLOCK_LENGTH);
        Ok(from.max(Seq(before.unwrap_or(self.catalog.stored().0) + 1)))
    }

    /// Fails unless the file of a stored transaction has all the rows that the index was made from.
    fn check_file_is_whole(&self, seq: Seq) -> io::Result<()> {
        let (file, span) = self.file_of(seq)?;
        if span.first.0 + file.row_count() <= span.last.0 {
            return Err(damaged(
                &file.key,
                "a shorter one replaced it; is the store's If-None-Match atomic?",
            ));
        }
        Ok(())
    }
}
