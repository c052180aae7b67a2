//! The accounts, authorities and rows of one partition, in memory that it shares with no other.
//!
//! Each kind has a trie by owner, and each owner a tree. Rows are only bytes here.

use std::{cmp::Ordering, ops::RangeInclusive};

use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, Authority, BrokerId, PARTITION_RUN, PARTITIONS, Row, RowKey, Table,
};

use crate::{
    holder::{Flag, Holder, Slot},
    memory::{Arena, ShortBytes, Tree, Trie, read_ahead},
    visits::count_visit,
};

/// So many accounts in a row are in one partition.
pub(crate) const RUN_ACCOUNTS: u32 = PARTITION_RUN;
const ROUND_ACCOUNTS: u32 = RUN_ACCOUNTS * PARTITIONS as u32;

/// An account's number among the ids of its partition.
#[inline]
pub(crate) fn place_of(account: AccountId) -> u32 {
    account.0 / ROUND_ACCOUNTS * RUN_ACCOUNTS + account.0 % RUN_ACCOUNTS
}

#[inline]
fn account_at(partition: u16, place: u32) -> AccountId {
    AccountId(
        place / RUN_ACCOUNTS * ROUND_ACCOUNTS + u32::from(partition) * RUN_ACCOUNTS + place % RUN_ACCOUNTS,
    )
}

/// How many ids of a partition are below an id of any partition.
fn places_below(partition: u16, AccountId(id): AccountId) -> u32 {
    let in_round = (id % ROUND_ACCOUNTS).saturating_sub(u32::from(partition) * RUN_ACCOUNTS);
    id / ROUND_ACCOUNTS * RUN_ACCOUNTS + in_round.min(RUN_ACCOUNTS)
}

/// What tells one owner's rows of a table apart, without padding.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub(crate) struct RowName {
    minor: u32,
    major: u64,
}

impl From<RowKey> for RowName {
    #[inline]
    fn from(RowKey { major, minor, .. }: RowKey) -> Self {
        Self { minor, major }
    }
}

impl Ord for RowName {
    /// One wide comparison needs no branch.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let number = |name: &Self| u128::from(name.major) << 64 | u128::from(name.minor);
        number(self).cmp(&number(other))
    }
}

impl PartialOrd for RowName {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// A tree for each owner that has any entry.
type ByOwner<K, V> = Trie<Tree<K, V>>;

/// Only this file changes its containers, and always with its own arena.
#[derive(Default)]
pub(crate) struct Partition {
    arena: Arena,
    accounts: Trie<Slot>,
    /// The place at which compaction goes on.
    compacted: u32,
    authorities: ByOwner<BrokerId, Authority>,
    rows: [Option<Box<ByOwner<RowName, ShortBytes>>>; Table::ALL.len()],
}

impl Partition {
    #[inline]
    pub fn arena(&self) -> &Arena {
        &self.arena
    }

    #[inline]
    pub fn accounts(&self) -> &Trie<Slot> {
        &self.accounts
    }

    #[inline]
    pub fn authorities(&self) -> &ByOwner<BrokerId, Authority> {
        &self.authorities
    }

    /// `None` if it has never had a row of that table.
    #[inline]
    pub fn rows(&self, table: Table) -> Option<&ByOwner<RowName, ShortBytes>> {
        self.rows[table as usize].as_deref()
    }

    /// Its accounts from an id on, given its own number.
    pub fn accounts_from(
        &self,
        number: u16,
        from: AccountId,
    ) -> impl Iterator<Item = (AccountId, Holder<'_>)> {
        let slots = self.accounts.range(places_below(number, from), u32::MAX);
        read_ahead(slots, |(_, slot)| slot.balances.prefetch_node())
            .map(move |(place, slot)| (account_at(number, place), Holder(slot)))
    }

    /// Its rows between two keys of one table, given its own number.
    pub fn rows_within(
        &self,
        number: u16,
        keys: RangeInclusive<RowKey>,
    ) -> impl Iterator<Item = (RowKey, &[u8])> {
        let (first, last) = keys.into_inner();
        let [from, through] = [first, last].map(|key| places_below(number, key.home()));
        let owners = self.rows(first.table).into_iter().flat_map(move |owners| owners.range(from, through));
        read_ahead(owners, |(_, rows)| rows.prefetch_node())
            .flat_map(move |(place, rows)| {
                rows_from(rows, first.max(RowKey::first(first.table, account_at(number, place).0)))
            })
            .take_while(move |&(key, _)| key <= last)
    }

    /// Opens accounts of one run, or replaces their records.
    #[inline]
    pub fn set_records(&mut self, first: AccountId, count: u32, record: Account) {
        let slots = self.accounts.fill(&mut self.arena, place_of(first), count);
        slots.iter_mut().for_each(|slot| slot.set_record(record));
    }

    /// Gives an account that has no balances its record and these.
    pub fn load(&mut self, account: AccountId, record: Account, balances: &[(AssetId, Amount)]) {
        assert!(
            balances.is_sorted_by(|one, next| one.0 < next.0)
                && balances.iter().all(|(_, amount)| amount.0 > 0)
        );
        let slot = self.accounts.get_or_default(&mut self.arena, place_of(account));
        assert_eq!(slot.width, 0, "an account is loaded once");
        slot.set_record(record);
        (slot.balances, slot.width) = (Tree::from_sorted(&mut self.arena, balances), balances.len() as u32);
    }

