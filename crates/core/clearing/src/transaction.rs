//! Transactions and their results. docs/reference/transactions.md defines every field.
//!
//! The serde form of these types, in postcard, is the canonical encoding that batches are hashed in,
//! so variants and fields may be appended but never reordered.

#![expect(missing_docs, reason = "docs/reference/transactions.md defines every operation, field and status")]

use keelhaul_rules::{Module, limits::COST_MAX};
use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr, VariantArray};

use crate::{
    AccountId, Accrual, Amount, AssetId, BrokerId, Date, FeatureLevel, Listing, Price, Ref, RuleId, WHOLE_BPS,
};

/// An operation and the broker that submitted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub by: BrokerId,
    pub operation: Operation,
}

/// What a transaction asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
#[rustfmt::skip]
pub enum Operation {
    Move(Movement),
    Atomic(Vec<Movement>),
    SetAuthority { account: AccountId, broker: BrokerId, allowed: bool, band_bps: u16, limit: Option<Amount> },
    OpenAccounts { first: AccountId, count: u32, broker: BrokerId, class: u8 },
    ListAsset { asset: AssetId, listing: Box<Listing> },
    Issue { asset: AssetId, first: AccountId, count: u32, amount: Amount },
    Retire { asset: AssetId, account: AccountId, amount: Amount },
    SetPrice { asset: AssetId, price: Price },
    SetDate { date: Date },
    SetFrozen { account: AccountId, frozen: bool },
    InstallRule { rule: RuleId, module: Box<Module> },
    SetRule { asset: AssetId, rule: RuleId, param: Amount, cost_max: u32, charge_max: Amount },
    SetDateLimit { days: u16 },
    SetFeatureLevel { level: FeatureLevel },
    // A `list_asset` that states a field of level 2.
    #[strum(serialize = "list_asset")]
    ListBond { asset: AssetId, listing: Box<Listing>, accrual: Accrual },
    SetAccount { account: AccountId, broker: Option<BrokerId>, class: Option<u8> },
    SetAsset { asset: AssetId, suspended: Option<bool>, forward: Option<bool> },
    SetOpenLimit { broker: BrokerId, limit: Amount },
    Reserve { account: AccountId, reference: Ref, pledge: Box<Pledge> },
    Release { account: AccountId, reference: Ref, amount: Option<Amount> },
    Capture { account: AccountId, reference: Ref, amount: Option<Amount> },
    Instruct { id: InstructionId, deal: Box<Deal>, held: bool },
    SetHold { id: InstructionId, held: bool },
    Cancel { id: InstructionId },
    Settle { items: Vec<Item> },
    Announce { asset: AssetId, record_date: Option<Date> },
    Declare { asset: AssetId, rate: Amount, retire_ppm: u32, next: Option<Date> },
    PayHolders { asset: AssetId, first: AccountId, count: u32 },
    Order { account: AccountId, asset: AssetId, cash_amount: Amount, units: Amount },
    WithdrawOrder { account: AccountId, asset: AssetId, closed: bool },
    CutOff { asset: AssetId },
    Strike { asset: AssetId, price: Price, fill_ppm: u32 },
    FillOrders { asset: AssetId, first: AccountId, count: u32 },
    // A `declare` that states `per`.
    #[strum(serialize = "declare")]
    DeclarePer { asset: AssetId, rate: Amount, per: Amount, retire_ppm: u32, next: Option<Date> },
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

/// The five operations that move assets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Movement {
    Transfer { from: AccountId, to: AccountId, asset: AssetId, amount: Amount },
    Sweep { from: AccountId, to: AccountId, asset: AssetId, keep: Amount },
    Trade { buyer: AccountId, seller: AccountId, asset: AssetId, quantity: Amount, price: Price },
    Subscribe { account: AccountId, asset: AssetId, cash_amount: Amount },
    Redeem { account: AccountId, asset: AssetId, units: Amount },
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
        let (Self::ListAsset { asset, listing } | Self::ListBond { asset, listing, .. }) = self else {
            return None;
        };
        Some((*asset, listing))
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

    /// Its `op` in JSON.
    pub fn name(&self) -> &'static str {
        if let Self::Move(movement) = self { movement.name() } else { self.into() }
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
        if let Operation::Settle { items } = &self.operation { items } else { &[] }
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

impl Operation {
    /// A `set_authority` with no band and no limit of its own.
    pub fn set_authority(account: AccountId, broker: BrokerId, allowed: bool) -> Self {
        Self::SetAuthority { account, broker, allowed, band_bps: WHOLE_BPS, limit: None }
    }

    /// A `set_rule` that leaves `cost_max` and `charge_max` at their defaults, which are the highest allowed.
    pub fn set_rule(asset: AssetId, rule: RuleId, param: Amount) -> Self {
        Self::SetRule { asset, rule, param, cost_max: COST_MAX, charge_max: Amount::MAX }
    }
}

impl Movement {
    /// Its `op` in JSON.
    pub fn name(&self) -> &'static str {
        self.into()
    }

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
