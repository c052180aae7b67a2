//! A run's table of rows in order of key: written as a stream, and read from any key on, in bounded memory.

use std::{collections::VecDeque, io, marker::PhantomData, ops::Range, sync::Arc};

use bytes::Bytes;
use keelhaul_store::VenueStore;

use super::{Manifest, Span};
use crate::{
    parquet_file::{Column, FileReader, FileWriter, Key, Lifetime, ParquetFiles, Rows},
    settings::Sizes,
};

/// One of the index's tables.
pub(crate) trait Table<const WIDTH: usize>: Default + Send {
    /// Its place among a run's tables.
    const NUMBER: usize;
    /// The first two are the key.
    const COLUMNS: &[Column];
    /// Whether neighbours that differ only in the last column become one row, with the sum of that.
    const ADDS_UP: bool = false;
    /// Runs below this level have filters of the first column.
    const FILTERED_LEVELS: u8 = 0;

    /// The rows that a row group must begin with if `next` is its first, so that it can be read alone.
    fn preamble(_group_before: &Rows<WIDTH, 0>, _next: &[i64; WIDTH]) -> Vec<[i64; WIDTH]> {
        Vec::new()
    }

    fn is_preamble(_row: &[i64; WIDTH]) -> bool {
        false
    }
}

#[inline]
pub(crate) fn key_of<const WIDTH: usize>(row: &[i64; WIDTH]) -> Key {
    (row[0], row[1])
}

/// A whole table of one run, which is yet to be stored.
pub(crate) struct EncodedTable {
    pub number: usize,
    pub first_keys: Vec<Key>,
    pub parts: Vec<(String, Bytes)>,
}

pub(crate) fn encode_table<T: Table<WIDTH>, const WIDTH: usize>(
    store: &VenueStore,
    span: Span,
    rows: impl IntoIterator<Item = [i64; WIDTH]>,
) -> EncodedTable {
    let mut writer = SortedWriter::<T, WIDTH>::new(store, span, 0);
    rows.into_iter().for_each(|row| writer.push(row));
    EncodedTable { number: T::NUMBER, first_keys: writer.finish(), parts: writer.unstored }
}

/// The two lowest levels hold at most the last 70,000,000 transactions, or those of the last hour.
fn lifetime_at(level: u8) -> Lifetime {
    if level < 2 { Lifetime::Short } else { Lifetime::Long }
}

pub(crate) struct SortedWriter<T, const WIDTH: usize> {
    store: VenueStore,
    span: Span,
    level: u8,
    table: PhantomData<T>,
    file: FileWriter<WIDTH, 0>,
    /// How many rows the row group may have.
    rows_max: usize,
    last_key: Option<Key>,
    /// The first key of each part, including the one that is being filled.
    parts: Vec<Key>,
    /// The parts that are complete and not yet stored, under their keys.
    pub unstored: Vec<(String, Bytes)>,
}

impl<T: Table<WIDTH>, const WIDTH: usize> SortedWriter<T, WIDTH> {
    pub fn new(store: &VenueStore, span: Span, level: u8) -> Self {
        Self {
            store: store.clone(),
            span,
            level,
            table: PhantomData,
            file: FileWriter::new(T::COLUMNS, lifetime_at(level)),

            rows_max: 0,
            last_key: None,
            parts: Vec::new(),
            unstored: Vec::new(),
        }
    }

    #[inline]
    pub fn push(&mut self, row: [i64; WIDTH]) {
        let key = Some(key_of(&row));
        assert!(self.last_key <= key, "rows come in order of key");
        if T::ADDS_UP
            && self.last_key == key
            && let Some((sums, others)) = self.file.rows.numbers.split_last_mut()
            && others.iter().zip(&row).all(|(column, value)| column.last() == Some(value))
            && let Some(sum) = sums.last_mut()
        {
            *sum = sum.wrapping_add(row[WIDTH - 1]);
            return;
        }
        // Rows of one key stay in one row group, so that a search for that key finds them all.
        if self.last_key.is_none() || (self.file.rows.len() >= self.rows_max && self.last_key != key) {
            self.begin_group(&row);
        }
        self.last_key = key;
        self.file.rows.push(row, []);
    }

