//! Where in the log the venue's [`Formats`] change.

use keelhaul_clearing::{BrokerId, Packed, Transaction};
use keelhaul_protocol::{Formats, log::Reference};

use crate::Registry;

impl Registry {
    /// The forms in force, from the last entry that it took.
    pub fn formats(&self) -> Formats {
        self.formats
    }

    /// Turns the switch on if these transactions, which were just sequenced, raise the feature level. So no level above
    /// the first is ever in force without it.
    pub(crate) fn switch_on_activation(
        &mut self,
        reference: Option<&Reference>,
        sequenced: &Packed<Transaction>,
    ) {
        if self.formats.is_old()
            && reference.is_none_or(|reference| reference.broker() == BrokerId::VENUE)
            && sequenced.iter().any(|transaction| Formats::is_switched_by(&transaction))
        {
            self.formats = Formats::V0_5;
        }
    }
}
