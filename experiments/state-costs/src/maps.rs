//! The layout that lost: one hash map of accounts, and one of balances.

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, RowKey, RuleId,
    View, Write,
};
use keelhaul_rules::Module;
use keelhaul_state::Catalog;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Maps {
    catalog: Catalog,
    accounts: FxHashMap<AccountId, Account>,
    authorities: FxHashMap<(AccountId, BrokerId), Authority>,
    balances: FxHashMap<(AccountId, AssetId), Amount>,
}

impl Maps {
    fn credit(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        self.balances.entry((account, asset)).or_default().0 += amount.0;
    }
}

impl View for Maps {
    fn date(&self) -> Date {
        self.catalog.date()
    }

    fn date_limit(&self) -> u16 {
        self.catalog.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.catalog.feature_level()
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.catalog.asset(asset)
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.catalog.rule(rule)
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.accounts.get(&account).copied()
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.authorities.get(&(account, broker)).copied()
    }

    // The workloads here are of feature level 1, which needs none of the next five.
    fn is_day_closed(&self) -> bool {
        false
    }

    fn has_symbol(&self, _: &str) -> bool {
        false
    }

    fn authorized(&self, _: AccountId) -> Vec<BrokerId> {
        Vec::new()
    }

    fn row(&self, _: RowKey) -> Option<&[u8]> {
        None
    }

    fn next_row(&self, _: RowKey) -> Option<(RowKey, &[u8])> {
        None
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.balances.get(&(account, asset)).copied().unwrap_or_default()
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        let funds = self.balances.get_mut(&(leg.from, leg.asset)).filter(|funds| **funds >= leg.amount);
        let Some(funds) = funds else { return false };
        funds.0 -= leg.amount.0;
        self.credit(leg.to, leg.asset, leg.amount);
        true
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.try_leg(Leg { from: leg.to, to: leg.from, ..leg });
    }

    fn write(&mut self, write: Write) {
        match write {
            Write::Balance { account, asset, amount } => drop(self.balances.insert((account, asset), amount)),
            Write::Credit { first, count, asset, amount } => {
                first.range(count).for_each(|account| self.credit(account, asset, amount));
            }
            Write::Accounts { first, count, record } => {
                self.accounts.extend(first.range(count).map(|account| (account, record)));
            }
            Write::Authority { account, broker, record: Some(record) } => {
                self.authorities.insert((account, broker), *record);
            }
            Write::Authority { account, broker, record: None } => {
                self.authorities.remove(&(account, broker));
            }
            write => self.catalog.apply(&write),
        }
    }
}
