//! `keelhaul demo`.

use std::{fs, net::Ipv4Addr, path::Path, time::Duration};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use keelhaul_bench::{Source, prepare};
use keelhaul_clearing::BrokerId;
use keelhaul_client::{Client, OnRefusal, Options};
use keelhaul_node::{LocalCluster, interrupt_flag};
use keelhaul_workload::{Lane, Params, Workload};
use tokio::net::TcpListener;

use super::{
    open_day::bonds::{Bonds, by_venue},
    up::{self, announce, watch},
};

/// Funded in a moment, and no burden on a laptop's memory.
const ACCOUNTS: u32 = 100_000;
/// A quarter of the real slot, so that a transaction is final while its sender still watches.
const SLOT_MS: u64 = 3_000;
/// A rewrite about every minute and a half, and no more history on disk than brokers are promised.
const SETTINGS: [&str; 2] = ["ledger.rewrite_one_in=30", "archive.history_bytes=33554432"];
const SET_UP_TIMEOUT: Duration = Duration::from_secs(60);
/// A folder with this file is the demo's. Made-up traffic must not land in any other.
const MARK_FILE: &str = "demo";

/// Starts a funded venue with live traffic on this machine, and a console to watch it with
///
/// This is `up` at feature level 4, with 100,000 funded accounts, and a base ledger whose slot is 3000 ms. On its own folder it
/// resumes.
#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Transactions a second, on average
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(..=100_000))]
    rate: u32,
    /// The traffic ends after this long, as the base ledger keeps all of it on disk for ever
    #[arg(long, default_value_t = 60)]
    minutes: u32,
    /// The console's port; if it is taken, any that is free
    #[arg(long, value_name = "PORT", default_value_t = 7300)]
    console_port: u16,
    #[command(flatten)]
    up: up::Args,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    if claim(&args.up.dir)? {
        args.up.options.slot_ms.get_or_insert(SLOT_MS);
        args.up.options.settings.splice(..0, SETTINGS.map(String::from));
    }
    let interrupted = interrupt_flag()?;
    let mut cluster = args.up.start(interrupted.clone())?;
    let manifest = cluster.manifest();
    let params = Params::named("close", ACCOUNTS, 1);
    let workload = Workload::new(params.clone());
    let prepared = prepare(&manifest, &Source::Workload(workload.clone()), &ProgressBar::hidden())?;
    // A demo that resumes draws new traffic.
    let traffic = workload.lane(Lane::WHOLE, prepared.executed_before.0);
    let duration = Duration::from_secs(u64::from(args.minutes) * 60);

    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let (address, mut commands) = runtime.block_on(async {
        let client = Client::new(Options::of(&manifest))?;
        // The demo can do without this, should it be refused.
        _ = client.submit(keelhaul_demo::careless_rule(&params)).await;
        let patient =
            Options { on_refusal: OnRefusal::Retry, timeout: SET_UP_TIMEOUT, ..Options::of(&manifest) };
        let patient = Client::new(patient)?;
        keelhaul_demo::open_depository(&patient).await.context("the set-up failed")?;
        // The workload's bonds are listed at level 1.
        let tracks = Bonds::read(&patient).await?.to_track();
        if !tracks.is_empty() {
            patient.submit(by_venue(tracks)).await.context("the set-up failed")?;
        }
        if args.rate > 0 {
            tokio::spawn(keelhaul_demo::run_depository(patient, duration));
        }
        tokio::spawn(keelhaul_demo::trade(client, traffic, args.rate, duration));
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        let listener = match bind(args.console_port).await {
            Ok(listener) => listener,
            Err(_) => bind(0).await?,
        };
        anyhow::Ok((listener.local_addr()?, keelhaul_demo::front(listener, manifest)?))
    })?;
    announce(&welcome(&cluster, &format!("http://{address}/"), args.rate, args.minutes));
    watch(&mut cluster, &interrupted, |cluster| commands.execute(cluster));
    Ok(())
}

/// Makes a folder the demo's. Returns whether it holds no cluster yet.
fn claim(dir: &Path) -> anyhow::Result<bool> {
    let (mark, is_new) = (dir.join(MARK_FILE), !dir.join("plan.json").exists());
    ensure!(
        is_new || mark.exists(),
        "{} holds a cluster that is not a demo: resume it with `keelhaul up`, or give the demo another --dir",
        dir.display()
    );
    let marked =
        fs::create_dir_all(dir).and_then(|()| fs::write(&mark, "`keelhaul demo` made this cluster.\n"));
    marked.map(|()| is_new).with_context(|| format!("cannot write {}", mark.display()))
}

fn welcome(cluster: &LocalCluster, console: &str, rate: u32, minutes: u32) -> String {
    let (manifest, path) = (cluster.manifest(), cluster.manifest_path());
    let (key, gateway) = (&manifest.keys[&BrokerId::VENUE.0], &manifest.gateways[0]);
    let authority = path.with_file_name("ca.pem");
    let trust =
        manifest.ca.as_ref().map_or(String::new(), |_| format!(" --cacert '{}'", authority.display()));
    // An id lasts only a minute, so the shell makes one whenever the line is pasted.
    let program = std::env::current_exe().unwrap_or_else(|_| "keelhaul".into());
    let id = format!("$('{}' id)", program.display());
    let transfer = r#"{"txs":[{"op":"transfer","from":1,"to":7,"asset":1,"amount":500}]}"#;
    format!(
        "Keelhaul is up, with {} nodes and {ACCOUNTS} funded accounts. Ctrl-C stops it.\n\
         About {rate} transactions a second will flow for {minutes} minutes.\n\n  \
         console  {console}#key={key}\n  \
         key      {key}\n  \
         cluster  {}\n\n\
         Make a transfer, and then look up its `seq` in the console:\n\n  \
         curl{trust} {gateway}/v1/transactions -H 'Authorization: Bearer {key}' -H \"Idempotency-Key: {id}\" -d '{transfer}'\n",
        manifest.nodes.len(),
        path.display(),
    )
}
