//! An audit in progress: the final chain, read and re-executed at the caller's pace.
//!
//! Only final entries are executed, so a rewrite never has to be undone.

use std::{collections::VecDeque, path::Path};

use keelhaul_ledger_format::Watermarks;
use keelhaul_protocol::{
    ledger::{self, Height, PAGE_ENTRIES_MAX},
    settlement::BatchNumber,
};
use serde::Serialize;

use crate::{Error, Executed, LedgerSource, auditor::Auditor, state_file};

/// What has been found to hold, and how far the venue claims to be beyond that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// How many batches hold.
    pub batches: u64,
    /// How many transactions are in them.
    pub transactions: u64,
    /// The size of the venue's entries that were read, with all overhead.
    pub bytes: u64,
    /// The state root after those batches, in hex.
    pub root: String,
    /// How many entries were read.
    pub height: u64,
    /// How many batches have their header on the ledger, final or not.
    pub anchored_batches: u64,
    /// How many transactions are in those.
    pub anchored_transactions: u64,
    /// The first batch whose body stays unpublished while the ledger has room for it.
    pub withheld_batch: Option<BatchNumber>,
}

/// Yields every final transaction with its result, and stops at the first batch that is wrong.
pub struct Audit<'a> {
    source: &'a mut dyn LedgerSource,
    auditor: Auditor,
    page: VecDeque<ledger::Entry>,
    /// The last final entry when the head was last read, and its watermarks.
    goal: Height,
    finalized: Watermarks,
    included: Watermarks,
    /// The head's revision at the last refresh.
    revision: Option<u64>,
    withheld: Option<BatchNumber>,
}

impl<'a> Audit<'a> {
    /// Starts from the first entry, and will go as far as is final now.
    pub fn start(source: &'a mut dyn LedgerSource) -> Result<Self, Error> {
        Self::new(source, Auditor::genesis())
    }

    /// Starts where [`Self::save`] left off.
    pub fn resume(source: &'a mut dyn LedgerSource, path: &Path) -> Result<Self, Error> {
        let auditor = state_file::load(path)?;
        let link = auditor.reader.state.link;
        let (_, entries) = source.entries(link.height, 1)?;
        if entries.first().map(ledger::Entry::hash) != Some(link.hash) {
            return Err(Error::Unchecked(format!("{} was saved from another ledger", path.display())));
        }
        Self::new(source, auditor)
    }

    fn new(source: &'a mut dyn LedgerSource, auditor: Auditor) -> Result<Self, Error> {
        let (finalized, included) = Default::default();
        let mut audit = Self {
            source,
            auditor,
            page: VecDeque::new(),
            goal: Height(0),
            finalized,
            included,
            revision: None,
            withheld: None,
        };
        audit.refresh()?;
        Ok(audit)
    }

    /// Extends the audit to what has become final since.
    pub fn refresh(&mut self) -> Result<(), Error> {
        let head = self.source.head()?;
        if self.revision == Some(head.revision) {
            return Ok(());
        }
        if head.finalized.height > self.goal {
            self.finalized = self.source.watermarks_at(head.finalized.height)?;
            self.goal = head.finalized.height;
        }
        let is_settled = head.included().height <= self.goal;
        self.included =
            if is_settled { self.finalized } else { self.source.watermarks_at(head.included().height)? };
        self.withheld = self.source.withheld()?.map(|withheld| withheld.batch);
        self.revision = Some(head.revision);
        Ok(())
    }

    /// Re-executes the next transaction. `None` at the end of the final chain, if all of it holds.
    ///
    /// A transaction is vouched for only once one with `ends_batch` has come.
    pub fn step(&mut self) -> Result<Option<Executed>, Error> {
        loop {
            if let Some(executed) = self.auditor.step() {
                return Ok(Some(executed));
            }
            if self.auditor.reader.is_stopped() || self.auditor.reader.state.link.height >= self.goal {
                return self.auditor.invalid().map_or(Ok(None), |invalid| Err(invalid.into()));
            }
            let entry = self.next_entry()?;
            self.auditor.reader.take(&entry);
        }
    }

    fn next_entry(&mut self) -> Result<ledger::Entry, Error> {
        let height = self.auditor.reader.state.link.height.next();
        if self.page.is_empty() {
            let (head, entries) = self.source.entries(height, PAGE_ENTRIES_MAX)?;
            self.page.extend(entries.into_iter().take_while(|entry| entry.height <= head.finalized.height));
        }
        let entry = self.page.pop_front().filter(|entry| self.auditor.follows(entry));
        entry
            .ok_or_else(|| Error::Unchecked(format!("the ledger did not serve its final entry {}", height.0)))
    }

    /// Whether every batch whose body was final at the last refresh has been found to hold.
    pub fn has_caught_up(&self) -> bool {
        self.auditor.verified >= self.finalized.published
    }

    /// Writes a file to resume from. Call it straight after a step that ends a batch.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        state_file::store(&self.auditor, path)
    }

    /// Where the audit stands.
    pub fn summary(&self) -> Summary {
        let Auditor { verified, root, reader, .. } = &self.auditor;
        Summary {
            batches: verified.batch.0,
            transactions: verified.seq.0,
            bytes: reader.state.bytes,
            root: hex::encode(root),
            height: reader.state.link.height.0,
            anchored_batches: self.included.anchored.batch.0,
            anchored_transactions: self.included.anchored.seq.0,
            withheld_batch: self.withheld,
        }
    }
}
