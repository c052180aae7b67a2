//! The records of the closes that a pass executes.
//!
//! The new generation begins with a snapshot of its last entry, so no archive will meet those closes again. The old one may
//! have stopped before it stored them, or have made them from a state that a correction changes.

use keelhaul_archive::record_of_close;
use keelhaul_clearing::Seq;
use keelhaul_history::CloseRecord;
use keelhaul_state::State;
use keelhaul_store::VenueStore;

pub(crate) enum Closes {
    /// A rehearsal only looks whether the old generation lacks any.
    Looking {
        store: VenueStore,
        is_any_missing: bool,
    },
    Storing(VenueStore),
}

impl Closes {
    /// `old` is the generation that is read, and `new` any that is written.
    pub fn new(old: &VenueStore, new: Option<&VenueStore>) -> Self {
        // A view that skips would have the recovery answer for a record that cannot be read.
        let looking = || Self::Looking { store: old.for_reading(old.generation()), is_any_missing: false };
        new.cloned().map_or_else(looking, Self::Storing)
    }

    /// Takes the state after a day's last transaction. No record is worth a venue's way back, so this cannot fail.
    pub fn take(&mut self, state: &State, at: Seq) {
        match self {
            Self::Looking { store, is_any_missing } => {
                *is_any_missing = *is_any_missing || !CloseRecord::is_in(store, at).unwrap_or(false);
            }
            Self::Storing(store) => {
                if let Err(error) = record_of_close(state, at, store.generation()).store(store) {
                    tracing::error!(seq = at.0, %error, "cannot store a day's open instructions");
                }
            }
        }
    }

    /// Whether the next pass must execute all that this one has.
    pub fn is_any_missing(&self) -> bool {
        matches!(self, Self::Looking { is_any_missing: true, .. })
    }
}
