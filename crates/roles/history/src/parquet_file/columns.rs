//! Encoding one column of a row group as Parquet's pages.
//!
//! Integers that repeat become places in a dictionary, and the others differences. Both are packed into bits, which leaves
//! Zstandard a fifth of the bytes, or nothing to find. A file that will soon be replaced tries fewer dictionaries, and
//! leaves the places uncompressed. journal/cheaper-history.md and journal/less-for-the-archives.md have the sizes and the times.

use std::{
    hash::{BuildHasher, RandomState},
    hint::select_unpredictable,
};

use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding},
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    errors::Result,
    file::{
        metadata::ColumnChunkMetaData,
        statistics::Statistics,
        writer::{SerializedPageWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};

use super::{
    Column, Kind, Lifetime, NULL,
    packing::{pack_differences, pack_runs, width_of},
};

/// A column gets no dictionary if none of its first so many values repeats.
const TRIAL_ROWS: usize = 512;

/// The values of a column of text, as they are gathered.
#[derive(Debug, Default)]
pub(super) struct Texts {
    is_present: Vec<bool>,
    /// Each text behind its length. A column of words has each only once.
    plain: Vec<u8>,
    /// Those words, and the place among them of each value.
    words: Vec<Box<[u8]>>,
    places: Vec<u32>,
    /// Where a word was last found, by its length and its first letter. A search would end unpredictably.
    guesses: [[u8; 8]; 32],
}

impl Texts {
    #[inline]
    pub fn push(&mut self, kind: Kind, text: Option<&[u8]>) {
        self.is_present.push(text.is_some());
        let Some(text) = text else { return };
        if kind == Kind::Word {
            let guess = &mut self.guesses[text.first().map_or(0, |&it| usize::from(it) % 32)][text.len() % 8];
            let known = match self.words.get(usize::from(*guess)) {
                Some(word) if **word == *text => Some(usize::from(*guess)),
                _ => self.words.iter().position(|word| **word == *text),
            };
            let place = known.unwrap_or(self.words.len());
            *guess = place as u8;
            self.places.push(place as u32);
            if known.is_some() {
                return;
            }
            self.words.push(text.into());
        }
        self.plain.extend_from_slice(&(text.len() as u32).to_le_bytes());
        self.plain.extend_from_slice(text);
    }

    pub fn clear(&mut self) {
        self.is_present.clear();
        self.plain.clear();
        self.words.clear();
        self.places.clear();
    }
}

/// A column's encoded values, without their headers.
#[derive(Default)]
struct Values {
    /// Its plain values, and how many those are.
    dictionary: Option<(Vec<u8>, usize)>,
    /// The levels that say which rows have a value, and then the values.
    page: Vec<u8>,
    level_bytes: usize,
    null_count: usize,
}

impl Values {
    fn with_levels(column: &Column, is_present: &[bool]) -> Self {
        let mut page = Vec::with_capacity(4 * is_present.len());
        if column.is_nullable {
            pack_runs(is_present, 1, &mut page);
        }
        let null_count = is_present.iter().filter(|&&is_present| !is_present).count();
        Self { dictionary: None, level_bytes: page.len(), page, null_count }
    }

    fn refer_to(&mut self, dictionary: Vec<u8>, count: usize, places: &[u32]) {
        let width = width_of(count as u64 - 1).max(1);
        self.page.push(width as u8);
        pack_runs(places, width, &mut self.page);
        self.dictionary = Some((dictionary, count));
    }
}

/// Keeps its buffers from one column to the next.
pub(super) struct ColumnEncoder {
    lifetime: Lifetime,
    compressor: zstd::bulk::Compressor<'static>,
    is_present: Vec<bool>,
    /// A hash table of places in `distinct`, each plus 1.
    slots: Vec<u32>,
    /// Brokers choose the values, so they must not know this. It has no effect on the bytes.
    multiplier: u64,
    distinct: Vec<i64>,
    places: Vec<u32>,
}

impl ColumnEncoder {
    pub fn new(lifetime: Lifetime) -> Self {
        let (is_present, slots, distinct, places) = Default::default();
        let compressor = zstd::bulk::Compressor::new(1).expect("the level is valid");
        Self {
            lifetime,
            compressor,
            is_present,
            slots,
            multiplier: RandomState::new().hash_one(0) | 1,
            distinct,
            places,
        }
    }

    /// It leaves the nulls out of `numbers`.
    pub fn numbers(
        &mut self,
        column: &Column,
        place: ColumnDescPtr,
        numbers: &mut Vec<i64>,
    ) -> Result<Chunk> {
        let row_count = numbers.len();
        self.is_present.clear();
        if column.is_nullable {
            self.is_present.extend(numbers.iter().map(|&number| number != NULL));
        }
        let mut values = Values::with_levels(column, &self.is_present);
        if values.null_count > 0 {
            remove_nulls(numbers);
        }
        let distinct_max = match column.kind {
            Kind::Date => numbers.len(),
            Kind::Repeating => numbers.len() / 2,
            Kind::Scattered if self.lifetime == Lifetime::Long => numbers.len() / 2,
            _ => 0,
        };
        if self.find_places(numbers, distinct_max) {
            let size = if column.kind == Kind::Date { size_of::<i32>() } else { size_of::<i64>() };
            let mut dictionary = Vec::with_capacity(size * self.distinct.len());
            self.distinct.iter().for_each(|it| dictionary.extend_from_slice(&it.to_le_bytes()[..size]));
            values.refer_to(dictionary, self.distinct.len(), &self.places);
        } else {
            pack_differences(numbers, &mut values.page);
        }
        self.chunk(column, place, row_count, values, statistics(column, numbers))
    }

    pub fn texts(&mut self, column: &Column, place: ColumnDescPtr, texts: &Texts) -> Result<Chunk> {
        let mut values = Values::with_levels(column, &texts.is_present);
        match texts.words.len() {
            0 => values.page.extend_from_slice(&texts.plain),
            count => values.refer_to(texts.plain.clone(), count, &texts.places),
        }
        self.chunk(column, place, texts.is_present.len(), values, None)
    }

    /// Makes a dictionary of some numbers, unless they have no values or too many.
    fn find_places(&mut self, numbers: &[i64], distinct_max: usize) -> bool {
        if distinct_max == 0 {
            return false;
        }
        let slot_count = (4 * distinct_max).next_power_of_two();
        self.slots.clear();
        self.slots.resize(slot_count, 0);
        self.distinct.resize(distinct_max + 1, 0);
        self.places.resize(numbers.len(), 0);
        let (slots, distinct) = (&mut self.slots[..], &mut self.distinct[..]);
        let (multiplier, shift, mut count) = (self.multiplier, u64::BITS - slot_count.ilog2(), 0);
        let trial_rows = if distinct_max < numbers.len() { TRIAL_ROWS } else { usize::MAX };
        for (row, (place, &number)) in self.places.iter_mut().zip(numbers).enumerate() {
            let mixed = number.cast_unsigned().wrapping_mul(multiplier);
            let mut slot = ((mixed ^ mixed >> 32).wrapping_mul(multiplier) >> shift) as usize;
            // Whether a number is new is hard to predict. So it is put where a new one would go, and an empty slot leads there.
            distinct[count] = number;
            loop {
                let is_new = slots[slot] == 0;
                *place = select_unpredictable(is_new, count as u32, slots[slot].wrapping_sub(1));
                if distinct[*place as usize] == number {
                    slots[slot] = *place + 1;
                    count += usize::from(is_new);
                    break;
                }
                slot = (slot + 1) & (slot_count - 1);
            }
            if count > distinct_max || (row == trial_rows && count > row) {
                return false;
            }
        }
        self.distinct.truncate(count);
        true
    }

    fn chunk(
        &mut self,
        column: &Column,
        place: ColumnDescPtr,
        row_count: usize,
        Values { dictionary, mut page, level_bytes, null_count }: Values,
        statistics: Option<Statistics>,
    ) -> Result<Chunk> {
        let compression = column.kind.compression();
        let encoding = match (&dictionary, column.kind) {
            (Some(_), _) => Encoding::RLE_DICTIONARY,
            (None, Kind::Word | Kind::Text) => Encoding::PLAIN,
            (None, _) => Encoding::DELTA_BINARY_PACKED,
        };
        let (mut bytes, mut uncompressed_bytes) = (TrackedWrite::new(Vec::with_capacity(page.len() + 64)), 0);
        let mut pages = SerializedPageWriter::new(&mut bytes);
        let has_dictionary = dictionary.is_some();
        if let Some((plain, count)) = dictionary {
            assert_ne!(compression, Compression::UNCOMPRESSED, "a dictionary is compressed as its column is");
            let (buf, num_values) = (self.compressor.compress(&plain)?.into(), count as u32);
            let page = Page::DictionaryPage { buf, num_values, encoding: Encoding::PLAIN, is_sorted: false };
            uncompressed_bytes += pages.write_page(CompressedPage::new(page, plain.len()))?.uncompressed_size;
        }
        let (page_bytes, is_compressed) =
            (page.len(), encoding != Encoding::DELTA_BINARY_PACKED && self.lifetime == Lifetime::Long);
        if is_compressed {
            let compressed = self.compressor.compress(&page[level_bytes..])?;
            page.splice(level_bytes.., compressed);
        }
        // Only this version of a page can go uncompressed in a column that has a codec.
        let page = Page::DataPageV2 {
            buf: page.into(),
            num_values: row_count as u32,
            encoding,
            num_nulls: null_count as u32,
            num_rows: row_count as u32,
            def_levels_byte_len: level_bytes as u32,
            rep_levels_byte_len: 0,
            is_compressed,
            statistics: None,
        };
        let written = pages.write_page(CompressedPage::new(page, page_bytes))?;
        let bytes = Bytes::from(bytes.into_inner()?);
        let mut metadata = ColumnChunkMetaData::builder(place)
            .set_compression(compression)
            .set_encodings(
                [Encoding::RLE, encoding]
                    .into_iter()
                    .chain(has_dictionary.then_some(Encoding::PLAIN))
                    .collect(),
            )
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size((uncompressed_bytes + written.uncompressed_size) as i64)
            .set_num_values(row_count as i64)
            .set_dictionary_page_offset(has_dictionary.then_some(0))
            .set_data_page_offset(written.offset.cast_signed());
        if let Some(statistics) = statistics {
            metadata = metadata.set_statistics(statistics);
        }
        let summary = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: row_count as u64,
            metadata: metadata.build()?,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        Ok((bytes, summary))
    }
}

/// A column's pages, and what the footer is to say of them.
pub(super) type Chunk = (Bytes, ColumnCloseResult);

/// Whether a row is null is hard to predict, so this does not branch on it.
fn remove_nulls(numbers: &mut Vec<i64>) {
    let mut kept = 0;
    for place in 0..numbers.len() {
        let number = numbers[place];
        numbers[kept] = number;
        kept += usize::from(number != NULL);
    }
    numbers.truncate(kept);
}

/// Only a column that follows the order of the rows lets an SQL engine pass over a row group.
fn statistics(column: &Column, numbers: &[i64]) -> Option<Statistics> {
    if !matches!(column.kind, Kind::Rising | Kind::Time | Kind::Date) || column.is_nullable {
        return None;
    }
    let (least, most) =
        numbers.iter().fold((i64::MAX, i64::MIN), |(least, most), &it| (least.min(it), most.max(it)));
    Some(match column.kind {
        Kind::Date => Statistics::int32(Some(least as i32), Some(most as i32), None, Some(0), false),
        _ => Statistics::int64(Some(least), Some(most), None, Some(0), false),
    })
}
