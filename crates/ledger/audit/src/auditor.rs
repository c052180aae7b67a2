//! Re-execution, one transaction at a time.
//!
//! A batch's transactions come from the reader's frames, or from a [`Body`] that somebody has served. So execution may be
//! far ahead of the reader, which still checks the ledger's own copy of each batch against its header.

use std::{io, num::NonZero, thread};

use keelhaul_clearing::{Outcome, Packer, Seq, TooOld, Transaction, View};
use keelhaul_engine::{Speculator, WINDOW, Workers};
use keelhaul_ledger_format::{BatchEnd, PublishedKey};
use keelhaul_protocol::{
    Hash,
    body::Body,
    ledger,
    settlement::{BatchNumber, Header},
};
use keelhaul_state::Serial;

use crate::{
    Defect, InvalidBatch,
    preview::{Preview, find},
    reader::Reader,
};

/// Outcomes are hashed this many at a time, as the hash is slow on single ones.
const OUTCOMES_PER_UPDATE: u64 = 1024;
/// With more, the thread that executes has most of the work.
const THREADS_USUAL_MAX: NonZero<usize> = NonZero::new(8).unwrap();

/// Runs rules on so many threads, or on one for each core. All but the caller's yield to the machine's other work.
pub fn speculator(threads: Option<NonZero<usize>>) -> io::Result<Option<Speculator>> {
    let threads = threads.unwrap_or(thread::available_parallelism()?.min(THREADS_USUAL_MAX));
    let workers = || Workers::in_own_threads(threads, keelhaul_disk::yield_to_main_job).map(Speculator::new);
    (threads.get() > 1).then(workers).transpose()
}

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

/// The batch being executed.
struct Open {
    header: Header,
    next: Seq,
    /// The next transactions, and for how many of them the state is prepared.
    decoded: std::vec::IntoIter<Transaction>,
    prepared: usize,
    /// Those after them, unless they are to come from the reader.
    rest: Option<Body>,
    /// Whether a certificate has taken their place on the ledger.
    is_certified: bool,
}

impl Open {
    fn new(header: Header, next: Seq, transactions: Vec<Transaction>, rest: Option<Body>) -> Self {
        let is_certified = transactions.is_empty() && rest.is_none();
        Self { header, next, decoded: transactions.into_iter(), prepared: 0, rest, is_certified }
    }
}

