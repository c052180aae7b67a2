//! Requests with ids, and what each answer proves about them.
//!
//! A refusal speaks only of the copy that it answers. So a request has failed for certain only once every copy of it
//! was refused, or once the venue says that its id has expired or stands for other transactions. Until then it is *in
//! doubt*, and is sent again. After a refusal for overload only a *window* of requests is, which grows as TCP's does.
//!
//! A request that is too costly to be taken whole goes in pieces, one after another. Their ids are derived from the
//! request's, as in every client, so whoever sends it again finds the pieces that were applied.

mod table;

use std::time::{Duration, Instant};

use keelhaul_clearing::Noted;
use sha2::{Digest, Sha256};

use self::table::{State, Table, Turn};
use crate::{
    Code, Failure, OnRefusal, Progress, RequestId, Results, new_id,
    pipeline::{BACKLOG_PAUSE, retry_pause},
    queue::{CallersId, Label, LastTrouble, Queue, Transmit},
    split_request::Done,
};

/// A request takes the next key whenever it takes a new id or cut, so that late answers to the old one match nothing.
const KEYS_PER_PIECE: u64 = 1 << 20;

struct Request {
    id: RequestId,
    /// When this client made the id, if it did. Only then may it make another.
    made_at: Option<Instant>,
    /// Copies that this call knows nothing of may have been applied, or may yet be.
    was_sent: bool,
    /// The results of the pieces so far, the transactions that lack theirs, and the first of those, which are under way.
    results: Results,
    rest: Noted,
    piece: Noted,
    /// How many copies were sent under the piece's id and not refused.
    copies: u32,
    /// How many gateways' refusals were passed over.
    diversions: usize,
    deadline: Instant,
    done: Done,
}

impl Request {
    fn is_in_doubt(&self) -> bool {
        self.was_sent || self.copies > 0
    }

    /// The first piece keeps the request's id, so that it and a late copy of the whole cannot both be applied. It goes
    /// with all the transactions, so that the venue holds the id to those that come later too.
    fn message(&self) -> (Label, &Noted) {
        let (offset, size) = (self.results.len(), self.piece.len());
        if offset == 0 {
            let take = (size < self.rest.len()).then_some(size as u32);
            return (Label { id: self.id, take, piece_of: None }, &self.rest);
        }
        let noise =
            Sha256::new().chain_update(self.id.0).chain_update((offset as u32).to_be_bytes()).finalize();
        let noise = u128::from_be_bytes(*noise.first_chunk().expect("a hash has 32 bytes"));
        let id = RequestId::new(self.id.made_at_ms(), noise >> 48);
        (Label { id, take: None, piece_of: Some((offset + self.rest.len()) as u32) }, &self.piece)
    }

    fn cut(&mut self, size: usize) {
        self.piece = self.rest.clone().split_to(size);
    }

    /// Tells the caller of a failure, which must be `OutcomeUnknown` if anything may have been applied.
    fn fail(self, failure: &Failure) {
        let is_certain = !self.is_in_doubt() || failure.holds_for_every_copy();
        let (id, count) = (self.id, self.results.len());
        let fate = match (count, is_certain) {
            (0, true) => return (self.done)(Err(failure.clone())),
            (0, false) => "may have been sequenced".to_owned(),
            (_, true) => format!("went in pieces, and only its first {count} transactions were applied"),
            (_, false) => format!("went in pieces, and only its first {count} transactions are confirmed"),
        };
        let progress =
            Progress { id, confirmed: self.results.outcomes, refusal: is_certain.then_some(failure.code) };
        let unknown = failure.in_doubt(format_args!("request {id} {fate}"));
        (self.done)(Err(Failure { progress: Some(progress.into()), ..unknown }));
    }
}

pub struct Unordered {
    on_refusal: OnRefusal,
    /// Each piece has this long, so that a request in many can finish.
    timeout: Duration,
    /// In the order of their deadlines.
    requests: Table<Request>,
    next_key: u64,
    /// Until then the window has no room.
    retry_at: Option<Instant>,
    window: usize,
    trouble: LastTrouble,
}

impl Unordered {
    pub fn new(on_refusal: OnRefusal, timeout: Duration) -> Self {
        let (requests, trouble) = (Table::new(), LastTrouble::default());
        Self { on_refusal, timeout, requests, next_key: 0, retry_at: None, window: usize::MAX, trouble }
    }

    fn new_key(&mut self) -> u64 {
        self.next_key += KEYS_PER_PIECE;
        self.next_key
    }

    fn succeed(&mut self, key: u64, results: Results, now: Instant) {
        self.window = self.window.saturating_add(1);
        let mut request = self.requests.remove(key);
        request.results.append(results, request.copies == 1);
        let size = request.piece.len();
        if size == request.rest.len() {
            return (request.done)(Ok(request.results));
        }
        _ = request.rest.split_to(size);
        request.cut(size);
        let key = self.new_key();
        self.hold(key, Request { copies: 0, deadline: now + self.timeout, ..request });
    }

    fn take_oldest_if(&mut self, is_due: impl Fn(&Request) -> bool) -> Option<Request> {
        let (key, _) = self.requests.iter().next().filter(|(_, oldest)| is_due(oldest))?;
        Some(self.requests.remove(key))
    }

    fn hold(&mut self, key: u64, request: Request) {
        self.requests.insert(key, request, Turn::InWindow);
    }
}

