//! Merging runs into one of the next level, a step at a time.
//!
//! Which runs are merged follows from the catalog alone, and their rows decide every part. So two nodes that merge
//! at once write the same objects, and one that crashes leaves only parts that the next attempt would write too.

use std::{cmp::Reverse, collections::BinaryHeap, io, sync::Arc};

use super::{
    Manifest, Span,
    brokers::{self, Brokers},
    catalog::{Catalog, commit},
    lines::{self, Lines},
    references::{self, References},
    sorted::{Cursor, Layout, SortedWriter, Table, key_of},
};
use crate::parquet_file::{Files, Key, Rows};

const KEY_MIN: Key = (i64::MIN, i64::MIN);
const KEY_MAX: Key = (i64::MAX, i64::MAX);

/// The oldest `fanout` runs of each level that has so many in a row.
pub(crate) fn candidates(catalog: &Catalog, fanout: usize) -> impl Iterator<Item = &[Arc<Manifest>]> {
    catalog.runs.chunk_by(|a, b| a.level == b.level).filter_map(move |level| level.get(..fanout))
}

pub(crate) fn span_of(inputs: &[Arc<Manifest>]) -> Span {
    Span { first: inputs[0].span.first, last: inputs[inputs.len() - 1].span.last }
}

/// A merge that has begun.
pub(crate) struct Merge {
    files: Files,
    inputs: Vec<Arc<Manifest>>,
    lines: TableMerge<Lines, { lines::WIDTH }>,
    references: TableMerge<References, { references::WIDTH }>,
    brokers: TableMerge<Brokers, { brokers::WIDTH }>,
}

impl Merge {
    pub fn begin(files: &Files, inputs: &[Arc<Manifest>], layout: Layout) -> io::Result<Self> {
        Ok(Self {
            files: files.clone(),
            inputs: inputs.to_vec(),
            lines: TableMerge::begin(files, inputs, layout)?,
            references: TableMerge::begin(files, inputs, layout)?,
            brokers: TableMerge::begin(files, inputs, layout)?,
        })
    }

    pub fn span(&self) -> Span {
        span_of(&self.inputs)
    }

    /// Moves about this many rows, and gives the merge back unless it is finished and committed.
    pub fn step(mut self, rows: usize) -> io::Result<Option<Self>> {
        if !self.lines.step(rows)? || !self.references.step(rows)? || !self.brokers.step(rows)? {
            return Ok(Some(self));
        }
        let inputs = self.inputs.iter();
        let merged = Manifest {
            span: self.span(),
            last_entry: self.inputs[self.inputs.len() - 1].last_entry,
            level: self.inputs[0].level + 1,
            files: inputs.clone().flat_map(|run| &run.files).copied().collect(),
            listed: inputs.clone().flat_map(|run| &run.listed).copied().collect(),
            opened: inputs.clone().flat_map(|run| &run.opened).copied().collect(),
            dates: inputs.flat_map(|run| &run.dates).copied().collect(),
            lines: self.lines.output.finish()?,
            references: self.references.output.finish()?,
            brokers: self.brokers.output.finish()?,
        };
        commit(&self.files.store, &merged)?;
        Ok(None)
    }
}

struct Input<const WIDTH: usize> {
    cursor: Cursor<WIDTH>,
    group: Rows<WIDTH, 0>,
    row: usize,
}

impl<const WIDTH: usize> Input<WIDTH> {
    #[inline]
    fn peek(&mut self) -> io::Result<Option<[i64; WIDTH]>> {
        if self.row == self.group.len() {
            let Some(group) = self.cursor.next_group(KEY_MAX)? else { return Ok(None) };
            self.group = group;
            self.row = 0;
        }
        Ok(Some(self.group.numbers_at(self.row)))
    }
}

struct TableMerge<T, const WIDTH: usize> {
    inputs: Vec<Input<WIDTH>>,
    /// The inputs that have rows left, by the key of their next.
    heads: BinaryHeap<Reverse<(Key, usize)>>,
    output: SortedWriter<T, WIDTH>,
}

impl<T: Table<WIDTH>, const WIDTH: usize> TableMerge<T, WIDTH> {
    fn begin(files: &Files, runs: &[Arc<Manifest>], layout: Layout) -> io::Result<Self> {
        let input = |run: &Arc<Manifest>| {
            Ok(Input { cursor: Cursor::seek::<T>(files, run, KEY_MIN)?, group: Rows::default(), row: 0 })
        };
        Ok(Self {
            inputs: runs.iter().map(input).collect::<io::Result<_>>()?,
            heads: (0..runs.len()).map(|place| Reverse((KEY_MIN, place))).collect(),
            output: SortedWriter::new(files, span_of(runs), layout),
        })
    }

    /// Moves about this many rows, and says whether those were the last.
    fn step(&mut self, mut rows: usize) -> io::Result<bool> {
        while let Some(Reverse((_, place))) = self.heads.pop() {
            // One input usually has many rows in a row, all those of one account, and they skip the heap.
            let rival = self.heads.peek().map_or(KEY_MAX, |&Reverse((key, _))| key);
            let input = &mut self.inputs[place];
            while let Some(row) = input.peek()? {
                if key_of(&row) > rival || rows == 0 {
                    self.heads.push(Reverse((key_of(&row), place)));
                    break;
                }
                if !T::is_preamble(&row) {
                    self.output.push(row)?;
                }
                input.row += 1;
                rows -= 1;
            }
            if rows == 0 {
                break;
            }
        }
        Ok(self.heads.is_empty())
    }
}
