//! The shape of `national`'s book and traffic.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::{AccountId, Movement, Operation, Status, Transaction, View};
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};

fn small() -> Workload {
    let mut params = Params::named("national", 30_050, 3);
    (params.national.phase_txs, params.national.omnibus, params.shape.instructions) =
        (10_000, Some(20), Some(12_000));
    Workload::new(params)
}

#[test]
fn the_set_up_succeeds_and_so_does_nearly_all_the_traffic() {
    let (workload, mut venue) = (small(), Serial::new());
    for transaction in workload.setup() {
        transaction.check().unwrap();
        assert_eq!(venue.execute(&transaction).status, Status::Ok, "{transaction:?}");
    }
    let (mut failed, mut groups) = (0, 0);
    for transaction in workload.traffic().take(30_000) {
        transaction.check().unwrap();
        let status = venue.execute(&transaction).status;
        assert!(
            matches!(status, Status::Ok | Status::InsufficientFunds | Status::RuleDenied),
            "{status:?} {transaction:?}"
        );
        failed += u32::from(status != Status::Ok);
        groups += u32::from(matches!(transaction.operation, Operation::Atomic(_)));
    }
    assert!(failed < 600 && (2700..3300).contains(&groups), "{failed} failed, and {groups} are groups");
    for (broker, account) in workload.readers(1).take(1000) {
        assert_eq!(venue.state().account(account).unwrap().broker, broker);
    }
}

#[test]
fn ids_come_in_runs_and_alone_from_everywhere_and_in_no_order() {
    let (mut runs, mut assets) = (Vec::new(), Vec::new());
    for Transaction { operation, .. } in small().setup() {
        match operation {
            Operation::OpenAccounts { first, count, .. } => runs.push((first.0, count)),
            Operation::ListAsset { asset, .. } => assets.push(asset.0),
            _ => {}
        }
    }
    assert_eq!(runs.iter().map(|run| run.1).sum::<u32>(), 30_070);
    assert!((600..610).contains(&runs.iter().filter(|run| run.1 == 1).count()));
    for ids in [runs.iter().map(|run| run.0).collect(), assets] {
        assert_eq!(ids.iter().map(|id| id >> 26).collect::<BTreeSet<_>>().len(), 64);
        assert!(ids.windows(2).filter(|pair| pair[0] > pair[1]).count() > ids.len() / 4);
    }
}

#[test]
fn each_phase_has_its_own_hot_spot() {
    let traffic: Vec<_> = small().traffic().take(30_000).collect();
    let hottest = |places: std::ops::Range<usize>| {
        let mut counts = BTreeMap::new();
        for movement in traffic[places.clone()].iter().flat_map(Transaction::movements) {
            let spot = match *movement {
                Movement::Trade { seller, asset, .. } => ("trade", seller, asset),
                Movement::Subscribe { asset, .. } => ("subscribe", AccountId(0), asset),
                Movement::Transfer { from, asset, .. } => ("transfer", from, asset),
                _ => continue,
            };
            *counts.entry(spot).or_insert(0) += 1;
        }
        counts.into_iter().find(|&(_, count)| count > places.len() / 5).unwrap().0
    };
    let [early, late, rush, payments] = [0..2500, 7500..10_000, 10_000..20_000, 20_000..30_000].map(hottest);
    assert_eq!([early.0, late.0, rush.0, payments.0], ["trade", "trade", "subscribe", "transfer"]);
    assert!(early.1 != late.1 && early.2 != late.2);
}

#[test]
fn the_full_book_has_a_countrys_sizes() {
    let mut sizes = BTreeMap::<&str, u64>::new();
    for Transaction { operation, .. } in Workload::new(Params::named("national", 200_000_000, 1)).setup() {
        *sizes.entry("all").or_default() += 1;
        *sizes.entry(operation.name()).or_default() += match operation {
            Operation::OpenAccounts { count, .. } | Operation::Issue { count, .. } => count.into(),
            _ => 1,
        };
    }
    let wanted = [
        ("all", 30e6, 0.1),
        ("open_accounts", 200e6, 0.001),
        ("issue", 500e6, 0.02),
        ("list_asset", 1e6, 0.001),
        ("set_rule", 200e3, 0.01),
        ("install_rule", 2e3, 0.0),
        ("set_authority", 100e3, 0.03),
    ];
    for (name, size, tolerance) in wanted {
        assert!((sizes[name] as f64 / size - 1.0).abs() <= tolerance, "{name}: {sizes:?}");
    }
}

#[test]
fn depository_instructs_half_of_the_trades_and_leaves_the_clerks_work_undone() {
    assert_depository_works(2, ["announce", "declare"]);
    assert_depository_works(4, ["set_date", "coupon"]);
}

fn assert_depository_works(level: u16, of_coupons: [&str; 2]) {
    let mut params = Params::named("depository", 30_050, 3);
    params.depository.feature_level = level;
    (params.depository.cycle_txs, params.depository.later_txs) = (50_000, 2_000);
    params.shape.instructions = Some(12_000);
    let (workload, mut venue) = (Workload::new(params), Serial::new());
    assert!(workload.setup().all(|transaction| venue.execute(&transaction).status == Status::Ok));
    let (mut done, mut matched, mut failed) = (BTreeMap::<_, u64>::new(), 0, 0);
    for transaction in workload.traffic().take(40_000) {
        transaction.check().unwrap();
        let (outcome, name) = (venue.execute(&transaction), transaction.operation.name());
        *done.entry(name).or_default() += u64::from(outcome.status == Status::Ok);
        matched += if name == "instruct" { outcome.amount.0 } else { 0 };
        failed += u32::from(outcome.status != Status::Ok);
    }
    assert!(
        failed < 800 && matched.abs_diff(done["trade"]) < matched / 8,
        "{failed} failed, {matched} matched, {done:?}"
    );
    for name in
        ["cancel", "reserve", "release", "capture", "order", "cut_off", "strike"].iter().chain(&of_coupons)
    {
        assert!(done.get(name) > Some(&0), "{name} in {done:?}");
    }
    assert!(["settle", "pay_holders", "fill_orders"].iter().all(|name| !done.contains_key(name)));
    let state = venue.state();
    assert!(state.catalog().assets().all(|(_, record)| !record.is_overdue(state.date())));
}
