//! The state after one block, with only those accounts in memory that are asked for.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashSet},
};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, PARTITIONS,
    Packer, RowKey, RowValue, RuleId, Shard, View, Write,
};
use keelhaul_image::{Piece, Section, Split, sift_accounts, writes_in};
use keelhaul_protocol::log::LogIndex;
use keelhaul_rules::Module;
use keelhaul_state::State;

use crate::{
    files::Files,
    records::ReadError,
    storage::{
        checkpoint::{Contents, Located, Manifest},
        segment::Segment,
    },
};

pub(super) struct SparseState {
    /// It has no accounts.
    pub catalog: State,
    pub rows: BTreeMap<RowKey, RowValue>,
    accounts: RefCell<Accounts>,
}

struct Accounts {
    state: State,
    loaded: HashSet<AccountId>,
    /// Each section's chunks in the checkpoint, and its writes since.
    sections: BTreeMap<Section, (Vec<Located>, Piece)>,
    files: Files,
    /// A view cannot fail, so this spoils all that was read.
    error: Option<ReadError>,
}

impl SparseState {
    /// `segments` lead from the checkpoint to the entry `through`, or further.
    pub fn read(
        checkpoint: &Manifest,
        segments: &[Segment],
        through: LogIndex,
        mut files: Files,
    ) -> Result<Self, ReadError> {
        let mut later = Vec::from_iter(checkpoint.sections().into_iter().map(|it| (it, Packer::default())));
        let mut after = checkpoint.position.index;
        for segment in segments {
            while after < through.min(segment.end.position.index) {
                let mut changes = segment.changes_after(&mut files, after)?;
                changes.retain(|it| it.end.index <= through);
                after = changes.last().expect("the segment's end lies ahead").end.index;
                let split = Split::new(changes.iter().map(|it| (&it.writes, &it.runs)), PARTITIONS);
                later.iter_mut().for_each(|((section, _), writes)| writes.append(split.of(*section)));
            }
        }
        assert_eq!(after, through, "the segments reach the entry");
        let sections =
            later.into_iter().map(|((it, chunks), mut writes)| (it, (chunks, Piece::Writes(writes.take()))));
        let [catalog, state] = [(); 2].map(|()| State::genesis(Shard::WHOLE));
        let accounts =
            Accounts { state, loaded: HashSet::new(), sections: sections.collect(), files, error: None };
        let mut sparse = Self { catalog, rows: BTreeMap::new(), accounts: accounts.into() };
        for section in Section::of(Shard::WHOLE) {
            for piece in
                sparse.accounts.get_mut().pieces(section, |it| !matches!(it, Contents::Accounts(..)))?
            {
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
            let pieces = accounts.pieces(Section::Partition(some[0].partition()), |_| true);
            let loaded = pieces.and_then(|pieces| Ok(sift_accounts(&mut accounts.state, &pieces, some)?));
            accounts.error = accounts.error.take().or(loaded.err());
        }
    }

    /// Fails if any account could not be read.
    pub fn check(&self) -> Result<(), ReadError> {
        self.accounts.borrow_mut().error.take().map_or(Ok(()), Err)
    }

    fn with<T>(&self, account: AccountId, read: impl FnOnce(&State) -> T) -> T {
        self.load([account]);
        read(&self.accounts.borrow().state)
    }
}

impl Accounts {
    fn pieces(&mut self, section: Section, is_wanted: fn(Contents) -> bool) -> Result<Vec<Piece>, ReadError> {
        let (chunks, later) = &self.sections[&section];
        let stored =
            chunks.iter().filter(|it| is_wanted(it.1.contents)).map(|it| it.read_piece(&mut self.files));
        stored.chain([Ok(later.clone())]).collect()
    }
}

macro_rules! from_catalog {
    ($($name:ident($($argument:ident: $type:ty)?) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $type)?) -> $result {
            self.catalog.$name($($argument)?)
        })*
    };
}

impl View for SparseState {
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
