//! The logs do without a replica that is gone, and change their number of replicas.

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

fn start_with(dir: &TempDir, count: u16) -> LocalCluster {
    let counts = [(Role::Sequencer, count), (Role::Ledger, count)].into();
    let cluster = start(dir, Options { counts, ..Options::default() });
    assert_eq!(cluster.manifest().ledgers.len(), usize::from(count));
    until("all are voters", || {
        (0..count).flat_map(replicas).all(|id| cluster.metric(id, "log_voters") == Some(count.into()))
    });
    cluster
}

#[test]
fn up_changes_the_number_of_sequencers_and_ledgers_of_a_stopped_venue() {
    let dir = TempDir::new().unwrap();
    let mut broker = Broker::new(&start_with(&dir, 3).manifest());
    for count in [3, 5, 3, 1, 3] {
        let mut cluster = start_with(&dir, count);
        broker.reconnect(&cluster.manifest());
        broker.trade_during(|_| (0..count / 2).flat_map(replicas).for_each(|id| cluster.wipe(id).unwrap()));
    }
}

#[test]
fn a_venue_that_has_grown_is_recovered_with_all_its_sequencers_as_voters() {
    let dir = TempDir::new().unwrap();
    drop(start_with(&dir, 3));
    let mut cluster = start_with(&dir, 5);
    let mut broker = Broker::new(&cluster.manifest());
    broker.trade_during(|_| {});
    cluster.nodes().into_iter().for_each(|id| cluster.kill(id).unwrap());
    (0..2).for_each(|index| cluster.wipe(replicas(index)[0]).unwrap());
    drop(cluster);
    keelhaul(&dir, "recover --dir . --confirm --take-over");
    let mut cluster = start_with(&dir, 5);
    broker.reconnect(&cluster.manifest());
    broker.trade_during(|_| (0..2).for_each(|index| cluster.kill(replicas(index)[0]).unwrap()));
}
