//! One replica's log on its disk.
//!
//! The log is a series of [`segment`] files, its [`metadata`] and its [`high_water`] mark. Opening it reads the listing and the last file,
//! and memory holds two numbers for each other file, so neither depends much on the log's length.
//! Every method that writes has synced by the time it returns, unless the log has been told to [`Log::write_behind`].

mod high_water;
mod metadata;
mod mirrored;
mod position_file;
mod scrub;
mod segment;
mod tail_cache;
#[cfg(test)]
mod tests;
mod unreadable;
mod write_behind;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    ops::Range,
};

use bytes::Bytes;
use keelhaul_disk::{Disk, OverlayDisk, or_missing};
use serde::{Deserialize, Serialize};

use self::{
    high_water::{Found, HighWater},
    metadata::Metadata,
    scrub::Scrubber,
    tail_cache::TailCache,
    write_behind::WriteBehind,
};
pub use self::{
    segment::{Name, Segment},
    tail_cache::weight,
};
use crate::{lives::Life, roster::Roster, settings::Settings, wire::Peer};

/// Old files kept in memory: one each for a few readers that are catching up.
const LOADED_SEGMENTS_MAX: usize = 4;
/// A sync takes several times as long if the file has grown, so it is grown with zeros, this much at a time.
const ZEROS_BYTES: u64 = 256 << 10;
/// Writes as large as this would use the zeros up too soon to be worth writing everything twice.
const LARGE_WRITE_BYTES: usize = 32 << 10;
/// Where the log ended when it [was filled](Log::mark_filled).
const FILLED_FILE: &str = "filled";

/// Names an entry: two with the same position are equal, and so is all before them. Of two logs, the
/// one whose last position is greater is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub payload: Bytes,
    /// The roster that begins with this entry. It travels beside the message.
    #[serde(skip)]
    pub roster: Option<Roster>,
}

pub struct Log {
    disk: WriteBehind,
    /// The last entry that was handed to the disk's worker. It is durable once the worker is free again.
    handed_over: Option<Position>,
    segment_bytes: u64,
    metadata: Metadata,
    high_water: HighWater,
    filled: Option<Position>,
    /// The files, by their first indexes.
    segments: BTreeMap<u64, Name>,
    last_index: u64,
    last_segment_bytes: u64,
    /// Where the zeros after the last file's entries end, if there are any.
    zeros_end: u64,
    committed: u64,
    tail_cache: TailCache,
    loaded: VecDeque<Segment>,
    /// Entries found damaged and not yet repaired.
    holes: BTreeSet<u64>,
    /// Entries that were found without a header. While one is a hole, it hides the rest of its file.
    lost_headers: BTreeSet<u64>,
    /// Whether a file that cannot be read is made again from its peers' entries. Otherwise that is an error.
    mends_unreadable: bool,
    /// For each such file, by its first index, the entries that have come so far.
    unreadable: BTreeMap<u64, BTreeMap<u64, Bytes>>,
    scrubber: Scrubber,
    /// Those of several entries, by the first and the last. Peers ask for the same ones again and again.
    checksums: BTreeMap<(u64, Position), u32>,
}

impl Log {
    pub fn open(disk: Box<dyn Disk>, settings: &Settings) -> io::Result<Self> {
        let mut log = Self::list(disk, settings)?;
        let end = log.replace_lost_segments()?;
        // Once the files after a loss are gone, nothing else would show it.
        if end.is_some() && std::mem::take(&mut log.metadata.is_whole) {
            log.metadata.save(&mut log.disk)?;
        }
        log.cut(end.unwrap_or(u64::MAX)).map(|()| log)
    }

