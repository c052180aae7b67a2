//! The part of the ledgers' floor that names the chain itself.
//!
//! Ledgers on old disks can reach the floor's term and index again, with nothing but empty slots. They cannot reach this.

use keelhaul_protocol::{
    Hash,
    epochs::Floor,
    ledger::{FinalEnd, Head, Height},
};
use serde::{Deserialize, Serialize};

/// What a head of the base ledger has shown to be final. Of two, the one that was seen later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Finality {
    pub(super) seen_at: Floor,
    /// The height of the last final entry.
    pub height: Height,
    /// Its hash.
    pub hash: Hash,
    /// How many notes there were.
    pub notes: u64,
    /// The last final entry whose bodies an archive had compared with its own.
    pub vouched: Height,
    /// That of the notes. Earlier releases kept none, so it is stored after all else.
    #[serde(skip)]
    pub notes_checksum: Option<u64>,
}

impl Finality {
    pub(super) fn of(head: &Head, vouched: Height) -> Self {
        let last = head.finalized;
        let (notes, notes_checksum) = (head.notes, head.notes_checksum);
        Self { seen_at: head.floor(), height: last.height, hash: last.hash, notes, vouched, notes_checksum }
    }

    pub(super) fn end(&self) -> FinalEnd {
        let Self { height, hash, notes, notes_checksum, .. } = *self;
        FinalEnd { height, hash, notes, notes_checksum }
    }

    /// Whether a later head shows that its ledger lacks some of this. If it is higher, only its entries can show that.
    pub fn is_undone_by(&self, head: &Head) -> bool {
        let last = head.finalized;
        last.height < self.height
            || last.height == self.height && last.hash != self.hash
            || head.notes < self.notes
    }
}
