//! All history, kept for good as Parquet files in the object store, and the statements that are made from it.
//!
//! Each archive has a [`Historian`], and feeds it executed transactions from its own files, at the historian's
//! pace. So a store that is slow, full or away delays nothing else: the archive only keeps its files for longer.
//!
//! | module | does |
//! |---|---|
//! | `tail`, `tail_legs`, `tail_parties`, `tail_view`, `annexes` | hold what is executed and not yet stored |
//! | `writer`, `append`, `draft` | decide when to store the next range, store it, and encode it |
//! | `tables` | the files that SQL engines read |
//! | `index`, `merger` | the same history sorted by account, by asset, by reference and by broker, and its upkeep |
//! | `checker` | finds what is damaged in the store, and makes it again |
//! | `readers`, `view`, `statement` | answer questions from the store and the tail together |
//! | `moment` | the same for the whole book as of one transaction |
//! | `feeds` | splits the newest transactions by broker, with the help of the store's catalog |
//! | `closes` | the instructions that were open at each close |
//! | `salvage` | reads the table of transactions back for a recovery |
//!
//! The historian has no state but what is in the store, and all slow work is done by its workers. It neither adds to
//! what is stored nor answers from it until it has *confirmed* that it ends as the archive's own history does.
//!
//! docs/reference/store.md describes the store's layout, and journal/history-in-the-store.md the reasons for it.

mod annexes;
mod append;
mod by_reference;
mod checker;
mod closes;
mod draft;
mod feeds;
mod index;
mod instructions;
mod merger;
mod moment;
mod own_references;
mod parquet_file;
mod readers;
mod salvage;
mod settings;
mod statement;
mod stored_bodies;
mod subjects;
mod tables;
mod tail;
mod tail_legs;
mod tail_parties;
mod tail_view;
mod view;
mod writer;

use std::{io, ops::Range, time::Duration};

pub use annexes::{FileAnnexes, annex_keys};
use bytes::Bytes;
pub use closes::{BadCloses, CloseRecord, StoredCloses};
pub use feeds::Feeds;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Formats, Hash, Report, Time,
    archive::{Lookup, LookupResult},
    chain::another_history,
    history::{ExecutedBundle, Move, moment::MomentQuery},
    timing::log_limited,
};
use keelhaul_store::{PARALLEL_CALLS, VenueStore};
pub use parquet_file::proofs_in;
pub use readers::Asker;
pub use salvage::{FileRole, Tables};
pub use stored_bodies::StoredBodies;
pub use view::page_of_moves;

use crate::{
    annexes::Annexes, append::Ends, checker::TableChecker, index::fingerprint, merger::Merger,
    parquet_file::ParquetFiles, readers::Readers, settings::Sizes, tail::Tail, view::HistoryView,
    writer::StoreWriter,
};

/// How soon an answer is noticed. A broker is waiting for it.
const READER_POLL_PERIOD: Duration = Duration::from_millis(1);
const STUCK: &str =
    "nothing can be stored until a lost file of the tables is put back, or the venue is recovered";

/// Stores history, and answers questions about it.
pub struct Historian {
    files: ParquetFiles,
    tail: Tail,
    annexes: Annexes,
    writer: StoreWriter,
    merger: Merger,
    checker: TableChecker,
    readers: Readers,
    /// For pages of the whole book, which must hold up neither payments nor the shorter questions.
    scanners: Readers,
    /// The transactions that the archive can feed it.
    held: Range<Seq>,
    /// The last stored transaction that was found in the archive, and its fingerprint.
    confirmed: Option<(Seq, Hash)>,
    /// The closes whose records its readers need made again.
    pub bad_closes: BadCloses,
}

impl Historian {
    /// A historian that has yet to look at the store. Of several, the one of the lowest `rank` writes first.
    pub fn new(store: VenueStore, rank: u16, slot: Duration) -> Self {
        let files = ParquetFiles::new(store.mending());
        Self {
            writer: StoreWriter::new(files.clone(), rank, slot),
            merger: Merger::new(files.clone(), slot),
            checker: TableChecker::new(files.clone()),
            readers: Readers::new("history-reader", &files.store, false),
            scanners: Readers::new("history-scanner", &files.store, true),
            held: Seq(1)..Seq(u64::MAX),
            confirmed: None,
            bad_closes: BadCloses::default(),
            tail: Tail::default(),
            annexes: Annexes::default(),
            files,
        }
    }