impl Queue for Unordered {
    fn push(&mut self, id: Option<CallersId>, transactions: Noted, done: Done, deadline: Instant) {
        let request = Request {
            id: id.map_or_else(new_id, |it| it.id),
            made_at: id.is_none().then(|| deadline - self.timeout),
            was_sent: id.is_some_and(|it| it.was_sent),
            results: Results::default(),
            rest: transactions.clone(),
            piece: transactions,
            copies: 0,
            diversions: 0,
            deadline,
            done,
        };
        let key = self.new_key();
        let turn = if self.on_refusal == OnRefusal::Report { Turn::AtOnce } else { Turn::InWindow };
        self.requests.insert(key, request, turn);
    }

    fn awaits(&self, key: u64) -> bool {
        self.requests.contains(key)
    }

    fn is_drained(&self) -> bool {
        self.requests.in_flight() == 0
    }

    fn is_awaited(&self) -> bool {
        !self.requests.is_empty()
    }

    fn is_holding_back(&self) -> bool {
        self.requests.awaits_the_window()
    }

    fn poll(&mut self, now: Instant, send: Transmit<'_>) {
        self.retry_at.take_if(|retry_at| *retry_at <= now);
        let room =
            if self.retry_at.is_some() { 0 } else { self.window.saturating_sub(self.requests.in_flight()) };
        for (turn, count_max) in [(Turn::InWindow, room), (Turn::AtOnce, usize::MAX)] {
            self.requests.send(turn, count_max, |key, request| {
                request.copies += 1;
                let (label, transactions) = request.message();
                send(key, Some(label), transactions)
            });
        }
    }

    fn answer(&mut self, key: u64, attempt: u64, result: Result<Results, Failure>, now: Instant) {
        let Some((state, request)) = self.requests.get_mut(key) else { return };
        let failure = match result {
            Ok(results) => return self.succeed(key, results, now),
            Err(failure) => failure,
        };
        if failure.code != Code::OutcomeUnknown {
            request.copies = request.copies.saturating_sub(1);
        }
        let is_final = failure.holds_for_every_copy();
        if state != State::Sent(attempt) && request.copies > 0 && !is_final {
            return;
        }
        let is_another_cut =
            |fits: &usize| (1..=request.rest.len()).contains(fits) && *fits != request.piece.len();
        let retries =
            self.on_refusal == OnRefusal::Retry || request.is_in_doubt() || !request.results.is_empty();
        if let Some(fits) = failure.fits.map(|fits| fits as usize).filter(is_another_cut) {
            // If another copy was cut elsewhere, its cut stands, and its sender may have gone on.
            request.was_sent |= failure.code == Code::IdConflict;
            request.cut(fits);
            let request = self.requests.remove(key);
            self.hold(key + 1, request);
        } else if let Some(made_at) = request.made_at.filter(|_| failure.code == Code::Expired)
            && request.results.is_empty()
        {
            let request = self.requests.remove(key);
            // If the id has not grown old by waiting, a new one would do no better.
            if now < made_at + RequestId::AGE_MAX / 2 {
                return request.fail(
                    &Code::Expired.because("the venue finds a new id too old: check this machine's clock"),
                );
            }
            self.hold(key + 1, Request { id: new_id(), made_at: Some(now), copies: 0, ..request });
        } else if retries && failure.code.is_retryable() {
            let pause = retry_pause(&failure);
            if pause > BACKLOG_PAUSE {
                self.requests.wait(key, Turn::NotBefore(now + pause));
            } else if !matches!(state, State::Waiting(Turn::NotBefore(_))) {
                self.requests.wait(key, Turn::InWindow);
            }
            self.retry_at = self.retry_at.max(Some(now + pause.min(BACKLOG_PAUSE)));
            if matches!(failure.code, Code::Overloaded | Code::Unavailable) {
                self.window = self.window.min(self.requests.in_flight().max(1));
            }
            self.note_trouble(failure);
        } else {
            self.requests.remove(key).fail(&failure);
        }
    }

    fn divert(&mut self, key: u64, attempt: u64, times_max: usize, _: Instant) -> bool {
        let Some((state, request)) = self.requests.get_mut(key) else { return false };
        // One that has been abandoned is about to be sent again anyway.
        let is_sent = matches!(state, State::Sent(_));
        if request.diversions >= times_max || is_sent && state != State::Sent(attempt) {
            return false;
        }
        (request.copies, request.diversions) = (request.copies.saturating_sub(1), request.diversions + 1);
        if is_sent {
            self.requests.wait(key, Turn::AtOnce);
        }
        true
    }

    fn abandon(&mut self, _: Instant) {
        self.requests.recall_all();
    }

    fn note_trouble(&mut self, failure: Failure) {
        self.trouble.note(failure, self.requests.iter().next_back().map(|(_, newest)| newest.deadline));
    }

    fn expire(&mut self, now: Instant, outage: Option<&Failure>) {
        self.requests.end_postponements(now);
        while let Some(request) = self.take_oldest_if(|it| it.deadline <= now) {
            let failure = self.trouble.explain(request.deadline, outage);
            request.fail(&failure);
        }
    }

    fn fail_all(&mut self, failure: &Failure) {
        std::iter::from_fn(|| self.take_oldest_if(|_| true)).for_each(|request| request.fail(failure));
    }
}

#[cfg(test)]
mod tests;
