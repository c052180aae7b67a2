//! Honest load below the capacity, in simulated time: none of it may be refused. With `--nocapture` each test prints
//! its figures.

use std::ops::Range;

use keelhaul_gateway::Settings;
use keelhaul_protocol::{Message, Role, api::Code, results::ResultMessage};
use keelhaul_sim_world::Delivery;
use rand::Rng;

use crate::{
    GATEWAYS, Scene,
    load::{BROKERS, CASH, Load, LoadSummary, SECONDS, market, offer, submit, transfers},
    model::BOND,
    ms, submission,
};

fn honest(rate: u64) -> Load {
    Load { brokers: 10..200, asset: BOND, ..market(rate) }
}

/// The log is this far from the gateways.
fn far_scene(capacity: u64, distance_ms: u64) -> Scene {
    let mut scene = Scene::new(1, capacity, Settings::default());
    scene.world.set_filter(move |_, to, _| {
        if to.role == Role::Sequencer { Delivery::Delay(ms(distance_ms)) } else { Delivery::Pass }
    });
    scene
}

/// One broker has half of it, a twentieth comes in baskets, and it begins after a quiet spell.
#[test]
fn a_step_from_idle_to_four_fifths_of_the_capacity_is_served_whatever_the_rules_take() {
    for (rule_us, distance_ms) in [(0, 10), (1, 2), (20, 10), (150, 10)] {
        step_from_idle(rule_us, distance_ms, |large| large);
    }
    step_from_idle(1, 10, |large| Load { brokers: 1..3, is_spread: true, ..large });
}

#[test]
fn so_is_one_broker_with_266_000_calls_a_second_at_a_gateway_3_ms_from_the_log() {
    step_from_idle(1, 3, |large| large);
}

#[test]
fn so_is_one_broker_with_266_000_calls_a_second_at_a_gateway_10_ms_from_the_log() {
    step_from_idle(1, 10, |large| large);
}

/// Busy machines take 40 ms over a result. With a fixed bound on its calls in flight, the largest broker fell ever further behind.
#[test]
fn a_step_to_half_a_million_a_second_refuses_none_of_3_000_brokers() {
    let part = |brokers, rate| Load { brokers, asset: BOND, during_ms: 1_000..3_000, ..market(rate) };
    let loads = [part(1..2, 125_000), part(2..20, 250_000), Load { size: 5, ..part(20..3_000, 125_000) }];
    let mut scene = far_scene(4_000_000, 40);
    for summary in offer(&mut scene, loads, |_, _| {}) {
        println!("{summary:?}");
        assert_eq!((summary.refused, summary.unknown, summary.late), (0, 0, 0), "{summary:?}");
    }
}

#[test]
fn a_call_that_would_run_out_of_time_in_a_slow_cluster_is_refused_and_leaves_no_other_in_doubt() {
    let mut scene = Scene::new(1, 1_000_000, Settings::default());
    scene.world.run_for(ms(5_000));
    scene.model.borrow_mut().pause(ms(2_500));
    let mut replies = Vec::new();
    for (ticket, broker, waited_ms, next_ms) in [(1, 1, 0, 400), (2, 2, 2_900, 3_000)] {
        scene.world.call(crate::gateway(0), |node: &mut keelhaul_gateway::Gateway, io| {
            node.call_late(ticket, submit(broker, transfers(CASH, 1, 1)), ms(waited_ms), io)
        });
        replies.extend((0..next_ms).flat_map(|_| scene.step()));
    }
    let codes = replies.into_iter().map(|(ticket, reply)| (ticket, reply.err().map(|it| it.code)));
    assert_eq!(Vec::from_iter(codes), [(2, Some(keelhaul_protocol::api::Code::Overloaded)), (1, None)]);
}

/// Each look at the clock gives a later time. A gateway that mixed two of them in one round of admission panicked.
#[test]
fn calls_that_run_out_of_time_in_the_queue_are_refused_one_after_another() {
    let mut scene = far_scene(20_000, 300);
    scene.world.run_for(ms(5_000));
    let (mut answered, mut refused_from_queue) = (0, 0);
    for now_ms in 0..8_000 {
        if now_ms < 3_000 {
            scene.world.call(crate::gateway(0), |node: &mut keelhaul_gateway::Gateway, io| {
                // Each broker has a small, late call behind a large one.
                let call = submit(1 + now_ms as u16 / 2, transfers(CASH, 1, [200, 1][now_ms as usize % 2]));
                node.call_late(now_ms, call, ms(2_900 * (now_ms % 2)), io)
            });
        }
        for (ticket, reply) in scene.step() {
            let ran_out = reply.is_err_and(|it| it.to_string().contains("waited too long"));
            refused_from_queue += u32::from(ran_out && ticket + 1 < now_ms);
            answered += 1;
        }
    }
    assert!(answered == 3_000 && refused_from_queue > 0, "{answered}, {refused_from_queue}");
}

