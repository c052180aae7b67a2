//! How many of the state's rows and authorities a request passes, at two sizes, wherever it can be executed.

pub(crate) mod operations;

use keelhaul_clearing::{Seq, Status, Transaction, execute};
use keelhaul_engine::{Book, Engine, Waiting, Workers};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{Serial, State, visits};
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};

use super::{Changes, Overlay};
use crate::read_service::tests::parse;

const FIRST: u32 = 1_000;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Order {
    Ascending,
    Descending,
    Random,
}

impl Order {
    pub const ALL: [Self; 3] = [Self::Ascending, Self::Descending, Self::Random];

    /// Every other number from the first on.
    fn every_other(self, first: u32, count: u32) -> impl Iterator<Item = u32> {
        let mut all = Vec::from_iter((0..count).map(|place| first + 2 * place));
        match self {
            Self::Ascending => {}
            Self::Descending => all.reverse(),
            Self::Random => all.shuffle(&mut SmallRng::seed_from_u64(1)),
        }
        all.into_iter()
    }
}

/// A state, and a request that removes much of it.
type Scene = (Serial, Vec<Transaction>);

fn run(serial: &mut Serial, lines: impl IntoIterator<Item = String>) {
    lines.into_iter().for_each(|line| assert_eq!(serial.execute(&parse(&line)).status, Status::Ok, "{line}"));
}

