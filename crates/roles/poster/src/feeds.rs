//! What is read from the archives: headers to anchor, and annexes and transactions to feed the body stream.
//!
//! The two are far apart under a backlog, so each has its own place in the log and its own question.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use keelhaul_clearing::{Seq, Transaction};
use keelhaul_disk::Task;
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup, LookupResult},
    ledger::ENTRY_BYTES_MAX,
    settlement::{BatchNumber, Header},
};

use keelhaul_ledger_format::{BodyEncoder, BodyMismatch, CodecSegment, Watermarks};

use crate::{
    Compression,
    pace::{self, Pace},
};

/// The most headers in one entry, or in one answer. They fill two fifths of an entry.
const HEADERS_MAX: usize = 1024;
/// The most transactions that are asked for at once.
const HISTORY_MAX: u32 = 16_384;
/// How far the stream is made ahead of the ledger: the next entry, and one more for slack.
const LOOKAHEAD_BYTES: u64 = 2 * ENTRY_BYTES_MAX as u64;

/// Consecutive headers from a given batch on.
#[derive(Debug, Default)]
struct HeaderQueue {
    first: u64,
    headers: VecDeque<Header>,
}

impl HeaderQueue {
    fn start_at(&mut self, batch: BatchNumber) {
        // After a rewrite the queue must start further back, so all of it is fetched again.
        let passed = if batch.0 < self.first { u64::MAX } else { batch.0 - self.first };
        self.headers.drain(..passed.min(self.headers.len() as u64) as usize);
        self.first = batch.0;
    }

    fn next_request(&self) -> Lookup {
        Lookup::Headers { from: self.next(), limit: HEADERS_MAX as u32 }
    }

    fn next(&self) -> BatchNumber {
        BatchNumber(self.first.saturating_add(self.headers.len() as u64))
    }

    /// Adds those that continue the queue, and says whether there were any.
    fn extend(&mut self, headers: &[Header]) -> bool {
        let before = self.headers.len();
        for header in headers {
            if header.number == self.next() && self.headers.len() < HEADERS_MAX {
                self.headers.push_back(*header);
            }
        }
        self.headers.len() > before
    }
}

/// The headers that are finished and not yet on the ledger.
///
/// An archive ends its answer between two requests, so one is taken whole or not at all.
#[derive(Debug, Default)]
pub(crate) struct HeaderFeed {
    archives: ReplicaClient,
    queue: HeaderQueue,
    /// Where the queue began when an answer last did not fit. Nothing is asked until it has moved.
    full_from: Option<u64>,
}

impl HeaderFeed {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self { archives: ReplicaClient::new(id, Role::Archive, topology), ..Self::default() }
    }

    pub fn receive(&mut self, id: u64, result: &LookupResult) {
        let headers = if let LookupResult::Headers(headers) = result { &headers[..] } else { &[] };
        let first = self.queue.first;
        let fits = headers.last().is_none_or(|last| last.number.0.saturating_sub(first) < HEADERS_MAX as u64);
        // A late answer, from before a rewrite, says nothing about the room, and an empty queue would never move.
        if !fits && !self.queue.headers.is_empty() {
            self.full_from = Some(first);
        }
        let news = fits && self.queue.extend(headers);
        self.archives.on_response_or_rotate(id, news);
    }

    /// Keeps up with the ledger's tip, also when a rewrite moves it back, and looks for more.
    pub fn advance(&mut self, tip: &Watermarks, io: &mut dyn Io) -> Time {
        let now = io.now();
        self.queue.start_at(tip.anchored.next_batch());
        self.full_from.take_if(|first| *first != self.queue.first);
        if self.archives.is_due(now) && self.full_from.is_none() {
            let lookup = self.queue.next_request();
            self.archives.send(io, |id| ArchiveMessage::Lookup { id, lookup });
        }
        self.archives.next_wake(now)
    }

    pub fn waiting(&mut self) -> &[Header] {
        self.queue.headers.make_contiguous()
    }
}

/// The body stream, and what is on its way into it.
pub(crate) struct BodyFeed {
    archives: ReplicaClient,
    /// Absent while a job has it.
    pub encoder: Option<Box<BodyEncoder>>,
    job: Task<(Box<BodyEncoder>, Result<(), BodyMismatch>)>,
    queue: HeaderQueue,
    annexes: BTreeMap<BatchNumber, Bytes>,
    transactions: VecDeque<Transaction>,
    /// The first transaction that has not been fetched.
    unfetched: Seq,
    /// The offset before which the stream has been let go.
    released: u64,
    pace: Pace,
    pub mismatches: u64,
}

impl BodyFeed {
    pub fn new(id: NodeId, topology: &Topology, compression: Compression) -> Self {
        let encoder = BodyEncoder::new(CodecSegment::default());
        Self {
            archives: ReplicaClient::new(id, Role::Archive, topology),
            encoder: Some(
                compression.segment_bytes.into_iter().fold(encoder, BodyEncoder::with_segment_bytes).into(),
            ),
            job: Task::new("compression", !compression.has_thread),
            queue: HeaderQueue::default(),
            annexes: BTreeMap::new(),
            transactions: VecDeque::new(),
            unfetched: Seq(1),
            released: 0,
            pace: Pace::new(topology.slot),
            mismatches: 0,
        }
    }

