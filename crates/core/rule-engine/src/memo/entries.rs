//! Where the memo keeps its entries, each a key followed by its outcome.
//!
//! Most entries are never asked for, so adding one must be cheap. They are written one after another round a ring, over the
//! oldest, and a table with one slot for each hash says where. Nothing is allocated, and a look-up in vain reads one cache line.

use std::{
    hash::BuildHasher,
    sync::{Mutex, MutexGuard},
};

use rustc_hash::FxBuildHasher;

const SHARDS: usize = 64;
const RING_BYTES: usize = (32 << 20) / SHARDS;
/// About twice as many as a ring holds of the usual entries.
const SLOTS: usize = RING_BYTES / 128;

/// It need not be secret: a rule that makes keys collide only pushes entries out, as it could by adding many.
pub(super) fn hash(key: &[u8]) -> u64 {
    FxBuildHasher.hash_one(key)
}

pub(super) struct Entries([Mutex<Shard>; SHARDS]);

#[repr(align(64))]
struct Shard {
    ring: Vec<u8>,
    /// How many bytes have ever been written to the ring, or passed over at its end.
    written: usize,
    /// For each entry, the upper half of its hash, its length, and `written` at its start.
    slots: Vec<(u32, u32, usize)>,
}

impl Entries {
    pub fn new() -> Self {
        let shard = || Shard { ring: vec![0; RING_BYTES], written: 0, slots: vec![(0, 0, 0); SLOTS] };
        Self(std::array::from_fn(|_| Mutex::new(shard())))
    }

    /// A hash's shard and slot. Running the loop is better than waiting for a thread that may have lost its core.
    fn find(&self, hash: u64) -> Option<(MutexGuard<'_, Shard>, usize)> {
        Some((self.0[hash as usize % SHARDS].try_lock().ok()?, hash as usize / SHARDS % SLOTS))
    }

    /// Appends its outcome to a key, if that is known.
    pub fn complete(&self, hash: u64, key: &mut Vec<u8>) -> bool {
        let Some((shard, slot)) = self.find(hash) else { return false };
        let (tag, length, start) = shard.slots[slot];
        if tag != (hash >> 32) as u32 || shard.written - start > RING_BYTES {
            return false;
        }
        let outcome = shard.ring[start % RING_BYTES..][..length as usize].strip_prefix(&key[..]);
        outcome.map(|outcome| key.extend_from_slice(outcome)).is_some()
    }

    pub fn add(&self, hash: u64, entry: &[u8]) {
        let Some((mut shard, slot)) = self.find(hash) else { return };
        let fits = shard.written % RING_BYTES + entry.len() <= RING_BYTES;
        let start = if fits { shard.written } else { shard.written.next_multiple_of(RING_BYTES) };
        shard.ring[start % RING_BYTES..][..entry.len()].copy_from_slice(entry);
        shard.written = start + entry.len();
        shard.slots[slot] = ((hash >> 32) as u32, entry.len() as u32, start);
    }
}

#[test]
fn another_key_with_the_same_hash_is_a_miss() {
    let (entries, mut key) = (Entries::new(), vec![1, 2]);
    entries.add(7, &[1, 2, 9]);
    assert!(!entries.complete(7, &mut vec![1, 3]));
    assert!(entries.complete(7, &mut key));
    assert_eq!(key, [1, 2, 9]);
}

#[test]
fn an_entry_is_whole_until_the_ring_comes_round_and_then_gone() {
    use rand::{Rng, SeedableRng};
    let (entries, mut random) = (Entries::new(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut added = Vec::new();
    for number in 0..500 {
        // The key is empty, so it cannot be what tells an entry from the one that was written over it.
        let (hash, entry) = (number * SHARDS as u64, vec![number as u8; random.random_range(1..20_000)]);
        entries.add(hash, &entry);
        added.push((hash, entry));
        let mut newer_bytes = 0;
        for (hash, entry) in added.iter().rev() {
            let mut found = Vec::new();
            newer_bytes += entry.len();
            if entries.complete(*hash, &mut found) {
                assert!(found == *entry);
            } else {
                assert!(newer_bytes > RING_BYTES - 20_000);
            }
        }
    }
}
