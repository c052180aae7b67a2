//! Bodies and files as people really send and save them, and commands that they repeat.

use std::{fs, io::Write, process::Command};

use flate2::{Compression, write::GzEncoder};
use keelhaul_client::new_id;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{PROGRAM, Venue, transfer, until};

fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// What a command line prints, or its complaint.
fn run(dir: &TempDir, line: &str) -> Result<String, String> {
    let output = Command::new(PROGRAM).args(line.split(' ')).current_dir(dir).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

/// A text as it is, and then as Windows' tools save it.
fn as_saved(text: &str) -> [Vec<u8>; 4] {
    let marked = format!("\u{feff}{}", text.replace('\n', " \r\n"));
    let wide = |order: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(order).collect();
    [text.into(), marked.clone().into(), wide(u16::to_le_bytes), wide(u16::to_be_bytes)]
}

#[tokio::test]
async fn a_body_may_be_gzipped_or_have_a_byte_order_mark_and_any_other_encoding_is_named() {
    let venue = Venue::funded().await;
    let broker = venue.broker(1, 0);
    let post = async |encoding: &str, body: &[u8]| {
        until(async || {
            let request =
                broker.http().post(format!("{}/v1/transactions", broker.url)).bearer_auth(&broker.key);
            let response =
                request.header("content-encoding", encoding).body(body.to_vec()).send().await.unwrap();
            let is_busy = matches!(response.status().as_u16(), 429 | 503 | 504);
            Some(response.json::<Value>().await.unwrap()).filter(|_| !is_busy)
        })
        .await
    };
    let plain = json!({"stream": "s", "first": 1, "txs": [transfer(10, 11, 1)]}).to_string();
    let (zipped, blanks) = (gzip(plain.as_bytes()), gzip(&vec![b' '; 1 << 20]));
    for (encoding, body) in [
        ("gzip", zipped.clone()),
        ("GZIP", [&blanks[..], &zipped].concat()),
        ("gzip", gzip(format!("{plain:>8192}").as_bytes())),
        ("identity", format!("\u{feff}{plain}").into()),
    ] {
        assert_eq!(post(encoding, &body).await["results"][0]["seq"], "5");
    }
    for (encoding, body, cause) in [
        ("gzip", &zipped[..zipped.len() - 1], "not valid gzip"),
        ("gzip", plain.as_bytes(), "not valid gzip"),
        ("gzip", &blanks.repeat(100), "at most 32 MiB"),
        ("br", &zipped, r#"must be gzip, not "br""#),
    ] {
        let answer = post(encoding, body).await;
        assert!(answer["error"]["message"].as_str().unwrap().contains(cause), "{answer}");
    }
}

#[test]
fn a_file_gives_the_same_result_however_it_was_saved() {
    let dir = TempDir::new().unwrap();
    let machines =
        "# Ours\n[::1]\u{a0}gateway, sequencer resolver executor archive poster ledger referee # café\n";
    for (command, text) in [
        ("replay file", include_str!("../../../../tests/vectors/basic.jsonl")),
        ("rule file --install 1", include_str!("../../../../rules/holding-limit.wat")),
        ("init file --dir venue --store file://store", machines),
    ] {
        let results = as_saved(text).map(|bytes| {
            fs::write(dir.path().join("file"), bytes).unwrap();
            let printed = run(&dir, command).unwrap();
            fs::read_to_string(dir.path().join("venue/config/gateway-0.toml")).unwrap_or(printed)
        });
        assert!(results.iter().all(|result| *result == results[0]), "{command}: {results:?}");
    }
    for bytes in as_saved(&fs::read_to_string(dir.path().join("venue/config/gateway-0.toml")).unwrap()) {
        fs::write(dir.path().join("file"), bytes).unwrap();
        run(&dir, "node --config file --check").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_or_a_key_with_an_id_and_a_file_that_was_saved_anew_are_each_applied_once() {
    let venue = Venue::funded().await;
    let ids = [new_id(), new_id()];
    let add_key = |id| run(&venue.dir, &format!("keys add 1 --id {id} --cluster cluster.json")).unwrap();
    let [first, repeated, other] = [ids[0], ids[0], ids[1]].map(add_key);
    assert!(first == repeated && first != other, "{first}{repeated}{other}");

    let run = |line: &str| run(&venue.dir, &format!("{line} --as 1 --cluster cluster.json"));
    let pay = format!("transfer --id {} --from 10 --to 11 --asset 1 --amount", new_id());
    for _ in 0..2 {
        assert_eq!(run(&format!("{pay} 7")).unwrap(), "Transaction 5: ok, amount 7\n");
    }
    assert!(run(&format!("{pay} 8")).unwrap_err().contains("id_conflict"));
    for bytes in as_saved("{\"op\":\"transfer\",\"by\":1,\"from\":10,\"to\":11,\"asset\":1,\"amount\":20}\n")
    {
        fs::write(venue.dir.path().join("file"), bytes).unwrap();
        run("submit file --stream day").unwrap();
    }
    let held = venue.broker(1, 0).post("/v1/query", json!({"accounts": [11]})).await.unwrap();
    assert_eq!(held["accounts"][0]["balances"]["1"], "1027");
}
