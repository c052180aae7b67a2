//! Which assets had yet to get their decimals. Each gets them at most once, so that is those which have got them since.

use std::io;

use keelhaul_clearing::{AssetId, Seq};

use crate::{
    index::{
        marks::{self, DECIMALS, Marks},
        sorted::{Cursor, Table},
    },
    tail::Unstored,
    view::HistoryView,
};

/// In order of asset.
pub(super) fn later(view: &HistoryView, after: Seq, through: Seq) -> io::Result<Vec<AssetId>> {
    let [first, last] = [after.0 + 1, through.0].map(u64::cast_signed);
    let mut rows = Vec::from_iter(view.unstored(Unstored::sets_marks).filter_map(|it| marks::row_of(&it)));
    let runs = view.catalog.runs.iter().filter(|run| run.span.last > after && run.has(Marks::NUMBER));
    let read = view
        .files
        .read_each(&Vec::from_iter(runs), |run| {
            let (mut cursor, mut rows) =
                (Cursor::seek::<Marks>(&view.files, run, (DECIMALS, first))?, Vec::new());
            while let Some(group) = cursor.next_group_of((DECIMALS, last))? {
                let [keys, seqs, assets] = &group.numbers;
                rows.extend((0..keys.len()).map(|row| [keys[row], seqs[row], assets[row]]));
            }
            Ok(rows)
        })
        .collect::<io::Result<Vec<_>>>()?;
    rows.extend(read.into_iter().flatten());
    rows.retain(|&[key, seq, _]| key == DECIMALS && (first..=last).contains(&seq));
    let mut assets = Vec::from_iter(rows.into_iter().map(|[.., asset]| AssetId(asset as u32)));
    assets.sort_unstable();
    Ok(assets)
}
