//! Committed entries on their way into the pipeline, where they are given their sequence numbers.
//!
//! Each is first *examined*, which decodes its requests and needs no state, and then *admitted* in the log's order,
//! which checks each request against its API key and its stream. Both are handed out as jobs, so that a busy resolver
//! can have them done beside the serial pass.

use std::collections::VecDeque;

use keelhaul_clearing::{Demands, FeatureLevel, Transaction};
use keelhaul_engine::{Job, STEP_MAX};
use keelhaul_protocol::{
    api::REQUEST_TRANSACTIONS_MAX,
    chain::{Fork, Link},
    keys::Keyring,
    log::{Command, LogEntry, LogIndex, Request},
    timing::log_limited,
};
use keelhaul_sequencing::{Authorizer, Registry, Submitter};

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
    authorizer: Authorizer,
    pub requests_unauthorized: u64,
    /// Where the log turned out not to continue this resolver's history. Nothing beyond that is admitted.
    pub fork: Option<Fork>,
}

struct Waiting {
    index: LogIndex,
    link: Option<Link>,
    command: Command,
    /// How much work it is: 1 for each transaction, and [`REQUEST_WEIGHT`] for each request.
    weight: usize,
    /// Once it is examined, who could have made each request.
    submitters: Vec<Submitter>,
    /// And its requests, as each job decoded them.
    decoded: Vec<Decoded>,
}

#[derive(Clone, Default)]
struct Decoded {
    transactions: Vec<Transaction>,
    /// How many of those each request has, and what it needs.
    requests: Vec<(usize, Demands)>,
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
            let (weight, count) = (weight(&command), command.requests().len());
            let (submitters, decoded) = (vec![Submitter::Nobody; count], Vec::new());
            self.weight += weight;
            self.received.push_back(Waiting { index, link, command, weight, submitters, decoded });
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
        let (authorizer, unauthorized) = (&mut self.authorizer, &mut self.requests_unauthorized);
        let (fork, weight) = (&mut self.fork, examined.iter().map(|entry| entry.weight).sum());
        self.weight -= weight;
        let admit = move || {
            for Waiting { index, link, mut command, mut submitters, decoded, .. } in examined {
                // A block may have brought the entry meanwhile.
                if index == registry.position().index.next() {
                    let requests = decoded.iter().flat_map(|part| &part.requests);
                    for (submitter, (_, demands)) in submitters.iter_mut().zip(requests) {
                        *submitter = registry.within_level(*submitter, demands, *level);
                    }
                    *unauthorized += authorize(authorizer, &mut command, &submitters, registry);
                    let link = link.unwrap_or(Link::unchanged(registry.position().hash));
                    match NumberedEntry::admit(registry, index, link, command) {
                        Ok(entry) => taken.push(entry, decoded, level),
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
        for Waiting { command, weight, submitters, decoded, .. } in &mut self.examined {
            let (count, weight) = (submitters.len(), *weight);
            let length = (count * JOB_WEIGHT / weight).max(1);
            decoded.resize(count.div_ceil(length), Decoded::default());
            let found = submitters.chunks_mut(length).zip(decoded);
            for (requests, (submitters, decoded)) in command.requests().chunks(length).zip(found) {
                jobs.push(Job::new(weight * requests.len() / count, move || {
                    decoded.transactions.reserve_exact(requests.iter().map(length_of).sum());
                    decoded.requests.reserve_exact(requests.len());
                    for (request, submitter) in requests.iter().zip(submitters) {
                        let (before, mut demands) = (decoded.transactions.len(), Demands::default());
                        *submitter = Submitter::of(request, |transaction| {
                            demands.add(&transaction);
                            decoded.transactions.push(transaction);
                        });
                        decoded.requests.push((decoded.transactions.len() - before, demands));
                    }
                }));
            }
        }
        jobs
    }
}

impl Taken {
    fn push(&mut self, entry: NumberedEntry, decoded: Vec<Decoded>, level: &mut FeatureLevel) {
        let mut are_sequenced = entry.admitted.are_sequenced();
        for Decoded { mut transactions, requests } in decoded {
            let (mut read, mut kept) = (0, 0);
            for ((length, demands), is_sequenced) in requests.into_iter().zip(&mut are_sequenced) {
                if is_sequenced {
                    *level = demands.raised.max(*level);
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

/// Replaces every request that its key did not allow, and says how many those were.
fn authorize(
    authorizer: &Authorizer,
    command: &mut Command,
    submitters: &[Submitter],
    registry: &Registry,
) -> u64 {
    let Command::Bundle(bundle) = command else { return 0 };
    let (replaced, gateway) = (authorizer.authorize(bundle, submitters, registry), bundle.channel.gateway);
    if replaced > 0 {
        log_limited!(warn, %gateway, replaced, "left out requests that their keys did not allow, or that need a feature level which the venue has yet to activate: a key has just ended, or the gateway lies");
    }
    replaced as u64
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
