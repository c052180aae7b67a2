//! Fetching entries from an archive, and from a resolver whatever the directory lacks in order to show them.

use futures_util::future::try_join_all;
use keelhaul_clearing::{AccountId, BrokerId, FeatureLevel, Seq};
use keelhaul_protocol::{
    api::Failure,
    archive::Lookup,
    history::{Entry, ExecutedBundle},
    results::{READ_RECORDS_MAX, Read},
};
use rustc_hash::FxHashSet;

use crate::{
    directory::PAGE_ACCOUNTS,
    entries::{STRETCH_ENTRIES_MAX, Stretch, entries_from},
    level,
    service::Service,
};

/// A read of either size keeps a resolver busy for well under a millisecond.
const READ_ACCOUNTS_MAX: usize = READ_RECORDS_MAX;
const READ_ASSETS_MAX: usize = 2048;
const READS_AT_ONCE: usize = 8;

/// Bundles from the one that holds `from` on. There is none only if `from` is after `min_seq`, and not executed.
pub async fn bundles(
    service: &Service,
    from: Seq,
    count: u64,
    min_seq: Seq,
) -> Result<Vec<ExecutedBundle>, Failure> {
    let lookup =
        Lookup::Entries { from, limit: count.min(STRETCH_ENTRIES_MAX) as u32, min_seq, repeater: None };
    Ok(service.look_up(lookup).await?.unwrap_entries())
}

/// Up to `count` entries from one that is executed, and at least that one.
pub async fn stretch(service: &Service, from: Seq, count: u64) -> Result<Stretch, Failure> {
    let bundles = bundles(service, from, count, from).await?;
    stretch_of(service, entries_from(&bundles, from).take(count as usize).collect(), from).await
}

/// Makes a stretch of entries that are at hand, from `first` on.
pub async fn stretch_of(service: &Service, entries: Vec<Entry<'_>>, first: Seq) -> Result<Stretch, Failure> {
    fill_directory(service, &entries).await?;
    Ok(Stretch::new(entries, first, &service.directory().known()))
}

/// Learns the terms of every asset that these entries moved, and the broker of every account that they name or
/// touch. They must be in order.
async fn fill_directory(service: &Service, entries: &[Entry<'_>]) -> Result<(), Failure> {
    let Some(last) = entries.last().map(|entry| entry.seq) else { return Ok(()) };
    let directory = service.directory();
    directory.add_moves(entries[0].seq..=last, entries.iter().filter_map(Entry::moved));
    learn_moves(service, last).await?;
    for assets in directory.unknown_assets(entries).chunks(READ_ASSETS_MAX) {
        let found = service.read(Read::Assets(assets.to_vec()), Some(last)).await?.1.into_assets();
        assert_eq!(found.len(), assets.len(), "an asset that has moved is listed");
        let terms = found.map(|(asset, record, _)| (asset, record.listing.security.map(|it| it.terms())));
        directory.add_terms(terms);
    }
    // One of the venue's that failed may name any accounts at all, so it is first found out which of them are open.
    let [mut open, doubtful] = directory.unknown_accounts(entries);
    let found = brokers(service, &doubtful, 1, last).await?;
    open.extend(doubtful.into_iter().zip(found).filter_map(|(account, broker)| broker.and(Some(account))));

    let pages: FxHashSet<_> = open.into_iter().map(|account| account.0 / PAGE_ACCOUNTS).collect();
    let firsts: Vec<_> = pages.into_iter().map(|page| AccountId(page * PAGE_ACCOUNTS)).collect();
    let found = brokers(service, &firsts, PAGE_ACCOUNTS, last).await?;
    for (first, brokers) in firsts.into_iter().zip(found.chunks(PAGE_ACCOUNTS as usize)) {
        directory.add_page(first, brokers);
    }
    Ok(())
}

/// Learns every move of an account up to an executed transaction.
pub async fn learn_moves(service: &Service, through: Seq) -> Result<(), Failure> {
    let known = || service.directory().known().moves.through();
    while let after = known()
        && after < through
    {
        let (moves, end) = match level::lacking_through(service, FeatureLevel::SECOND, Some(through)).await? {
            Some(end) => (Vec::new(), end),
            None => service.look_up(Lookup::Moves { after, through }).await?.unwrap_moves(),
        };
        service.directory().add_moves(Seq(after.0 + 1)..=end, moves.into_iter());
    }
    Ok(())
}

/// The brokers of `count` accounts from each of these on, after some transaction or later.
async fn brokers(
    service: &Service,
    firsts: &[AccountId],
    count: u32,
    after: Seq,
) -> Result<Vec<Option<BrokerId>>, Failure> {
    let read = |firsts: &[AccountId]| {
        service.read(Read::Brokers(firsts.iter().map(|&first| (first, count)).collect()), Some(after))
    };
    let mut brokers = Vec::new();
    for firsts in firsts.chunks(READS_AT_ONCE * READ_ACCOUNTS_MAX / count as usize) {
        for (seq, found) in try_join_all(firsts.chunks(READ_ACCOUNTS_MAX / count as usize).map(read)).await? {
            learn_moves(service, seq).await?;
            brokers.extend(found.unwrap_brokers());
        }
    }
    Ok(brokers)
}
