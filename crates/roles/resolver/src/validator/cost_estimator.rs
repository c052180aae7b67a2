//! What a transaction's rules are likely to cost, from what they cost lately.

use std::collections::VecDeque;

use keelhaul_clearing::{AssetId, Movement, RowKey, RuleId, Seq, Transaction, View};
use keelhaul_engine::RuleCall;
use keelhaul_state::State;
use rustc_hash::FxHashMap;

/// For a rule that has never run: expensive enough to be sent away in small chunks.
const FIRST_GUESS: u64 = 2_000_000;

/// No call is expected to cost less than the most expensive one so far, divided by this. A broker can pull the mean
/// down with calls that are denied at once, and the calls after them would then be run on the resolver as cheap. Going
/// by the peak alone would let one expensive call shrink every chunk to a few transactions.
const PEAK_RATIO_MAX: u32 = 8;

/// A prime, so that no stride of ids fills only a few.
const ASSET_TABLES: usize = 31;

/// What the calls of one kind have cost.
#[derive(Clone, Copy)]
struct History {
    mean: u32,
    peak: u32,
}

/// A history for each value of a rule's `op` argument.
#[derive(Clone, Copy, Default)]
struct Histories([Option<History>; 4]);

impl Histories {
    fn observe(&mut self, op: usize, cost: u64) {
        let cost = u32::try_from(cost).unwrap_or(u32::MAX);
        let history = self.0[op].get_or_insert(History { mean: cost, peak: cost });
        history.mean = history.mean - history.mean / 4 + cost / 4;
        history.peak = history.peak.max(cost);
    }

    fn estimate(&self, op: usize) -> Option<u64> {
        self.0[op].map(|history| history.mean.max(history.peak / PEAK_RATIO_MAX).into())
    }
}

#[derive(Default)]
pub(crate) struct CostEstimator {
    /// Rules that assets will have once the transaction of that number is executed.
    coming: FxHashMap<AssetId, (Seq, RuleId)>,
    /// The same in sequence order, so that a turn looks only at those which it has executed.
    coming_order: VecDeque<(Seq, AssetId)>,
    /// In several tables, as one with a million assets would stop the thread for long when it grew.
    assets: [FxHashMap<AssetId, Histories>; ASSET_TABLES],
    rules: FxHashMap<RuleId, Histories>,
}

impl CostEstimator {
    /// Notes that a `set_rule` is on its way, which makes the past a poor guide.
    pub fn expect_rule(&mut self, seq: Seq, asset: AssetId, rule: RuleId) {
        self.coming.insert(asset, (seq, rule));
        self.coming_order.push_back((seq, asset));
        self.assets[asset.0 as usize % ASSET_TABLES].remove(&asset);
        self.rules.remove(&rule);
    }

    /// Forgets what was expected of transactions that are now executed.
    pub fn catch_up(&mut self, executed: Seq) {
        while let Some((_, asset)) = self.coming_order.pop_front_if(|&mut (seq, _)| seq <= executed) {
            if self.coming.get(&asset).is_some_and(|&(latest, _)| latest <= executed) {
                self.coming.remove(&asset);
            }
        }
    }

    pub fn observe(&mut self, &RuleCall { rule, asset, op, cost, .. }: &RuleCall) {
        let op = usize::from(op) - 1;
        self.assets[asset.0 as usize % ASSET_TABLES].entry(asset).or_default().observe(op, cost);
        self.rules.entry(rule).or_default().observe(op, cost);
    }

    /// The expected cost in instructions, or `None` if no rule will run.
    pub fn cost<'a>(
        &self,
        transaction: &Transaction,
        state: &State,
        row: impl Fn(RowKey) -> Option<&'a [u8]>,
    ) -> Option<u64> {
        if self.coming.is_empty() && state.catalog().rules_digest() == 0 {
            return None;
        }
        let mut sum = None;
        transaction.for_each_call(row, |movement| {
            if let Some(cost) = self.cost_of(movement, state) {
                *sum.get_or_insert(0) += cost;
            }
        });
        sum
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
        let of_asset = self.assets[asset.0 as usize % ASSET_TABLES]
            .get(&asset)
            .and_then(|histories| histories.estimate(op));
        Some(of_asset.or_else(|| self.rules.get(&rule)?.estimate(op)).unwrap_or(FIRST_GUESS))
    }
}
