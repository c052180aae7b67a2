//! The exact state while the workers have it: the catalog, the present batch's cells, the leases, and behind those the state.
//!
//! A write goes to its cell, if it has one, and to its lease, and to the state a little later. So a value is exact in the first of
//! those that has it, as no lease ends before the state has the write. A balance leaves its cell only at the end of a batch or a step.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use elsa::sync::FrozenMap;
use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, Row, RowKey,
    RowValue, RuleId, Shard, Table, View, Write,
};
use keelhaul_rules::Module;
use keelhaul_state::{Catalog, KeyOverlay, SearchKey, State, runs};

use super::{
    cells::{Amended, Cells, Globals, Holding, Kind, RecordCell},
    changes::Changes,
    leases::{Leases, Unseen, Version},
    phases::Phases,
};
use crate::serial_pass::Store;

pub(crate) struct Leased {
    /// It has the catalog, and no accounts.
    home: State,
    pub(super) phases: Phases,
    cells: Cells,
    amended: Amended,
    /// Whether the globals are those that the cells' runner read.
    are_globals_known: bool,
    /// What the cells of balances would be, but for the changes that have not left them.
    flushed: Vec<Amount>,
    accounts: Leases<AccountId, Account>,
    balances: Leases<Holding, Amount>,
    authorities: Leases<(AccountId, BrokerId), Option<Authority>>,
    /// A row that does not exist is empty.
    rows: Leases<RowKey, RowValue>,
    /// The assets whose records were written in the pinned versions.
    assets: Vec<(Version, AssetId)>,
    /// The authorities, and the rows of [searched](Table::is_searched) tables, that were made or removed in those versions.
    authority_keys: KeyOverlay<(AccountId, BrokerId), Version>,
    row_keys: KeyOverlay<RowKey, Version>,
    /// Rows that were read from the state since any lease last ended.
    far_rows: FrozenMap<RowKey, Box<RowValue>>,
    far_reads: AtomicU64,
    pinned: Unseen,
    /// The writes of the open version.
    outbox: Changes,
}

#[cold]
fn far<R>(phases: &Phases, count: &AtomicU64, account: AccountId, read: impl FnOnce(&State) -> R) -> R {
    count.fetch_add(1, Relaxed);
    phases.read(account, read)
}

impl Leased {
    /// `phases` must have the state that `home` has the catalog of. There is room for about so many transactions' writes.
    pub(super) fn new(home: State, phases: Phases, transactions: usize, seed: u64) -> Self {
        Self {
            home,
            phases,
            cells: Cells::default(),
            amended: Amended::default(),
            are_globals_known: false,
            flushed: Vec::new(),
            accounts: Leases::new(transactions / 4, AccountId, seed),
            balances: Leases::new(2 * transactions, |any| Holding::new(AccountId(any), AssetId(0)), seed),
            authorities: Leases::new(transactions / 4, |any| (AccountId(any), BrokerId(0)), seed),
            rows: Leases::new(transactions, |any| RowKey::first(Table::Reserved, any), seed),
            assets: Vec::new(),
            authority_keys: KeyOverlay::default(),
            row_keys: KeyOverlay::default(),
            far_rows: FrozenMap::new(),
            far_reads: AtomicU64::new(0),
            pinned: Unseen { seen: Version::FIRST, open: Version::FIRST.next() },
            outbox: Changes::default(),
        }
    }

    /// Takes the next batch's cells, and makes them exact. Its runner read a version that is no older than the leases reach.
    pub(super) fn admit(&mut self, cells: Cells, seen: Version) {
        let unseen = Unseen { seen, ..self.pinned };
        assert!(
            seen == self.pinned.seen || self.pinned.contains(seen),
            "the leases have all that a runner missed"
        );
        self.flush();
        self.cells = cells;
        let (Cells { globals, balances, accounts, assets, authorities, rows }, amended) =
            (&mut self.cells, &mut self.amended);
        self.are_globals_known = *globals == Globals::of(&self.home);
        amended.reset([accounts.keys.len(), assets.keys.len(), authorities.keys.len(), rows.keys.len()]);

        self.balances.correct(&balances.keys, &mut balances.values, unseen);
        self.flushed.clone_from(&balances.values);
        self.accounts.find_all(&accounts.keys, unseen, |place, &record| {
            amended.set(&mut accounts.values[place], Some(record), Kind::Account.at(place));
        });
        self.authorities.find_all(&authorities.keys, unseen, |place, &record| {
            amended.set_authority(&mut authorities.values, place, record);
        });
        self.rows.find_all(&rows.keys, unseen, |place, value| {
            amended.set(&mut rows.values[place], value.clone(), Kind::Row.at(place));
        });
        let changed = self.assets.iter().filter(|&&(version, _)| unseen.contains(version));
        changed.filter_map(|it| assets.place(it.1)).for_each(|place| amended.note(Kind::Asset.at(place)));
    }

