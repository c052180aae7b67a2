//! What the historian gives the archive, so that it can make records of closes again.

use std::{collections::BTreeSet, io, sync::Arc};

use keelhaul_clearing::{Date, Seq};
use keelhaul_protocol::history::ExecutedBundle;
use parking_lot::Mutex;

use crate::{index::catalog::Catalog, parquet_file::ParquetFiles, tables::transactions};

/// The closes whose records cannot be read. The readers share it with whoever makes them again.
#[derive(Clone, Default)]
pub struct BadCloses {
    wanted: Arc<Mutex<BTreeSet<Seq>>>,
    lost: Arc<Mutex<BTreeSet<Seq>>>,
}

impl BadCloses {
    pub(super) fn note_wanted(&self, at: Seq) {
        self.wanted.lock().insert(at);
    }

    /// Those that a reader has failed on since the last call.
    pub fn take_wanted(&self) -> BTreeSet<Seq> {
        std::mem::take(&mut self.wanted.lock())
    }

    /// Says whether the tables have lost a transaction that a close's record must be made from.
    pub fn set_lost(&self, at: Seq, is_lost: bool) {
        let mut lost = self.lost.lock();
        _ = if is_lost { lost.insert(at) } else { lost.remove(&at) };
    }

    pub(super) fn is_lost(&self, at: Seq) -> bool {
        self.lost.lock().contains(&at)
    }
}

/// The closes that are in the tables, and the transactions that led to them.
pub struct StoredCloses {
    files: ParquetFiles,
    catalog: Catalog,
    /// Each day's last transaction, in order.
    pub all: Vec<Seq>,
}

impl StoredCloses {
    pub(crate) fn new(files: &ParquetFiles, catalog: &Catalog) -> Self {
        let (mut today, mut is_closed, mut all) = (Date::default(), false, Vec::new());
        for (seq, date) in catalog.dates() {
            match date == today {
                true => all.push(seq),
                false if !is_closed && seq > Seq(1) => all.push(Seq(seq.0 - 1)),
                false => {}
            }
            (today, is_closed) = (date, date == today);
        }
        // A pass over the tables must not empty the readers' caches.
        Self { files: files.uncached(), catalog: catalog.clone(), all }
    }

    /// The last transaction that is stored.
    pub fn end(&self) -> Seq {
        self.catalog.stored()
    }

    /// A stored transaction, and the rest of its row group.
    pub fn read(&self, from: Seq) -> io::Result<Vec<ExecutedBundle>> {
        let file = self.catalog.file_span(from).ok_or(io::ErrorKind::InvalidInput)?;
        transactions::read(&transactions::open(&self.files, file.first)?, from, usize::MAX)
    }
}
