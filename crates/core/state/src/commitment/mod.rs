//! The state root: a Merkle commitment to all of the state. docs/reference/state-root.md gives its bytes.
//!
//! Two kinds of tree make it up. Accounts sit at fixed places in a `quad` tree, whose first four levels choose the
//! partition, and of which an `account_tree` keeps only the nodes that branch. An account's balances, the assets, the rules
//! and each partition's keyed `rows` are each a sorted `list`, whose hashes a `forest` keeps. The rows are joined with the
//! catalog and not with the accounts, so that a balance's proof is the same with and without them.
//!
//! Both are rehashed a level at a time, so that the hashes share vector `lanes` and the cache misses overlap.
//! Partitions share nothing, so a large update gives them to several threads.

mod account_tree;
mod arena;
mod catalog;
mod forest;
mod lanes;
mod leaf;
mod list;
mod partition;
mod proof;
mod quad;
mod row_proof;
mod rows;
mod stale;

use std::{sync::Mutex, thread};

use keelhaul_clearing::{AccountId, AssetId, PARTITIONS, Shard, Write};
pub use proof::{BalanceProof, PartitionPath};
pub use row_proof::{NoRowsProof, RowProof};

use crate::state::State;
use catalog::CatalogTree;
use lanes::Lanes;
use partition::PartitionTree;
use quad::EMPTY;

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

/// So many accounts, balances or rows take some 10 ms, which is worth starting a thread for.
const WORK_PER_THREAD: usize = 1 << 15;
/// So many take a few tenths of a second.
const GENTLE_WORK_PER_THREAD: usize = 1 << 20;
const THREADS_MAX: usize = 8;

/// The hashes of one shard. Its first [`update`](Self::update) hashes a whole state. From then on, tell it of every write
/// with [`touch`](Self::touch), and update it before asking for a root or a proof.
#[derive(Clone, Debug)]
pub struct Commitment {
    shard: Shard,
    /// None before the first update. Then one for each partition, which is `None` for those of other shards.
    partitions: Vec<Option<PartitionTree>>,
    catalog: CatalogTree,
}

impl Commitment {
    /// One that has hashed nothing yet.
    pub fn new(shard: Shard) -> Self {
        Self { shard, partitions: Vec::new(), catalog: CatalogTree::default() }
    }

    /// Whether it has never been updated.
    pub fn is_new(&self) -> bool {
        self.partitions.is_empty()
    }

    /// Notes what a write makes stale, as far as it concerns this shard. It hashes nothing.
    #[inline]
    pub fn touch(&mut self, write: &Write) {
        match *write {
            _ if self.is_new() => {}
            Write::Balance { account, asset, .. } => self.at(account, |it| it.touch_balance(account, asset)),
            Write::Credit { first, count, asset, .. } => {
                first
                    .range(count)
                    .for_each(|account| self.at(account, |it| it.touch_balance(account, asset)));
            }
            Write::Accounts { first, count, .. } => {
                first.range(count).for_each(|account| self.at(account, |it| it.touch_record(account)));
            }
            Write::Authority { account, .. } => self.at(account, |it| it.touch_authority(account)),
            Write::Asset { asset, .. } => self.catalog.touch_asset(asset),
            Write::Rule { rule, .. } => self.catalog.touch_rule(rule),
            Write::Row(ref row) => self.at(row.key.home(), |it| it.rows.touch(row.key)),
            // These are read anew at every update.
            Write::Date(_) | Write::DayClosed(_) | Write::DateLimit(_) | Write::FeatureLevel(_) => {}
        }
    }

    /// Rehashes what is stale. If that is much, it starts threads, which have the caller's priority.
    pub fn update(&mut self, state: &State) {
        self.update_on(self.threads(state, WORK_PER_THREAD), state);
    }

    /// The same on fewer threads, so that it takes longer and crowds out nothing.
    pub fn update_gently(&mut self, state: &State) {
        self.update_on(self.threads(state, GENTLE_WORK_PER_THREAD), state);
    }

