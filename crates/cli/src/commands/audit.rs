//! `keelhaul audit`: executes the batches on the base ledger again, and checks each one's results and state root.

use std::{
    fs::File,
    io::{self, BufWriter, Seek},
    num::NonZeroUsize,
    path::PathBuf,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use keelhaul_audit::{
    Audit, BodySources, Error, Executed, InvalidBatch, Summary, Withheld, audit_ranges, speculator,
};
use keelhaul_clearing::files;
use keelhaul_protocol::settlement::{BatchNumber, GenerationName};
use keelhaul_snapshot::SnapshotSource;
use serde_json::json;

use crate::{
    corrections::Corrections,
    ledger::{LedgerArgs, POLL},
};

/// Saving writes the whole state, so a long audit does it no more often than this.
const SAVE_PERIOD: Duration = Duration::from_secs(60);

/// Re-execute the chain on the base ledger, and check every root
///
/// Exits with 0 if all holds, 1 if a batch is wrong or a correction or a new ledger is refused, and 2 if it could not check.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    ledger: LedgerArgs,
    /// Keep checking as entries become final, through rewrites and outages
    #[arg(long)]
    follow: bool,
    /// Check this batch, and those that it builds on, and stop
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    batch: Option<u64>,
    /// Start from snapshots in this store, or from this gateway
    ///
    /// With --batch, only the batches since the last snapshot before it are checked, and with --follow, those
    /// since the newest. With neither, the whole chain is checked in ranges, side by side. A snapshot is believed
    /// only if it has a state root that is on the ledger.
    #[arg(long, value_name = "URL", conflicts_with = "state")]
    snapshot: Option<String>,
    /// Also check the batches that are only anchored, with bodies from this store, gateway or mirror
    ///
    /// Repeat it to name several. A body is believed only if it has the hash in its header on the ledger.
    #[arg(long, value_name = "URL")]
    bodies: Vec<String>,
    /// An auditor's key, for the bodies and snapshots that are not published. Every server that is named sees it
    #[arg(long, env = "KEELHAUL_AUDITOR_KEY", hide_env_values = true)]
    key: Option<String>,
    /// Use this many threads [default: one for each core, and up to 8 for rules]
    ///
    /// Ranges between snapshots each take a thread and a whole state. Otherwise --follow and --bodies run rules ahead
    /// of their turn on them. With 1, or with none of these options, one thread executes one transaction at a time.
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Resume from this file if it exists, and keep it up to date
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Write the transactions of the batches that hold to this file, one a line, as `keelhaul replay` reads them
    #[arg(long, value_name = "OUT", conflicts_with = "state")]
    transactions: Option<PathBuf>,
    /// Accept this generation's new ledger, or its correction though that has replaced signed transactions or mends no fault
    #[arg(long, value_name = "GENERATION")]
    accept_correction: Vec<GenerationName>,
    /// Print JSON: one line, or with --follow one for each advance
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    _ = crate::output::UNPRINTED_EXIT_CODE.set(2);
    let mut corrections = Corrections::default();
    Ok(check(&args, &mut corrections).unwrap_or_else(|error| {
        remark!("keelhaul: {error:#}");
        let has_changed = matches!(error.downcast_ref(), Some(Error::Changed(_)));
        let objection = corrections.objection().filter(|_| corrections.exit_code() == 1 && !has_changed);
        objection.iter().for_each(|objection| remark!("keelhaul: {objection}"));
        let Some(reason) = objection.or(has_changed.then(|| error.to_string())) else {
            return ExitCode::from(2);
        };
        if args.json {
            say!("{}", json!({"ok": false, "reason": reason, "corrections": corrections.to_json()}));
        }
        ExitCode::FAILURE
    }))
}

