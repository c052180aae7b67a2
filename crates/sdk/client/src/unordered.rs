//! Requests with ids, and what each answer proves about them.
//!
//! A refusal speaks only of the copy that it answers. So a request has failed for certain only once every copy of it
//! was refused, or once the venue says that its id has expired or stands for other transactions. Until then it is *in
//! doubt*, and is sent again. After a refusal for overload only a *window* of requests is, which grows as TCP's does.
//!
//! A request that is too costly to be taken whole goes in pieces, one after another, each with an id of its own.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

use keelhaul_clearing::{Packed, Transaction};

use crate::{
    Code, Failure, OnRefusal, RequestId, Results, new_id,
    pipeline::retry_pause,
    queue::{Queue, Transmit},
    split_request::{Done, failed_midway},
};

/// A request takes the next key whenever it takes a new id, so that late answers to the old one match nothing.
const KEYS_PER_REQUEST: u64 = 1 << 20;

struct Request {
    id: RequestId,
    /// The caller chose the id, and others may send it too. So it is never split, nor given another.
    is_callers: bool,
    transactions: Packed<Transaction>,
    /// The pieces after this one, the last first, and the results of those before it.
    later: Vec<Packed<Transaction>>,
    results: Results,
    /// How many copies were sent and not refused.
    copies: u32,
    /// The copy whose answer is awaited.
    attempt: Option<u64>,
    deadline: Instant,
    done: Done,
}

impl Request {
    /// Tells the caller of a failure, which must be `OutcomeUnknown` if anything may have been applied.
    fn fail(self, failure: &Failure) {
        (self.done)(Err(if !self.results.is_empty() {
            failed_midway(self.results.len(), failure)
        } else if self.copies > 0 {
            Code::OutcomeUnknown
                .because(format_args!("request {} may have been sequenced ({failure})", self.id))
        } else {
            failure.clone()
        }));
    }
}

pub struct Unordered {
    on_refusal: OnRefusal,
    /// In the order in which they came, which is that of their deadlines.
    requests: BTreeMap<u64, Request>,
    next_key: u64,
    /// The requests that await no answer: those that go at once, and those that wait for `retry_at` and the window.
    unsent: Vec<u64>,
    held: BTreeSet<u64>,
    retry_at: Option<Instant>,
    window: usize,
    /// The latest refusal, which explains a request that times out.
    refusal: Option<Failure>,
}

impl Unordered {
    pub fn new(on_refusal: OnRefusal) -> Self {
        let (requests, unsent, held) = Default::default();
        Self {
            on_refusal,
            requests,
            next_key: 0,
            unsent,
            held,
            retry_at: None,
            window: usize::MAX,
            refusal: None,
        }
    }

    fn in_flight(&self) -> usize {
        self.requests.len() - self.unsent.len() - self.held.len()
    }

    fn succeed(&mut self, key: u64, results: Results) {
        self.window = self.window.saturating_add(1);
        let request = self.requests.get_mut(&key).expect("it was just found");
        request.results.append(results, request.copies == 1);
        if let Some(piece) = request.later.pop() {
            request.transactions = piece;
            return self.renew(key);
        }
        let request = self.take(key);
        (request.done)(Ok(request.results));
    }

    /// Gives a new id to a request whose old one is settled.
    fn renew(&mut self, key: u64) {
        let request = Request { id: new_id(), copies: 0, attempt: None, ..self.take(key) };
        self.requests.insert(key + 1, request);
        self.held.insert(key + 1);
    }

    fn take(&mut self, key: u64) -> Request {
        let request = self.requests.remove(&key).expect("it was just found");
        if request.attempt.is_none() && !self.held.remove(&key) {
            self.unsent.retain(|&other| other != key);
        }
        request
    }
}

