//! The headers of the history that is kept, made anew from its transactions.

use keelhaul_archive::{Batch, HistoryRecord};
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    Hash,
    settlement::{BatchNumber, Header},
};

pub(crate) struct Batches {
    /// Every batch from the first on.
    pub sealed: Vec<Batch>,
    /// The last transaction, sealed or not.
    pub last_seq: Seq,
    total_bytes: u64,
    transactions: blake3::Hasher,
    outcomes: blake3::Hasher,
}

impl Batches {
    pub fn after(sealed: Vec<Batch>) -> Self {
        let (last_seq, total_bytes) =
            sealed.last().map(|last| (last.header.last, last.total_bytes)).unwrap_or_default();
        Self { sealed, last_seq, total_bytes, transactions: Default::default(), outcomes: Default::default() }
    }

    pub fn open_number(&self) -> BatchNumber {
        BatchNumber(self.sealed.len() as u64 + 1)
    }

    pub fn is_open_empty(&self) -> bool {
        self.last_seq == self.sealed.last().map_or(Seq(0), |last| last.header.last)
    }

    pub fn add(&mut self, record: &HistoryRecord) {
        for transactions in record.sequenced_transactions() {
            self.transactions.update(transactions.bytes());
            self.total_bytes += transactions.bytes().len() as u64;
        }
        self.outcomes.update(record.outcomes.bytes());
        self.last_seq.0 += record.outcomes.len() as u64;
    }

    /// Ends the open batch, after which the state has this root.
    pub fn seal(&mut self, root: Hash) -> Batch {
        assert!(!self.is_open_empty(), "no batch is empty");
        let before = self.sealed.last().map(|last| last.header);
        let header = Header {
            number: self.open_number(),
            first: Seq(before.map_or(0, |it| it.last.0) + 1),
            last: self.last_seq,
            parent: before.map(|it| it.hash()).unwrap_or_default(),
            previous_root: before.map_or_else(keelhaul_state::genesis_root, |it| it.root),
            root,
            transactions_hash: std::mem::take(&mut self.transactions).finalize().into(),
            results_hash: std::mem::take(&mut self.outcomes).finalize().into(),
        };
        self.sealed.push(Batch { header, total_bytes: self.total_bytes });
        self.sealed[self.sealed.len() - 1]
    }
}
