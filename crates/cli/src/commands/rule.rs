//! `keelhaul rule`.

use std::{io::Read, path::PathBuf};

use anyhow::{Context, anyhow, bail};
use keelhaul_clearing::{Amount, AssetId, BrokerId, Operation, RuleId, Transaction, View, answer, files};
use keelhaul_rules::{Arguments, HostCall, Module, Returned, limits::COST_MAX};
use keelhaul_state::Serial;

use crate::output::{open_input, read_transactions};

/// Checks an issuer's rule, calls it once, and shows what it asked, what it decided and what that cost
#[derive(clap::Args)]
pub struct Args {
    /// The rule, as WebAssembly text or binary
    file: PathBuf,
    /// Makes no call, but prints the transaction that installs the rule under this id
    #[arg(long, value_name = "ID", value_parser = clap::value_parser!(u32).range(1..))]
    install: Option<u32>,
    /// A transactions file that builds the state which answers the rule [default: an empty venue]
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Gives this answer to every call of an import, whatever the state says
    #[arg(long, value_name = "IMPORT=VALUE", value_parser = parse_answer)]
    answer: Vec<(String, i64)>,
    #[command(flatten, next_help_heading = "The call")]
    call: Call,
}

#[derive(clap::Args)]
struct Call {
    /// What is being done
    #[arg(long, default_value = "transfer")]
    op: Op,
    /// The account that gives the asset
    #[arg(long, default_value_t = 1)]
    from: u32,
    /// The account that receives it
    #[arg(long, default_value_t = 2)]
    to: u32,
    /// The asset that carries the rule
    #[arg(long, default_value_t = 1)]
    asset: u32,
    /// How much of it moves
    #[arg(long, default_value_t = 1)]
    quantity: i64,
    /// The trade's price [default: the asset's mark in the state, or 1000000]
    #[arg(long)]
    price: Option<i64>,
    /// The asset's param [default: as in the state, or 0]
    #[arg(long)]
    param: Option<i64>,
    /// The asset's cost_max [default: as in the state, or the highest]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(COST_MAX)))]
    cost_max: Option<u32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Op {
    #[value(alias = "1", alias = "sweep")]
    Transfer = 1,
    #[value(alias = "2")]
    Trade = 2,
    #[value(alias = "3")]
    Subscribe = 3,
    #[value(alias = "4")]
    Redeem = 4,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let name = args.file.display();
    let mut source = Vec::new();
    keelhaul_environment::decoded(open_input(&args.file)?)
        .read_to_end(&mut source)
        .with_context(|| format!("cannot read {name}"))?;
    let wasm = wat::Parser::new().parse_bytes(Some(&args.file), &source)?.into_owned();
    keelhaul_rules::validate(&wasm).with_context(|| format!("{name} is not a valid rule"))?;

    if let Some(id) = args.install {
        let operation =
            Operation::InstallRule { rule: RuleId(id), module: Box::new(Module::new(wasm.into())) };
        let mut line = Vec::new();
        files::write_transaction(&mut line, &Transaction { by: BrokerId::VENUE, operation })?;
        crate::output::print(str::from_utf8(&line)?);
        return Ok(());
    }
    say!("a valid rule of {} bytes", wasm.len());
    call(&wasm, &args)
}

fn call(wasm: &[u8], args: &Args) -> anyhow::Result<()> {
    let Call { op, from, to, asset, quantity, price, param, cost_max } = args.call;
    let mut venue = Serial::new();
    for transaction in args.state.as_deref().map(read_transactions).transpose()?.into_iter().flatten() {
        venue.execute(&transaction?);
    }
    let record = venue.state().asset(AssetId(asset));
    let mark =
        record.and_then(|record| record.listing.security).map(|security| security.price.0.cast_signed());
    let price = price.or(mark).unwrap_or(1_000_000);
    let param = param.or(record.map(|record| record.param.0.cast_signed())).unwrap_or(0);
    let cost_max = cost_max.or(record.map(|record| record.cost_max)).unwrap_or(COST_MAX);
    let charge_max = record.map_or(Amount::MAX, |record| record.charge_max).0;
    let (op, from, to, asset) = (op as i64, from.into(), to.into(), asset.into());
    let mut host = |question: HostCall| {
        let given = args.answer.iter().rfind(|(import, _)| import == question.import());
        let value = given.map_or_else(|| answer(venue.state(), question), |&(_, value)| value);
        say!("  {question} = {value}");
        Some(value)
    };

    say!("check({op}, {from}, {to}, {asset}, {quantity}, {price}, {param})");
    let arguments = Arguments { op, from, to, asset, quantity, price, param, cost_max };
    let Returned { result, cost } = keelhaul_rule_engine::explain(wasm, &arguments, &mut host)?
        .map_err(|failure| anyhow!("rule_failed: {failure}"))?;
    match result {
        ..0 => say!("rule_denied: it returned {result}"),
        0.. if result.cast_unsigned() > charge_max => {
            bail!("rule_failed: the charge of {result} is above the asset's charge_max of {charge_max}")
        }
        0.. => say!("ok: the charge is {result}"),
    }
    say!("cost {cost} of {cost_max}");
    Ok(())
}

fn parse_answer(text: &str) -> anyhow::Result<(String, i64)> {
    let (import, value) = text.split_once('=').context("it must be like class=2")?;
    let known: Vec<_> = keelhaul_rules::import_names().collect();
    if !known.contains(&import) {
        bail!("the imports are {}", known.join(", "));
    }
    Ok((import.to_owned(), value.parse()?))
}
