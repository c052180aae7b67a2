//! The exact state, with changes on top that have not happened, for a dry run.
//!
//! The changes can be put on a later state, if that would have led to the same. No transaction ever sees a mix of two states.

mod balances;
mod reads;

use std::{cell::Cell, collections::BTreeMap, rc::Rc, sync::Arc};

use foldhash::{HashMap, HashSet};
use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, Row, RowKey,
    RowValue, RuleId, View, Write,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::Module;
use keelhaul_state::{KeyOverlay, SearchKey, State};

use self::{
    balances::Balances,
    reads::{Question, Reads},
};

/// What each read takes, and each search or write of a record, in units of a rule's cost.
const READ_WORK: u64 = 40;
const RECORD_WORK: u64 = 400;

/// What an overlay has done, and what that rests on.
#[derive(Default)]
pub(crate) struct Changes {
    reads: Reads,
    balances: Balances,
    accounts: HashMap<AccountId, Account>,
    authorities: BTreeMap<(AccountId, BrokerId), Option<Authority>>,
    assets: HashMap<AssetId, Asset>,
    symbols: HashSet<Arc<str>>,
    rules: HashMap<RuleId, Module>,
    /// An empty value hides the exact state's row.
    rows: HashMap<RowKey, RowValue>,
    /// Only the rows of searched tables are in it.
    row_keys: KeyOverlay<RowKey>,
    authority_keys: KeyOverlay<(AccountId, BrokerId)>,
    date: Option<Date>,
    closed_day: Option<Date>,
    date_limit: Option<u16>,
    feature_level: Option<FeatureLevel>,
}

impl Changes {
    /// Changes that cannot be kept for a later turn, which saves a quarter of the time.
    pub fn for_one_turn() -> Self {
        Self { reads: Reads::unnoted(), ..Self::default() }
    }

    /// What [`Self::carried_to`] takes.
    pub fn carrying_work(&self) -> u64 {
        READ_WORK * (self.reads.len() + self.balances.len()) as u64
    }

    /// The changes that the same transactions make to a later state, if they come to the same results there.
    pub fn carried_to(mut self, exact: &State) -> Option<Self> {
        (self.reads.hold_in(exact) && self.balances.follow(exact).is_some()).then_some(self)
    }
}

/// What a change replaced in the overlay. `None` stands for what the exact state has.
enum Replaced {
    Balance(Key, u64),
    Authority(AccountId, BrokerId, Option<Option<Authority>>),
    Asset(AssetId, Option<Box<Asset>>),
    Row(RowKey, Option<RowValue>),
    /// No operation that calls a rule makes such a change.
    Other,
}

pub(crate) struct Overlay<'a> {
    exact: &'a State,
    changes: Changes,
    /// Since the last [`Self::keep`].
    replaced: Vec<Replaced>,
    work: Rc<Cell<u64>>,
}

impl<'a> Overlay<'a> {
    /// Its changes must have been made on this state, or carried to it.
    pub fn new(exact: &'a State, changes: Changes) -> Self {
        changes.reads.note(Question::Venue, exact);
        Self { exact, changes, replaced: Vec::new(), work: Rc::default() }
    }

    /// Keeps the changes that were made so far.
    pub fn keep(&mut self) {
        self.replaced.clear();
    }

    /// The changes that were kept, if a later turn can go on from them.
    pub fn into_kept(mut self) -> Option<Changes> {
        let exact = self.exact;
        for replaced in std::mem::take(&mut self.replaced).into_iter().rev() {
            match replaced {
                Replaced::Balance(key, amount) => _ = self.changes.balances.change(key, exact, |_| amount),
                Replaced::Authority(account, broker, record) => {
                    let base = || self.base(Question::Authority(account, broker)).authority(account, broker);
                    let record = record.unwrap_or_else(base).map(Box::new);
                    self.write(Write::Authority { account, broker, record });
                }
                Replaced::Asset(asset, Some(record)) => _ = self.changes.assets.insert(asset, *record),
                Replaced::Asset(asset, None) => _ = self.changes.assets.remove(&asset),
                Replaced::Row(key, value) => {
                    let base = || self.base(Question::Row(key)).row(key).unwrap_or_default().into();
                    let value = value.unwrap_or_else(base);
                    self.write(Write::Row(Box::new(Row { key, value })));
                }
                Replaced::Other => return None,
            }
        }
        self.changes.reads.are_noted().then_some(self.changes)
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

    /// The exact state, for asking it this.
    fn base(&self, question: Question) -> &'a State {
        self.changes.reads.note(question, self.exact);
        self.exact
    }

