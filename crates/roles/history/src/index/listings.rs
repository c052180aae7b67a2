//! The terms of the bonds and funds that were listed, from which the legs of their transactions follow.

use keelhaul_clearing::{AssetId, Terms};
use rustc_hash::FxHashMap;

use super::layers::Layers;

pub(crate) type Listings = FxHashMap<AssetId, Terms>;

impl Layers<Listings> {
    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        self.iter().find_map(|layer| layer.get(&asset)).copied()
    }
}
