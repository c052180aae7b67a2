//! Proofs of single balances. They show other accounts only as hashes.

use keelhaul_clearing::{AccountId, Amount, AssetId};
use serde::{Deserialize, Serialize};

use super::{
    Hash, beside_accounts, join,
    leaf::LeafProof,
    quad::{self, EMPTY, PARTITION_LEVELS, Siblings, TOP_LEVELS},
};

/// The part of a proof that one shard can give: from a balance to its partition's root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionPath {
    pub(super) account: AccountId,
    pub(super) asset: AssetId,
    /// `None` if the account is not open.
    pub(super) leaf: Option<LeafProof>,
    pub(super) siblings: Box<[Siblings; PARTITION_LEVELS]>,
}

impl PartitionPath {
    /// Whether it speaks of this balance.
    pub fn is_of(&self, account: AccountId, asset: AssetId) -> bool {
        (self.account, self.asset) == (account, asset)
    }
}

/// Shows what one account holds of one asset, to anyone who trusts a state root.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceProof {
    path: PartitionPath,
    siblings: [Siblings; TOP_LEVELS],
    /// The hash of all but the accounts, which includes the rows if there are any.
    catalog: Hash,
}

impl BalanceProof {
    /// Completes a path with the other roots of the same state.
    ///
    /// # Panics
    /// As [`state_root`](super::state_root) does.
    pub fn new(path: PartitionPath, partitions: &[Hash], catalog: Hash) -> Self {
        let (partitions, catalog) = beside_accounts(partitions, &catalog);
        let (_, siblings) = quad::over_partitions(partitions, path.account.partition());
        Self { path, siblings, catalog }
    }

    /// The account that it speaks of. A verifier must check that this is the one that it asked about.
    pub fn account(&self) -> AccountId {
        self.path.account
    }

    /// The asset that it speaks of, which must be checked likewise.
    pub fn asset(&self) -> AssetId {
        self.path.asset
    }

    /// Whether it says that the account is open.
    pub fn is_open(&self) -> bool {
        self.path.leaf.is_some()
    }

    /// The balance, if the proof leads to `root`.
    #[must_use]
    pub fn verify(&self, root: &Hash) -> Option<Amount> {
        let PartitionPath { account, asset, ref leaf, ref siblings } = self.path;
        let (leaf, amount) =
            leaf.as_ref().map_or((EMPTY, Amount(0)), |leaf| (leaf.hash(asset), leaf.amount(asset)));
        let partition = quad::fold_path(leaf, quad::place(account), &siblings[..]);
        let accounts = quad::fold_path(partition, account.partition().into(), &self.siblings);
        (join(&accounts, &self.catalog) == *root).then_some(amount)
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<BalanceProof>("a proof").assert_pinned("proof");
}
