//! Storing the next range of the sequence: its two files, and its run of the index.
//!
//! Where a range ends follows from the log alone, so any two writers make the same bytes, and have nothing to agree on.
//! A node that finds the file of transactions there already, because a rival was quicker or because it crashed halfway
//! itself, reads the file and makes the rest from it. So no row is stored twice, whoever stops whenever.

use std::io;

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_protocol::Hash;
use keelhaul_store::Store;

use crate::{
    Sizes,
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
    tail::Tail,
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

/// The furthest that the file which begins with `first` goes: to where the log ends its range, to where the file has
/// enough rows, or to where the tail became full, so that every rival's tail can hold it too.
pub(crate) fn end_of_file(first: Seq, range_end: Option<Seq>, tail: &Tail, sizes: Sizes) -> Seq {
    let ends = [range_end, tail.filled_at(sizes.tail_bytes)].into_iter().flatten();
    ends.fold(Seq(first.0 + sizes.file_transactions - 1), Seq::min)
}

/// Stores the tail up to `end`, or less if that has too many legs. It gives `None` if another was quicker to begin.
pub(crate) fn append(snapshot: &Snapshot, end: Seq, sizes: Sizes) -> io::Result<Option<Manifest>> {
    let mut draft = encode(snapshot, end, sizes.file_transactions * Sizes::LEGS_PER_TRANSACTION);
    let (key, file) = (transactions::key(draft.run.span.first), std::mem::take(&mut draft.transactions));
    snapshot.files.store.create(&key, file)?.then(|| complete(snapshot, draft, sizes)).transpose()
}

/// Finishes a range that was begun. It needs nothing but the store, so it also rebuilds an index that was lost.
pub(crate) fn finish(files: Files, catalog: Catalog, sizes: Sizes) -> io::Result<Manifest> {
    let tail = transactions::read_all(&files, Seq(catalog.stored().0 + 1))?;
    let last = tail.end();
    let snapshot = Snapshot { files, catalog, tail: tail.through(last) };
    complete(&snapshot, encode(&snapshot, last, u64::MAX), sizes)
}

/// Encodes the tail up to `end`, or until it has `legs_max` legs.
fn encode(snapshot: &Snapshot, end: Seq, legs_max: u64) -> Draft {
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

        if last == end || lines.leg_count() as u64 >= legs_max {
            last_entry = fingerprint(&entry);
            break;
        }
    }
    assert!(last_entry != Hash::default(), "the tail holds what is to be stored");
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
    let (files, span, layout) = (&snapshot.files, run.span, sizes.layout());
    let mut objects = vec![(legs::key(span.first), legs)];
    run.lines =
        SortedWriter::<Lines, _>::new(files, span, layout).encode_all(lines.into_sorted(), &mut objects);
    references.sort_unstable();
    run.references =
        SortedWriter::<References, _>::new(files, span, layout).encode_all(references, &mut objects);
    run.brokers = SortedWriter::<Brokers, _>::new(files, span, layout).encode_all(brokers, &mut objects);
    // The log ends a range in every slot, so a store that takes longer over one is never caught up with.
    files.store.put_all(objects)?;
    commit(&files.store, &run)?;
    Ok(run)
}
