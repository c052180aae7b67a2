//! One broker, or five, against the rest. With `--nocapture` each test prints its figures.

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Operation, Transaction};
use keelhaul_gateway::{Call, Settings};
use keelhaul_protocol::keys::KeyProof;
use keelhaul_protocol::{
    Role,
    api::{Code, Share},
    log::StreamId,
};
use keelhaul_sim_world::Delivery;

use crate::{
    GATEWAYS, Scene,
    load::{CASH, Load, LoadSummary, SECONDS, market, offer, submit, transfers},
    model::{LOOSE, LOOSE_SLOWEST, TIGHT, TIGHT_SLOWEST},
    ms, submission,
};

/// About what the real cluster does without rules.
const CAPACITY: u64 = 1_500_000;

fn scene() -> Scene {
    Scene::new(1, CAPACITY, Settings::default())
}

fn honest(rate: u64) -> Load {
    Load { brokers: 10..200, asset: TIGHT, ..market(rate) }
}

fn attackers(count: u16) -> Load {
    Load { brokers: 1..1 + count, is_spread: true, during_ms: 1_000..SECONDS * 1_000, ..market(0) }
}

#[test]
fn floods_of_payments_keep_nobody_else_waiting() {
    flood(CASH, 1, 8_000);
}

#[test]
fn floods_of_ordinary_calls_keep_nobody_else_waiting() {
    flood(TIGHT, 40, 20);
}

#[test]
fn floods_of_calls_that_are_slow_for_their_cost_keep_nobody_else_waiting() {
    flood(TIGHT_SLOWEST, 2_400, 1);
}

#[test]
fn floods_of_the_costliest_calls_keep_nobody_else_waiting() {
    flood(LOOSE, 2_000, 1);
}

/// One broker floods a quiet market, and then five flood the close.
fn flood(asset: AssetId, rule_us: u64, size: u64) {
    for (count, honest_rate) in [(1, 2_000), (5, 80_000)] {
        let flood = Load { asset, rule_us, size, rate: size * 2_000, ..attackers(count) };
        let [flood, others] = offer(&mut scene(), [flood, honest(honest_rate)], |_, _| {});
        println!("{count} with calls of {rule_us} us: {flood:?}\n    the others: {others:?}");
        assert!(flood.confirmed() > 0 && flood.over_share[&Share::Execution] == flood.refused, "{flood:?}");
        assert_eq!((others.refused, others.unknown, others.late), (0, 0, 0), "{others:?}");
        // Until five are seen to be heavy, each has a whole window at each gateway.
        assert!(
            others.within_50_ms * 100 >= others.confirmed() * if count == 1 { 99 } else { 95 },
            "{others:?}"
        );
    }
}

#[test]
fn without_a_window_a_rule_that_is_slow_only_in_its_turn_keeps_all_waiting() {
    let mut scene = Scene::new(1, CAPACITY, Settings { broker_window_ms: 60_000, ..Settings::default() });
    scene.model.borrow_mut().fools_trials = true;
    let [_, abuse, others] = turn_slow(&mut scene, 1);
    assert!(abuse.confirmed() + abuse.unknown > 10 && others.wait_max_ms > 1_000, "{abuse:?} {others:?}");
}

#[test]
fn a_broker_that_behaves_and_then_abuses_its_window_does_so_only_once() {
    let polite = Load { asset: LOOSE, rate: 4_000, size: 1, during_ms: 0..3_000, ..attackers(1) };
    let abuse = Load { rule_us: 5_000, during_ms: 3_000..SECONDS * 1_000, ..polite.clone() };
    let [polite, abuse, others] = offer(&mut scene(), [polite, abuse, honest(2_000)], |_, _| {});
    println!("polite: {polite:?}\nthen: {abuse:?}\nthe others: {others:?}");
    assert_eq!((polite.refused, others.refused, others.late), (0, 0, 0));
    assert!(others.within_50_ms >= others.confirmed() * 97 / 100, "{others:?}");
}

