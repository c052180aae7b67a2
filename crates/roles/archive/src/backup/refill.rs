//! Refilling an archive from the store, when neither its peers nor the log can bring it up to date.
//!
//! That takes the loss of every archive's disk, or damage to the only checkpoint left. The archive becomes what it was
//! at the newest snapshot, and a resolver then executes the log again from there, which is why the log is never pruned
//! beyond a snapshot.

use std::{io, time::Duration};

use keelhaul_disk::{Disk, Worker};
use keelhaul_protocol::{Time, log::LogIndex, timing::ARCHIVE_TIMEOUT};
use keelhaul_store::SharedStore;

use super::download::download;
use crate::{files::Files, storage::checkpoint::Manifest};

/// By then the archive has heard from every peer that is up.
const STRANDED_TIMEOUT: Duration = ARCHIVE_TIMEOUT.saturating_mul(2);

pub(super) struct Refill {
    store: SharedStore,
    venue: String,
    worker: Worker<io::Result<Manifest>>,
    /// The earliest snapshot that would help the archive, and since when it has wanted that.
    stranded: Option<(LogIndex, Time)>,
    pub refill_count: u64,
}

impl Refill {
    pub fn new(store: SharedStore, venue: String) -> Self {
        Self { store, venue, worker: Worker::new("refill"), stranded: None, refill_count: 0 }
    }

    pub fn is_busy(&self) -> bool {
        self.worker.is_busy()
    }

    /// Gives `wanted`, the earliest snapshot that would help, once that has been the same for long enough.
    pub fn due(&mut self, wanted: Option<LogIndex>, now: Time) -> Option<LogIndex> {
        self.stranded.take_if(|(index, _)| Some(*index) != wanted);
        let &mut (index, since) = self.stranded.get_or_insert((wanted?, now));
        (now >= since + STRANDED_TIMEOUT).then_some(index)
    }

    /// Begins to download. Nothing else may touch the disk until that has ended.
    pub fn start(&mut self, earliest: LogIndex, disk: &dyn Disk) -> io::Result<()> {
        tracing::warn!(
            earliest = earliest.0,
            "neither a peer nor the log has what it lacks: refilling from the store"
        );
        self.stranded = None;
        let (store, venue) = (self.store.clone(), self.venue.clone());
        self.worker.start(disk, move |disk| {
            keelhaul_store::claim(&*store, &venue)?;
            let (downloaded, manifest) = download(&store, &mut Files::new(disk))?;
            // Going on with a hole would hide it, and a peer that returns may still have the whole.
            if let Some(key) = downloaded.damaged.first() {
                return Err(io::Error::other(format!("{key} is damaged")));
            }
            let manifest = manifest.filter(|manifest| manifest.position.index >= earliest);
            manifest.ok_or_else(|| io::Error::other("it has no snapshot that is late enough"))
        })
    }

    /// The checkpoint that has come, once all its files are durable.
    pub fn poll(&mut self) -> Option<Manifest> {
        let result = self.worker.poll()?;
        self.refill_count += u64::from(result.is_ok());
        result.inspect_err(|error| tracing::error!(%error, "cannot refill from the store")).ok()
    }
}
