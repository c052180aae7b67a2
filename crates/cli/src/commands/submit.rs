//! `keelhaul submit`: a file, on one stream, so that it is applied once and in order through any fault.
//!
//! A transaction's number in the stream is its place in the file, and the stream is named after the file's contents.
//! So a second run goes on where the first stopped. It sends the applied transactions again first, which gives their
//! results, and lets the venue compare them before anything new is sent. Only one request is ever under way, so no line is
//! applied unless all before it in the stream are this file's.

mod applied_files;
mod applied_lines;
mod doubtful_runs;
mod earlier_files;
mod earlier_runs;
mod input;
mod levels;
mod pipe;
mod repeated_lines;
mod request_size;
mod stopped_versions;

use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use earlier_runs::Run;
use input::{Line, Snapshot, Survey};
use keelhaul_clearing::{BrokerId, Operation, Outcome, Packed, Packer, Seq, Status, Transaction, files};
use keelhaul_client::Code;
use keelhaul_protocol::{api::REQUEST_TRANSACTIONS_MAX, file_runs::parse_name};
use pipe::Pipe;

use crate::{
    cluster::ClusterArgs,
    output::{Output, ensure_apart, progress_bar},
};

/// A request ends with the line that takes it past this.
const REQUEST_BYTES_TARGET: usize = 256 << 10;

/// Submit a transactions file, in its order
///
/// Each line is applied once, however often the command is interrupted and run again. A file that may or may not be
/// an earlier one, as it repeats its lines, or comes again on a later day, is refused until it has a name.
#[derive(clap::Args)]
pub struct Args {
    /// The transactions, as JSON Lines
    file: PathBuf,
    /// Write each transaction's result here
    #[arg(long, value_name = "OUT")]
    results: Option<PathBuf>,
    /// Know the file by this name, and not by its contents. It may then grow, or be applied anew under another name
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    /// First give up the unfinished run that has this name. A file like that run's then counts as new, and is paid in full
    #[arg(long, value_name = "NAME", conflicts_with = "stream")]
    abandon: Option<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure_apart([&*args.file, args.cluster.path()], args.results.as_deref())?;
    if args.stream.as_ref().is_some_and(|name| !args.file.is_file() && parse_name(name).is_none()) {
        // A pipe that has a name of the user's is sent as it comes. A mended file must be known by all its contents.
        return args.cluster.run_patiently(async |client, status| {
            let broker = BrokerId(status.broker.try_into()?);
            let pipe = Pipe::open(&args.file, broker)?;
            let mut lines = pipe.lines();
            let first = lines.next().transpose()?;
            let survey = Survey::of_beginning(first.as_ref())?;
            let mut run = Run::choose(&args, &survey, None, &client, &status).await?;
            let unreported =
                apply(&args, &mut run, first.map(Ok).into_iter().chain(lines), Some(&pipe)).await?;
            finish(&args, &run, unreported).await
        });
    }
    let snapshot = Snapshot::take(&args.file)?;
    args.cluster.run_patiently(async |client, status| {
        let broker = BrokerId(status.broker.try_into()?);
        // A line that is malformed or forbidden is best found before anything is sent.
        let survey = Survey::of(snapshot.lines(broker)?)?;
        let ask = async || client.status().await;
        let status = applied_files::status_with_resolver(status, ask, args.cluster.timeout()).await?;
        levels::ensure_usable(&client, &status, &survey, &args.file).await?;
        let mut run = Run::choose(&args, &survey, Some(&snapshot), &client, &status).await?;
        if args.stream.is_none() {
            applied_files::ensure_can_be_found(&status, &run)?;
            applied_files::ensure_unambiguous(&mut run, &snapshot, &status, args.cluster.timeout()).await?;
        }
        let ensure_current = || snapshot.ensure_current(&survey, args.stream.is_some());
        ensure_current()?;
        let name = run.stream().to_owned();
        let unreported = apply(&args, &mut run, snapshot.lines(broker)?, None).await?;
        ensure_current().with_context(|| format!("to apply only what is new, give --stream {name}"))?;
        finish(&args, &run, unreported).await
    })
}

async fn finish(args: &Args, run: &Run<'_>, unreported: u64) -> anyhow::Result<()> {
    if let Err(failure) = run.finish().await {
        remark!(
            "warning: every line is applied, but the venue could not be told so ({failure:#}). Run this again, or a file \
             like this one will be refused"
        );
    }
    ensure!(
        unreported == 0 || args.results.is_none(),
        "every line is applied, but the file of results lacks {unreported} that the venue cannot read just now"
    );
    Ok(())
}

