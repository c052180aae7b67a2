//! What a transaction's rules are likely to cost, from what they cost lately.

use keelhaul_clearing::{AssetId, Movement, RuleId, Seq, Transaction, View};
use keelhaul_engine::RuleCall;
use keelhaul_state::State;
use rustc_hash::FxHashMap;

/// For a rule that has never run: expensive enough to be sent away in small chunks.
const FIRST_GUESS: u64 = 2_000_000;

/// A running mean for each value of a rule's `op` argument.
#[derive(Clone, Copy, Default)]
struct Means([Option<u32>; 4]);

impl Means {
    fn observe(&mut self, op: usize, cost: u64) {
        let cost = u32::try_from(cost).unwrap_or(u32::MAX);
        self.0[op] = Some(self.0[op].map_or(cost, |mean| mean - mean / 4 + cost / 4));
    }
}

#[derive(Default)]
pub(crate) struct CostEstimator {
    /// Rules that assets will have once the transaction of that number is executed.
    coming: FxHashMap<AssetId, (Seq, RuleId)>,
    assets: FxHashMap<AssetId, Means>,
    rules: FxHashMap<RuleId, Means>,
}

impl CostEstimator {
    /// Notes that a `set_rule` is on its way, which makes the past a poor guide.
    pub fn expect_rule(&mut self, seq: Seq, asset: AssetId, rule: RuleId) {
        self.coming.insert(asset, (seq, rule));
        self.assets.remove(&asset);
        self.rules.remove(&rule);
    }

    /// Forgets what was expected of transactions that are now executed.
    pub fn catch_up(&mut self, executed: Seq) {
        if !self.coming.is_empty() {
            self.coming.retain(|_, (seq, _)| *seq > executed);
        }
    }

    pub fn observe(&mut self, &RuleCall { rule, asset, op, cost, .. }: &RuleCall) {
        let op = usize::from(op) - 1;
        self.assets.entry(asset).or_default().observe(op, cost);
        self.rules.entry(rule).or_default().observe(op, cost);
    }

    /// The expected cost in instructions, or `None` if no rule will run.
    pub fn cost(&self, transaction: &Transaction, state: &State) -> Option<u64> {
        let costs = transaction.movements().iter().filter_map(|movement| self.cost_of(movement, state));
        costs.reduce(|sum, cost| sum + cost)
    }

    fn cost_of(&self, movement: &Movement, state: &State) -> Option<u64> {
        let asset = movement.asset();
        let rule = match self.coming.get(&asset) {
            Some(&(_, rule)) => rule,
            None => state.asset(asset)?.rule,
        };
        let op = match movement {
            _ if rule == RuleId(0) => return None,
            Movement::Transfer { .. } | Movement::Sweep { .. } => 0,
            Movement::Trade { .. } => 1,
            Movement::Subscribe { .. } => 2,
            Movement::Redeem { .. } => 3,
        };
        let mean = self.assets.get(&asset).and_then(|means| means.0[op]);
        Some(mean.or_else(|| self.rules.get(&rule)?.0[op]).map_or(FIRST_GUESS, u64::from))
    }
}
