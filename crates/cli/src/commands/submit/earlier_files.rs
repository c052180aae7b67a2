//! The lines that earlier files have applied, as the log has them.
//!
//! The venue lists each stream's last transaction. That entry has the stream's name and length, so a file is read backwards.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use keelhaul_clearing::{Amount, BrokerId, FeatureLevel, Outcome, Seq, files};
use keelhaul_client::{
    Client, Code, Entry, Failure,
    rpc::{AppliedFilesRequest, EarlierRun, LogEntry, StatusReply},
};
use keelhaul_protocol::file_runs::{digest_of_line, parse_name};

use super::{applied_files::is_understood, doubtful_runs::is_marked, earlier_runs::Run};
use crate::commands::export::page_size::PageSize;

pub const LOOKUPS_AT_ONCE: usize = 16;
/// A shorter stretch is not worth the two lookups that let it be read briefly.
const BRIEF_ENTRIES_MIN: u64 = 1_000;
/// The last lines of streams are read in one page if they are no further apart.
const ENDS_GAP_MAX: u64 = 4;
const PAGE_ENDS_MAX: usize = 128;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct EarlierFile {
    pub broker: u32,
    /// The lines whose stream the log does not show to this key count as one file, with an empty name.
    pub stream: String,
    /// They count once more by the time at which they were sequenced, which keeps the files' requests apart.
    pub request_at: Option<String>,
}

impl EarlierFile {
    fn has(&self, entry: &LogEntry) -> bool {
        let by = entry.transaction.as_ref().map(|it| it.by());
        entry.stream() == self.stream && (self.broker == 0 || by == Some(self.broker))
    }
}

/// How many lines each file has applied.
type Lengths = HashMap<EarlierFile, u64>;

pub struct EarlierFiles {
    /// Nodes of 0.5.0 list no streams, so all the log is read.
    are_listed: bool,
    /// The last transactions of the streams that have been read.
    read: HashSet<u64>,
    scanned_through: u64,
}

impl EarlierFiles {
    pub fn new(status: &StatusReply) -> Self {
        Self {
            are_listed: is_understood(status, FeatureLevel::THIRD),
            read: HashSet::new(),
            scanned_through: 0,
        }
    }

    /// Shows `visit` each line, and its number, of the files that may have lines of this run's brokers.
    pub async fn read(
        &mut self,
        run: &Run<'_>,
        mut visit: impl FnMut(&EarlierFile, u64, &Entry),
    ) -> anyhow::Result<Lengths> {
        let (client, mut lengths) = (run.client, Lengths::new());
        let streams = streams(run).await?;
        if streams.is_none() && self.are_listed {
            (self.are_listed, self.scanned_through) = (false, 0);
        }
        let mut streams = streams.unwrap_or_default();
        // The log shows a broker no stream of the venue's.
        let hidden = streams.extract_if(.., |it| it.broker == 0 && run.broker != BrokerId::VENUE);
        let mut unlisted_through =
            hidden.map(|it| it.last_seq).fold(if self.are_listed { 0 } else { u64::MAX }, u64::max);
        streams.retain(|it| self.are_listed && self.read.insert(it.last_seq));
        streams.sort_by_key(|it| it.last_seq);
        let groups = streams.chunk_by(|one, next| next.last_seq - one.last_seq <= ENDS_GAP_MAX);
        let pages =
            stream::iter(groups.flat_map(|it| it.chunks(PAGE_ENDS_MAX))).map(|it| ends_of(client, it));
        let ends = pages.buffered(LOOKUPS_AT_ONCE).try_concat().await?;
        let ends = stream::iter(streams.iter().zip(ends)).map(async |(used, end)| {
            let Some((stream, length)) = end else { return anyhow::Ok(None) };
            Ok(Some((may_be_file(run, used, &stream).await?, stream, length)))
        });
        let ends: Vec<_> = ends.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        for (used, end) in streams.into_iter().zip(ends) {
            match end {
                // A recovery may have lost which stream it was.
                None => unlisted_through = unlisted_through.max(used.last_seq),
                Some((is_file, stream, length)) => {
                    if is_file && run.must_differ_from(&stream) {
                        let file = EarlierFile { broker: used.broker, stream, request_at: None };
                        read_backwards(run, &file, length, used.last_seq, &mut visit).await?;
                        lengths.insert(file, length);
                    }
                }
            }
        }
        if unlisted_through > self.scanned_through {
            unlisted_through = unlisted_through.min(client.query_at(&[], None).await?.seq);
        }
        let unlisted = self.scan(run, unlisted_through, &mut visit).await?;
        Ok(lengths.into_iter().chain(unlisted).collect())
    }