/// Nothing foretells the stall, so the late calls are sent. Others are before them, in their bundles and behind them.
#[test]
fn a_call_whose_time_ends_in_flight_leaves_no_other_in_doubt() {
    for (stall_ms, others) in [(3_500, None), (9_000, Some(Code::OutcomeUnknown))] {
        let mut scene = Scene::new(1, 1_000_000, Settings::default());
        scene.world.run_for(ms(5_000));
        scene.model.borrow_mut().pause(ms(stall_ms));
        let waits_ms = [0, 0, 3_000, 0, 0, 2_000, 0, 0];
        for (ticket, waited_ms) in (0..).zip(waits_ms) {
            scene.world.call(crate::gateway(0), |node: &mut keelhaul_gateway::Gateway, io| {
                node.call_late(ticket, submit(1, transfers(CASH, ticket, 1)), ms(waited_ms), io)
            });
            scene.world.run_for(ms(5 * (ticket % 2)));
        }
        let mut codes = Vec::new();
        for now_ms in 20..10_000 {
            for (ticket, reply) in scene.step() {
                assert!(waits_ms[ticket as usize] + now_ms < 5_000);
                codes.push((ticket, reply.err().map(|it| it.code)));
            }
        }
        codes.sort_unstable();
        let expected =
            waits_ms.map(|waited_ms| if waited_ms > 0 { Some(Code::OutcomeUnknown) } else { others });
        assert_eq!(codes, Vec::from_iter((0..).zip(expected)));
        assert_eq!(scene.model.borrow().marks, Vec::from_iter(0..8));
    }
}

#[test]
fn calls_that_waited_in_their_sockets_are_served_and_that_time_counts_towards_their_five_seconds() {
    for (waited_ms, stall_ms) in [(1_000, 0), (2_500, 0), (700, 9_000), (2_500, 9_000), (4_500, 9_000)] {
        let mut scene = Scene::new(1, 1_000_000, Settings::default());
        scene.world.run_for(ms(5_000));
        scene.model.borrow_mut().pause(ms(stall_ms));
        scene.world.call(crate::gateway(0), |node: &mut keelhaul_gateway::Gateway, io| {
            (1..=4_000).for_each(|broker| {
                node.call_late(0, submit(broker, transfers(CASH, 1, 1)), ms(waited_ms), io)
            });
        });
        let replies = Vec::from_iter((waited_ms..5_000).flat_map(|_| scene.step()));
        assert_eq!(replies.iter().filter(|(_, reply)| reply.is_ok() == (stall_ms == 0)).count(), 4_000);
    }
}

#[test]
fn one_broker_at_a_distant_gateway_is_served_with_2_048_calls_in_flight_and_with_far_more_after_the_switch() {
    for (distance_ms, rate) in [(10, 120_000), (20, 70_000), (40, 40_000)] {
        step_from_idle(1, distance_ms, |large| Load { rate, ..large });
    }
    step_from_idle(1, 40, |large| Load { rate: 266_000, ..large });
}

fn step_from_idle(rule_us: u64, distance_ms: u64, change_large: impl Fn(Load) -> Load) {
    let rate = 800_000_000 / (500 + rule_us * 1_000);
    let asset = if rule_us == 0 { CASH } else { BOND };
    let part = |rate| Load { asset, rule_us, during_ms: 3_000..6_000, ..market(rate) };
    let large = change_large(Load { brokers: 1..2, ..part(rate / 2) });
    let loads = [large, Load { size: 250, ..part(rate / 20) }, part(rate * 9 / 20)];
    for summary in offer(&mut far_scene(2_000_000, distance_ms), loads, |_, _| {}) {
        println!("calls of {rule_us} us, from {distance_ms} ms: {summary:?}");
        let missed = (summary.refused, summary.unknown, summary.late);
        assert_eq!(missed, (0, 0, 0), "not all were served: {summary:?}");
    }
}

