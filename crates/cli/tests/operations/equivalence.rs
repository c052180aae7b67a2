//! However many executors share the work, and whatever the network does to their messages, the cluster's
//! results, balances and root are those that `keelhaul replay` gives for its exported log.

mod level_2;

use std::{collections::BTreeMap, fs};

use keelhaul_clearing::{Outcome, Seq, Transaction, files};
use keelhaul_node::{Faults, LocalCluster, Options};
use keelhaul_protocol::Role;
use keelhaul_workload::{Params, Workload, conflict};
use tempfile::TempDir;

use crate::{broker::Connection, process::keelhaul, start, until};

const ACCOUNTS: u32 = 2_000;
/// For each workload, on a sound network and on an unreliable one.
const TRANSACTIONS: usize = 1_200;
const REQUEST_TRANSACTIONS: usize = 50;
/// They race each other, so the order of the log is the cluster's own choice.
const STREAMS: usize = 4;
/// Has even the cheapest rule sent to the executors.
const SPECULATE_ALWAYS: &str = "resolver.speculation_cost_min=0";

struct Venue {
    cluster: LocalCluster,
    connection: Connection,
    acknowledged: BTreeMap<Seq, (Transaction, Outcome)>,
    dir: TempDir,
}

impl Venue {
    fn start(executors: u16, settings: &[&str]) -> Self {
        let dir = TempDir::new().unwrap();
        // Nobody could confirm a lone executor, so by default it would get no work.
        let unchecked = (executors == 1).then_some(&"resolver.cross_check=false");
        let settings = unchecked.into_iter().chain(settings).map(|&setting| setting.to_owned()).collect();
        let counts = [(Role::Executor, executors)].into();
        let mut cluster = start(&dir, Options { counts, settings, ..Options::default() });
        cluster.wait_until_ready(&cluster.nodes()).unwrap();
        Self { connection: Connection::new(&cluster.manifest()), cluster, acknowledged: BTreeMap::new(), dir }
    }

    fn submit(&mut self, stream_count: usize, transactions: &[Transaction]) {
        let Connection { client, threads } = &self.connection;
        let streams: Vec<_> = (0..stream_count).map(|_| client.new_stream()).collect();
        let requests = transactions.chunks(REQUEST_TRANSACTIONS).zip(streams.iter().cycle());
        let answers: Vec<_> =
            requests.map(|(request, stream)| stream.submit(request.iter().collect())).collect();
        let results = answers.into_iter().flat_map(|answer| threads.block_on(answer).unwrap());
        for (transaction, (seq, outcome)) in transactions.iter().zip(results) {
            assert_eq!(self.acknowledged.insert(seq, (transaction.clone(), outcome)), None);
        }
    }

    /// Trades on a sound network, and then again with messages delayed, repeated and reordered.
    fn in_both_weathers(&mut self, mut trade: impl FnMut(&mut Self)) {
        trade(self);
        let rough = Faults { seed: 1, delay_ms: 2, jitter_ms: 15, repeat_percent: 20, ..Faults::default() };
        self.cluster.set_faults(rough).unwrap();
        for log in self.cluster.nodes().into_iter().map(|id| self.cluster.log_path(id)) {
            until("the network faults have begun", || {
                fs::read_to_string(&log).unwrap().contains("reconfigured")
            });
        }
        trade(self);
    }

    /// Trades until every executor has run rules.
    fn trade_until_all_take_part(&mut self, mut traffic: impl Iterator<Item = Transaction>) {
        until("every executor has speculated", || {
            self.submit(STREAMS, &traffic.by_ref().take(REQUEST_TRANSACTIONS * STREAMS).collect::<Vec<_>>());
            let nodes = self.connection.status().nodes;
            let mut executors = nodes.iter().filter(|node| node.role == "executor");
            executors.all(|node| node.metrics.get("rule_cost_total").is_some_and(|&cost| cost > 0.0))
        });
    }

    fn assert_equals_replay(mut self) {
        let last = self.acknowledged.len() as u64;
        let mut batch = None;
        until("the last batch has its root", || {
            batch = self.connection.status().batch.filter(|batch| batch.last == last);
            batch.is_some()
        });
        for what in ["log", "results", "balances"] {
            keelhaul(&self.dir, &format!("export {what} {what} --cluster cluster.json"));
        }
        let root = keelhaul(&self.dir, "replay log --results right-results --balances right-balances");
        assert_eq!(root.trim(), batch.unwrap().root);
        let path = |name: &str| self.dir.path().join(name);
        for what in ["results", "balances"] {
            let right = fs::read(path(&format!("right-{what}"))).unwrap();
            assert!(!right.is_empty() && fs::read(path(what)).unwrap() == right, "the {what} differ");
        }

        let (mut log, mut results) = (Vec::new(), Vec::new());
        for (&seq, (transaction, outcome)) in &self.acknowledged {
            files::write_transaction(&mut log, transaction).unwrap();
            files::write_result(&mut results, seq, *outcome).unwrap();
        }
        let exported = ["log", "results"].map(|name| fs::read(path(name)).unwrap());
        assert!(exported == [log, results], "the log is not what was acknowledged");
        assert_eq!(self.cluster.ended(), []);
    }
}

fn workload(name: &str) -> Workload {
    Workload::new(Params::named(name, ACCOUNTS, 3))
}

/// All but `flat` are funded alike, so they take turns on one cluster.
fn run_the_six_workloads(executors: u16) {
    for names in [&["plain", "chain", "storm", "heavy", "close"][..], &["flat"]] {
        let mut venue = Venue::start(executors, &[]);
        venue.submit(1, &workload(names[0]).funding().collect::<Vec<_>>());
        venue.in_both_weathers(|venue| {
            for workload in names.iter().map(|name| workload(name)) {
                venue.submit(1, &workload.reset());
                venue.submit(STREAMS, &workload.traffic().take(TRANSACTIONS).collect::<Vec<_>>());
            }
        });
        venue.trade_until_all_take_part(workload(names[names.len() - 1]).traffic());
        venue.assert_equals_replay();
    }
}

fn run_conflicts(executors: u16) {
    for (seed, settings) in [(1, &[][..]), (2, &[SPECULATE_ALWAYS])] {
        let mut venue = Venue::start(executors, settings);
        let transactions = conflict::random(seed, 3 * TRANSACTIONS);
        let (opening, traffic) = transactions.split_at(TRANSACTIONS);
        venue.submit(1, opening);
        let mut halves = traffic.chunks(TRANSACTIONS);
        venue.in_both_weathers(|venue| venue.submit(STREAMS, halves.next().unwrap()));
        if settings.contains(&SPECULATE_ALWAYS) {
            venue.trade_until_all_take_part(traffic.iter().cloned().cycle());
        }
        venue.assert_equals_replay();
    }
}

#[test]
fn one_executor_equals_replay() {
    run_the_six_workloads(1);
    run_conflicts(1);
}

#[test]
fn one_executor_that_nobody_can_confirm_equals_replay() {
    let (mut venue, workload) = (Venue::start(1, &["resolver.cross_check=true"]), workload("close"));
    venue.submit(1, &workload.setup().collect::<Vec<_>>());
    venue.submit(STREAMS, &workload.traffic().take(TRANSACTIONS).collect::<Vec<_>>());
    venue.assert_equals_replay();
}

#[test]
fn four_executors_equal_replay() {
    run_the_six_workloads(4);
    run_conflicts(4);
}

#[test]
fn sixty_four_executors_all_take_part_and_equal_replay() {
    run_the_six_workloads(64);
    run_conflicts(64);
}
