//! A few bytes in the machine's memory, which outlive a process but not the machine's run.
//!
//! They are a file in `/dev/shm`, so no copy, snapshot or rollback of a disk brings older ones back.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    time::Duration,
};

use rustix::fs::{Mode, OFlags};

use crate::record;

const FOLDER: &str = "/dev/shm";
const PREFIX: &str = "keelhaul-note.";
const TMPFS_MAGIC: i128 = 0x0102_1994;
/// The room is taken at the start, so that no later write fails for lack of it.
const FILE_BYTES: usize = 4096;
/// A note that no process holds is deleted after this long, as its venue may be gone.
const ABANDONED_AFTER: Duration = Duration::from_secs(86_400);

/// One node's note, locked against other processes.
#[derive(Debug)]
pub(crate) struct VolatileNote(File);

impl VolatileNote {
    pub fn open(name: &str) -> io::Result<Self> {
        if i128::from(rustix::fs::statfs(FOLDER)?.f_type) != TMPFS_MAGIC {
            return Err(io::Error::other(format!("{FOLDER} is not in memory")));
        }
        let file = lock(&Path::new(FOLDER).join(format!("{PREFIX}{name}")), OFlags::CREATE)?;
        if file.metadata()?.len() < FILE_BYTES as u64 {
            file.write_all_at(&[0; FILE_BYTES], 0)?;
        }
        for other in fs::read_dir(FOLDER)?.flatten() {
            let is_old = |time: std::time::SystemTime| time.elapsed().is_ok_and(|age| age > ABANDONED_AFTER);
            if other.file_name().to_string_lossy().starts_with(PREFIX)
                && other.metadata().and_then(|it| it.modified()).is_ok_and(is_old)
                && let Ok(_held) = lock(&other.path(), OFlags::empty())
            {
                _ = fs::remove_file(other.path());
            }
        }
        Ok(Self(file))
    }

    pub fn read(&self) -> Option<Vec<u8>> {
        let mut bytes = [0; FILE_BYTES];
        self.0.read_exact_at(&mut bytes, 0).ok()?;
        record::parse(&bytes).ok().map(|(payload, _)| payload.to_vec())
    }

    pub fn write(&self, payload: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        record::append(&mut bytes, payload);
        self.0.write_all_at(&bytes, 0)
    }
}

/// Any user may make files in that folder, so only one that is this user's alone is taken.
fn lock(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::RDWR | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    let found = file.metadata()?;
    if !found.is_file() || found.nlink() != 1 || found.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other(format!("{} is not this user's own file", path.display())));
    }
    file.try_lock()?;
    Ok(file)
}

#[cfg(target_os = "linux")]
#[test]
fn a_note_passes_from_one_holder_to_the_next_and_never_has_two() {
    let unique = tempfile::TempDir::new().unwrap();
    let name = unique.path().file_name().unwrap().to_str().unwrap();
    let first = VolatileNote::open(name).unwrap();
    assert_eq!(first.read(), None);
    first.write(b"a longer one").unwrap();
    first.write(b"the last").unwrap();
    assert!(VolatileNote::open(name).is_err());
    first.0.unlock().unwrap();
    assert_eq!(VolatileNote::open(name).unwrap().read().unwrap(), b"the last");
    fs::remove_file(format!("{FOLDER}/{PREFIX}{name}")).unwrap();
}
