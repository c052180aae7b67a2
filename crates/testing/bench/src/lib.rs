//! Open-loop load through the public client, measured and checked. docs/internals/benchmarking.md is the guide.
//!
//! A [`Schedule`] fixes when every transaction is *due*, whatever the cluster does, and each wait counts from
//! then. So a slow cluster, or a slow load, shows as long waits and never as less load.
//!
//! A *trial* offers one schedule. Each of its *lanes* is a thread that makes a part of every broker's traffic.
//! What came back is kept in a [`Record`], which can be merged with those of other machines, summed up in a
//! [`Report`], and held against the log by [`check`].

mod back_office;
mod broker;
mod check;
mod host;
mod load_thread;
mod plain_calls;
mod record;
mod report;
mod schedule;
mod search;
mod setup;
mod source;
mod trial;

pub use back_office::BackOffice;
pub use broker::Protocol;
pub use check::{Checked, check};
pub use host::{Host, Process};
pub use record::Record;
pub use report::{Report, Summary};
pub use schedule::{Schedule, Step};
pub use search::highest_rate;
pub use setup::{Prepared, in_requests, prepare};
pub use source::Source;
pub use trial::Trial;

use std::time::Duration;

use keelhaul_client::{Client, OnRefusal, Options, rpc::StatusReply};
use keelhaul_manifest::Manifest;

/// A cluster that gives no status in this time is taken to be down.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// Long enough for a cluster that is busy opening millions of accounts.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

fn status(manifest: &Manifest) -> anyhow::Result<StatusReply> {
    as_venue(manifest, STATUS_TIMEOUT, async |client| Ok(client.status_or_stale().await?))
}

/// Does untimed work as the venue, with a client that waits out refusals.
fn as_venue<T>(
    manifest: &Manifest,
    timeout: Duration,
    work: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    // The worker keeps connections alive while the calling thread computes.
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let options = Options { on_refusal: OnRefusal::Retry, timeout, ..Options::of(manifest) };
    runtime.block_on(async { work(&Client::new(options)?).await })
}
