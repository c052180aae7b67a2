//! The guide to writing rules is true: each command in it prints what the guide shows.

use std::{env, os::unix::fs::symlink, path::Path, process::Command};

#[test]
fn the_guides_commands_print_what_it_shows() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let folder = tempfile::tempdir().unwrap();
    symlink(repository.join("rules"), folder.path().join("rules")).unwrap();
    let programs = Path::new(env!("CARGO_BIN_EXE_keelhaul")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), env::var("PATH").unwrap());

    let guide = include_str!("../../../docs/writing-rules.md");
    let sessions = guide.split("```console").skip(1).map(|rest| rest.split_once("\n```").unwrap().0);
    let examples: Vec<_> = sessions.flat_map(|session| session.split("\n$ ").skip(1)).collect();
    assert!(examples.len() > 5);
    for example in examples {
        let (command, shown) = example.split_once('\n').unwrap_or((example, ""));
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("exec 2>&1; {command}")]).current_dir(&folder).env("PATH", &path);
        assert_eq!(String::from_utf8(shell.output().unwrap().stdout).unwrap().trim_end(), shown, "{command}");
    }
}
