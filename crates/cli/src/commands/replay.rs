//! `keelhaul replay`: the right answer for a file, with no cluster.

use std::path::{Path, PathBuf};

use anyhow::Context;
use keelhaul_clearing::{
    AccountId, Amount, AssetId, FeatureLevel, Outcome, Seq, Transaction, View,
    files::{self, FileError},
};
use keelhaul_state::Serial;

use crate::output::{Output, ensure_apart, open_input, read_lines};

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
    /// Write what is reserved of the final balances here
    #[arg(long, value_name = "OUT")]
    reserved: Option<PathBuf>,
    /// Write every leg here: what moved, from whom to whom, and why
    #[arg(long, value_name = "OUT")]
    legs: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let outputs = [&args.results, &args.balances, &args.reserved, &args.legs];
    ensure_apart([&*args.file], outputs.into_iter().filter_map(Option::as_deref))?;
    let mut transactions = read_from_genesis(&args.file)?;
    let mut results = args.results.as_deref().map(Output::replace).transpose()?;
    let balances = args.balances.as_deref().map(Output::replace).transpose()?;
    let reserved = args.reserved.as_deref().map(Output::replace).transpose()?;
    let mut legs = args.legs.as_deref().map(Output::replace).transpose()?;

    let mut serial = Serial::new();
    let mut numbers = 1..;
    while let chunk = transactions.by_ref().take(CHUNK_TRANSACTIONS).collect::<Result<Vec<_>, _>>()?
        && !chunk.is_empty()
    {
        let outcomes = match &mut legs {
            Some(legs) => execute_with_legs(&mut serial, &chunk, Seq(numbers.start), legs)?,
            None => serial.execute_all(&chunk),
        };
        serial.state().feature_level().ensure_supported()?;
        if let Some(results) = &mut results {
            let numbered = outcomes.into_iter().zip(numbers.clone().map(Seq));
            results.write_all(numbered, |out, (outcome, seq)| files::write_result(out, seq, outcome))?;
        }
        numbers.start += chunk.len() as u64;
    }
    balances.map_or(Ok(()), |output| write_amounts(output, serial.state().balances()))?;
    reserved.map_or(Ok(()), |output| write_amounts(output, serial.state().reserved()))?;
    results.map_or(Ok(()), Output::finish)?;
    legs.map_or(Ok(()), Output::finish)?;
    say!("{}", hex::encode(serial.root()));
    Ok(())
}

/// The transactions of a file, each of which must be of the feature level that the lines before it have set.
fn read_from_genesis(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Transaction>>> {
    let file = open_input(path)?;
    let mut level = FeatureLevel::FIRST;
    Ok(read_lines(file, path).map(move |line| {
        let files::Line { number: line, transaction, .. } = line?;
        let checked = transaction.check_level(level).map_err(|fault| FileError::Line { line, fault });
        checked.with_context(|| path.display().to_string())?;
        level = transaction.level_after(level);
        Ok(transaction)
    }))
}

fn write_amounts(
    mut output: Output,
    lines: impl Iterator<Item = (AccountId, AssetId, Amount)>,
) -> anyhow::Result<()> {
    output.write_all(lines, |out, (account, asset, amount)| {
        files::write_balance(out, account, asset, amount)
    })?;
    output.finish()
}

fn execute_with_legs(
    serial: &mut Serial,
    transactions: &[Transaction],
    first: Seq,
    output: &mut Output,
) -> anyhow::Result<Vec<Outcome>> {
    let mut legs = Vec::new();
    let execute =
        |(seq, transaction)| serial.execute_with_legs(transaction, |leg| legs.push((Seq(seq), leg)));
    let outcomes = (first.0..).zip(transactions).map(execute).collect();
    output.write_all(legs, |out, (seq, leg)| files::write_leg(out, seq, leg))?;
    Ok(outcomes)
}
