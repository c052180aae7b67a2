//! Where in the log the venue's [`Formats`] change.

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::{Formats, log::Reference};

use crate::Registry;

impl Registry {
    /// The forms in force, from the last entry that it took.
    pub fn formats(&self) -> Formats {
        self.formats
    }

    /// The last transaction before the switch. No batch that begins by then has an annex.
    pub fn switched_at(&self) -> Option<Seq> {
        (!self.formats.is_old()).then_some(self.switched_at)
    }

    /// Turns the switch on. Only the log may do that, or a recovery.
    pub fn switch_formats(&mut self) {
        if self.formats.is_old() {
            (self.formats, self.switched_at) = (Formats::V0_5, self.position.seq);
            self.draft.annex.after = self.sealed;
            self.migrate_doubts();
        }
    }

    /// The last transaction before the first [`SwitchBlocks`](keelhaul_protocol::log::Command::SwitchBlocks).
    pub fn blocks_switched_at(&self) -> Option<Seq> {
        self.blocks_switched_at
    }

    pub(crate) fn switch_blocks(&mut self) {
        self.switch_formats();
        self.blocks_switched_at.get_or_insert(self.position.seq);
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
            self.switch_formats();
        }
    }
}