    /// The last transaction that is known to be in the store, with all before it.
    pub fn stored(&self) -> Seq {
        match self.unconfirmed() {
            Some((last, _)) => self.confirmed.map_or(Seq(0), |(confirmed, _)| confirmed.min(last)),
            None => self.writer.stored(),
        }
    }

    /// As [`Self::stored`], once it has read the index and found that to be of the archive's own history.
    pub fn known_stored(&self) -> Option<Seq> {
        (self.confirmed.is_some() || self.confirmed_catalog().is_some()).then(|| self.stored())
    }

    /// As [`Self::stored`], but short of any file that it found damaged or could not read, and that the archive holds.
    pub fn safely_stored(&self) -> Seq {
        let doubted = self.checker.doubted.range(self.held.start..).next();
        doubted.map_or(self.stored(), |first| self.stored().min(Seq(first.0 - 1)))
    }

    /// Every move of an account up to a transaction, in no order, once that is stored. It makes no call to the store.
    pub fn stored_moves(&self, through: Seq) -> Option<Vec<Move>> {
        let catalog = self.confirmed_catalog().filter(|it| it.stored() >= through)?;
        Some(catalog.carriers.moves().filter(|moved| moved.seq <= through).collect())
    }

    /// The closes that are stored, once that is known to be the archive's own history. It makes no call to the store.
    pub fn stored_closes(&self) -> Option<StoredCloses> {
        Some(StoredCloses::new(&self.files, self.confirmed_catalog()?))
    }

    /// What the store holds, if that is known to be the archive's own history.
    fn confirmed_catalog(&self) -> Option<&index::catalog::Catalog> {
        self.writer.catalog().filter(|_| self.unconfirmed().is_none())
    }

    /// The last stored transaction and its fingerprint, if that is yet to be confirmed. Whatever the archive has pruned
    /// was confirmed before.
    fn unconfirmed(&self) -> Option<(Seq, Hash)> {
        let last = self.writer.catalog()?.runs.last().map(|run| (run.span.last, run.last_entry));
        last.filter(|&(seq, _)| last != self.confirmed && seq >= self.held.start)
    }

    /// The key of the file that storing must go on from, if it is lost and the archive has pruned its rows.
    fn missing_file(&self) -> Option<String> {
        let next = Seq(self.writer.catalog()?.stored().0 + 1);
        let key = (next < self.held.start).then(|| tables::transactions::key(next))?;
        let is_damaged = self.writer.is_failing() && self.checker.lost.contains(&key);
        (is_damaged || !self.writer.has_unfinished_range()).then_some(key)
    }

    fn has_room(&self) -> bool {
        self.writer.catalog().is_some() && self.tail.size_bytes() < Sizes::of(&self.files.store).tail_bytes
    }

    /// The transaction to be fed next, if the archive holds one that is wanted.
    pub fn wanted(&self) -> Option<Seq> {
        let next = self.has_room().then_some(Seq(self.tail.end().0 + 1));
        let wanted = [self.unconfirmed().map(|(seq, _)| seq), self.checker.wanted(), next];
        wanted.into_iter().flatten().find(|seq| self.held.contains(seq))
    }

    /// A transaction that the archive holds, and whose batch's annex is to be fed next.
    pub fn wanted_annex(&self) -> Option<Seq> {
        let wanted = [self.checker.wanted_annex(), self.annexes.wanted_by(self.tail.end())];
        wanted.into_iter().flatten().find(|seq| self.held.contains(seq))
    }

    /// Takes in the annex of the batch that holds the [wanted](Self::wanted_annex) transaction, and ends with `last`.
    pub fn feed_annex(&mut self, wanted: Seq, last: Seq, annex: Bytes) {
        self.checker.feed_annex(wanted, last, annex.clone());
        self.annexes.push(wanted, last, annex);
    }

