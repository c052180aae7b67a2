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
}

impl Records {
    /// Merges the copies that are intact.
    pub fn gather(sources: &Sources) -> anyhow::Result<Self> {
        Ok(Self { publishing: gather(sources)?, ledger: gather(sources)? })
    }

    /// Stores them for a generation that keeps so many batches.
    pub(crate) fn pass_on(
        mut self,
        kept: usize,
        assurances: Assurances,
        store: &VenueStore,
    ) -> anyhow::Result<()> {
        // If the venue turns public, its archives ask the ledger how far it was private, and this one may not know.
        if self.publishing.is_private()
            && (assurances.has_lost_ledger || assurances.accepts_lost_ledger_entries)
        {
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
