//! The two kinds of queue in which requests wait for their answers, behind one face for the driver.

use std::time::Instant;

use keelhaul_api_types::SubmitRequest;
use keelhaul_clearing::{Packed, Transaction};

use crate::{
    Failure, OnRefusal, RequestId, Results, pipeline::Pipeline, split_request::Done, unordered::Unordered,
};

pub enum Queue {
    Stream(String, Pipeline),
    Ids(Unordered),
}

macro_rules! either {
    ($queue:expr, $($call:tt)+) => {
        match $queue {
            Queue::Stream(_, requests) => requests.$($call)+,
            Queue::Ids(requests) => requests.$($call)+,
        }
    };
}

impl Queue {
    pub fn new(stream: Option<(String, u64)>, on_refusal: OnRefusal) -> Self {
        match stream {
            Some((name, next)) => Self::Stream(name, Pipeline::new(next, on_refusal)),
            None => Self::Ids(Unordered::new(on_refusal)),
        }
    }

    pub fn push(
        &mut self,
        id: Option<RequestId>,
        transactions: Packed<Transaction>,
        done: Done,
        deadline: Instant,
    ) {
        match self {
            Self::Stream(_, requests) => requests.push(transactions, done, deadline),
            Self::Ids(requests) => requests.push(id, transactions, done, deadline),
        }
    }

    /// Fails a request without sending it.
    pub fn refuse(&mut self, failure: Failure, done: Done) {
        match self {
            Self::Stream(_, requests) => requests.refuse(failure, done),
            Self::Ids(_) => done(Err(failure)),
        }
    }

    /// Hands `send` all that should go out now, each with the key by which it is known here. `send` names the attempt.
    pub fn poll(&mut self, now: Instant, mut send: impl FnMut(u64, SubmitRequest) -> u64) {
        let plain = |transactions: &Packed<Transaction>| SubmitRequest {
            packed: transactions.bytes().clone(),
            ..Default::default()
        };
        match self {
            Self::Stream(name, requests) => requests.poll(now, |first, transactions| {
                send(
                    first,
                    SubmitRequest { stream: Some(name.clone()), first: Some(first), ..plain(transactions) },
                )
            }),
            Self::Ids(requests) => requests.poll(now, |key, id, transactions| {
                send(key, SubmitRequest { id: Some(id.to_string()), ..plain(transactions) })
            }),
        }
    }

    pub fn answer(&mut self, key: u64, attempt: u64, result: Result<Results, Failure>, now: Instant) {
        either!(self, answer(key, attempt, result, now));
    }

    /// Has the requests in flight sent again.
    pub fn abandon(&mut self, now: Instant) {
        match self {
            Self::Stream(_, requests) => requests.abandon(now),
            Self::Ids(requests) => requests.abandon(),
        }
    }

    pub fn expire(&mut self, now: Instant) {
        either!(self, expire(now));
    }

    pub fn fail_all(&mut self, failure: &Failure) {
        either!(self, fail_all(failure));
    }

    /// Whether the request with this key still lacks its results.
    pub fn awaits(&self, key: u64) -> bool {
        either!(self, awaits(key))
    }

    /// Whether no attempt is in flight.
    pub fn is_drained(&self) -> bool {
        either!(self, is_drained())
    }

    /// Whether some caller still waits for an answer.
    pub fn is_awaited(&self) -> bool {
        either!(self, is_awaited())
    }

    /// Whether an answer may have made room for a request that is held back.
    pub fn is_holding_back(&self) -> bool {
        either!(self, is_holding_back())
    }
}
