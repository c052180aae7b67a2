//! The status stays true when the nodes that it comes from are down.

use keelhaul_node::Options;
use keelhaul_protocol::Role;
use tempfile::TempDir;

use crate::{
    broker::{Broker, Connection},
    node, start, until,
};

#[test]
fn an_outage_neither_empties_the_backup_nor_drains_the_backlog() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { counts: [(Role::Executor, 1)].into(), ..Options::default() });
    let (mut broker, watcher) = (Broker::new(&cluster.manifest()), Connection::new(&cluster.manifest()));
    let outages =
        [&["ledger-0", "ledger-1"][..], &["poster-0", "poster-1"], &["archive-0", "archive-1", "archive-2"]];
    let said = outages.map(|names| {
        broker.trade_during(|_| until("the pace is known", || watcher.status().backlog_seconds.is_some()));
        let executed = watcher.status().executed;
        until("all is backed up", || watcher.status().backed_up == executed);
        for name in names {
            cluster.kill(node(name)).unwrap();
        }
        until("they are missed", || {
            watcher.status().nodes.iter().all(|it| !it.up || !names.contains(&it.name.as_str()))
        });
        let status = watcher.status();
        for name in names {
            cluster.restart(node(name)).unwrap();
        }
        (status.backlog_seconds, executed - status.backed_up)
    });
    assert_eq!(said, [(None, 0); 3], "without {outages:?}");
}

#[test]
fn a_gateway_that_has_heard_no_archive_says_that_it_does_not_know_what_is_stored() {
    let dir = TempDir::new().unwrap();
    let counts = [(Role::Executor, 1), (Role::Gateway, 1)].into();
    let mut cluster = start(&dir, Options { counts, ..Options::default() });
    let (mut broker, watcher) = (Broker::new(&cluster.manifest()), Connection::new(&cluster.manifest()));
    broker.trade_during(|_| until("something is backed up", || watcher.status().backed_up > 0));
    assert!(!watcher.status().store_unknown());
    for name in ["archive-0", "archive-1", "archive-2", "gateway-0"] {
        cluster.kill(node(name)).unwrap();
    }
    cluster.restart(node("gateway-0")).unwrap();
    assert!(watcher.status().store_unknown());
    cluster.restart(node("archive-0")).unwrap();
    until("it has heard", || !watcher.status().store_unknown());
}

#[test]
fn no_stage_falls_while_all_archives_refill_beside_a_gateway_that_runs_on_or_restarts() {
    let dir = TempDir::new().unwrap();
    let counts = [(Role::Executor, 1), (Role::Gateway, 1)].into();
    let mut cluster = start(&dir, Options { counts, slot_ms: Some(200), ..Options::default() });
    let (mut broker, watcher) = (Broker::new(&cluster.manifest()), Connection::new(&cluster.manifest()));
    let stages = || {
        let status = watcher.status();
        let in_store = |seq| (!status.store_unknown()).then_some(seq);
        [in_store(status.stored), in_store(status.backed_up), status.r#final]
    };
    broker.trade_during(|_| until("every stage has begun", || stages().iter().all(|&it| it > Some(0))));
    let archives = ["archive-0", "archive-1", "archive-2"].map(node);
    let [store, away] = ["store", "away"].map(|name| dir.path().join(name));
    for restarts_gateway in [false, true] {
        let before = stages();
        let are_all_known = || {
            let now = stages();
            let has_held =
                |(now, before): (&Option<u64>, _)| now >= before || restarts_gateway && now.is_none();
            assert!(now.iter().zip(&before).all(has_held), "from {before:?} to {now:?}");
            !now.contains(&None)
        };
        let archives_up = || watcher.status().nodes.iter().filter(|it| it.up && it.role == "archive").count();
        archives.iter().for_each(|&id| cluster.wipe(id).unwrap());
        until("the archives are gone", || archives_up() == 0);
        // Without the store they stay as they start, so the gateway is sure to hear that.
        std::fs::rename(&store, &away).unwrap();
        if restarts_gateway {
            cluster.restart(node("gateway-0")).unwrap();
        }
        archives.iter().for_each(|&id| cluster.restart(id).unwrap());
        until("the archives are heard", || archives_up() == archives.len());
        assert_eq!(are_all_known(), !restarts_gateway);
        std::fs::rename(&away, &store).unwrap();
        until("they have refilled", || are_all_known() && archives.iter().all(|&id| cluster.is_ready(id)));
    }
}
