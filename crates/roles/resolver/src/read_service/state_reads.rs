//! The short reads that need only the state and run no rule, so that any thread can serve them.
//!
//! How many balances an account has is not known until it is found. So a read may be given only a small *room* for them.
//! One that needs more says how much, and is made again.

use std::time::Duration;

use keelhaul_clearing::{
    AccountId, Asset, AssetId, BrokerId, FeatureLevel, Lifecycle, Packer, Record, Table, View,
};
use keelhaul_protocol::{
    clerical::Extract,
    results::{
        AccountDetails, Holdings, Read, ReadResult,
        assets::AssetPage,
        balances::{BalanceQuery, balances_max},
    },
};
use keelhaul_state::{Catalog, PREFETCH_BATCH, State, prefetch};

use super::{
    answers::{RECORD_TIME, cost},
    balances::{page, page_time},
    extracts, item_scan,
};
use crate::pipeline::Pipeline;

/// Beyond what it is known to need, a read may find so many balances, and so many more for each account.
const ROOM_MIN: usize = 512;
const ROOM_PER_ACCOUNT: usize = 32;

pub(super) struct StateRead {
    reader: BrokerId,
    read: Read,
    room: usize,
    /// For a clerk, what the registry said.
    extract: Option<Box<Extract>>,
}

/// A read that had too little room, and the most that it could have found.
pub(super) struct Cramped(pub Read, pub usize);

impl StateRead {
    /// Whether a read is one of these, if it takes only one turn.
    pub fn can_be(read: &Read) -> bool {
        use Read::*;
        match read {
            Balances(_) | Account(_) | Brokers(_) | OpenItems(_) | Extract(_) => true,
            Assets(_) | AssetsFrom { .. } | AssetsNamed { .. } => true,
            DryRun(..) | RulePage(_) | Stream(..) | Precedent(_) | Keys | KeyChanges(_) => false,
        }
    }

    /// One of the state after the last executed transaction. With enough `needed`, it is never cramped.
    pub fn new(reader: BrokerId, read: Read, needed: usize, pipeline: &Pipeline) -> Self {
        let accounts = if let Read::Balances(query) = &read { query.accounts.len() } else { 1 };
        let room = needed.saturating_add(ROOM_MIN + ROOM_PER_ACCOUNT * accounts).min(balances_max(reader));
        let extract = matches!(read, Read::Extract(_)).then(|| Box::new(extracts::begin(pipeline)));
        Self { reader, read, room, extract }
    }

    /// Whether it will most likely take far less than it could.
    pub fn is_roomy(&self) -> bool {
        self.first_account().is_some()
    }

    pub fn first_account(&self) -> Option<AccountId> {
        match &self.read {
            Read::Balances(query) => query.accounts.first().copied(),
            &Read::Account(account) => Some(account),
            _ => None,
        }
    }

    /// About the most that it can take.
    pub fn time_max(&self, catalog: &Catalog) -> Duration {
        match &self.read {
            Read::Balances(BalanceQuery { accounts, assets, .. }) => {
                cost(accounts.len(), self.room + accounts.len() * assets.len())
            }
            Read::Account(_) => cost(1, self.room),
            // Neighbouring accounts share their cache lines.
            Read::Brokers(ranges) => {
                cost(ranges.iter().map(|it| it.1 as usize).sum::<usize>() / 8, ranges.len())
            }
            Read::Assets(assets) => cost(2 * assets.len(), assets.len()),
            Read::AssetsFrom { limit, .. } | Read::AssetsNamed { limit, .. } => {
                cost(4 + 2 * catalog.asset_count().min(*limit as usize), 0)
            }
            Read::OpenItems(_) => cost(item_scan::ROWS_MAX, 0),
            Read::Extract(inquiry) => cost(extracts::writes_max(inquiry), 0),
            _ => unreachable!("it is a read of the state"),
        }
    }

