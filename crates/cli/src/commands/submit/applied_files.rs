//! Files that were applied in full, and that this one equals or continues.
//!
//! Such a file may be the old one again, or a new one with the same payments. Only its sender knows, so it needs a name.

use anyhow::{Context, bail, ensure};
use chrono::{DateTime, TimeDelta, Utc};
use keelhaul_clearing::{BrokerId, FeatureLevel};
use keelhaul_client::{
    Client,
    rpc::{AppliedFilesRequest, FileVersion, LogEntry, StatusReply},
};
use keelhaul_protocol::file_runs::{FILE_VERSIONS_MAX, digest_of_line, stream_name};

use super::{
    Args, doubtful_runs,
    earlier_runs::{Run, other_key},
    input::Snapshot,
};

/// An equal file that comes later than this may be the next day's, even if nobody has moved the business date.
const RERUN_AGE_MAX: TimeDelta = TimeDelta::hours(12);

pub const NEW_NAME: &str =
    "If this is another file, and all its lines are to be applied, give it a new name with --stream";

/// Whether the gateways and resolvers can tell which files are applied. Those of 0.4 cannot.
pub fn can_be_found(status: &StatusReply) -> bool {
    let mut asked =
        status.nodes.iter().filter(|node| node.up && ["gateway", "resolver"].contains(&&*node.role));
    asked.all(|node| node.feature_level_max >= FeatureLevel::SECOND.0.into())
}

pub fn ensure_can_be_found(status: &StatusReply, run: &Run<'_>) -> anyhow::Result<()> {
    ensure!(
        can_be_found(status),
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
    let first = digest_of_line(survey.first.as_ref());
    let find = async |files| {
        let (first, doubted_brokers) = (first.to_vec().into(), Vec::new());
        client
            .applied_files(AppliedFilesRequest { first_by, first, files, doubted_brokers })
            .await
            .context(failure)
    };
    if run.applied > 0 {
        return ensure_same_day(client, run, &find(Vec::new()).await?.date).await;
    }
    let verdict = doubtful_runs::ensure_none_after_running_ones(run, args.cluster.timeout()).await;
    // Only this search can give the name of a finished file that had none, and only it finds one that 0.4 applied.
    let whole = FileVersion { name: stream_name(survey.owner, &survey.contents), count: survey.count };
    let found = find(vec![whole]).await?;
    let (mut files, mut lengths) = (found.files, found.stream_lengths);
    lengths.retain(|length| (1..survey.count).contains(length));
    for beginnings in snapshot.beginnings(broker, &lengths)?.chunks(FILE_VERSIONS_MAX) {
        files.extend(find(beginnings.to_vec()).await?.files);
    }
    files.retain(|file| file.stream != run.stream() && !run.given_up.contains(&file.stream));
    let Some(file) = files.iter().max_by_key(|file| file.count) else { return verdict };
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

async fn ensure_same_day(client: &Client, run: &Run<'_>, today: &str) -> anyhow::Result<()> {
    let stream = run.stream();
    let when = match client.stream_entry(stream, 1).await {
        Ok(first) => {
            earlier_day(&first, today, run.survey.dates.contains(today), std::time::SystemTime::now().into())
        }
        Err(failure) => Some(format!("before, and the venue cannot say when ({failure})")),
    };
    let Some(when) = when else { return Ok(()) };
    bail!(
        "a file with these transactions was sent {when}. To finish that one, or for its results, give --stream {stream}. \
         {NEW_NAME}"
    )
}

/// When a file with this first line was begun, unless that was today. One that sets today's date may begin on the day before.
fn earlier_day(first: &LogEntry, today: &str, sets_today: bool, now: DateTime<Utc>) -> Option<String> {
    if *first.date < *today && !sets_today {
        return Some(format!("on the business date {}, and it is now {today}", first.date));
    }
    let is_recent = first.time.parse::<DateTime<Utc>>().is_ok_and(|time| now - time <= RERUN_AGE_MAX);
    (!is_recent).then(|| format!("at {}, over {} hours ago", first.time, RERUN_AGE_MAX.num_hours()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn yesterdays_file_is_no_rerun_though_the_business_date_stands_still() {
        let (date, time) = ("1970-01-01", "2027-01-04T18:00:00.000Z");
        let first = LogEntry { date: date.into(), time: time.into(), ..Default::default() };
        for sets_today in [false, true] {
            let is_asked = |now: &str| earlier_day(&first, date, sets_today, now.parse().unwrap()).is_some();
            assert_eq!(["2027-01-05T05:59:00Z", "2027-01-05T06:01:00Z"].map(is_asked), [false, true]);
        }
    }
}
