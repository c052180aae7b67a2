//! A broker whose calls to a rule stop the venue for far longer than a gateway waits.

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Note, Notes, Operation, RuleId, Transaction};
use keelhaul_gateway::{Call, Settings, Submission};
use keelhaul_protocol::{
    NodeId, Role,
    api::{Code, Share},
    keys::KeyProof,
    results::{Holdup, ResultMessage},
};
use keelhaul_sim_world::Delivery;

use crate::{
    GATEWAYS, Scene, gateway,
    load::{CASH, Load, market, offer, submit, transfers},
    model::{BOND, CAPPED_EXOTIC},
    ms,
};

const SLOW_US: u64 = 10_000;
/// It has no rule at first.
const PLAIN_BOND: AssetId = AssetId(5);

/// Broker 1 has earned a low price at every gateway.
fn trusting_scene(distance_ms: u64) -> Scene {
    trusting_scene_with(distance_ms, Settings::default())
}

fn trusting_scene_with(distance_ms: u64, settings: Settings) -> Scene {
    let mut scene = Scene::new(1, 1_500_000, settings);
    scene.world.set_filter(move |_, to, _| {
        if to.role == Role::Sequencer { Delivery::Delay(ms(distance_ms)) } else { Delivery::Pass }
    });
    scene.world.run_for(ms(3_000));
    for turn in 0..40 {
        scene.ask(turn % GATEWAYS, submit(1, transfers(BOND, 1, 200))).unwrap();
    }
    scene
}

fn slow_calls_in_log(scene: &Scene) -> usize {
    scene.model.borrow().marks.iter().filter(|&&mark| mark == SLOW_US).count()
}

fn give_rule(scene: &mut Scene) {
    scene.model.borrow_mut().new_rules.push((PLAIN_BOND, RuleId(1), 10_000_000));
}

fn set_rule(asset: AssetId) -> Call {
    let (rule, param, cost_max, charge_max) = (RuleId(1), Amount(0), 10_000_000, Amount(0));
    let operation = Operation::SetRule { asset, rule, param, cost_max, charge_max };
    submit(0, [Transaction { by: BrokerId::VENUE, operation }].iter().collect())
}

/// Broker 1's group of so many legs, which together take this long.
fn group(legs: u64, rule_us: u64) -> Call {
    let legs = transfers(BOND, rule_us, legs).iter().flat_map(|it| it.movements().to_vec()).collect();
    submit(1, [Transaction { by: BrokerId(1), operation: Operation::Atomic(legs) }].iter().collect())
}

fn freeze() -> Call {
    let operation = Operation::SetFrozen { account: AccountId(1), frozen: true };
    submit(0, [Transaction { by: BrokerId::VENUE, operation }].iter().collect())
}

#[test]
fn a_broker_gets_only_one_full_request_into_the_log_until_it_is_executed() {
    for (distance_ms, asset, size) in [(0, BOND, 2_048), (0, CAPPED_EXOTIC, 64), (20, BOND, 2_048)] {
        let mut scene = trusting_scene(distance_ms);
        for _ in 0..15 {
            (0..8_192 / size).for_each(|_| scene.call(0, 0, submit(1, transfers(asset, SLOW_US, size))));
            scene.world.run_for(ms(1_000));
        }
        assert_eq!(slow_calls_in_log(&scene), 2_048, "in requests of {size}");
    }
}

#[test]
fn calls_in_flight_are_bounded_at_a_gateway_that_does_not_yet_know_the_rules() {
    let mut scene = trusting_scene(0);
    scene.start_gateway(0);
    (0..8).for_each(|_| scene.call(0, 0, submit(1, transfers(BOND, SLOW_US, 2_048))));
    scene.world.run_for(ms(2_000));
    assert_eq!(slow_calls_in_log(&scene), 2_048);
}

#[test]
fn calls_in_flight_are_bounded_if_they_waited_while_their_asset_was_given_a_rule() {
    let mut scene = trusting_scene(0);
    scene.model.borrow_mut().pause(ms(40));
    (0..12).for_each(|_| scene.call(0, 0, submit(2, transfers(CASH, 1, 8_000))));
    scene.call(0, 1, submit(1, transfers(PLAIN_BOND, SLOW_US, 8_000)));
    (0..8).for_each(|_| scene.call(0, 0, submit(1, transfers(PLAIN_BOND, SLOW_US, 2_048))));
    give_rule(&mut scene);
    let (_, largest) =
        (0..5_000).flat_map(|_| scene.step()).filter(|(ticket, _)| *ticket == 1).last().unwrap();
    assert_eq!(slow_calls_in_log(&scene), 2_048);
    assert_eq!(largest.unwrap_err().fits, Some(2_048));
}

