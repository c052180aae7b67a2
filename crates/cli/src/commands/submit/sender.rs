//! Comparing a file with the lines that its stream has applied, and sending the rest.

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    fmt,
    iter::Peekable,
    ops::RangeInclusive,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail, ensure};
use keelhaul_clearing::{FeatureLevel, Noted, NotesPacker, Operation, Outcome, Packer, Seq, Status, files};
use keelhaul_client::{Client, Code, Failure};
use keelhaul_protocol::api::REQUEST_TRANSACTIONS_MAX;

use super::{
    applied_lines,
    input::Line,
    levels,
    pipe::Pipe,
    request_size,
    target::{Reach, Target},
};
use crate::{
    commands::export::PageSize,
    output::{Output, lines_at_stake, progress_bar},
    sheet::{Names, Report, is_csv},
    unsettled::explain_mismatch,
};

/// A request ends with the line that takes it past this.
const REQUEST_BYTES_TARGET: usize = 256 << 10;
/// So many of the instructions that did not match are told which field differs.
const EXPLAINED_MAX: usize = 20;
const EXPLAINING_TIMEOUT: Duration = Duration::from_secs(10);

/// How many lines had each status, by its name.
#[derive(Default)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    pub fn are_all_ok(&self) -> bool {
        self.0.keys().all(|&name| name == Status::Ok.name())
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut counts = self.0.clone();
        write!(formatter, "{} were ok", counts.remove(Status::Ok.name()).unwrap_or(0))?;
        let mut failures = Vec::from_iter(counts);
        failures.sort_by_key(|&(_, count)| Reverse(count));
        failures.iter().try_for_each(|(name, count)| write!(formatter, ", {count} {name}"))
    }
}

/// Applies those of the lines that the stream lacks, once the others have proved to be the ones that it has applied.
pub async fn apply(
    target: &Target,
    lines: impl Iterator<Item = Line>,
    pipe: Option<&Pipe>,
    total: Option<u64>,
    results: Option<&Path>,
    names: Names,
) -> anyhow::Result<Tally> {
    let (began, Reach { applied, is_closed }) = (Instant::now(), target.reach().await?);
    let (unreported, has_csv_results) = (RefCell::default(), results.is_some_and(is_csv));
    let keep = |line: &Line| {
        if has_csv_results && let Ok(line) = line {
            VecDeque::push_back(&mut unreported.borrow_mut(), line.clone());
        }
    };
    let mut lines = lines.inspect(warn_of_uncapped_rule()).inspect(keep).fuse().peekable();
    let mut sender = Sender {
        target,
        pipe,
        progress: progress_bar(total),
        output: None,
        path: results,
        unwritten: Vec::new(),
        unreported: &unreported,
        names,
        tally: Tally::default(),
        mismatches: Vec::new(),
        has_surely_added: false,
        request_size: request_size::FIRST,
    };
    let sent = async {
        sender.compare(lines.by_ref().take(applied as usize)).await?;
        let count = sender.progress.position();
        ensure!(
            count == applied,
            "this file has only {count}: if it is another file, give it a new name with --stream"
        );
        sender.open_output()?;
        if is_closed && let Some(next) = lines.next() {
            bail!("{}. They begin at line {} of this file", closed(applied), next?.number);
        }
        // A new line can cost the venue far more than a repeat.
        sender.request_size = request_size::FIRST;
        sender.send(lines).await
    };
    let (sent, confirmed) = (sent.await, sender.progress.position());
    sender.progress.finish_and_clear();
    sent.with_context(|| format!("{target} has applied at least {} lines", applied.max(confirmed)))?;
    let Sender { tally, mismatches, has_surely_added, .. } = sender;
    if confirmed == 0 {
        say!("Applied nothing, as the file has no transactions.");
    } else if applied == confirmed {
        say!("Applied nothing now. All {applied} transactions had been applied before; {tally}.");
        say!("To apply a file anew, give it a new name with --stream.");
    } else if !has_surely_added {
        say!(
            "All {confirmed} transactions are applied once; {tally}. Another run may have sent them first, and this one may \
             have applied nothing."
        );
    } else {
        say!("Confirmed {confirmed} transactions in {:.1} s; {tally}.", began.elapsed().as_secs_f64());
        if applied > 0 {
            say!("The first {applied} had been applied before, and only {} are new.", confirmed - applied);
        }
    }
    // The file is applied, so a venue that has stopped answering must not keep the command from saying so by its exit.
    _ = tokio::time::timeout(EXPLAINING_TIMEOUT, explain_mismatches(&target.client, mismatches)).await;
    Ok(tally)
}

