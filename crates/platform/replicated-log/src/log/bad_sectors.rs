//! Turning sectors that cannot be read into damage that peers can repair.

use keelhaul_disk::Disk;

/// The system fails a read by whole pages.
const PAGE_BYTES: usize = 4096;
/// Zeros could pass for a place that was never written.
const RUBBISH: u8 = 0xFF;

/// A file's contents, with rubbish for each page that fails twice. There is no answer if none or most of them do, since
/// it is then the whole disk that is failing, and it may come back with everything.
pub fn read_around(disk: &mut dyn Disk, name: &str) -> Option<Vec<u8>> {
    let mut bytes = vec![RUBBISH; disk.length(name).ok()? as usize];
    let mut unread = Vec::from_iter((0..).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)));
    let page_count = unread.len();
    for _ in 0..2 {
        unread.retain_mut(|(offset, page)| {
            let read = disk.read(name, *offset, page.len()).ok().filter(|read| read.len() == page.len());
            read.map(|read| page.copy_from_slice(&read)).is_none()
        });
    }
    (1..=page_count / 2).contains(&unread.len()).then_some(bytes)
}
