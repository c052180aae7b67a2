//! What may be forgotten: by this archive, and by the sequencers.

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Time, archive::ArchiveFile, log::LogIndex, settlement::SettlementProgress};

use crate::{
    backup::Limits,
    files::Files,
    storage::{FLOOR, Storage},
};

/// Drops the oldest segments, as far as posters, brokers and the settings all allow, but nothing after the
/// last transaction that is `in_store` as Parquet, and nothing that the backup lacks.
pub(crate) fn prune(
    storage: &mut Storage,
    files: &mut Files,
    settlement: &SettlementProgress,
    in_store: Seq,
    limits: Limits,
    now: Time,
) -> io::Result<()> {
    let mut later_bytes: u64 = storage.segments().map(|segment| segment.history().end).sum();
    let prunable = storage.finished.iter().take_while(|segment| {
        let end = segment.end.position;
        later_bytes -= segment.history().end;
        end.seq <= settlement.released.min(in_store)
            && end.index <= limits.prunable_history
            && later_bytes >= storage.settings.history_bytes
            && now.saturating_sub(segment.finished_at) >= Duration::from_millis(storage.settings.history_ms)
            && storage.position().batch.0 - end.batch.0 >= storage.settings.history_batches
    });
    match prunable.last() {
        Some(last) => prune_through(storage, files, last.start.index),
        None => Ok(()),
    }
}

/// Drops the segment that follows an entry, and all before it, but none that a checkpoint still needs.
pub(crate) fn prune_through(storage: &mut Storage, files: &mut Files, start: LogIndex) -> io::Result<()> {
    let (before, needed) = (storage.floor(), storage.checkpoints.oldest().position.index);
    storage.finished.retain(|segment| segment.start.index > start || segment.start.index >= needed);
    if storage.floor() == before {
        return Ok(());
    }
    tracing::info!(through_seq = storage.floor().seq.0, "pruned the history");
    // The floor is saved first, or a restart would take the missing files for damage.
    files.save(FLOOR, &storage.floor().index)?;
    storage.sweep(files)
}

/// How much of the log this archive can stand in for: what is final, in its checkpoint, and not in a
/// file that it `lacks`.
pub(crate) fn releasable(
    storage: &Storage,
    settlement: &SettlementProgress,
    limits: Limits,
    lacks: impl Fn(ArchiveFile) -> bool,
) -> Option<LogIndex> {
    let checkpoint = &storage.checkpoints.newest;
    if lacks(checkpoint.state().file) || lacks(ArchiveFile::Headers) {
        return None;
    }
    let held = storage.finished.iter().take_while(|segment| {
        let end = segment.end.position;
        end.index <= checkpoint.position.index
            && end.seq <= settlement.finalized
            && !lacks(segment.history().file)
    });
    let released = held.last().map_or(storage.floor(), |segment| segment.end.position).index;
    Some(released.min(limits.prunable_log)).filter(|&index| index > LogIndex(0))
}