async fn explain_mismatches(client: &Client, mismatches: Vec<(u64, Seq)>) -> Result<(), Failure> {
    for (place, seq) in mismatches {
        let Some(entry) = client.log(seq, 1).await?.entries.pop().filter(|it| it.seq == seq) else {
            continue;
        };
        if let Operation::Instruct { id, deal, .. } = entry.transaction.operation
            && let Some(why) = explain_mismatch(client, id, *deal).await
        {
            let reference =
                entry.note.borrowed().reference().map(|it| format!(" ({it})")).unwrap_or_default();
            say!("Its transaction {place}{reference} did not match: {why}.");
        }
    }
    Ok(())
}

fn closed(applied: u64) -> String {
    format!(
        "it was closed after {applied}, and takes no more: the rest need a new name, unless they have been sent under one"
    )
}

struct Sender<'a> {
    target: &'a Target,
    pipe: Option<&'a Pipe>,
    progress: indicatif::ProgressBar,
    /// It is opened only once the applied lines have proved to be this file's, so that a refusal keeps their results.
    output: Option<Report<'a>>,
    path: Option<&'a Path>,
    unwritten: Vec<(Seq, Outcome)>,
    /// For results as CSV: the lines that have been read, from that of the first unwritten result on.
    unreported: &'a RefCell<VecDeque<files::Line>>,
    names: Names,
    tally: Tally,
    /// The first lines that gave `mismatch`, each as its place among the transactions and its sequence number.
    mismatches: Vec<(u64, Seq)>,
    /// Whether the venue took any request for new. One whose answer was lost may have been another run's.
    has_surely_added: bool,
    request_size: usize,
}

impl Sender<'_> {
    /// Gets the results of lines that the stream has applied, and fails if it has applied others.
    async fn compare(&mut self, mut lines: impl Iterator<Item = Line>) -> anyhow::Result<()> {
        let (Target { client, stream, .. }, mut held, mut page_size) =
            (self.target, Vec::new(), PageSize::new());
        let earlier_results = self
            .pipe
            .and(self.path)
            .map_or(0, |path| lines_at_stake(path).saturating_sub(is_csv(path).into()));
        loop {
            while held.len() < REQUEST_TRANSACTIONS_MAX {
                if self.pipe.is_some_and(Pipe::is_dry) {
                    if !held.is_empty() {
                        break;
                    }
                    // The pipe's writer may be waiting for these results, unless an earlier run has left more.
                    if !self.unwritten.is_empty() && self.progress.position() >= earlier_results {
                        self.open_output()?;
                    }
                }
                let Some(line) = lines.next() else { break };
                held.push(line?);
            }
            if held.is_empty() {
                return Ok(());
            }
            match applied_lines::results(
                client,
                &stream.name,
                self.progress.position() + 1,
                &held,
                &mut page_size,
            )
            .await
            {
                Some(results) => {
                    held.drain(..results.len());
                    self.take_results(&results)?;
                }
                None => self.send(held.drain(..).map(Ok).peekable()).await?,
            }
        }
    }

    /// Sends the stream's next transactions, and waits for all their results.
    async fn send(&mut self, mut lines: Peekable<impl Iterator<Item = Line>>) -> anyhow::Result<()> {
        let pipe = self.pipe;
        let stream = self.target.client.serial_stream(&self.target.stream.name, self.progress.position() + 1);
        // A file's levels have been checked beforehand.
        let mut level = if pipe.is_some() { FeatureLevel::FIRST } else { FeatureLevel(u16::MAX) };
        let (is_dry, mut ready) = (|| pipe.is_some_and(Pipe::is_dry), None);
        loop {
            if ready.is_none() {
                ready = next_request(&mut lines, self.request_size, level, is_dry).transpose();
            }
            let Some((numbers, request)) = ready.take().transpose()? else { return Ok(()) };
            if let Some(first) = request.transactions.iter().next().filter(|it| levels::asked_by(it) > level)
            {
                levels::ensure_taken(&self.target.client, &first)
                    .await
                    .with_context(|| format!("line {}", numbers.start()))?;
                level = levels::asked_by(&first);
            }
            let last_number = self.progress.position() + request.len() as u64;
            let (sent_at, results) = (Instant::now(), stream.submit_noted(request));
            // No result waits for a line that has yet to be written, and a bad line stops the run only after these results.
            if !is_dry() {
                ready = next_request(&mut lines, self.request_size, level, is_dry).transpose();
            }
            let results = match results.await {
                Ok(results) => results,
                Err(failure) => return Err(self.explain(failure, numbers, last_number).await),
            };
            self.request_size = request_size::next(self.request_size, results.len(), sent_at.elapsed());
            self.has_surely_added |= !results.replayed && !results.maybe_replayed;
            self.take_results(&results)?;
        }
    }

    /// Says why the request with these lines failed, which ended with this number of the stream.
    async fn explain(&self, failure: Failure, lines: RangeInclusive<u64>, last_number: u64) -> anyhow::Error {
        let (first, last) = lines.into_inner();
        // A request that went in pieces has the conflict only as its cause.
        if !failure.to_string().contains(Code::StreamConflict.name()) {
            return anyhow!(failure).context(format!("lines {first} to {last}"));
        }
        match self.target.reach().await {
            Ok(Reach { applied, is_closed: true }) if applied < last_number => {
                anyhow!("stream_conflict: {}", closed(applied))
            }
            _ => anyhow!(
                "stream_conflict: this file differs from what was applied under its name, at line {first} or later: undo the \
                 change, or put what is new in another file. If this is another file, give it a new name with --stream"
            ),
        }
    }

    fn take_results(&mut self, results: &[(Seq, Outcome)]) -> anyhow::Result<()> {
        let numbered = (self.progress.position() + 1..).zip(results);
        let mismatches =
            numbered.filter(|(_, it)| it.1.status == Status::Mismatch).map(|(place, it)| (place, it.0));
        self.mismatches.extend(mismatches.take(EXPLAINED_MAX - self.mismatches.len()));
        self.progress.inc(results.len() as u64);
        for alike in results.chunk_by(|(_, before), (_, after)| before.status == after.status) {
            *self.tally.0.entry(alike[0].1.status.name()).or_default() += alike.len() as u64;
        }
        if self.path.is_some() {
            self.unwritten.extend(results);
        }
        self.write_results()
    }

    fn open_output(&mut self) -> anyhow::Result<()> {
        if self.output.is_none() {
            self.output =
                self.path.map(|path| Report::begin(path, Output::create, Report::RESULTS)).transpose()?;
        }
        self.write_results()
    }

    fn write_results(&mut self) -> anyhow::Result<()> {
        let Some(output) = &mut self.output else { return Ok(()) };
        let mut unreported = self.unreported.borrow_mut();
        let count = self.unwritten.len().min(unreported.len());
        let lines = Vec::from_iter(unreported.drain(..count));
        self.names
            .assets
            .learn_executed(lines.iter().zip(&self.unwritten).map(|(line, it)| (&line.transaction, it.1)));
        output.results(
            &self.names,
            self.unwritten.drain(..),
            lines.iter().map(|it| (&it.transaction, &it.note)),
        )
    }
}

