//! What a transaction's rules are likely to cost, from what they cost lately.

use std::collections::VecDeque;

use keelhaul_clearing::{AssetId, Movement, RowKey, RuleId, Seq, Transaction};
use keelhaul_engine::RuleCall;
use keelhaul_state::{Catalog, prefetch};
use rustc_hash::FxHashMap;

/// For a rule that has never run: expensive enough to be sent away in small chunks.
const FIRST_GUESS: u64 = 2_000_000;

/// No call is expected to cost less than the most expensive one so far, divided by this. A broker can pull the mean
/// down with calls that are denied at once, and the calls after them would then be run on the resolver as cheap. Going
/// by the peak alone would let one expensive call shrink every chunk to a few transactions.
const PEAK_RATIO_MAX: u32 = 8;

/// So many assets' histories are kept, as a power of two. One that loses its place goes by its rule's until it is called again.
const ASSET_BITS: u32 = 16;

/// What the calls of one kind have cost. A peak of 0 means that there was none.
#[derive(Clone, Copy, Default)]
struct History {
    mean: u32,
    peak: u32,
}

/// A history for each value of a rule's `op` argument.
#[derive(Clone, Copy, Default)]
struct Histories([History; 4]);

impl Histories {
    fn observe(&mut self, op: usize, cost: u64) {
        let (cost, History { mean, peak }) = (u32::try_from(cost).unwrap_or(u32::MAX), self.0[op]);
        let mean = if peak == 0 { cost } else { mean - mean / 4 + cost / 4 };
        self.0[op] = History { mean, peak: peak.max(cost).max(1) };
    }

    fn estimate(&self, op: usize) -> Option<u64> {
        let History { mean, peak } = self.0[op];
        (peak > 0).then(|| mean.max(peak / PEAK_RATIO_MAX).into())
    }
}

/// One cache line, for the last asset whose id led there.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Slot {
    owner: Option<(AssetId, RuleId)>,
    histories: Histories,
}

fn slot_of(asset: AssetId) -> usize {
    (asset.0.wrapping_mul(0x9e37_79b9) >> (u32::BITS - ASSET_BITS)) as usize
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct CostEstimator {
    /// Rules that assets will have once the transaction of that number is executed, and those transactions in order.
    coming: FxHashMap<AssetId, (Seq, RuleId)>,
    order: VecDeque<(Seq, AssetId)>,
    #[default(vec![Slot::default(); 1 << ASSET_BITS])]
    assets: Vec<Slot>,
    rules: FxHashMap<RuleId, Histories>,
}

impl CostEstimator {
    /// Notes that a `set_rule` is on its way, which makes the past a poor guide.
    pub fn expect_rule(&mut self, seq: Seq, asset: AssetId, rule: RuleId) {
        self.coming.insert(asset, (seq, rule));
        self.order.push_back((seq, asset));
        self.assets[slot_of(asset)].owner.take_if(|owner| owner.0 == asset);
        self.rules.remove(&rule);
    }

    /// Forgets what was expected of transactions that are now executed.
    pub fn catch_up(&mut self, executed: Seq) {
        while let Some((_, asset)) = self.order.pop_front_if(|&mut (seq, _)| seq <= executed) {
            if self.coming.get(&asset).is_some_and(|&(latest, _)| latest <= executed) {
                self.coming.remove(&asset);
            }
        }
    }

    pub fn observe(&mut self, &RuleCall { rule, asset, op, cost, .. }: &RuleCall) {
        let (op, owner, slot) = (usize::from(op) - 1, Some((asset, rule)), &mut self.assets[slot_of(asset)]);
        if slot.owner != owner {
            *slot = Slot { owner, ..Slot::default() };
        }
        slot.histories.observe(op, cost);
        self.rules.entry(rule).or_default().observe(op, cost);
    }

    fn has_rules(&self, catalog: &Catalog) -> bool {
        !self.coming.is_empty() || catalog.rules_digest() != 0
    }

    /// Loads what [`Self::cost`] will read of some transactions, whose cache misses then overlap.
    pub fn prefetch<'a>(&self, transactions: impl Iterator<Item = &'a Transaction>, catalog: &Catalog) {
        if self.has_rules(catalog) {
            let assets = transactions.flat_map(Transaction::movements).map(Movement::asset);
            catalog.prefetch_assets(assets.inspect(|&asset| prefetch(&self.assets[slot_of(asset)])));
        }
    }

    /// The expected cost in instructions, or `None` if no rule will run.
    pub fn cost<'a>(
        &self,
        transaction: &Transaction,
        catalog: &Catalog,
        row: impl Fn(RowKey) -> Option<&'a [u8]>,
    ) -> Option<u64> {
        if !self.has_rules(catalog) {
            return None;
        }
        let mut sum = None;
        transaction.for_each_call(row, |movement| {
            if let Some(cost) = self.cost_of(movement, catalog) {
                *sum.get_or_insert(0) += cost;
            }
        });
        sum
    }

    fn cost_of(&self, movement: &Movement, catalog: &Catalog) -> Option<u64> {
        let asset = movement.asset();
        let rule = match self.coming.get(&asset) {
            Some(&(_, rule)) => rule,
            None => catalog.asset(asset)?.rule,
        };
        let op = match movement {
            _ if rule == RuleId(0) => return None,
            Movement::Transfer { .. } | Movement::Sweep { .. } => 0,
            Movement::Trade { .. } => 1,
            Movement::Subscribe { .. } => 2,
            Movement::Redeem { .. } => 3,
        };
        let slot = Some(&self.assets[slot_of(asset)]).filter(|slot| slot.owner == Some((asset, rule)));
        let of_asset = slot.and_then(|slot| slot.histories.estimate(op));
        Some(of_asset.or_else(|| self.rules.get(&rule)?.estimate(op)).unwrap_or(FIRST_GUESS))
    }
}
