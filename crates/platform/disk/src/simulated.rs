//! A [`Disk`] in memory that fails in the ways real ones do.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Disk, Space};

/// The unit in which an unsynced write survives or is lost. It is smaller than any real sector, so that
/// the short writes of tests tear too.
const SECTOR_BYTES: usize = 64;

#[derive(Clone, Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Truncate(usize),
}

impl Change {
    fn apply(&self, contents: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write_at(contents, *offset, bytes),
            Self::Truncate(length) => contents.resize(*length, 0),
        }
    }

    /// Applies none, some or all of the change.
    fn tear(&self, contents: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
        match (rng.random_range(0..3), self) {
            (0, _) => {}
            (1, Self::Write { offset, bytes }) => {
                for (number, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                    if rng.random() {
                        write_at(contents, offset + number * SECTOR_BYTES, sector);
                    }
                }
            }
            _ => self.apply(contents),
        }
    }
}

fn write_at(contents: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    contents.resize(contents.len().max(end), 0);
    contents[offset..end].copy_from_slice(bytes);
}

#[derive(Clone, Debug, Default)]
struct File {
    /// What a read sees.
    contents: Vec<u8>,
    /// What was last synced, if the file ever was.
    durable: Option<Vec<u8>>,
    unsynced: Vec<Change>,
}

impl File {
    fn change(&mut self, change: Change) {
        change.apply(&mut self.contents);
        self.unsynced.push(change);
    }

    fn after_power_loss(self, rng: &mut ChaCha8Rng) -> Option<Self> {
        let mut contents = self.durable.or_else(|| rng.random::<bool>().then(Vec::new))?;
        self.unsynced.iter().for_each(|change| change.tear(&mut contents, rng));
        Some(Self { durable: Some(contents.clone()), contents, unsynced: Vec::new() })
    }
}

/// A copy of a [`SimulatedDisk`], as a backup would make.
#[derive(Clone, Debug, Default)]
pub struct DiskImage(BTreeMap<String, File>);

#[derive(Debug, Default)]
struct Device {
    files: BTreeMap<String, File>,
    failing_syncs: bool,
    reads_before_failure: Option<u64>,
    full: bool,
    capacity_bytes: Option<u64>,
    syncs: u64,
    bytes_read: u64,
}

impl Device {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.contents.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn count_read(&mut self) -> io::Result<()> {
        let left = self.reads_before_failure;
        self.reads_before_failure = left.and_then(|left| left.checked_sub(1));
        if left == Some(0) { Err(io::Error::other("a simulated failure of a read")) } else { Ok(()) }
    }

    fn file(&mut self, name: &str) -> io::Result<&mut File> {
        self.files.get_mut(name).ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, name))
    }
}

/// A handle to a disk in memory. Clones share the disk, so a test keeps one and gives another to a node.
#[derive(Clone, Debug, Default)]
pub struct SimulatedDisk(Arc<Mutex<Device>>);

impl SimulatedDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Drops, tears or keeps each unsynced write, as the seed decides.
    pub fn lose_power(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let files = &mut self.0.lock().files;
        *files = std::mem::take(files)
            .into_iter()
            .filter_map(|(name, file)| Some((name, file.after_power_loss(&mut rng)?)))
            .collect();
    }

    /// Deletes everything.
    pub fn wipe(&self) {
        self.0.lock().files.clear();
    }

    /// Copies the disk as it is now.
    pub fn snapshot(&self) -> DiskImage {
        DiskImage(self.0.lock().files.clone())
    }

    /// Goes back to a copy.
    pub fn restore(&self, image: &DiskImage) {
        self.0.lock().files = image.0.clone();
    }

    /// Flips one bit, drawn evenly from all files' [filled bytes](Self::filled_bytes), and names its file.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let names = self.list().ok()?;
        let bits: u64 = names.iter().map(|name| self.filled_bytes(name) * 8).sum();
        let mut bit = (bits > 0).then(|| ChaCha8Rng::seed_from_u64(seed).random_range(0..bits))?;
        for name in names {
            let bits = self.filled_bytes(&name) * 8;
            if bit < bits {
                self.flip_bit_in(&name, bit);
                return Some(name);
            }
            bit -= bits;
        }
        None
    }

    /// Flips the given bit of a file, if it has one.
    pub fn flip_bit_in(&self, name: &str, bit: u64) {
        let mut device = self.0.lock();
        let Ok(file) = device.file(name) else { return };
        for copy in [Some(&mut file.contents), file.durable.as_mut()].into_iter().flatten() {
            if let Some(byte) = copy.get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// Makes every sync fail, or work again.
    pub fn fail_syncs(&self, failing: bool) {
        self.0.lock().failing_syncs = failing;
    }

    /// Makes one read or listing fail, after so many more. Returns what was left of the count before.
    pub fn fail_read(&self, after: Option<u64>) -> Option<u64> {
        std::mem::replace(&mut self.0.lock().reads_before_failure, after)
    }

    /// Gives it a size, or with `None` room without end.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Makes every write that needs more room fail with no warning, or work again.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// A file's length without the zeros at its end. Those may be room that was made ahead of need, and
    /// damage there would test nothing.
    pub fn filled_bytes(&self, name: &str) -> u64 {
        let device = self.0.lock();
        let last = device.files.get(name).and_then(|file| file.contents.iter().rposition(|&byte| byte != 0));
        last.map_or(0, |last| last as u64 + 1)
    }

    /// The length of all files together.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// How many syncs there have been, so that a simulation can charge time for them.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    /// How much has been read.
    pub fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }
}

impl Disk for SimulatedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.lock().count_read()?;
        Ok(self.0.lock().files.keys().cloned().collect())
    }

    fn length(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.0.lock().file(name)?.contents.len() as u64)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut device = self.0.lock();
        device.count_read()?;
        let rest = device.file(name)?.contents.get(offset as usize..).unwrap_or_default();
        let bytes = rest[..length.min(rest.len())].to_vec();
        device.bytes_read += bytes.len() as u64;
        Ok(bytes)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut device = self.0.lock();
        let free_bytes = if device.full { 0 } else { device.free_bytes() };
        let file = device.files.entry(name.to_owned()).or_default();
        if (offset + bytes.len() as u64).saturating_sub(file.contents.len() as u64) > free_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.change(Change::Write { offset: offset as usize, bytes: bytes.to_vec() });
        Ok(())
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.0.lock().file(name)?.change(Change::Truncate(length as usize));
        Ok(())
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        let mut device = self.0.lock();
        if device.failing_syncs {
            return Err(io::Error::other("simulated failure of fsync"));
        }
        device.syncs += 1;
        let file = device.file(name)?;
        let durable = file.durable.get_or_insert_default();
        file.unsynced.drain(..).for_each(|change| change.apply(durable));
        Ok(())
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        let mut device = self.0.lock();
        let mut file = std::mem::take(device.file(from)?);
        file.durable.get_or_insert_default();
        device.files.remove(from);
        device.files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.0.lock().files.remove(name);
        Ok(())
    }

    fn space(&self) -> io::Result<Space> {
        let device = self.0.lock();
        Ok(Space { total_bytes: device.capacity_bytes.unwrap_or(u64::MAX), free_bytes: device.free_bytes() })
    }

    fn share(&self) -> Box<dyn Disk> {
        Box::new(self.clone())
    }

    fn is_simulated(&self) -> bool {
        true
    }
}
