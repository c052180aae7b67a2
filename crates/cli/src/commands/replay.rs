//! `keelhaul replay`: the right answer for a file, with no cluster.

use std::path::{Path, PathBuf};

use anyhow::Context;
use keelhaul_clearing::{
    BrokerId, FeatureLevel, Outcome, Seq, SettledLeg, Transaction, View,
    files::{FileError, Line},
};
use keelhaul_state::Serial;

use crate::{
    amounts::Catalog,
    output::{Output, ensure_apart, open_input},
    sheet::{Names, Report, SheetArgs},
};

/// Transactions parsed before any is executed, so that their accounts can be fetched ahead.
const CHUNK_TRANSACTIONS: usize = 1024;

/// Execute a transactions file one at a time on one thread, and print the state root
///
/// Each file is CSV if its name ends in .csv.
#[derive(clap::Args)]
pub struct Args {
    /// The transactions, as JSON Lines or CSV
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
    #[command(flatten)]
    sheet: SheetArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let outputs = [&args.results, &args.balances, &args.reserved, &args.legs];
    ensure_apart(
        [&*args.file].into_iter().chain(args.sheet.path()),
        outputs.into_iter().filter_map(Option::as_deref),
    )?;
    let mut names = args.sheet.names(Catalog::default())?;
    let mut lines = read_from_genesis(&args.file, &names)?;
    let mut results = begin(args.results.as_deref(), Report::RESULTS)?;
    let balances = begin(args.balances.as_deref(), Report::BALANCES)?;
    let reserved = begin(args.reserved.as_deref(), Report::BALANCES)?;
    let mut legs = begin(args.legs.as_deref(), Report::LEGS)?;

    let mut serial = Serial::new();
    let (mut numbers, mut chunk, mut notes) = (1.., Vec::new(), Vec::new());
    loop {
        for line in lines.by_ref().take(CHUNK_TRANSACTIONS) {
            let Line { transaction, note, .. } = line?;
            chunk.push(transaction);
            notes.push(note);
        }
        if chunk.is_empty() {
            break;
        }
        let (outcomes, moved) = match legs {
            Some(_) => execute_with_legs(&mut serial, &chunk, Seq(numbers.start)),
            None => (serial.execute_all(&chunk), Vec::new()),
        };
        serial.state().feature_level().ensure_supported()?;
        names.assets.learn_executed(chunk.iter().zip(outcomes.iter().copied()));
        legs.as_mut().map_or(Ok(()), |legs| legs.legs(&names, moved))?;
        if let Some(results) = &mut results {
            results.results(&names, numbers.clone().map(Seq).zip(outcomes), chunk.iter().zip(&notes))?;
        }
        numbers.start += chunk.len() as u64;
        chunk.clear();
        notes.clear();
    }
    if let Some(mut report) = balances {
        report.balances(&names, serial.state().balances().map(Ok))?;
        report.finish()?;
    }
    if let Some(mut report) = reserved {
        report.balances(&names, serial.state().reserved().map(Ok))?;
        report.finish()?;
    }
    results.map_or(Ok(()), Report::finish)?;
    legs.map_or(Ok(()), Report::finish)?;
    say!("{}", hex::encode(serial.root()));
    Ok(())
}

fn begin<'a>(path: Option<&'a Path>, columns: &[&str]) -> anyhow::Result<Option<Report<'a>>> {
    path.map(|path| Report::begin(path, Output::replace, columns)).transpose()
}

/// The lines of a file, each of which must be of the feature level that the lines before it have set.
fn read_from_genesis<'a>(
    path: &'a Path,
    names: &Names,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Line>> + use<'a>> {
    let mut level = FeatureLevel::FIRST;
    let lines = names.read_lines(open_input(path)?, path, Some(BrokerId::VENUE), |claim, assets| {
        claim.check(None, assets)
    })?;
    Ok(lines.map(move |line| {
        let line = line?;
        let checked =
            line.transaction.check_level(level).map_err(|fault| FileError::Line { line: line.number, fault });
        checked.with_context(|| path.display().to_string())?;
        level = line.transaction.level_after(level);
        Ok(line)
    }))
}

fn execute_with_legs(
    serial: &mut Serial,
    transactions: &[Transaction],
    first: Seq,
) -> (Vec<Outcome>, Vec<(Seq, SettledLeg)>) {
    let mut legs = Vec::new();
    let execute =
        |(seq, transaction)| serial.execute_with_legs(transaction, |leg| legs.push((Seq(seq), leg)));
    ((first.0..).zip(transactions).map(execute).collect(), legs)
}
