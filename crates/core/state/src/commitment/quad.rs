//! The tree of accounts: 16 levels of nodes with four children each.
//!
//! Four hashes are two BLAKE3 blocks, so a level costs what two binary levels would, and only a third as
//! many nodes need to be kept. A subtree with no account in it is all zeros, and is neither hashed nor kept.

use keelhaul_clearing::{AccountId, PARTITIONS};

use super::{Hash, hash};

/// The hash of a subtree without accounts.
pub(super) const EMPTY: Hash = [0; 32];
/// The levels below a partition's root.
pub(super) const PARTITION_LEVELS: usize = 12;
/// The levels above it.
pub(super) const TOP_LEVELS: usize = 4;

/// The hashes of a node's children.
pub(super) type Quad = [Hash; 4];
/// A quad without the child that a path goes through.
pub(super) type Siblings = [Hash; 3];

#[inline]
pub(super) fn hash_quad(quad: &Quad) -> Hash {
    if *quad == [EMPTY; 4] { EMPTY } else { hash(quad.as_flattened()) }
}

/// An account's place among the leaves of its partition: its id without the partition's bits.
#[inline]
pub(super) fn place(account: AccountId) -> u32 {
    (account.0 >> 12 << 4) | (account.0 & 0xf)
}

/// The account at a place.
#[inline]
pub(super) fn account_at(partition: u16, place: u32) -> AccountId {
    AccountId((place >> 4 << 12) | (u32::from(partition) << 4) | (place & 0xf))
}

/// The siblings of the child at `place` in its level.
pub(super) fn siblings(quad: &Quad, place: u32) -> Siblings {
    std::array::from_fn(|index| quad[index + usize::from(index >= place as usize % 4)])
}

/// The hash that a path leads to from `start`, which is at `place` in its level.
pub(super) fn fold_path(start: Hash, mut place: u32, path: &[Siblings]) -> Hash {
    path.iter().fold(start, |child, &[first, second, third]| {
        let mut quad = [first, second, third, child];
        quad[place as usize % 4..].rotate_right(1);
        place /= 4;
        hash_quad(&quad)
    })
}

/// The root over all partitions, and the path to it from one of them.
pub(super) fn over_partitions(roots: &[Hash], partition: u16) -> (Hash, [Siblings; TOP_LEVELS]) {
    assert_eq!(roots.len(), usize::from(PARTITIONS), "the state root takes the root of every partition");
    let (mut level, mut place) = (roots.to_vec(), u32::from(partition));
    let path = std::array::from_fn(|_| {
        let (quads, _) = level.as_chunks();
        let step = siblings(&quads[place as usize / 4], place);
        (level, place) = (quads.iter().map(hash_quad).collect(), place / 4);
        step
    });
    (level[0], path)
}
