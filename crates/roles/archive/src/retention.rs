//! What may be forgotten: by this archive, and by the sequencers.

use std::{io, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_protocol::{Time, log::LogIndex, settlement::SettlementProgress};

use crate::{backup::Backup, files::Files, storage::Storage};

/// The last transaction that is in the store's tables, and the last before any file that is in doubt.
pub(crate) struct InTables {
    pub stored: Seq,
    pub safely: Seq,
}

/// Drops the oldest segments, as far as posters, brokers and the settings all allow, but nothing after the last
/// transaction that is `in_tables`, and nothing after the newest snapshot. The settings keep only what the store has
/// too, so they give way when the disk is nearly full.
///
/// Then, as a last resort, so does the final part of the codec's segment, which a poster can also read from the tables.
/// Only more trading ends that segment, and nothing bounds the size of its history, which has the memos too.
///
/// What the archive is short of counts as pruned once it could have been, or if it is `resigned` and nobody needs that.
///
/// The writes are kept from the snapshot before that, which leaves an archive that has been refilled time to catch up.
pub(crate) fn prune(
    storage: &mut Storage,
    files: &mut Files,
    (settlement, in_tables): (&SettlementProgress, InTables),
    backup: &Backup,
    (is_disk_tight, is_resigned): (bool, bool),
    now: Time,
) -> io::Result<()> {
    // A file that was read back once and is refused now must not fill the disk.
    let unneeded = settlement.released.min(if is_disk_tight { in_tables.stored } else { in_tables.safely });
    let pinned = storage.checkpoints.needed_after();
    let last_prunable = |through: Seq| {
        let mut later_bytes: u64 = storage.segments().map(|segment| segment.history().end).sum();
        let prunable = storage.finished.iter().take_while(|segment| {
            let end = segment.end.position;
            later_bytes -= segment.history().end;
            let is_old = later_bytes >= storage.settings.history_bytes
                && now.saturating_sub(segment.finished_at)
                    >= Duration::from_millis(storage.settings.history_ms)
                && storage.position().batch.0 - end.batch.0 >= storage.settings.history_batches;
            end.seq <= through && end.index <= backup.snapshot.index.min(pinned) && (is_old || is_disk_tight)
        });
        prunable.last().map(|last| last.end.position)
    };
    let last_resort = is_disk_tight.then_some(settlement.finalized.min(in_tables.safely));
    let history = last_prunable(unneeded).or_else(|| last_prunable(last_resort?));
    let history = history.unwrap_or(storage.floor()).index;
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