    /// Opens a view of a log that Raft will never see. It keeps the files after any loss, as they show what was committed.
    pub fn inspect_remains(disk: Box<dyn Disk>) -> io::Result<Self> {
        let mut log = Self::list(Box::new(OverlayDisk::new(disk)), &Settings::default())?;
        log.replace_lost_segments()?;
        let start = Position { index: log.pruned().index + 1, ..log.pruned() };
        if log.segment_of(start.index).is_none() {
            log.create_segment(start, log.metadata.roster)?;
        }
        log.cut(u64::MAX).map(|()| log)
    }

    fn list(mut disk: Box<dyn Disk>, settings: &Settings) -> io::Result<Self> {
        let (mut metadata, high_water) = (Metadata::load(&mut *disk)?, HighWater::load(&mut *disk)?);
        if metadata.has_mark && high_water.found == Found::Damaged {
            (metadata.is_whole, metadata.has_mark) = (false, false);
        }
        let names = disk.list()?;
        let names = names.iter().filter_map(|name| Name::parse(name));
        let segments = BTreeMap::from_iter(names.map(|name| (name.first.index, name)));
        Ok(Self {
            scrubber: Scrubber::new(&*disk, segments.keys().next_back().copied()),
            high_water,
            filled: position_file::load(&mut *disk, FILLED_FILE)?,
            disk: WriteBehind::new(disk),
            handed_over: None,
            segment_bytes: settings.segment_bytes,
            segments,
            last_index: metadata.pruned.index,
            last_segment_bytes: 0,
            zeros_end: 0,
            committed: metadata.pruned.index,
            metadata,
            tail_cache: TailCache::new(settings.tail_cache_bytes_max),
            loaded: VecDeque::new(),
            holes: BTreeSet::new(),
            lost_headers: BTreeSet::new(),
            mends_unreadable: false,
            unreadable: BTreeMap::new(),
            checksums: BTreeMap::new(),
        })
    }

    /// An entry's term and roster are known only by its file's name, and must never be wrong. So a lost file is made
    /// again, empty, and its entries are holes. Where too much is lost to tell them, this returns where the log
    /// must end, and recovery makes up for the rest.
    fn replace_lost_segments(&mut self) -> io::Result<Option<u64>> {
        let start = self.metadata.pruned.index + 1;
        let names: Vec<_> = self.segments.range(start + 1..).map(|(_, &name)| name).collect();
        for Name { first, previous, previous_roster, .. } in names {
            let end = match self.segment_of(first.index - 1) {
                Some(before) if (before.first.term, before.roster) == (previous.term, previous_roster) => {
                    continue;
                }
                Some(before) => self.read_segment(before)?.end_index(),
                None => 0,
            };
            if previous.index > start.max(end) || previous.index < end {
                return Ok(Some(first.index));
            }
            self.create_segment(previous, previous_roster)?;
        }
        Ok(None)
    }

    /// From now on, methods that write return at once, and [`advance_writes`](Self::advance_writes) does their work.
    pub fn write_behind(&mut self) {
        self.disk.start_queueing();
    }

    /// Makes the whole log durable, and keeps it so from now on.
    pub fn write_through(&mut self) -> io::Result<()> {
        self.handed_over = None;
        self.disk.stop_queueing()
    }

    /// Keeps the writes going on their thread. Returns an entry up to which the log is durable, if the thread was free.
    pub fn advance_writes(&mut self) -> io::Result<Option<Position>> {
        let last = self.last();
        Ok(if self.disk.advance()? { self.handed_over.replace(last) } else { None })
    }

    /// The size of the writes that wait for the disk to finish earlier ones.
    pub fn queued_bytes(&self) -> usize {
        self.disk.queued_bytes()
    }

    /// The saved term and vote.
    pub fn hard_state(&self) -> (u64, u64) {
        (self.metadata.term.max(self.last().term), self.metadata.vote)
    }

    /// The newest life of each replica.
    pub fn lives(&self) -> &BTreeMap<Peer, Life> {
        &self.metadata.lives
    }

    /// They are saved with the next hard state.
    pub fn set_lives(&mut self, lives: &BTreeMap<Peer, Life>) {
        self.metadata.lives.clone_from(lives);
    }

