//! Reading a part of an account, and a wide one in pages.

use std::collections::BTreeMap;

use keelhaul_client::rpc::{QueryRequest, keelhaul_client::KeelhaulClient};
use serde_json::{Value, json};

use crate::{Venue, assert_refused};

/// Gives account 10 as many units of each of these assets as its id says.
async fn hold(venue: &Venue, assets: &[u32]) {
    for (place, assets) in assets.chunks(2_000).enumerate() {
        let txs = assets.iter().flat_map(|asset| {
            [
                json!({"op": "list_asset", "asset": asset, "symbol": "S", "kind": "cash"}),
                json!({"op": "issue", "asset": asset, "first": 10, "amount": asset}),
            ]
        });
        venue.broker(0, 0).submit(&format!("hold-{place}"), 1, txs.collect()).await.unwrap();
    }
}

#[tokio::test]
async fn a_query_reads_only_the_assets_and_the_page_that_it_asks_for() {
    let venue = Venue::funded().await;
    hold(&venue, &[9, 5, u32::MAX, 7]).await;
    let broker = venue.broker(1, 0);
    let query = async |mut body: Value| {
        body["accounts"] = json!([11, 10]);
        broker.post("/v1/query", body).await
    };
    for (body, balances, next) in [
        (json!({"assets": [9, 6, 5, 9]}), json!({"5": "5", "9": "9"}), None),
        (json!({"assets": [], "after_asset": 1, "limit": 2}), json!({"5": "5", "7": "7"}), Some(7)),
        (json!({"after_asset": 7, "limit": 2}), json!({"9": "9", "4294967295": "4294967295"}), None),
        (json!({"after_asset": u32::MAX}), json!({}), None),
        (json!({"assets": [5, 6, 7, 8, 9], "after_asset": 5, "limit": 1}), json!({"7": "7"}), Some(7)),
    ] {
        let reply = query(body.clone()).await.unwrap();
        assert_eq!(reply["accounts"][0], json!({"account": 11, "balances": {}}), "{body}");
        let page = &reply["accounts"][1];
        assert_eq!((&page["balances"], page["next"].as_u64()), (&balances, next), "{body}");
    }
    assert_refused(query(json!({"limit": 0})).await, 400, "malformed");
    assert_refused(query(json!({"assets": Vec::from_iter(0..10_001)})).await, 413, "too_large");
    assert_refused(broker.post("/v1/query", json!({"accounts": [20], "limit": 1})).await, 403, "forbidden");
}

#[tokio::test]
async fn an_account_that_is_too_wide_for_one_answer_is_read_in_pages() {
    let (venue, assets) = (Venue::funded().await, Vec::from_iter(2..100_100));
    hold(&venue, &assets).await;
    let broker = venue.broker(1, 0);
    assert_refused(broker.post("/v1/query", json!({"accounts": [10]})).await, 413, "too_large");
    let mut client = KeelhaulClient::connect(broker.url.clone()).await.unwrap();
    let (mut held, mut after_asset) = (BTreeMap::new(), Some(1));
    while after_asset.is_some() {
        let request =
            QueryRequest { accounts: vec![10], after_asset, limit: Some(40_000), ..Default::default() };
        let page = client.query(broker.grpc(request)).await.unwrap().into_inner().accounts.remove(0);
        held.extend(page.balances);
        after_asset = page.next;
    }
    assert!(held.into_iter().eq(assets.into_iter().map(|asset| (asset, asset.into()))));
}
