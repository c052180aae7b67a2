//! Fetching entries from an archive, and from a resolver whatever the directory lacks in order to show them.

use futures_util::future::try_join_all;
use keelhaul_clearing::{BrokerId, FeatureLevel, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Lookup,
    history::{Entry, ExecutedBundle},
    results::{READ_RECORDS_MAX, Read},
};
use tokio::task::yield_now;

use crate::{
    directory::{Accounts, Carriers, Named},
    entries::{STRETCH_ENTRIES_MAX, Stretch, entries_from, soundness},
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
    let entries = Vec::from_iter(entries_from(&bundles, from).take(count as usize));
    if entries.is_empty() {
        return Err(soundness::unsound(from));
    }
    stretch_of(service, &bundles, entries, from).await
}

/// Makes a stretch of some entries of these bundles, from `first` on.
pub async fn stretch_of(
    service: &Service,
    bundles: &[ExecutedBundle],
    entries: Vec<Entry<'_>>,
    first: Seq,
) -> Result<Stretch, Failure> {
    entries.iter().zip(first.0..).try_for_each(|(entry, due)| soundness::ensure_form(entry, Seq(due)))?;
    let carriers = fill_directory(service, &entries, Named::new(&entries, bundles)).await?;
    let (mut stretch, mut entries) = (Stretch::new(first, entries.len(), carriers), entries.into_iter());
    while stretch.add_some(&mut entries, &service.directory().known()) {
        yield_now().await;
    }
    Ok(stretch)
}

/// Learns the terms of every asset that these entries moved, and the broker of every account that they name or
/// touch. They must be in order.
async fn fill_directory(service: &Service, entries: &[Entry<'_>], named: Named) -> Result<Carriers, Failure> {
    let Some(last) = entries.last().map(|entry| entry.seq) else { return Ok(Carriers::default()) };
    let directory = service.directory();
    directory.add_moves(entries[0].seq..=last, entries.iter().filter_map(Entry::moved));
    learn_moves(service, last).await?;
    for assets in directory.unknown_assets(entries).chunks(READ_ASSETS_MAX) {
        let found =
            service.read(Read::Assets(assets.to_vec()), Some(last)).await?.1.unwrap_assets().0.into_iter();
        if found.len() != assets.len() {
            return Err(Code::Unavailable.because("a resolver lacks an asset that has moved"));
        }
        let terms = found.map(|(asset, record, _)| (asset, record.listing.security.map(|it| it.terms())));
        directory.add_terms(terms);
    }
    {
        let known = directory.known();
        entries.iter().try_for_each(|entry| soundness::ensure_legs(entry, &known))?;
    }
    let (mut carriers, lacking) = directory.cached_carriers(entries, named, READ_ACCOUNTS_MAX as u32).await;
    directory.complete(&mut carriers, &lacking, &brokers(service, &lacking, last).await?).await;
    Ok(carriers)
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

/// The brokers of some ranges of accounts, after some transaction or later.
async fn brokers(
    service: &Service,
    ranges: &[Accounts],
    after: Seq,
) -> Result<Vec<Option<BrokerId>>, Failure> {
    let (mut rest, mut brokers) = (ranges, Vec::new());
    while !rest.is_empty() {
        let mut reads = Vec::new();
        while !rest.is_empty() && reads.len() < READS_AT_ONCE {
            let mut total = 0;
            let overflow = rest.iter().position(|&(_, count)| {
                total += count as usize;
                total > READ_ACCOUNTS_MAX
            });
            let (asked, later) = rest.split_at(overflow.unwrap_or(rest.len()));
            reads.push(service.read(Read::Brokers(asked.to_vec()), Some(after)));
            rest = later;
        }
        for (seq, found) in try_join_all(reads).await? {
            learn_moves(service, seq).await?;
            brokers.extend(found.unwrap_brokers());
        }
    }
    Ok(brokers)
}
