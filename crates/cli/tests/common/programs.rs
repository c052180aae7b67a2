//! Other programs that tests need. `./test` installs them.

use std::{
    env,
    io::{Write, stderr},
    path::PathBuf,
};

/// Says that something goes untested, even under `cargo test`, which hides what a passing test prints. Under `.ci/run`
/// that fails the test.
pub fn skip(what: &str, why: &str) {
    assert!(env::var_os("KEELHAUL_SKIP_NOTHING").is_none(), "cannot test {what}: {why}");
    _ = writeln!(stderr(), "SKIPPED {what}: {why}");
}

/// The first of these programs that is on the path. If there is none, the test is [skipped](skip).
pub fn find_or_skip(names: &[&str], what_is_skipped: &str) -> Option<PathBuf> {
    let folders: Vec<_> = env::split_paths(&env::var_os("PATH").unwrap_or_default()).collect();
    let mut candidates = names.iter().flat_map(|name| folders.iter().map(move |folder| folder.join(name)));
    candidates.find(|path| path.is_file()).or_else(|| {
        skip(what_is_skipped, &format!("{} is not on the path", names[0]));
        None
    })
}
