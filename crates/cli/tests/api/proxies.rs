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
    for revokes_itself in [false, true] {
        let added = venue.broker(0, 0).post("/v1/keys", json!({"broker": 0})).await.unwrap();
        let [id, key] = ["id", "key"].map(|field| added[field].as_str().unwrap());
        let gateways = vec![losing_one_answer(&venue.manifest.gateways[0], id.into()).await];
        let options = Options::new(gateways, if revokes_itself { key } else { &venue.manifest.keys[&0] });
        let client =
            Client::new(Options { on_refusal: OnRefusal::Retry, timeout: TIMEOUT, ..options }).unwrap();
        let told = client.revoke_key(id).await.map(|key| key.id).map_err(|failure| failure.code);
        if revokes_itself {
            // The second copy is `unauthenticated`, unless it is quicker than the news.
            assert!(told == Err(Code::OutcomeUnknown) || told == Ok(id.into()), "{told:?}");
        } else {
            assert_eq!(told, Ok(id.into()));
            assert_eq!(client.revoke_key(&"0".repeat(id.len())).await.unwrap_err().code, Code::NotFound);
        }
    }
}
