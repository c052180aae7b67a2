//! `keelhaul chaos`.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use clap::{builder::TypedValueParser, value_parser};
use keelhaul_bench::Source;
use keelhaul_chaos::{KINDS, Report, Target, Trial};
use keelhaul_history_checker::{FaultKind, Record};
use keelhaul_manifest::Manifest;
use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::Role;
use keelhaul_workload::{Name, Params, Workload, conflict};

/// Short enough that the ledger keeps up with the load, and that a minute sees several checkpoints.
const SLOT_MS: u64 = 300;
/// After so many, conflicting traffic starts over.
const CONFLICTS: usize = 200_000;

/// Runs a cluster under load while its nodes fail, and checks all that clients saw against the five promises
///
/// It starts a cluster of its own, unless --cluster and --no-faults name one whose faults you make yourself.
#[derive(clap::Args)]
pub struct Args {
    /// The same seed gives the same traffic and the same faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How long faults go on
    #[arg(long, default_value_t = 90)]
    seconds: u32,
    /// Transactions a second
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// Reads a second
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=100_000))]
    reads: u32,
    /// The traffic
    #[arg(long, value_name = "NAME", default_value = "close")]
    workload: Name,
    /// Send random traffic among two dozen poor accounts instead, where nearly everything conflicts
    #[arg(long, conflicts_with_all = ["workload", "accounts"])]
    conflicts: bool,
    /// How many accounts there are
    #[arg(long, default_value_t = 20_000)]
    accounts: u32,
    /// Deal only these kinds of fault
    #[arg(long, value_name = "KIND", value_delimiter = ',', value_parser = fault_kind())]
    faults: Vec<FaultKind>,
    /// Let gateways take over 5 s to answer, as they may on a machine that is overloaded
    #[arg(long)]
    no_deadlines: bool,
    /// Save the record here, in its canonical encoding [default: in the folder of a run that fails]
    #[arg(long, value_name = "OUT")]
    record: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// Use this running cluster. Nothing else may write to it meanwhile
    #[arg(long, value_name = "FILE", requires = "no_faults")]
    cluster: Option<PathBuf>,
    /// Deal no faults: only load, record and check
    #[arg(long, requires = "cluster", conflicts_with = "faults")]
    no_faults: bool,
    #[command(flatten, next_help_heading = "Its own cluster")]
    own: Own,
}

#[derive(clap::Args)]
struct Own {
    /// A new folder for it, which is deleted if all promises were kept [default: chaos-SEED]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Replicas of the log
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = value_parser!(u16).range(3..))]
    sequencers: u16,
    /// Nodes that hold shards and run rules
    #[arg(long, value_name = "N", default_value_t = 4)]
    executors: u16,
    #[command(flatten)]
    options: Options,
}

fn fault_kind() -> impl TypedValueParser<Value = FaultKind> {
    clap::builder::PossibleValuesParser::new(KINDS.iter().map(|kind| kind.name()))
        .try_map(|name| KINDS.iter().copied().find(|kind| kind.name() == name).ok_or("it is not a kind"))
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let trial = Trial {
        source: source(&args)?,
        seed: args.seed,
        rate: args.rate,
        read_rate: args.reads,
        duration: Duration::from_secs(args.seconds.into()),
        kinds: if args.faults.is_empty() { KINDS.into() } else { args.faults.clone() },
        has_deadlines: !args.no_deadlines,
        print_progress: |line| remark!("{line}"),
    };
    if let Some(path) = &args.cluster {
        let (record, report) = trial.run(Target::Foreign(Manifest::read(path)?))?;
        return conclude(&args, &record, report);
    }
    let dir = args.own.dir.clone().unwrap_or_else(|| format!("chaos-{}", args.seed).into());
    ensure!(!dir.exists(), "{} exists; delete it, or name a new folder with --dir", dir.display());
    let (record, report) = trial.run(Target::Own(&mut args.own.start(&dir)?))?;
    if report.verdict.is_ok() {
        fs::remove_dir_all(&dir)?;
    } else {
        save(&record, &dir.join("record"))?;
        (trial.print_progress)(&format!(
            "The record, and the nodes' disks and logs, are in {}.",
            dir.display()
        ));
    }
    conclude(&args, &record, report)
}

fn source(args: &Args) -> anyhow::Result<Source> {
    if args.conflicts {
        return Source::file(conflict::random(args.seed, CONFLICTS), true);
    }
    let params = Params { name: args.workload, ..Params::named("close", args.accounts, 1) };
    params.check()?;
    Ok(Source::Workload(Workload::new(params)))
}

impl Own {
    fn start(&self, dir: &Path) -> anyhow::Result<LocalCluster> {
        let counts = [(Role::Sequencer, self.sequencers), (Role::Executor, self.executors)].into();
        let options =
            Options { counts, slot_ms: self.options.slot_ms.or(Some(SLOT_MS)), ..self.options.clone() };
        LocalCluster::start(&std::env::current_exe()?, dir, options)
    }
}

fn conclude(args: &Args, record: &Record, report: Report) -> anyhow::Result<()> {
    let text = if args.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    crate::output::print(&text);
    args.record.iter().try_for_each(|path| save(record, path))?;
    Ok(report.verdict.map(drop)?)
}

fn save(record: &Record, path: &Path) -> anyhow::Result<()> {
    let write = || anyhow::Ok(postcard::to_io(record, BufWriter::new(File::create(path)?))?.flush()?);
    write().with_context(|| format!("cannot write {}", path.display()))
}
