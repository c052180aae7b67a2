//! Gets batches from the archives, which have all of history on their disks or in the store.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use keelhaul_clearing::{Packed, Packer, Seq, Transaction};
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup},
    settlement::{BatchNumber, Header},
    timing::log_limited,
};

use crate::storage::Batch;

pub(crate) const HEADERS_MAX: u32 = 1024;
const TRANSACTIONS_MAX: u64 = 32_768;
/// Nothing more is asked for while this much waits for the disk.
const WAITING_BYTES_MAX: usize = 32 << 20;
/// A recovery may have lost an annex for good. No auditor needs one, so that must not hold the certificates up.
const ANNEX_DENIALS_MAX: u32 = 12;
/// The answer to an earlier request than so many is too old to show that the mirror keeps up.
const REQUESTS_KEPT: usize = 16;

#[derive(Default)]
pub(crate) struct Fetcher {
    pub archives: ReplicaClient,
    /// The ids of the last requests, and when they were sent.
    requests: VecDeque<(u64, Time)>,
    /// Those of the consecutive batches that are being fetched.
    pub headers: VecDeque<Header>,
    annexes: BTreeMap<BatchNumber, Bytes>,
    /// How often in a row an archive has said that it has no annex for the first.
    annex_denials: u32,
    /// What has come of the first.
    transactions: Packer<Transaction>,
    /// The batches that wait for the disk.
    pub fetched: Vec<Batch>,
    pub mismatch_count: u64,
}

impl Fetcher {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self { archives: ReplicaClient::new(id, Role::Archive, topology), ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.headers.is_empty() && self.fetched.is_empty()
    }

    /// When a request was sent, if that was lately.
    pub fn asked_at(&self, id: u64) -> Option<Time> {
        self.requests.iter().find(|&&(sent, _)| sent == id).map(|&(_, time)| time)
    }

    pub fn abandon(&mut self) {
        (self.headers, self.annexes, self.transactions, self.fetched) = Default::default();
    }

    /// Says whether the one that was wanted is among them.
    pub fn take_annexes(&mut self, annexes: Vec<(BatchNumber, Bytes)>) -> bool {
        let Some(first) = self.headers.front() else { return false };
        self.annex_denials = if annexes.is_empty() { self.annex_denials + 1 } else { 0 };
        if self.annex_denials == ANNEX_DENIALS_MAX {
            log_limited!(
                warn,
                batch = first.number.0,
                "no archive has this batch's annex: keeping its body alone"
            );
            self.annexes.entry(first.number).or_default();
            self.annex_denials = 0;
        }
        self.annexes.extend(annexes);
        self.annexes = self.annexes.split_off(&first.number);
        self.annexes.contains_key(&first.number)
    }

    /// Takes those that come next, and says whether there were any.
    pub fn take_transactions(&mut self, first: Seq, page: &Packed<Transaction>, now: Time) -> bool {
        let (mut seq, before) = (first, self.next_seq());
        page.decodes_all(|transaction| {
            if Some(seq) == self.next_seq() {
                self.transactions.push(&transaction);
                if seq == self.headers[0].last {
                    self.end_batch(now);
                }
            }
            seq.0 = seq.0.saturating_add(1);
            self.next_seq().is_some()
        });
        self.next_seq() != before
    }

    /// There is none while the first batch lacks its annex.
    fn next_seq(&self) -> Option<Seq> {
        let first = self.headers.front().filter(|first| self.annexes.contains_key(&first.number))?;
        Some(Seq(first.first.0.saturating_add(self.transactions.count().into())))
    }

    fn end_batch(&mut self, now: Time) {
        let (header, body) = (self.headers[0], self.transactions.take().bytes().clone());
        if blake3::hash(&body) != header.transactions_hash {
            let (batch, archive) = (header.number.0, self.archives.current());
            log_limited!(
                error,
                batch,
                ?archive,
                "a body does not have the hash in its header: asking another archive"
            );
            self.mismatch_count += 1;
            return self.archives.avoid_current(now);
        }
        self.headers.pop_front();
        let annex = self.annexes.remove(&header.number).expect("an annex is fetched before its transactions");
        self.fetched.push(Batch { header, annex, body });
    }

    /// Asks for what is lacking, or else for the headers after `end` if that is given. Says when to be called again.
    pub fn advance(&mut self, end: Option<BatchNumber>, io: &mut dyn Io) -> Time {
        let lookup = match (self.headers.front().zip(self.headers.back()), self.next_seq(), end) {
            _ if self.fetched.iter().map(|batch| batch.body.len()).sum::<usize>() > WAITING_BYTES_MAX => {
                return Time::MAX;
            }
            (Some((_, last)), Some(from), _) => {
                let limit = last.last.0.saturating_sub(from.0).min(TRANSACTIONS_MAX - 1) as u32 + 1;
                Lookup::Transactions { from, limit }
            }
            (Some((first, _)), None, _) => {
                Lookup::Annexes { from: first.number, first: first.first, last: first.last }
            }
            (None, _, Some(end)) => Lookup::Headers { from: BatchNumber(end.0 + 1), limit: HEADERS_MAX },
            (None, _, None) => return Time::MAX,
        };
        let now = io.now();
        self.archives.poll(io, |id| {
            self.requests.truncate(REQUESTS_KEPT - 1);
            self.requests.push_front((id, now));
            ArchiveMessage::Lookup { id, lookup }
        })
    }
}