/// Shared machines, as the reference cluster's were on a bad day. Results take 30 ms at the least, the speed swings by a
/// quarter, and execution often stands still. With admission off, half of the waits are over 50 ms, and up to a tenth
/// over 200.
#[test]
fn a_step_to_four_fifths_of_the_capacity_is_served_on_noisy_machines() {
    for seed in 1..=6 {
        let run = |window_ms| {
            let mut scene = Scene::new(seed, 2_000_000, Settings { window_ms, ..Settings::default() });
            scene.world.set_filter(|from, _, _| {
                if from.role == Role::Resolver { Delivery::Delay(ms(30)) } else { Delivery::Pass }
            });
            let mut random = scene.world.rng().clone();
            let noise = |scene: &mut Scene, _| {
                let mut model = scene.model.borrow_mut();
                if random.random_ratio(1, 400) {
                    model.slowdown = random.random_range(-0.25..0.25);
                }
                if random.random_ratio(1, 200) {
                    model.pause(ms(random.random_range(2..80)));
                }
            };
            // The pauses leave a capacity of 75,000.
            let part = |brokers, rate| Load { brokers, asset: BOND, rule_us: 10, ..market(rate) };
            let baskets = Load { size: 250, ..part(1..BROKERS, 3_000) };
            offer(&mut scene, [part(1..2, 15_000), baskets, part(2..BROKERS, 42_000)], noise)
        };
        for (with, without) in run(Settings::default().window_ms).iter().zip(run(3_600_000)) {
            println!("seed {seed}: {with:?}\n    admission off: {without:?}");
            assert_eq!((with.refused, with.unknown), (0, 0), "seed {seed}: {with:?}");
            assert!(with.late <= without.late + without.confirmed() / 20, "{with:?} {without:?}");
        }
    }
}

/// The market runs at four fifths of the capacity, with a quarter of it from one broker and a fifth in baskets.
fn busy_market(window_ms: u64, each_ms: impl FnMut(&mut Scene, u64)) -> [LoadSummary; 3] {
    let part = |brokers, rate| Load { brokers, asset: BOND, rule_us: 9, during_ms: 0..6_000, ..market(rate) };
    let loads =
        [part(1..2, 20_000), Load { size: 250, ..part(1..BROKERS, 16_000) }, part(2..BROKERS, 44_000)];
    let mut scene = Scene::new(1, 1_000_000, Settings { window_ms, ..Settings::default() });
    scene.world.set_filter(
        |_, to, _| if to.role == Role::Sequencer { Delivery::Delay(ms(10)) } else { Delivery::Pass },
    );
    offer(&mut scene, loads, each_ms)
}

/// The machines stand still for a part of every 20 ms, which the resolvers charge to whichever call was running.
fn slow_spell(during_ms: Range<u64>, lost_ms: u64) -> impl FnMut(&mut Scene, u64) {
    move |scene, now_ms| {
        if during_ms.contains(&now_ms) && now_ms % 20 == 0 {
            scene.model.borrow_mut().pause(ms(lost_ms));
        }
    }
}

#[test]
fn a_slow_spell_makes_the_market_late_but_refuses_nothing() {
    for (during_ms, lost_ms) in [(2_000..2_500, 16), (2_000..3_000, 12), (2_000..4_000, 8), (300..900, 14)] {
        for summary in busy_market(Settings::default().window_ms, slow_spell(during_ms.clone(), lost_ms)) {
            assert_eq!((summary.refused, summary.unknown), (0, 0), "{during_ms:?}: {summary:?}");
            assert!(summary.late > 0, "{summary:?}");
        }
    }
}

/// A fair queue would leave all the waiting to the largest broker.
#[test]
fn what_would_be_in_time_with_admission_off_is_in_time_with_it_on() {
    for (during_ms, lost_ms) in [(2_000..2_200, 16), (2_000..2_400, 10), (2_000..3_000, 6), (0..300, 12)] {
        for window_ms in [3_600_000, Settings::default().window_ms] {
            let summaries = busy_market(window_ms, slow_spell(during_ms.clone(), lost_ms));
            let missed: u64 = summaries.iter().map(|summary| summary.late + summary.refused).sum();
            assert!(missed <= 480, "over a thousandth in {during_ms:?}, with {window_ms}: {summaries:?}");
        }
    }
}

#[test]
fn a_cluster_that_stays_slow_ends_by_refusing_and_leaves_nothing_in_doubt() {
    for lost_ms in [8, 16, 18] {
        let summaries = busy_market(Settings::default().window_ms, slow_spell(1_000..10_000, lost_ms));
        println!("{lost_ms}: {summaries:?}");
        assert!(summaries[0].refused > 0 && summaries.iter().all(|it| it.unknown == 0), "{summaries:?}");
    }
}

