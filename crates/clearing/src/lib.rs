//! What a transaction does, written once, against a [`View`] of the state.

mod packed;
mod records;
mod shard;
mod transaction;
mod units;
mod view;

pub use packed::{Packed, Packer};
pub use records::{Account, Asset, Coupon, Listing, Security, Write};
pub use shard::{PARTITIONS, Shard};
pub use transaction::{Movement, Operation, Outcome, Status, Transaction};
pub use units::{AccountId, Amount, AssetId, BrokerId, Date, Price, RuleId, Seq, Symbol};
pub use view::{Leg, Rules, View};
