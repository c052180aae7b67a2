//! The marks that some assets had: for each, the last that was set by then, searched for from the newest history back.

use std::{io, sync::Arc};

use keelhaul_clearing::{AssetId, Packed, Price, Seq};

use super::Budget;
use crate::{
    index::{
        Manifest,
        marks::{self, Marks, Row},
        sorted::{Located, Table, key_of},
    },
    parquet_file::{Key, ParquetFiles, cached},
    tables::search,
    tail::Unstored,
    view::HistoryView,
};

struct Search {
    at: Seq,
    /// In order.
    missing: Vec<AssetId>,
    found: Vec<(AssetId, Price)>,
}

/// In order of asset. Cash has none.
pub(super) fn at(
    view: &HistoryView,
    mut assets: Vec<AssetId>,
    at: Seq,
) -> io::Result<Packed<(AssetId, Price)>> {
    assets.sort_unstable();
    assets.dedup();
    let mut search = Search { at, missing: assets, found: Vec::new() };
    let mut unstored =
        Vec::from_iter(view.unstored(Unstored::sets_marks).filter_map(|it| marks::row_of(&it)));
    unstored.sort_unstable();
    search.take(&unstored);
    search.missing.retain(|&asset| view.catalog.listings.terms(asset).is_some());
    let mut budget = None;
    for run in view.catalog.runs.iter().rev().filter(|run| run.span.first <= at) {
        if run.has(Marks::NUMBER) {
            search.in_table(&view.files, run)?;
        } else {
            search.in_transactions(
                &view.files,
                run,
                budget.get_or_insert_with(|| Budget::new(&view.files)),
            )?;
        }
    }
    search.found.sort_unstable();
    Ok(search.found.into_iter().collect())
}

impl Search {
    fn key(at: Seq, asset: AssetId) -> Key {
        (asset.0.into(), at.0.cast_signed())
    }

    /// Looks in sorted rows that are older than all those it has looked in.
    fn take(&mut self, rows: &[Row]) {
        self.missing.retain(|&asset| {
            let key = Self::key(self.at, asset);
            let last =
                rows[..rows.partition_point(|row| key_of(row) <= key)].last().filter(|row| row[0] == key.0);
            self.found.extend(last.map(|&[.., price]| (asset, Price(price.cast_unsigned()))));
            last.is_none()
        });
    }

    fn in_table(&mut self, files: &ParquetFiles, run: &Manifest) -> io::Result<()> {
        let (all, mut groups) = (std::mem::take(&mut self.missing), Vec::new());
        let mut rest = &all[..];
        while let Some(&asset) = rest.first()
            && let Some(group) = Located::find::<Marks, _>(files, run, Self::key(self.at, asset))?
        {
            let is_within =
                |&asset: &AssetId| group.next_key.is_none_or(|next| Self::key(self.at, asset) < next);
            let within;
            (within, rest) = rest.split_at(rest.partition_point(is_within));
            groups.push((group, within));
        }
        let mut missing = Vec::new();
        let read = files.read_each(&groups, |(group, _)| group.columns(&["asset", "seq", "price"]));
        for (columns, (_, within)) in read.zip(&groups) {
            let [assets, seqs, prices] = columns?;
            self.missing.extend(*within);
            self.take(&Vec::from_iter((0..assets.len()).map(|row| [assets[row], seqs[row], prices[row]])));
            missing.append(&mut self.missing);
        }
        self.missing = [&missing, rest].concat();
        Ok(())
    }

    /// For a run from before the switch of formats.
    fn in_transactions(&mut self, files: &ParquetFiles, run: &Manifest, budget: &Budget) -> io::Result<()> {
        let at = self.at;
        for file in run.file_spans().rev().filter(|file| file.first <= at) {
            if self.missing.is_empty() {
                break;
            }
            let last_of_each = || {
                budget.ensure_time()?;
                let rows = search::marks(files, file.first, at)?;
                Ok(Arc::from_iter(rows.chunk_by(|a, b| a[0] == b[0]).map(|rows| rows[rows.len() - 1])))
            };
            self.take(&cached(&files.searches.marks, file.last.min(at), last_of_each)?);
        }
        Ok(())
    }
}
