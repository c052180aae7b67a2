//! The state after one block, with only those accounts in memory that are asked for.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashSet},
    io,
};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, PARTITIONS,
    Packer, RowKey, RowValue, RuleId, Shard, View, Write,
};
use keelhaul_image::{Piece, Section, Split, sift_accounts, writes_in};
use keelhaul_rules::Module;
use keelhaul_state::State;

use super::job::{Call, Host};

pub(super) struct SparseState<'a> {
    /// It has no accounts.
    pub catalog: State,
    pub rows: BTreeMap<RowKey, RowValue>,
    accounts: RefCell<Accounts<'a>>,
}

struct Accounts<'a> {
    state: State,
    loaded: HashSet<AccountId>,
    /// Each section's writes since the checkpoint.
    later: BTreeMap<Section, Piece>,
    host: Host<'a>,
    /// A view cannot fail, so this spoils all that was read.
    error: Option<io::Error>,
}

impl<'a> SparseState<'a> {
    pub fn read(host: Host<'a>) -> io::Result<Self> {
        let mut later = Vec::from_iter(Section::of(Shard::WHOLE).map(|it| (it, Packer::default())));
        while let changes = host(Call::Changes)?.unwrap_changes()
            && !changes.is_empty()
        {
            let split = Split::new(changes.iter().map(|(writes, runs)| (writes, runs)), PARTITIONS);
            later.iter_mut().for_each(|(section, writes)| writes.append(split.of(*section)));
        }
        let later = later.into_iter().map(|(it, mut writes)| (it, Piece::Writes(writes.take()))).collect();
        let [catalog, state] = [(); 2].map(|()| State::genesis(Shard::WHOLE));
        let accounts = Accounts { state, loaded: HashSet::new(), later, host, error: None };
        let mut sparse = Self { catalog, rows: BTreeMap::new(), accounts: accounts.into() };
        for section in Section::of(Shard::WHOLE) {
            for piece in sparse.accounts.get_mut().pieces(section, false)? {
                writes_in(&piece)?
                    .iter()
                    .filter(|it| accounts_of(it).is_none())
                    .for_each(|it| sparse.write(it));
            }
        }
        Ok(sparse)
    }

    /// Reads some accounts ahead. Any other costs a pass over its partition when it is first asked for.
    pub fn load(&self, wanted: impl IntoIterator<Item = AccountId>) {
        let accounts = &mut *self.accounts.borrow_mut();
        let mut new = Vec::from_iter(wanted.into_iter().filter(|&it| accounts.loaded.insert(it)));
        new.sort_unstable_by_key(|&it| (it.partition(), it));
        for some in new.chunk_by(|a, b| a.partition() == b.partition()) {
            let pieces = accounts.pieces(Section::Partition(some[0].partition()), true);
            let loaded = pieces.and_then(|pieces| sift_accounts(&mut accounts.state, &pieces, some));
            accounts.error = accounts.error.take().or(loaded.err());
        }
    }

    /// Fails if any account could not be read.
    pub fn check(&self) -> io::Result<()> {
        self.accounts.borrow_mut().error.take().map_or(Ok(()), Err)
    }

    fn with<T>(&self, account: AccountId, read: impl FnOnce(&State) -> T) -> T {
        self.load([account]);
        read(&self.accounts.borrow().state)
    }
}

impl Accounts<'_> {
    fn pieces(&mut self, section: Section, with_accounts: bool) -> io::Result<Vec<Piece>> {
        let stored = (self.host)(Call::Section { section, with_accounts })?.unwrap_pieces();
        Ok(stored.into_iter().map(|(_, piece)| piece).chain([self.later[&section].clone()]).collect())
    }
}

macro_rules! from_catalog {
    ($($name:ident($($argument:ident: $type:ty)?) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $type)?) -> $result {
            self.catalog.$name($($argument)?)
        })*
    };
}

impl View for SparseState<'_> {
    from_catalog! {
        date() -> Date;
        is_day_closed() -> bool;
        date_limit() -> u16;
        feature_level() -> FeatureLevel;
        asset(asset: AssetId) -> Option<&Asset>;
        has_symbol(symbol: &str) -> bool;
        rule(rule: RuleId) -> Option<&Module>;
    }

    fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.rows.get(&key).map(|value| &value[..])
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        self.rows.range(from..=from.last()).next().map(|(&key, value)| (key, &value[..]))
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.with(account, |state| state.account(account))
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.with(account, |state| state.authority(account, broker))
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.with(account, |state| state.authorized(account))
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.with(account, |state| state.balance(account, asset))
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        self.load([leg.from, leg.to]);
        self.accounts.get_mut().state.try_leg(leg)
    }

    fn write(&mut self, write: Write) {
        match (accounts_of(&write), write) {
            (Some((first, count)), write) => {
                self.load((0..count).map(|nth| AccountId(first.0 + nth)));
                self.accounts.get_mut().state.apply(&write);
            }
            (None, Write::Row(row)) if row.value.is_empty() => _ = self.rows.remove(&row.key),
            (None, Write::Row(row)) => _ = self.rows.insert(row.key, row.value),
            (None, write) => self.catalog.apply(&write),
        }
    }
}

/// The first of the accounts that a write changes, and how many they are.
fn accounts_of(write: &Write) -> Option<(AccountId, u32)> {
    match *write {
        Write::Balance { account, .. } | Write::Authority { account, .. } => Some((account, 1)),
        Write::Credit { first, count, .. } | Write::Accounts { first, count, .. } => Some((first, count)),
        _ => None,
    }
}
