//! A node's disk, which can be made to lose power between any two of its operations.
//!
//! A node's turn is one step of the simulation, so killing the node could never fall between a write and its
//! sync. Instead the disk fails every change after a chosen number of them, which stops the node exactly there.
//! The messages that it had sent by then are still delivered.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use keelhaul_disk::{Disk, DiskImage, SimulatedDisk, Space};

#[derive(Clone)]
pub(crate) struct FaultyDisk {
    pub disk: SimulatedDisk,
    /// The copy that the node may come back with.
    pub backup: DiskImage,
    changes_left: Arc<AtomicU64>,
}

impl Default for FaultyDisk {
    fn default() -> Self {
        Self {
            disk: SimulatedDisk::new(),
            backup: DiskImage::default(),
            changes_left: Arc::new(u64::MAX.into()),
        }
    }
}

impl FaultyDisk {
    /// Lets so many more changes through.
    pub fn fail_after(&self, changes: u64) {
        self.changes_left.store(changes, Relaxed);
    }

    fn change(&mut self) -> io::Result<&mut SimulatedDisk> {
        let left = self.changes_left.load(Relaxed).checked_sub(1);
        self.fail_after(left.ok_or_else(|| io::Error::other("simulated loss of power"))?);
        Ok(&mut self.disk)
    }
}

impl Disk for FaultyDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn length(&mut self, name: &str) -> io::Result<u64> {
        self.disk.length(name)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.read(name, offset, length)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change()?.write(name, offset, bytes)
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.change()?.truncate(name, length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.change()?.sync(name)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.change()?.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.change()?.remove(name)
    }

    fn space(&self) -> io::Result<Space> {
        self.disk.space()
    }

    fn share(&self) -> Box<dyn Disk> {
        let (disk, changes_left) = (self.disk.clone(), self.changes_left.clone());
        Box::new(Self { disk, backup: DiskImage::default(), changes_left })
    }

    fn is_simulated(&self) -> bool {
        true
    }
}
