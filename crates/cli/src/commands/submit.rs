//! `keelhaul submit`: a file, on one stream, so that it is applied once and in order through any fault.
//!
//! A file is its owner and its name, and a transaction's number in the stream is its place in the file. So a second run goes
//! on where the first stopped, once the applied lines have proved to be this file's. Only one request is ever under way, so no
//! line is applied unless all before it in the stream are this file's.

mod applied_lines;
mod input;
mod levels;
mod pipe;
mod request_size;
mod sender;
mod stated_assets;
mod target;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, ensure};
use input::Snapshot;
use keelhaul_clearing::{BrokerId, FeatureLevel};
use keelhaul_client::{Client, rpc::StatusReply};
use pipe::Pipe;
use sender::Tally;
use stated_assets::StatedAssets;
use target::Target;

use crate::{
    amounts::Catalog,
    cluster::ClusterArgs,
    output::ensure_apart,
    sheet::{Claim, Held, Names, SheetArgs, is_csv},
};

/// The exit code with `--strict` if every line is applied, and some failed.
const NOT_ALL_OK: u8 = 3;

/// Submit a transactions file, in its order
///
/// A file is known by its name alone. Under one name each line is applied once, however often the command is interrupted
/// and run again. Under another name the same lines are applied again.
#[derive(clap::Args)]
#[command(
    override_usage = "keelhaul submit <FILE> --stream <NAME> [OPTIONS]\n       keelhaul submit --close <NAME> [OPTIONS]"
)]
pub struct Args {
    /// The transactions, as JSON Lines, or as CSV if the name ends in .csv
    #[arg(required_unless_present = "close")]
    file: Option<PathBuf>,
    /// The file's name at the venue, such as payments-2027-01-04. Give every run of this file the same one
    #[arg(long, value_name = "NAME", required_unless_present = "close")]
    stream: Option<String>,
    /// With the venue's key: use this broker's stream, or with 0 the venue's. Required if the first line is a broker's,
    /// if a row does not say whose it is, and with --close
    #[arg(long = "for", value_name = "BROKER")]
    owner: Option<u16>,
    /// Write each transaction's result here, as CSV if the name ends in .csv
    #[arg(long, value_name = "OUT")]
    results: Option<PathBuf>,
    /// Exit with 3 unless every line was ok
    #[arg(long)]
    strict: bool,
    /// End the file of this name for good, and say how many lines were applied. The rest can then get a new name
    #[arg(long, value_name = "NAME", conflicts_with_all = ["file", "stream", "results", "strict"])]
    close: Option<String>,
    #[command(flatten)]
    sheet: SheetArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(name) = &args.close {
        args.cluster.run_patiently(async |client, status| {
            Target::choose(&client, &status, args.owner, name).await?.close(args.cluster.timeout()).await
        })?;
        return Ok(ExitCode::SUCCESS);
    }
    let (path, name) = args.file.as_deref().zip(args.stream.as_deref()).expect("both are required");
    ensure_apart([path, args.cluster.path()].into_iter().chain(args.sheet.path()), args.results.as_deref())?;
    // A pipe is sent as it comes.
    let snapshot = path.is_file().then(|| Snapshot::take(path)).transpose()?;
    ensure!(
        snapshot.is_some() || !is_csv(path) || !path.exists(),
        "{} is not a file, and CSV is checked whole before any of it is sent",
        path.display()
    );
    let mut code = ExitCode::SUCCESS;
    args.cluster.run_patiently(async |client, status| {
        let target = Target::choose(&client, &status, args.owner, name).await?;
        let has_csv = is_csv(path) || args.results.as_deref().is_some_and(is_csv);
        let names =
            args.sheet.names(if has_csv { Catalog::of_all(&client).await? } else { Catalog::default() })?;
        let tally = match &snapshot {
            Some(snapshot) => submit_file(&args, &target, snapshot, names, &client, &status).await?,
            None => submit_pipe(&args, &target, path, names).await?,
        };
        if args.strict && !tally.are_all_ok() {
            code = ExitCode::from(NOT_ALL_OK);
        }
        Ok(())
    })?;
    Ok(code)
}

async fn submit_file(
    args: &Args,
    target: &Target,
    snapshot: &Snapshot<'_>,
    names: Names,
    client: &Client,
    status: &StatusReply,
) -> anyhow::Result<Tally> {
    // A line that is malformed or forbidden is best found before anything is sent.
    let (survey, claims) = snapshot.survey(target, &names)?;
    ensure_owner_is_stated(target, survey.first_by)?;
    levels::ensure_usable(client, status, &survey, snapshot.path).await?;
    let name = || snapshot.path.display().to_string();
    check_claims(target, &claims, &names.assets).await.with_context(name)?;
    let stated = if claims.is_empty() || status.feature_level < FeatureLevel::FIFTH.0.into() {
        StatedAssets::default()
    } else {
        StatedAssets::choose(target, &claims, snapshot.lines(target, &names)?).await.with_context(name)?
    };
    snapshot.ensure_current(&survey, target, &names)?;
    let lines = stated.add_to(snapshot.lines(target, &names)?);
    let tally =
        sender::apply(target, lines, None, Some(survey.count), args.results.as_deref(), names.clone())
            .await?;
    snapshot
        .ensure_current(&survey, target, &names)
        .context("the lines that were read at first are applied")?;
    Ok(tally)
}

/// A line that has been applied may have used its item up, so it is only compared with what was applied. Whatever its
/// lookup gives, that cannot stop a second run.
async fn check_claims(target: &Target, claims: &[Claim], assets: &Catalog) -> anyhow::Result<()> {
    let (mut held, mut applied) = (Held::default(), 0);
    for claim in claims {
        let mut check = async || claim.check(held.asset(&target.client, claim).await?, assets);
        if claim.place > applied
            && let Err(error) = check().await
        {
            // This is asked afterwards, since an earlier run's last request may yet be applied.
            applied = target.reach().await?.applied;
            ensure!(claim.place <= applied, error);
        }
    }
    Ok(())
}

async fn submit_pipe(args: &Args, target: &Target, path: &Path, names: Names) -> anyhow::Result<Tally> {
    let pipe = Pipe::open(path, target.stream.clone())?;
    let mut lines = pipe.lines();
    let first = lines.next().transpose()?;
    ensure_owner_is_stated(target, first.as_ref().map(|first| first.transaction.by))?;
    let lines = first.map(Ok).into_iter().chain(lines);
    sender::apply(target, lines, Some(&pipe), None, args.results.as_deref(), names).await
}

/// A broker's file that the venue sent on a stream of its own would be applied again if the broker sent it too.
fn ensure_owner_is_stated(target: &Target, first_by: Option<BrokerId>) -> anyhow::Result<()> {
    let by = first_by.unwrap_or(BrokerId::VENUE);
    ensure!(
        target.owner.is_some() || by == BrokerId::VENUE,
        "the first line is broker {by}'s, so say whose file this is: --for {by} if that broker's key could send it too, or \
         --for 0 if it is the venue's own"
    );
    Ok(())
}
