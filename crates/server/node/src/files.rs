//! Writing files atomically, and locking folders.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// How long a process that was just killed may take to let go of its locks and ports.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a condition is looked at while waiting for it.
pub const POLL_PERIOD: Duration = Duration::from_millis(20);

/// Replaces a file in one step, so that no reader sees half of it. Only its owner can read it.
pub fn write_private(path: &Path, contents: &str) -> anyhow::Result<()> {
    if fs::read_to_string(path).is_ok_and(|known| known == contents) {
        return Ok(());
    }
    let write = || {
        let temporary = path.with_extension("temporary");
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&temporary)?;
        file.write_all(contents.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary, path).and_then(|()| sync_name(path))
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Differs whenever a file may have changed. It is `None` for one that is missing.
pub type FileVersion = Option<(u64, u64, i64, i64)>;

pub fn version(path: &Path) -> FileVersion {
    fs::metadata(path).ok().map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))
}

/// Makes it durable that a file or a folder has come to a path, or has left it.
pub(crate) fn sync_name(path: &Path) -> std::io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

/// Makes a private folder if it is missing, and keeps other processes out for as long as the result is open.
pub fn lock_folder(path: &Path) -> anyhow::Result<File> {
    let folder =
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path).and_then(|()| File::open(path));
    let folder = folder.with_context(|| format!("cannot open the folder {}", path.display()))?;
    retry_until_released(|| folder.try_lock())
        .ok()
        .with_context(|| format!("{} is in use by another process", path.display()))?;
    Ok(folder)
}

/// Makes every file and folder that this process creates from now on private to its owner.
pub fn keep_new_files_private() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}

/// Keeps trying to take something that a dying process may still hold.
pub fn retry_until_released<T, E>(mut attempt: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + RELEASE_TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => thread::sleep(POLL_PERIOD),
            result => return result,
        }
    }
}

/// How many of this process's open files may be connections to its HTTP port. It keeps the others for its own work.
pub fn files_for_clients() -> anyhow::Result<usize> {
    const LIMIT_MIN: usize = 1024;
    const KEPT_MAX: usize = 4096;

    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20) as usize;
    anyhow::ensure!(
        limit >= LIMIT_MIN,
        "a node needs {LIMIT_MIN} open files, and may have {limit}: raise `ulimit -Hn`"
    );
    Ok(limit - KEPT_MAX.min(limit / 2))
}

/// Lets this process have as many connections as the system allows. It should be called before any thread is started.
pub fn allow_many_open_files() -> std::io::Result<()> {
    /// About as many as a gateway keeps of its brokers' connections.
    const EXPECTED_FILES: u64 = 25_000;

    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    // Each time that Linux doubles the table of a process with threads, no file can be opened for 10 ms or more. That
    // would be just when clients are opening connections because their calls are slow, so the table is grown now.
    let last = limit.maximum.map_or(EXPECTED_FILES, |maximum| maximum.min(EXPECTED_FILES)) - 1;
    Ok(rustix::io::fcntl_dupfd_cloexec(File::open("/")?, last as i32).map(drop)?)
}
