//! Keeping the backup, and starting over when repairing a file from a peer is not enough.
//!
//! | an archive that | does this |
//! |---|---|
//! | has a damaged record that no peer sends | *restores* the record from the backup |
//! | cannot get it there either | *falls back* to a place before the record, so that it is made again |
//! | lacks blocks that its peers have compacted | *adopts* the checkpoint of one of them |
//! | lacks entries that the log has pruned, and has no peer to copy from | *refills* its disk from the backup |

use std::io;

use keelhaul_protocol::{Fatal, Time, log::LogIndex, timing::CatchUp};

use super::Archive;
use crate::{
    backup::Backup,
    repair::{
        fallback::{self, Fallback},
        file_repair::Source,
    },
    storage::Storage,
};

impl Archive {
    /// Adds to the backup, or begins to refill from it, and says when to look again.
    pub(super) fn back_up(&mut self, now: Time) -> io::Result<Time> {
        let (stored, is_transferring) = (self.storage.position().index, self.repair.is_transferring());
        let peer_is_ahead = is_transferring || self.peers.any(|peer| peer.stored.index > stored);
        let has_source = stored >= self.log_pruned || (peer_is_ahead && !self.repair.doubts_peers());
        // The earliest snapshot that would help. An archive that falls back keeps its checkpoint until it has that.
        let wanted = match self.fallback() {
            Some(Fallback::Snapshot) => Some(self.log_pruned),
            _ => (!has_source).then_some(stored.next()),
        };
        let Some(backup) = &mut self.backup else { return Ok(Time::MAX) };
        // A transfer that is under way may yet succeed, so a refill begins only between two of them.
        if let Some(earliest) = backup.due_refill(wanted, now).filter(|_| !is_transferring) {
            self.compactor.abandon()?;
            self.files.block_writer.catch_up(self.files.disk.as_mut())?;
            backup.start_refill(earliest, &self.files)?;
            return Ok(now);
        }
        backup.advance(&self.storage, &self.files, &self.peers, now)
    }

    /// Repairs from the backup what no peer sends, and says when to look again.
    pub(super) fn restore(&mut self, now: Time) -> io::Result<Time> {
        let Some(backup) = &mut self.backup else { return Ok(Time::MAX) };
        let (restored, due) = backup.restore(self.repair.unanswered(self.peers.others.len()), now)?;
        if let Some(restored) = restored {
            let (file, offset) = (restored.file, restored.offset);
            if !self.repair.follows_backup(file) {
                tracing::info!(
                    ?file,
                    offset,
                    "no peer sends a damaged record, so it is taken from the backup"
                );
            }
            self.repair.receive_records(&mut self.files, file, offset, &restored.bytes, Source::Backup)?;
        }
        Ok(due)
    }

    /// Where to start over, if a damaged record can be had in no other way.
    fn fallback(&self) -> Option<Fallback> {
        // Until a sequencer has been heard, it is not known how much of the log is pruned.
        if !self.catch_up.is_current() && !self.catch_up.is_behind() {
            return None;
        }
        let backup = self.backup.as_ref().map(Backup::limits);
        Fallback::choose(&self.repair, &self.storage, &self.peers, backup, self.log_pruned)
    }

    /// Starts over from a place that needs nothing from the store, if that is called for.
    pub(super) fn fall_back(&mut self, now: Time) -> Result<(), Fatal> {
        let Some(to @ (Fallback::Checkpoint | Fallback::Genesis)) = self.fallback() else { return Ok(()) };
        tracing::warn!(?to, "nobody sends a damaged record: falling back, so that it is made again");
        self.compactor.abandon()?;
        if to == Fallback::Genesis {
            fallback::forget_after(LogIndex(0), &self.repair, &mut self.files)?;
        }
        self.reopen(now)
    }

    pub(super) fn is_refilling(&self) -> bool {
        self.backup.as_ref().is_some_and(Backup::is_refilling)
    }

    /// Starts over from a checkpoint of a peer's or of the store's, once all of it is here.
    pub(super) fn adopt_checkpoint(&mut self, now: Time) -> Result<(), Fatal> {
        if let Some(manifest) = self.backup.as_mut().and_then(Backup::poll_refill) {
            self.files.save(&manifest.name(), &manifest)?;
            fallback::forget_after(manifest.position.index, &self.repair, &mut self.files)?;
        } else if let Some(transfer) = self.repair.take_transfer() {
            transfer.complete(&mut self.files)?;
        } else {
            return Ok(());
        }
        self.reopen(now)
    }

    fn reopen(&mut self, now: Time) -> Result<(), Fatal> {
        self.storage = Storage::open(&mut self.files, self.storage.settings, now)?;
        self.storage.batches.votes.note_sole_voters(&self.topology);
        // It may hold less than before, and must not pass for healthy on the strength of what it had.
        self.catch_up = CatchUp::default();
        self.repair.find_short_files(&self.storage, &mut self.files)
    }
}