    /// Replaces a balance with what `change` makes of it, unless that is `None`. Returns the new balance.
    /// `moved` is shown each account whose balances may have moved.
    #[inline]
    pub fn update(
        &mut self,
        account: AccountId,
        asset: AssetId,
        change: impl FnOnce(u64) -> Option<u64>,
        mut moved: impl FnMut(AccountId),
    ) -> Option<Amount> {
        let slot = opened(&mut self.accounts, account);
        let held = slot.balances.get_mut(asset);
        let (amount, width) = (Amount(change(held.as_ref().map_or(0, |held| held.0))?), slot.width);
        match (held, amount.0) {
            (Some(held), 1..) => *held = amount,
            (Some(_), 0) => {
                slot.balances.remove(&mut self.arena, asset);
                slot.width -= 1;
            }
            (None, 1..) => {
                slot.balances.insert(&mut self.arena, asset, amount);
                slot.width += 1;
            }
            (None, 0) => {}
        }
        if slot.width != width {
            moved(account);
            if self.arena.wants_compaction() {
                self.compact(&mut |place| moved(account_at(account.partition(), place)));
            }
        }
        Some(amount)
    }

    /// Accounts that outgrow their chunks leave holes, which nothing may ever fill if a book is loaded one asset at a time.
    #[cold]
    fn compact(&mut self, moved: &mut dyn FnMut(u32)) {
        const ACCOUNTS: usize = 512;
        let slots = Vec::from_iter(self.accounts.range(self.compacted, u32::MAX).take(ACCOUNTS));
        Tree::prefetch_few(slots.iter().map(|(_, slot)| &slot.balances));
        let places = Vec::from_iter(slots.into_iter().map(|(place, _)| place));
        self.compacted = places.get(ACCOUNTS - 1).map_or(0, |last| last + 1);
        for place in places {
            self.accounts.get_mut(place).expect("it was just listed").balances.compact(&mut self.arena);
            moved(place);
        }
    }

    pub fn set_authority(&mut self, account: AccountId, broker: BrokerId, record: Option<Authority>) {
        let on_change = |has_any| opened(&mut self.accounts, account).set(Flag::AUTHORITIES, has_any);
        set_entry(&mut self.authorities, &mut self.arena, (account, broker), record, on_change);
    }

    pub fn set_row(&mut self, &Row { key, ref value }: &Row) {
        let value = (!value.is_empty()).then(|| ShortBytes::new(value, &mut self.arena));
        let on_change = |has_any| {
            if let Some(flag) = Flag::rows(key.table) {
                opened(&mut self.accounts, key.home()).set(flag, has_any);
            }
        };
        let owners = self.rows[key.table as usize].get_or_insert_default();
        if let Some(replaced) = set_entry(owners, &mut self.arena, (key.home(), key.into()), value, on_change)
        {
            replaced.free(&mut self.arena);
        }
    }
}

#[inline]
fn opened(accounts: &mut Trie<Slot>, account: AccountId) -> &mut Slot {
    accounts.get_mut(place_of(account)).expect("only open accounts change")
}

/// One owner's rows, from a key of that owner's on.
#[inline]
pub(crate) fn rows_from(
    rows: &Tree<RowName, ShortBytes>,
    first: RowKey,
) -> impl Iterator<Item = (RowKey, &[u8])> {
    let entries = rows.iter_from(first.into()).inspect(count_visit);
    entries.map(move |(RowName { minor, major }, value)| (RowKey { major, minor, ..first }, value.as_slice()))
}

/// Sets or removes an entry, and returns the old one. `on_change` is told if the owner got its first, or lost its last.
#[inline]
fn set_entry<K: Copy + Ord, V>(
    owners: &mut ByOwner<K, V>,
    arena: &mut Arena,
    (owner, key): (AccountId, K),
    value: Option<V>,
    on_change: impl FnOnce(bool),
) -> Option<V> {
    let place = place_of(owner);
    match (owners.get_mut(place), value) {
        (Some(entries), Some(value)) => entries.insert(arena, key, value),
        (None, Some(value)) => {
            on_change(true);
            owners.get_or_default(arena, place).insert(arena, key, value)
        }
        (Some(entries), None) => {
            let removed = entries.remove(arena, key);
            if entries.is_empty() {
                owners.remove(arena, place);
                on_change(false);
            }
            removed
        }
        (None, None) => None,
    }
}

impl Clone for Partition {
    fn clone(&self) -> Self {
        fn copy<T: Default>(
            trie: &Trie<T>,
            arena: &mut Arena,
            clone: impl Fn(&T, &mut Arena) -> T,
        ) -> Trie<T> {
            let mut copy = Trie::default();
            trie.range(0, u32::MAX)
                .for_each(|(place, value)| *copy.get_or_default(arena, place) = clone(value, arena));
            copy
        }

        let mut arena = Arena::default();
        let accounts = copy(&self.accounts, &mut arena, |slot, arena| {
            slot.with_balances(slot.balances.clone_in(arena, &|&amount, _| amount))
        });
        let authorities =
            copy(&self.authorities, &mut arena, |given, arena| given.clone_in(arena, &|&it, _| it));
        let clone_row = |value: &ShortBytes, arena: &mut Arena| ShortBytes::new(value.as_slice(), arena);
        let rows = self.rows.each_ref().map(|owners| {
            Some(Box::new(copy(owners.as_ref()?, &mut arena, |rows, arena| rows.clone_in(arena, &clone_row))))
        });
        Self { arena, accounts, compacted: 0, authorities, rows }
    }
}
