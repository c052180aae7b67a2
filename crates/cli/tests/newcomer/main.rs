//! What a newcomer meets: the demo, the console in a real browser, the guides, and the Python client.

mod browser;
mod console;
mod guides;
mod python;
mod terminal;

use std::{
    env,
    io::{Write, stderr},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");
/// Only something broken takes this long, however busy the machine.
const PATIENCE: Duration = Duration::from_secs(180);

fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// The first of these programs that is on the path. If there is none it says so, even under `cargo test`,
/// which hides what a passing test prints.
fn find_or_skip(names: &[&str], what_is_skipped: &str) -> Option<PathBuf> {
    let folders: Vec<_> = env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
    let mut candidates = names.iter().flat_map(|name| folders.iter().map(move |folder| folder.join(name)));
    candidates.find(|path| path.is_file()).or_else(|| {
        _ = writeln!(stderr(), "SKIPPED {what_is_skipped}: {} is not on the path", names[0]);
        None
    })
}

/// Waits until `attempt` succeeds. Its last error says what was found instead.
#[track_caller]
fn until<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(found) => assert!(Instant::now() < deadline, "gave up waiting: {found}"),
        }
        thread::sleep(Duration::from_millis(100));
    }
}
