//! Processes that a test starts by hand.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::PROGRAM;

/// With this in its environment, `recover` does not wait for the old venue's lease.
pub const VENUE_IS_DEAD: &str = "KEELHAUL_TEST_VENUE_IS_DEAD";

/// A process that is killed if the test fails.
pub struct Running(Child);

impl Running {
    pub fn start(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).spawn().unwrap())
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn has_ended(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    pub fn signal(&mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Runs a command that must fail, and returns what it said.
pub fn failure(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} said {}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}

/// Runs the program in a folder. It must succeed, and this returns what it printed. A recovery takes the venue for dead.
pub fn keelhaul(dir: &TempDir, arguments: &str) -> String {
    success(Command::new(PROGRAM).args(arguments.split(' ')).current_dir(dir).env(VENUE_IS_DEAD, "1"))
}

/// Runs a command that must succeed, and returns what it printed.
pub fn success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// The path of every file under a folder, in order.
pub fn paths_under(dir: &Path) -> Vec<PathBuf> {
    let of = |path: PathBuf| if path.is_dir() { paths_under(&path) } else { vec![path] };
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().flat_map(|entry| of(entry.unwrap().path())).collect();
    paths.sort_unstable();
    paths
}

/// Every file under a folder.
pub fn contents(dir: &Path) -> BTreeMap<PathBuf, blake3::Hash> {
    let hashed = |path: PathBuf| (path.clone(), blake3::hash(&fs::read(path).unwrap()));
    paths_under(dir).into_iter().map(hashed).collect()
}
