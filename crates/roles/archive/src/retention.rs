//! What may be forgotten: by this archive, and by the sequencers.

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Time, log::LogIndex, settlement::SettlementProgress};

use crate::{backup::Backup, files::Files, storage::Storage};

/// Drops the oldest segments, as far as posters, brokers and the settings all allow, but nothing after the last
/// transaction that is `in_tables`, and nothing after the newest snapshot. The settings keep only what the store has
/// too, so they give way when the disk is nearly full.
///
/// What the archive is short of counts as pruned once it could have been, or if it is `resigned` and nobody needs that.
///
/// The writes are kept from the snapshot before that, which leaves an archive that has been refilled time to catch up.
pub(crate) fn prune(
    storage: &mut Storage,
    files: &mut Files,
    (settlement, in_tables): (&SettlementProgress, Seq),
    backup: &Backup,
    (is_disk_tight, is_resigned): (bool, bool),
    now: Time,
) -> io::Result<()> {
    let (unneeded, pinned) = (settlement.released.min(in_tables), storage.checkpoints.needed_after());
    let mut later_bytes: u64 = storage.segments().map(|segment| segment.history().end).sum();
    let prunable = storage.finished.iter().take_while(|segment| {
        let end = segment.end.position;
        later_bytes -= segment.history().end;
        let is_old = later_bytes >= storage.settings.history_bytes
            && now.saturating_sub(segment.finished_at) >= Duration::from_millis(storage.settings.history_ms)
            && storage.position().batch.0 - end.batch.0 >= storage.settings.history_batches;
        end.seq <= unneeded && end.index <= backup.snapshot.index.min(pinned) && (is_old || is_disk_tight)
    });
    let history = prunable.last().map_or(storage.floor(), |last| last.end.position).index;
    let is_given_up = history > storage.floor().index || is_resigned && storage.floor().seq <= unneeded;
    let is_short = storage.is_short && !is_given_up;
    storage.raise_floors(history, backup.previous_snapshot.min(pinned), is_short, files)
}

/// How much of the log the archive and the store can stand in for: what is final, in its checkpoint and in a snapshot.
pub(crate) fn releasable(
    storage: &Storage,
    settlement: &SettlementProgress,
    backup: &Backup,
) -> Option<LogIndex> {
    let held = storage.finished.iter().map(|segment| segment.end.position).take_while(|end| {
        end.index <= storage.checkpoints.newest.position.index && end.seq <= settlement.finalized
    });
    let released = held.last().unwrap_or(storage.floor()).index;
    Some(released.min(backup.snapshot.index)).filter(|&index| index > LogIndex(0))
}
