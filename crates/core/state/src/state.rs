//! One shard of the state, at one point in the sequence.

use std::{collections::BTreeMap, ops::RangeInclusive};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, PARTITIONS,
    Reserved, Row, RowKey, RuleId, Shard, Table, Transaction, View, Write,
};
use keelhaul_rules::Module;

use crate::{
    catalog::Catalog,
    page_table::{PREFETCH_BATCH, PageTable},
    prefetch::prefetch,
    rows::Rows,
    slot::{Holder, Slot},
};

/// A shard's accounts and rows, and the catalog. To a transaction, accounts outside the shard do not exist.
#[derive(Clone, Debug)]
pub struct State {
    shard: Shard,
    catalog: Catalog,
    accounts: PageTable,
    /// An account can give 65,536 of them. In a list of its own, each change would have to move all the rest.
    authorities: BTreeMap<(AccountId, BrokerId), Authority>,
    rows: Rows,
}

impl State {
    /// The state before the first transaction.
    pub fn genesis(shard: Shard) -> Self {
        let mut state = Self {
            shard,
            catalog: Catalog::default(),
            accounts: PageTable::default(),
            authorities: BTreeMap::new(),
            rows: Rows::default(),
        };
        state.apply(&Write::Accounts { first: AccountId::FEES, count: 1, record: Account::default() });
        state
    }

    /// Which accounts it holds.
    pub fn shard(&self) -> Shard {
        self.shard
    }

    /// The date, the assets and the rules.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Makes a change, as far as it concerns this shard.
    pub fn apply(&mut self, write: &Write) {
        let shard = self.shard;
        let own =
            move |first: AccountId, count| first.range(count).filter(move |&account| shard.contains(account));
        match *write {
            Write::Balance { account, asset, amount } if shard.contains(account) => {
                self.accounts.opened(account).update(asset, |_| Some(amount.0));
            }
            Write::Credit { first, count, asset, amount } => own(first, count).for_each(|account| {
                self.credit(account, asset, amount);
            }),
            Write::Accounts { first, count, record } => {
                own(first, count).for_each(|account| self.accounts.allocate(account).record = Some(record));
            }
            Write::Authority { account, broker, ref record } if shard.contains(account) => {
                self.set_authority(account, broker, record.as_deref().copied());
            }
            Write::Row(ref row) if shard.contains(row.key.home()) => self.set_row(row),
            // The catalog ignores what is left of the writes to accounts, which are those of other shards.
            _ => self.catalog.apply(write),
        }
    }

    /// Makes many changes, a batch at a time, so that their cache misses overlap.
    pub fn apply_all(&mut self, writes: impl IntoIterator<Item = Write>) {
        let (mut writes, mut batch) = (writes.into_iter(), Vec::with_capacity(PREFETCH_BATCH));
        loop {
            batch.extend(writes.by_ref().take(PREFETCH_BATCH));
            if batch.is_empty() {
                return;
            }
            self.prefetch_balances(batch.iter().filter_map(|write| match *write {
                Write::Balance { account, asset, .. } => Some((account, asset)),
                _ => None,
            }));
            batch.drain(..).for_each(|write| self.apply(&write));
        }
    }

