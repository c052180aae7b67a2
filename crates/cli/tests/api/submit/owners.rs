//! Whose stream a name means, when the venue's key and a broker's may both send a file.

use super::*;

#[tokio::test]
async fn a_brokers_file_is_applied_once_whichever_key_sends_it_and_even_if_both_do_at_once() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1, 2]);
    assert!(venue.refusal(&submit("file --stream day")).contains("--for 1"));
    let piped = venue
        .command(&submit("/dev/stdin --stream day"))
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    piped.stdin.as_ref().unwrap().write_all(&venue.read("file")).unwrap();
    assert!(String::from_utf8(piped.wait_with_output().unwrap().stderr).unwrap().contains("--for 1"));
    assert!(venue.refusal(&submit("file --stream day --as 1 --for 0")).contains("only be broker 1's"));
    assert_eq!(venue.paid().await, 0);

    venue.run(&submit("file --stream day --for 1 --results told"));
    venue.run(&submit("file --stream day --as 1 --for 1 --results again"));
    assert_eq!((venue.paid().await, venue.read("again")), (3, venue.read("told")));
    for day in 2..6 {
        let runs = ["for", "as"]
            .map(|flag| venue.command(&submit(&format!("file --stream {day} --{flag} 1"))).spawn().unwrap());
        assert_eq!(runs.map(|mut run| run.wait().unwrap().success()), [true; 2]);
        assert_eq!(venue.paid().await, 3 * day);
    }
}

#[tokio::test]
async fn a_file_that_began_on_the_venues_stream_cannot_go_on_for_a_broker() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1]);
    venue.run(&submit("file --stream day --for 0"));
    venue.write_payments(&[1, 2]);
    assert!(venue.refusal(&submit("file --stream day --for 1")).contains("--for 0"));
    venue.run(&submit("file --stream day --for 0"));
    assert_eq!(venue.paid().await, 3);
}

#[tokio::test]
async fn a_name_that_was_made_from_a_files_contents_states_its_owner() {
    let (venue, name) = (Venue::funded().await, format!("file-of-broker-1-{:032x}", 7));
    venue.broker(1, 0).submit(&name, 1, json!([transfer(10, 11, 1)])).await.unwrap();
    venue.write_payments(&[1, 2]);
    assert!(venue.refusal(&submit(&format!("file --stream {name} --for 0"))).contains("only be broker 1's"));
    for words in ["", " --for 1", " --as 1"] {
        venue.run(&submit(&format!("file --stream {name}{words}")));
        assert_eq!(venue.paid().await, 3);
    }
    // A name that only looks like one is each key's own.
    for broker in [0, 1] {
        let payments = json!([serde_json::from_str::<Value>(&payment(1, 1)).unwrap()]);
        venue.broker(broker, 0).submit("file-of-broker-1-20270102", 1, payments).await.unwrap();
    }
    assert_eq!(venue.paid().await, 5);
}

#[tokio::test]
async fn only_the_venue_may_name_anothers_stream_and_puts_only_that_brokers_lines_on_it() {
    let venue = Venue::funded().await;
    let send = async |key, body: Value| venue.broker(key, 0).post("/v1/transactions", body).await;
    let on = |owner: u32, tx: Value| json!({"stream": "day", "first": 1, "owner": owner, "txs": [tx]});
    assert_refused(send(2, on(1, transfer(10, 11, 1))).await, 403, "forbidden");
    assert_refused(send(0, on(1, serde_json::from_str(&payment(2, 1)).unwrap())).await, 403, "forbidden");
    assert_refused(send(0, on(1, json!({"op": "set_date_limit", "days": 9}))).await, 403, "forbidden");
    assert_refused(send(0, on(65_537, transfer(10, 11, 1))).await, 400, "malformed");
    assert_refused(send(0, json!({"owner": 1, "txs": [transfer(10, 11, 1)]})).await, 400, "malformed");
    send(0, on(1, transfer(10, 11, 1))).await.unwrap();
    for (key, query, next) in [(0, "", 1), (0, "?owner=1", 2), (1, "", 2), (1, "?owner=1", 2), (2, "", 1)] {
        assert_eq!(
            venue.broker(key, 0).get(&format!("/v1/streams/day{query}")).await.unwrap(),
            json!({"next": next})
        );
    }
    assert_eq!(venue.broker(0, 0).get("/v1/streams/day/1?owner=1").await.unwrap()["tx"]["by"], 1);
    for path in ["/v1/streams/day?owner=1", "/v1/streams/day/1?owner=1", "/v1/streams/day?owner=0"] {
        assert_refused(venue.broker(2, 0).get(path).await, 403, "forbidden");
    }
}

#[tokio::test]
async fn a_key_is_not_set_aside_for_that_of_another_broker() {
    let venue = Venue::funded().await;
    venue.write_payments(&[1]);
    let words = |broker| format!("submit file --stream day --as 1 --key {}", venue.manifest.keys[&broker]);
    assert!(venue.refusal(&(words(2) + " --cluster cluster.json")).contains("broker 2's"));
    assert_eq!(venue.paid().await, 0);
    // A flag still goes before the environment.
    let mut command = venue.command(&submit("file --stream day --as 1"));
    assert!(command.env("KEELHAUL_KEY", &venue.manifest.keys[&2]).output().unwrap().status.success());
    let mut manifest = venue.manifest.clone();
    manifest.keys.clear();
    venue.write("keyless.json", &[&serde_json::to_string(&manifest).unwrap()]);
    venue.run(&(words(1) + " --cluster keyless.json"));
}
