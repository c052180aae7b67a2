//! Files that were applied in full, and that this one equals or continues.
//!
//! Such a file may be the old one again, or a new one with the same payments. Only its sender knows, so it needs a name.

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::{BrokerId, Date, FeatureLevel};
use keelhaul_client::{
    Client,
    rpc::{AppliedFilesRequest, FileVersion, StatusReply},
};
use keelhaul_protocol::file_runs::{FILE_VERSIONS_MAX, digest_of_first, stream_name};

use super::{
    Args, doubtful_runs,
    earlier_runs::{Run, other_key},
    input::Snapshot,
};

pub const NEW_NAME: &str =
    "If this is another file, and all its lines are to be applied, give it a new name with --stream";

/// Fails unless the gateways and resolvers can tell which files are applied. Those of 0.4 cannot.
pub fn ensure_can_be_found(status: &StatusReply, run: &Run<'_>) -> anyhow::Result<()> {
    let mut asked =
        status.nodes.iter().filter(|node| node.up && ["gateway", "resolver"].contains(&&*node.role));
    ensure!(
        asked.all(|node| node.feature_level_max >= FeatureLevel::SUPPORTED.0.into()),
        "nodes of 0.4 still run, and cannot tell whether this file continues or repeats a finished one, so it needs a name. \
         If it was never sent, or only just as it is, give --stream {}. If it has grown, give the name that it had",
        run.stream()
    );
    Ok(())
}

/// Fails unless a file without a name is surely new, or surely the one that its stream has applied.
pub async fn ensure_unambiguous(
    client: &Client,
    run: &Run<'_>,
    snapshot: &Snapshot<'_>,
    broker: BrokerId,
    args: &Args,
) -> anyhow::Result<()> {
    let (survey, failure) = (run.survey, "cannot ask about earlier files");
    let Some(first_by) = survey.first.as_ref().map(|first| first.by.0.into()) else { return Ok(()) };
    let first = digest_of_first(survey.first.as_ref());
    let find = |files, doubted_brokers| {
        client.applied_files(AppliedFilesRequest {
            first_by,
            first: first.to_vec().into(),
            files,
            doubted_brokers,
        })
    };
    let whole = FileVersion { name: stream_name(survey.owner, &survey.contents), count: survey.count };
    let doubted = Vec::from_iter(survey.brokers.iter().copied().chain([0]).filter(|_| run.applied == 0));
    let is_own = |stream: &str| stream == run.stream() || Some(stream) == args.abandon.as_deref();
    let ask = async || {
        let mut found = find(vec![whole.clone()], doubted.clone()).await.context(failure)?;
        found.doubts.retain(|it| !is_own(&it.stream));
        anyhow::Ok(found)
    };
    let found = doubtful_runs::after_running_ones(ask, args.cluster.timeout()).await?;
    if run.applied > 0 {
        return ensure_same_date(client, run, &found.date).await;
    }
    let (mut files, mut lengths, doubts) = (found.files, found.stream_lengths, found.doubts);
    lengths.retain(|length| (1..survey.count).contains(length));
    for beginnings in snapshot.beginnings(broker, &lengths)?.chunks(FILE_VERSIONS_MAX) {
        // One whose stream has grown was replaced by a longer version, and this file is an edit of that.
        let found = find(beginnings.to_vec(), Vec::new()).await.context(failure)?.files;
        files.extend(found.into_iter().filter(|file| !file.has_grown));
    }
    files.retain(|file| !is_own(&file.stream));
    let Some(file) = files.iter().max_by_key(|file| file.count) else {
        return doubtful_runs::ensure_none(run, &doubts);
    };
    ensure!(file.broker == run.whose(&file.stream), other_key(file.broker));
    let (count, stream) = (file.count, &file.stream);
    ensure!(
        count < survey.count,
        "this file was applied under a name. For its results, give --stream {stream}. {NEW_NAME}"
    );
    bail!(
        "this file begins with all {count} transactions of one that was applied. To apply only those after them, give \
         --stream {stream}. {NEW_NAME}"
    )
}

async fn ensure_same_date(client: &Client, run: &Run<'_>, today: &str) -> anyhow::Result<()> {
    if today == Date::default().to_string() {
        return Ok(());
    }
    let stream = run.stream();
    let ways = format!("To finish that one, or for its results, give --stream {stream}. {NEW_NAME}");
    // Another run of this file may be under way, and its lines may set the date.
    let last = client.stream_next(stream).await? - 1;
    match client.stream_entry(stream, last).await {
        Ok(entry) if *entry.date >= *today => Ok(()),
        Ok(entry) => bail!(
            "a file with these transactions was sent on the business date {}, and it is now {today}. {ways}",
            entry.date
        ),
        Err(failure) => bail!(
            "a file with these transactions was sent before, and the venue cannot say on which business date ({failure}). \
             {ways}"
        ),
    }
}
