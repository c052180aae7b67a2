use std::cell::Cell;

use keelhaul_protocol::{Message, NodeId, Time};
use keelhaul_state::Serial;

use super::*;
use crate::{overlay::growth, read_service::tests::parse};

const TRAPS: u32 = 1;
const NEVER_ENDS: u32 = 2;
const TRAPS_LATE: u32 = 3;
const RETURNS: u32 = 4;
/// It reads the receiver's balance, costs 7,700,000, and denies with a reason that shows that balance.
pub(crate) const READS: u32 = 5;

/// A machine that pauses whenever a clock is read. Like some virtual ones, it counts that as processor time.
#[derive(Default)]
struct Pausing(Cell<Time>);

impl Io for Pausing {
    fn now(&self) -> Time {
        self.0.replace(self.0.get() + TIME_MAX)
    }

    fn send(&mut self, _: NodeId, _: Message) {}

    fn random(&mut self) -> u64 {
        0
    }
}

pub(crate) fn venue() -> Serial {
    let rule = format!(
        r#"(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
            (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (local $n i32)
            (if (i64.eq (local.get 4) (i64.const {TRAPS})) (then (unreachable)))
            (if (i64.eq (local.get 4) (i64.const {NEVER_ENDS})) (then (loop (br 0))))
            (if (i64.eq (local.get 4) (i64.const {TRAPS_LATE})) (then
                (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 1100000))))
                (unreachable)))
            (if (i64.eq (local.get 4) (i64.const {READS})) (then
                (local.set 0 (i64.sub (i64.const -1) (call $balance (local.get 2) (local.get 3))))
                (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 1100000))))
                (return (local.get 0))))
            (i64.const 0)))"#
    );
    let wasm = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, wat::parse_str(rule).unwrap());
    let mut serial = Serial::new();
    for line in [
        r#"{"op":"open_accounts","first":1,"count":2,"broker":1}"#,
        r#"{"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}"#,
        r#"{"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1}"#,
        r#"{"op":"issue","asset":2,"first":1,"amount":1000}"#,
        &format!(r#"{{"op":"install_rule","rule":1,"wasm":"{wasm}"}}"#),
        r#"{"op":"set_rule","asset":2,"rule":1}"#,
    ] {
        assert_eq!(serial.execute(&parse(line)).status, Status::Ok);
    }
    serial
}

