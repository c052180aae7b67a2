//! Files that the disk will not read.
//!
//! The failure may pass, and the file may be the only copy. So its entries are holes in memory only, and it is left as it is
//! until all of them are at hand. A new file then takes its place. Only committed entries become such holes.

use std::io;

use super::{Log, Name, Position, Segment, segment};

impl Log {
    /// For a log that has peers to repair it.
    pub fn mending_unreadable_files(self) -> Self {
        Self { mends_unreadable: true, ..self }
    }

    /// As [`inspect`](Self::inspect), but a failure to read makes holes, and gives `None`.
    pub(super) fn inspect_if_readable(&mut self, name: Name) -> io::Result<Option<Segment>> {
        // A write that has failed must not pass for a read.
        self.disk.settle(&name.text())?;
        let entries = name.first.index.max(self.pruned().index + 1)..self.end_of(name);
        let error = match Segment::read(&mut self.disk, name) {
            Ok(segment) => return self.inspect_segment(segment).map(Some),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return self.inspect(name).map(Some),
            Err(error) if !self.mends_unreadable => return Err(error),
            Err(error) => error,
        };
        if !self.unreadable.contains_key(&name.first.index) {
            let (known, lacking): (Vec<_>, _) =
                entries.clone().map(|index| (index, self.payload(index))).partition(|(_, it)| it.is_some());
            // Such a hole could pass for a torn write, and be dropped. The next start may be able to read it.
            if lacking.last().is_some_and(|&(index, _)| index > self.committed) {
                return Err(error);
            }
            tracing::warn!(file = name.text(), %error, "a file of the log cannot be read, and will be made again");
            let known = known.into_iter().filter_map(|(index, payload)| Some((index, payload?)));
            self.unreadable.insert(name.first.index, known.collect());
            self.holes.retain(|hole| !entries.contains(hole));
            self.lost_headers.retain(|hole| !entries.contains(hole));
            self.holes.extend(lacking.into_iter().map(|(index, _)| index));
            if entries.end > self.last_index {
                self.last_segment_bytes = u64::MAX;
            }
        }
        self.mend_if_complete(name).map(|()| None)
    }

    pub(super) fn retry_unreadable(&mut self) -> io::Result<()> {
        let names = Vec::from_iter(self.unreadable.keys().map(|first| self.segments[first]));
        names.into_iter().try_for_each(|name| self.inspect_if_readable(name).map(drop))
    }

    /// Forgets the holes of a file that has been read after all.
    pub(super) fn note_readable(&mut self, name: Name) {
        if self.unreadable.remove(&name.first.index).is_some() {
            let entries = name.first.index..self.end_of(name);
            self.holes.retain(|hole| !entries.contains(hole));
        }
    }

    pub(super) fn mend_if_complete(&mut self, old: Name) -> io::Result<()> {
        let entries = old.first.index.max(self.pruned().index + 1)..self.end_of(old);
        if entries.is_empty() || self.holes.range(entries.clone()).next().is_some() {
            return Ok(());
        }
        let (supplied, mut bytes) =
            (self.unreadable.remove(&old.first.index).unwrap_or_default(), Vec::new());
        for index in entries.clone() {
            segment::append(&mut bytes, index, self.committed, &supplied[&index]);
        }
        // No peer may have the pruned entries, so the new file begins after them.
        let is_shorter = entries.start > old.first.index;
        let first = Position { index: entries.start, ..old.first };
        let name = if is_shorter { self.add_segment(first, old.roster) } else { old };
        self.disk.replace(&name.text(), &bytes)?;
        tracing::info!(file = name.text(), "made a file of the log again");
        if is_shorter { self.prune(entries.start - 1) } else { Ok(()) }
    }
}
