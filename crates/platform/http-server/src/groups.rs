//! Which address, or which broker, has the most connections.

use std::collections::{BTreeMap, BTreeSet};

/// The numbers of connections, grouped by a key. It is used under a lock that every thread of the port takes, and
/// thousands of times a second in a flood, so nothing here looks at all the groups.
pub(crate) struct Groups<K> {
    members: BTreeMap<K, BTreeSet<u64>>,
    by_size: BTreeSet<(usize, K)>,
}

impl<K: Ord + Copy> Groups<K> {
    pub fn new() -> Self {
        Self { members: BTreeMap::new(), by_size: BTreeSet::new() }
    }

    pub fn insert(&mut self, key: K, number: u64) {
        self.change(key, |members| members.insert(number));
    }

    pub fn remove(&mut self, key: K, number: u64) {
        self.change(key, |members| members.remove(&number));
    }

    /// The size of the largest group, and its oldest connection.
    pub fn largest(&self) -> Option<(usize, u64)> {
        let (size, key) = self.by_size.last()?;
        Some((*size, *self.members[key].first()?))
    }

    fn change(&mut self, key: K, change: impl FnOnce(&mut BTreeSet<u64>) -> bool) {
        let members = self.members.entry(key).or_default();
        self.by_size.remove(&(members.len(), key));
        assert!(change(members), "a connection joins a group once, and leaves it once");
        if members.is_empty() {
            self.members.remove(&key);
        } else {
            self.by_size.insert((members.len(), key));
        }
    }
}
