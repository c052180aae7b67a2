//! Committed entries on their way into the pipeline, where they are given their sequence numbers.
//!
//! Each is first *examined*, which decodes its requests and needs no state, and then *admitted* in the log's order,
//! which checks each request against its API key and its stream. Both are handed out as jobs, so that a busy resolver
//! can have them done beside the serial pass.

use std::collections::VecDeque;

use keelhaul_clearing::Transaction;
use keelhaul_engine::{Job, STEP_MAX};
use keelhaul_protocol::{
    Time,
    api::REQUEST_TRANSACTIONS_MAX,
    chain::{Fork, Link},
    keys::Keyring,
    log::{Command, LogEntry, LogIndex, Request},
    results::Disposition,
    timing::LogLimiter,
};
use keelhaul_sequencing::{Admitted, Authorizer, Registry, Submitter};

use crate::entry::NumberedEntry;

/// How much is examined in one round of jobs. It is more than a step executes, so that execution does not run dry.
const ROUND_WEIGHT: usize = STEP_MAX * 3 / 2;
/// About so much is examined by one worker in one go.
const JOB_WEIGHT: usize = 1024;
/// Admitting a request takes about as long as the serial pass does over so many transactions.
const REQUEST_WEIGHT: usize = 8;

pub(crate) struct Intake {
    received: VecDeque<Waiting>,
    /// Entries that are ready to be admitted. They come before the received ones.
    examined: Vec<Waiting>,
    /// The total weight of both lists.
    weight: usize,
    key_check: KeyCheck,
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
    decoded: Vec<Vec<Transaction>>,
}

/// What a round of jobs admitted.
#[derive(Default)]
pub(crate) struct Taken {
    pub entries: Vec<NumberedEntry>,
    /// The transactions of each of their requests that was given sequence numbers.
    pub transactions: Vec<Vec<Transaction>>,
}

struct KeyCheck {
    authorizer: Authorizer,
    requests_unauthorized: u64,
    log: LogLimiter,
}

impl Intake {
    pub fn new(initial_keys: Keyring) -> Self {
        let authorizer = Authorizer::new(initial_keys);
        let key_check = KeyCheck { authorizer, requests_unauthorized: 0, log: LogLimiter::default() };
        Self { received: VecDeque::new(), examined: Vec::new(), weight: 0, key_check, fork: None }
    }

    /// Takes entries that follow [`Self::last`].
    pub fn push(&mut self, entries: Vec<(LogIndex, LogEntry)>) {
        for (index, LogEntry { link, command }) in entries {
            let (weight, count) = (weight(&command), requests(&command).len());
            let (submitters, decoded) = (vec![Submitter::Nobody; count], vec![Vec::new(); count]);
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

    pub fn requests_unauthorized(&self) -> u64 {
        self.key_check.requests_unauthorized
    }

    /// One round of jobs, all of which must be done. They admit what the last round examined, and examine some more.
    pub fn jobs<'a>(
        &'a mut self,
        registry: &'a mut Registry,
        taken: &'a mut Taken,
        now: Time,
    ) -> Vec<Job<'a>> {
        let mut jobs = Vec::new();
        let (examined, key_check) = (std::mem::take(&mut self.examined), &mut self.key_check);
        let (fork, weight) = (&mut self.fork, examined.iter().map(|entry| entry.weight).sum());
        self.weight -= weight;
        let admit = move || {
            for Waiting { index, link, command, submitters, decoded, .. } in examined {
                // A block may have brought the entry meanwhile.
                if index == registry.position().index.next() {
                    let command = key_check.authorize(command, &submitters, registry, now);
                    let link = link.unwrap_or(Link::unchanged(registry.position().hash));
                    match NumberedEntry::admit(registry, index, link, command) {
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
        for Waiting { command, weight, submitters, decoded, .. } in &mut self.examined {
            let (count, weight) = (submitters.len(), *weight);
            let length = (count * JOB_WEIGHT / weight).max(1);
            let found = submitters.chunks_mut(length).zip(decoded.chunks_mut(length));
            for (requests, (submitters, decoded)) in requests(command).chunks(length).zip(found) {
                jobs.push(Job::new(weight * requests.len() / count, move || {
                    for ((request, submitter), decoded) in requests.iter().zip(submitters).zip(decoded) {
                        decoded.reserve_exact(length_of(request));
                        *submitter = Submitter::of(request, |transaction| decoded.push(transaction));
                    }
                }));
            }
        }
        jobs
    }
}

impl Taken {
    fn push(&mut self, entry: NumberedEntry, decoded: Vec<Vec<Transaction>>) {
        if let Admitted::Bundle(dispositions) = &entry.admitted {
            let is_sequenced = |(_, it): &(_, &Disposition)| matches!(it, Disposition::Sequenced { .. });
            self.transactions
                .extend(decoded.into_iter().zip(dispositions).filter(is_sequenced).map(|it| it.0));
        }
        self.entries.push(entry);
    }
}

impl KeyCheck {
    /// Replaces every request that its key did not allow.
    fn authorize(
        &mut self,
        command: Command,
        submitters: &[Submitter],
        registry: &Registry,
        now: Time,
    ) -> Command {
        let Command::Bundle(mut bundle) = command else { return command };
        let replaced = self.authorizer.authorize(&mut bundle, submitters, registry);
        self.requests_unauthorized += replaced as u64;
        if replaced > 0
            && let Some(suppressed) = self.log.admit(now)
        {
            tracing::warn!(
                gateway = %bundle.channel.gateway,
                replaced,
                suppressed,
                "left out requests that their keys did not allow: a key has just ended, or the gateway lies"
            );
        }
        Command::Bundle(bundle)
    }
}

/// The requests that have yet to be checked against their keys.
fn requests(command: &Command) -> &[Request] {
    if let Command::Bundle(bundle) = command { &bundle.requests } else { &[] }
}

fn weight(command: &Command) -> usize {
    1 + requests(command).iter().map(|request| REQUEST_WEIGHT + length_of(request)).sum::<usize>()
}

/// The most transactions that a request can turn out to have.
fn length_of(request: &Request) -> usize {
    let Request::Submit { transactions, .. } = request else { return 0 };
    // Nothing has checked the count yet, and each transaction takes at least a byte.
    transactions.len().min(transactions.bytes().len()).min(REQUEST_TRANSACTIONS_MAX)
}
