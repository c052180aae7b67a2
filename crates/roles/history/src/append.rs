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

use bytes::Bytes;
use keelhaul_clearing::{InstructionId, Seq, SettledLeg};
use keelhaul_protocol::Formats;
use keelhaul_store::{PARALLEL_CALLS, Store, VenueStore, if_intact, in_parallel};

use crate::{
    annexes::Annexes,
    index::{
        Manifest, Span,
        brokers::{Brokers, Gatherer, Opening},
        catalog::{Catalog, commit},
        fingerprint,
        holdings::{Holdings, UnsortedHoldings},
        instructions::{Instructions, UnsortedSteps},
        lines::{self, Lines, UnsortedLines},
        listings::Listings,
        marks::{self, Marks},
        note_readers::{self, NoteReaders},
        notes::{self, LineNotes, UnsortedNotes},
        references::{self, References},
        sorted::{Table, encode_table},
    },
    parquet_file::ParquetFiles,
    settings::Sizes,
    tables::{legs, transactions},
    tail::Tail,
};

/// How many full files, or their worth of small ones, are encoded at once. Each takes a core, and about 50 MB.
const FULL_FILES_MAX: u64 = 8;

/// A range, encoded but not stored.
struct Draft {
    run: Manifest,
    transactions: (String, Bytes),
    /// Its file of legs, and the parts of its run.
    others: Vec<(String, Bytes)>,
}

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

/// The catalog with one more run, which has no parts yet, and how many legs that has. It goes up to `end`, or to the end
/// of the request with which it has `legs_max` legs.
fn plan(catalog: &Catalog, tail: &Tail, mut end: Seq, legs_max: u64) -> (Catalog, u64) {
    let (first, mut new, mut leg_count) = (Seq(catalog.stored().0 + 1), Listings::default(), 0);
    let mut date = catalog.dates().next_back().map(|(_, date)| date).unwrap_or_default();
    let mut run = Manifest { files: vec![first], ..Manifest::default() };
    for entry in tail.entries(Span { first, last: end }) {
        if let Some((asset, listed)) = entry.listed() {
            new.insert(asset, listed);
            run.listed.push((asset, listed));
        }
        if std::mem::replace(&mut date, entry.date) != entry.date || entry.closes_day() {
            run.dates.push((entry.seq, date));
        }
        run.opened.extend(Opening::of(&entry));
        let had_room = leg_count < legs_max;
        entry.for_each_leg(
            |asset| catalog.listings.terms(asset).or_else(|| new.get(&asset).copied()),
            |_| leg_count += 1,
        );
        if had_room && leg_count >= legs_max {
            end = end.min(tail.request_end(entry.seq).expect("the tail holds the entry"));
        }
        if entry.seq == end {
            (run.span, run.last_entry) = (Span { first, last: entry.seq }, fingerprint(&entry));
            break;
        }
    }
    (catalog.with([run]), leg_count)
}

/// Encodes the last run of a catalog.
fn encode(
    store: &VenueStore,
    (catalog, leg_count): &(Catalog, u64),
    tail: &Tail,
    formats: Formats,
    annexes: impl Fn(Span) -> Vec<Bytes>,
) -> Draft {
    let mut run = Manifest::clone(catalog.runs.last().expect("a run was planned"));
    let (span, mut references, mut lines) = (run.span, Vec::new(), UnsortedLines::with_capacity(*leg_count));
    let (mut transactions, mut legs) =
        (transactions::Writer::new(store).with_annexes(annexes(span)), legs::Writer::new());
    let mut brokers = Gatherer::new(&catalog.carriers);
    let (mut marks, mut holdings) = (Vec::new(), UnsortedHoldings::default());
    let (mut notes, mut readers) = (UnsortedNotes::default(), Vec::new());
    let mut steps = UnsortedSteps::default();
    for entry in tail.entries(span) {
        steps.note_entry(&entry);
        if transactions.push(&entry) {
            references.extend(entry.reference.map(|reference| references::row_of(reference, entry.seq)));
        }
        brokers.note_entry(&entry);
        marks.extend(marks::row_of(&entry));
        note_readers::add_rows(&entry, &catalog.carriers, &mut readers);
        let take = |leg: SettledLeg, cause, id: Option<InstructionId>| {
            if let Some(id) = id {
                let sides =
                    lines::sides(entry.seq, entry.time, leg).filter(|(_, line)| lines::is_of_side(line));
                sides.for_each(|(account, _)| steps.note_line(entry.seq, account, id));
            }
            if notes::is_on_lines(&entry) {
                leg.accounts().for_each(|account| notes.push(&entry, account));
            }
            legs.push(&entry, &leg);
            brokers.note_leg(&entry, &leg);
            holdings.push(&leg, |asset| catalog.listings.terms(asset).is_some());
            lines.push(&entry, leg, cause);
        };
        entry.for_each_caused_leg(|asset| catalog.listings.terms(asset), take);
    }
    let (transactions, mut others) = (transactions.finish(store, span, tail), vec![legs.finish(store, span)]);
    references.sort_unstable();
    run.parts = [
        encode_table::<Lines, _>(store, span, lines.into_sorted(), &mut others),
        encode_table::<References, _>(store, span, references, &mut others),
        encode_table::<Brokers, _>(store, span, brokers.finish(), &mut others),
    ];
    if !formats.is_old() {
        marks.sort_unstable();
        run.set_parts(Marks::NUMBER, Some(encode_table::<Marks, _>(store, span, marks, &mut others)));
        run.set_parts(
            Holdings::NUMBER,
            Some(encode_table::<Holdings, _>(store, span, holdings.into_sorted(), &mut others)),
        );
    }
    readers.sort_unstable();
    run.set_parts(
        LineNotes::NUMBER,
        Some(encode_table::<LineNotes, _>(store, span, notes.sorted(), &mut others)),
    );
    run.set_parts(
        NoteReaders::NUMBER,
        Some(encode_table::<NoteReaders, _>(store, span, readers, &mut others)),
    );
    run.set_parts(
        Instructions::NUMBER,
        Some(encode_table::<Instructions, _>(store, span, steps.into_sorted(), &mut others)),
    );
    Draft { run, transactions, others }
}

/// Stores all that follows from the ranges' files of transactions.
fn complete(store: &VenueStore, drafts: Vec<Draft>) -> io::Result<Vec<Manifest>> {
    store.put_all(drafts.iter().flat_map(|draft| draft.others.clone()).collect())?;
    let runs: Vec<_> = drafts.into_iter().map(|draft| draft.run).collect();
    commit(store, &runs).map(|()| runs)
}
