//! `keelhaul recover`.

use std::{path::PathBuf, sync::LazyLock, time::Duration};

use anyhow::bail;
use indicatif::{HumanCount, ProgressBar};
use keelhaul_node::{Assurances, Stage};
use keelhaul_protocol::{Timestamp, settlement::BatchNumber};

/// Checks that the venue could be brought back after a disaster, or brings it back
///
/// It rebuilds the venue from the store, the base ledger and the data folders that survive under DIR, and says what it
/// would keep. That changes nothing, so beside a live venue it is a rehearsal, and a check of the backup.
///
/// With --confirm it then sees that the venue has stopped, takes the store and the base ledger for a new generation, waits
/// about a minute for the old one's lease to run out, and makes the sequencers' and the archives' folders anew. It fails
/// rather than contradict the base ledger, or drop anything that is known to have been committed. If it is interrupted, run
/// it again.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `up` or `init` was given, or one with a copy of its plan.json
    #[arg(long, default_value = ".keelhaul")]
    dir: PathBuf,
    /// Recover the venue
    #[arg(long)]
    confirm: bool,
    /// Do so even if it still runs somewhere: shut it out, and lose what only its own disks hold
    #[arg(long, requires = "confirm")]
    take_over: bool,
    /// The base ledger is lost too: start an empty one, and post the same batches again. Every auditor must accept that
    #[arg(long)]
    new_ledger: bool,
    /// Lift a halt, or mend a wrong batch: execute the same transactions again from the last batch that holds, and list the results that change
    #[arg(long)]
    correct: bool,
    /// Drop the base ledger's batches from this one on, as a thief has signed them. Every auditor must then accept that
    #[arg(long, value_name = "BATCH", requires = "correct", conflicts_with = "new_ledger", value_parser = clap::value_parser!(u64).range(1..))]
    disown: Option<u64>,
    /// No id of the old venue's was made after this, as in 2027-01-31T18:00:00Z. The report says if it needs to know
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    ids_made_by: Option<Timestamp>,
    /// What you know of the sequencers' folders, since nothing in a copy shows its age. Without this, API keys are voided,
    /// and it refuses if what it keeps depends on the answer
    #[arg(long)]
    folders: Option<Folders>,
    /// Keep transactions up to this one though only unsigned entries of the base ledger have them. The report says if any are
    #[arg(long, value_name = "SEQ")]
    accept_unsigned_through: Option<u64>,
    /// Do not make again a lost file of transactions/ that is older than the backup. Its transactions stay unreadable
    #[arg(long)]
    accept_lost_tables: bool,
    /// Go on from ledgers whose disks are old, and give up the final entries and notes that they lack. The batches are posted again.
    /// With --new-ledger, give up the batches that only the mirrors have
    #[arg(long)]
    accept_lost_ledger_entries: bool,
    /// Believe what the store's replaced keys prove, as in a copy from before a `rotate`. Their thief could have forged that
    #[arg(long)]
    accept_replaced_key: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Folders {
    /// Each is as its node last left it. If most survive, nothing is lost and the keys stay
    Current,
    /// Some are or may be copies from before their nodes stopped. Only what is known to be committed is kept
    Old,
}

fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    let time = chrono::DateTime::parse_from_rfc3339(text)?;
    Ok(Timestamp(time.timestamp_millis().try_into()?))
}

static PROGRESS: LazyLock<ProgressBar> = LazyLock::new(|| {
    let spinner = ProgressBar::new_spinner();
    spinner.enable_steady_tick(Duration::from_millis(200));
    spinner
});

fn show(stage: Stage) {
    PROGRESS.set_message(match stage {
        Stage::Surveying => "Reading the ledger, the store and the folders".to_owned(),
        Stage::Loading => "Loading a checkpoint".to_owned(),
        Stage::Replaying { reached, last } => {
            format!("At transaction {} of {}", HumanCount(reached.0), HumanCount(last.0))
        }
        Stage::Succeeding => "Taking over, and waiting for the old venue's lease to run out".to_owned(),
    });
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let assurances = Assurances {
        are_folders_current: args.folders.map(|folders| folders == Folders::Current),
        ids_made_by: args.ids_made_by,
        unsigned_through: args.accept_unsigned_through.unwrap_or(0),
        accepts_lost_tables: args.accept_lost_tables,
        accepts_replaced_key: args.accept_replaced_key,
        accepts_lost_ledger_entries: args.accept_lost_ledger_entries,
        has_lost_ledger: args.new_ledger,
        corrects: args.correct,
        disowned: args.disown.map(BatchNumber),
    };
    let outcome = match args.confirm {
        true => keelhaul_node::recover(&args.dir, args.take_over, assurances, show)
            .map(|(report, records)| (report, Some(records))),
        false => keelhaul_node::rehearse(&args.dir, assurances, show).map(|report| (report, None)),
    };
    PROGRESS.finish_and_clear();
    let (report, records) = outcome?;
    if args.json {
        say!("{}", serde_json::to_string_pretty(&report)?);
    } else {
        say!("{report}");
    }
    if args.confirm && args.new_ledger && !args.json && report.refusal.is_none() {
        say!(
            "If the ledgers do not run, give each its new folder too. Restart them with their new files, and tell the auditors."
        );
    }
    match (report.refusal, records) {
        (Some(reason), _) => bail!("the venue cannot be recovered, and nothing was changed: {reason}"),
        (_, Some(records)) if report.halted_at.is_some() => bail!(
            "the venue is still halted, and takes no transactions until you give --correct. Its folders are made anew, so that it can serve \
             reads, and the old ones are in {}",
            records.display()
        ),
        _ if args.json => {}
        (_, None) => say!("Nothing was changed. To recover the venue, stop it and run this with --confirm."),
        (_, Some(records)) => say!(
            "The venue is recovered, and the old folders are in {}.\n\
             If the keys are void, take your own from the new cluster.json, check `keelhaul keys list` and run `keelhaul keys approve`. Each \
             broker gets `recovered`, and must reconcile its books and renew its key.",
            records.display()
        ),
    }
    Ok(())
}
