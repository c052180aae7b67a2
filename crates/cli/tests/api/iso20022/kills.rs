//! Each message is applied once and each answer written once, whatever is killed or sent again.

use std::{collections::BTreeMap, fs, process::Child, thread::sleep, time::Duration};

use keelhaul_protocol::Role;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;

use super::{Desk, Prowide, delivery, receipt, venue};

const TRADES: usize = 300;

struct Copy(Child);

impl Drop for Copy {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[tokio::test]
async fn kills_resends_and_second_copies_apply_and_answer_everything_once() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let mut venue = venue().await;
    // The last is the seller's too, as on another machine.
    let desks = [1, 2, 1].map(|broker| Desk::new(&venue, broker));
    let start = |place: usize| Copy(desks[place % 3].command().spawn().unwrap());
    let (mut copies, mut random) = (Vec::from_iter((0..5).map(start)), StdRng::seed_from_u64(76));
    let (mut sent, mut got) = (Vec::new(), [(); 3].map(|()| Vec::new()));
    for trade in 0..TRADES {
        let name = trade.to_string();
        let halves = [delivery(&name), receipt(&name)].map(|it| prowide.write(&it, json!({})));
        sent.push((halves, prowide.write(&delivery(&format!("bad-{trade}")), json!({"common": null}))));
        for (place, desk) in desks.iter().enumerate() {
            let (halves, bad) = &sent[random.random_range(0..=trade)];
            desk.send(&name, &sent[trade].0[place % 2]);
            desk.send(&format!("again-{trade}"), &halves[place % 2]);
            desk.send(&format!("bad-{trade}"), &sent[trade].1);
            desk.send(&format!("bad-again-{trade}"), bad);
            got[place].extend(desk.collect());
        }
        if trade == TRADES / 2 {
            venue.cluster.kill("gateway-1".parse().unwrap()).unwrap();
        }
        let place = random.random_range(0..copies.len());
        sleep(Duration::from_millis(random.random_range(0..50)));
        assert!(copies[place].0.try_wait().unwrap().is_none(), "a copy has ended by itself");
        copies[place] = start(place);
    }
    drop(copies);
    desks.iter().for_each(|desk| assert!(desk.command().arg("--once").status().unwrap().success()));
    let operator = venue.broker(0, 0);
    crate::until(async || {
        (operator.get("/v1/instructions").await.unwrap()["instructions"] == json!([])).then_some(())
    })
    .await;

    for (desk, got) in desks.iter().zip(&mut got) {
        got.extend(desk.answers(0));
        got.sort();
        let mut counts = BTreeMap::<_, usize>::new();
        for fields in got.iter().map(|(_, xml)| prowide.read(xml)) {
            for event in ["Rjctd/Rsn/Cd/Cd", "AckdAccptd", "/Mtchd", "SttldAmt/Amt=4956.25 EUR"] {
                if fields.iter().any(|it| it.contains(event)) {
                    *counts.entry((event, fields[1].clone())).or_default() += 1;
                }
            }
        }
        assert_eq!(counts.iter().find(|it| *it.1 != 1), None);
        assert_eq!(counts.len(), 4 * TRADES);
        let stream = venue.broker(desk.broker, 0).get("/v1/streams/iso20022").await.unwrap();
        assert_eq!(
            stream["next"].to_string().trim_matches('"'),
            (2 * TRADES + 1).to_string(),
            "each has a mark"
        );
    }
    let bought = operator.get("/v1/accounts/20").await.unwrap()["balances"]["2"].take();
    assert_eq!(bought, (TRADES * 500_000).to_string());

    // What the venue decided is the same from any copy, and again if a copy's own folder is lost.
    fs::remove_dir_all(desks[0].dir.path().join("out.state")).unwrap();
    got.iter_mut().for_each(|got| got.retain(|(_, xml)| !xml.contains("Rjctd")));
    assert!(got[0] == got[2] && got[0] == desks[0].answers(0));
}

/// Each trade is between the broker's own accounts, so that one which was applied twice would settle twice.
#[tokio::test]
async fn two_desks_with_their_own_messages_ride_out_lost_nodes_and_a_close_without_the_store() {
    let Some(prowide) = &mut Prowide::start() else { return };
    let mut venue = venue().await;
    let desks = [1, 1].map(|broker| Desk::new(&venue, broker));
    desks.iter().for_each(|desk| desk.expect(prowide, &[]));
    let mut copies = desks.each_ref().map(|desk| Copy(desk.command().spawn().unwrap()));
    let topology = venue.cluster.topology();
    let nodes = Vec::from_iter(topology.of(Role::Sequencer).chain(topology.of(Role::Resolver)));
    let [store, away] = ["store", "away"].map(|name| venue.dir.path().join(name));
    let mut trade = 0;
    let mut send = |count| {
        for _ in 0..count {
            let xml = prowide.write(&delivery(&trade.to_string()), json!({"other": "11", "amount": null}));
            desks[trade % 2].send(&trade.to_string(), xml);
            trade += 1;
            sleep(Duration::from_millis(20));
        }
    };
    for &node in &nodes {
        send(20);
        venue.cluster.kill(node).unwrap();
        send(20);
        venue.cluster.restart(node).unwrap();
        venue.cluster.wait_until_ready(&[node]).unwrap();
    }
    let operator = venue.broker(0, 0);
    let await_all = async |trades: usize| {
        let bonds = async || operator.get("/v1/accounts/11").await.unwrap()["balances"]["2"].take();
        crate::until(async || (bonds().await == json!((trades * 500_000).to_string())).then_some(())).await
    };
    await_all(40 * nodes.len()).await;
    fs::rename(&store, &away).unwrap();
    venue.apply(&[json!({"op": "close_day", "date": "2028-01-14"})]).await;
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
    venue.apply(&[json!({"op": "coupon", "asset": 2, "date": "2028-01-15", "outside": true})]).await;
    send(100);
    fs::rename(&away, &store).unwrap();
    await_all(trade).await;
    assert!(copies.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()), "a copy has ended by itself");
    drop(copies);

    let answers = desks.each_ref().map(|desk| desk.answers(2 * trade + 10));
    assert!(answers[0] == answers[1]);
    let count = |part: &str| answers[0].iter().filter(|it| it.1.contains(part)).count();
    assert_eq!(["AckdAccptd", "sese.025", "semt.002"].map(count), [trade, trade, 10]);
    assert_eq!(answers[0].len(), 2 * trade + 10);
    assert_eq!(count(&format!("<FaceAmt>{}<", 5_000 * 40 * nodes.len())), 1);
    assert_eq!(venue.broker(1, 0).get("/v1/streams/iso20022").await.unwrap()["next"], 2 * trade + 1);
}
