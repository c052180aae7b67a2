//! What an archive does about a damaged record that nobody can send it.
//!
//! Peers and resolvers go by what an archive says that it holds. While it claims a record that it cannot give, the
//! peers that need it wait for ever, and no resolver makes it again. So the archive gives up the claim: it *falls back*
//! to a place before the record, from which a resolver then executes the log for it. It never falls back to a place
//! from which the log does not continue.

use std::io;

use keelhaul_protocol::{
    archive::{ArchiveFile, ArchiveStatus},
    log::LogIndex,
};

use super::Repair;
use crate::{
    backup::Limits,
    files::Files,
    peers::Peers,
    records::{self, Extent},
    storage::{Storage, batches, checkpoint::Manifest},
};

/// Where to start over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fallback {
    /// From its own checkpoint, as a restart would. That keeps the blocks before the damaged one.
    Checkpoint,
    /// From the newest snapshot in the store.
    Snapshot,
    /// From the first entry of the log.
    Genesis,
}

impl Fallback {
    /// Where to fall back to, if that is the only way to repair some file. `backup` is `None` if the venue keeps none.
    pub fn choose(
        repair: &Repair,
        storage: &Storage,
        peers: &Peers,
        backup: Option<Limits>,
        log_pruned: LogIndex,
    ) -> Option<Self> {
        // No resolver goes back for a minority of the archives, and one of the others is likely to have the record.
        if !repair.is_stuck() || repair.is_transferring() || !peers.hears_majority() {
            return None;
        }
        let checkpoint = storage.checkpoints.newest.position;
        let is_before_checkpoint = |damaged: &Extent| match damaged.file {
            ArchiveFile::State(_) => true,
            ArchiveFile::Writes(start) | ArchiveFile::History(start) => start < checkpoint.index,
            ArchiveFile::Headers => damaged.offset < batches::headers_through(checkpoint.batch).end,
        };
        let is_held_nowhere_else = |damaged: &Extent| match damaged.file {
            // A checkpoint that was replaced, and the writes that follow it, will soon be deleted anyway.
            ArchiveFile::State(index) => index == checkpoint.index,
            ArchiveFile::Writes(_) => false,
            // What the backup covers comes from there, or else cannot be made again from its snapshots either.
            ArchiveFile::History(start) => backup.is_none_or(|backup| start >= backup.prunable_history),
            ArchiveFile::Headers => {
                backup.is_none_or(|backup| damaged.offset >= batches::headers_through(backup.anchorable).end)
            }
        };
        // An undamaged peer that has come as far serves the others, and will in the end send the record.
        let has_whole_peer =
            |index| peers.any(|peer: &ArchiveStatus| peer.is_whole && peer.stored.index >= index);

        let (before, after): (Vec<_>, Vec<_>) =
            repair.unanswered(peers.others.len()).partition(is_before_checkpoint);
        if before.iter().any(is_held_nowhere_else) && !has_whole_peer(checkpoint.index) {
            return if log_pruned == LogIndex(0) {
                Some(Self::Genesis)
            } else {
                backup.and(Some(Self::Snapshot))
            };
        }
        // With a backup, a refill takes it on from there if the log does not.
        let is_continued = log_pruned <= checkpoint.index || backup.is_some();
        // A checkpoint that is damaged too might not be opened again.
        let is_checkpoint_intact = !repair.lacks(ArchiveFile::State(checkpoint.index));
        (!after.is_empty()
            && is_continued
            && is_checkpoint_intact
            && !has_whole_peer(storage.position().index))
        .then_some(Self::Checkpoint)
    }
}

/// Makes the archive start from `index` or earlier when it next opens its files. The checkpoints after that entry lose
/// only their manifests.
pub(crate) fn forget_after(index: LogIndex, repair: &Repair, files: &mut Files) -> io::Result<()> {
    // A transfer takes a history file for intact if it is long enough. Two archives that have the same damage would
    // then take turns to fall back and to copy the other's checkpoint.
    for damaged in repair.unanswered(0) {
        if matches!(damaged.file, ArchiveFile::History(start) if start >= index)
            && files.length(damaged.file)? > damaged.offset
        {
            files.disk.truncate(&records::name(damaged.file), damaged.offset)?;
        }
    }
    let later = Manifest::load_all(files)?.into_iter().filter(|manifest| manifest.position.index > index);
    later.rev().try_for_each(|manifest| files.disk.remove(&manifest.name()))
}