#[test]
fn a_broker_that_overran_at_one_gateway_is_told_at_all_when_it_may_call_rules_again() {
    let mut scene = scene();
    scene.ask(0, submit(2, transfers(CASH, 1, 1))).unwrap();
    scene.ask(0, submit(1, transfers(LOOSE_SLOWEST, 60_000, 4))).unwrap();
    scene.world.run_for(ms(250));
    let refusal = scene.ask(1, submit(1, transfers(TIGHT, 1, 1))).unwrap_err();
    assert_eq!((refusal.code, refusal.share), (Code::Overloaded, Some(Share::Execution)));
    scene.ask(1, submit(1, transfers(CASH, 1, 1))).expect("its payments call no rule");
    let wait = refusal.retry_after.unwrap();
    for second in 0..=wait.as_secs() + 1 {
        scene.ask(0, submit(2, transfers(TIGHT, 1, 1))).expect("nobody else is refused");
        let answer = scene.ask(1, submit(1, transfers(TIGHT, 1, 1)));
        assert!(
            second == wait.as_secs() || answer.is_ok() == (second > wait.as_secs()),
            "{second} s of {wait:?}"
        );
        scene.world.run_for(ms(1_000));
    }
}

#[test]
fn one_honest_broker_can_send_half_the_peak_even_through_a_failover_and_an_attack() {
    // Half of its transactions call a rule of 40 us, which four executors share.
    let large = Load { brokers: 6..7, asset: TIGHT, rule_us: 10, rate: 20_000, size: 20, ..market(0) };
    let payments = Load { asset: CASH, ..large.clone() };
    let flood =
        Load { asset: TIGHT, rule_us: 40, size: 20, rate: 100_000, during_ms: 6_000..9_000, ..attackers(1) };
    let failover = |scene: &mut Scene, now_ms| match now_ms {
        3_000 => scene.model.borrow_mut().leader = None,
        3_130 => scene.model.borrow_mut().leader = Some((2, 1)),
        _ => {}
    };
    let [large, payments, others, _] =
        offer(&mut scene(), [large, payments, honest(40_000), flood], failover);
    println!("the large broker: {large:?}\nthe others: {others:?}");
    for summary in [large, payments, others] {
        assert_eq!((summary.refused, summary.unknown, summary.late), (0, 0, 0), "{summary:?}");
    }
}

#[test]
fn half_the_peak_needs_no_queue_while_results_are_slow_in_coming() {
    let mut scene = scene();
    scene.world.set_filter(|from, _, _| {
        if from.role == Role::Resolver { Delivery::Delay(ms(22)) } else { Delivery::Pass }
    });
    let others = Load { size: 4, during_ms: 0..3_000, ..honest(20_000) };
    let large = Load { brokers: 6..7, size: 20, during_ms: 500..3_000, ..others.clone() };
    let [large, _] = offer(&mut scene, [large, others], |_, _| {});
    assert!(large.refused == 0 && large.wait_max_ms <= 60, "{large:?}");
}

#[test]
fn large_brokers_are_not_barred_for_rules_that_were_slow_until_they_were_compiled() {
    let cold =
        Load { brokers: 6..8, asset: TIGHT, rule_us: 450, size: 50, during_ms: 200..400, ..market(4_000) };
    let warm = Load { rule_us: 10, during_ms: 1_500..2_500, ..cold.clone() };
    let [cold, warm] = offer(&mut scene(), [cold, warm], |_, _| {});
    assert_eq!((cold.refused, warm.refused), (0, 0), "{cold:?} {warm:?}");
}

#[test]
fn a_repeat_that_cannot_be_looked_up_is_not_called_too_large() {
    let mut scene = scene();
    let request = || {
        let Call::Submit(mut request) = submit(1, transfers(TIGHT, 1, 8_000)) else { unreachable!() };
        request.stream = Some((StreamId { broker: BrokerId(1), name: "desk".into() }, 1));
        Call::Submit(request)
    };
    assert_eq!(scene.ask(0, request()).unwrap_err().code, Code::TooLarge);
    scene
        .world
        .set_filter(|from, _, _| if from.role == Role::Resolver { Delivery::Drop } else { Delivery::Pass });
    for _ in ["the lookup times out", "none is begun"] {
        assert_eq!(scene.ask(0, request()).unwrap_err().code, Code::Unavailable);
        scene.world.run_for(ms(200));
    }
}