pub(crate) struct Auditor {
    pub reader: Reader,
    pub preview: Preview,
    pub serial: Serial,
    /// The first batch that is checked. After a snapshot, those before it are taken as the ledger has them.
    pub first_batch: BatchNumber,
    /// The last batch that execution has found to hold, and its root.
    pub verified: BatchEnd,
    pub root: Hash,
    /// What execution has found wrong with the next. It goes no further, but the reader may.
    pub fault: Option<InvalidBatch>,
    /// The first batch that was executed under another header than the one that became final. The state is then of no use.
    pub replaced: Option<BatchNumber>,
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
            preview: Preview::default(),
            first_batch: BatchNumber(1),
            root: serial.root(),
            serial,
            verified,
            fault: None,
            replaced: None,
            open: None,
            outcomes: Packer::default(),
            hasher: blake3::Hasher::new(),
        }
    }

    /// Learns what key the notice board gives. If that voids what was read, it starts again from the first entry.
    pub fn learn_key(&mut self, key: Option<&PublishedKey>) {
        if self.reader.state.key.as_ref() != key {
            if self.reader.state.is_voided_by(key) {
                *self = Self::genesis();
            }
            self.reader.state.key = key.cloned();
        }
    }

    /// The first fault that was found so far.
    pub fn invalid(&self) -> Option<InvalidBatch> {
        self.fault.into_iter().chain(self.reader.state.invalid).min_by_key(|invalid| invalid.batch)
    }

    /// The last batch that holds and that the reader is through, and its root.
    pub fn read_through(&self) -> (BatchEnd, Hash) {
        let read = &self.reader.state;
        if self.verified <= read.watermarks.published {
            return (self.verified, self.root);
        }
        (read.watermarks.published, read.headers.front().map_or(read.root, |next| next.previous_root))
    }

    /// The last batch whose header is in an entry that the reader has taken, and so is final.
    pub fn final_through(&self) -> BatchNumber {
        self.reader.state.watermarks.anchored.batch
    }

    /// Whether its state is that after a batch.
    pub fn is_between_batches(&self) -> bool {
        self.open.is_none() && self.fault.is_none() && self.verified.batch.0 > 0
    }

    /// Whether a verdict on the next batch is due already, so that its work must yield to nothing.
    pub fn is_late(&self) -> bool {
        self.verified.batch < self.final_through()
    }

    /// Whether [`Self::step`] has ended for want of an entry. Otherwise only a body helps.
    pub fn can_take(&self) -> bool {
        self.open.as_ref().is_none_or(|open| !open.is_certified)
    }

    /// Takes the next final entry, once [`Self::step`] has no more to give. It gives the entry's headers if it counts.
    pub fn take(&mut self, entry: &ledger::LedgerEntry) -> Vec<Header> {
        let headers = self.reader.take(entry);
        let has_begun = self.open.is_some() || self.fault.is_some();
        let begun = if has_begun { self.verified.next_batch() } else { self.verified.batch };
        self.replaced = self.replaced.or(self.preview.confirm(&self.reader.state).filter(|&it| it <= begun));
        headers
    }

    /// The headers of the next batches, as far as their bodies would be of use.
    pub fn wanted(&self) -> impl Iterator<Item = Header> {
        let has_body = self.open.as_ref().is_some_and(|open| open.rest.is_some());
        let end = self.invalid().map_or(u64::MAX, |invalid| invalid.batch.0);
        let batches = (self.verified.next_batch().0 + u64::from(has_body)..end).map(BatchNumber);
        batches.map_while(|batch| {
            let open = self.open.as_ref().map(|open| open.header).filter(|header| header.number == batch);
            open.or(find(&self.reader.state.headers, batch)).or(find(&self.preview.headers, batch))
        })
    }

    /// Takes the body of the first [wanted](Self::wanted) header.
    pub fn supply(&mut self, mut body: Body) {
        let header = *body.header();
        assert_eq!(self.wanted().next(), Some(header), "bodies come in order");
        // If the frames that were executed held other transactions, the batch is wrong whatever comes of the rest.
        let next = self.open.as_ref().map_or(header.first, |open| open.next);
        (header.first.0..next.0).for_each(|_| _ = body.pop_front());
        self.open = Some(Open::new(header, next, Vec::new(), Some(body)));
    }

    /// Has the reader check one frame of a batch that was executed already, if that is what [`Self::step`] would begin with.
    pub fn read_past_frame(&mut self) -> bool {
        self.open.is_none()
            && self.reader.state.watermarks.published.batch < self.verified.batch
            && self.reader.next_frame().is_some()
    }

    /// Executes a transaction. `None` if that takes another entry or a body, or a fault was found.
    ///
    /// A speculator only makes it quicker.
    pub fn step(&mut self, speculator: Option<&mut Speculator>) -> Result<Option<Executed>, TooOld> {
        self.ensure_supported()?;
        let checked =
            self.decode().and_then(|is_ready| is_ready.then(|| self.execute(speculator)).transpose());
        // The root after a change of level may be made in a new way, so not even that is held against the venue.
        self.ensure_supported()?;
        checked.or_else(|defect| {
            (self.open, self.fault) =
                (None, Some(InvalidBatch { batch: self.verified.next_batch(), defect }));
            self.step(None)
        })
    }

    fn ensure_supported(&self) -> Result<(), TooOld> {
        self.serial.state().feature_level().ensure_supported()
    }

    /// Says whether it has the next transaction at hand.
    fn decode(&mut self) -> Result<bool, Defect> {
        loop {
            match &mut self.open {
                Some(open) if open.decoded.len() > 0 => return Ok(true),
                Some(Open { header, next, decoded, rest: Some(body), .. }) => {
                    let count = (header.last.0 - next.0).min(WINDOW as u64 - 1) as usize + 1;
                    let mut transactions = Vec::with_capacity(count);
                    transactions.extend((0..count).map_while(|_| body.pop_front()));
                    *decoded = transactions.into_iter();
                    return if decoded.len() > 0 { Ok(true) } else { Err(Defect::Undecodable) };
                }
                Some(open) if open.is_certified => return Ok(false),
                _ => {}
            }
            let Some(frame) = self.reader.next_frame() else { return Ok(false) };
            if self.fault.is_none() && frame.header.number > self.verified.batch {
                self.open = Some(Open::new(frame.header, frame.first, frame.transactions, None));
            }
        }
    }

    fn execute(&mut self, mut speculator: Option<&mut Speculator>) -> Result<Executed, Defect> {
        let open = self.open.as_mut().expect("a transaction is at hand");
        let (seq, upcoming) = (open.next, open.decoded.as_slice());
        if let Some(speculator) = &mut speculator {
            speculator.turn_to(self.serial.state(), seq, upcoming);
        }
        if open.prepared == 0 {
            open.prepared = self.serial.prepare(upcoming);
        }
        let transaction = open.decoded.next().expect("a transaction is at hand");
        (open.next.0, open.prepared) = (seq.0 + 1, open.prepared - 1);
        let level = self.serial.state().feature_level();
        transaction
            .check()
            .and_then(|()| transaction.check_level(level))
            .map_err(|_| Defect::Malformed(seq))?;
        let outcome = match &mut speculator {
            Some(speculator) => self.serial.execute_knowing(&transaction, &mut **speculator),
            None => self.serial.execute(&transaction),
        };
        self.outcomes.push(&outcome);
        let ends_batch = seq == open.header.last;
        if ends_batch || seq.0.is_multiple_of(OUTCOMES_PER_UPDATE) {
            self.hasher.update(self.outcomes.take().bytes());
        }
        if ends_batch {
            self.end_batch(speculator)?;
        }
        Ok(Executed { seq, transaction, outcome, ends_batch })
    }

    fn end_batch(&mut self, speculator: Option<&mut Speculator>) -> Result<(), Defect> {
        let Open { header, rest, .. } = self.open.take().expect("its last transaction was just executed");
        if rest.is_some_and(|body| !body.bytes().is_empty()) {
            return Err(Defect::Undecodable);
        }
        let (background, serial) = (speculator.filter(|_| !self.is_late()), &mut self.serial);
        let root = match background {
            Some(speculator) => speculator.workers.in_background(|| serial.root()),
            None => serial.root(),
        };
        if root != header.root {
            return Err(Defect::Root);
        }
        if std::mem::take(&mut self.hasher).finalize() != header.results_hash {
            return Err(Defect::Results);
        }
        (self.verified, self.root) = (BatchEnd::after(&header), root);
        Ok(())
    }
}
