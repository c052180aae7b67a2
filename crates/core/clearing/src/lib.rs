//! What a transaction does, written once, against a [`View`] of the state.
//!
//! A transaction arrives as JSON ([`json::parse`]) or in binary ([`Transaction::check`]), and either way
//! may be refused as [`Malformed`]. Every other one has an [`Outcome`], which [`execute`] gives.
//! docs/reference/transactions.md, level-2.md and level-4.md are the contract that this crate implements.

mod asset;
mod calendar;
mod demands;
mod execute;
mod feature_level;
pub mod files;
mod footprint;
mod form;
pub mod json;
mod legs;
mod notes;
mod operations;
mod packed;
mod pricing;
mod profile;
mod reason;
mod records;
mod row;
mod schedule;
mod shard;
pub mod sharing;
mod tables;
mod transaction;
mod units;
mod unopened;
mod view;

pub use asset::{Asset, Tracking};
pub use demands::{Demands, REQUEST_STEPS_MAX};
pub use execute::{
    AllRules, Claim, Netting, SETTLE_COST_MAX, Shortfall, answer, call_rules, execute, execute_in_detail,
    execute_movements, settlement_legs, try_settlement,
};
pub use feature_level::{FeatureLevel, TooOld};
pub use footprint::{Ranges, Reach, Touch};
pub use form::{GROUP_MOVEMENTS_MAX, Malformed, RANGE_ACCOUNTS_MAX, SETTLE_ITEMS_MAX};
pub use legs::{Detail, LegKind, Recorded, SettledLeg, Terms, charge_leg, for_each_leg};
pub use notes::{MEMO_CHARS_MAX, Note, Noted, Notes, NotesPacker, REFERENCE_CHARS_MAX};
pub use operations::{Movement, Operation};
pub use packed::{Packed, Packer};
pub use profile::Scope;
pub use reason::Reason;
pub use records::{Account, Accrual, Authority, Coupon, DayCount, Listing, Mandate, Security, Write};
pub use row::{Row, RowKey, RowValue, Table};
pub use schedule::{Rate, Schedule};
pub use shard::{GROUPS, PARTITION_RUN, PARTITIONS, Shard, WriteRun};
pub use tables::{
    Cycle, Entitlement, Event, Instruction, Lifecycle, OpenItems, Order, Record, Reservation, Reserved,
    Sides, Strike,
};
pub use transaction::{Deal, InstructionId, Item, Outcome, Pledge, Status, Transaction};
pub use units::{
    AccountId, Amount, AssetId, BrokerId, Date, Price, Ref, RuleId, Seq, Symbol, WHOLE_BPS, WHOLE_PPM,
};
pub use unopened::Unopened;
pub use view::{Leg, Rules, View};
