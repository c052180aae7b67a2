//! docs/operators/recovery-cases.md#both-near-sites-are-lost, done as it is written there, under load.

use std::{
    fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use keelhaul_clearing::{Seq, Transaction, files};
use keelhaul_client::Code;
use keelhaul_protocol::Role;
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};
use serde_json::Value;

use crate::{
    broker::Connection,
    operator::{Host, Operator, host_of},
    process::keelhaul,
    until,
};

const DURABLE_ROLES: [Role; 3] = [Role::Sequencer, Role::Archive, Role::Ledger];
const REQUEST_SIZE: usize = 40;

fn init(operator: &Operator, site_of: impl Fn(&Host) -> &'static str) {
    let line = |(host, role): &(Host, Role)| format!("{host} {role} site={}\n", site_of(host));
    fs::write(operator.dir.path().join("machines"), String::from_iter(operator.machines.iter().map(line)))
        .unwrap();
    keelhaul(&operator.dir, "init machines --dir venue");
    operator.copy_files_out();
}

/// Sends one request at a time until it is told to stop, and gives all that it sent, with how many were acknowledged.
fn trade(broker: &Connection, is_over: &AtomicBool) -> (Vec<Transaction>, usize) {
    let workload = Workload::new(Params::named("close", 2_000, 1));
    let (mut traffic, mut sent) = (workload.setup().chain(workload.traffic()), Vec::new());
    loop {
        let acknowledged = sent.len();
        sent.extend(traffic.by_ref().take(REQUEST_SIZE));
        let end = async {
            while !is_over.load(Ordering::Relaxed) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let is_answered = broker.threads.block_on(async {
            tokio::select! {
                answer = broker.client.submit(sent[acknowledged..].iter().collect()) => answer.is_ok(),
                () = end => false,
            }
        });
        if !is_answered {
            return (sent, acknowledged);
        }
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn the_far_site_serves_again_alone_and_says_exactly_what_was_kept() {
    let counts = Role::CORE.map(|role| (role, if DURABLE_ROLES.contains(&role) { 3 } else { 2 }));
    let mut operator = Operator::start(counts, "--shards 1 --slot-ms 200");
    let mut sites = std::collections::BTreeMap::new();
    Role::CORE
        .into_iter()
        .for_each(|role| sites.extend(operator.hosts(role).into_iter().zip(["east", "west", "far"])));
    init(&operator, |host| sites[host]);
    let [far_sequencer, far_archive, far_ledger] = DURABLE_ROLES.map(|role| operator.hosts(role).remove(2));

    let (broker, is_over) = (Connection::new(&operator.manifest()), AtomicBool::new(false));
    let (mut finalized, mut backed_up) = (0, 0);
    let (sent, acknowledged) = thread::scope(|scope| {
        let load = scope.spawn(|| trade(&broker, &is_over));
        until("some of the load is final", || {
            let status = broker.status();
            (finalized, backed_up) = (status.r#final() as usize, status.backed_up as usize);
            finalized > 0
        });
        sites.iter().filter(|(_, site)| **site != "far").for_each(|(host, _)| operator.stop_node(host));
        is_over.store(true, Ordering::Relaxed);
        load.join().unwrap()
    });

    [&far_sequencer, &far_archive, &far_ledger].into_iter().for_each(|host| operator.stop_node(host));
    for place in 0..operator.machines.len() {
        if sites[&operator.machines[place].0] != "far" {
            operator.machines[place].0 = operator.buy_machine();
        }
    }
    init(&operator, |_| "far");
    let old_keys = operator.manifest();
    for host in operator.hosts(Role::Ledger).iter().filter(|&host| *host != far_ledger) {
        fs::create_dir(operator.path(host, "data")).unwrap();
        let folders = [operator.path(&far_ledger, "data/disk"), operator.path(host, "data")];
        assert!(Command::new("cp").arg("-a").args(folders).status().unwrap().success());
    }
    operator.hosts(Role::Ledger).iter().for_each(|host| operator.start_node(host));
    operator.hosts(Role::Ledger).iter().for_each(|host| operator.await_health(host));
    let folders = operator.dir.path().join("venue/data");
    fs::create_dir(&folders).unwrap();
    for host in [&far_sequencer, &far_archive] {
        fs::rename(operator.path(host, "data"), folders.join(host)).unwrap();
    }
    let report = keelhaul(&operator.dir, "recover --dir venue --confirm --take-over --json");
    let report: Value = serde_json::from_str(&report).unwrap();
    for node in
        operator.manifest().nodes.iter().filter(|node| matches!(node.role, Role::Sequencer | Role::Archive))
    {
        fs::rename(folders.join(&node.name), operator.path(&host_of(node), "data")).unwrap();
    }
    operator.copy_files_out();
    operator.hosts(Role::Ledger).iter().for_each(|host| operator.stop_node(host));
    operator.start_all();

    let kept = report["kept_through"].as_u64().unwrap() as usize;
    println!("{acknowledged} were acknowledged, and {kept} kept");
    assert!((finalized..=sent.len()).contains(&kept), "{report}");
    let certain = report["certain_through"].as_u64().unwrap() as usize;
    assert!(
        (finalized.max(backed_up)..=kept).contains(&certain) && report["is_end_known"] == false,
        "{report}"
    );
    // All is certain up to a request that the lost end of the log may have struck.
    let may_be_struck = sent[certain..kept].chunks(REQUEST_SIZE).next().is_some_and(|request| {
        request.iter().any(|it| it.operation.may_call_rules())
            && !request.iter().any(|it| it.operation.is_venue_only())
    });
    assert!((certain == kept || may_be_struck) && report["may_keep_struck"] == may_be_struck, "{report}");
    keelhaul(&operator.dir, "export log log --cluster venue/cluster.json");
    let log = fs::read(operator.dir.path().join("log")).unwrap();
    assert!(files::read_transactions(&log[..]).map(Result::unwrap).eq(sent[..kept].iter().cloned()));
    let mut serial = Serial::new();
    serial.execute_all(&sent[..kept]);
    assert_eq!(report["root"], hex::encode(serial.root()));

    let next = &sent[sent.len() - 1];
    let submit =
        |it: Connection| it.threads.block_on(async { it.client.submit([next].into_iter().collect()).await });
    let refusal = submit(Connection::new(&old_keys)).unwrap_err();
    assert!(
        refusal.code == Code::Recovered && refusal.to_string().contains(&certain.to_string()),
        "{refusal}"
    );
    let results = submit(Connection::new(&operator.manifest())).unwrap();
    assert_eq!(results.outcomes, [(Seq(kept as u64 + 1), serial.execute(next))]);
    let watcher = Connection::new(&operator.manifest());
    until("all is final", || watcher.status().r#final() == kept as u64 + 1);
    let audit = keelhaul(&operator.dir, "audit --json --cluster venue/cluster.json");
    assert_eq!(serde_json::from_str::<Value>(&audit).unwrap()["root"], hex::encode(serial.root()));
}
