//! Balances as they would be after legs that have not been applied.

use indexmap::IndexMap;

use crate::{AccountId, Amount, AssetId, Leg, View, Write};

/// A view with running sums of legs on top, which may pass either end of an amount's range. Rules see the balances
/// held to that range.
pub struct Netting<'a> {
    before: &'a dyn View,
    nets: Nets,
}

/// What each account gets of each asset, less what it gives. They stay in the order of their first legs, whatever the hash's seed.
pub(super) type Nets = IndexMap<(AssetId, AccountId), i128, foldhash::fast::RandomState>;

impl<'a> Netting<'a> {
    pub(super) fn new(before: &'a dyn View, capacity: usize) -> Self {
        Self { before, nets: Nets::with_capacity_and_hasher(capacity, Default::default()) }
    }

    pub(super) fn add(&mut self, account: AccountId, asset: AssetId, change: i128) {
        *self.nets.entry((asset, account)).or_default() += change;
    }

    pub(super) fn into_nets(self) -> Nets {
        self.nets
    }
}

impl View for Netting<'_> {
    crate::read_records_from!(before);

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let net = self.nets.get(&(asset, account)).copied().unwrap_or(0);
        Amount((i128::from(self.before.balance(account, asset).0) + net).clamp(0, Amount::MAX.0.into()) as u64)
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        self.add(leg.from, leg.asset, -i128::from(leg.amount.0));
        self.add(leg.to, leg.asset, leg.amount.0.into());
        true
    }

    fn write(&mut self, _: Write) {
        unreachable!("only legs are netted");
    }
}
