//! A broker must not see a failed transaction of the venue's for an account that it got only later.

use std::collections::HashSet;

use keelhaul_clearing::{BrokerId, Status, Transaction, Unopened, View, files, json};
use keelhaul_state::Serial;

const VECTORS: [&str; 3] = [
    include_str!("../../../../../tests/vectors/basic.jsonl"),
    include_str!("../../../../../tests/vectors/level-2.jsonl"),
    include_str!("../../../../../tests/vectors/level-4.jsonl"),
];

#[test]
fn no_failure_passes_for_proof_that_an_unopened_account_was_open() {
    let start = [
        r#"{"op":"set_feature_level","level":4}"#,
        r#"{"op":"list_asset","asset":1,"symbol":"EUR","kind":"cash"}"#,
        r#"{"op":"close_day","date":"1970-01-01"}"#,
    ];
    let start = start.map(|line| json::parse(line.as_bytes(), Some(BrokerId::VENUE)).unwrap());
    let all = VECTORS.iter().flat_map(|it| files::read_transactions(it.as_bytes()).map(Result::unwrap));
    let mut statuses = HashSet::new();
    for transaction in all.map(|it| Transaction { by: BrokerId::VENUE, ..it }) {
        for count in 1..=start.len() {
            let mut serial = Serial::new();
            assert!(serial.execute_all(&start[..count]).iter().all(|it| it.status == Status::Ok));
            let (outcome, mut detail) = serial.execute_in_detail(&transaction);
            if outcome.status == Status::Ok {
                continue;
            }
            Unopened::note(&transaction, outcome.status, serial.state(), &mut detail);
            for account in transaction.named_accounts().flat_map(|(first, count)| first.range(count.min(3))) {
                assert_eq!(
                    Unopened::was_open(&transaction, outcome.status, detail.as_ref(), account),
                    serial.state().account(account).is_some(),
                    "{account:?} after {outcome:?} of {transaction:?}"
                );
                statuses.insert(outcome.status);
            }
        }
    }
    assert!(statuses.is_superset(&[Status::DayClosed, Status::UnknownAsset, Status::UnknownAccount].into()));
}
