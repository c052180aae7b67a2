//! The exact state while the shards own it: the catalog, the leases, and behind those the shards.
//!
//! A write goes to its lease at once, and to its shard a little later. So a value is exact if it is leased, and otherwise the
//! shard's is. That holds for as long as no lease ends before its shard has made the write.

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, Row, RowKey,
    RowValue, RuleId, Shard, Table, View, Write,
};
use keelhaul_rules::Module;
use keelhaul_scheduler::Ticket;
use keelhaul_state::{Catalog, Gathered, State, Summary, prefetch, runs};

use super::{
    leases::Leases,
    shards::{ByShard, Changes, Shards, shard_of},
};
use crate::serial_pass::Store;

/// The shards, and a count of the reads that had to lock one.
struct Far {
    shards: Shards,
    count: AtomicU64,
}

impl Far {
    #[cold]
    fn read<R>(&self, account: AccountId, read: impl FnOnce(&State) -> R) -> R {
        self.count.fetch_add(1, Relaxed);
        self.shards.read(account, read)
    }

    fn summary(&self, account: AccountId) -> Summary {
        self.read(account, |shard| shard.summary(account))
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.read(account, |shard| shard.balance(account, asset))
    }
}

/// One word hashes and compares in a fraction of the time that a pair does.
#[inline]
fn word(account: AccountId, asset: AssetId) -> u64 {
    u64::from(account.0) << u32::BITS | u64::from(asset.0)
}

fn prefetch_lists(Gathered { accounts, balances, authorities, rows }: &Gathered) {
    fn lines<T>(list: &[T]) {
        (0..size_of_val(list)).step_by(64).for_each(|byte| prefetch(list.as_ptr().wrapping_byte_add(byte)));
    }
    lines(accounts);
    lines(balances);
    lines(authorities);
    lines(rows);
}

pub(crate) struct Leased {
    /// It has the catalog, and no accounts.
    home: State,
    far: Far,
    accounts: Leases<AccountId, Summary>,
    balances: Leases<u64, Amount>,
    authorities: Leases<(AccountId, BrokerId), Option<Authority>>,
    /// A row that does not exist is empty.
    rows: Leases<RowKey, RowValue>,
    /// The authorities that were given lately, and that their shards may lack.
    new_authorities: BTreeSet<(AccountId, BrokerId)>,
    /// The rows of [searched](Table::is_searched) tables that exist, and that their shards may lack.
    new_rows: BTreeSet<RowKey>,
    /// The writes that the shards are yet to be given.
    outbox: ByShard<Changes>,
    /// The writes that they were given in the previous term, and in this one.
    scattered: [Vec<Ticket<()>>; 2],
}

impl Leased {
    /// The shards must have all of the partitions that `home` had.
    pub fn new(home: State, shards: Shards, batch_size: usize, seed: u64) -> Self {
        // This suits batches of 512. Smaller ones get far less, so that tests evict and spill.
        let buckets = batch_size * batch_size / 8;
        Self {
            home,
            far: Far { shards, count: AtomicU64::new(0) },
            accounts: Leases::new(buckets / 2, AccountId(0), seed),
            balances: Leases::new(buckets, 0, seed),
            authorities: Leases::new(buckets / 4, (AccountId(0), BrokerId(0)), seed),
            rows: Leases::new(buckets / 4, RowKey::first(Table::Reserved, 0), seed),
            new_authorities: BTreeSet::new(),
            new_rows: BTreeSet::new(),
            outbox: Default::default(),
            scattered: Default::default(),
        }
    }

    #[inline]
    pub fn home(&self) -> &State {
        &self.home
    }

    pub fn shards(&self) -> &Shards {
        &self.far.shards
    }

    /// Takes what the shards gathered after they were given all writes from before the previous term.
    pub fn admit(&mut self, gathered: Vec<Gathered>) {
        // Other cores wrote them, so each shard's are loaded while those of the one before are taken.
        let mut gathered = gathered.into_iter().peekable();
        while let Some(next) = gathered.next() {
            gathered.peek().into_iter().for_each(prefetch_lists);
            self.admit_one(next);
        }
    }

    fn admit_one(&mut self, Gathered { accounts, balances, authorities, rows }: Gathered) {
        self.accounts.prefetch(accounts.iter().map(|it| it.0));
        self.balances.prefetch(balances.iter().map(|&((account, asset), _)| word(account, asset)));
        self.authorities.prefetch(authorities.iter().map(|it| it.0));
        self.rows.prefetch(rows.iter().map(|it| it.0));
        self.accounts.admit(accounts);
        self.balances
            .admit(balances.into_iter().map(|((account, asset), amount)| (word(account, asset), amount)));
        self.authorities.admit(authorities);
        self.rows.admit(rows);
    }

    /// Gives the shards every write so far.
    pub fn scatter(&mut self) {
        for (shard, writes) in self.outbox.iter_mut().enumerate().filter(|(_, writes)| !writes.is_empty()) {
            self.scattered[1].push(self.far.shards.scatter(shard, writes.take()));
        }
    }

    pub fn has_scattered_all(&self) -> bool {
        self.outbox.iter().all(Changes::is_empty)
    }

    /// Ends the leases that were not renewed in this term.
    pub fn begin_term(&mut self) {
        self.scatter();
        self.scattered[0].drain(..).for_each(Ticket::wait);
        self.scattered.swap(0, 1);
        self.accounts.begin_term();
        self.balances.begin_term();
        self.authorities.begin_term();
        self.rows.begin_term();
        self.new_authorities.retain(|&key| self.authorities.leased(key).is_some());
        self.new_rows.retain(|&key| self.rows.leased(key).is_some());
    }

