//! The little of the state that a clerk holds: what its work has needed lately.
//!
//! A fact is read from a resolver once, and the feed keeps it current. A balance also counts what the clerk's own
//! transactions have *promised*, until the feed shows them.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Date, Reserved, RowKey, RowValue, RuleId, Table, Write,
};
use keelhaul_protocol::clerical::Fact;
use keelhaul_rules::Module;

/// So many accounts and balances are kept even if nothing waits for them.
const FACTS_KEPT: usize = 1 << 18;

/// Names a balance.
pub type Cell = (AccountId, AssetId);
/// What some legs add to each balance, less what they take.
pub type Nets = Vec<(Cell, i64)>;

#[derive(Clone, Copy, Default)]
struct Funds {
    balance: Amount,
    reserved: Amount,
    promised: i64,
    promises: u32,
    /// A credit does not say what it leaves, and may already be in what was read. So the balance must be read again.
    is_stale: bool,
}

impl Funds {
    fn expected(self) -> i128 {
        i128::from(self.balance.0) + i128::from(self.promised)
    }

    fn available(self) -> i128 {
        (self.expected() - i128::from(self.reserved.0)).max(0)
    }
}

/// That a known fact has changed, and whether more of a balance may be available for that.
pub(crate) struct Change {
    pub fact: Fact,
    pub is_gain: bool,
}

#[derive(Default)]
pub(crate) struct Facts {
    pub date: Option<Date>,
    /// The last date that is known to have been closed.
    closed_day: Option<Date>,
    /// Whether the date has been read. A `set_date` in the feed may leave a closed day closed, and does not say so.
    is_day_read: bool,
    pub accounts: HashMap<AccountId, Option<Account>>,
    balances: HashMap<Cell, Funds>,
    /// Each with the row of its lifecycle.
    pub assets: HashMap<AssetId, (Option<Box<Asset>>, RowValue)>,
    pub rules: HashMap<RuleId, Module>,
    /// All of that table, since no executor has an asset's rows beside those of all its holders.
    pub paid_ranges: BTreeMap<RowKey, RowValue>,
    /// The accounts and the balances, in the order in which they come up for eviction.
    clock: VecDeque<Fact>,
}

impl Facts {
    pub fn knows(&self, fact: Fact) -> bool {
        match fact {
            Fact::Date => self.is_day_read,
            Fact::Account(account) => self.accounts.contains_key(&account),
            Fact::Balance(account, asset) => {
                self.balances.get(&(account, asset)).is_some_and(|it| !it.is_stale)
            }
            Fact::Asset(asset) => self.assets.contains_key(&asset),
            Fact::Rule(rule) => self.rules.contains_key(&rule),
        }
    }

    pub fn count(&self) -> usize {
        self.clock.len() + self.assets.len() + self.rules.len()
    }

    pub fn is_day_closed(&self) -> bool {
        self.date.is_some() && self.closed_day == self.date
    }