    /// Starts loading the balances that a batch of up to [`PREFETCH_BATCH`] transactions name.
    pub fn prefetch_for<'a>(&self, transactions: impl IntoIterator<Item = &'a Transaction>) {
        let mut balances = Vec::with_capacity(2 * PREFETCH_BATCH);
        for movement in transactions.into_iter().flat_map(Transaction::movements) {
            movement.accounts().for_each(|account| balances.push((account, movement.asset())));
        }
        self.prefetch_balances(balances.iter().copied());
    }

    /// Starts loading about [`PREFETCH_BATCH`] balances, with their accounts' records.
    pub fn prefetch_balances(&self, balances: impl Iterator<Item = (AccountId, AssetId)> + Clone) {
        self.accounts.prefetch_balances(balances);
    }

    /// Starts loading a batch of accounts that are about to be read whole.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId> + Clone) {
        let slots = accounts.filter_map(|account| self.slot(account));
        slots.clone().for_each(|slot| prefetch(slot));
        slots.for_each(|slot| slot.spill().prefetch_size());
    }

    /// Starts loading the records of about [`PREFETCH_BATCH`] assets.
    pub fn prefetch_assets(&self, assets: impl Iterator<Item = AssetId>) {
        assets.filter_map(|asset| self.asset(asset)).for_each(|record| prefetch(record));
    }

    /// About how many bytes of memory so many accounts and balances take.
    pub fn memory_for(accounts: u64, balances: u64) -> u64 {
        accounts * 64 + balances * 10
    }

    /// Opens an account with balances, which must be above 0 and in order of asset.
    pub fn load_account(&mut self, account: AccountId, record: Account, balances: &[(AssetId, Amount)]) {
        self.apply(&Write::Accounts { first: account, count: 1, record });
        balances.iter().for_each(|&(asset, amount)| self.apply(&Write::Balance { account, asset, amount }));
    }

    /// Moves one partition into a state of its own, with an empty catalog, so that another thread can write to it.
    pub fn take_partition(&mut self, partition: u16) -> Self {
        let mut taken = Self::genesis(Shard { index: partition, count: PARTITIONS });
        taken.apply_all(self.partition_writes(partition));
        self.clear(partition);
        taken
    }

    /// Replaces the partitions of `other`'s shard with `other`'s. Its catalog is ignored.
    pub fn adopt(&mut self, other: Self) {
        for partition in other.shard.partitions() {
            self.clear(partition);
            self.apply_all(other.partition_writes(partition));
        }
    }

    fn clear(&mut self, partition: u16) {
        self.accounts.clear(partition);
        self.authorities.retain(|(account, _), _| account.partition() != partition);
        self.rows.clear(partition);
    }

    /// An account, if it is open.
    pub fn holder(&self, account: AccountId) -> Option<Holder<'_>> {
        self.slot(account).filter(|slot| slot.record.is_some()).map(Holder)
    }

    /// A partition's open accounts in order, from an id on, which may be one of any partition.
    pub fn partition_accounts(
        &self,
        partition: u16,
        from: AccountId,
    ) -> impl Iterator<Item = (AccountId, Holder<'_>)> {
        let accounts =
            self.accounts.open(partition..partition + 1).skip_while(move |&(account, _)| account < from);
        accounts.map(|(account, slot)| (account, Holder(slot)))
    }

    /// A partition's rows of one table at these [places](RowKey::place), in order.
    pub fn partition_rows(
        &self,
        partition: u16,
        table: Table,
        places: RangeInclusive<u128>,
    ) -> impl Iterator<Item = (RowKey, &[u8])> {
        let rows = self.rows.map(table, partition).map(|map| map.range(places));
        rows.into_iter().flatten().map(move |(&place, value)| (RowKey::at(table, place), &**value))
    }

    /// An open account's record, and its balances above 0 in order of asset.
    pub fn holdings(&self, account: AccountId) -> Option<(Account, Vec<(AssetId, Amount)>)> {
        let slot = self.slot(account)?;
        Some((slot.record?, listed_balances(slot)))
    }

    /// The brokers that were given an account's authority, in order, each with its terms.
    pub fn authorities(&self, account: AccountId) -> impl Iterator<Item = (BrokerId, Authority)> {
        let given = self.authorities.range((account, BrokerId(0))..=(account, BrokerId(u16::MAX)));
        given.map(|(&(_, broker), &authority)| (broker, authority))
    }

    /// Every balance above 0, in order of account and then of asset.
    pub fn balances(&self) -> impl Iterator<Item = (AccountId, AssetId, Amount)> {
        self.accounts.open(0..PARTITIONS).flat_map(|(account, slot)| {
            listed_balances(slot).into_iter().map(move |(asset, amount)| (account, asset, amount))
        })
    }

    /// An owner's rows of one table, in order from a key on.
    pub fn rows_from(&self, first: RowKey) -> impl Iterator<Item = (RowKey, &[u8])> {
        self.rows.range(first..=first.last())
    }

    /// The rows from one key to another of the same table, in order.
    pub fn rows_between(&self, first: RowKey, last: RowKey) -> impl Iterator<Item = (RowKey, &[u8])> {
        self.rows.merged(first, last)
    }

    /// What is reserved of an account's balances, in order of asset.
    pub fn reserved_of(&self, account: AccountId) -> impl Iterator<Item = (AccountId, AssetId, Amount)> {
        self.rows_from(RowKey::first(Table::Reserved, account.0)).map(Reserved::in_row)
    }

    /// All that is reserved, in the order of [`Self::balances`].
    pub fn reserved(&self) -> impl Iterator<Item = (AccountId, AssetId, Amount)> {
        let owners = self.accounts.open(0..PARTITIONS).filter(|(_, slot)| slot.row_tables != 0);
        owners.flat_map(|(account, _)| self.reserved_of(account))
    }

    /// Writes that rebuild the catalog from genesis.
    pub fn catalog_writes(&self) -> impl Iterator<Item = Write> {
        let rules =
            self.catalog.rules().map(|(rule, module)| Write::Rule { rule, module: Box::new(module.clone()) });
        let assets = self
            .catalog
            .assets()
            .map(|(asset, record)| Write::Asset { asset, record: Box::new(record.clone()) });
        // The level comes first, so that a release which is too old learns it before it meets anything strange.
        let level = self.catalog.raised_feature_level().map(Write::FeatureLevel);
        level
            .into_iter()
            .chain([Write::Date(self.catalog.date()), Write::DateLimit(self.catalog.date_limit())])
            .chain(rules)
            .chain(assets)
    }

    /// Writes that rebuild a partition: its accounts, and then its rows. Each account's writes begin with its record.
    pub fn partition_writes(&self, partition: u16) -> impl Iterator<Item = Write> {
        let accounts = self.accounts.open(partition..partition + 1).flat_map(|(account, slot)| {
            let record = slot.record.map(|record| Write::Accounts { first: account, count: 1, record });
            let brokers = slot.has_authorities.then(|| self.authorities(account)).into_iter().flatten();
            let authorities = brokers.map(move |(broker, record)| Write::Authority {
                account,
                broker,
                record: Some(Box::new(record)),
            });
            let balances = listed_balances(slot).into_iter();
            let balances = balances.map(move |(asset, amount)| Write::Balance { account, asset, amount });
            record.into_iter().chain(authorities).chain(balances)
        });
        let rows = Table::ALL.iter().flat_map(move |&table| self.rows.all(table, partition));
        accounts.chain(rows.map(|(key, value)| Write::Row(Box::new(Row { key, value: value.into() }))))
    }

    /// Writes that rebuild all of it from genesis. Equal states give equal writes.
    pub fn writes(&self) -> impl Iterator<Item = Write> {
        self.catalog_writes()
            .chain(self.shard.partitions().flat_map(|partition| self.partition_writes(partition)))
    }

    #[inline]
    fn slot(&self, account: AccountId) -> Option<&Slot> {
        self.accounts.slot(account)
    }

    /// Applies a leg if the payer holds enough, and returns the two balances as it left each.
    #[inline]
    pub fn transfer(&mut self, leg: Leg) -> Option<[Amount; 2]> {
        let left =
            self.accounts.opened(leg.from).update(leg.asset, |balance| balance.checked_sub(leg.amount.0))?;
        Some([left, self.credit(leg.to, leg.asset, leg.amount)])
    }

    #[inline]
    fn credit(&mut self, account: AccountId, asset: AssetId, amount: Amount) -> Amount {
        let credited = self.accounts.opened(account).update(asset, |balance| balance.checked_add(amount.0));
        credited.expect("no balance passes its asset's supply")
    }

    fn set_authority(&mut self, account: AccountId, broker: BrokerId, record: Option<Authority>) {
        match record {
            Some(record) => self.authorities.insert((account, broker), record),
            None => self.authorities.remove(&(account, broker)),
        };
        let has_authorities = record.is_some() || self.authorities(account).next().is_some();
        self.accounts.opened(account).has_authorities = has_authorities;
    }

    /// The search is kept out of the code of every leg, which in most venues never needs it.
    #[inline(never)]
    fn find_row(&self, key: RowKey) -> Option<&[u8]> {
        match table_bit(key.table) {
            Some(bit) if self.slot(key.home())?.row_tables & bit == 0 => None,
            _ => self.rows.map(key.table, key.home().partition())?.get(&key.place()).map(|value| &**value),
        }
    }

    fn set_row(&mut self, row @ Row { key, value }: &Row) {
        self.rows.apply(row);
        if let Some(bit) = table_bit(key.table) {
            let has_rows =
                !value.is_empty() || self.rows_from(RowKey::first(key.table, key.owner)).next().is_some();
            let tables = &mut self.accounts.opened(key.home()).row_tables;
            *tables = if has_rows { *tables | bit } else { *tables & !bit };
        }
    }
}

