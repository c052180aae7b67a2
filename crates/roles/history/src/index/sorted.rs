//! A run's table of rows in order of key: written as a stream, and read from any key on, in bounded memory.

use std::io;

use bytes::Bytes;

use super::{Manifest, Span};
use crate::parquet_file::{Column, FileReader, FileWriter, Files, Key, Rows};

/// How a table's rows are cut up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub group_rows: usize,
    pub part_groups: usize,
}

/// One of the index's tables. A value of the type follows the rows as they are written.
pub(crate) trait Table<const WIDTH: usize>: Default {
    const NAME: &str;
    /// The first two are the key.
    const COLUMNS: &[Column];

    /// The first key of each of a run's parts.
    fn parts(run: &Manifest) -> &[Key];

    /// Takes note of a row that is written.
    fn observe(&mut self, _row: &[i64; WIDTH]) {}

    /// The rows that a row group must begin with if `next` is its first, so that it can be read alone.
    fn preamble(&self, _next: &[i64; WIDTH]) -> Vec<[i64; WIDTH]> {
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

pub(crate) struct SortedWriter<T, const WIDTH: usize> {
    files: Files,
    span: Span,
    layout: Layout,
    table: T,
    file: FileWriter,
    rows: Rows<WIDTH, 0>,
    /// How many rows the row group may have.
    rows_max: usize,
    last_key: Option<Key>,
    /// The first key of each part, including the one that is being filled.
    parts: Vec<Key>,
    /// The parts that are complete and not yet stored, under their keys.
    unstored: Vec<(String, Bytes)>,
}

impl<T: Table<WIDTH>, const WIDTH: usize> SortedWriter<T, WIDTH> {
    pub fn new(files: &Files, span: Span, layout: Layout) -> Self {
        Self {
            files: files.clone(),
            span,
            layout,
            table: T::default(),
            file: FileWriter::new(T::COLUMNS),
            rows: Rows::default(),
            rows_max: layout.group_rows,
            last_key: None,
            parts: Vec::new(),
            unstored: Vec::new(),
        }
    }

    /// Adds the next row, and stores a part that is full. After an error the writer must be dropped.
    #[inline]
    pub fn push(&mut self, row: [i64; WIDTH]) -> io::Result<()> {
        self.add(row);
        self.store_parts()
    }

    #[inline]
    fn add(&mut self, row: [i64; WIDTH]) {
        let key = Some(key_of(&row));
        assert!(self.last_key <= key, "rows come in order of key");
        // Rows of one key stay in one row group, so that a search for that key finds them all.
        if self.last_key.is_none() || (self.rows.len() >= self.rows_max && self.last_key != key) {
            self.begin_group(&row);
        }
        self.last_key = key;
        self.table.observe(&row);
        self.rows.push(row, []);
    }

    fn begin_group(&mut self, next: &[i64; WIDTH]) {
        self.file.write_group(&mut self.rows);
        if self.file.group_count() == self.layout.part_groups {
            self.end_part();
        }
        if self.file.group_count() == 0 {
            self.parts.push(key_of(next));
        }
        let preamble = self.table.preamble(next);
        // However long the preamble, it is at most a quarter of the row group.
        self.rows_max = self.layout.group_rows.max(4 * preamble.len());
        preamble.into_iter().for_each(|row| self.rows.push(row, []));
    }

    fn end_part(&mut self) {
        let file = std::mem::replace(&mut self.file, FileWriter::new(T::COLUMNS));
        let key = self.span.part_key(T::NAME, self.parts.len() - 1);
        let bytes = file.finish(&self.files.store, &key);
        self.unstored.push((key, bytes));
    }

    fn end_table(&mut self) {
        self.file.write_group(&mut self.rows);
        if self.file.group_count() > 0 {
            self.end_part();
        }
    }

    /// Whoever else has written a part wrote the same rows, so it replaces nothing but damage.
    #[inline]
    fn store_parts(&mut self) -> io::Result<()> {
        if self.unstored.is_empty() {
            return Ok(());
        }
        self.files.store.put_all(std::mem::take(&mut self.unstored))
    }

    /// Adds a whole table's parts to the `objects` that the caller will store, and gives the first key of each.
    pub fn encode_all(
        mut self,
        rows: impl IntoIterator<Item = [i64; WIDTH]>,
        objects: &mut Vec<(String, Bytes)>,
    ) -> Vec<Key> {
        rows.into_iter().for_each(|row| self.add(row));
        self.end_table();
        objects.append(&mut self.unstored);
        self.parts
    }

    /// Stores what is left, and gives the first key of each part.
    pub fn finish(&mut self) -> io::Result<Vec<Key>> {
        self.end_table();
        self.store_parts()?;
        Ok(std::mem::take(&mut self.parts))
    }
}

/// Reads a table's row groups, one after another.
pub(crate) struct Cursor<const WIDTH: usize> {
    files: Files,
    span: Span,
    table: (&'static str, &'static [Column]),
    part_count: usize,
    /// The part that is being read, its number, and the number of its next row group.
    place: Option<(FileReader, usize, usize)>,
}

impl<const WIDTH: usize> Cursor<WIDTH> {
    /// Stands before the last row group that begins at or before a key, or else before the first.
    pub fn seek<T: Table<WIDTH>>(files: &Files, run: &Manifest, key: Key) -> io::Result<Self> {
        let (parts, table) = (T::parts(run), (T::NAME, T::COLUMNS));
        let mut cursor =
            Self { files: files.clone(), span: run.span, table, part_count: parts.len(), place: None };
        cursor.open_part(parts.partition_point(|&first| first <= key).saturating_sub(1))?;
        if let Some((file, _, group)) = &mut cursor.place {
            *group = file.group_for(key);
        }
        Ok(cursor)
    }

    fn open_part(&mut self, part: usize) -> io::Result<()> {
        let (name, columns) = self.table;
        self.place = None;
        if part < self.part_count {
            self.place = Some((self.files.open(self.span.part_key(name, part), columns)?, part, 0));
        }
        Ok(())
    }

    /// The next row group, unless there is none or it begins after the key `until`.
    pub fn next_group(&mut self, until: Key) -> io::Result<Option<Rows<WIDTH, 0>>> {
        if let Some((file, part, group)) = &self.place
            && *group == file.group_count()
        {
            self.open_part(part + 1)?;
        }
        let Some((file, _, group)) = &mut self.place else { return Ok(None) };
        if file.first_key(*group) > until {
            return Ok(None);
        }
        *group += 1;
        file.read_group(*group - 1).map(Some)
    }
}
