//! Committed entries on their way into the pipeline, where they are given their sequence numbers.
//!
//! They go in batches. Any worker *examines* a batch, which decodes its requests and needs no state. One lane then *admits*
//! the batches in the log's order, which checks each request against its API key and its stream. Both run ahead of the
//! node's thread, which only collects what comes out. While little waits, it does both itself, and wakes nobody.

mod copies;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelhaul_clearing::{FeatureLevel, Transaction};
use keelhaul_engine::{Guard, Lane, Scheduler, Ticket, Workers};
use keelhaul_protocol::{
    Fatal, NodeId, Time,
    api::REQUEST_TRANSACTIONS_MAX,
    archive::EncodedBlock,
    chain::Link,
    epochs::Epoch,
    keys::Keyring,
    log::{EncodedEntry, LogEntry, LogIndex, Request},
};
use keelhaul_sequencing::{Admission, Authorizer, Credentials, Examined, Registry};
use parking_lot::{Mutex, MutexGuard};

use self::copies::{Copied, Copies};
use crate::{
    entry::NumberedEntry,
    pipeline::Pipeline,
    sieve::{Sieve, Sifted},
};

/// A batch ends with the entry that brings it to this weight. It takes several times as long as waking a worker does.
const BATCH_WEIGHT: usize = 4096;
/// Under load, a lighter one begins only this long after the last. Every later stage wakes a thread for each batch.
const BATCH_GAP: Duration = Duration::from_millis(1);
/// A block has its results too.
const COPIES_WEIGHT: usize = 2 * BATCH_WEIGHT;
/// Enough for the workers while the node's thread is in a long step. A strike waits for all of them.
const UNDER_WAY_MAX: usize = 32;
/// The batches of one full reply of blocks. No other is taken while more are under way.
const COPIES_MAX: usize = 48;
/// The node's thread does so many itself between two steps, which is more than a step executes.
const OWN_BATCHES_MAX: usize = 4;
/// So many bytes of an entry take about as long as executing a transaction does.
const WEIGHT_BYTES: usize = 8;

/// What the entries that are admitted so far have come to.
pub(crate) struct Numbering {
    pub registry: Registry,
    /// The feature level after them, whether or not they are executed.
    pub level: FeatureLevel,
}

impl Numbering {
    pub fn admission<'a>(&'a mut self, keys: &'a Authorizer) -> Admission<'a> {
        Admission { keys, registry: &mut self.registry, level: &mut self.level }
    }
}

pub(crate) struct Intake {
    received: VecDeque<(LogIndex, EncodedEntry)>,
    /// The batches that the workers have, each with its weight. They come before the received entries.
    under_way: VecDeque<(Ticket<Taken>, usize)>,
    /// The total weight of both lists.
    weight: usize,
    last: LogIndex,
    next_batch_at: Time,
    lane: Lane<Authorizer>,
    /// How many of the batches under way are of blocks.
    copies_count: usize,
    /// The end of the latest blocks, if they left no entry out.
    copied_through: Option<LogIndex>,
    /// It must be dealt with before the next step.
    copied: VecDeque<Copied>,
    /// Why the resolver must stop, as when what came does not continue its history. Nothing beyond that is admitted.
    pub failure: Option<Fatal>,
}

/// A batch that is examined.
struct Decoded {
    entries: Vec<(LogIndex, LogEntry)>,
    transactions: Vec<Transaction>,
    sifted: Sifted,
    /// How many of those each request has, and what it needs.
    requests: Vec<(usize, Examined)>,
    failure: Option<Fatal>,
}

/// A batch that is admitted.
#[derive(Default)]
struct Taken {
    entries: Vec<NumberedEntry>,
    /// Their transactions that were given sequence numbers.
    transactions: Vec<Transaction>,
    sifted: Option<Sifted>,
    copied: Option<Copied>,
    failure: Option<Fatal>,
}

impl Intake {
    pub fn new(initial_keys: Keyring, scheduler: &Scheduler) -> Self {
        Self {
            received: VecDeque::new(),
            under_way: VecDeque::new(),
            weight: 0,
            last: LogIndex(0),
            next_batch_at: Time::ZERO,
            lane: scheduler.lane(Authorizer::new(initial_keys)),
            copies_count: 0,
            copied_through: None,
            copied: VecDeque::new(),
            failure: None,
        }
    }

    /// Takes entries that follow [`Self::last`].
    pub fn push(&mut self, entries: Vec<(LogIndex, EncodedEntry)>) {
        for (index, entry) in entries {
            (self.weight, self.last) = (self.weight + weight(entry.size_bytes()), index);
            self.received.push_back((index, entry));
        }
    }

