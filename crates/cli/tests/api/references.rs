//! `reference` and `memo`: who sees them in each answer, what a repeat must hold, and how files keep them.

use keelhaul_clearing::{BrokerId, Note, Noted, Notes, json::parse_noted};
use keelhaul_client::rpc::{self, keelhaul_client::KeelhaulClient};
use serde_json::{Value, json};
use tonic::Code;

use crate::{Caller, Venue, assert_refused, replayed, transfer, until};

/// It has all that a path or a query could mistake for its own.
const ODD: &str = "=A/1?é&%20 #\"";
const ODD_IN_PATH: &str = "%3DA%2F1%3F%C3%A9%26%2520%20%23%22";

fn noted(mut tx: Value, reference: &str) -> Value {
    (tx["reference"], tx["memo"]) = (reference.into(), format!("about {reference}").into());
    tx
}

/// The numbers of the entries or lines that show the note.
fn showing(items: &Value, reference: &str) -> Vec<u64> {
    let seq_if_shown = |item: &Value| {
        let fields = item.get("tx").unwrap_or(item);
        let is_shown = fields["reference"] == reference;
        assert_eq!(fields["memo"] == format!("about {reference}"), is_shown);
        is_shown.then(|| item["seq"].as_str().unwrap().parse().unwrap())
    };
    items.as_array().unwrap().iter().filter_map(seq_if_shown).collect()
}

/// Looks `ODD` up, two entries to a page.
async fn look_up(caller: &Caller) -> Vec<u64> {
    let (mut found, mut next) = (Vec::new(), Some("1".to_owned()));
    while let Some(from) = next {
        let page = caller.get(&format!("/v1/references/{ODD_IN_PATH}?limit=2&from={from}")).await.unwrap();
        let seqs = showing(&page["entries"], ODD);
        assert_eq!(seqs.len(), page["entries"].as_array().unwrap().len());
        assert!(from == "1" || from == seqs[0].to_string(), "`next` names an entry that the caller sees");
        found.extend(seqs);
        next = page["next"].as_str().map(String::from);
    }
    found
}

