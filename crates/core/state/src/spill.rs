//! The balances of an account that do not fit in its slot, in a hash table with linear probing.
//!
//! A lookup is two cache misses whatever the size, and both can be prefetched. Only the venue lists assets, so the
//! longest run that a broker can build is a fraction of those listed.

use keelhaul_clearing::{Amount, AssetId};
use thin_vec::ThinVec;

use crate::prefetch::prefetch;

/// Marks a place that has never been used. No balance is this large.
const VACANT: Amount = Amount(u64::MAX);

/// A balance, without the padding that would make it a third larger.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Place {
    asset: AssetId,
    amount: Amount,
}

/// A balance that falls to 0 keeps its place until the table is rebuilt.
#[derive(Clone, Debug, Default)]
pub(crate) struct Spill(ThinVec<Place>);

impl Spill {
    /// A table with half as many places again as there are balances, and how many more it may be given.
    pub fn of(balances: impl Iterator<Item = (AssetId, Amount)> + Clone) -> (Self, u16) {
        let count = balances.clone().count();
        if count == 0 {
            return (Self::default(), 0);
        }
        let spare = count / 2 + 1;
        let mut spill = Self(ThinVec::with_capacity(count + spare));
        spill.0.resize(count + spare, Place { asset: AssetId(0), amount: VACANT });
        balances.for_each(|(asset, amount)| spill.insert(asset, amount));
        (spill, spare.div_ceil(2).try_into().unwrap_or(u16::MAX))
    }

    /// The balances above 0, in no order.
    pub fn iter(&self) -> impl Iterator<Item = (AssetId, Amount)> + Clone {
        let balances = self.0.iter().map(|place| (place.asset, place.amount));
        balances.filter(|&(_, amount)| amount != VACANT && amount.0 > 0)
    }

    /// Where a balance is, and its amount.
    #[inline]
    pub fn find(&self, asset: AssetId) -> Option<(usize, Amount)> {
        let index = self.probe(asset)?;
        Some((index, self.0[index].amount)).filter(|&(_, amount)| amount != VACANT)
    }

    /// Changes the balance that [`Self::find`] has found.
    #[inline]
    pub fn set(&mut self, index: usize, amount: Amount) {
        self.0[index].amount = amount;
    }

    /// Adds a balance that it does not have. There must be room.
    pub fn insert(&mut self, asset: AssetId, amount: Amount) {
        let index = self.probe(asset).expect("a spill is rebuilt before it overflows");
        self.0[index] = Place { asset, amount };
    }

    #[cfg(test)]
    pub fn places(&self) -> usize {
        self.0.len()
    }

    /// Starts loading its size, which lies just before the places.
    #[inline]
    pub fn prefetch_size(&self) {
        prefetch(self.0.as_ptr().wrapping_sub(1));
    }

    /// Starts loading the places where a balance is likely to be. It needs the size.
    #[inline]
    pub fn prefetch_place(&self, asset: AssetId) {
        let home = self.0.as_ptr().wrapping_add(self.home(asset));
        prefetch(home);
        prefetch(home.wrapping_add(3));
    }

    /// The place that a balance has or would be given, unless the table is full.
    #[inline]
    fn probe(&self, asset: AssetId) -> Option<usize> {
        let (places, home) = (&self.0[..], self.home(asset));
        let ends_search = |place: &Place| { place.asset } == asset || { place.amount } == VACANT;
        let after = places[home..].iter().position(ends_search).map(|steps| home + steps);
        after.or_else(|| places[..home].iter().position(ends_search))
    }

    /// Fibonacci hashing, scaled to a size that need not be a power of two.
    #[inline]
    fn home(&self, asset: AssetId) -> usize {
        ((u64::from(asset.0.wrapping_mul(0x9e37_79b9)) * self.0.len() as u64) >> u32::BITS) as usize
    }
}