/// Broker 1 strikes at gateway 0, as soon as the venue has its result from this one.
fn strike_after_first_rule(scene: &mut Scene, venues_gateway: u16) {
    scene.ask(venues_gateway, set_rule(PLAIN_BOND)).unwrap();
    give_rule(scene);
    strike(scene);
}

fn strike(scene: &mut Scene) {
    scene.call(0, 0, submit(1, transfers(PLAIN_BOND, SLOW_US, 8_000)));
    (0..8).for_each(|_| scene.call(0, 0, submit(1, transfers(PLAIN_BOND, SLOW_US, 2_048))));
    scene.world.run_for(ms(2_000));
    assert_eq!(slow_calls_in_log(scene), 2_048, "calls were not counted");
}

#[test]
fn calls_to_a_first_rule_are_bounded_if_the_gateway_starts_while_the_set_rule_waits_in_the_log() {
    let mut scene = trusting_scene(0);
    scene.model.borrow_mut().pause(ms(300));
    scene.call(1, 1, set_rule(PLAIN_BOND));
    scene.world.run_for(ms(50));
    scene.start_gateway(0);
    scene.world.run_for(ms(200));
    scene.call(0, 0, submit(1, transfers(PLAIN_BOND, SLOW_US, 8_000)));
    while !scene.step().iter().any(|(ticket, _)| *ticket == 1) {}
    give_rule(&mut scene);
    strike(&mut scene);
}

#[test]
#[should_panic(expected = "calls were not counted")]
fn known_issue_calls_to_a_first_rule_are_bounded_before_the_resolvers_tell_of_it() {
    strike_after_first_rule(&mut trusting_scene(0), 1);
}

#[test]
fn a_set_rule_that_comes_to_nothing_limits_nobody() {
    let mut scene = trusting_scene(0);
    scene.ask(1, set_rule(PLAIN_BOND)).unwrap();
    scene.ask(0, submit(1, transfers(PLAIN_BOND, 1, 8_000))).unwrap();
}

/// The model's resolvers strike nothing, as when one of them has just failed.
#[test]
fn only_a_broker_that_has_needed_more_gets_more_calls_into_the_log() {
    for (rate, expected) in [(1_000, 2_048), (250_000, 16_384)] {
        let mut scene = trusting_scene(40);
        let load = |rate, during_ms| Load { brokers: 1..2, asset: BOND, during_ms, ..market(rate) };
        let flood = Load { rule_us: SLOW_US, size: 64, ..load(400_000, 2_100..2_200) };
        let mut most = 0;
        offer(&mut scene, [load(rate, 0..2_000), flood], |scene, now_ms| {
            if now_ms > 2_000 {
                most = most.max(scene.model.borrow().unanswered());
            }
        });
        assert_eq!(most, expected, "after {rate} a second");
    }
}

/// On a resolver with many cores, a small request of slow calls is soon over.
#[test]
fn slow_calls_earn_no_room_for_more_however_small_their_requests() {
    for (size, rule_us) in [(256, 150), (256, 300), (256, 500), (256, 900), (16, 500), (16, SLOW_US)] {
        let mut scene = trusting_scene(0);
        (0..8_192 / size).for_each(|_| scene.call(0, 0, submit(1, transfers(BOND, rule_us, size))));
        let unanswered = (0..2_000).map(|_| {
            scene.step();
            scene.model.borrow().unanswered()
        });
        assert_eq!(unanswered.max(), Some(2_048), "in requests of {size} calls of {rule_us} µs");
    }
}

#[test]
fn a_request_that_reaches_a_gateway_before_it_knows_the_rules_is_held_to_the_cap_on_calls() {
    let mut scene = trusting_scene(0);
    scene.start_gateway(0);
    assert_eq!(scene.ask(0, submit(1, transfers(BOND, SLOW_US, 8_000))).unwrap_err().fits, Some(2_048));
}

