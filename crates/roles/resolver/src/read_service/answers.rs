//! What each kind of read finds, and what that costs.

use std::time::Duration;

use keelhaul_clearing::{AccountId, Asset, AssetId, BrokerId, Packed, Packer, View};
use keelhaul_protocol::{
    Io,
    keys::Keyring,
    results::{AccountDetails, Holdings, Read, ReadResult, assets::AssetPage},
};
use keelhaul_rule_engine::Runner;
use keelhaul_sequencing::Registry;
use keelhaul_state::{Catalog, PREFETCH_BATCH, prefetch};

use super::{balances::Copying, extracts, item_scan};
use crate::{
    dry_run::{DryRun, Sideline},
    pipeline::Pipeline,
};

/// About how long it takes to answer a read, to find and send a record, and to copy and send one balance or the like.
/// Estimates, unlike a clock, charge nobody for a pause of the machine, and include the sending, which comes later.
pub(super) const READ_TIME: Duration = Duration::from_micros(1);
pub(super) const RECORD_TIME: Duration = Duration::from_nanos(100);
pub(super) const BALANCE_TIME: Duration = Duration::from_nanos(25);
const PAGE_RULES: usize = 16_384;

/// What answers take besides the pipeline.
pub(super) struct Means {
    /// For dry runs.
    pub runner: Runner,
    pub sideline: Option<Sideline>,
    /// Listings of instructions have their own, so that no dry run holds them up.
    pub listings_sideline: Option<Sideline>,
    pub initial_keys: Keyring,
}

/// What the node's thread has made of a read.
pub(super) enum Answer {
    Whole(ReadResult),
    /// A page that lacks the lifecycles of these assets, which lie in the shards.
    Assets(AssetPage, Vec<AssetId>),
    /// The shards must find these accounts' brokers.
    Brokers(Vec<AccountId>),
}

fn cost(records: usize, balances: usize) -> Duration {
    RECORD_TIME * records as u32 + BALANCE_TIME * balances as u32
}

