//! How far the log has been synced, kept apart from its entries.
//!
//! A last file that is zeroed, cut short or gone looks like one that was never written. This mark tells them apart. It
//! is written after each sync, so it never claims a torn write. It is itself synced only now and then, so after a loss of
//! power it may claim too little.

use std::io;

use keelhaul_disk::{Disk, or_missing};

use super::{Position, mirrored, write_behind::WriteBehind};

pub const FILE: &str = "high-water";

/// What a log was opened with.
#[derive(Clone, Copy, PartialEq)]
pub enum Found {
    Sound,
    Missing,
    Damaged,
}

pub struct HighWater {
    position: Position,
    pub found: Found,
}

impl HighWater {
    /// A mark that is missing or damaged claims nothing.
    pub fn load(disk: &mut dyn Disk) -> io::Result<Self> {
        let bytes = or_missing(disk.read(FILE, 0, usize::MAX).map(Some))?;
        let (position, found) = match bytes.map(|bytes| mirrored::parse(&bytes)) {
            Some(Some(([term, index], _))) => (Position { term, index }, Found::Sound),
            Some(None) => (Position::default(), Found::Damaged),
            None => (Position::default(), Found::Missing),
        };
        Ok(Self { position, found })
    }

    /// Makes the file durable. It fits a sector, so no later write can tear it.
    pub fn create(&mut self, disk: &mut WriteBehind) -> io::Result<()> {
        self.write(disk, self.position).and_then(|()| Self::sync(disk))
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// It must follow the sync of the entry.
    pub fn raise(&mut self, disk: &mut WriteBehind, to: Position) -> io::Result<()> {
        if to > self.position { self.write(disk, to) } else { Ok(()) }
    }

    /// It must come before the entries are dropped.
    pub fn lower(&mut self, disk: &mut WriteBehind, to: Position) -> io::Result<()> {
        if to < self.position { self.write(disk, to).and_then(|()| Self::sync(disk)) } else { Ok(()) }
    }

    pub fn sync(disk: &mut dyn Disk) -> io::Result<()> {
        or_missing(disk.sync(FILE))
    }

    fn write(&mut self, disk: &mut WriteBehind, position: Position) -> io::Result<()> {
        self.position = position;
        let mut bytes = Vec::new();
        mirrored::append(&mut bytes, &[position.term, position.index]);
        disk.overwrite(FILE, &bytes)
    }
}