#[test]
fn a_request_that_waits_while_its_asset_is_given_a_rule_is_held_to_the_cap_on_calls() {
    let mut scene = trusting_scene(0);
    scene.model.borrow_mut().pause(ms(40));
    (0..12).for_each(|_| scene.call(0, 0, submit(2, transfers(CASH, 1, 8_000))));
    scene.call(0, 1, submit(1, transfers(PLAIN_BOND, SLOW_US, 8_000)));
    give_rule(&mut scene);
    let (_, largest) =
        (0..5_000).flat_map(|_| scene.step()).filter(|(ticket, _)| *ticket == 1).last().unwrap();
    assert_eq!((largest.unwrap_err().fits, slow_calls_in_log(&scene)), (Some(2_048), 0));
}

#[test]
fn nobody_may_call_a_suspended_rule_until_its_time_is_over_not_even_from_the_queue() {
    let mut scene = trusting_scene(0);
    scene.model.borrow_mut().pause(ms(40));
    (0..12).for_each(|_| scene.call(0, 0, submit(2, transfers(CASH, 1, 8_000))));
    scene.call(0, 1, submit(2, transfers(BOND, SLOW_US, 10)));
    let suspension = ResultMessage::SuspendedRules(vec![(RuleId(1), ms(3_000))]);
    scene.world.send(NodeId { role: Role::Resolver, index: 0 }, gateway(0), suspension.into());
    let (_, queued) =
        (0..1_000).flat_map(|_| scene.step()).filter(|(ticket, _)| *ticket == 1).last().unwrap();
    assert_eq!((queued.unwrap_err().share, slow_calls_in_log(&scene)), (Some(Share::Execution), 0));

    scene.ask(0, submit(2, transfers(CAPPED_EXOTIC, 1, 10))).expect("other rules are not suspended");
    let refusals = [0, 1, 3].map(|broker| scene.ask(0, submit(broker, transfers(BOND, 1, 1))).unwrap_err());
    scene.world.run_for(refusals[0].retry_after.unwrap());
    scene.ask(0, submit(1, transfers(BOND, 1, 1))).unwrap();
}

#[test]
fn the_venues_urgent_requests_come_next_at_any_moment_of_a_stall() {
    // A resolver says nothing while it runs one transaction's calls, or after a restart.
    for (after_ms, is_silent) in [(500, true), (3_000, true), (4_500, false), (7_000, false), (7_000, true)] {
        let mut scene = trusting_scene(0);
        scene.call(0, 0, submit(1, transfers(BOND, SLOW_US, 2_000)));
        scene.world.set_filter(move |from, _, _| {
            if is_silent && from.role == Role::Resolver { Delivery::Drop } else { Delivery::Pass }
        });
        scene.world.run_for(ms(after_ms));
        let before = scene.model.borrow().marks.len();
        let (key, author) = (KeyProof::of("first").key_id(), KeyProof::of("venue"));
        scene.call(0, 1, submit(2, transfers(CASH, 1, 1)));
        scene.call(0, 2, freeze());
        scene.call(0, 2, Call::SetKey { key, grant: None, author });
        let replies: Vec<_> =
            (0..5_000).flat_map(|_| scene.step()).filter(|(ticket, _)| *ticket > 0).collect();
        let codes =
            Vec::from_iter(replies.into_iter().map(|(ticket, reply)| (ticket, reply.unwrap_err().code)));
        assert_eq!(codes, [(1, Code::Unavailable), (2, Code::OutcomeUnknown), (2, Code::OutcomeUnknown)]);
        let model = scene.model.borrow();
        assert_eq!(
            (&model.marks[before..], model.registry.keys_version()),
            (&[0][..], 1),
            "after {after_ms} ms"
        );
    }
}

#[test]
fn without_a_log_even_an_urgent_request_is_refused() {
    let mut scene = trusting_scene(0);
    scene.model.borrow_mut().leader = None;
    for _ in ["as the outage begins", "later"] {
        scene.world.run_for(ms(500));
        assert_eq!(scene.ask(0, freeze()).unwrap_err().code, Code::Unavailable);
    }
}

