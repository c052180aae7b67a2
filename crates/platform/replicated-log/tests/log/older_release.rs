//! A log as 0.4 and 0.5.0 left it.

use keelhaul_disk::{Disk, SimulatedDisk, record};
use keelhaul_replicated_log::StoppedLog;

/// Takes away the high-water mark, and the metadata's note that there is one.
pub fn as_of_an_older_release(disk: &mut SimulatedDisk) {
    disk.remove("high-water").unwrap();
    for name in ["head-0", "head-1"] {
        let (mut save, numbers) = (Vec::new(), disk.read(name, record::HEADER_BYTES as u64, 40).unwrap());
        record::append(&mut save, &[&numbers[..], &1u64.to_le_bytes()].concat());
        disk.write(name, 0, &save.repeat(2)).unwrap();
    }
    assert!(StoppedLog::open(disk.share()).unwrap().has_taken_part());
}