    /// Whether these records, and the globals, are as the runner read them.
    #[inline]
    pub(super) fn are_known(&self, records: &[RecordCell]) -> bool {
        self.are_globals_known & !self.amended.has_any(records)
    }

    #[inline]
    pub(super) fn cell(&self, cell: u32) -> Amount {
        self.cells.balances.values[cell as usize]
    }

    /// Moves an amount from a cell that holds it. Returns that as a leg, and the two balances as it left each.
    #[inline]
    pub(super) fn shift(&mut self, from: u32, to: u32, amount: Amount) -> (Leg, [Amount; 2]) {
        let (balances, from, to) = (&mut self.cells.balances, from as usize, to as usize);
        let left = balances.values[from] - amount;
        balances.values[from] = left;
        balances.values[to] += amount;
        let (payer, payee) = (balances.keys[from], balances.keys[to]);
        (
            Leg { from: payer.account(), to: payee.account(), asset: payer.asset(), amount },
            [left, balances.values[to]],
        )
    }

    /// Leases the balances that have changed in their cells.
    fn flush(&mut self) {
        let (keys, values) = (&self.cells.balances.keys, &self.cells.balances.values);
        for ((&key, &amount), flushed) in keys.iter().zip(values).zip(&mut self.flushed) {
            if std::mem::replace(flushed, amount) != amount {
                self.balances.set(key, amount, self.pinned);
                self.outbox.of(key.account()).balances.push((key.account(), key.asset(), amount));
            }
        }
    }

    /// Gives the state every write so far.
    pub(super) fn scatter(&mut self) {
        self.flush();
        if self.outbox.len() > 0 {
            self.phases.write(self.outbox.take());
            self.pinned.open = self.pinned.open.next();
        }
    }

    /// How many versions are yet to be made in the state.
    pub(super) fn lead(&self) -> u32 {
        self.pinned.open.since(self.phases.version()) - 1
    }

    /// Unpins the writes of the versions through this one, which the state has, and every runner will have read.
    pub(super) fn release(&mut self, seen: Version) {
        if std::mem::replace(&mut self.pinned.seen, seen) == seen {
            return;
        }
        let pinned = self.pinned;
        self.accounts.release(pinned);
        self.balances.release(pinned);
        self.authorities.release(pinned);
        self.rows.release(pinned);
        self.assets.retain(|&(version, _)| pinned.contains(version));
        self.authority_keys.retain(|version| pinned.contains(version));
        self.row_keys.retain(|version| pinned.contains(version));
        self.far_rows.as_mut().clear();
    }

    #[inline]
    fn far<R>(&self, account: AccountId, read: impl FnOnce(&State) -> R) -> R {
        far(&self.phases, &self.far_reads, account, read)
    }

    #[inline]
    fn set_balance(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        let key = Holding::new(account, asset);
        if let Some(place) = self.cells.balances.place(key) {
            self.cells.balances.values[place] = amount;
        } else {
            self.balances.set(key, amount, self.pinned);
            self.outbox.of(account).balances.push((account, asset, amount));
        }
    }

    #[inline]
    fn credit(&mut self, account: AccountId, asset: AssetId, amount: Amount) -> Amount {
        let reached = self.balance(account, asset) + amount;
        self.set_balance(account, asset, reached);
        reached
    }

    fn set_account(&mut self, account: AccountId, record: Account) {
        if let Some(place) = self.cells.accounts.place(account) {
            self.amended.set(&mut self.cells.accounts.values[place], Some(record), Kind::Account.at(place));
        }
        self.accounts.set(account, record, self.pinned);
    }

    fn set_authority(&mut self, key @ (account, broker): (AccountId, BrokerId), record: Option<Authority>) {
        let place = self.cells.authorities.place(key);
        let known =
            place.map(|place| &self.cells.authorities.values[place]).or_else(|| self.authorities.get(key));
        if known.is_none_or(|known| known.is_some() != record.is_some()) {
            if record.is_some() {
                self.authority_keys.insert(key, self.pinned.open);
            } else {
                let seek =
                    |from: (_, _)| far(&self.phases, &self.far_reads, account, |state| from.seek(state));
                self.authority_keys.remove(key, self.pinned.open, seek);
            }
        }
        if let Some(place) = place {
            self.amended.set_authority(&mut self.cells.authorities.values, place, record);
        }
        self.authorities.set(key, record, self.pinned);
        self.outbox.of(account).authorities.push((account, broker, record));
    }

    fn set_row(&mut self, row @ &Row { key, ref value }: &Row) {
        self.are_globals_known &= self.home.uses(key.table);
        self.home.note_use(key.table);
        if key.table.is_searched() {
            if value.is_empty() {
                let seek =
                    |from: RowKey| far(&self.phases, &self.far_reads, key.home(), |state| from.seek(state));
                self.row_keys.remove(key, self.pinned.open, seek);
            } else {
                self.row_keys.insert(key, self.pinned.open);
            }
        }
        if let Some(place) = self.cells.rows.place(key) {
            self.amended.set(&mut self.cells.rows.values[place], value.clone(), Kind::Row.at(place));
        }
        self.rows.set(key, value.clone(), self.pinned);
        self.outbox.of(key.home()).rows.push(row.clone());
    }

