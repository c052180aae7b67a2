//! More than the capacity, from the whole market or from a few flooders, in simulated time.

use keelhaul_clearing::{AssetId, Seq};
use keelhaul_gateway::{Gateway, Settings};
use keelhaul_protocol::{Role, api::Code, archive::Limits, timing::QUEUE_DEADLINE};
use keelhaul_sim_world::Delivery;

use crate::{
    Scene, gateway,
    load::{BROKERS, CASH, Load, SECONDS, market, offer},
    model::BOND,
    ms, submission,
};

#[test]
fn offered_up_to_ten_times_its_capacity_a_cluster_confirms_nine_tenths_of_it_in_time_in_every_second() {
    let cases = [(0, 2, 200), (0, 10, 200), (10, 2, 1), (10, 10, 3), (100, 5, 200)].map(|case| (1, case));
    // Chance decides how many brokers have little waiting when the others are first refused.
    for (seed, (rule_us, factor, brokers)) in
        cases.into_iter().chain([11, 13].map(|seed| (seed, (0, 10, 200))))
    {
        let capacity = 1_000_000 / (1 + rule_us);
        let asset = if rule_us == 0 { CASH } else { BOND };
        let part =
            |rate, during_ms| Load { brokers: 1..1 + brokers, asset, rule_us, during_ms, ..market(rate) };
        let loads = [part(factor * capacity, 0..3_000), part(capacity * 4 / 5, 3_000..6_000)];
        let [overload, after] =
            offer(&mut Scene::new(seed, 1_000_000, Settings::default()), loads, |_, _| {});
        println!("{factor} times {capacity}: {overload:?}\n    after: {after:?}");
        assert!(overload.by_second[..3].iter().all(|&served| served >= capacity * 9 / 10), "{overload:?}");
        assert!(overload.unknown == 0 && overload.refusal_wait_max_ms <= 200, "{overload:?}");
        assert!(after.last_miss_ms < 4_000, "{after:?}");
    }
}

#[test]
fn with_admission_switched_off_it_does_not() {
    let settings = Settings { window_ms: 3_600_000, ..Settings::default() };
    let load = Load { during_ms: 0..2_000, ..market(160_000) };
    let [summary] = offer(&mut Scene::new(1, 80_000, settings), [load], |_, _| {});
    assert!(summary.within_200_ms < 80_000 && summary.refused == 0, "{summary:?}");
}

#[test]
fn a_stall_long_ago_does_not_put_off_the_refusals() {
    let stall = |scene: &mut Scene, now_ms| match now_ms {
        1_000 => scene.model.borrow_mut().leader = None,
        1_300 => scene.model.borrow_mut().leader = Some((2, 1)),
        _ => {}
    };
    let overload = Load { during_ms: 6_000..8_000, ..market(160_000) };
    let [_, summary] =
        offer(&mut Scene::new(1, 80_000, Settings::default()), [market(2_000), overload], stall);
    assert!(summary.refused > 0 && summary.refusal_wait_max_ms <= 200, "{summary:?}");
}

/// The log falls silent for 110 ms four times a second, as a log does whose leader is short of time.
#[test]
fn the_silences_of_an_overloaded_cluster_do_not_put_off_the_refusals() {
    let stutter = |scene: &mut Scene, now_ms: u64| {
        scene.model.borrow_mut().leader =
            (now_ms < 300 || now_ms % 250 < 140).then_some((1 + now_ms / 250, 0));
    };
    let part = |brokers, rate| Load { brokers, during_ms: 0..4_000, ..market(rate) };
    let loads = [part(1..3, 1_000_000), part(3..12, 600_000), part(12..BROKERS, 600_000)];
    for summary in offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, stutter) {
        println!("stuttering: {summary:?}");
        assert!(summary.wait_max_ms <= 300 && summary.refusal_wait_max_ms <= 200, "{summary:?}");
    }
}

/// Results take 70 ms whatever the load, which is longer than restrained brokers alone may keep the log's queue.
#[test]
fn a_large_broker_that_was_refused_in_a_surge_is_served_again_soon_after() {
    let mut scene = Scene::new(1, 1_000_000, Settings::default());
    scene.world.set_filter(|from, _, _| {
        if from.role == Role::Resolver { Delivery::Delay(ms(70)) } else { Delivery::Pass }
    });
    let large = Load { brokers: 1..2, during_ms: 0..5_000, ..market(150_000) };
    let surge = Load { brokers: 1..2, during_ms: 2_000..2_200, ..market(4_000_000) };
    let [large, ..] =
        offer(&mut scene, [large, surge, Load { brokers: 2..BROKERS, ..market(450_000) }], |_, _| {});
    assert!(large.refused > 0 && large.last_miss_ms < 3_200, "{large:?}");
}