/// Applies those of the lines that the stream lacks, once the others have proved to be the ones that it has applied.
/// Gives the number of those whose results the venue could not repeat.
async fn apply(
    args: &Args,
    run: &mut Run<'_>,
    lines: impl Iterator<Item = Line>,
    pipe: Option<&Pipe>,
) -> anyhow::Result<u64> {
    let total = pipe.is_none().then_some(run.survey.count);
    let (name, applied) = (run.stream().to_owned(), run.applied);
    run.begin_if_resumed().await?;
    let mut last = None;
    let lines = lines.inspect(|line| last = line.as_ref().ok().filter(|_| total.is_none()).cloned());
    let mut lines = lines.inspect(warn_of_uncapped_rule()).fuse().peekable();
    let began = Instant::now();
    let mut sender = Sender {
        pipe,
        progress: progress_bar(total),
        output: None,
        path: args.results.as_deref(),
        unwritten: Vec::new(),
        may_skip: run.is_only_version,
        succeeded: 0,
        unreported: 0,
        added: 0,
        has_surely_added: false,
        shared_through: applied,
    };
    let sent = async {
        sender.compare(run, lines.by_ref().take(applied as usize)).await?;
        sender.added = 0;
        let count = sender.progress.position();
        ensure!(
            count == applied,
            "the stream has applied {applied} transactions, and this file has only {count}"
        );
        sender.open_output()?;
        // A run that stops before this holds up no other file.
        if lines.peek().is_some_and(Result::is_ok) {
            run.begin().await?;
        }
        sender.send(run, lines, request_size::next).await
    };
    let (sent, confirmed) = (sent.await, sender.progress.position());
    sender.progress.finish_and_clear();
    if confirmed == 0
        && let Err(error) = &sent
        && let Some(failure) = error.downcast_ref()
    {
        run.withdraw_after(failure).await;
    }
    sent.with_context(|| {
        let applied = applied.max(confirmed);
        format!(
            "stopped with at least {applied} transactions applied (to go on from there, give --stream {name})"
        )
    })?;
    last.inspect(|(_, last)| run.ended_with(confirmed, last));
    let seconds = began.elapsed().as_secs_f64();
    let Sender { succeeded, unreported, added, has_surely_added, shared_through, .. } = sender;
    run.shared_through = shared_through;
    if confirmed == 0 {
        say!("Applied nothing, as the file has no transactions.");
    } else if applied == confirmed {
        say!(
            "Applied nothing now. All {applied} transactions had been applied before; {succeeded} were ok then."
        );
    } else if !has_surely_added {
        say!(
            "All {confirmed} transactions are applied once; {succeeded} were ok. Another run may have sent them first, \
             and this one may have applied nothing."
        );
    } else {
        say!("Confirmed {confirmed} transactions in {seconds:.1} s; {succeeded} were ok.");
        if applied > 0 {
            say!("The first {applied} had been applied before, and only {} are new.", confirmed - applied);
        }
    }
    if unreported > 0 {
        say!("That count leaves out {unreported} earlier ones, whose results the venue cannot read.");
    }
    if added < confirmed {
        say!("To apply a file anew, give it a new name with --stream.");
    }
    Ok(unreported)
}

struct Sender<'a> {
    pipe: Option<&'a Pipe>,
    progress: indicatif::ProgressBar,
    /// It is opened only once the applied lines have proved to be this file's, so that a refusal keeps their results.
    output: Option<Output<'a>>,
    path: Option<&'a Path>,
    unwritten: Vec<(Seq, Outcome)>,
    /// Whether the stream's name shows that its used numbers were these lines, should the venue be unable to compare them.
    may_skip: bool,
    succeeded: usize,
    unreported: u64,
    /// How many transactions were in requests that nobody else had sent first.
    added: u64,
    /// Whether the venue took any request for new. One whose answer was lost may have been another run's.
    has_surely_added: bool,
    /// The last number that another run may have applied.
    shared_through: u64,
}

