//! Committed entries on their way into the pipeline, where they are given their sequence numbers.
//!
//! They go in batches. Any worker *examines* a batch, which decodes its requests and needs no state. One lane then *admits*
//! the batches in the log's order, which checks each request against its API key and its stream. Both run ahead of the
//! node's thread, which only collects what comes out. While little waits, it does both itself, and wakes nobody.

use std::{collections::VecDeque, sync::Arc};

use keelhaul_clearing::{FeatureLevel, Transaction};
use keelhaul_engine::{Guard, Lane, Scheduler, Ticket, Workers};
use keelhaul_protocol::{
    api::REQUEST_TRANSACTIONS_MAX,
    chain::{Fork, Link},
    keys::Keyring,
    log::{Command, LogEntry, LogIndex, Request},
};
use keelhaul_sequencing::{Admission, Authorizer, Credentials, Examined, Registry};
use parking_lot::{Mutex, MutexGuard};

use crate::{entry::NumberedEntry, pipeline::Pipeline};

/// A batch ends with the entry that brings it to this weight. It takes several times as long as waking a worker does.
const BATCH_WEIGHT: usize = 2048;
/// Enough for the workers while the node's thread is in a long step. A strike waits for all of them.
const UNDER_WAY_MAX: usize = 32;
/// The node's thread does so many itself between two steps, which is more than a step executes.
const OWN_BATCHES_MAX: usize = 8;
/// Admitting a request takes about as long as the serial pass does over so many transactions.
const REQUEST_WEIGHT: usize = 8;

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
    received: VecDeque<Waiting>,
    /// The batches that the workers have, each with its weight. They come before the received entries.
    under_way: VecDeque<(Ticket<Taken>, usize)>,
    /// The total weight of both lists.
    weight: usize,
    last: LogIndex,
    lane: Lane<Authorizer>,
    /// Where the log turned out not to continue this resolver's history. Nothing beyond that is admitted.
    pub fork: Option<Fork>,
}

struct Waiting {
    index: LogIndex,
    entry: LogEntry,
    /// How much work it is: 1 for each transaction, and [`REQUEST_WEIGHT`] for each request.
    weight: usize,
}

/// A batch that is examined.
struct Decoded {
    entries: Vec<Waiting>,
    transactions: Vec<Transaction>,
    /// How many of those each request has, and what it needs.
    requests: Vec<(usize, Examined)>,
}

/// A batch that is admitted.
struct Taken {
    entries: Vec<NumberedEntry>,
    /// Their transactions that were given sequence numbers.
    transactions: Vec<Transaction>,
    fork: Option<Fork>,
}

impl Intake {
    pub fn new(initial_keys: Keyring, scheduler: &Scheduler) -> Self {
        Self {
            received: VecDeque::new(),
            under_way: VecDeque::new(),
            weight: 0,
            last: LogIndex(0),
            lane: scheduler.lane(Authorizer::new(initial_keys)),
            fork: None,
        }
    }

    /// Takes entries that follow [`Self::last`].
    pub fn push(&mut self, entries: Vec<(LogIndex, LogEntry)>) {
        for (index, entry) in entries {
            let weight = weight(&entry.command);
            (self.weight, self.last) = (self.weight + weight, index);
            self.received.push_back(Waiting { index, entry, weight });
        }
    }

    /// The last entry that it was given.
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
        (self.weight, self.last) = (0, LogIndex(0));
    }

    /// Gives the pipeline the batches that are admitted, and begins more. True if there were any for the pipeline.
    pub fn feed(&mut self, pipeline: &mut Pipeline, workers: &Workers) -> bool {
        let before = self.weight;
        self.collect(pipeline);
        if self.under_way.is_empty() && !workers.pay_for(self.weight) {
            for _ in 0..OWN_BATCHES_MAX {
                let Some((batch, weight)) = self.next_batch() else { break };
                let taken = Decoded::of(batch).admit(&self.lane.lock(), &pipeline.numbering);
                self.hand_on(taken, weight, pipeline);
            }
        } else if !self.received.is_empty() {
            while self.under_way.len() < UNDER_WAY_MAX
                && let Some((batch, weight)) = self.next_batch()
            {
                let numbering = Arc::clone(&pipeline.numbering);
                let admit = move |keys: &mut Authorizer, decoded: Decoded| decoded.admit(keys, &numbering);
                self.under_way.push_back((self.lane.ask_after(|| Decoded::of(batch), admit), weight));
            }
            workers.scheduler().share();
        }
        self.weight < before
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

    fn hand_on(&mut self, Taken { entries, transactions, fork }: Taken, weight: usize, to: &mut Pipeline) {
        (self.weight, self.fork) = (self.weight - weight, self.fork.or(fork));
        to.append(entries, transactions);
    }

    fn next_batch(&mut self) -> Option<(Vec<Waiting>, usize)> {
        let (mut batch, mut weight) = (Vec::new(), 0);
        while let Some(entry) = self.received.pop_front_if(|_| weight < BATCH_WEIGHT) {
            weight += entry.weight;
            batch.push(entry);
        }
        (weight > 0).then_some((batch, weight))
    }
}

impl Decoded {
    fn of(entries: Vec<Waiting>) -> Self {
        let requests = entries.iter().flat_map(|waiting| waiting.entry.command.requests());
        let mut transactions = Vec::with_capacity(requests.clone().map(length_of).sum());
        let requests = Vec::from_iter(requests.map(|request| {
            let before = transactions.len();
            let examined = Examined::of(request, |it| transactions.push(it));
            (transactions.len() - before, examined)
        }));
        Self { entries, transactions, requests }
    }

    fn admit(self, keys: &Authorizer, numbering: &Mutex<Numbering>) -> Taken {
        let mut taken = Taken { entries: Vec::new(), transactions: self.transactions, fork: None };
        let (mut requests, mut read, mut kept) = (&self.requests[..], 0, 0);
        for Waiting { index, entry: LogEntry { link, mut command }, .. } in self.entries {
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
            let entry = admitted.and_then(|it| it.map_err(|fork| taken.fork = Some(fork)).ok());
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
        taken.transactions.truncate(kept);
        taken
    }
}

fn weight(command: &Command) -> usize {
    1 + command.requests().iter().map(|request| REQUEST_WEIGHT + length_of(request)).sum::<usize>()
}

/// The most transactions that a request can turn out to have.
fn length_of(request: &Request) -> usize {
    let Request::Submit { transactions, .. } = request else { return 0 };
    // Nothing has checked the count yet, and each transaction takes at least a byte.
    transactions.len().min(transactions.bytes().len()).min(REQUEST_TRANSACTIONS_MAX)
}
