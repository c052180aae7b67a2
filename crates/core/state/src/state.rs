//! One shard of the state, at one point in the sequence.

use std::{
    fmt,
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use itertools::{Either, Itertools};
use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, PARTITIONS,
    Reserved, Row, RowKey, RuleId, Shard, Table, View, Write,
};
use keelhaul_rules::Module;

use crate::{
    PREFETCH_BATCH,
    catalog::Catalog,
    holder::Holder,
    memory::{ShortBytes, Tree},
    partition::{self, Partition, RUN_ACCOUNTS, RowName, place_of},
    prepared::Reader,
    shortcuts::Shortcuts,
    visits::count_visit,
};

/// A shard's accounts and rows, and the catalog. To a transaction, accounts outside the shard do not exist.
#[derive(Clone)]
pub struct State {
    shard: Shard,
    /// Copies share it until one of them changes it.
    catalog: Arc<Catalog>,
    /// Each is made when it is first written to.
    partitions: Box<[Option<Box<Partition>>; PARTITIONS as usize]>,
    /// A bit for each table that has ever had a row, so that asking a venue that does not use it costs one load.
    used_tables: u32,
    pub(crate) shortcuts: Shortcuts,
}

impl State {
    /// The state before the first transaction.
    pub fn genesis(shard: Shard) -> Self {
        let mut state = Self::empty(shard, Arc::default());
        state.apply(&Write::Accounts { first: AccountId::FEES, count: 1, record: Account::default() });
        state
    }

    fn empty(shard: Shard, catalog: Arc<Catalog>) -> Self {
        let partitions = Box::new([const { None }; _]);
        Self { shard, catalog, partitions, used_tables: 0, shortcuts: Shortcuts::default() }
    }

    /// Which accounts it holds.
    pub fn shard(&self) -> Shard {
        self.shard
    }

    /// The date, the assets and the rules.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// A state of no accounts, with a catalog that can change apart from this one's. It knows which tables are [used](Self::uses).
    pub fn copy_catalog(&mut self) -> Self {
        Arc::make_mut(&mut self.catalog).settle();
        Self { used_tables: self.used_tables, ..Self::empty(self.shard, Arc::new(self.catalog().clone())) }
    }

    /// About how many bytes of memory so many accounts and balances take.
    pub fn memory_for(accounts: u64, balances: u64) -> u64 {
        // Scattered ids soon need all of the tries' upper tables.
        const TABLES_BYTES: u64 = 24 << 20;
        accounts * 24 + balances * 14 + (accounts << 10).min(TABLES_BYTES)
    }

    /// How many bytes its accounts, balances, authorities and rows take.
    pub fn used_bytes(&self) -> u64 {
        self.partitions.iter().flatten().map(|partition| partition.arena().used_bytes() as u64).sum()
    }

    /// Makes a change, as far as it concerns this shard.
    pub fn apply(&mut self, write: &Write) {
        let shard = self.shard;
        match *write {
            Write::Balance { account, asset, amount } if shard.contains(account) => {
                self.update(account, asset, |_| Some(amount.0));
            }
            Write::Credit { first, count, asset, amount } => {
                for (first, count) in runs(shard, first, count) {
                    (0..count).for_each(|nth| _ = self.credit(AccountId(first.0 + nth), asset, amount));
                }
            }
            Write::Accounts { first, count, record } => {
                for (first, count) in runs(shard, first, count) {
                    self.shortcuts.slots.forget_beside(first);
                    self.partition_mut(first).set_records(first, count, record);
                }
            }
            Write::Authority { account, broker, ref record } if shard.contains(account) => {
                self.set_authority(account, broker, record.as_deref().copied());
            }
            Write::Row(ref row) if shard.contains(row.key.home()) => self.set_row(row),
            Write::Balance { .. } | Write::Authority { .. } | Write::Row(_) => {}
            _ => Arc::make_mut(&mut self.catalog).apply(write),
        }
    }