pub(crate) fn call(amount: u32) -> Transaction {
    parse(&format!(r#"{{"op":"transfer","from":1,"to":2,"asset":2,"amount":{amount}}}"#))
}

pub(crate) const DEAR_ARGUMENTS: Arguments = Arguments {
    op: 1,
    from: 1,
    to: 2,
    asset: 2,
    quantity: READS as _,
    price: 1,
    param: 0,
    cost_max: COST_MAX,
};

/// Nobody answers this call's question, so the next one takes as long as a test likes.
pub(crate) fn obstruct(sideline: &Sideline, state: &State) -> impl Sized + use<> {
    sideline.begin(BrokerId::VENUE, RuleId(1), state.rule(RuleId(1)).unwrap().clone(), DEAR_ARGUMENTS)
}

fn dry_run(quantities: &[u32]) -> DryRun {
    DryRun::new(BrokerId::VENUE, &quantities.iter().copied().map(call).collect(), false)
}

/// How many calls with these quantities a dry run gets through.
fn count_tried(quantities: &[u32]) -> usize {
    let (serial, mut run, mut runner, io) = (venue(), dry_run(quantities), Runner::new(), Pausing::default());
    (0..100).find_map(|_| run.pass(serial.state(), &mut runner, None, &io)).unwrap().len()
}

#[test]
fn a_pause_during_a_call_that_traps_does_not_cut_a_dry_run_short() {
    assert_eq!(count_tried(&[TRAPS, NEVER_ENDS, RETURNS, TRAPS, TRAPS, RETURNS]), 6);
}

#[test]
fn failed_calls_count_against_a_dry_run_by_what_they_have_spent() {
    assert_eq!([NEVER_ENDS, TRAPS_LATE].map(|quantity| count_tried(&[quantity; 6])), [3, 3]);
}

#[test]
fn passes_do_not_wait_for_a_dear_call_and_its_verdict_is_that_of_the_last_ones_state() {
    let (mut serial, sideline, mut runner, io) =
        (venue(), Sideline::default(), Runner::new(), Pausing::default());
    let obstacle = obstruct(&sideline, serial.state());
    let (mut cheap, mut dear) = (dry_run(&[RETURNS]), dry_run(&[READS]));
    assert!(cheap.pass(serial.state(), &mut runner, Some(&sideline), &io).is_some());
    assert!((0..20).all(|_| dear.pass(serial.state(), &mut runner, Some(&sideline), &io).is_none()));
    drop(obstacle);

    let mut payment = Some(call(RETURNS));
    let found = loop {
        if let Some(found) = dear.pass(serial.state(), &mut runner, Some(&sideline), &io) {
            break found;
        }
        let has_read = dear.rules.side_call.as_ref().is_some_and(|(_, it)| !it.answers.is_empty());
        payment.take_if(|_| has_read).inspect(|it| _ = serial.execute(it));
    };
    let (outcome, detail) = serial.execute_in_detail(&call(READS));
    assert_eq!((found[0].outcome, found[0].reason), (outcome, detail.unwrap().reason()));
}

/// A machine on which no time passes.
struct Timeless;

impl Io for Timeless {
    fn now(&self) -> Time {
        Time::ZERO
    }

    fn send(&mut self, _: NodeId, _: Message) {}

    fn random(&mut self) -> u64 {
        0
    }
}

#[test]
fn a_dry_run_without_rules_is_cut_short_by_much_work_that_takes_much_time() {
    let tried = |size, io: &dyn Io| {
        let (serial, request) = growth::payments_collect_garbage(size, growth::Order::Ascending);
        let mut run = DryRun::new(BrokerId::VENUE, &request.iter().collect(), false);
        run.pass(serial.state(), &mut Runner::new(), None, io).unwrap().len()
    };
    assert_eq!((tried(2_000, &Timeless), tried(100, &Pausing::default())), (2_000, 100));
    let count = tried(2_000, &Pausing::default());
    assert!((100..1_000).contains(&count), "{count} were tried");
}

/// So many groups of 16 payments in cash, and then calls with this quantity.
fn payments_then_calls(groups: usize, quantity: u32, calls: usize) -> (Serial, DryRun) {
    let mut serial = venue();
    serial.execute(&parse(r#"{"op":"issue","asset":1,"first":1,"amount":1000000}"#));
    let payments = [r#"{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}"#; 16].join(",");
    let group = parse(&format!(r#"{{"op":"atomic","txs":[{payments}]}}"#));
    let request = [vec![group; groups], vec![call(quantity); calls]].concat();
    (serial, DryRun::new(BrokerId::VENUE, &request.iter().collect(), false))
}

#[test]
fn a_long_dry_run_is_not_repeated_for_every_few_calls() {
    let ((serial, mut run), mut runner) = (payments_then_calls(1_000, TRAPS, 1_000), Runner::new());
    let found = (0..5).find_map(|_| run.pass(serial.state(), &mut runner, None, &Timeless));
    assert_eq!(found.map(|found| found.len()), Some(2_000));
}

#[test]
fn passes_that_are_thrown_away_count_against_a_dry_run() {
    let ((serial, mut run), sideline) = (payments_then_calls(1_000, READS, 1), Sideline::default());
    let (_obstacle, mut runner, io) =
        (obstruct(&sideline, serial.state()), Runner::new(), Pausing::default());
    let found = (0..20).find_map(|_| run.pass(serial.state(), &mut runner, Some(&sideline), &io));
    assert_eq!(found.map(|found| found.len()), Some(1_000));
}
