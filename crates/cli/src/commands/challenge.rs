//! `keelhaul challenge`.

use std::thread;

use anyhow::bail;
use keelhaul_audit::LedgerSource;
use keelhaul_ledger_format::Notice;
use keelhaul_protocol::{ledger::Reply, settlement::BatchNumber};
use serde_json::json;

use crate::ledger::{LedgerArgs, POLL};

/// Challenge a batch, and wait for the referee's verdict
///
/// Anyone may. The referee decides by re-execution once the batch's header is final, whatever the backlog,
/// and posts its verdict on the ledger. A false challenge changes nothing; an upheld one halts the venue.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    ledger: LedgerArgs,
    /// The batch's number
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    batch: u64,
    /// Only put the challenge on record; the same command finds the verdict later
    #[arg(long)]
    no_wait: bool,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let batch = BatchNumber(args.batch);
    let mut ledger = args.ledger.client()?;
    let number = match ledger.post(Notice::Challenge(batch).encode())?.reply {
        Reply::Posted(number) => number,
        Reply::Rejected(rejection) => bail!("the ledger did not take the challenge: {rejection}"),
        _ => bail!("the ledger gave no answer to the challenge"),
    };
    remark!(
        "The challenge is on record as note {number}. It is decided once the header of batch {} is final.",
        batch.0
    );
    if args.no_wait {
        return Ok(());
    }
    let verdict = loop {
        match ledger.verdict(batch)? {
            Some(verdict) => break verdict,
            None => thread::sleep(POLL),
        }
    };
    if args.json {
        let (upheld, reason) = (verdict.wrong.is_some(), verdict.reason);
        say!("{}", json!({"batch": batch, "upheld": upheld, "wrong_batch": verdict.wrong, "reason": reason}));
    } else {
        say!("{}: {}", if verdict.wrong.is_some() { "Upheld" } else { "Rejected" }, verdict.reason);
    }
    Ok(())
}
