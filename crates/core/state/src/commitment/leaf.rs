//! An account as a leaf: its record, the hash of its authorities, and its balances, hashed in one go.
//!
//! With up to four balances and no authorities, that is a single BLAKE3 block. Nothing is kept for it unless it has
//! authorities, or is *wide*: has more balances than a bucket holds.

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Authority, BrokerId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    Hash,
    forest::{Forest, Tree},
    hash,
    lanes::{Encode, Lanes, Ticket, put},
    list::{self, Key, List, PathStep},
    stale::Stale,
};
use crate::{Holder, PREFETCH_BATCH, State};

/// What comes before the balances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LeafHeader {
    record: Account,
    authorities: Option<Hash>,
}

struct Leaf<'a>(LeafHeader, List<'a, u32, Amount>);

impl Encode for Leaf<'_> {
    #[inline(always)]
    fn length(&self) -> usize {
        5 + self.0.authorities.map_or(0, |hash| hash.length()) + self.1.length()
    }

    #[inline(always)]
    fn encode(&self, out: &mut &mut [u8]) {
        let LeafHeader { record, authorities } = &self.0;
        put(out, &record.broker.0.to_le_bytes());
        put(out, &[record.class, record.frozen.into(), authorities.is_some().into()]);
        authorities.iter().for_each(|hash| hash.encode(out));
        self.1.encode(out);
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

fn balances_from(holder: Holder<'_>, first: u32) -> impl Iterator<Item = (u32, Amount)> {
    holder.balances_from(AssetId(first)).map(|(asset, amount)| (asset.0, amount))
}

/// The hashes within one partition's accounts. Only the venue opens accounts, so the maps cannot be flooded.
#[derive(Clone, Debug, Default)]
pub(super) struct Leaves {
    wide: FxHashMap<AccountId, Tree>,
    forest: Forest<u32>,
    /// Balances of wide accounts, each as its account above its asset.
    stale: Stale<u64>,
    /// One that is stale is left out.
    authorities: FxHashMap<AccountId, Hash>,
    /// Room for the balances of the account in hand.
    bucket: Vec<(u32, Amount)>,
}

impl Leaves {
    #[inline]
    pub fn touch_balance(&mut self, account: AccountId, asset: AssetId) {
        if self.wide.contains_key(&account) {
            self.stale.insert(u64::from(account.0) << 32 | u64::from(asset.0));
        }
    }

    pub fn touch_authority(&mut self, account: AccountId) {
        self.authorities.remove(&account);
    }

    pub fn work(&self) -> usize {
        self.stale.len()
    }

    /// Rehashes the changed buckets of wide accounts. This comes before any leaf is pushed.
    pub fn update(&mut self, state: &State, lanes: &mut Lanes) {
        let stale = Vec::from_iter(
            self.stale.take().into_iter().map(|key| (AccountId((key >> 32) as u32), key as u32)),
        );
        let mut accounts = Vec::new();
        for batch in stale.chunks(PREFETCH_BATCH) {
            state.prefetch_balances(batch.iter().map(|&(account, asset)| (account, AssetId(asset))));
            self.forest
                .prefetch(batch.iter().map(|&(account, asset)| (self.wide[&account], asset)).collect());
            for run in batch.chunk_by(|one, next| one.0 == next.0) {
                let (account, assets) = (run[0].0, Vec::from_iter(run.iter().map(|&(_, asset)| asset)));
                let (tree, holder) = (self.wide[&account], state.holder(account).expect("it was written to"));
                self.forest.refresh(tree, &assets, |first| balances_from(holder, first), lanes);
                accounts.push((account, tree));
            }
        }
        accounts.dedup();
        self.forest.settle(accounts.iter().map(|&(_, tree)| tree), lanes);
        for (account, tree) in accounts {
            if self.forest.split::<Amount>(tree).is_none() {
                self.wide.remove(&account);
                self.forest.fell(tree);
            }
        }
    }

    /// Queues an account's leaf.
    #[inline]
    pub fn push(
        &mut self,
        state: &State,
        account: AccountId,
        holder: Holder<'_>,
        lanes: &mut Lanes,
    ) -> Ticket {
        let authorities = holder.has_authorities().then(|| {
            *self.authorities.entry(account).or_insert_with(|| hash_authorities(state.authorities(account)))
        });
        let header = LeafHeader { record: holder.record(), authorities };
        if holder.width() > u32::BUCKET_MAX {
            return self.push_wide(account, holder, header, lanes);
        }
        self.bucket.clear();
        holder.visit_balances(AssetId(0), |assets, amounts| {
            self.bucket.extend(assets.iter().zip(amounts).map(|(asset, &amount)| (asset.0, amount)));
            true
        });
        lanes.push(&Leaf(header, List::Bucket(&self.bucket)))
    }

    #[inline(never)]
    fn push_wide(
        &mut self,
        account: AccountId,
        holder: Holder<'_>,
        header: LeafHeader,
        lanes: &mut Lanes,
    ) -> Ticket {
        let tree = *self.wide.entry(account).or_insert_with(|| {
            // The caller's lanes have leaves in them, so they cannot finish yet.
            let (tree, lanes) = (self.forest.plant(), &mut Lanes::default());
            self.forest.refresh(tree, &[], |first| balances_from(holder, first), lanes);
            self.forest.settle([tree], lanes);
            tree
        });
        lanes.push(&Leaf(header, self.forest.split(tree).expect("it is wide")))
    }

    /// `None` if the account is not open.
    pub fn prove(&self, state: &State, account: AccountId, asset: AssetId) -> Option<LeafProof> {
        let holder = state.holder(account)?;
        let header =
            LeafHeader { record: holder.record(), authorities: self.authorities.get(&account).copied() };
        let (span, steps) =
            self.wide.get(&account).map_or((u32::ALL, Vec::new()), |&tree| self.forest.path(tree, asset.0));
        let bucket =
            holder.balances_from(AssetId(*span.start())).take_while(|(held, _)| held.0 <= *span.end());
        Some(LeafProof { header, bucket: bucket.collect(), steps })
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
    pub fn amount(&self, asset: AssetId) -> Amount {
        self.bucket.iter().find(|&&(held, _)| held == asset).map_or(Amount(0), |&(_, amount)| amount)
    }

    /// The leaf that it claims to be part of.
    pub fn hash(&self, asset: AssetId) -> Hash {
        let bucket = Vec::from_iter(self.bucket.iter().map(|&(asset, amount)| (asset.0, amount)));
        hash(&Leaf(self.header, list::fold_path(&bucket, asset.0, &self.steps)).to_bytes())
    }
}