    /// Learns which transactions the archive holds.
    pub fn set_held(&mut self, held: Range<Seq>) {
        self.held = held;
    }

    /// Has it write runs as 0.4 did, for the tests of reading and merging those.
    pub fn set_formats(&mut self, formats: Formats) {
        self.writer.formats = formats;
    }

    /// Takes in consecutive bundles, from the one that holds the [wanted](Self::wanted) transaction on.
    ///
    /// It fails if they show that the store holds another history.
    pub fn feed(&mut self, bundles: Vec<ExecutedBundle>) -> io::Result<()> {
        if let Some((seq, stored)) = self.unconfirmed()
            && let Some(bundle) = bundles.iter().find(|bundle| (bundle.first..=bundle.last()).contains(&seq))
        {
            // A recovery answers for the tables that it kept, and gives other times to what it takes from the base ledger.
            let was_kept = self.files.store.tables_kept().last().is_some_and(|&kept| seq.0 <= kept);
            if !was_kept && !bundle.entries().any(|entry| entry.seq == seq && fingerprint(&entry) == stored) {
                let evidence = format!("its transaction {seq} is not this archive's");
                return Err(another_history("a table in the store", evidence));
            }
            self.confirmed = Some((seq, stored));
        }
        self.checker.feed(&bundles);
        for bundle in bundles {
            if self.has_room() {
                self.tail.push(bundle);
            }
        }
        Ok(())
    }

    /// Whether it can be expected to answer a question: the store works, and neither that nor the archive is far ahead.
    pub fn can_answer(&self, lookup: &Lookup) -> bool {
        let is_within_reach = |reach| reach <= self.tail.end() || self.has_room();
        !self.writer.is_failing()
            && self.writer.stored() < self.held.end
            && readers::reach(lookup).is_some_and(is_within_reach)
    }

    /// Whether it has looked at the store, and found that neither that nor the tail holds a transaction.
    pub fn lacks(&self, seq: Seq) -> bool {
        self.writer.catalog().is_some() && self.tail.end() < seq && !self.writer.has_unfinished_range()
    }

    /// Takes in a question for entries, a statement, a reference, a stream or a moment. It may never be answered.
    pub fn ask(&mut self, asker: Asker, mut lookup: Lookup, now: Time) {
        // While storing lags by more than the tail holds, a statement stops where the tail does.
        if let Lookup::Statement(query) = &mut lookup
            && !self.has_room()
            && query.from <= self.tail.end()
        {
            query.to = query.to.min(self.tail.end());
        }
        // A date whose close is stored need not wait for what has come since.
        if let Lookup::Moment { query: MomentQuery::Day { date, through }, .. } = &mut lookup
            && let Some((seq, _)) = self.writer.catalog().and_then(|it| it.dates().find(|it| it.1 > *date))
        {
            *through = seq.min(*through);
        }
        assert!(readers::reach(&lookup).is_some(), "a historian is asked only about history");
        let is_scan =
            matches!(lookup, Lookup::Moment { query, .. } if !matches!(query, MomentQuery::Day { .. }));
        let readers = if is_scan { &mut self.scanners } else { &mut self.readers };
        readers.ask(asker, lookup, now);
    }

    /// The answers that are ready.
    pub fn take_answers(&mut self) -> Vec<(Asker, LookupResult)> {
        self.readers.answers.drain(..).chain(self.scanners.answers.drain(..)).collect()
    }

