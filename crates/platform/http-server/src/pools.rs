//! Connections by age and in groups, of which the largest is always known.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use crate::Connection;

/// A connection, and since when it has been in its table.
#[derive(Clone)]
pub(crate) struct Member {
    pub connection: Connection,
    pub since: Instant,
}

#[derive(smart_default::SmartDefault)]
pub(crate) struct Pools<Group> {
    /// By number, and so from the oldest.
    members: BTreeMap<u64, (Group, Member)>,
    groups: BTreeMap<Group, BTreeSet<u64>>,
    sizes: BTreeSet<(usize, Group)>,
}

impl<Group: Copy + Ord> Pools<Group> {
    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn size_of(&self, group: Group) -> usize {
        self.groups.get(&group).map_or(0, BTreeSet::len)
    }

    /// The group with the most connections, after how many it has.
    pub fn largest(&self) -> Option<(usize, Group)> {
        self.sizes.last().copied()
    }

    /// From the oldest.
    pub fn all(&self) -> impl Iterator<Item = &Member> {
        self.members.values().map(|(_, member)| member)
    }

    /// From the oldest.
    pub fn of(&self, group: Group) -> impl Iterator<Item = &Member> {
        self.groups.get(&group).into_iter().flatten().map(|number| &self.members[number].1)
    }

    pub fn insert(&mut self, group: Group, connection: Connection, since: Instant) {
        let number = connection.0.number;
        self.members.insert(number, (group, Member { connection, since }));
        self.change(group, |numbers| numbers.insert(number));
    }

    /// Says whether it was there.
    pub fn remove(&mut self, connection: &Connection) -> bool {
        let Some((group, _)) = self.members.remove(&connection.0.number) else { return false };
        self.change(group, |numbers| numbers.remove(&connection.0.number));
        true
    }

    fn change(&mut self, group: Group, change: impl FnOnce(&mut BTreeSet<u64>) -> bool) {
        let numbers = self.groups.entry(group).or_default();
        self.sizes.remove(&(numbers.len(), group));
        assert!(change(numbers), "each member is in its group once");
        match numbers.len() {
            0 => drop(self.groups.remove(&group)),
            size => _ = self.sizes.insert((size, group)),
        }
    }
}
