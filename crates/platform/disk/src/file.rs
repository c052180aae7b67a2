//! A [`Disk`] that is a real folder.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;

use crate::{Disk, Space};

/// Far below the usual limit of 1,024 descriptors, which sockets share.
const OPEN_FILES_MAX: usize = 64;
/// The least room that a free inode stands for. So the reserve of a large disk is also 256 files.
const FILE_BYTES: u64 = 4 << 20;
/// How often a write that found no room is tried again.
const ROOM_POLL_PERIOD: Duration = Duration::from_millis(100);

/// A folder on this machine, locked against other processes.
#[derive(Debug)]
pub struct FileDisk {
    folder: Arc<Folder>,
    open: BTreeMap<String, File>,
    waits_for_room: bool,
}

/// What the handles to one folder share.
#[derive(Debug)]
struct Folder {
    path: PathBuf,
    file: File,
    is_writable: bool,
    /// Whether it may hold a name that is not durable yet.
    names_changed: Mutex<bool>,
}

impl Folder {
    fn open(&self, name: &str, create: bool) -> io::Result<File> {
        let path = self.path.join(name);
        let open = |create| {
            File::options().read(true).write(self.is_writable).create(create).truncate(false).open(&path)
        };
        match open(false) {
            Err(error) if create && error.kind() == io::ErrorKind::NotFound => {
                // The lock is held until the name exists, so that no sync comes between the two.
                let mut names_changed = self.names_changed.lock();
                *names_changed = true;
                open(true)
            }
            other => other,
        }
        .map_err(|error| self.failure(name, &error))
    }

    fn failure(&self, name: &str, error: &io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("{}: {error}", self.path.join(name).display()))
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut names_changed = self.names_changed.lock();
        if *names_changed {
            self.file.sync_all()?;
            *names_changed = false;
        }
        Ok(())
    }
}

/// A disk with few inodes left has only as much room as that many files would take.
fn space_of(disk: &rustix::fs::StatVfs, refuses_a_file: impl FnOnce() -> bool) -> Space {
    let [total_bytes, free_bytes] =
        [disk.f_blocks, disk.f_bavail].map(|blocks| blocks.saturating_mul(disk.f_frsize));
    // Some file systems count no inodes, and so report none in all.
    let file_bytes = total_bytes.checked_div(disk.f_files).map(|share| share.max(FILE_BYTES));
    // Others always report that none is free, so that is put to the test.
    let file_bytes = file_bytes.filter(|_| disk.f_favail > 0 || refuses_a_file());
    let by_inodes = file_bytes.map_or(u64::MAX, |bytes| bytes.saturating_mul(disk.f_favail));
    Space { total_bytes, free_bytes: free_bytes.min(by_inodes) }
}

/// Whether a folder has no room for one more file. The trial has no name, so it leaves nothing behind.
#[cfg(target_os = "linux")]
fn refuses_a_file(folder: &File) -> bool {
    use rustix::fs::{Mode, OFlags, openat};
    let trial = openat(folder, ".", OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
    matches!(trial, Err(rustix::io::Errno::NOSPC | rustix::io::Errno::DQUOT))
}

#[cfg(not(target_os = "linux"))]
fn refuses_a_file(_: &File) -> bool {
    false
}

fn is_at(file: &File, path: &Path) -> io::Result<bool> {
    let open = file.metadata()?;
    crate::or_missing(fs::metadata(path).map(|named| (named.dev(), named.ino()) == (open.dev(), open.ino())))
}

impl FileDisk {
    /// Opens the folder, creating it if need be.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        fs::create_dir_all(&path)?;
        let path = path.as_ref().canonicalize()?;
        let folder = File::open(&path)?;
        if let Err(error) = folder.try_lock() {
            let reason = format!("cannot lock {}: {error}. Is another node using it?", path.display());
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, reason));
        }
        if let Some(parent) = path.parent() {
            File::open(parent)?.sync_all()?;
        }
        let folder =
            Arc::new(Folder { path, file: folder, is_writable: true, names_changed: Mutex::new(true) });
        Ok(Self { folder, open: BTreeMap::new(), waits_for_room: false })
    }

    /// Opens a folder only to read it, without its lock.
    pub fn inspect(path: &Path) -> io::Result<Self> {
        let (path, file) = (path.to_owned(), File::open(path)?);
        let folder = Arc::new(Folder { path, file, is_writable: false, names_changed: Mutex::new(false) });
        Ok(Self { folder, open: BTreeMap::new(), waits_for_room: false })
    }

    /// Makes a write wait until there is room for it, where it would fail. To its peers the node is then merely paused.
    /// One that stopped instead would be restarted only to stop again.
    #[must_use]
    pub fn waiting_for_room(self) -> Self {
        Self { waits_for_room: true, ..self }
    }

    /// Makes a change that may be repeated. A sync may not: after a failure the system forgets what it could not write.
    fn with_room(&mut self, name: &str, change: impl Fn(&mut Self) -> io::Result<()>) -> io::Result<()> {
        let is_full = |error: &io::Error| {
            matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
        };
        let mut outcome = change(self);
        if self.waits_for_room && outcome.as_ref().is_err_and(is_full) {
            tracing::error!(name, "the disk is full: waiting until there is room");
            while outcome.as_ref().is_err_and(is_full) {
                thread::sleep(ROOM_POLL_PERIOD);
                outcome = change(self);
            }
            tracing::info!(name, "the write that waited for room is over");
        }
        outcome
    }

    fn file(&mut self, name: &str, create: bool) -> io::Result<&File> {
        if !self.open.contains_key(name) {
            let file = self.folder.open(name, create)?;
            if self.open.len() == OPEN_FILES_MAX {
                self.open.pop_first();
            }
            self.open.insert(name.to_owned(), file);
        }
        Ok(&self.open[name])
    }
}

