//! Dealing writes out to shards, once for all of them and without encoding anything again.

use keelhaul_clearing::{AccountId, Packed, Packer, Shard, Write};
use rustc_hash::FxHashSet;

use crate::segment::Change;

/// Writes, divided. Each list keeps the log's order, and no list depends on another.
pub(crate) struct Split {
    pub catalog: Packed<Write>,
    /// A range of accounts is listed whole under every shard that it touches.
    pub shards: Vec<Packed<Write>>,
}

impl Split {
    /// Divides the writes of consecutive blocks among `count` shards.
    pub fn new(changes: &[Change], count: u16) -> Self {
        let mut catalog = Packer::default();
        let mut shards: Vec<Packer<Write>> = (0..count).map(|_| Packer::default()).collect();
        let shard_of = |account| usize::from(Shard::of(account, count).index);
        for (write, encoded) in lasting(changes).into_iter().rev() {
            match write {
                Write::Balance { account, .. } | Write::Authority { account, .. } => {
                    shards[shard_of(account)].push_encoded(encoded);
                }
                Write::Credit { first, count, .. } | Write::Accounts { first, count, .. } => {
                    let mut touched = vec![false; shards.len()];
                    (0..count).for_each(|step| touched[shard_of(AccountId(first.0 + step))] = true);
                    for (shard, _) in shards.iter_mut().zip(touched).filter(|&(_, touched)| touched) {
                        shard.push_encoded(encoded);
                    }
                }
                Write::Asset { .. } | Write::Rule { .. } | Write::Date(_) => catalog.push_encoded(encoded),
            }
        }
        Self { catalog: catalog.take(), shards: shards.iter_mut().map(Packer::take).collect() }
    }

    pub fn size_bytes(&self) -> usize {
        self.shards.iter().chain([&self.catalog]).map(|writes| writes.bytes().len()).sum()
    }
}

/// The writes with their encodings, newest first, less each balance that a later one replaces.
fn lasting(changes: &[Change]) -> Vec<(Write, &[u8])> {
    let mut writes = Vec::with_capacity(changes.iter().map(|change| change.writes.len()).sum());
    for change in changes {
        let mut rest = &change.writes.bytes()[..];
        while !rest.is_empty() {
            let (write, tail) = postcard::take_from_bytes(rest).expect("a packed list holds whole items");
            writes.push((write, &rest[..rest.len() - tail.len()]));
            rest = tail;
        }
    }
    writes.reverse();
    let mut replaced = FxHashSet::with_capacity_and_hasher(writes.len(), Default::default());
    writes.retain(|(write, _)| match *write {
        Write::Balance { account, asset, .. } => replaced.insert((account, asset)),
        // A credit must land on the true balance, or it could overflow.
        Write::Credit { .. } => {
            replaced.clear();
            true
        }
        _ => true,
    });
    writes
}