    #[cold]
    fn begin_group(&mut self, next: &[i64; WIDTH]) {
        let (sizes, preamble) = (Sizes::of(&self.store), T::preamble(&self.file.rows, next));
        self.file.end_group();
        if self.file.group_count() == sizes.part_groups / 16 {
            self.file.reserve_groups(sizes.part_groups * 5 / 4);
        }
        if self.file.group_count() == sizes.part_groups {
            self.end_part();
        }
        if self.file.group_count() == 0 {
            self.parts.push(key_of(next));
            self.file.has_filters = self.level < T::FILTERED_LEVELS;
        }
        // However long the preamble, it is at most a quarter of the row group.
        self.rows_max = sizes.group_rows.max(4 * preamble.len());
        preamble.into_iter().for_each(|row| self.file.rows.push(row, []));
    }

    fn end_part(&mut self) {
        let file = std::mem::replace(&mut self.file, FileWriter::new(T::COLUMNS, lifetime_at(self.level)));
        let key = self.span.part_key(T::NUMBER, self.parts.len() - 1);
        self.unstored.push(file.finish(&self.store, key, self.span.last));
    }

    /// Completes the last part, and gives the first key of each.
    pub fn finish(&mut self) -> Vec<Key> {
        self.file.end_group();
        if self.file.group_count() > 0 {
            self.end_part();
        }
        std::mem::take(&mut self.parts)
    }
}

/// The runs whose table may have rows whose first column has a value, as far as can be told without a call to the store.
/// Reading the others would start a thread for each, and there are a hundred when merging is behind.
pub(crate) fn runs_with<'a, T: Table<WIDTH>, const WIDTH: usize>(
    files: &ParquetFiles,
    runs: impl IntoIterator<Item = &'a Arc<Manifest>>,
    value: i64,
) -> Vec<&'a Manifest> {
    let may_have = |run: &&Manifest| {
        let parts = run.parts_of(T::NUMBER).unwrap_or_default();
        let first = parts.partition_point(|key| key.0 < value).saturating_sub(1);
        let mut near = first..parts.partition_point(|key| key.0 <= value);
        near.any(|part| !files.is_known_to_lack(&run.span.part_key(T::NUMBER, part), value))
    };
    runs.into_iter().map(Arc::as_ref).filter(may_have).collect()
}

/// One row group, which is yet to be read.
pub(crate) struct Located {
    file: FileReader,
    number: usize,
    /// The first key of the group after it.
    pub next_key: Option<Key>,
}

impl Located {
    /// The last that begins at or before a key, or else the first. An empty table has none.
    pub fn find<T: Table<WIDTH>, const WIDTH: usize>(
        files: &ParquetFiles,
        run: &Manifest,
        key: Key,
    ) -> io::Result<Option<Self>> {
        Ok(Cursor::seek::<T>(files, run, key)?.place.map(|(file, part, number)| {
            let in_file = (number + 1 < file.group_count()).then(|| file.first_key(number + 1));
            let next_key = in_file.or_else(|| run.parts_of(T::NUMBER)?.get(part + 1).copied());
            Self { file, number, next_key }
        }))
    }

    /// The columns with these names. The others stay empty.
    pub fn columns<const WIDTH: usize>(&self, names: &[&str]) -> io::Result<[Vec<i64>; WIDTH]> {
        Ok(self.file.read_columns::<WIDTH, 0>(self.number, names)?.numbers)
    }
}

/// Finds the rows near many keys. It keeps the last row group, so keys that come in order share their reads.
pub(crate) struct Seeker<'a, T, const WIDTH: usize> {
    files: &'a ParquetFiles,
    run: &'a Manifest,
    table: PhantomData<T>,
    group: Rows<WIDTH, 0>,
    /// The keys that are known to lead to that group.
    keys: Range<Key>,
    pub read_count: usize,
}

impl<'a, T: Table<WIDTH>, const WIDTH: usize> Seeker<'a, T, WIDTH> {
    pub fn new(files: &'a ParquetFiles, run: &'a Manifest) -> Self {
        Self { files, run, table: PhantomData, group: Rows::default(), keys: Range::default(), read_count: 0 }
    }

