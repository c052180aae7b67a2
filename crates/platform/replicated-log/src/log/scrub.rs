//! Reading the files back in search of damage: all of them soon after a start, and from then on one at a time.

use std::io;

use keelhaul_disk::{Disk, Worker};

use super::{HighWater, Log, Name, Segment, high_water, metadata};

/// The most files in one job. A job is begun only once a turn, and cannot be interrupted.
const JOB_FILES_MAX: usize = 32;

pub struct Scrubber {
    /// Names the files that are not sound.
    worker: Worker<io::Result<Vec<Name>>>,
    /// The first index of the file that was handed to it last.
    handed: u64,
    /// That of the last file that the log was opened with, until all up to there have been read.
    first_pass_end: Option<u64>,
}

impl Scrubber {
    pub fn new(disk: &dyn Disk, last_file: Option<u64>) -> Self {
        Self {
            worker: Worker::new("log-scrubber", disk.is_simulated()),
            handed: 0,
            first_pass_end: last_file,
        }
    }
}

impl Log {
    /// Whether every file that it was opened with has been read, so that [`holes`](Self::holes) shows their damage.
    pub fn is_scrubbed(&self) -> bool {
        self.scrubber.first_pass_end.is_none()
    }

    pub(super) fn is_scrubbing(&self) -> bool {
        self.scrubber.worker.is_busy()
    }

    /// Has the next files read on another thread, and after the last writes the metadata afresh. Entries after `durable`
    /// may not have reached their file yet. That thread also syncs the high-water mark.
    pub fn start_scrub(&mut self, durable: u64) -> io::Result<()> {
        if self.is_scrubbing() {
            return Ok(());
        }
        self.retry_unreadable()?;
        // The jobs of the first pass begin small, as the replica's owner is still busy with its start.
        let read = self.segments.range(..=self.scrubber.handed);
        let count = if self.is_scrubbed() { 1 } else { read.take(JOB_FILES_MAX).count().max(1) };
        let next = self.segments.range(self.scrubber.handed + 1..).take(count);
        let mut files = Vec::from_iter(next.map(|(_, &name)| (name, self.end_of(name).min(durable + 1))));
        self.scrubber.handed = files.last().map_or(0, |(name, _)| name.first.index);
        for name in metadata::FILES.into_iter().chain([high_water::FILE]) {
            self.disk.relink(name)?;
        }
        if files.is_empty() {
            self.metadata.save(&mut self.disk)?;
        }
        let mut disk = self.disk.share();
        self.scrubber.worker.start(move || {
            HighWater::sync(&mut *disk)?;
            files.retain(|&(name, end)| {
                !Segment::read(&mut *disk, name).is_ok_and(|it| it.is_sound_before(end))
            });
            Ok(files.into_iter().map(|(name, _)| name).collect())
        });
        Ok(())
    }

    /// Looks again at the files in which that thread saw something amiss, since they may only have been changing.
    pub fn finish_scrub(&mut self) -> io::Result<()> {
        let Some(suspects) = self.scrubber.worker.poll().transpose()? else { return Ok(()) };
        for name in suspects {
            if self.segment_of(name.first.index) == Some(name) {
                self.disk.relink(&name.text())?;
                self.inspect_if_readable(name)?;
            }
        }
        let handed = self.scrubber.handed;
        self.scrubber.first_pass_end.take_if(|end| handed == 0 || handed >= *end);
        Ok(())
    }

    /// Checks every file at once.
    pub fn scrub(&mut self) -> io::Result<()> {
        self.segments.clone().into_values().try_for_each(|name| self.inspect(name).map(drop))
    }
}
