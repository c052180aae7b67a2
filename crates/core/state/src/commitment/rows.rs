//! The hashes of one partition's keyed rows. Each table is a [list](super::list) with keys of 128 bits.

use keelhaul_clearing::{RowKey, Table};

use super::{
    Hash,
    forest::{Forest, Tree},
    hash,
    lanes::Lanes,
    list::Key,
    quad::EMPTY,
    stale::Stale,
};
use crate::{PREFETCH_BATCH, State};

#[derive(Clone, Debug, Default)]
pub(super) struct RowTrees {
    forest: Forest<u128>,
    tables: [Option<Tree>; Table::ALL.len()],
    /// Each with its table's number.
    stale: Stale<(u8, u128)>,
    root: Hash,
}

impl RowTrees {
    pub fn touch(&mut self, key: RowKey) {
        self.stale.insert((key.table as u8, key.place()));
    }

    /// One row of each table is enough, since a new tree reads them all.
    pub fn touch_all(&mut self, state: &State, partition: u16) {
        let firsts =
            Table::ALL.iter().filter_map(|&table| state.partition_rows(partition, table, u128::ALL).next());
        firsts.for_each(|(key, _)| self.touch(key));
    }

    pub fn work(&self) -> usize {
        self.stale.len()
    }

    pub fn update(&mut self, state: &State, partition: u16, lanes: &mut Lanes) {
        if self.work() == 0 {
            return;
        }
        for stale in self.stale.take().chunk_by(|one, next| one.0 == next.0) {
            let number = usize::from(stale[0].0);
            let tree = *self.tables[number].get_or_insert_with(|| self.forest.plant());
            let rows_from = |first| {
                let rows = state.partition_rows(partition, Table::ALL[number], first..=u128::MAX);
                rows.map(|(key, value)| (key.place(), value))
            };
            for batch in stale.chunks(PREFETCH_BATCH) {
                state.prefetch_rows(batch.iter().map(|&(_, key)| RowKey::at(Table::ALL[number], key)));
                self.forest.prefetch(batch.iter().map(|&(_, key)| (tree, key)).collect());
                self.forest.refresh(
                    tree,
                    &Vec::from_iter(batch.iter().map(|&(_, key)| key)),
                    rows_from,
                    lanes,
                );
            }
        }
        self.forest.settle(self.tables.into_iter().flatten(), lanes);
        self.root = over_tables(self.tables());
    }

    /// The number and the hash of each table that has rows.
    pub fn tables(&self) -> impl Iterator<Item = (u8, Hash)> {
        let trees = (0..).zip(self.tables).filter_map(|(number, tree)| Some((number, tree?)));
        trees
            .filter(|&(_, tree)| !self.forest.is_empty(tree))
            .map(|(number, tree)| (number, self.forest.hash(tree)))
    }

    pub fn root(&self) -> Hash {
        self.root
    }
}

pub(super) fn over_tables(tables: impl IntoIterator<Item = (u8, Hash)>) -> Hash {
    let mut bytes = Vec::new();
    for (number, tree) in tables {
        bytes.push(number);
        bytes.extend(tree);
    }
    if bytes.is_empty() { EMPTY } else { hash(&bytes) }
}