#[test]
fn each_256_bytes_of_notes_are_priced_as_one_more_transaction() {
    let mut scene = trusting_scene(0);
    scene.model.borrow_mut().holdups =
        vec![Holdup { broker: BrokerId(1), time: ms(10_000), ago: ms(980_000) }];
    scene.start_gateway(1);
    scene.world.run_for(ms(200));
    let [short, long] = [64, 128].map(|characters| {
        let Call::Submit(submission) = submit(1, transfers(CASH, 1, 8_000)) else { unreachable!() };
        let notes = Notes::from_iter([Note::Memo(&*"𝄞".repeat(characters)); 8_000]);
        scene.ask(1, Call::Submit(Submission { notes, ..submission })).err().and_then(|it| it.fits)
    });
    let (short, long) = short.zip(long).unwrap_or_else(|| panic!("{short:?} and {long:?} fit"));
    assert!(
        (short * 2).abs_diff(long * 3) < short / 50,
        "{short} fit with 256 bytes each, and {long} with 512"
    );
}

#[test]
fn a_broker_that_the_resolvers_name_is_restrained_at_every_gateway_however_quick_its_calls_seem() {
    let mut scene = trusting_scene(0);
    scene.model.borrow_mut().holdups =
        vec![Holdup { broker: BrokerId(1), time: ms(10_000), ago: ms(980_000) }];
    scene.start_gateway(1);
    scene.world.run_for(ms(200));
    scene.model.borrow_mut().holdups.clear();
    for gateway in 0..GATEWAYS {
        for _ in 0..300 {
            scene.ask(gateway, submit(1, transfers(BOND, 1, 2))).unwrap();
        }
        for (asset, fits) in [(BOND, 2), (CAPPED_EXOTIC, 51)] {
            assert_eq!(scene.ask(gateway, submit(1, transfers(asset, 1, 120))).unwrap_err().fits, Some(fits));
        }
        scene.ask(gateway, submit(1, transfers(CASH, 1, 100))).expect("its payments call no rule");
        scene.ask(gateway, submit(2, transfers(BOND, 1, 2_048))).expect("nobody else is refused");
    }
    (0..100).for_each(|_| scene.call(0, 0, submit(1, transfers(BOND, SLOW_US, 1))));
    scene.world.run_for(ms(5));
    assert!(slow_calls_in_log(&scene) <= 2);

    scene.world.run_for(ms(20_000));
    scene.step();
    scene.ask(1, submit(1, transfers(BOND, 1, 2_048))).expect("its penalty is over");
}

#[test]
fn a_broker_that_has_held_up_the_log_may_send_one_group_at_a_time_until_one_is_slow() {
    let mut scene = trusting_scene(0);
    scene.ask(0, submit(1, transfers(BOND, 600, 2_048))).unwrap();
    for legs in [3, 16] {
        scene.ask(0, group(legs, 600 * legs)).unwrap();
    }

    let before = scene.model.borrow().marks.len();
    (0..4).for_each(|_| scene.call(0, 0, group(16, 300_000)));
    scene.world.run_for(ms(1_000));
    assert_eq!(scene.model.borrow().marks.len(), before + 1);

    scene.step();
    for _ in 0..300 {
        scene.ask(0, submit(1, transfers(BOND, 1, 2))).unwrap();
    }
    let refusal = scene.ask(0, group(3, 1)).unwrap_err();
    assert_eq!((refusal.code, refusal.share), (Code::Overloaded, Some(Share::Execution)));
}

#[test]
fn a_struck_request_of_the_venues_comes_back_in_ever_smaller_pieces_and_one_at_a_time() {
    let mut scene = trusting_scene(0);
    let calls = |count| submit(0, transfers(BOND, 100, count));
    scene.model.borrow_mut().strikes = true;
    for (count, fits) in [(4_000, 1_000), (1_000, 250)] {
        assert_eq!(scene.ask(0, calls(count)).unwrap_err().share, Some(Share::Execution));
        assert_eq!(scene.ask(0, calls(count)).unwrap_err().fits, Some(fits));
    }
    scene.model.borrow_mut().strikes = false;

    (0..4).for_each(|_| scene.call(0, 0, calls(250)));
    let mut replies = Vec::new();
    for _ in 0..1_000 {
        replies.extend(scene.step().into_iter().map(|(_, reply)| reply.unwrap()));
        assert!(scene.model.borrow().unanswered() <= 250);
    }
    assert_eq!(replies.len(), 4);

    scene.ask(0, submit(0, transfers(CASH, 1, 4_000))).expect("payments call no rule");
    let with_price = Vec::from_iter(transfers(BOND, 1, 4_000).iter().chain([crate::marked(1)]));
    scene.ask(0, submit(0, with_price.iter().collect())).expect("this cannot be struck");
    scene.world.run_for(ms(100_000));
    scene.ask(0, calls(1_000)).expect("the bound has ended");
}