    /// Makes many changes, a batch at a time, so that their cache misses overlap.
    pub fn apply_all(&mut self, writes: impl IntoIterator<Item = Write>) {
        const BALANCES_MAX: usize = 16 * PREFETCH_BATCH;
        const OTHERS_MAX: usize = 2 * PREFETCH_BATCH;
        let (mut balances, mut others) = (Vec::new(), Vec::new());
        // Balances are quicker by themselves. They wait for the other writes, of which only a credit depends on them.
        let flush = |state: &mut Self, others: &mut Vec<Write>, balances: &mut Vec<_>| {
            if !others.is_empty() {
                state.prepare_writes(others);
                others.drain(..).for_each(|write| state.apply(&write));
            }
            state.set_balances(balances);
            balances.clear();
        };
        for write in writes {
            let must_follow = matches!(write, Write::Credit { .. }) && !balances.is_empty();
            if must_follow || balances.len() == BALANCES_MAX || others.len() == OTHERS_MAX {
                flush(self, &mut others, &mut balances);
            }
            match write {
                Write::Balance { account, asset, amount } if self.shard.contains(account) => {
                    balances.push((account, asset, amount));
                }
                Write::Balance { .. } => {}
                _ => others.push(write),
            }
        }
        flush(self, &mut others, &mut balances);
    }

    /// Opens an account with balances.
    ///
    /// # Panics
    /// If it has any already, or unless they are above 0 and in order of asset.
    pub fn load_account(&mut self, account: AccountId, record: Account, balances: &[(AssetId, Amount)]) {
        if self.shard.contains(account) {
            self.shortcuts.slots.forget_beside(account);
            self.partition_mut(account).load(account, record, balances);
        }
    }

    /// Moves one partition into a state of its own, with an empty catalog, so that another thread can write to it.
    pub fn take_partition(&mut self, partition: u16) -> Self {
        self.take_shard(Shard { index: partition, count: PARTITIONS })
    }

    /// The same for the partitions of a shard.
    pub fn take_shard(&mut self, shard: Shard) -> Self {
        static NO_CATALOG: LazyLock<Arc<Catalog>> = LazyLock::new(Arc::default);
        let mut taken = Self::empty(shard, NO_CATALOG.clone());
        for partition in shard.partitions().map(usize::from) {
            taken.partitions[partition] = self.partitions[partition].take();
        }
        (taken.used_tables, self.shortcuts) = (self.used_tables, Shortcuts::default());
        taken
    }

    /// Replaces the partitions of `other`'s shard with `other`'s. Its catalog is ignored.
    pub fn adopt(&mut self, mut other: Self) {
        for partition in other.shard.partitions().map(usize::from) {
            self.partitions[partition] = other.partitions[partition].take();
        }
        (self.used_tables, self.shortcuts) = (self.used_tables | other.used_tables, Shortcuts::default());
    }

