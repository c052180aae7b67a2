//! Which ids a gap from the base ledger leaves in doubt.

use keelhaul_protocol::{RequestId, Timestamp};
use serde_json::json;

use super::*;
use crate::clocks::{WrongClock, post};

#[test]
fn a_gap_keeps_its_ids_and_no_others_whatever_the_clock_of_the_machine_that_recovers() {
    let id_at = |ms| RequestId::new(Timestamp::now().0.saturating_add_signed(ms), rand::random()).to_string();
    let send = |cluster: &LocalCluster, id: &str, date: &str| {
        post(
            cluster,
            0,
            None,
            "/v1/transactions",
            json!({"id": id, "txs": [{"op": "set_date", "date": date}]}),
        )
    };
    let venue = Venue::new();
    let cluster = venue.start();
    let connection = Connection::new(&cluster.manifest());
    await_settlement(&connection, venue.submit(&connection, 3_000));
    drop(cluster);
    copy(&venue.path("store"), &venue.path("earlier"));
    let cluster = venue.start();
    // The id is too late to have been applied before the gap.
    thread::sleep(Duration::from_secs(2));
    let id = id_at(8_000);
    until("it is applied", || send(&cluster, &id, "2031-01-01")["results"][0]["seq"] == "3001");
    await_settlement(&Connection::new(&cluster.manifest()), 3_001);
    drop(cluster);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    fs::remove_dir_all(venue.path("store")).unwrap();
    copy(&venue.path("earlier"), &venue.path("store"));

    let slow = WrongClock::new("recover", -300);
    let arguments = "recover --dir . --confirm --take-over".split(' ');
    assert!(Command::new(slow.program()).args(arguments).current_dir(&venue.dir).status().unwrap().success());
    let cluster = venue.start();
    await_settlement(&Connection::new(&cluster.manifest()), 3_001);
    until("a fresh id is taken", || send(&cluster, &id_at(9_000), "2031-01-02")["error"].is_null());
    assert_eq!(send(&cluster, &id, "2031-01-01")["error"]["code"], "unavailable");
    until("an id from before the venue has expired", || {
        send(&cluster, &id_at(-86_400_000), "2031-01-03")["error"]["code"] == "expired"
    });
}

#[test]
fn a_recovery_at_once_after_a_gap_doubts_an_id_that_led_by_all_that_is_allowed_and_no_fresh_one() {
    let id_at = |ms| RequestId::new(Timestamp::now().0 + ms, rand::random()).to_string();
    let send = |cluster: &LocalCluster, id: &str| {
        let body = json!({"id": id, "txs": [{"op": "set_date", "date": "2031-01-01"}]});
        post(cluster, 0, None, "/v1/transactions", body)
    };
    let venue = Venue::new();
    let (cluster, ahead) = (venue.start(), id_at(RequestId::LEAD_MAX.as_millis() as u64));
    until("it is applied", || send(&cluster, &ahead)["results"][0]["seq"] == "1");
    await_settlement(&Connection::new(&cluster.manifest()), 1);
    drop(cluster);
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    for folder in ["store/backup", "store/transactions"] {
        fs::remove_dir_all(venue.path(folder)).unwrap();
    }

    assert_eq!(venue.recover()["bridged"], json!([{"first": 1, "last": 1, "from_ledger": true}]));
    let (cluster, fresh) = (venue.start(), id_at(0));
    until("the fresh id is taken", || send(&cluster, &fresh)["results"][0]["seq"] == "2");
    let answer = send(&cluster, &ahead);
    assert_eq!(answer["error"]["code"], "unavailable", "{answer}");
}
