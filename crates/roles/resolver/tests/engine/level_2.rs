//! The operations of feature level 2 and later, on resolvers and executors.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Deal, FeatureLevel, InstructionId, Item, Movement, Operation,
    Pledge, Ref, Status, Transaction,
};
use keelhaul_sim_world::NetworkConditions;
use keelhaul_workload::{Params, conflict};

use crate::{rig::Rig, venue};

const ACTIVATION: Operation = Operation::SetFeatureLevel { level: FeatureLevel::SECOND };

fn by_venue(operation: Operation) -> Transaction {
    Transaction { by: BrokerId::VENUE, operation }
}

#[test]
fn level_2_gives_the_serial_results_and_root_on_any_network_and_number_of_executors() {
    for seed in 0..6 {
        let mut rig = Rig::new(seed, [1, 4, 64][seed as usize % 3]);
        rig.world.set_network_conditions(
            [NetworkConditions::RELIABLE, NetworkConditions::LOSSY][seed as usize % 2],
        );
        let transactions = conflict::level_2(seed, 4000);
        for part in [&transactions[..1], &transactions[1..300], &transactions[300..]] {
            rig.send(part.to_vec(), 25);
            rig.check();
        }
        assert_eq!(rig.check().len(), transactions.len());
    }
}

#[test]
fn level_4_gives_the_serial_results_and_root_on_any_network_and_number_of_executors() {
    for seed in 0..4 {
        let mut rig = Rig::new(seed, [1, 4, 64][seed as usize % 3]);
        rig.world.set_network_conditions(
            [NetworkConditions::RELIABLE, NetworkConditions::LOSSY][seed as usize % 2],
        );
        let transactions = conflict::level_4(seed, 4000);
        for day in transactions.chunk_by(|_, next| !matches!(next.operation, Operation::SetDate { .. })) {
            rig.send(day.to_vec(), 25);
        }
        assert_eq!(rig.check().len(), transactions.len());
    }
}

#[test]
fn the_rules_of_settles_captures_and_orders_run_on_the_executors_even_right_behind_what_they_name() {
    let (mut rig, workload) = venue(Params::named("close", 50_000, 1), 4);
    let traffic = Vec::from_iter(workload.traffic().take(600).flat_map(|it| it.movements().to_vec()));
    let (mut setup, mut operations, mut items) = (vec![ACTIVATION], Vec::new(), Vec::new());
    for (reference, movement) in (0..).map(Ref).zip(traffic) {
        match movement {
            Movement::Trade { buyer: to, seller: account, asset, quantity: amount, .. }
                if reference.0 % 4 == 0 =>
            {
                let pledge = Box::new(Pledge { to, asset, amount, until: None });
                operations.push(Operation::Reserve { account, reference, pledge });
                operations.push(Operation::Capture { account, reference, amount: None, asset: None });
            }
            Movement::Trade { buyer, seller, asset, quantity, .. } => {
                let deal =
                    Deal { asset, quantity, cash_amount: quantity, settle_date: Date(0), partial: false };
                let id = InstructionId { seller, buyer, reference };
                operations.push(Operation::Instruct { id, deal: Box::new(deal), held: false });
                items.push(Item { id, quantity: None });
                operations.extend((items.len() == 5).then(|| Operation::settle(std::mem::take(&mut items))));
            }
            Movement::Subscribe { account, asset, cash_amount } => {
                setup.push(Operation::SetAsset { asset, suspended: None, forward: Some(true) });
                operations.push(Operation::Order { account, asset, cash_amount, units: Amount(0) });
            }
            _ => {}
        }
    }
    for part in [&setup[..1], &setup[1..]] {
        rig.send(part.iter().cloned().map(by_venue), 200);
        rig.check();
    }
    rig.send(operations.iter().cloned().map(by_venue), 40);
    let outcomes = rig.check();
    let settled = Vec::from_iter(
        operations.iter().rev().zip(outcomes.iter().rev()).filter(|(_, it)| it.status == Status::Ok),
    );
    for name in ["settle", "capture", "order"] {
        assert!(settled.iter().filter(|(operation, _)| operation.name() == name).count() > 10, "{name}");
    }
    let calls: u32 = settled.iter().filter(|(it, _)| it.may_call_rules()).map(|(it, _)| it.steps()).sum();
    assert!(rig.total("traces_validated_total") >= u64::from(calls) * 9 / 10);
    assert_eq!((rig.total("rules_unspeculated_total"), rig.total("reruns_arguments_total")), (0, 0));
}

#[test]
fn a_resolver_leaves_out_what_a_gateway_should_have_refused_for_its_level_or_its_size() {
    let (mut rig, _) = venue(Params::named("plain", 200, 1), 2);
    let range = by_venue(Operation::PayHolders { asset: AssetId(2), first: AccountId(0), count: 1_000 });
    rig.send_in_vain(vec![range.clone()]);
    rig.send([by_venue(ACTIVATION)], 1);
    rig.send_in_vain(vec![range.clone(); 33]);
    rig.send(vec![range; 32], 32);
    assert_eq!(rig.check().pop().unwrap().status, Status::NotDue);
}