    fn set_row(&mut self, &Row { key, ref value }: &Row) {
        self.home.note_use(key.table);
        if key.table.is_by_account() {
            self.summary_mut(key.home()).note_row(key.table);
        }
        if key.table.is_searched() {
            _ = if value.is_empty() { self.new_rows.remove(&key) } else { self.new_rows.insert(key) };
        }
        self.rows.set(key, value.clone());
    }

    #[inline]
    fn credit(&mut self, account: AccountId, asset: AssetId, amount: Amount) -> Amount {
        let credited = self.update(account, asset, |balance| balance.checked_add(amount.0));
        credited.expect("no balance passes its asset's supply")
    }

    #[inline]
    fn update(
        &mut self,
        account: AccountId,
        asset: AssetId,
        change: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<Amount> {
        let balance = self.balances.get_mut(word(account, asset), || self.far.balance(account, asset));
        let amount = Amount(change(balance.0)?);
        *balance = amount;
        self.outbox(account).balances.push((account, asset, amount));
        Some(amount)
    }

    #[inline]
    fn outbox(&mut self, account: AccountId) -> &mut Changes {
        &mut self.outbox[shard_of(account)]
    }

    #[inline]
    fn summary(&self, account: AccountId) -> Summary {
        *self.accounts.get(account, || self.far.summary(account))
    }

    #[inline]
    fn summary_mut(&mut self, account: AccountId) -> &mut Summary {
        self.accounts.get_mut(account, || self.far.summary(account))
    }

    /// The search is kept out of the code of every leg, which in most venues never needs it.
    #[inline(never)]
    fn find_row(&self, key: RowKey) -> Option<&[u8]> {
        if key.table.is_by_account() && !self.summary(key.home()).may_have_rows(key.table) {
            return None;
        }
        let far = || self.far.read(key.home(), |shard| shard.row(key).unwrap_or_default().into());
        Some(&self.rows.get(key, far)[..]).filter(|value| !value.is_empty())
    }

    /// The first key in a range that has a row. Its shard may lack the newest rows, and still have those just removed.
    fn first_key(&self, keys: RangeInclusive<RowKey>) -> Option<RowKey> {
        let is_there = |&key: &RowKey| self.rows.leased(key).is_none_or(|value| !value.is_empty());
        let from = *keys.start();
        let old = self.far.read(from.home(), |shard| shard.rows_from(from).map(|row| row.0).find(is_there));
        old.into_iter().chain(self.new_rows.range(keys).next().copied()).min()
    }
}

impl Store for Leased {
    #[inline]
    fn catalog(&self) -> &Catalog {
        self.home.catalog()
    }

    #[inline]
    fn transfer(&mut self, Leg { from, to, asset, amount }: Leg) -> Option<[Amount; 2]> {
        let left = self.update(from, asset, |balance| balance.checked_sub(amount.0))?;
        Some([left, self.credit(to, asset, amount)])
    }

    fn apply(&mut self, write: &Write) {
        match *write {
            Write::Balance { account, asset, amount } => {
                self.balances.set(word(account, asset), amount);
                self.outbox(account).balances.push((account, asset, amount));
            }
            Write::Credit { first, count, asset, amount } => {
                first.range(count).for_each(|account| _ = self.credit(account, asset, amount));
            }
            Write::Accounts { first, count, record } => {
                first.range(count).for_each(|account| self.summary_mut(account).record = Some(record));
                for (first, count) in runs(Shard::WHOLE, first, count) {
                    self.outbox(first).accounts.push((first, count, record));
                }
            }
            Write::Authority { account, broker, ref record } => {
                if self.authority(account, broker).is_none() {
                    self.summary_mut(account).note_authority();
                    self.new_authorities.insert((account, broker));
                }
                self.authorities.set((account, broker), record.as_deref().copied());
                self.outbox(account).authorities.push((account, broker, record.as_deref().copied()));
            }
            Write::Row(ref row) => {
                self.set_row(row);
                self.outbox(row.key.home()).rows.push(Row::clone(row));
            }
            Write::Asset { .. }
            | Write::Rule { .. }
            | Write::Date(_)
            | Write::DateLimit(_)
            | Write::FeatureLevel(_)
            | Write::DayClosed(_) => self.home.apply(write),
        }
    }

    #[inline]
    fn far_reads(&self) -> u64 {
        self.far.count.load(Relaxed)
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
        self.summary(account).record
    }

    #[inline]
    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        let far = || self.far.read(account, |shard| shard.authority(account, broker));
        self.summary(account).may_have_authorities().then(|| *self.authorities.get((account, broker), far))?
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        if !self.summary(account).may_have_authorities() {
            return Vec::new();
        }
        let mut brokers = BTreeSet::from_iter(self.far.read(account, |shard| shard.authorized(account)));
        brokers.extend(
            self.new_authorities
                .range((account, BrokerId(0))..=(account, BrokerId(u16::MAX)))
                .map(|key| key.1),
        );
        brokers.into_iter().filter(|&broker| self.authority(account, broker).is_some()).collect()
    }

    #[inline]
    fn row(&self, key: RowKey) -> Option<&[u8]> {
        if self.home.uses(key.table) { self.find_row(key) } else { None }
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        assert!(from.table.is_searched(), "only some tables are searched");
        let key = self.home.uses(from.table).then(|| self.first_key(from..=from.last()))??;
        Some((key, self.row(key).expect("it was just found")))
    }

    #[inline]
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        *self.balances.get(word(account, asset), || self.far.balance(account, asset))
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        self.transfer(leg).is_some()
    }

    fn write(&mut self, write: Write) {
        self.apply(&write);
    }
}
