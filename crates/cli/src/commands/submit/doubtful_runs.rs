//! Runs that may have sent lines of a file, though it has neither their path nor their contents.
//!
//! An unfinished run's file may be edited and saved anywhere, and nobody can list the lines that it still has on their
//! way. So no file without a name goes past it: the file waits for the run to finish, or needs a name.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use keelhaul_client::rpc::{AppliedFiles, EarlierRun};

use super::{
    applied_files::NEW_NAME,
    earlier_runs::{Run, forgotten, is_forgotten, other_key},
};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// Runs that apply nothing through this many answers count as stopped. An outage gives none, and so does not count.
const STANDSTILL_POLLS: u32 = 30;

/// Asks until the runs that are under way now have finished or stopped. Those that begin later are left out, as this file
/// was read before they sent anything.
pub async fn after_running_ones(
    ask: impl AsyncFn() -> anyhow::Result<AppliedFiles>,
    timeout: Duration,
) -> anyhow::Result<AppliedFiles> {
    let is_running = |run: &EarlierRun| !run.finished && !is_forgotten(run);
    let (mut found, deadline, mut unchanged) = (ask().await?, Instant::now() + timeout, 0);
    let awaited = Vec::from_iter(found.doubts.iter().filter(|run| is_running(run)).cloned());
    if !awaited.is_empty() {
        remark!("Waiting for an earlier run to finish. A file with a --stream name need not wait.");
    }
    while found.doubts.iter().any(is_running) && unchanged < STANDSTILL_POLLS && Instant::now() < deadline {
        tokio::time::sleep(POLL_PAUSE).await;
        let before = std::mem::replace(&mut found, ask().await?);
        found.doubts.retain(|run| {
            !is_running(run) || awaited.iter().any(|it| (it.broker, &it.stream) == (run.broker, &run.stream))
        });
        unchanged = if found.doubts == before.doubts { unchanged + 1 } else { 0 };
    }
    Ok(found)
}

/// Fails if there is any such run, and says how to go on.
pub fn ensure_none(run: &Run<'_>, doubts: &[EarlierRun]) -> anyhow::Result<()> {
    let is_others = |doubt: &EarlierRun| doubt.broker != run.whose(&doubt.stream);
    let likeliest = doubts.iter().max_by_key(|it| (it.finished, is_forgotten(it), !is_others(it)));
    let Some(doubt @ EarlierRun { broker, stream, finished, .. }) = likeliest else { return Ok(()) };
    let own_name = format!("{NEW_NAME}, such as {}", run.stream());
    if is_others(doubt) {
        ensure!(!finished, other_key(*broker));
        bail!(
            "a run with broker {broker}'s key did not finish, and may have sent lines of this file: to go on with it, use that \
             key. {own_name}"
        );
    }
    match (is_forgotten(doubt), finished) {
        (true, true) => bail!(
            "this file may continue one that was applied long ago, and the venue no longer has that one's name. To apply only \
             what is new, give --stream with the name that it had. {NEW_NAME}"
        ),
        (true, false) => bail!(forgotten(doubt)),
        (false, true) => bail!(
            "this file begins like one that was applied. To apply only what is new, give --stream {stream}. {NEW_NAME}"
        ),
        (false, false) => bail!(
            "a run that did not finish may have sent lines of this file. To go on where it stopped, give --stream {stream}. \
             {own_name}, or give that run up with --abandon {stream}"
        ),
    }
}
