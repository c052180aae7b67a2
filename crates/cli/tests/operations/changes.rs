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
fn a_node_that_a_second_up_adds_gets_the_next_ports_and_moves_no_other() {
    let dir = TempDir::new().unwrap();
    let ports = |options| {
        let port = |url: &str| url.rsplit(':').next().unwrap().parse::<u16>().unwrap();
        Vec::from_iter(start(&dir, options).manifest().nodes.into_iter().map(|it| (it.name, port(&it.url))))
    };
    let before = ports(Options::default());
    let mut added = ports(Options { counts: [(Role::Gateway, 3)].into(), ..Options::default() });
    added.retain(|node| !before.contains(node));
    let last = before.iter().map(|(_, port)| *port).max().unwrap();
    assert!(matches!(added[..], [(_, port)] if port.abs_diff(last) < 50), "{added:?} after {last}");
}

#[test]
fn a_new_executor_takes_over_from_one_that_is_removed() {
    replace_an_executor(2, Vec::new());
}

#[test]
fn a_new_executor_takes_over_from_a_lone_one_without_the_cross_check() {
    // By default a lone executor is given no work.
    replace_an_executor(1, vec!["resolver.cross_check=false".into()]);
}

fn replace_an_executor(count: u16, settings: Vec<String>) {
    let dir = TempDir::new().unwrap();
    let mut cluster =
        start(&dir, Options { counts: [(Role::Executor, count)].into(), settings, ..Options::default() });
    let watcher = Connection::new(&cluster.manifest());
    Broker::new(&cluster.manifest()).trade_during(|_| {
        let newcomer = cluster.add(Role::Executor).unwrap();
        cluster.wait_until_ready(&[newcomer]).unwrap();
        cluster.remove(node("executor-0")).unwrap();
        until("the newcomer does the work", || watcher.metric(&newcomer.to_string(), "speculated_total") > 0);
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