#[tokio::test]
async fn a_note_is_shown_only_to_those_who_may_see_it_before_and_after_it_is_stored() {
    let venue = Venue::funded().await.at_level(2).await;
    let fund = json!({"op": "list_asset", "asset": 2, "symbol": "F", "kind": "fund", "cash": 1, "issuer": 30, "price": 1_000_000});
    venue.apply(&[json!({"op": "open_accounts", "first": 30, "broker": 3})]).await;
    let by = |broker: u16, mut tx: Value| {
        tx["by"] = broker.into();
        noted(tx, ODD)
    };
    let instruct = json!({"op": "instruct", "seller": 20, "buyer": 11, "ref": 1, "asset": 2, "quantity": 1, "settle_date": "2030-01-01"});
    let cases = [
        (by(0, fund), &[0, 3][..]),
        (by(0, json!({"op": "issue", "asset": 2, "first": 30, "amount": 1000})), &[0, 3]),
        (by(1, transfer(10, 20, 5)), &[0, 1, 2]),
        (by(1, transfer(10, 20, 1 << 50)), &[0, 1]),
        (by(1, json!({"op": "atomic", "txs": [transfer(10, 20, 1), transfer(11, 12, 1)]})), &[0, 1]),
        (by(1, instruct), &[0, 1]),
        (by(1, json!({"op": "subscribe", "account": 10, "asset": 2, "cash_amount": 7})), &[0, 1]),
        (by(0, transfer(10, 20, 1 << 50)), &[0]),
        (by(2, transfer(20, 21, 1)), &[0, 2]),
    ];
    let txs = cases.iter().flat_map(|(tx, _)| [tx.clone(), noted(transfer(11, 12, 1), "other")]);
    let answer = venue.broker(0, 0).submit("notes", 1, txs.collect()).await.unwrap();
    let seqs = Vec::from_iter(
        answer["results"]
            .as_array()
            .unwrap()
            .iter()
            .step_by(2)
            .map(|result| result["seq"].as_str().unwrap().parse::<u64>().unwrap()),
    );
    for is_stored in [false, true] {
        until(async || (!is_stored || venue.broker(0, 1).stage("stored").await > seqs[8]).then_some(()))
            .await;
        for broker in 0..5 {
            let caller = venue.broker(broker, 1);
            let own = seqs.iter().zip(&cases).filter(|(_, (_, readers))| readers.contains(&broker));
            let expected = Vec::from_iter(own.map(|(&seq, _)| seq));
            assert_eq!(look_up(&caller).await, expected, "broker {broker}");
            for path in ["/v1/log", "/v1/feed/next"] {
                let (mut found, mut next) = (Vec::new(), 1);
                while next <= seqs[8] {
                    let page = caller.get(&format!("{path}?from={next}")).await.unwrap();
                    found.extend(showing(&page["entries"], ODD));
                    next = page["next"].as_str().unwrap().parse().unwrap();
                }
                assert_eq!(found, expected, "broker {broker} in {path}");
            }
        }
        for (broker, account, places) in [
            (1, 10, &[2, 4, 6, 6][..]),
            (2, 20, &[2, 8]),
            (0, 20, &[2, 4, 8]),
            (3, 30, &[1]),
            (0, 30, &[1, 6, 6]),
        ] {
            let page =
                venue.broker(broker, 1).get(&format!("/v1/accounts/{account}/statement")).await.unwrap();
            let expected = Vec::from_iter(places.iter().map(|&place: &usize| seqs[place]));
            assert_eq!(showing(&page["lines"], ODD), expected, "broker {broker}, account {account}");
        }
    }
    assert_eq!(venue.broker(1, 0).get("/v1/references/unused").await, Ok(json!({"entries": []})));
    assert_refused(
        venue.broker(1, 0).get(&format!("/v1/references/{}", "x".repeat(36))).await,
        400,
        "malformed",
    );
}

#[tokio::test]
async fn a_repeat_must_have_the_same_notes_in_every_form() {
    let (venue, plain) = (Venue::funded().await, transfer(10, 20, 1));
    let (caller, txs) = (venue.broker(1, 0), json!([plain, noted(plain.clone(), "first"), plain]));
    let id = keelhaul_client::new_id().to_string();
    for (mut request, code) in
        [(json!({"id": id}), "id_conflict"), (json!({"stream": "s", "first": 1}), "stream_conflict")]
    {
        request["txs"] = txs.clone();
        let answer = caller.post("/v1/transactions", request.clone()).await.unwrap();
        assert_eq!(caller.post("/v1/transactions", request.clone()).await.unwrap(), replayed(answer));
        for other in [
            json!([plain, plain, plain]),
            json!([plain, noted(plain.clone(), "second"), plain]),
            json!([txs[1], plain, plain]),
            json!([plain, txs[1], txs[1]]),
        ] {
            request["txs"] = other;
            assert_refused(caller.post("/v1/transactions", request.clone()).await, 409, code);
        }
    }
    let whole = |last: &str| json!([plain, noted(plain.clone(), last)]);
    let piece = json!({"id": keelhaul_client::new_id().to_string(), "take": 1, "txs": whole("first")});
    caller.post("/v1/transactions", piece.clone()).await.unwrap();
    let other = json!({"id": piece["id"], "take": 1, "txs": whole("second")});
    assert_refused(caller.post("/v1/transactions", other).await, 409, "id_conflict");

    let parse = |tx: &Value| parse_noted(tx.to_string().as_bytes(), Some(BrokerId(1))).unwrap();
    let sent = Noted::from_iter(txs.as_array().unwrap().iter().map(parse));
    let client = KeelhaulClient::connect(caller.url.clone()).await.unwrap();
    let submit = async |request: rpc::SubmitRequest| {
        let request = rpc::SubmitRequest { id: Some(id.clone()), ..request };
        until(async || match client.clone().submit(caller.grpc(request.clone())).await {
            Err(status) if matches!(status.code(), Code::Unavailable | Code::ResourceExhausted) => None,
            answer => Some(answer.map(|reply| reply.into_inner().replayed).map_err(|status| status.code())),
        })
        .await
    };
    let packed = |notes: &Notes| rpc::SubmitRequest {
        packed: sent.transactions.bytes().clone(),
        packed_notes: notes.bytes().clone(),
        ..Default::default()
    };
    let txs =
        sent.iter().map(|(transaction, note)| rpc::typed::noted_transaction(&transaction, note)).collect();
    assert_eq!(submit(rpc::SubmitRequest { txs, ..Default::default() }).await, Ok(true));
    assert_eq!(submit(packed(&sent.notes)).await, Ok(true));
    for notes in [
        Notes::from_iter([Note::Lost]),
        Notes::from_iter([Note::Memo("two\nlines")]),
        Notes::from_iter([Note::Reference("one too many"); 4]),
        Notes::from_bytes(sent.notes.bytes().slice(..5)),
    ] {
        assert_eq!(submit(packed(&notes)).await, Err(Code::InvalidArgument));
    }
}