    pub fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.assets.get(&asset)?.0.as_deref()
    }

    /// With all that is promised. It is 0 if it is not known.
    pub fn balance(&self, cell: Cell) -> Amount {
        let expected = self.balances.get(&cell).map_or(0, |funds| funds.expected());
        Amount(expected.clamp(0, Amount::MAX.0.into()) as u64)
    }

    /// The part of that which is not reserved.
    pub fn available(&self, cell: Cell) -> i128 {
        self.balances.get(&cell).map_or(0, |funds| funds.available())
    }

    /// Takes in a resolver's answer. It must not be older than anything that was applied.
    pub fn learn(&mut self, asked: &[Fact], writes: impl Iterator<Item = Write>) {
        for &fact in asked {
            let is_new = match fact {
                Fact::Account(account) => self.accounts.insert(account, None).is_none(),
                Fact::Balance(account, asset) => {
                    let count = self.balances.len();
                    let funds = self.balances.entry((account, asset)).or_default();
                    (funds.reserved, funds.is_stale) = (Amount(0), false);
                    self.balances.len() > count
                }
                Fact::Asset(asset) => {
                    self.assets.insert(asset, Default::default());
                    false
                }
                Fact::Date => {
                    self.is_day_read = true;
                    false
                }
                Fact::Rule(_) => false,
            };
            self.clock.extend(is_new.then_some(fact));
        }
        for write in writes {
            match write {
                Write::Rule { rule, module } => {
                    // The copy lets the rest of the message be freed.
                    self.rules.insert(rule, Module::new(module.wasm().to_vec().into()));
                }
                write => self.apply(&write, |_| {}),
            }
        }
    }

    /// Takes in a write, if it concerns a known fact.
    pub fn apply(&mut self, write: &Write, mut changed: impl FnMut(Change)) {
        let mut note = |fact| changed(Change { fact, is_gain: false });
        match *write {
            Write::Balance { account, asset, amount } => {
                self.update((account, asset), |funds| funds.balance = amount, changed);
            }
            Write::Credit { first, count, asset, .. } => {
                for account in first.range(count) {
                    self.update((account, asset), |funds| funds.is_stale = true, &mut changed);
                }
            }
            Write::Accounts { first, count, record } => {
                for account in first.range(count) {
                    if let Some(known) = self.accounts.get_mut(&account) {
                        *known = Some(record);
                        note(Fact::Account(account));
                    }
                }
            }
            Write::Asset { asset, ref record } => {
                if let Some((known, _)) = self.assets.get_mut(&asset) {
                    let was_tracked = known.replace(record.clone()).is_none_or(|it| it.tracking.is_some());
                    note(Fact::Asset(asset));
                    // A `track` from a past date starts claims, as if that date had just come.
                    if !was_tracked && self.date.is_some_and(|date| record.is_overdue(date)) {
                        note(Fact::Date);
                    }
                }
            }
            Write::Date(date) => {
                self.date = Some(date);
                note(Fact::Date);
            }
            Write::DayClosed(date) => self.closed_day = Some(date),
            Write::Row(ref row) => match row.key.table {
                Table::Reserved => {
                    let (account, asset, amount) = Reserved::in_row((row.key, &row.value));
                    self.update((account, asset), |funds| funds.reserved = amount, changed);
                }
                Table::Lifecycle => {
                    if let Some((_, known)) = self.assets.get_mut(&AssetId(row.key.owner)) {
                        *known = row.value.clone();
                        note(Fact::Asset(AssetId(row.key.owner)));
                    }
                }
                Table::PaidRange if row.value.is_empty() => drop(self.paid_ranges.remove(&row.key)),
                Table::PaidRange => drop(self.paid_ranges.insert(row.key, row.value.clone())),
                _ => {}
            },
            Write::Authority { .. } | Write::Rule { .. } | Write::DateLimit(_) | Write::FeatureLevel(_) => {}
        }
    }

    /// Says whether the balance is held.
    fn update(&mut self, cell: Cell, change: impl FnOnce(&mut Funds), changed: impl FnOnce(Change)) -> bool {
        let Some(funds) = self.balances.get_mut(&cell) else { return false };
        let before = funds.available();
        change(funds);
        let is_gain = funds.is_stale || funds.available() > before;
        changed(Change { fact: Fact::Balance(cell.0, cell.1), is_gain });
        true
    }

    /// Counts these nets until they are [released](Self::release). Those of unknown balances are taken out, since one that
    /// is read later may include them.
    pub fn promise(&mut self, nets: &mut Nets, mut changed: impl FnMut(Change)) {
        nets.retain(|&(cell, net)| {
            let add = |funds: &mut Funds| {
                (funds.promised, funds.promises) = (funds.promised.wrapping_add(net), funds.promises + 1);
            };
            self.update(cell, add, &mut changed)
        });
    }

    pub fn release(&mut self, nets: &Nets, mut changed: impl FnMut(Change)) {
        for &(cell, net) in nets {
            let take = |funds: &mut Funds| {
                (funds.promised, funds.promises) = (funds.promised.wrapping_sub(net), funds.promises - 1);
            };
            self.update(cell, take, &mut changed);
        }
    }

    /// Looks at so many of the oldest facts, and drops those that nothing waits for.
    pub fn evict(&mut self, count: usize, is_awaited: impl Fn(Fact) -> bool) {
        for _ in 0..count.min(self.clock.len().saturating_sub(FACTS_KEPT)) {
            match self.clock.pop_front().expect("they were counted") {
                fact if is_awaited(fact) => self.clock.push_back(fact),
                Fact::Account(account) => _ = self.accounts.remove(&account),
                Fact::Balance(account, asset) if self.balances[&(account, asset)].promises == 0 => {
                    self.balances.remove(&(account, asset));
                }
                fact => self.clock.push_back(fact),
            }
        }
    }

    pub fn check_invariants(&self, has_promises: bool) {
        assert_eq!(self.clock.len(), self.accounts.len() + self.balances.len());
        assert!(
            has_promises || self.balances.values().all(|funds| (funds.promised, funds.promises) == (0, 0))
        );
    }
}
