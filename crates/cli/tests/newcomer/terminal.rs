//! A shell in a fresh clone, as a newcomer has it.
//!
//! One thing differs: `cargo build` does nothing, and what it would have made is the program under test.

use std::{
    fs,
    io::{BufRead, BufReader, Read, Write},
    os::unix::{fs::symlink, process::CommandExt},
    path::Path,
    process::{Child, Command, Stdio},
    sync::mpsc::{self, Receiver},
    thread,
};

use rustix::process::{Pid, Signal, kill_process_group};
use tempfile::TempDir;

use crate::{PROGRAM, TIMEOUT, repository};

/// What the guides use of the repository.
const CLONED: [&str; 8] = ["Cargo.toml", "clients", "crates", "deploy", "examples", "rules", "run", "tools"];
/// The shell prints this, and the exit code, after every command.
const END_MARK: &str = "\u{4}ended with ";

pub fn fresh_clone() -> TempDir {
    let clone = TempDir::new().unwrap();
    let place = |path: &str| clone.path().join(path);
    CLONED.iter().for_each(|name| symlink(repository().join(name), place(name)).unwrap());
    fs::create_dir_all(place("target/release")).unwrap();
    symlink(PROGRAM, place("target/release/keelhaul")).unwrap();
    clone
}

/// Reads in the background, so that a wait can give up. Each piece ends before a `separator`.
pub fn pieces(source: impl Read + Send + 'static, separator: u8) -> Receiver<String> {
    let (sender, pieces) = mpsc::channel();
    let mut read = BufReader::new(source).split(separator).map_while(Result::ok);
    thread::spawn(move || {
        read.try_for_each(|piece| sender.send(String::from_utf8_lossy(&piece).into_owned()))
    });
    pieces
}

/// Dropping it is pressing Ctrl-C, and closing it.
pub struct Terminal {
    shell: Child,
    lines: Receiver<String>,
}

impl Terminal {
    pub fn open(clone: &Path) -> Self {
        let mut shell = Command::new("bash");
        shell.current_dir(clone).env_remove("CARGO_TARGET_DIR").env_remove("KEELHAUL_KEY").process_group(0);
        let mut shell = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut terminal = Self { lines: pieces(shell.stdout.take().unwrap(), b'\n'), shell };
        // A script would not do: it cannot be run while a process that another test was starting as it was written
        // still has it open.
        let version = env!("CARGO_PKG_RUST_VERSION");
        terminal.succeed(&format!("cargo() {{ echo cargo {version}; }}; export -f cargo"));
        terminal.succeed("export no_proxy=127.0.0.1,localhost,$no_proxy; set -o pipefail");
        terminal
    }

    /// Runs a command to its end. Returns whether it succeeded, and all that it printed.
    pub fn run(&mut self, command: &str) -> (bool, String) {
        let printed = self.run_until(command, END_MARK);
        let (printed, code) = printed.split_once(END_MARK).unwrap();
        (code.trim() == "0", printed.to_owned())
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn succeed(&mut self, command: &str) -> String {
        let (has_succeeded, printed) = self.run(command);
        assert!(has_succeeded, "`{command}` failed:\n{printed}");
        printed
    }

    /// Starts a command, and returns what it printed up to the line with `awaited` in it.
    pub fn run_until(&mut self, command: &str, awaited: &str) -> String {
        let input = self.shell.stdin.as_mut().unwrap();
        writeln!(input, "{{ {command}\n}} </dev/null 2>&1; echo \"{END_MARK}$?\"").unwrap();
        let mut printed = String::new();
        while !printed.contains(awaited) {
            assert!(!printed.contains(END_MARK), "`{command}` ended early:\n{printed}");
            let line = self.lines.recv_timeout(TIMEOUT);
            printed += &(line.unwrap_or_else(|_| panic!("`{command}` is stuck:\n{printed}")) + "\n");
        }
        printed
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.shell), Signal::INT);
        _ = self.shell.wait();
    }
}

/// A running demo, and what it has printed.
pub struct Demo {
    pub console: String,
    pub key: String,
    pub curl: String,
    _terminal: Terminal,
}

impl Demo {
    pub fn start(clone: &Path, command: &str) -> Self {
        let mut terminal = Terminal::open(clone);
        let printed = terminal.run_until(command, "  curl ");
        let after = |label| printed.lines().find_map(|line| line.trim().strip_prefix(label)).unwrap().trim();
        Self {
            console: after("console ").to_owned(),
            key: after("key ").to_owned(),
            curl: format!("curl --silent --show-error {}", after("curl ")),
            _terminal: terminal,
        }
    }
}