    /// Takes blocks that another node has made. They go ahead of the entries that are not yet under way.
    pub fn push_blocks(
        &mut self,
        (source, epoch): (NodeId, Epoch),
        blocks: Vec<EncodedBlock>,
        pipeline: &mut Pipeline,
        workers: &Workers,
    ) {
        if self.copies_count > COPIES_MAX {
            return;
        }
        let next = self.received.front().map_or(self.last.max(pipeline.taken()).next(), |&(index, _)| index);
        let brought =
            blocks.iter().fold(next, |next, block| if block.index == next { next.next() } else { next });
        self.last = self.last.max(LogIndex(brought.0 - 1));
        self.copied_through = blocks.last().map(|block| block.index).filter(|last| last.next() == brought);
        let weight_of = |block: &EncodedBlock| weight(block.bytes().len());
        let is_direct = self.under_way.is_empty() && !workers.pay_for(blocks.iter().map(weight_of).sum());
        let (mut blocks, taken) = (VecDeque::from(blocks), pipeline.taken());
        while let Some((batch, weight)) = next_batch(&mut blocks, weight_of, COPIES_WEIGHT) {
            let numbering = Arc::clone(&pipeline.numbering);
            let decode = move || Copies::of(&batch, taken);
            let sieve = Arc::clone(&pipeline.kept.sieve);
            let admit = move |keys: &mut Authorizer, it: Copies| {
                it.admit(source, epoch, keys, &numbering).sifted_by(&sieve)
            };
            (self.weight, self.copies_count) = (self.weight + weight, self.copies_count + 1);
            if is_direct {
                let taken = admit(&mut self.lane.lock(), decode());
                self.hand_on(taken, weight, pipeline);
            } else {
                self.under_way.push_back((self.lane.ask_after(decode, admit), weight));
            }
        }
    }

    /// If it can take more blocks: the last of those that have yet to come out, or 0 if none has.
    pub fn room_for_copies(&self) -> Option<LogIndex> {
        match self.copies_count {
            0 => Some(LogIndex(0)),
            1..=COPIES_MAX => self.copied_through,
            _ => None,
        }
    }

    /// The last entry that it was given, by itself or in a block.
    pub fn last(&self) -> LogIndex {
        self.last
    }

    /// Roughly how many transactions it holds.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Forgets all that it holds, as the pipeline is being replaced. Jobs that are under way change only the old one's registry.
    pub fn clear(&mut self) {
        self.received.clear();
        self.under_way.clear();
        self.copied.clear();
        (self.weight, self.copies_count, self.last) = (0, 0, LogIndex(0));
    }

    /// Gives the pipeline the batches that are admitted, and begins more. True if there were any for the pipeline.
    pub fn feed(&mut self, pipeline: &mut Pipeline, workers: &Workers, now: Time) -> bool {
        let before = self.weight;
        self.collect(pipeline);
        if self.under_way.is_empty() && !workers.pay_for(self.weight) {
            for _ in 0..OWN_BATCHES_MAX {
                let Some((batch, weight)) = self.next_batch() else { break };
                let taken =
                    Decoded::of(batch, &pipeline.kept.sieve).admit(&self.lane.lock(), &pipeline.numbering);
                self.hand_on(taken, weight, pipeline);
            }
        } else if !self.received.is_empty() {
            let is_due = !workers.is_busy || now >= self.next_batch_at;
            while self.under_way.len() < UNDER_WAY_MAX
                && (is_due || self.has_full_batch())
                && let Some((batch, weight)) = self.next_batch()
            {
                let numbering = Arc::clone(&pipeline.numbering);
                let [sieve, same] = [(); 2].map(|()| Arc::clone(&pipeline.kept.sieve));
                let admit =
                    move |keys: &mut Authorizer, it: Decoded| it.admit(keys, &numbering).sifted_by(&same);
                self.under_way
                    .push_back((self.lane.ask_after(move || Decoded::of(batch, &sieve), admit), weight));
                self.next_batch_at = now + BATCH_GAP;
            }
            workers.scheduler().share();
        }
        self.weight < before
    }

    /// When it must next be fed, unless a worker is done sooner.
    pub fn due(&self) -> Time {
        let may_begin = !self.received.is_empty() && self.under_way.len() < UNDER_WAY_MAX;
        if may_begin { self.next_batch_at } else { Time::MAX }
    }

    fn has_full_batch(&self) -> bool {
        self.weight - self.under_way.iter().map(|&(_, weight)| weight).sum::<usize>() >= BATCH_WEIGHT
    }

