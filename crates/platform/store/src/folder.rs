//! A store that is a folder.
//!
//! `object_store` has one, but it makes every missing folder on the way to an object, the store's own too. If that went
//! away just as a write began, a second, empty store would take its place.

use std::{
    fs::{self, DirBuilder, File},
    hash::{BuildHasher, RandomState},
    io::{self, ErrorKind, Write},
    ops::Range,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use bytes::Bytes;
use rustix::io::Errno;

use crate::{
    Fault, Object, Store, check_range, check_size, damaged, listing,
    venue::{DRAFTS_FOLDER, OWNER_FOLDER, SET_ASIDE_FOLDER},
};

/// A folder leaves a twentieth of its file system free, up to a limit. The nodes' own files may share the disk, and
/// they matter more: the store can wait, but the log cannot.
const RESERVE_DIVISOR: u64 = 20;
const RESERVE_BYTES_MAX: u64 = 1 << 30;
const RESERVE_INODES_MAX: u64 = 1 << 14;
/// A draft of this age was left by a writer that was killed. Should it only be paused, its write fails.
const DRAFT_AGE_MAX: Duration = Duration::from_secs(3_600);

pub struct Folder(pub PathBuf);

/// What a write does about an object that is there already.
#[derive(Clone, Copy)]
enum IfPresent {
    Replace,
    Keep,
}

impl Folder {
    /// Does something with a key's file. A folder that is gone is a store that is away, and not one that is empty.
    fn with_file<T>(&self, key: &str, call: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let check_root = || match self.0.is_dir() {
            true => Ok(()),
            false => Err(io::Error::other(format!("the store's folder {} is missing", self.0.display()))),
        };
        // A key that has been parsed cannot lead out of the folder.
        let path = self.0.join(object_store::path::Path::parse(key).map_err(io::Error::other)?.as_ref());
        let answer = check_root().and_then(|()| call(&path));
        check_root()?;
        answer.map_err(|error| match Fault::of(&error) {
            Some(_) => error,
            None if is_passing(&error) => Fault::Passing.at(key, error),
            None => io::Error::other(format!("{}: {error}", path.display())),
        })
    }

    /// Writes an object durably, and so that it appears whole or not at all. Says whether it took the key.
    fn write(&self, key: &str, bytes: &[u8], if_present: IfPresent) -> io::Result<bool> {
        self.with_file(key, |path| {
            check_room(&rustix::fs::statvfs(&self.0).map_err(io::Error::other)?, key, bytes.len())?;
            // The caller has seen the owner's marks, but the mount may have gone since.
            if !key.starts_with(OWNER_FOLDER) && !self.0.join(OWNER_FOLDER).is_dir() {
                return Err(io::Error::other("no venue has marked the folder as its store"));
            }
            place(&self.0, path, bytes, if_present)
        })
    }

    /// As [`Self::with_file`], and tells a failure of the file from one of this process or of the way to the folder.
    fn read<T>(&self, key: &str, call: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        self.with_file(key, |path| {
            call(path).map_err(|error| match fault_of_file(path, &error) {
                Some(fault) => fault.at(key, error),
                None => error,
            })
        })
    }

    /// Adds the objects below a folder, of which there are none if it has been deleted meanwhile.
    fn gather(&self, folder: &Path, objects: &mut Vec<Object>) -> io::Result<()> {
        let take = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            let (key, path) = (folder.join(entry.file_name()), entry.path());
            if !entry.file_name().to_str().is_some_and(listing::is_part) || key.starts_with(DRAFTS_FOLDER) {
                return Ok(());
            }
            let size = match fs::metadata(&path) {
                Ok(found) if found.is_file() => found.len(),
                Ok(found) if found.is_dir() && key.iter().count() < listing::PARTS_MAX => {
                    return self.gather(&key, objects);
                }
                Err(error)
                    if entry.file_type()?.is_symlink()
                        && may_be_folder(&key)
                        && is_refused(&path, &error) =>
                {
                    return Err(closed_folder(&key, error));
                }
                // One bad file must not hide the others. Whoever reads it learns what is wrong.
                Err(error) if is_unread(&path, &error) && !entry.file_type()?.is_dir() => 0,
                other => return unless_missing(other.map(drop)),
            };
            objects.push(Object { key: key.to_string_lossy().into_owned(), size });
            Ok(())
        };
        match fs::read_dir(self.0.join(folder)) {
            Ok(mut entries) => entries.try_for_each(take),
            Err(error) if is_refused(&self.0.join(folder), &error) => Err(closed_folder(folder, error)),
            Err(error) => unless_missing(Err(error)),
        }
    }
}

