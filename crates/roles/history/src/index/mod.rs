//! The index: all history sorted by account, for statements; by reference, for lookups; by broker, for feeds; and by
//! asset, for holders and marks.
//!
//! It is a log-structured merge tree in the store. Each range that is stored adds one *sorted run*, and whenever
//! enough runs of one level have gathered they are merged into one of the next. So the number of runs grows with
//! the logarithm of the history's length, and a question reads about one row group in each.
//!
//! Each of a run's [`TABLES`] is `sorted`, and has one or more files, its *parts*. Its [`Manifest`] is
//! written last, and makes it count. The `catalog` is the set of runs that covers all that is stored.

pub(crate) mod brokers;
pub(crate) mod catalog;
pub(crate) mod holdings;
pub(crate) mod instructions;
mod layers;
pub(crate) mod lines;
pub(crate) mod listings;
pub(crate) mod marks;
pub(crate) mod merge;
pub(crate) mod note_readers;
pub(crate) mod notes;
pub(crate) mod references;
pub(crate) mod sorted;
pub(crate) mod totals;

use derive_more::Display;
use keelhaul_clearing::{AssetId, Date, Seq, Terms};
use keelhaul_protocol::{Hash, history::Entry};
use serde::{Deserialize, Serialize};

use crate::parquet_file::Key;

pub(crate) const FOLDER: &str = "index";
pub(crate) const MANIFESTS: &str = "index/manifests";
const TABLES: [&str; 11] = [
    "lines",
    "references",
    "brokers",
    "marks",
    "holdings",
    "totals",
    "coupons",
    "notes",
    "note_readers",
    "instructions",
    "secret_keys",
];
/// Stored manifests may name this one, which is neither read nor written.
const UNUSED_TABLE: usize = 6;
/// Every run has the first so many.
const REQUIRED_TABLES: usize = 3;

/// The transactions that a run covers, both ends included. All its objects are named after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
#[display("{:016}-{:016}", first.0, last.0)]
pub(crate) struct Span {
    pub first: Seq,
    pub last: Seq,
}

impl Span {
    pub fn manifest_key(self) -> String {
        format!("{MANIFESTS}/{self}")
    }

    fn part_key(self, table: usize, part: usize) -> String {
        format!("{FOLDER}/{}/{self}-{part:06}.parquet", TABLES[table])
    }

    /// The span of the run that an object of the index belongs to.
    pub fn of_key(key: &str) -> Option<Self> {
        let mut numbers = key.rsplit('/').next()?.split('-').map(|number| number.parse().ok().map(Seq));
        Some(Self { first: numbers.next()??, last: numbers.next()?? })
    }

    pub fn contains(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }
}

/// Describes a sorted run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub span: Span,
    /// The [`fingerprint`] of its last transaction.
    pub last_entry: Hash,
    /// How many times its rows have been merged.
    pub level: u8,
    /// The first transaction of each file of `transactions/` in its span.
    pub files: Vec<Seq>,
    /// The bonds and funds that were listed in its span.
    pub listed: Vec<(AssetId, Terms)>,
    /// Each transaction in its span that moved the business date or closed its day, with the date after it. So a date
    /// that is the same as the one before stands for a `close_day`.
    pub dates: Vec<(Seq, Date)>,
    /// The accounts that were opened in its span.
    pub opened: Vec<brokers::Opening>,
    /// For each of the required [`TABLES`], the first key of each part.
    pub parts: [Vec<Key>; REQUIRED_TABLES],
    /// The same for those others that it has. A run from before the switch of formats has none, and its manifest ends
    /// without this field.
    #[serde(skip)]
    pub optional_parts: [Option<Vec<Key>>; TABLES.len() - REQUIRED_TABLES],
}

impl Manifest {
    /// The level of a run that has lost its parts and cannot be made again. It takes part in no merge.
    pub const LOST: u8 = u8::MAX;

    fn parts_of(&self, table: usize) -> Option<&[Key]> {
        self.parts
            .get(table)
            .or_else(|| self.optional_parts[table - REQUIRED_TABLES].as_ref())
            .map(Vec::as_slice)
    }

    /// Records a table, or that the run lacks one of those that it need not have.
    pub fn set_parts(&mut self, table: usize, parts: Option<Vec<Key>>) {
        match self.parts.get_mut(table) {
            Some(required) => *required = parts.expect("every run has this table"),
            None => self.optional_parts[table - REQUIRED_TABLES] = parts,
        }
    }

    pub fn has(&self, table: usize) -> bool {
        self.parts_of(table).is_some()
    }

    /// The transactions of each of its files.
    pub fn file_spans(&self) -> impl DoubleEndedIterator<Item = Span> {
        self.files.iter().enumerate().map(|(place, &first)| Span {
            first,
            last: self.files.get(place + 1).map_or(self.span.last, |next| Seq(next.0 - 1)),
        })
    }

    /// The keys of all the run's objects.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        let of_table = move |table: usize| {
            (0..self.parts_of(table).unwrap_or_default().len())
                .map(move |part| self.span.part_key(table, part))
        };
        let parts = (0..TABLES.len()).flat_map(of_table);
        parts.chain([self.span.manifest_key()])
    }
}

/// Tells a transaction from the one that has its number in another history, if only by its time.
///
/// The log's own hash would not do, as the tables outlive a recovery that makes the log anew.
pub(crate) fn fingerprint(entry: &Entry) -> Hash {
    blake3::hash(&crate::parquet_file::encode(&(entry.seq, entry.time, &entry.transaction, entry.outcome)))
        .into()
}
