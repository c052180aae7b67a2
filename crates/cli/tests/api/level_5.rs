//! Feature level 5: an amount keeps the asset that scaled it, and no coupon is paid behind `track`'s back.

use serde_json::{Value, json};

use crate::{Venue, assert_refused, open_day::bond, sheets::listed_venue};

impl Venue {
    async fn statuses(&self, txs: Value) -> Value {
        let answer = self.broker(0, 0).post("/v1/transactions", json!({"txs": txs})).await.unwrap();
        answer["results"].as_array().unwrap().iter().map(|it| it["status"].clone()).collect()
    }
}

#[tokio::test]
async fn a_stated_asset_must_be_that_of_the_reservation_or_of_each_part() {
    let venue = listed_venue();
    let end = |op, asset| json!({"op": op, "account": 10, "ref": 1, "amount": 5, "asset": asset});
    let settle = |quantity: Option<u64>, asset| {
        let mut item = json!({"seller": 10, "buyer": 11, "ref": 2});
        quantity.inspect(|&it| item["quantity"] = it.into());
        json!({"op": "settle", "items": [item], "asset": asset})
    };
    for tx in [end("release", 1), end("capture", 1), settle(None, 1)] {
        assert_refused(
            venue.broker(0, 0).post("/v1/transactions", json!({"txs": [tx]})).await,
            400,
            "malformed",
        );
    }
    venue.answer("activate|5").unwrap();
    let txs = json!([
        {"op": "reserve", "account": 10, "ref": 1, "to": 11, "asset": 1, "amount": 50},
        {"op": "instruct", "seller": 10, "buyer": 11, "ref": 2, "asset": 2, "quantity": 9, "partial": true,
         "settle_date": "2027-01-04", "held": true},
        end("release", 2), end("capture", 2), settle(Some(1), 1),
        end("release", 1), end("capture", 1), settle(Some(1), 2), settle(None, 1),
    ]);
    assert_eq!(
        venue.statuses(txs).await,
        json!(["ok", "ok", "mismatch", "mismatch", "mismatch", "ok", "ok", "on_hold", "on_hold"])
    );
    let [sheet, lines] = ["log.csv", "log.jsonl"].map(|name| {
        venue.answer(&format!("export|log|{name}")).unwrap();
        venue.answer(&format!("replay|{name}")).unwrap()
    });
    assert_eq!(sheet, lines);
}

#[test]
fn a_symbol_goes_to_the_venue_from_level_5_and_what_was_begun_below_it_can_be_repeated() {
    let venue = listed_venue();
    let capture = |id: &str| {
        venue.answer(&format!("reservation|capture|--account|10|--ref|1|--amount|3 EUR|--id|{id}"))
    };
    let ids = [(); 2].map(|()| keelhaul_client::new_id().to_string());
    let mut file = "op,account,ref,to,asset,amount\nreserve,10,1,11,EUR,100.00\n".to_owned();
    for (round, id) in ids.iter().enumerate() {
        for _ in 0..2 {
            file += "capture,10,1,,,1 EUR\nrelease,10,1,,,2 EUR\n";
            venue.submit_sheet(&file, "--as|1|--strict").unwrap();
        }
        capture(id).unwrap();
        if round == 0 {
            venue.answer("activate|5").unwrap();
        }
    }
    assert!(venue.submit_sheet(&file, "--as|1").unwrap().contains("Applied nothing now"));
    assert!(venue.submit_sheet(&file.replace("2 EUR", "4 EUR"), "--as|1").unwrap_err().contains("differs"));
    ids.iter().for_each(|id| _ = capture(id).unwrap());

    venue.answer("export|log|log.jsonl").unwrap();
    let log = venue.text("log.jsonl");
    let ends = log.lines().filter(|it| it.contains("capture") || it.contains("release"));
    assert_eq!(Vec::from_iter(ends.map(|it| it.contains(r#""asset":1"#))), [[false; 5], [true; 5]].concat());
}

#[tokio::test]
async fn no_coupon_can_be_declared_between_the_writing_of_the_tracks_and_their_submission() {
    let venue = Venue::funded().await.at_level(3).await;
    venue.apply(&bond(2, 10, json!({}))).await;
    let announce = json!({"op": "announce", "asset": 2, "record_date": "2028-01-15"});
    venue.apply(&[announce]).await;
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
    venue.answer("activate|5").unwrap();
    assert!(venue.text("track.jsonl").contains("2028-01-15"));

    let declare = json!({"op": "declare", "by": 1, "asset": 2, "rate": 1_000_000_000});
    let mut extra = declare.clone();
    extra["extra"] = true.into();
    assert_eq!(venue.statuses(json!([declare, extra])).await, json!(["wrong_kind", "ok"]));
    venue.answer("submit|track.jsonl|--stream|track|--strict").unwrap();
}
