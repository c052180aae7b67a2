//! The records of the closes that a pass executes.
//!
//! The new generation begins with a snapshot of its last entry, so no archive will meet those closes again. The old one may
//! have stopped before it stored them, or have made them from a state that a correction changes.

use keelhaul_archive::record_of_close;
use keelhaul_clearing::Seq;
use keelhaul_history::CloseRecord;
use keelhaul_state::State;
use keelhaul_store::{VenueStore, is_damage};

pub(crate) struct Closes {
    /// The generation that is read, and any that is written.
    old: VenueStore,
    new: Option<VenueStore>,
    /// Whether no record of the old one is believed, as in a correction.
    are_in_doubt: bool,
    /// Whether any had to be made. After a rehearsal, the next pass must then execute all that this one has.
    pub is_any_missing: bool,
}

impl Closes {
    pub fn new(old: &VenueStore, new: Option<&VenueStore>, are_in_doubt: bool) -> Self {
        // A view that skips would have the recovery answer for a record that cannot be read.
        Self {
            old: old.for_reading(old.generation()),
            new: new.cloned(),
            are_in_doubt,
            is_any_missing: false,
        }
    }

    /// Takes the state after a day's last transaction. No record is worth a venue's way back, so this cannot fail.
    pub fn take(&mut self, state: &State, at: Seq) {
        // One that cannot be read now may well be intact.
        if !self.are_in_doubt && CloseRecord::is_in(&self.old, at).unwrap_or_else(|error| !is_damage(&error))
        {
            return;
        }
        self.is_any_missing = true;
        if let Some(store) = &self.new
            && let Err(error) = record_of_close(state, at, store.generation()).store(store)
        {
            tracing::error!(seq = at.0, %error, "cannot store a day's open instructions");
        }
    }
}
