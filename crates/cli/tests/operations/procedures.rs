//! Every procedure in the table of docs/operators/changes.md, done as it is written there, under load.
//!
//! Each waits for what the guide says to wait for, and for nothing else. They begin only once the log has been
//! pruned, since until then any mistake can be made good by executing it again.

use std::fs;

use keelhaul_protocol::Role;

use crate::{
    broker::{Broker, Connection},
    deployment::REPOSITORY,
    operator::{Operator, host_of},
    process::{failure, keelhaul},
    until,
};

/// So short that a checkpoint, which follows every 256 batches, comes within seconds.
const SLOT_MS: u64 = 90;
const DURABLE_ROLES: [Role; 3] = [Role::Sequencer, Role::Archive, Role::Ledger];

type Procedure = fn(&mut Operator);

/// By the words in the table's first column.
const PROCEDURES: [(&str, Procedure); 13] = [
    ("add an executor", add_an_executor),
    ("add a gateway, resolver or poster", add_a_node_of_each_other_role),
    ("remove an executor", remove_an_executor),
    ("replace a sequencer, archive or ledger", replace_every_node_with_a_disk),
    ("change the number of sequencers or ledgers", add_two_replicas_and_remove_two_others),
    ("restart all nodes", restart_all_nodes),
    ("switch new behaviour on", switch_new_behaviour_on),
    ("change a setting", change_a_setting),
    ("recover from a damaged disk", recover_from_damaged_disks),
    ("change `--shards` or `--slot-ms`", change_the_shards_and_the_slot),
    ("renew the certificates", renew_the_certificates),
    ("replace the secrets", replace_the_secrets),
    ("recover from a disaster", recover_from_a_disaster),
];

fn add_an_executor(operator: &mut Operator) {
    let host = operator.buy_machine();
    operator.machines.push((host.clone(), Role::Executor));
    operator.init("");
    operator.start_node(&host);
}

fn add_a_node_of_each_other_role(operator: &mut Operator) {
    for role in [Role::Gateway, Role::Resolver, Role::Poster] {
        let host = operator.buy_machine();
        operator.machines.push((host.clone(), role));
        operator.init("");
        operator.start_node(&host);
        operator.await_health(&host);
    }
}

fn add_two_replicas_and_remove_two_others(operator: &mut Operator) {
    for role in [Role::Sequencer, Role::Ledger] {
        let newcomers = [operator.buy_machine(), operator.buy_machine()];
        operator.machines.extend(newcomers.clone().map(|host| (host, role)));
        operator.init("");
        newcomers.iter().for_each(|host| operator.start_node(host));
        newcomers.iter().for_each(|host| operator.await_health(host));

        let mut leavers = operator.manifest().nodes;
        leavers.retain(|node| [1, 3].iter().any(|index| node.name == format!("{role}-{index}")));
        operator.machines.retain(|(host, _)| leavers.iter().all(|node| host_of(node) != *host));
        operator.init("");
        for node in &leavers {
            let file = operator.dir.path().join(format!("venue/config/{}.toml", node.name));
            fs::copy(file, operator.path(&host_of(node), "node.toml")).unwrap();
        }
        for host in leavers.iter().map(host_of) {
            until("it has left", || operator.ask(&host, "/health").contains("it has left the log"));
            operator.stop_node(&host);
        }
        operator.init("");
    }
}

fn remove_an_executor(operator: &mut Operator) {
    let [first, second, ..] = &operator.hosts(Role::Executor)[..] else { unreachable!() };
    operator.machines.retain(|(host, _)| host != first);
    operator.init("");
    operator.stop_node(first);

    let machines = operator.machines.clone();
    operator.machines.retain(|(host, _)| host != second);
    operator.write_list();
    let mut init = std::process::Command::new(crate::PROGRAM);
    init.args(["init", "machines", "--dir", "venue"]).current_dir(operator.dir.path());
    assert!(failure(&mut init).contains("has no executor"));
    operator.machines = machines;
}

fn replace_every_node_with_a_disk(operator: &mut Operator) {
    let mut retired = Vec::new();
    for old in DURABLE_ROLES.map(|role| operator.hosts(role)).concat() {
        operator.stop_node(&old);
        let new = operator.buy_machine();
        operator.machines.iter_mut().find(|(host, _)| *host == old).unwrap().0 = new.clone();
        operator.init("");
        operator.start_node(&new);
        operator.await_health(&new);
        retired.push(old);
    }
    for old in retired.iter().step_by(3) {
        let refusals = |operator: &Operator| operator.log(old).matches("refused a connection").count();
        let before = refusals(operator);
        operator.start_node(old);
        until("the old machine is refused", || refusals(operator) > before);
        assert!(!operator.is_healthy(old));
        operator.stop_node(old);
    }
}

fn restart_all_nodes(operator: &mut Operator) {
    operator.machines.clone().iter().for_each(|(host, _)| operator.restart_and_await(host));
}

fn switch_new_behaviour_on(operator: &mut Operator) {
    keelhaul(&operator.dir, "activate 1 --cluster venue/cluster.json");
    let mut activate = std::process::Command::new(crate::PROGRAM);
    activate.args(["activate", "999", "--cluster", "venue/cluster.json"]).current_dir(operator.dir.path());
    assert!(failure(&mut activate).contains("needs a later release on "));
}

