//! The values of one kind that the ordered stage has written lately. Each of them is exact.
//!
//! It is a cache in which a value is pinned until the state has it, and no runner can have missed it. A key has one bucket, which
//! for a balance is one cache line, so a whole list can be prefetched. A general hash table took several times as long.

use std::hash::{BuildHasher, Hash};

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
    /// How many ways have a key.
    taken: u8,
    /// Whether any of its keys may be among those that were spilled.
    has_spilled: bool,
    values: [V; WAYS],
}

const _: () = assert!(size_of::<Bucket<u64, u64>>() == 64);

impl<K: Copy + Eq, V> Bucket<K, V> {
    /// Which way has a key is too random to branch on.
    #[inline]
    fn find(&self, key: K) -> Option<usize> {
        let matches = (0..WAYS).fold(0_u32, |bits, way| bits | u32::from(self.keys[way] == key) << way);
        Some(matches.trailing_zeros() as usize).filter(|&way| way < usize::from(self.taken).min(WAYS))
    }

    /// A way that is empty or not pinned.
    #[inline]
    fn make_room(&mut self, pinned: Unseen) -> Option<usize> {
        if usize::from(self.taken) < WAYS {
            self.taken += 1;
            return Some(usize::from(self.taken - 1));
        }
        let free =
            (0..WAYS).fold(0_u32, |bits, way| bits | u32::from(!pinned.contains(self.written[way])) << way);
        Some(free.trailing_zeros() as usize).filter(|&way| way < WAYS)
    }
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
    /// It has at least so many buckets, whose empty ways hold any key.
    pub fn new(buckets: usize, any_key: K, seed: u64) -> Self {
        let empty = |_| Bucket {
            keys: [any_key; _],
            written: Default::default(),
            taken: 0,
            has_spilled: false,
            values: Default::default(),
        };
        Self {
            buckets: (0..buckets.next_power_of_two()).map(empty).collect(),
            hasher: FixedState::with_seed(seed),
            spilled: HashMap::default(),
            last_written: Version::FIRST,
        }
    }

    #[inline]
    fn place(&self, key: K) -> usize {
        self.hasher.hash_one(key) as usize & (self.buckets.len() - 1)
    }

    /// The value, if it is leased.
    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        let bucket = &self.buckets[self.place(key)];
        match bucket.find(key) {
            Some(way) => Some(&bucket.values[way]),
            None if bucket.has_spilled => self.spilled.get(&key).map(|(_, value)| value),
            None => None,
        }
    }

    /// Shows `amend` the place of each key that is leased, and its value. It may leave out any that was not written in these versions.
    #[inline]
    pub fn find_all(&self, keys: &[K], unseen: Unseen, mut amend: impl FnMut(usize, &V)) {
        if !unseen.contains(self.last_written) {
            return;
        }
        for (place, &key) in keys.iter().enumerate() {
            if let Some(&later) = keys.get(place + PREFETCH_DISTANCE) {
                prefetch(&raw const self.buckets[self.place(later)]);
            }
            if let Some(value) = self.get(key) {
                amend(place, value);
            }
        }
    }

    #[inline]
    pub fn set(&mut self, key: K, value: V, pinned: Unseen) {
        self.last_written = pinned.open;
        let bucket = &mut self.buckets[self.place(key)];
        let is_spilled = |bucket: &Bucket<K, V>| bucket.has_spilled && self.spilled.contains_key(&key);
        match bucket.find(key).or_else(|| if is_spilled(bucket) { None } else { bucket.make_room(pinned) }) {
            Some(way) => {
                (bucket.keys[way], bucket.written[way], bucket.values[way]) = (key, pinned.open, value)
            }
            None => {
                bucket.has_spilled = true;
                self.spilled.insert(key, (pinned.open, value));
            }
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