fn check(args: &Args, corrections: &mut Corrections) -> anyhow::Result<ExitCode> {
    let (mut ledger, key) = (args.ledger.client()?, args.key.as_deref());
    corrections.look_for_new_ledger(&mut ledger, &args.accept_correction)?;
    let snapshots = args.snapshot.as_deref().map(|url| args.ledger.snapshots(url, key)).transpose()?;
    let bodies = args.ledger.bodies(&args.bodies, key)?;
    let audit = match (&snapshots, args.batch, &args.state) {
        (Some(snapshots), batch, _) if (args.follow || batch.is_some()) && !bodies.is_empty() => {
            Audit::start_near_anchored(&mut ledger, &**snapshots, batch.map(BatchNumber))?
        }
        (Some(snapshots), batch, _) if args.follow || batch.is_some() => {
            Audit::start_near(&mut ledger, &**snapshots, batch.map(BatchNumber))?
        }
        (Some(_), ..) if args.transactions.is_some() => {
            anyhow::bail!(
                "with --snapshot, --transactions needs --batch or --follow, as ranges are checked out of order"
            )
        }
        (Some(snapshots), ..) => return check_in_ranges(args, &**snapshots, &bodies, corrections),
        (None, _, Some(path)) if path.try_exists()? => Audit::resume(&mut ledger, path)?,
        _ => Audit::start(&mut ledger)?,
    };
    if let Some(BatchNumber(last)) = audit.unchanged_through {
        remark!(
            "keelhaul: history is unchanged: the new ledger has batches 1 to {last} as the saved audit saw them"
        );
    }
    let must_keep_up = args.follow || !bodies.is_empty();
    let threads = args.threads.or((!must_keep_up).then_some(NonZeroUsize::MIN));
    let mut audit = audit.with_bodies(bodies).with_speculator(speculator(threads)?);
    crate::output::ensure_apart([&*args.ledger.cluster], args.transactions.as_deref())?;
    let mut listing = args.transactions.as_deref().map(Listing::create).transpose()?;
    let (mut saved, mut shown) = (Instant::now(), None);
    loop {
        let outcome = catch_up(&mut audit, args, &mut saved, listing.as_mut())?;
        let summary = audit.summary();
        match outcome {
            Err(Error::Wrong(invalid)) => {
                ensure_known(invalid)?;
                show(&summary, Some(invalid), corrections, args);
                return Ok(ExitCode::FAILURE);
            }
            Err(error @ (Error::TooOld(_) | Error::Replaced(_) | Error::Certified(_))) => {
                return Err(error.into());
            }
            Err(error) if args.follow => bear(&error, corrections, args)?,
            Err(error) => return Err(error.into()),
            Ok(()) => {
                let has_ended = args.batch.map_or(!args.follow, |batch| summary.checked_batches >= batch);
                let (count, stage) =
                    (summary.checked_batches, if args.bodies.is_empty() { "final" } else { "anchored" });
                anyhow::ensure!(has_ended || args.follow, "that batch is not {stage}: only {count} are");
                if shown.replace(summary.clone()).is_none_or(|shown| shown != summary) {
                    judge(corrections, &summary, args)?;
                    show(&summary, None, corrections, args);
                }
                if has_ended {
                    return Ok(exit_code(&summary, corrections, args));
                }
            }
        }
        thread::sleep(POLL);
        if let Err(error) = audit.refresh() {
            bear(&error, corrections, args)?;
        }
    }
}

/// An audit that follows the ledger goes on through a failure, unless another ledger has taken that one's place.
fn bear(error: &Error, corrections: &mut Corrections, args: &Args) -> anyhow::Result<()> {
    let news = corrections.look_for_new_ledger(&mut args.ledger.client()?, &args.accept_correction);
    anyhow::ensure!(!news.unwrap_or(false), "the venue has begun a new ledger, so audit again");
    remark!("keelhaul: {error}; trying again");
    Ok(())
}

fn check_in_ranges(
    args: &Args,
    snapshots: &dyn SnapshotSource,
    bodies: &BodySources,
    corrections: &mut Corrections,
) -> anyhow::Result<ExitCode> {
    let connect = || args.ledger.client().map_err(|error| Error::Unchecked(error.to_string()));
    let threads = args.threads.map_or_else(thread::available_parallelism, Ok)?;
    let (summary, invalid) = audit_ranges(connect, snapshots, bodies, threads)?;
    invalid.map_or(Ok(()), ensure_known)?;
    if invalid.is_none() {
        judge(corrections, &summary, args)?;
    }
    show(&summary, invalid, corrections, args);
    Ok(if invalid.is_some() { ExitCode::FAILURE } else { exit_code(&summary, corrections, args) })
}

fn judge(corrections: &mut Corrections, summary: &Summary, args: &Args) -> anyhow::Result<()> {
    corrections.judge(
        &mut args.ledger.client()?,
        summary,
        args.batch.map(BatchNumber),
        &args.accept_correction,
    )
}

fn ensure_known(InvalidBatch { batch, defect }: InvalidBatch) -> anyhow::Result<()> {
    anyhow::ensure!(!defect.is_unknown_format(), "could not check batch {}: {defect}", batch.0);
    Ok(())
}

/// Why an audit that found nothing wrong shows nothing either, if that is so.
fn emptiness(summary: &Summary) -> Option<&'static str> {
    if summary.checked_batches >= summary.first_batch {
        None
    } else if summary.anchored_batches > summary.checked_batches {
        Some("none of the anchored batches has its body in a final entry")
    } else {
        (summary.checked_batches == 0 && summary.skipped_entries > 0)
            .then_some("no entry is signed with the venue's key")
    }
}

/// Why an audit that found nothing wrong is not `ok`. One that stops at a batch is not concerned with later ones.
fn shortfall(summary: &Summary, args: &Args) -> Option<String> {
    let checked = summary.first_batch..=summary.checked_batches;
    match summary.halted_batch {
        Some(BatchNumber(batch))
            if !checked.contains(&batch) && args.batch.is_none_or(|last| batch <= last) =>
        {
            let advice = if batch < summary.first_batch { "without --snapshot" } else { "with --bodies" };
            Some(format!(
                "the referee has halted the venue for batch {batch}, which this audit has not executed: audit {advice}"
            ))
        }
        _ => emptiness(summary).map(String::from),
    }
}

