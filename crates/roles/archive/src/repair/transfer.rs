//! Taking over a peer's checkpoint, when the blocks that lead to it are gone.
//!
//! Adopting it deletes this archive's own checkpoint, from which the history in between could have been
//! made again. So that history and its headers are fetched first, and the state last. An archive that keeps
//! its disk then never has a hole that only one peer can fill.

use std::{collections::VecDeque, io};

use keelhaul_protocol::{Io, NodeId, Time, archive::ArchiveFile};

use super::file_repair::FileRepair;
use crate::{
    files::Files,
    records,
    storage::{batches, checkpoint::Manifest},
};

/// A transfer has stalled once this many requests in a row go unanswered.
const FAILURES_MAX: usize = 20;

pub(crate) struct Transfer {
    manifest: Manifest,
    /// What is yet to come, ending with the state.
    pub file_repairs: VecDeque<FileRepair>,
}

impl Transfer {
    /// Begins with the peer whose `turn` it is.
    pub fn new(manifest: Manifest, with_history: bool, turn: usize, files: &mut Files) -> io::Result<Self> {
        let mut file_repairs = VecDeque::new();
        if with_history {
            for history in manifest.segments.iter().map(|segment| segment.history()) {
                if files.length(history.file)? < history.end {
                    file_repairs.push_back(FileRepair::new(history, turn));
                }
            }
            file_repairs.push_back(FileRepair::new(batches::headers_through(manifest.position.batch), turn));
        }
        file_repairs.push_back(FileRepair::new(manifest.state(), turn));
        Ok(Self { manifest, file_repairs })
    }

    /// Does a step, and says when to do the next.
    pub fn step(&mut self, files: &mut Files, peers: &[NodeId], io: &mut dyn Io) -> io::Result<Time> {
        if let Some(done) = self.file_repairs.pop_front_if(|file_repair| file_repair.rest.is_empty()) {
            files.sync(done.rest.file)?;
            self.file_repairs.iter_mut().for_each(|file_repair| file_repair.turn = done.turn);
        }
        self.file_repairs.front_mut().map_or(Ok(io.now()), |file_repair| file_repair.step(files, peers, io))
    }

    pub fn has_stalled(&self) -> bool {
        self.file_repairs.front().is_some_and(|file_repair| file_repair.failures >= FAILURES_MAX)
    }

    /// Learns that a peer has let go of a file, and says whether the transfer is still of use.
    pub fn survives_without(&mut self, file: ArchiveFile) -> bool {
        self.file_repairs.retain(|file_repair| file_repair.rest.file != file);
        file != self.manifest.state().file
    }

    /// Gives up, keeping the history that has come.
    pub fn abandon(self, files: &mut Files) -> io::Result<()> {
        files.disk.remove(&records::name(self.manifest.state().file))
    }

    /// Makes the checkpoint this archive's own. All of it must have come.
    pub fn complete(self, files: &mut Files) -> io::Result<()> {
        // The newest history may be this archive's own, which nothing would sync once the checkpoint covers it.
        files.block_writer.catch_up(files.disk.as_mut())?;
        self.manifest.segments.iter().try_for_each(|segment| files.sync(segment.history().file))?;
        files.save(&self.manifest.name(), &self.manifest)
    }
}

#[test]
fn the_history_that_an_adopted_checkpoint_covers_survives_a_loss_of_power() -> io::Result<()> {
    for seed in 0..20 {
        let disk = keelhaul_disk::SimulatedDisk::new();
        let mut files = Files::new(Box::new(disk.clone()));
        let segment =
            crate::storage::segment::Tail::new(Default::default()).finish(&mut files, Time::ZERO)?;
        files.block_writer.start(files.disk.as_ref(), Vec::new())?;
        let (history, manifest) =
            (segment.history(), Manifest { segments: vec![segment], ..Manifest::default() });
        Transfer::new(manifest, true, 0, &mut files)?.complete(&mut files)?;
        disk.lose_power(seed);
        assert_eq!(files.intact(history, u64::MAX)?.len() as u64, history.end);
    }
    Ok(())
}
