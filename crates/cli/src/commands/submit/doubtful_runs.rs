//! Whether a file without a name may begin as a new one.
//!
//! It may not if any run's file began or ended with its first or last line, as an edit leaves one of those. Nor does it go past
//! an unfinished run, since nobody can list the lines that this still has on their way.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use keelhaul_clearing::BrokerId;
use keelhaul_client::{
    Client,
    rpc::{AppliedFilesRequest, EarlierRun},
};
use keelhaul_protocol::file_runs::{Digest, digest_of_line, name_of_forgotten, parse_name};

use super::{
    applied_files::NEW_NAME,
    earlier_runs::{Run, forgotten, is_forgotten, other_key},
    input::Survey,
};

const POLL_PAUSE: Duration = Duration::from_millis(100);
/// Runs that apply nothing through this many answers count as stopped. An outage gives none, and so does not count.
const STANDSTILL_POLLS: u32 = 30;

/// The unfinished runs that could hold lines of the file's brokers, and all that are like it.
async fn ask(client: &Client, survey: &Survey) -> anyhow::Result<Vec<EarlierRun>> {
    let mut doubts = Vec::new();
    for line in survey.last.iter().filter(|_| survey.last != survey.first).chain(&survey.first) {
        doubts.extend(ask_about(client, survey, line.by, digest_of_line(Some(line))).await?);
    }
    Ok(doubts)
}

/// The same, where a run is alike if its file began or ended with this line.
pub async fn ask_about(
    client: &Client,
    survey: &Survey,
    by: BrokerId,
    line: Digest,
) -> anyhow::Result<Vec<EarlierRun>> {
    let request = AppliedFilesRequest {
        first_by: by.0.into(),
        first: line.to_vec().into(),
        files: Vec::new(),
        doubted_brokers: survey.brokers.iter().copied().chain([0]).collect(),
    };
    Ok(client.applied_files(request).await.context("cannot ask about earlier files")?.doubts)
}

/// Whether a finished run on one of `owner`'s streams has left a mark of this line.
pub async fn is_marked(run: &Run<'_>, owner: u32, by: BrokerId, line: Digest) -> anyhow::Result<bool> {
    let doubts = ask_about(run.client, run.survey, by, line).await?;
    Ok(doubts.iter().any(|it| it.broker == owner && it.same_file && is_forgotten(it)))
}

/// Leaves out the marks of the file's ends, if a run of this very file was the first to make them, as it stepped back.
pub async fn excuse_own_marks(run: &mut Run<'_>, doubts: &mut Vec<EarlierRun>) -> anyhow::Result<()> {
    let owner = run.whose(run.stream());
    let is_marks = |it: &EarlierRun| it.broker == owner && it.finished && is_forgotten(it);
    if let Some((marks, first)) = doubts.iter().find(|it| is_marks(it)).zip(run.survey.first.as_ref())
        && is_marked(run, owner, first.by, run.mark_of_stepping_back()).await?
    {
        run.given_up.push(marks.stream.clone());
        doubts.retain(|it| !is_marks(it));
    }
    Ok(())
}

async fn others(run: &Run<'_>) -> anyhow::Result<Vec<EarlierRun>> {
    let mut doubts = ask(run.client, run.survey).await?;
    doubts.retain(|it| it.stream != run.stream() && !(it.finished && run.given_up.contains(&it.stream)));
    // If a run of this very file has begun meanwhile, this one only goes on with it.
    if !doubts.is_empty() && run.client.stream_next(run.stream()).await? > 1 {
        doubts.clear();
    }
    Ok(doubts)
}

/// The names under which a run will show once it is given up. It may leave only marks among its broker's forgotten runs, and
/// those can be put down to it if there are none like the file's yet.
pub async fn names_once_given_up(
    client: &Client,
    survey: &Survey,
    name: &str,
) -> anyhow::Result<Vec<String>> {
    let doubts = ask(client, survey).await?;
    if !doubts.iter().any(|it| it.stream == name && !it.finished) {
        return Ok(Vec::new());
    }
    let alike = doubts.iter().filter(|it| it.same_file);
    let marks =
        alike.clone().filter(|it| it.stream == name).map(|it| name_of_forgotten(BrokerId(it.broker as u16)));
    let is_unmarked = |name: &String| !alike.clone().any(|it| is_forgotten(it) && it.stream == *name);
    Ok(marks.chain([name.to_owned()]).filter(is_unmarked).collect())
}

