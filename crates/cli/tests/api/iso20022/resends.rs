//! A resend changes nothing, whichever copy takes it, and whatever has changed since.

use std::fs;

use serde_json::json;

use super::{Desk, Prowide, delivery, receipt, venue};

#[tokio::test]
async fn no_copy_accepts_a_message_that_was_rejected_for_a_cause_that_has_passed() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let desk = Desk::new(&venue, 1);
    let early = prowide.write(&delivery("early"), json!({"account": "29"}));
    let cancel = prowide.write(&delivery("late"), json!({"write": "sese.020", "header": "X-1"}));
    let resend = |desk: &Desk| [("1", &early), ("2", &cancel)].map(|(name, xml)| desk.send(name, xml));
    resend(&desk);
    desk.expect(prowide, &["TxId=S-early|=SAFE", "CxlReqRef=X-1|=NRGN"]);
    venue.apply(&[json!({"op": "set_account", "account": 29, "broker": 1})]).await;
    desk.send("3", prowide.write(&delivery("late"), json!({})));
    desk.expect(prowide, &["TxId=S-late|AckdAccptd"]);

    resend(&desk);
    desk.expect(prowide, &[]);
    let other = Desk::new(&venue, 1);
    resend(&other);
    other.expect(prowide, &["S-late|AckdAccptd", "S-early|Rjctd|a new TxId", "X-1|Rjctd|a new BizMsgIdr"]);

    desk.send("1", prowide.write(&delivery("early"), json!({"account": "29", "tx": "anew"})));
    desk.send("2", prowide.write(&delivery("late"), json!({"write": "sese.020", "header": "X-2"})));
    desk.expect(prowide, &["TxId=anew|AckdAccptd", "sese.024|S-late|PrcgSts/Canc", "X-2|PrcgSts/Canc"]);
}

#[tokio::test]
async fn a_resend_that_is_a_hard_link_to_the_first_file_is_put_away() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let desk = Desk::new(&venue, 1);
    let [kept, sent] = ["kept", "in/1"].map(|name| desk.dir.path().join(name));
    fs::write(&kept, prowide.write(&delivery("linked"), json!({}))).unwrap();
    for wanted in [&["AckdAccptd"][..], &[]] {
        fs::hard_link(&kept, &sent).unwrap();
        desk.expect(prowide, wanted);
        assert_eq!(fs::read_dir(desk.dir.path().join("in/.taken")).unwrap().count(), 0);
    }
}

#[tokio::test]
async fn answers_that_are_written_again_keep_their_names_though_their_text_has_changed() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let desk = Desk::new(&venue, 1);
    desk.expect(prowide, &[]);
    venue.apply(&[json!({"op": "close_day", "date": "2028-01-14"})]).await;
    desk.send("1", prowide.write(&delivery("after-the-close"), json!({})));
    let mut first = desk.answers(11);
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
    let accepted = prowide.write(&delivery("next-day"), json!({}));
    desk.send("2", &accepted);
    first.extend(desk.answers(1));

    fs::remove_dir_all(desk.dir.path().join("out.state")).unwrap();
    // The resend now names another buyer.
    fs::write(desk.dir.path().join("names.csv"), "name,account\nACME,10\n20,21\n").unwrap();
    desk.send("2", &accepted);
    assert!(desk.command().args(["--once", "--accounts", "names.csv"]).status().unwrap().success());
    let mut again = desk.collect();
    assert!(again.iter().any(|it| it.1.contains("ACME")));
    [&mut first, &mut again].iter_mut().for_each(|it| it.sort());
    assert_eq!(Vec::from_iter(again.iter().map(|it| &it.0)), Vec::from_iter(first.iter().map(|it| &it.0)));
}

#[tokio::test]
async fn a_hold_is_advised_whichever_side_came_first_and_the_venue_is_not_taken_for_the_other_side() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let (seller, buyer) = (Desk::new(&venue, 1), Desk::new(&venue, 2));
    buyer.send("1", prowide.write(&receipt("held"), json!({"held": true})));
    buyer.expect(prowide, &["=PREA"]);
    seller.send("1", prowide.write(&delivery("held"), json!({})));
    seller.expect(prowide, &["/Mtchd|=PRCY"]);
    let reference = keelhaul_amounts::common_ref("held").to_string();
    venue
        .apply(&[json!({"op": "set_hold", "seller": 10, "buyer": 20, "ref": reference, "held": true})])
        .await;
    venue.apply(&[json!({"op": "cancel", "seller": 10, "buyer": 20, "ref": reference})]).await;
    seller.expect(prowide, &["=PRSY|the venue holds it", "=CANS|the venue cancelled it"]);

    buyer.send("1", prowide.write(&receipt("held"), json!({"held": true, "tx": "again"})));
    buyer.answers(4);
    seller.send("1", prowide.write(&delivery("held"), json!({"held": true, "tx": "again"})));
    seller.expect(prowide, &["/Mtchd|=BOTH"]);
}
