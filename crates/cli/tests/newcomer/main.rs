//! What a newcomer meets: the demo, the console in a real browser, the guides, and the Python client.

mod browser;
mod console;
mod console_answers;
mod console_back_office;
mod console_day;
mod console_emergencies;
mod console_lists;
mod console_setups;
mod console_wording;
mod guides;
mod installing;
#[path = "../common/programs.rs"]
mod programs;
mod python;
mod terminal;

use std::{
    path::Path,
    thread,
    time::{Duration, Instant},
};

use programs::find_or_skip;

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul");
/// Only something broken takes this long, however busy the machine.
const TIMEOUT: Duration = Duration::from_secs(180);

fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
}

/// Waits until `attempt` succeeds. Its last error says what was found instead.
#[track_caller]
fn until<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(found) => assert!(Instant::now() < deadline, "gave up waiting: {found}"),
        }
        thread::sleep(Duration::from_millis(100));
    }
}
