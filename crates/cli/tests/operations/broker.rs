//! A client that checks all that it is told against one-at-a-time execution.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering},
    thread,
    time::Duration,
};

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_client::{Client, OnRefusal, Options, rpc::StatusReply};
use keelhaul_manifest::Manifest;
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};
use tokio::runtime::Runtime;

use crate::{TIMEOUT, until};

const ACCOUNTS: u32 = 2_000;
const REQUEST_SIZE: usize = 40;
/// Keeps the traffic within what the base ledger takes.
const REQUEST_PAUSE: Duration = Duration::from_millis(10);

/// The cluster's only writer, so it knows the order of the log.
pub struct Broker {
    connection: Connection,
    transactions: Box<dyn Iterator<Item = Transaction> + Send>,
    serial: Serial,
    last: Seq,
}

/// A client for threads that are not asynchronous.
pub struct Connection {
    pub client: Client,
    pub threads: Runtime,
}

/// Traffic that is running on another thread.
pub struct Traffic {
    requests: AtomicU64,
}

impl Connection {
    pub fn new(manifest: &Manifest) -> Self {
        let threads =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let options = Options { timeout: TIMEOUT, on_refusal: OnRefusal::Retry, ..Options::of(manifest) };
        Self { client: threads.block_on(async { Client::new(options) }).unwrap(), threads }
    }

    pub fn status(&self) -> StatusReply {
        self.threads.block_on(self.client.status_or_stale()).unwrap()
    }

    /// A metric, summed over the nodes whose names start so.
    pub fn metric(&self, nodes: &str, name: &str) -> u64 {
        let status = self.status();
        status
            .nodes
            .iter()
            .filter(|node| node.name.starts_with(nodes))
            .filter_map(|node| node.metrics.get(name))
            .map(|&value| value as u64)
            .sum()
    }
}

impl Broker {
    pub fn new(manifest: &Manifest) -> Self {
        let workload = Workload::new(Params::named("close", ACCOUNTS, 1));
        let transactions = Box::new(workload.setup().chain(workload.traffic()));
        Self { connection: Connection::new(manifest), transactions, serial: Serial::new(), last: Seq(0) }
    }

    /// Carries on at a cluster's new addresses.
    pub fn reconnect(&mut self, manifest: &Manifest) {
        self.connection = Connection::new(manifest);
    }

    /// Submits without a break while `events` runs, and then checks the cluster's state.
    pub fn trade_during(&mut self, events: impl FnOnce(&Traffic) + Send) {
        let traffic = Traffic { requests: AtomicU64::new(0) };
        let stream = self.connection.client.new_stream();
        thread::scope(|scope| {
            let events = scope.spawn(|| {
                traffic.flows();
                events(&traffic);
                traffic.flows();
            });
            while !events.is_finished() {
                self.submit(&stream);
                traffic.requests.fetch_add(1, Ordering::Relaxed);
                thread::sleep(REQUEST_PAUSE);
            }
        });
        self.check_state();
    }

    fn submit(&mut self, stream: &keelhaul_client::Stream) {
        let transactions: Vec<_> = self.transactions.by_ref().take(REQUEST_SIZE).collect();
        let results = self.connection.threads.block_on(stream.submit(transactions.iter().collect())).unwrap();
        let expected: Vec<_> =
            (self.last.0 + 1..).map(Seq).zip(self.serial.execute_all(&transactions)).collect();
        assert_eq!(results.outcomes, expected);
        self.last.0 += REQUEST_SIZE as u64;
    }

    /// The balances must be right, and the right root must reach the base ledger.
    pub fn check_state(&mut self) {
        let Connection { client, threads } = &self.connection;
        let expected: BTreeMap<_, _> = self
            .serial
            .state()
            .balances()
            .map(|(account, asset, amount)| ((account, asset), amount))
            .collect();
        assert!(
            threads.block_on(client.balances(self.last)).unwrap() == (self.last, expected),
            "balances differ"
        );

        until("the last batch is anchored", || self.connection.status().anchored() == self.last.0);
        let mut batch = None;
        until("its header can be read", || {
            batch = threads.block_on(client.transaction(self.last)).unwrap().batch;
            batch.is_some()
        });
        let header = threads
            .block_on(client.batch(keelhaul_protocol::settlement::BatchNumber(batch.unwrap())))
            .unwrap();
        assert_eq!(header.root, hex::encode(self.serial.root()));
    }
}

impl Traffic {
    /// Waits until a request that was sent after this call is acknowledged.
    #[track_caller]
    pub fn flows(&self) {
        let before = self.requests.load(Ordering::Relaxed);
        until("traffic flows", || self.requests.load(Ordering::Relaxed) >= before + 2);
    }
}
