//! The little of each security that says which balances its movements touch, where other threads can read it.

use std::sync::Arc;

use keelhaul_clearing::{AccountId, Asset, AssetId, RuleId};
use parking_lot::RwLock;

use crate::memory::Directory;

/// Who and what is involved when a security moves.
#[derive(Clone, Copy, Debug)]
pub struct Involved {
    /// What it is paid for in.
    pub cash: AssetId,
    /// Who is paid its rule's charges.
    pub issuer: AccountId,
    /// Whether it has a rule.
    pub is_ruled: bool,
}

/// It follows a catalog, and so may be ahead of a reader's turn or behind it. It only serves to guess what will be touched.
#[derive(Clone, Default)]
pub struct SharedTerms(Arc<RwLock<Directory<Involved>>>);

impl SharedTerms {
    pub(crate) fn note(&self, asset: AssetId, record: &Asset) {
        if let Some(security) = &record.listing.security {
            let (cash, issuer, is_ruled) = (security.cash, security.issuer, record.rule != RuleId::NONE);
            self.0.write().insert(asset.0, Involved { cash, issuer, is_ruled });
        }
    }

    /// For each item, the terms of its asset if that is a security.
    pub fn of_all<Item>(&self, items: &[Item], asset: impl Fn(&Item) -> AssetId) -> Vec<Option<Involved>> {
        let mut all = vec![None; items.len()];
        for (&terms, item) in self.0.read().get_all(items, |item| asset(item).0) {
            all[items.element_offset(item).expect("it is one of them")] = Some(terms);
        }
        all
    }
}

/// The terms that a catalog keeps up to date, if anybody has asked. They are no part of its value, so a copy has none.
#[derive(Default, derive_more::Debug)]
pub(crate) struct Followers(#[debug(skip)] pub Option<SharedTerms>);

impl Clone for Followers {
    fn clone(&self) -> Self {
        Self(None)
    }
}

impl PartialEq for Followers {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Followers {}
