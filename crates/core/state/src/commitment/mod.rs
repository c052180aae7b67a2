//! The state root: a Merkle commitment to all of the state. docs/reference/state-root.md gives its bytes.
//!
//! Three kinds of tree make it up. Accounts are many and their ids dense, so they sit at fixed places in a
//! `quad` tree, whose first four levels choose the partition. An account's balances, the assets and the
//! rules are sorted lists, each hashed by a `list` tree. Each partition's keyed `rows` have trees of their own, which are
//! joined with the catalog and not with the accounts, so that a balance's proof is the same with and without them.

mod catalog;
mod leaf;
mod list;
mod partition;
mod proof;
mod quad;
mod rows;

use keelhaul_clearing::{AccountId, AssetId, PARTITIONS, Shard, Write};
pub use proof::{BalanceProof, PartitionPath};

use crate::state::State;
use catalog::CatalogTree;
use partition::PartitionTree;
use quad::EMPTY;

/// A BLAKE3 digest.
pub type Hash = [u8; 32];

/// The hashes of one shard. Tell it of every write with [`touch`](Self::touch), and bring it up to the
/// state with [`update`](Self::update) before asking for a root or a proof.
#[derive(Clone, Debug)]
pub struct Commitment {
    /// One for each partition; `None` for those of other shards.
    partitions: Vec<Option<PartitionTree>>,
    catalog: CatalogTree,
}

impl Commitment {
    /// The commitment that goes with [`State::genesis`].
    pub fn new(shard: Shard) -> Self {
        let mut partitions = vec![None; PARTITIONS.into()];
        for partition in shard.partitions() {
            partitions[usize::from(partition)] = Some(PartitionTree::new(partition));
        }
        let mut commitment = Self { partitions, catalog: CatalogTree::default() };
        commitment.touch_account(AccountId::FEES, None);
        commitment.update(&State::genesis(shard), usize::MAX);
        commitment
    }

    /// Notes what a write makes stale, as far as it concerns this shard. It hashes nothing.
    #[inline]
    pub fn touch(&mut self, write: &Write) {
        match *write {
            Write::Balance { account, asset, .. } => self.touch_account(account, Some(asset)),
            Write::Credit { first, count, asset, .. } => self.touch_range(first, count, Some(asset)),
            Write::Accounts { first, count, .. } => self.touch_range(first, count, None),
            Write::Authority { account, .. } => self.touch_account(account, None),
            Write::Asset { asset, .. } => self.catalog.touch_asset(asset),
            Write::Rule { rule, .. } => self.catalog.touch_rule(rule),
            Write::Row(ref row) => {
                if let Some(partition) = &mut self.partitions[usize::from(row.key.home().partition())] {
                    partition.rows.touch(row.key);
                }
            }
            // These are read anew at every update.
            Write::Date(_) | Write::DateLimit(_) | Write::FeatureLevel(_) => {}
        }
    }

    /// Rehashes about `budget` changed accounts or rows, at about a microsecond each, and says whether that was all.
    /// More may be written and touched between calls.
    pub fn update(&mut self, state: &State, budget: usize) -> bool {
        let mut budget = budget.max(1);
        let done = self.partitions.iter_mut().flatten().all(|partition| partition.update(state, &mut budget));
        if done {
            self.catalog.update(state.catalog());
        }
        done
    }

    /// The root of each of the shard's partitions, in order. If the shard has any rows, the root of each partition's rows
    /// follows, so that the list is twice as long.
    ///
    /// # Panics
    /// If anything is stale.
    pub fn partition_roots(&self) -> Vec<Hash> {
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

    fn touch_range(&mut self, first: AccountId, count: u32, asset: Option<AssetId>) {
        first.range(count).for_each(|account| self.touch_account(account, asset));
    }

    #[inline]
    fn touch_account(&mut self, account: AccountId, asset: Option<AssetId>) {
        if let Some(partition) = &mut self.partitions[usize::from(account.partition())] {
            partition.touch(account, asset);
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
    let commitment = Commitment::new(Shard::WHOLE);
    state_root(&commitment.partition_roots(), &commitment.catalog_root())
}

fn join(accounts: &Hash, catalog: &Hash) -> Hash {
    hash([*accounts, *catalog].as_flattened())
}

#[inline]
fn hash(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}
