//! Traffic that keeps its size, and turns to an asset with a costly rule. All of this is in simulated time.

use std::ops::Range;

use keelhaul_gateway::Settings;

use crate::{
    Scene,
    load::{BROKERS, Load, LoadSummary, market, offer},
    model::{BOND, EXOTIC},
};

/// The brokers of an uneven market, and their percentages of 200,000 transfers a second.
const PARTS: [(Range<u16>, u64); 3] = [(1..2, 25), (2..10, 35), (10..BROKERS, 40)];
const END_MS: u64 = 7_000;

/// A tenth of each part calls a quick rule, and all that takes two fifths of the cluster. For a while, so many of the parts
/// spend another quarter on a rule that takes `rule_us`. Gives what became of each part's traffic.
fn surge(seed: u64, parts: usize, during_ms: Range<u64>, rule_us: u64) -> Vec<LoadSummary> {
    let loads: [Load; 15] = std::array::from_fn(|place| {
        let ((brokers, percent), turns) = (PARTS[place / 5].clone(), place / 5 < parts);
        let of = |share: u64, during_ms| Load {
            brokers: brokers.clone(),
            is_spread: true,
            during_ms,
            ..market(20 * percent * share)
        };
        match place % 5 {
            0 => of(65, 0..END_MS),
            1 => Load { asset: BOND, rule_us: 8, ..of(10, 0..END_MS) },
            2 => of(25, 0..during_ms.start),
            3 if turns => Load { asset: EXOTIC, rule_us, ..of(25, during_ms.clone()) },
            3 => of(25, during_ms.clone()),
            _ => of(25, during_ms.end..END_MS),
        }
    });
    let summaries = offer(&mut Scene::new(seed, 1_000_000, Settings::default()), loads, |_, _| {});
    let join = |part: &[LoadSummary]| LoadSummary {
        refused: part.iter().map(|it| it.refused).sum(),
        unknown: part.iter().map(|it| it.unknown).sum(),
        wait_max_ms: part.iter().map(|it| it.wait_max_ms).max().unwrap(),
        refusal_wait_max_ms: part.iter().map(|it| it.refusal_wait_max_ms).max().unwrap(),
        by_second: std::array::from_fn(|second| part.iter().map(|it| it.by_second[second]).sum()),
        ..LoadSummary::default()
    };
    let parts = Vec::from_iter(summaries.chunks(5).map(join));
    println!("{parts:?}");
    parts
}

#[test]
fn a_market_that_turns_to_a_costly_rule_for_under_a_second_is_late_and_not_refused() {
    for (seed, rule_us) in [(1, 20), (2, 28)] {
        let parts = surge(seed, 3, 3_000..3_830, rule_us);
        assert!(parts.iter().all(|it| it.refused + it.unknown == 0 && it.wait_max_ms < 1_000), "{parts:?}");
        assert!(parts.iter().any(|it| it.wait_max_ms > 250), "it was no overload: {parts:?}");
    }
}

#[test]
fn a_market_that_stays_with_a_costly_rule_is_refused_within_a_second_and_then_mostly_in_time() {
    let parts = surge(1, 3, 2_000..END_MS, 40);
    assert!(parts[0].refused > 0, "{parts:?}");
    assert!(parts.iter().all(|it| it.unknown == 0 && it.refusal_wait_max_ms <= 1_100), "{parts:?}");
    let in_time: u64 = parts.iter().map(|it| it.by_second[6]).sum();
    assert!(in_time >= 70_000, "{parts:?}");
}

#[test]
fn a_surge_that_cannot_be_answered_within_a_second_is_refused_without_that_wait() {
    let parts = surge(1, 3, 3_000..3_830, 100);
    assert!(parts[0].refused > 0, "{parts:?}");
    assert!(parts.iter().all(|it| it.unknown == 0 && it.refusal_wait_max_ms <= 400), "{parts:?}");
}

#[test]
fn one_broker_that_turns_to_a_costly_rule_is_refused_and_the_market_is_not() {
    let parts = surge(1, 1, 3_000..3_830, 150);
    assert!(parts[0].refused > 0, "{parts:?}");
    assert!(parts[1..].iter().all(|it| it.refused + it.unknown == 0 && it.wait_max_ms <= 300), "{parts:?}");
}
