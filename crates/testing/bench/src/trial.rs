//! Runs one schedule on several threads, and watches the cluster's counters meanwhile.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Context;
use indicatif::ProgressBar;
use keelhaul_clearing::Seq;
use keelhaul_client::rpc::{NodeStatus, StatusReply};
use keelhaul_manifest::Manifest;
use keelhaul_workload::Lane;

use crate::{
    BackOffice, Host, Protocol, Record, Schedule, Source, Summary, back_office,
    broker::Connections,
    load_thread::{self, Log},
    record::Counts,
    report::MISS_LATENCY,
};

/// Nodes report twice a second, so after this long their counters are up to date.
const REPORT_DELAY: Duration = Duration::from_millis(600);
/// Time for every broker's sessions to open.
const LEAD_IN: Duration = Duration::from_millis(600);
/// With so many brokers' own connections, most of the load's time goes on single small messages.
const MANY_BROKERS: u16 = 400;
/// A thread of such sessions lets its work gather for this long before it sleeps, if ticks are several times as long.
/// Otherwise nearly every answer would wake it, at a cost to the gateway's thread too.
const NAP: Duration = Duration::from_micros(400);
const PROGRESS_PERIOD: Duration = Duration::from_millis(100);

/// One run of the load.
pub struct Trial<'a> {
    /// The cluster, with the brokers' keys.
    pub manifest: &'a Manifest,
    /// What to send.
    pub source: &'a Source,
    /// When to send it, for all parts together.
    pub schedule: Schedule,
    /// If given, the schedule's rates are ignored, and this many transactions are kept in flight.
    pub in_flight: Option<u32>,
    /// How it travels.
    pub protocol: Protocol,
    /// Whether all brokers use the same connections.
    pub shares_connections: bool,
    /// How many times a refused request is sent again, at once.
    pub retries: u32,
    /// Seeds a workload's traffic.
    pub traffic_seed: u64,
    /// The part of the load that this process offers.
    pub part: Lane,
    /// How many threads of each part make traffic.
    pub lanes: u32,
    /// How many run the connections.
    pub workers: u32,
    /// How often each thread sends what has come due.
    pub tick: Duration,
    /// Reads a second, for all parts together.
    pub read_rate: u32,
    /// Whether a read must cover everybody's acknowledged writes, and not just the reader's.
    pub reads_latest: bool,
    /// Whether each transaction has a `reference` of 20 characters.
    pub sends_references: bool,
    /// The other reads.
    pub back_office: BackOffice,
    /// Whether to keep what [`check`](crate::check) needs.
    pub keeps_receipts: bool,
    /// When to begin, if other parts must begin at the same time.
    pub start_at: Option<SystemTime>,
}

