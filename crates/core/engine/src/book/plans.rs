//! What a runner found that each transaction of a batch does, and on what that depends.
//!
//! If a plan's records are as the runner read them and its guards hold, then `execute` would get the same answer to each of its
//! questions. So it would come to the same outcome, by the same effects.

use std::ops::Range;

use keelhaul_clearing::{AccountId, Amount, BrokerId, Detail, Instruction, InstructionId, Outcome, Write};

use super::cells::{RecordCell, move_out};
use crate::verdicts::RuleCall;

/// Something that must be so just before a transaction.
#[derive(Clone, Copy)]
pub(super) enum Guard {
    Balance { cell: u32, least: Amount, most: Amount },
    Headroom { account: AccountId, broker: BrokerId, due: Amount, answer: bool },
    Room { broker: BrokerId, answer: bool },
}

/// A call by which a transaction changes its view.
#[derive(Default)]
pub(super) enum Effect {
    Leg {
        from: u32,
        to: u32,
        amount: Amount,
    },
    UseLimit {
        account: AccountId,
        broker: BrokerId,
        due: Amount,
    },
    CountOpen {
        broker: BrokerId,
        change: i64,
    },
    Match(Box<(InstructionId, Instruction)>),
    Write(Write),
    /// It has been made.
    #[default]
    Spent,
}

/// A place in each of the lists of a batch's plans.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    pub reads: u32,
    pub guards: u32,
    pub effects: u32,
    pub calls: u32,
    pub brokers: u32,
}

pub(super) struct Plan {
    pub end: Mark,
    /// The transaction's own.
    pub steps: u32,
    /// Whether it depends on anything that its reads and guards do not show. It is then of no use.
    pub is_blind: bool,
    pub outcome: Outcome,
    pub detail: Option<Detail>,
}

#[derive(Default)]
pub(super) struct Plans {
    pub each: Vec<Plan>,
    pub reads: Vec<RecordCell>,
    pub guards: Vec<Guard>,
    pub effects: Vec<Effect>,
    pub calls: Vec<RuleCall>,
    /// The encoding of each one's [`Brokers`](keelhaul_protocol::brokers::Brokers).
    pub brokers: Vec<u8>,
}

impl Plans {
    /// Moves them to new memory, and keeps its own for the next batch.
    pub fn take(&mut self) -> Self {
        Self {
            each: move_out(&mut self.each),
            reads: move_out(&mut self.reads),
            guards: move_out(&mut self.guards),
            effects: move_out(&mut self.effects),
            calls: move_out(&mut self.calls),
            brokers: move_out(&mut self.brokers),
        }
    }

    /// Where a plan begins and ends.
    #[inline]
    pub fn span(&self, place: usize) -> Range<Mark> {
        place.checked_sub(1).map_or_else(Mark::default, |before| self.each[before].end)..self.each[place].end
    }
}
