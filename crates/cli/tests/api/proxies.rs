//! Calls that pass through something else on their way to a gateway.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use keelhaul_client::{Client, Code, OnRefusal, Options, new_id};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::{TIMEOUT, Venue, transfer, until};

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

#[tokio::test]
async fn the_demos_front_pays_once_for_one_idempotency_key() {
    let (venue, (listener, url)) = (Venue::funded().await, listen().await);
    let _commands = keelhaul_demo::front(listener, venue.manifest.clone()).unwrap();
    let request = reqwest::Client::new().post(url + "/v1/transactions").bearer_auth(&venue.manifest.keys[&1]);
    let request =
        request.header("idempotency-key", new_id().to_string()).json(&json!({"txs": [transfer(10, 11, 1)]}));
    for _ in 0..2 {
        let send = async || request.try_clone().unwrap().send().await.unwrap().json::<Value>().await.unwrap();
        assert_eq!(until(async || send().await.get("results").cloned()).await[0]["seq"], "5");
    }
}

#[tokio::test]
async fn the_demos_front_takes_as_long_a_body_as_a_gateway_and_refuses_more_with_a_code() {
    let (venue, (listener, url)) = (Venue::funded().await, listen().await);
    let _commands = keelhaul_demo::front(listener, venue.manifest.clone()).unwrap();
    let send = async |length: usize| {
        let mut body = json!({"id": new_id().to_string(), "txs": [transfer(10, 11, 1)]}).to_string();
        body += &" ".repeat(length - body.len());
        let request = reqwest::Client::new().post(format!("{url}/v1/transactions")).body(body);
        request.bearer_auth(&venue.manifest.keys[&1]).send().await.unwrap().json::<Value>().await.unwrap()
    };
    until(async || send(3 << 20).await.get("results").cloned()).await;
    assert_eq!(send((32 << 20) + 1).await["error"]["code"], "too_large");
}

/// A way to a gateway, which breaks in place of the first answer that holds `word` after a request has held it.
async fn losing_one_answer(gateway: &str, word: String) -> String {
    let ((listener, url), gateway) = (listen().await, gateway.trim_start_matches("http://").to_owned());
    let [is_asked, is_lost] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut gateway = TcpStream::connect(&gateway).await.unwrap();
            let (word, is_asked, is_lost) = (word.clone(), is_asked.clone(), is_lost.clone());
            tokio::spawn(async move {
                let has_word = |bytes: &[u8]| String::from_utf8_lossy(bytes).contains(&word);
                let (mut request, mut answer) = (Vec::with_capacity(1 << 16), Vec::with_capacity(1 << 16));
                loop {
                    tokio::select! {
                        count = client.read_buf(&mut request) => count.ok().filter(|&count| count > 0)?,
                        count = gateway.read_buf(&mut answer) => count.ok().filter(|&count| count > 0)?,
                    };
                    is_asked.fetch_or(has_word(&request), Ordering::SeqCst);
                    if is_asked.load(Ordering::SeqCst)
                        && has_word(&answer)
                        && !is_lost.swap(true, Ordering::SeqCst)
                    {
                        return Some(());
                    }
                    gateway.write_all(&request).await.and(client.write_all(&answer).await).ok()?;
                    request.clear();
                    answer.clear();
                }
            });
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_whose_answer_is_lost_is_not_said_to_have_failed() {
    let venue = Venue::empty();
    let added = venue.broker(0, 0).post("/v1/keys", json!({"broker": 1})).await.unwrap();
    let id = added["id"].as_str().unwrap();
    let revoke = async |gateways| {
        let options = Options {
            gateways,
            on_refusal: OnRefusal::Retry,
            timeout: TIMEOUT,
            ..Options::of(&venue.manifest)
        };
        Client::new(options).unwrap().revoke_key(id).await.map(drop).map_err(|failure| failure.code)
    };
    let told = revoke(vec![losing_one_answer(&venue.manifest.gateways[0], id.into()).await]).await;
    assert!(matches!(told, Ok(()) | Err(Code::OutcomeUnknown)), "{told:?}");
    // A gateway that is down leaves no doubt.
    let gateways = [vec!["http://127.0.0.1:1".into(); 20], venue.manifest.gateways[..1].to_vec()].concat();
    assert_eq!(revoke(gateways).await, Err(Code::NotFound));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_statement_begins_with_a_page_that_crosses_a_slow_line_in_time() {
    let (venue, (listener, url)) = (Venue::funded().await, listen().await);
    let mut payment = transfer(10, 11, 1);
    payment["memo"] = "m".repeat(100).into();
    let mut refund = transfer(11, 10, 1);
    refund["memo"] = payment["memo"].clone();
    venue.broker(1, 0).submit("desk", 1, json!(vec![[payment, refund]; 2_500].concat())).await.unwrap();
    let gateway = venue.manifest.gateways[0].trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let ((mut asked, mut told), (answers, mut requests)) =
                (client.into_split(), TcpStream::connect(&gateway).await.unwrap().into_split());
            tokio::spawn(async move { tokio::io::copy(&mut asked, &mut requests).await });
            // That is what 0.25 Mbit/s bring in the time that a call has.
            tokio::spawn(async move { tokio::io::copy(&mut answers.take(180_000), &mut told).await });
        }
    });
    let slow = keelhaul_manifest::Manifest { gateways: vec![url], ..venue.manifest.clone() };
    std::fs::write(venue.dir.path().join("slow.json"), serde_json::to_vec(&slow).unwrap()).unwrap();
    let mut command = tokio::process::Command::from(venue.command("statement 10 --as 1 --cluster slow.json"));
    let mut running = command.stdout(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    assert!(running.stdout.take().unwrap().read_u8().await.is_ok(), "it printed nothing");
}
