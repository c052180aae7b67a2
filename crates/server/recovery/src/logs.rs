//! The sequencers' logs, which alone may hold the last entries, and alone may hold entries that were never committed.
//!
//! They are read along the history that is being kept. A log that leaves it is dropped there, since Raft has overruled
//! the rest. An entry is taken only if it is known to be committed, because a leader whose disk is lost may have
//! overruled it, and called its ids `expired`. But if most logs survive, no such leader can have committed anything that
//! the most up-to-date of them lacks. That one is then followed to its end, as an election would have it, unless the operator
//! says that some are old copies.

use std::{collections::BTreeSet, io};

use anyhow::ensure;
use keelhaul_disk::Disk;
use keelhaul_protocol::{
    NodeId, Role, Timestamp, Topology,
    archive::Position,
    chain::Link,
    log::{Command, LogEntry, LogIndex},
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_sequencer::payload;

use crate::{Folder, LeftOut, Recovered};

/// Begins the log of a recovered venue on an empty disk. Every sequencer must be given the same.
pub fn write_log(
    mut disk: Box<dyn Disk>,
    topology: &Topology,
    &Recovered { start, time, .. }: &Recovered,
) -> io::Result<()> {
    if time > Timestamp(0) {
        keelhaul_sequencer::save_reckoning(&mut *disk, time)?;
    }
    // A leader goes on from the last link in its log, so the snapshot's own entry is there for its hash.
    let first =
        (start.index > LogIndex(0)).then(|| payload::encode(Link::unchanged(start.hash), &Command::Seal));
    StoppedLog::create_for(
        Role::Sequencer,
        topology,
        disk,
        LogIndex(start.index.0.saturating_sub(1)),
        Vec::from_iter(first),
    )
}

pub(crate) struct Log {
    pub name: String,
    node: NodeId,
    pub stopped: StoppedLog,
    /// Whether it is as a recovery wrote it. Its sequencer may have run on a copy, so it proves nothing by what it lacks.
    is_seed: bool,
    /// The last entry before it left the history that is kept.
    left_after: Option<LogIndex>,
}

impl Log {
    pub fn open(folder: &Folder) -> io::Result<Self> {
        let stopped = StoppedLog::salvage(folder.disk.share())?;
        let is_seed = folder.generation > Some(0) && stopped.is_as_created();
        Ok(Self { name: folder.name.clone(), node: folder.node, stopped, is_seed, left_after: None })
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
    founders: Vec<NodeId>,
    /// Whether the operator says that some are old copies, which prove nothing by what they lack.
    are_old: bool,
}

impl Logs {
    pub fn new(mut logs: Vec<Log>, founders: Vec<NodeId>, are_old: bool) -> Self {
        logs.sort_by_key(|log| std::cmp::Reverse(log.stopped.last()));
        Self { logs, founders, are_old }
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

    /// The entry that continues the history from a position, if the logs have one that cannot have been overruled.
    ///
    /// If another source `shows_more` transactions, the logs may be old copies, whose ends prove nothing.
    pub fn entry_after(
        &mut self,
        position: Position,
        shows_more: bool,
    ) -> anyhow::Result<Option<(Link, Command)>> {
        let index = position.index.next();
        let mut vouching = self.knowing_committed(index).chain(self.elected().filter(|_| !shows_more));
        let Some(term) = vouching.find_map(|log| log.stopped.term_of(index)) else { return Ok(None) };
        drop(vouching);
        // An index and a term name one entry, so any log that has it may stand in for a damaged one.
        for log in self.following().filter(|log| log.stopped.term_of(index) == Some(term)) {
            let Some(LogEntry { link, command }) = log.entry(index)? else { continue };
            let link = link.unwrap_or(Link::unchanged(position.hash));
            if link.previous == position.hash {
                return Ok(Some((link, command)));
            }
            log.leave(position.index)?;
        }
        Ok(None)
    }

    /// As [`Self::entry_after`], for a position that the history has yet to reach. No log is dropped before it has.
    pub fn peek_after(&mut self, position: Position) -> anyhow::Result<Option<(Link, Command)>> {
        let left_after = Vec::from_iter(self.logs.iter().map(|log| log.left_after));
        let entry = self.entry_after(position, false);
        self.logs.iter_mut().zip(left_after).for_each(|(log, index)| log.left_after = index);
        entry
    }

    /// Whether they hold all that was ever committed.
    pub fn are_complete(&self) -> bool {
        let is_made_up_for = |best: &Log, hole| {
            self.logs.iter().any(|Log { stopped, .. }| match stopped.term_of(hole) {
                // What is pruned is in the backup.
                None => hole <= stopped.committed(),
                term => term == best.stopped.term_of(hole) && !stopped.is_unreadable(hole),
            })
        };
        self.elected().is_some_and(|best| best.stopped.unreadable().all(|hole| is_made_up_for(best, hole)))
            && !self.may_be_old()
    }

    /// Whether the history's entry at an index is known to have been committed.
    pub fn is_committed(&self, index: LogIndex) -> bool {
        self.knowing_committed(index).next().is_some()
    }

    fn knowing_committed(&self, index: LogIndex) -> impl Iterator<Item = &Log> {
        self.logs.iter().filter(move |log| log.left_after.is_none() && index <= self.committed_in(log))
    }

    /// The last of a log's entries that is known to have been committed.
    ///
    /// The log's own record of that lags by a round trip. But an entry is committed too if a majority holds it, or a later
    /// one, from the leader of the last term that each of them has seen.
    fn committed_in(&self, log: &Log) -> LogIndex {
        let (term, last) = log.stopped.last();
        let mut holders = self.logs.iter().filter(|Log { stopped, left_after, .. }| {
            left_after.is_none()
                && stopped.has_taken_part()
                && (stopped.last().0, stopped.term()) == (term, term)
        });
        // They come longest first, and a node counts once however many copies of its folder there are.
        let mut nodes = BTreeSet::new();
        let shortest = holders.find(|holder| {
            nodes.insert(holder.node) && log.stopped.is_majority(nodes.iter().copied(), &self.founders)
        });
        log.stopped.committed().max(shortest.map_or(LogIndex(0), |it| it.stopped.last().1.min(last)))
    }

    /// The log that holds all that was ever committed: the most up-to-date one, if most of them survive.
    fn elected(&self) -> Option<&Log> {
        let is_elected =
            |best: &&Log| best.stopped.is_majority(self.witnesses().map(|log| log.node), &self.founders);
        self.logs.first().filter(is_elected).filter(|best| best.left_after.is_none() && !self.are_old)
    }

    fn witnesses(&self) -> impl Iterator<Item = &Log> {
        self.logs.iter().filter(|log| !log.is_seed && log.stopped.shows_its_end())
    }

    /// Whether they make a majority only with a log that lacks committed entries. Nothing tells that from an old copy.
    /// Nor does anything tell an older release's log from one that has lost its end.
    pub fn may_be_old(&self) -> bool {
        self.elected().is_some_and(|best| {
            let current = self.witnesses().filter(|log| log.stopped.last().1 >= best.stopped.committed());
            !best.stopped.is_majority(current.map(|log| log.node), &self.founders)
                || !best
                    .stopped
                    .is_proven_by(self.witnesses().map(|log| (log.node, &log.stopped)), &self.founders)
        })
    }

    /// Whether nothing can have been acknowledged after an entry, unless they [are old](Self::may_be_old).
    pub fn end_at(&self, last: LogIndex) -> bool {
        self.elected().is_some_and(|log| log.stopped.last().1 == last)
    }

    /// The requests that the logs hold after the last entry that is kept, each once.
    pub fn left_out_after(&mut self, last: LogIndex) -> io::Result<Vec<LeftOut>> {
        let (mut seen, mut left_out) = (BTreeSet::new(), Vec::new());
        for log in self.following() {
            for index in (last.0 + 1..=log.stopped.last().1.0).map(LogIndex) {
                if let Some(entry) = log.entry(index)?
                    && seen.insert((index, log.stopped.term_of(index)))
                {
                    left_out.extend(entry.command.requests().iter().filter_map(LeftOut::of));
                }
            }
        }
        Ok(left_out)
    }

    /// Fails if the logs show that a request was committed after the last entry that is kept.
    ///
    /// A seed shows only what its recovery kept, which the store says more exactly if it `has_cut`.
    pub fn ensure_none_committed_after(&mut self, last: LogIndex, has_cut: bool) -> anyhow::Result<()> {
        let committed: Vec<_> = self.logs.iter().map(|log| self.committed_in(log)).collect();
        for (log, committed) in self.logs.iter_mut().zip(committed) {
            ensure!(
                log.is_seed && has_cut || !log.has_requests_between(last, committed)?,
                "{} shows that the log was committed up to entry {}, but it can be followed only up to entry {}",
                log.name,
                committed.0,
                last.0
            );
        }
        Ok(())
    }
}

#[test]
fn the_end_of_the_log_is_known_only_from_a_majority_of_its_last_voters() {
    let sequencers = |count| Vec::from_iter((0..count).map(|index| NodeId { role: Role::Sequencer, index }));
    for (founders, voters, surviving, is_known) in [
        (3, 5, 0..2, false),
        (3, 5, 2..5, true),
        (5, 3, 2..5, false),
        (5, 3, 0..2, true),
        (3, 3, 2..5, false),
    ] {
        let topology =
            Topology { nodes: sequencers(voters), founders: sequencers(founders), ..Topology::default() };
        let open = |&node| {
            let disk = keelhaul_disk::SimulatedDisk::new();
            StoppedLog::create_for(
                Role::Sequencer,
                &topology,
                disk.share(),
                LogIndex(0),
                vec![Default::default()],
            )
            .unwrap();
            let stopped = StoppedLog::open(disk.share()).unwrap();
            Log { name: String::new(), node, stopped, is_seed: false, left_after: None }
        };
        let logs =
            Logs::new(sequencers(5)[surviving].iter().map(open).collect(), topology.founders.clone(), false);
        assert_eq!(logs.end_at(LogIndex(1)), is_known, "{founders} founders, and now {voters}");
    }
}

#[test]
fn a_damaged_entry_casts_no_doubt_on_the_end_of_its_log_but_a_lost_end_does() {
    let nodes = Vec::from_iter((0..3).map(|index| NodeId { role: Role::Sequencer, index }));
    for is_cut in [false, true] {
        let open = |&node: &NodeId| {
            let mut disk = keelhaul_disk::SimulatedDisk::new();
            let count = if is_cut && node.index == 0 { 4 } else { 2 };
            StoppedLog::create(disk.share(), LogIndex(0), vec![vec![1; 1000].into(); count]).unwrap();
            let file = disk.list().unwrap().pop().unwrap();
            match node.index {
                0 if is_cut => disk.truncate(&file, disk.filled_bytes(&file) / 2).unwrap(),
                0 => disk.flip_bit_in(&file, 8 * 500),
                _ => {}
            }
            let mut stopped = StoppedLog::open(disk.share()).unwrap();
            assert_eq!(stopped.find_damage().unwrap().is_empty(), node.index > 0);
            Log { name: String::new(), node, stopped, is_seed: false, left_after: None }
        };
        let logs = Logs::new(nodes[..2].iter().map(open).collect(), nodes.clone(), false);
        assert_eq!((logs.end_at(LogIndex(2)), logs.are_complete()), (!is_cut, !is_cut));
    }
}
