//! Applying many of another node's blocks at once. Nothing is read meanwhile, so no write needs a lease, and each shard's
//! are made on any core. journal/copying-blocks.md has the figures.

use keelhaul_clearing::{AccountId, Amount, AssetId, Date, Packed, Shard, View, Write};
use keelhaul_state::{State, runs};

use super::changes::{SHARDS, apply_all, shard_of};
use crate::workers::Workers;

/// A block's writes, by where they go.
#[derive(Default)]
struct Sorted {
    catalog: Vec<Write>,
    shards: [Vec<Write>; SHARDS],
}

impl Sorted {
    fn of(writes: &Packed<Write>, made: usize) -> Self {
        let shards = std::array::from_fn(|_| Vec::with_capacity(writes.len() * 3 / 2 / SHARDS));
        let mut sorted = Self { catalog: Vec::new(), shards };
        for write in writes.iter().skip(made) {
            let list = match write {
                Write::Balance { account, .. } | Write::Authority { account, .. } => {
                    &mut sorted.shards[shard_of(account)]
                }
                Write::Row(ref row) => &mut sorted.shards[shard_of(row.key.home())],
                // A shard leaves out the accounts of a range that are not its own.
                Write::Credit { first, count, .. } | Write::Accounts { first, count, .. } => {
                    let mut is_reached = [false; SHARDS];
                    runs(Shard::WHOLE, first, count)
                        .for_each(|(first, _)| is_reached[shard_of(first)] = true);
                    let reached = sorted.shards.iter_mut().zip(is_reached).filter(|&(_, it)| it);
                    reached.for_each(|(list, _)| list.push(write.clone()));
                    continue;
                }
                Write::Asset { .. }
                | Write::Rule { .. }
                | Write::Date(_)
                | Write::DateLimit(_)
                | Write::FeatureLevel(_)
                | Write::DayClosed(_) => &mut sorted.catalog,
            };
            list.push(write);
        }
        sorted
    }
}

/// Makes the writes of these blocks, but for the first that are `made` already, and gives the date after each block.
pub(crate) fn copy(
    state: &mut State,
    blocks: &[&Packed<Write>],
    made: usize,
    workers: &mut Workers,
) -> Vec<Date> {
    let mut sorted = Vec::from_iter(blocks.iter().map(|_| Sorted::default()));
    let skipped = std::iter::once(made).chain(std::iter::repeat(0));
    let tasks = sorted.iter_mut().zip(blocks).zip(skipped);
    workers.for_each(usize::MAX, tasks, |((sorted, writes), made)| *sorted = Sorted::of(writes, made));

    let dates = Vec::from_iter(sorted.iter().map(|block| {
        block.catalog.iter().for_each(|write| state.apply(write));
        state.date()
    }));
    let mut shards: [_; SHARDS] =
        std::array::from_fn(|index| state.take_shard(Shard { index: index as u16, count: SHARDS as u16 }));
    workers.for_each(usize::MAX, shards.iter_mut().enumerate(), |(index, shard)| {
        make(shard, sorted.iter().flat_map(|block| &block.shards[index]));
    });
    shards.into_iter().for_each(|shard| state.adopt(shard));
    dates
}

/// Balances are quickest to set by themselves. Each may wait for any later write but a credit, which adds to it.
fn make<'a>(shard: &mut State, writes: impl Iterator<Item = &'a Write>) {
    let (mut others, mut balances) = (Vec::new(), Vec::new());
    let mut flush = |others: &mut Vec<Write>, balances: &mut Vec<(AccountId, AssetId, Amount)>| {
        apply_all(shard, others.drain(..));
        shard.set_balances(balances);
        balances.clear();
    };
    for write in writes {
        match *write {
            Write::Balance { account, asset, amount } => balances.push((account, asset, amount)),
            Write::Credit { .. } if !balances.is_empty() => {
                flush(&mut others, &mut balances);
                others.push(write.clone());
            }
            _ => others.push(write.clone()),
        }
    }
    flush(&mut others, &mut balances);
}
