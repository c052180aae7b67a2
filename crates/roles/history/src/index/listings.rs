//! The terms of the bonds and funds that were listed, from which the legs of their transactions follow.

use std::cell::Cell;

use keelhaul_clearing::{AssetId, Terms};
use rustc_hash::FxHashMap;

use super::layers::Layers;

pub(crate) type Listings = FxHashMap<AssetId, Terms>;

impl Layers<Listings> {
    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        self.iter().find_map(|layer| layer.get(&asset)).copied()
    }
}

/// The terms that were looked up lately. A million listings lie far apart in memory, and few of them trade.
#[derive(smart_default::SmartDefault)]
pub(crate) struct RecentTerms(
    #[default(vec![Cell::new(None); 1 << Self::BITS])] Vec<Cell<Option<(AssetId, Terms)>>>,
);

impl RecentTerms {
    const BITS: u32 = 14;

    /// The listings must be of one history at every call.
    #[inline]
    pub fn get(&self, listings: &Layers<Listings>, asset: AssetId) -> Option<Terms> {
        let place = &self.0[(asset.0.wrapping_mul(0x9e37_79b9) >> (u32::BITS - Self::BITS)) as usize];
        let known = place.get().filter(|&(known, _)| known == asset).map(|(_, terms)| terms);
        known.or_else(|| listings.terms(asset).inspect(|&terms| place.set(Some((asset, terms)))))
    }
}
