//! The `set_rule`s that are on their way. The resolvers tell of a rule only once it is in force, and a venue that cannot
//! strike must bound its calls from the first. So until the switch of formats, gateways announce each to one another.

use std::collections::BTreeMap;

use keelhaul_clearing::{AssetId, Operation, Packed, RuleId, Transaction};
use keelhaul_protocol::{Time, log::LogIndex, timing::GATEWAY_CALL_TIMEOUT};

/// An asset, a rule and its `cost_max`.
pub(super) type Setting = (AssetId, RuleId, u32);

struct Deadline {
    /// By then the `set_rule` is in the log if it ever will be, and so at or before the entry that is then the last.
    at: Time,
    through: Option<LogIndex>,
}

#[derive(Default)]
pub(super) struct ComingRules(BTreeMap<Setting, Deadline>);

impl ComingRules {
    pub fn add(&mut self, settings: &[Setting], now: Time) {
        let at = now + GATEWAY_CALL_TIMEOUT;
        self.0.extend(settings.iter().map(|&setting| (setting, Deadline { at, through: None })));
    }

    /// Forgets those whose effect is `known`, if they had any. In a stall that is long after their calls have ended.
    pub fn review(&mut self, committed: LogIndex, known: Option<LogIndex>, now: Time) {
        self.0.retain(|_, it| now < it.at || known < Some(*it.through.get_or_insert(committed)));
    }

    /// Any of an asset's may be the one that stays.
    pub fn of(&self, asset: AssetId) -> impl Iterator<Item = (RuleId, u32)> {
        let own = self.0.range((asset, RuleId::NONE, 0)..).take_while(move |(setting, _)| setting.0 == asset);
        own.map(|(&(_, rule, cost_max), _)| (rule, cost_max))
    }
}

/// The rules that these transactions would give to assets.
pub(crate) fn rules_set_by(transactions: &Packed<Transaction>) -> Vec<Setting> {
    let setting = |transaction: Transaction| match transaction.operation {
        Operation::SetRule { asset, rule, cost_max, .. } if rule != RuleId::NONE => {
            Some((asset, rule, cost_max))
        }
        _ => None,
    };
    transactions.iter().filter_map(setting).collect()
}
