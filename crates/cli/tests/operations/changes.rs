//! Changing a cluster without stopping it.

use keelhaul_node::Options;
use keelhaul_protocol::Role;
use tempfile::TempDir;

use crate::{
    broker::{Broker, Connection},
    node, start, until,
};

#[test]
fn every_node_can_be_restarted_in_turn() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    Broker::new(&cluster.manifest()).trade_during(|traffic| {
        for id in cluster.nodes() {
            cluster.restart(id).unwrap();
            cluster.wait_until_ready(&[id]).unwrap();
            traffic.flows();
        }
    });
    assert_eq!(cluster.ended(), []);
}

#[test]
fn a_new_executor_takes_over_from_one_that_is_removed() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { counts: [(Role::Executor, 1)].into(), ..Options::default() });
    let watcher = Connection::new(&cluster.manifest());
    Broker::new(&cluster.manifest()).trade_during(|_| {
        let newcomer = cluster.add(Role::Executor).unwrap();
        cluster.wait_until_ready(&[newcomer]).unwrap();
        cluster.remove(node("executor-0")).unwrap();
        until("the newcomer does the work", || watcher.metric("executor-1", "speculated_total") > 0);
        until("the old one is forgotten", || {
            watcher.status().nodes.iter().all(|node| node.name != "executor-0")
        });
    });
    assert_eq!(cluster.ended(), []);
}

#[test]
fn every_sequencer_and_archive_can_be_replaced_by_an_empty_one_elsewhere() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    Broker::new(&cluster.manifest()).trade_during(|traffic| {
        for id in cluster.nodes().into_iter().filter(|id| matches!(id.role, Role::Sequencer | Role::Archive))
        {
            cluster.replace(id).unwrap();
            cluster.wait_until_ready(&[id]).unwrap();
            traffic.flows();
        }
    });
    assert_eq!(cluster.ended(), []);
}
