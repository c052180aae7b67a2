//! Feature level 2 in each client.

use futures_util::future::join_all;
use serde_json::json;

use crate::{Language, Venue, start_all};

#[tokio::test(flavor = "multi_thread")]
async fn each_client_instructs_reserves_and_orders_and_reads_all_that_back_through_several_pages() {
    Language::all();
    let venue = Venue::start(1, false);
    venue.submit(&[
        json!({"op": "set_feature_level", "by": 0, "level": 2}),
        json!({"op": "set_asset", "by": 0, "asset": 1, "forward": true}),
    ]);
    join_all((10..).zip(start_all(&venue.manifest)).map(async |(account, client)| {
        let answer = client.ask(format!("agree {account} 1200")).await;
        assert_eq!(answer, "2400 3600 7 3607 match", "{:?}", client.language);
    }))
    .await;
}