    /// The rows of the last key up to this one, if that has the same first column.
    pub fn last_through(&mut self, key: Key) -> io::Result<Vec<[i64; WIDTH]>> {
        if !self.keys.contains(&key) {
            let Some(found) = Located::find::<T, WIDTH>(self.files, self.run, key)? else {
                return Ok(Vec::new());
            };
            self.group = found.file.read_group(found.number)?;
            self.keys = key.min(found.file.first_key(found.number))..found.next_key.unwrap_or((i64::MAX, 0));
            self.read_count += 1;
        }
        let firsts = &self.group.numbers[0];
        let start = firsts.partition_point(|&it| it < key.0);
        let seconds = &self.group.numbers[1][start..firsts.partition_point(|&it| it <= key.0)];
        let seconds = &seconds[..seconds.partition_point(|&it| it <= key.1)];
        let earlier = seconds.partition_point(|it| Some(it) < seconds.last());
        Ok((earlier..seconds.len()).map(|row| self.group.numbers_at(start + row)).collect())
    }
}

/// Reads a table's row groups, one after another.
pub(crate) struct Cursor<const WIDTH: usize> {
    files: ParquetFiles,
    span: Span,
    table: (usize, &'static [Column]),
    part_count: usize,
    /// The part that is being read, its number, and the number of its next row group.
    place: Option<(FileReader, usize, usize)>,
}

impl<const WIDTH: usize> Cursor<WIDTH> {
    /// Stands before the last row group that begins at or before a key, or else before the first.
    pub fn seek<T: Table<WIDTH>>(files: &ParquetFiles, run: &Manifest, key: Key) -> io::Result<Self> {
        let (parts, table) = (run.parts_of(T::NUMBER).unwrap_or_default(), (T::NUMBER, T::COLUMNS));
        let mut cursor =
            Self { files: files.clone(), span: run.span, table, part_count: parts.len(), place: None };
        cursor.open_part(parts.partition_point(|&first| first <= key).saturating_sub(1))?;
        if let Some((file, _, group)) = &mut cursor.place {
            *group = file.group_for(key);
        }
        Ok(cursor)
    }

    fn open_part(&mut self, part: usize) -> io::Result<()> {
        let (table, columns) = self.table;
        self.place = None;
        if part < self.part_count {
            self.place = Some((self.files.open(self.span.part_key(table, part), columns)?, part, 0));
        }
        Ok(())
    }

    /// The first key of the next row group, if there is one.
    pub fn next_key(&mut self) -> io::Result<Option<Key>> {
        if let Some((file, part, group)) = &self.place
            && *group == file.group_count()
        {
            self.open_part(part + 1)?;
        }
        Ok(self.place.as_ref().map(|(file, _, group)| file.first_key(*group)))
    }

    /// The next row group, unless there is none or it begins after the key `until`.
    pub fn next_group(&mut self, until: Key) -> io::Result<Option<Rows<WIDTH, 0>>> {
        self.next_rows(until, None)
    }

    /// The same, cut down to the rows whose keys begin as that one does. Most of a group then need not be decoded.
    pub fn next_group_of(&mut self, until: Key) -> io::Result<Option<Rows<WIDTH, 0>>> {
        self.next_rows(until, Some(until.0))
    }

    fn next_rows(&mut self, until: Key, only: Option<i64>) -> io::Result<Option<Rows<WIDTH, 0>>> {
        let is_wanted = self.next_key()?.is_some_and(|key| key <= until);
        let Some((file, _, group)) = self.place.as_mut().filter(|_| is_wanted) else { return Ok(None) };
        *group += 1;
        file.read_rows(*group - 1, only).map(Some)
    }
}

/// Reads a whole table, many row groups to a call, since a call to a distant store costs far more than its bytes do.
pub(crate) struct Scan<const WIDTH: usize> {
    cursor: Cursor<WIDTH>,
    /// The cursor's next row groups, which are all of one part.
    fetched: VecDeque<Bytes>,
}

impl<const WIDTH: usize> Scan<WIDTH> {
    pub fn of<T: Table<WIDTH>>(files: &ParquetFiles, run: &Manifest) -> io::Result<Self> {
        Ok(Self { cursor: Cursor::seek::<T>(files, run, (i64::MIN, i64::MIN))?, fetched: VecDeque::new() })
    }

    pub fn next_group(&mut self) -> io::Result<Option<Rows<WIDTH, 0>>> {
        self.cursor.next_key()?;
        let Some((file, _, group)) = &mut self.cursor.place else { return Ok(None) };
        if self.fetched.is_empty() {
            self.fetched = file.fetch_from(*group)?;
        }
        *group += 1;
        self.fetched.pop_front().map(|bytes| file.rows_in(*group - 1, bytes)).transpose()
    }
}
