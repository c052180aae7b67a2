//! Runs that may have sent lines of a file, though it has neither their path nor their contents.
//!
//! A stopped file may be mended anywhere and saved elsewhere, so it is known by the lines that its run has applied. Of a
//! run that is still applying lines only a sample counts, or no two large files could be sent at once.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use keelhaul_client::{Client, Failure, rpc::EarlierRun};
use keelhaul_protocol::file_runs::{Digest, digest_of_first};

use super::{
    applied_files::{NEW_NAME, POLL_PAUSE},
    earlier_runs::{Run, forgotten, is_forgotten, other_key},
    input::Line,
};

/// A run that applies no line for this long counts as stopped.
const STANDSTILL: Duration = Duration::from_secs(3);
const INCOMPARABLE: &str = "cannot be compared with this file";

/// Fails unless each of these runs shows that it sent another file.
pub async fn rule_out<Lines: Iterator<Item = Line>>(
    client: &Client,
    run: &Run<'_>,
    doubts: &[EarlierRun],
    read_lines: impl FnOnce() -> anyhow::Result<Lines>,
) -> anyhow::Result<()> {
    for doubt @ EarlierRun { broker, stream, finished, .. } in doubts {
        ensure!(!doubt.sample.is_empty() || *broker == run.whose(stream), other_key(*broker));
        match (is_forgotten(doubt), finished) {
            (true, true) => bail!(
                "this file may continue one that was applied long ago, and the venue no longer has that one's name. To \
                 apply only what is new, give --stream with the name that it had. {NEW_NAME}"
            ),
            (true, false) => bail!(forgotten(doubt)),
            (false, true) => bail!(
                "this file begins like one that was applied. To apply only what is new, give --stream {stream}. {NEW_NAME}"
            ),
            (false, false) => {}
        }
    }
    for doubt in doubts {
        ensure!(!doubt.sample.is_empty(), unfinished(run, doubt, INCOMPARABLE));
    }
    if doubts.is_empty() {
        return Ok(());
    }
    let mut numbers = HashMap::new();
    for line in read_lines()? {
        let (number, transaction) = line?;
        numbers.entry(digest_of_first(Some(&transaction))).or_insert(number);
    }
    for doubt in doubts {
        let mut shared =
            doubt.sample.as_chunks().0.iter().find_map(|line: &Digest| numbers.get(line).copied());
        // A key cannot name the other key's stream.
        if shared.is_none() && doubt.broker == run.whose(&doubt.stream) {
            let found = shared_if_stopped(client, &doubt.stream, &numbers).await;
            shared = found.with_context(|| unfinished(run, doubt, INCOMPARABLE))?;
        }
        if let Some(number) = shared {
            bail!(unfinished(run, doubt, &format!("has applied what line {number} of this file says")));
        }
    }
    Ok(())
}

/// The number of one of these lines that a stream has applied, unless it is seen to apply more.
async fn shared_if_stopped(
    client: &Client,
    stream: &str,
    numbers: &HashMap<Digest, u64>,
) -> Result<Option<u64>, Failure> {
    let (end, deadline) = (client.stream_next(stream).await?, Instant::now() + STANDSTILL);
    let (mut next, mut shared) = (1, None);
    while client.stream_next(stream).await? == end {
        if shared.is_none() && next < end {
            let page;
            (page, next) = client.stream_page(stream, next).await?;
            shared = page.iter().find_map(|line| numbers.get(&digest_of_first(Some(line))).copied());
        } else if shared.is_some() && Instant::now() < deadline {
            tokio::time::sleep(POLL_PAUSE).await;
        } else {
            return Ok(shared);
        }
    }
    Ok(None)
}

fn unfinished(run: &Run<'_>, EarlierRun { broker, stream, .. }: &EarlierRun, finding: &str) -> String {
    if *broker != run.whose(stream) {
        return other_key(*broker);
    }
    format!(
        "a run that did not finish {finding}. To go on where it stopped, give --stream {stream}. {NEW_NAME}, or give that \
         run up with --abandon {stream}"
    )
}
