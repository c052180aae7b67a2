//! The terms of the bonds and funds that were listed, from which the legs of their transactions follow.

use keelhaul_clearing::{AccountId, AssetId, Terms};
use rustc_hash::{FxHashMap, FxHashSet};

use super::layers::Layers;

#[derive(Debug, Default)]
pub(crate) struct Listings {
    terms: FxHashMap<AssetId, Terms>,
    issuers: FxHashSet<AccountId>,
}

impl Listings {
    pub fn add(&mut self, asset: AssetId, terms: Terms) {
        self.terms.insert(asset, terms);
        self.issuers.insert(terms.issuer);
    }

    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        self.terms.get(&asset).copied()
    }

    pub fn has_issuer(&self, account: AccountId) -> bool {
        self.issuers.contains(&account)
    }
}

impl FromIterator<(AssetId, Terms)> for Listings {
    fn from_iter<I: IntoIterator<Item = (AssetId, Terms)>>(listed: I) -> Self {
        let mut listings = Self::default();
        listed.into_iter().for_each(|(asset, terms)| listings.add(asset, terms));
        listings
    }
}

impl Layers<Listings> {
    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        self.iter().find_map(|layer| layer.terms(asset))
    }
}
