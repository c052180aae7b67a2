//! Copying out of a shard what a batch of transactions will ask for, so that another thread can execute them.

use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, Authority, BrokerId, RowKey, RowValue, Table, View,
};

use crate::{
    PREFETCH_BATCH, State,
    holder::{Flag, Holder},
    memory::{Tree, push_if},
};

/// An account's record, and what else it may have. What it rules out needs no search.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    /// `None` if it is not open.
    pub record: Option<Account>,
    flags: u8,
}

impl Summary {
    #[inline]
    fn of(holder: Holder<'_>) -> Self {
        Self { record: Some(holder.record()), flags: holder.0.flags() }
    }

    /// Whether it may have given any authority.
    #[inline]
    pub fn may_have_authorities(self) -> bool {
        Flag::AUTHORITIES.is_in(self.flags)
    }

    /// Whether it may own rows of a table.
    #[inline]
    pub fn may_have_rows(self, table: Table) -> bool {
        Flag::rows(table).is_none_or(|flag| flag.is_in(self.flags))
    }

    /// Notes that one of its authorities was written.
    pub fn note_authority(&mut self) {
        self.flags = Flag::AUTHORITIES.added_to(self.flags);
    }

    /// Notes that one of its rows was written.
    pub fn note_row(&mut self, table: Table) {
        self.flags = Flag::rows(table).map_or(self.flags, |flag| flag.added_to(self.flags));
    }
}

/// What is wanted of one shard.
#[derive(Default)]
pub struct Wanted {
    /// Each with a broker whose authority over it is wanted too, unless that is the venue or its carrier.
    pub accounts: Vec<(AccountId, BrokerId)>,
    /// The rows [beside](RowKey::beside_balance) them are wanted too.
    pub balances: Vec<(AccountId, AssetId)>,
    /// Any other rows.
    pub rows: Vec<RowKey>,
}

impl Wanted {
    /// Whether it is nothing.
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty() && self.balances.is_empty() && self.rows.is_empty()
    }
}

/// What a shard held at one moment. A row that did not exist is empty.
#[derive(Default)]
#[expect(missing_docs, reason = "the fields are the state's own")]
pub struct Gathered {
    pub accounts: Vec<(AccountId, Summary)>,
    pub balances: Vec<((AccountId, AssetId), Amount)>,
    pub authorities: Vec<((AccountId, BrokerId), Option<Authority>)>,
    pub rows: Vec<(RowKey, RowValue)>,
}

/// So many searches go down together.
const CHUNK: usize = 2 * PREFETCH_BATCH;

impl State {
    /// What is known of an account without a search of its own entries.
    pub fn summary(&self, account: AccountId) -> Summary {
        self.holder(account).map(Summary::of).unwrap_or_default()
    }

    /// Copies what is wanted.
    pub fn gather(&self, Wanted { accounts, balances, mut rows }: Wanted) -> Gathered {
        let mut found = Gathered {
            accounts: Vec::with_capacity(accounts.len()),
            balances: Vec::with_capacity(balances.len()),
            ..Gathered::default()
        };
        balances.chunks(CHUNK).for_each(|keys| self.gather_balances(keys, &mut found, &mut rows));
        accounts.chunks(CHUNK).for_each(|keys| self.gather_accounts(keys, &mut found));
        for keys in rows.chunks(CHUNK) {
            self.prefetch_rows(keys.iter().copied());
            found.rows.extend(keys.iter().map(|&key| (key, self.row(key).unwrap_or_default().into())));
        }
        found
    }

    fn gather_balances(&self, keys: &[(AccountId, AssetId)], found: &mut Gathered, rows: &mut Vec<RowKey>) {
        let start = found.balances.len();
        found.balances.extend(keys.iter().map(|&key| (key, Amount(0))));
        let slots =
            Vec::from_iter(self.slots((start..).zip(keys).map(|(place, key)| (key.0, (key.1, place)))));
        let (searches, mut leaves) = (
            slots.iter().map(|&(slot, (asset, place))| (&slot.balances, asset, place)),
            Vec::with_capacity(keys.len()),
        );
        Tree::find_all(searches.collect(), |search, amount| push_if(!amount.is_null(), &mut leaves, search));
        for (leaf, asset, place) in leaves {
            found.balances[place].1 = *leaf.get(asset).expect("it was just found");
        }
        for &(slot, (asset, place)) in slots.iter().filter(|(slot, _)| slot.has(Flag::ANY_ROWS)) {
            let beside = RowKey::beside_balance(found.balances[place].0.0, asset);
            rows.extend(beside.into_iter().filter(|key| Summary::of(Holder(slot)).may_have_rows(key.table)));
        }
    }

    fn gather_accounts(&self, keys: &[(AccountId, BrokerId)], found: &mut Gathered) {
        let (start, mut relied_on) = (found.accounts.len(), Vec::new());
        found.accounts.extend(keys.iter().map(|key| (key.0, Summary::default())));
        let slots = Vec::from_iter(self.slots((0..).zip(keys).map(|(place, key)| (key.0, place))));
        for (holder, place) in slots.into_iter().map(|(slot, place): (_, usize)| (Holder(slot), place)) {
            found.accounts[start + place].1 = Summary::of(holder);
            let trader = keys[place].1;
            if holder.has_authorities() && trader != BrokerId::VENUE && trader != holder.record().broker {
                relied_on.push(keys[place]);
            }
        }
        self.prefetch_authorities(&relied_on);
        found.authorities.extend(relied_on.into_iter().map(|key| (key, self.authority(key.0, key.1))));
    }
}
