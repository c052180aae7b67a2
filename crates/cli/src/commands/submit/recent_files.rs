//! Whether a file repeats much of a recent one, though it begins and ends otherwise.
//!
//! The venue remembers only a file's ends. But the log has every applied line, under its number in the file's stream.

use std::{collections::HashMap, time::Duration};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_clearing::{Seq, files};
use keelhaul_client::{
    Client, Code, Failure,
    rpc::{AppliedFilesRequest, EarlierRun},
};
use keelhaul_protocol::file_runs::{Digest, digest_of_line, parse_name};

use super::{applied_files::NEW_NAME, earlier_runs::Run, input::Line};

const FILES_COMPARED: usize = 8;
const LINES_SAMPLED: u64 = 16;
/// Two files are alike if they share one in so many lines of either. Unrelated ones may share a few standing payments.
const SHARED_ONE_IN: u64 = 3;
const LOOKUPS_AT_ONCE: usize = 4;
/// The archives answer the lookups, and payments must go on without them.
const LOOKUPS_TIMEOUT: Duration = Duration::from_secs(10);

/// Lines from all over a stream, at even steps.
struct Sample {
    stream: String,
    length: u64,
    lines: Vec<Digest>,
}

/// Fails if the file is like one that was sent after transaction `since`. Gives the last transaction that it has considered.
pub async fn ensure_unlike(
    run: &Run<'_>,
    lines: impl Iterator<Item = Line>,
    since: u64,
) -> anyhow::Result<u64> {
    let question = AppliedFilesRequest {
        first_by: run.survey.owner.0.into(),
        first: digest_of_line(None).to_vec().into(),
        files: Vec::new(),
        doubted_brokers: run.survey.brokers.iter().copied().chain([0]).collect(),
    };
    let mut streams = run.client.applied_files(question).await?.doubts;
    streams.retain(|it| it.last_seq > since);
    let considered = streams.iter().map(|it| it.last_seq).max().unwrap_or(since);
    let Ok(Ok(samples)) = tokio::time::timeout(LOOKUPS_TIMEOUT, sample_files(run, &streams)).await else {
        remark!(
            "warning: the venue cannot read its log just now, so only this file's ends are compared with earlier files'"
        );
        return Ok(considered);
    };
    let mut is_shared: HashMap<_, _> =
        samples.iter().flat_map(|it| &it.lines).map(|&line| (line, false)).collect();
    for line in lines.take_while(|_| !samples.is_empty()) {
        is_shared.entry(digest_of_line(Some(&line?.1))).and_modify(|it| *it = true);
    }
    for Sample { stream, length, lines } in samples {
        let hits = lines.iter().filter(|line| is_shared[*line]).count() as u64;
        let shared = hits * length / length.min(LINES_SAMPLED);
        ensure!(
            shared * SHARED_ONE_IN < length.min(run.survey.count),
            "this file has many of the lines that were applied as {stream}. If it is an edit of that file, put only the \
             lines that are not yet applied in a file, and give that a name. {NEW_NAME}, such as {}",
            run.stream()
        );
    }
    Ok(considered)
}

async fn sample_files(run: &Run<'_>, streams: &[EarlierRun]) -> Result<Vec<Sample>, Failure> {
    let files = stream::iter(streams).map(|it| file_on(run, it)).buffered(LOOKUPS_AT_ONCE);
    let files: Vec<_> = files.try_filter_map(async |it| Ok(it)).take(FILES_COMPARED).try_collect().await?;
    stream::iter(files).then(|(name, length)| sample(run.client, name, length)).try_collect().await
}

/// A stream's name and length, if it is that of another file which this key can look up.
async fn file_on(run: &Run<'_>, used: &EarlierRun) -> Result<Option<(String, u64)>, Failure> {
    let last = unless_lost(run.client.transaction(Seq(used.last_seq)).await)?.and_then(|it| it.entry);
    Ok(last.and_then(|it| it.stream.zip(it.number)).filter(|(name, length)| {
        // A lone transaction may well recur in an unrelated file.
        let is_file = *length > 1 && (*name == used.stream || parse_name(name).is_some());
        is_file && used.broker == run.whose(name) && name != run.stream() && !run.given_up.contains(name)
    }))
}

async fn sample(client: &Client, name: String, length: u64) -> Result<Sample, Failure> {
    let count = length.min(LINES_SAMPLED);
    let numbers = (0..count).map(|step| 1 + step * (length - 1) / (count - 1).max(1));
    let entries = stream::iter(numbers).map(|number| client.stream_entry(&name, number));
    let entries: Vec<_> = entries.buffered(LOOKUPS_AT_ONCE).map(unless_lost).try_collect().await?;
    let lines = entries.iter().flatten().filter_map(|it| files::read_lines(it.tx.as_bytes()).next()?.ok());
    Ok(Sample { lines: lines.map(|(_, line)| digest_of_line(Some(&line))).collect(), stream: name, length })
}

/// A recovery can lose for good which stream a transaction was on.
fn unless_lost<T>(found: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match found {
        Err(failure) if matches!(failure.code, Code::NotFound | Code::Pruned) => Ok(None),
        found => found.map(Some),
    }
}