#[test]
fn a_request_that_is_too_costly_is_told_how_much_of_it_fits() {
    let mut scene = scene();
    for (asset, fits) in [(TIGHT, 208), (TIGHT_SLOWEST, 20), (LOOSE, 16), (LOOSE_SLOWEST, 16)] {
        let refusal = scene.ask(0, submit(1, transfers(asset, 1, 8_000))).unwrap_err();
        assert_eq!((refusal.code, refusal.fits), (Code::TooLarge, Some(fits)));
        scene.ask(0, submit(1, transfers(asset, 1, fits.into()))).unwrap();
        scene.ask(0, submit(0, transfers(asset, 1, 8_000))).expect("the venue is trusted");
    }
    let mut scene = self::scene();
    scene
        .ask(0, submit(1, transfers(LOOSE_SLOWEST, 1, 16)))
        .expect("a quiet venue takes as many calls as a group makes");
    scene.ask(0, submit(2, transfers(CASH, 1, 1_000))).unwrap();
    scene.world.run_for(ms(150));
    assert_eq!(scene.ask(0, submit(3, transfers(LOOSE_SLOWEST, 1, 16))).unwrap_err().fits, Some(1));
    let movements = transfers(LOOSE, 1, 16).iter().map(|transaction| transaction.movements()[0]).collect();
    let group = Transaction { by: BrokerId(1), operation: Operation::Atomic(movements) };
    assert_eq!(scene.ask(0, submit(4, [&group; 2].into_iter().collect())).unwrap_err().fits, Some(1));
    scene.ask(0, submit(4, [&group].into_iter().collect())).expect("one transaction cannot be split");
}

#[test]
fn a_group_that_could_stall_everybody_is_taken_only_while_the_venue_is_quiet() {
    let movements = transfers(LOOSE_SLOWEST, 1, 2).iter().map(|it| it.movements()[0]).collect();
    let group = Transaction { by: BrokerId(1), operation: Operation::Atomic(movements) };
    let (mut scene, request) = (scene(), submit(1, [group].iter().collect()));
    scene.ask(0, request.clone()).unwrap();
    scene.ask(0, submit(2, transfers(CASH, 1, 1_000))).unwrap();
    scene.world.run_for(ms(150));
    assert_eq!(scene.ask(0, request).unwrap_err().share, Some(Share::Execution));
}

/// Some brokers behave for two seconds, and then each of their calls takes as long as any can.
fn turn_slow(scene: &mut Scene, count: u16) -> [LoadSummary; 3] {
    let polite =
        Load { asset: LOOSE_SLOWEST, rate: 500, size: 1, during_ms: 1_000..3_000, ..attackers(count) };
    let abuse = Load { rule_us: 120_000, during_ms: 3_000..SECONDS * 1_000, ..polite.clone() };
    offer(scene, [polite, abuse, honest(2_000)], |_, _| {})
}

#[test]
fn calls_that_are_slow_in_their_trial_never_reach_the_log() {
    let [polite, abuse, others] = turn_slow(&mut scene(), 5);
    assert_eq!((polite.refused, abuse.confirmed()), (0, 0), "{polite:?} {abuse:?}");
    assert!(others.refused == 0 && others.wait_max_ms < 10, "{others:?}");
}

#[test]
fn a_rule_that_is_slow_only_in_its_turn_gets_at_most_one_call_through_each_gateway() {
    let mut scene = scene();
    scene.model.borrow_mut().fools_trials = true;
    let [_, abuse, others] = turn_slow(&mut scene, 1);
    assert!(abuse.confirmed() <= GATEWAYS.into() && others.refused == 0, "{abuse:?} {others:?}");
}

#[test]
fn while_no_executor_answers_only_requests_that_can_do_little_harm_go_on_untried() {
    let mut scene = scene();
    scene
        .world
        .set_filter(|_, to, _| if to.role == Role::Executor { Delivery::Drop } else { Delivery::Pass });
    let untried = Load { asset: LOOSE, rate: 20, size: 1, ..attackers(1) };
    let risky = Load { asset: LOOSE_SLOWEST, brokers: 2..3, ..untried.clone() };
    let [untried, risky, _] = offer(&mut scene, [untried, risky, honest(2_000)], |_, _| {});
    assert_eq!((untried.refused, untried.late, risky.confirmed()), (0, 0, 0), "{untried:?} {risky:?}");
}

#[test]
fn a_small_broker_is_not_blamed_for_a_backlog_that_the_market_has_all_but_filled() {
    const BUDGET: u64 = 1 << 20;
    let mut scene = Scene::new(1, CAPACITY, Settings { backlog_budget_bytes: BUDGET, ..Settings::default() });
    while scene.model.borrow().backlog_bytes < BUDGET / 20 {
        scene.ask(0, submit(1, transfers(CASH, 1, 100))).unwrap();
    }
    scene.model.borrow_mut().backlog_bytes = BUDGET * 99 / 100;
    scene.world.run_for(ms(300));
    scene.ask(0, submit(1, transfers(CASH, 1, 1))).unwrap();
}

