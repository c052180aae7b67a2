//! Leaving no process behind.
//!
//! A process that gets SIGKILL cannot tidy up, and a paused node cannot notice that it is gone. So a local
//! cluster has a *reaper*: a process that sleeps on a pipe until its parent ends, however that happens, and
//! then kills the nodes. Each node locks a file in `run/`, and the kernel says who holds a lock, which finds
//! even those that somebody restarted by hand.

use std::{
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
    sync::{Arc, atomic::AtomicBool},
    thread,
};

use anyhow::Context;
use rustix::{
    fs::{FlockOperation, fcntl_lock},
    process::{Flock, FlockType, Pid, Signal, fcntl_getlk, getpid, kill_process, kill_process_group},
};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::files::{POLL_PERIOD, retry_until_released};

pub const LOCKS_FOLDER: &str = "run";

/// The parent's end. Dropping it kills every node, and waits until they are gone.
pub struct Reaper(Child);

impl Reaper {
    /// The reaper shares the lock on the cluster's folder, so no new cluster starts there before it is done.
    pub fn start(program: &Path, dir: &Path, folder_lock: File) -> anyhow::Result<Self> {
        let mut command = Command::new(program);
        command
            .arg("reap")
            .arg(dir)
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(folder_lock)
            .stderr(Stdio::null());
        command.spawn().map(Self).with_context(|| format!("cannot run {}", program.display()))
    }

    /// The process group for nodes to join, so that one which has not locked its file yet is killed too.
    pub fn group(&self) -> i32 {
        self.0.id().cast_signed()
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        _ = self.0.wait();
    }
}

/// The reaper's own life: waits for standard input to close, and kills the nodes of the cluster in `dir`.
pub fn reap(dir: &Path) -> anyhow::Result<()> {
    // A group that is orphaned while a member is paused gets SIGHUP, and that is when there is work to do.
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    let _ignored = interrupt_flag()?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    kill_all(dir);
    Ok(kill_process_group(getpid(), Signal::KILL)?)
}

/// From now on, SIGINT and SIGTERM set this flag instead of ending the process.
pub fn interrupt_flag() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// Lets a local cluster find this process, for as long as the result is open.
pub fn hold_lock(path: &Path) -> anyhow::Result<File> {
    let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
    let locked = retry_until_released(|| fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive));
    locked.ok().context("this node is already running")?;
    Ok(file)
}

/// The process that holds a node's lock.
pub fn holder(lock: &Path) -> Option<Pid> {
    fcntl_getlk(File::open(lock).ok()?, &Flock::from(FlockType::WriteLock)).ok()??.pid
}

/// Kills every node of the cluster in `dir`, and waits until they are gone.
pub fn kill_all(dir: &Path) {
    let locks = fs::read_dir(dir.join(LOCKS_FOLDER)).into_iter().flatten().flatten();
    kill(&locks.map(|lock| lock.path()).collect::<Vec<_>>());
}

/// Kills whoever holds these locks, and waits until they are gone.
pub fn kill(locks: &[impl AsRef<Path>]) {
    let holders = || locks.iter().filter_map(|lock| holder(lock.as_ref()));
    while holders().filter(|&pid| kill_process(pid, Signal::KILL).is_ok()).count() > 0 {
        thread::sleep(POLL_PERIOD);
    }
}
