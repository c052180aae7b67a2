//! Finding the original of a request whose id or stream numbers were used before, when no resolver remembers it.
//!
//! An archive says where the original is, and gives its entries from its files or from the store. If they hold the
//! same transactions, their results are the answer. A duplicate costs the log almost nothing, so admission lets many
//! through. But all brokers share the archives, so each broker's lookups are bounded.

use std::collections::BTreeMap;

use keelhaul_clearing::{BrokerId, Detail, NotesPacker, Outcome, Packer, Seq, Transaction};
use keelhaul_protocol::{
    api::{Code, Failure, REQUEST_TRANSACTIONS_MAX},
    archive::{Lookup, LookupResult},
    history::{Entry, ExecutedBundle},
    log::{Reference, fingerprint},
    results::{Precedent, Reasons},
};

use crate::{
    call::{Results, Submission},
    job::outcome_unknown,
};

/// What one broker's lookups may weigh.
const WEIGHT_MAX: usize = 1_024;
/// Once all brokers' lookups weigh this much, only a broker that has hardly any may begin another. Otherwise a flood
/// of refusals would overwhelm the resolvers with reads, and a flood of old repeats would fill the archives' memory.
const CROWDED_WEIGHT: usize = 2 * WEIGHT_MAX;
const CROWDED_WEIGHT_EACH: usize = 2;
/// A request weighs 1, and 1 more for each so many bytes: what an archive reads at a time.
const WEIGHT_BYTES: usize = 16 << 10;
/// What it weighs to read as many ordinary transactions as a request can have.
const WIDE_WEIGHT: usize = 8;

/// The room that one lookup holds, until it is given back to [`DuplicateLookups::end`].
pub(crate) struct Permit {
    broker: BrokerId,
    weight: usize,
}

#[derive(Default)]
pub(crate) struct DuplicateLookups {
    weights: BTreeMap<BrokerId, usize>,
    total_weight: usize,
    pub begun: u64,
}

impl DuplicateLookups {
    /// Lets a lookup begin, if there is room.
    pub fn begin(&mut self, submission: &Submission) -> Option<Permit> {
        let mut permit = Permit { broker: submission.broker, weight: 0 };
        self.grow(&mut permit, 1 + submission.size_bytes() / WEIGHT_BYTES).then(|| {
            self.begun += 1;
            permit
        })
    }

    /// Makes a permit good for a weight, if there is room. The venue may speak for all brokers at once, so it may take
    /// it all.
    fn grow(&mut self, permit: &mut Permit, weight: usize) -> bool {
        let (held, more) =
            (self.weights.entry(permit.broker).or_default(), weight.saturating_sub(permit.weight));
        let (own_others, all_others) = (*held - permit.weight, self.total_weight - permit.weight);
        let is_within_share = own_others < WEIGHT_MAX || permit.broker == BrokerId::VENUE;
        let has_room =
            more == 0 || own_others < CROWDED_WEIGHT_EACH || (is_within_share && all_others < CROWDED_WEIGHT);
        if has_room {
            *held += more;
            self.total_weight += more;
            permit.weight += more;
        }
        has_room
    }

    pub fn end(&mut self, Permit { broker, weight }: Permit) {
        self.total_weight -= weight;
        *self.weights.get_mut(&broker).expect("the lookup was begun") -= weight;
    }

    /// Asserts that no room is held but by these.
    pub fn check_invariants<'a>(&self, permits: impl Iterator<Item = &'a Permit>) {
        assert_eq!(self.total_weight, permits.map(|permit| permit.weight).sum::<usize>());
        assert_eq!(self.total_weight, self.weights.values().sum::<usize>());
    }
}

/// The original results of a request's first transactions, as far as they are known.
#[derive(Default)]
pub(crate) struct Found {
    pub results: Results,
    pub reasons: Reasons,
}

impl Found {
    fn push(&mut self, seq: Seq, outcome: Outcome, detail: Option<Detail>) {
        self.results.push((seq, outcome));
        self.reasons.extend(detail.and_then(|detail| Some((seq, detail.reason()?))));
    }
}

/// The search for one request's original. Each transaction that is found leaves the front of the submission, and its
/// result is kept. Any that remain at the end are new numbers of a stream.
pub(crate) struct Search {
    pub permit: Permit,
    pub precedent: Precedent,
    /// Whether those new numbers may be admitted.
    pub may_go_on: bool,
    /// The end of an entry of the log, which no part of the original comes after.
    through: Seq,
    /// The next transaction to compare.
    from: Seq,
    /// For an id: the whole request that the submission is, or is a piece of.
    whole: u64,
    original: Box<Original>,
}