    /// An account, if it is open.
    #[inline]
    pub fn holder(&self, account: AccountId) -> Option<Holder<'_>> {
        self.partition_of(account)?.accounts().get(place_of(account)).map(Holder)
    }

    /// An open account's record, and its balances above 0 in order of asset.
    pub fn holdings(&self, account: AccountId) -> Option<(Account, Vec<(AssetId, Amount)>)> {
        self.holder(account).map(|holder| (holder.record(), holder.balances().collect()))
    }

    /// The brokers that were given an account's authority, in order, each with its terms.
    pub fn authorities(&self, account: AccountId) -> impl Iterator<Item = (BrokerId, Authority)> {
        self.authorities_from(account, BrokerId(0))
    }

    pub(crate) fn authorities_from(
        &self,
        account: AccountId,
        first: BrokerId,
    ) -> impl Iterator<Item = (BrokerId, Authority)> {
        let given = self.given_by(account).into_iter().flat_map(move |given| given.iter_from(first));
        given.inspect(count_visit).map(|(broker, &authority)| (broker, authority))
    }

    /// A partition's open accounts in order, from an id on, which may be one of any partition.
    pub fn partition_accounts(
        &self,
        partition: u16,
        from: AccountId,
    ) -> impl Iterator<Item = (AccountId, Holder<'_>)> {
        let mut accounts =
            self.partitions[usize::from(partition)].as_ref().map(|it| it.accounts_from(partition, from));
        std::iter::from_fn(move || accounts.as_mut()?.next())
    }

    /// Every balance above 0, in order of account and then of asset.
    pub fn balances(&self) -> impl Iterator<Item = (AccountId, AssetId, Amount)> {
        let accounts = self.merged(|partition| self.partition_accounts(partition, AccountId(0)));
        accounts.flat_map(|(account, holder)| {
            holder.balances().map(move |(asset, amount)| (account, asset, amount))
        })
    }

    /// An owner's rows of one table, in order from a key on.
    pub fn rows_from(&self, first: RowKey) -> impl Iterator<Item = (RowKey, &[u8])> {
        self.rows_beside(first).into_iter().flat_map(move |rows| partition::rows_from(rows, first))
    }

    /// A partition's rows of one table at these [places](RowKey::place), in order.
    pub fn partition_rows(
        &self,
        partition: u16,
        table: Table,
        places: RangeInclusive<u128>,
    ) -> impl Iterator<Item = (RowKey, &[u8])> {
        let keys = RowKey::at(table, *places.start())..=RowKey::at(table, *places.end());
        let mut rows =
            self.partitions[usize::from(partition)].as_ref().map(|it| it.rows_within(partition, keys));
        std::iter::from_fn(move || rows.as_mut()?.next())
    }

    /// The rows from one key to another of the same table, in order.
    pub fn rows_between(&self, first: RowKey, last: RowKey) -> impl Iterator<Item = (RowKey, &[u8])> {
        if first.owner == last.owner {
            return Either::Left(self.rows_from(first).take_while(move |&(key, _)| key <= last));
        }
        Either::Right(self.merged(move |partition| {
            self.partition_rows(partition, first.table, first.place()..=last.place())
        }))
    }

    /// What is reserved of an account's balances, in order of asset.
    pub fn reserved_of(&self, account: AccountId) -> impl Iterator<Item = (AccountId, AssetId, Amount)> {
        self.rows_from(RowKey::first(Table::Reserved, account.0)).map(Reserved::in_row)
    }

    /// All that is reserved, in the order of [`Self::balances`].
    pub fn reserved(&self) -> impl Iterator<Item = (AccountId, AssetId, Amount)> {
        self.merged(|partition| self.partition_rows(partition, Table::Reserved, 0..=u128::MAX))
            .map(Reserved::in_row)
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
            .chain(self.catalog.closed_day().map(Write::DayClosed))
            .chain(rules)
            .chain(assets)
    }

    /// Writes that rebuild a partition: its accounts, and then its rows. Each account's writes begin with its record.
    pub fn partition_writes(&self, partition: u16) -> impl Iterator<Item = Write> {
        let accounts = self.partition_accounts(partition, AccountId(0)).flat_map(|(account, holder)| {
            let record = Write::Accounts { first: account, count: 1, record: holder.record() };
            let brokers = holder.has_authorities().then(|| self.authorities(account)).into_iter().flatten();
            let authorities = brokers.map(move |(broker, record)| Write::Authority {
                account,
                broker,
                record: Some(Box::new(record)),
            });
            let balances =
                holder.balances().map(move |(asset, amount)| Write::Balance { account, asset, amount });
            std::iter::once(record).chain(authorities).chain(balances)
        });
        let rows =
            Table::ALL.iter().flat_map(move |&table| self.partition_rows(partition, table, 0..=u128::MAX));
        accounts.chain(rows.map(|(key, value)| Write::Row(Box::new(Row { key, value: value.into() }))))
    }

    /// Writes that rebuild all of it from genesis. Equal states give equal writes.
    pub fn writes(&self) -> impl Iterator<Item = Write> {
        self.catalog_writes()
            .chain(self.used_partitions().flat_map(|partition| self.partition_writes(partition)))
    }

    /// Applies a leg if the payer holds enough, and returns the two balances as it left each.
    #[inline]
    pub fn transfer(&mut self, leg: Leg) -> Option<[Amount; 2]> {
        let left = self.update(leg.from, leg.asset, move |balance| balance.checked_sub(leg.amount.0))?;
        Some([left, self.credit(leg.to, leg.asset, leg.amount)])
    }

    #[inline]
    fn credit(&mut self, account: AccountId, asset: AssetId, amount: Amount) -> Amount {
        let credited = self.update(account, asset, move |balance| balance.checked_add(amount.0));
        credited.expect("no balance passes its asset's supply")
    }

    /// Replaces a balance with what `change` makes of it, unless that is `None`. Returns the new balance.
    #[inline]
    pub(crate) fn update(
        &mut self,
        account: AccountId,
        asset: AssetId,
        change: impl Fn(u64) -> Option<u64>,
    ) -> Option<Amount> {
        if let Some(held) = self.shortcuts.balances.get_mut((account, asset))
            && let amount @ 1.. = change(held.0)?
        {
            *held = Amount(amount);
            return Some(*held);
        }
        self.search_and_update(account, asset, change)
    }

    #[inline(never)]
    fn search_and_update(
        &mut self,
        account: AccountId,
        asset: AssetId,
        change: impl Fn(u64) -> Option<u64>,
    ) -> Option<Amount> {
        let partition =
            self.partitions[usize::from(account.partition())].as_mut().expect("only open accounts change");
        partition.update(account, asset, change, |moved| self.shortcuts.balances.forget(moved))
    }

    fn set_authority(&mut self, account: AccountId, broker: BrokerId, record: Option<Authority>) {
        if let Some((known, record)) = self.shortcuts.authorities.get_mut((account, broker)).zip(record) {
            *known = record;
        } else {
            self.shortcuts.authorities.forget(account);
            self.partition_mut(account).set_authority(account, broker, record);
        }
    }

    fn set_row(&mut self, row: &Row) {
        if !self.shortcuts.rows.get_mut(row.key).is_some_and(|known| known.overwrite(&row.value)) {
            self.note_use(row.key.table);
            self.shortcuts.rows.forget(row.key.home());
            self.partition_mut(row.key.home()).set_row(row);
        }
    }

    #[inline]
    pub(crate) fn reader(&self) -> Reader<'_> {
        Reader { state: self, shortcuts: &self.shortcuts }
    }

    #[inline]
    pub(crate) fn partition_of(&self, account: AccountId) -> Option<&Partition> {
        self.partitions[usize::from(account.partition())].as_deref()
    }

    #[inline]
    fn partition_mut(&mut self, account: AccountId) -> &mut Partition {
        #[cold]
        fn empty() -> Box<Partition> {
            Box::default()
        }
        self.partitions[usize::from(account.partition())].get_or_insert_with(empty)
    }

    fn used_partitions(&self) -> impl Iterator<Item = u16> {
        self.shard.partitions().filter(|&partition| self.partitions[usize::from(partition)].is_some())
    }

    /// Merges a sorted list of each partition. The lists are boxed, as the merge keeps moving them.
    fn merged<K: Ord, V, I: Iterator<Item = (K, V)>>(
        &self,
        list: impl Fn(u16) -> I,
    ) -> impl Iterator<Item = (K, V)> {
        self.used_partitions().map(list).map(Box::new).kmerge_by(|one, other| one.0 < other.0)
    }

    #[inline]
    pub(crate) fn given_by(&self, account: AccountId) -> Option<&Tree<BrokerId, Authority>> {
        self.partition_of(account)?.authorities().get(place_of(account))
    }

    /// Whether a table may have rows.
    #[inline]
    pub fn uses(&self, table: Table) -> bool {
        self.used_tables >> table as u32 & 1 != 0
    }

    /// The same for all tables, with a bit for each.
    #[inline]
    pub fn used_tables(&self) -> u32 {
        self.used_tables
    }

    /// Notes that a table has had a row, which may be in partitions that were taken.
    #[inline]
    pub fn note_use(&mut self, table: Table) {
        self.used_tables |= 1 << table as u32;
    }

    /// The rows with a key's table and owner.
    #[inline]
    pub(crate) fn rows_beside(&self, key: RowKey) -> Option<&Tree<RowName, ShortBytes>> {
        self.partition_of(key.home())?.rows(key.table)?.get(place_of(key.home()))
    }
}

