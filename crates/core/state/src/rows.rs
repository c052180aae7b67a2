//! The keyed rows of a shard, which are only bytes here.
//!
//! Each table has a sorted map for each partition. Brokers choose most of a key, so a hash table could be flooded, and
//! it could not list one account's rows in order.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    ops::RangeInclusive,
};

use keelhaul_clearing::{PARTITIONS, Row, RowKey, RowValue, Table};

/// The rows of one table in one partition, by their [places](RowKey::place).
pub(crate) type RowMap = BTreeMap<u128, RowValue>;

#[derive(Clone, Debug, Default)]
pub(crate) struct Rows {
    /// A table has no maps until it has had a row, so asking a venue that does not use it costs one load.
    tables: [Option<Box<[RowMap; PARTITIONS as usize]>>; Table::ALL.len()],
}

impl Rows {
    #[inline]
    pub fn is_used(&self, table: Table) -> bool {
        self.tables[table as usize].is_some()
    }

    #[inline]
    pub fn map(&self, table: Table, partition: u16) -> Option<&RowMap> {
        Some(&self.tables[table as usize].as_ref()?[usize::from(partition)])
    }

    /// The rows between two keys of one table and owner.
    pub fn range(&self, keys: RangeInclusive<RowKey>) -> impl Iterator<Item = (RowKey, &[u8])> {
        let (first, last) = keys.into_inner();
        let rows = self
            .map(first.table, first.home().partition())
            .map(|map| map.range(first.place()..=last.place()));
        rows.into_iter().flatten().map(move |(&place, value)| (RowKey::at(first.table, place), &**value))
    }

    /// The rows between two keys of one table, merged from every partition.
    pub fn merged(&self, first: RowKey, last: RowKey) -> impl Iterator<Item = (RowKey, &[u8])> {
        let may_hold = |&partition: &u16| {
            first <= last && (first.owner != last.owner || partition == first.home().partition())
        };
        let maps = (0..PARTITIONS).filter(may_hold).filter_map(|partition| self.map(first.table, partition));
        let mut ranges = Vec::from_iter(maps.map(|map| map.range(first.place()..=last.place())));
        let count = ranges.len();
        let mut next_of =
            move |index: usize| ranges[index].next().map(|(&place, value)| Reverse((place, index, &**value)));
        let mut heads = BinaryHeap::from_iter((0..count).filter_map(&mut next_of));
        std::iter::from_fn(move || {
            let Reverse((place, index, value)) = heads.pop()?;
            heads.extend(next_of(index));
            Some((RowKey::at(first.table, place), value))
        })
    }

    /// All the rows of one table in one partition, in order.
    pub fn all(&self, table: Table, partition: u16) -> impl Iterator<Item = (RowKey, &[u8])> {
        self.map(table, partition)
            .into_iter()
            .flatten()
            .map(move |(&place, value)| (RowKey::at(table, place), &**value))
    }

    /// Forgets the rows of one partition.
    pub fn clear(&mut self, partition: u16) {
        self.tables.iter_mut().flatten().for_each(|maps| maps[usize::from(partition)].clear());
    }

    pub fn apply(&mut self, Row { key, value }: &Row) {
        let maps =
            self.tables[key.table as usize].get_or_insert_with(|| Box::new([const { RowMap::new() }; _]));
        let map = &mut maps[usize::from(key.home().partition())];
        if value.is_empty() {
            map.remove(&key.place());
        } else {
            map.insert(key.place(), value.clone());
        }
    }
}
