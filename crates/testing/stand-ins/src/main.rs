//! Measures one resolver through its real sockets. benchmarks/resolver.py runs it, and docs/internals/benchmarking.md
//! is the guide.
//!
//! The resolver and the executors are real processes. This one stands in for every other node of their plan, loads the
//! book through the log, and then prints a [`Report`] in JSON for the capacity and for each rate.

mod archive;
mod gateway;
mod host;
mod load;
mod sequencer;

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use clap::Parser;
use keelhaul_bench::{Host, Record, Report, Schedule, Step, in_requests};
use keelhaul_clearing::{AssetId, BrokerId};
use keelhaul_manifest::Manifest;
use keelhaul_node::Config;
use keelhaul_protocol::{NodeId, Role, Time, keys::KeyProof};
use keelhaul_runtime::Sockets;
use keelhaul_state::Serial;
use keelhaul_workload::{Lane, Name, Params, Workload};

use archive::Archive;
use gateway::{Answers, Gateway};
use host::{Running, Silent};
use load::{Load, Sender};
use sequencer::Sequencer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const SETUP_IN_FLIGHT_MAX: usize = 12_000;
/// Long enough for the backlog of an overload.
const PATIENCE: Duration = Duration::from_secs(300);
/// A resolver drops a read after 5 s.
const READ_PATIENCE: Duration = Duration::from_secs(6);
const LEAD_IN: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Flags {
    /// The folder of a new plan with one sequencer and one resolver
    #[arg(long)]
    dir: PathBuf,
    /// The workload
    #[arg(long)]
    workload: Name,
    /// First find the capacity, by keeping this many transactions in flight
    #[arg(long, value_name = "N")]
    in_flight: usize,
    /// Transactions a second, or a multiple of the capacity such as 0.8x. Each is a measurement of its own
    #[arg(long, value_parser = parse_rate)]
    rate: Vec<Rate>,
    /// How long each is timed
    #[arg(long)]
    seconds: u32,
    /// How long each is offered before that
    #[arg(long, value_name = "SECONDS")]
    warm_up: u32,
    /// Reads of an account a second. Unless that is 0, one broker pages through the assets too
    #[arg(long, default_value_t = 2000)]
    reads: u32,
    /// Threads that make traffic
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=256))]
    lanes: u32,
    /// Seeds the traffic alone
    #[arg(long, default_value_t = 1)]
    traffic_seed: u64,
    /// Afterwards, execute everything one at a time, and compare every result
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    params: Params,
}

#[derive(Clone, Copy)]
enum Rate {
    PerSecond(u32),
    OfCapacity(f64),
}

fn parse_rate(text: &str) -> anyhow::Result<Rate> {
    Ok(match text.strip_suffix('x') {
        Some(multiple) => Rate::OfCapacity(multiple.parse()?),
        None => Rate::PerSecond(text.parse()?),
    })
}

/// The stand-ins.
struct Rig {
    manifest: Manifest,
    /// By the broker's number.
    keys: Vec<(BrokerId, KeyProof)>,
    sequencer: Arc<Running<Sequencer>>,
    gateways: Vec<Running<Gateway>>,
    archives: Vec<Running<Archive>>,
    _others: Vec<Running<Silent>>,
    in_flight: Arc<AtomicUsize>,
}

impl Rig {
    fn start(dir: &Path, is_checked: bool) -> anyhow::Result<Self> {
        let manifest = Manifest::read(&dir.join("cluster.json"))?;
        let (mut sequencers, mut gateways, mut archives, mut others) = (vec![], vec![], vec![], vec![]);
        let in_flight = Arc::new(AtomicUsize::new(0));
        for node in &manifest.nodes {
            let config = Config::read(&dir.join(format!("config/{}.toml", node.name)))?;
            let (id, topology) = (config.name, config.cluster_view()?.topology);
            match id.role {
                Role::Resolver | Role::Executor => {}
                Role::Sequencer => {
                    sequencers.push(Running::start(&config, Sockets::Inline, Sequencer::new(id))?)
                }
                Role::Gateway => {
                    let gateway = Gateway::new(in_flight.clone(), is_checked);
                    gateways.push(Running::start(&config, Sockets::Inline, gateway)?);
                }
                Role::Archive => {
                    archives.push(Running::start(&config, Sockets::IoThread, Archive::new(id, &topology))?)
                }
                _ => others.push(Running::start(&config, Sockets::Inline, Silent)?),
            }
        }
        let [sequencer] = sequencers.try_into().ok().context("the plan must have one sequencer")?;
        let keys = manifest.keys.iter().map(|(&broker, key)| (BrokerId(broker), KeyProof::of(key))).collect();
        Ok(Self {
            manifest,
            keys,
            sequencer: Arc::new(sequencer),
            gateways,
            archives,
            _others: others,
            in_flight,
        })
    }