#[test]
fn floods_of_payments_keep_nobody_else_waiting() {
    flood(CASH, 1, 8_000);
}

#[test]
fn floods_of_ordinary_calls_keep_nobody_else_waiting() {
    flood(BOND, 40, 20);
}

#[test]
fn floods_of_the_costliest_calls_keep_nobody_else_waiting() {
    flood(BOND, 2_400, 1);
}

/// Each request takes 160 ms, which is not too large, and nothing is known of these brokers.
#[test]
fn five_brokers_who_send_many_large_requests_at_once_get_one_through_each_gateway() {
    let mut scene = Scene::new(1, 1_500_000, Settings::default());
    let flood = Load { brokers: 1..6, asset: BOND, rule_us: 80, size: 2_000, is_spread: true, ..market(0) };
    let flood = Load { rate: 400_000_000, during_ms: 1_000..1_001, ..flood };
    let [flood, others] = offer(&mut scene, [flood, Load { brokers: 10..200, ..market(2_000) }], |_, _| {});
    assert!(flood.confirmed() <= 2 * 2_000 && others.refused == 0, "{flood:?} {others:?}");
}

#[test]
fn the_first_second_of_a_flood_keeps_nobody_else_waiting_either() {
    for calls in [(CASH, 1, 8_000), (BOND, 40, 20), (BOND, 2_400, 1)] {
        for (count, honest_rate) in [(1, 2_000), (5, 80_000)] {
            flood_begins(1, calls, count, honest_rate);
        }
    }
}

/// One gateway may get so much of the cluster that it sees no overload for a second.
#[test]
fn nor_does_a_flood_that_is_not_yet_known_for_one() {
    [3, 10, 31].into_iter().for_each(|seed| flood_begins(seed, (BOND, 40, 20), 1, 2_000));
}

fn flood_begins(seed: u64, (asset, rule_us, size): (AssetId, u64, u64), count: u16, honest_rate: u64) {
    let flood = Load { brokers: 1..1 + count, asset, rule_us, size, is_spread: true, ..market(0) };
    let flood = Load { rate: size * 2_000, during_ms: 1_000..SECONDS * 1_000, ..flood };
    let honest = Load { brokers: 10..200, asset: BOND, ..market(honest_rate) };
    let [_, others] =
        offer(&mut Scene::new(seed, 1_500_000, Settings::default()), [flood, honest], |_, _| {});
    println!("{count} with calls of {rule_us} us: {others:?}");
    others.assert_unharmed();
}

#[test]
fn a_cluster_that_is_slow_without_rules_bears_twice_its_capacity() {
    bears_twice(80_000);
}

#[test]
fn so_does_one_that_is_very_slow() {
    bears_twice(5_000);
}

fn bears_twice(capacity: u64) {
    let [summary] =
        offer(&mut Scene::new(1, capacity, Settings::default()), [market(2 * capacity)], |_, _| {});
    assert!(summary.by_second[..10].iter().all(|&served| served >= capacity * 9 / 10), "{summary:?}");
    assert!(summary.unknown == 0 && summary.refusal_wait_max_ms <= 200, "{summary:?}");
}

/// One broker floods a quiet market, and then five flood the close. Their first second is left out.
fn flood(asset: AssetId, rule_us: u64, size: u64) {
    for (count, honest_rate) in [(1, 2_000), (5, 80_000)] {
        let flood = Load {
            brokers: 1..1 + count,
            asset,
            rule_us,
            size,
            rate: size * 2_000,
            is_spread: true,
            ..market(0)
        };
        let honest = |during_ms| Load { brokers: 10..200, asset: BOND, during_ms, ..market(honest_rate) };
        let loads = [flood, honest(0..1_000), honest(1_000..SECONDS * 1_000)];
        let [flood, first, later] =
            offer(&mut Scene::new(1, 1_500_000, Settings::default()), loads, |_, _| {});
        println!(
            "{count} with calls of {rule_us} us: {flood:?}\n    at first: {first:?}\n    later: {later:?}"
        );
        assert!(flood.confirmed() > 0 && flood.refused > 0 && first.refused == 0, "{flood:?} {first:?}");
        later.assert_unharmed();
        assert_eq!((first.unknown, later.late), (0, 0));
    }
}