/// A table's bit in [`Slot::row_tables`], if it has one.
#[inline]
fn table_bit(table: Table) -> Option<u8> {
    1_u8.checked_shl(table as u32).filter(|_| table.is_by_account())
}

fn listed_balances(slot: &Slot) -> Vec<(AssetId, Amount)> {
    let mut balances = Vec::new();
    slot.list_balances(&mut balances);
    balances
}

impl View for State {
    #[inline]
    fn date(&self) -> Date {
        self.catalog.date()
    }

    #[inline]
    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.catalog.asset(asset)
    }

    fn date_limit(&self) -> u16 {
        self.catalog.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.catalog.feature_level()
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.catalog.rule(rule)
    }

    #[inline]
    fn account(&self, account: AccountId) -> Option<Account> {
        self.slot(account)?.record
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.authorities.get(&(account, broker)).copied()
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.authorities(account).map(|(broker, _)| broker).collect()
    }

    #[inline]
    fn row(&self, key: RowKey) -> Option<&[u8]> {
        if self.rows.is_used(key.table) { self.find_row(key) } else { None }
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        self.rows_from(from).next()
    }

    #[inline]
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.slot(account).map_or(Amount(0), |slot| slot.balance(asset))
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        self.transfer(leg).is_some()
    }

    fn write(&mut self, write: Write) {
        self.apply(&write);
    }
}