    fn change_balance(&mut self, key: Key, change: impl FnOnce(u64) -> u64) {
        let before = self.changes.balances.change(key, self.exact, change);
        self.replaced.push(Replaced::Balance(key, before));
    }

    fn credit(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        self.count(READ_WORK);
        self.change_balance((account, asset), |held| held + amount.0);
    }
}

impl View for Overlay<'_> {
    fn date(&self) -> Date {
        self.changes.date.unwrap_or_else(|| self.exact.date())
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.count(READ_WORK);
        self.changes.assets.get(&asset).or_else(|| self.base(Question::Asset(asset)).asset(asset))
    }

    fn is_day_closed(&self) -> bool {
        self.changes.closed_day.or(self.exact.catalog().closed_day()) == Some(self.date())
    }

    fn has_symbol(&self, symbol: &str) -> bool {
        self.changes.symbols.contains(symbol) || self.base(Question::Symbol(symbol.into())).has_symbol(symbol)
    }

    fn date_limit(&self) -> u16 {
        self.changes.date_limit.unwrap_or_else(|| self.exact.date_limit())
    }

    fn feature_level(&self) -> FeatureLevel {
        self.changes.feature_level.unwrap_or_else(|| self.exact.feature_level())
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.changes.rules.get(&rule).or_else(|| self.base(Question::Rule(rule)).rule(rule))
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.count(READ_WORK);
        let changed = self.changes.accounts.get(&account).copied();
        changed.or_else(|| self.base(Question::Account(account)).account(account))
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.count(READ_WORK);
        let changed = self.changes.authorities.get(&(account, broker)).copied();
        changed.unwrap_or_else(|| self.base(Question::Authority(account, broker)).authority(account, broker))
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.changes.authority_keys.authorized(account, |from| {
            self.count(RECORD_WORK);
            from.seek(self.base(Question::NextAuthority(from)))
        })
    }

    fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.count(READ_WORK);
        let changed = self.changes.rows.get(&key).map(|value| &**value);
        changed.or_else(|| self.base(Question::Row(key)).row(key)).filter(|value| !value.is_empty())
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        self.count(RECORD_WORK);
        let key = self.changes.row_keys.next(from, |from| from.seek(self.base(Question::NextRow(from))))?;
        Some((key, self.row(key).expect("it was just found")))
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.count(READ_WORK);
        self.changes.balances.read((account, asset), self.exact)
    }

    fn holds(&self, account: AccountId, asset: AssetId, amount: Amount) -> bool {
        self.count(READ_WORK);
        self.changes.balances.holds((account, asset), amount, self.exact)
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        let is_covered = self.holds(leg.from, leg.asset, leg.amount);
        if is_covered {
            self.change_balance((leg.from, leg.asset), |held| held - leg.amount.0);
            self.credit(leg.to, leg.asset, leg.amount);
        }
        is_covered
    }

    fn write(&mut self, write: Write) {
        self.count(RECORD_WORK);
        let (exact, changes) = (self.exact, &mut self.changes);
        let mut replaced = Replaced::Other;
        match write {
            Write::Balance { account, asset, amount } => {
                changes.balances.read((account, asset), exact);
                return self.change_balance((account, asset), |_| amount.0);
            }
            Write::Credit { first, count, asset, amount } => {
                return first.range(count).for_each(|account| self.credit(account, asset, amount));
            }
            Write::Accounts { first, count, record } => {
                changes.accounts.extend(first.range(count).map(|id| (id, record)))
            }
            Write::Authority { account, broker, record } => {
                match record {
                    Some(_) => changes.authority_keys.insert((account, broker), ()),
                    None => changes.authority_keys.remove((account, broker), (), |from| {
                        changes.reads.note(Question::NextAuthority(from), exact);
                        from.seek(exact)
                    }),
                }
                let before = changes.authorities.insert((account, broker), record.as_deref().copied());
                replaced = Replaced::Authority(account, broker, before);
            }
            Write::Asset { asset, record } => {
                // An asset that was listed already keeps its symbol, which is thus in use either way.
                changes.symbols.insert(record.listing.symbol.0.clone());
                let before = changes.assets.insert(asset, *record);
                if before.is_some() || exact.asset(asset).is_some() {
                    replaced = Replaced::Asset(asset, before.map(Box::new));
                }
            }
            Write::Rule { rule, module } => drop(changes.rules.insert(rule, *module)),
            Write::Row(row) => {
                if row.key.table.is_searched() {
                    if row.value.is_empty() {
                        changes.row_keys.remove(row.key, (), |from| {
                            changes.reads.note(Question::NextRow(from), exact);
                            from.seek(exact)
                        });
                    } else {
                        changes.row_keys.insert(row.key, ());
                    }
                }
                replaced = Replaced::Row(row.key, changes.rows.insert(row.key, row.value));
            }
            Write::Date(date) => changes.date = Some(date),
            Write::DayClosed(date) => changes.closed_day = Some(date),
            Write::DateLimit(days) => changes.date_limit = Some(days),
            Write::FeatureLevel(level) => changes.feature_level = Some(level),
        }
        self.replaced.push(replaced);
    }
}

