//! The resolver's state.

use keelhaul_clearing::{AccountId, Amount, AssetId, Leg, View, Write};
use keelhaul_state::{Catalog, State};

/// The state after the last executed transaction. As a [`View`] it is always exact.
pub struct Book {
    whole: State,
}

impl Book {
    /// Takes a state of all accounts.
    pub fn new(whole: State) -> Self {
        Self { whole }
    }

    /// The date, the assets and the rules.
    #[inline]
    pub fn catalog(&self) -> &Catalog {
        self.whole.catalog()
    }

    /// All of it in one piece, for rare work.
    #[inline]
    pub fn whole(&self) -> &State {
        &self.whole
    }

    /// The same, to change it.
    pub fn whole_mut(&mut self) -> &mut State {
        &mut self.whole
    }

    /// Shows `job` each [shard](State::shard) as it is now, perhaps later and on other threads. It may not use the catalog.
    pub fn visit(&self, job: impl Fn(&State) + Send + Sync + 'static) {
        job(&self.whole);
    }
}

impl View for Book {
    keelhaul_clearing::read_records_from!(whole);

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.whole.balance(account, asset)
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        self.whole_mut().try_leg(leg)
    }

    fn write(&mut self, write: Write) {
        self.whole_mut().apply(&write);
    }
}