impl Trial<'_> {
    /// Offers the load, and returns once all of it has been answered or given up on.
    pub fn run(&self, progress: &ProgressBar) -> anyhow::Result<Record> {
        // Each new huge page would stop a thread for milliseconds on a virtual machine, and that would count as a wait.
        // Many connections gain more by them, as they do in a gateway.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(!self.has_many_connections());
        let before = self.status();
        let start = self.start()?;
        let log = |_| {
            let (writes_awaited, reads_awaited, back_office_awaited) = Default::default();
            let record = Record::new(self.schedule.clone(), self.traffic_seed).into();
            Arc::new(Log { start, record, writes_awaited, reads_awaited, back_office_awaited })
        };
        let logs: Vec<_> = (0..self.lanes).map(log).collect();
        let executed_before = Seq(before.as_ref().map_or(0, |before| before.executed));
        let host = self.run_lanes(&logs, executed_before, progress)?;

        let after = self.status();
        let mut record = Record {
            schedule: self.schedule.clone(),
            traffic_seed: self.traffic_seed,
            executed_before,
            hosts: Vec::from_iter(host),
            executions_per_transaction: before
                .zip(after)
                .and_then(|(before, after)| executions_per_transaction(&before, &after)),
            ..Record::default()
        };
        logs.iter().for_each(|log| record.merge(log.take_record()));
        if self.in_flight.is_some() {
            // A second in which nothing could be sent counts towards the rate too.
            record.seconds.resize_with(self.schedule.seconds() as usize, Counts::default);
        }
        Ok(record)
    }

    fn has_many_connections(&self) -> bool {
        !self.shares_connections && self.source.last_broker() >= MANY_BROKERS
    }

    /// A part that is late keeps to the agreed schedule, and its waits show it.
    fn start(&self) -> anyhow::Result<Instant> {
        match self.start_at.map_or(Ok(LEAD_IN), |start_at| start_at.duration_since(SystemTime::now())) {
            Ok(lead_in) => Ok(Instant::now() + lead_in),
            Err(late) => {
                Instant::now().checked_sub(late.duration()).context("the time to start is long past")
            }
        }
    }

    /// The other figures are worth having even if the load has brought the cluster down, or its status cannot be read.
    fn status(&self) -> Option<StatusReply> {
        thread::sleep(REPORT_DELAY);
        crate::status(self.manifest).ok()
    }

    fn run_lanes(
        &self,
        logs: &[Arc<Log>],
        executed: Seq,
        progress: &ProgressBar,
    ) -> anyhow::Result<Option<Host>> {
        let with_threads = |count: u32, naps: bool| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            if naps {
                builder.on_thread_park(|| thread::sleep(NAP));
            }
            builder.worker_threads(count as usize).thread_name("connections").enable_all().build()
        };
        // A message of a session passes through five tasks, which costs less if they stay on one thread.
        let has_own_sessions =
            !self.shares_connections && matches!(self.protocol, Protocol::Session | Protocol::Streams);
        let naps = self.has_many_connections() && self.tick >= 4 * NAP;
        let homes = (0..self.workers).filter(|_| has_own_sessions).map(|_| with_threads(1, naps));
        let (homes, runtime) = (homes.collect::<Result<Vec<_>, _>>()?, with_threads(self.workers, false)?);
        let context = runtime.enter();
        let connections = Connections::of_lanes(self, &homes)?;
        if self.part.index == 0 {
            back_office::start(self, executed, &logs[0])?;
        }
        let host = thread::scope(|scope| {
            let spawn = |((log, connections), index): ((&Arc<Log>, _), u32)| {
                let lane =
                    Lane { index: self.part.index * self.lanes + index, count: self.part.count * self.lanes };
                let (log, runtime) = (log.clone(), &runtime);
                let offer = move || {
                    let _context = runtime.enter();
                    load_thread::run(self, lane, connections, log);
                };
                thread::Builder::new()
                    .name("lane".into())
                    .spawn_scoped(scope, offer)
                    .expect("threads can be started")
            };
            let threads: Vec<_> = logs.iter().zip(connections.clone()).zip(0..).map(spawn).collect();
            let is_over = || threads.iter().all(|thread| thread.is_finished());
            progress.set_length(self.schedule.seconds());
            thread::scope(|scope| {
                scope.spawn(|| {
                    while !is_over() {
                        show(logs, progress);
                        thread::sleep(PROGRESS_PERIOD);
                    }
                });
                let timed_from = logs[0].start + self.schedule.timed_from();
                Host::watch(self.manifest, timed_from, self.schedule.timed_seconds(), is_over)
            })
        });
        // A client that is swamped may not keep to its own timeout.
        let give_up_at = Instant::now() + MISS_LATENCY * self.retries.saturating_add(2);
        while logs.iter().any(|log| log.awaits_answers()) && Instant::now() < give_up_at {
            thread::sleep(PROGRESS_PERIOD);
        }
        // To close thousands of connections any sooner would hold up the last answers, and count as their latency.
        drop((connections, context));
        runtime.shutdown_background();
        Ok(host)
    }
}

/// Shows the last whole second, as far as it has been answered.
fn show(logs: &[Arc<Log>], progress: &ProgressBar) {
    let elapsed_seconds = logs[0].start.elapsed().as_secs();
    progress.set_position(elapsed_seconds);
    let Some(second) = (elapsed_seconds as usize).checked_sub(1) else { return };
    let counts_by_second: Vec<_> =
        logs.iter().filter_map(|log| log.record().seconds.get(second).cloned()).collect();
    let Summary { confirmed, refused, unknown, p99_ms, .. } =
        Summary::new(&Counts::sum(&counts_by_second), 1);
    progress
        .set_message(format!("{confirmed}/s confirmed, {}/s missed, p99 {p99_ms:.1} ms", refused + unknown));
}

/// The resolvers' own count. It includes any other traffic, and leaves out a resolver that is gone.
fn executions_per_transaction(before: &StatusReply, after: &StatusReply) -> Option<f64> {
    let growth = |node: &NodeStatus, metric: &str| {
        let value = |node: &NodeStatus| node.metrics.get(metric).copied().unwrap_or(0.0);
        let earlier = before.nodes.iter().find(|earlier| earlier.name == node.name).map_or(0.0, value);
        // A node that restarted counts from 0 again.
        if value(node) < earlier { value(node) } else { value(node) - earlier }
    };
    let resolvers = || after.nodes.iter().filter(|node| node.role == "resolver");
    // Every resolver applies every transaction's legs, which is replication. What counts is the work that had to
    // be done again, wherever that was.
    let transactions = resolvers().map(|node| growth(node, "transactions_total")).fold(0.0, f64::max);
    let again: f64 =
        resolvers().map(|node| growth(node, "executions_total") - growth(node, "transactions_total")).sum();
    (transactions > 0.0).then(|| 1.0 + again / transactions)
}
