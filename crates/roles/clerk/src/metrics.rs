//! What a clerk has done since it started.

use keelhaul_clearing::Status;
use keelhaul_protocol::Report;

use crate::{draft::Task, ranges::Duty};

#[derive(Default)]
pub(crate) struct Totals {
    transactions: u64,
    failed: u64,
    items: usize,
    holders: u64,
    orders: u64,
    pub refused: u64,
    pub overtaken: u64,
}

impl Totals {
    pub fn count(&mut self, task: &Task, status: Status) {
        self.transactions += 1;
        match task {
            _ if status != Status::Ok => self.failed += 1,
            Task::Settle(settlement) => self.items += settlement.items.len(),
            Task::Range(range) if range.duty == Duty::Pay => self.holders += u64::from(range.claims),
            Task::Range(range) => self.orders += u64::from(range.claims),
        }
    }

    pub fn report(&self, report: Report) -> Report {
        report
            .counter("clerk_transactions_total", "Its transactions that were sequenced.", self.transactions)
            .counter(
                "clerk_failed_total",
                "Those that failed, as the state had changed meanwhile.",
                self.failed,
            )
            .counter("clerk_settled_total", "Instructions that it settled, in full or in part.", self.items)
            .counter("clerk_holders_total", "Holders in the ranges that it paid.", self.holders)
            .counter("clerk_orders_total", "Orders in the ranges that it filled.", self.orders)
            .counter("clerk_refused_total", "Its requests that a gateway did not take.", self.refused)
            .counter("clerk_overtaken_total", "Its requests that lost to another clerk's.", self.overtaken)
    }
}
