//! Committed entries on their way into the pipeline, where they are given their sequence numbers.
//!
//! Each is first *examined*, which decodes its requests and needs no state, and then *admitted* in the log's order,
//! which checks each request against its API key and its stream. Both are handed out as jobs, so that a busy resolver
//! can have them done beside the serial pass.

use std::collections::VecDeque;

use keelhaul_clearing::{FeatureLevel, Transaction};
use keelhaul_engine::{Job, STEP_MAX};
use keelhaul_protocol::{
    api::REQUEST_TRANSACTIONS_MAX,
    chain::{Fork, Link},
    keys::Keyring,
    log::{Command, LogEntry, LogIndex, Request},
};
use keelhaul_sequencing::{Admission, Authorizer, Credentials, Examined, Registry};

use crate::entry::NumberedEntry;

/// How much is examined in one round of jobs. It is more than a step executes, so that execution does not run dry.
const ROUND_WEIGHT: usize = STEP_MAX * 3 / 2;
/// About so much is examined by one worker in one go.
const JOB_WEIGHT: usize = 1024;
/// Admitting a request takes about as long as the serial pass does over so many transactions.
const REQUEST_WEIGHT: usize = 8;

#[derive(Default)]
pub(crate) struct Intake {
    received: VecDeque<Waiting>,
    /// Entries that are ready to be admitted. They come before the received ones.
    examined: Vec<Waiting>,
    /// The total weight of both lists.
    weight: usize,
    pub authorizer: Authorizer,
    /// Where the log turned out not to continue this resolver's history. Nothing beyond that is admitted.
    pub fork: Option<Fork>,
}

struct Waiting {
    index: LogIndex,
    link: Option<Link>,
    command: Command,
    /// How much work it is: 1 for each transaction, and [`REQUEST_WEIGHT`] for each request.
    weight: usize,
    /// Once it is examined, its requests, as each job decoded them.
    decoded: Vec<Decoded>,
}

#[derive(Clone, Default)]
struct Decoded {
    transactions: Vec<Transaction>,
    /// How many of those each request has, and what it needs.
    requests: Vec<(usize, Examined)>,
}

/// What a round of jobs admitted.
#[derive(Default)]
pub(crate) struct Taken {
    pub entries: Vec<NumberedEntry>,
    /// Their transactions that were given sequence numbers, in a few lists.
    pub transactions: Vec<Vec<Transaction>>,
}

impl Intake {
    pub fn new(initial_keys: Keyring) -> Self {
        Self { authorizer: Authorizer::new(initial_keys), ..Self::default() }
    }

    /// Takes entries that follow [`Self::last`].
    pub fn push(&mut self, entries: Vec<(LogIndex, LogEntry)>) {
        for (index, LogEntry { link, command }) in entries {
            let weight = weight(&command);
            self.weight += weight;
            self.received.push_back(Waiting { index, link, command, weight, decoded: Vec::new() });
        }
    }

    /// The last entry that it holds.
    pub fn last(&self) -> Option<LogIndex> {
        self.received.back().or(self.examined.last()).map(|entry| entry.index)
    }

    /// Roughly how many transactions it holds.
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn clear(&mut self) {
        self.received.clear();
        self.examined.clear();
        self.weight = 0;
    }

    /// One round of jobs, all of which must be done. They admit what the last round examined, and examine some more.
    pub fn jobs<'a>(
        &'a mut self,
        registry: &'a mut Registry,
        level: &'a mut FeatureLevel,
        taken: &'a mut Taken,
    ) -> Vec<Job<'a>> {
        let mut jobs = Vec::new();
        let examined = std::mem::take(&mut self.examined);
        let keys = &mut self.authorizer;
        let (fork, weight) = (&mut self.fork, examined.iter().map(|entry| entry.weight).sum());
        self.weight -= weight;
        let admit = move || {
            let mut admission = Admission { keys, registry, level };
            for Waiting { index, link, mut command, decoded, .. } in examined {
                let position = admission.registry.position();
                // A block may have brought the entry meanwhile.
                if index == position.index.next() {
                    let examined = decoded.iter().flat_map(|part| &part.requests).map(|request| request.1);
                    let credentials = Credentials::take(&mut command, examined.collect());
                    let link = link.unwrap_or(Link::unchanged(position.hash));
                    match NumberedEntry::admit(&mut admission, index, link, command, Some(credentials)) {
                        Ok(entry) => taken.push(entry, decoded),
                        Err(found) => *fork = Some(found),
                    }
                }
            }
        };
        jobs.extend((weight > 0).then(|| Job::new(weight, admit)));
        let mut round_weight = 0;
        while round_weight < ROUND_WEIGHT
            && let Some(entry) = self.received.pop_front()
        {
            round_weight += entry.weight;
            self.examined.push(entry);
        }
        for Waiting { command, weight, decoded, .. } in &mut self.examined {
            let (count, weight) = (command.requests().len(), *weight);
            let length = (count * JOB_WEIGHT / weight).max(1);
            decoded.resize(count.div_ceil(length), Decoded::default());
            for (requests, decoded) in command.requests().chunks(length).zip(decoded) {
                jobs.push(Job::new(weight * requests.len() / count, move || {
                    decoded.transactions.reserve_exact(requests.iter().map(length_of).sum());
                    decoded.requests.reserve_exact(requests.len());
                    for request in requests {
                        let before = decoded.transactions.len();
                        let examined = Examined::of(request, |it| decoded.transactions.push(it));
                        decoded.requests.push((decoded.transactions.len() - before, examined));
                    }
                }));
            }
        }
        jobs
    }
}

impl Taken {
    fn push(&mut self, entry: NumberedEntry, decoded: Vec<Decoded>) {
        let mut are_sequenced = entry.admitted.are_sequenced();
        for Decoded { mut transactions, requests } in decoded {
            let (mut read, mut kept) = (0, 0);
            for ((length, _), is_sequenced) in requests.into_iter().zip(&mut are_sequenced) {
                if is_sequenced {
                    if kept < read {
                        (0..length).for_each(|place| transactions.swap(kept + place, read + place));
                    }
                    kept += length;
                }
                read += length;
            }
            transactions.truncate(kept);
            self.transactions.push(transactions);
        }
        drop(are_sequenced);
        self.entries.push(entry);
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
