//! What the state holds, and the writes that change it.

use keelhaul_rules::Module;
use serde::{Deserialize, Serialize};

use crate::{AccountId, Amount, AssetId, BrokerId, Date, Price, RuleId, Symbol};

/// An account, without its balances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The broker that carries it.
    pub broker: BrokerId,
    /// A label that only rules interpret.
    pub class: u8,
    /// Whether brokers' operations may name it.
    pub frozen: bool,
}

/// What `list_asset` says about an asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Its name, such as an ISIN.
    pub symbol: Symbol,
    /// `None` for cash.
    pub security: Option<Security>,
}

/// The terms of a fund or a bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Security {
    /// What it is paid for in.
    pub cash: AssetId,
    /// Who receives charges and stands behind subscriptions and redemptions.
    pub issuer: AccountId,
    /// The mark.
    pub price: Price,
    /// How far from the mark a trade may be.
    pub band_bps: u16,
    /// The venue's fee on a trade's value.
    pub fee_bps: u16,
    /// `None` for a fund.
    pub coupon: Option<Coupon>,
}

/// What makes a security a bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coupon {
    /// The yearly rate.
    pub rate_bps: u16,
    /// Coupons a year: 1, 2, 4 or 12.
    pub frequency: u8,
    /// The date of the last one.
    pub maturity: Date,
}

/// A listed asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asset {
    /// Its listing, with the current mark as the price.
    pub listing: Listing,
    /// The sum of all its balances.
    pub supply: Amount,
    /// Its rule, or rule 0 for none.
    pub rule: RuleId,
    /// The rule's last argument.
    pub param: Amount,
}

/// One change to the state. Applied once each and in order, writes rebuild the state without executing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are the state's own")]
pub enum Write {
    /// Sets one balance.
    Balance { account: AccountId, asset: AssetId, amount: Amount },
    /// Adds to the balance of every account in a range.
    Credit { first: AccountId, count: u32, asset: AssetId, amount: Amount },
    /// Opens the accounts in a range, or replaces their records and keeps their balances.
    Accounts { first: AccountId, count: u32, record: Account },
    /// Gives or takes back an authority.
    Authority { account: AccountId, broker: BrokerId, allowed: bool },
    /// Lists an asset or replaces its record.
    Asset { asset: AssetId, record: Box<Asset> },
    /// Stores a rule.
    Rule { rule: RuleId, module: Box<Module> },
    /// Sets the business date.
    Date(Date),
}
