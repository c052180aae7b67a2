//! What the tests on real processes share.

use std::{
    thread,
    time::{Duration, Instant},
};

/// Only a broken cluster takes this long, however busy the machine.
pub const TIMEOUT: Duration = Duration::from_secs(120);

#[track_caller]
pub fn until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}