#[test]
fn what_times_out_in_the_queue_during_a_long_stall_is_not_called_overload() {
    let mut scene = Scene::new(1, 1_000_000, Settings::default());
    scene.model.borrow_mut().pause(ms(2_000));
    (0..8).for_each(|ticket| scene.call(0, ticket, submit(1, transfers(BOND, 1, 300))));
    let refusals: Vec<_> =
        (0..2_500).flat_map(|_| scene.step()).filter_map(|(_, reply)| reply.err()).collect();
    assert!(!refusals.is_empty() && refusals.iter().all(|it| it.code == Code::Unavailable), "{refusals:?}");
}

/// The venue's set-up is never suspected of overload, so only its wait can end it.
#[test]
fn what_times_out_in_the_queue_with_no_stall_is_called_overload() {
    let mut scene = Scene::new(1, 200_000, Settings::default());
    (0..800).for_each(|ticket| scene.call(0, ticket, submission(0, None, 0..1_000)));
    let refusals: Vec<_> =
        (0..2_500).flat_map(|_| scene.step()).filter_map(|(_, reply)| reply.err()).collect();
    assert!(!refusals.is_empty() && refusals.iter().all(|it| it.code == Code::Overloaded), "{refusals:?}");
}

/// A rule is interpreted until it is compiled.
#[test]
fn calls_that_were_slow_for_a_moment_do_not_make_a_basket_too_large() {
    let mut scene = Scene::new(1, 1_000_000, Settings::default());
    for _ in 0..10 {
        scene.ask(0, submit(1, transfers(BOND, 2_000, 20))).unwrap();
    }
    scene.ask(0, submit(1, transfers(BOND, 50, 500))).unwrap();
}

/// A rule may be replaced, or an executor start again, at any time of the day.
#[test]
fn nor_do_they_if_the_broker_has_made_many_calls_before() {
    for (rule_us, count, pause_ms) in [(2_000, 20, 0), (20, 200, 150)] {
        let mut scene = Scene::new(1, 1_000_000, Settings::default());
        for _ in 0..10 {
            scene.ask(0, submit(1, transfers(BOND, 20, 500))).unwrap();
        }
        for _ in 0..200 / count {
            scene.model.borrow_mut().pause(ms(pause_ms));
            scene.ask(0, submit(1, transfers(BOND, rule_us, count))).unwrap();
        }
        scene.ask(0, submit(1, transfers(BOND, 20, 2_000))).unwrap();
    }
}

#[test]
fn a_broker_is_not_restrained_for_a_pause_of_the_machines_in_its_basket() {
    let mut scene = Scene::new(1, 1_000_000, Settings::default());
    scene.model.borrow_mut().pause(ms(600));
    for count in [150, 20, 20] {
        scene.ask(0, submit(1, transfers(BOND, 50, count))).unwrap();
    }
}

/// Four executors stand still together, and the resolvers charge the pause once for each.
#[test]
fn a_slow_spell_that_is_charged_to_a_few_cheap_calls_refuses_nothing() {
    let mut spell = slow_spell(2_000..2_700, 12);
    let overcharge = |scene: &mut Scene, now_ms| {
        spell(scene, now_ms);
        if now_ms % 20 == 0 {
            scene.model.borrow_mut().unexplained *= 4;
        }
    };
    for summary in busy_market(Settings::default().window_ms, overcharge) {
        assert_eq!((summary.refused, summary.unknown), (0, 0), "{summary:?}");
    }
}

/// Payments can take less than their price. The window must follow the cluster, and not the price.
#[test]
fn a_quiet_cluster_that_is_faster_than_the_prices_say_takes_its_whole_load_at_once() {
    let opening = Load { during_ms: 1_000..2_000, ..market(2_000_000) };
    let [_, summary] = offer(&mut far_scene(2_500_000, 25), [market(200), opening], |_, _| {});
    assert!(summary.refused == 0 && summary.wait_max_ms <= 100, "{summary:?}");
}

/// For its first 220 ms the cluster runs at a tenth of its speed, as one does whose caches are cold.
#[test]
fn a_cold_start_at_half_of_the_capacity_is_served() {
    let warm_up = |scene: &mut Scene, now_ms| {
        if (1_000..1_220).contains(&now_ms) && now_ms % 20 == 10 {
            scene.model.borrow_mut().pause(ms(18));
        }
    };
    let load = Load { during_ms: 1_000..2_000, ..market(1_500_000) };
    let [summary] = offer(&mut far_scene(3_000_000, 10), [load], warm_up);
    assert_eq!((summary.refused, summary.unknown), (0, 0), "{summary:?}");
}

