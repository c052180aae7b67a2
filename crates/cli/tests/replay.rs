//! `keelhaul replay`, as a user runs it.

#[path = "common/programs.rs"]
mod programs;

use std::{
    fs::read_to_string,
    path::Path,
    process::{Command, Output},
};

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors");

fn replay(vector: &str, into: &Path) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
    command.current_dir(into).arg("replay").arg(format!("{VECTORS}/{vector}.jsonl"));
    command.args(["--results", "results", "--balances", "balances", "--legs", "legs"]).output().unwrap()
}

#[test]
fn it_writes_results_balances_and_legs_and_prints_the_root() {
    let directory = tempfile::tempdir().unwrap();
    let root = String::from_utf8(replay("basic", directory.path()).stdout).unwrap();
    assert_eq!(root, "bbcddd9266526d69c4b1e181e86197b5bc969199612c1e68ebfda9c4af16896c\n");
    for kind in ["results", "balances", "legs"] {
        let expected = read_to_string(format!("{VECTORS}/basic.{kind}")).unwrap();
        assert_eq!(read_to_string(directory.path().join(kind)).unwrap(), expected);
    }
}

#[test]
fn a_malformed_line_is_a_failure_that_names_the_line_and_spoils_no_file() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("results"), "earlier").unwrap();
    let output = replay("malformed", directory.path());
    assert_eq!(read_to_string(directory.path().join("results")).unwrap(), "earlier");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1, "no draft is left behind");
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("malformed.jsonl: line 1: "));
}

#[test]
fn it_overwrites_neither_its_input_nor_one_output_with_another() {
    let directory = tempfile::tempdir().unwrap();
    let lines = read_to_string(format!("{VECTORS}/basic.jsonl")).unwrap();
    std::fs::write(directory.path().join("file"), &lines).unwrap();
    for outputs in ["--results ./file", "--legs out --balances out"] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
        command.current_dir(&directory).args(["replay", "file"]).args(outputs.split(' '));
        assert!(!command.output().unwrap().status.success(), "{outputs}");
    }
    assert_eq!(read_to_string(directory.path().join("file")).unwrap(), lines);
}

#[test]
#[cfg(target_arch = "x86_64")]
fn it_runs_on_the_processor_that_qemu_gives_by_default() {
    let Some(qemu) = programs::find_or_skip(&["qemu-x86_64"], "a plain processor") else { return };
    let mut command = Command::new(qemu);
    command.args(["-cpu", "qemu64", env!("CARGO_BIN_EXE_keelhaul"), "replay"]);
    let output = command.arg(format!("{VECTORS}/basic.jsonl")).output().unwrap();
    assert_eq!(output.stdout, replay("basic", tempfile::tempdir().unwrap().path()).stdout, "{output:?}");
}
