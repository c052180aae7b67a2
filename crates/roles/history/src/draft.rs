//! Encoding one range: its two files, and the parts of its run.
//!
//! One pass over its entries writes the two tables and gathers the index's rows. Those are then sorted and encoded side by side.

use bytes::Bytes;
use keelhaul_clearing::{InstructionId, SettledLeg};
use keelhaul_protocol::{Formats, brokers, history::Entry};
use keelhaul_store::{VenueStore, in_parallel};
use parking_lot::Mutex;

use crate::{
    index::{
        Manifest, Span,
        brokers::{Brokers, Gatherer},
        catalog::Catalog,
        holdings::{Holdings, UnsortedHoldings},
        instructions::{Instructions, SECRET_KEYS, UnsortedSteps},
        lines::{self, Lines, UnsortedLines},
        listings::RecentTerms,
        marks::{self, Marks},
        note_readers::{self, NoteReaders},
        notes::{self, LineNotes, UnsortedNotes},
        references::{self, References},
        sorted::{EncodedTable, encode_table},
    },
    tables::{legs, transactions},
    tail::Tail,
};

/// A range of less weight is not worth a thread for each table.
const SHARED_WEIGHT_MIN: u64 = 50_000;

/// A range, encoded but not stored.
pub(crate) struct Draft {
    pub run: Manifest,
    pub transactions: (String, Bytes),
    /// Its file of legs, and the parts of its run.
    pub others: Vec<(String, Bytes)>,
}

/// The rows of the entries so far.
struct Gathered<'a> {
    catalog: &'a Catalog,
    recent_terms: RecentTerms,
    transactions: transactions::Writer,
    legs: legs::Writer,
    lines: UnsortedLines,
    references: Vec<references::Row>,
    brokers: Gatherer<'a>,
    marks: Vec<marks::Row>,
    holdings: UnsortedHoldings,
    notes: UnsortedNotes,
    readers: Vec<note_readers::Row>,
    steps: UnsortedSteps,
}

impl Gathered<'_> {
    fn take(&mut self, entry: &Entry, named: &brokers::Brokers) {
        let terms = |asset| self.recent_terms.get(&self.catalog.listings, asset);
        self.steps.note_entry(entry);
        if self.transactions.push(entry) {
            self.references.extend(entry.reference.map(|reference| references::row_of(reference, entry.seq)));
        }
        self.brokers.note_entry(entry, named);
        self.marks.extend(marks::row_of(entry));
        note_readers::add_rows(entry, |account| self.brokers.carrier(account, entry.seq), &mut self.readers);
        let has_note = notes::is_on_lines(entry);
        entry.for_each_caused_leg(terms, |leg: SettledLeg, cause, id: Option<InstructionId>| {
            if let Some(id) = id {
                let sides =
                    lines::sides(entry.seq, entry.time, leg).filter(|(_, line)| lines::is_of_side(line));
                sides.for_each(|(account, _)| self.steps.note_line(entry.seq, account, id));
            }
            if has_note {
                leg.accounts().for_each(|account| self.notes.push(entry, account));
            }
            self.legs.push(entry, &leg);
            self.brokers.note_leg(entry, &leg);
            self.holdings.push(&leg, |asset| terms(asset).is_some());
            self.lines.push(entry, leg, cause);
        });
    }
}

/// Encodes the last run of a catalog, which has this [weight](crate::tail::weight).
pub(crate) fn encode(
    store: &VenueStore,
    (catalog, weight): &(Catalog, u64),
    tail: &Tail,
    formats: Formats,
    annexes: impl Fn(Span) -> Vec<Bytes>,
) -> Draft {
    let mut run = Manifest::clone(catalog.runs.last().expect("a run was planned"));
    let (span, (references, marks, holdings, notes, readers)) = (run.span, Default::default());
    let mut gathered = Gathered {
        catalog,
        recent_terms: RecentTerms::default(),
        transactions: transactions::Writer::new(store).with_annexes(annexes(span)),
        legs: legs::Writer::new(),
        lines: UnsortedLines::with_capacity(*weight as usize * 5 / 4),
        brokers: Gatherer::new(&catalog.carriers),
        references,
        marks,
        holdings,
        notes,
        readers,
        steps: UnsortedSteps::new(store, formats),
    };
    for unstored in tail.bundles(span) {
        let mut named = unstored.bundle.brokers.iter();
        unstored.bundle.entries().for_each(|entry| {
            let named = named.next().unwrap_or_default();
            if (span.first..=span.last).contains(&entry.seq) {
                gathered.take(&entry, &named);
            }
        });
    }
    let Gathered { mut lines, references, brokers, marks, holdings, mut notes, readers, steps, .. } =
        gathered;
    let mut jobs: Vec<Box<dyn FnOnce() -> EncodedTable + Send>> = vec![
        Box::new(move || encode_table::<Brokers, _>(store, span, brokers.finish())),
        Box::new(move || encode_table::<Lines, _>(store, span, lines.sorted())),
        Box::new(move || encode_table::<References, _>(store, span, sorted(references))),
        Box::new(move || encode_table::<LineNotes, _>(store, span, notes.sorted())),
        Box::new(move || encode_table::<NoteReaders, _>(store, span, note_readers::sorted(readers))),
        Box::new(move || encode_table::<Instructions, _>(store, span, steps.into_sorted())),
    ];
    if !formats.is_old() {
        run.set_parts(SECRET_KEYS, Some(Vec::new()));
        jobs.push(Box::new(move || encode_table::<Marks, _>(store, span, sorted(marks))));
        jobs.push(Box::new(move || encode_table::<Holdings, _>(store, span, holdings.into_sorted())));
    }
    let tables = if *weight < SHARED_WEIGHT_MIN {
        Vec::from_iter(jobs.into_iter().map(|job| job()))
    } else {
        let jobs = Vec::from_iter(jobs.into_iter().map(|job| Mutex::new(Some(job))));
        in_parallel(store, &jobs, |job| job.lock().take().expect("each is done once")()).collect()
    };
    let mut others = vec![gathered.legs.finish(store, span)];
    for table in tables {
        run.set_parts(table.number, Some(table.first_keys));
        others.extend(table.parts);
    }
    Draft { run, transactions: gathered.transactions.finish(store, span, tail), others }
}

fn sorted<Row: Ord>(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort_unstable();
    rows
}