    fn update_on(&mut self, threads: usize, state: &State) {
        let is_new = self.is_new();
        if is_new {
            self.partitions = vec![None; PARTITIONS.into()];
            for number in self.shard.partitions() {
                self.partitions[usize::from(number)] = Some(PartitionTree::new(number));
            }
        }
        let stale = Mutex::new(self.partitions.iter_mut().flatten().filter(|it| is_new || it.work() > 0));
        let hash_partitions = |lanes: &mut Lanes| {
            for partition in std::iter::from_fn(|| stale.lock().expect("taking one does not panic").next()) {
                if is_new { partition.build(state, lanes) } else { partition.update(state, lanes) }
            }
        };
        thread::scope(|scope| {
            // A thread that cannot be started leaves its share to the others.
            for _ in 1..threads {
                _ = thread::Builder::new().spawn_scoped(scope, || hash_partitions(&mut Lanes::default()));
            }
            if is_new {
                self.catalog.touch_all(state.catalog());
            }
            let lanes = &mut Lanes::default();
            self.catalog.update(state, lanes);
            hash_partitions(lanes);
        });
    }

    fn threads(&self, state: &State, work_per_thread: usize) -> usize {
        let work = if self.is_new() {
            let accounts =
                self.shard.partitions().flat_map(|number| state.partition_accounts(number, AccountId(0)));
            accounts.take(THREADS_MAX * work_per_thread).count() + state.catalog().asset_count()
        } else {
            self.partitions.iter().flatten().map(PartitionTree::work).sum::<usize>() + self.catalog.work()
        };
        match (work / work_per_thread).min(THREADS_MAX) {
            0 | 1 => 1,
            wanted => wanted.min(thread::available_parallelism().map_or(1, usize::from)),
        }
    }

    /// The root of each of the shard's partitions, in order. If the shard has any rows, the root of each partition's rows
    /// follows, so that the list is twice as long.
    ///
    /// # Panics
    /// If anything is stale.
    pub fn partition_roots(&self) -> Vec<Hash> {
        assert!(!self.is_new(), "the commitment is updated before it is read");
        let partitions = self.partitions.iter().flatten();
        let rows = Vec::from_iter(partitions.clone().map(|partition| partition.rows.root()));
        let has_rows = rows.iter().any(|root| *root != EMPTY);
        partitions.map(PartitionTree::root).chain(rows.into_iter().filter(|_| has_rows)).collect()
    }

    /// The root of the date, the assets and the rules, as of the last finished update.
    pub fn catalog_root(&self) -> Hash {
        self.catalog.root()
    }

    /// The path from a balance to its partition's root. The balance may be 0, and the account not open.
    ///
    /// # Panics
    /// If the account's partition is stale, or another shard's.
    pub fn prove(&self, state: &State, account: AccountId, asset: AssetId) -> PartitionPath {
        let partition = self.partitions[usize::from(account.partition())].as_ref();
        partition.expect("a shard proves only its own accounts").prove(state, account, asset)
    }

    #[inline]
    fn at(&mut self, account: AccountId, touch: impl FnOnce(&mut PartitionTree)) {
        if let Some(partition) = &mut self.partitions[usize::from(account.partition())] {
            touch(partition);
        }
    }
}

/// The state root, from the roots of all partitions and of the catalog.
///
/// # Panics
/// Unless `partitions` is as [`Commitment::partition_roots`] gives it for the whole state.
pub fn state_root(partitions: &[Hash], catalog: &Hash) -> Hash {
    let (accounts, rest) = beside_accounts(partitions, catalog);
    join(&quad::over_partitions(accounts, 0).0, &rest)
}

/// The roots of the partitions' accounts, and one hash of all else.
fn beside_accounts<'a>(partitions: &'a [Hash], catalog: &Hash) -> (&'a [Hash], Hash) {
    let (accounts, rows) = partitions.split_at(PARTITIONS.into());
    let has_rows = rows.iter().any(|root| *root != EMPTY);
    (accounts, if has_rows { join(catalog, &quad::over_partitions(rows, 0).0) } else { *catalog })
}

/// The root of the state before the first transaction.
pub fn genesis_root() -> Hash {
    let mut commitment = Commitment::new(Shard::WHOLE);
    commitment.update(&State::genesis(Shard::WHOLE));
    state_root(&commitment.partition_roots(), &commitment.catalog_root())
}

fn join(accounts: &Hash, catalog: &Hash) -> Hash {
    hash([*accounts, *catalog].as_flattened())
}

#[inline]
fn hash(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}
