//! The workloads are what docs/internals/workloads.md says they are.

use std::collections::{HashMap, HashSet};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Operation, Outcome, Status, Transaction, View, answer,
};
use keelhaul_rule_engine::explain;
use keelhaul_rules::Arguments;
use keelhaul_state::Serial;
use keelhaul_workload::{Lane, Params, Workload, conflict};

const NAMES: [&str; 10] =
    ["market", "market-heavy", "random", "close", "heavy", "plain", "flat", "chain", "storm", "storm-groups"];

fn execute(venue: &mut Serial, transaction: &Transaction) -> Outcome {
    transaction.check().unwrap();
    venue.execute(transaction)
}

fn set_up(name: &str, accounts: u32) -> (Workload, Serial) {
    let (workload, mut venue) = (Workload::new(Params::named(name, accounts, 5)), Serial::new());
    for transaction in workload.setup() {
        assert_eq!(execute(&mut venue, &transaction).status, Status::Ok, "{transaction:?}");
    }
    (workload, venue)
}

#[test]
fn at_any_size_traffic_is_permitted_and_fails_only_for_lack_of_funds() {
    for (name, accounts) in
        NAMES.into_iter().flat_map(|name| [10, 203, 10_000].map(|accounts| (name, accounts)))
    {
        let (workload, mut venue) = set_up(name, accounts);
        let statuses: Vec<_> =
            workload.traffic().take(600).map(|each| execute(&mut venue, &each).status).collect();
        assert!(
            statuses.iter().all(|status| matches!(status, Status::Ok | Status::InsufficientFunds)),
            "{name}"
        );
        assert!(statuses.iter().filter(|&&status| status == Status::Ok).count() > 450, "{name} {accounts}");
    }
}

#[test]
fn two_hundred_brokers_carry_equal_ranges() {
    let (workload, venue) = set_up("plain", 300_000);
    let carrier = |account| venue.state().account(AccountId(account)).map(|record| record.broker.0);
    assert_eq!([1, 1500, 1501, 300_000, 300_001].map(carrier), [Some(1), Some(1), Some(2), Some(200), None]);
    assert!(
        (1..=300_000)
            .all(|account| carrier(account) == workload.carrier(AccountId(account)).map(|broker| broker.0))
    );
    let holdings = |account| venue.state().holdings(AccountId(account)).unwrap().1;
    assert!(holdings(1).len() == 2201 && holdings(1).iter().all(|&(_, amount)| amount.0 == 10u64.pow(15)));
    assert!(holdings(777).len() == 4 && holdings(777).iter().all(|&(_, amount)| amount.0 == 10u64.pow(8)));
}

#[test]
fn the_mix_has_the_stated_shares_and_submitters() {
    let mut counts = HashMap::<_, f64>::new();
    for transaction in Workload::new(Params::named("close", 3_000_000, 9)).traffic().take(1_000_000) {
        let kind = match transaction.operation {
            Operation::Move(trade @ Movement::Trade { .. }) if trade.accounts().any(|each| each.0 == 1) => {
                "maker"
            }
            Operation::Move(Movement::Trade { .. }) => "clients",
            Operation::Move(Movement::Transfer { asset: AssetId(1), .. }) => "cash",
            Operation::Move(Movement::Transfer { .. }) => "bond",
            Operation::Move(Movement::Subscribe { .. }) => "subscribe",
            Operation::Move(Movement::Redeem { .. }) => "redeem",
            Operation::Move(Movement::Sweep { .. }) => "sweep",
            Operation::Atomic(_) => "switch",
            _ => "price",
        };
        assert_eq!(transaction.by == BrokerId::VENUE, matches!(kind, "clients" | "price"));
        *counts.entry(kind).or_default() += 1.0;
    }
    let kinds = ["maker", "clients", "cash", "bond", "subscribe", "redeem", "sweep", "switch", "price"];
    for (kind, percent) in kinds.into_iter().zip([30.0, 15.0, 40.0, 5.0, 6.0, 2.4, 1.0, 0.5, 0.1]) {
        let expected: f64 = percent * 10_000.0;
        assert!((counts[kind] - expected).abs() < 4.0 * expected.sqrt(), "{kind}: {}", counts[kind]);
    }
}

#[test]
fn the_seed_decides_everything() {
    let sample = |seed| {
        let workload = Workload::new(Params::named("close", 1000, seed));
        (workload.setup().collect::<Vec<_>>(), workload.traffic().take(100).collect::<Vec<_>>())
    };
    assert_eq!(sample(1), sample(1));
    assert!(sample(1).0 != sample(2).0 && sample(1).1 != sample(2).1);
}