impl Queue for Unordered {
    fn push(
        &mut self,
        id: Option<RequestId>,
        transactions: Packed<Transaction>,
        done: Done,
        deadline: Instant,
    ) {
        let (is_callers, id, key) = (id.is_some(), id.unwrap_or_else(new_id), self.next_key);
        self.next_key += KEYS_PER_REQUEST;
        let (later, results) = Default::default();
        let request = Request {
            id,
            is_callers,
            transactions,
            later,
            results,
            copies: 0,
            attempt: None,
            deadline,
            done,
        };
        self.requests.insert(key, request);
        match self.on_refusal {
            OnRefusal::Report => self.unsent.push(key),
            OnRefusal::Retry => _ = self.held.insert(key),
        }
    }

    fn awaits(&self, key: u64) -> bool {
        self.requests.contains_key(&key)
    }

    fn is_drained(&self) -> bool {
        self.in_flight() == 0
    }

    fn is_awaited(&self) -> bool {
        !self.requests.is_empty()
    }

    fn is_holding_back(&self) -> bool {
        !self.held.is_empty()
    }

    fn poll(&mut self, now: Instant, send: Transmit<'_>) {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
        let room = if self.retry_at.is_some() { 0 } else { self.window.saturating_sub(self.in_flight()) };
        for key in std::iter::from_fn(|| self.held.pop_first()).take(room).chain(self.unsent.drain(..)) {
            let request = self.requests.get_mut(&key).expect("a request that ends leaves the queues");
            request.copies += 1;
            request.attempt = Some(send(key, Some(request.id), &request.transactions));
        }
    }

    fn answer(&mut self, key: u64, attempt: u64, result: Result<Results, Failure>, now: Instant) {
        let Some(request) = self.requests.get_mut(&key) else { return };
        let failure = match result {
            Ok(results) => return self.succeed(key, results),
            Err(failure) => failure,
        };
        match failure.code {
            Code::OutcomeUnknown => {}
            Code::Expired | Code::IdConflict => request.copies = 0,
            _ => request.copies = request.copies.saturating_sub(1),
        }
        if request.attempt != Some(attempt) && request.copies > 0 {
            return;
        }
        let is_free = request.copies == 0 && !request.is_callers;
        let fits = failure
            .fits
            .map(|fits| fits as usize)
            .filter(|fits| (1..request.transactions.len()).contains(fits));
        let retries =
            self.on_refusal == OnRefusal::Retry || request.copies > 0 || !request.results.is_empty();
        if is_free && let Some(fits) = fits {
            let transactions: Vec<_> = request.transactions.iter().collect();
            request.later.extend(transactions.chunks(fits).rev().map(|piece| piece.iter().collect()));
            request.transactions = request.later.pop().expect("it has several pieces");
            self.renew(key);
        } else if is_free && retries && failure.code == Code::Expired {
            self.renew(key);
        } else if (retries && failure.code.is_retryable()) || (request.copies > 0 && fits.is_some()) {
            request.attempt = None;
            self.held.insert(key);
            self.retry_at = self.retry_at.max(Some(now + retry_pause(&failure)));
            if matches!(failure.code, Code::Overloaded | Code::Unavailable) {
                self.window = self.window.min(self.in_flight().max(1));
            }
            self.refusal = Some(failure);
        } else {
            self.take(key).fail(&failure);
        }
    }

    fn abandon(&mut self, _: Instant) {
        let in_flight =
            self.requests.iter_mut().filter_map(|(key, request)| request.attempt.take().and(Some(*key)));
        self.held.extend(in_flight);
    }

    fn expire(&mut self, now: Instant) {
        while let Some((&key, _)) = self.requests.first_key_value().filter(|(_, it)| it.deadline <= now) {
            let failure =
                self.refusal.clone().unwrap_or_else(|| Code::Unavailable.because("no gateway answers"));
            self.take(key).fail(&failure);
        }
    }

    fn fail_all(&mut self, failure: &Failure) {
        self.unsent.clear();
        self.held.clear();
        std::mem::take(&mut self.requests).into_values().for_each(|request| request.fail(failure));
    }
}

#[cfg(test)]
mod tests;