fn pay(asset: u32, account: u32) -> String {
    format!(r#"{{"op":"pay_holders","asset":{asset},"first":{account},"count":1}}"#)
}

/// Funds 2 and 3 are paying account 1, and fund 2 has a paid range for each of so many accounts.
fn paying(ranges: u32) -> Serial {
    let mut serial = Serial::new();
    let opening = r#"{"op":"set_date","date":"2030-01-01"}
        {"op":"set_feature_level","level":2}
        {"op":"open_accounts","first":1,"count":2,"broker":1}
        {"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}
        {"op":"issue","asset":1,"first":2,"amount":1000000000}"#;
    run(&mut serial, opening.lines().map(str::to_owned));
    for asset in [2, 3] {
        let lines = format!(
            r#"{{"op":"list_asset","asset":{asset},"symbol":"F{asset}","kind":"fund","cash":1,"issuer":2,"price":1}}
            {{"op":"issue","asset":{asset},"first":1,"amount":1000000}}
            {{"op":"announce","asset":{asset},"record_date":"2030-01-01"}}
            {{"op":"declare","asset":{asset},"rate":1000}}"#
        );
        run(&mut serial, lines.lines().map(str::to_owned));
    }
    let open = |first| format!(r#"{{"op":"open_accounts","first":{first},"count":1000,"broker":1}}"#);
    run(&mut serial, (FIRST..FIRST + 2 * ranges).step_by(1000).map(open));
    run(&mut serial, Order::Ascending.every_other(FIRST, ranges).map(|account| pay(2, account)));
    serial
}

pub(crate) fn transfers_join_ranges(size: u32, order: Order) -> Scene {
    let gift = |to| format!(r#"{{"op":"transfer","from":1,"to":{to},"asset":2,"amount":1}}"#);
    (paying(4 * size), in_groups(order.every_other(FIRST + 1, 4 * size).map(gift)))
}

/// Each has a sender of its own, whose entitlement must be kept.
pub(crate) fn holders_join_ranges(count: u32) -> Scene {
    let (mut serial, senders) = (paying(0), FIRST + 2 * count);
    let open = |first| format!(r#"{{"op":"open_accounts","first":{first},"count":1000,"broker":1}}"#);
    run(&mut serial, (FIRST..senders + count).step_by(1000).map(open));
    let fund = r#"{"op":"list_asset","asset":4,"symbol":"F4","kind":"fund","cash":1,"issuer":2,"price":1}"#;
    let issue = |first| format!(r#"{{"op":"issue","asset":4,"first":{first},"count":1000,"amount":9}}"#);
    let event = r#"{"op":"announce","asset":4,"record_date":"2030-01-01"}
        {"op":"declare","asset":4,"rate":1000}"#;
    run(
        &mut serial,
        [fund.to_owned()].into_iter().chain((senders..senders + count).step_by(1000).map(issue)),
    );
    run(&mut serial, event.lines().map(str::to_owned));
    run(&mut serial, Order::Ascending.every_other(FIRST, count).map(|account| pay(4, account)));
    let gift = |(from, to)| format!(r#"{{"op":"transfer","from":{from},"to":{to},"asset":4,"amount":1}}"#);
    (serial, in_groups((senders..).zip(Order::Random.every_other(FIRST + 1, count)).map(gift)))
}

fn in_groups(lines: impl Iterator<Item = String>) -> Vec<Transaction> {
    let group = |lines: &[String]| parse(&format!(r#"{{"op":"atomic","txs":[{}]}}"#, lines.join(",")));
    Vec::from_iter(lines).chunks(16).map(group).collect()
}

fn payments_join_ranges(size: u32, order: Order) -> Scene {
    (paying(size), order.every_other(FIRST + 1, size).map(|account| parse(&pay(2, account))).collect())
}

pub(crate) fn payments_collect_garbage(size: u32, order: Order) -> Scene {
    let mut serial = paying(32 * size);
    run(&mut serial, [pay(2, 1)]);
    (serial, order.every_other(FIRST, size).map(|account| parse(&pay(3, account))).collect())
}

fn moves_end_authorities(size: u32, order: Order) -> Scene {
    let mut serial = paying(0);
    let allow = |broker| format!(r#"{{"op":"set_authority","account":1,"broker":{broker},"allowed":true}}"#);
    run(&mut serial, order.every_other(10, size).map(allow));
    let moves =
        order.every_other(2, size).map(|to| format!(r#"{{"op":"set_account","account":1,"broker":{to}}}"#));
    (serial, moves.map(|line| parse(&line)).collect())
}

#[derive(Clone, Copy, Debug)]
enum Place {
    DryRun,
    Whole,
    Split,
}

/// Executes a request, which must come to what it does one transaction at a time. It also says how much of it was leased.
fn count_visits(place: Place, before: &State, request: &[Transaction], after: &State) -> (u64, usize) {
    let (mut book, mut waiting) = (Book::new(before.clone()), Waiting::after(Seq(0)));
    let began = visits();
    if let Place::DryRun = place {
        let (mut view, mut runner) = (Overlay::new(before, Changes::default()), Runner::new());
        assert!(request.iter().all(|it| execute(it, &mut view, &mut runner).status == Status::Ok));
        return (visits() - began, 0);
    }
    // Simulated workers do their jobs on this thread.
    let mut engine = Engine::new(Workers::simulated(9.try_into().unwrap(), 0));
    if let Place::Split = place {
        engine.batch_size = Some(256);
    }
    waiting.push(request.to_vec());
    while !waiting.front().is_empty() {
        engine.expect(&mut book, &waiting, Seq(u64::MAX));
        let first = waiting.seqs().start;
        let executed = engine.step(&mut book, first, waiting.front()).executed as u64;
        waiting.pass(Seq(first.0 + executed - 1), &mut Vec::new());
    }
    let count = visits() - began;
    assert!(book.whole_mut().writes().eq(after.writes()));
    (count, engine.totals().leased as usize)
}

fn assert_linear(scene: fn(u32, Order) -> Scene) {
    let (mut counts, mut is_linear) = (String::new(), true);
    for order in Order::ALL {
        let [small, large] = [100, 1_000].map(|size| {
            let (mut serial, request) = scene(size, order);
            let before = serial.state().clone();
            assert!(serial.execute_all(&request).iter().all(|outcome| outcome.status == Status::Ok));
            [Place::DryRun, Place::Whole, Place::Split].map(|place| {
                let (count, leased) = count_visits(place, &before, &request, serial.state());
                assert_eq!(leased, if let Place::Split = place { request.len() } else { 0 });
                (place, count)
            })
        });
        for ((place, small), (_, large)) in small.into_iter().zip(large) {
            counts += &format!("{order:?}, {place:?}: {small}, then {large}\n");
            // On a split book, both a runner and the ordered stage may do the work, or only one of them.
            is_linear &= !cfg!(debug_assertions) || (1..=20 * small).contains(&large);
        }
    }
    println!("{counts}");
    assert!(is_linear, "ten times the request passes far more than ten times as much");
}

#[test]
fn transfers_that_join_paid_ranges_take_linear_work() {
    assert_linear(transfers_join_ranges);
}

#[test]
fn payments_that_join_paid_ranges_take_linear_work() {
    assert_linear(payments_join_ranges);
}

#[test]
fn payments_that_remove_an_ended_events_ranges_take_linear_work() {
    assert_linear(payments_collect_garbage);
}

#[test]
fn moves_of_an_account_with_many_authorities_take_linear_work() {
    assert_linear(moves_end_authorities);
}