#[test]
fn lanes_taken_in_turn_agree_on_every_mark() {
    let (workload, mut venue) = set_up("plain", 200);
    let mut lanes: Vec<_> = (0..7).map(|index| workload.lane(Lane { index, count: 7 }, 3)).collect();
    for place in 0..100_000 {
        let transaction = lanes[place % 7].next().unwrap();
        let mark = |asset| venue.state().asset(asset).unwrap().listing.security.unwrap().price.0;
        match transaction.operation {
            Operation::SetPrice { asset, price } => assert!(price.0.abs_diff(mark(asset)) <= 200),
            Operation::Move(Movement::Trade { asset, price, .. }) => {
                assert!((-32..32).any(|ticks| price.0 == mark(asset).saturating_add_signed(100 * ticks)));
            }
            _ => {}
        }
        execute(&mut venue, &transaction);
    }
}

#[test]
fn every_sweep_of_a_chain_moves_what_the_one_before_brought() {
    let (workload, mut venue) = set_up("chain", 10_000);
    let moved: Vec<_> =
        workload.traffic().take(5000).map(|sweep| execute(&mut venue, &sweep).amount).collect();
    assert!(moved.chunks(500).all(|run| run[0] > Amount(0) && run.iter().all(|&amount| amount == run[0])));
}

#[test]
fn flat_leaves_the_hot_accounts_alone() {
    let (workload, mut venue) = set_up("flat", 10_000);
    let hot = |venue: &Serial| [0, 1, 2].map(|account| venue.state().holdings(AccountId(account)));
    let before = hot(&venue);
    venue.execute_all(&workload.traffic().take(2000).collect::<Vec<_>>());
    assert_eq!(hot(&venue), before);
}

#[test]
fn a_storms_charge_depends_on_one_unit_of_the_market_makers() {
    let charge = |name, retired: fn(AssetId) -> AssetId| {
        let (workload, mut venue) = set_up(name, 200);
        let is_trade = |each: &Transaction| matches!(each.movements(), [Movement::Trade { .. }]);
        let trade = workload.traffic().find(is_trade).unwrap();
        let asset = retired(trade.movements()[0].asset());
        let operation = Operation::Retire { asset, account: AccountId(1), amount: Amount(1) };
        venue.execute_all(&[Transaction { by: BrokerId::VENUE, operation }, trade]);
        venue.state().balance(AccountId(2), AssetId(1))
    };
    let depends = |name| {
        let untouched = charge(name, |_| AssetId(0));
        [charge(name, |_| AssetId(1)) != untouched, charge(name, |bond| bond) != untouched]
    };
    assert_eq!(
        ["heavy", "storm", "storm-groups"].map(depends),
        [[false, false], [true, false], [false, true]]
    );
}

#[test]
fn nonsense_is_refused_by_the_name_of_its_flag() {
    let params = Params { prices: vec![2, 1], ..Params::named("close", 200, 1) };
    assert!(params.check().unwrap_err().to_string().starts_with("--prices"));
}

#[test]
fn conflicting_traffic_reaches_every_status_and_goes_on_succeeding() {
    let mut seen = HashSet::new();
    for seed in 0..10 {
        let mut venue = Serial::new();
        let statuses: Vec<_> =
            conflict::random(seed, 20_000).iter().map(|each| execute(&mut venue, each).status).collect();
        let late_successes = statuses[19_000..].iter().filter(|&&status| status == Status::Ok).count();
        println!("{late_successes}");
        assert!((200..800).contains(&late_successes), "seed {seed}: {late_successes}");
        seen.extend(statuses);
    }
    let all = <Status as strum::VariantArray>::VARIANTS.iter().copied();
    assert_eq!(seen, all.clone().take_while(|&status| status != Status::Suspended).collect());
    for seed in 0..10 {
        let mut venue = Serial::new();
        seen.extend(conflict::level_2(seed, 20_000).iter().map(|each| execute(&mut venue, each).status));
    }
    assert_eq!(seen, all.clone().take_while(|&status| status != Status::AlreadyPaid).collect());
    let mut venue = Serial::new();
    seen.extend(conflict::level_4(0, 20_000).iter().map(|each| execute(&mut venue, each).status));
    assert_eq!(seen, all.collect());
}

#[test]
fn each_cost_max_covers_the_costliest_call_and_is_at_most_twice_it() {
    for (name, param) in [("close", 0), ("close", 5), ("close", 250), ("heavy", 2500), ("storm", 2500)] {
        let workload = Workload::new(Params { param: Some(param), ..Params::named(name, 200, 5) });
        let mut venue = Serial::new();
        venue.execute_all(&workload.setup().collect::<Vec<_>>());
        let state = venue.state();
        for (asset, record) in state.catalog().assets().filter(|(_, record)| record.rule.0 > 0).take(20) {
            let price = record.listing.security.unwrap().price.0 as i64;
            let (asset, param, cost_max) = (asset.0.into(), param as i64, record.cost_max);
            let trade = Arguments { op: 2, from: 1, to: 2, asset, quantity: 1, price, param, cost_max };
            let mut host = |question| Some(answer(state, question));
            let cost =
                explain(state.rule(record.rule).unwrap().wasm(), &trade, &mut host).unwrap().unwrap().cost;
            assert!((cost * 11 / 10..=cost * 2).contains(&cost_max.into()), "{name}: {cost} of {cost_max}");
        }
    }
}