    pub fn save_hard_state(&mut self, term: u64, vote: u64) -> io::Result<()> {
        (self.metadata.term, self.metadata.vote) = (term, vote);
        self.metadata.save(&mut self.disk)
    }

    /// Whether this disk has ever held all that it had to.
    pub fn was_whole(&self) -> bool {
        self.metadata.is_whole
    }

    /// Whether it still does, so that an entry which it lacks is one that it never acknowledged. One that has lost
    /// synced entries is whole again once it has copied as much from a peer.
    pub fn is_whole(&self) -> bool {
        self.was_whole() && self.sound_end() >= self.high_water()
    }

    /// Whether an older release wrote it last. It then has no high-water mark, and may have lost its end with no sign.
    pub fn is_unmarked(&self) -> bool {
        self.metadata.is_whole && !self.metadata.has_mark
    }

    /// Where the log would end without the holes that may have to be dropped, and all after them.
    fn sound_end(&self) -> Position {
        let first_in_doubt = self.holes.range(self.committed + 1..).next();
        first_in_doubt.and_then(|hole| self.position(hole - 1)).unwrap_or(self.last())
    }

    /// Forgets that any lost or damaged entries at its end were synced.
    pub fn accept_losses(mut self) -> io::Result<Self> {
        let end = self.sound_end();
        self.high_water.lower(&mut self.disk, end).map(|()| self)
    }

    /// The last entry that is known to have been synced here.
    pub fn high_water(&self) -> Position {
        self.high_water.position()
    }

    pub fn has_its_end(&self) -> bool {
        self.last() >= self.high_water()
    }

    /// Whether an entry is known not to be a torn write.
    pub fn was_synced(&self, index: u64) -> bool {
        self.position(index).is_some_and(|position| position <= self.high_water())
    }

    /// Notes that a disk which began empty has copied all that its replica ever acknowledged, though it may not take part yet.
    pub fn mark_filled(&mut self) -> io::Result<()> {
        let last = self.last();
        self.filled = Some(last);
        position_file::save(&mut self.disk, FILLED_FILE, last)
    }

    /// Whether it has done so, and lost none of that since.
    pub fn is_filled(&self) -> bool {
        self.filled.is_some_and(|end| !self.was_whole() && self.sound_end() >= end)
    }

    /// Notes that this disk lacks nothing, and so may be a witness after a restart.
    pub fn mark_whole(&mut self) -> io::Result<()> {
        let last = self.last();
        self.high_water.lower(&mut self.disk, last)?;
        self.raise_high_water()?;
        if self.metadata.is_whole && self.metadata.has_mark {
            return Ok(());
        }
        if self.filled.take().is_some() {
            self.disk.remove(FILLED_FILE)?;
        }
        self.high_water.create(&mut self.disk)?;
        (self.metadata.is_whole, self.metadata.has_mark) = (true, true);
        self.metadata.save(&mut self.disk)
    }

    /// The last entry that is gone.
    pub fn pruned(&self) -> Position {
        self.metadata.pruned
    }

    pub fn last(&self) -> Position {
        self.position(self.last_index).expect("the last entry is in a file or was the last pruned")
    }

    /// What the files show to be committed. More may be.
    pub fn committed(&self) -> u64 {
        self.committed
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        if index <= self.metadata.pruned.index {
            return (index == self.metadata.pruned.index).then_some(self.metadata.pruned);
        }
        let name = self.segment_of(index).filter(|_| index <= self.last_index)?;
        Some(Position { index, ..name.first })
    }

    /// The last roster up to an entry, or up to the pruned point if that is later.
    pub fn roster_at(&self, index: u64) -> Option<Roster> {
        let index = index.min(self.last_index);
        let name = self.segment_of(index).filter(|_| index > self.metadata.pruned.index);
        name.map_or(self.metadata.roster, |name| name.roster)
    }

    pub fn holes(&self) -> &BTreeSet<u64> {
        &self.holes
    }

