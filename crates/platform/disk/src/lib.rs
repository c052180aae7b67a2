//! Disks, real and simulated, and checksummed [`record`]s on them.
//!
//! A role reaches its files only through [`Disk`], so the same code runs on a [`FileDisk`] and on a
//! [`SimulatedDisk`] that loses power, fills up and flips bits on demand. A [`Worker`] takes slow work off the
//! role's thread, a [`Task`] does so at a low priority, and a [`DiskWatch`] warns before the disk is full.

mod background;
mod file;
mod overlay;
pub mod record;
mod simulated;
mod task;
mod watch;
mod worker;

use std::io;

pub use background::{confine_background_work, yield_to_main_job};
pub use file::FileDisk;
pub use overlay::OverlayDisk;
pub use simulated::{DiskImage, SimulatedDisk};
pub use task::{Task, pause};
pub use watch::DiskWatch;
pub use worker::Worker;

/// The size of a disk, and how much of it can still be written.
#[derive(Clone, Copy, Debug)]
#[expect(missing_docs, reason = "the comment above covers the fields")]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// One node's folder of files. Nothing is durable until it has been synced.
///
/// Only `write` creates a file, and only `remove` accepts a missing one: the rest fail with `NotFound`.
pub trait Disk: Send {
    /// The names of all files, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// A file's length.
    fn length(&mut self, name: &str) -> io::Result<u64>;
    /// Reads `length` bytes, or fewer where the file ends.
    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;
    /// Writes at an offset, creating the file if need be.
    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts a file short.
    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()>;
    /// Makes a file's name and contents durable.
    fn sync(&mut self, name: &str) -> io::Result<()>;
    /// Renames a file atomically and durably, replacing any other of that name.
    fn rename(&mut self, from: &str, to: &str) -> io::Result<()>;
    /// Deletes a file, if it exists. The next sync of any file makes that durable.
    fn remove(&mut self, name: &str) -> io::Result<()>;
    /// Whether this handle has the file open, but something else has deleted or replaced it in the folder.
    fn is_unlinked(&self, _name: &str) -> io::Result<bool> {
        Ok(false)
    }
    /// How full it is, also of what others have put there.
    fn space(&self) -> io::Result<Space> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Another handle to the same files, for one job of a [`Worker`]. Neither handle may rename or delete a
    /// file and then make it anew, as the other could still reach the old one.
    fn share(&self) -> Box<dyn Disk>;
    /// Whether it belongs to a simulation, in which nothing may happen on another thread.
    fn is_simulated(&self) -> bool;
}

/// Treats a missing file as an empty one.
pub fn or_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        other => other,
    }
}