/// The large broker has more than an equal share, and at a gateway of its own it has no flooder to go before.
#[test]
fn when_a_flooder_meets_a_burst_the_flooder_is_the_one_refused() {
    for (flooded, used) in [(None, None), (Some(0), Some(1))] {
        let flood =
            Load { brokers: 1..4, size: 2_000, is_spread: true, gateway: flooded, ..market(4_000_000) };
        let part = |brokers, during_ms| Load { brokers, during_ms, gateway: used, ..market(200_000) };
        let [day, close] = [1_000..6_000, 3_000..6_000];
        let loads = [
            flood,
            part(5..6, day.clone()),
            part(10..BROKERS, day),
            part(5..6, close.clone()),
            part(10..BROKERS, close),
        ];
        let [flood, _, _, large, others] =
            offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, |_, _| {});
        println!("the flooders: {flood:?}\nthe large broker: {large:?}\nthe others: {others:?}");
        assert!(flood.refused > 0 && flood.within_200_ms > 0, "{flood:?}");
        assert_eq!((large.last_miss_ms, others.last_miss_ms), (0, 0), "{large:?} {others:?}");
    }
}

/// The large broker has far more than an equal share when the flood begins.
#[test]
fn a_flood_that_meets_a_busy_market_gets_no_honest_broker_refused() {
    for (large, others) in [(100_000, 300_000), (200_000, 200_000), (200_000, 500_000)] {
        for (asset, rule_us, size, rate) in [(CASH, 1, 8_000, 3_000_000), (BOND, 70, 1_600, 100_000)] {
            let flood = Load { brokers: 1..6, asset, rule_us, size, is_spread: true, ..market(rate) };
            let part = |brokers, rate| Load { brokers, during_ms: 0..4_000, ..market(rate) };
            let loads =
                [Load { during_ms: 2_000..4_000, ..flood }, part(6..7, large), part(10..BROKERS, others)];
            let [flood, large, others] =
                offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, |_, _| {});
            println!("the flooders: {flood:?}\nthe large broker: {large:?}\nthe others: {others:?}");
            assert!(flood.refused > 0 && large.refused + others.refused == 0, "{large:?} {others:?}");
        }
    }
}

/// It has just doubled its traffic, which the cluster could bear.
#[test]
fn a_broker_that_sends_a_little_more_than_usual_is_not_blamed_with_those_who_send_far_more() {
    (1..=9).for_each(little_more_than_usual);
}

fn little_more_than_usual(seed: u64) {
    let flood = Load { brokers: 1..6, asset: BOND, rule_us: 300, size: 1_600, is_spread: true, ..market(0) };
    let flood = Load { rate: 128_000_000, during_ms: 2_000..2_001, ..flood };
    let usual = Load { brokers: 6..7, during_ms: 0..4_000, ..market(100_000) };
    let more = Load { during_ms: 2_000..4_000, ..usual.clone() };
    let calls = Load { during_ms: 0..4_000, brokers: 10..BROKERS, asset: BOND, rule_us: 10, ..market(2_000) };
    let [flood, usual, more, _] =
        offer(&mut Scene::new(seed, 1_000_000, Settings::default()), [flood, usual, more, calls], |_, _| {});
    assert!(flood.refused > 0 && usual.refused + more.refused == 0, "{flood:?} {usual:?} {more:?}");
}

/// Each group takes 40 ms and cannot be split. They would otherwise start afresh twice a second.
#[test]
fn brokers_who_keep_sending_groups_that_are_too_slow_stay_restrained() {
    slow_groups(1);
}

/// Nothing is known of them, so they get as many in as the window takes until their first results are late.
#[test]
fn their_first_groups_stall_the_others_for_little_over_a_second() {
    for seed in 2..=5 {
        let others = Load { brokers: 10..BROKERS, during_ms: 0..2_500, ..market(2_000) };
        let flood = Load { during_ms: 0..2_500, ..flood_of_slow_groups() };
        let [_, others] =
            offer(&mut Scene::new(seed, 1_000_000, Settings::default()), [flood, others], |_, _| {});
        assert!(others.wait_max_ms <= 1_300, "{others:?}");
    }
}

/// A gateway may get a few payments answered, and then wait long for its first result of any call.
#[test]
fn nobody_else_is_blamed_while_their_first_groups_run() {
    slow_groups(13);
}

fn flood_of_slow_groups() -> Load {
    Load { brokers: 1..6, asset: BOND, rule_us: 2_500, size: 16, is_spread: true, ..market(16_000) }
}