/// The venue's set-up takes far longer than its price, and the market opens a second later.
#[test]
fn a_slow_set_up_does_not_hold_back_the_opening() {
    let set_up = |scene: &mut Scene, now_ms| {
        scene.model.borrow_mut().rate = if (100..1_500).contains(&now_ms) { 1_000 } else { 2_000_000 };
    };
    let slow = Load { brokers: 0..1, size: 80, during_ms: 0..1_000, gateway: Some(0), ..market(960) };
    let opening = Load { during_ms: 2_000..3_000, ..market(200_000) };
    let [_, summary] = offer(&mut far_scene(2_000_000, 10), [slow, opening], set_up);
    assert!(summary.refused == 0 && summary.wait_max_ms <= 20, "{summary:?}");
}

#[test]
fn catching_up_after_a_failover_refuses_nothing_even_of_the_largest_broker() {
    for (capacity, stall_ms) in
        [(100_000, 60), (100_000, 300), (160_000, 200), (400_000, 300), (160_000, 800)]
    {
        let failover = |scene: &mut Scene, now_ms| match now_ms {
            3_000 => scene.model.borrow_mut().leader = None,
            _ if now_ms == 3_000 + stall_ms => scene.model.borrow_mut().leader = Some((2, 1)),
            _ => {}
        };
        let loads = [Load { brokers: 1..2, ..market(20_000) }, market(60_000)];
        for summary in offer(&mut Scene::new(1, capacity, Settings::default()), loads, failover) {
            println!("capacity {capacity}, stall {stall_ms} ms: {summary:?}");
            assert_eq!((summary.refused, summary.unknown), (0, 0));
        }
    }
}

#[test]
fn a_log_that_is_far_away_carries_four_fifths_of_the_capacity() {
    let load = Load { during_ms: 3_000..SECONDS * 1_000, ..market(64_000) };
    let opening = Load { during_ms: 0..3_000, ..market(2_000) };
    let [_, summary] = offer(&mut far_scene(80_000, 110), [opening, load], |_, _| {});
    println!("110 ms from the log: {summary:?}");
    assert_eq!((summary.refused, summary.unknown, summary.late), (0, 0, 0), "{summary:?}");
    assert!(summary.wait_max_ms <= 130, "{summary:?}");
}

/// The waits are then longer than the window's span, so that less would be let in with each round trip.
#[test]
fn a_log_that_moves_far_away_still_carries_half_of_the_capacity() {
    let move_away = |scene: &mut Scene, now_ms| {
        if now_ms == 2_000 {
            scene.world.set_filter(|_, to, _| {
                if to.role == Role::Sequencer { Delivery::Delay(ms(120)) } else { Delivery::Pass }
            });
        }
    };
    let [summary] = offer(&mut far_scene(80_000, 1), [market(40_000)], move_away);
    assert!(summary.refused == 0 && summary.wait_max_ms <= 350, "{summary:?}");
}

#[test]
fn a_pause_of_a_machine_in_one_of_a_brokers_few_calls_does_not_make_its_basket_too_large() {
    let mut scene = Scene::new(1, 1_000_000, Settings::default());
    scene.ask(0, submit(1, transfers(BOND, 20_000, 1))).unwrap();
    scene.ask(0, submit(1, transfers(BOND, 1, 500))).unwrap();
}

#[test]
fn a_failover_and_the_catching_up_after_it_cause_no_refusal() {
    for (capacity, stall_ms) in [(100_000, 300), (160_000, 200), (400_000, 300), (160_000, 800)] {
        let failover = |scene: &mut Scene, now_ms| match now_ms {
            3_000 => scene.model.borrow_mut().leader = None,
            _ if now_ms == 3_000 + stall_ms => scene.model.borrow_mut().leader = Some((2, 1)),
            _ => {}
        };
        let [summary] = offer(&mut Scene::new(1, capacity, Settings::default()), [market(80_000)], failover);
        println!("capacity {capacity}, stall {stall_ms} ms: {summary:?}");
        assert_eq!((summary.refused, summary.unknown), (0, 0));
        assert!(summary.wait_max_ms < stall_ms + 50, "{summary:?}");
    }
}

#[test]
fn the_largest_request_is_taken_by_the_slowest_cluster_when_it_is_idle() {
    let mut scene = Scene::new(1, 5_000, Settings::default());
    for _ in 0..4 {
        scene.ask(0, submission(1, None, 0..8_000)).unwrap();
    }
}

