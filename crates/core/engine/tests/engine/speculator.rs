//! What an audit runs ahead is bounded by what that has saved it.

use std::num::NonZero;

use keelhaul_clearing::{BrokerId, Operation, RuleId, Seq, Status, Transaction};
use keelhaul_engine::{Speculator, Workers};
use keelhaul_rules::Module;
use keelhaul_state::Serial;

/// It costs 9,000,000 while the receiver holds cash, and otherwise next to nothing.
const RULE: &str = r#"(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64))) (memory 1)
    (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (local $n i32)
        (if (i64.eqz (call $balance (local.get 2) (i64.const 1))) (then (return (i64.const 0))))
        (loop (memory.fill (i32.const 0) (i32.const 0) (i32.const 60000))
            (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 150))))
        (i64.const 0)))"#;

fn parse(line: &str) -> Transaction {
    keelhaul_clearing::json::parse(line.as_bytes(), Some(BrokerId::VENUE)).unwrap()
}

fn transfer(by: u16, from: u32, to: u32, asset: u32) -> Transaction {
    parse(&format!(r#"{{"op":"transfer","by":{by},"from":{from},"to":{to},"asset":{asset},"amount":1}}"#))
}

#[test]
fn calls_that_are_slow_only_ahead_of_their_turn_soon_stop_being_run_ahead_and_other_brokers_calls_do_not() {
    let mut speculator = Speculator::new(Workers::simulated(NonZero::new(4).unwrap(), 1));
    let (mut serial, mut seq) = (Serial::new(), Seq(0));
    let mut execute = |speculator: &mut Speculator, batch: &[Transaction]| {
        for place in 0..batch.len() {
            seq.0 += 1;
            speculator.turn_to(serial.state(), seq, &batch[place..]);
            assert_eq!(serial.execute_knowing(&batch[place], speculator).status, Status::Ok);
        }
    };
    let module = Box::new(Module::new(wat::parse_str(RULE).unwrap().into()));
    let set_up = [
        Transaction { by: BrokerId::VENUE, operation: Operation::InstallRule { rule: RuleId(1), module } },
        parse(r#"{"op":"open_accounts","first":10,"count":2,"broker":1}"#),
        parse(r#"{"op":"open_accounts","first":20,"count":2,"broker":2}"#),
        parse(r#"{"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}"#),
        parse(r#"{"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":21,"price":1}"#),
        parse(r#"{"op":"issue","asset":1,"first":11,"amount":1}"#),
        parse(r#"{"op":"issue","asset":1,"first":21,"amount":1}"#),
        parse(r#"{"op":"issue","asset":2,"first":10,"amount":100000}"#),
        parse(r#"{"op":"issue","asset":2,"first":20,"amount":100000}"#),
        parse(r#"{"op":"set_rule","asset":2,"rule":1}"#),
    ];
    execute(&mut speculator, &set_up);

    let hostile =
        [vec![transfer(1, 11, 10, 1)], vec![transfer(1, 10, 11, 2); 800], vec![transfer(1, 10, 11, 1)]];
    let batch = [hostile.concat(), vec![transfer(2, 20, 21, 2); 20]].concat();
    (0..30).for_each(|_| execute(&mut speculator, &batch));
    assert_eq!(speculator.validated_count, 30 * 20);
    let wasted = speculator.attempt_count - speculator.validated_count;
    assert!(wasted < 100, "{wasted}");

    execute(&mut speculator, &vec![transfer(2, 20, 21, 2); 200]);
    assert_eq!(speculator.validated_count, 30 * 20 + 200, "broker 2 has earned more credit");
    (0..60).for_each(|_| execute(&mut speculator, &[transfer(1, 10, 11, 2)]));
    assert!(speculator.validated_count > 30 * 20 + 200, "broker 1 is tried again");
}