/// A lease or a mark may use the reserve. They take a few bytes, and the venue needs them to trade, to start and to move.
fn check_room(disk: &rustix::fs::StatVfs, key: &str, size: usize) -> io::Result<()> {
    let reserved = (disk.f_blocks * disk.f_frsize / RESERVE_DIVISOR).min(RESERVE_BYTES_MAX);
    let reserved_inodes = (disk.f_files / RESERVE_DIVISOR).min(RESERVE_INODES_MAX);
    let reason = if key.starts_with("leases/") || key.starts_with(OWNER_FOLDER) {
        return Ok(());
    } else if disk.f_bavail * disk.f_frsize < reserved + size as u64 {
        format!("the disk is full, but for {} MiB in reserve", reserved >> 20)
    } else if (1..=reserved_inodes).contains(&disk.f_favail) {
        // Some file systems always report none. One that truly has none refuses the write itself.
        format!("the disk is full, but for {reserved_inodes} inodes in reserve")
    } else {
        return Ok(());
    };
    Err(io::Error::new(ErrorKind::StorageFull, reason))
}

/// A file's size. A pipe or a device in its place would never end.
fn file_size(key: &str, path: &Path) -> io::Result<u64> {
    let found = path.metadata()?;
    if found.is_file() { Ok(found.len()) } else { Err(damaged(key, "it is no file")) }
}

/// What a failed read shows of the file, and not of this process or of the way to the folder.
fn fault_of_file(path: &Path, error: &io::Error) -> Option<Fault> {
    match Errno::from_io_error(error)? {
        // The link may lead to a disk that is not mounted.
        Errno::NOENT if path.ancestors().any(|it| it.is_symlink() && !it.exists()) => Some(Fault::Refused),
        Errno::NOENT | Errno::NOTDIR => Some(Fault::Missing),
        Errno::ACCESS | Errno::PERM => Some(Fault::Refused),
        Errno::IO | Errno::BADMSG | Errno::LOOP => Some(Fault::BadSector),
        // Linux has a code of its own for a file system that finds its structures corrupt.
        #[cfg(target_os = "linux")]
        Errno::UCLEAN => Some(Fault::BadSector),
        _ => None,
    }
}

fn is_refused(path: &Path, error: &io::Error) -> bool {
    // With a slash at its end, a path would not name the link itself.
    fault_of_file(path.components().as_path(), error) == Some(Fault::Refused)
}

/// A link that cannot be followed does not show what it stands for. But the venue names each folder by one word or number.
fn may_be_folder(key: &Path) -> bool {
    key.file_name().is_some_and(|name| name.as_encoded_bytes().iter().all(u8::is_ascii_alphanumeric))
}

fn closed_folder(key: &Path, error: io::Error) -> io::Error {
    let hint = if error.kind() == ErrorKind::NotFound {
        "a link leads nowhere, as to a missing mount: "
    } else {
        ""
    };
    Fault::Refused.at(&key.to_string_lossy(), format_args!("{hint}{error}"))
}

fn is_unread(path: &Path, error: &io::Error) -> bool {
    matches!(fault_of_file(path, error), Some(Fault::Refused | Fault::BadSector))
}

/// A lack of descriptors or memory, or a network file system that has lost its server for a moment.
fn is_passing(error: &io::Error) -> bool {
    let passing = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::STALE, Errno::TIMEDOUT];
    Errno::from_io_error(error).is_some_and(|code| passing.contains(&code))
}

impl Store for Folder {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.write(key, &bytes, IfPresent::Replace).map(drop)
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.write(key, &bytes, IfPresent::Keep)
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.read(key, |path| {
            check_size(key, file_size(key, path)?).and_then(|()| fs::read(path)).map(Bytes::from)
        })
    }

    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.read(key, |path| {
            check_range(key, &range, file_size(key, path)?)?;
            let mut bytes = vec![0; (range.end - range.start) as usize];
            File::open(path)?.read_exact_at(&mut bytes, range.start).map(|()| bytes.into())
        })
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        let size = |found: fs::Metadata| (!found.is_dir()).then_some(found.len());
        self.read(key, |path| size(path.metadata()?).ok_or_else(|| Fault::Missing.at(key, "it is a folder")))
    }

    fn modified(&self, key: &str) -> io::Result<std::time::SystemTime> {
        self.read(key, |path| path.metadata()?.modified())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let mut objects = Vec::new();
        self.with_file(folder, |_| self.gather(Path::new(folder), &mut objects))?;
        objects.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        Ok(objects)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.with_file(key, |path| {
            clear_way(&self.0, path).and_then(|()| unless_missing(fs::remove_file(path)))
        })
    }

    fn keep_unread(&self, key: &str) -> io::Result<()> {
        self.with_file(key, |path| {
            let found = path.symlink_metadata()?;
            // Whatever takes a folder's place moves it aside.
            if found.is_dir() {
                return Ok(());
            }
            let kept = self.0.join(format!("{SET_ASIDE_FOLDER}/unread/{key}~{}", found.ino()));
            let folder = kept.parent().expect("it is inside the store");
            make_below(&self.0, folder)?;
            match fs::hard_link(path, &kept) {
                Err(error) if lacks_links(&error) => {
                    Err(io::Error::other("it can be neither read nor linked, so move it out of the store"))
                }
                Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
                // In a copy of the store, another file may have come to have that number.
                Err(error) if kept.symlink_metadata()?.ino() != found.ino() => Err(error),
                _ => sync(folder),
            }
        })
    }

    fn is_simulated(&self) -> bool {
        false
    }
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    let is_missing =
        |error: &io::Error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory);
    outcome.or_else(|error| if is_missing(&error) { Ok(()) } else { Err(error) })
}