fn slow_groups(seed: u64) {
    let others = |during_ms| Load { brokers: 10..BROKERS, during_ms, ..market(2_000) };
    let loads = [flood_of_slow_groups(), others(0..2_500), others(2_500..SECONDS * 1_000)];
    let [_, at_first, later] = offer(&mut Scene::new(seed, 1_000_000, Settings::default()), loads, |_, _| {});
    assert_eq!((at_first.refused, at_first.unknown), (0, 0), "the others were refused: {at_first:?}");
    later.assert_unharmed();
}

/// The brokers' sizes fall off as in a real market.
#[test]
fn an_uneven_market_that_doubles_past_the_capacity_has_nine_tenths_of_it_in_time() {
    let parts = [(1..2, 26), (2..3, 11), (3..6, 16), (6..20, 21), (20..BROKERS, 26)];
    for (before, factor) in [(500, 2), (900, 2), (500, 10)] {
        let loads: [Load; 10] = std::array::from_fn(|place| {
            let (brokers, percent) = parts[place / 2].clone();
            let (rate, during_ms) = [(before, 0..2_000), (factor * 1_000, 2_000..5_000)][place % 2].clone();
            Load { brokers, asset: BOND, rule_us: 9, during_ms, ..market(rate * percent) }
        });
        let summaries = offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, |_, _| {});
        let in_time = [2, 3, 4].map(|second| summaries.iter().map(|it| it.by_second[second]).sum::<u64>());
        println!("{factor} times: {in_time:?}");
        assert!(in_time.iter().all(|&served| served >= 90_000), "{in_time:?}");
        assert!(summaries.iter().all(|it| it.refusal_wait_max_ms <= 200), "{summaries:?}");
    }
}

#[test]
fn the_smallest_of_3_000_brokers_are_served_in_time_while_the_largest_overload_the_venue() {
    let part = |brokers, rate| Load { brokers, asset: BOND, rule_us: 9, during_ms: 0..3_000, ..market(rate) };
    let loads = [part(1..4, 200_000), part(4..30, 100_000), part(30..3_000, 5_000)];
    let summaries = offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, |_, _| {});
    println!("{summaries:?}");
    assert!((0..3).all(|second| summaries.iter().map(|it| it.by_second[second]).sum::<u64>() >= 90_000));
    assert_eq!((summaries[2].refused, summaries[2].late), (0, 0));
}

#[test]
fn what_follows_a_refused_request_in_its_stream_is_refused_at_once() {
    let mut scene = Scene::new(1, 40_000, Settings::default());
    [4_990, 8_000].into_iter().for_each(|count| scene.call(0, 0, submission(1, None, 0..count)));
    // The time for which they waited in their socket counts, so they are refused as soon as they are found to be too many.
    let too_many = (0..60).map(|_| (0, submission(2, None, 0..8_000)));
    for (ticket, late) in too_many.chain([(1, submission(2, Some(1), 0..10))]) {
        scene
            .world
            .call(gateway(0), |node: &mut Gateway, io| node.call_late(ticket, late, QUEUE_DEADLINE * 2, io));
    }
    let refused = |scene: &mut Scene, steps| -> Vec<_> {
        let replies = (0..steps).flat_map(|_| scene.step()).filter(|&(ticket, _)| ticket > 0);
        replies.map(|(ticket, reply)| (ticket, reply.unwrap_err().code)).collect()
    };
    assert_eq!(refused(&mut scene, 5), [(1, Code::Overloaded)]);
    scene.call(0, 2, submission(2, Some(11), 0..1));
    scene.call(0, 3, submission(3, Some(1), 0..1));
    assert_eq!(refused(&mut scene, 1), [(2, Code::Overloaded)]);
}

#[test]
fn a_flooding_broker_does_not_starve_the_rest() {
    [1, 7, 10, 15].into_iter().for_each(flood_from_the_start);
}

