//! `keelhaul submit`: a file, on one stream, so that it is applied once and in order through any fault.

use std::{
    collections::VecDeque,
    fs::File,
    io::BufReader,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::Context;
use keelhaul_clearing::{Operation, Packed, Packer, Status, Transaction, files};

use crate::{
    cluster::ClusterArgs,
    output::{BUFFER_BYTES, Output, progress_bar},
};

const REQUESTS_IN_FLIGHT: usize = 6;
/// Requests grow while they are answered within this time, and shrink when they take twice as long. So the
/// cluster is kept busy, and never driven into refusing.
const DELAY_TARGET: Duration = Duration::from_millis(60);
const REQUEST_TRANSACTIONS_MIN: usize = 64;
const REQUEST_TRANSACTIONS_MAX: usize = 2048;

/// Submit a transactions file, in its order
#[derive(clap::Args)]
pub struct Args {
    /// The transactions, as JSON Lines
    file: PathBuf,
    /// Write each transaction's result here
    #[arg(long, value_name = "OUT")]
    results: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // A malformed line is best found before anything is sent. A pipe can be read only once.
    let count = || read(&args.file)?.try_fold(0, |count, line| line.map(|_| count + 1));
    let total = args.file.is_file().then(count).transpose()?;
    let mut transactions = read(&args.file)?.fuse();
    let mut output = args.results.as_deref().map(Output::create).transpose()?;
    args.cluster.run(async |client, _| {
        let (stream, progress, began) = (client.new_stream(), progress_bar(total), Instant::now());
        let (mut in_flight, mut size, mut succeeded) = (VecDeque::new(), REQUEST_TRANSACTIONS_MIN, 0);
        loop {
            while in_flight.len() < REQUESTS_IN_FLIGHT
                && let Some(request) = next_request(&mut transactions, size)?
            {
                in_flight.push_back((Instant::now(), stream.submit(request)));
            }
            let Some((sent_at, results)) = in_flight.pop_front() else { break };
            let stopped = || format!("stopped after {} confirmed transactions", progress.position());
            let results = results.await.with_context(stopped)?;
            size = next_size(size, sent_at.elapsed());
            progress.inc(results.len() as u64);
            succeeded += results.iter().filter(|(_, outcome)| outcome.status == Status::Ok).count();
            if let Some(output) = &mut output {
                output.write_all(results.into_iter(), |out, (seq, outcome)| {
                    files::write_result(out, seq, outcome)
                })?;
            }
        }
        progress.finish_and_clear();
        let (confirmed, seconds) = (progress.position(), began.elapsed().as_secs_f64());
        say!("Confirmed {confirmed} transactions in {seconds:.1} s; {succeeded} were ok.");
        Ok(())
    })
}

fn read(path: &Path) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Transaction>>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let lines = files::read_transactions(BufReader::with_capacity(BUFFER_BYTES, file));
    Ok(lines.map(|line| line.with_context(|| path.display().to_string())))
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
