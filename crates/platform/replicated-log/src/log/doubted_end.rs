//! How far a log without a high-water mark may have reached, if its end is damaged.
//!
//! Older releases kept no mark, so in their folders nothing tells a torn write from damage to an acknowledged entry.
//! Opening the log erases the signs, so the doubt is saved until the replica has joined.

use std::io;

use keelhaul_disk::Disk;

use super::{Name, Position, Segment, position_file};

pub const FILE: &str = "doubted-end";

/// The last entry that the last file may have held, as seen now or at an earlier start, unless that file was sound.
pub fn find(disk: &mut dyn Disk, last_file: Option<Name>) -> io::Result<Position> {
    let saved = position_file::load(disk, FILE)?.unwrap_or_default();
    let Some(name) = last_file else { return Ok(saved) };
    let file = Segment::read(disk, name)?;
    let end = file.end_index_max();
    // A file that has been zeroed may have held any number.
    let index = if end == name.first.index { u64::MAX } else { end } - 1;
    let shown = Position { index, ..name.first };
    if shown <= saved || file.is_sound_before(index + 1) {
        return Ok(saved);
    }
    position_file::save(disk, FILE, shown).map(|()| shown)
}

#[test]
fn a_recovery_hears_of_a_damaged_end_that_a_start_has_cut_off() {
    use crate::StoppedLog;
    let mut disk = keelhaul_disk::SimulatedDisk::new();
    StoppedLog::create(disk.share(), Default::default(), vec!["entry".into(); 3]).unwrap();
    let mut log = super::Log::open(disk.share(), &Default::default()).unwrap();
    log.metadata.has_mark = false;
    log.metadata.save(&mut log.disk).unwrap();
    let name = log.segment_of(u64::MAX).unwrap().text();
    disk.write(&name, log.last_segment_bytes, &[0x55; 300]).unwrap();
    drop(log);
    super::Log::open(disk.share(), &Default::default()).unwrap();
    let damage = StoppedLog::open(disk.share()).unwrap().find_damage().unwrap();
    assert_eq!(damage, ["what followed entry 3 could not be read"]);
}
