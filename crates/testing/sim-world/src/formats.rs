//! A role's tests run in a new venue's formats, and then once more in those of 0.4.

use std::{cell::Cell, env, process::Command};

use keelhaul_protocol::Formats;

const OLD_FORMATS: &str = "KEELHAUL_TEST_OLD_FORMATS";

thread_local! {
    static IS_KEPT_OLD: Cell<bool> = const { Cell::new(false) };
}

/// Keeps the calling test in the formats of 0.4, as what it tests exists only before the switch.
pub fn keep_old() {
    IS_KEPT_OLD.set(true);
}

/// The formats in which a test's venue begins. They are those of 0.4 if `KEELHAUL_TEST_OLD_FORMATS` is set.
pub fn under_test() -> Formats {
    if IS_KEPT_OLD.get() || env::var_os(OLD_FORMATS).is_some() { Formats::V0_4 } else { Formats::V0_5 }
}

/// Runs all tests of the calling program again in the formats of 0.4, and panics if one fails.
pub fn rerun_in_old() {
    if !under_test().is_old() {
        let program = env::current_exe().expect("a test knows its program");
        let run = Command::new(program).env(OLD_FORMATS, "1").output().expect("the program starts");
        assert!(run.status.success(), "with {OLD_FORMATS}=1:\n{}", String::from_utf8_lossy(&run.stdout));
    }
}
