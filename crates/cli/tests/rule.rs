//! The guide to writing rules is true: each command in it prints what the guide shows.

use std::{
    env,
    io::{Write, stderr},
    os::unix::fs::symlink,
    path::Path,
    process::Command,
};

#[test]
fn the_guides_commands_print_what_it_shows() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let folder = tempfile::tempdir().unwrap();
    symlink(repository.join("rules"), folder.path().join("rules")).unwrap();
    let programs = Path::new(env!("CARGO_BIN_EXE_keelhaul")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), env::var("PATH").unwrap());

    let guide = include_str!("../../../docs/issuers/writing-rules.md");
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

#[test]
fn the_template_in_rust_builds_and_decides_as_the_guide_says() {
    let template = concat!(env!("CARGO_MANIFEST_DIR"), "/../../rules/sdk/rust/template");
    let where_is_core = ["--print", "target-libdir", "--target", "wasm32v1-none"];
    let libraries = Command::new("rustc").args(where_is_core).output().unwrap().stdout;
    if !Path::new(String::from_utf8(libraries).unwrap().trim()).exists() {
        // Unlike `eprintln!`, this shows though the test passes.
        _ = writeln!(stderr(), "SKIPPED the template in Rust: run `rustup target add wasm32v1-none`");
        return;
    }
    let target = tempfile::tempdir().unwrap();
    let mut build = Command::new("cargo");
    build.args(["build", "--release", "--target-dir"]).arg(target.path()).env_remove("RUSTFLAGS");
    assert!(build.current_dir(template).status().unwrap().success());
    for (limit, verdict) in [("400000", "ok: the charge is 40"), ("399999", "rule_denied: it returned -1")] {
        let mut call = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
        call.arg("rule").arg(target.path().join("wasm32v1-none/release/template.wasm"));
        let output = call.args(["--op", "trade", "--quantity", "400000", "--param", limit]).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains(verdict), "{output:?}");
    }
}
