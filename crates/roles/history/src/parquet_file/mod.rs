//! Parquet files of integers and text, written whole and read one row group at a time.
//!
//! Any SQL engine reads these files as they are. For its own reads, Keelhaul adds a *directory* to each file's
//! footer: where each row group lies, the key of its first row, and its hash. So finding a row costs one ranged read.
//!
//! The footer also holds a *proof*, made with the venue's key, of the file's name and of the whole footer. So a file that
//! is damaged, forged, under another's name or of a history that a recovery gave up gives an error, never a wrong answer.

mod columns;
mod filter;
mod packing;
mod reader;
mod writer;

use std::{io, ops::Range};

pub(crate) use filter::Filter;
use keelhaul_clearing::Seq;
use keelhaul_protocol::Hash;
pub(crate) use keelhaul_store::damaged;
use parquet::{
    basic::{Compression, ZstdLevel},
    data_type::ByteArray,
};
pub use reader::proofs_in;
pub(crate) use reader::{FileReader, ParquetFiles, cached};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
pub(crate) use writer::FileWriter;

/// The footer's entry that holds the directory.
const DIRECTORY_KEY: &str = "keelhaul.directory";
/// The one that holds the annexes of a file of transactions, if it has any.
const ANNEXES_KEY: &str = "keelhaul.annexes";
/// The one that holds a filter for each row group, if the file has those.
const FILTERS_KEY: &str = "keelhaul.filters";
/// The footer's entry that holds the proof: this word, and then hexadecimal digits, which are zeros while it is made.
const PROOF_KEY: &str = "keelhaul.proof";
const PROOF_PREFIX: &str = "keyed-blake3:";
const PROOF_DIGITS: usize = 2 * size_of::<keelhaul_store::Proof>();
/// A file ends in its footer's size and four letters.
const TRAILER_BYTES: usize = 8;
/// The first byte of whatever [`encode`] makes. It changes whenever a reader of this version would misread a file.
const FORMAT: u8 = 4;

/// Stands for SQL's null in a column of integers. No column's own values come near it.
pub(crate) const NULL: i64 = i64::MIN;

/// What a file's rows are sorted by.
pub(crate) type Key = (i64, i64);

/// How a column's values are shown to SQL, and how they are best encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Integers that mostly rise in small steps.
    Rising,
    /// Integers of which a row group has few different ones.
    Repeating,
    /// Any other integers.
    Scattered,
    /// Milliseconds since 1970, in UTC.
    Time,
    /// Days since 1970.
    Date,
    /// Text from a short list, such as the names of operations.
    Word,
    /// Any other text.
    Text,
}

impl Kind {
    /// Stored files have these codecs, and a reader takes them from here.
    fn compression(self) -> Compression {
        let is_packed = matches!(self, Self::Rising | Self::Time);
        if is_packed { Compression::UNCOMPRESSED } else { Compression::ZSTD(ZstdLevel::default()) }
    }
}

/// For how long a file is kept, which decides whether making it small is worth the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lifetime {
    Short,
    Long,
}

/// A column's description.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Column {
    pub name: &'static str,
    pub kind: Kind,
    pub is_nullable: bool,
}

impl Column {
    pub const fn new(name: &'static str, kind: Kind) -> Self {
        Self { name, kind, is_nullable: false }
    }

    pub const fn nullable(name: &'static str, kind: Kind) -> Self {
        Self { name, kind, is_nullable: true }
    }
}

/// The rows of one row group, column by column. A table's columns of text follow all its others.
#[derive(Debug, smart_default::SmartDefault)]
pub(crate) struct Rows<const NUMBERS: usize, const TEXTS: usize> {
    #[default([const { Vec::new() }; _])]
    pub numbers: [Vec<i64>; NUMBERS],
    #[default([const { Vec::new() }; _])]
    pub texts: [Vec<Option<ByteArray>>; TEXTS],
}

impl<const NUMBERS: usize, const TEXTS: usize> Rows<NUMBERS, TEXTS> {
    pub fn len(&self) -> usize {
        self.numbers[0].len()
    }

    #[inline]
    pub fn push(&mut self, numbers: [i64; NUMBERS], texts: [Option<ByteArray>; TEXTS]) {
        for (column, &number) in self.numbers.iter_mut().zip(&numbers) {
            column.push(number);
        }
        self.texts.iter_mut().zip(texts).for_each(|(column, text)| column.push(text));
    }

    #[inline]
    pub fn numbers_at(&self, row: usize) -> [i64; NUMBERS] {
        let mut numbers = [0; NUMBERS];
        for (number, column) in numbers.iter_mut().zip(&self.numbers) {
            *number = column[row];
        }
        numbers
    }
}

/// What a file's footer says for Keelhaul's own use.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Directory {
    /// The generation of the venue that wrote it, and the last transaction that it was made from.
    generation: u32,
    last: Seq,
    /// For a file of transactions, how many API keys had been revoked by then.
    revocation_count: u64,
    groups: Vec<Group>,
    /// One for each of those, or else none. A reader that is short of memory drops them.
    #[serde(skip)]
    filters: parking_lot::RwLock<Vec<filter::Filter>>,
    /// The memory that those take.
    #[serde(skip)]
    filter_bytes: usize,
}

/// The directory's entry for one row group.
#[derive(Debug, Serialize, Deserialize)]
struct Group {
    first_key: Key,
    rows: u32,
    offset: u64,
    /// Its columns lie one after another, and have these sizes.
    column_bytes: Vec<u32>,
    hash: Hash,
}

/// The size of the footer, with its trailer, of a file that ends with these bytes.
fn footer_bytes(end: &[u8]) -> Option<usize> {
    let stated = end.last_chunk::<TRAILER_BYTES>()?.first_chunk()?;
    Some(u32::from_le_bytes(*stated) as usize + TRAILER_BYTES)
}

/// Where the proof's digits are in a footer. Whatever brokers wrote, such as a column's least value, comes earlier.
fn proof_place(footer: &[u8]) -> Option<Range<usize>> {
    let start = footer.windows(PROOF_PREFIX.len()).rposition(|it| it == PROOF_PREFIX.as_bytes())?
        + PROOF_PREFIX.len();
    Some(start..start + PROOF_DIGITS).filter(|place| place.end <= footer.len())
}

/// Encodes a value behind the format's number.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("encoding into memory cannot fail")
}

/// Reads what [`encode`] wrote into the object under `key`, whose proof has been checked.
pub(crate) fn decode<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> io::Result<T> {
    decode_start(key, bytes).map(|(value, _)| value)
}

/// The same, with whatever follows the value.
pub(crate) fn decode_start<'a, T: DeserializeOwned>(key: &str, bytes: &'a [u8]) -> io::Result<(T, &'a [u8])> {
    let value = bytes.strip_prefix(&[FORMAT]).and_then(|value| postcard::take_from_bytes(value).ok());
    value.ok_or_else(|| {
        io::Error::other(format!("{key} in the store was written by a version with another format"))
    })
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<Directory>("the directory of a file")
        .assert_pinned("history-file");
}
