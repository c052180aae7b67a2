//! Reading and writing the log of a replica that is not running, as a recovery from a disaster must.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use keelhaul_disk::Disk;
use keelhaul_protocol::{NodeId, Role, Topology, log::LogIndex};

use crate::{
    log::{Entry, Log, Name, Position, Segment},
    member::peer_of,
    roster::{Peers, Roster},
    settings::Settings,
};

/// The term of every entry of a log that is made anew. All its replicas must be given the same entries.
pub(crate) const FIRST_TERM: u64 = 1;

/// One replica's files, without consensus.
pub struct StoppedLog {
    log: Log,
    flaw_at_end: Option<String>,
    salvaged: BTreeMap<Position, Bytes>,
    /// What the salvaged entries show to be committed.
    committed: u64,
}

impl StoppedLog {
    /// Opens a log for reading, which changes nothing on its disk.
    pub fn open(mut disk: Box<dyn Disk>) -> io::Result<Self> {
        let log = Log::inspect_remains(disk.share())?;
        Ok(Self { flaw_at_end: flaw_at_end(&log, &mut *disk)?, log, salvaged: BTreeMap::new(), committed: 0 })
    }

    /// The same, but it also gives the entries that lie beyond a lost header. A user's payload can be made to look like
    /// those, so this is only for a reader who checks each entry against the hash of those before it.
    pub fn salvage(mut disk: Box<dyn Disk>) -> io::Result<Self> {
        let mut stopped = Self::open(disk.share())?;
        for name in disk.list()?.iter().filter_map(|name| Name::parse(name)) {
            let segment = Segment::read(&mut *disk, name)?;
            for hidden in segment.hidden() {
                let position = Position { index: hidden.index, ..name.first };
                stopped.committed = stopped.committed.max(hidden.slot.committed);
                stopped.salvaged.extend(hidden.slot.payload.map(|payload| (position, payload)));
            }
        }
        Ok(stopped)
    }

    /// Begins a log on an empty disk, with these committed entries after `pruned`. The disk counts as whole.
    pub fn create(disk: Box<dyn Disk>, pruned: LogIndex, payloads: Vec<Bytes>) -> io::Result<()> {
        Self::create_under(disk, pruned, payloads, None)
    }

    /// The same for the replicas that a role has now, which need not be those that it began with.
    pub fn create_for(
        role: Role,
        topology: &Topology,
        disk: Box<dyn Disk>,
        pruned: LogIndex,
        mut payloads: Vec<Bytes>,
    ) -> io::Result<()> {
        if topology.of(role).eq(topology.founders_of(role)) {
            return Self::create(disk, pruned, payloads);
        }
        payloads.resize(payloads.len().max(1), Bytes::new());
        let roster = Roster::first_after(pruned.0, topology.of(role).map(peer_of).collect());
        Self::create_under(disk, pruned, payloads, Some(roster))
    }

    fn create_under(
        disk: Box<dyn Disk>,
        pruned: LogIndex,
        payloads: Vec<Bytes>,
        mut roster: Option<Roster>,
    ) -> io::Result<()> {
        let mut log = Log::open(disk, &Settings::default())?;
        assert_eq!(log.last(), Position::default(), "the disk is empty");
        if pruned > LogIndex(0) {
            log.restart_after(Position { term: FIRST_TERM, index: pruned.0 }, None)?;
        }
        log.save_hard_state(FIRST_TERM, raft::INVALID_ID)?;
        let entry = |(index, payload)| Entry {
            position: Position { term: FIRST_TERM, index },
            payload,
            roster: roster.take(),
        };
        log.append(&Vec::from_iter((pruned.0 + 1..).zip(payloads).map(entry)), u64::MAX)?;
        log.mark_whole()
    }

    /// Has a disk count as whole, whatever it holds, as an order to begin does to a running replica.
    pub fn bootstrap(disk: Box<dyn Disk>) -> io::Result<()> {
        Log::open(disk, &Settings::default())?.accept_losses()?.mark_whole()
    }

    /// The same for all the disks of a role. If none has an entry, the log begins among the replicas that it has now.
    pub fn bootstrap_all(role: Role, topology: &Topology, disks: &[&dyn Disk]) -> io::Result<()> {
        let mut is_empty = true;
        for disk in disks {
            Self::bootstrap(disk.share())?;
            is_empty &= Self::open(disk.share())?.last().1 == LogIndex(0);
        }
        if !is_empty || topology.of(role).eq(topology.founders_of(role)) {
            return Ok(());
        }
        disks.iter().try_for_each(|it| Self::create_for(role, topology, it.share(), LogIndex(0), Vec::new()))
    }

    /// The term and the index of its last entry. Of two logs, the one for which these are greater holds every
    /// committed entry that the other does.
    pub fn last(&self) -> (u64, LogIndex) {
        (self.log.last().term, LogIndex(self.log.last().index))
    }

    /// Whether the disk has taken part in its log. One that has not may hold a part of it, but shows nothing by its end.
    pub fn has_taken_part(&self) -> bool {
        self.log.was_whole()
    }

    /// Whether a replica that started on this disk would count towards a cold start, whatever disks its peers have.
    pub fn is_whole(&self) -> bool {
        self.log.is_whole() && !self.log.is_unmarked()
    }