    fn load_book(&self, workload: &Workload) -> anyhow::Result<()> {
        ensure!(
            usize::from(workload.shape().brokers) < self.keys.len(),
            "the plan has keys for too few brokers"
        );
        wait_for("the resolver", PATIENCE, || {
            self.gateways.iter().all(|it| it.call(|it| it.hears_progress))
        })?;
        let mut sender = Sender::new(self, 0);
        for request in in_requests(workload.setup()) {
            wait_for("the set-up", PATIENCE, || self.in_flight.load(Relaxed) < SETUP_IN_FLIGHT_MAX)?;
            let due = vec![Duration::ZERO; request.len()];
            sender.send(vec![(0, (request, due))]);
        }
        let whole = Report::new(&self.settle(Record::default())?).whole;
        ensure!(whole.refused + whole.not_ok == 0, "the set-up failed: {whole:?}");
        Ok(())
    }

    /// Waits until all is answered and the executors have followed, and adds what the gateways saw to a record.
    fn settle(&self, mut record: Record) -> anyhow::Result<Record> {
        wait_for("the last results", PATIENCE, || self.in_flight.load(Relaxed) == 0)?;
        _ = wait_for("reads", READ_PATIENCE, || {
            !self.gateways.iter().any(|it| it.call(|it| it.awaits_reads()))
        });
        self.gateways.iter().for_each(|gateway| record.merge(gateway.call(Gateway::take_record)));
        wait_for("the executors", PATIENCE, || self.archives[0].call(|it| it.are_executors_level()))?;
        Ok(record)
    }

    fn measure(&self, load: &Load<'_>, lanes: u32) -> anyhow::Result<Report> {
        let (mut record, start) = (Record::new(load.schedule.clone(), load.seed), load.start);
        for (gateway, index) in self.gateways.iter().zip(0..) {
            let (record, listing) =
                (record.clone(), (index == 0 && load.reads > 0).then_some((AssetId(0), Time::ZERO)));
            gateway.call(move |it| (it.start, it.record, it.listing) = (start, record, listing));
        }
        record.add_host(thread::scope(|scope| {
            for index in 0..lanes {
                let lane = thread::Builder::new().name("lane".into());
                let offer = move || load.offer(self, Lane { index, count: lanes });
                lane.spawn_scoped(scope, offer).expect("threads can be started");
            }
            Host::watch(
                &self.manifest,
                start + load.schedule.timed_from(),
                load.schedule.timed_seconds(),
                || false,
            )
        }));
        Ok(Report::new(&self.settle(record)?))
    }

    /// Returns how many transactions it executed.
    fn check(&self) -> anyhow::Result<u64> {
        let answers: Answers =
            self.gateways.iter().flat_map(|it| it.call(|it| it.answers.take())).flatten().collect();
        let (mut serial, mut executed) = (Serial::new(), 0);
        for (first, (transactions, outcomes)) in answers {
            ensure!(first.0 == executed + 1, "the results go on at {first} after {executed}");
            ensure!(transactions.len() == outcomes.len(), "the request at {first} lacks results");
            for (transaction, outcome) in transactions.iter().zip(outcomes) {
                let right = serial.execute(&transaction);
                executed += 1;
                ensure!(
                    outcome == right,
                    "transaction {executed} got {outcome:?}, and should have {right:?}"
                );
            }
        }
        Ok(executed)
    }
}

fn wait_for(what: &str, patience: Duration, condition: impl Fn() -> bool) -> anyhow::Result<()> {
    let deadline = Instant::now() + patience;
    while !condition() {
        ensure!(Instant::now() < deadline, "waited {patience:?} for {what}");
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn main() -> anyhow::Result<()> {
    let flags = Flags::parse();
    let params = Params { name: flags.workload, ..flags.params.clone() };
    params.check()?;
    let (workload, rig) = (Workload::new(params), Rig::start(&flags.dir, flags.check)?);
    rig.load_book(&workload)?;
    let measure = |rate, in_flight, round| {
        let warm_up = Step { rate, seconds: flags.warm_up };
        let schedule = &Schedule { warm_up, rates: vec![rate], step_seconds: flags.seconds };
        let (seed, start) = (flags.traffic_seed.wrapping_add(round), Instant::now() + LEAD_IN);
        let load = Load { workload: &workload, schedule, in_flight, reads: flags.reads, seed, start };
        let report = rig.measure(&load, flags.lanes)?;
        println!("{}", serde_json::to_string(&report)?);
        anyhow::Ok(report.whole.rate)
    };
    let capacity = measure(0, Some(flags.in_flight), 0)?;
    for (&rate, round) in flags.rate.iter().zip(1..) {
        let rate = match rate {
            Rate::PerSecond(rate) => rate,
            Rate::OfCapacity(multiple) => (multiple * capacity) as u32,
        };
        measure(rate, None, round)?;
    }
    if flags.check {
        println!("{}", serde_json::json!({ "checked": rig.check()? }));
    }
    Ok(())
}
