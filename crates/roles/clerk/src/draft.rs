//! A request that is being put together.

use std::time::Duration;

use keelhaul_clearing::{
    AssetId, BrokerId, Item, Operation, Packed, RANGE_ACCOUNTS_MAX, REQUEST_STEPS_MAX, SETTLE_COST_MAX,
    SETTLE_ITEMS_MAX, Transaction,
};
use keelhaul_protocol::api::REQUEST_TRANSACTIONS_MAX;
use keelhaul_rules::limits::COST_MAX;

use crate::{facts::Nets, instructions::Age, ranges::Range};

/// Items that do not need each other share a `settle` up to this many, which no rules' costs can put over its limit.
/// If a broker's transaction gets in first and fails one of them, it fails them all.
const SHARING_ITEMS_MAX: usize = (SETTLE_COST_MAX / COST_MAX as u64) as usize;
/// A gateway takes 2,048 in a request.
const CALLS_MAX: usize = 2_048 - SETTLE_ITEMS_MAX;
const ITEM_TIME: Duration = Duration::from_micros(2);

/// The items of one `settle`, and what they have promised.
pub(crate) struct Settlement {
    pub items: Vec<(Age, Item)>,
    pub nets: Nets,
    /// Whether other items may join them, as none of these has failed before.
    pub may_share: bool,
}

impl Settlement {
    /// While a draft waits, one of its instructions may end and be made again under the same name. No `settle` can name it twice.
    fn overlaps(&self, other: &Self) -> bool {
        self.items.iter().any(|(_, item)| other.items.iter().any(|(_, its)| its.id == item.id))
    }
}

/// One transaction, with what its end means for the clerk.
pub(crate) enum Task {
    Settle(Settlement),
    Range(Range),
}

#[derive(Default)]
pub(crate) struct Draft {
    pub tasks: Vec<Task>,
    pub calls: Vec<AssetId>,
    /// Of a resolver's, by estimate.
    pub time: Duration,
    steps: u32,
}

impl Draft {
    pub fn has_room(&self, allowance: Duration) -> bool {
        self.time < allowance
            && self.calls.len() < CALLS_MAX
            && self.steps + RANGE_ACCOUNTS_MAX <= REQUEST_STEPS_MAX
            && self.tasks.len() < REQUEST_TRANSACTIONS_MAX
    }

    pub fn add_range(&mut self, range: Range) {
        (self.time, self.steps) = (self.time + range.time(), self.steps + range.count);
        self.tasks.push(Task::Range(range));
    }

    pub fn add_settlement(&mut self, mut settlement: Settlement, calls: Vec<AssetId>, rule_time: Duration) {
        let count = settlement.items.len();
        self.time += ITEM_TIME * count as u32 + rule_time;
        self.steps += count as u32;
        self.calls.extend(calls);
        match self.tasks.last_mut() {
            Some(Task::Settle(last))
                if last.may_share
                    && settlement.may_share
                    && last.items.len() + count <= SHARING_ITEMS_MAX
                    && !last.overlaps(&settlement) =>
            {
                last.items.append(&mut settlement.items);
                last.nets.append(&mut settlement.nets);
            }
            _ => self.tasks.push(Task::Settle(settlement)),
        }
    }

    pub fn transactions(&self) -> Packed<Transaction> {
        let operation = |task: &Task| match task {
            Task::Settle(it) => Operation::settle(it.items.iter().map(|&(_, item)| item).collect()),
            Task::Range(range) => range.operation(),
        };
        self.tasks
            .iter()
            .map(|task| Transaction { by: BrokerId::VENUE, operation: operation(task) })
            .collect()
    }
}
