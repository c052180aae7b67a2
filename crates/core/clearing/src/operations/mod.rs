//! The table of operations. docs/reference/transactions.md and the pages of the later levels define every field.
//!
//! A row has the operation's number in the canonical encoding, its `op` in JSON, its fields, and its
//! [profile](crate::profile). A field's name in JSON is its name here, and what follows `=` is its default.
//!
//! Batches are hashed in that encoding, so a row's number and plain fields never change. A later level adds a `tagged` field
//! instead, with the next tag and the level that brings it. That is `None` if it was left out, and then takes no bytes.

#![expect(missing_docs, reason = "the reference defines every operation and field")]

mod encoding;
mod generate;

use std::num::NonZeroU64;

use keelhaul_rules::{Module, limits::COST_MAX};

use self::generate::{movements, operations};
use crate::{
    AccountId, Accrual, Amount, AssetId, BrokerId, Date, Deal, FeatureLevel, InstructionId, Item, Listing,
    Pledge, Price, Ref, RuleId, WHOLE_BPS, WHOLE_PPM,
    profile::{LEVEL_1, LEVEL_2, LEVEL_4},
};

// Their numbers are their places here.
movements! {
    "transfer" Transfer { from: AccountId, to: AccountId, asset: AssetId, amount: Amount }
    "sweep" Sweep { from: AccountId, to: AccountId, asset: AssetId, keep: Amount }
    "trade" Trade { buyer: AccountId, seller: AccountId, asset: AssetId, quantity: Amount, price: Price }
    "subscribe" Subscribe { account: AccountId, asset: AssetId, cash_amount: Amount }
    "redeem" Redeem { account: AccountId, asset: AssetId, units: Amount }
}

