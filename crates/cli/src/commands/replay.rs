//! `keelhaul replay`: the right answer for a file, with no cluster.

use std::{fs::File, io::BufReader, path::PathBuf};

use anyhow::Context;
use keelhaul_clearing::{Seq, Transaction, files};
use keelhaul_state::Serial;

use crate::output::{BUFFER_BYTES, Output};

/// Transactions parsed before any is executed, so that their accounts can be fetched ahead.
const CHUNK_TRANSACTIONS: usize = 1024;

/// Execute a transactions file one at a time on one thread, and print the state root
#[derive(clap::Args)]
pub struct Args {
    /// The transactions, as JSON Lines
    file: PathBuf,
    /// Write each transaction's result here
    #[arg(long, value_name = "OUT")]
    results: Option<PathBuf>,
    /// Write the final balances here
    #[arg(long, value_name = "OUT")]
    balances: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let name = args.file.display();
    let file = File::open(&args.file).with_context(|| format!("cannot open {name}"))?;
    let mut transactions = files::read_transactions(BufReader::with_capacity(BUFFER_BYTES, file));
    let mut results = args.results.as_deref().map(Output::replace).transpose()?;
    let balances = args.balances.as_deref().map(Output::replace).transpose()?;

    let mut serial = Serial::new();
    let mut numbers = (1..).map(Seq);
    loop {
        let chunk: Result<Vec<Transaction>, _> = transactions.by_ref().take(CHUNK_TRANSACTIONS).collect();
        let outcomes = serial.execute_all(&chunk.with_context(|| name.to_string())?);
        if outcomes.is_empty() {
            break;
        }
        if let Some(results) = &mut results {
            let numbered = outcomes.into_iter().zip(&mut numbers);
            results.write_all(numbered, |out, (outcome, seq)| files::write_result(out, seq, outcome))?;
        }
    }
    if let Some(mut balances) = balances {
        let lines = serial.state().balances();
        balances.write_all(lines, |out, (account, asset, amount)| {
            files::write_balance(out, account, asset, amount)
        })?;
        balances.finish()?;
    }
    results.map_or(Ok(()), Output::finish)?;
    say!("{}", hex::encode(serial.root()));
    Ok(())
}