impl Disk for FileDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder.path)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn length(&mut self, name: &str) -> io::Result<u64> {
        Ok(self.file(name, false)?.metadata()?.len())
    }

    fn read(&mut self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let available = self.length(name)?.saturating_sub(offset);
        let mut bytes = vec![0; available.min(length as u64) as usize];
        self.file(name, false)?
            .read_exact_at(&mut bytes, offset)
            .map_err(|error| self.folder.failure(name, &error))?;
        Ok(bytes)
    }

    fn write(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.with_room(name, |disk| disk.file(name, true)?.write_all_at(bytes, offset))
    }

    fn truncate(&mut self, name: &str, length: u64) -> io::Result<()> {
        self.file(name, false)?.set_len(length)
    }

    fn sync(&mut self, name: &str) -> io::Result<()> {
        self.file(name, false)?.sync_data()?;
        self.folder.sync_names()
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        self.with_room(to, |disk| fs::rename(disk.folder.path.join(from), disk.folder.path.join(to)))?;
        self.open.remove(from);
        self.open.remove(to);
        self.folder.file.sync_all()
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        match self.file(name, false) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            other => other?,
        };
        let file = self.open.remove(name);
        crate::or_missing(fs::remove_file(self.folder.path.join(name)))?;
        *self.folder.names_changed.lock() = true;
        // The kernel frees a file's blocks at its last close, which for a large file is slow.
        thread::Builder::new().spawn(move || drop(file)).map(drop)
    }

    fn is_unlinked(&self, name: &str) -> io::Result<bool> {
        let Folder { path, file: folder, .. } = &*self.folder;
        match self.open.get(name) {
            None => Ok(false),
            Some(file) if is_at(file, &path.join(name))? => Ok(false),
            Some(_) if is_at(folder, path)? => Ok(true),
            // The lock is on the old one, so the new one may be another process's.
            Some(_) => Err(io::Error::other(format!("{} was moved or deleted while in use", path.display()))),
        }
    }

    fn space(&self) -> io::Result<Space> {
        Ok(space_of(&rustix::fs::fstatvfs(&self.folder.file)?, || refuses_a_file(&self.folder.file)))
    }

    fn share(&self) -> Box<dyn Disk> {
        Box::new(Self { folder: self.folder.clone(), open: BTreeMap::new(), ..*self })
    }

    fn is_simulated(&self) -> bool {
        false
    }
}

#[test]
fn a_disk_that_is_out_of_inodes_has_no_room() {
    let free_bytes = |f_files, f_favail| {
        let disk = rustix::fs::statvfs(".").unwrap();
        space_of(
            &rustix::fs::StatVfs {
                f_frsize: 4096,
                f_blocks: 1 << 21,
                f_bavail: 1 << 20,
                f_files,
                f_favail,
                ..disk
            },
            || true,
        )
        .free_bytes
    };
    assert_eq!([free_bytes(9_000, 3), free_bytes(9_000, 0)], [12 << 20, 0]);
    assert_eq!([free_bytes(9_000, 8_000), free_bytes(0, 0)], [4 << 30; 2]);
}

#[test]
fn a_disk_that_reports_no_free_inode_but_takes_a_file_has_room() {
    let dir = tempfile::TempDir::new().unwrap();
    let folder = File::open(dir.path()).unwrap();
    let disk = rustix::fs::StatVfs { f_files: 9_000, f_favail: 0, ..rustix::fs::fstatvfs(&folder).unwrap() };
    assert_eq!(space_of(&disk, || refuses_a_file(&folder)).free_bytes, disk.f_bavail * disk.f_frsize);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}
