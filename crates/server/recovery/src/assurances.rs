//! What only the operator can know, since no source shows it.

use anyhow::{bail, ensure};
use keelhaul_protocol::{Timestamp, settlement::BatchNumber};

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
    /// Whether a lost file of the tables may stay lost, if it is older than the backup and storing can go on without it.
    pub accepts_lost_tables: bool,
    /// Whether the store is to be opened with every key that it has had, though a thief may have used one.
    pub accepts_replaced_key: bool,
    /// Whether the base ledger may lack entries or notes that the archives knew to be final.
    pub accepts_lost_ledger_entries: bool,
    /// Whether the base ledger is lost, so that the one among the sources is to take its place.
    pub has_lost_ledger: bool,
    /// Whether what is wrong on the base ledger is to be corrected, and a halt lifted.
    pub corrects: bool,
    /// In that case, the first of the ledger's batches that a thief has signed, and whose transactions are not to be kept.
    pub disowned: Option<BatchNumber>,
}

impl Assurances {
    /// Fails if a recovery would keep what a later leader may have overruled, or what anyone who can append may have made up,
    /// and the operator has not spoken for that.
    pub(crate) fn ensure_cover(&self, kept: &Kept) -> anyhow::Result<()> {
        ensure!(
            !kept.may_keep_overruled || self.are_folders_current.is_some(),
            "the best log ends with requests that no log knows to be committed. If each sequencer's folder is as its node \
             last left it, they may have been acknowledged: give --folders current. If any may be an old copy, they may \
             have been refused and sent again: give --folders old"
        );
        match kept.unsigned {
            Some(Stretch { first, last }) if last > self.unsigned_through && self.corrects => bail!(
                "only the base ledger has transactions {first} to {last}, and its chain is in doubt there. If a thief made \
                 them up, replace the secrets and give --disown with their first batch; if the brokers' records have them, \
                 give --accept-unsigned-through {last}"
            ),
            Some(Stretch { first, last }) if last > self.unsigned_through => bail!(
                "only unsigned entries of the base ledger vouch for transactions {first} to {last}; bring an archive's \
                 folder or a later copy of the store, or check them against the brokers' records and give \
                 --accept-unsigned-through {last}"
            ),
            _ => Ok(()),
        }
    }
}
