//! `market`, `market-heavy` and `random` are what docs/internals/workloads.md says they are.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::{BrokerId, Movement, Operation, Status, Transaction, View, answer};
use keelhaul_rule_engine::explain;
use keelhaul_rules::{Arguments, limits::COST_MAX};
use keelhaul_state::Serial;
use keelhaul_workload::{Lane, Params, ShapeFlags, Workload};

fn set_up(params: Params) -> (Workload, Serial) {
    let (workload, mut venue) = (Workload::new(params), Serial::new());
    assert!(workload.setup().all(|transaction| venue.execute(&transaction).status == Status::Ok));
    (workload, venue)
}

/// A call of a bond's rule, as the interpreter counts it.
struct Call {
    rule: u32,
    steps: u64,
    instructions: u64,
    cost: u64,
    cost_max: u32,
}

fn call(venue: &Serial, movement: &Movement) -> Option<Call> {
    let (op, from, to, quantity) = match *movement {
        Movement::Trade { seller, buyer, quantity, .. } => (2, seller, buyer, quantity),
        Movement::Transfer { from, to, amount, .. } => (1, from, to, amount),
        _ => return None,
    };
    let (state, asset) = (venue.state(), movement.asset());
    let record = state.asset(asset)?;
    let (wasm, cost_max) = (state.rule(record.rule)?.wasm(), record.cost_max);
    let arguments = Arguments {
        op,
        from: from.0.into(),
        to: to.0.into(),
        asset: asset.0.into(),
        quantity: quantity.0 as i64,
        price: record.listing.security?.price.0 as i64,
        param: record.param.0 as i64,
        cost_max,
    };
    let cost =
        explain(wasm, &arguments, &mut |question| Some(answer(state, question))).unwrap().unwrap().cost;
    let instructions = cost - wasm.len() as u64 - 2 * 16_384;
    Some(Call { rule: record.rule.0, steps: record.param.0, instructions, cost, cost_max })
}

#[test]
fn calls_take_the_stated_instructions_and_half_leave_cost_max_alone() {
    for (name, count, wanted) in [("market", 3000, 200_000), ("market-heavy", 400, 1_900_000)] {
        let (workload, venue) = set_up(Params::named(name, 100_000, 5));
        let movements = workload.traffic().flat_map(|each| each.movements().to_vec());
        let calls: Vec<_> = movements.filter_map(|each| call(&venue, &each)).take(count).collect();
        let rules: BTreeSet<_> = calls.iter().map(|call| call.rule).collect();
        for &rule in &rules {
            let of_rule = || calls.iter().filter(|call| call.rule == rule);
            let [low, high] =
                [of_rule().min_by_key(|call| call.steps), of_rule().max_by_key(|call| call.steps)]
                    .map(Option::unwrap);
            let each_step = (high.instructions - low.instructions) / (high.steps - low.steps);
            let fixed = low.instructions as i64 - (each_step * low.steps) as i64;
            println!("{name}: rule {rule} takes {fixed}, and {each_step} a step");
        }
        let instructions = || calls.iter().map(|call| call.instructions);
        let (least, most) = (instructions().min().unwrap(), instructions().max().unwrap());
        let mean = instructions().sum::<u64>() / count as u64;
        println!("{name}: {least} to {most} instructions, and {mean} on average");
        assert!(
            rules.len() == 4 && least >= 10_000 && most <= 4_000_000 && mean.abs_diff(wanted) < wanted / 10
        );
        assert!(
            calls.iter().all(|call| call.cost_max == COST_MAX || u64::from(call.cost_max) <= 2 * call.cost)
        );
        let bonds = venue.state().catalog().assets().filter(|(_, record)| record.rule.0 > 0);
        assert!((930..1070).contains(&bonds.filter(|(_, record)| record.cost_max == COST_MAX).count()));
    }
}

/// The arrivals of one lane, each with its position and its transactions.
fn arrivals(workload: &Workload, lane: Lane, count: usize) -> Vec<(f64, Vec<Transaction>)> {
    let (mut traffic, mut arrivals) = (workload.lane(lane, 3), Vec::<(f64, Vec<_>)>::new());
    for _ in 0..count {
        let transaction = traffic.next().unwrap();
        match arrivals.last_mut() {
            Some((position, together)) if *position == traffic.position() => together.push(transaction),
            _ => arrivals.push((traffic.position(), vec![transaction])),
        }
    }
    arrivals
}

