//! An account as a leaf: its record, the hash of its authorities, and its balances, hashed in one go.
//!
//! With up to four balances and no authorities, that is a single BLAKE3 block.

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Authority, BrokerId};
use serde::{Deserialize, Serialize};

use super::{
    Hash, hash,
    list::{self, ListTree, PathStep},
    quad::EMPTY,
};
use crate::{Holder, State};

/// What comes before the balances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LeafHeader {
    record: Account,
    authorities: Option<Hash>,
}

impl LeafHeader {
    fn of(state: &State, account: AccountId, holder: Holder<'_>) -> Self {
        Self {
            record: holder.record(),
            authorities: holder.has_authorities().then(|| hash_authorities(state.authorities(account))),
        }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.record.broker.0.to_le_bytes());
        out.extend([self.record.class, self.record.frozen.into(), self.authorities.is_some().into()]);
        out.extend(self.authorities.iter().flatten());
    }
}

fn hash_authorities(authorities: impl Iterator<Item = (BrokerId, Authority)>) -> Hash {
    let mut bytes = Vec::new();
    for (broker, authority) in authorities {
        bytes.extend(broker.0.to_le_bytes());
        bytes.extend(authority.band_bps.to_le_bytes());
        bytes.push(authority.limit.is_some().into());
        // Without a limit nothing is counted, so there is no use to commit to.
        if let Some(limit) = authority.limit {
            let (used_on, used) = authority.last_used;
            bytes.extend(limit.0.to_le_bytes());
            bytes.extend(used_on.0.to_le_bytes());
            bytes.extend(used.0.to_le_bytes());
        }
    }
    hash(&bytes)
}

/// Hashes accounts, reusing its buffers from one to the next.
#[derive(Default)]
pub(super) struct LeafHasher {
    balances: Vec<(AssetId, Amount)>,
    bytes: Vec<u8>,
}

impl LeafHasher {
    /// An account's leaf. `tree` gives the hashes kept for its balances, and is asked only if it has many.
    pub fn hash<'a>(
        &mut self,
        state: &State,
        account: AccountId,
        tree: impl FnOnce() -> &'a mut ListTree,
    ) -> Hash {
        let Some(holder) = state.holder(account) else { return EMPTY };
        let header = LeafHeader::of(state, account, holder);
        self.balances.clear();
        self.balances.extend(holder.balances());
        let tree =
            if self.balances.len() > list::BUCKET_ENTRIES_MAX { tree() } else { &mut ListTree::default() };
        self.bytes.clear();
        header.encode(&mut self.bytes);
        tree.encode(&self.balances, &mut self.bytes);
        hash(&self.bytes)
    }
}

/// As much of a leaf as it takes to show one balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LeafProof {
    header: LeafHeader,
    bucket: Vec<(AssetId, Amount)>,
    steps: Vec<PathStep>,
}

impl LeafProof {
    /// `None` if the account is not open. `tree` is what is kept for its balances.
    pub fn of(state: &State, account: AccountId, asset: AssetId, tree: Option<&ListTree>) -> Option<Self> {
        let header = LeafHeader::of(state, account, state.holder(account)?);
        let (_, balances) = state.holdings(account)?;
        let tree = tree.filter(|_| balances.len() > list::BUCKET_ENTRIES_MAX);
        let (bucket, steps) = tree.map_or((&balances[..], Vec::new()), |tree| tree.path(&balances, asset.0));
        Some(Self { header, bucket: bucket.to_vec(), steps })
    }

    pub fn amount(&self, asset: AssetId) -> Amount {
        self.bucket.iter().find(|&&(held, _)| held == asset).map_or(Amount(0), |&(_, amount)| amount)
    }

    /// The leaf that it claims to be part of.
    pub fn hash(&self, asset: AssetId) -> Hash {
        let mut bytes = Vec::new();
        self.header.encode(&mut bytes);
        bytes.extend(list::fold_path(&self.bucket, asset.0, &self.steps));
        hash(&bytes)
    }
}
