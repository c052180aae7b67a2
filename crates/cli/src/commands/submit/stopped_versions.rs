//! Whether a file that is applied in full has replaced the stopped versions on its stream.
//!
//! A stopped run's last request may land at any time, and the venue takes it if it begins with what is applied. So a version
//! that is only a beginning of the stopped one leaves that run unfinished.

use keelhaul_client::rpc::{AppliedFilesRequest, EarlierRun, FileRun};
use keelhaul_protocol::file_runs::{FILE_VERSIONS_MAX, parse_name};

use super::{doubtful_runs::ask_about, earlier_runs::Run, request_size};

/// Whether this version has passed all that the others can have sent, or each of those is this one, begins otherwise, ends
/// alike or is a beginning of it.
pub async fn are_replaced(run: &Run<'_>) -> anyhow::Result<bool> {
    let Run { client, survey, file, .. } = run;
    if run.end.as_ref().is_some_and(|(count, _)| *count >= request_size::reach(run.applied)) {
        return Ok(true);
    }
    // Every answer lists the stream's unfinished versions in the same order.
    let is_version =
        |it: &EarlierRun| !it.finished && it.stream == file.stream && it.broker == run.whose(&it.stream);
    let matches = |runs: Vec<EarlierRun>| runs.into_iter().filter(is_version).map(|it| it.same_file);
    let mut replaced = Vec::from_iter(matches(client.earlier_runs(file.clone()).await?));
    let (Some(first), Some((_, last)), true) = (&survey.first, &run.end, replaced.contains(&false)) else {
        return Ok(!replaced.contains(&false));
    };
    let mut add = |more: Vec<bool>| replaced.iter_mut().zip(more).for_each(|(it, more)| *it |= more);
    add(matches(ask_about(client, survey, first).await?).map(|begins_alike| !begins_alike).collect());
    if last != first {
        add(matches(ask_about(client, survey, last).await?).collect());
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
