//! Storing the next range of the sequence: its two files, and its run of the index.
//!
//! Writers first agree where the range ends, so any two of them make the same bytes. A node that finds the file of
//! transactions there already, because a rival was quicker or because it crashed halfway itself, reads the file and
//! makes the rest from it. So no row is stored twice, whoever stops whenever.

use std::io;

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::Hash;
use keelhaul_store::Store;

use crate::{
    Sizes,
    agreement::agree_on_end,
    index::{
        Manifest, Span,
        brokers::{self, Brokers, Gatherer},
        catalog::{Catalog, commit},
        fingerprint,
        lines::{Lines, UnsortedLines},
        references::{self, References},
        sorted::SortedWriter,
    },
    parquet_file::Files,
    snapshot::Snapshot,
    tables::{legs, transactions},
};

/// A range, encoded but not stored.
struct Draft {
    run: Manifest,
    transactions: Bytes,
    legs: Bytes,
    lines: UnsortedLines,
    references: Vec<references::Row>,
    brokers: Vec<brokers::Row>,
}

/// Whether the next range has its file of transactions already.
pub(crate) fn is_begun(store: &dyn Store, catalog: &Catalog) -> io::Result<bool> {
    match store.size(&transactions::key(Seq(catalog.stored().0 + 1))) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        other => other.map(|_| true),
    }
}

/// Stores some of the tail, but nothing after `limit`. It gives `None` if another was quicker to begin the range.
pub(crate) fn append(snapshot: &Snapshot, limit: Seq, sizes: Sizes) -> io::Result<Option<Manifest>> {
    let mut draft = encode(snapshot, limit.min(end_of_full_tail(snapshot, sizes)), Some(sizes));
    let Span { first, last: proposed } = draft.run.span;
    let last = agree_on_end(&snapshot.files.store, first, proposed)?;
    if last > limit {
        return Ok(None);
    }
    if last != proposed {
        draft = encode(snapshot, last, None);
    }
    let (key, file) = (transactions::key(first), std::mem::take(&mut draft.transactions));
    snapshot.files.store.create(&key, file)?.then(|| complete(snapshot, draft, sizes)).transpose()
}

/// Where the tail became full. A range goes no further, so that every rival's tail can hold it too.
fn end_of_full_tail(snapshot: &Snapshot, sizes: Sizes) -> Seq {
    let mut size_bytes = 0;
    let filling = snapshot.tail.iter().find(|unstored| {
        size_bytes += unstored.bundle.size_bytes();
        size_bytes >= sizes.tail_bytes
    });
    filling.map_or(Seq(u64::MAX), |unstored| unstored.bundle.last())
}

/// Finishes a range that was begun. It needs nothing but the store, so it also rebuilds an index that was lost.
pub(crate) fn finish(files: Files, catalog: Catalog, sizes: Sizes) -> io::Result<Manifest> {
    let tail = transactions::read_all(&files, Seq(catalog.stored().0 + 1))?;
    let last = tail.end();
    let snapshot = Snapshot { files, catalog, tail: tail.through(last) };
    complete(&snapshot, encode(&snapshot, last, None), sizes)
}

/// Encodes the tail up to `limit`, or with `sizes` until a file is full.
fn encode(snapshot: &Snapshot, limit: Seq, sizes: Option<Sizes>) -> Draft {
    let first = Seq(snapshot.catalog.stored().0 + 1);
    let mut terms = (*snapshot.catalog.terms).clone();
    let mut date = snapshot.catalog.dates().next_back().map(|(_, date)| date).unwrap_or_default();
    let (mut transactions, mut legs) = (transactions::Writer::new(), legs::Writer::new());
    let mut lines = UnsortedLines::default();
    let (mut references, mut listed, mut dates) = (Vec::new(), Vec::new(), Vec::new());
    let mut brokers = Gatherer::new(&snapshot.catalog.carriers);
    let (mut last, mut last_entry) = (snapshot.catalog.stored(), Hash::default());
    for entry in snapshot.unstored(|_| true) {
        assert_eq!(entry.seq.0, last.0 + 1, "the tail follows the store without a gap");
        last = entry.seq;
        if transactions.push(&entry) {
            references.extend(entry.reference.map(|reference| references::row_of(reference, entry.seq)));
        }
        if let Some((asset, its_terms)) = entry.listed() {
            terms.insert(asset, its_terms);
            listed.push((asset, its_terms));
        }
        if entry.date != date {
            date = entry.date;
            dates.push((entry.seq, date));
        }
        brokers.note_entry(&entry);
        let take = |leg| {
            legs.push(&entry, &leg);
            brokers.note_leg(&entry, &leg);
            lines.push(&entry, leg);
        };
        entry.for_each_leg(|asset| terms.get(&asset).copied(), take);

        let is_full = |Sizes { file_transactions, .. }| {
            last.0 - first.0 + 1 >= file_transactions
                || lines.leg_count() as u64 >= file_transactions * Sizes::LEGS_PER_TRANSACTION
        };
        if last == limit || sizes.is_some_and(is_full) {
            last_entry = fingerprint(&entry);
            break;
        }
    }
    assert!(first <= last && (sizes.is_some() || last == limit), "the tail holds what is to be stored");
    let (span, files) = (Span { first, last }, vec![first]);
    let (brokers, opened) = brokers.finish();
    let run = Manifest {
        span,
        last_entry,
        level: 0,
        files,
        listed,
        dates,
        opened,
        lines: Vec::new(),
        references: Vec::new(),
        brokers: Vec::new(),
    };
    let store = &snapshot.files.store;
    Draft {
        run,
        transactions: transactions.finish(store, first),
        legs: legs.finish(store, first),
        lines,
        references,
        brokers,
    }
}

/// Stores all that follows from a range's file of transactions.
fn complete(snapshot: &Snapshot, draft: Draft, sizes: Sizes) -> io::Result<Manifest> {
    let Draft { mut run, legs, lines, mut references, brokers, .. } = draft;
    let files = &snapshot.files;
    files.store.put(&legs::key(run.span.first), legs)?;
    run.lines =
        SortedWriter::<Lines, _>::new(files, run.span, sizes.layout()).write_all(lines.into_sorted())?;
    references.sort_unstable();
    run.references =
        SortedWriter::<References, _>::new(files, run.span, sizes.layout()).write_all(references)?;
    run.brokers = SortedWriter::<Brokers, _>::new(files, run.span, sizes.layout()).write_all(brokers)?;
    commit(&files.store, &run)?;
    Ok(run)
}