// A movement is 0x00 and a group 0x01. `encoding` has 0x0e and 0x21, and the numbers from 0x40 on.
operations! {
    0x02 "set_authority" SetAuthority {
        account: AccountId, broker: BrokerId, allowed: bool, band_bps: u16 = WHOLE_BPS, limit: Option<Amount>
    }
        => LEVEL_1.naming(account);
    0x03 "open_accounts" OpenAccounts { first: AccountId, count: u32 = 1, broker: BrokerId, class: u8 = 0 }
        => LEVEL_1.venue_only().naming_range(first, count);
    0x04 "list_asset" ListAsset { asset: AssetId, listing: Box<Listing> }
        tagged { 0 accrual: Accrual, SECOND; 1 decimals: u8, FOURTH; }
        => LEVEL_1.venue_only().public().about(asset).naming_issuer(listing);
    0x05 "issue" Issue { asset: AssetId, first: AccountId, count: u32 = 1, amount: Amount }
        => LEVEL_1.venue_only().moving().naming_range(first, count);
    0x06 "retire" Retire { asset: AssetId, account: AccountId, amount: Amount }
        => LEVEL_1.venue_only().moving().naming(account);
    0x07 "set_price" SetPrice { asset: AssetId, price: Price }
        => LEVEL_1.venue_only().about(asset);
    0x08 "set_date" SetDate { date: Date }
        => LEVEL_1.venue_only().public();
    0x09 "set_frozen" SetFrozen { account: AccountId, frozen: bool }
        => LEVEL_1.venue_only().naming(account);
    0x0a "install_rule" InstallRule { rule: RuleId, module: Box<Module> }
        => LEVEL_1.venue_only();
    0x0b "set_rule" SetRule {
        asset: AssetId, rule: RuleId, param: Amount = Amount(0), cost_max: u32 = COST_MAX, charge_max: Amount = Amount::MAX
    }
        => LEVEL_1.venue_only().public().about(asset);
    0x0c "set_date_limit" SetDateLimit { days: u16 }
        => LEVEL_1.venue_only();
    0x0d "set_feature_level" SetFeatureLevel { level: FeatureLevel }
        => LEVEL_1.venue_only();

    0x0f "set_account" SetAccount { account: AccountId, broker: Option<BrokerId>, class: Option<u8> }
        => LEVEL_2.venue_only().naming(account);
    0x10 "set_asset" SetAsset { asset: AssetId, suspended: Option<bool>, forward: Option<bool> }
        => LEVEL_2.venue_only().public().about(asset);
    0x11 "set_open_limit" SetOpenLimit { broker: BrokerId, limit: Amount }
        => LEVEL_2.venue_only();
    0x12 "reserve" Reserve { account: AccountId, reference: Ref, pledge: Box<Pledge> }
        => LEVEL_2.naming(account).naming(&pledge.to);
    0x13 "release" Release { account: AccountId, reference: Ref, amount: Option<Amount> }
        tagged { 0 asset: AssetId, FIFTH; }
        => LEVEL_2.naming(account);
    0x14 "capture" Capture { account: AccountId, reference: Ref, amount: Option<Amount> }
        tagged { 0 asset: AssetId, FIFTH; }
        => LEVEL_2.moving().calling_rules_of_rows().naming(account);
    0x15 "instruct" Instruct { id: InstructionId, deal: Box<Deal>, held: bool = false }
        => LEVEL_2.naming(&id.seller).naming(&id.buyer);
    0x16 "set_hold" SetHold { id: InstructionId, held: bool }
        => LEVEL_2.naming(&id.seller).naming(&id.buyer);
    0x17 "cancel" Cancel { id: InstructionId }
        => LEVEL_2.naming(&id.seller).naming(&id.buyer);
    0x18 "settle" Settle { items: Vec<Item> }
        tagged { 0 asset: AssetId, FIFTH; }
        => LEVEL_2.moving().calling_rules_of_rows().of_members(items.len());
    0x19 "announce" Announce { asset: AssetId, record_date: Option<Date> }
        => LEVEL_2.public().about(asset);
    0x1a "declare" Declare { asset: AssetId, rate: Amount, retire_ppm: u32 = 0, next: Option<Date> }
        tagged { 0 per: NonZeroU64, THIRD; 1 extra: bool, FOURTH; }
        => LEVEL_2.venue_only_if(per.is_some()).public().about(asset);
    0x1b "pay_holders" PayHolders { asset: AssetId, first: AccountId, count: u32 = 1 }
        => LEVEL_2.moving().searching(count);
    0x1c "order" Order { account: AccountId, asset: AssetId, cash_amount: Amount = Amount(0), units: Amount = Amount(0) }
        => LEVEL_2.moving().calling_rule_of(asset).naming(account);
    0x1d "withdraw_order" WithdrawOrder { account: AccountId, asset: AssetId, closed: bool = false }
        => LEVEL_2.naming(account);
    0x1e "cut_off" CutOff { asset: AssetId }
        => LEVEL_2.public().about(asset);
    0x1f "strike" Strike { asset: AssetId, price: Price, fill_ppm: u32 = WHOLE_PPM }
        => LEVEL_2.public().about(asset);
    0x20 "fill_orders" FillOrders { asset: AssetId, first: AccountId, count: u32 = 1 }
        => LEVEL_2.moving().searching(count);

    0x22 "coupon" Coupon { asset: AssetId, date: Date, outside: bool = false }
        => LEVEL_4.public().about(asset);
    0x23 "track" Track { asset: AssetId, due: Date }
        => LEVEL_4.venue_only().public().about(asset);
    0x24 "close_day" CloseDay { date: Date }
        => LEVEL_4.venue_only().public();
    0x25 "set_decimals" SetDecimals { asset: AssetId, decimals: u8 }
        => LEVEL_4.venue_only().public().about(asset);
    0x26 "set_tolerance" SetTolerance { asset: AssetId, amount: Amount }
        => LEVEL_4.venue_only().public().about(asset);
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

    /// A `list_asset` with the fields of level 1 alone.
    pub fn list_asset(asset: AssetId, listing: Listing) -> Self {
        Self::ListAsset { asset, listing: Box::new(listing), accrual: None, decimals: None }
    }

    /// A `settle` that states no asset.
    pub fn settle(items: Vec<Item>) -> Self {
        Self::Settle { items, asset: None }
    }

    /// A `declare` with the fields of level 2 alone.
    pub fn declare(asset: AssetId, rate: Amount, retire_ppm: u32, next: Option<Date>) -> Self {
        Self::Declare { asset, rate, retire_ppm, next, per: None, extra: None }
    }
}
