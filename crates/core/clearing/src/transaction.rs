//! Transactions and their results. docs/reference/transactions.md defines every field.
//!
//! The serde form of these types, in postcard, is the canonical encoding that batches are hashed in,
//! so variants and fields may be appended but never reordered.

#![expect(missing_docs, reason = "docs/reference/transactions.md defines every operation, field and status")]

use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr, VariantArray};

use crate::{AccountId, Amount, AssetId, BrokerId, Date, Listing, Movement, Operation, Packed, Ref, RuleId};

/// An operation and the broker that submitted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub by: BrokerId,
    pub operation: Operation,
}

// Resolvers queue transactions by the hundred thousand, so what is larger than a trade goes in a box.
const _: () = assert!(size_of::<Transaction>() == 48);

/// What a reservation sets aside, and for whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    pub to: AccountId,
    pub asset: AssetId,
    pub amount: Amount,
    pub until: Option<Date>,
}

/// Names an instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct InstructionId {
    pub seller: AccountId,
    pub buyer: AccountId,
    pub reference: Ref,
}

/// The terms of an instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deal {
    pub asset: AssetId,
    pub quantity: Amount,
    pub cash_amount: Amount,
    pub settle_date: Date,
    pub partial: bool,
}

/// One instruction in a `settle`, and how much of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub id: InstructionId,
    pub quantity: Option<Amount>,
}

/// A transaction's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub status: Status,
    pub amount: Amount,
}

/// Whether a transaction took effect, and if not, the first check that it failed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, EnumString, IntoStaticStr, VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Status {
    Ok,
    NotPermitted,
    AlreadyExists,
    UnknownAsset,
    UnknownAccount,
    UnknownRule,
    WrongKind,
    Overflow,
    InsufficientFunds,
    DateInPast,
    Frozen,
    Matured,
    OffMarket,
    TooSmall,
    RuleDenied,
    RuleFailed,
    DateTooFar,
    OverLimit,
    Suspended,
    StillPaying,
    UnknownRef,
    TooMuch,
    Lapsed,
    Mismatch,
    Unmatched,
    NotDue,
    OnHold,
    NoPartial,
    ShortOfSecurities,
    AlreadyPaid,
    DayClosed,
}

impl Status {
    /// Its name in results, from which it can be parsed.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// One check of an operation.
#[inline]
pub(crate) fn ensure(holds: bool, otherwise: Status) -> Result<(), Status> {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl Operation {
    /// The asset that it lists, if it is a `list_asset`.
    pub fn listing(&self) -> Option<(AssetId, &Listing)> {
        if let Self::ListAsset { asset, listing, .. } = self { Some((*asset, listing)) } else { None }
    }

    /// What its sender should know, though it is allowed.
    pub fn warning(&self) -> Option<String> {
        let Self::SetRule { asset, rule, charge_max: Amount::MAX, .. } = self else { return None };
        (*rule != RuleId::NONE).then(|| {
            format!(
                "asset {asset} gets a rule with no charge_max. A charge is outside any authority's limit, so the rule can \
                 empty the account that pays. Set it again with a charge_max, as any other like it."
            )
        })
    }
}

impl Packed<Transaction> {
    /// How many of them [begin a batch](Transaction::begins_batch).
    pub fn batch_beginnings(&self) -> usize {
        /// How the venue's `set_date` begins when it is encoded: the broker, and then the operation's tag.
        const SET_DATE_PREFIX: [u8; 2] = [0, 8];
        // To decode every request would be slow, and a search for two bytes rules out nearly all.
        if self.contains_pair(SET_DATE_PREFIX) {
            self.iter().filter(Transaction::begins_batch).count()
        } else {
            0
        }
    }

    /// Whether the venue's `set_date` or `close_day` may be among them. It decodes none.
    pub fn may_end_day(&self) -> bool {
        self.contains_pair([0, 0x08]) || self.contains_pair([0, 0x24])
    }
}

impl Transaction {
    /// Whether a batch ends just before it, once the venue's formats are switched.
    pub fn begins_batch(&self) -> bool {
        self.by == BrokerId::VENUE && matches!(self.operation, Operation::SetDate { .. })
    }

    /// Its items, if it is a `settle`.
    #[inline]
    pub fn items(&self) -> &[Item] {
        if let Operation::Settle { items, .. } = &self.operation { items } else { &[] }
    }

    /// The movements that it makes: one, a group's, or none.
    #[inline]
    pub fn movements(&self) -> &[Movement] {
        match &self.operation {
            Operation::Move(movement) => std::slice::from_ref(movement),
            Operation::Atomic(movements) => movements,
            _ => &[],
        }
    }
}

impl Movement {
    /// The asset that it names.
    #[inline]
    pub fn asset(&self) -> AssetId {
        let (Self::Transfer { asset, .. }
        | Self::Sweep { asset, .. }
        | Self::Trade { asset, .. }
        | Self::Subscribe { asset, .. }
        | Self::Redeem { asset, .. }) = *self;
        asset
    }

    /// The one or two accounts that it names.
    #[inline]
    pub fn accounts(&self) -> impl Iterator<Item = AccountId> + use<> {
        let (first, second) = match *self {
            Self::Transfer { from, to, .. } | Self::Sweep { from, to, .. } => (from, Some(to)),
            Self::Trade { buyer, seller, .. } => (buyer, Some(seller)),
            Self::Subscribe { account, .. } | Self::Redeem { account, .. } => (account, None),
        };
        std::iter::once(first).chain(second)
    }
}