/// What has been read of the request that had an id first.
#[derive(Default)]
struct Original {
    transactions: Packer<Transaction>,
    notes: NotesPacker,
    piece_of: Option<u64>,
    /// How many more transactions it has than the submission.
    surplus: usize,
}

impl Search {
    /// Gives the search, and its first lookup.
    pub fn begin(
        submission: &Submission,
        precedent: Precedent,
        through: Seq,
        may_go_on: bool,
        permit: Permit,
    ) -> (Self, Lookup) {
        let whole = reference(submission)
            .piece_of()
            .unwrap_or_else(|| fingerprint(&submission.transactions, &submission.notes));
        let mut search =
            Self { permit, precedent, may_go_on, through, from: Seq(0), whole, original: Box::default() };
        let lookup = match precedent {
            Precedent::Id { first } => search.read_from(first, submission.transactions.len()),
            _ => search.locate(submission),
        };
        (search, lookup)
    }

    /// Takes the answer to the last lookup, and gives the next one unless the search is over.
    pub fn step(
        &mut self,
        submission: &mut Submission,
        known: &mut Found,
        found: LookupResult,
        lookups: &mut DuplicateLookups,
    ) -> Result<Option<Lookup>, Failure> {
        match (found, self.precedent) {
            (LookupResult::Reference(Some(first)), _) => {
                // A stream's numbers that did not lie together may be spread over many entries, so to read ahead saves time.
                let count = submission.transactions.len();
                let reads_ahead =
                    !known.results.is_empty() && count > 1 && lookups.grow(&mut self.permit, WIDE_WEIGHT);
                Ok(Some(self.read_from(first, if reads_ahead { REQUEST_TRANSACTIONS_MAX } else { count })))
            }
            (LookupResult::Reference(None), Precedent::OldId { may_be_lost: false }) => Err(Code::Expired
                .because("this id is too old to be taken, and was never applied: make a new one")),
            (LookupResult::Reference(None), Precedent::OldId { may_be_lost: true }) => Err(Code::Unavailable.because(
                "this id may have been applied, in a stretch that was recovered without its ids, and to wait will not help: \
                 look for the transactions in /v1/log, and send only those that are not there, with a new id",
            )),
            (LookupResult::Entries(bundles), Precedent::Stream { next }) => {
                self.compare_numbers(submission, known, &bundles, next)
            }
            (LookupResult::Entries(bundles), _) => self.compare_whole(submission, known, &bundles, lookups),
            _ => Err(self.beyond_comparison()),
        }
    }

    fn locate(&self, submission: &Submission) -> Lookup {
        Lookup::Reference { reference: reference(submission).clone(), min_seq: self.through }
    }

    /// The entry after the last that is expected shows whether the original was longer.
    fn read_from(&mut self, from: Seq, count: usize) -> Lookup {
        self.from = from;
        Lookup::Entries { from, limit: count as u32 + 1, min_seq: from, repeater: Some(self.permit.broker) }
    }

    /// A request with an id must be its original, no more and no less. That one's transactions lie together.
    /// If both are cuts of one request, the sender is told how the original was cut.
    fn compare_whole(
        &mut self,
        submission: &mut Submission,
        known: &mut Found,
        bundles: &[ExecutedBundle],
        lookups: &mut DuplicateLookups,
    ) -> Result<Option<Lookup>, Failure> {
        let (from, own, mut has_ended) = (self.from, reference(submission).clone(), false);
        for entry in bundles.iter().flat_map(ExecutedBundle::entries).skip_while(|entry| entry.seq < from) {
            has_ended = entry.reference.map(Reference::plain) != Some(own.borrowed().plain());
            if has_ended {
                break;
            }
            self.original.piece_of = entry.reference.and_then(|it| it.piece_of());
            self.original.transactions.push(&entry.transaction);
            self.original.notes.push(entry.note);
            match pop_and_compare(submission, &entry) {
                Some(true) => known.push(entry.seq, entry.outcome, entry.detail),
                None if own.piece_of().is_some() => self.original.surplus += 1,
                _ => return Err(conflict(self.precedent)),
            }
            self.from.0 += 1;
        }
        let [sent, applied] = [submission.transactions.len(), self.original.surplus]
            .map(|it| (known.results.len() + it) as u32);
        if known.results.is_empty() || (self.from == from && !has_ended) {
            Err(self.beyond_comparison())
        } else if !has_ended && self.from <= self.through {
            let count = match self.original.surplus {
                0 => submission.transactions.len(),
                _ if lookups.grow(&mut self.permit, WIDE_WEIGHT) => REQUEST_TRANSACTIONS_MAX,
                _ => return Err(too_many_duplicates()),
            };
            Ok(Some(self.read_from(self.from, count)))
        } else if self.whole
            != self.original.piece_of.unwrap_or_else(|| {
                fingerprint(&self.original.transactions.take(), &self.original.notes.take())
            })
        {
            Err(conflict(self.precedent))
        } else if sent == applied {
            Ok(None)
        } else {
            let message = format!(
                "this request was cut elsewhere, and {applied} transactions were applied under this id"
            );
            Err(Code::IdConflict.because(message).with_fits(applied))
        }
    }