impl Sender<'_> {
    /// Gets the results of lines that the stream has applied, and fails if it has applied others.
    async fn compare(&mut self, run: &Run<'_>, mut lines: impl Iterator<Item = Line>) -> anyhow::Result<()> {
        let mut held = Vec::new();
        loop {
            while held.len() < REQUEST_TRANSACTIONS_MAX {
                if self.pipe.is_some_and(Pipe::is_dry) {
                    if !held.is_empty() {
                        break;
                    }
                    // The pipe's writer may be waiting for these results.
                    if !self.unwritten.is_empty() {
                        self.open_output()?;
                    }
                }
                let Some(line) = lines.next() else { break };
                held.push(line?);
            }
            if held.is_empty() {
                return Ok(());
            }
            match applied_lines::results(run.client, run.stream(), self.progress.position() + 1, &held).await
            {
                Some(results) => {
                    held.drain(..results.len());
                    self.take_results(&results)?;
                }
                None => self.send(run, held.drain(..).map(Ok), |_, _, _| REQUEST_TRANSACTIONS_MAX).await?,
            }
        }
    }

    /// Sends the stream's next transactions, and waits for all their results.
    async fn send(
        &mut self,
        run: &Run<'_>,
        mut lines: impl Iterator<Item = Line>,
        next_size: impl Fn(usize, usize, Duration) -> usize,
    ) -> anyhow::Result<()> {
        let (pipe, mut reach, mut size) = (self.pipe, self.progress.position(), request_size::FIRST);
        let stream = run.client.serial_stream(run.stream(), reach + 1);
        let (is_dry, mut ready) = (|| pipe.is_some_and(Pipe::is_dry), None);
        loop {
            if ready.is_none() {
                ready = next_request(&mut lines, size, is_dry).transpose();
            }
            let Some((numbers, request)) = ready.take().transpose()? else { return Ok(()) };
            let (count, is_overtaken) =
                (request.len() as u64, reach > run.applied && reach == self.shared_through);
            reach += count;
            if pipe.is_some() && reach > run.applied {
                run.record_reach(reach - count + 1..=reach, is_overtaken).await?;
            } else if is_overtaken {
                run.ensure_may_send(reach).await?;
            }
            let (sent_at, results) = (Instant::now(), stream.submit(request));
            // No result waits for a line that has yet to be written, and a bad line stops the run only after these results.
            if !is_dry() {
                ready = next_request(&mut lines, size, is_dry).transpose();
            }
            let results = results.await;
            if self.may_skip && results.as_ref().is_err_and(|failure| failure.code == Code::AlreadyApplied) {
                self.unreported += count;
                self.shared_through = self.shared_through.max(reach);
                self.progress.inc(count);
                continue;
            }
            let results = results.map_err(|failure| {
                let (first, last) = numbers.into_inner();
                // A request that went in pieces has the conflict only as its cause.
                if failure.to_string().contains(Code::StreamConflict.name()) {
                    return anyhow!(
                        "stream_conflict: this file differs from what was applied under its name, at line {first} or \
                         later: undo the change, or put what is new in another file. If this is another file, give it a new \
                         name with --stream"
                    );
                }
                anyhow!(failure).context(format!("lines {first} to {last}"))
            })?;
            size = next_size(size, results.len(), sent_at.elapsed());
            match results.replayed || results.maybe_replayed {
                true => self.shared_through = self.shared_through.max(reach),
                false => self.has_surely_added = true,
            }
            self.added += if results.replayed { 0 } else { count };
            self.take_results(&results)?;
        }
    }

    fn take_results(&mut self, results: &[(Seq, Outcome)]) -> anyhow::Result<()> {
        self.progress.inc(results.len() as u64);
        self.succeeded += results.iter().filter(|(_, outcome)| outcome.status == Status::Ok).count();
        if self.path.is_some() {
            self.unwritten.extend(results);
        }
        self.write_results()
    }

    fn open_output(&mut self) -> anyhow::Result<()> {
        if self.output.is_none() {
            self.output = self.path.map(Output::create).transpose()?;
        }
        self.write_results()
    }

    fn write_results(&mut self) -> anyhow::Result<()> {
        let Some(output) = &mut self.output else { return Ok(()) };
        output
            .write_all(self.unwritten.drain(..), |out, (seq, outcome)| files::write_result(out, seq, outcome))
    }
}

/// It warns only once, since a file may set a rule on thousands of assets.
fn warn_of_uncapped_rule() -> impl FnMut(&Line) {
    let mut has_warned = false;
    move |line| {
        if !has_warned && let Some(warning) = line.as_ref().ok().and_then(|(_, it)| it.operation.warning()) {
            remark!("warning: {warning}");
            has_warned = true;
        }
    }
}

/// The next transactions, and the numbers of their lines.
fn next_request(
    lines: &mut impl Iterator<Item = Line>,
    size: usize,
    is_dry: impl Fn() -> bool,
) -> anyhow::Result<Option<(RangeInclusive<u64>, Packed<Transaction>)>> {
    let (mut packer, mut first, mut last) = (Packer::default(), None, 0);
    for line in lines.take(size) {
        let transaction;
        (last, transaction) = line?;
        first.get_or_insert(last);
        packer.push(&transaction);
        // A module takes long to check. A venue from 0.4 takes no request that both sets a level and uses it.
        if matches!(transaction.operation, Operation::InstallRule { .. } | Operation::SetFeatureLevel { .. })
            || packer.size_bytes() >= REQUEST_BYTES_TARGET
            || is_dry()
        {
            break;
        }
    }
    Ok(first.map(|first| (first..=last, packer.take())))
}
