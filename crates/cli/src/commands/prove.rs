//! `keelhaul prove`.

use std::{
    io::Write,
    path::PathBuf,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::Context;
use keelhaul_audit::{Audit, Error, LedgerSource, Outline};
use keelhaul_clearing::{AccountId, AssetId, Date, View};
use keelhaul_client::{Client, Options, rpc::Batch};
use keelhaul_manifest::Manifest;
use keelhaul_protocol::settlement::BatchNumber;
use keelhaul_state::{RowProof, Serial};
use tokio::runtime::Runtime;

use super::verify::{Claim, Fact, ensure_not_halted, exit_code};
use crate::{
    ledger::LedgerArgs,
    open_item::OpenItem,
    output::{Output, ensure_apart},
};

/// Several times the 2 s in which a batch is sealed and gets its state root.
const ROOT_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Fetch a proof of a balance, wait for its batch to be anchored, and check it against the base ledger
///
/// With --batch or --date, the proof is of a past batch, and is made from the base ledger alone. So is any proof
/// with --item, which otherwise is of the newest batch, and waits until that is final.
///
/// Exits with 0 if the proof holds, 1 if it is false, and 2 if it could not be fetched or checked.
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("executed").args(["batch", "date", "item"]).multiple(true)))]
pub struct Args {
    /// The account
    #[arg(long, required_unless_present = "item")]
    account: Option<AccountId>,
    /// The asset
    #[arg(long, required_unless_present = "item")]
    asset: Option<AssetId>,
    /// In place of a balance: instruction/SELLER/BUYER/REF, reservation/ACCOUNT/REF, orders/ACCOUNT/ASSET or reserved/ACCOUNT/ASSET
    #[arg(long, conflicts_with_all = ["account", "asset"])]
    item: Option<OpenItem>,
    /// Prove the balance after this final batch, by executing the chain up to it; it needs no key and no cluster
    #[arg(long, value_name = "N", group = "past", value_parser = clap::value_parser!(u64).range(1..))]
    batch: Option<u64>,
    /// Prove the balance at the close of this business date, in the same way
    #[arg(long, value_name = "YYYY-MM-DD", group = "past")]
    date: Option<Date>,
    /// Start from the last snapshot before that batch, in this store or from this gateway
    #[arg(long, value_name = "URL", requires = "executed")]
    snapshot: Option<String>,
    /// Take the bodies that the ledger has only a certificate for from this store, gateway or mirror
    #[arg(long, value_name = "URL", requires = "executed")]
    bodies: Vec<String>,
    /// An auditor's key, for bodies and snapshots that are not published. Every server that is named sees it
    #[arg(long, value_name = "KEY", env = "KEELHAUL_AUDITOR_KEY", hide_env_values = true)]
    auditor_key: Option<String>,
    /// Keep the proof in this file, for anyone to check with `keelhaul verify`
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Wait until the batch is published, and deeper than any rewrite
    #[arg(long = "final")]
    until_final: bool,
    /// The API key of the broker that carries the account [default: the venue's]
    #[arg(long, env = "KEELHAUL_KEY", hide_env_values = true)]
    key: Option<String>,
    #[command(flatten)]
    ledger: LedgerArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    exit_code(|| fetch_and_check(args))
}

fn fetch_and_check(args: Args) -> anyhow::Result<()> {
    ensure_apart([&*args.ledger.cluster], args.out.as_deref())?;
    let mut ledger = args.ledger.client().map_err(|error| Error::Unchecked(format!("{error:#}")))?;
    let claim = match (args.batch, args.date, args.account.zip(args.asset)) {
        (Some(batch), ..) => past_proof(&args, BatchNumber(batch), &mut ledger)?,
        (_, Some(date), _) => closing_proof(&args, date, &mut ledger)?,
        (.., Some(balance)) => Runtime::new()?.block_on(latest_proof(&args, balance))?,
        _ => past_proof(&args, Runtime::new()?.block_on(newest_once_final(&args))?, &mut ledger)?,
    };
    claim.check(&mut ledger, Outline::default(), args.until_final)?;
    if let Some(path) = args.out {
        let mut output = Output::replace(&path)?;
        output.write_all([serde_json::to_string_pretty(&claim)?], |out, text| writeln!(out, "{text}"))?;
        output.finish()?;
    }
    Ok(())
}

