//! No compilation takes the program with it.

use std::{
    fs,
    io::Write,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::json;

const RESIDENT_BYTES_MAX: u64 = 400 << 20;

/// A valid rule of 45 KB, which is light enough to be compiled. But the optimiser copies a row of 30,000 instructions
/// into each of the 2,000 arms that use its result, which takes tens of gigabytes.
fn hostile_rule() -> Vec<u8> {
    let (row, arm) = ("i64.popcnt i64.clz ".repeat(15_000), "local.get 0 global.set 0");
    let arms = format!("global.get 0 i32.wrap_i64 if {arm} else {arm} end ").repeat(1_000);
    let text = format!(
        r#"(module (global (mut i64) (i64.const 0))
        (func $spread (param i64 i32) local.get 0 {row} local.set 0 local.get 1 if {arms} end)
        (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
            (call $spread (local.get 4) (i32.wrap_i64 (local.get 6))) (i64.const 0)))"#
    );
    wat::parse_str(text).unwrap()
}

fn start(arguments: &[&str], input: &[u8]) -> Child {
    // Some supervisors leave this signal ignored, and the kernel then keeps no child's exit status.
    let mut command = Command::new("env");
    command.args(["--ignore-signal=CHLD", env!("CARGO_BIN_EXE_keelhaul")]);
    let mut length = Vec::new();
    if arguments == ["compile-rule"] {
        length.extend((input.len() as u32).to_le_bytes());
        command.envs(keelhaul_rule_engine::COMPILER_ENVIRONMENT);
    }
    let mut child = command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdin.as_mut().unwrap().write_all(&[&length, input].concat()).unwrap();
    child
}

/// Waits until the fields of a process's `stat`, as proc(5) numbers them, show something. It must stay small meanwhile.
fn watch(child: &mut Child, is_done: impl Fn(&[&str]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let stat = fs::read_to_string(format!("/proc/{}/stat", child.id())).unwrap();
        let fields: Vec<_> = std::iter::once("").chain(stat.split(' ')).collect();
        let resident = 4096 * fields[24].parse::<u64>().unwrap();
        if resident > RESIDENT_BYTES_MAX || Instant::now() > deadline {
            child.kill().unwrap();
            panic!("it was killed at {} MiB", resident >> 20);
        }
        if is_done(&fields) {
            return;
        }
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_rule_that_exhausts_the_compiler_is_interpreted() {
    let set_up = [
        json!({"op": "open_accounts", "by": 0, "first": 1, "count": 3, "broker": 0}),
        json!({"op": "list_asset", "by": 0, "asset": 1, "symbol": "C", "kind": "cash"}),
        json!({"op": "list_asset", "by": 0, "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 3, "price": 1}),
        json!({"op": "issue", "by": 0, "asset": 2, "first": 1, "amount": 10_000}),
        json!({"op": "install_rule", "by": 0, "rule": 1, "wasm": BASE64_STANDARD.encode(hostile_rule())}),
        json!({"op": "set_rule", "by": 0, "asset": 2, "rule": 1, "charge_max": 0}),
    ];
    let transfer = json!({"op": "transfer", "by": 0, "from": 1, "to": 2, "asset": 2, "amount": 1});
    let calls = format!("{transfer}\n").repeat(2_500);
    let input = set_up.map(|line| format!("{line}\n")).concat() + &calls;
    let folder = tempfile::tempdir().unwrap();
    let balances = folder.path().join("balances");
    let mut replay =
        start(&["replay", "/dev/stdin", "--balances", balances.to_str().unwrap()], input.as_bytes());

    let has_outlived_a_child = |stat: &[&str]| stat[11] != "0";
    watch(&mut replay, has_outlived_a_child);
    replay.stdin.take().unwrap().write_all(calls.as_bytes()).unwrap();
    assert!(replay.wait().unwrap().success());
    assert_eq!(fs::read_to_string(balances).unwrap().matches("5000").count(), 2);
}

#[test]
fn the_compilers_own_process_stays_small() {
    let mut compiler = start(&["compile-rule"], &hostile_rule());
    drop(compiler.stdin.take());
    watch(&mut compiler, |stat| stat[3] == "Z");
    assert!(!compiler.wait().unwrap().success());
}

#[test]
fn honest_rules_are_compiled_within_the_limits() {
    let market = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../rules/market")).unwrap();
    let paths = market.map(|entry| entry.unwrap().path());
    let rules: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == "wasm")).collect();
    assert!(rules.len() >= 4);
    for path in rules {
        let output = start(&["compile-rule"], &fs::read(&path).unwrap()).wait_with_output().unwrap();
        assert!(output.status.success() && !output.stdout.is_empty(), "{path:?}");
    }
}
