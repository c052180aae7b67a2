//! `keelhaul prove`.

use std::{
    io::Write,
    path::PathBuf,
    time::{Duration, Instant},
};

use keelhaul_audit::{Audit, LedgerSource, Outline};
use keelhaul_clearing::{AccountId, AssetId, Date};
use keelhaul_client::{Client, Options};
use keelhaul_manifest::Manifest;
use keelhaul_protocol::settlement::BatchNumber;

use super::verify::Claim;
use crate::{
    ledger::LedgerArgs,
    output::{Output, ensure_apart},
};

/// Several times the 2 s in which a batch is sealed and gets its state root.
const ROOT_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Fetch a proof of a balance, wait for its batch to be anchored, and check it against the base ledger
///
/// With --batch or --date, the proof is of a past batch, and is made from the base ledger alone.
#[derive(clap::Args)]
pub struct Args {
    /// The account
    #[arg(long)]
    account: AccountId,
    /// The asset
    #[arg(long)]
    asset: AssetId,
    /// Prove the balance after this final batch, by executing the chain up to it; it needs no key and no cluster
    #[arg(long, value_name = "N", group = "past", value_parser = clap::value_parser!(u64).range(1..))]
    batch: Option<u64>,
    /// Prove the balance at the close of this business date, in the same way
    #[arg(long, value_name = "YYYY-MM-DD", group = "past")]
    date: Option<Date>,
    /// Start from the last snapshot before that batch, in this store or from this gateway
    #[arg(long, value_name = "URL", requires = "past")]
    snapshot: Option<String>,
    /// Take the bodies that the ledger has only a certificate for from this store, gateway or mirror
    #[arg(long, value_name = "URL", requires = "past")]
    bodies: Vec<String>,
    /// Keep the proof in this file, for anyone to check with `keelhaul verify`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Wait until the batch is published, and deeper than any rewrite
    #[arg(long = "final")]
    until_final: bool,
    /// The API key of the broker that carries the account [default: the venue's], or with --bodies an auditor's
    #[arg(long, env = "KEELHAUL_KEY", hide_env_values = true)]
    key: Option<String>,
    #[command(flatten)]
    ledger: LedgerArgs,
}

impl Args {
    /// A key that is merely in the environment is not shown to whoever serves snapshots.
    fn auditors_key(&self) -> Option<&str> {
        self.key.as_deref().filter(|_| !self.bodies.is_empty())
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure_apart([&*args.ledger.cluster], args.out.as_deref())?;
    let mut ledger = args.ledger.client()?;
    let (batch, amount, proof) = match (args.batch, args.date) {
        (Some(batch), _) => past_proof(&args, BatchNumber(batch), &mut ledger)?,
        (_, Some(date)) => closing_proof(&args, date, &mut ledger)?,
        _ => tokio::runtime::Runtime::new()?.block_on(latest_proof(&args))?,
    };
    let claim = Claim { account: args.account, asset: args.asset, amount: amount.to_string(), batch, proof };
    claim.check(&mut ledger, Outline::default(), args.until_final)?;
    if let Some(path) = args.out {
        let mut output = Output::replace(&path)?;
        output.write_all([serde_json::to_string_pretty(&claim)?], |out, text| writeln!(out, "{text}"))?;
        output.finish()?;
    }
    Ok(())
}

/// A batch, the balance after it, and the proof of that in hex.
type Proven = (BatchNumber, u64, String);

fn past_proof(args: &Args, batch: BatchNumber, ledger: &mut dyn LedgerSource) -> anyhow::Result<Proven> {
    let mut audit = match &args.snapshot {
        Some(url) => {
            Audit::start_near(ledger, &*args.ledger.snapshots(url, args.auditors_key())?, Some(batch))?
        }
        None => Audit::start(ledger)?,
    }
    .with_bodies(args.ledger.bodies(&args.bodies, args.auditors_key())?);
    let (amount, proof) = audit.prove_at(batch, args.account, args.asset)?;
    Ok((batch, amount.0, hex::encode(postcard::to_stdvec(&proof)?)))
}

fn closing_proof(args: &Args, date: Date, ledger: &mut dyn LedgerSource) -> anyhow::Result<Proven> {
    let mut audit = match &args.snapshot {
        Some(url) => {
            Audit::start_before_close(ledger, &*args.ledger.snapshots(url, args.auditors_key())?, date)?
        }
        None => Audit::start(ledger)?,
    }
    .with_bodies(args.ledger.bodies(&args.bodies, args.auditors_key())?);
    let (batch, amount, proof) = audit.prove_at_close(date, args.account, args.asset)?;
    Ok((batch, amount.0, hex::encode(postcard::to_stdvec(&proof)?)))
}

/// A proof is of the newest batch that has a root, and the caller's last transaction may not be in that yet.
async fn latest_proof(args: &Args) -> anyhow::Result<Proven> {
    let options = Options::of(&Manifest::read(&args.ledger.cluster)?);
    let client = Client::new(Options { key: args.key.clone().unwrap_or(options.key), ..options })?;
    let deadline = Instant::now() + ROOT_TIMEOUT;
    let mut status = client.status().await?;
    let executed = status.executed;
    while status.batch.is_none_or(|batch| batch.last < executed) {
        if Instant::now() > deadline {
            remark!("Transaction {executed} has no state root yet, so this proves an earlier state.");
            break;
        }
        tokio::time::sleep(POLL_PERIOD).await;
        status = client.status().await?;
    }
    // Another gateway may answer this, from an archive that is a moment behind.
    loop {
        let reply = client.proof(args.account, args.asset).await?;
        if reply.header.as_ref().is_some_and(|batch| batch.last >= executed) || Instant::now() > deadline {
            remark!("Waiting for batch {} on the base ledger.", reply.batch);
            // The gateway's header is not used. The root comes from the ledger.
            return Ok((BatchNumber(reply.batch), reply.amount, reply.proof));
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