    /// The entries that cannot be read because of a hole.
    pub fn hidden_by(&self, hole: u64) -> Range<u64> {
        let file = self.segment_of(hole).filter(|_| self.lost_headers.contains(&hole));
        hole..file.map_or(hole + 1, |name| self.end_of(name))
    }

    /// Whether an entry is known not to be readable.
    pub fn is_damaged(&self, index: u64) -> bool {
        self.holes.range(..=index).next_back().is_some_and(|&hole| self.hidden_by(hole).contains(&index))
    }

    /// The last such entry.
    pub fn last_damaged(&self) -> Option<u64> {
        self.hidden_by(*self.holes.last()?).next_back()
    }

    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    pub fn is_cached(&self, index: u64) -> bool {
        self.tail_cache.before_last(self.last_index.saturating_sub(index)).is_some()
    }

    /// Entries from `first` to `last`. It stops at a hole, after `bytes_max`, or before a second file.
    pub fn read(&mut self, first: u64, last: u64, bytes_max: usize) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        if first <= self.metadata.pruned.index || first > self.last_index {
            return Ok(entries);
        }
        if self.payload(first).is_none() && !self.is_damaged(first) {
            self.load(first)?;
        }
        for index in first..=last {
            let Some((position, payload)) = self.position(index).zip(self.payload(index)) else { break };
            bytes += weight(&payload);
            if bytes > bytes_max && index > first {
                break;
            }
            let roster = self.roster_at(index).filter(|roster| roster.since == index);
            entries.push(Entry { position, payload, roster });
        }
        Ok(entries)
    }

    /// The checksum of some entries, unless one is pruned, damaged or beyond the end.
    pub fn checksum(&mut self, first: u64, last: u64) -> io::Result<Option<u32>> {
        let Some(end) = self.position(last) else { return Ok(None) };
        if let Some(&known) = self.checksums.get(&(first, end)) {
            return Ok(Some(known));
        }
        let mut hasher = crc32fast::Hasher::new();
        for index in first..=last {
            let Some(entry) = self.read(index, index, 0)?.pop() else { return Ok(None) };
            hasher.update(&(entry.payload.len() as u64).to_le_bytes());
            hasher.update(&entry.payload);
        }
        let checksum = hasher.finalize();
        self.checksums.extend((first < last).then_some(((first, end), checksum)));
        Ok(Some(checksum))
    }

    /// The last entry up to `through` that is not empty, or else an empty entry 0. There is no answer if it is pruned or damaged.
    pub fn last_proposed(&mut self, through: u64) -> io::Result<Option<Entry>> {
        for index in (1..=through.min(self.last_index)).rev() {
            match self.read(index, index, 0)?.pop() {
                Some(entry) if entry.payload.is_empty() => {}
                entry => return Ok(entry),
            }
        }
        Ok(Some(Entry { position: Position::default(), payload: Bytes::new(), roster: None }))
    }

    /// Appends consecutive entries, in place of any from the first one's index on.
    pub fn append(&mut self, entries: &[Entry], committed: u64) -> io::Result<()> {
        let Some(first) = entries.first().map(|entry| entry.position.index) else { return Ok(()) };
        if first <= self.last_index {
            self.overrule_after(self.position(first - 1).expect("a pruned entry is never overruled"))?;
            self.truncate(first)?;
        }
        assert_eq!(first, self.last_index + 1, "the log has no gaps");
        for run in
            entries.chunk_by(|one, next| one.position.term == next.position.term && next.roster.is_none())
        {
            self.append_run(run, committed)?;
        }
        self.committed = self.committed.max(committed.min(self.last_index));
        self.raise_high_water()
    }

    /// The mark never passes a hole that may be a torn write, as that may have to be dropped with all after it.
    fn raise_high_water(&mut self) -> io::Result<()> {
        if self.last_damaged() > Some(self.committed) {
            return Ok(());
        }
        let last = self.last();
        self.high_water.raise(&mut self.disk, last)
    }

    /// Notes that to drop the entries after this one is no loss. An earlier loss stays on record.
    fn overrule_after(&mut self, kept: Position) -> io::Result<()> {
        if self.has_its_end() { self.high_water.lower(&mut self.disk, kept) } else { Ok(()) }
    }

    /// Drops this entry and all after it. If any was synced, the log then lacks its end.
    pub fn truncate(&mut self, index: u64) -> io::Result<()> {
        assert!(index > self.committed, "a committed entry is never dropped");
        self.tail_cache.drop_last(self.last_index + 1 - index);
        let kept = self.segment_of(index - 1).filter(|_| index - 1 > self.metadata.pruned.index);
        match kept.map(|name| self.read_segment(name)).transpose()? {
            Some(segment) if segment.end_index() < index => self.cut_beyond_lost_header(segment, index),
            _ => self.cut(index),
        }
    }

    /// Raft relies on the entries before `end`, so those that the file no longer shows become holes.
    fn cut_beyond_lost_header(&mut self, segment: Segment, end: u64) -> io::Result<()> {
        for name in self.segments.split_off(&end).into_values().rev() {
            self.disk.remove(&name.text())?;
        }
        self.metadata.save(&mut self.disk)?;
        self.loaded.clear();
        self.holes.retain(|&hole| hole < end);
        self.lost_headers.retain(|hole| self.holes.contains(hole));
        // The file's length is not known until it is repaired, so the next entry goes into another.
        (self.last_index, self.last_segment_bytes) = (end - 1, u64::MAX);
        self.disk.truncate(&segment.name.text(), segment.offset(end))?;
        self.disk.sync(&segment.name.text())?;
        self.inspect(segment.name).map(drop)
    }

    /// Forgets committed entries up to here. A restart may bring back those whose file is still in use.
    pub fn prune(&mut self, index: u64) -> io::Result<()> {
        let Some(position) = self.position(index) else { return Ok(()) };
        (self.metadata.roster, self.metadata.pruned) = (self.roster_at(index), position);
        self.holes.retain(|&hole| hole > index);
        let Some(needed) = self.segment_of(index + 1) else { return Ok(()) };
        let kept = self.segments.split_off(&needed.first.index);
        let unused = std::mem::replace(&mut self.segments, kept);
        self.unreadable.retain(|first, _| !unused.contains_key(first));
        if !unused.is_empty() {
            self.metadata.save(&mut self.disk)?;
        }
        unused.into_values().try_for_each(|name| self.disk.remove(&name.text()))
    }

    /// Gives up the whole log, to go on after an entry that a peer has pruned.
    pub fn restart_after(&mut self, pruned: Position, roster: Option<Roster>) -> io::Result<()> {
        self.overrule_after(pruned)?;
        self.tail_cache.drop_last(u64::MAX);
        self.unreadable.clear();
        self.cut(0)?;
        self.metadata.roster = roster;
        (self.metadata.pruned, self.last_index, self.committed) = (pruned, pruned.index, pruned.index);
        self.metadata.save(&mut self.disk)
    }

    /// Fills a hole with a peer's copy of the entry.
    pub fn repair(&mut self, entry: &Entry) -> io::Result<()> {
        let index = entry.position.index;
        if self.position(index) != Some(entry.position) || !self.holes.remove(&index) {
            return Ok(());
        }
        self.lost_headers.remove(&index);
        let name = self.segment_of(index).expect("a hole is in a file");
        if let Some(entries) = self.unreadable.get_mut(&name.first.index) {
            entries.insert(index, entry.payload.clone());
            return self.mend_if_complete(name);
        }
        let segment = self.read_segment(name)?;
        if index <= segment.end_index() {
            segment.rewrite(&mut self.disk, index, &entry.payload)?;
        }
        self.load(index)
    }

    fn create_segment(&mut self, first: Position, roster: Option<Roster>) -> io::Result<Name> {
        let name = self.add_segment(first, roster);
        self.disk.write(&name.text(), 0, &[])?;
        self.disk.sync(&name.text()).map(|()| name)
    }

    fn add_segment(&mut self, first: Position, roster: Option<Roster>) -> Name {
        let (previous, previous_roster) =
            self.segment_of(first.index).map_or((first, roster), |before| (before.first, before.roster));
        let name = Name { first, previous, roster, previous_roster };
        self.segments.insert(first.index, name);
        name
    }

    /// The index after the last entry that belongs in a file.
    fn end_of(&self, name: Name) -> u64 {
        self.segments.range(name.first.index + 1..).next().map_or(self.last_index + 1, |(&next, _)| next)
    }

    fn segment_of(&self, index: u64) -> Option<Name> {
        self.segments.range(..=index).next_back().map(|(_, &name)| name)
    }

    fn payload(&self, index: u64) -> Option<Bytes> {
        let loaded = || self.loaded.iter().find_map(|segment| segment.slot(index)?.payload.as_ref());
        let supplied = || self.unreadable.range(..=index).next_back()?.1.get(&index);
        self.tail_cache.before_last(self.last_index - index).or_else(loaded).or_else(supplied).cloned()
    }

    /// A file that is gone is made again, empty, so that its entries are holes.
    fn read_segment(&mut self, name: Name) -> io::Result<Segment> {
        if let Some(segment) = or_missing(Segment::read(&mut self.disk, name).map(Some))? {
            return Ok(segment);
        }
        self.disk.relink(&name.text())?;
        self.disk.write(&name.text(), 0, &[])?;
        Segment::read(&mut self.disk, name)
    }

    fn load(&mut self, index: u64) -> io::Result<()> {
        let name = self.segment_of(index).expect("an entry that is not pruned is in a file");
        let Some(segment) = self.inspect_if_readable(name)? else { return Ok(()) };
        self.loaded.retain(|other| other.name != segment.name);
        self.loaded.push_front(segment);
        self.loaded.truncate(LOADED_SEGMENTS_MAX);
        Ok(())
    }

    /// Reads a file, notes its holes, and renews its damaged headers and its zeros.
    fn inspect(&mut self, name: Name) -> io::Result<Segment> {
        let segment = self.read_segment(name)?;
        self.inspect_segment(segment)
    }

    fn inspect_segment(&mut self, mut segment: Segment) -> io::Result<Segment> {
        self.note_readable(segment.name);
        let (first, end) = (segment.name.first, self.end_of(segment.name));
        if segment.end_index() == end {
            segment.clear_tail(&mut self.disk)?;
        }
        segment.slots.truncate(end.saturating_sub(first.index) as usize);
        // Beyond a lost header nothing can be found, so what is missing there is repaired one by one.
        let start = first.index.max(self.metadata.pruned.index + 1);
        if segment.end_index() < start && start < end {
            return self.replace_segment(&segment, Position { index: start, ..first });
        }
        if segment.end_index() < end {
            self.lost_headers.insert(segment.end_index());
        }
        for index in start..end.min(segment.end_index() + 1) {
            match segment.slot(index).and_then(|slot| Some((slot.payload.as_ref()?, slot.has_damaged_header)))
            {
                Some((payload, true)) => segment.rewrite(&mut self.disk, index, payload)?,
                Some((_, false)) => {}
                None => drop(self.holes.insert(index)),
            }
        }
        Ok(segment)
    }

    /// Starts a file afresh after the pruned point, as no peer may have the entry whose header was lost. What that header
    /// hid may be the only copy, so it stays hidden in the new file until it is repaired.
    fn replace_segment(&mut self, old: &Segment, first: Position) -> io::Result<Segment> {
        let name = self.add_segment(first, old.name.roster);
        self.disk.replace(&name.text(), &old.hidden_behind_zeros())?;
        // If this is the last file, its length is not known until it is repaired. Append to another.
        self.last_segment_bytes = u64::MAX;
        self.prune(first.index - 1)?;
        self.inspect(name)
    }

    /// Appends entries of one term and one roster, with one write and one sync.
    fn append_run(&mut self, run: &[Entry], committed: u64) -> io::Result<()> {
        let start = run[0].position;
        let has_room = self.last_segment_bytes < self.segment_bytes;
        let roster = run[0].roster.or(self.roster_at(self.last_index));
        let name = self
            .segment_of(start.index)
            .filter(|last| has_room && (last.first.term, last.roster) == (start.term, roster));
        let name = name.unwrap_or_else(|| {
            (self.last_segment_bytes, self.zeros_end) = (0, 0);
            self.add_segment(start, roster)
        });
        let mut bytes = Vec::with_capacity(run.iter().map(|entry| segment::size(&entry.payload)).sum());
        for entry in run {
            segment::append(&mut bytes, entry.position.index, committed, &entry.payload);
            self.tail_cache.push(entry.payload.clone());
        }
        let (name, offset) = (name.text(), self.last_segment_bytes);
        let end = offset + bytes.len() as u64;
        if offset > 0 && end > self.zeros_end && bytes.len() < LARGE_WRITE_BYTES {
            self.zeros_end = (end + ZEROS_BYTES).min(self.segment_bytes).max(end);
            bytes.resize((self.zeros_end - offset) as usize, 0);
        }
        self.disk.write(&name, offset, &bytes)?;
        self.disk.sync(&name)?;
        self.last_segment_bytes = end;
        self.last_index += run.len() as u64;
        Ok(())
    }

    /// Ends the log before `end`, or after its last sound header if that is sooner.
    fn cut(&mut self, end: u64) -> io::Result<()> {
        let mut last = None;
        while let Some(name) = self.segment_of(u64::MAX) {
            if name.first.index < end {
                let segment = self.read_segment(name)?;
                let hidden =
                    segment.hidden().max_by_key(|hidden| hidden.index).filter(|hidden| hidden.index < end);
                let reach = hidden.as_ref().map_or(segment.end_index(), |hidden| hidden.index + 1);
                if reach > name.first.index.max(self.metadata.pruned.index) {
                    last = Some((segment, hidden, reach));
                    break;
                }
            }
            self.segments.pop_last();
            self.disk.remove(&name.text())?;
        }
        // This sync makes the removals durable, before anything is written in their place.
        self.metadata.save(&mut self.disk)?;
        self.loaded.clear();
        let end = last.as_ref().map_or(self.metadata.pruned.index + 1, |&(.., reach)| reach.min(end));
        self.last_index = end - 1;
        self.holes.retain(|&hole| hole < end);
        self.lost_headers.retain(|hole| self.holes.contains(hole));
        let Some((segment, hidden, _)) = last else { return Ok(()) };
        let kept = (segment.name.first.index..end).map_while(|index| segment.slot(index));
        self.committed = kept.map(|slot| slot.committed).fold(self.committed, u64::max);
        if let Some(hidden) = hidden {
            // The file stays as it is, and the next entry goes into another.
            self.last_segment_bytes = u64::MAX;
            // What was committed is no torn write that may be dropped, though the mark may not have got so far.
            // But an operator deletes the mark to accept a loss.
            if !(self.metadata.has_mark && self.high_water.found == Found::Missing) {
                let committed = self.position(hidden.slot.committed).unwrap_or_default();
                self.high_water.raise(&mut self.disk, committed)?;
                HighWater::sync(&mut self.disk)?;
            }
        } else {
            (self.last_segment_bytes, self.zeros_end) = (segment.offset(end), 0);
            self.disk.truncate(&segment.name.text(), self.last_segment_bytes)?;
        }
        self.disk.sync(&segment.name.text())?;
        self.inspect(segment.name).map(drop)
    }
}
