//! Rules that are installed in mid-traffic, which reach the executors before their shards have them.

use keelhaul_clearing::{Operation, Transaction};
use keelhaul_rules::Module;
use keelhaul_sim_world::NetworkConditions;
use keelhaul_workload::{Params, Workload};

use crate::{rig::Rig, venue};

/// A market in which one transaction in fifty changes a bond's rule, often to a new module.
fn changing_market(seed: u64) -> (Rig, Workload) {
    let mut params = Params::named("market", 2000, seed);
    (params.shape.instructions, params.shape.rule_change_percent) = (Some(12_000), Some(2.0));
    venue(params, 8)
}

#[test]
fn a_new_rule_runs_on_the_executors_from_its_first_call() {
    for seed in 0..4 {
        let (mut rig, workload) = changing_market(seed);
        rig.send(workload.traffic().take(3000), 50);
        rig.check();
        assert_eq!(rig.total("reruns_arguments_total"), 0, "seed {seed}");
    }
}

#[test]
fn executors_never_run_a_module_whose_installation_fails() {
    let usual = Workload::new(Params::named("market", 2000, 0)).setup();
    let modules = Vec::from_iter(usual.filter_map(|transaction| match transaction.operation {
        Operation::InstallRule { module, .. } => Some(module),
        _ => None,
    }));
    let other_than =
        |module: &Module| modules.iter().find(|it| !module.0.starts_with(&it.0)).unwrap().clone();
    for seed in 0..6 {
        let (mut rig, workload) = changing_market(seed);
        if seed >= 4 {
            rig.world.set_network_conditions(NetworkConditions::LOSSY);
        }
        // More installations follow than a resolver remembers, so an executor may hear of the repeats alone.
        let with_repeats = workload.traffic().take(3000).flat_map(|transaction| {
            let mut all = vec![transaction.clone()];
            if let Operation::InstallRule { rule, module } = transaction.operation {
                let operation = Operation::InstallRule { rule, module: other_than(&module) };
                all.extend(vec![Transaction { operation, ..transaction }; 40]);
            }
            all
        });
        rig.send(with_repeats, 50);
        rig.check();
    }
}