/// Ends once this run, whose beginning is in the log, is the only unfinished one without a name. Of any two, the later sees the
/// earlier, so no file passes one whose lines it could not yet be compared with. If both see each other, both step back.
pub async fn take_turn(run: &Run<'_>, timeout: Duration) -> anyhow::Result<()> {
    let (deadline, mut rivals) = (Instant::now() + timeout, others(run).await?);
    ensure!(
        rivals.iter().all(|it| !it.same_file),
        "a file that begins or ends as this one does was submitted at the same moment, so this run has sent nothing. \
         If the other was refused too, or is another file, give --stream {}",
        run.stream()
    );
    // A broker is not told the names of the venue's runs.
    let may_be_unnamed = |it: &EarlierRun| it.stream.is_empty() || parse_name(&it.stream).is_some();
    let mut has_stepped_back = false;
    while rivals.iter().any(|it| !it.finished && may_be_unnamed(it)) {
        if std::mem::replace(&mut has_stepped_back, true) {
            run.withdraw().await;
        } else {
            run.step_back().await;
        }
        ensure!(
            Instant::now() < deadline,
            "other files kept beginning. {NEW_NAME}, such as {}",
            run.stream()
        );
        let mut stopped = after_running_ones(run, deadline.saturating_duration_since(Instant::now())).await?;
        stopped.retain(|it| !it.finished);
        ensure_none(run, &stopped)?;
        tokio::time::sleep(POLL_PAUSE.mul_f64(rand::random::<f64>() * rivals.len() as f64)).await;
        run.record_beginning().await?;
        rivals = others(run).await?;
    }
    Ok(())
}

/// Waits until the runs that are under way now have finished or stopped, and gives the doubts that are left. Of those that
/// begin later only like ones count, as this file was read before they sent anything.
pub async fn after_running_ones(run: &Run<'_>, timeout: Duration) -> anyhow::Result<Vec<EarlierRun>> {
    let is_running = |run: &EarlierRun| !run.finished && !is_forgotten(run);
    let (mut doubts, deadline, mut unchanged) = (others(run).await?, Instant::now() + timeout, 0);
    let awaited = Vec::from_iter(doubts.iter().filter(|run| is_running(run)).cloned());
    if !awaited.is_empty() {
        remark!("Waiting for an earlier run to finish. A file with a --stream name need not wait.");
    }
    while doubts.iter().any(is_running) && unchanged < STANDSTILL_POLLS && Instant::now() < deadline {
        tokio::time::sleep(POLL_PAUSE).await;
        let before = std::mem::replace(&mut doubts, others(run).await?);
        doubts.retain(|run| {
            run.same_file
                || !is_running(run)
                || awaited.iter().any(|it| (it.broker, &it.stream) == (run.broker, &run.stream))
        });
        unchanged = if doubts == before { unchanged + 1 } else { 0 };
    }
    Ok(doubts)
}

/// Fails if there is any such run, and says how to go on.
pub fn ensure_none(run: &Run<'_>, doubts: &[EarlierRun]) -> anyhow::Result<()> {
    let is_others = |doubt: &EarlierRun| doubt.broker != run.whose(&doubt.stream);
    let likeliest = doubts.iter().max_by_key(|it| {
        let is_known_alike = it.same_file && !is_forgotten(it);
        (is_known_alike, is_known_alike && it.last_seq > 0, !it.finished, is_forgotten(it), !is_others(it))
    });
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
            "this file may be an edit of one that was sent without a name, or long ago, as it may begin or end alike. If so, \
             put only the lines that are not yet applied in a file, and give that a name. {own_name}"
        ),
        (true, false) => bail!(forgotten(doubt)),
        (false, true) => bail!(
            "this file begins or ends like one that was applied. To apply only what was added to that, give --stream {stream}. \
             {NEW_NAME}"
        ),
        (false, false) => bail!(
            "a run that did not finish may have sent lines of this file. To go on where it stopped, give --stream {stream}. \
             {own_name}, or give that run up with --abandon {stream}"
        ),
    }
}
