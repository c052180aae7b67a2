//! A command whose reader has gone, as `head` does, ends without a word.

use std::process::Command;

const VECTOR: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/vectors/basic.jsonl");

#[test]
fn a_closed_pipe_is_no_reason_to_panic_or_complain() {
    let commands: [&[&str]; 4] = [
        &["one-core", "--workload", "close", "--accounts", "2000", "--txs", "100"],
        &["replay", VECTOR],
        &["simulate", "--seed", "1"],
        &["workload", "close", "--accounts", "2000", "--txs", "100"],
    ];
    for arguments in commands {
        let (_, writer) = std::io::pipe().unwrap();
        let output =
            Command::new(env!("CARGO_BIN_EXE_keelhaul")).args(arguments).stdout(writer).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr), "", "{arguments:?}");
        assert!(matches!(output.status.code(), Some(0 | 141)), "{arguments:?}: {}", output.status);
    }
}