    /// Reads the log itself, for the lines that no listed stream leads to.
    async fn scan(
        &mut self,
        run: &Run<'_>,
        last: u64,
        visit: &mut impl FnMut(&EarlierFile, u64, &Entry),
    ) -> anyhow::Result<Lengths> {
        let (mut lengths, mut size) = (Lengths::new(), PageSize::new());
        while self.scanned_through < last {
            let from = Seq(self.scanned_through + 1);
            let page =
                size.read(last - self.scanned_through, |limit| run.client.entries(from, limit)).await?;
            ensure!(page.next > from.0, "the log does not show transaction {from}");
            self.scanned_through = page.next - 1;
            let is_wanted = |it: &&LogEntry| match &it.stream {
                Some(stream) => !self.are_listed && run.must_differ_from(stream),
                None => it.id.is_none(),
            };
            for shown in page.entries.iter().filter(is_wanted) {
                if shown.transaction.as_ref().is_some_and(|it| run.survey.brokers.contains(&it.by())) {
                    let broker = shown.stream.as_ref().map_or(BrokerId::VENUE.0.into(), |it| run.whose(it));
                    let (entry, request) =
                        (decoded(shown)?, shown.stream.is_none().then(|| Some(shown.time.clone())));
                    for request_at in [None].into_iter().chain(request) {
                        let file = EarlierFile { broker, stream: shown.stream().to_owned(), request_at };
                        let length = lengths.entry(file.clone()).or_default();
                        *length += 1;
                        visit(&file, *length, &entry);
                    }
                }
            }
        }
        Ok(lengths)
    }
}

/// The streams of the file's brokers and of the venue, unless a resolver that lists none has given any of the answers.
async fn streams(run: &Run<'_>) -> anyhow::Result<Option<Vec<EarlierRun>>> {
    let list = |broker| {
        let first = digest_of_line(None).to_vec().into();
        run.client.applied_files(AppliedFilesRequest {
            first_by: broker,
            first,
            files: Vec::new(),
            doubted_brokers: vec![broker],
        })
    };
    let brokers = run.survey.brokers.iter().copied().filter(|&it| it != 0).chain([0]);
    let lists = stream::iter(brokers).map(list).buffered(LOOKUPS_AT_ONCE).map_ok(|it| it.doubts);
    let mut lists: Vec<_> = lists.try_collect().await?;
    let is_end_mark = |it: EarlierRun| it.same_file && it.last_seq == 0;
    Ok(lists.iter_mut().all(|list| list.pop().is_some_and(is_end_mark)).then(|| lists.concat()))
}

/// The name and the length of each of these streams, which are in the order of their last lines.
async fn ends_of(client: &Client, streams: &[EarlierRun]) -> anyhow::Result<Vec<Option<(String, u64)>>> {
    let (mut ends, mut from, last) =
        (HashMap::new(), streams[0].last_seq, streams[streams.len() - 1].last_seq);
    while from <= last {
        let page = client.entries(Seq(from), last + 1 - from).await?;
        ends.extend(page.entries.into_iter().filter_map(|it| Some((it.seq, it.stream.zip(it.number)?))));
        from = page.next.max(from + 1);
    }
    Ok(streams.iter().map(|it| ends.get(&it.last_seq).cloned()).collect())
}

/// Whether `submit` may have sent a stream. Of a forgotten run the venue has kept a mark of the first line.
async fn may_be_file(run: &Run<'_>, used: &EarlierRun, name: &str) -> anyhow::Result<bool> {
    let (is_known, may_be_forgotten) = (name == used.stream || parse_name(name).is_some(), used.same_file);
    if !is_known
        && may_be_forgotten
        && used.broker == run.whose(name)
        && let Ok(first) = unless_outage(run.client.stream_entry(name, 1).await)?
    {
        let first = decoded(&first)?.transaction;
        return is_marked(run, used.broker, first.by, digest_of_line(Some(&first))).await;
    }
    Ok(is_known || may_be_forgotten)
}