/// What is asked about, as it stands, and its proof.
fn prove(args: &Args, serial: &mut Serial) -> anyhow::Result<(Fact, String)> {
    let (fact, proof) = if let Some(item) = args.item {
        let keys = item.keys();
        let rows = Vec::from_iter(keys.iter().map(|&key| serial.state().row(key).unwrap_or_default()));
        let fact = Fact::Item { item: item.to_string(), finding: item.describe(&rows)? };
        let proof = match serial.prove_no_rows() {
            Some(proof) => postcard::to_stdvec(&(Vec::<RowProof>::new(), proof)),
            None => postcard::to_stdvec(&Vec::from_iter(keys.iter().map(|&key| serial.prove_row(key)))),
        };
        (fact, proof?)
    } else {
        let (account, asset) = args.account.zip(args.asset).expect("both are required");
        let amount = serial.state().balance(account, asset).to_string();
        (Fact::Balance { account, asset, amount }, postcard::to_stdvec(&serial.prove(account, asset))?)
    };
    Ok((fact, hex::encode(proof)))
}

fn past_proof(args: &Args, batch: BatchNumber, ledger: &mut dyn LedgerSource) -> anyhow::Result<Claim> {
    let mut audit = match &args.snapshot {
        Some(url) => Audit::start_near(
            ledger,
            &*args.ledger.snapshots(url, args.auditor_key.as_deref())?,
            Some(batch),
        )?,
        None => Audit::start(ledger)?,
    }
    .with_bodies(args.ledger.bodies(&args.bodies, args.auditor_key.as_deref())?);
    let (fact, proof) = audit.prove_at(batch, |serial| prove(args, serial))??;
    Ok(Claim { fact, batch, proof })
}

fn closing_proof(args: &Args, date: Date, ledger: &mut dyn LedgerSource) -> anyhow::Result<Claim> {
    let mut audit = match &args.snapshot {
        Some(url) => Audit::start_before_close(
            ledger,
            &*args.ledger.snapshots(url, args.auditor_key.as_deref())?,
            date,
        )?,
        None => Audit::start(ledger)?,
    }
    .with_bodies(args.ledger.bodies(&args.bodies, args.auditor_key.as_deref())?);
    // No balance changes in a closed day.
    let keys = args.item.map_or(Vec::new(), |item| item.keys());
    let rows =
        |serial: &Serial| Vec::from_iter(keys.iter().map(|&key| serial.state().row(key).map(Vec::from)));
    let (batch, proven) = audit.prove_at_close(date, rows, |serial| prove(args, serial))?;
    proven.map(|(fact, proof)| Claim { fact, batch, proof })
}

/// A proof is of the newest batch that has a root, and the caller's last transaction may not be in that yet.
async fn await_root(args: &Args) -> anyhow::Result<(Client, u64, Option<Batch>)> {
    let options = Options::of(&Manifest::read(&args.ledger.cluster)?);
    let client = Client::new(Options { key: args.key.clone().unwrap_or(options.key), ..options })?;
    let deadline = Instant::now() + ROOT_TIMEOUT;
    let mut status = client.status_or_stale().await?;
    let executed = status.executed;
    if status.executed_at_least.is_some() {
        remark!("The gateway cannot tell where the log ends, so this may prove an earlier state.");
    }
    while status.batch.as_ref().is_none_or(|batch| batch.last < executed) {
        if Instant::now() > deadline {
            remark!("Transaction {executed} has no state root yet, so this proves an earlier state.");
            break;
        }
        tokio::time::sleep(POLL_PERIOD).await;
        status = client.status_or_stale().await?;
    }
    Ok((client, executed, status.batch))
}

async fn newest_once_final(args: &Args) -> anyhow::Result<BatchNumber> {
    let (client, _, batch) = await_root(args).await?;
    let Batch { number, last, .. } = batch.context("the venue has no batch yet")?;
    remark!("Waiting for batch {number} to be final.");
    while let status = client.status_or_stale().await?
        && status.r#final() < last
    {
        ensure_not_halted(status.halted, number)?;
        tokio::time::sleep(POLL_PERIOD).await;
    }
    Ok(BatchNumber(number))
}

async fn latest_proof(args: &Args, (account, asset): (AccountId, AssetId)) -> anyhow::Result<Claim> {
    let deadline = Instant::now() + ROOT_TIMEOUT;
    let (client, executed, _) = await_root(args).await?;
    // Another gateway may answer this, from an archive that is a moment behind.
    loop {
        let reply = client.proof(account, asset).await?;
        if reply.header.as_ref().is_some_and(|batch| batch.last >= executed) || Instant::now() > deadline {
            remark!("Waiting for batch {} on the base ledger.", reply.batch);
            // The gateway's header is not used. The root comes from the ledger.
            let fact = Fact::Balance { account, asset, amount: reply.amount.to_string() };
            return Ok(Claim { fact, batch: BatchNumber(reply.batch), proof: reply.proof });
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
