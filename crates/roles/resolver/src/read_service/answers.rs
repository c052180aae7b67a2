//! What each kind of read finds, and what that costs.

use std::time::Duration;

use keelhaul_clearing::{Asset, AssetId, BrokerId, Lifecycle, View};
use keelhaul_protocol::{
    Io,
    keys::Keyring,
    results::{AccountDetails, Holdings, Read, ReadResult},
};
use keelhaul_rule_engine::Runner;
use keelhaul_sequencing::Registry;
use keelhaul_state::{Catalog, PREFETCH_BATCH};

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

/// Answers a read in one go, but for the lifecycles of assets, and says how long that took.
pub(super) fn find(
    reader: BrokerId,
    read: Read,
    pipeline: &Pipeline,
    Means { runner, initial_keys, .. }: &mut Means,
    io: &dyn Io,
) -> (ReadResult, Duration) {
    let Pipeline { book, rule_list, .. } = pipeline;
    let catalog = book.catalog();
    let costing = |records: usize, balances: usize, found| {
        (found, RECORD_TIME * records as u32 + BALANCE_TIME * balances as u32)
    };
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
    match read {
        Read::Balances(query) => Copying::at_once(reader, query, pipeline),
        Read::Account(account) => {
            let state = book.whole();
            let Some((record, balances)) = state.holdings(account) else {
                return costing(1, 0, ReadResult::Account(None));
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
            let state = book.whole();
            let mut brokers = Vec::with_capacity(ranges.len());
            for batch in ranges.chunks(PREFETCH_BATCH) {
                state.prefetch_accounts(batch.iter().map(|&(first, _)| first));
                let accounts = batch.iter().flat_map(|&(first, count)| first.range(count));
                brokers.extend(accounts.map(|account| state.account(account).map(|it| it.broker)));
            }
            // Neighbouring accounts share their cache lines.
            costing(brokers.len() / 8, ranges.len(), ReadResult::Brokers(brokers))
        }
        Read::Assets(assets) => {
            let mut found = Vec::with_capacity(assets.len());
            for batch in assets.chunks(PREFETCH_BATCH) {
                catalog.prefetch_assets(batch.iter().copied());
                found.extend(batch.iter().filter_map(|&asset| Some((asset, catalog.asset(asset)?.clone()))));
            }
            costing(2 * found.len(), assets.len(), listed(found, catalog))
        }
        Read::AssetsFrom { first, limit } => {
            let later = catalog.assets_from(first).take(limit as usize);
            let mut found = Vec::with_capacity(catalog.asset_count().min(limit as usize));
            found.extend(later.map(|(asset, record)| (asset, record.clone())));
            costing(2 * found.len(), 0, listed(found, catalog))
        }
        Read::AssetsNamed { symbol, first, limit } => {
            let named = catalog.assets_named(&symbol, first).take(limit as usize);
            let found = Vec::from_iter(named.map(|(asset, record)| (asset, record.clone())));
            costing(4 + 2 * found.len(), 0, listed(found, catalog))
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
    }
}

/// Some assets, still without their lifecycles, which lie in the shards.
fn listed(assets: Vec<(AssetId, Asset)>, catalog: &Catalog) -> ReadResult {
    let complete = |(asset, mut record): (AssetId, Asset)| {
        if let Some(bond) = record.listing.security.filter(|it| it.coupon.is_some()) {
            record.decimals = catalog.asset(bond.cash).and_then(|cash| cash.decimals);
        }
        (asset, record, Lifecycle::default())
    };
    ReadResult::Assets(assets.into_iter().map(complete).collect(), catalog.date(), catalog.feature_level())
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
            | Read::Assets(_)
            | Read::AssetsFrom { .. }
            | Read::AssetsNamed { .. }
    )
}
