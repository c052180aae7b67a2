//! Files that were applied in full, and that this one equals or continues.
//!
//! Such a file may be the old one again, or a new one with the same payments. Only its sender knows, so it needs a name.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use chrono::{DateTime, TimeDelta, Utc};
use keelhaul_clearing::FeatureLevel;
use keelhaul_client::{
    Client, Failure,
    rpc::{AppliedFilesRequest, LogEntry, StatusReply},
};

use super::{
    doubtful_runs, earlier_files::EarlierFiles, earlier_runs::Run, input::Snapshot,
    repeated_lines::Comparison,
};

/// An equal file that comes later than this may be the next day's, even if nobody has moved the business date.
const RERUN_AGE_MAX: TimeDelta = TimeDelta::hours(12);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub const NEW_NAME: &str =
    "If this is another file, and all its lines are to be applied, give it a new name with --stream";

/// Whether the gateways and resolvers can tell which files are applied. Those of 0.4 cannot.
pub fn can_be_found(status: &StatusReply) -> bool {
    is_understood(status, FeatureLevel::SECOND)
}

/// Whether the releases of the gateways and resolvers all know a level.
pub fn is_understood(status: &StatusReply, level: FeatureLevel) -> bool {
    let mut asked =
        status.nodes.iter().filter(|node| node.up && ["gateway", "resolver"].contains(&&*node.role));
    asked.all(|node| node.feature_level_max >= level.0.into())
}

/// A status from amid an outage may show no resolver, and so not what their release can tell. This waits for one that does.
pub async fn status_with_resolver(
    mut status: StatusReply,
    ask: impl AsyncFn() -> Result<StatusReply, Failure>,
    timeout: Duration,
) -> anyhow::Result<StatusReply> {
    let deadline = Instant::now() + timeout;
    while !status.nodes.iter().any(|node| node.up && node.role == "resolver") {
        ensure!(Instant::now() < deadline, "unavailable: no resolver is up, and nothing was sent");
        tokio::time::sleep(STATUS_INTERVAL).await;
        status = ask().await?;
    }
    Ok(status)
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
    run: &mut Run<'_>,
    snapshot: &Snapshot<'_>,
    status: &StatusReply,
    timeout: Duration,
) -> anyhow::Result<()> {
    if run.survey.count == 0 {
        return Ok(());
    }
    if run.applied > 0 {
        let (first_by, first) = (run.file.first_by, run.file.first.clone());
        let found = run.client.applied_files(AppliedFilesRequest { first_by, first, ..Default::default() });
        return ensure_same_day(
            run.client,
            run,
            &found.await.context("cannot ask about earlier files")?.date,
        )
        .await;
    }
    let mut doubts = doubtful_runs::after_running_ones(run, timeout).await?;
    doubtful_runs::excuse_own_marks(run, &mut doubts).await?;
    let mut comparison = Comparison::new(run, snapshot, EarlierFiles::new(status), timeout)?;
    // It comes before the verdict on finished runs, as only it can give the name of a file that had none.
    if doubts.iter().all(|it| it.finished) {
        comparison.ensure_new(run).await?;
    }
    doubtful_runs::ensure_none(run, &doubts)?;
    run.comparison = Some(comparison);
    Ok(())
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

#[tokio::test]
async fn resolvers_that_are_down_at_first_are_judged_by_the_release_that_returns() {
    let status = |up, feature_level_max| {
        let role = "resolver".into();
        let node = keelhaul_client::rpc::NodeStatus { up, role, feature_level_max, ..Default::default() };
        StatusReply { nodes: vec![node], ..Default::default() }
    };
    for level in [2, 3] {
        let later = status_with_resolver(
            status(false, 0),
            async || Ok(status(true, level)),
            Duration::from_secs(600),
        );
        assert_eq!(is_understood(&later.await.unwrap(), FeatureLevel::THIRD), level == 3);
    }
}
