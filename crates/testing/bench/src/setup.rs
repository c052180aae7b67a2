//! Gets a cluster ready for the load, without timing it.
//!
//! The set-up goes on a stream that is named after its contents. So the cluster itself remembers how much of it
//! was done, and any number of runs, one after another or all at once, apply it exactly once.

use anyhow::Context;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use keelhaul_clearing::{Operation, Packed, Packer, Seq, Status, Transaction};
use keelhaul_client::{Client, Code, Stream};
use keelhaul_manifest::Manifest;

use crate::{PROGRESS_TIMEOUT, Source, as_venue, status};

/// A request is closed at this [`weight`].
const REQUEST_WEIGHT: u32 = 16_000;
const REQUESTS_IN_FLIGHT_MAX: usize = 12;

/// What [`prepare`] found and did.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prepared {
    /// How much the cluster had executed before.
    pub executed_before: Seq,
    /// How many transactions of the set-up were not `ok`, as when the cluster holds some other venue.
    pub failed: usize,
}

/// Submits whatever part of the source's set-up the cluster does not have yet.
pub fn prepare(manifest: &Manifest, source: &Source, progress: &ProgressBar) -> anyhow::Result<Prepared> {
    let executed_before = Seq(status(manifest)?.executed);
    as_venue(manifest, PROGRESS_TIMEOUT, async |client| {
        let failed = match source {
            Source::File { setup, .. } => submit_once(client, || setup.iter().cloned(), progress).await?,
            Source::Workload(workload) => {
                let failed = submit_once(client, || workload.funding(), progress).await?;
                // The rule may well be installed already.
                let reset = workload.reset();
                progress.inc_length(reset.len() as u64);
                submit(&client.new_stream(), reset.into_iter(), progress).await?;
                failed
            }
        };
        Ok(Prepared { executed_before, failed })
    })
    .context("the set-up failed")
}

/// The set-up is made twice, as a large one would not fit in memory.
async fn submit_once<Setup: Iterator<Item = Transaction>>(
    client: &Client,
    setup: impl Fn() -> Setup,
    progress: &ProgressBar,
) -> anyhow::Result<usize> {
    let (mut contents, mut count) = (blake3::Hasher::new(), 0);
    for request in in_requests(setup()) {
        contents.update(request.bytes());
        count += request.len() as u64;
    }
    let name = format!("setup-{}", &contents.finalize().to_hex()[..16]);
    let next = client.stream_next(&name).await?;
    progress.inc_length(count.saturating_sub(next - 1));
    submit(&client.fresh_stream(&name, next), setup().skip(next as usize - 1), progress).await
}

/// Cuts a set-up into requests. A `set_date` begins one, as feature level 4 demands.
pub fn in_requests(
    transactions: impl Iterator<Item = Transaction>,
) -> impl Iterator<Item = Packed<Transaction>> {
    let mut transactions = transactions.peekable();
    std::iter::from_fn(move || {
        let (mut request, mut held) = (Packer::default(), 0);
        while held < REQUEST_WEIGHT
            && let Some(transaction) =
                transactions.next_if(|it| held == 0 || !matches!(it.operation, Operation::SetDate { .. }))
        {
            held += weight(&transaction);
            request.push(&transaction);
        }
        (held > 0).then(|| request.take())
    })
}

/// In accounts that are written, and 16 more.
fn weight(transaction: &Transaction) -> u32 {
    match transaction.operation {
        Operation::OpenAccounts { count, .. } | Operation::Issue { count, .. } => {
            16 + count.min(REQUEST_WEIGHT)
        }
        // Even 80 of the largest rules fit in one request.
        Operation::InstallRule { .. } => REQUEST_WEIGHT / 80,
        _ => 16,
    }
}

/// Returns how many were not `ok`.
async fn submit(
    stream: &Stream,
    transactions: impl Iterator<Item = Transaction>,
    progress: &ProgressBar,
) -> anyhow::Result<usize> {
    let requests = in_requests(transactions).map(|request| stream.submit(request));
    let mut answers = stream::iter(requests).buffered(REQUESTS_IN_FLIGHT_MAX);
    let mut failed = 0;
    while let Some(answer) = answers.next().await {
        let results = match answer {
            // Another part of the load was well ahead.
            Err(failure) if failure.code == Code::AlreadyApplied => continue,
            answer => answer?,
        };
        progress.inc(results.len() as u64);
        failed += results.iter().filter(|(_, outcome)| outcome.status != Status::Ok).count();
    }
    Ok(failed)
}
