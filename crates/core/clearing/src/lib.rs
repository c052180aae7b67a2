//! What a transaction does, written once, against a [`View`] of the state.
//!
//! A transaction arrives as JSON ([`json::parse`]) or in binary ([`Transaction::check`]), and either way
//! may be refused as [`Malformed`]. Every other one has an [`Outcome`], which [`execute`] gives.
//! docs/reference/transactions.md is the contract that this crate implements.

mod calendar;
mod execute;
mod feature_level;
pub mod files;
mod form;
pub mod json;
mod legs;
mod packed;
mod pricing;
mod reason;
mod records;
mod shard;
mod transaction;
mod units;
mod view;

pub use execute::{answer, execute, execute_in_detail};
pub use feature_level::{FeatureLevel, TooOld};
pub use form::{GROUP_MOVEMENTS_MAX, Malformed, RANGE_ACCOUNTS_MAX};
pub use legs::{Detail, LegKind, SettledLeg, Terms, charge_leg, for_each_leg};
pub use packed::{Packed, Packer};
pub use reason::Reason;
pub use records::{Account, Asset, Authority, Coupon, DayCount, Listing, Security, Write};
pub use shard::{PARTITIONS, Shard};
pub use transaction::{Movement, Operation, Outcome, Status, Transaction};
pub use units::{AccountId, Amount, AssetId, BrokerId, Date, Price, RuleId, Seq, Symbol, WHOLE_BPS};
pub use view::{Leg, Rules, View};
