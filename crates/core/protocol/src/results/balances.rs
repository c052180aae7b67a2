//! Queries of balances, which may ask for only a part of each account.

use bytes::Bytes;
use keelhaul_clearing::{Account, AccountId, Amount, AssetId, BrokerId};
use serde::{Deserialize, Serialize};

use crate::api::{BROKER_QUERY_BALANCES_MAX, QUERY_BALANCES_MAX};

/// The most assets that a query may name.
pub const QUERY_ASSETS_MAX: usize = 10_000;

/// The most balances that one query may give, or look for.
pub fn balances_max(reader: BrokerId) -> usize {
    if reader == BrokerId::VENUE { QUERY_BALANCES_MAX } else { BROKER_QUERY_BALANCES_MAX }
}

/// Asks for one page of each of some accounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BalanceQuery {
    /// In rising order.
    pub accounts: Vec<AccountId>,
    /// Only these assets, in rising order, or all if there are none.
    pub assets: Vec<AssetId>,
    /// Only the assets after this one.
    pub after: Option<AssetId>,
    /// The most balances of each account.
    pub limit: u32,
}

/// Balances in a fixed number of bytes each. The threads that send and receive them pass payments on too, and need only copy these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balances(Bytes);

const BALANCE_BYTES: usize = size_of::<AssetId>() + size_of::<Amount>();

impl Balances {
    /// The next balances, up to a `limit` that should not be far above their number.
    pub fn take(balances: &mut impl Iterator<Item = (AssetId, Amount)>, limit: usize) -> Self {
        let mut taken = BalancesBuilder::new(limit);
        balances.take(limit).for_each(|(asset, amount)| _ = taken.extend(&[asset], &[amount]));
        taken.finish()
    }

    /// Each of them.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (AssetId, Amount)> {
        self.0.as_chunks::<BALANCE_BYTES>().0.iter().map(|&[a, b, c, d, amount @ ..]| {
            (AssetId(u32::from_le_bytes([a, b, c, d])), Amount(u64::from_le_bytes(amount)))
        })
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.len() / BALANCE_BYTES
    }
}

/// Builds [`Balances`] from runs of them.
pub struct BalancesBuilder {
    rows: Vec<[u8; BALANCE_BYTES]>,
    limit: usize,
}

impl BalancesBuilder {
    /// One that takes up to a `limit`, which should not be far above their number.
    pub fn new(limit: usize) -> Self {
        Self { rows: Vec::with_capacity(limit), limit }
    }

    /// Adds as many as it has room for, and says whether that was all.
    #[inline]
    pub fn extend(&mut self, assets: &[AssetId], amounts: &[Amount]) -> bool {
        let count = assets.len().min(self.limit - self.rows.len());
        self.rows.extend(assets[..count].iter().zip(amounts).map(|(asset, amount)| {
            let mut row = [0; BALANCE_BYTES];
            row[..4].copy_from_slice(&asset.0.to_le_bytes());
            row[4..].copy_from_slice(&amount.0.to_le_bytes());
            row
        }));
        count == assets.len()
    }

    /// What it has taken.
    pub fn finish(self) -> Balances {
        Balances(self.rows.into_flattened().into())
    }
}

/// What a query found of one account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountPage {
    /// Its record, if it is open.
    pub record: Option<Account>,
    /// Its balances above 0, in order of asset.
    pub balances: Balances,
    /// What is reserved of those.
    pub reserved: Vec<(AssetId, Amount)>,
    /// Whether the limit left some out.
    pub has_more: bool,
}

impl BalanceQuery {
    /// Asks for all that some accounts hold.
    pub fn of(accounts: impl IntoIterator<Item = AccountId>) -> Self {
        Self { accounts: rising(accounts), assets: Vec::new(), after: None, limit: u32::MAX }
    }

    /// Narrows it to some assets, unless there are none.
    pub fn with_assets(self, assets: impl IntoIterator<Item = AssetId>) -> Self {
        Self { assets: rising(assets), ..self }
    }

    pub(super) fn is_well_formed(&self) -> bool {
        self.accounts.is_sorted_by(|a, b| a < b) && self.assets.len() <= QUERY_ASSETS_MAX
    }
}

fn rising<T: Ord>(items: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut items = Vec::from_iter(items);
    items.sort_unstable();
    items.dedup();
    items
}
