//! How far each asset's coupons are settled: its rows of the table of coupons, folded from the oldest history on.

use std::{collections::BTreeMap, io};

use keelhaul_clearing::{AssetId, Seq};
use keelhaul_protocol::history::moment::{CouponHistory, MomentResult};

use super::Budget;
use crate::{
    index::{
        coupons::{self, Coupons, Row},
        sorted::Cursor,
    },
    parquet_file::cached,
    tables::search,
    view::HistoryView,
};

struct Page {
    /// The assets that it covers. The last falls when it runs out of room or of time.
    first: i64,
    last: i64,
    since: Seq,
    at: Seq,
    limit: usize,
    histories: BTreeMap<i64, CouponHistory>,
}

impl Page {
    fn take(&mut self, row @ [asset, seq, ..]: Row) {
        let seq = Seq(seq.cast_unsigned());
        if (self.first..=self.last).contains(&asset) && self.since < seq && seq <= self.at {
            coupons::fold(self.histories.entry(asset).or_default(), row);
            if self.histories.len() > self.limit
                && let Some((dropped, _)) = self.histories.pop_last()
            {
                self.last = dropped - 1;
            }
        }
    }

    fn end_with(&mut self, asset: i64) {
        self.last = asset.clamp(self.first, self.last);
        self.histories.split_off(&(self.last + 1));
    }
}

pub(super) fn page(
    view: &HistoryView,
    from: AssetId,
    since: Seq,
    at: Seq,
    limit: u32,
) -> io::Result<MomentResult> {
    let (first, last, limit) = (from.0.into(), u32::MAX.into(), limit.max(1) as usize);
    let (mut page, mut budget) =
        (Page { first, last, since, at, limit, histories: BTreeMap::new() }, Budget::new(&view.files));
    for run in view.catalog.runs.iter().filter(|run| since < run.span.last && run.span.first <= at) {
        for file in run.files_with_unindexed_coupons().filter(|file| since < file.last && file.first <= at) {
            let search =
                || budget.ensure_time().and_then(|()| search::coupons(&view.files, file)).map(Into::into);
            cached(&view.files.searches.coupons, file.last, search)?.iter().for_each(|&row| page.take(row));
        }
        let mut cursor = Cursor::seek::<Coupons>(&view.files, run, (first, 0))?;
        while let Some(group) = cursor.next_group((page.last, i64::MAX))? {
            (0..group.len()).for_each(|row| page.take(group.numbers_at(row)));
            budget.group_count += 1;
            if budget.is_spent()
                && let Some((next, _)) = cursor.next_key()?
            {
                page.end_with(next - 1);
            }
        }
    }
    let stored = view.catalog.stored().0.cast_signed();
    let unstored = view.tail.iter().filter(|it| since < it.bundle.last()).flat_map(|it| it.coupons());
    unstored.filter(|[_, seq, ..]| *seq > stored).for_each(|&row| page.take(row));
    let histories = page.histories.into_iter().map(|(asset, history)| (AssetId(asset as u32), history));
    Ok(MomentResult::Coupons(histories.collect(), u32::try_from(page.last + 1).ok().map(AssetId)))
}
