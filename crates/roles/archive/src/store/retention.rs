//! What may be forgotten: by this archive, and by the sequencers.

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Time, archive::ArchiveFile, log::LogIndex, settlement::SettlementProgress};

use super::{FLOOR, Store, files::Files};

impl Store {
    /// Drops the oldest segments, as far as posters, brokers and the settings all allow, but nothing after the
    /// last transaction that is `in_store`.
    pub fn prune(
        &mut self,
        files: &mut Files,
        settled: &SettlementProgress,
        in_store: Seq,
        now: Time,
    ) -> io::Result<()> {
        let mut later_bytes: u64 = self.segments().map(|segment| segment.history().end).sum();
        let prunable = self.finished.iter().take_while(|segment| {
            let end = segment.end.position;
            later_bytes -= segment.history().end;
            end.seq <= settled.released.min(in_store)
                && later_bytes >= self.settings.history_bytes
                && now.saturating_sub(segment.finished_at) >= Duration::from_millis(self.settings.history_ms)
                && self.position().batch.0 - end.batch.0 >= self.settings.history_batches
        });
        match prunable.last() {
            Some(last) => self.prune_through(files, last.start.index),
            None => Ok(()),
        }
    }

    /// Drops the segment that follows an entry, and all before it, but none that a checkpoint still needs.
    pub fn prune_through(&mut self, files: &mut Files, start: LogIndex) -> io::Result<()> {
        let (before, needed) = (self.floor(), self.checkpoints.oldest().position.index);
        self.finished.retain(|segment| segment.start.index > start || segment.start.index >= needed);
        if self.floor() == before {
            return Ok(());
        }
        files.save(FLOOR, &self.floor().index)?;
        self.sweep(files)
    }

    /// How much of the log this archive can stand in for: what is final, in its checkpoint, and not in a
    /// file that it `lacks`.
    pub fn releasable(
        &self,
        settled: &SettlementProgress,
        lacks: impl Fn(ArchiveFile) -> bool,
    ) -> Option<LogIndex> {
        let checkpoint = &self.checkpoints.newest;
        if lacks(checkpoint.state().file) || lacks(ArchiveFile::Headers) {
            return None;
        }
        let held = self.finished.iter().take_while(|segment| {
            let end = segment.end.position;
            end.index <= checkpoint.position.index
                && end.seq <= settled.finalized
                && !lacks(segment.history().file)
        });
        let released = held.last().map_or(self.floor(), |segment| segment.end.position);
        (released.index > LogIndex(0)).then_some(released.index)
    }
}