    /// Keeps the workers busy, and says when to be called again. Nothing after `limit` is stored. `range_end` says
    /// where the log ends the range that a transaction is in, if it has done so.
    /// Failures of the store are waited out.
    pub fn advance(&mut self, limit: Seq, range_end: impl Fn(Seq) -> Option<Seq>, now: Time) -> Time {
        // A read may have failed because its run was merged away.
        if self.merger.poll(now) | self.readers.poll(now) | self.scanners.poll(now) {
            self.writer.refresh_soon();
        }
        if self.writer.catalog().is_some_and(|catalog| self.checker.poll(catalog, &self.held, now)) {
            self.writer.refresh_soon();
        }
        self.writer.poll(&mut self.tail, now);
        self.annexes.begin_after(self.writer.stored());
        match self.missing_file() {
            Some(key) if self.writer.lost_run().is_some() => {
                self.checker.lost.insert(key);
                self.writer.pass_lost_run(now);
            }
            Some(key) => {
                log_limited!(error, key, "{STUCK}");
                self.writer.search_for_lost_run(now);
            }
            None => {}
        }
        let limit = limit.min(self.annexes.end());
        let is_confirmed = self.unconfirmed().is_none();
        let ranges = std::iter::successors(Some(self.writer.stored()), |end| range_end(Seq(end.0 + 1)));
        let ends =
            is_confirmed.then(|| Ends { ranges: ranges.skip(1).take(PARALLEL_CALLS).collect(), limit });
        let mut due = self.writer.advance(&self.tail, &self.annexes, ends, now);
        if let Some(catalog) = self.writer.catalog().filter(|_| is_confirmed) {
            due = due.min(self.checker.advance(catalog, &self.held, now));
            if self.writer.is_active {
                self.merger.start_jobs(catalog, now);
            }
            let view = |last| HistoryView {
                files: self.files.clone(),
                catalog: catalog.clone(),
                tail: self.tail.through(last),
                bad_closes: self.bad_closes.clone(),
                kept_after_loss: (last < self.held.start
                    && self.checker.may_have_lost(catalog, last.max(Seq(1))))
                .then_some(self.held.start),
            };
            self.readers.advance(self.tail.end(), view, now);
            self.scanners.advance(self.tail.end(), view, now);
        }
        due.min(if self.readers.is_busy() || self.scanners.is_busy() {
            now + READER_POLL_PERIOD
        } else {
            self.merger.due(now)
        })
    }

    /// Panics unless its parts agree with each other.
    pub fn check_invariants(&self) {
        assert!(self.stored() <= self.writer.stored() && self.writer.stored() <= self.tail.end());
        assert!(self.writer.catalog().is_some() || self.tail.size_bytes() == 0, "the tail follows the store");
    }

    /// Adds its metrics to a node's. One failure of the store does not make the node unready, as that may pass.
    pub fn report(&self, report: Report) -> Report {
        let runs = self.writer.catalog().map_or(0, |catalog| catalog.runs.len());
        report
            .not_ready_if(self.missing_file().is_some() && self.writer.lost_run().is_none(), STUCK)
            .gauge("history_stored_seq", "The last transaction that is in the object store.", self.stored().0)
            .gauge(
                "history_store_failing",
                "Whether the last write to the store failed.",
                self.writer.is_failing(),
            )
            .gauge(
                "history_writing",
                "Whether this archive is the one that stores history.",
                self.writer.is_active,
            )
            .gauge(
                "history_tail_bytes",
                "The size of the unstored history in memory.",
                self.tail.size_bytes(),
            )
            .gauge("history_index_runs", "The sorted runs that a statement reads from.", runs)
            .counter(
                "history_files_total",
                "Ranges of history that this archive stored.",
                self.writer.file_count,
            )
            .counter(
                "history_damage_total",
                "Files of the tables and the index that were found missing or damaged.",
                self.checker.damage_count,
            )
            .gauge(
                "history_lost_files",
                "Those that this archive cannot make again.",
                self.checker.lost.union(&self.missing_file().into_iter().collect()).count(),
            )
            .gauge(
                "history_unchecked_files",
                "Files of the tables and the index that the store would not let it read or mend.",
                self.checker.unchecked.len(),
            )
            .counter("history_merges_total", "Merges of the index's runs.", self.merger.merge_count)
            .counter(
                "history_store_failures_total",
                "Visits to the store that failed.",
                self.writer.failure_count,
            )
            .counter(
                "history_answers_total",
                "Questions answered by the historian.",
                self.readers.answer_count + self.scanners.answer_count,
            )
    }
}
