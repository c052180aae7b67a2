//! Questions about the whole book as it stood after one transaction, which an archive answers from its history.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Instruction, InstructionId, Packed, Price, Seq, Shortfall,
    Status,
};
use serde::{Deserialize, Serialize};

/// The most items in an archive's answer. They take about 3 MB.
pub const PAGE_ITEMS_MAX: u32 = 1 << 18;

/// How a date stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum Day {
    /// It is after the business date, `today`.
    ToCome { today: Date },
    /// It is the business date, since the transaction `first`.
    Open { first: Seq },
    /// It has these transactions for good. The `last` is its `close_day`, or else the one before the date moved past it.
    /// A holiday has the `last` of the business day before, and a `first` after that.
    Closed { first: Seq, last: Seq },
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
    /// How a `date` stood after the transaction `through`.
    Day { date: Date, through: Seq },
    /// The accounts that were open, with their brokers.
    Accounts(PageQuery),
    /// The balances above 0, of one `asset` or of all, and perhaps the marks of the page's assets.
    Positions { page: PageQuery, asset: Option<AssetId>, with_marks: bool },
    /// The instructions that were open at a day's close. Here `from` counts rows.
    Instructions(PageQuery),
    /// The assets that a `set_decimals` gave their decimals `after` one transaction, up to another.
    LaterDecimals { after: Seq, through: Seq },
}

impl MomentQuery {
    /// The last transaction that the answer depends on.
    pub fn reach(&self) -> Seq {
        match *self {
            Self::Day { through, .. } | Self::LaterDecimals { through, .. } => through,
            Self::Accounts(page) | Self::Instructions(page) | Self::Positions { page, .. } => page.at,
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
    Day(Day),
    Accounts(Packed<(AccountId, BrokerId)>, Option<NextPage>),
    Positions(Packed<(AccountId, AssetId, Amount)>, Packed<(AssetId, Price)>, Option<NextPage>),
    /// There is no page if the store has no record of that close.
    Instructions(Option<InstructionPage>),
    LaterDecimals(Vec<AssetId>),
}

/// An instruction that was open at a close, as one reader sees it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Unsettled {
    /// Its name.
    pub id: InstructionId,
    /// Its terms and flags then.
    pub instruction: Instruction,
    /// What a `settle` of it would have given, had the day been open.
    pub status: Status,
    /// What was lacking, if the reader carried the account that lacked it.
    pub shortfall: Option<Shortfall>,
    /// A side that the reader carried.
    pub account: AccountId,
}

/// Some of a reader's instructions at a close.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InstructionPage {
    /// Each with the `reference` of the reader's own `instruct`.
    pub rows: Vec<(Unsettled, Option<String>)>,
    /// The row to go on from.
    pub next: Option<u64>,
}
