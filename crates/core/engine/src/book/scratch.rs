//! What a runner executes on: one version of the state, and on top of it what the batch has done so far.
//!
//! That is a state which some log could really have led to. So `execute` finds all its invariants there, and cannot panic.

use std::{
    cell::{Cell, RefCell},
    hash::Hash,
};

use foldhash::HashMap;
use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, RowKey,
    RowValue, RuleId, View, Write,
};
use keelhaul_rules::Module;
use keelhaul_state::{KeyOverlay, Prepared, SearchKey, State, Tables};

use super::cells::{Cells, Column, Globals, Holding, Kind, RecordCell};

/// A transaction's place in its batch.
pub(super) type Writer = u32;

/// Where a record came from.
#[derive(Clone, Copy)]
pub(super) enum Origin {
    State(RecordCell),
    Batch(Writer),
    /// It follows from the globals.
    Unused,
}

#[derive(smart_default::SmartDefault)]
struct Records<K, Found, Written> {
    found: RefCell<Column<K, Found>>,
    written: HashMap<K, (Writer, Written)>,
}

impl<K: Copy + Eq + Hash, Found: Copy, Written> Records<K, Found, Written> {
    #[inline]
    fn find(&self, kind: Kind, key: K, in_state: impl FnOnce() -> Found) -> (Found, Origin) {
        let mut found = self.found.borrow_mut();
        let place = found.place_or_add(key, in_state);
        (found.values[place], Origin::State(kind.at(place)))
    }
}

impl<K: Copy + Eq + Hash, Found, Written> Records<K, Found, Written> {
    fn take(&mut self) -> Column<K, Found> {
        self.written.clear();
        self.found.get_mut().take(|found| found)
    }
}

struct Balance {
    found: Amount,
    now: Amount,
    /// What it was before the last transaction that changed it.
    before: Amount,
    writer: Writer,
}

impl Balance {
    #[inline]
    fn before(&self, present: Writer) -> Amount {
        if self.writer == present { self.before } else { self.now }
    }

    #[inline]
    fn set(&mut self, now: Amount, writer: Writer) {
        (self.before, self.now, self.writer) = (self.before(writer), now, writer);
    }
}

pub(super) struct Scratch<'a> {
    state: &'a State,
    pub prepared: Prepared<'a>,
    /// Who is noted as having made each write.
    pub writer: Writer,
    /// Whether anything was read or written for which there is no guard.
    pub is_blind: Cell<bool>,
    pad: Pad,
    used_tables: u32,
}

/// The memory that a runner keeps from one batch to the next. It is empty between them.
#[derive(Default)]
pub(super) struct Pad {
    tables: Tables,
    balances: RefCell<Column<Holding, Balance>>,
    accounts: Records<AccountId, Option<Account>, Account>,
    assets: Records<AssetId, (), Box<Asset>>,
    authorities: Records<(AccountId, BrokerId), Option<Authority>, Option<Authority>>,
    rows: Records<RowKey, RowValue, RowValue>,
    /// The authorities, and the rows of searched tables, that the batch has made or removed.
    authority_keys: KeyOverlay<(AccountId, BrokerId)>,
    row_keys: KeyOverlay<RowKey>,
}

impl<'a> Scratch<'a> {
    /// No transaction has this place.
    pub const NOBODY: Writer = Writer::MAX;

    pub fn new(state: &'a State, mut pad: Pad) -> Self {
        let prepared = Prepared::new(state, std::mem::take(&mut pad.tables));
        Self { state, prepared, writer: 0, is_blind: false.into(), pad, used_tables: state.used_tables() }
    }

    pub fn finish(self) -> (Cells, Pad) {
        let Self { state, prepared, mut pad, .. } = self;
        pad.tables = prepared.into_tables();
        let cells = Cells {
            globals: Globals::of(state),
            balances: pad.balances.get_mut().take(|balance| balance.found),
            accounts: pad.accounts.take(),
            assets: pad.assets.take(),
            authorities: pad.authorities.take(),
            rows: pad.rows.take(),
        };
        (pad.authority_keys, pad.row_keys) = Default::default();
        (cells, pad)
    }

    /// The place of a balance's cell.
    #[inline]
    pub fn cell(&self, account: AccountId, asset: AssetId) -> u32 {
        self.pad.balances.borrow_mut().place_or_add(Holding::new(account, asset), || {
            let found = self.prepared.reader().balance(account, asset);
            Balance { found, now: found, before: found, writer: Self::NOBODY }
        }) as u32
    }

    /// What a cell holds now.
    #[inline]
    pub fn now(&self, cell: u32) -> Amount {
        self.pad.balances.borrow().values[cell as usize].now
    }

    /// What it held when the present transaction began.
    #[inline]
    pub fn before(&self, cell: u32) -> Amount {
        self.pad.balances.borrow().values[cell as usize].before(self.writer)
    }

    /// Moves an amount from a cell that holds it.
    #[inline]
    pub fn shift(&mut self, from: u32, to: u32, amount: Amount) {
        let balances = &mut self.pad.balances.get_mut().values;
        let payer = &mut balances[from as usize];
        payer.set(payer.now - amount, self.writer);
        let payee = &mut balances[to as usize];
        payee.set(payee.now + amount, self.writer);
    }

    fn update(&mut self, account: AccountId, asset: AssetId, change: impl FnOnce(Amount) -> Amount) {
        let cell = self.cell(account, asset);
        let balance = &mut self.pad.balances.get_mut().values[cell as usize];
        balance.set(change(balance.now), self.writer);
    }

