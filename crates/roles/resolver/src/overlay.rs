//! The exact state, with changes on top that have not happened, for a dry run.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, RowKey,
    RowValue, RuleId, View, Write,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::Module;
use keelhaul_state::State;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct Changes {
    balances: FxHashMap<Key, Amount>,
    accounts: FxHashMap<AccountId, Account>,
    authorities: BTreeMap<(AccountId, BrokerId), Option<Authority>>,
    assets: FxHashMap<AssetId, Asset>,
    rules: FxHashMap<RuleId, Module>,
    /// An empty value hides the exact state's row.
    rows: BTreeMap<RowKey, RowValue>,
    date: Option<Date>,
    date_limit: Option<u16>,
    feature_level: Option<FeatureLevel>,
}

pub(crate) struct Overlay<'a> {
    pub exact: &'a State,
    pub changes: Changes,
}

impl Overlay<'_> {
    fn held(&mut self, account: AccountId, asset: AssetId) -> &mut u64 {
        let exact = || self.exact.balance(account, asset);
        &mut self.changes.balances.entry((account, asset)).or_insert_with(exact).0
    }

    fn credit(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        *self.held(account, asset) += amount.0;
    }
}

impl View for Overlay<'_> {
    fn date(&self) -> Date {
        self.changes.date.unwrap_or_else(|| self.exact.date())
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.changes.assets.get(&asset).or_else(|| self.exact.asset(asset))
    }

    fn date_limit(&self) -> u16 {
        self.changes.date_limit.unwrap_or_else(|| self.exact.date_limit())
    }

    fn feature_level(&self) -> FeatureLevel {
        self.changes.feature_level.unwrap_or_else(|| self.exact.feature_level())
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.changes.rules.get(&rule).or_else(|| self.exact.rule(rule))
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.changes.accounts.get(&account).copied().or_else(|| self.exact.account(account))
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        let changed = self.changes.authorities.get(&(account, broker)).copied();
        changed.unwrap_or_else(|| self.exact.authority(account, broker))
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        let changed = self.changes.authorities.range((account, BrokerId(0))..=(account, BrokerId(u16::MAX)));
        let ever = BTreeSet::from_iter(
            changed.map(|(&(_, broker), _)| broker).chain(self.exact.authorized(account)),
        );
        ever.into_iter().filter(|&broker| self.authority(account, broker).is_some()).collect()
    }

    fn row(&self, key: RowKey) -> Option<&[u8]> {
        let changed = self.changes.rows.get(&key).map(|value| &**value);
        changed.or_else(|| self.exact.row(key)).filter(|value| !value.is_empty())
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        let changed = self.changes.rows.range(from..=from.last()).find(|(_, value)| !value.is_empty());
        let unchanged = self.exact.rows_from(from).find(|(key, _)| !self.changes.rows.contains_key(key));
        changed.map(|(&key, value)| (key, &**value)).into_iter().chain(unchanged).min()
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let changed = self.changes.balances.get(&(account, asset)).copied();
        changed.unwrap_or_else(|| self.exact.balance(account, asset))
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        let paying = self.held(leg.from, leg.asset);
        let Some(left) = paying.checked_sub(leg.amount.0) else { return false };
        *paying = left;
        self.credit(leg.to, leg.asset, leg.amount);
        true
    }

    fn write(&mut self, write: Write) {
        let changes = &mut self.changes;
        match write {
            Write::Balance { account, asset, amount } => {
                _ = changes.balances.insert((account, asset), amount)
            }
            Write::Credit { first, count, asset, amount } => {
                first.range(count).for_each(|account| self.credit(account, asset, amount));
            }
            Write::Accounts { first, count, record } => {
                changes.accounts.extend(first.range(count).map(|id| (id, record)))
            }
            Write::Authority { account, broker, record } => {
                changes.authorities.insert((account, broker), record.as_deref().copied());
            }
            Write::Asset { asset, record } => drop(changes.assets.insert(asset, *record)),
            Write::Rule { rule, module } => drop(changes.rules.insert(rule, *module)),
            Write::Row(row) => drop(changes.rows.insert(row.key, row.value)),
            Write::Date(date) => changes.date = Some(date),
            Write::DateLimit(days) => changes.date_limit = Some(days),
            Write::FeatureLevel(level) => changes.feature_level = Some(level),
        }
    }
}