    pub fn receive(&mut self, id: u64, result: &LookupResult) {
        let news = match result {
            LookupResult::Headers(headers) => self.queue.extend(headers),
            LookupResult::Annexes(annexes) => {
                self.annexes.extend(annexes.iter().cloned());
                !annexes.is_empty()
            }
            LookupResult::Entries(bundles) if self.transactions.is_empty() => {
                for bundle in bundles {
                    if let Some(known) = self.unfetched.0.checked_sub(bundle.first.0) {
                        self.transactions.extend(bundle.transactions.iter().skip(known as usize));
                        self.unfetched =
                            self.unfetched.max(Seq(bundle.first.0 + bundle.transactions.len() as u64));
                    }
                }
                !self.transactions.is_empty()
            }
            _ => false,
        };
        self.archives.on_response_or_rotate(id, news);
    }

    /// Takes the encoder back from a job that has ended.
    pub fn collect(&mut self, finalized: &Watermarks, now: Time) {
        let Some((mut encoder, outcome)) = self.job.poll(now) else { return };
        self.pace.end(now);
        if let Err(mismatch) = outcome {
            tracing::error!(%mismatch, "reading the segment again");
            self.mismatches += 1;
            self.archives.avoid_current(now);
            self.restart(&mut encoder, finalized.segment);
        }
        self.encoder = Some(encoder);
    }

    /// Makes more of the stream between the ledger's final mark and a little past its tip.
    pub fn advance(&mut self, finalized: &Watermarks, tip: &Watermarks, io: &mut dyn Io) -> Time {
        let now = io.now();
        let Some(mut encoder) = self.encoder.take() else { return self.job.due(now) };
        // A certificate makes another stream of what follows it, and so does the rewrite that takes one back.
        if encoder.origin != tip.origin() {
            encoder.origin = tip.origin();
            self.restart(&mut encoder, finalized.segment);
        }
        // A node that has just started, or has fallen behind another, skips the segments that are final.
        if encoder.done() < finalized.segment.after {
            tracing::info!(
                after_batch = finalized.segment.after.batch.0,
                "skipping to the segment that is being posted"
            );
            self.restart(&mut encoder, finalized.segment);
        }
        // A ledger that has lost final entries needs their bytes again.
        if std::mem::replace(&mut self.released, finalized.cursor.offset) > finalized.cursor.offset {
            self.restart(&mut encoder, finalized.segment);
        }
        encoder.release(finalized.cursor.offset);
        self.queue.start_at(encoder.done().next_batch());
        self.annexes = self.annexes.split_off(&encoder.done().next_batch());
        let wants_more = encoder.ready() < tip.cursor.offset.saturating_add(LOOKAHEAD_BYTES);
        let work = if wants_more { self.take_work() } else { Vec::new() };
        if !work.is_empty() {
            self.job.set_late(!self.pace.begin(pace::is_late(&encoder, tip), now));
            self.job.start(async move {
                let outcome = compress(&mut encoder, work);
                (encoder, outcome)
            });
            return self.job.due(now);
        }
        self.encoder = Some(encoder);
        if wants_more && self.archives.is_due(now) {
            let lookup = self.next_request();
            self.archives.send(io, |id| ArchiveMessage::Lookup { id, lookup });
        }
        self.archives.next_wake(now)
    }

    pub fn check_invariants(&self) {
        let encoded = self.unfetched.0 - self.transactions.len() as u64;
        assert!(
            self.encoder.iter().all(|it| it.done().seq.0 < encoded),
            "the stream holds only what was fetched"
        );
        assert!(self.queue.headers.front().is_none_or(|first| first.number.0 == self.queue.first));
    }

    fn annex_of(&self, header: &Header) -> Option<Bytes> {
        self.annexes.get(&header.number).cloned()
    }

    /// The fetched transactions, as far as their headers and annexes are at hand.
    fn take_work(&mut self) -> Vec<Work> {
        let mut work = Vec::new();
        for &header in &self.queue.headers {
            let Some(annex) = self.annex_of(&header).filter(|_| !self.transactions.is_empty()) else { break };
            let next = self.unfetched.0 - self.transactions.len() as u64;
            let count = (header.last.0 + 1).saturating_sub(next).min(self.transactions.len() as u64);
            let transactions = Vec::from_iter(self.transactions.drain(..count as usize));
            work.push(Work { header, annex, transactions });
        }
        work
    }

    fn next_request(&self) -> Lookup {
        let Some((first, last)) = self.queue.headers.front().zip(self.queue.headers.back()) else {
            return self.queue.next_request();
        };
        if self.annex_of(first).is_none() {
            return Lookup::Annexes { from: first.number, first: first.first, last: first.last };
        }
        let from = self.unfetched;
        let limit = (last.last.0 + 1).saturating_sub(from.0).min(HISTORY_MAX.into()) as u32;
        Lookup::Entries { from, limit, min_seq: from, repeater: None }
    }

    fn restart(&mut self, encoder: &mut BodyEncoder, segment: CodecSegment) {
        encoder.restart(encoder.origin, segment);
        self.queue = HeaderQueue::default();
        self.transactions.clear();
        self.unfetched = encoder.done().next_seq();
    }
}

/// The next transactions of one batch.
struct Work {
    header: Header,
    annex: Bytes,
    transactions: Vec<Transaction>,
}

fn compress(encoder: &mut BodyEncoder, work: Vec<Work>) -> Result<(), BodyMismatch> {
    for Work { header, annex, transactions } in work {
        if encoder.is_between_batches() {
            encoder.push_annex(&annex);
        }
        transactions.into_iter().try_for_each(|transaction| encoder.push(&header, transaction).map(drop))?;
    }
    Ok(())
}