fn place(root: &Path, path: &Path, bytes: &[u8], if_present: IfPresent) -> io::Result<bool> {
    let folder = path.parent().unwrap_or(root);
    clear_way(root, path)?;
    make_below(root, folder)?;
    let (mut file, draft) = create_draft(root)?;
    let placed = file.write_all(bytes).and_then(|()| file.sync_all()).and_then(|()| match if_present {
        IfPresent::Replace => fs::rename(&draft, path),
        IfPresent::Keep => take_name(&draft, path),
    });
    _ = fs::remove_file(&draft);
    match placed {
        // Whoever took the name may have been killed before it made that durable.
        Err(error) if error.kind() == ErrorKind::AlreadyExists => sync(folder).map(|()| false),
        other => other.and_then(|()| sync(folder)).map(|()| true),
    }
}

/// Gives a draft a name unless that is taken. Without hard links, two rivals that overlap may both succeed.
fn take_name(draft: &Path, path: &Path) -> io::Result<()> {
    match fs::hard_link(draft, path) {
        Err(error) if lacks_links(&error) => match path.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => fs::rename(draft, path),
            found => found.and(Err(ErrorKind::AlreadyExists.into())),
        },
        other => other,
    }
}

/// Many mounts of SMB and FUSE have no hard links.
fn lacks_links(error: &io::Error) -> bool {
    Errno::from_io_error(error).is_some_and(|code| [Errno::PERM, Errno::NOTSUP, Errno::NOSYS].contains(&code))
}

/// Sets aside a folder that has an object's name, or a file that has the name of a folder above it. In a bucket neither
/// would be in the way. Nothing that a rival has put in their place meanwhile is moved.
fn clear_way(root: &Path, path: &Path) -> io::Result<()> {
    let aside = || {
        let folder = root.join(SET_ASIDE_FOLDER).join("in-the-way");
        make_below(root, &folder).map(|()| folder.join(RandomState::new().hash_one(()).to_string()))
    };
    let is_file = |above: &&Path| above.symlink_metadata().is_ok_and(|found| found.is_file());
    if path.is_dir() && path.is_symlink() {
        fs::rename(path, aside()?)
    } else if path.is_dir() {
        // With a slash at its end, the name can only be a folder's.
        unless_missing(fs::rename(path.join(""), aside()?))
    } else if let Some(file) = path.ancestors().skip(1).take_while(|&above| above != root).find(is_file) {
        let kept = aside()?;
        match fs::hard_link(file, &kept) {
            Err(error) if lacks_links(&error) => fs::copy(file, &kept).and_then(|_| sync(&kept))?,
            other => other?,
        }
        sync(kept.parent().unwrap_or(root)).and_then(|()| fs::remove_file(file))
    } else {
        Ok(())
    }
}

/// Makes a folder and those above it, but never `root`.
fn make_below(root: &Path, folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| folder != root && !folder.is_dir()) else { return Ok(()) };
    make_below(root, parent)?;
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => {
            give_to_owner(root, folder);
            sync(parent)
        }
    }
}

/// A command may run as root beside nodes that do not, and those must be able to read what it writes. Only root can do
/// this, and not on every file system.
fn give_to_owner(root: &Path, made: &Path) {
    if let (Ok(root), Ok(own)) = (fs::metadata(root), fs::symlink_metadata(made))
        && own.uid() == 0
        && root.uid() != 0
    {
        _ = std::os::unix::fs::lchown(made, Some(root.uid()), Some(root.gid()));
    }
}

/// Removes those that are too old, by the file system's own clock.
fn create_draft(root: &Path) -> io::Result<(File, PathBuf)> {
    let folder = root.join(DRAFTS_FOLDER);
    make_below(root, &folder)?;
    let draft = folder.join(RandomState::new().hash_one(()).to_string());
    let file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    give_to_owner(root, &draft);
    let now = file.metadata()?.modified()?;
    for other in fs::read_dir(folder)?.flatten() {
        if other.metadata().and_then(|it| it.modified()).is_ok_and(|at| at + DRAFT_AGE_MAX < now) {
            _ = fs::remove_file(other.path());
        }
    }
    Ok((file, draft))
}

pub fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

#[test]
fn only_a_lease_or_a_mark_may_use_the_last_bytes_or_inodes() {
    for (free_blocks, inodes, free_inodes, has_room) in
        [(500, 1000, 500, true), (500, 0, 0, true), (500, 1000, 50, false), (49, 1000, 500, false)]
    {
        let mut disk = rustix::fs::statvfs(".").unwrap();
        (disk.f_blocks, disk.f_frsize, disk.f_bavail) = (1000, 4096, free_blocks);
        (disk.f_files, disk.f_favail) = (inodes, free_inodes);
        assert_eq!(check_room(&disk, "legs/1", 40).is_ok(), has_room, "{free_blocks}, {free_inodes}");
        check_room(&disk, &format!("{OWNER_FOLDER}/venue.left"), 0).unwrap();
        check_room(&disk, "leases/0/archive-0", 40).unwrap();
    }
}
