//! Proofs of keyed rows, and of their absence.

use keelhaul_clearing::{AccountId, BrokerId, Record, Ref, Reservation, RowKey, Table, View, json};
use keelhaul_state::{RowProof, Serial};
use keelhaul_workload::conflict;

/// Rows of every kind, and enough reservations of account 5000, those with even refs, to split a list many times.
fn venue() -> Serial {
    let mut serial = Serial::new();
    serial.execute_all(&conflict::level_2(3, 3_000));
    let set_up = [
        r#"{"op":"open_accounts","first":5000,"count":2,"broker":1}"#.to_owned(),
        r#"{"op":"list_asset","asset":5000,"symbol":"C","kind":"cash"}"#.to_owned(),
        r#"{"op":"issue","asset":5000,"first":5000,"amount":1000}"#.to_owned(),
    ];
    let reserve =
        |it| format!(r#"{{"op":"reserve","account":5000,"ref":{it},"to":5001,"asset":5000,"amount":1}}"#);
    for line in set_up.into_iter().chain((0..400).step_by(2).map(reserve)) {
        serial.execute(&json::parse(line.as_bytes(), Some(BrokerId::VENUE)).unwrap());
    }
    serial
}

fn reservation(reference: u64) -> RowKey {
    Reservation::key((AccountId(5000), Ref(reference)))
}

#[test]
fn a_proof_shows_its_row_or_that_there_is_none_and_nothing_false_of_any_other() {
    let mut serial = venue();
    let (root, state) = (serial.root(), serial.state().clone());
    let mut keys = Vec::from_iter((0..400).step_by(3).map(reservation));
    for &table in Table::ALL {
        keys.extend(state.partition_rows(0, table, 0..=u128::MAX).take(8).map(|(key, _)| key));
        keys.extend([5000, 777_777].map(|owner| RowKey::first(table, owner)));
    }
    assert!(keys.iter().filter(|&&key| state.row(key).is_some()).count() > 80);
    for &key in &keys {
        let proof = serial.prove_row(key);
        assert_eq!(proof.verify(key, &root), Some(state.row(key).unwrap_or_default()));
        for &other in &keys {
            assert!(
                proof.verify(other, &root).is_none_or(|shown| shown == state.row(other).unwrap_or_default())
            );
        }
    }
}

#[test]
fn a_rows_proof_with_any_byte_changed_fails() {
    let (mut serial, key) = (venue(), reservation(70));
    let (root, bytes) = (serial.root(), postcard::to_stdvec(&serial.prove_row(key)).unwrap());
    for place in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[place] ^= 1;
        assert!(!postcard::from_bytes::<RowProof>(&changed).is_ok_and(|it| it.verify(key, &root).is_some()));
    }
}
