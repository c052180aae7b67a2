//! The values of one kind that the ordered stage has written lately. Each of them is exact.
//!
//! It is a cache in which a value is pinned until the state has it, and no runner can have missed it. A key has one bucket, which
//! for a balance is one cache line, so a whole list can be prefetched. A general hash table took several times as long.

use std::{
    hash::{BuildHasher, Hash},
    hint::select_unpredictable,
};

use foldhash::{HashMap, fast::FixedState};
use keelhaul_state::prefetch;

const WAYS: usize = 3;
/// How many keys ahead of the present one have their buckets loaded.
const PREFETCH_DISTANCE: usize = 16;

/// Counts the lists of changes that the state is given. It wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Version(u32);

impl Version {
    /// It soon wraps, so that every test sees that.
    pub const FIRST: Self = Self(u32::MAX - 20);

    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    #[inline]
    pub fn since(self, earlier: Self) -> u32 {
        self.0.wrapping_sub(earlier.0)
    }
}

/// The versions after `seen`, through `open`. One that is very old may seem to be among them, which only pins a value for longer.
#[derive(Clone, Copy)]
pub(super) struct Unseen {
    pub seen: Version,
    /// The one that writes are now part of.
    pub open: Version,
}

impl Unseen {
    #[inline]
    pub fn contains(self, version: Version) -> bool {
        self.open.since(version) < self.open.since(self.seen)
    }
}

#[repr(C, align(64))]
struct Bucket<K, V> {
    keys: [K; WAYS],
    written: [Version; WAYS],
    /// Whether any of its keys may be among those that were spilled.
    has_spilled: bool,
    values: [V; WAYS],
}

const _: () = assert!(size_of::<Bucket<u64, u64>>() == 64);

/// Which way has a key, or room for one, is too random to branch on. So each answer is a bit for each way.
impl<K: Copy + Eq, V> Bucket<K, V> {
    #[inline]
    fn ways_with(&self, key: K) -> u32 {
        (0..WAYS).fold(0, |bits, way| bits | u32::from(self.keys[way] == key) << way)
    }

    #[inline]
    fn unpinned_ways(&self, pinned: Unseen) -> u32 {
        (0..WAYS).fold(0, |bits, way| bits | u32::from(!pinned.contains(self.written[way])) << way)
    }
}

/// The first of some ways, or else the last of all.
#[inline]
fn first(ways: u32) -> usize {
    (ways | 1 << (WAYS - 1)).trailing_zeros() as usize
}

pub(super) struct Leases<K, V> {
    buckets: Box<[Bucket<K, V>]>,
    /// It is seeded, as brokers choose the keys.
    hasher: FixedState,
    /// Those whose buckets were full of pinned values.
    spilled: HashMap<K, (Version, V)>,
    last_written: Version,
}

impl<K: Copy + Eq + Hash, V: Default> Leases<K, V> {
    /// It has at least so many buckets. `any_key` makes different keys of different numbers.
    pub fn new(buckets: usize, any_key: impl Fn(u32) -> K, seed: u64) -> Self {
        let empty = |_| Bucket {
            keys: [any_key(0); _],
            written: [Version::FIRST; _],
            has_spilled: false,
            values: Default::default(),
        };
        let mut leases = Self {
            buckets: (0..buckets.max(2).next_power_of_two()).map(empty).collect(),
            hasher: FixedState::with_seed(seed),
            spilled: HashMap::default(),
            last_written: Version::FIRST,
        };
        // An empty way holds a key that belongs in another bucket, and so is never found.
        let home = leases.place(any_key(0));
        let foreign = (1..).map(any_key).find(|&key| leases.place(key) != home);
        leases.buckets[home].keys = [foreign.expect("keys are spread over the buckets"); _];
        leases
    }

    #[inline]
    fn place(&self, key: K) -> usize {
        self.hasher.hash_one(key) as usize & (self.buckets.len() - 1)
    }

    /// The value, if it is leased.
    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        let bucket = &self.buckets[self.place(key)];
        match bucket.ways_with(key) {
            0 if bucket.has_spilled => self.spilled.get(&key).map(|(_, value)| value),
            0 => None,
            ways => Some(&bucket.values[first(ways)]),
        }
    }

    /// Shows `amend` the place of each key that is leased, and its value. It may leave out any that was not written in these versions.
    #[inline]
    pub fn find_all(&self, keys: &[K], unseen: Unseen, mut amend: impl FnMut(usize, &V)) {
        for (place, key) in self.prefetching(keys, unseen) {
            if let Some(value) = self.get(key) {
                amend(place, value);
            }
        }
    }

    /// The same for values that need only be replaced, which takes no branch.
    #[inline]
    pub fn correct(&self, keys: &[K], values: &mut [V], unseen: Unseen)
    where
        V: Copy,
    {
        for ((_, key), value) in self.prefetching(keys, unseen).zip(values) {
            let bucket = &self.buckets[self.place(key)];
            let ways = bucket.ways_with(key);
            *value = select_unpredictable(ways != 0, bucket.values[first(ways)], *value);
            if bucket.has_spilled {
                *value = self.get(key).copied().unwrap_or(*value);
            }
        }
    }

    /// The keys with their places, or none if nothing was written in these versions.
    #[inline]
    fn prefetching<'a>(&'a self, keys: &'a [K], unseen: Unseen) -> impl Iterator<Item = (usize, K)> + 'a {
        let keys = if unseen.contains(self.last_written) { keys } else { &[] };
        keys.iter().copied().enumerate().inspect(|&(place, _)| {
            let later = keys[(place + PREFETCH_DISTANCE).min(keys.len() - 1)];
            let bucket = std::ptr::from_ref(&self.buckets[self.place(later)]).cast::<[u8; 64]>();
            (0..size_of::<Bucket<K, V>>() / 64).for_each(|line| prefetch(bucket.wrapping_add(line)));
        })
    }

    #[inline]
    pub fn set(&mut self, key: K, value: V, pinned: Unseen) {
        self.last_written = pinned.open;
        let bucket = &mut self.buckets[self.place(key)];
        let own = bucket.ways_with(key);
        let ways = select_unpredictable(own != 0, own, bucket.unpinned_ways(pinned));
        if ways == 0 || (bucket.has_spilled && self.spilled.contains_key(&key)) {
            bucket.has_spilled = true;
            self.spilled.insert(key, (pinned.open, value));
        } else {
            let way = first(ways);
            (bucket.keys[way], bucket.written[way], bucket.values[way]) = (key, pinned.open, value);
        }
    }

    /// Forgets the spilled values that are no longer pinned. The others make way when their room is needed.
    pub fn release(&mut self, pinned: Unseen) {
        let places = Vec::from_iter(self.spilled.keys().map(|&key| self.place(key)));
        places.into_iter().for_each(|place| self.buckets[place].has_spilled = false);
        self.spilled.retain(|_, (written, _)| pinned.contains(*written));
        let places = Vec::from_iter(self.spilled.keys().map(|&key| self.place(key)));
        places.into_iter().for_each(|place| self.buckets[place].has_spilled = true);
    }
}