#[tokio::test]
async fn the_commands_keep_notes_and_no_file_but_history_holds_them() {
    let venue = Venue::funded().await;
    let write = |last: &str| {
        let line = |place| {
            noted(json!({"op": "transfer", "by": 0, "from": 10, "to": 20, "asset": 1, "amount": 1}), place)
        };
        let lines = (0..200).map(|place| format!("{}\n", line(if place == 150 { last } else { "confided" })));
        std::fs::write(venue.dir.path().join("file"), String::from_iter(lines)).unwrap();
    };
    write(ODD);
    venue.run("submit file --stream file --cluster cluster.json");
    venue.run("submit file --stream file --cluster cluster.json");
    venue.run("transfer --from 10 --to 11 --asset 1 --amount 1 --reference confided --memo rent --cluster cluster.json");
    let run = |words: &str| {
        let mut command = std::process::Command::new(crate::PROGRAM);
        let done = command
            .current_dir(venue.dir.path())
            .args(words.split(' '))
            .args(["--cluster", "cluster.json"])
            .output();
        done.map(|it| String::from_utf8([it.stdout, it.stderr].concat()).unwrap()).unwrap()
    };
    write("changed");
    assert!(run("submit file --stream file").contains("stream_conflict"));
    let shown: Value = serde_json::from_str(&run("show reference confided")).unwrap();
    assert_eq!(
        (shown["entries"].as_array().unwrap().len(), &shown["entries"][199]["tx"]["memo"]),
        (200, &json!("rent"))
    );
    assert!(run("statement 11").contains(r#"reference "confided"  memo "rent""#));

    venue.run("export log log --cluster cluster.json");
    let log = String::from_utf8(venue.read("log")).unwrap();
    assert_eq!(serde_json::from_str::<Value>(log.lines().nth(154).unwrap()).unwrap()["reference"], ODD);
    until(async || (venue.broker(0, 0).stage("published").await == 205).then_some(())).await;
    let mut folders = vec![venue.dir.path().to_owned()];
    let mut holders = std::collections::BTreeSet::new();
    while let Some(path) = folders.pop() {
        folders.extend(std::fs::read_dir(&path).into_iter().flatten().flatten().map(|entry| entry.path()));
        if std::fs::read(&path).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains("confided")) {
            let name = path.strip_prefix(venue.dir.path()).unwrap().to_str().unwrap();
            assert!(!name.ends_with(".log"), "{name}");
            holders.insert(name.split(|it: char| it.is_ascii_digit()).next().unwrap().to_owned());
        }
    }
    let keeps_history = |name: &str| ["sequencer", "archive", "store"].iter().any(|it| name.contains(it));
    assert!(holders.iter().any(|name| name.contains("archive")), "{holders:?}");
    holders.retain(|name| !keeps_history(name));
    assert_eq!(Vec::from_iter(holders), ["file", "log"]);
}
