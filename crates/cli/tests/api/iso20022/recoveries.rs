//! Resends and answers after the venue has been recovered.

use std::{fs, path::Path, process::Command};

use keelhaul_node::{LocalCluster, Options};
use serde_json::{Value, json};

use super::{Desk, Prowide, delivery, receipt, venue};
use crate::{PROGRAM, Venue, until};

impl Venue {
    /// Stops it once all is safe, does something to its folder, and starts it again.
    async fn stopped_for(self, work: impl FnOnce(&Path)) -> Self {
        let operator = self.broker(0, 0);
        let last = operator.stage("executed").await;
        until(async || {
            (operator.stage("final").await.min(operator.stage("stored").await) >= last).then_some(())
        })
        .await;
        let Self { cluster, dir, .. } = self;
        drop(cluster);
        work(dir.path());
        let cluster = LocalCluster::start(Path::new(PROGRAM), dir.path(), Options::default()).unwrap();
        Self { manifest: cluster.manifest(), cluster, dir }
    }

    async fn bonds(&self, account: u32) -> Value {
        self.broker(0, 0).get(&format!("/v1/accounts/{account}")).await.unwrap()["balances"]["2"].take()
    }
}

/// Loses the sequencers' and archives' disks, and these folders of the store.
fn recover_without(dir: &Path, folders: &[&str]) {
    let disks = (0..3).flat_map(|it| [format!("data/sequencer-{it}"), format!("data/archive-{it}")]);
    let lost = disks.chain(folders.iter().map(|it| format!("store/{it}")));
    lost.for_each(|it| fs::remove_dir_all(dir.join(it)).unwrap());
    let mut recover = Command::new(PROGRAM);
    recover.args(["recover", "--dir", ".", "--confirm", "--take-over"]).current_dir(dir);
    let output = recover.env("KEELHAUL_TEST_VENUE_IS_DEAD", "1").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn resend_all_after_losing(folders: &[&str]) {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let (seller, buyer) = (Desk::new(&venue, 1), Desk::new(&venue, 2));
    let own = json!({"other": "11", "amount": null});
    let messages = [
        prowide.write(&delivery("own"), own.clone()),
        prowide.write(&delivery("sold"), json!({})),
        prowide.write(&delivery("open"), json!({})),
        prowide.write(&delivery("open"), json!({"tx": "S-duplicate"})),
        prowide.write(&delivery("stranger"), json!({"other": "99"})),
        prowide.write(&delivery("dropped"), json!({})),
    ];
    let send_all =
        |desk: &Desk| messages.iter().enumerate().for_each(|(place, it)| desk.send(&place.to_string(), it));
    send_all(&seller);
    let mut first = seller.answers(7);
    buyer.send("1", prowide.write(&receipt("sold"), json!({})));
    buyer.expect(prowide, &["AckdAccptd", "sese.025"]);
    venue.apply(&[json!({"op": "cancel", "by": 1, "seller": 10, "buyer": 20, "ref": keelhaul_amounts::common_ref("dropped").to_string()})]).await;
    first.extend(seller.answers(3));
    venue.apply(&[json!({"op": "close_day", "date": "2028-01-14"})]).await;
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
    venue.apply(&[json!({"op": "coupon", "asset": 2, "date": "2028-01-15", "outside": true})]).await;
    first.extend(seller.answers(10));
    first.sort();
    assert_eq!(first.len(), 20);

    let venue = venue.stopped_for(|dir| recover_without(dir, folders)).await;
    send_all(&seller);
    seller.expect(prowide, &[]);
    let anew = Desk::new(&venue, 1);
    send_all(&anew);
    let again = anew.answers(0);
    let stream = venue.broker(1, 0).get("/v1/streams/iso20022").await.unwrap();
    assert_eq!(
        (&stream["next"], venue.bonds(11).await),
        (&json!(13), json!("500000")),
        "six, each with a mark"
    );
    assert_eq!(again, first);
    send_all(&anew);
    anew.expect(prowide, &[]);

    // What was open is still followed, and another trade with the same terms is no resend.
    buyer.send("2", prowide.write(&receipt("open"), json!({})));
    buyer.answers(12);
    anew.expect(prowide, &["TxId=S-open|Mtchd", "sese.025|TxId=S-open"]);
    anew.send("new", prowide.write(&delivery("own"), json!({"tx": "S-new", "other": "11", "amount": null})));
    anew.expect(prowide, &["TxId=S-new|AckdAccptd", "sese.025|TxId=S-new"]);
}

#[tokio::test]
async fn after_a_recovery_from_the_tables_a_resend_gets_its_first_answers() {
    resend_all_after_losing(&["backup"]).await;
}

#[tokio::test]
async fn after_a_recovery_from_the_ledger_alone_a_resend_gets_its_first_answers() {
    resend_all_after_losing(&["backup", "transactions", "legs"]).await;
}

#[tokio::test]
async fn after_a_lost_tail_the_command_stops_and_then_a_resend_of_everything_applies_only_what_was_lost() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let desk = Desk::new(&venue, 1);
    let [kept, lost] =
        ["kept", "lost"].map(|it| prowide.write(&delivery(it), json!({"other": "11", "amount": null})));
    desk.send("1", &kept);
    let first = desk.answers(2);
    let shell = |dir: &Path, line| {
        assert!(Command::new("sh").args(["-c", line]).current_dir(dir).status().unwrap().success())
    };
    let venue = venue.stopped_for(|dir| shell(dir, "mkdir old && cp -R data store old")).await;
    desk.send("2", &lost);
    desk.expect(prowide, &["S-lost|AckdAccptd", "S-lost|sese.025"]);
    let venue = venue
        .stopped_for(|dir| {
            shell(dir, "rm -R data store && mv old/* . && rmdir old");
            recover_without(dir, &[]);
        })
        .await;

    desk.send("1", &kept);
    desk.send("2", &lost);
    let refusal = desk.command().arg("--once").output().unwrap();
    let said = String::from_utf8(refusal.stderr).unwrap();
    assert!(!refusal.status.success() && said.contains("remove") && said.contains("out.state"), "{said}");
    fs::remove_dir_all(desk.dir.path().join("out.state")).unwrap();
    let again = desk.answers(4);
    assert_eq!((&again[..2], again.len(), venue.bonds(11).await), (&first[..], 4, json!("1000000")));
}

