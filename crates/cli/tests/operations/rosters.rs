//! The logs do without a replica that is gone.

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{NodeId, Role};
use tempfile::TempDir;

use crate::{broker::Broker, process::keelhaul, start, until};

fn replicas(index: u16) -> [NodeId; 2] {
    [Role::Sequencer, Role::Ledger].map(|role| NodeId { role, index })
}

/// Kills every node, and starts all but the last sequencer and the last ledger.
fn restart_the_rest(cluster: &mut LocalCluster) {
    cluster.nodes().into_iter().for_each(|id| cluster.kill(id).unwrap());
    let rest = Vec::from_iter(cluster.nodes().into_iter().filter(|id| !replicas(2).contains(id)));
    rest.iter().for_each(|&id| cluster.restart(id).unwrap());
}

#[test]
fn with_a_sequencer_and_a_ledger_gone_the_others_restart_without_an_operator() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    Broker::new(&cluster.manifest()).trade_during(|traffic| {
        replicas(2).into_iter().for_each(|id| cluster.kill(id).unwrap());
        until("both are excused", || {
            replicas(0).into_iter().all(|id| cluster.metric(id, "log_excused_voters") == Some(1.0))
        });
        for id in replicas(1) {
            cluster.wipe(id).unwrap();
            cluster.restart(id).unwrap();
        }
        cluster.wait_until_ready(&replicas(1)).unwrap();
        traffic.flows();
        restart_the_rest(&mut cluster);
        traffic.flows();

        replicas(2).into_iter().for_each(|id| cluster.restart(id).unwrap());
        cluster.wait_until_ready(&replicas(2)).unwrap();
        replicas(0).into_iter().for_each(|id| cluster.kill(id).unwrap());
    });
    assert_eq!(cluster.ended(), []);
}

#[test]
fn a_power_cut_from_which_a_machine_never_returns_needs_resume_once() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    Broker::new(&cluster.manifest()).trade_during(|_| {
        restart_the_rest(&mut cluster);
        until("all replicas answer", || {
            [0, 1].into_iter().flat_map(replicas).all(|id| cluster.metric(id, "log_voters").is_some())
        });
        let report = keelhaul(&dir, "resume --dir . --confirm");
        assert!(report.contains("They have resumed") && !report.contains("would still wait"), "{report}");
        restart_the_rest(&mut cluster);
    });
}
