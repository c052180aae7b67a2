//! Open-loop load on a cluster of fixed capacity, in simulated time. With `--nocapture` each test prints
//! its figures.

use keelhaul_gateway::Settings;
use keelhaul_protocol::{Message, Role, api::Code, results::ResultMessage};
use keelhaul_sim_world::Delivery;

use crate::{
    GATEWAYS, Scene,
    load::{BROKERS, Load, SECONDS, market, offer},
    model::{LOOSE, TIGHT},
    ms, submission,
};

#[test]
fn offered_twice_its_capacity_a_cluster_confirms_nine_tenths_of_it_quickly_and_refuses_the_rest_at_once() {
    for capacity in [5_000, 80_000, 1_000_000] {
        let [summary] =
            offer(&mut Scene::new(1, capacity, Settings::default()), [market(2 * capacity)], |_, _| {});
        println!("capacity {capacity}: {summary:?}");
        assert!(summary.within_200_ms >= capacity * SECONDS * 9 / 10, "{summary:?}");
        assert!(summary.early_within_200_ms >= capacity * 9 / 10, "{summary:?}");
        assert_eq!((summary.unknown, summary.refusal_wait_max_ms), (0, 0));
    }
}

/// At such rates a transaction also spends some 50 ms with its client and on the network, which no gateway sees.
#[test]
fn a_surge_is_shed_well_before_the_promised_wait_is_reached() {
    let surge = Load { during_ms: 0..1_000, ..market(2_000_000) };
    let [summary] = offer(&mut Scene::new(1, 1_000_000, Settings::default()), [surge], |_, _| {});
    println!("a surge: {summary:?}");
    assert!(summary.wait_max_ms <= 150 && summary.confirmed() >= 1_000_000, "{summary:?}");
}

#[test]
fn with_only_the_hard_limits_it_does_not() {
    let settings = Settings { queue_delay_ms: 3_600_000, ..Settings::default() };
    let [summary] = offer(&mut Scene::new(1, 80_000, settings), [market(160_000)], |_, _| {});
    println!("hard limits only: {summary:?}");
    assert!(summary.within_200_ms < 80_000 && summary.refused > 0, "{summary:?}");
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
fn a_flooding_broker_does_not_starve_the_rest() {
    let flood = Load { brokers: 0..1, size: 1_000, ..market(400_000) };
    let others = Load { brokers: 1..BROKERS, ..market(20_000) };
    let [flood, others] = offer(&mut Scene::new(1, 80_000, Settings::default()), [flood, others], |_, _| {});
    println!("the flooder: {flood:?}\nthe others: {others:?}");
    assert!(others.within_200_ms >= 20_000 * SECONDS * 85 / 100 && others.refused == 0, "{others:?}");
    assert!(flood.refused > 0 && flood.within_200_ms > 0, "{flood:?}");
}

#[test]
fn when_the_whole_market_overloads_the_venue_a_broker_that_asks_for_little_is_still_served() {
    let little = Load { brokers: 1..2, ..market(20) };
    let others = Load { brokers: 2..BROKERS, ..market(160_000) };
    let [little, others] =
        offer(&mut Scene::new(1, 80_000, Settings::default()), [little, others], |_, _| {});
    println!("the small broker: {little:?}\nthe others: {others:?}");
    assert!(others.refused > others.confirmed() / 2, "{others:?}");
    assert!(little.refused == 0 && little.confirmed() > 0, "{little:?}");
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

/// Were the target not to grow with the distance, less would be let in than fills the path, and less each time.
#[test]
fn an_overloaded_cluster_stays_busy_even_if_the_log_is_far_away() {
    let mut scene = Scene::new(1, 80_000, Settings::default());
    scene.world.set_filter(|_, to, _| {
        if to.role == Role::Sequencer { Delivery::Delay(ms(120)) } else { Delivery::Pass }
    });
    let load = Load { during_ms: 1_000..SECONDS * 1_000, ..market(160_000) };
    let [_, summary] = offer(&mut scene, [market(5_000), load], |_, _| {});
    println!("120 ms from the log: {summary:?}");
    assert!(summary.confirmed() >= 75_000 * (SECONDS - 1) * 9 / 10 && summary.unknown == 0, "{summary:?}");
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

#[test]
fn what_follows_a_refused_request_in_its_stream_is_refused_at_once() {
    let mut scene = Scene::new(1, 80_000, Settings::default());
    // A gateway that has seen no results takes 16 such requests, and no more.
    (0..16).for_each(|_| scene.call(0, 0, submission(0, None, 0..8_000)));
    scene.call(0, 1, submission(0, Some(1), 0..8_000));
    scene.call(0, 2, submission(0, Some(8_001), 0..1));
    scene.call(0, 3, submission(2, Some(1), 0..1));
    let refused = scene.step().into_iter().map(|(ticket, reply)| (ticket, reply.unwrap_err().code));
    assert!(refused.filter(|&(ticket, _)| ticket > 0).eq([(1, Code::Overloaded), (2, Code::Overloaded)]));
}

/// No broker has earned a window yet, so were each held to its own, all would queue where overload is not measured.
#[test]
fn a_market_of_costly_rules_opens_at_once_and_its_overload_is_as_dull() {
    for (is_far, opening_size, overload_size, wait_max_ms) in [(false, 2, 8, 25), (true, 1, 2, 30)] {
        let scene = || {
            let mut scene = Scene::new(1, 1_500_000, Settings::default());
            scene.world.set_filter(move |_, to, _| {
                if is_far && to.role == Role::Sequencer { Delivery::Delay(ms(10)) } else { Delivery::Pass }
            });
            scene
        };
        let opening = Load { asset: LOOSE, rule_us: 10, size: opening_size, ..market(60_000) };
        let [summary] = offer(&mut scene(), [opening.clone()], |_, _| {});
        println!("opening: {summary:?}");
        assert!(summary.refused == 0 && summary.wait_max_ms < wait_max_ms, "{summary:?}");
        let capacity = 1_000_000 * 3 / (3 * 10 + 2);
        let overload = Load { rate: 2 * capacity, size: overload_size, ..opening };
        let [summary] = offer(&mut scene(), [overload], |_, _| {});
        println!("overloaded: {summary:?}");
        assert!(summary.within_200_ms >= capacity * SECONDS * 9 / 10, "{summary:?}");
        assert!(
            summary.early_within_200_ms >= capacity * 9 / 10 && summary.refusal_wait_max_ms <= 50,
            "{summary:?}"
        );
    }
}

/// The brokers of a paused gateway move to the other, and send again all that they had sent in the last 130 ms.
#[test]
fn brokers_who_move_from_a_failed_gateway_neither_queue_nor_are_refused() {
    let stayers = Load { brokers: 100..200, asset: TIGHT, gateway: Some(0), size: 2, ..market(40_000) };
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
