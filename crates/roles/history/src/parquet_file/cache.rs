//! A cache that threads share.

use std::{
    collections::HashMap,
    hash::Hash,
    io,
    sync::{Mutex, MutexGuard},
};

/// Keeps at least the `capacity` values that were used last, and at most twice as many.
pub(super) struct Cache<K, V> {
    capacity: usize,
    /// What was used lately, and what was used before that. When the first is full it replaces the second.
    generations: Mutex<[HashMap<K, V>; 2]>,
}

impl<K: Hash + Eq, V: Clone> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, generations: Mutex::default() }
    }

    /// No lock is held while `load` runs, so two threads may both load one value.
    pub fn get_or_load(&self, key: K, load: impl FnOnce() -> io::Result<V>) -> io::Result<V> {
        let known = self.generations().iter().find_map(|generation| generation.get(&key).cloned());
        let value = known.map_or_else(load, Ok)?;
        let [young, old] = &mut *self.generations();
        if young.len() == self.capacity && !young.contains_key(&key) {
            *old = std::mem::take(young);
        }
        young.insert(key, value.clone());
        Ok(value)
    }

    pub fn clear(&self) {
        *self.generations() = Default::default();
    }

    fn generations(&self) -> MutexGuard<'_, [HashMap<K, V>; 2]> {
        self.generations.lock().expect("nothing panics while it holds a cache")
    }
}