    /// The answer, and how long it took.
    pub fn find(mut self, state: &State) -> (Result<ReadResult, Cramped>, Duration) {
        let (catalog, is_cramped) = (state.catalog(), self.room < balances_max(self.reader));
        let (found, time) = match &self.read {
            Read::Balances(query) => match self.balances(query, state) {
                (ReadResult::TooLarge, time) if is_cramped => {
                    let most = if query.assets.is_empty() { usize::MAX } else { query.assets.len() };
                    let width = |&account| state.holder(account).map_or(0, |it| it.width());
                    let needed =
                        query.accounts.iter().map(|it| width(it).min(most).min(query.limit as usize)).sum();
                    let time = time + cost(query.accounts.len(), 0);
                    return (Err(Cramped(self.read, needed)), time);
                }
                found => found,
            },
            &Read::Account(account) => match state.holder(account).map(|it| it.width()) {
                Some(width) if width > self.room && is_cramped => {
                    return (Err(Cramped(self.read, width)), RECORD_TIME);
                }
                _ => details(account, state),
            },
            Read::Brokers(ranges) => {
                let batches = ranges.chunks(PREFETCH_BATCH);
                let batches = batches.inspect(|batch| state.prefetch_accounts(batch.iter().map(|it| it.0)));
                let accounts = batches.flatten().flat_map(|&(first, count)| first.range(count));
                let brokers = accounts.map(|account| state.account(account).map(|it| it.broker)).collect();
                (ReadResult::Brokers(brokers), self.time_max(catalog))
            }
            Read::Assets(assets) => {
                let batches = assets.chunks(PREFETCH_BATCH);
                let ids = batches.inspect(|it| catalog.prefetch_assets(it.iter().copied())).flatten();
                listed(ids.filter_map(|&id| Some((id, catalog.asset(id)?))), state, cost(0, assets.len()))
            }
            &Read::AssetsFrom { first, limit } => {
                listed(catalog.assets_from(first).take(limit as usize), state, Duration::ZERO)
            }
            Read::AssetsNamed { symbol, first, limit } => {
                listed(catalog.assets_named(symbol, *first).take(*limit as usize), state, cost(4, 0))
            }
            &Read::OpenItems(wanted) => {
                let (page, rows) = item_scan::scan_without_rules(self.reader, wanted, state);
                (ReadResult::OpenItems(page), cost(rows, 0))
            }
            Read::Extract(inquiry) => {
                let mut extract = self.extract.take().expect("it was begun");
                extracts::fill(&mut extract, inquiry, state);
                let time = cost(extract.writes.len(), 0);
                (ReadResult::Extract(extract), time)
            }
            _ => unreachable!("it is a read of the state"),
        };
        (Ok(found), time)
    }

    fn balances(&self, query: &BalanceQuery, state: &State) -> (ReadResult, Duration) {
        let (mut pages, mut room, mut time) =
            (Vec::with_capacity(query.accounts.len()), self.room, Duration::ZERO);
        let prefetch = |batch: &&[AccountId]| {
            if batch.len() > 1 {
                state.prefetch_accounts(batch.iter().copied());
            }
        };
        let copied =
            query.accounts.chunks(PREFETCH_BATCH).inspect(prefetch).flatten().try_for_each(|&account| {
                time += RECORD_TIME;
                let page = page(self.reader, query, account, room, state)?;
                time += page_time(&page, query);
                // A page that was cut short for want of room has one balance too many.
                room = room.checked_sub(page.balances.count()).ok_or(ReadResult::TooLarge)?;
                pages.push(page);
                Ok(())
            });
        (
            copied.err().unwrap_or(ReadResult::Balances(pages, state.feature_level() > FeatureLevel::FIRST)),
            time,
        )
    }
}

fn details(account: AccountId, state: &State) -> (ReadResult, Duration) {
    let Some((record, balances)) = state.holdings(account) else {
        return (ReadResult::Account(None), RECORD_TIME);
    };
    let authorities = Vec::from_iter(state.authorities(account));
    let time = cost(authorities.len(), balances.len());
    let details = AccountDetails { holdings: Holdings { record, balances }, authorities, date: state.date() };
    (ReadResult::Account(Some(Box::new(details))), time)
}

/// Packs some assets, which took this long to find.
fn listed<'a>(
    mut assets: impl Iterator<Item = (AssetId, &'a Asset)>,
    state: &State,
    time: Duration,
) -> (ReadResult, Duration) {
    let (mut records, mut lifecycles, mut batch) = (Packer::default(), Packer::default(), Vec::new());
    loop {
        batch.extend(assets.by_ref().take(PREFETCH_BATCH));
        if batch.is_empty() {
            break;
        }
        batch.iter().for_each(|(_, record)| prefetch(record.listing.symbol.0.as_ptr()));
        if state.uses(Table::Lifecycle) {
            state.prefetch_rows(batch.iter().map(|&(asset, _)| Lifecycle::key(asset)));
        }
        for (asset, record) in batch.drain(..) {
            Lifecycle::read(state, asset).inspect(|&it| lifecycles.push(&(records.count(), it)));
            let bond = record.listing.security.filter(|it| it.coupon.is_some());
            match bond.map(|bond| state.asset(bond.cash).and_then(|cash| cash.decimals)) {
                Some(decimals) if decimals != record.decimals => {
                    records.push(&(asset, Asset { decimals, ..record.clone() }));
                }
                _ => records.push_alike(&(asset, record)),
            }
        }
    }
    let (records, lifecycles) = (records.take(), lifecycles.take());
    let time = time + cost(2 * records.len(), 0);
    (
        ReadResult::Assets(AssetPage {
            records,
            lifecycles,
            date: state.date(),
            level: state.feature_level(),
        }),
        time,
    )
}
