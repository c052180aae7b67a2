//! The release archive and the Debian package.

use std::process::Command;

use crate::{PROGRAM, find_or_skip};

#[test]
fn the_package_has_its_units_alerts_and_completions_and_runs_the_demo_outside_the_checkout() {
    let Some(_) = find_or_skip(&["dpkg-shlibdeps"], "the Debian package") else { return };
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/installing/packages");
    let output = Command::new(script).arg(PROGRAM).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
