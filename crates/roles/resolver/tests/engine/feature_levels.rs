//! A resolver that is too old for the log stops, and lets out nothing that it made beyond that point.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, FeatureLevel, Operation, Transaction};
use keelhaul_protocol::{Message, Role, archive::ArchiveMessage, results::ResultMessage};
use keelhaul_sim_world::Delivery;
use keelhaul_workload::Params;

use crate::{rig::node, venue};

#[test]
fn a_resolver_stops_at_a_level_that_it_does_not_know_and_again_after_a_restart() {
    let (mut rig, workload) = venue(Params::named("plain", 200, 1), 2);
    let level = FeatureLevel(FeatureLevel::SUPPORTED.0 + 1);
    let raise = |by| Transaction { by: BrokerId(by), operation: Operation::SetFeatureLevel { level } };
    // It is the effect that stops a node, and a broker's attempt has none.
    rig.send([raise(1)], 1);
    rig.check();

    rig.world.set_filter(|_, _, message| {
        match message {
            Message::Results(ResultMessage::Results(results)) => {
                assert!(results.iter().all(|result| result.outcomes.len() != 21), "its results got out");
            }
            Message::Archive(ArchiveMessage::Blocks(blocks, _)) => {
                assert!(
                    blocks.iter().all(|block| block.decode().unwrap().outcomes.len() != 21),
                    "its block got out"
                );
            }
            _ => {}
        }
        Delivery::Pass
    });
    rig.send(workload.traffic().take(10).chain([raise(0)]).chain(workload.traffic().take(10)), 21);
    for _ in 0..2 {
        rig.world.run_for(Duration::from_secs(3));
        let failures = rig.world.take_failures();
        assert_eq!(failures.len(), 2);
        for (id, failure) in failures {
            assert_eq!(id.role, Role::Resolver);
            assert!(failure.to_string().contains(&format!("feature level {level}")), "{failure}");
            rig.start(node(Role::Resolver, id.index));
        }
    }
}
