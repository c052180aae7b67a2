//! Whether a file that is applied in full has replaced the stopped versions on its stream.
//!
//! A stopped run's last request may land at any time, and the venue takes it if it begins with what is applied. So a version
//! that is only a beginning of the stopped one leaves that run unfinished.

use std::collections::{BTreeSet, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_client::rpc::{AppliedFilesRequest, EarlierRun, FileRun};
use keelhaul_protocol::file_runs::{Digest, FILE_VERSIONS_MAX, digest, digest_of_line, parse_name};

use super::{doubtful_runs::ask_about, earlier_files::LOOKUPS_AT_ONCE, earlier_runs::Run, request_size};

/// What stands for the last line of a pipe that has sent no number beyond this.
pub fn digest_of_reach(number: u64) -> Digest {
    digest(blake3::derive_key("keelhaul reach of a pipe", &number.to_be_bytes()).into())
}

/// Whether this version has passed all that the others can have sent, or each of those is this one, begins otherwise, ends
/// within it or is a beginning of it.
pub async fn are_replaced(run: &Run<'_>) -> anyhow::Result<bool> {
    let Run { client, survey, file, .. } = run;
    if run.end.as_ref().is_some_and(|(count, _)| *count >= request_size::reach(run.shared_through)) {
        return Ok(true);
    }
    // Every answer lists the stream's unfinished versions in the same order.
    let is_version =
        |it: &EarlierRun| !it.finished && it.stream == file.stream && it.broker == run.whose(&it.stream);
    let matches = |runs: Vec<EarlierRun>| runs.into_iter().filter(is_version).map(|it| it.same_file);
    let mut replaced = Vec::from_iter(matches(client.earlier_runs(file.clone()).await?));
    let (Some(first), Some((count, last)), true) = (&survey.first, &run.end, replaced.contains(&false))
    else {
        return Ok(!replaced.contains(&false));
    };
    let mut add = |more: Vec<bool>| replaced.iter_mut().zip(more).for_each(|(it, more)| *it |= more);
    let ask = |line| ask_about(client, survey, first.by, line);
    let first = digest_of_line(Some(first));
    add(matches(ask(first).await?).map(|begins_alike| !begins_alike).collect());
    let mut ends =
        BTreeSet::from_iter((run.applied..=*count).map(digest_of_reach).chain([digest_of_line(Some(last))]));
    if let Some(snapshot) = run.snapshot {
        // A line that recurs does not show where another version ended.
        let mut places = HashMap::new();
        for (place, line) in (1..).zip(snapshot.lines(run.broker)?) {
            places.entry(digest_of_line(Some(&line?.1))).and_modify(|it| *it = None).or_insert(Some(place));
        }
        ends.extend(places.into_iter().filter(|&(_, place)| place >= Some(run.applied)).map(|it| it.0));
    }
    ends.remove(&first);
    let mut answers = stream::iter(ends).map(ask).buffered(LOOKUPS_AT_ONCE);
    while let Some(runs) = answers.try_next().await? {
        add(matches(runs).collect());
    }
    let lengths = Vec::from_iter(run.applied.max(1)..survey.count);
    let beginnings = run.snapshot.map(|it| it.beginnings(run.broker, &lengths)).transpose()?;
    for files in beginnings.unwrap_or_default().chunks(FILE_VERSIONS_MAX) {
        let (first_by, first) = (file.first_by, file.first.clone());
        let question = AppliedFilesRequest { first_by, first, files: files.to_vec(), ..Default::default() };
        let found = client.applied_files(question).await?.files;
        let applied = files.iter().filter(|file| found.iter().any(|it| it.count == file.count));
        for (_, contents) in applied.filter_map(|it| parse_name(&it.name)) {
            let beginning = FileRun { contents: contents.to_vec().into(), ..file.clone() };
            add(matches(client.earlier_runs(beginning).await?).collect());
        }
    }
    Ok(!replaced.contains(&false))
}
