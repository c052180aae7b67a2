//! The exact state, with changes on top that have not happened, for a dry run.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, RowKey,
    RowValue, RuleId, View, Write,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::Module;
use keelhaul_state::State;
use rustc_hash::{FxHashMap, FxHashSet};

#[derive(Default)]
pub(crate) struct Changes {
    balances: FxHashMap<Key, Amount>,
    accounts: FxHashMap<AccountId, Account>,
    authorities: BTreeMap<(AccountId, BrokerId), Option<Authority>>,
    assets: FxHashMap<AssetId, Asset>,
    symbols: FxHashSet<Arc<str>>,
    rules: FxHashMap<RuleId, Module>,
    /// An empty value hides the exact state's row.
    rows: BTreeMap<RowKey, RowValue>,
    /// Those of them that are not empty.
    live_rows: BTreeSet<RowKey>,
    /// How far each search got in the exact state's rows. A search for one row after another to remove would be quadratic.
    searched: RefCell<BTreeMap<RowKey, RowKey>>,
    date: Option<Date>,
    closed_day: Option<Date>,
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

    fn is_day_closed(&self) -> bool {
        self.changes.closed_day.or(self.exact.catalog().closed_day()) == Some(self.date())
    }

    fn has_symbol(&self, symbol: &str) -> bool {
        self.changes.symbols.contains(symbol) || self.exact.has_symbol(symbol)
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
        let Changes { rows, live_rows, searched, .. } = &self.changes;
        let changed = live_rows.range(from..=from.last()).next().map(|key| (*key, &*rows[key]));
        let mut searched = searched.borrow_mut();
        let reached = searched.entry(from).or_insert(from);
        let unchanged = self.exact.rows_from(*reached).find(|&(key, _)| {
            *reached = key;
            !rows.contains_key(&key)
        });
        changed.into_iter().chain(unchanged).min()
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
            Write::Asset { asset, record } => {
                changes.symbols.insert(record.listing.symbol.0.clone());
                changes.assets.insert(asset, *record);
            }
            Write::Rule { rule, module } => drop(changes.rules.insert(rule, *module)),
            Write::Row(row) => {
                if row.value.is_empty() {
                    changes.live_rows.remove(&row.key);
                } else {
                    changes.live_rows.insert(row.key);
                }
                changes.rows.insert(row.key, row.value);
            }
            Write::Date(date) => changes.date = Some(date),
            Write::DayClosed(date) => changes.closed_day = Some(date),
            Write::DateLimit(days) => changes.date_limit = Some(days),
            Write::FeatureLevel(level) => changes.feature_level = Some(level),
        }
    }
}

#[test]
fn many_rows_can_be_removed_one_after_another_and_one_put_back_is_found_again() {
    use keelhaul_clearing::{Row, Shard, Table};
    let key = |minor| RowKey { minor, ..RowKey::first(Table::PaidRange, 7) };
    let write = |minor, value: &[u8]| Write::Row(Row { key: key(minor), value: value.into() }.into());
    let mut exact = State::genesis(Shard::WHOLE);
    exact.apply_all((0..200_000).map(|minor| write(minor, &[1])));
    let mut view = Overlay { exact: &exact, changes: Changes::default() };
    for minor in 0..200_000 {
        assert_eq!(view.next_row(key(0)), Some((key(minor), &[1][..])));
        view.write(write(minor, &[]));
    }
    assert_eq!(view.next_row(key(0)), None);
    view.write(write(5, &[2]));
    assert_eq!(view.next_row(key(0)), Some((key(5), &[2][..])));
}

#[test]
fn a_dry_run_of_level_4_gives_the_results_of_a_real_one() {
    let (mut real, mut runner) = (keelhaul_state::Serial::new(), keelhaul_rule_engine::Runner::new());
    for request in keelhaul_workload::conflict::level_4(1, 12_000).chunks(150) {
        let mut view = Overlay { exact: real.state(), changes: Changes::default() };
        let dry =
            Vec::from_iter(request.iter().map(|it| keelhaul_clearing::execute(it, &mut view, &mut runner)));
        assert_eq!(dry, real.execute_all(request));
    }
}
