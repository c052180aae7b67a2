//! The exact state, as the serial pass sees and changes it.

use keelhaul_clearing::{AccountId, Amount, AssetId, Leg, View, Write};
use keelhaul_state::State;

use crate::{
    journal::Journal,
    records::RecordChanges,
    verdicts::{LOOKUP_COST, TraceView},
};

/// The state after every transaction before the present one. It writes each change in the journal.
pub(crate) struct Exact<'a> {
    pub state: &'a mut State,
    pub changes: &'a mut RecordChanges,
    pub journal: &'a mut Journal,
    /// The work that writes to ranges of accounts have taken, in a rule's instructions.
    pub spent: u64,
}

impl View for Exact<'_> {
    keelhaul_clearing::read_records_from!(state);

    #[inline]
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.state.balance(account, asset)
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        let Some([left, reached]) = self.state.transfer(leg) else { return false };
        self.journal.push_leg(leg, left, reached);
        true
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.state.undo_leg(leg);
    }

    fn write(&mut self, write: Write) {
        if let Write::Credit { count, .. } | Write::Accounts { count, .. } = write {
            self.spent += LOOKUP_COST * u64::from(count);
        }
        self.changes.note(&write, self.state);
        self.state.apply(&write);
        self.journal.push_write(write);
    }
}

impl TraceView for Exact<'_> {}
