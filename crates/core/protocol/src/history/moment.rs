//! Questions about the whole book as it stood after one transaction, which an archive answers from its history.

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Date, Packed, Price, Seq};
use serde::{Deserialize, Serialize};

/// The most items in an archive's answer. They take about 3 MB.
pub const PAGE_ITEMS_MAX: u32 = 1 << 18;

/// What `open-day` sends is known by this name, with which each of the venue's streams that it uses ends.
pub const OPEN_DAY_STREAM: &str = "keelhaul-open-day";
/// How many of an asset's other declares are named.
pub const OTHER_DECLARES_MAX: usize = 16;

/// What the history says of an asset's coupons.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CouponHistory {
    /// The transaction, and its business date, up to which `open-day` owes nothing. It is that command's last `declare` or
    /// removal of the record date, or else its first `announce`.
    pub settled: Option<(Seq, Date)>,
    /// The latest declares by anybody else since that `declare` or removal, or else ever, in order.
    pub other_declares: Vec<Seq>,
}

/// A place in the order of accounts, and then of assets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PositionKey(pub u64);

impl PositionKey {
    /// The last place of all.
    pub const MAX: Self = Self(u64::MAX);

    /// The place of a balance.
    #[inline]
    pub fn new(account: AccountId, asset: AssetId) -> Self {
        Self(u64::from(account.0) << 32 | u64::from(asset.0))
    }

    /// An account's last place.
    pub fn last_of(account: AccountId) -> Self {
        Self::new(account, AssetId(u32::MAX))
    }

    /// Its account.
    #[inline]
    pub fn account(self) -> AccountId {
        AccountId((self.0 >> 32) as u32)
    }

    /// Its asset.
    #[inline]
    pub fn asset(self) -> AssetId {
        AssetId(self.0 as u32)
    }
}

/// Which page of a list is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageQuery {
    /// The transaction after which the book is read. It must have been executed.
    pub at: Seq,
    /// Only the accounts that this broker carried then. The venue counts as carrying all.
    pub carrier: BrokerId,
    /// Where the page begins.
    pub from: PositionKey,
    /// The most items. A page that takes long has fewer, or none.
    pub limit: u32,
}

/// What can be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum MomentQuery {
    /// The last transaction before the business date moved past `date`, if it did so `through` a transaction.
    Close { date: Date, through: Seq },
    /// The accounts that were open, with their brokers.
    Accounts(PageQuery),
    /// The balances above 0, of one `asset` or of all, and perhaps the marks of the page's assets.
    Positions { page: PageQuery, asset: Option<AssetId>, with_marks: bool },
    /// The coupons of up to `limit` assets `from` one on, by the transactions after `since` and up to `at`.
    Coupons { from: AssetId, since: Seq, at: Seq, limit: u32 },
}

impl MomentQuery {
    /// The last transaction that the answer depends on.
    pub fn reach(&self) -> Seq {
        match *self {
            Self::Close { through, .. } => through,
            Self::Coupons { at, .. } => at,
            Self::Accounts(page) | Self::Positions { page, .. } => page.at,
        }
    }
}

/// Where a list goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextPage {
    /// Where the next page begins.
    pub from: PositionKey,
    /// About how much of the book lies before that, in basis points.
    pub done_bps: u16,
}

/// The answer to the [`MomentQuery`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize, derive_more::Unwrap)]
#[expect(missing_docs, reason = "they mirror `MomentQuery`")]
pub enum MomentResult {
    Close(Option<Seq>),
    Accounts(Packed<(AccountId, BrokerId)>, Option<NextPage>),
    Positions(Packed<(AccountId, AssetId, Amount)>, Packed<(AssetId, Price)>, Option<NextPage>),
    Coupons(Vec<(AssetId, CouponHistory)>, Option<AssetId>),
}
