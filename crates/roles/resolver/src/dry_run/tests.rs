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

/// Its state, as one that may have changed since any earlier turn.
fn at(serial: &Serial) -> (&State, Seq) {
    thread_local!(static LAST: Cell<u64> = const { Cell::new(0) });
    (serial.state(), Seq(LAST.replace(LAST.get() + 1)))
}

fn dry_run(quantities: &[u32]) -> DryRun {
    DryRun::new(BrokerId::VENUE, &quantities.iter().copied().map(call).collect(), false)
}

/// How many calls with these quantities a dry run gets through.
fn count_tried(quantities: &[u32]) -> usize {
    let (serial, mut run, mut runner, io) = (venue(), dry_run(quantities), Runner::new(), Pausing::default());
    (0..100).find_map(|_| run.advance(at(&serial), &mut runner, None, &io)).unwrap().len()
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
    assert!(cheap.advance(at(&serial), &mut runner, Some(&sideline), &io).is_some());
    assert!((0..20).all(|_| dear.advance(at(&serial), &mut runner, Some(&sideline), &io).is_none()));
    drop(obstacle);

    let mut payment = Some(call(RETURNS));
    let found = loop {
        if let Some(found) = dear.advance(at(&serial), &mut runner, Some(&sideline), &io) {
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

/// How many of these transactions get results.
fn count_answered(serial: &Serial, request: &[Transaction], io: &dyn Io) -> usize {
    let (mut run, mut runner) =
        (DryRun::new(BrokerId::VENUE, &request.iter().collect(), false), Runner::new());
    (0..1_000).find_map(|_| run.advance(at(serial), &mut runner, None, io)).unwrap().len()
}

#[test]
fn much_work_without_rules_cuts_a_dry_run_short_at_one_place_whatever_the_clock_says() {
    let (serial, request) = growth::payments_collect_garbage(8_000, growth::Order::Ascending);
    let fits = count_answered(&serial, &request, &Timeless);
    assert!((1_000..6_000).contains(&fits), "{fits} were tried");
    assert_eq!(count_answered(&serial, &request, &Pausing::default()), fits);
    assert_eq!(count_answered(&serial, &request[..fits], &Pausing::default()), fits);
}

#[test]
fn a_slow_machine_answers_a_dry_run_of_50_000_accounts_during_an_event() {
    let (serial, request) = growth::transfers_join_ranges(6_248, growth::Order::Descending);
    assert_eq!(count_answered(&serial, &request, &Pausing::default()), request.len());
}

/// A machine on which each call takes a millisecond.
#[derive(Default)]
struct Steady(Cell<Time>);

impl Io for Steady {
    fn now(&self) -> Time {
        self.0.replace(self.0.get() + Duration::from_millis(1))
    }

    fn send(&mut self, _: NodeId, _: Message) {}

    fn random(&mut self) -> u64 {
        0
    }
}

#[test]
fn the_calls_that_fit_on_a_quick_machine_fit_on_a_slow_one() {
    let (serial, request) = (venue(), vec![call(READS); 30]);
    assert_eq!(count_answered(&serial, &request[..10], &Steady::default()), 10);
    let fits = count_answered(&serial, &request, &Steady::default());
    assert_eq!((fits, count_answered(&serial, &request[..fits], &Pausing::default())), (3, 3));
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

/// The answer while `traffic` changes the state before each turn, and how many transactions each turn left done.
fn answer_beside(
    serial: &mut Serial,
    mut run: DryRun,
    sideline: Option<&Sideline>,
    mut traffic: impl FnMut(&mut Serial),
) -> (Vec<Rehearsed>, Vec<usize>) {
    let (mut runner, mut done) = (Runner::new(), Vec::new());
    loop {
        traffic(serial);
        match run.advance(at(serial), &mut runner, sideline, &Timeless) {
            Some(found) => return (found, done),
            None => done.push(run.pass.as_ref().unwrap().found.len()),
        }
    }
}

fn assert_real(serial: &mut Serial, request: &[Transaction], found: &[Rehearsed]) {
    assert_eq!(Vec::from_iter(found.iter().map(|it| it.outcome)), serial.execute_all(request));
}

#[test]
fn a_long_dry_run_repeats_no_transaction_for_its_calls_while_its_accounts_trade() {
    let payment = parse(r#"{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}"#);
    for (quantity, calls, sideline) in [(TRAPS, 1_000, None), (READS, 2, Some(&Sideline::default()))] {
        let (mut serial, run) = payments_then_calls(1_000, quantity, calls);
        let request = run.transactions.clone();
        let (found, done) = answer_beside(&mut serial, run, sideline, |it| _ = it.execute(&payment));
        assert!(done[0] < 500 && done.len() <= 25, "{done:?}");
        assert!(
            done.len() > 3 && done.is_sorted() && done.windows(2).all(|it| it[1] - it[0] < 500),
            "{done:?}"
        );
        assert_real(&mut serial, &request, &found);
    }
}

#[test]
fn a_dear_call_that_follows_another_is_not_begun_in_place() {
    let (serial, sideline, mut runner) = (venue(), Sideline::default(), Runner::new());
    let (mut run, io) = (dry_run(&[READS; 3]), Steady::default());
    while run.advance(at(&serial), &mut runner, Some(&sideline), &io).is_none() {}
    // Only a call in place looks at this clock.
    assert_eq!(io.0.get(), Duration::from_millis(1));
}

#[test]
fn a_group_that_waits_for_a_call_is_not_made_twice() {
    let mut serial = venue();
    serial.execute(&parse(r#"{"op":"issue","asset":1,"first":1,"amount":100}"#));
    let pay = |asset| format!(r#"{{"op":"transfer","from":1,"to":2,"asset":{asset},"amount":{RETURNS}}}"#);
    let request = vec![parse(&format!(r#"{{"op":"atomic","txs":[{},{}]}}"#, pay(1), pay(2))); 30];
    let (mut run, mut runner) =
        (DryRun::new(BrokerId::VENUE, &request.iter().collect(), false), Runner::new());
    let io = Pausing::default();
    let found = (0..100).find_map(|_| run.advance(at(&serial), &mut runner, None, &io)).unwrap();
    assert_real(&mut serial, &request, &found);
}

#[test]
fn a_dry_run_during_an_event_takes_short_turns() {
    let (mut serial, request) = growth::holders_join_ranges(25_000);
    let run = DryRun::new(BrokerId::VENUE, &request.iter().collect(), false);
    let (found, done) = answer_beside(&mut serial, run, None, |_| {});
    assert!(done.is_sorted() && done.windows(2).all(|it| it[1] - it[0] < request.len() / 4), "{done:?}");
    assert_real(&mut serial, &request, &found);
}

#[test]
fn a_dry_run_whose_reads_keep_changing_is_answered_in_its_third_turn() {
    let (mut serial, request) = growth::transfers_join_ranges(4_000, growth::Order::Ascending);
    let (run, mut gifts) = (DryRun::new(BrokerId::VENUE, &request.iter().collect(), false), request.iter());
    let (found, done) = answer_beside(&mut serial, run, None, |it| _ = it.execute(gifts.next().unwrap()));
    assert_eq!(done.len(), 2);
    assert_real(&mut serial, &request, &found);
}

#[test]
fn calls_after_many_payments_are_answered_however_many_passes_they_take() {
    let ((serial, mut run), mut runner) = (payments_then_calls(1_000, RETURNS, 40), Runner::new());
    let io = Pausing::default();
    let found = (0..100).find_map(|_| run.advance(at(&serial), &mut runner, None, &io));
    assert_eq!(found.map(|found| found.len()), Some(1_040));
}

#[test]
fn passes_that_wait_for_anothers_call_do_not_count_against_a_dry_run() {
    let ((serial, mut run), sideline) = (payments_then_calls(1_000, READS, 1), Sideline::default());
    let (obstacle, mut runner, io) = (obstruct(&sideline, serial.state()), Runner::new(), Pausing::default());
    let mut pass = || run.advance(at(&serial), &mut runner, Some(&sideline), &io);
    assert!((0..20).all(|_| pass().is_none()));
    drop(obstacle);
    assert_eq!(std::iter::repeat_with(pass).flatten().next().unwrap().len(), 1_001);
}

#[test]
fn a_rules_reads_are_not_counted_as_other_work() {
    let (serial, mut runner, mut done) = (venue(), Runner::new(), RuleWork::default());
    let view = Overlay::new(serial.state(), Changes::default());
    let metered = MeteredRules::new(serial.state(), &mut runner, None, &mut done, &Timeless);
    let mut rules = OverlayRules { metered, meter: view.meter(), read_work: 0 };
    rules.verdict(RuleId(1), &DEAR_ARGUMENTS, &view);
    assert!(view.work() > 0);
    assert_eq!(rules.read_work, view.work());
}

#[test]
fn calls_after_the_one_that_ends_a_pass_do_not_count_as_reached() {
    let (serial, mut runner, mut done) = (venue(), Runner::new(), RuleWork::default());
    let mut rules = MeteredRules::new(serial.state(), &mut runner, None, &mut done, &Timeless);
    (0..5).for_each(|_| _ = rules.verdict(RuleId(1), &DEAR_ARGUMENTS, serial.state()));
    assert_eq!(rules.next_call, (0, 2));
}
