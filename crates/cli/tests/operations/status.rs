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
