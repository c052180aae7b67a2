//! `keelhaul submit`: a file, on one stream, so that it is applied once and in order through any fault.
//!
//! A transaction's number in the stream is its place in the file, and the stream is named after the file's contents.
//! So a second run goes on where the first stopped. It sends the applied transactions again first, which gives their
//! results, and lets the venue compare them before anything new is sent.

use std::{
    collections::VecDeque,
    fs::File,
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use keelhaul_clearing::{Operation, Packed, Packer, Status, Transaction, files};
use keelhaul_client::{Code, Stream};
use tempfile::NamedTempFile;

use crate::{
    cluster::ClusterArgs,
    output::{Output, progress_bar, read_transactions},
};

const REQUESTS_IN_FLIGHT: usize = 6;
/// Requests grow while they are answered within this time, and shrink when they take twice as long. So the
/// cluster is kept busy, and never driven into refusing.
const DELAY_TARGET: Duration = Duration::from_millis(60);
const REQUEST_TRANSACTIONS_MIN: usize = 64;
const REQUEST_TRANSACTIONS_MAX: usize = 2048;

/// Submit a transactions file, in its order
///
/// Each line is applied once, however often the command is interrupted and run again.
#[derive(clap::Args)]
pub struct Args {
    /// The transactions, as JSON Lines
    file: PathBuf,
    /// Write each transaction's result here
    #[arg(long, value_name = "OUT")]
    results: Option<PathBuf>,
    /// Know the file by this name, and not by its contents. It may then grow, or be applied anew under another name
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // A pipe can be read only once, so to be known by its contents it must be copied.
    let copy = (!args.file.is_file() && args.stream.is_none()).then(|| copy(&args.file)).transpose()?;
    let path = copy.as_ref().map_or(&*args.file, NamedTempFile::path);
    // A malformed line is best found before anything is sent.
    let (total, own_name) = path.is_file().then(|| survey(read_transactions(path)?)).transpose()?.unzip();
    let name = args.stream.or(own_name).expect("what has no name was copied to a file");
    let mut transactions = read_transactions(path)?.inspect(warn_of_uncapped_rule()).fuse();
    let output = args.results.as_deref().map(Output::create).transpose()?;
    args.cluster.run(async |client, _| {
        let (applied, began) = (client.stream_next(&name).await? - 1, Instant::now());
        let mut sender = Sender { stream: client.stream(&name, 1), progress: progress_bar(total), output, succeeded: 0 };
        sender.send(transactions.by_ref().take(applied as usize), |_, _| REQUEST_TRANSACTIONS_MAX).await?;
        let count = sender.progress.position();
        ensure!(count == applied, "stream {name} has applied {applied} transactions, and this file has only {count}");
        sender.send(transactions, next_size).await?;
        sender.progress.finish_and_clear();
        let (confirmed, seconds) = (sender.progress.position(), began.elapsed().as_secs_f64());
        say!("Confirmed {confirmed} transactions in {seconds:.1} s; {} were ok.", sender.succeeded);
        if applied > 0 {
            say!("The first {applied} had been applied before. To apply a file anew, give it a new name with --stream.");
        }
        Ok(())
    })
}

struct Sender<'a> {
    stream: Stream,
    progress: indicatif::ProgressBar,
    output: Option<Output<'a>>,
    succeeded: usize,
}

impl Sender<'_> {
    /// Sends the stream's next transactions, and waits for all their results.
    async fn send(
        &mut self,
        mut transactions: impl Iterator<Item = anyhow::Result<Transaction>>,
        next_size: fn(usize, Duration) -> usize,
    ) -> anyhow::Result<()> {
        let (mut in_flight, mut size) = (VecDeque::new(), REQUEST_TRANSACTIONS_MIN);
        loop {
            while in_flight.len() < REQUESTS_IN_FLIGHT
                && let Some(request) = next_request(&mut transactions, size)?
            {
                in_flight.push_back((Instant::now(), self.stream.submit(request)));
            }
            let Some((sent_at, results)) = in_flight.pop_front() else { return Ok(()) };
            let confirmed = self.progress.position();
            let results = results.await.map_err(|failure| {
                // The requests in flight beside a conflict fail with it, as their cause.
                if failure.to_string().contains(Code::StreamConflict.name()) {
                    return anyhow!(
                        "stream_conflict: this file differs from what was applied under its name, somewhere after its \
                         first {confirmed} transactions: undo the change, or put what is new in another file"
                    );
                }
                anyhow!(failure).context(format!("stopped after {confirmed} confirmed transactions"))
            })?;
            size = next_size(size, sent_at.elapsed());
            self.progress.inc(results.len() as u64);
            self.succeeded += results.iter().filter(|(_, outcome)| outcome.status == Status::Ok).count();
            if let Some(output) = &mut self.output {
                output.write_all(results, |out, (seq, outcome)| files::write_result(out, seq, outcome))?;
            }
        }
    }
}

/// It warns only once, since a file may set a rule on thousands of assets.
fn warn_of_uncapped_rule() -> impl FnMut(&anyhow::Result<Transaction>) {
    let mut has_warned = false;
    move |line| {
        if !has_warned && let Some(warning) = line.as_ref().ok().and_then(|it| it.operation.warning()) {
            remark!("warning: {warning}");
            has_warned = true;
        }
    }
}

fn copy(pipe: &Path) -> anyhow::Result<NamedTempFile> {
    let mut copy = NamedTempFile::new().context("cannot make a temporary file")?;
    let copied = File::open(pipe).and_then(|mut pipe| io::copy(&mut pipe, &mut copy));
    copied.map(|_| copy).with_context(|| format!("cannot read {}", pipe.display()))
}

/// Counts the transactions, and names a stream after them. How they are spelled or spaced does not matter.
fn survey(transactions: impl Iterator<Item = anyhow::Result<Transaction>>) -> anyhow::Result<(u64, String)> {
    let (mut transactions, mut count, mut hasher) = (transactions.fuse(), 0, blake3::Hasher::new());
    while let Some(request) = next_request(&mut transactions, REQUEST_TRANSACTIONS_MAX)? {
        count += request.len() as u64;
        hasher.update(request.bytes());
    }
    Ok((count, format!("file-{}", &hasher.finalize().to_hex()[..32])))
}

fn next_request(
    transactions: &mut impl Iterator<Item = anyhow::Result<Transaction>>,
    size: usize,
) -> anyhow::Result<Option<Packed<Transaction>>> {
    let mut packer = Packer::default();
    for transaction in transactions.take(size) {
        let transaction = transaction?;
        packer.push(&transaction);
        // Only modules are large enough to make a request too large.
        if matches!(transaction.operation, Operation::InstallRule { .. }) {
            break;
        }
    }
    Ok(Some(packer.take()).filter(|request| !request.is_empty()))
}

fn next_size(size: usize, delay: Duration) -> usize {
    let size = if delay < DELAY_TARGET {
        size + size / 4
    } else if delay > 2 * DELAY_TARGET {
        size - size / 4
    } else {
        size
    };
    size.clamp(REQUEST_TRANSACTIONS_MIN, REQUEST_TRANSACTIONS_MAX)
}
