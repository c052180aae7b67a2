//! Requests whose stream numbers were used before.
//!
//! The log says only that the numbers are taken. An archive knows for what, and if it was for the same transactions,
//! their original results are the answer. A duplicate costs the log almost nothing, so admission lets many through.
//! But each has an archive read its disk, and all brokers share the archives, so each broker's lookups are bounded.

use std::collections::BTreeMap;

use keelhaul_clearing::{BrokerId, Packed, Seq};
use keelhaul_protocol::{
    Time,
    api::{Code, Failure},
    archive::{Lookup, LookupResult, TransactionRange},
    history::{ExecutedBundle, Reference},
};

use crate::{
    call::{Submission, numbered},
    job::{Job, Task},
};

/// Several times what a client has in doubt when its gateway dies.
const WEIGHT_MAX: usize = 1_024;
/// Once all brokers' lookups weigh this much, a request that is about to be refused is looked up only if its broker has
/// hardly any lookups. Otherwise a flood of refusals would become a flood of reads, and overwhelm the resolvers.
const CROWDED_WEIGHT: usize = 2 * WEIGHT_MAX;
const CROWDED_WEIGHT_EACH: usize = 2;
/// A request weighs 1, and 1 more for each so many bytes: what an archive reads at a time.
const WEIGHT_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct DuplicateLookups {
    weights: BTreeMap<BrokerId, usize>,
    total_weight: usize,
    pub begun: u64,
}

impl DuplicateLookups {
    /// Whether a lookup may begin. If so, it must be ended later. The venue may speak for all brokers at once.
    pub fn begin(&mut self, submission: &Submission) -> bool {
        let held = self.weights.entry(submission.broker).or_default();
        let has_room = *held < WEIGHT_MAX || submission.broker == BrokerId::VENUE;
        if has_room {
            *held += weight(submission);
            self.total_weight += weight(submission);
            self.begun += 1;
        }
        has_room
    }

    /// As [`Self::begin`], for a request that is about to be refused and is not known to be a duplicate.
    pub fn begin_for_refusal(&mut self, submission: &Submission) -> bool {
        let held = self.weights.get(&submission.broker).copied().unwrap_or(0);
        (self.total_weight < CROWDED_WEIGHT || held < CROWDED_WEIGHT_EACH) && self.begin(submission)
    }

    pub fn end(&mut self, submission: &Submission) {
        self.total_weight -= weight(submission);
        *self.weights.get_mut(&submission.broker).expect("the lookup was begun") -= weight(submission);
    }
}

fn weight(submission: &Submission) -> usize {
    1 + submission.transactions.bytes().len() / WEIGHT_BYTES
}

/// Compares a job with what an archive says that its numbers were used for. If they agree, the transactions that
/// were applied before leave the job, and their results are kept in it. Any that remain are new.
pub(crate) fn match_original<Ticket>(
    job: &mut Job<Ticket>,
    next: u64,
    result: LookupResult,
) -> Result<(), Failure> {
    let Task::Submit { submission, original_results } = &mut job.task else {
        panic!("only a submission can be a duplicate")
    };
    // If all that is pruned was there before this attempt, then this attempt did not use the numbers.
    job.is_in_doubt &= !matches!(result, LookupResult::Pruned(kept) if kept.0 <= job.arrived_after.0 + 1);
    let LookupResult::StreamRange(runs) = result else {
        return Err(job.unless_in_doubt(beyond_comparison(next)));
    };
    if !runs.iter().all(|run| strip(submission, run)) {
        return Err(conflict(next));
    }
    original_results.extend(runs.iter().flat_map(|run| numbered(run.first, run.outcomes.iter())));
    Ok(())
}

fn conflict(next: u64) -> Failure {
    Code::StreamConflict.because("these numbers were used for other transactions").with_next(next)
}

pub(crate) fn beyond_comparison(next: u64) -> Failure {
    let message = "these numbers were used long ago, and the store cannot now say for what: if these transactions \
                   are new, they were not applied, so send them again from `next`";
    Code::AlreadyApplied.because(message).with_next(next)
}

/// Compares a request with the store, which keeps all history, once the archives have pruned its numbers. Otherwise a
/// broker that has lost count would be told that a new payment was already applied.
pub(crate) struct StoreComparison {
    /// The first number that is not compared yet.
    number: u64,
    /// The number that the stream expects.
    pub next: u64,
    pub deadline: Time,
}

impl StoreComparison {
    pub fn new(submission: &Submission, next: u64, deadline: Time) -> Self {
        Self { number: submission.stream.as_ref().map_or(next, |&(_, first)| first), next, deadline }
    }

    /// Takes the answer to the last lookup, and gives the next lookup or the verdict.
    pub fn step(&mut self, submission: &Submission, found: Option<LookupResult>) -> Result<Lookup, Failure> {
        let (stream, first) =
            submission.stream.as_ref().expect("only a request on a stream can be a duplicate");
        let end = self.next.min(first + submission.transactions.len() as u64);
        match found {
            None => {}
            Some(LookupResult::Reference(Some(from))) => {
                return Ok(Lookup::Entries { from, limit: (end - self.number) as u32, min_seq: from });
            }
            Some(LookupResult::Entries(bundles)) => {
                let before = self.number;
                let mut offered = submission.transactions.iter().skip((self.number - first) as usize);
                for entry in bundles.iter().flat_map(ExecutedBundle::entries) {
                    let wanted =
                        Reference { broker: stream.broker, stream: &stream.name, number: self.number };
                    if self.number == end || entry.reference != Some(wanted) {
                        continue;
                    }
                    if offered.next() != Some(entry.transaction) {
                        return Err(conflict(self.next));
                    }
                    self.number += 1;
                }
                if self.number == before {
                    return Err(beyond_comparison(self.next));
                }
            }
            Some(_) => return Err(beyond_comparison(self.next)),
        }
        if self.number == end {
            let message = "the transactions with numbers before `next` were applied long ago: look up their results \
                           by stream and number";
            return Err(Code::AlreadyApplied.because(message).with_next(self.next));
        }
        // The stream's later numbers may be anywhere further on.
        Ok(Lookup::Reference { stream: stream.clone(), number: self.number, min_seq: Seq(0) })
    }
}

/// Takes a run's transactions off the front of a submission, if that is what it begins with. Encodings are
/// canonical and delimit themselves, so equal bytes are equal transactions.
fn strip(submission: &mut Submission, run: &TransactionRange) -> bool {
    let (offered, used) = (&submission.transactions, &run.transactions);
    let is_prefix = offered.bytes().starts_with(used.bytes());
    if is_prefix {
        let rest = offered.bytes().slice(used.bytes().len()..);
        submission.transactions = Packed::from_parts((offered.len() - used.len()) as u32, rest);
        if let Some((_, first)) = &mut submission.stream {
            *first += used.len() as u64;
        }
    }
    is_prefix
}

#[test]
fn a_flood_of_refusals_makes_few_lookups_and_leaves_every_broker_some() {
    let of = |broker| Submission {
        broker: BrokerId(broker),
        key: keelhaul_protocol::keys::KeyProof::of("key"),
        stream: None,
        transactions: Packed::default(),
        wants_legs: false,
    };
    let mut lookups = DuplicateLookups::default();
    let begun = (0..200_000u32).filter(|&count| lookups.begin_for_refusal(&of((count % 200) as u16))).count();
    assert_eq!(begun, CROWDED_WEIGHT);
    assert!(lookups.begin_for_refusal(&of(200)), "a broker that has none still gets one");
    assert!(lookups.begin(&of(1)), "so does a known repeat");
}
