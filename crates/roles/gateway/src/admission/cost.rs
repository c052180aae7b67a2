//! The most that a request can cost to execute, as far as can be known before it is sequenced.
//!
//! Costs are in the units of an asset's `cost_max`, which bounds every call to its rule as a gas limit does.

use keelhaul_clearing::{AssetId, BrokerId, Operation, Packed, Transaction};
use keelhaul_protocol::api::REQUEST_TRANSACTIONS_MAX;
use keelhaul_rules::limits::COST_MAX;
use rustc_hash::FxHashMap;

use crate::call::Submission;

/// The checks and legs of one movement, or the bookkeeping for one request, take about as long as this much of a rule.
const MOVEMENT_COST: u64 = 1_000;
/// An urgent request of the venue's holds no more transactions than this, so that it cannot be a flood itself.
const URGENT_TRANSACTIONS_MAX: usize = 256;

/// The most that some transactions can cost.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cost {
    /// Their checks and legs, which always take about the same time.
    pub fixed: u64,
    /// The sum of `cost_max` over the calls that they can make. The calls may well cost far less.
    pub rules: u64,
    calls: usize,
}

impl Cost {
    pub fn total(self) -> u64 {
        self.fixed + self.rules
    }

    fn is_within(self, limit: RequestLimit) -> bool {
        (self.rules <= limit.rule_cost || self.calls <= limit.calls) && self.fixed <= limit.fixed_cost
    }
}

/// The most that one request may cost.
#[derive(Clone, Copy)]
pub(crate) struct RequestLimit {
    pub rule_cost: u64,
    /// So many calls are taken whatever they may cost.
    pub calls: usize,
    pub fixed_cost: u64,
}

impl RequestLimit {
    /// The venue may put a call to the costliest rule in every transaction of a request.
    pub const VENUE: Self =
        Self { rule_cost: REQUEST_TRANSACTIONS_MAX as u64 * COST_MAX as u64, calls: 0, fixed_cost: u64::MAX };

    /// A broker's checks and legs may take about 10 ms.
    pub fn of_broker(rule_cost: u64) -> Self {
        Self { rule_cost, calls: 0, fixed_cost: 20_000 * MOVEMENT_COST }
    }
}

/// The `cost_max` of every asset that has a rule.
#[derive(Default)]
pub(crate) struct CostLimits {
    /// A resolver announces this digest of the limits, so that a gateway asks for them only when they change.
    pub digest: u64,
    pub is_asking: bool,
    /// Only the venue chooses these keys, so an unkeyed hash cannot be flooded.
    limits: FxHashMap<AssetId, u32>,
}

impl CostLimits {
    pub fn learn(&mut self, digest: u64, limits: &[(AssetId, u32)]) {
        self.digest = digest;
        self.limits = limits.iter().copied().collect();
    }

    /// The cost of a request, or `None` if it is above `limit`. A single transaction cannot be split, and so is
    /// never too costly. The work of finding out is bounded by the limit too.
    pub fn cost_within(&self, transactions: &Packed<Transaction>, limit: RequestLimit) -> Option<Cost> {
        let mut costs = self.running_costs(transactions);
        let first = costs.next()?;
        costs.try_fold(first, |_, cost| cost.is_within(limit).then_some(cost))
    }

    /// How many of a request's first transactions are within `limit`.
    pub fn fits(&self, transactions: &Packed<Transaction>, limit: RequestLimit) -> u32 {
        self.running_costs(transactions).take_while(|cost| cost.is_within(limit)).count().max(1) as u32
    }

    fn running_costs(&self, transactions: &Packed<Transaction>) -> impl Iterator<Item = Cost> {
        let mut cost = Cost { fixed: MOVEMENT_COST, ..Cost::default() };
        transactions.iter().map(move |transaction| {
            let movements = transaction.movements();
            cost.fixed += MOVEMENT_COST * movements.len().max(1) as u64;
            for &limit in movements.iter().filter_map(|movement| self.limits.get(&movement.asset())) {
                cost.rules += u64::from(limit);
                cost.calls += 1;
            }
            cost
        })
    }
}

/// Whether a request is the venue's and only does what stops an abuse: freezing accounts, changing rules and taking back authorities.
pub(crate) fn is_urgent(Submission { broker, transactions, .. }: &Submission) -> bool {
    let stops_abuse = |transaction: Transaction| {
        matches!(
            transaction.operation,
            Operation::SetFrozen { .. }
                | Operation::SetRule { .. }
                | Operation::SetAuthority { allowed: false, .. }
        )
    };
    *broker == BrokerId::VENUE
        && transactions.len() <= URGENT_TRANSACTIONS_MAX
        && transactions.iter().all(stops_abuse)
}