/// Gateways hear of a new leader one by one, and clients resend to the first what they had at the others.
#[test]
fn streams_that_move_in_just_after_a_failover_cause_no_refusal() {
    const MOVED_TICKET: u64 = 1 << 32;
    for moved_ms in (3_200..3_260).step_by(5) {
        let mut scene = Scene::new(1, 200_000, Settings::default());
        let (mut ticket, mut refused) = (0, 0);
        for now_ms in 0..4_000 {
            match now_ms {
                3_000 => scene.model.borrow_mut().leader = None,
                3_200 => scene.model.borrow_mut().leader = Some((2, 1)),
                _ => {}
            }
            if now_ms == moved_ms {
                (0..120)
                    .for_each(|request| scene.call(0, MOVED_TICKET + request, submission(0, None, 0..100)));
            }
            for _ in 0..4 {
                ticket += 1;
                scene.call(
                    ticket as u16 % GATEWAYS,
                    ticket,
                    submission(ticket as u16 % BROKERS, None, 0..10),
                );
            }
            refused += scene.step().into_iter().filter(|(_, reply)| reply.is_err()).count();
        }
        assert_eq!(refused, 0, "moved at {moved_ms} ms");
    }
}

#[test]
fn a_cluster_that_slows_down_for_a_moment_refuses_nothing() {
    let hiccup = |scene: &mut Scene, now_ms| {
        scene.model.borrow_mut().rate =
            if (3_000..3_100).contains(&(now_ms % 4_000)) { 36_000 } else { 160_000 };
    };
    let [summary] = offer(&mut Scene::new(1, 160_000, Settings::default()), [market(80_000)], hiccup);
    println!("slow for a moment: {summary:?}");
    assert_eq!((summary.refused, summary.unknown), (0, 0));
}

#[test]
fn nine_tenths_of_the_capacity_is_never_refused() {
    let [summary] = offer(&mut Scene::new(1, 100_000, Settings::default()), [market(90_000)], |_, _| {});
    summary.assert_undisturbed();
}

/// Its own rate of results says little of the cluster's, until it has seen the results of the burst.
#[test]
fn a_burst_at_a_quiet_gateway_that_meets_a_slow_moment_causes_no_refusal() {
    let quiet = Load { gateway: Some(0), ..market(2_000) };
    let moved = Load { gateway: Some(0), during_ms: 3_000..SECONDS * 1_000, ..market(40_000) };
    let hiccup = |scene: &mut Scene, now_ms| {
        // What arrives in these 9 ms takes ten times as long to execute, and its results come in a trickle.
        scene.model.borrow_mut().rate = if (3_000..3_009).contains(&now_ms) { 4_000 } else { 400_000 };
    };
    for summary in offer(&mut Scene::new(1, 400_000, Settings::default()), [quiet, moved], hiccup) {
        println!("a burst: {summary:?}");
        assert_eq!((summary.refused, summary.unknown), (0, 0));
    }
}

/// Refusing would not shorten these waits, so the limit would fall further with each refusal.
#[test]
fn a_trickle_whose_results_are_slow_to_come_is_not_taken_for_overload() {
    let mut scene = Scene::new(1, 80_000, Settings::default());
    scene.world.set_filter(|_, _, message| match message {
        Message::Results(ResultMessage::Results(_)) => Delivery::Delay(ms(250)),
        _ => Delivery::Pass,
    });
    let [summary] = offer(&mut scene, [market(200)], |_, _| {});
    assert_eq!((summary.refused, summary.unknown), (0, 0), "{summary:?}");
}

/// The brokers of a paused gateway move to the other, and send again all that they had sent in the last 130 ms.
#[test]
fn brokers_who_move_from_a_failed_gateway_neither_queue_nor_are_refused() {
    let stayers = Load { brokers: 100..200, asset: BOND, gateway: Some(0), size: 2, ..market(40_000) };
    let before = Load { brokers: 1..100, gateway: Some(1), during_ms: 0..3_000, ..stayers.clone() };
    let after = Load { gateway: Some(0), during_ms: 3_130..SECONDS * 1_000, ..before.clone() };
    let in_doubt = Load { rate: 130 * 40_000, during_ms: 3_130..3_131, ..after.clone() };
    let large = Load { brokers: 99..100, rate: 3_000, ..before.clone() };
    let large_after = Load { brokers: 99..100, rate: 3_000, ..after.clone() };
    let large_in_doubt = Load { brokers: 99..100, rate: 130 * 3_000, ..in_doubt.clone() };
    let mut scene = Scene::new(1, 1_000_000, Settings::default());
    scene.world.set_filter(
        |_, to, _| if to.role == Role::Sequencer { Delivery::Delay(ms(10)) } else { Delivery::Pass },
    );
    for summary in
        offer(&mut scene, [stayers, before, after, in_doubt, large, large_after, large_in_doubt], |_, _| {})
    {
        println!("a gateway fails: {summary:?}");
        assert!(summary.refused == 0 && summary.wait_max_ms <= 50, "{summary:?}");
    }
}

