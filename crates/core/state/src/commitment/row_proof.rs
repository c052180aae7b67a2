//! Proofs of single keyed rows, or that there is none.

use keelhaul_clearing::{PARTITIONS, RowKey, RowValue};
use serde::{Deserialize, Serialize};

use super::{
    Commitment, Hash, hash, join,
    lanes::Encode,
    list::{Key, List},
    quad::{self, EMPTY, Siblings, TOP_LEVELS},
    rows::over_tables,
};
use crate::State;

/// Shows what one row holds, to anyone who trusts a state root. It also shows up to 16 of the row's neighbours.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowProof {
    /// The rows among which it is, or would be.
    bucket: Vec<(u128, RowValue)>,
    /// From there up, each pivot and the hash of the other half.
    steps: Vec<(u128, Hash)>,
    /// The partition's other tables that have rows, by number.
    tables: Vec<(u8, Hash)>,
    siblings: [Siblings; TOP_LEVELS],
    accounts: Hash,
    catalog: Hash,
}

type Rows<'a> = [(u128, &'a [u8])];

/// The pivot and the two halves, unless they are few enough for a bucket.
fn split<'a>(rows: &'a Rows<'a>) -> Option<(u128, [&'a Rows<'a>; 2])> {
    (rows.len() > u128::BUCKET_MAX).then(|| {
        let pivot = rows[0].0.pivot(rows[rows.len() - 1].0);
        (pivot, rows.split_at(rows.partition_point(|row| row.0 < pivot)).into())
    })
}

fn tree(rows: &Rows<'_>) -> Hash {
    hash(
        &split(rows)
            .map_or(List::Bucket(rows), |(pivot, halves)| List::Split(pivot, halves.map(tree)))
            .to_bytes(),
    )
}

impl RowProof {
    /// It hashes the row's table in one partition anew. The commitment must be of the whole state, and up to date.
    pub(crate) fn new(commitment: &Commitment, state: &State, key: RowKey) -> Self {
        let partition = key.home().partition();
        let rows = state.partition_rows(partition, key.table, u128::ALL);
        let rows = Vec::from_iter(rows.map(|(key, value)| (key.place(), value)));
        let (mut bucket, mut steps) = (&rows[..], Vec::new());
        while let Some((pivot, halves)) = split(bucket) {
            let own = usize::from(key.place() >= pivot);
            steps.insert(0, (pivot, tree(halves[1 - own])));
            bucket = halves[own];
        }
        let trees = &commitment.partitions[usize::from(partition)].as_ref().expect("it is whole").rows;
        let roots = commitment.partition_roots();
        let (accounts, row_roots) = roots.split_at(PARTITIONS.into());
        let row_roots = if row_roots.is_empty() { &[EMPTY; PARTITIONS as usize] } else { row_roots };
        Self {
            bucket: bucket.iter().map(|&(place, value)| (place, value.into())).collect(),
            steps,
            tables: trees.tables().filter(|&(number, _)| number != key.table as u8).collect(),
            siblings: quad::over_partitions(row_roots, partition).1,
            accounts: quad::over_partitions(accounts, 0).0,
            catalog: commitment.catalog_root(),
        }
    }

    /// The row's bytes, if the proof leads from this key to `root`. They are empty if there is no such row.
    ///
    /// A state without any rows needs a [`NoRowsProof`].
    #[must_use]
    pub fn verify(&self, key: RowKey, root: &Hash) -> Option<&[u8]> {
        let (place, number) = (key.place(), key.table as u8);
        let bucket = Vec::from_iter(self.bucket.iter().map(|(place, value)| (*place, &value[..])));
        if bucket.iter().any(|row| row.1.len() > u8::MAX.into())
            || self.tables.iter().any(|it| it.0 == number)
        {
            return None;
        }
        let own =
            self.steps.iter().fold(hash(&List::Bucket(&bucket).to_bytes()), |own, &(pivot, sibling)| {
                let halves = if place < pivot { [own, sibling] } else { [sibling, own] };
                hash(&List::<_, &[u8]>::Split(pivot, halves).to_bytes())
            });
        let mut tables = self.tables.clone();
        tables.extend((!bucket.is_empty()).then_some((number, own)));
        tables.sort_unstable();
        let rows = quad::fold_path(over_tables(tables), key.home().partition().into(), &self.siblings);
        let holds = rows != EMPTY && join(&self.accounts, &join(&self.catalog, &rows)) == *root;
        holds.then(|| bucket.iter().find(|row| row.0 == place).map_or(&[][..], |row| row.1))
    }
}

/// Shows that a state has no rows at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoRowsProof {
    accounts: Hash,
    /// What the other half of the root is the hash of. Beside rows, that is two hashes. The catalog alone is longer.
    catalog: Vec<u8>,
}

impl NoRowsProof {
    pub(crate) fn new(commitment: &Commitment) -> Self {
        let accounts = quad::over_partitions(&commitment.partition_roots()[..PARTITIONS.into()], 0).0;
        Self { accounts, catalog: commitment.catalog.preimage.clone() }
    }

    /// Whether it leads to `root`.
    #[must_use]
    pub fn verify(&self, root: &Hash) -> bool {
        self.catalog.len() > 2 * size_of::<Hash>() && join(&self.accounts, &hash(&self.catalog)) == *root
    }
}

#[test]
fn a_catalog_joined_with_rows_does_not_pass_for_one_without() {
    let [accounts, catalog, rows] = [[1; 32], [2; 32], [3; 32]];
    let forged = NoRowsProof { accounts, catalog: [catalog, rows].concat() };
    assert!(!forged.verify(&join(&accounts, &join(&catalog, &rows))));
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<RowProof>("a row's proof").assert_pinned("row-proof");
}
