//! A venue that 0.4.0 has recovered with a stretch from the base ledger. tests/golden/make-venue-after-a-gap made it.

use serde_json::json;

use super::{
    answers::{Desk, new_id, on, payments},
    *,
};
use crate::kept_venues::{migrate, unpack};

fn recovered_by_0_4() -> Venue {
    let dir = unpack(&keelhaul_golden::folder().join("venue-0.4.0-after-a-gap.tgz"));
    Venue { dir, transactions: Vec::new(), outcomes: Vec::new() }
}

/// Broker 1 sent these in 0.4's gap.
fn assert_the_gap_is_not_paid_again(venue: &Venue, desk: &Desk) {
    let id = fs::read_to_string(venue.path("lost-id")).unwrap();
    for (reference, amount) in [(on("desk", 2), 3), (on("late", 1), 4), (json!({"id": id}), 5)] {
        for amount in [amount, 99] {
            desk.assert_unknown("transactions", Some(payments(1, reference.clone(), &[amount])));
        }
    }
    for path in ["streams/desk", "streams/late", &format!("requests/{id}")] {
        desk.assert_unknown(path, None);
    }
}

fn lose(venue: &Venue, folders: &[&str]) {
    venue.destroy(&[SEQUENCERS, ARCHIVES].concat());
    folders.iter().try_for_each(|it| fs::remove_dir_all(venue.path("store").join(it))).unwrap();
}

#[test]
fn the_doubts_of_0_4_outlast_the_switch_and_a_later_gap_adds_none() {
    let venue = recovered_by_0_4();
    let go_on = |desk: &Desk, number| {
        assert_the_gap_is_not_paid_again(&venue, desk);
        desk.pay(2, on("idle", number), &[100 + number]);
        desk.pay(1, on(&format!("new-{number}"), 1), &[200 + number]);
        desk.settle(&desk.pay(1, on("new", number), &[300 + number]))
    };
    migrate(&venue.dir);
    let desk = Desk::resume(&venue);
    go_on(&desk, 2);
    desk.pay(1, on("alike", 1), &[3]);
    desk.pay(1, json!({"id": new_id()}), &[5]);
    let last = go_on(&desk, 3);
    drop(desk);

    lose(&venue, &["backup/1/pieces", "transactions", "legs", "index"]);
    let report = venue.recover();
    assert_eq!((kept(&report), &report["are_all_ids_lost"]), (last, &json!(false)));
    let desk = Desk::resume(&venue);
    assert_eq!(desk.pay(1, on("new", 3), &[303])["replayed"], true);
    assert_eq!(go_on(&desk, 4), last + 3);
}

#[test]
fn a_history_that_ends_without_annexes_closes_every_id_and_stream_that_it_might_hold() {
    let venue = recovered_by_0_4();
    lose(&venue, &["backup", "transactions", "legs", "index"]);
    let before = contents(venue.dir.path());
    assert_eq!(recover(&venue.dir, "")["unsigned"], json!({"first": 1, "last": 10}));
    for flags in [" --confirm --take-over", " --confirm --take-over --accept-unsigned-through 9"] {
        assert!(failure(&mut recover_command(&venue.dir, flags)).contains("--accept-unsigned-through 10"));
    }
    assert!(contents(venue.dir.path()) == before, "nothing unsigned is adopted without the operator's word");
    let report = recover(&venue.dir, " --confirm --take-over --accept-unsigned-through 10");
    for again in [venue.recover(), venue.recover()] {
        for field in ["bridged", "unsigned", "streams_lost_through", "are_all_ids_lost"] {
            assert_eq!(again[field], report[field], "a repeat tells of {field} too");
        }
    }
    assert_eq!([&report["streams_lost_through"], &report["are_all_ids_lost"]], [&json!(10), &json!(true)]);
    let desk = Desk::resume(&venue);
    assert_the_gap_is_not_paid_again(&venue, &desk);
    for reference in [on("new", 1), on("new", 2), on("another", 1), json!({"id": new_id()})] {
        desk.assert_unknown("transactions", Some(payments(1, reference, &[6])));
    }
    assert_eq!(desk.settle(&desk.pay(1, on("after-10-desk", 1), &[6])), 11);
    drop(desk);

    let now = keelhaul_protocol::Timestamp::now();
    let report = recover(&venue.dir, &format!(" --confirm --take-over --ids-made-by {now}"));
    assert_eq!(report["are_all_ids_lost"], false);
    assert!(report["unsigned"].is_null(), "the venue has run since");
    let desk = Desk::resume(&venue);
    assert_the_gap_is_not_paid_again(&venue, &desk);
    desk.pay(1, on("after-10-desk", 2), &[7]);
    assert_eq!(desk.settle(&desk.pay(1, json!({"id": new_id()}), &[8])), 13);
}