fn flood_from_the_start(seed: u64) {
    let flood = Load { brokers: 0..1, size: 1_000, ..market(400_000) };
    let others = Load { brokers: 1..BROKERS, ..market(20_000) };
    let [flood, others] =
        offer(&mut Scene::new(seed, 80_000, Settings::default()), [flood, others], |_, _| {});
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

/// Were the target not to grow with the distance, less would be let in than fills the path, and less each time.
#[test]
fn an_overloaded_cluster_stays_busy_even_if_the_log_is_far_away() {
    overload_from_afar(1);
}

/// With these seeds the results came in bunches, or one gateway slowly took the whole cluster.
#[test]
fn an_overload_far_from_the_log_is_refused_and_not_late() {
    [16, 19, 20, 24, 32].into_iter().for_each(overload_from_afar);
}

#[test]
#[ignore = "it takes minutes"]
fn an_overload_far_from_the_log_and_a_flood_from_the_start_are_borne_with_any_seed() {
    for seed in 2..200 {
        overload_from_afar(seed);
        flood_from_the_start(seed);
    }
}

fn overload_from_afar(seed: u64) {
    let mut scene = Scene::new(seed, 80_000, Settings::default());
    scene.world.set_filter(|_, to, _| {
        if to.role == Role::Sequencer { Delivery::Delay(ms(120)) } else { Delivery::Pass }
    });
    let load = Load { during_ms: 1_000..SECONDS * 1_000, ..market(160_000) };
    let [_, summary] = offer(&mut scene, [market(5_000), load], |_, _| {});
    println!("120 ms from the log: {summary:?}");
    assert!(summary.confirmed() >= 75_000 * (SECONDS - 1) * 9 / 10, "{summary:?}");
    // In the overload's first second, what waited until the deadline is late.
    assert!(
        summary.by_second[2..10].iter().all(|&served| served >= 75_000 * 9 / 10),
        "too little was in time: {summary:?}"
    );
    assert!(summary.unknown == 0 && summary.refusal_wait_max_ms <= 200, "{summary:?}");
}

/// Roots are made for 100,000 transactions a second, and at most 100,000 may wait for theirs.
#[test]
fn a_venue_slows_down_to_the_pace_of_its_roots_at_the_cost_of_whoever_sends_most() {
    let make_roots = |scene: &mut Scene, now_ms: u64| {
        let limit = Seq(100_000 + 100 * now_ms.min(SECONDS * 1_000));
        scene.model.borrow_mut().limits = Some(Limits { by_restart: limit, by_store: Seq(u64::MAX) });
    };
    let small = Load { brokers: 2..BROKERS, during_ms: 2_000..SECONDS * 1_000, ..market(5_000) };
    let loads = [Load { brokers: 1..2, during_ms: 200..SECONDS * 1_000, ..market(500_000) }, small];
    let [flood, small] = offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, make_roots);
    small.assert_undisturbed();
    let (confirmed, rooted) = (flood.confirmed() + small.confirmed(), 100_000 * SECONDS);
    assert!((rooted / 2..rooted + 100_000).contains(&confirmed), "{flood:?}");
}

#[test]
fn a_store_that_is_far_behind_slows_the_venue_down_but_never_below_the_close() {
    for (rate, is_slowed) in [(80_000, false), (500_000, true)] {
        let mut scene = Scene::new(1, 1_000_000, Settings::default());
        scene.model.borrow_mut().limits = Some(Limits { by_restart: Seq(u64::MAX), by_store: Seq(0) });
        let loads = [
            Load { brokers: 1..2, ..market(rate / 4) },
            Load { brokers: 2..BROKERS, ..market(rate / 4 * 3) },
        ];
        let summaries = offer(&mut scene, loads, |_, _| {});
        assert_eq!(summaries.iter().any(|summary| summary.refused > 0), is_slowed, "{summaries:?}");
    }
}

#[test]
fn archives_that_have_lost_their_disks_do_not_stop_the_venue() {
    let lose_disks = |scene: &mut Scene, now_ms: u64| {
        let by_restart = Seq(if now_ms < 2_000 { 16_000_000 } else { 0 });
        scene.model.borrow_mut().limits = Some(Limits { by_restart, by_store: Seq(u64::MAX) });
    };
    let [summary] = offer(&mut Scene::new(1, 1_000_000, Settings::default()), [market(5_000)], lose_disks);
    summary.assert_undisturbed();
}

/// For 400 ms the cluster does half of what is offered. A market that was open before is only late then.
#[test]
#[should_panic(expected = "it opened at 3000 ms")]
fn known_issue_a_market_that_opens_into_a_slow_spell_is_not_refused() {
    let slow_spell = |scene: &mut Scene, now_ms| {
        scene.model.borrow_mut().rate = if (3_000..3_400).contains(&now_ms) { 40_000 } else { 1_000_000 };
    };
    for start_ms in [0, 3_000] {
        let loads = [market(200), Load { during_ms: start_ms..4_000, ..market(80_000) }];
        let [_, summary] = offer(&mut Scene::new(1, 1_000_000, Settings::default()), loads, slow_spell);
        assert_eq!(summary.refused, 0, "it opened at {start_ms} ms");
    }
}
