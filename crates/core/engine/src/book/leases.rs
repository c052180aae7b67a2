//! The values of one kind that the ordered stage holds. Each of them is exact.

use std::hash::Hash;

use elsa::sync::FrozenMap;
use foldhash::HashMap;

/// They are kept for two *terms*, so that forgetting costs nothing for each. A value that is used again is renewed.
#[derive(smart_default::SmartDefault)]
pub(super) struct Leases<K, V> {
    current: HashMap<K, V>,
    /// Those of the term before, unless `current` has a later value.
    previous: HashMap<K, V>,
    /// What was read under a shard's lock in this term, unless either of those has a later value.
    far: FrozenMap<K, Box<V>>,
}

impl<K: Copy + Eq + Hash, V: Clone> Leases<K, V> {
    /// The value, if it is leased.
    #[inline]
    pub fn leased(&self, key: K) -> Option<&V> {
        self.current.get(&key).or_else(|| self.previous.get(&key))
    }

    /// The value, which `far` reads from its shard if need be.
    #[inline]
    pub fn get(&self, key: K, far: impl FnOnce() -> V) -> &V {
        #[cold]
        #[inline(never)]
        fn fetch<K: Copy + Eq + Hash, V>(it: &Leases<K, V>, key: K, far: impl FnOnce() -> V) -> &V {
            it.far.get(&key).unwrap_or_else(|| it.far.insert(key, Box::new(far())))
        }
        self.leased(key).unwrap_or_else(|| fetch(self, key, far))
    }

    /// The same, to change it.
    #[inline]
    pub fn get_mut(&mut self, key: K, far: impl FnOnce() -> V) -> &mut V {
        let earlier = || self.previous.get(&key).or_else(|| self.far.get(&key)).cloned().unwrap_or_else(far);
        self.current.entry(key).or_insert_with(earlier)
    }

    #[inline]
    pub fn set(&mut self, key: K, value: V) {
        self.current.insert(key, value);
    }

    /// Takes what a shard had once it had made all writes from before the previous term. A later write is here, and wins.
    #[inline]
    pub fn admit(&mut self, gathered: impl IntoIterator<Item = (K, V)>) {
        for (key, value) in gathered {
            self.current.entry(key).or_insert_with(|| self.previous.get(&key).cloned().unwrap_or(value));
        }
    }

    /// Forgets the previous term, all of whose writes the shards must have made.
    pub fn begin_term(&mut self) {
        std::mem::swap(&mut self.current, &mut self.previous);
        self.current.clear();
        self.far.as_mut().clear();
    }

    /// Some come twice.
    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.current.keys().chain(self.previous.keys()).copied()
    }
}