/// That of an audit that found nothing wrong.
fn exit_code(summary: &Summary, corrections: &Corrections, args: &Args) -> ExitCode {
    match corrections.exit_code() {
        0 if shortfall(summary, args).is_some() => ExitCode::from(2),
        code => code.into(),
    }
}

/// The file of transactions. When the audit ends, it is cut back to the end of the last batch that holds.
struct Listing {
    out: BufWriter<File>,
    vouched_bytes: u64,
}

impl Listing {
    fn create(path: &std::path::Path) -> anyhow::Result<Self> {
        let mut file = crate::output::open_output(path)?;
        // A descriptor's file keeps what it had.
        Ok(Self { vouched_bytes: file.stream_position().unwrap_or(0), out: BufWriter::new(file) })
    }

    fn push(&mut self, executed: &Executed) -> io::Result<()> {
        files::write_transaction(&mut self.out, &executed.transaction)?;
        if executed.ends_batch {
            self.vouched_bytes = self.out.stream_position()?;
        }
        Ok(())
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        // All that is vouched for has been written, so a failure here loses nothing, and must not prevent the cut.
        _ = io::Write::flush(&mut self.out);
        _ = self.out.get_ref().set_len(self.vouched_bytes);
        _ = self.out.get_ref().seek(io::SeekFrom::End(0));
    }
}

/// Executes up to the end of the final chain or the batch asked for, and saves on the way.
///
/// The outer error is a failure to write. The audit has passed what was not written, so that is never tried again.
fn catch_up(
    audit: &mut Audit,
    args: &Args,
    saved: &mut Instant,
    mut listing: Option<&mut Listing>,
) -> anyhow::Result<Result<(), Error>> {
    let has_reached =
        |audit: &Audit| args.batch.is_some_and(|batch| audit.summary().checked_batches >= batch);
    if has_reached(audit) {
        return Ok(audit.read_executed());
    }
    let mut is_done = false;
    while !is_done {
        let executed = match audit.step() {
            Ok(Some(executed)) => executed,
            end => return Ok(end.map(drop)),
        };
        if let Some(listing) = &mut listing {
            listing.push(&executed).context("cannot write the transactions")?;
        }
        if executed.ends_batch {
            is_done = has_reached(audit);
            let is_last = is_done || (audit.has_caught_up() && !args.follow);
            let is_due = saved.elapsed() >= SAVE_PERIOD;
            if let Some(path) = args.state.as_ref().filter(|_| is_last || is_due) {
                audit.save(path)?;
                *saved = Instant::now();
            }
        }
    }
    Ok(Ok(()))
}

fn show(summary: &Summary, invalid: Option<InvalidBatch>, corrections: &Corrections, args: &Args) {
    let shortfall = shortfall(summary, args).filter(|_| invalid.is_none());
    if args.json {
        let mut line = json!(summary);
        line["ok"] = json!(invalid.is_none() && shortfall.is_none() && corrections.exit_code() == 0);
        line["corrections"] = corrections.to_json();
        if let Some(reason) = corrections.objection().or(shortfall.clone()) {
            line["reason"] = json!(reason);
        }
        if let Some(invalid) = invalid {
            line["wrong_batch"] = json!(invalid.batch);
            line["reason"] = json!(invalid.defect.to_string());
        }
        say!("{line}");
    } else {
        let Summary {
            first_batch,
            checked_batches: batches,
            checked_transactions: transactions,
            bytes,
            checked_root: root,
            ..
        } = summary;
        if *first_batch == 1 {
            say!(
                "{batches} batches hold: {transactions} transactions, {bytes} ledger bytes, state root {root}"
            );
        } else if batches >= first_batch {
            say!("Batches {first_batch} to {batches} hold, starting from a snapshot: state root {root}");
        }
        if summary.batches < *batches {
            say!(
                "Those after batch {} are only anchored, and were checked by their bodies' hashes",
                summary.batches
            );
        }
        let (more, pending) = (
            summary.anchored_batches.saturating_sub(*batches),
            summary.anchored_transactions.saturating_sub(*transactions),
        );
        if more > 0 {
            say!("{more} more batches, of {pending} transactions, are anchored and not yet checked");
        }
        corrections.show();
    }
    if let Some(objection) = corrections.objection() {
        remark!("keelhaul: {objection}");
    }
    if summary.skipped_entries > 0 {
        remark!(
            "keelhaul: warning: skipped entries that bear the venue's name and do not count: {}",
            summary.skipped_entries
        );
    }
    if let Some(reason) = shortfall {
        remark!("keelhaul: could not check: {reason}");
    } else if let (Some(batch), None) = (summary.halted_batch, invalid) {
        remark!("keelhaul: warning: the referee has halted the venue for batch {}", batch.0);
    }
    if let Some(batch) = summary.withheld_batch {
        remark!("keelhaul: warning: {}", Withheld { batch });
    }
    if let Some(invalid) = invalid {
        remark!(
            "keelhaul: {invalid}; put it on record with `keelhaul challenge --batch {}`",
            invalid.batch.0
        );
    }
}
