//! The exact state, with what the read predictor expects of the next transactions on top.
//!
//! It follows legs, prices and the date. Any other change is rare, and at worst makes a prediction wrong.

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, RuleId, View,
    Write,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::Module;
use keelhaul_state::State;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(super) struct Expected {
    balances: FxHashMap<Key, Amount>,
    assets: FxHashMap<AssetId, Asset>,
    date: Option<Date>,
}

impl Expected {
    pub fn clear(&mut self) {
        self.balances.clear();
        self.assets.clear();
        self.date = None;
    }
}

pub(super) struct Overlay<'a> {
    pub exact: &'a State,
    pub changes: &'a mut Expected,
}

impl Overlay<'_> {
    fn held(&mut self, account: AccountId, asset: AssetId) -> &mut u64 {
        let exact = || self.exact.balance(account, asset);
        &mut self.changes.balances.entry((account, asset)).or_insert_with(exact).0
    }
}

impl View for Overlay<'_> {
    fn date(&self) -> Date {
        self.changes.date.unwrap_or_else(|| self.exact.date())
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.changes.assets.get(&asset).or_else(|| self.exact.asset(asset))
    }

    fn date_limit(&self) -> u16 {
        self.exact.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.exact.feature_level()
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.exact.rule(rule)
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.exact.account(account)
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.exact.authority(account, broker)
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let changed = self.changes.balances.get(&(account, asset)).copied();
        changed.unwrap_or_else(|| self.exact.balance(account, asset))
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        let paying = self.held(leg.from, leg.asset);
        let Some(left) = paying.checked_sub(leg.amount.0) else { return false };
        *paying = left;
        // The exact state moves on underneath, so the two together may hold more than the supply.
        let paid = self.held(leg.to, leg.asset);
        *paid = (*paid + leg.amount.0).min(Amount::MAX.0);
        true
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.try_leg(leg.reversed());
    }

    fn write(&mut self, write: Write) {
        if let Write::Asset { asset, record } = write {
            self.changes.assets.insert(asset, *record);
        } else if let Write::Date(date) = write {
            self.changes.date = Some(date);
        }
    }
}
