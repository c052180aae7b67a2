//! A command of one transaction, when it cannot learn what became of it.

use std::process::{Output, Stdio};

use keelhaul_manifest::Manifest;
use tempfile::NamedTempFile;
use tokio::process::{Child, Command};

use crate::{relay::Relay, venue::Venue};

fn transfer(manifest: &Manifest, flags: &[&str]) -> (Child, NamedTempFile) {
    let file = NamedTempFile::new().unwrap();
    serde_json::to_writer(&file, manifest).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelhaul"));
    command
        .args("transfer --from 1 --to 2 --asset 1 --amount 1 --as 1 --cluster".split(' '))
        .arg(file.path());
    (command.args(flags).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap(), file)
}

fn offered_id(output: Output) -> String {
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains("outcome_unknown"), "{said}");
    said.split_once("--id ").unwrap().1.lines().next().unwrap().to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_that_is_interrupted_or_repeated_in_an_outage_is_in_doubt_and_gives_its_id() {
    let venue = Venue::start(1, false);
    let mut relay = Relay::start(&venue.manifest, 1).await;
    let (waiting, _file) = transfer(&relay.manifest, &[]);
    let copy = relay.next().await;
    copy.call.deliver().await;
    let kill = format!("kill -TERM {}", waiting.id().unwrap());
    Command::new("sh").args(["-c", &kill]).status().await.unwrap();
    let id = offered_id(waiting.wait_with_output().await.unwrap());

    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let gateways = vec![format!("http://{}", silent.local_addr().unwrap())];
    let (repeat, _file) = transfer(&Manifest { gateways, ..venue.manifest.clone() }, &["--id", &id]);
    assert_eq!(offered_id(repeat.wait_with_output().await.unwrap()), id);
}
