//! The values that a batch of transactions has touched. Each has a place, by which plans name it without a search.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, Authority, BrokerId, Date, FeatureLevel, RowKey, RowValue, View,
};
use keelhaul_state::State;

/// A table keeps room for so many cells, however few the last batch had.
const KEPT_CELLS: usize = 2048;

/// An account and an asset. One word hashes and compares in a fraction of the time that a pair does.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Holding(u64);

impl Holding {
    #[inline]
    pub fn new(account: AccountId, asset: AssetId) -> Self {
        Self(u64::from(account.0) << u32::BITS | u64::from(asset.0))
    }

    #[inline]
    pub fn account(self) -> AccountId {
        AccountId((self.0 >> u32::BITS) as u32)
    }

    #[inline]
    pub fn asset(self) -> AssetId {
        AssetId(self.0 as u32)
    }
}

/// Those of one kind.
#[derive(smart_default::SmartDefault)]
pub(super) struct Column<K, V> {
    places: HashTable<u32>,
    /// It is seeded, as brokers choose the keys.
    hasher: RandomState,
    pub keys: Vec<K>,
    pub values: Vec<V>,
}

impl<K: Copy + Eq + Hash, V> Column<K, V> {
    #[inline]
    pub fn place(&self, key: K) -> Option<usize> {
        let found = self.places.find(self.hasher.hash_one(key), |&place| self.keys[place as usize] == key);
        found.map(|&place| place as usize)
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        self.place(key).map(|place| &self.values[place])
    }

    #[inline]
    pub fn place_or_add(&mut self, key: K, value: impl FnOnce() -> V) -> usize {
        self.place(key).unwrap_or_else(|| {
            let Self { places, hasher, keys, values } = self;
            let rehash = |&place: &u32| hasher.hash_one(keys[place as usize]);
            places.insert_unique(hasher.hash_one(key), keys.len() as u32, rehash);
            keys.push(key);
            values.push(value());
            keys.len() - 1
        })
    }

    /// Moves its cells to new memory, and keeps its own for the next batch.
    pub fn take<W>(&mut self, change: impl FnMut(V) -> W) -> Column<K, W> {
        let (places, keys) = (self.places.clone(), move_out(&mut self.keys));
        self.places.clear();
        // One huge batch must not make every later table slow to copy.
        if self.places.capacity() > 4 * keys.len() + KEPT_CELLS {
            self.places = HashTable::new();
        }
        Column {
            places,
            hasher: self.hasher.clone(),
            keys,
            values: self.values.drain(..).map(change).collect(),
        }
    }
}

/// Memory that another core has used is slow to write piecemeal. So a runner keeps its lists, and hands out copies.
pub(super) fn move_out<T>(list: &mut Vec<T>) -> Vec<T> {
    let mut moved = Vec::with_capacity(list.len());
    moved.append(list);
    moved
}

/// The kinds of value that a plan may rely on only if they have not changed at all.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Account,
    Asset,
    /// Plans read only an authority's mandate.
    Mandate,
    Row,
}

/// Names a cell of any of those kinds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RecordCell(u32);

impl Kind {
    const COUNT: usize = 4;

    #[inline]
    pub fn at(self, place: usize) -> RecordCell {
        RecordCell((place * Self::COUNT + self as usize) as u32)
    }
}

/// What any transaction may read, and only the venue changes, and seldom.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Globals {
    date: Date,
    is_day_closed: bool,
    date_limit: u16,
    level: FeatureLevel,
    used_tables: u32,
}

impl Globals {
    pub fn of(state: &State) -> Self {
        Self {
            date: state.date(),
            is_day_closed: state.is_day_closed(),
            date_limit: state.date_limit(),
            level: state.feature_level(),
            used_tables: state.used_tables(),
        }
    }
}

/// A runner gives them as they were in the state that it read. Once they are admitted they are exact.
#[derive(Default)]
pub(super) struct Cells {
    pub globals: Globals,
    pub balances: Column<Holding, Amount>,
    pub accounts: Column<AccountId, Option<Account>>,
    /// The ordered stage has their records in its catalog.
    pub assets: Column<AssetId, ()>,
    pub authorities: Column<(AccountId, BrokerId), Option<Authority>>,
    /// A row that does not exist is empty.
    pub rows: Column<RowKey, RowValue>,
}

/// Which records have been other than the runner found them.
#[derive(Default)]
pub(super) struct Amended(Vec<bool>);

impl Amended {
    /// Starts again, for columns of these lengths.
    pub fn reset(&mut self, lengths: [usize; Kind::COUNT]) {
        self.0.clear();
        self.0.resize(lengths.into_iter().max().unwrap_or(0) * Kind::COUNT, false);
    }

    #[inline]
    pub fn note(&mut self, cell: RecordCell) {
        self.0[cell.0 as usize] = true;
    }

    #[inline]
    pub fn set<V: PartialEq>(&mut self, held: &mut V, value: V, cell: RecordCell) {
        self.0[cell.0 as usize] |= *held != value;
        *held = value;
    }

    #[inline]
    pub fn set_authority(&mut self, all: &mut [Option<Authority>], place: usize, record: Option<Authority>) {
        let [mut old, new] =
            [std::mem::replace(&mut all[place], record), record].map(|it| it.map(|it| it.mandate()));
        self.set(&mut old, new, Kind::Mandate.at(place));
    }

    #[inline]
    pub fn has_any(&self, cells: &[RecordCell]) -> bool {
        cells.iter().fold(false, |any, cell| any | self.0[cell.0 as usize])
    }
}
