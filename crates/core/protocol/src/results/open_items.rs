//! Reading instructions, reservations and orders from a resolver.

use keelhaul_clearing::{
    AccountId, AssetId, Instruction, InstructionId, Order, Ref, Reservation, Shortfall, Status, Table,
};
use serde::{Deserialize, Serialize};

/// Asks for the reader's items among the rows of one table, between two [places](keelhaul_clearing::RowKey::place).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ItemScan {
    /// That of instructions, of reservations or of orders. Any other has no items.
    pub table: Table,
    /// The first place to look at.
    pub from: u128,
    /// The last.
    pub through: u128,
    /// The most items to give.
    pub limit: u32,
}

/// What one scan found. It may stop before it has found any, so that no read keeps a resolver long.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ItemPage {
    /// Each item, with its place.
    pub items: Vec<(u128, OpenItem)>,
    /// Where to go on, if some rows were not looked at.
    pub resume: Option<u128>,
}

/// Something that is agreed and not yet settled.
#[derive(Clone, Debug, Serialize, Deserialize, derive_more::Unwrap)]
pub enum OpenItem {
    /// With the status that the venue's `settle` of all of it, and nothing else, would have now, and what the reader lacks for that.
    Instruction(InstructionId, Instruction, Option<Shortfall>, Status),
    /// With its owner.
    Reservation(AccountId, Ref, Reservation),
    /// With its asset.
    Order(AssetId, Order, CycleStage),
}

/// How far an order's cycle has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, derive_more::Display)]
#[expect(missing_docs, reason = "docs/reference/level-2.md defines them")]
pub enum CycleStage {
    #[display("open")]
    Open,
    #[display("closed")]
    Closed,
    #[display("struck")]
    Struck,
}
