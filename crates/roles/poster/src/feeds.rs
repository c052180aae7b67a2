//! What a poster reads from the archives: headers to anchor, and transactions to feed its stream.
//!
//! The two are far apart under a backlog, so each has its own place in the log and its own question.

use std::collections::VecDeque;

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup, LookupResult},
    ledger::ENTRY_BYTES_MAX,
    settlement::{BatchNumber, Header},
};

use keelhaul_ledger_format::{BodyEncoder, BodyMismatch, CodecSegment, Watermarks};

use crate::pace::{self, Pace};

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

    fn next_request(&self) -> Option<Lookup> {
        let limit = (HEADERS_MAX - self.headers.len()) as u32;
        (limit > 0).then_some(Lookup::Headers { from: self.next(), limit })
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
#[derive(Debug, Default)]
pub(crate) struct HeaderFeed {
    archives: ReplicaClient,
    queue: HeaderQueue,
}

impl HeaderFeed {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self { archives: ReplicaClient::new(id, Role::Archive, topology), queue: HeaderQueue::default() }
    }

    pub fn receive(&mut self, id: u64, result: &LookupResult) {
        let news = matches!(result, LookupResult::Headers(headers) if self.queue.extend(headers));
        self.archives.on_response_or_rotate(id, news);
    }

    /// Keeps up with the ledger's tip, also when a rewrite moves it back, and looks for more.
    pub fn advance(&mut self, tip: &Watermarks, io: &mut dyn Io) -> Time {
        let now = io.now();
        self.queue.start_at(tip.anchored.next_batch());
        if self.archives.is_due(now)
            && let Some(lookup) = self.queue.next_request()
        {
            self.archives.send(io, |id| ArchiveMessage::Lookup { id, lookup });
        }
        self.archives.next_wake(now)
    }

    pub fn waiting(&mut self) -> &[Header] {
        self.queue.headers.make_contiguous()
    }
}

/// The body stream, and what is on its way into it.
#[derive(Debug, smart_default::SmartDefault)]
pub(crate) struct BodyFeed {
    archives: ReplicaClient,
    #[default(BodyEncoder::new(CodecSegment::default()))]
    pub encoder: BodyEncoder,
    queue: HeaderQueue,
    transactions: VecDeque<Transaction>,
    /// The first transaction that has not been fetched.
    unfetched: Seq,
    pub pace: Pace,
    pub mismatches: u64,
}

impl BodyFeed {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            archives: ReplicaClient::new(id, Role::Archive, topology),
            unfetched: Seq(1),
            ..Self::default()
        }
    }

    pub fn receive(&mut self, id: u64, result: &LookupResult) {
        let news = match result {
            LookupResult::Headers(headers) => self.queue.extend(headers),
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

    /// Makes a frame's worth of the stream between the ledger's final mark and a little past its tip.
    pub fn advance(&mut self, finalized: &Watermarks, tip: &Watermarks, io: &mut dyn Io) -> Time {
        let now = io.now();
        // A poster that has just started, or has fallen behind the other, skips the segments that are final.
        if self.encoder.done() < finalized.segment.after {
            tracing::info!(
                after_batch = finalized.segment.after.batch.0,
                "skipping to the segment that is being posted"
            );
            self.restart(finalized.segment);
        }
        self.encoder.release(finalized.cursor.offset);
        self.queue.start_at(self.encoder.done().next_batch());
        let wants_more = self.encoder.ready() < tip.cursor.offset.saturating_add(LOOKAHEAD_BYTES);
        if wants_more
            && !self.transactions.is_empty()
            && let Some(&header) = self.queue.headers.front()
        {
            if let Err(mismatch) = self.feed(&header, tip, io) {
                tracing::error!(%mismatch, "reading the segment again from another archive");
                self.mismatches += 1;
                self.archives.avoid_current(now);
                self.restart(finalized.segment);
            }
            return now;
        }
        if wants_more && self.archives.is_due(now) {
            let lookup = self.next_request();
            self.archives.send(io, |id| ArchiveMessage::Lookup { id, lookup });
        }
        self.archives.next_wake(now)
    }

    pub fn check_invariants(&self) {
        let encoded = self.unfetched.0 - self.transactions.len() as u64;
        assert!(self.encoder.done().seq.0 < encoded, "the stream holds only what was fetched");
        assert!(self.queue.headers.front().is_none_or(|first| first.number.0 == self.queue.first));
    }

    fn feed(&mut self, header: &Header, tip: &Watermarks, io: &dyn Io) -> Result<(), BodyMismatch> {
        let (is_late, mut has_frame) = (pace::is_late(&self.encoder, tip), Ok(false));
        self.pace.step(is_late, || io.now(), &mut || {
            while matches!(has_frame, Ok(false))
                && let Some(transaction) = self.transactions.pop_front()
            {
                has_frame = self.encoder.push(header, transaction);
            }
        });
        has_frame.map(drop)
    }

    fn next_request(&self) -> Lookup {
        let Some(last) = self.queue.headers.back() else {
            return Lookup::Headers { from: self.queue.next(), limit: HEADERS_MAX as u32 };
        };
        let from = self.unfetched;
        let limit = (last.last.0 + 1).saturating_sub(from.0).min(HISTORY_MAX.into()) as u32;
        Lookup::Entries { from, limit, min_seq: from, repeater: None }
    }

    fn restart(&mut self, segment: CodecSegment) {
        self.encoder.restart(segment);
        self.queue = HeaderQueue::default();
        self.transactions.clear();
        self.unfetched = segment.after.next_seq();
    }
}
