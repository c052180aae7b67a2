//! What a transaction's rules are likely to cost, from what they cost lately.

use keelhaul_clearing::{AssetId, Movement, RuleId, Transaction, View};
use keelhaul_rules::Arguments;
use keelhaul_state::State;
use rustc_hash::FxHashMap;

/// For a rule that has never run: dear enough to be sent away in small chunks.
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
pub(super) struct Forecast {
    /// The assets known to have a rule, or about to get one.
    assets: FxHashMap<AssetId, (RuleId, Means)>,
    rules: FxHashMap<RuleId, Means>,
}

impl Forecast {
    /// Notes that a `set_rule` is on its way, which makes the past a poor guide.
    pub fn expect_rule(&mut self, asset: AssetId, rule: RuleId) {
        self.rules.remove(&rule);
        match rule {
            RuleId(0) => self.assets.remove(&asset),
            _ => self.assets.insert(asset, (rule, Means::default())),
        };
    }

    pub fn observe(&mut self, rule: RuleId, arguments: &Arguments, cost: u64) {
        let op = arguments.op as usize - 1;
        let (_, means) =
            self.assets.entry(AssetId(arguments.asset as u32)).or_insert((rule, Means::default()));
        means.observe(op, cost);
        self.rules.entry(rule).or_default().observe(op, cost);
    }

    /// The expected cost in instructions, or `None` if no rule will run.
    pub fn cost(&self, transaction: &Transaction, state: &State) -> Option<u64> {
        let costs = transaction.movements().iter().filter_map(|movement| self.cost_of(movement, state));
        costs.reduce(|sum, cost| sum + cost)
    }

    fn cost_of(&self, movement: &Movement, state: &State) -> Option<u64> {
        let (rule, means) = match self.assets.get(&movement.asset()) {
            Some(&known) => known,
            None => (state.asset(movement.asset())?.rule, Means::default()),
        };
        let op = match movement {
            _ if rule == RuleId(0) => return None,
            Movement::Transfer { .. } | Movement::Sweep { .. } => 0,
            Movement::Trade { .. } => 1,
            Movement::Subscribe { .. } => 2,
            Movement::Redeem { .. } => 3,
        };
        Some(means.0[op].or_else(|| self.rules.get(&rule)?.0[op]).map_or(FIRST_GUESS, u64::from))
    }
}