#[tokio::test]
async fn after_a_recovery_from_the_ledger_alone_each_of_several_equal_messages_finds_its_own_entry() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let venue = venue().await;
    let desk = Desk::new(&venue, 1);
    let [cancelled, open] =
        ["first", "second"].map(|tx| prowide.write(&delivery("twice"), json!({"tx": tx})));
    let mut own_half = |half, changes| prowide.write(&half, changes);
    let needless = own_half(receipt("own"), json!({"account": "11", "amount": null}));
    let unsent = own_half(receipt("own"), json!({"account": "11", "amount": null, "tx": "unsent"}));
    let own = own_half(delivery("own"), json!({"other": "11", "amount": null}));
    desk.send("1", &cancelled);
    desk.send("2", prowide.write(&delivery("twice"), json!({"write": "sese.020", "tx": "first"})));
    desk.answers(3);
    [&open, &needless, &own].iter().enumerate().for_each(|(place, it)| desk.send(&place.to_string(), it));
    desk.answers(4);

    let venue = venue.stopped_for(|dir| recover_without(dir, &["backup", "transactions", "legs"])).await;
    let desk = Desk::new(&venue, 1);
    [&open, &needless, &unsent, &own]
        .iter()
        .enumerate()
        .for_each(|(place, it)| desk.send(&place.to_string(), it));
    let rejections = ["TxId=B-own|Rjctd", "TxId=unsent|Rjctd"];
    desk.expect(
        prowide,
        &[["TxId=second|Umtchd", "TxId=S-own|AckdAccptd", "TxId=S-own|sese.025"].as_slice(), &rejections]
            .concat(),
    );
    desk.send("1", prowide.write(&delivery("twice"), json!({"tx": "third"})));
    desk.expect(prowide, &["TxId=third|already_exists"]);
    desk.send("1", cancelled.replace("001.11", "001.12"));
    desk.expect(prowide, &["TxId=first|AckdAccptd", "TxId=first|PrcgSts/Canc"]);
    assert_eq!(venue.bonds(11).await, "500000");

    let buyer = Desk::new(&venue, 2);
    buyer.send("1", prowide.write(&receipt("twice"), json!({})));
    buyer.answers(2);
    desk.expect(prowide, &["TxId=second|Mtchd", "TxId=second|sese.025"]);
}
