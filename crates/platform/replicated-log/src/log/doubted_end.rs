//! How far a log without a high-water mark may have reached, if its end is damaged.
//!
//! Older releases kept no mark, so in their folders nothing tells a torn write from damage to an acknowledged entry.
//! Opening the log erases the signs, so the doubt is saved until the replica has joined.

use std::io;

use keelhaul_disk::{Disk, or_missing};

use super::{Name, Position, Segment, mirrored};

pub const FILE: &str = "doubted-end";

/// The last entry that the last file may have held, as seen now or at an earlier start, unless that file was sound.
pub fn find(disk: &mut dyn Disk, last_file: Option<Name>) -> io::Result<Position> {
    let saved = mirrored::parse(&or_missing(disk.read(FILE, 0, usize::MAX))?);
    let saved = saved.map(|([term, index], _)| Position { term, index }).unwrap_or_default();
    let Some(name) = last_file else { return Ok(saved) };
    let file = Segment::read(disk, name)?;
    let end = file.end_index_max();
    // A file that has been zeroed may have held any number.
    let index = if end == name.first.index { u64::MAX } else { end } - 1;
    let shown = Position { index, ..name.first };
    if shown <= saved || file.is_sound_before(index + 1) {
        return Ok(saved);
    }
    let mut bytes = Vec::new();
    mirrored::append(&mut bytes, &[shown.term, shown.index]);
    disk.write(FILE, 0, &bytes)?;
    disk.sync(FILE).map(|()| shown)
}
