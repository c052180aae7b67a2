//! A page of the accounts that were open.

use std::io;

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Packed, Seq};
use keelhaul_protocol::history::moment::{PAGE_ITEMS_MAX, PageQuery, PositionKey};

use super::Budget;
use crate::{
    index::brokers::{Carriers, Opening},
    parquet_file::cached,
    tables::search,
    view::HistoryView,
};

type Accounts = Packed<(AccountId, BrokerId)>;

pub(super) fn page(
    view: &HistoryView,
    carriers: &Carriers,
    PageQuery { at, carrier, from, limit }: PageQuery,
) -> io::Result<(Accounts, Option<PositionKey>)> {
    let ranges = carriers.ranges(carrier, from.account(), at, first_opening_after(view, at)?);
    // No transaction opens the venue's fee account.
    let fees = carriers.of(AccountId::FEES, at).is_none()
        && (from.account(), carrier) == (AccountId::FEES, BrokerId::VENUE);
    let ranges = fees.then_some((0..1, BrokerId::VENUE)).into_iter().chain(ranges);
    let mut accounts = ranges.flat_map(|(range, broker)| range.map(move |id| (AccountId(id as u32), broker)));
    let page = accounts.by_ref().take(limit.clamp(1, PAGE_ITEMS_MAX) as usize).collect();
    Ok((page, accounts.next().map(|(account, _)| PositionKey::new(account, AssetId(0)))))
}

/// A place in the list of all openings and moves, before which lie just those openings that were made by a transaction.
///
/// Manifests list them in order but without their numbers, so within a run they are counted in its transactions.
fn first_opening_after(view: &HistoryView, at: Seq) -> io::Result<usize> {
    let (files, runs) = (&view.files, &view.catalog.runs);
    let (earlier, later) = runs.split_at(runs.partition_point(|run| run.span.last <= at));
    let Some(run) = later.first() else { return Ok(usize::MAX) };
    let is_new = |&place: &usize| matches!(run.opened[place], Opening::New { .. });
    let (mut places, budget) = ((0..run.opened.len()).filter(is_new).peekable(), Budget::new(files));
    for file in run.file_spans().take_while(|file| file.first <= at) {
        if places.peek().is_none() {
            break;
        }
        let count = || budget.ensure_time().and_then(|()| search::opening_count(files, file.first, at));
        let count = cached(&files.searches.opening_counts, file.last.min(at), count)?;
        places.by_ref().take(count).for_each(drop);
    }
    let before: usize = earlier.iter().map(|run| run.opened.len()).sum();
    Ok(before + places.next().unwrap_or(run.opened.len()))
}
