//! The sequencers' logs, which alone may hold the last entries, and alone may hold entries that were never committed.
//!
//! They are read along the history that is being kept. A log that leaves it is dropped there, since Raft has overruled
//! the rest. Beyond what the archives executed, the history follows the most up-to-date log that is left. Its last
//! entries may not have been committed, but they may have been acknowledged, so they are kept.

use std::{collections::BTreeSet, io};

use anyhow::ensure;
use keelhaul_disk::Disk;
use keelhaul_protocol::{
    NodeId, Timestamp,
    archive::Position,
    chain::Link,
    log::{Command, LogEntry, LogIndex},
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_sequencer::payload;

use crate::{Folder, Recovered};

/// Begins the log of a recovered venue on an empty disk. Every sequencer must be given the same.
pub fn write_log(mut disk: Box<dyn Disk>, &Recovered { start, time, .. }: &Recovered) -> io::Result<()> {
    if time > Timestamp(0) {
        keelhaul_sequencer::save_reckoning(&mut *disk, time)?;
    }
    // A leader goes on from the last link in its log, so the snapshot's own entry is there for its hash.
    let first =
        (start.index > LogIndex(0)).then(|| payload::encode(Link::unchanged(start.hash), &Command::Seal));
    StoppedLog::create(disk, LogIndex(start.index.0.saturating_sub(1)), Vec::from_iter(first))
}

pub(crate) struct Log {
    pub name: String,
    node: NodeId,
    pub stopped: StoppedLog,
    /// Whether it was read through, and no damage was found.
    pub is_intact: bool,
    /// The last entry before it left the history that is kept.
    left_after: Option<LogIndex>,
}

impl Log {
    pub fn open(folder: &Folder) -> io::Result<Self> {
        let stopped = StoppedLog::open(folder.disk.share())?;
        Ok(Self { name: folder.name.clone(), node: folder.node, stopped, is_intact: false, left_after: None })
    }

    /// An entry, unless it is pruned, damaged or beyond the end.
    fn entry(&mut self, index: LogIndex) -> io::Result<Option<LogEntry>> {
        self.stopped.read(index)?.map(|bytes| payload::decode(&bytes)).transpose()
    }

    /// Whether it holds, or once held, anything but seals and reads after one entry and up to another.
    pub fn has_requests_between(&mut self, after: LogIndex, last: LogIndex) -> io::Result<bool> {
        for later in (after.0 + 1..=last.0).map(LogIndex) {
            match self.entry(later)?.map(|entry| entry.command) {
                Some(Command::Bundle(bundle)) if !bundle.requests.is_empty() => return Ok(true),
                None | Some(Command::Halt(_)) => return Ok(true),
                Some(_) => {}
            }
        }
        Ok(false)
    }

    /// Whether it has committed another entry than the one that leads to a position.
    pub fn contradicts(&mut self, position: Position) -> io::Result<bool> {
        let link = self.entry(position.index)?.and_then(|entry| entry.link);
        Ok(position.index <= self.stopped.committed() && link.is_some_and(|link| link.hash != position.hash))
    }

    fn leave(&mut self, last_shared: LogIndex) -> anyhow::Result<()> {
        ensure!(
            self.stopped.committed() <= last_shared,
            "{} has committed another history, at or before entry {}; take away whichever sources are not the venue's true ones",
            self.name,
            last_shared.0 + 1
        );
        self.left_after = Some(last_shared);
        Ok(())
    }
}

pub(crate) struct Logs {
    /// The most up-to-date first.
    logs: Vec<Log>,
    majority: usize,
}

impl Logs {
    pub fn new(mut logs: Vec<Log>, sequencer_count: usize) -> Self {
        logs.sort_by_key(|log| std::cmp::Reverse(log.stopped.last()));
        Self { logs, majority: sequencer_count / 2 + 1 }
    }

    /// Forgets which of them have left the history, so that they can be read along it again.
    pub fn rewind(&mut self) {
        self.logs.iter_mut().for_each(|log| log.left_after = None);
    }

    fn following(&mut self) -> impl Iterator<Item = &mut Log> {
        self.logs.iter_mut().filter(|log| log.left_after.is_none())
    }

    /// Drops the logs that have anything else than the entry at `index`, which has this link.
    pub fn follow(&mut self, index: LogIndex, link: Link) -> anyhow::Result<()> {
        for log in self.following() {
            if log.entry(index)?.is_some_and(|own| own.link.unwrap_or(Link::unchanged(link.previous)) != link)
            {
                log.leave(LogIndex(index.0 - 1))?;
            }
        }
        Ok(())
    }

    /// The entry that continues the history from a position, if any log has one.
    pub fn entry_after(&mut self, position: Position) -> anyhow::Result<Option<(Link, Command)>> {
        let (index, mut term) = (position.index.next(), None);
        for log in self.following() {
            let Some(own_term) = log.stopped.term_of(index) else { continue };
            // Another log may stand in for a damaged entry only with the very same entry.
            if term.is_some_and(|term| term != own_term) {
                continue;
            }
            match log.entry(index)? {
                None => term = Some(own_term),
                Some(LogEntry { link: Some(link), .. }) if link.previous != position.hash => {
                    log.leave(position.index)?
                }
                Some(LogEntry { link, command }) => {
                    return Ok(Some((link.unwrap_or(Link::unchanged(position.hash)), command)));
                }
            }
        }
        Ok(None)
    }

    /// Whether the history's entry at an index is known to have been committed.
    pub fn is_committed(&self, index: LogIndex) -> bool {
        self.logs.iter().any(|log| log.left_after.is_none() && index <= self.committed_in(log))
    }

    /// The last of a log's entries that is known to have been committed.
    ///
    /// The log's own record of that lags by a round trip. But an entry is committed too if a majority holds it, or a later
    /// one, from the leader of the last term that each of them has seen.
    fn committed_in(&self, log: &Log) -> LogIndex {
        let (term, last) = log.stopped.last();
        let holders = self.logs.iter().filter(|Log { stopped, left_after, .. }| {
            left_after.is_none() && stopped.is_whole() && (stopped.last().0, stopped.term()) == (term, term)
        });
        // They come longest first, and a node counts once however many copies of its folder there are.
        let mut nodes = BTreeSet::new();
        let shortest = holders.filter(|holder| nodes.insert(holder.node)).nth(self.majority - 1);
        log.stopped.committed().max(shortest.map_or(LogIndex(0), |it| it.stopped.last().1.min(last)))
    }

    /// Whether nothing can have been acknowledged after an entry: most logs survive, and the best of them ends there.
    pub fn end_at(&self, last: LogIndex) -> bool {
        let sound = self.logs.iter().filter(|log| log.is_intact && log.stopped.is_whole());
        sound.map(|log| log.node).collect::<BTreeSet<_>>().len() >= self.majority
            && self
                .logs
                .first()
                .is_some_and(|best| best.left_after.is_none() && best.stopped.last().1 == last)
    }

    /// Fails if the logs show that a request was committed after the last entry that is kept.
    pub fn ensure_none_committed_after(&mut self, last: LogIndex) -> anyhow::Result<()> {
        let committed: Vec<_> = self.logs.iter().map(|log| self.committed_in(log)).collect();
        for (log, committed) in self.logs.iter_mut().zip(committed) {
            ensure!(
                !log.has_requests_between(last, committed)?,
                "{} shows that the log was committed up to entry {}, but it can be followed only up to entry {}",
                log.name,
                committed.0,
                last.0
            );
        }
        Ok(())
    }
}
