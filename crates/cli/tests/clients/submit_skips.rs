//! `keelhaul submit`, when the venue cannot compare the lines that a stream has applied.

use std::{fs, process::Command};

use keelhaul_clearing::{BrokerId, Operation, Packed, Transaction, files};
use keelhaul_client::{Client, Code, OnRefusal, Options};
use keelhaul_protocol::file_runs::{digest, stream_name};
use tempfile::TempDir;

use crate::{relay::Relay, venue::Venue};

/// Runs the command through a stand-in that answers its first request, which repeats the applied lines, with `already_applied`.
async fn submit(venue: &Venue, dir: &TempDir, next: u64, flags: &[&str]) -> (bool, String) {
    let mut relay = Relay::start(&venue.manifest, 1).await;
    fs::write(dir.path().join("cluster.json"), serde_json::to_string(&relay.manifest).unwrap()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
    command.args(["submit", "file", "--cluster", "cluster.json"]).args(flags).current_dir(dir);
    tokio::spawn(async move {
        relay.next().await.refuse(Code::AlreadyApplied.because("the store cannot say").with_next(next));
        relay.pass_all().await
    });
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test]
async fn submit_skips_applied_lines_only_if_their_stream_is_named_by_the_files_contents() {
    let (venue, dir) = (Venue::start(1, false), TempDir::new().unwrap());
    let client =
        Client::new(Options { on_refusal: OnRefusal::Retry, ..Options::of(&venue.manifest) }).unwrap();
    let lines =
        [1, 2].map(|days| Transaction { by: BrokerId::VENUE, operation: Operation::SetDateLimit { days } });
    let mut file = fs::File::create(dir.path().join("file")).unwrap();
    lines.iter().try_for_each(|line| files::write_transaction(&mut file, line)).unwrap();
    let contents = digest(blake3::hash(Packed::<Transaction>::from_iter(&lines).bytes()));
    let names = [stream_name(BrokerId::VENUE, &contents), "monday".into()];
    for name in &names {
        client.fresh_stream(name, 1).submit(lines[..1].iter().collect()).await.unwrap();
    }

    let (is_ok, said) = submit(&venue, &dir, 2, &["--stream", "monday"]).await;
    assert!(!is_ok && said.contains("already_applied"), "{said}");
    let (is_ok, said) = submit(&venue, &dir, 2, &[]).await;
    assert!(is_ok && said.contains("leaves out 1 earlier"), "{said}");
    let (is_ok, said) = submit(&venue, &dir, 3, &["--results", "results"]).await;
    assert!(!is_ok && said.contains("the file of results lacks 2"), "{said}");
    for (name, next) in names.iter().zip([3, 2]) {
        assert_eq!(client.stream_next(name).await.unwrap(), next);
    }
}
