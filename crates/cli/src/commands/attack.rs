//! `keelhaul attack`.

use std::{
    path::PathBuf,
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use keelhaul_attack::{Attack, Outcome, Settings};
use keelhaul_manifest::{DEFAULT_PATH, Manifest};
use serde::Serialize;
use serde_json::Value;

/// The honest load needs this long to find that it is set up, and to connect.
const LEAD_IN_SECONDS: u64 = 3;
/// It runs alone for this long, before the attack begins.
const HEAD_START: Duration = Duration::from_secs(1);

/// Has brokers and their rules attack a test cluster under honest load, and reports what the others saw
#[derive(clap::Args)]
pub struct Args {
    /// Which attacks, one after another [default: all]
    attacks: Vec<Attack>,
    /// The cluster's cluster.json. The attacks add accounts, assets and keys to it, and use up its backlog
    #[arg(long, value_name = "FILE", default_value = DEFAULT_PATH)]
    cluster: PathBuf,
    /// The honest brokers' transactions a second
    #[arg(long, default_value_t = 2_000)]
    rate: u32,
    /// How long each attack lasts
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[command(flatten)]
    settings: Settings,
    /// The program whose `bench` offers the honest load, for a cluster of another version [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Print a line of JSON for each attack
    #[arg(long)]
    json: bool,
    /// Passed on to `bench`
    #[arg(last = true, default_value = "--workload=close")]
    bench: Vec<String>,
}

#[derive(Serialize)]
struct Report {
    attack: Attack,
    attackers: u16,
    /// The figures of `bench`, without those of each second.
    others: Value,
    #[serde(flatten)]
    outcome: Outcome,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let manifest = Manifest::read(&args.cluster)?;
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let set_up = args.load(100, 1)?.stdout(Stdio::null()).status()?;
    ensure!(set_up.success(), "the honest load could not be set up");
    if !args.json {
        say!(
            "{:<16}{:>9}{:>9}{:>9}{:>9}{:>12}  the attackers' requests",
            "attack",
            "missed",
            "p50 ms",
            "p99 ms",
            "max ms",
            "remedy ms"
        );
    }
    for &attack in if args.attacks.is_empty() { Attack::value_variants() } else { &args.attacks } {
        let prepared = runtime.block_on(keelhaul_attack::prepare(&manifest, attack, args.settings))?;
        let start = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + LEAD_IN_SECONDS;
        let mut load = args.load(args.rate, args.seconds + HEAD_START.as_secs() as u32)?;
        let load = load.arg(format!("--start-at={start}")).stdout(Stdio::piped()).spawn()?;
        std::thread::sleep(
            (Duration::from_secs(start) + HEAD_START).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?),
        );
        let outcome = runtime.block_on(prepared.run(Duration::from_secs(args.seconds.into())));
        let mut others: Value =
            serde_json::from_slice(&load.wait_with_output()?.stdout).context("the honest load failed")?;
        others.as_object_mut().context("bench prints an object")?.retain(|_, figure| !figure.is_array());
        let report = Report { attack, attackers: args.settings.attackers, others, outcome };
        if args.json { say!("{}", serde_json::to_string(&report)?) } else { say!("{}", report.line()) }
    }
    Ok(())
}

impl Args {
    /// The honest load is a process of its own, so that the attackers cannot starve it of anything but the cluster.
    fn load(&self, rate: u32, seconds: u32) -> anyhow::Result<Command> {
        let mut command = Command::new(self.program.clone().map_or_else(std::env::current_exe, Ok)?);
        command.args(["bench", "--json", &format!("--rate={rate}"), &format!("--seconds={seconds}")]);
        command.arg("--cluster").arg(&self.cluster).args(&self.bench);
        Ok(command)
    }
}

impl Report {
    fn line(&self) -> String {
        let name = self.attack.to_possible_value().expect("no attack is hidden");
        let figure = |name: &str| self.others[name].as_f64().unwrap_or(f64::NAN);
        let Outcome { requests, remedies, back_office } = &self.outcome;
        let back_office = back_office.map_or_else(String::new, |it| {
            format!(
                "\n  a back office waited up to {:.0} ms for legs, {:.0} for its log and {:.0} for a statement; {} calls failed",
                it.legs_ms, it.log_ms, it.statement_ms, it.failed
            )
        });
        let remedies = [remedies.freeze_ms, remedies.take_off_rule_ms, remedies.revoke_ms];
        let slowest = remedies.map(|ms| ms.unwrap_or(f64::INFINITY)).into_iter().fold(0.0, f64::max);
        let requests: Vec<_> = requests.iter().map(|(ending, count)| format!("{count} {ending}")).collect();
        format!(
            "{:<16}{:>9}{:>9.1}{:>9.1}{:>9.1}{slowest:>12.0}  {}{back_office}",
            name.get_name(),
            figure("refused") + figure("unknown"),
            figure("p50_ms"),
            figure("p99_ms"),
            figure("max_ms"),
            requests.join(", "),
        )
    }
}
