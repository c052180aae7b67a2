//! A small file that names one entry.

use std::io;

use keelhaul_disk::{Disk, or_missing};

use super::{Position, mirrored};

/// Gives nothing for a file that is missing or damaged.
pub fn load(disk: &mut dyn Disk, name: &str) -> io::Result<Option<Position>> {
    let saved = mirrored::parse(&or_missing(disk.read(name, 0, usize::MAX))?);
    Ok(saved.map(|([term, index], _)| Position { term, index }))
}

pub fn save(disk: &mut dyn Disk, name: &str, position: Position) -> io::Result<()> {
    let mut bytes = Vec::new();
    mirrored::append(&mut bytes, &[position.term, position.index]);
    disk.write(name, 0, &bytes)?;
    disk.sync(name)
}
