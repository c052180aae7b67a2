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
    /// And each request's transactions.
    decoded: Vec<Decoded>,
}

#[derive(Clone, Default)]
struct Decoded {
    transactions: Vec<Transaction>,
    demands: Demands,
}

/// What a round of jobs admitted.
#[derive(Default)]
pub(crate) struct Taken {
    pub entries: Vec<NumberedEntry>,
    /// The transactions of each of their requests that was given sequence numbers.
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
            let (submitters, decoded) = (vec![Submitter::Nobody; count], vec![Decoded::default(); count]);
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
        let (authorizer, unauthorized) = (&self.authorizer, &mut self.requests_unauthorized);
        let (fork, weight) = (&mut self.fork, examined.iter().map(|entry| entry.weight).sum());
        self.weight -= weight;
        let admit = move || {
            for Waiting { index, link, mut command, mut submitters, decoded, .. } in examined {
                // A block may have brought the entry meanwhile.
                if index == registry.position().index.next() {
                    for (submitter, Decoded { demands, .. }) in submitters.iter_mut().zip(&decoded) {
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
            let found = submitters.chunks_mut(length).zip(decoded.chunks_mut(length));
            for (requests, (submitters, decoded)) in command.requests().chunks(length).zip(found) {
                jobs.push(Job::new(weight * requests.len() / count, move || {
                    for ((request, submitter), decoded) in requests.iter().zip(submitters).zip(decoded) {
                        decoded.transactions.reserve_exact(length_of(request));
                        *submitter = Submitter::of(request, |transaction| {
                            decoded.demands.add(&transaction);
                            decoded.transactions.push(transaction);
                        });
                    }
                }));
            }
        }
        jobs
    }
}

impl Taken {
    fn push(&mut self, entry: NumberedEntry, decoded: Vec<Decoded>, level: &mut FeatureLevel) {
        let requests = decoded.into_iter().zip(entry.admitted.are_sequenced());
        for (request, _) in requests.filter(|&(_, is_sequenced)| is_sequenced) {
            *level = request.demands.raised.max(*level);
            self.transactions.push(request.transactions);
        }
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