/// It warns only once, since a file may set a rule on thousands of assets.
fn warn_of_uncapped_rule() -> impl FnMut(&Line) {
    let mut has_warned = false;
    move |line| {
        if !has_warned
            && let Some(warning) = line.as_ref().ok().and_then(|it| it.transaction.operation.warning())
        {
            remark!("warning: {warning}");
            has_warned = true;
        }
    }
}

/// The next transactions, and the numbers of their lines. A bad line ends them, and is the next call's error.
fn next_request(
    lines: &mut Peekable<impl Iterator<Item = Line>>,
    size: usize,
    level: FeatureLevel,
    is_dry: impl Fn() -> bool,
) -> anyhow::Result<Option<(RangeInclusive<u64>, Noted)>> {
    let Some(mut line) = lines.next().transpose()? else { return Ok(None) };
    let (mut packer, mut notes, first) = (Packer::default(), NotesPacker::default(), line.number);
    // At level 4 a `set_date` must be first in its request. So is a line that may be refused for its level.
    let level = level.max(levels::asked_by(&line.transaction));
    let may_follow = |line: &Line| {
        line.as_ref().is_ok_and(|it| {
            !matches!(it.transaction.operation, Operation::SetDate { .. })
                && levels::asked_by(&it.transaction) <= level
        })
    };
    loop {
        packer.push(&line.transaction);
        notes.push(line.note.borrowed());
        // A module takes long to check, and a level is in force only for the requests after its own.
        let is_full = matches!(
            line.transaction.operation,
            Operation::InstallRule { .. } | Operation::SetFeatureLevel { .. }
        ) || packer.count() as usize == size
            || packer.size_bytes() + notes.size_bytes() >= REQUEST_BYTES_TARGET
            || is_dry();
        let next = if is_full { None } else { lines.next_if(may_follow) };
        let Some(next) = next else {
            return Ok(Some((
                first..=line.number,
                Noted { transactions: packer.take(), notes: notes.take() },
            )));
        };
        line = next?;
    }
}
