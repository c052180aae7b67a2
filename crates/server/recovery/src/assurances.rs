//! What only the operator can know, since no source shows it.

use anyhow::bail;
use keelhaul_protocol::Timestamp;

use crate::{Kept, Stretch};

/// The operator's word. The default says nothing, and a recovery then claims only what its sources prove.
#[derive(Clone, Copy, Debug, Default)]
pub struct Assurances {
    /// Whether every sequencer's folder is as its node last left it, if that is known. An old copy has the very bytes
    /// that the disk would have, had the venue died when the copy was made.
    pub are_folders_current: Option<bool>,
    /// When the last id was made, which counts only if the history ends without an annex.
    pub ids_made_by: Option<Timestamp>,
    /// The last transaction that may be kept on the word of unsigned entries of the base ledger.
    pub unsigned_through: u64,
}

impl Assurances {
    /// Fails if a recovery would keep what anyone who can append may have made up, and the operator has not accepted that.
    pub(crate) fn ensure_cover(&self, kept: &Kept) -> anyhow::Result<()> {
        match kept.unsigned {
            Some(Stretch { first, last }) if last > self.unsigned_through => bail!(
                "only unsigned entries of the base ledger vouch for transactions {first} to {last}; bring an archive's \
                 folder or a later copy of the store, or check them against the brokers' records and give \
                 --accept-unsigned-through {last}"
            ),
            _ => Ok(()),
        }
    }
}