    /// Gives the pipeline all that is under way, so that the registry is as of its last entry. With the keys that this
    /// returns, the caller may then admit entries itself.
    pub fn drain(&mut self, pipeline: &mut Pipeline) -> Guard<'_, Authorizer> {
        while let Some((ticket, weight)) = self.under_way.pop_front() {
            self.hand_on(ticket.wait(), weight, pipeline);
        }
        self.lane.lock()
    }

    fn collect(&mut self, pipeline: &mut Pipeline) {
        while let Some((ticket, weight)) = self.under_way.front()
            && let Some(taken) = ticket.try_take()
        {
            self.hand_on(taken, *weight, pipeline);
            self.under_way.pop_front();
        }
    }

    fn hand_on(&mut self, taken: Taken, weight: usize, to: &mut Pipeline) {
        let Taken { entries, transactions, sifted, copied, failure } = taken;
        self.weight -= weight;
        self.copies_count -= usize::from(copied.is_some());
        self.copied.extend(copied);
        self.fail(failure);
        to.append(entries, transactions, sifted);
    }

    fn fail(&mut self, failure: Option<Fatal>) {
        self.failure = self.failure.take().or(failure);
    }

    fn next_batch(&mut self) -> Option<(Vec<(LogIndex, EncodedEntry)>, usize)> {
        next_batch(&mut self.received, |(_, entry)| weight(entry.size_bytes()), BATCH_WEIGHT)
    }
}

/// The first items, up to the one that brings them to the `wanted` weight, and their weight.
fn next_batch<T>(
    items: &mut VecDeque<T>,
    weight_of: impl Fn(&T) -> usize,
    wanted: usize,
) -> Option<(Vec<T>, usize)> {
    let (mut batch, mut weight) = (Vec::new(), 0);
    while let Some(item) = items.pop_front_if(|_| weight < wanted) {
        weight += weight_of(&item);
        batch.push(item);
    }
    (weight > 0).then_some((batch, weight))
}

impl Taken {
    fn sifted_by(mut self, sieve: &Sieve) -> Self {
        self.sifted.get_or_insert_with(|| sieve.sift(&self.transactions));
        self
    }
}

impl Decoded {
    fn of(batch: Vec<(LogIndex, EncodedEntry)>, sieve: &Sieve) -> Self {
        let mut entries = Vec::with_capacity(batch.len());
        let decode =
            |(index, entry): (_, EncodedEntry)| entry.decode().map(|entry| entries.push((index, entry)));
        let failure = batch.into_iter().try_for_each(decode).err();
        let requests = entries.iter().flat_map(|(_, entry)| entry.command.requests());
        let mut transactions = Vec::with_capacity(requests.clone().map(length_of).sum());
        let requests = Vec::from_iter(requests.map(|request| {
            let before = transactions.len();
            let examined = Examined::of(request, |it| transactions.push(it));
            (transactions.len() - before, examined)
        }));
        Self { entries, sifted: sieve.sift(&transactions), transactions, requests, failure }
    }

    fn admit(self, keys: &Authorizer, numbering: &Mutex<Numbering>) -> Taken {
        let mut taken = Taken { transactions: self.transactions, failure: self.failure, ..Taken::default() };
        let (mut requests, mut read, mut kept) = (&self.requests[..], 0, 0);
        for (index, LogEntry { link, mut command }) in self.entries {
            let own = requests.split_off(..command.requests().len()).expect("each request is examined");
            let credentials = Credentials::take(&mut command, own.iter().map(|request| request.1).collect());
            // The node's thread answers reads of the registry between two entries.
            let mut numbering = numbering.lock();
            let position = numbering.registry.position();
            let link = link.unwrap_or(Link::unchanged(position.hash));
            // A block may have brought the entry meanwhile.
            let admitted = (index == position.index.next()).then(|| {
                NumberedEntry::admit(&mut numbering.admission(keys), index, link, command, Some(credentials))
            });
            MutexGuard::unlock_fair(numbering);
            let entry = admitted.and_then(|it| {
                it.map_err(|fork| taken.failure = Some(fork.met_in("the sequencers' log"))).ok()
            });
            let mut are_sequenced = entry.iter().flat_map(|entry| entry.admitted.are_sequenced());
            for &(length, _) in own {
                if are_sequenced.next() == Some(true) {
                    if kept < read {
                        (0..length).for_each(|place| taken.transactions.swap(kept + place, read + place));
                    }
                    kept += length;
                }
                read += length;
            }
            drop(are_sequenced);
            taken.entries.extend(entry);
        }
        taken.sifted = (kept == read).then_some(self.sifted);
        taken.transactions.truncate(kept);
        taken
    }
}

/// Roughly how much work an entry or a block is, in transactions.
fn weight(size_bytes: usize) -> usize {
    1 + size_bytes / WEIGHT_BYTES
}

/// The most transactions that a request can turn out to have.
fn length_of(request: &Request) -> usize {
    let Request::Submit { transactions, .. } = request else { return 0 };
    // Nothing has checked the count yet, and each transaction takes at least a byte.
    transactions.len().min(transactions.bytes().len()).min(REQUEST_TRANSACTIONS_MAX)
}