/// Answers a read in one go, but for what the shards can add, and says how long all of that takes.
pub(super) fn find(
    reader: BrokerId,
    read: Read,
    pipeline: &Pipeline,
    Means { runner, initial_keys, .. }: &mut Means,
    io: &dyn Io,
) -> (Answer, Duration) {
    let Pipeline { book, rule_list, .. } = pipeline;
    let catalog = book.catalog();
    let costing = |records: usize, balances: usize, found| (found, cost(records, balances));
    // What rules take cannot be estimated, nor can a search from its answer.
    let timed = |find: &mut dyn FnMut() -> ReadResult| {
        let began = io.now();
        (find(), io.now() - began)
    };
    // Those that have expired or were revoked are not sent, but they are looked at.
    let all_keys = |registry: &Registry| {
        costing(
            registry.key_count(),
            0,
            ReadResult::Keys(registry.keys_version(), registry.keys_for_gateways(initial_keys)),
        )
    };
    let (found, time) = match read {
        Read::Balances(query) => Copying::at_once(reader, query, pipeline),
        Read::Account(account) => {
            let state = book.whole();
            let Some((record, balances)) = state.holdings(account) else {
                return (Answer::Whole(ReadResult::Account(None)), cost(1, 0));
            };
            let (holdings, authorities) =
                (Holdings { record, balances }, state.authorities(account).collect());
            let details = Box::new(AccountDetails { holdings, authorities, date: state.date() });
            costing(
                details.authorities.len(),
                details.holdings.balances.len(),
                ReadResult::Account(Some(details)),
            )
        }
        Read::Brokers(ranges) => {
            let accounts = Vec::from_iter(ranges.iter().flat_map(|&(first, count)| first.range(count)));
            // Neighbouring accounts share their cache lines.
            let time = cost(accounts.len() / 8, ranges.len());
            return (Answer::Brokers(accounts), time);
        }
        Read::Assets(assets) => {
            let batches =
                assets.chunks(PREFETCH_BATCH).inspect(|it| catalog.prefetch_assets(it.iter().copied()));
            let found = batches.flatten().filter_map(|&asset| Some((asset, catalog.asset(asset)?)));
            return listed(found, catalog, cost(0, assets.len()));
        }
        Read::AssetsFrom { first, limit } => {
            return listed(catalog.assets_from(first).take(limit as usize), catalog, Duration::ZERO);
        }
        Read::AssetsNamed { symbol, first, limit } => {
            return listed(catalog.assets_named(&symbol, first).take(limit as usize), catalog, cost(4, 0));
        }
        Read::RulePage(cursor) => {
            let page = rule_list.page(cursor, PAGE_RULES, pipeline.executed(), catalog);
            costing(0, page.assets.len(), ReadResult::RulePage(page))
        }
        Read::DryRun(transactions, wants_legs) => timed(&mut || {
            let mut run = DryRun::new(reader, &transactions, wants_legs);
            loop {
                if let Some(found) = run.pass(book.whole(), runner, None, io) {
                    return ReadResult::DryRun(found);
                }
            }
        }),
        Read::OpenItems(wanted) => timed(&mut || {
            ReadResult::OpenItems(item_scan::scan_at_once(reader, wanted, book.whole(), runner, io))
        }),
        Read::Stream(stream, recall) => {
            costing(0, 0, ReadResult::Stream(pipeline.registry().stream(&stream, recall)))
        }
        Read::Precedent(reference) => {
            let registry = pipeline.registry();
            costing(0, 0, ReadResult::Precedent(registry.precedent(&reference), registry.position().seq))
        }
        Read::Extract(inquiry) => {
            let extract = Box::new(extracts::extract(&inquiry, pipeline));
            costing(extract.writes.len(), 0, ReadResult::Extract(extract))
        }
        Read::Keys => all_keys(&pipeline.registry()),
        Read::KeyChanges(version) => {
            let registry = pipeline.registry();
            registry.key_changes_since(version).map_or_else(
                || all_keys(&registry),
                |changes| costing(changes.len(), 0, ReadResult::KeyChanges(registry.keys_version(), changes)),
            )
        }
    };
    (Answer::Whole(found), time)
}

/// Packs some assets, which took this long to find.
fn listed<'a>(
    mut assets: impl Iterator<Item = (AssetId, &'a Asset)>,
    catalog: &Catalog,
    time: Duration,
) -> (Answer, Duration) {
    let (mut records, mut ids, mut batch) = (Packer::default(), Vec::new(), Vec::new());
    loop {
        batch.extend(assets.by_ref().take(PREFETCH_BATCH));
        if batch.is_empty() {
            break;
        }
        batch.iter().for_each(|(_, record)| prefetch(record.listing.symbol.0.as_ptr()));
        for (asset, record) in batch.drain(..) {
            let bond = record.listing.security.filter(|it| it.coupon.is_some());
            match bond.map(|bond| catalog.asset(bond.cash).and_then(|cash| cash.decimals)) {
                Some(decimals) if decimals != record.decimals => {
                    records.push(&(asset, Asset { decimals, ..record.clone() }));
                }
                _ => records.push_alike(&(asset, record)),
            }
            ids.push(asset);
        }
    }
    let (date, level, time) = (catalog.date(), catalog.feature_level(), time + cost(2 * ids.len(), 0));
    (
        Answer::Assets(
            AssetPage { records: records.take(), lifecycles: Packed::default(), date, level },
            ids,
        ),
        time,
    )
}

/// Whether [`find`] needs the state in one piece for a read, and not just the catalog or the registry.
pub(super) fn needs_whole(read: &Read) -> bool {
    !matches!(
        read,
        Read::Stream(..)
            | Read::Precedent(_)
            | Read::Keys
            | Read::KeyChanges(_)
            | Read::RulePage(_)
            | Read::Brokers(_)
            | Read::Assets(_)
            | Read::AssetsFrom { .. }
            | Read::AssetsNamed { .. }
    )
}