    /// Whether its replica acknowledged nothing beyond its last entry. Damage before that casts no doubt on it.
    pub fn shows_its_end(&self) -> bool {
        self.has_taken_part() && self.flaw_at_end.is_none()
    }

    /// Whether some replicas are a majority of the voters that this log ends with.
    pub fn is_majority(&self, replicas: impl IntoIterator<Item = NodeId>, founders: &[NodeId]) -> bool {
        let founders = founders.iter().copied().map(peer_of).collect();
        let voters = self.log.roster_at(u64::MAX).map_or(founders, |roster| roster.voters);
        replicas.into_iter().map(peer_of).collect::<Peers>().are_most_of(voters)
    }

    /// Whether a majority of logs would do even if one that an older release wrote last had lost its end with no sign.
    pub fn is_proven_by<'a>(
        &self,
        logs: impl Iterator<Item = (NodeId, &'a Self)>,
        founders: &[NodeId],
    ) -> bool {
        let logs = Vec::from_iter(logs.map(|(id, it)| (peer_of(id), it.log.is_unmarked())));
        let all: Peers = logs.iter().map(|&(peer, _)| peer).collect();
        let marked = logs.iter().filter(|(_, is_unmarked)| !is_unmarked).map(|&(peer, _)| peer).collect();
        let founders = Roster::of_founders(founders.iter().copied().map(peer_of).collect());
        self.log.roster_at(u64::MAX).unwrap_or(founders).can_spare_one_of(all - marked, all)
    }

    /// Whether a log that was [made anew](Self::create) has seen no election since.
    pub fn is_as_created(&self) -> bool {
        self.term() <= FIRST_TERM
    }

    /// The last term that it has seen.
    pub fn term(&self) -> u64 {
        self.log.hard_state().0
    }

    /// The term of an entry, damaged or not, unless that is pruned or beyond the end.
    pub fn term_of(&self, index: LogIndex) -> Option<u64> {
        self.log.position(index.0).filter(|_| index.0 > self.log.pruned().index).map(|position| position.term)
    }

    /// What its files show to be committed. More may be.
    pub fn committed(&self) -> LogIndex {
        LogIndex(self.log.committed().max(self.committed))
    }

    /// Reads it all, and says what is damaged.
    pub fn find_damage(&mut self) -> io::Result<Vec<String>> {
        self.log.scrub()?;
        let holes = self.log.holes().iter().map(|index| format!("entry {index} is damaged"));
        Ok(holes.chain(self.flaw_at_end.clone()).collect())
    }

    /// The entries that have been found to be unreadable.
    pub fn unreadable(&self) -> impl Iterator<Item = LogIndex> {
        let damaged = self.log.holes().iter().flat_map(|&hole| self.log.hidden_by(hole));
        damaged.map(LogIndex).filter(|&index| self.is_unreadable(index))
    }

    /// Whether an entry is one of those.
    pub fn is_unreadable(&self, index: LogIndex) -> bool {
        self.log.is_damaged(index.0) && self.salvaged(index).is_none()
    }

    fn salvaged(&self, index: LogIndex) -> Option<&Bytes> {
        self.salvaged.get(&Position { term: self.term_of(index)?, index: index.0 })
    }

    /// An entry, committed or not, unless it is pruned, damaged or beyond the end.
    pub fn read(&mut self, index: LogIndex) -> io::Result<Option<Bytes>> {
        let entry = self.log.read(index.0, index.0, 0)?.pop();
        Ok(entry.map(|entry| entry.payload).or_else(|| self.salvaged(index).cloned()))
    }
}

/// Why a log may have been longer than it is. `original` is its disk as it was before it was opened.
fn flaw_at_end(log: &Log, original: &mut dyn Disk) -> io::Result<Option<String>> {
    let files = original.list()?.into_iter().filter_map(|name| Name::parse(&name));
    let last_file = files.max_by_key(|file| file.first.index);
    Ok(match last_file.map(|file| Segment::read(original, file)).transpose()? {
        Some(file) if file.slots.is_empty() && file.hidden().next().is_none() => {
            Some(format!("{} cannot be read", file.name.text()))
        }
        // They may be a torn write, but the high-water mark may also be missing or behind.
        Some(file) if file.ends_in_rubbish() => {
            Some(format!("what follows entry {} cannot be read", log.last().index))
        }
        _ => (!log.has_its_end()).then(|| format!("it once reached entry {}", log.high_water().index)),
    })
}

#[test]
fn a_last_file_that_cannot_be_read_is_damage_even_if_its_first_entry_was_pruned() {
    let mut disk = keelhaul_disk::SimulatedDisk::new();
    StoppedLog::create(disk.share(), LogIndex(0), vec![Bytes::from("entry"); 3]).unwrap();
    let mut log = Log::open(disk.share(), &Settings::default()).unwrap();
    log.prune(1).unwrap();
    log.save_hard_state(FIRST_TERM, raft::INVALID_ID).unwrap();
    let name = disk.list().unwrap().into_iter().find(|name| Name::parse(name).is_some()).unwrap();
    disk.truncate(&name, 1).unwrap();
    let mut log = StoppedLog::open(disk.share()).unwrap();
    assert_eq!(log.find_damage().unwrap(), [format!("{name} cannot be read")]);
}
