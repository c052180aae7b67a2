//! Committed entries on their way into the pipeline, where they are given their sequence numbers.
//!
//! Each is first *examined*, which decodes its requests and needs no state, and then *admitted* in the log's order,
//! which checks each request against its API key and its stream. Both are handed out as jobs, so that a busy resolver
//! can have them done beside the serial pass.

use std::collections::VecDeque;

use keelhaul_engine::{Job, WAVE_MAX};
use keelhaul_protocol::{
    Time,
    chain::{Fork, Link},
    keys::Keyring,
    log::{Command, LogEntry, LogIndex, Request},
    timing::LogLimiter,
};
use keelhaul_sequencing::{Authorizer, Registry, Submitter};

use crate::entry::Entry;

/// How much is examined in one round of jobs. It is more than a wave, so that execution does not run dry.
const ROUND_WEIGHT: usize = WAVE_MAX * 3 / 2;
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
            let (weight, submitters) = (weight(&command), vec![Submitter::Nobody; requests(&command).len()]);
            self.weight += weight;
            self.received.push_back(Waiting { index, link, command, weight, submitters });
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
        admitted: &'a mut Vec<Entry>,
        now: Time,
    ) -> Vec<Job<'a>> {
        let mut jobs: Vec<Job> = Vec::new();
        let (examined, key_check) = (std::mem::take(&mut self.examined), &mut self.key_check);
        let fork = &mut self.fork;
        if !examined.is_empty() {
            self.weight -= examined.iter().map(|entry| entry.weight).sum::<usize>();
            jobs.push(Box::new(move || {
                for Waiting { index, link, command, submitters, .. } in examined {
                    // A block may have brought the entry meanwhile.
                    if index == registry.position().index.next() {
                        let command = key_check.authorize(command, &submitters, registry, now);
                        let link = link.unwrap_or(Link::unchanged(registry.position().hash));
                        match Entry::admit(registry, index, link, command) {
                            Ok(entry) => admitted.push(entry),
                            Err(found) => *fork = Some(found),
                        }
                    }
                }
            }));
        }
        let mut round_weight = 0;
        while round_weight < ROUND_WEIGHT
            && let Some(entry) = self.received.pop_front()
        {
            round_weight += entry.weight;
            self.examined.push(entry);
        }
        for Waiting { command, weight, submitters, .. } in &mut self.examined {
            let length = (submitters.len() * JOB_WEIGHT / *weight).max(1);
            for (requests, submitters) in requests(command).chunks(length).zip(submitters.chunks_mut(length))
            {
                jobs.push(Box::new(move || {
                    requests.iter().zip(submitters).for_each(|(request, it)| *it = Submitter::of(request));
                }));
            }
        }
        jobs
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
    let length = |request: &Request| match request {
        // Nothing has checked the count yet, and each transaction takes at least a byte.
        Request::Submit { transactions, .. } => transactions.len().min(transactions.bytes().len()),
        _ => 0,
    };
    1 + requests(command).iter().map(|request| REQUEST_WEIGHT + length(request)).sum::<usize>()
}
