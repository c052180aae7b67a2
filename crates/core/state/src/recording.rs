//! Executing on a state while noting what changes.

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, Leg, RuleId, View, Write,
};
use keelhaul_rules::Module;

use crate::State;

/// Where a [`Recording`] sends its writes.
pub trait Sink {
    /// Takes a write that was just made.
    fn push(&mut self, write: &Write);
}

/// A view that changes a state and records each change.
///
/// It has no memory of its own, so one can be made for each transaction at no cost.
#[derive(Debug)]
pub struct Recording<'a, S> {
    state: &'a mut State,
    sink: &'a mut S,
}

impl<'a, S> Recording<'a, S> {
    /// Changes `state`, and records to `sink`.
    pub fn new(state: &'a mut State, sink: &'a mut S) -> Self {
        Self { state, sink }
    }
}

impl<S: Sink> View for Recording<'_, S> {
    fn date(&self) -> Date {
        self.state.date()
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.state.asset(asset)
    }

    fn date_limit(&self) -> u16 {
        self.state.date_limit()
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.state.rule(rule)
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.state.account(account)
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.state.authority(account, broker)
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.state.balance(account, asset)
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        let Some([left, reached]) = self.state.settle(leg) else { return false };
        if leg.from != leg.to {
            self.sink.push(&Write::Balance { account: leg.from, asset: leg.asset, amount: left });
            self.sink.push(&Write::Balance { account: leg.to, asset: leg.asset, amount: reached });
        }
        true
    }

    fn undo_leg(&mut self, leg: Leg) {
        let returned = self.try_leg(leg.reversed());
        assert!(returned, "legs are taken back in reverse order");
    }

    fn write(&mut self, write: Write) {
        self.state.apply(&write);
        self.sink.push(&write);
    }
}