    fn change_catalog(&mut self, write: &Write) {
        self.home.apply(write);
        self.are_globals_known &= self.cells.globals == Globals::of(&self.home);
        if let Write::Asset { asset, .. } = *write {
            self.cells
                .assets
                .place(asset)
                .into_iter()
                .for_each(|place| self.amended.note(Kind::Asset.at(place)));
            self.assets.push((self.pinned.open, asset));
        }
        self.outbox.catalog.push(write.clone());
    }

    /// The search is kept out of the code of every leg, which in most venues never needs it.
    #[inline(never)]
    fn find_row(&self, key: RowKey) -> Option<&[u8]> {
        let near =
            self.cells.rows.get(key).or_else(|| self.rows.get(key)).or_else(|| self.far_rows.get(&key));
        let far = || Box::new(self.far(key.home(), |state| state.row(key).unwrap_or_default().into()));
        Some(&near.unwrap_or_else(|| self.far_rows.insert(key, far()))[..]).filter(|value| !value.is_empty())
    }

    /// The first key from this one on that has a row. The state may lack the newest rows, and still have those just removed.
    fn first_key(&self, from: RowKey) -> Option<RowKey> {
        self.row_keys.next(from, |from| self.far(from.home(), |state| from.seek(state)))
    }
}

impl Store for Leased {
    #[inline]
    fn catalog(&self) -> &Catalog {
        self.home.catalog()
    }

    #[inline]
    fn transfer(&mut self, Leg { from, to, asset, amount }: Leg) -> Option<[Amount; 2]> {
        let left = Amount(self.balance(from, asset).0.checked_sub(amount.0)?);
        self.set_balance(from, asset, left);
        Some([left, self.credit(to, asset, amount)])
    }

    fn apply(&mut self, write: &Write) {
        match *write {
            Write::Balance { account, asset, amount } => self.set_balance(account, asset, amount),
            Write::Credit { first, count, asset, amount } => {
                first.range(count).for_each(|account| _ = self.credit(account, asset, amount));
            }
            Write::Accounts { first, count, record } => {
                first.range(count).for_each(|account| self.set_account(account, record));
                for (first, count) in runs(Shard::WHOLE, first, count) {
                    self.outbox.of(first).accounts.push((first, count, record));
                }
            }
            Write::Authority { account, broker, ref record } => {
                self.set_authority((account, broker), record.as_deref().copied());
            }
            Write::Row(ref row) => self.set_row(row),
            Write::Asset { .. }
            | Write::Rule { .. }
            | Write::Date(_)
            | Write::DateLimit(_)
            | Write::FeatureLevel(_)
            | Write::DayClosed(_) => self.change_catalog(write),
        }
    }

    #[inline]
    fn far_reads(&self) -> u64 {
        self.far_reads.load(Relaxed)
    }
}

impl View for Leased {
    #[inline]
    fn date(&self) -> Date {
        self.home.date()
    }

    #[inline]
    fn is_day_closed(&self) -> bool {
        self.home.is_day_closed()
    }

    fn date_limit(&self) -> u16 {
        self.home.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.home.feature_level()
    }

    #[inline]
    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.home.asset(asset)
    }

    fn has_symbol(&self, symbol: &str) -> bool {
        self.home.has_symbol(symbol)
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.home.rule(rule)
    }

    #[inline]
    fn account(&self, account: AccountId) -> Option<Account> {
        let near = self
            .cells
            .accounts
            .get(account)
            .copied()
            .or_else(|| self.accounts.get(account).copied().map(Some));
        near.unwrap_or_else(|| self.far(account, |state| state.account(account)))
    }

    #[inline]
    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        let near =
            self.cells.authorities.get((account, broker)).or_else(|| self.authorities.get((account, broker)));
        near.copied().unwrap_or_else(|| self.far(account, |state| state.authority(account, broker)))
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.authority_keys.authorized(account, |from| self.far(account, |state| from.seek(state)))
    }

    #[inline]
    fn row(&self, key: RowKey) -> Option<&[u8]> {
        if self.home.uses(key.table) { self.find_row(key) } else { None }
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        assert!(from.table.is_searched(), "only some tables are searched");
        let key = self.home.uses(from.table).then(|| self.first_key(from))??;
        Some((key, self.row(key).expect("it was just found")))
    }

    #[inline]
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let key = Holding::new(account, asset);
        let near = self.cells.balances.get(key).or_else(|| self.balances.get(key));
        near.copied().unwrap_or_else(|| self.far(account, |state| state.balance(account, asset)))
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        self.transfer(leg).is_some()
    }

    fn write(&mut self, write: Write) {
        self.apply(&write);
    }
}
