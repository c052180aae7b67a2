//! Merging runs into one of the next level.
//!
//! Which runs are merged follows from the catalog alone, and their rows decide every part. So two nodes that merge
//! at once write the same objects, and one that crashes leaves only parts that the next attempt would write too.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io,
    sync::Arc,
    time::Duration,
};

use keelhaul_disk::pause;

use super::{
    Manifest, Span,
    brokers::Brokers,
    catalog::commit,
    lines::Lines,
    references::References,
    sorted::{Cursor, SortedWriter, Table, key_of},
};
use crate::parquet_file::{Key, ParquetFiles, Rows};

const KEY_MIN: Key = (i64::MIN, i64::MIN);
const KEY_MAX: Key = (i64::MAX, i64::MAX);

pub(crate) fn span_of(runs: &[Arc<Manifest>]) -> Span {
    Span { first: runs[0].span.first, last: runs[runs.len() - 1].span.last }
}

/// Merges consecutive runs, and commits the result.
pub(crate) async fn merge(files: ParquetFiles, runs: Vec<Arc<Manifest>>) -> io::Result<()> {
    let mut merged = Manifest { span: span_of(&runs), level: runs[0].level + 1, ..Manifest::default() };
    for run in &runs {
        merged.last_entry = run.last_entry;
        merged.files.extend(&run.files);
        merged.listed.extend(&run.listed);
        merged.opened.extend(&run.opened);
        merged.dates.extend(&run.dates);
    }
    merged.parts = [
        merge_table::<Lines, _>(&files, &runs).await?,
        merge_table::<References, _>(&files, &runs).await?,
        merge_table::<Brokers, _>(&files, &runs).await?,
    ];
    commit(&files.store, &[merged])
}

/// Stores the parts of one table, and gives the first key of each. Whoever else has written a part wrote the same rows, so
/// it replaces nothing but damage.
async fn merge_table<T: Table<WIDTH>, const WIDTH: usize>(
    files: &ParquetFiles,
    runs: &[Arc<Manifest>],
) -> io::Result<Vec<Key>> {
    let mut output = SortedWriter::<T, WIDTH>::new(&files.store, span_of(runs));
    // Each input has its present row group, and the place of its next row in that.
    let open = |run: &Arc<_>| Ok((Cursor::seek::<T>(files, run, KEY_MIN)?, Rows::default(), 0));
    let mut inputs = runs.iter().map(open).collect::<io::Result<Vec<_>>>()?;
    // The inputs that have rows left, by the key of their next.
    let mut heads: BinaryHeap<_> = (0..runs.len()).map(|input| Reverse((KEY_MIN, input))).collect();
    while let Some(mut head) = heads.peek_mut() {
        let Reverse((key, input)) = &mut *head;
        let (cursor, group, place) = &mut inputs[*input];
        if *place < group.len() {
            let row = group.numbers_at(*place);
            if !T::is_preamble(&row) {
                output.push(row);
            }
            *place += 1;
        }
        if *place == group.len() {
            let Some(next) = cursor.next_group(KEY_MAX)? else {
                PeekMut::pop(head);
                continue;
            };
            (*group, *place) = (next, 0);
        }
        *key = key_of(&group.numbers_at(*place));
        if !output.unstored.is_empty() {
            store_parts(files, std::mem::take(&mut output.unstored))?;
            pause(Duration::ZERO).await;
        }
    }
    let parts = output.finish();
    store_parts(files, output.unstored).map(|()| parts)
}

/// They are read back, as the runs that they replace will be deleted.
fn store_parts(files: &ParquetFiles, parts: Vec<(String, bytes::Bytes)>) -> io::Result<()> {
    files.store.put_all(parts.clone())?;
    parts.iter().try_for_each(|(key, _)| files.check(key).map(drop))
}
