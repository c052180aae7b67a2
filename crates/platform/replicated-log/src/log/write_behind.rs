//! A disk whose changes can be queued, and made in order on another thread.
//!
//! The files go through the states that they would without it, only later. So a loss of power leaves what an earlier
//! one could have left, and opening a log needs to know nothing of this.

use std::{collections::BTreeSet, io, mem};

use keelhaul_disk::{Disk, Worker};

enum Change {
    Write(u64, Vec<u8>),
    Truncate(u64),
    Sync,
    Relink,
    Remove,
}

impl Change {
    fn make(&self, name: &str, disk: &mut dyn Disk) -> io::Result<()> {
        match self {
            Self::Write(offset, bytes) => disk.write(name, *offset, bytes),
            Self::Truncate(length) => disk.truncate(name, *length),
            Self::Sync => disk.sync(name).and_then(|()| relink(name, disk)),
            Self::Relink => relink(name, disk),
            Self::Remove => disk.remove(name),
        }
    }
}

/// What is written to a file that has lost its name would be gone at the next start.
fn relink(name: &str, disk: &mut dyn Disk) -> io::Result<()> {
    if !disk.is_unlinked(name)? {
        return Ok(());
    }
    tracing::warn!(name, "a file of the log was deleted or replaced; writing it again");
    let bytes = disk.read(name, 0, usize::MAX)?;
    replace(name, &bytes, disk)
}

fn replace(name: &str, bytes: &[u8], disk: &mut dyn Disk) -> io::Result<()> {
    const DRAFT: &str = "draft";
    disk.write(DRAFT, 0, bytes)?;
    disk.truncate(DRAFT, bytes.len() as u64)?;
    disk.sync(DRAFT)?;
    disk.rename(DRAFT, name)
}

pub struct WriteBehind {
    /// While the worker has the original handle, this is a second one, which is used only for reading.
    disk: Box<dyn Disk>,
    is_queueing: bool,
    queued: Vec<(String, Change)>,
    queued_bytes: usize,
    /// The files that the worker is changing.
    changing: BTreeSet<String>,
    worker: Worker<(Box<dyn Disk>, io::Result<()>)>,
}

impl WriteBehind {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self {
            worker: Worker::new("log-writer", disk.is_simulated()),
            disk,
            is_queueing: false,
            queued: Vec::new(),
            queued_bytes: 0,
            changing: BTreeSet::new(),
        }
    }

    /// From now on, changes only join the queue.
    pub fn start_queueing(&mut self) {
        self.is_queueing = true;
    }

    /// Makes all queued changes, and from now on makes each at once.
    pub fn stop_queueing(&mut self) -> io::Result<()> {
        self.is_queueing = false;
        self.drain()
    }

    /// The size of the writes that the worker has not begun.
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Whether every change has been made.
    pub fn is_idle(&self) -> bool {
        self.queued.is_empty() && !self.worker.is_busy()
    }

    /// Hands the queue to the worker, if that is free. Returns true if it was free, in which case every change
    /// that an earlier call handed over has been made.
    pub fn advance(&mut self) -> io::Result<bool> {
        let outcome = self.worker.poll();
        self.take_back(outcome)?;
        if self.worker.is_busy() {
            return Ok(false);
        }
        if !self.queued.is_empty() {
            let changes = self.take_queue();
            self.changing = changes.iter().map(|(name, _)| name.clone()).collect();
            // All changes go through the one handle, so it never holds a file open that another has removed.
            let reader = self.disk.share();
            let mut disk = mem::replace(&mut self.disk, reader);
            self.worker.start(move || {
                let result = make_all(&changes, &mut *disk);
                (disk, result)
            });
        }
        Ok(true)
    }

    /// Writes a small file anew, in place of any such write that is still queued. That one would keep the syncs around it
    /// from being made as one.
    pub fn overwrite(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        if let Some(place) = self.queued.iter().rposition(|(other, _)| other == name)
            && let (_, Change::Write(_, earlier)) = &self.queued[place]
        {
            self.queued_bytes -= earlier.len();
            self.queued.remove(place);
        }
        self.write(name, 0, bytes)
    }

    /// Gives a file these contents, atomically and at once.
    pub fn replace(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        replace(name, bytes, self)
    }

    /// Writes a file again if it is open here, but has been deleted or replaced in the folder.
    pub fn relink(&mut self, name: &str) -> io::Result<()> {
        self.change(name, Change::Relink)
    }

    fn take_queue(&mut self) -> Vec<(String, Change)> {
        self.queued_bytes = 0;
        mem::take(&mut self.queued)
    }

    fn take_back(&mut self, outcome: Option<(Box<dyn Disk>, io::Result<()>)>) -> io::Result<()> {
        let Some((disk, result)) = outcome else { return Ok(()) };
        self.disk = disk;
        self.changing.clear();
        result
    }

    fn drain(&mut self) -> io::Result<()> {
        let outcome = self.worker.wait();
        self.take_back(outcome)?;
        make_all(&self.take_queue(), &mut *self.disk)
    }

    /// Makes all changes if any of them is to this file, so that a read sees them.
    pub fn settle(&mut self, name: &str) -> io::Result<()> {
        let is_changing = self.changing.contains(name) || self.queued.iter().any(|(other, _)| other == name);
        if is_changing { self.drain() } else { Ok(()) }
    }

    fn change(&mut self, name: &str, change: Change) -> io::Result<()> {
        if !self.is_queueing {
            return change.make(name, &mut *self.disk);
        }
        self.queued.push((name.to_owned(), change));
        Ok(())
    }
}

fn make_all(changes: &[(String, Change)], disk: &mut dyn Disk) -> io::Result<()> {
    for (place, (name, change)) in changes.iter().enumerate() {
        // A disk that has fallen behind catches up with one sync for each run of writes to a file. That is as if the
        // run had been one write.
        let is_synced_later = matches!(
            (change, &changes[place + 1..]),
            (Change::Sync, [(next, Change::Write(..)), (synced, Change::Sync), ..]) if next == name && synced == name
        );
        if !is_synced_later {
            change.make(name, disk)?;
        }
    }
    Ok(())
}

impl Disk for WriteBehind {
    fn list(&self) -> io::Result<Vec<String>> {
        assert!(self.is_idle(), "a log lists its files only when it is opened");
        self.disk.list()
    }

    fn length(&mut self, name: &str) -> io::Result<u64> {
        self.settle(name)?;
        self.disk.length(name)
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.settle(name)?;
        self.disk.read(name, offset, length)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !self.is_queueing {
            return self.disk.write(name, offset, bytes);
        }
        self.queued_bytes += bytes.len();
        self.change(name, Change::Write(offset, bytes.to_vec()))
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.change(name, Change::Truncate(length))
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.change(name, Change::Sync)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.drain()?;
        self.disk.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.change(name, Change::Remove)
    }

    fn share(&self) -> Box<dyn Disk> {
        self.disk.share()
    }

    fn is_simulated(&self) -> bool {
        self.disk.is_simulated()
    }
}