/// A site is lost. The log stands still, and then the other gateway's brokers come, with all that they sent meanwhile.
#[test]
fn a_gateway_whose_traffic_multiplies_after_a_stall_holds_nothing_back_while_the_cluster_has_room() {
    for (stall_ms, before, distance_ms) in [(50, 40_000, 2), (90, 8_000, 20), (200, 8_000, 20), (200, 0, 2)] {
        let longest_wait = |window_ms| {
            let stayers = Load { gateway: Some(0), rule_us: 3, during_ms: 0..4_000, ..honest(before) };
            let stayers = Load { size: 8, ..stayers };
            let back = 3_000 + stall_ms;
            let moved = Load { rate: 80_000 - before, during_ms: back..4_000, ..stayers.clone() };
            let in_doubt = Load { rate: moved.rate * stall_ms, during_ms: back..back + 1, ..moved.clone() };
            let mut scene = Scene::new(1, 2_000_000, Settings { window_ms, ..Settings::default() });
            scene.world.set_filter(move |_, to, _| {
                if to.role == Role::Sequencer { Delivery::Delay(ms(distance_ms)) } else { Delivery::Pass }
            });
            let stall = |scene: &mut Scene, now_ms| {
                if now_ms == 3_000 {
                    scene.model.borrow_mut().pause(ms(stall_ms));
                }
            };
            let [_, moved, in_doubt] = offer(&mut scene, [stayers, moved, in_doubt], stall);
            assert_eq!(moved.refused + in_doubt.refused, 0);
            moved.wait_max_ms.max(in_doubt.wait_max_ms)
        };
        let (with, without) = (longest_wait(Settings::default().window_ms), longest_wait(3_600_000));
        println!(
            "a stall of {stall_ms} ms, from {before} a second: {with} ms, and {without} with admission off"
        );
        assert!(with <= without + 40, "{with} {without}");
    }
}

/// Nothing is known here of the 190 brokers who come, each with the calls of its last 150 ms.
#[test]
fn brokers_who_are_new_to_a_gateway_are_not_held_back_by_a_guess() {
    let stayer =
        Load { brokers: 1..2, gateway: Some(0), rule_us: 1, size: 1, during_ms: 0..2_000, ..honest(2_000) };
    let moved = Load { brokers: 10..200, rate: 5_000_000, during_ms: 1_000..1_001, ..stayer.clone() };
    let [_, moved] = offer(&mut far_scene(2_000_000, 30), [stayer, moved], |_, _| {});
    assert!(moved.refused == 0 && moved.wait_max_ms <= 50, "{moved:?}");
}

/// The rate of results before the market opens says nothing of what the cluster would have done during the stall.
#[test]
fn a_failover_just_as_the_market_opens_causes_no_refusal() {
    let failover = |scene: &mut Scene, now_ms| match now_ms {
        3_000 => scene.model.borrow_mut().leader = None,
        3_250 => scene.model.borrow_mut().leader = Some((2, 1)),
        _ => {}
    };
    let opening = Load { during_ms: 3_000..SECONDS * 1_000, ..market(80_000) };
    let [_, summary] =
        offer(&mut Scene::new(1, 100_000, Settings::default()), [market(200), opening], failover);
    assert_eq!((summary.refused, summary.unknown), (0, 0), "{summary:?}");
}

#[test]
fn one_honest_broker_can_send_half_the_peak_even_through_a_failover_and_an_attack() {
    // Half of its transactions call a rule of 40 us, which four executors share.
    let large = Load { brokers: 6..7, asset: BOND, rule_us: 10, rate: 20_000, size: 20, ..market(0) };
    let payments = Load { asset: CASH, ..large.clone() };
    let flood = Load {
        asset: BOND,
        rule_us: 40,
        size: 20,
        rate: 100_000,
        during_ms: 6_000..9_000,
        brokers: 1..2,
        is_spread: true,
        ..market(0)
    };
    let failover = |scene: &mut Scene, now_ms| match now_ms {
        3_000 => scene.model.borrow_mut().leader = None,
        3_130 => scene.model.borrow_mut().leader = Some((2, 1)),
        _ => {}
    };
    let [large, payments, others, _] = offer(
        &mut Scene::new(1, 1_500_000, Settings::default()),
        [large, payments, honest(40_000), flood],
        failover,
    );
    println!("the large broker: {large:?}\nthe others: {others:?}");
    for summary in [large, payments, others] {
        assert_eq!((summary.refused, summary.unknown, summary.late), (0, 0, 0), "{summary:?}");
    }
}