/// The parts of a range of accounts that are in a shard, each within one partition: its first account, and how many.
pub fn runs(shard: Shard, first: AccountId, count: u32) -> impl Iterator<Item = (AccountId, u32)> {
    let (mut next, end) = (u64::from(first.0), (u64::from(first.0) + u64::from(count)).min(1 << u32::BITS));
    let all = std::iter::from_fn(move || {
        let start = next;
        next = (start + 1).next_multiple_of(RUN_ACCOUNTS.into()).min(end);
        (start < end).then(|| (AccountId(start as u32), (next - start) as u32))
    });
    all.filter(move |&(first, _)| shard.contains(first))
}

impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.writes()).finish()
    }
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

    #[inline]
    fn is_day_closed(&self) -> bool {
        self.catalog.is_day_closed()
    }

    fn has_symbol(&self, symbol: &str) -> bool {
        self.catalog.assets_named(symbol, AssetId(0)).next().is_some()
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
        self.reader().account(account)
    }

    #[inline]
    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.reader().authority(account, broker)
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.authorities(account).map(|(broker, _)| broker).collect()
    }

    #[inline]
    fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.reader().row(key)
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        self.rows_from(from).next()
    }

    #[inline]
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.reader().balance(account, asset)
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        self.transfer(leg).is_some()
    }

    fn write(&mut self, write: Write) {
        self.apply(&write);
    }
}
