//! Whatever brokers may send can be taken back, and leaves no trace.

use std::num::NonZero;

use keelhaul_clearing::Seq;
use keelhaul_engine::{Book, Engine, Workers};
use keelhaul_state::Serial;
use keelhaul_workload::conflict;

use crate::differential::{genesis, pack};

#[test]
fn every_run_of_brokers_transactions_can_be_undone_and_then_executed_again() {
    for log in (0..3).flat_map(|seed| {
        [conflict::random, conflict::level_2, conflict::level_4].map(|make| make(seed, 3_000))
    }) {
        let mut engine = Engine::new(Workers::simulated(NonZero::<usize>::MIN, 0));
        let (mut book, mut outcomes, mut undone) = (genesis(), Vec::new(), 0);
        for run in log.chunk_by(|one, next| one.operation.is_venue_only() == next.operation.is_venue_only()) {
            let first = outcomes.len() as u64 + 1;
            let execute = |engine: &mut Engine, book: &mut Book| {
                let mut done = 0;
                while done < run.len() {
                    done += engine.step(book, Seq(first + done as u64), &run[done..]).executed;
                }
            };
            if !run[0].operation.is_venue_only() && book.catalog().rules_digest() != 0 {
                let before = Vec::from_iter(book.whole().writes());
                execute(&mut engine, &mut book);
                assert!(engine.can_undo_from(Seq(first)), "{run:?}");
                engine.undo(&mut book, run.len());
                assert!(book.whole().writes().eq(before), "{run:?}");
                undone += run.len();
            }
            execute(&mut engine, &mut book);
            outcomes.extend(pack(&mut engine, &[run.len()])[0].outcomes.iter());
        }
        assert!(undone > 1_000 && outcomes == Serial::new().execute_all(&log));
    }
}

#[test]
fn what_follows_the_first_set_rule_in_the_same_step_can_be_undone() {
    let wasm = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoaARgBAX8DQCAHQQFqIgdB8LLSAEkNAAtCAAs=";
    let log = [
        r#"{"op":"open_accounts","by":0,"first":1,"count":2,"broker":1}"#,
        r#"{"op":"list_asset","by":0,"asset":1,"symbol":"C","kind":"cash"}"#,
        r#"{"op":"list_asset","by":0,"asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1}"#,
        r#"{"op":"issue","by":0,"asset":1,"first":1,"amount":100}"#,
        &format!(r#"{{"op":"install_rule","by":0,"rule":1,"wasm":"{wasm}"}}"#),
        r#"{"op":"set_rule","by":0,"asset":2,"rule":1}"#,
        r#"{"op":"transfer","by":1,"from":1,"to":2,"asset":1,"amount":1}"#,
        r#"{"op":"set_authority","by":1,"account":1,"broker":2,"allowed":true}"#,
    ];
    let log = log.map(|line| keelhaul_clearing::json::parse(line.as_bytes(), None).unwrap());
    let mut engine = Engine::new(Workers::simulated(NonZero::<usize>::MIN, 0));
    let (mut book, mut serial) = (genesis(), Serial::new());
    assert_eq!(engine.step(&mut book, Seq(1), &log).executed, log.len());
    assert!(engine.can_undo_from(Seq(7)));
    engine.undo(&mut book, 2);
    serial.execute_all(&log[..6]);
    assert!(book.whole().writes().eq(serial.state().writes()));
}
