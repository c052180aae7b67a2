//! Whether a file repeats much of a recent one, though it begins and ends otherwise.
//!
//! The venue remembers only a file's ends. But the log has every applied line, under its number in the file's stream.

use std::{collections::HashMap, ops::RangeInclusive, time::Duration};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_clearing::{Seq, files};
use keelhaul_client::{
    Client, Code, Failure,
    rpc::{AppliedFilesRequest, EarlierRun},
};
use keelhaul_protocol::file_runs::{Digest, digest_of_line, parse_name};

use super::{
    applied_files::NEW_NAME,
    earlier_runs::Run,
    input::{Line, Snapshot},
};

const FILES_COMPARED: usize = 8;
const LINES_SAMPLED: u64 = 16;
/// Two files are alike if they share one in so many lines of either. Unrelated ones may share a few standing payments.
const SHARED_ONE_IN: u64 = 3;
/// An estimate from fewer distinct lines than this is checked by a second sample.
const HITS_TRUSTED: usize = 3;
const LOOKUPS_AT_ONCE: usize = 16;
/// For each file. The archives answer the lookups, and payments must go on without them.
const LOOKUPS_TIMEOUT: Duration = Duration::from_secs(10);

/// Lines from all over a stream or a stretch of it, at even steps.
struct Sample {
    stream: String,
    length: u64,
    /// Each with its number in the stream.
    lines: Vec<(u64, Digest)>,
}

/// Where each sampled line first occurs in the new file, and how often.
type Found = HashMap<Digest, Option<(u64, u64)>>;

/// A sampled line that the new file has too.
struct Hit {
    number: u64,
    /// Its number in the new file.
    place: u64,
    /// How many shared lines it stands for.
    weight: u64,
}

/// Fails if the file is like one that was sent after transaction `since`. Gives the last transaction that it has considered.
pub async fn ensure_unlike(run: &Run<'_>, snapshot: &Snapshot<'_>, since: u64) -> anyhow::Result<u64> {
    let question = AppliedFilesRequest {
        first_by: run.survey.owner.0.into(),
        first: digest_of_line(None).to_vec().into(),
        files: Vec::new(),
        doubted_brokers: run.survey.brokers.iter().copied().chain([0]).collect(),
    };
    let mut streams = run.client.applied_files(question).await?.doubts;
    streams.retain(|it| it.last_seq > since);
    let considered = streams.iter().map(|it| it.last_seq).max().unwrap_or(since);
    let mut samples = Vec::new();
    if sample_files(run, &streams, &mut samples).await.is_none() {
        remark!(
            "warning: the venue cannot read its log just now, so only this file's ends are compared with some earlier files'"
        );
    }
    let (found, count) = (find(&samples, snapshot.lines(run.broker)?)?, run.survey.count);
    for whole in &samples {
        let is_alike = |shared: u64| shared > 0 && shared * SHARED_ONE_IN >= whole.length.min(count);
        let hits = whole.hits(&found);
        let mut shared = hits.iter().map(|it| it.weight).sum();
        if is_alike(shared) && hits.len() < HITS_TRUSTED {
            // A few may be standing payments. If this file is a piece of the other, they show where it lies.
            let mut closer = Vec::new();
            for Hit { number, place, .. } in hits {
                let numbers = number.saturating_sub(place) + 1..=(number + count - place).min(whole.length);
                closer.push(in_time(sample(run.client, whole.stream.clone(), numbers)).await);
            }
            if let Some(closer) = closer.into_iter().collect::<Option<Vec<_>>>() {
                let found = find(&closer, snapshot.lines(run.broker)?)?;
                let estimates = closer.iter().map(|it| it.hits(&found).iter().map(|it| it.weight).sum());
                shared = estimates.max().unwrap_or(shared);
            }
        }
        ensure!(
            !is_alike(shared),
            "this file has many of the lines that were applied as {}. If it is an edit of that file, put only the lines \
             that are not yet applied in a file, and give that a name. {NEW_NAME}, such as {}",
            whole.stream,
            run.stream()
        );
    }
    Ok(considered)
}

/// Looks for the samples' lines in a file.
fn find(samples: &[Sample], lines: impl Iterator<Item = Line>) -> anyhow::Result<Found> {
    let mut found: Found = samples.iter().flat_map(|it| &it.lines).map(|&(_, line)| (line, None)).collect();
    for (place, line) in (1..).zip(lines.take_while(|_| !samples.is_empty())) {
        if let Some(seen) = found.get_mut(&digest_of_line(Some(&line?.1))) {
            seen.get_or_insert((place, 0)).1 += 1;
        }
    }
    Ok(found)
}

impl Sample {
    /// One for each distinct line that was found.
    fn hits(&self, found: &Found) -> Vec<Hit> {
        let mut lines = self.lines.clone();
        lines.sort_by_key(|&(_, line)| line);
        let hit = |equal: &[(u64, Digest)]| {
            let (number, line) = equal[0];
            let (place, times) = found[&line]?;
            let weight = (equal.len() as u64 * self.length).div_ceil(self.length.min(LINES_SAMPLED));
            // A line that recurs stands for its own copies, and not for its neighbours.
            Some(Hit { number, place, weight: if equal.len() > 1 { weight.min(times) } else { weight } })
        };
        lines.chunk_by(|one, other| one.1 == other.1).filter_map(hit).collect()
    }
}

/// Adds the latest file's sample first, and gives up at the first that cannot be read.
async fn sample_files(run: &Run<'_>, streams: &[EarlierRun], samples: &mut Vec<Sample>) -> Option<()> {
    let files = stream::iter(streams).map(|it| file_on(run, it)).buffered(LOOKUPS_AT_ONCE);
    let files: Vec<_> =
        in_time(files.try_filter_map(async |it| Ok(it)).take(FILES_COMPARED).try_collect()).await?;
    for (name, length) in files {
        samples.push(in_time(sample(run.client, name, 1..=length)).await?);
    }
    Some(())
}

async fn in_time<T>(lookups: impl Future<Output = Result<T, Failure>>) -> Option<T> {
    tokio::time::timeout(LOOKUPS_TIMEOUT, lookups).await.ok()?.ok()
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

async fn sample(client: &Client, name: String, range: RangeInclusive<u64>) -> Result<Sample, Failure> {
    let length = range.end() - range.start() + 1;
    let count = length.min(LINES_SAMPLED);
    let numbers = (0..count).map(|step| range.start() + step * (length - 1) / (count - 1).max(1));
    let entries = stream::iter(numbers.clone()).map(|number| client.stream_entry(&name, number));
    let entries: Vec<_> = entries.buffered(LOOKUPS_AT_ONCE).map(unless_lost).try_collect().await?;
    let lines = numbers.zip(entries).filter_map(|(number, entry)| {
        let (_, line) = files::read_lines(entry?.tx.as_bytes()).next()?.ok()?;
        Some((number, digest_of_line(Some(&line))))
    });
    Ok(Sample { lines: lines.collect(), stream: name, length })
}

/// A recovery can lose for good which stream a transaction was on.
fn unless_lost<T>(found: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match found {
        Err(failure) if matches!(failure.code, Code::NotFound | Code::Pruned) => Ok(None),
        found => found.map(Some),
    }
}
