//! The records of the assets, of which a copy is cheap although there may be a million.
//!
//! Copies share the *settled* records. While they do, each keeps its own changes apart.

use std::{collections::BTreeSet, fmt, hash::BuildHasher, sync::Arc};

use itertools::Itertools;
use keelhaul_clearing::{Asset, AssetId};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::memory::Directory;

/// A copy that has changed more assets than this stops sharing, which copies them all.
const APART_MAX: usize = 1 << 15;

/// Each asset after its symbol's hash. Only the venue chooses ids and symbols, and none ever changes.
type Symbols = BTreeSet<(u32, AssetId)>;

#[derive(Clone, Default)]
struct Settled {
    records: Directory<Asset>,
    symbols: Symbols,
}

#[derive(Clone, Default)]
pub(crate) struct Assets {
    settled: Arc<Settled>,
    apart: FxHashMap<AssetId, Box<Asset>>,
    /// Those of the assets that are not among the settled ones.
    new_symbols: Symbols,
}

impl Assets {
    #[inline]
    pub fn get(&self, asset: AssetId) -> Option<&Asset> {
        self.apart.get(&asset).map(|record| &**record).or_else(|| self.settled.records.get(asset.0))
    }

    /// Its records may be out of date or missing, so they serve only for prefetching.
    #[inline]
    pub fn settled(&self) -> &Directory<Asset> {
        &self.settled.records
    }

    pub fn len(&self) -> usize {
        self.settled.records.len() + self.new_symbols.len()
    }

    pub fn apart_count(&self) -> usize {
        self.apart.len()
    }

    /// The records in order, from an id on.
    pub fn iter_from(&self, first: AssetId) -> impl Iterator<Item = (AssetId, &Asset)> {
        let apart = self.apart.iter().filter(|it| *it.0 >= first).map(|(&id, record)| (id, &**record));
        let settled = self.settled.records.iter_from(first.0).map(|(id, record)| (AssetId(id), record));
        let settled = settled.filter(|(id, _)| !self.apart.contains_key(id));
        apart.sorted_unstable_by_key(|it| it.0).merge_by(settled, |one, other| one.0 < other.0)
    }

    /// Those with a symbol, in order from an id on.
    pub fn named(&self, symbol: &str, first: AssetId) -> impl Iterator<Item = (AssetId, &Asset)> {
        let hash = symbol_hash(symbol);
        let [old, new] = [&self.settled.symbols, &self.new_symbols]
            .map(|symbols| symbols.range((hash, first)..=(hash, AssetId(u32::MAX))));
        let records = old.merge(new).filter_map(|&(_, asset)| Some((asset, self.get(asset)?)));
        records.filter(move |(_, record)| *record.listing.symbol.0 == *symbol)
    }

    pub fn set(&mut self, asset: AssetId, record: &Asset) {
        if self.get(asset).is_none() {
            self.new_symbols.insert((symbol_hash(&record.listing.symbol.0), asset));
        }
        self.apart.insert(asset, Box::new(record.clone()));
        if self.apart.len() > APART_MAX {
            Arc::make_mut(&mut self.settled);
        }
        self.settle();
    }

    /// Takes its changes in among the settled records, unless those are shared.
    pub fn settle(&mut self) {
        if let Some(Settled { records, symbols }) = Arc::get_mut(&mut self.settled) {
            symbols.extend(std::mem::take(&mut self.new_symbols));
            for (asset, record) in std::mem::take(&mut self.apart) {
                records.insert(asset.0, *record);
            }
        }
    }
}

fn symbol_hash(symbol: &str) -> u32 {
    FxBuildHasher.hash_one(symbol) as u32
}

impl PartialEq for Assets {
    fn eq(&self, other: &Self) -> bool {
        self.iter_from(AssetId(0)).eq(other.iter_from(AssetId(0)))
    }
}

impl Eq for Assets {}

impl fmt::Debug for Assets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter_from(AssetId(0))).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use keelhaul_clearing::{Amount, Listing, Symbol};
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn copies_change_apart_and_each_equals_a_plain_map() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut copies = vec![(Assets::default(), BTreeMap::new())];
        for change in 0..3000 {
            let place = random.random_range(0..copies.len());
            match random.random_range(0..40) {
                0 => copies.push(copies[place].clone()),
                1 | 2 if place > 0 => drop(copies.swap_remove(place - 1)),
                _ => {}
            }
            let place = place.min(copies.len() - 1);
            let ((assets, plain), id) = (&mut copies[place], AssetId(random.random_range(0..400)));
            let symbol = format!("S{}", id.0 % 50);
            let listing = Listing { symbol: Symbol(symbol.as_str().into()), security: None };
            let record = Asset { supply: Amount(change), ..Asset::new(listing) };
            assets.set(id, &record);
            plain.insert(id, record);

            let first = AssetId(random.random_range(0..400));
            let expected = || plain.range(first..).map(|(&id, record)| (id, record));
            assert!(assets.iter_from(first).eq(expected()));
            assert!(assets.named(&symbol, first).eq(expected().filter(|it| it.0.0 % 50 == id.0 % 50)));
            assert_eq!((assets.len(), assets.get(first)), (plain.len(), plain.get(&first)));
        }
    }
}