#[cfg(test)]
pub(crate) mod growth;

#[test]
fn many_rows_can_be_removed_one_after_another_and_one_put_back_is_found_again() {
    use keelhaul_clearing::{Shard, Table};
    let key = |minor| RowKey { minor, ..RowKey::first(Table::PaidRange, 7) };
    let write = |minor, value: &[u8]| Write::Row(Row { key: key(minor), value: value.into() }.into());
    let mut exact = State::genesis(Shard::WHOLE);
    exact.apply_all((0..200_000).map(|minor| write(minor, &[1])));
    let mut view = Overlay::new(&exact, Changes::default());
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
        let mut view = Overlay::new(real.state(), Changes::default());
        let dry =
            Vec::from_iter(request.iter().map(|it| keelhaul_clearing::execute(it, &mut view, &mut runner)));
        assert_eq!(dry, real.execute_all(request));
    }
}

/// Each transaction is first made and taken back. After it, the state moves on by some of those that follow the request.
#[test]
fn changes_that_are_carried_to_a_later_state_give_that_ones_results() {
    use keelhaul_clearing::execute_in_detail;
    let (mut runner, mut counts) = (keelhaul_rule_engine::Runner::new(), [0; 2]);
    for seed in 0..3 {
        let mut real = keelhaul_state::Serial::new();
        for round in keelhaul_workload::conflict::level_4(seed, 12_000).chunks_exact(12) {
            let ((request, traffic), mut changes, mut found) =
                (round.split_at(6), Changes::default(), vec![]);
            for (place, other) in traffic.iter().enumerate() {
                let mut view = Overlay::new(real.state(), changes);
                if request[place].operation.may_call_rules() {
                    execute_in_detail(&request[place], &mut view, &mut runner);
                    view = Overlay::new(real.state(), view.into_kept().unwrap());
                }
                found.push(execute_in_detail(&request[place], &mut view, &mut runner));
                view.keep();
                let kept = view.into_kept().unwrap();
                real.execute(other);
                let mut anew = Overlay::new(real.state(), Changes::default());
                let expected = Vec::from_iter(
                    request[..=place].iter().map(|it| execute_in_detail(it, &mut anew, &mut runner)),
                );
                let carried = kept.carried_to(real.state());
                counts[usize::from(carried.is_some())] += 1;
                assert!(carried.is_none() || found == expected, "seed {seed}: {request:?}, then {other:?}");
                (changes, found) = (carried.unwrap_or(anew.changes), expected);
            }
            real.execute_all(request);
        }
    }
    assert!(counts[0] > 1_000 && counts[1] > 5_000, "{counts:?}");
}
