//! Re-execution, one transaction at a time.

use keelhaul_clearing::{Outcome, Packer, Seq, TooOld, Transaction, View};
use keelhaul_ledger_format::{BatchEnd, PublishedKey};
use keelhaul_protocol::{
    Hash, ledger,
    settlement::{BatchNumber, Header},
};
use keelhaul_state::{PREFETCH_BATCH, Serial};

use crate::{Defect, InvalidBatch, reader::Reader};

/// Outcomes are hashed this many at a time, as the hash is slow on single ones.
const OUTCOMES_PER_UPDATE: u64 = 1024;

/// A transaction from the ledger, and the result that re-execution gave it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Executed {
    /// Its place in the sequence.
    pub seq: Seq,
    /// The transaction.
    pub transaction: Transaction,
    /// Its result.
    pub outcome: Outcome,
    /// Whether it ends a batch, which has then been found to hold.
    pub ends_batch: bool,
}

/// What is left of the frame being executed.
struct Open {
    header: Header,
    next: Seq,
    transactions: std::vec::IntoIter<Transaction>,
}

pub(crate) struct Auditor {
    pub reader: Reader,
    pub serial: Serial,
    /// The first batch that is checked. After a snapshot, those before it are taken as the ledger has them.
    pub first_batch: BatchNumber,
    /// The last batch that holds, and its root.
    pub verified: BatchEnd,
    pub root: Hash,
    open: Option<Open>,
    outcomes: Packer<Outcome>,
    hasher: blake3::Hasher,
}

impl Auditor {
    pub fn genesis() -> Self {
        Self::resume(Reader::genesis(None), Serial::new(), BatchEnd::default())
    }

    /// Goes on after a batch whose state `serial` holds, with a reader that has not passed its end.
    pub fn resume(reader: Reader, mut serial: Serial, verified: BatchEnd) -> Self {
        Self {
            reader,
            first_batch: BatchNumber(1),
            root: serial.root(),
            serial,
            verified,
            open: None,
            outcomes: Packer::default(),
            hasher: blake3::Hasher::new(),
        }
    }

    /// Learns what key the notice board gives. If that voids what was read, it starts again from the first entry.
    pub fn learn_key(&mut self, key: Option<PublishedKey>) {
        if self.reader.state.key.is_none() {
            if self.reader.state.is_voided_by(key) {
                *self = Self::genesis();
            }
            self.reader.state.key = key;
        }
    }

    /// The first fault among the entries taken so far.
    pub fn invalid(&self) -> Option<InvalidBatch> {
        self.reader.state.invalid
    }

    /// Whether an entry is the one that comes next.
    pub fn follows(&self, entry: &ledger::LedgerEntry) -> bool {
        let link = self.reader.state.link;
        (entry.height, entry.parent) == (link.height.next(), link.hash)
    }

    /// Executes a transaction. `None` if it takes another entry, or the reader has stopped.
    pub fn step(&mut self) -> Result<Option<Executed>, TooOld> {
        self.ensure_supported()?;
        let Some((header, seq, transaction)) = self.next_transaction() else { return Ok(None) };
        let checked = self.execute(&header, seq, transaction);
        // The root after a change of level may be made in a new way, so not even that is held against the venue.
        self.ensure_supported()?;
        Ok(checked
            .inspect_err(|&defect| {
                self.open = None;
                self.reader.state.reject(header.number, defect);
            })
            .ok())
    }

    fn ensure_supported(&self) -> Result<(), TooOld> {
        self.serial.state().feature_level().ensure_supported()
    }

    fn next_transaction(&mut self) -> Option<(Header, Seq, Transaction)> {
        loop {
            if let Some(open) = &mut self.open
                && let Some(transaction) = open.transactions.next()
            {
                let seq = open.next;
                open.next.0 += 1;
                if open.transactions.len() % PREFETCH_BATCH == 0 {
                    self.serial
                        .state()
                        .prefetch_for(open.transactions.as_slice().iter().take(PREFETCH_BATCH));
                }
                return Some((open.header, seq, transaction));
            }
            let frame = self.reader.next_frame()?;
            self.open = (frame.header.number > self.verified.batch).then(|| Open {
                header: frame.header,
                next: frame.first,
                transactions: frame.transactions.into_iter(),
            });
        }
    }

    fn execute(&mut self, header: &Header, seq: Seq, transaction: Transaction) -> Result<Executed, Defect> {
        let level = self.serial.state().feature_level();
        transaction
            .check()
            .and_then(|()| transaction.check_level(level))
            .map_err(|_| Defect::Malformed(seq))?;
        let outcome = self.serial.execute(&transaction);
        self.outcomes.push(&outcome);
        let ends_batch = seq == header.last;
        if ends_batch || seq.0.is_multiple_of(OUTCOMES_PER_UPDATE) {
            self.hasher.update(self.outcomes.take().bytes());
        }
        if ends_batch {
            if self.serial.root() != header.root {
                return Err(Defect::Root);
            }
            if std::mem::take(&mut self.hasher).finalize() != header.results_hash {
                return Err(Defect::Results);
            }
            (self.verified, self.root) = (BatchEnd::after(header), header.root);
        }
        Ok(Executed { seq, transaction, outcome, ends_batch })
    }
}