fn change_a_setting(operator: &mut Operator) {
    operator.init("--set archive.history_batches=301");
    operator.hosts(Role::Archive).iter().for_each(|host| operator.restart_and_await(host));

    let host = &operator.hosts(Role::Sequencer)[0];
    fs::write(operator.path(host, "node.toml"), "this is no configuration").unwrap();
    until("the node says that its file is wrong", || operator.log(host).contains("node.toml is wrong"));
    operator.copy_files_out();
}

/// Every file of one node after another is damaged. The first of each role has the stamp of its folder damaged
/// too, so it will not start.
fn recover_from_damaged_disks(operator: &mut Operator) {
    for (place, host) in DURABLE_ROLES.map(|role| operator.hosts(role)).concat().iter().enumerate() {
        operator.stop_node(host);
        for file in fs::read_dir(operator.path(host, "data/disk")).unwrap() {
            let path = file.unwrap().path();
            let mut bytes = fs::read(&path).unwrap();
            let filled = bytes.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            bytes.get_mut(filled / 2).into_iter().for_each(|byte| *byte ^= 0x10);
            fs::write(path, bytes).unwrap();
        }
        if place % 3 == 0 {
            fs::write(operator.path(host, "data/owner.garbled"), "").unwrap();
            operator.start_node(host);
            until("the node refuses to start", || operator.has_ended(host));
            operator.reap(host);
            fs::remove_dir_all(operator.path(host, "data")).unwrap();
        }
        operator.start_node(host);
        operator.await_health(host);
    }
}

fn change_the_shards_and_the_slot(operator: &mut Operator) {
    operator.stop_all();
    operator.init(&format!("--shards 1 --slot-ms {}", 2 * SLOT_MS));
    operator.start_all();
}

/// This venue has no TLS, so its nodes have nothing to take. The tests in rotation.rs have.
fn renew_the_certificates(operator: &mut Operator) {
    keelhaul(&operator.dir, "rotate --dir venue --certificates");
    operator.copy_files_out();
}

fn replace_the_secrets(operator: &mut Operator) {
    for step in 1..=3 {
        keelhaul(&operator.dir, "rotate --dir venue");
        operator.copy_files_out();
        let has_taken =
            |(host, _): &(String, Role)| operator.log(host).matches("took new credentials").count() == step;
        until("every node has taken its file", || operator.machines.iter().all(has_taken));
    }
}

/// All the archives' disks are gone, and one sequencer's. The other two hold all that was acknowledged.
fn recover_from_a_disaster(operator: &mut Operator) {
    let venue_nodes: Vec<_> =
        operator.manifest().nodes.into_iter().filter(|node| node.role != Role::Ledger).collect();
    venue_nodes.iter().for_each(|node| operator.stop_node(&host_of(node)));
    let folders = operator.dir.path().join("venue/data");
    fs::create_dir(&folders).unwrap();
    let with_disks = venue_nodes.iter().filter(|node| DURABLE_ROLES.contains(&node.role));
    for node in with_disks.clone() {
        let folder = operator.path(&host_of(node), "data");
        match node.name.as_str() {
            "sequencer-0" | "sequencer-2" => fs::rename(folder, folders.join(&node.name)).unwrap(),
            _ => fs::remove_dir_all(folder).unwrap(),
        }
    }
    keelhaul(&operator.dir, "recover --dir venue --confirm --folders current");
    for node in with_disks {
        fs::rename(folders.join(&node.name), operator.path(&host_of(node), "data")).unwrap();
    }
    operator.copy_files_out();
    operator.hosts(Role::Ledger).iter().for_each(|host| operator.stop_node(host));
    operator.start_all();
}

#[test]
fn every_procedure_in_the_guide_loses_nothing_when_it_is_followed_to_the_letter() {
    let guide = fs::read_to_string(format!("{REPOSITORY}/docs/operators/changes.md")).unwrap();
    let rows = guide.lines().skip_while(|&line| line != "| to | do |").skip(2);
    let titles: Vec<_> = rows.map_while(|row| Some(row.strip_prefix("| ")?.split_once(" | ")?.0)).collect();
    assert_eq!(
        titles,
        PROCEDURES.map(|(title, _)| title),
        "the guide and this test list the same procedures"
    );

    let counts = Role::CORE.map(|role| match role {
        _ if DURABLE_ROLES.contains(&role) => (role, 3),
        Role::Referee => (role, 1),
        _ => (role, 2),
    });
    let mut operator = Operator::start(counts, &format!("--shards 2 --slot-ms {SLOT_MS}"));
    let (watcher, mut broker) = (Connection::new(&operator.manifest()), Broker::new(&operator.manifest()));
    broker.trade_during(|_| {
        until("the log is pruned", || watcher.metric("sequencer", "log_pruned_index") > 0);
        for (title, procedure) in PROCEDURES {
            println!("{title}");
            procedure(&mut operator);
        }
    });
    // What only memory holds is lost now, so this shows that the disks have everything.
    operator.stop_all();
    operator.start_all();
    broker.trade_during(|_| {});
}
