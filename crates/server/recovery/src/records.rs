//! The archives' [records](keelhaul_poster::Record), which must outlast their folders and a lost base ledger.

use anyhow::Context;
use keelhaul_poster::{LedgerHistory, Publishing, Record};
use keelhaul_protocol::{Role, settlement::BatchNumber};
use keelhaul_store::VenueStore;

use crate::{Assurances, Sources};

/// All that the store and the archives' folders hold of them.
pub struct Records {
    /// Which bodies may go to the base ledger.
    pub publishing: Publishing,
    /// Which keys and ledgers have been replaced.
    pub ledger: LedgerHistory,
    /// Whether all that is kept counts as private, since the ledger that could say how far it was is given up.
    pub is_all_private: bool,
}

impl Records {
    /// Merges the copies that are intact.
    pub fn gather(sources: &Sources) -> anyhow::Result<Self> {
        let publishing: Publishing = gather(sources)?;
        let Assurances { has_lost_ledger, accepts_lost_ledger_entries, .. } = sources.assurances;
        let is_all_private = publishing.is_open_ended(sources.trusts_certificates)
            && (has_lost_ledger || accepts_lost_ledger_entries);
        Ok(Self { publishing, ledger: gather(sources)?, is_all_private })
    }

    /// Stores them for a generation that keeps so many batches.
    pub(crate) fn pass_on(mut self, kept: usize, store: &VenueStore) -> anyhow::Result<()> {
        if self.is_all_private {
            self.publishing
                .merge(Publishing { private_through: BatchNumber(kept as u64), ..self.publishing });
        }
        self.publishing
            .share(store)
            .and_then(|()| self.ledger.share(store))
            .context("cannot write to the store")
    }
}

fn gather<R: Record>(sources: &Sources) -> anyhow::Result<R> {
    let mut record =
        R::read(&sources.store.for_reading(0)).context("cannot read the store")?.unwrap_or_default();
    for folder in sources.folders.iter().filter(|folder| folder.node.role == Role::Archive) {
        let copy = R::read_file(&mut *folder.disk.share());
        record.merge(copy.with_context(|| format!("cannot read {}", folder.name))?.unwrap_or_default());
    }
    Ok(record)
}