    /// A stream's numbers are compared one by one, since they may have been used in other portions.
    fn compare_numbers(
        &self,
        submission: &mut Submission,
        known: &mut Found,
        bundles: &[ExecutedBundle],
        next: u64,
    ) -> Result<Option<Lookup>, Failure> {
        let found_before = known.results.len();
        for entry in bundles.iter().flat_map(ExecutedBundle::entries) {
            if entry.reference != Some(reference(submission).borrowed()) {
                continue;
            }
            if pop_and_compare(submission, &entry) != Some(true) {
                return Err(conflict(self.precedent));
            }
            known.push(entry.seq, entry.outcome, entry.detail);
            submission.reference = submission.reference.take().map(|reference| reference.advanced(1));
            if submission.transactions.is_empty()
                || submission.stream().is_some_and(|(_, number)| number == next)
            {
                return Ok(None);
            }
        }
        if known.results.len() == found_before {
            Err(self.beyond_comparison())
        } else {
            Ok(Some(self.locate(submission)))
        }
    }

    /// What is said if the archives answer, but cannot show the original.
    fn beyond_comparison(&self) -> Failure {
        let Precedent::Stream { next } = self.precedent else { return self.unanswered() };
        let message = "these numbers were used long ago, and the store cannot now say for what: if these transactions \
                       are new, they were not applied, so send them again from `next`";
        Code::AlreadyApplied.because(message).with_next(next)
    }

    /// What is said if they do not answer. A refusal on a stream would let the broker think that its numbers are free.
    pub fn unanswered(&self) -> Failure {
        match self.precedent {
            Precedent::Stream { .. } => outcome_unknown(),
            _ => Code::Unavailable.because(
                "this id may have been applied, but its history cannot be read: send it again, and not with a new id",
            ),
        }
    }
}

/// Drops a submission's first transaction, if it has any, and says whether that repeats an entry.
fn pop_and_compare(submission: &mut Submission, entry: &Entry) -> Option<bool> {
    let (transaction, note) = (submission.transactions.pop_front()?, submission.notes.pop_front());
    Some(transaction == entry.transaction && entry.note.is_repeated_by(note.borrowed()))
}

fn reference(submission: &Submission) -> &Reference {
    submission.reference.as_ref().expect("only a request with a reference can be a duplicate")
}

pub(crate) fn conflict(precedent: Precedent) -> Failure {
    match precedent {
        Precedent::Stream { next } => {
            Code::StreamConflict.because("these numbers were used for other transactions").with_next(next)
        }
        _ => Code::IdConflict.because("this id was used for other transactions: give each request its own"),
    }
}

pub(crate) fn too_many_duplicates() -> Failure {
    Code::Overloaded.because("this broker has too many requests that may be duplicates under way")
}

#[test]
fn a_flood_makes_few_lookups_and_leaves_every_broker_some() {
    let of = |broker| Submission {
        broker: BrokerId(broker),
        key: keelhaul_protocol::keys::KeyProof::of("key"),
        reference: None,
        transactions: Default::default(),
        notes: Default::default(),
        wants_legs: false,
    };
    let mut lookups = DuplicateLookups::default();
    let begun = (0..200_000u32).filter_map(|count| lookups.begin(&of((count % 200) as u16))).count();
    assert_eq!(begun, CROWDED_WEIGHT);
    assert!(lookups.begin(&of(200)).is_some(), "a broker that has none still gets one");
}
