//! One file of the log: consecutive entries of one term and one roster.
//!
//! The file's name gives its first index, its term and its roster, so the folder's listing is the log's whole index. It
//! names the file before it too, so the listing shows a loss.
//! Each entry is a [`mirrored`] header and then its payload. A damaged payload thus leaves a *hole* of known
//! place and size, and the entries after it can still be read. The last entry may be followed by zeros.

use std::io;

use bytes::Bytes;
use keelhaul_disk::Disk;

use super::{Position, mirrored};
use crate::roster::Roster;

const HEADER_BYTES: usize = mirrored::size(4);

/// What a file's name says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    pub first: Position,
    /// The first entry of the file before, or of this one if there was none.
    pub previous: Position,
    /// The rosters of the two, once the log has any.
    pub roster: Option<Roster>,
    pub previous_roster: Option<Roster>,
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let part = |text: &str| {
            let numbers: Vec<u64> = text.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
            let (&[index, term], words) = numbers.split_first_chunk()?;
            let roster =
                if words.is_empty() { None } else { Some(Roster::from_words(words.try_into().ok()?)?) };
            Some((Position { term, index }, roster))
        };
        let (own, before) = name.strip_prefix("log-")?.split_once("-after-")?;
        let ((first, roster), (previous, previous_roster)) = (part(own)?, part(before)?);
        Some(Self { first, previous, roster, previous_roster })
    }

    pub fn text(self) -> String {
        let Self { first, previous, .. } = self;
        let [own, before] = [self.roster, self.previous_roster].map(|roster| {
            roster.into_iter().flat_map(Roster::to_words).map(|word| format!("-{word}")).collect::<String>()
        });
        format!(
            "log-{:020}-{}{own}-after-{}-{}{before}",
            first.index, first.term, previous.index, previous.term
        )
    }
}

/// What an entry takes in a file.
pub fn size(payload: &[u8]) -> usize {
    HEADER_BYTES + payload.len()
}

/// Appends an entry, noting how much of the log is known to be committed.
pub fn append(buffer: &mut Vec<u8>, index: u64, committed: u64, payload: &[u8]) {
    let checksum = crc32fast::hash(payload).into();
    mirrored::append(buffer, &[index, committed.min(index), payload.len() as u64, checksum]);
    buffer.extend_from_slice(payload);
}

/// An entry as it was found.
#[derive(Debug)]
pub struct Slot {
    offset: u64,
    /// What was known to be committed when it was written.
    pub committed: u64,
    /// `None` for a hole.
    pub payload: Option<Bytes>,
    /// Whether one copy of its header is damaged.
    pub has_damaged_header: bool,
}

/// A file, read and checked as far as its headers lead.
#[derive(Debug)]
pub struct Segment {
    pub name: Name,
    pub slots: Vec<Slot>,
    /// Where the entry after the last slot belongs.
    pub end_offset: u64,
    /// What lies beyond that.
    tail: Bytes,
    /// How far into it the last byte lies that is not zero.
    stray_bytes: usize,
}

/// An entry beyond a lost header. A payload can look like one, so it must not be believed by itself.
#[derive(Debug)]
pub struct Hidden {
    pub index: u64,
    pub slot: Slot,
    /// Whether only zeros follow it.
    pub ends_file: bool,
}

/// The entry whose header is at an offset, its index, and where it ends.
fn parse(bytes: &Bytes, offset: usize) -> Option<(Slot, u64, usize)> {
    let ([index, committed, length, checksum], sound) =
        mirrored::parse(bytes.get(offset..bytes.len().min(offset.saturating_add(HEADER_BYTES)))?)?;
    let start = offset + HEADER_BYTES;
    let end = start.saturating_add(length as usize);
    let intact = bytes.get(start..end).filter(|payload| u64::from(crc32fast::hash(payload)) == checksum);
    let payload = intact.map(|payload| bytes.slice_ref(payload));
    Some((Slot { offset: offset as u64, committed, payload, has_damaged_header: !sound }, index, end))
}

impl Segment {
    pub fn read(disk: &mut dyn Disk, name: Name) -> io::Result<Self> {
        let bytes = Bytes::from(disk.read(&name.text(), 0, usize::MAX)?);
        let (mut slots, mut offset) = (Vec::new(), 0);
        while let Some((slot, index, end)) = parse(&bytes, offset)
            && index == name.first.index + slots.len() as u64
        {
            slots.push(slot);
            offset = end;
        }
        let tail = bytes.slice(offset.min(bytes.len())..);
        let stray_bytes = tail.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        Ok(Self { name, slots, end_offset: offset as u64, tail, stray_bytes })
    }

    /// Whether its last bytes that are not zero belong to no entry.
    pub fn ends_in_rubbish(&self) -> bool {
        self.stray_bytes > 0 && !self.hidden().any(|hidden| hidden.ends_file)
    }

    /// Searches beyond the last slot for entries.
    pub fn hidden(&self) -> impl Iterator<Item = Hidden> {
        let mut next = 0;
        (0..self.stray_bytes).filter_map(move |offset| {
            let (slot, index, end) = (offset >= next).then(|| parse(&self.tail, offset))??;
            if index.checked_sub(self.end_index())? > (offset / HEADER_BYTES) as u64 {
                return None;
            }
            // Half a header early or late, one copy is sound too. Only a payload shows that this is the true place.
            if slot.payload.as_ref().is_some_and(|payload| !payload.is_empty()) {
                next = end;
            }
            Some(Hidden { index, slot, ends_file: end >= self.stray_bytes })
        })
    }

    /// What lies beyond the last slot, if that has any entries, after enough zeros for all the file's to be written again.
    pub fn hidden_behind_zeros(&self) -> Vec<u8> {
        if self.hidden().next().is_none() {
            return Vec::new();
        }
        [&vec![0; self.end_offset as usize + self.tail.len()], &self.tail[..]].concat()
    }

    /// The index after the last slot.
    pub fn end_index(&self) -> u64 {
        self.name.first.index + self.slots.len() as u64
    }

    /// Whether it has every entry before `end`, and nothing needs mending.
    pub fn is_sound_before(&self, end: u64) -> bool {
        let is_sound = |slot: &Slot| slot.payload.is_some() && !slot.has_damaged_header;
        self.stray_bytes == 0
            && (self.name.first.index..end).all(|index| self.slot(index).is_some_and(is_sound))
    }

    pub fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.name.first.index)? as usize)
    }

    /// Where an entry starts, or for any beyond the last slot, where that ends.
    pub fn offset(&self, index: u64) -> u64 {
        self.slot(index).map_or(self.end_offset, |slot| slot.offset)
    }

    /// Restores the zeros after the last slot, which must be the file's last entry.
    pub fn clear_tail(&self, disk: &mut dyn Disk) -> io::Result<()> {
        if self.stray_bytes == 0 {
            return Ok(());
        }
        disk.write(&self.name.text(), self.end_offset, &vec![0; self.stray_bytes])?;
        disk.sync(&self.name.text())
    }

    /// Writes an entry over its damaged self.
    pub fn rewrite(&self, disk: &mut dyn Disk, index: u64, payload: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        append(&mut bytes, index, self.slot(index).map_or(0, |slot| slot.committed), payload);
        disk.write(&self.name.text(), self.offset(index), &bytes)?;
        disk.sync(&self.name.text())
    }
}
