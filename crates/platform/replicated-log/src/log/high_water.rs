//! How far the log has been synced, kept apart from its entries.
//!
//! A last file that is zeroed, cut short or gone looks like one that was never written. This mark tells them apart. It
//! is written after each sync, so it never claims a torn write. It is itself synced only now and then, so after a loss of
//! power it may claim too little.

use std::io;

use keelhaul_disk::{Disk, or_missing};

use super::{Position, mirrored, write_behind::WriteBehind};

const FILE: &str = "high-water";

pub struct HighWater(Position);

impl HighWater {
    /// A mark that is missing or damaged claims nothing.
    pub fn load(disk: &mut dyn Disk) -> io::Result<Self> {
        let numbers = mirrored::parse(&or_missing(disk.read(FILE, 0, usize::MAX))?);
        Ok(Self(numbers.map(|([term, index], _)| Position { term, index }).unwrap_or_default()))
    }

    pub fn position(&self) -> Position {
        self.0
    }

    /// It must follow the sync of the entry.
    pub fn raise(&mut self, disk: &mut WriteBehind, to: Position) -> io::Result<()> {
        if to > self.0 { self.write(disk, to) } else { Ok(()) }
    }

    /// It must come before the entries are dropped.
    pub fn lower(&mut self, disk: &mut WriteBehind, to: Position) -> io::Result<()> {
        if to < self.0 { self.write(disk, to).and_then(|()| Self::sync(disk)) } else { Ok(()) }
    }

    pub fn sync(disk: &mut dyn Disk) -> io::Result<()> {
        or_missing(disk.sync(FILE))
    }

    fn write(&mut self, disk: &mut WriteBehind, position: Position) -> io::Result<()> {
        self.0 = position;
        let mut bytes = Vec::new();
        mirrored::append(&mut bytes, &[position.term, position.index]);
        disk.overwrite(FILE, &bytes)
    }
}
