//! The values of one kind that the ordered stage holds. Each of them is exact.
//!
//! It is a cache in which whatever was used in this *term* or the one before is pinned. A key has one bucket, which for a balance
//! is one cache line, so a whole list can be prefetched. A general hash table took several times as long.

use std::hash::{BuildHasher, Hash};

use elsa::sync::FrozenMap;
use foldhash::{HashMap, fast::FixedState};
use keelhaul_state::prefetch;

const WAYS: usize = 3;

/// The number of a term. When it wraps, an old one seems recent, which only pins a value for longer.
#[derive(Clone, Copy, Default)]
struct Term(u8);

impl Term {
    #[inline]
    fn is_recent(self, now: Self) -> bool {
        now.0.wrapping_sub(self.0) <= 1
    }
}

/// The last terms in which a value was used and written.
#[derive(Clone, Copy, Default)]
struct Stamps {
    used: Term,
    written: Option<Term>,
}

#[repr(C, align(64))]
struct Bucket<K, V> {
    keys: [K; WAYS],
    stamps: [Stamps; WAYS],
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
    fn make_room(&mut self, now: Term) -> Option<usize> {
        if usize::from(self.taken) < WAYS {
            self.taken += 1;
            return Some(usize::from(self.taken - 1));
        }
        let free =
            (0..WAYS).fold(0_u32, |bits, way| bits | u32::from(!self.stamps[way].used.is_recent(now)) << way);
        Some(free.trailing_zeros() as usize).filter(|&way| way < WAYS)
    }
}

pub(super) struct Leases<K, V> {
    buckets: Box<[Bucket<K, V>]>,
    /// It is seeded, as brokers choose the keys.
    hasher: FixedState,
    /// Those whose buckets were full of pinned values.
    spilled: HashMap<K, (Stamps, V)>,
    /// What was read under a shard's lock in this term, unless it is leased since.
    far: FrozenMap<K, Box<V>>,
    now: Term,
}

impl<K: Copy + Eq + Hash, V: Clone + Default> Leases<K, V> {
    /// It has at least so many buckets, whose empty ways hold any key.
    pub fn new(buckets: usize, any_key: K, seed: u64) -> Self {
        let empty = |_| Bucket {
            keys: [any_key; _],
            stamps: Default::default(),
            taken: 0,
            has_spilled: false,
            values: Default::default(),
        };
        Self {
            buckets: (0..buckets.next_power_of_two()).map(empty).collect(),
            hasher: FixedState::with_seed(seed),
            spilled: HashMap::default(),
            far: FrozenMap::new(),
            now: Term(0),
        }
    }

    #[inline]
    fn place(&self, key: K) -> usize {
        self.hasher.hash_one(key) as usize & (self.buckets.len() - 1)
    }

    /// The value, if it is leased.
    #[inline]
    pub fn leased(&self, key: K) -> Option<&V> {
        let bucket = &self.buckets[self.place(key)];
        match bucket.find(key) {
            Some(way) => Some(&bucket.values[way]),
            None if bucket.has_spilled => self.spilled.get(&key).map(|(_, value)| value),
            None => None,
        }
    }

    /// The value, which `far` reads from its shard if need be.
    #[inline]
    pub fn get(&self, key: K, far: impl FnOnce() -> V) -> &V {
        self.leased(key).unwrap_or_else(|| fetch(&self.far, key, far))
    }

    /// The same, to write it.
    #[inline]
    pub fn get_mut(&mut self, key: K, far: impl FnOnce() -> V) -> &mut V {
        self.write(key, |known| fetch(known, key, far).clone())
    }

    #[inline]
    pub fn set(&mut self, key: K, value: V) {
        *self.write(key, |_| V::default()) = value;
    }

    #[inline]
    fn write(&mut self, key: K, new: impl FnOnce(&FrozenMap<K, Box<V>>) -> V) -> &mut V {
        let now = self.now;
        let (stamps, value) = self.lease(key, new);
        *stamps = Stamps { used: now, written: Some(now) };
        value
    }

    /// Finds a lease, or makes one with a `new` value.
    #[inline]
    fn lease(&mut self, key: K, new: impl FnOnce(&FrozenMap<K, Box<V>>) -> V) -> (&mut Stamps, &mut V) {
        let bucket = &mut self.buckets[self.place(key)];
        let way = if let Some(way) = bucket.find(key) {
            way
        } else if !(bucket.has_spilled && self.spilled.contains_key(&key))
            && let Some(way) = bucket.make_room(self.now)
        {
            (bucket.keys[way], bucket.stamps[way], bucket.values[way]) =
                (key, Stamps::default(), new(&self.far));
            way
        } else {
            bucket.has_spilled = true;
            let (stamps, value) =
                self.spilled.entry(key).or_insert_with(|| (Stamps::default(), new(&self.far)));
            return (stamps, value);
        };
        (&mut bucket.stamps[way], &mut bucket.values[way])
    }

    /// Starts loading the buckets of some keys.
    #[inline]
    pub fn prefetch(&self, keys: impl Iterator<Item = K>) {
        for bucket in keys.map(|key| std::ptr::from_ref(&self.buckets[self.place(key)]).cast::<[u8; 64]>()) {
            (0..size_of::<Bucket<K, V>>() / 64).for_each(|line| prefetch(bucket.wrapping_add(line)));
        }
    }

    /// Takes what a shard had once it had made all writes from before the previous term. A later write is here, and wins.
    #[inline]
    pub fn admit(&mut self, gathered: impl IntoIterator<Item = (K, V)>) {
        let now = self.now;
        for (key, gathered) in gathered {
            let (stamps, value) = self.lease(key, |_| V::default());
            stamps.used = now;
            if !stamps.written.is_some_and(|written| written.is_recent(now)) {
                *value = gathered;
            }
        }
    }

    /// Unpins what was last used in the previous term, all of whose writes the shards must have made.
    pub fn begin_term(&mut self) {
        self.now.0 = self.now.0.wrapping_add(1);
        self.far.as_mut().clear();
        let places = Vec::from_iter(self.spilled.keys().map(|&key| self.place(key)));
        places.into_iter().for_each(|place| self.buckets[place].has_spilled = false);
        self.spilled.retain(|_, (stamps, _)| stamps.used.is_recent(self.now));
        let places = Vec::from_iter(self.spilled.keys().map(|&key| self.place(key)));
        places.into_iter().for_each(|place| self.buckets[place].has_spilled = true);
    }
}

#[cold]
#[inline(never)]
fn fetch<K: Eq + Hash, V>(known: &FrozenMap<K, Box<V>>, key: K, far: impl FnOnce() -> V) -> &V {
    known.get(&key).unwrap_or_else(|| known.insert(key, Box::new(far())))
}