#[test]
fn brokers_who_fill_the_backlog_are_stopped_while_there_is_room_for_the_rest() {
    for count in [1, 5] {
        let settings = Settings { backlog_budget_bytes: 6 << 20, ..Settings::default() };
        let mut scene = Scene::new(1, CAPACITY, settings);
        let flood = Load { rate: 500_000, size: 500, ..attackers(count) };
        let [flood, others] = offer(&mut scene, [flood, honest(2_000)], |_, _| {});
        println!("{count} fill {} bytes: {flood:?}", scene.model.borrow().backlog_bytes);
        others.assert_undisturbed();
        assert!(flood.over_share[&Share::Ledger] > flood.confirmed(), "{flood:?}");
    }
}

#[test]
fn a_broker_adds_only_so_much_to_the_state_at_all_gateways_together() {
    let mut scene = scene();
    scene.model.borrow_mut().new_entries_each = 1;
    let dust = Load { rate: 500_000, size: 500, ..attackers(1) };
    let [dust, others] = offer(&mut scene, [dust, honest(2_000)], |_, _| {});
    others.assert_undisturbed();
    assert!(
        (1_000_000..1_100_000).contains(&dust.confirmed()) && dust.over_share[&Share::State] > 0,
        "{dust:?}"
    );
}

#[test]
fn the_venue_can_freeze_and_revoke_when_all_else_is_refused() {
    let freeze = Operation::SetFrozen { account: AccountId(1), frozen: true };
    let freeze = submit(0, [Transaction { by: BrokerId::VENUE, operation: freeze }].iter().collect());
    let revoke =
        Call::SetKey { key: KeyProof::of("first").key_id(), grant: None, author: KeyProof::of("venue") };

    let mut backlogged = scene();
    backlogged.model.borrow_mut().backlog_bytes = u64::MAX / 2;
    backlogged.world.run_for(ms(200));
    assert_eq!(
        backlogged.ask(0, submit(0, transfers(CASH, 1, 1))).unwrap_err().code,
        Code::SettlementBacklog
    );
    backlogged.ask(0, freeze.clone()).unwrap();
    backlogged.ask(0, revoke.clone()).unwrap();

    let mut overloaded = scene();
    (0..20).for_each(|_| overloaded.call(0, 0, submit(0, transfers(CASH, 1, 8_000))));
    overloaded.call(0, 1, freeze);
    overloaded.call(0, 1, revoke);
    let replies: Vec<_> = (0..1_000).flat_map(|_| overloaded.step()).collect();
    assert!(replies.iter().any(|(_, reply)| reply.is_err()));
    assert_eq!(replies.iter().filter(|(ticket, reply)| *ticket == 1 && reply.is_ok()).count(), 2);
}

#[test]
fn a_large_broker_is_held_back_neither_when_it_begins_nor_after_a_stall() {
    let mut scene = scene();
    scene.world.set_filter(
        |_, to, _| if to.role == Role::Sequencer { Delivery::Delay(ms(10)) } else { Delivery::Pass },
    );
    let large = Load {
        brokers: 6..7,
        asset: LOOSE,
        rule_us: 10,
        rate: 700,
        size: 1,
        during_ms: 1_000..SECONDS * 1_000,
        ..market(0)
    };
    let [opening, _] = offer(&mut scene, [large.clone(), honest(2_000)], |_, _| {});
    assert!(opening.refused == 0 && opening.wait_max_ms <= 50, "{opening:?}");

    let stall = |scene: &mut Scene, now_ms| match now_ms {
        3_000 => scene.model.borrow_mut().leader = None,
        3_500 => scene.model.borrow_mut().leader = Some((2, 1)),
        _ => {}
    };
    for summary in offer(&mut scene, [large, honest(80_000)], stall) {
        assert!(summary.refused == 0 && summary.wait_max_ms <= 600, "{summary:?}");
    }
}

#[test]
fn requests_that_fill_the_log_without_being_sequenced_use_up_a_share_too() {
    let mut scene =
        Scene::new(1, CAPACITY, Settings { broker_new_entries_max: 1_000, ..Settings::default() });
    let refusals = (0..20).map(|_| scene.ask(0, submission(1, Some(1_000_000), 0..8_000)).unwrap_err());
    let endings: Vec<_> = refusals.map(|refusal| (refusal.code, refusal.share)).collect();
    assert_eq!([endings[0], endings[19]], [(Code::OutOfOrder, None), (Code::Overloaded, Some(Share::State))]);
}
