//! Executing on a state while noting what changes.

use keelhaul_clearing::{AccountId, Amount, AssetId, Leg, View, Write};

use crate::state::State;

/// A view that changes a state and records each change.
///
/// It has no memory of its own, so one can be made for each transaction at no cost.
pub struct Recording<'a, S> {
    state: &'a mut State,
    sink: S,
}

impl<'a, S: FnMut(&Write)> Recording<'a, S> {
    /// Changes `state`, and shows `sink` each write once it is made.
    pub fn new(state: &'a mut State, sink: S) -> Self {
        Self { state, sink }
    }
}

impl<S: FnMut(&Write)> View for Recording<'_, S> {
    keelhaul_clearing::read_records_from!(state);

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.state.balance(account, asset)
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        let Some([left, reached]) = self.state.transfer(leg) else { return false };
        // A leg from an account to itself only checks the balance.
        if leg.from != leg.to {
            (self.sink)(&Write::Balance { account: leg.from, asset: leg.asset, amount: left });
            (self.sink)(&Write::Balance { account: leg.to, asset: leg.asset, amount: reached });
        }
        true
    }

    fn write(&mut self, write: Write) {
        self.state.apply(&write);
        (self.sink)(&write);
    }
}
