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
use keelhaul_protocol::history::moment::PositionKey;
use keelhaul_store::if_intact;

use super::{
    Manifest, Span,
    brokers::Brokers,
    holdings::Holdings,
    instructions::{self, Instructions},
    lines::Lines,
    marks::Marks,
    note_readers::NoteReaders,
    notes::LineNotes,
    references::References,
    sorted::{Scan, SortedWriter, Table},
    totals::Totals,
};
use crate::{
    moment,
    parquet_file::{Key, ParquetFiles, Rows},
    settings::Sizes,
    tables::search,
};

pub(crate) fn span_of(runs: &[Arc<Manifest>]) -> Span {
    Span { first: runs[0].span.first, last: runs[runs.len() - 1].span.last }
}

/// Merges consecutive runs into one, which is stored but not yet committed.
pub(crate) async fn merge(files: ParquetFiles, runs: Vec<Arc<Manifest>>) -> io::Result<Manifest> {
    let mut merged = Manifest { span: span_of(&runs), level: runs[0].level + 1, ..Manifest::default() };
    for run in &runs {
        merged.last_entry = run.last_entry;
        merged.files.extend(&run.files);
        merged.listed.extend(&run.listed);
        merged.opened.extend(&run.opened);
        merged.dates.extend(&run.dates);
    }
    merged.parts = [
        merge_table::<Lines, _>(&files, &runs, Vec::new()).await?,
        merge_table::<References, _>(&files, &runs, Vec::new()).await?,
        merge_table::<Brokers, _>(&files, &runs, Vec::new()).await?,
    ];
    // If any has marks the formats are switched, and the older ones get theirs now.
    if runs.iter().any(|run| run.has(Marks::NUMBER)) {
        if let Some(unindexed) = if_intact(unindexed_marks(&files, &runs))? {
            merged.set_parts(Marks::NUMBER, Some(merge_table::<Marks, _>(&files, &runs, unindexed).await?));
        }
        if runs.iter().all(|run| run.has(Holdings::NUMBER)) {
            merged.set_parts(
                Holdings::NUMBER,
                Some(merge_table::<Holdings, _>(&files, &runs, Vec::new()).await?),
            );
        }
        if merged.level >= Sizes::of(&files.store).totals_level {
            let totals = write_totals(&files, &merged).await?;
            merged.set_parts(Totals::NUMBER, Some(totals));
        }
    }
    // A run from before there were notes has neither table, and no row for them.
    merged.set_parts(LineNotes::NUMBER, Some(merge_table::<LineNotes, _>(&files, &runs, Vec::new()).await?));
    merged.set_parts(
        NoteReaders::NUMBER,
        Some(merge_table::<NoteReaders, _>(&files, &runs, Vec::new()).await?),
    );
    let stand_ins = runs.iter().map(|run| instructions::stand_in(run)).collect();
    merged.set_parts(
        Instructions::NUMBER,
        Some(merge_table::<Instructions, _>(&files, &runs, stand_ins).await?),
    );
    let has_secret_keys = runs.iter().all(|run| run.has(instructions::SECRET_KEYS));
    merged.set_parts(instructions::SECRET_KEYS, has_secret_keys.then(Vec::new));
    Ok(merged)
}

/// For each run, its marks if it has no table of them.
fn unindexed_marks(files: &ParquetFiles, runs: &[Arc<Manifest>]) -> io::Result<Vec<Rows<3, 0>>> {
    let of_run = |run: &Arc<Manifest>| {
        let unindexed = run.file_spans().filter(|_| !run.has(Marks::NUMBER));
        sorted(unindexed.map(|file| search::marks(files, file.first, file.last)))
    };
    runs.iter().map(of_run).collect()
}

fn sorted<const WIDTH: usize>(
    found: impl Iterator<Item = io::Result<Vec<[i64; WIDTH]>>>,
) -> io::Result<Rows<WIDTH, 0>> {
    let (mut all, mut rows) = (found.collect::<io::Result<Vec<_>>>()?.concat(), Rows::default());
    all.sort_unstable();
    all.into_iter().for_each(|row| rows.push(row, []));
    Ok(rows)
}

/// Stores the totals of a run whose lines are stored, and gives the first key of each part.
async fn write_totals(files: &ParquetFiles, run: &Manifest) -> io::Result<Vec<Key>> {
    let (mut output, mut next) =
        (SortedWriter::<Totals, _>::new(&files.store, run.span, run.level), Some(PositionKey(0)));
    while let Some(from) = next {
        let sums;
        (sums, next) = moment::sums_in(files, run, from)?;
        for (key, sum) in sums {
            output.push([key.account().0.into(), run.span.last.0.cast_signed(), key.asset().0.into(), sum]);
        }
        store_parts(files, std::mem::take(&mut output.unstored))?;
        pause(Duration::ZERO).await;
    }
    let parts = output.finish();
    store_parts(files, output.unstored).map(|()| parts)
}

/// One run's table, its present row group, and the place of its next row in that.
struct Input<const WIDTH: usize> {
    scan: Scan<WIDTH>,
    group: Rows<WIDTH, 0>,
    place: usize,
}

impl<const WIDTH: usize> Input<WIDTH> {
    /// The next row's key as one number, which is compared without a branch.
    #[inline]
    fn next_key(&mut self) -> io::Result<Option<i128>> {
        while self.place == self.group.len() {
            let Some(next) = self.scan.next_group()? else { return Ok(None) };
            (self.group, self.place) = (next, 0);
        }
        let (first, second) = (self.group.numbers[0][self.place], self.group.numbers[1][self.place]);
        Ok(Some(i128::from(first) << 64 | i128::from((second ^ i64::MIN).cast_unsigned())))
    }
}

/// Stores the parts of one table, and gives the first key of each. Whoever else has written a part wrote the same rows, so
/// it replaces nothing but damage. A run without the table has its rows in `at_hand`.
async fn merge_table<T: Table<WIDTH>, const WIDTH: usize>(
    files: &ParquetFiles,
    runs: &[Arc<Manifest>],
    at_hand: Vec<Rows<WIDTH, 0>>,
) -> io::Result<Vec<Key>> {
    let mut output = SortedWriter::<T, WIDTH>::new(&files.store, span_of(runs), runs[0].level + 1);
    let mut at_hand = at_hand.into_iter();
    let open = |run: &Arc<_>| {
        Ok(Input { scan: Scan::of::<T>(files, run)?, group: at_hand.next().unwrap_or_default(), place: 0 })
    };
    let mut inputs = runs.iter().map(open).collect::<io::Result<Vec<_>>>()?;
    // The inputs that have rows left, by the key of their next.
    let mut heads = BinaryHeap::new();
    for (number, input) in inputs.iter_mut().enumerate() {
        heads.extend(input.next_key()?.map(|key| Reverse((key, number))));
    }
    while !heads.is_empty() {
        while output.unstored.is_empty()
            && let Some(mut head) = heads.peek_mut()
        {
            let input = &mut inputs[head.0.1];
            let row = input.group.numbers_at(input.place);
            if !T::is_preamble(&row) {
                output.push(row);
            }
            input.place += 1;
            match input.next_key()? {
                Some(key) => head.0.0 = key,
                None => drop(PeekMut::pop(head)),
            }
        }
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