#[test]
fn half_the_peak_needs_no_queue_while_results_are_slow_in_coming() {
    let mut scene = Scene::new(1, 1_500_000, Settings::default());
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
        Load { brokers: 6..8, asset: BOND, rule_us: 450, size: 50, during_ms: 200..400, ..market(4_000) };
    let warm = Load { rule_us: 10, during_ms: 1_500..2_500, ..cold.clone() };
    let [cold, warm] = offer(&mut Scene::new(1, 1_500_000, Settings::default()), [cold, warm], |_, _| {});
    assert_eq!((cold.refused, warm.refused), (0, 0), "{cold:?} {warm:?}");
}

#[test]
fn a_large_broker_is_held_back_neither_when_it_begins_nor_after_a_stall() {
    let mut scene = Scene::new(1, 1_500_000, Settings::default());
    scene.world.set_filter(
        |_, to, _| if to.role == Role::Sequencer { Delivery::Delay(ms(10)) } else { Delivery::Pass },
    );
    let large = Load {
        brokers: 6..7,
        asset: BOND,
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
fn a_market_of_costly_rules_opens_at_once() {
    for (distance_ms, size, wait_max_ms) in [(0, 2, 25), (10, 1, 30)] {
        let opening = Load { asset: BOND, rule_us: 10, size, ..market(60_000) };
        let [summary] = offer(&mut far_scene(1_500_000, distance_ms), [opening], |_, _| {});
        assert!(summary.refused == 0 && summary.wait_max_ms < wait_max_ms, "{summary:?}");
    }
}

#[test]
fn the_venues_set_up_may_wait_longer_than_its_trades() {
    let mut scene = Scene::new(1, 100_000, Settings::default());
    (0..10).for_each(|_| scene.call(0, 0, submission(0, None, 0..8_000)));
    let replies: Vec<_> = (0..1_500).flat_map(|_| scene.step()).collect();
    assert_eq!(replies.iter().filter(|(_, reply)| reply.is_ok()).count(), 10);
}

/// The large one is priced at 20 ms, which is more than an idle gateway's window.
#[test]
fn a_large_request_does_not_keep_small_ones_from_the_log() {
    let mut scene = far_scene(10_000_000, 30);
    scene.call(0, 0, submit(1, transfers(BOND, 0, 500)));
    scene.call(0, 1, submit(2, transfers(CASH, 1, 1)));
    assert_eq!((0..45).flat_map(|_| scene.step()).count(), 2);
}

#[test]
fn catching_up_after_a_stall_of_execution_refuses_nothing_even_of_the_largest_broker() {
    let stall = |scene: &mut Scene, now_ms| {
        if now_ms == 3_000 {
            scene.call(0, 0, submit(0, transfers(BOND, 400_000, 1)));
        }
    };
    let loads = [Load { brokers: 1..2, ..market(150_000) }, Load { brokers: 2..BROKERS, ..market(600_000) }];
    for summary in offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, stall) {
        assert_eq!((summary.refused, summary.unknown), (0, 0), "{summary:?}");
    }
}

#[test]
fn a_request_for_more_legs_than_an_answer_can_hold_is_refused_before_it_is_applied() {
    use keelhaul_clearing::{BrokerId, json};

    let issue = br#"{"op":"issue","asset":1,"first":1,"count":1000,"amount":1}"#;
    let issue = json::parse(issue, Some(BrokerId::VENUE)).unwrap();
    let mut scene = Scene::new(1, 1_500_000, Settings::default());
    let mut fits = |count, wants_legs| {
        let mut call = crate::load::submit(0, std::iter::repeat_n(&issue, count).collect());
        let keelhaul_gateway::Call::Submit(submission) = &mut call else { unreachable!() };
        submission.wants_legs = wants_legs;
        scene.ask(0, call).err().map(|refusal| refusal.fits)
    };
    assert_eq!([fits(1_200, true), fits(800, true), fits(1_200, false)], [Some(Some(800)), None, None]);
}
