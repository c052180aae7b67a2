//! Gets a cluster ready for the load, without timing it.
//!
//! The set-up goes on a stream that is named after its contents. So the cluster itself remembers how much of it
//! was done, and any number of runs, one after another or all at once, apply it exactly once.

use anyhow::Context;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use keelhaul_clearing::{Packed, Seq, Status, Transaction};
use keelhaul_client::{Client, Code, Stream};
use keelhaul_manifest::Manifest;

use crate::{PROGRESS_TIMEOUT, Source, as_venue, status};

/// Even this many of the largest rules fit in one request.
const REQUEST_TRANSACTIONS: usize = 80;
/// One transaction can open 1,000 accounts, so this is already a million accounts' worth.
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
            Source::File { setup, .. } => submit_once(client, setup, progress).await?,
            Source::Workload(workload) => {
                let failed = submit_once(client, &workload.funding(), progress).await?;
                // The rule may well be installed already.
                submit(&client.new_stream(), &workload.reset(), progress).await?;
                failed
            }
        };
        Ok(Prepared { executed_before, failed })
    })
    .context("the set-up failed")
}

async fn submit_once(
    client: &Client,
    setup: &[Transaction],
    progress: &ProgressBar,
) -> anyhow::Result<usize> {
    let contents: Packed<Transaction> = setup.iter().collect();
    let name = format!("setup-{}", &blake3::hash(contents.bytes()).to_hex()[..16]);
    let next = client.stream_next(&name).await?;
    let left = setup.get(next as usize - 1..).unwrap_or_default();
    submit(&client.fresh_stream(&name, next), left, progress).await
}

/// Returns how many were not `ok`.
async fn submit(
    stream: &Stream,
    transactions: &[Transaction],
    progress: &ProgressBar,
) -> anyhow::Result<usize> {
    progress.inc_length(transactions.len() as u64);
    let requests =
        transactions.chunks(REQUEST_TRANSACTIONS).map(|chunk| stream.submit(chunk.iter().collect()));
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
