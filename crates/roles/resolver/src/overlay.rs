//! The exact state, with changes on top that have not happened, for a dry run.

use std::{cell::Cell, collections::BTreeMap, rc::Rc, sync::Arc};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, RowKey,
    RowValue, RuleId, View, Write,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::Module;
use keelhaul_state::{KeyOverlay, SearchKey, State};
use rustc_hash::{FxHashMap, FxHashSet};

/// What each read takes, and each search or write of a record, in units of a rule's cost.
const READ_WORK: u64 = 40;
const RECORD_WORK: u64 = 400;

#[derive(Default)]
struct Changes {
    balances: FxHashMap<Key, Amount>,
    accounts: FxHashMap<AccountId, Account>,
    authorities: BTreeMap<(AccountId, BrokerId), Option<Authority>>,
    assets: FxHashMap<AssetId, Asset>,
    symbols: FxHashSet<Arc<str>>,
    rules: FxHashMap<RuleId, Module>,
    /// An empty value hides the exact state's row.
    rows: BTreeMap<RowKey, RowValue>,
    /// Only the rows of searched tables are in it.
    row_keys: KeyOverlay<RowKey>,
    authority_keys: KeyOverlay<(AccountId, BrokerId)>,
    date: Option<Date>,
    closed_day: Option<Date>,
    date_limit: Option<u16>,
    feature_level: Option<FeatureLevel>,
}

pub(crate) struct Overlay<'a> {
    exact: &'a State,
    changes: Changes,
    work: Rc<Cell<u64>>,
}

impl<'a> Overlay<'a> {
    pub fn new(exact: &'a State) -> Self {
        Self { exact, changes: Changes::default(), work: Rc::default() }
    }

    /// What its reads and writes have taken so far, in units of a rule's cost.
    pub fn work(&self) -> u64 {
        self.work.get()
    }

    /// That count, for reading while a transaction has the overlay.
    pub fn meter(&self) -> Rc<Cell<u64>> {
        self.work.clone()
    }

    fn count(&self, work: u64) {
        self.work.update(|sum| sum + work);
    }

    fn seek<K: SearchKey>(&self, from: K) -> Option<K> {
        self.count(RECORD_WORK);
        from.seek(self.exact)
    }

    fn held(&mut self, account: AccountId, asset: AssetId) -> &mut u64 {
        self.count(READ_WORK);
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
        self.count(READ_WORK);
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
        self.count(READ_WORK);
        self.changes.accounts.get(&account).copied().or_else(|| self.exact.account(account))
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.count(READ_WORK);
        let changed = self.changes.authorities.get(&(account, broker)).copied();
        changed.unwrap_or_else(|| self.exact.authority(account, broker))
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.changes.authority_keys.authorized(account, |from| self.seek(from))
    }

    fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.count(READ_WORK);
        let changed = self.changes.rows.get(&key).map(|value| &**value);
        changed.or_else(|| self.exact.row(key)).filter(|value| !value.is_empty())
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        let key = self.changes.row_keys.next(from, |from| self.seek(from))?;
        Some((key, self.row(key).expect("it was just found")))
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.count(READ_WORK);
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
        self.count(RECORD_WORK);
        let (exact, changes) = (self.exact, &mut self.changes);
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
                match record {
                    Some(_) => changes.authority_keys.insert((account, broker), ()),
                    None => changes.authority_keys.remove((account, broker), (), |from| from.seek(exact)),
                }
                changes.authorities.insert((account, broker), record.as_deref().copied());
            }
            Write::Asset { asset, record } => {
                changes.symbols.insert(record.listing.symbol.0.clone());
                changes.assets.insert(asset, *record);
            }
            Write::Rule { rule, module } => drop(changes.rules.insert(rule, *module)),
            Write::Row(row) => {
                if row.key.table.is_searched() {
                    if row.value.is_empty() {
                        changes.row_keys.remove(row.key, (), |from| from.seek(exact));
                    } else {
                        changes.row_keys.insert(row.key, ());
                    }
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

#[cfg(test)]
pub(crate) mod growth;

#[test]
fn many_rows_can_be_removed_one_after_another_and_one_put_back_is_found_again() {
    use keelhaul_clearing::{Row, Shard, Table};
    let key = |minor| RowKey { minor, ..RowKey::first(Table::PaidRange, 7) };
    let write = |minor, value: &[u8]| Write::Row(Row { key: key(minor), value: value.into() }.into());
    let mut exact = State::genesis(Shard::WHOLE);
    exact.apply_all((0..200_000).map(|minor| write(minor, &[1])));
    let mut view = Overlay::new(&exact);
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
        let mut view = Overlay::new(real.state());
        let dry =
            Vec::from_iter(request.iter().map(|it| keelhaul_clearing::execute(it, &mut view, &mut runner)));
        assert_eq!(dry, real.execute_all(request));
    }
}