    #[inline]
    pub fn read_account(&self, account: AccountId) -> (Option<Account>, Origin) {
        match self.pad.accounts.written.get(&account) {
            Some(&(writer, record)) => (Some(record), Origin::Batch(writer)),
            None => {
                self.pad.accounts.find(Kind::Account, account, || self.prepared.reader().account(account))
            }
        }
    }

    #[inline]
    pub fn read_asset(&self, asset: AssetId) -> (Option<&Asset>, Origin) {
        match self.pad.assets.written.get(&asset) {
            Some((writer, record)) => (Some(record), Origin::Batch(*writer)),
            None => (self.state.asset(asset), self.pad.assets.find(Kind::Asset, asset, || ()).1),
        }
    }

    /// An authority as the state has it.
    #[inline]
    pub fn find_authority(&self, account: AccountId, broker: BrokerId) -> (Option<Authority>, Origin) {
        self.pad
            .authorities
            .find(Kind::Mandate, (account, broker), || self.prepared.reader().authority(account, broker))
    }

    #[inline]
    pub fn read_row(&self, key: RowKey) -> (Option<&[u8]>, Origin) {
        if self.used_tables >> key.table as u32 & 1 == 0 {
            (None, Origin::Unused)
        } else {
            self.find_row(key)
        }
    }

    /// The search is kept out of the code of every leg, which in most venues never needs it.
    #[inline(never)]
    fn find_row(&self, key: RowKey) -> (Option<&[u8]>, Origin) {
        match self.pad.rows.written.get(&key) {
            Some((writer, value)) => (Some(&value[..]).filter(|it| !it.is_empty()), Origin::Batch(*writer)),
            None => {
                let (reader, mut found, mut row) =
                    (self.prepared.reader(), self.pad.rows.found.borrow_mut(), None);
                let place =
                    found.place_or_add(key, || row.insert(reader.row(key)).unwrap_or_default().into());
                let again = || if found.values[place].is_empty() { None } else { reader.row(key) };
                (row.unwrap_or_else(again), Origin::State(Kind::Row.at(place)))
            }
        }
    }

    fn unguarded<T>(&self, value: T) -> T {
        self.is_blind.set(true);
        value
    }
}

impl View for Scratch<'_> {
    #[inline]
    fn date(&self) -> Date {
        self.state.date()
    }

    #[inline]
    fn is_day_closed(&self) -> bool {
        self.state.is_day_closed()
    }

    fn date_limit(&self) -> u16 {
        self.state.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.state.feature_level()
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.read_asset(asset).0
    }

    fn has_symbol(&self, symbol: &str) -> bool {
        let is_new = self.pad.assets.written.values().any(|(_, record)| *record.listing.symbol.0 == *symbol);
        self.unguarded(is_new || self.state.has_symbol(symbol))
    }

    /// A rule never changes once it is installed.
    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.state.rule(rule).or_else(|| self.unguarded(None))
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.read_account(account).0
    }

    #[inline]
    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        let written = self.pad.authorities.written.get(&(account, broker));
        written.map_or_else(|| self.find_authority(account, broker).0, |it| it.1)
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.unguarded(self.pad.authority_keys.authorized(account, |from| from.seek(self.state)))
    }

    fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.read_row(key).0
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        let key = self.unguarded(self.pad.row_keys.next(from, |from| from.seek(self.state)))?;
        Some((key, self.row(key).expect("it was just found")))
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.now(self.cell(account, asset))
    }

    fn try_leg(&mut self, Leg { from, to, asset, amount }: Leg) -> bool {
        let is_covered = self.balance(from, asset) >= amount;
        if is_covered {
            self.shift(self.cell(from, asset), self.cell(to, asset), amount);
        }
        is_covered
    }

    fn write(&mut self, write: Write) {
        self.apply(&write);
    }
}

impl Scratch<'_> {
    pub fn apply(&mut self, write: &Write) {
        let (writer, state) = (self.writer, self.state);
        match *write {
            Write::Balance { account, asset, amount } => self.update(account, asset, |_| amount),
            Write::Credit { first, count, asset, amount } => {
                first.range(count).for_each(|account| self.update(account, asset, |now| now + amount));
            }
            Write::Accounts { first, count, record } => {
                self.pad
                    .accounts
                    .written
                    .extend(first.range(count).map(|account| (account, (writer, record))));
            }
            Write::Authority { account, broker, ref record } => {
                let (key, record) = ((account, broker), record.as_deref().copied());
                let replaced = self.pad.authorities.written.insert(key, (writer, record));
                match (replaced.map_or_else(|| self.find_authority(account, broker).0, |it| it.1), record) {
                    (None, Some(_)) => self.pad.authority_keys.insert(key, ()),
                    (Some(_), None) => self.pad.authority_keys.remove(key, (), |from| from.seek(state)),
                    _ => {}
                }
            }
            Write::Asset { asset, ref record } => {
                _ = self.pad.assets.written.insert(asset, (writer, record.clone()))
            }
            Write::Row(ref row) => {
                self.used_tables |= 1 << row.key.table as u32;
                if row.key.table.is_searched() {
                    if row.value.is_empty() {
                        self.pad.row_keys.remove(row.key, (), |from| from.seek(state));
                    } else {
                        self.pad.row_keys.insert(row.key, ());
                    }
                }
                self.pad.rows.written.insert(row.key, (writer, row.value.clone()));
            }
            // Each is its transaction's only write, so the batch goes on as if that had not been sent.
            Write::Rule { .. }
            | Write::Date(_)
            | Write::DayClosed(_)
            | Write::DateLimit(_)
            | Write::FeatureLevel(_) => self.unguarded(()),
        }
    }
}
