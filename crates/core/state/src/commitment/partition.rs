//! The hashes kept for one partition, and how they are brought up to date.
//!
//! Leaves are not kept: they would take half as much memory as the state itself. So the unit of work is a
//! *leaf group*, the four neighbouring accounts under one lowest node, which are all hashed if one has changed.

use keelhaul_clearing::{AccountId, AssetId};
use rustc_hash::FxHashMap;

use super::{
    Hash, PartitionPath,
    leaf::{LeafHasher, LeafProof},
    list::ListTree,
    quad::{self, EMPTY, PARTITION_LEVELS, Quad},
    rows::RowTrees,
};
use crate::State;

/// Groups hashed in one go. Their accounts are all fetched first, and must fit in the nearest cache.
const PREFETCH_GROUPS: usize = 32;
/// The room for stale groups that is kept between batches. Loading a whole shard needs far more, once.
const SPARE_GROUPS: usize = 1024;
/// Neighbouring nodes that are allocated together.
const BLOCK_NODES: usize = 8;

/// The children of each node of one level, by the node's place.
///
/// The nodes are kept in blocks outside the table, which may be more than half empty.
#[derive(Clone, Debug, Default)]
struct Level(FxHashMap<usize, Box<[Quad; BLOCK_NODES]>>);

impl Level {
    fn children(&self, node: u32) -> &Quad {
        let node = node as usize;
        self.0.get(&(node / BLOCK_NODES)).map_or(&[EMPTY; 4], |block| &block[node % BLOCK_NODES])
    }

    fn set_child(&mut self, place: u32, hash: Hash) {
        let (node, child) = (place as usize / 4, place as usize % 4);
        self.0.entry(node / BLOCK_NODES).or_default()[node % BLOCK_NODES][child] = hash;
    }
}

/// The keys of its maps are places of open accounts, which only the venue chooses: they cannot be flooded.
#[derive(Clone, Debug, Default)]
pub(super) struct PartitionTree {
    number: u16,
    root: Hash,
    /// From the groups' parents up to the root.
    levels: [Level; PARTITION_LEVELS - 1],
    /// The hashes within accounts that have, or once had, more than a bucket of balances.
    wide: FxHashMap<AccountId, ListTree>,
    /// The places of the groups touched since `queue` was last filled, as one bit each in words of 64.
    /// That is small enough to stay in the cache, which a set of places is not.
    touched: FxHashMap<u32, u64>,
    /// Stale groups in order, so that neighbours share the work on their ancestors.
    queue: Vec<u32>,
    pub rows: Box<RowTrees>,
}

impl PartitionTree {
    pub fn new(number: u16) -> Self {
        Self { number, ..Self::default() }
    }

    #[inline]
    pub fn touch(&mut self, account: AccountId, asset: Option<AssetId>) {
        let group = quad::place(account) / 4;
        *self.touched.entry(group / u64::BITS).or_default() |= 1 << (group % u64::BITS);
        if let Some(asset) = asset
            && let Some(tree) = self.wide.get_mut(&account)
        {
            tree.touch(asset.0);
        }
    }

    /// Rehashes while the budget lasts, and says whether nothing is left.
    pub fn update(&mut self, state: &State, budget: &mut usize) -> bool {
        self.update_groups(state, budget) && self.rows.update(state, self.number, budget)
    }

    fn update_groups(&mut self, state: &State, budget: &mut usize) -> bool {
        let mut hasher = LeafHasher::default();
        let mut changed = Vec::new();
        if self.queue.is_empty() && !self.touched.is_empty() && *budget > 0 {
            self.queue_touched();
        }
        let groups = self.queue.split_off(self.queue.len().saturating_sub(*budget));
        *budget -= groups.len();
        for batch in groups.chunks(PREFETCH_GROUPS) {
            state.prefetch_accounts(batch.iter().flat_map(|&group| self.members(group)));
            changed.extend(batch.iter().map(|&group| (group, self.hash_group(state, group, &mut hasher))));
        }
        self.propagate(changed);
        if self.queue.is_empty() {
            self.queue.shrink_to(SPARE_GROUPS);
        }
        self.is_fresh() || (*budget > 0 && self.update_groups(state, budget))
    }

    pub fn root(&self) -> Hash {
        assert!(self.is_fresh(), "the commitment is updated before it is read");
        self.root
    }

    pub fn prove(&self, state: &State, account: AccountId, asset: AssetId) -> PartitionPath {
        assert!(self.is_fresh(), "the commitment is updated before it is read");
        let open = |account| LeafProof::of(state, account, asset, self.wide.get(&account));
        let place = quad::place(account);
        let siblings = std::array::from_fn(|level| {
            let child = place >> (2 * level);
            let children = match level.checked_sub(1) {
                Some(kept) => *self.levels[kept].children(child / 4),
                None => {
                    self.members(child / 4).map(|member| open(member).map_or(EMPTY, |leaf| leaf.hash(asset)))
                }
            };
            quad::siblings(&children, child)
        });
        PartitionPath { account, asset, leaf: open(account), siblings: Box::new(siblings) }
    }

    fn queue_touched(&mut self) {
        let mut words = Vec::from_iter(self.touched.drain());
        words.sort_unstable();
        for (word, mut bits) in words {
            while bits != 0 {
                self.queue.push(word * u64::BITS + bits.trailing_zeros());
                bits &= bits - 1;
            }
        }
        self.touched.shrink_to(SPARE_GROUPS / u64::BITS as usize);
    }

    fn is_fresh(&self) -> bool {
        self.queue.is_empty() && self.touched.is_empty()
    }

    fn members(&self, group: u32) -> [AccountId; 4] {
        [0, 1, 2, 3].map(|member| quad::account_at(self.number, group * 4 + member))
    }

    fn hash_group(&mut self, state: &State, group: u32, hasher: &mut LeafHasher) -> Hash {
        let members = self.members(group);
        quad::hash_quad(
            &members.map(|account| hasher.hash(state, account, || self.wide.entry(account).or_default())),
        )
    }

    /// Carries new hashes of groups, in order of place, up to the root.
    fn propagate(&mut self, mut changed: Vec<(u32, Hash)>) {
        if changed.is_empty() {
            return;
        }
        for level in &mut self.levels {
            // With no hashing between them, these stores wait for memory together.
            changed.iter().for_each(|&(place, hash)| level.set_child(place, hash));
            changed.dedup_by_key(|&mut (place, _)| place / 4);
            for (place, hash) in &mut changed {
                *place /= 4;
                *hash = quad::hash_quad(level.children(*place));
            }
        }
        self.root = changed[0].1;
    }
}
