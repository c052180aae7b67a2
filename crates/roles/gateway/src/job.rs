//! A call that must pass through the log, from its arrival to its answer.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Demands, Seq};
use keelhaul_protocol::{
    Time,
    api::{Code, Failure},
    keys::KeyProof,
    log::{KeyChange, Recall, Reference, Request, StreamId},
    results::Read,
    timing::{API_RESPONSE_TIMEOUT, GATEWAY_CALL_TIMEOUT},
};

use crate::{
    admission::{Reservation, is_urgent},
    call::Submission,
    duplicates::Found,
    gateway::Caller,
};

/// A call that must pass through the log.
pub(crate) struct Job<Ticket> {
    pub ticket: Caller<Ticket>,
    pub task: Task,
    pub arrived_at: Time,
    /// How long before that it reached the socket.
    pub waited: Duration,
    /// When it was put in a bundle, or until then when it arrived.
    pub sent_at: Time,
    /// It was in a bundle that was given up, and so may itself be what used its numbers.
    pub is_in_doubt: bool,
    /// What was known to be executed when it arrived. Whatever it adds comes after.
    pub arrived_after: Seq,
    /// When it left its broker's queue, or else when it arrived.
    pub admitted_at: Time,
    /// What a submission holds from then until it ends.
    pub reservation: Option<Reservation>,
}

impl<Ticket> Job<Ticket> {
    /// Its submission, if it is one.
    pub fn submission(&self) -> Option<&Submission> {
        match &self.task {
            Task::Submit { submission, .. } => Some(submission),
            _ => None,
        }
    }

    /// When it reached the socket.
    pub fn received_at(&self) -> Time {
        self.arrived_at.saturating_sub(self.waited)
    }

    /// When its timeouts began. The gateway's own are short enough to allow for a brief wait in the socket.
    pub fn timed_from(&self) -> Time {
        self.arrived_at
            .saturating_sub(self.waited.saturating_sub(API_RESPONSE_TIMEOUT - GATEWAY_CALL_TIMEOUT))
    }

    /// Whether it is one of those by which the venue stops an abuse.
    pub fn is_urgent(&self) -> bool {
        match &self.task {
            Task::Submit { submission, .. } => is_urgent(submission),
            Task::SetKey(..) => true,
            Task::Barrier(_) | Task::Expiry(_) | Task::CloseId(..) => false,
        }
    }

    /// Its stream and its first number, if it has those.
    pub fn stream(&self) -> Option<(&StreamId, u64)> {
        self.submission()?.stream()
    }

    pub fn shares_stream_with(&self, other: &Self) -> bool {
        let [one, other] = [self, other].map(|job| job.stream().map(|(stream, _)| stream));
        one.is_some() && one == other
    }

    /// A refusal promises that the job added nothing to the sequence, which cannot be said of one in doubt.
    pub fn unless_in_doubt(&self, refusal: Failure) -> Failure {
        if self.is_in_doubt { outcome_unknown() } else { refusal }
    }
}

pub(crate) fn outcome_unknown() -> Failure {
    Code::OutcomeUnknown.because("it may have been sequenced: send it again to find out")
}

pub(crate) enum Task {
    /// `original_results` holds the results of the request's first transactions, if those were applied before.
    Submit {
        submission: Submission,
        original_results: Found,
        recall: Option<Recall>,
    },
    SetKey(KeyChange, KeyProof),
    /// It adds no request to its bundle. The read, if any, follows the bundle's answer.
    Barrier(Option<(BrokerId, Read)>),
    /// Nor does this, which was a submission. It ends in this failure, once the store has the bundle.
    Expiry(Failure),
    /// A submission that is refused, and whose id looks too old. Only the id goes to the log, which closes it if it is.
    CloseId(Submission, Box<Failure>),
}

impl Task {
    pub fn submit(submission: Submission) -> Self {
        Self::Submit { submission, original_results: Found::default(), recall: None }
    }

    /// What its transactions ask of the venue, if they are the venue's.
    pub fn venues_demands(&self) -> Demands {
        let mut demands = Demands::default();
        if let Self::Submit { submission: Submission { broker: BrokerId::VENUE, transactions, .. }, .. } =
            self
        {
            transactions.iter().for_each(|transaction| demands.add(&transaction));
        }
        demands
    }

    /// About its size in a bundle, with its reference and its key's proof. Those count towards `Message::item_bytes_max`.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Submit { submission, .. } => submission.size_bytes() + 128,
            Self::SetKey(change, _) => 128 + size_of_val(&change.initial_venue_keys[..]),
            Self::CloseId(..) => 128,
            Self::Barrier(_) | Self::Expiry(_) => 0,
        }
    }

    /// How many of its transactions begin a batch.
    pub fn batch_beginnings(&self) -> usize {
        match self {
            Self::Submit { submission, .. } if submission.broker == BrokerId::VENUE => {
                submission.transactions.batch_beginnings()
            }
            _ => 0,
        }
    }

    /// What it adds to a bundle.
    pub fn request(&self) -> Option<(Request, KeyProof)> {
        match self {
            Self::Submit {
                submission: Submission { reference, transactions, notes, key, .. },
                recall,
                ..
            } => Some((
                Request::Submit {
                    reference: reference.clone(),
                    transactions: transactions.clone(),
                    notes: notes.clone(),
                    recall: *recall,
                },
                *key,
            )),
            Self::SetKey(change, author) => Some((Request::SetKey(change.clone()), *author)),
            Self::CloseId(Submission { reference, key, .. }, _) => {
                let reference = reference.as_ref().and_then(|it| Some(Reference::Id(it.broker(), it.id()?)));
                let (transactions, notes) = Default::default();
                Some((Request::Submit { reference, transactions, notes, recall: None }, *key))
            }
            Self::Barrier(_) | Self::Expiry(_) => None,
        }
    }
}

#[test]
fn a_change_of_keys_counts_towards_the_size_of_a_proposal() {
    let change =
        KeyChange { key: [1; 32], grant: None, author: [2; 32], initial_venue_keys: vec![[3; 32]; 2] };
    let task = Task::SetKey(change, KeyProof::CLERK);
    let encoded = keelhaul_clearing::Packed::<(Request, KeyProof)>::from_iter(task.request());
    assert!(task.bytes() >= encoded.bytes().len());
}
