//! The logs do without a replica that is gone, and change their number of replicas.

use std::{fs, process::Command, thread, time::Duration};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::{NodeId, Role};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::{
    PROGRAM, SLOT_MS,
    broker::Broker,
    operator::Operator,
    process::{failure, keelhaul},
    start, until,
};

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
fn with_a_sequencer_and_a_ledger_gone_the_others_need_an_operator_only_for_an_empty_disk() {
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
        until("both have copied the log, and wait", || {
            let [whole, emptied] =
                [0, 1].map(|it| replicas(it).map(|id| cluster.metric(id, "log_last_index")));
            let preview = Command::new(PROGRAM).args(["resume", "--dir", "."]).current_dir(&dir).output();
            whole == emptied
                && String::from_utf8_lossy(&preview.unwrap().stdout).matches("can go on").count() == 2
        });
        assert!(replicas(1).into_iter().all(|id| !cluster.is_ready(id)));
        let report = keelhaul(&dir, "resume --dir . --confirm");
        assert!(report.matches("can go on").count() == 2 && report.contains("They have resumed"), "{report}");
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

#[test]
fn beside_a_silent_sequencer_and_ledger_the_others_restart_on_sigterm_with_no_operator() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options::default());
    Broker::new(&cluster.manifest()).trade_during(|traffic| {
        replicas(2).into_iter().for_each(|id| cluster.pause(id).unwrap());
        traffic.flows();
        for id in replicas(1) {
            let node = cluster.manifest().nodes.into_iter().find(|node| node.name == id.to_string());
            kill_process(Pid::from_raw(node.unwrap().pid.unwrap() as i32).unwrap(), Signal::TERM).unwrap();
            while cluster.ended().is_empty() {
                thread::sleep(Duration::from_millis(10));
            }
            cluster.restart(id).unwrap();
        }
        assert!(replicas(0).into_iter().all(|id| cluster.metric(id, "log_excused_voters") == Some(1.0)));
        cluster.wait_until_ready(&replicas(1)).unwrap();
        traffic.flows();
        replicas(2).into_iter().for_each(|id| cluster.resume(id).unwrap());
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

fn with_sequencers(count: usize) -> Operator {
    let counts = Role::CORE.map(|role| (role, if role == Role::Sequencer { count } else { 1 }));
    Operator::before_bootstrap(counts, &format!("--slot-ms {SLOT_MS}"))
}

#[test]
fn init_forgets_a_sequencer_only_once_the_log_has() {
    let mut operator = with_sequencers(3);
    keelhaul(&operator.dir, "bootstrap --dir venue");
    let leavers = operator.hosts(Role::Sequencer).split_off(1);
    let files = [1, 2].map(|index| operator.dir.path().join(format!("venue/config/sequencer-{index}.toml")));
    Broker::new(&operator.manifest()).trade_during(|_| {
        operator.machines.retain(|(host, _)| !leavers.contains(host));
        operator.write_list();
        for _ in 0..3 {
            assert!(keelhaul(&operator.dir, "init machines --dir venue").contains("sequencer-2 is leaving"));
        }
        operator.copy_files_out();
        for (file, host) in files.iter().zip(&leavers) {
            fs::copy(file, operator.path(host, "node.toml")).unwrap();
        }
        for host in &leavers {
            until("it has left", || operator.ask(host, "/health").contains("it has left the log"));
            operator.stop_node(host);
        }
        until("they are forgotten", || {
            operator.init("");
            files.iter().all(|file| !file.exists())
        });
    });
}

#[test]
fn a_venue_is_recovered_while_its_first_ledgers_are_leaving() {
    let counts = Role::CORE.map(|role| (role, if role == Role::Ledger { 3 } else { 1 }));
    let mut operator = Operator::start(counts, &format!("--slot-ms {SLOT_MS}"));
    let ledgers = operator.hosts(Role::Ledger);
    operator.machines.retain(|(host, _)| !ledgers[..2].contains(host));
    operator.write_list();
    assert!(keelhaul(&operator.dir, "init machines --dir venue").contains("ledger-0 is leaving"));

    fs::create_dir(operator.path("venue", "data")).unwrap();
    for (host, role) in operator.machines.clone().into_iter().filter(|(_, role)| *role != Role::Ledger) {
        operator.stop_node(&host);
        if matches!(role, Role::Sequencer | Role::Archive) {
            fs::rename(operator.path(&host, "data"), operator.path("venue", &format!("data/{role}-0")))
                .unwrap();
        }
    }
    keelhaul(&operator.dir, "recover --dir venue --confirm --take-over --folders current");
    assert!(operator.path("venue", "recovery-1/report.txt").exists());
}

#[test]
fn a_venue_that_was_bootstrapped_from_a_copy_of_its_plan_can_grow() {
    let mut operator = with_sequencers(1);
    let elsewhere = operator.buy_machine();
    fs::copy(operator.path("venue", "plan.json"), operator.path(&elsewhere, "plan.json")).unwrap();
    keelhaul(&operator.dir, &format!("bootstrap --dir {elsewhere}"));
    let mut broker = Broker::new(&operator.manifest());
    broker.trade_during(|_| {});

    let founder = operator.hosts(Role::Sequencer).remove(0);
    let newcomers = [operator.buy_machine(), operator.buy_machine()];
    operator.machines.extend(newcomers.clone().map(|host| (host, Role::Sequencer)));
    operator.write_list();
    operator.stop_node(&founder);
    let mut init = Command::new(PROGRAM);
    init.args("init machines --dir venue".split(' ')).current_dir(&operator.dir);
    assert!(failure(&mut init).contains("whether the venue has begun"));

    operator.start_node(&founder);
    operator.await_health(&founder);
    operator.init("");
    newcomers.iter().for_each(|host| operator.start_node(host));
    newcomers.iter().for_each(|host| operator.await_health(host));
    broker.trade_during(|_| operator.restart_and_await(&founder));
}
