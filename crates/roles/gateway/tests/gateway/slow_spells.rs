//! A cluster that does less than it has shown it can is slow, and not overloaded. All of this is in simulated time.

use std::ops::Range;

use keelhaul_gateway::Settings;
use keelhaul_protocol::{Message, log::LogMessage};
use keelhaul_sim_world::Delivery;

use crate::{
    Scene,
    load::{BROKERS, CASH, Load, LoadSummary, market, offer},
    model::BOND,
    ms,
};

const CAPACITY: u64 = 1_000_000;

fn scene() -> Scene {
    Scene::new(1, CAPACITY, Settings::default())
}

fn market_during(during_ms: Range<u64>, rate: u64) -> Load {
    Load { during_ms, ..market(rate) }
}

/// The cluster executes only `rate` transactions a second meanwhile.
fn slow_execution(during_ms: Range<u64>, rate: u64) -> impl FnMut(&mut Scene, u64) {
    move |scene, now_ms| {
        scene.model.borrow_mut().rate = if during_ms.contains(&now_ms) { rate } else { CAPACITY };
    }
}

/// From 2 s on, commits take longer and longer, until they take `commit_ms`. After 5 s they are quick again.
fn slow_commits(commit_ms: u64) -> impl FnMut(&mut Scene, u64) {
    move |scene, now_ms| {
        let delay =
            ms((now_ms.saturating_sub(2_000) / 2).min(commit_ms).min(5_000u64.saturating_sub(now_ms)));
        scene.world.set_filter(move |_, _, message| match message {
            Message::Log(LogMessage::Propose(_) | LogMessage::Relay(_)) => Delivery::Delay(delay),
            _ => Delivery::Pass,
        });
    }
}

#[track_caller]
fn assert_all_served(summaries: &[LoadSummary]) {
    let missed: u64 = summaries.iter().map(|it| it.refused + it.unknown).sum();
    let wait_max_ms = summaries.iter().map(|it| it.wait_max_ms).max();
    println!("{}: {missed} missed, the longest wait {wait_max_ms:?} ms", std::panic::Location::caller());
    assert_eq!(missed, 0, "{summaries:?}");
}

#[test]
fn a_market_that_opens_into_a_slow_spell_is_served_if_the_cluster_has_carried_it_before() {
    let loads = [market(200), market_during(0..1_000, 80_000), market_during(7_000..9_000, 80_000)];
    assert_all_served(&offer(&mut scene(), loads, slow_execution(7_000..7_400, 40_000)));
}

#[test]
fn brokers_who_move_to_another_gateway_in_a_slow_spell_are_served() {
    let stayers = Load { brokers: 100..BROKERS, gateway: Some(0), ..market_during(0..4_000, 75_000) };
    let before = Load { brokers: 1..100, gateway: Some(1), during_ms: 0..2_000, ..stayers.clone() };
    let after = Load { gateway: Some(0), during_ms: 2_000..4_000, ..before.clone() };
    assert_all_served(&offer(&mut scene(), [stayers, before, after], slow_execution(2_000..2_600, 40_000)));
}

#[test]
fn a_steady_market_is_served_while_commits_are_slow() {
    for (asset, commit_ms) in [(CASH, 300), (BOND, 300), (CASH, 700)] {
        let load = Load { asset, ..market_during(0..6_000, 100_000) };
        assert_all_served(&offer(&mut scene(), [load], slow_commits(commit_ms)));
    }
}

#[test]
fn a_flooder_in_a_slow_spell_is_still_the_one_refused_and_at_once() {
    let flood =
        Load { brokers: 1..4, size: 2_000, is_spread: true, ..market_during(2_100..3_000, 3_000_000) };
    let honest = Load { brokers: 10..BROKERS, ..market_during(0..4_000, 100_000) };
    let [flood, honest] = offer(&mut scene(), [flood, honest], slow_execution(2_000..2_400, 50_000));
    assert!(flood.refused > 0 && flood.refusal_wait_max_ms <= 200, "{flood:?}");
    assert_all_served(&[honest]);
}

#[test]
fn an_overload_after_a_busy_day_is_refused_at_once() {
    let loads = [market_during(0..2_000, 900_000), market_during(3_000..6_000, 2 * CAPACITY)];
    let [_, overload] = offer(&mut scene(), loads, |_, _| {});
    assert!(overload.by_second[3..6].iter().all(|&served| served >= CAPACITY * 9 / 10), "{overload:?}");
    assert!(overload.unknown == 0 && overload.refusal_wait_max_ms <= 200, "{overload:?}");
}

#[test]
fn slow_commits_in_a_quiet_market_excuse_no_overload_after_them() {
    let loads = [market_during(0..2_000, 500_000), market(2_000), market_during(4_500..6_000, 4 * CAPACITY)];
    let [.., overload] = offer(&mut scene(), loads, slow_commits(300));
    assert!(overload.unknown == 0 && overload.refusal_wait_max_ms <= 200, "{overload:?}");
}

/// Its first refusals take a second, since until then it might have recovered.
#[test]
fn a_cluster_that_has_lost_its_speed_for_good_soon_refuses_at_once_again() {
    let loads = [0..2_000, 2_000..5_000, 5_000..8_000].map(|during_ms| market_during(during_ms, 160_000));
    let [_, first, later] = offer(&mut scene(), loads, slow_execution(2_000..10_000, 80_000));
    assert!(first.refused > 0 && first.refusal_wait_max_ms <= 1_400 && first.unknown == 0, "{first:?}");
    assert!(later.refusal_wait_max_ms <= 200 && later.confirmed() >= 3 * 72_000, "{later:?}");
}
