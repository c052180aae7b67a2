//! Transactions and their results. docs/reference/transactions.md defines every field.
//!
//! The serde form of these types, in postcard, is the canonical encoding that batches are hashed in,
//! so variants and fields may be appended but never reordered.

#![expect(missing_docs, reason = "docs/reference/transactions.md defines every operation, field and status")]

use keelhaul_rules::{Module, limits::COST_MAX};
use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr, VariantArray};

use crate::{AccountId, Amount, AssetId, BrokerId, Date, FeatureLevel, Listing, Price, RuleId, WHOLE_BPS};

/// An operation and the broker that submitted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    pub by: BrokerId,
    pub operation: Operation,
}

/// What a transaction asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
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
    /// Whether it is one of the venue's operations, which end `not_permitted` for any other broker.
    pub fn is_venue_only(&self) -> bool {
        !matches!(self, Self::Move(_) | Self::Atomic(_) | Self::SetAuthority { .. })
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
    /// The accounts that it names, as ranges: the first, and how many.
    pub fn named_accounts(&self) -> impl Iterator<Item = (AccountId, u32)> {
        let named = match self.operation {
            Operation::OpenAccounts { first, count, .. } | Operation::Issue { first, count, .. } => {
                Some((first, count))
            }
            Operation::SetAuthority { account, .. }
            | Operation::Retire { account, .. }
            | Operation::SetFrozen { account, .. } => Some((account, 1)),
            Operation::ListAsset { ref listing, .. } => listing.security.map(|security| (security.issuer, 1)),
            _ => None,
        };
        self.movements().iter().flat_map(Movement::accounts).map(|account| (account, 1)).chain(named)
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