#[test]
fn brokers_are_uneven_and_arrivals_are_poisson_with_a_twentieth_in_baskets() {
    let workload = Workload::new(Params::named("market", 3_000_000, 5));
    let arrivals = arrivals(&workload, Lane { index: 1, count: 2 }, 1_000_000);
    let mut sizes = BTreeMap::<_, u32>::new();
    arrivals
        .iter()
        .flat_map(|(_, together)| together)
        .for_each(|each| *sizes.entry(each.by.0).or_default() += 1);
    assert!(sizes.len() == 201 && (200_000..280_000).contains(&sizes[&1]), "{}", sizes[&1]);
    assert!((140_000..160_000).contains(&sizes[&0]) && sizes[&200] < 1000);

    let whole = &arrivals[..arrivals.len() - 1];
    let baskets: Vec<_> =
        whole.iter().map(|(_, together)| together).filter(|together| together.len() > 1).collect();
    assert!((40_000..60_000).contains(&baskets.iter().map(|basket| basket.len()).sum::<usize>()));
    for basket in baskets {
        let submitters: BTreeSet<_> =
            basket.iter().filter(|each| !each.movements().is_empty()).map(|each| each.by).collect();
        assert!((20..=500).contains(&basket.len()) && submitters.len() == 1);
    }

    // A gap of a Poisson process is above the mean with a chance of 1/e.
    let end = arrivals.last().unwrap().0;
    let long_gaps = arrivals.windows(2).filter(|pair| pair[1].0 - pair[0].0 > end / arrivals.len() as f64);
    assert!((0.36..0.375).contains(&(long_gaps.count() as f64 / arrivals.len() as f64)));
    assert!((1.97e6..2.03e6).contains(&end), "{end}");
}

#[test]
fn a_burst_squeezes_the_end_of_each_second() {
    let shape = ShapeFlags { burst_ms: Some(200), burst_factor: Some(6.0), ..ShapeFlags::default() };
    let workload = Workload::new(Params { shape, ..Params::named("close", 100, 1) });
    let due_ms = [3.0, 3.2, 3.4, 3.7, 4.0].map(|even| (workload.shape().with_bursts(even) * 1000.0).round());
    assert_eq!(due_ms, [3000.0, 3400.0, 3800.0, 3900.0, 4000.0]);
}

#[test]
fn new_accounts_new_rules_and_long_groups_are_honest_and_a_private_rule_is_private() {
    let shape = ShapeFlags {
        instructions: Some(20_000),
        private_rule: Some(true),
        conflict_percent: Some(50.0),
        opening_percent: Some(1.0),
        rule_change_percent: Some(0.5),
        group_max: Some(16),
        ..ShapeFlags::default()
    };
    let (workload, mut venue) = set_up(Params { shape, ..Params::named("random", 10_000, 5) });
    let mut seen = BTreeSet::new();
    for transaction in workload.traffic().take(5000) {
        transaction.check().unwrap();
        assert!(matches!(venue.execute(&transaction).status, Status::Ok | Status::InsufficientFunds));
        let uses_private_bond = transaction.movements().iter().any(|each| each.asset().0 == 2001);
        assert!(!uses_private_bond || transaction.by == BrokerId(1));
        seen.insert(match transaction.operation {
            _ if uses_private_bond => "private",
            Operation::OpenAccounts { .. } => "opening",
            Operation::InstallRule { .. } => "new rule",
            Operation::Atomic(members) if members.len() > 2 => "long group",
            Operation::Move(Movement::Transfer { to, .. }) if to.0 > 10_000 => "newcomer",
            _ => "other",
        });
    }
    assert_eq!(seen.len(), 6, "{seen:?}");
}

#[test]
fn seeds_of_random_span_3_to_200_brokers_of_which_the_largest_has_up_to_half() {
    let draw = |seed| {
        let workload = Workload::new(Params::named("random", 300_000, seed));
        let largest = workload.traffic().take(20_000).filter(|each| each.by == BrokerId(1)).count();
        (workload.shape().brokers, largest / 200)
    };
    let (brokers, percents): (BTreeSet<_>, BTreeSet<_>) = (0..100).map(draw).unzip();
    assert!(brokers.first() == Some(&3) && (150..=200).contains(brokers.last().unwrap()), "{brokers:?}");
    assert!((47..=56).contains(percents.last().unwrap()), "{percents:?}");
}
