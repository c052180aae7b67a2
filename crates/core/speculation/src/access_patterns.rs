//! Guessing what a chunk will read, so that it can all be sent with the chunk, or fetched in one exchange.
//!
//! A movement names most of what it reads. What else its rule reads is learnt from misses or conflicts,
//! as a pattern such as "account 1, in the traded asset".

use std::collections::VecDeque;

use keelhaul_clearing::{AccountId, AssetId, Movement, RuleId};
use keelhaul_protocol::speculation::Key;
use rustc_hash::FxHashMap;

/// Each access pattern costs every call a read, so only the latest few are kept.
const PATTERNS_PER_RULE_MAX: usize = 6;
const RULES_MAX: usize = 16_384;

/// `None` stands for what the movement itself names.
type Pattern = (Option<AccountId>, Option<AssetId>);

/// For each rule, the balances that it has been seen to read beyond those that a movement names.
#[derive(Default)]
pub struct AccessPatterns {
    by_rule: FxHashMap<RuleId, VecDeque<Pattern>>,
}

impl AccessPatterns {
    /// Notes that `rule` read `key` during `movement`, and that it had not been fetched or was stale.
    pub fn learn(&mut self, rule: RuleId, movement: &Movement, (account, asset): Key) {
        if self.by_rule.len() > RULES_MAX {
            self.by_rule.clear();
        }
        let named = movement.accounts().any(|named| named == account);
        let pattern = ((!named).then_some(account), (asset != movement.asset()).then_some(asset));
        if pattern == (None, None) {
            return;
        }
        let access_patterns = self.by_rule.entry(rule).or_default();
        if !access_patterns.contains(&pattern) {
            access_patterns.push_front(pattern);
            access_patterns.truncate(PATTERNS_PER_RULE_MAX);
        }
    }

    /// Calls `want` with every key that `movement` is likely to read.
    pub fn predict(&self, rule: impl FnOnce() -> RuleId, movement: &Movement, mut want: impl FnMut(Key)) {
        if self.by_rule.is_empty() {
            return movement.accounts().for_each(|account| want((account, movement.asset())));
        }
        let learnt = self.by_rule.get(&rule()).into_iter().flatten();
        for &(account, asset) in learnt.chain(&[(None, None)]) {
            let asset = asset.unwrap_or(movement.asset());
            match account {
                Some(account) => want((account, asset)),
                None => movement.accounts().for_each(|account| want((account, asset))),
            }
        }
    }
}
