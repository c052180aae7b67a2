//! A page of balances, added up from the tail and from every run.

use std::io;

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Operation, Packed, Packer, Seq, Status};
use keelhaul_protocol::history::moment::{PAGE_ITEMS_MAX, PageQuery, PositionKey};
use keelhaul_store::PARALLEL_CALLS;

use super::{
    Budget,
    selection::{END, Selection},
    source::Source,
    tally::{Sum, Tally},
};
use crate::{
    index::{Manifest, brokers::Carriers, lines},
    parquet_file::{ParquetFiles, damaged},
    settings::Sizes,
    view::HistoryView,
};

type Positions = Packed<(AccountId, AssetId, Amount)>;

/// The balances of one asset or of all, and where they go on.
pub(super) fn page(
    view: &HistoryView,
    carriers: &Carriers,
    PageQuery { at, carrier, from, limit }: PageQuery,
    asset: Option<AssetId>,
) -> io::Result<(Positions, Option<PositionKey>)> {
    let (files, sizes) = (&view.files, Sizes::of(&view.files.store));
    let (mut accounts, mut last) = (Selection::all(), PositionKey::MAX);
    if carrier != BrokerId::VENUE {
        let mut ranges = carriers.ranges(carrier, from.account(), at, usize::MAX).map(|(range, _)| range);
        accounts = Selection::default();
        ranges.by_ref().take(4 * sizes.group_rows).for_each(|range| accounts.push(range));
        last = ranges.next().map_or(last, |later| PositionKey((later.start << 32) - 1));
    }
    let mut tally = Tally::new(accounts, from..=last, sizes.open_sums);
    if at > view.catalog.stored() {
        add_tail(view, at, asset, &mut tally);
    }
    let security = asset.filter(|&asset| view.catalog.listings.terms(asset).is_some());
    let runs = view.catalog.runs.iter().take_while(|run| run.span.first <= at);
    let sources =
        runs.map(|run| Source::open(files, run, at, security, &mut tally)).collect::<io::Result<_>>()?;
    let (sums, next) = add_sources(files, sources, asset, tally, limit.clamp(1, PAGE_ITEMS_MAX) as usize)?;
    let mut positions = Packer::default();
    for (key, sum) in sums {
        let amount = u64::try_from(sum).map_err(|_| damaged("the index", lines::OVERDRAWN))?;
        positions.push(&(key.account(), key.asset(), Amount(amount)));
    }
    Ok((positions.take(), next))
}

/// Some of the sums of one run's own lines, and where they go on.
pub(crate) fn sums_in(
    files: &ParquetFiles,
    run: &Manifest,
    from: PositionKey,
) -> io::Result<(Vec<Sum>, Option<PositionKey>)> {
    let mut tally = Tally::new(Selection::all(), from..=PositionKey::MAX, Sizes::of(&files.store).open_sums);
    let source = Source::open(files, run, run.span.last, None, &mut tally)?;
    add_sources(files, vec![source], None, tally, PAGE_ITEMS_MAX as usize)
}

fn add_tail(view: &HistoryView, at: Seq, only: Option<AssetId>, tally: &mut Tally) {
    let (covered, listed) = (Seq(view.catalog.stored().0 + 1)..=at, view.unstored_listings());
    let terms = |asset| view.catalog.listings.terms(asset).or_else(|| listed.get(&asset).copied());
    let counts = |seq, asset| covered.contains(&seq) && only.is_none_or(|only| only == asset);
    for unstored in view.tail.iter() {
        let time = unstored.bundle.time;
        if let Some(legs) = unstored.legs(terms) {
            for (account, (seq, leg)) in legs.between(tally.first.account(), tally.last.account()) {
                let own = lines::sides(seq, time, leg).filter(|it| it.0 == account && counts(seq, leg.asset));
                own.for_each(|(_, line)| tally.add(account, line.asset, line.amount));
            }
            continue;
        }
        for entry in unstored.bundle.entries().filter(|entry| entry.outcome.status == Status::Ok) {
            // An issue has up to a thousand legs, and most lie outside the window.
            match entry.transaction.operation {
                Operation::Issue { asset, .. } if !counts(entry.seq, asset) => {}
                Operation::Issue { asset, first, count, amount } => {
                    tally.add_range(first, count, asset, amount.0.cast_signed());
                }
                _ => entry.for_each_leg(terms, |leg| {
                    let sides = lines::sides(entry.seq, time, leg).filter(|_| counts(entry.seq, leg.asset));
                    sides.for_each(|(account, line)| tally.add(account, line.asset, line.amount));
                }),
            }
        }
    }
}

/// Reads on in whichever source is furthest behind, until enough sums are complete or the budget is spent.
fn add_sources(
    files: &ParquetFiles,
    mut sources: Vec<Source>,
    asset: Option<AssetId>,
    mut tally: Tally,
    limit: usize,
) -> io::Result<(Vec<Sum>, Option<PositionKey>)> {
    let mut budget = Budget::new(files);
    let last = loop {
        // What is read beyond the page's end is wasted, so the last batch is about as large as the rest of the page needs.
        let lacking =
            (limit + 1 - tally.closed.len()) * budget.group_count.max(1) / tally.closed.len().max(1);
        let mut steps = Vec::new();
        while steps.len() <= lacking.min(2 * PARALLEL_CALLS)
            && let Some(source) = sources.iter_mut().min_by_key(|source| source.next)
            && source.next <= tally.last.account().0.into()
        {
            steps.extend(source.step(files, &tally.accounts)?);
        }
        budget.group_count += steps.len();
        for (step, columns) in steps.iter().zip(files.read_each(&steps, |step| step.read())) {
            step.add_to(&mut tally, &columns?, asset);
        }
        let unread = sources.iter().map(|source| source.next).min().unwrap_or(END);
        if unread > tally.first.account().0.into() {
            let complete = PositionKey::last_of(AccountId((unread - 1) as u32)).min(tally.last);
            tally.close_through(complete);
            if complete == tally.last || tally.closed.len() > limit || budget.is_spent() {
                break complete;
            }
        }
    };
    let next = tally.closed.get(limit).map(|&(key, _)| key).or(last.0.checked_add(1).map(PositionKey));
    tally.closed.truncate(limit);
    Ok((tally.closed, next))
}
