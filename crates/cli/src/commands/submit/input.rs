//! The file to be submitted. It is copied once, so that what is sent is just what was checked and named.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
    time::SystemTime,
};

use anyhow::{Context, ensure};
use keelhaul_clearing::{BrokerId, Operation, Packer, Transaction};
use keelhaul_client::rpc::FileVersion;
use keelhaul_protocol::file_runs::{Digest, digest, digest_of_pipe, stream_name};

use super::levels::Levels;
use crate::output::{inherited_file, read_lines};

/// A transaction, and the number of its line.
pub type Line = anyhow::Result<(u64, Transaction)>;

/// A file or a pipe, as it was when the command began.
pub struct Snapshot<'a> {
    path: &'a Path,
    /// Whoever passed the file as a descriptor had read this many bytes. That position is left as it is, for a rerun.
    start: u64,
    stamp: Option<(u64, SystemTime)>,
    copy: File,
}

/// Reads a file without moving the position that its clones share.
struct Reading {
    file: File,
    offset: u64,
}

impl Read for Reading {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|&count| self.offset += count as u64)
    }
}

/// What a whole reading shows.
pub struct Survey {
    pub count: u64,
    /// A digest of the transactions. How they are spelled or spaced does not matter.
    pub contents: Digest,
    pub first: Option<Transaction>,
    /// It is not known of a pipe that is sent as it comes.
    pub last: Option<Transaction>,
    /// The business dates that its lines set.
    pub dates: BTreeSet<String>,
    pub levels: Levels,
    /// The broker whose key could submit it all, or else the venue.
    pub owner: BrokerId,
    /// Every broker that has a line in it.
    pub brokers: BTreeSet<u32>,
}

impl<'a> Snapshot<'a> {
    pub fn take(path: &'a Path) -> anyhow::Result<Self> {
        let (stamp, mut copy) = (stamp(path), tempfile::tempfile().context("cannot make a temporary file")?);
        let start = inherited_file(path)?.map_or(Ok(0), |mut file| file.stream_position())?;
        let size = io::copy(&mut open_at(path, start)?, &mut copy)
            .with_context(|| format!("cannot copy {} to a temporary file", path.display()))?;
        ensure!(size > 0 || start == 0, "{} is at the end of its file, so nothing was sent", path.display());
        Ok(Self { path, start, stamp, copy })
    }

    /// Reads it from the start.
    pub fn lines(&self, broker: BrokerId) -> anyhow::Result<impl Iterator<Item = Line>> {
        Ok(lines(Reading { file: self.copy.try_clone()?, offset: 0 }, self.path, broker))
    }

    /// What the file would be called if it ended after each of these counts, which must be in order.
    pub fn beginnings(&self, broker: BrokerId, counts: &[u64]) -> anyhow::Result<Vec<FileVersion>> {
        let (mut versions, longest) = (Vec::new(), counts.last().map_or(0, |&count| count as usize));
        Survey::step_by_step(self.lines(broker)?.take(longest), |count, owner, hasher| {
            if counts.get(versions.len()) == Some(&count) {
                versions.push(FileVersion { name: stream_name(owner, &digest(hasher.finalize())), count });
            }
        })?;
        Ok(versions)
    }

    /// Fails if the file now holds other transactions, so that what is applied is not what it says.
    pub fn ensure_current(&self, survey: &Survey, may_grow: bool) -> anyhow::Result<()> {
        if stamp(self.path).is_none_or(|now| Some(now) == self.stamp) {
            return Ok(());
        }
        let compared = if may_grow { survey.count as usize } else { usize::MAX };
        let now = Survey::of(read_lines(open_at(self.path, self.start)?, self.path).take(compared));
        ensure!(
            now.is_ok_and(|now| now.contents == survey.contents),
            "{} has changed since this command read it: is it still being written?",
            self.path.display()
        );
        Ok(())
    }
}

impl Survey {
    pub fn of(lines: impl Iterator<Item = Line>) -> anyhow::Result<Self> {
        Self::step_by_step(lines, |_, _, _| {})
    }

    /// After each line, `visit` gets the count, the owner and the hash so far.
    fn step_by_step(
        lines: impl Iterator<Item = Line>,
        mut visit: impl FnMut(u64, BrokerId, &blake3::Hasher),
    ) -> anyhow::Result<Self> {
        let (mut count, mut first, mut owner, mut brokers) = (0, None, BrokerId::VENUE, BTreeSet::new());
        let (mut packer, mut hasher) = (Packer::default(), blake3::Hasher::new());
        let (mut last, mut dates, mut levels) = (None, BTreeSet::new(), Levels::default());
        for line in lines {
            let (number, transaction) = line?;
            levels.add(number, &transaction);
            if let Operation::SetDate { date } = transaction.operation {
                dates.insert(date.to_string());
            }
            count += 1;
            brokers.insert(transaction.by.0.into());
            packer.push(&transaction);
            hasher.update(packer.take().bytes());
            if first.is_none() {
                (owner, first) = (transaction.by, Some(transaction.clone()));
            }
            if !may_submit(owner, &transaction) {
                owner = BrokerId::VENUE;
            }
            visit(count, owner, &hasher);
            last = Some(transaction);
        }
        Ok(Self { count, contents: digest(hasher.finalize()), first, last, dates, levels, owner, brokers })
    }

    /// A broker's stream has only its own lines, so its runs hold up no file that has none of those.
    pub fn concerns(&self, holder: u32) -> bool {
        holder == 0 || self.brokers.contains(&holder)
    }

    /// For a pipe that is sent as it comes, and so is known only by its first line.
    pub fn of_beginning(first: Option<&(u64, Transaction)>) -> anyhow::Result<Self> {
        let survey = Self::of(first.cloned().map(Ok).into_iter())?;
        Ok(Self { contents: digest_of_pipe(&survey.contents), last: None, ..survey })
    }
}

pub fn open(path: &Path) -> anyhow::Result<File> {
    File::open(path).with_context(|| format!("cannot open {}", path.display()))
}

fn open_at(path: &Path, start: u64) -> anyhow::Result<File> {
    let mut file = open(path)?;
    if start > 0 {
        file.seek(SeekFrom::Start(start))?;
    }
    Ok(file)
}

/// The lines of a file. One that the venue would not take with this broker's key is an error.
pub fn lines(file: impl Read, path: &Path, broker: BrokerId) -> impl Iterator<Item = Line> {
    read_lines(file, path).map(move |line| {
        let (number, transaction) = line?;
        ensure!(
            may_submit(broker, &transaction),
            "{}: line {number}: forbidden: broker {broker}'s key may not submit `{}` by broker {}",
            path.display(),
            transaction.operation.name(),
            transaction.by
        );
        Ok((number, transaction))
    })
}

fn may_submit(broker: BrokerId, transaction: &Transaction) -> bool {
    broker == BrokerId::VENUE || (transaction.by == broker && !transaction.operation.is_venue_only())
}

/// A pipe has none, nor has a file that is gone.
fn stamp(path: &Path) -> Option<(u64, SystemTime)> {
    let file = path.metadata().ok().filter(|file| file.is_file())?;
    Some((file.len(), file.modified().ok()?))
}
