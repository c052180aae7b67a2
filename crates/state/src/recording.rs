//! Executing on a state while noting what changes.

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, BrokerId, Date, Leg, Packer, RuleId, View, Write,
};
use keelhaul_rules::Module;

use crate::State;

/// Where a [`Recording`] sends its writes.
pub trait Sink {
    /// Takes a write that was just made.
    fn push(&mut self, write: &Write);
    /// Forgets the latest write, which was this one.
    fn retract(&mut self, write: &Write);
}

impl Sink for Packer<Write> {
    #[inline]
    fn push(&mut self, write: &Write) {
        self.push_write(write);
    }

    fn retract(&mut self, write: &Write) {
        Packer::retract(self, write);
    }
}

/// A view that changes a state and records each change. A leg that is taken back leaves no write.
///
/// It has no memory of its own, so one can be made for each transaction at no cost.
#[derive(Debug)]
pub struct Recording<'a, S = Packer<Write>> {
    state: &'a mut State,
    sink: &'a mut S,
}

impl<'a, S> Recording<'a, S> {
    /// Changes `state`, and records to `sink`.
    pub fn new(state: &'a mut State, sink: &'a mut S) -> Self {
        Self { state, sink }
    }

    /// The state as it stands.
    pub fn state(&self) -> &State {
        self.state
    }
}

impl<S: Sink> View for Recording<'_, S> {
    fn date(&self) -> Date {
        self.state.date()
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.state.asset(asset)
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.state.rule(rule)
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.state.account(account)
    }

    fn has_authority(&self, account: AccountId, broker: BrokerId) -> bool {
        self.state.has_authority(account, broker)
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
        // All later legs were taken back already, so the two balances are as this leg recorded them.
        if leg.from != leg.to {
            for account in [leg.to, leg.from] {
                let amount = self.state.balance(account, leg.asset);
                self.sink.retract(&Write::Balance { account, asset: leg.asset, amount });
            }
        }
        self.state.undo_leg(leg);
    }

    fn write(&mut self, write: Write) {
        self.state.apply(&write);
        self.sink.push(&write);
    }
}
