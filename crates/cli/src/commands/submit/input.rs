//! The file to be submitted. It is copied once, so that what is sent is just what was checked.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::Path,
    time::SystemTime,
};

use anyhow::{Context, ensure};
use keelhaul_clearing::{BrokerId, Packer, files};
use keelhaul_protocol::log::StreamId;

use super::{levels::Levels, target::Target};
use crate::{
    output::open_input,
    sheet::{Claim, Names},
};

pub type Line = anyhow::Result<files::Line>;

/// A file as it was when the command began.
pub struct Snapshot<'a> {
    pub path: &'a Path,
    /// Whoever passed the file as a descriptor had read this many bytes.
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
    contents: blake3::Hash,
    pub first_by: Option<BrokerId>,
    pub levels: Levels,
}

impl<'a> Snapshot<'a> {
    pub fn take(path: &'a Path) -> anyhow::Result<Self> {
        let (stamp, mut copy) = (stamp(path), tempfile::tempfile().context("cannot make a temporary file")?);
        let mut file = open_input(path)?;
        let start = file.stream_position()?;
        let size = io::copy(&mut file, &mut copy)
            .with_context(|| format!("cannot copy {} to a temporary file", path.display()))?;
        ensure!(size > 0 || start == 0, "{} is at the end of its file, so nothing was sent", path.display());
        Ok(Self { path, start, stamp, copy })
    }

    /// Reads it from the start.
    pub fn lines(
        &self,
        target: &Target,
        names: &Names,
    ) -> anyhow::Result<impl Iterator<Item = Line> + use<'a>> {
        let lines = names.read_lines(self.reading()?, self.path, target.owner, |_, _| Ok(()))?;
        Ok(permitted(lines, self.path, &target.stream))
    }

    /// Reads all of it, and gathers what it claims about open items.
    pub fn survey(&self, target: &Target, names: &Names) -> anyhow::Result<(Survey, Vec<Claim>)> {
        let mut claims = Vec::new();
        let lines = names.read_lines(self.reading()?, self.path, target.owner, |claim, _| {
            claims.push(claim);
            Ok(())
        })?;
        let survey = Survey::of(permitted(lines, self.path, &target.stream))?;
        Ok((survey, claims))
    }

    fn reading(&self) -> io::Result<Reading> {
        Ok(Reading { file: self.copy.try_clone()?, offset: 0 })
    }

    /// Fails if the file now begins with other transactions, so that what is applied is not what it says.
    pub fn ensure_current(&self, survey: &Survey, target: &Target, names: &Names) -> anyhow::Result<()> {
        if stamp(self.path).is_none_or(|now| Some(now) == self.stamp) {
            return Ok(());
        }
        let mut file = open_input(self.path)?;
        file.seek(SeekFrom::Start(self.start))?;
        let now = names
            .read_lines(file, self.path, target.owner, |_, _| Ok(()))
            .and_then(|lines| Survey::of(lines.take(survey.count as usize)));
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
        let (mut count, mut first_by, mut levels) = (0, None, Levels::default());
        let (mut packer, mut hasher) = (Packer::default(), blake3::Hasher::new());
        for line in lines {
            let files::Line { number, transaction, note } = line?;
            count += 1;
            first_by.get_or_insert(transaction.by);
            levels.add(number, &transaction);
            packer.push(&(transaction, note));
            hasher.update(packer.take().bytes());
        }
        Ok(Self { count, contents: hasher.finalize(), first_by, levels })
    }
}

/// Makes an error of each line that its stream would not take.
pub fn permitted<'a, Lines: Iterator<Item = Line>>(
    lines: Lines,
    path: &'a Path,
    stream: &StreamId,
) -> impl Iterator<Item = Line> + use<'a, Lines> {
    let (owner, closing) = (stream.broker, stream.closing());
    lines.map(move |line| {
        let line = line?;
        let files::Line { number, transaction, .. } = &line;
        ensure!(
            owner == BrokerId::VENUE || (transaction.by == owner && !transaction.operation.is_venue_only()),
            "{}: line {number}: forbidden: broker {owner}'s file may not hold `{}` by broker {}",
            path.display(),
            transaction.operation.name(),
            transaction.by
        );
        ensure!(
            *transaction != closing,
            "{}: line {number}: this is the transaction that closes a stream of this name: use another name",
            path.display()
        );
        Ok(line)
    })
}

/// A pipe has none, nor has a file that is gone.
fn stamp(path: &Path) -> Option<(u64, SystemTime)> {
    let file = path.metadata().ok().filter(|file| file.is_file())?;
    Some((file.len(), file.modified().ok()?))
}
