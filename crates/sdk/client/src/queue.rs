//! What the driver needs of the two kinds of queue: a stream's `pipeline`, and the `unordered` requests with ids.

use std::time::Instant;

use keelhaul_clearing::Noted;

use crate::{Code, Failure, RequestId, Results, split_request::Done};

/// An id that the caller chose.
#[derive(Clone, Copy)]
pub struct CallersId {
    pub id: RequestId,
    /// Whether the request may have been sent before.
    pub was_sent: bool,
}

/// The id under which transactions are sent.
#[derive(Clone, Copy)]
pub struct Label {
    pub id: RequestId,
    /// For a first piece, which is sent with all the transactions: how many it has.
    pub take: Option<u32>,
    /// For a later piece: the length of the whole.
    pub piece_of: Option<u32>,
}

/// Sends a request and names the attempt. It takes the key by which the queue knows the request, which on a stream is its
/// first number.
pub type Transmit<'a> = &'a mut dyn FnMut(u64, Option<Label>, &Noted) -> u64;

/// A queue's latest refusal, or the end of its session. That explains the timeouts of the requests that had come by then.
#[derive(Default)]
pub struct LastTrouble(Option<(Failure, Instant)>);

impl LastTrouble {
    pub fn note(&mut self, failure: Failure, newest_deadline: Option<Instant>) {
        self.0 = newest_deadline.map(|deadline| (failure, deadline));
    }

    /// Why the request with this deadline has no results.
    pub fn explain(&self, deadline: Instant, outage: Option<&Failure>) -> Failure {
        let met = self.0.as_ref().filter(|(_, newest)| deadline <= *newest).map(|(failure, _)| failure);
        outage.or(met).cloned().unwrap_or_else(|| Code::Unavailable.because("no gateway answers"))
    }
}

/// Requests that wait for their answers.
pub trait Queue: Send {
    /// Takes a request in, with its caller's own id if it has one.
    fn push(&mut self, id: Option<CallersId>, transactions: Noted, done: Done, deadline: Instant);
    /// Fails a request without sending it.
    fn refuse(&mut self, failure: Failure, done: Done) {
        done(Err(failure));
    }
    /// Sends all that should go out now.
    fn poll(&mut self, now: Instant, send: Transmit<'_>);
    /// Takes in the answer to any attempt at a request.
    fn answer(&mut self, key: u64, attempt: u64, result: Result<Results, Failure>, now: Instant);
    /// Takes back the latest attempt at a request, which its gateway refused, so that it goes to another. It says whether it
    /// did, and does so at most `times_max` times for each.
    fn divert(&mut self, key: u64, attempt: u64, times_max: usize, now: Instant) -> bool;
    /// Has the requests in flight sent again. Results of the earlier attempts still count.
    fn abandon(&mut self, now: Instant);
    /// Keeps a failure with which to explain the timeouts of the present requests.
    fn note_trouble(&mut self, failure: Failure);
    /// Answers the callers whose time has run out. If no gateway is in reach, `outage` says why.
    fn expire(&mut self, now: Instant, outage: Option<&Failure>);
    /// Fails every request, and on a stream all that are yet to come.
    fn fail_all(&mut self, failure: &Failure);
    /// Whether the request with this key still lacks its results.
    fn awaits(&self, key: u64) -> bool;
    /// Whether no attempt can be in flight.
    fn is_drained(&self) -> bool;
    /// Whether some caller still waits for an answer.
    fn is_awaited(&self) -> bool;
    /// Whether an answer may have made room for a request that is held back.
    fn is_holding_back(&self) -> bool;
}
