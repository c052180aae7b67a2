//! `keelhaul prove`.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use keelhaul_audit::RemoteLedger;
use keelhaul_clearing::{AccountId, AssetId};
use keelhaul_client::{Client, Options, rpc::ProofReply};
use keelhaul_manifest::Manifest;
use keelhaul_protocol::settlement::BatchNumber;

use super::verify::Claim;
use crate::{ledger::LedgerArgs, output::replace_file};

/// Several times the 2 s in which a batch is sealed and gets its state root.
const ROOT_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Fetch a proof of a balance, wait for its batch to be anchored, and check it against the base ledger
#[derive(clap::Args)]
pub struct Args {
    /// The account
    #[arg(long)]
    account: u32,
    /// The asset
    #[arg(long)]
    asset: u32,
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

pub fn run(args: Args) -> anyhow::Result<()> {
    let (account, asset) = (AccountId(args.account), AssetId(args.asset));
    let mut options = Options::of(&Manifest::read(&args.ledger.cluster)?);
    options.key = args.key.unwrap_or(options.key);
    let fetch = async { latest_proof(&Client::new(options)?, account, asset).await };
    let reply = tokio::runtime::Runtime::new()?.block_on(fetch)?;
    // The gateway's header is not used. The root comes from the ledger.
    let batch = BatchNumber(reply.batch);
    let claim = Claim { account, asset, amount: reply.amount.to_string(), batch, proof: reply.proof };
    remark!("Waiting for batch {} on the base ledger.", batch.0);
    claim.check(&mut RemoteLedger::new(args.ledger.client()?)?, args.until_final)?;
    if let Some(path) = args.out {
        let text = serde_json::to_string_pretty(&claim)? + "\n";
        replace_file(&path, text.as_bytes())?;
    }
    Ok(())
}

/// A proof is of the newest batch that has a root, and the caller's last transaction may not be in that yet.
async fn latest_proof(client: &Client, account: AccountId, asset: AssetId) -> anyhow::Result<ProofReply> {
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
        let reply = client.proof(account, asset).await?;
        if reply.header.as_ref().is_some_and(|batch| batch.last >= executed) || Instant::now() > deadline {
            return Ok(reply);
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
