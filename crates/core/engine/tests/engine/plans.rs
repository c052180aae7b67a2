//! Batches whose runners all read the state from before the first, in cases that random traffic seldom makes.

use keelhaul_clearing::{BrokerId, Seq, Status, Transaction, json};
use keelhaul_engine::{Book, Engine, Executed, Totals, Waiting, Workers};
use keelhaul_state::Serial;

use crate::differential::{genesis, pack};

const SETUP: &str = r#"
    {"op":"set_date","date":"2030-01-01"}
    {"op":"set_feature_level","level":4}
    {"op":"open_accounts","first":1,"count":3,"broker":1}
    {"op":"open_accounts","first":4,"count":1,"broker":2}
    {"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}
    {"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":3,"price":1000000}
    {"op":"issue","asset":1,"first":1,"count":4,"amount":1000}
    {"op":"issue","asset":2,"first":4,"amount":1000}
    {"op":"set_authority","account":4,"broker":1,"allowed":true,"limit":100}"#;

fn parse(lines: &str) -> Vec<Transaction> {
    lines
        .trim()
        .lines()
        .map(|line| json::parse(line.trim().as_bytes(), Some(BrokerId::VENUE)).unwrap())
        .collect()
}

/// Executes traffic on a book, which is split if batches have a size.
fn execute(book: &mut Book, traffic: &[Transaction], batch_size: Option<usize>) -> (Executed, Totals) {
    let mut waiting = Waiting::after(Seq(0));
    let mut engine = Engine::new(Workers::simulated(9.try_into().unwrap(), 0));
    (engine.switched_at, engine.blocks_switched_at) = (Some(Seq(0)), Some(Seq(0)));
    engine.batch_size = batch_size;
    waiting.push(traffic.to_vec());
    while !waiting.front().is_empty() {
        engine.expect(book, &waiting, Seq(u64::MAX));
        let first = waiting.seqs().start;
        let executed = engine.step(book, first, waiting.front()).executed as u64;
        waiting.pass(Seq(first.0 + executed - 1), &mut Vec::new());
    }
    // The workers end with the engine.
    book.whole_mut();
    (pack(&mut engine, &[traffic.len()]).remove(0), engine.totals())
}

/// Holds traffic to serial execution, in batches of a size, and its block to that of a whole book. Returns each one's status.
fn run(setup: &str, lines: &[String], batch_size: usize) -> (Vec<Status>, Totals) {
    let (mut serial, traffic) = (Serial::new(), parse(&lines.join("\n")));
    assert!(serial.execute_all(&parse(setup)).iter().all(|outcome| outcome.status == Status::Ok));
    let [mut book, mut whole] = [(); 2].map(|()| Book::new(serial.state().clone()));
    let (block, totals) = execute(&mut book, &traffic, Some(batch_size));
    let outcomes = Vec::from_iter(block.outcomes.iter());
    assert_eq!(outcomes, serial.execute_all(&traffic), "{lines:#?}");
    assert!(book.whole().writes().eq(serial.state().writes()), "{lines:#?}");
    assert!(block == execute(&mut whole, &traffic, None).0, "{lines:#?}");
    (outcomes.iter().map(|outcome| outcome.status).collect(), totals)
}

fn trade(by: &str, quantity: u32) -> String {
    format!(r#"{{"op":"trade",{by}"buyer":1,"seller":4,"asset":2,"quantity":{quantity},"price":1000000}}"#)
}

fn transfer(from: u32, to: u32, amount: u32) -> String {
    format!(r#"{{"op":"transfer","by":1,"from":{from},"to":{to},"asset":1,"amount":{amount}}}"#)
}

fn instruct(by: u32, reference: u32) -> String {
    format!(
        r#"{{"op":"instruct","by":{by},"seller":1,"buyer":2,"ref":{reference},"asset":2,"quantity":1,"cash_amount":1,"settle_date":"2030-01-01"}}"#
    )
}

#[test]
fn a_groups_trades_together_must_fit_what_is_left_of_a_limit() {
    let group = format!(r#"{{"op":"atomic","by":1,"txs":[{},{}]}}"#, trade("", 40), trade("", 40));
    for (earlier, status, planned) in [(20, Status::Ok, 2), (21, Status::OverLimit, 1)] {
        let (statuses, totals) = run(SETUP, &[trade(r#""by":1,"#, earlier), group.clone()], 1);
        assert_eq!((statuses, totals.planned), (vec![Status::Ok, status], planned));
    }
}

#[test]
fn each_split_is_counted_and_so_is_each_wait_for_all_its_writes() {
    let (mut book, waiting) = (genesis(), Waiting::after(Seq(0)));
    let mut engine = Engine::new(Workers::simulated(4.try_into().unwrap(), 0));
    for batch_size in [None, Some(16), Some(16), None, Some(16)] {
        engine.batch_size = batch_size;
        engine.expect(&mut book, &waiting, Seq(u64::MAX));
        assert_eq!(book.is_split(), batch_size.is_some());
        book.whole();
    }
    assert_eq!((engine.totals().splits, engine.totals().drains), (2, 2));
}

#[test]
fn the_first_reservation_of_all_binds_a_transfer_whose_runner_saw_it_fail() {
    let reserve = r#"{"op":"reserve","account":1,"ref":1,"to":2,"asset":1,"amount":1001}"#.to_owned();
    let (statuses, _) = run(SETUP, &[transfer(2, 1, 1), transfer(2, 3, 1), reserve, transfer(1, 2, 1)], 2);
    assert_eq!(statuses, [Status::Ok, Status::Ok, Status::Ok, Status::InsufficientFunds]);
}

#[test]
fn a_busy_balance_limit_or_count_spoils_no_plan_until_it_runs_out() {
    let setup = [SETUP, r#"{"op":"set_open_limit","broker":1,"limit":90}"#, &instruct(0, 1000)].join("\n");
    let traffic = |count| {
        Vec::from_iter(
            (0..count).flat_map(|it| [trade(r#""by":1,"#, 1), transfer(2, 1, 1), instruct(1, it + 1)]),
        )
    };
    let (statuses, totals) = run(&setup, &traffic(90), 16);
    assert!(statuses.iter().all(|&status| status == Status::Ok));
    assert_eq!((totals.planned, totals.far_reads), (3 * 90, 0));

    let (statuses, _) = run(&setup, &traffic(120), 16);
    assert_eq!(statuses.iter().filter(|&&status| status == Status::OverLimit).count(), 20 + 30);
}

#[test]
fn no_plan_outlives_a_rare_change_that_comes_just_before_it() {
    let before_level_4 = SETUP.replace(r#""level":4"#, r#""level":3"#);
    let wasm = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoGAQQAQgAL";
    let lines = format!(
        r#"{{"op":"install_rule","rule":1,"wasm":"{wasm}"}}
        {{"op":"set_rule","asset":2,"rule":1}}
        {{"op":"list_asset","asset":3,"symbol":"X","kind":"cash"}}
        {{"op":"list_asset","asset":4,"symbol":"X","kind":"cash"}}
        {{"op":"set_feature_level","level":4}}
        {{"op":"set_date_limit","days":1}}
        {{"op":"set_date","date":"2030-01-03"}}
        {{"op":"set_date_limit","days":60}}
        {{"op":"set_date","date":"2030-02-15"}}
        {{"op":"close_day","date":"2030-01-01"}}
        {{"op":"set_account","account":1,"broker":2}}
        {{"op":"set_account","account":5,"broker":2}}
        {{"op":"open_accounts","first":5,"count":1,"broker":1}}
        {{"op":"set_authority","account":1,"broker":3,"allowed":true}}
        {{"op":"set_authority","account":4,"broker":1,"allowed":false}}
        {{"op":"issue","asset":1,"first":5,"amount":1}}
        {{"op":"retire","asset":1,"account":1,"amount":1000}}"#
    );
    let others = [trade(r#""by":1,"#, 60), transfer(2, 1, 1), instruct(0, 1), instruct(1, 1)];
    let kinds = Vec::from_iter(lines.lines().map(str::to_owned).chain(others));
    for (first, second) in kinds.iter().flat_map(|first| kinds.iter().map(move |second| (first, second))) {
        for (setup, batch_size) in [(SETUP, 1), (SETUP, 2), (&before_level_4, 1)] {
            run(setup, &[first.clone(), second.clone()], batch_size);
        }
    }
}

/// A visit between two steps puts their writes into two phases, and a reader could be let in between those.
#[test]
fn the_whole_of_a_split_book_has_every_write_however_far_behind_its_workers_are() {
    let traffic = parse(&Vec::from_iter((1..=60).map(|it| transfer(1 + it % 3, 4, it % 7 + 1))).join("\n"));
    for seed in 0..40 {
        let mut serial = Serial::new();
        serial.execute_all(&parse(SETUP));
        let (mut book, mut waiting) = (Book::new(serial.state().clone()), Waiting::after(Seq(0)));
        let mut engine = Engine::new(Workers::simulated(9.try_into().unwrap(), seed));
        engine.batch_size = Some(2);
        waiting.push(traffic.clone());
        for (step, done) in (1..).zip((0..traffic.len()).step_by(2)) {
            engine.expect(&mut book, &waiting, Seq(u64::MAX));
            (0..seed).for_each(|_| engine.workers.scheduler().push(|| ()));
            let mut next = done;
            while next < done + 2 {
                next += engine.step(&mut book, Seq(next as u64 + 1), &traffic[next..done + 2]).executed;
            }
            waiting.pass(Seq(next as u64), &mut Vec::new());
            serial.execute_all(&traffic[done..next]);
            if step % 3 == 0 {
                assert!(book.whole().writes().eq(serial.state().writes()), "seed {seed}, after {next}");
            } else {
                book.visit(|_| ());
            }
        }
        assert!(book.is_split());
        book.whole_mut();
    }
}
