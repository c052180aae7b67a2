//! What others do to a desk's instructions: net settlements, moves of accounts, and the broker's own API calls.

use keelhaul_amounts::common_ref;
use serde_json::{Value, json};

use super::{Desk, Prowide, delivery, list, receipt};
use crate::level_2::without_clerks;

fn item(seller: u32, buyer: u32, trade: &str, mut rest: Value) -> Value {
    (rest["seller"], rest["buyer"], rest["ref"]) =
        (seller.into(), buyer.into(), common_ref(trade).to_string().into());
    rest
}

#[tokio::test]
async fn each_item_of_a_net_settlement_is_confirmed_with_its_own_part_and_claim_in_any_version() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = list(without_clerks()).await;
    let (seller, buyer) = (Desk::new(&venue, 1), Desk::new(&venue, 2));
    let terms = json!({"op": "instruct", "by": 1, "asset": 2, "quantity": 100, "settle_date": "2028-01-14"});
    venue.apply(&[item(10, 11, "hidden", terms)]).await;
    for (version, trade, changes) in [
        ("09", "part", json!({"partial": "PART"})),
        ("10", "free", json!({"amount": null, "face": "1000"})),
        ("12", "whole", json!({"amount": "7"})),
    ] {
        let mut write =
            |half| prowide.write(&half, changes.clone()).replace("001.11", &format!("001.{version}"));
        seller.send(trade, write(delivery(trade)));
        buyer.send(trade, write(receipt(trade)));
    }
    seller.expect(prowide, &["Umtchd"; 3]);
    buyer.expect(prowide, &["Mtchd"; 3]);
    seller.expect(prowide, &["Mtchd"; 3]);
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
    venue.apply(&[json!({"op": "coupon", "asset": 2, "date": "2028-01-15", "outside": true})]).await;
    [&seller, &buyer].iter().for_each(|desk| assert_eq!(desk.answers(13).len(), 13));

    let items = [
        item(10, 20, "free", json!({})),
        item(10, 11, "hidden", json!({})),
        item(10, 20, "part", json!({"quantity": 200_000})),
        item(10, 20, "whole", json!({})),
    ];
    venue.apply(&[json!({"op": "settle", "by": 1, "items": items})]).await;
    for (desk, version) in [(&seller, "06"), (&buyer, "08")] {
        desk.expect(
            prowide,
            &[
                "CmonId=free|Pmt=FREE|SttldQty/Qty/FaceAmt=1000\n|Othr/Amt=20.00 EUR",
                "CmonId=part|PAIN|RmngToBeSttldQty/FaceAmt=3000\n|SttldAmt/Amt=1982.50 EUR|Othr/Amt=40.00 EUR",
                "CmonId=whole|SttldAmt/Amt=7.00 EUR|Othr/Amt=100.00 EUR",
            ],
        );
        let half = if desk.broker == 1 { delivery("part") } else { receipt("part") };
        desk.send(
            "x",
            prowide.write(&half, json!({"write": "sese.020"})).replace("001.07", &format!("001.{version}")),
        );
    }
    seller.expect(prowide, &["PdgCxl"]);
    buyer.expect(prowide, &["CxlReqd", "sese.024|PrcgSts/Canc", "sese.027|PrcgSts/Canc"]);
}

#[tokio::test]
async fn a_trade_that_the_api_has_instructed_is_not_instructed_again() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = list(without_clerks()).await;
    let desk = Desk::new(&venue, 1);
    let terms = json!({"op": "instruct", "by": 1, "asset": 2, "quantity": 500_000, "settle_date": "2028-01-14",
                       "reference": "S-own"});
    venue.apply(&[item(10, 11, "own", terms)]).await;
    desk.send("1", prowide.write(&delivery("own"), json!({"other": "11", "amount": null})));
    desk.expect(prowide, &["=IIND|already_exists"]);
    venue.apply(&[json!({"op": "settle", "by": 1, "items": [item(10, 11, "own", json!({}))]})]).await;
    desk.send("1", prowide.write(&delivery("own"), json!({"other": "11", "amount": null})));
    desk.expect(prowide, &[]);
}

#[tokio::test]
async fn an_instruction_whose_account_has_been_with_another_broker_is_told_once_that_it_gets_no_more_answers()
{
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = list(without_clerks()).await;
    let (seller, buyer) = (Desk::new(&venue, 1), Desk::new(&venue, 2));
    let trades = ["part", "gone"];
    trades.iter().for_each(|it| seller.send(it, prowide.write(&delivery(it), json!({"partial": "PART"}))));
    seller.expect(prowide, &["Umtchd"; 2]);
    trades.iter().for_each(|it| buyer.send(it, prowide.write(&receipt(it), json!({"partial": "PART"}))));
    buyer.expect(prowide, &["Mtchd"; 2]);
    seller.expect(prowide, &["Mtchd"; 2]);
    let carry = |broker: u16| json!({"op": "set_account", "account": 10, "broker": broker});
    let settle =
        |by: u16, trade, rest| json!({"op": "settle", "by": by, "items": [item(10, 20, trade, rest)]});
    venue
        .apply(&[carry(3), settle(3, "part", json!({"quantity": 200_000})), settle(3, "gone", json!({}))])
        .await;
    seller.send("1", prowide.write(&delivery("new"), json!({})));
    seller.send("2", prowide.write(&delivery("part"), json!({"partial": "PART"})));
    seller.send("3", prowide.write(&delivery("part"), json!({"write": "sese.020"})));
    seller.expect(prowide, &["S-new|=SAFE", "sese.027|Dnd|with another broker"]);
    venue.apply(&[carry(1), settle(1, "part", json!({"quantity": 100_000}))]).await;
    seller.expect(prowide, &["sese.024|CmonId=part|no more answers"]);
    venue.apply(&[settle(1, "part", json!({}))]).await;
    let rest = "CmonId=part|PARC|SttldQty/Qty/FaceAmt=2000\n|PrevslySttldQty/FaceAmt=3000\n|RmngToBeSttldQty/FaceAmt=0\n";
    buyer.expect(prowide, &["CmonId=part|PAIN", "CmonId=part|PAIN", "CmonId=gone", rest]);
    seller.expect(prowide, &[]);
}

#[tokio::test]
async fn a_larger_trade_that_took_an_instructions_place_while_its_account_was_away_is_not_taken_for_it() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = list(without_clerks()).await;
    let seller = Desk::new(&venue, 1);
    seller.send("1", prowide.write(&delivery("moved"), json!({})));
    seller.expect(prowide, &["Umtchd"]);
    let carry = |broker: u16| json!({"op": "set_account", "account": 10, "broker": broker});
    let larger = json!({"op": "instruct", "asset": 2, "quantity": 800_000, "settle_date": "2028-01-14"});
    let [cancel, larger] = [json!({"op": "cancel"}), larger].map(|it| item(10, 20, "moved", it));
    let settle = json!({"op": "settle", "items": [item(10, 20, "moved", json!({}))]});
    venue.apply(&[carry(3), cancel, larger, carry(1)]).await;
    seller.send("1", prowide.write(&delivery("moved"), json!({"write": "sese.020"})));
    seller.expect(prowide, &["sese.027|Dnd|with another broker"]);
    venue.apply(&[settle]).await;
    seller.expect(prowide, &["sese.024|no more answers"]);
}
