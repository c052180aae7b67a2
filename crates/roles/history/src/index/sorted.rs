//! A run's table of rows in order of key: written as a stream, and read from any key on, in bounded memory.

use std::io;

use keelhaul_store::Store;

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
        }
    }

    /// Adds the next row. After an error the writer must be dropped.
    #[inline]
    pub fn push(&mut self, row: [i64; WIDTH]) -> io::Result<()> {
        let key = Some(key_of(&row));
        assert!(self.last_key <= key, "rows come in order of key");
        // Rows of one key stay in one row group, so that a search for that key finds them all.
        if self.last_key.is_none() || (self.rows.len() >= self.rows_max && self.last_key != key) {
            self.begin_group(&row)?;
        }
        self.last_key = key;
        self.table.observe(&row);
        self.rows.push(row, []);
        Ok(())
    }

    fn begin_group(&mut self, next: &[i64; WIDTH]) -> io::Result<()> {
        self.file.write_group(&mut self.rows);
        if self.file.group_count() == self.layout.part_groups {
            self.store_part()?;
        }
        if self.file.group_count() == 0 {
            self.parts.push(key_of(next));
        }
        let preamble = self.table.preamble(next);
        // However long the preamble, it is at most a quarter of the row group.
        self.rows_max = self.layout.group_rows.max(4 * preamble.len());
        preamble.into_iter().for_each(|row| self.rows.push(row, []));
        Ok(())
    }

    /// Whoever else has written this part wrote the same rows, so it replaces nothing but damage.
    fn store_part(&mut self) -> io::Result<()> {
        let file = std::mem::replace(&mut self.file, FileWriter::new(T::COLUMNS));
        let key = self.span.part_key(T::NAME, self.parts.len() - 1);
        self.files.store.put(&key, file.finish(&self.files.store, &key))
    }

    /// Writes a whole table, and gives the first key of each part.
    pub fn write_all(mut self, rows: impl IntoIterator<Item = [i64; WIDTH]>) -> io::Result<Vec<Key>> {
        rows.into_iter().try_for_each(|row| self.push(row))?;
        self.finish()
    }

    /// Stores what is left, and gives the first key of each part.
    pub fn finish(&mut self) -> io::Result<Vec<Key>> {
        self.file.write_group(&mut self.rows);
        if self.file.group_count() > 0 {
            self.store_part()?;
        }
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
