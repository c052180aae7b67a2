//! Storing the next ranges of the sequence: for each, its two files and its run of the index.
//!
//! Where a range ends follows from the log alone, so any two writers make the same bytes, and have nothing to agree on.
//! It is always between two requests, since a recovery may have to end the history with any file.
//! A node that finds the file of transactions there already, because a rival was quicker or because it crashed halfway
//! itself, reads the file and makes the rest from it. So no row is stored twice, whoever stops whenever.
//!
//! A writer that is behind takes several ranges at once. They are encoded side by side, and share their round trips to
//! the store, so the further it is behind, the faster it goes.

use std::io;

use keelhaul_clearing::Seq;
use keelhaul_protocol::Formats;
use keelhaul_store::{PARALLEL_CALLS, Store, VenueStore, if_intact, in_parallel};

use crate::{
    annexes::Annexes,
    draft::{Draft, encode},
    index::{
        Manifest, Span,
        brokers::Opening,
        catalog::{Catalog, commit},
        fingerprint,
    },
    parquet_file::ParquetFiles,
    settings::Sizes,
    tables::transactions,
    tail::{self, Tail},
};

/// How many full files, or their worth of small ones, are encoded at once. Each takes a core, and about 50 MB.
const FULL_FILES_MAX: u64 = 8;

/// Whether the next range has its file of transactions already.
pub(crate) fn is_begun(store: &dyn Store, catalog: &Catalog) -> io::Result<bool> {
    Ok(if_intact(store.size(&transactions::key(Seq(catalog.stored().0 + 1))))?.is_some())
}

/// What decides where the next files end, and which of them may be stored.
pub(crate) struct Ends {
    /// Where the log ends its next few ranges.
    pub ranges: Vec<Seq>,
    /// Nothing after this may be stored yet.
    pub limit: Seq,
}

impl Ends {
    /// The furthest that the file after `stored` goes, if it may be stored: to where the log ends its range, to the end of
    /// the request that fills the file, or to where it is as large as every rival's tail can hold.
    pub fn of_file(&self, stored: Seq, tail: &Tail, sizes: Sizes) -> Option<Seq> {
        let ends = self.ranges.iter().copied().find(|&end| end > stored).into_iter();
        let end = ends
            .chain(tail.filled_at(stored, sizes.file_bytes))
            .chain(tail.request_end(Seq(stored.0 + sizes.file_transactions)))
            .min()?;
        (end <= self.limit.min(tail.end())).then_some(end)
    }
}

/// Stores some of the files that are ready, and gives the runs that it added. There are none if another was quicker.
pub(crate) fn append(
    store: &VenueStore,
    catalog: &Catalog,
    tail: &Tail,
    annexes: &Annexes,
    ends: &Ends,
    formats: Formats,
) -> io::Result<Vec<Manifest>> {
    let (mut plans, mut planned, mut weight) = (Vec::new(), catalog.clone(), 0);
    let sizes = Sizes::of(store);
    let legs_max = sizes.file_transactions * Sizes::LEGS_PER_TRANSACTION;
    while plans.len() < PARALLEL_CALLS
        && weight <= (FULL_FILES_MAX - 1) * legs_max
        && let Some(end) = ends.of_file(planned.stored(), tail, sizes)
    {
        let (next, leg_count) = plan(&planned, tail, end, legs_max);
        weight += leg_count.max((next.stored().0 - planned.stored().0) * Sizes::LEGS_PER_TRANSACTION);
        planned = next.clone();
        plans.push((next, leg_count));
    }
    let mut drafts: Vec<_> =
        in_parallel(store, &plans, |plan| encode(store, plan, tail, formats, |span| annexes.of(span)))
            .collect();
    drafts.truncate(store.create_in_order(drafts.iter().map(|draft| draft.transactions.clone()).collect())?);
    // Once a range counts as stored the archives may prune it, so its file is read back first.
    let read_back = |Draft { transactions: (key, file), .. }: &Draft| store.ensure_holds(key, file);
    in_parallel(store, &drafts, read_back).collect::<io::Result<()>>()?;
    complete(store, drafts)
}

/// Finishes a range that was begun. It needs nothing but the store, so it also rebuilds an index that was lost.
pub(crate) fn finish(files: &ParquetFiles, catalog: &Catalog, formats: Formats) -> io::Result<Vec<Manifest>> {
    let tail = transactions::read_all(files, Seq(catalog.stored().0 + 1))?;
    let planned = plan(catalog, &tail, tail.end(), u64::MAX);
    // The file of transactions is there already, with its annexes.
    complete(&files.store, vec![encode(&files.store, &planned, &tail, formats, |_| Vec::new())])
}

/// The catalog with one more run, which has no parts yet, and the weight of that. It goes up to `end`, or to the end of the
/// request with which it weighs `weight_max`. Only the few bundles that can have a say are decoded.
fn plan(catalog: &Catalog, tail: &Tail, end: Seq, weight_max: u64) -> (Catalog, u64) {
    let (mut span, mut weight) = (Span { first: Seq(catalog.stored().0 + 1), last: end }, 0);
    let mut date = catalog.dates().next_back().map(|(_, date)| date).unwrap_or_default();
    let mut run = Manifest { files: vec![span.first], ..Manifest::default() };
    for unstored in tail.bundles(span) {
        let bundle = &unstored.bundle;
        let is_within = span.first <= bundle.first && bundle.last() < span.last;
        if is_within
            && !unstored.is_administrative()
            && bundle.particulars.date == date
            && weight + unstored.weight() < weight_max
        {
            weight += unstored.weight();
            continue;
        }
        for entry in bundle.entries().skip_while(move |entry| entry.seq < span.first) {
            run.listed.extend(entry.listed());
            if std::mem::replace(&mut date, entry.date) != entry.date || entry.closes_day() {
                run.dates.push((entry.seq, date));
            }
            run.opened.extend(Opening::of(&entry));
            let had_room = weight < weight_max;
            weight += tail::weight(&entry.transaction, entry.detail.as_ref(), entry.note);
            if had_room && weight >= weight_max {
                span.last = span.last.min(tail.request_end(entry.seq).expect("the tail holds the entry"));
            }
            if entry.seq == span.last {
                (run.span, run.last_entry) = (span, fingerprint(&entry));
                return (catalog.with([run]), weight);
            }
        }
    }
    unreachable!("the tail holds the span")
}

/// Stores all that follows from the ranges' files of transactions.
fn complete(store: &VenueStore, drafts: Vec<Draft>) -> io::Result<Vec<Manifest>> {
    store.put_all(drafts.iter().flat_map(|draft| draft.others.clone()).collect())?;
    let runs: Vec<_> = drafts.into_iter().map(|draft| draft.run).collect();
    commit(store, &runs).map(|()| runs)
}