/// Whether a line is surely the file's. The log names its stream, but not whether that is the venue's or the line's broker's.
async fn is_own(run: &Run<'_>, file: &EarlierFile, number: u64, line: &Entry) -> Result<bool, Failure> {
    if run.whose(&file.stream) != 0 || line.transaction.by == BrokerId::VENUE {
        return Ok(true);
    }
    Ok(match unless_outage(run.client.stream_entry(&file.stream, number).await)? {
        Ok(venues) => (venues.seq == line.seq.0) == (file.broker == 0),
        Err(failure) => failure.code == Code::NotFound && file.broker != 0,
    })
}

/// The comparison can do without a lookup, but must not wait out the timeout once for every file.
fn unless_outage<T>(found: Result<T, Failure>) -> Result<Result<T, Failure>, Failure> {
    match found {
        Err(failure) if failure.code.is_retryable() => Err(failure),
        found => Ok(found),
    }
}

/// Reads the `left` lines that a file has up to transaction `last`.
async fn read_backwards(
    run: &Run<'_>,
    file: &EarlierFile,
    mut left: u64,
    mut last: u64,
    visit: &mut impl FnMut(&EarlierFile, u64, &Entry),
) -> anyhow::Result<()> {
    let (client, mut size, mut is_sparse, mut start) = (run.client, PageSize::new(), false, 1);
    let (mut can_look_up, end) = (file.broker == run.whose(&file.stream), Seq(last));
    while left > 0 && last >= start {
        let reach = (last + 1 - start).min(if is_sparse { u64::MAX } else { left });
        let read =
            async |count| anyhow::Ok((count, lines_among(client, file, last + 1 - count, last).await?));
        let (count, lines) = size.read(reach, read).await?;
        lines.iter().for_each(|(number, entry)| visit(file, *number, entry));
        last -= count;
        if let Some((number, line)) = lines.first()
            && (line.seq == end || is_own(run, file, *number, line).await?)
        {
            (left, is_sparse) = (number - 1, false);
        } else if std::mem::replace(&mut is_sparse, true) && can_look_up {
            // A file may have grown over days. Without the lookups, the log between its pieces is read too.
            let [first, latest] = [1, left].map(|number| client.stream_entry(&file.stream, number));
            match unless_outage(tokio::try_join!(first, latest))? {
                Ok((first, latest)) => (start, last) = (first.seq, last.min(latest.seq)),
                Err(_) => can_look_up = false,
            }
        }
    }
    Ok(())
}

/// A file's lines among these transactions, with their numbers.
async fn lines_among(
    client: &Client,
    file: &EarlierFile,
    first: u64,
    last: u64,
) -> anyhow::Result<Vec<(u64, Entry)>> {
    // Brief entries are several times quicker. They say nothing of their streams, so the ends must show that all are the file's.
    let mut offset = None;
    if last - first >= BRIEF_ENTRIES_MIN {
        let (one, other) = tokio::try_join!(entry_at(client, first), entry_at(client, last))?;
        let [one, other] = [one, other].map(|it| it.filter(|it| file.has(it)).map(|it| it.seq - it.number()));
        offset = one.filter(|_| one == other);
    }
    let (mut lines, mut from) = (Vec::new(), first);
    while from <= last {
        let next = if let Some(offset) = offset {
            let page = client.log(Seq(from), last + 1 - from).await?;
            lines.extend(page.entries.into_iter().map(|it| (it.seq.0 - offset, it)));
            page.next.0
        } else {
            let page = client.entries(Seq(from), last + 1 - from).await?;
            for shown in page.entries.iter().filter(|it| it.seq <= last && file.has(it)) {
                lines.push((shown.number(), decoded(shown)?));
            }
            page.next
        };
        ensure!(next > from, "the log does not show transaction {from}");
        from = next;
    }
    Ok(lines)
}

async fn entry_at(client: &Client, seq: u64) -> anyhow::Result<Option<LogEntry>> {
    Ok(client.entries(Seq(seq), 1).await?.entries.into_iter().find(|it| it.seq == seq))
}

fn decoded(entry: &LogEntry) -> anyhow::Result<Entry> {
    let (_, transaction) =
        files::read_lines(entry.tx.as_bytes()).next().context("an entry has no transaction")??;
    let status = entry.status.parse().ok().context("the cluster is newer than this program")?;
    Ok(Entry { seq: Seq(entry.seq), transaction, outcome: Outcome { status, amount: Amount(entry.amount) } })
}
