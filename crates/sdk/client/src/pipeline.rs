//! The requests of one stream, and what each answer proves about them.
//!
//! A request gets its numbers when it is first sent. If it is refused, those after it are out of order,
//! and all can give their numbers back. But once an attempt has gone unanswered the request is *in doubt*:
//! that attempt may land at any time, and no later refusal says otherwise. So it keeps its numbers, as do
//! all before it, and is sent again until its results come.
//!
//! Sending everything again after each refusal would multiply an overload, until the gateways did nothing but refuse.
//! So after a refusal for overload, only a *window* of requests is sent again, which grows as TCP's does. And if refusals
//! are reported, the requests behind it are refused with it. No answer costs more time for a long queue than a short one.
//!
//! A stream that is opened after a crash may be repeating what was sent before it, so a refusal says nothing of its
//! numbers either. That lasts even after a request has proved to be new, for the ones behind it may land late.
//!
//! A request that is too costly to be taken whole is split, and its pieces take its place and its numbers.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use keelhaul_clearing::Noted;

use crate::{
    Code, Failure, OnRefusal, Results,
    queue::{CallersId, LastTrouble, Queue, Transmit},
    split_request::{self, Done},
};

/// Overload passes in about this time.
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// A settlement backlog takes seconds at least.
pub const BACKLOG_PAUSE: Duration = Duration::from_millis(500);

struct Request {
    transactions: Noted,
    /// Gone once the caller has been told something.
    done: Option<Done>,
    deadline: Instant,
    /// A piece is sent again after a refusal, as other pieces of its request may have been applied.
    is_piece: bool,
    /// How many gateways' refusals were passed over.
    diversions: usize,
}

/// A request that holds the stream's numbers from `first` on.
struct Numbered {
    request: Request,
    first: u64,
    state: State,
    in_doubt: bool,
}

enum State {
    /// `leads` says that all earlier numbers were known to be used when it was sent.
    Sent {
        attempt: u64,
        leads: bool,
    },
    Rejected(Failure),
    Applied,
}

#[derive(Default)]
pub struct Pipeline {
    on_refusal: OnRefusal,
    /// An earlier sender may have sent the numbers that are next.
    may_repeat: bool,
    /// Only the first of the numbered requests is ever sent.
    is_serial: bool,
    numbered: VecDeque<Numbered>,
    waiting: VecDeque<Request>,
    next: u64,
    /// How many requests await the answer to an attempt.
    in_flight: usize,
    /// Some request was in doubt whose numbers begin here, so those before it cannot give theirs back.
    doubt_at: u64,
    /// After a rejection nothing is sent until every attempt is answered, and not before this.
    retry_at: Option<Instant>,
    /// The rejected requests are then sent again in order, and the next has no lower number than this.
    resend_from: u64,
    /// Only the first so many numbered requests may be sent again. A refusal for overload shrinks it, and each result
    /// adds one.
    window: usize,
    trouble: LastTrouble,
    /// Why the stream takes no more.
    broken: Option<Failure>,
}

impl Request {
    fn finish(&mut self, result: Result<Results, Failure>) {
        if let Some(done) = self.done.take() {
            done(result);
        }
    }
}

impl Numbered {
    /// Whether it certainly has not been applied, and will not be unless it is sent again.
    fn is_unused(&self, may_repeat: bool) -> bool {
        let State::Rejected(failure) = &self.state else { return false };
        failure.holds_for_every_copy()
            || (!self.in_doubt && (!may_repeat || failure.code == Code::OutOfOrder))
    }
}

impl Pipeline {
    pub fn new(next: u64, on_refusal: OnRefusal) -> Self {
        Self { on_refusal, next, window: usize::MAX, ..Self::default() }
    }

    pub fn repeating(self, may_repeat: bool) -> Self {
        Self { may_repeat, ..self }
    }

    pub fn serial(self, is_serial: bool) -> Self {
        Self { is_serial, ..self }
    }

    /// Whether a request that is refused waits and goes again, whether or not it is in doubt.
    fn is_patient(&self) -> bool {
        self.on_refusal == OnRefusal::Retry || self.may_repeat
    }

    /// What is said of a request that this sender has not sent.
    fn unless_repeated(&self, failure: &Failure) -> Failure {
        if self.may_repeat { unknown(failure) } else { failure.clone() }
    }

    /// Takes back the numbers of the last requests, as far as they are certainly unused.
    fn release_numbers(&mut self) {
        let may_repeat = self.may_repeat;
        let is_unused = |entry: &mut Numbered| entry.is_unused(may_repeat);
        let mut overload = None;
        while let Some(Numbered { mut request, first, state, .. }) = self.numbered.pop_back_if(is_unused) {
            self.next = first;
            match state {
                State::Rejected(failure)
                    if self.on_refusal == OnRefusal::Report
                        && !request.is_piece
                        && failure.code != Code::OutOfOrder =>
                {
                    if failure.code == Code::Overloaded && failure.share.is_none() {
                        overload = Some(failure.clone());
                    }
                    request.finish(Err(failure));
                }
                _ if request.done.is_some() => self.waiting.push_front(request),
                _ => {}
            }
        }
        overload.inspect(|failure| self.refuse_waiting(failure));
    }

    /// Takes in a failure of the latest attempt at a request, and decides when the request may go again, if ever.
    fn reject(&mut self, place: usize, leads: bool, failure: Failure, now: Instant) {
        self.in_flight -= 1;
        let entry = &mut self.numbered[place];
        if let Some(fits) =
            failure.fits.filter(|&fits| (1..entry.request.transactions.len()).contains(&(fits as usize)))
        {
            return self.split(place, fits as usize, now);
        }
        if failure.code == Code::OutcomeUnknown {
            entry.in_doubt = true;
            self.doubt_at = self.doubt_at.max(entry.first);
        }
        entry.state = State::Rejected(failure.clone());
        let retries = entry.in_doubt
            || entry.first < self.doubt_at
            || entry.request.is_piece
            || self.on_refusal == OnRefusal::Retry
            || !entry.is_unused(self.may_repeat);
        if retries && matches!(failure.code, Code::Overloaded | Code::Unavailable) {
            self.back_off(place, &failure);
        }
        let pause = match failure.code {
            Code::StreamConflict => return self.fail_all(&failure),
            Code::OutOfOrder if leads => return self.fail_all(&failure),
            Code::OutOfOrder => Duration::ZERO,
            code if retries && !code.is_retryable() => return self.fail_all(&failure),
            _ if retries => retry_pause(&failure),
            _ => Duration::ZERO,
        };
        self.retry_at = self.retry_at.max(Some(now + pause));
        if failure.code != Code::OutOfOrder && failure.code != Code::OutcomeUnknown {
            self.note_trouble(failure);
        }
    }

    /// Slows down, as the request in this place was refused for overload or an outage, and must be sent again.
    fn back_off(&mut self, place: usize, failure: &Failure) {
        // The gateway took the requests before this one, so that many is what it can bear.
        self.window = self.window.min(place.max(1));
        // The waiting requests would be refused too if they were sent now, and would be too late if they were held.
        if failure.code == Code::Overloaded {
            self.refuse_waiting(failure);
        }
    }

    /// Fails the requests that have no numbers, if refusals are reported. Otherwise the window holds them back.
    fn refuse_waiting(&mut self, failure: &Failure) {
        if !self.is_patient() {
            while let Some(mut request) = self.waiting.pop_back_if(|request| !request.is_piece) {
                request.finish(Err(failure.clone()));
            }
        }
    }

    /// The state of a request that is simply sent again in its turn.
    fn due_again(&self) -> State {
        // Being out of order would also prove that no earlier sender has used its numbers.
        let code = if self.may_repeat { Code::OutcomeUnknown } else { Code::OutOfOrder };
        State::Rejected(code.because("it was to be sent again"))
    }

    /// Replaces a request by pieces of `size` transactions, which are all due to be sent.
    fn split(&mut self, place: usize, size: usize, now: Instant) {
        let Numbered { request, first, in_doubt, .. } =
            self.numbered.remove(place).expect("it was just found");
        let mut behind = self.numbered.split_off(place);
        let mut rest = request.transactions;
        let pieces = (0..rest.len().div_ceil(size)).map(|_| rest.split_to(size));
        let mut callbacks = request.done.map(|done| split_request::join(pieces.len(), done));
        for (piece, first) in pieces.zip((first..).step_by(size)) {
            let done = callbacks.as_mut().and_then(Iterator::next);
            let request = Request {
                transactions: piece,
                done,
                deadline: request.deadline,
                is_piece: true,
                diversions: 0,
            };
            let state = self.due_again();
            self.numbered.push_back(Numbered { request, first, state, in_doubt });
        }
        self.numbered.append(&mut behind);
        self.retry_at = self.retry_at.max(Some(now));
    }
}

impl Queue for Pipeline {
    fn push(&mut self, _: Option<CallersId>, transactions: Noted, done: Done, deadline: Instant) {
        match &self.broken {
            Some(failure) => done(Err(failure.clone())),
            None => self.waiting.push_back(Request {
                transactions,
                done: Some(done),
                deadline,
                is_piece: false,
                diversions: 0,
            }),
        }
    }

    fn refuse(&mut self, failure: Failure, done: Done) {
        let failure = if failure.is_final { failure } else { self.unless_repeated(&failure) };
        if self.on_refusal == OnRefusal::Retry || failure.code == Code::OutcomeUnknown {
            self.broken = self.broken.take().or_else(|| Some(self.unless_repeated(&failure)));
        }
        done(Err(failure));
    }

    fn awaits(&self, first: u64) -> bool {
        let place = self.numbered.binary_search_by_key(&first, |entry| entry.first);
        place.is_ok_and(|place| !matches!(self.numbered[place].state, State::Applied))
    }

    fn is_drained(&self) -> bool {
        self.numbered.is_empty()
    }

    fn is_awaited(&self) -> bool {
        !self.waiting.is_empty() || self.numbered.iter().any(|entry| entry.request.done.is_some())
    }

    fn poll(&mut self, now: Instant, send: Transmit<'_>) {
        if let Some(retry_at) = self.retry_at {
            if self.in_flight > 0 {
                return;
            }
            self.release_numbers();
            if now < retry_at {
                return;
            }
            (self.retry_at, self.resend_from) = (None, 0);
        }
        for place in
            self.numbered.partition_point(|entry| entry.first < self.resend_from)..self.numbered.len()
        {
            let entry = &mut self.numbered[place];
            if place >= self.window || self.is_serial && place > 0 {
                return;
            }
            if matches!(entry.state, State::Rejected(_)) {
                let attempt = send(entry.first, None, &entry.request.transactions);
                entry.state = State::Sent { attempt, leads: place == 0 };
                self.in_flight += 1;
            }
            self.resend_from = entry.first.saturating_add(1);
        }
        self.resend_from = u64::MAX;
        // Where refusals are reported, a waiting request goes only once, and adds no more than the caller offers.
        while (self.on_refusal == OnRefusal::Report || self.numbered.len() < self.window)
            && (!self.is_serial || self.is_drained())
            && let Some(request) = self.waiting.pop_front()
        {
            let first = self.next;
            self.next = first.saturating_add(request.transactions.len() as u64);
            let state =
                State::Sent { attempt: send(first, None, &request.transactions), leads: self.is_drained() };
            self.numbered.push_back(Numbered { request, first, state, in_doubt: false });
            self.in_flight += 1;
        }
    }

    fn answer(&mut self, first: u64, answered: u64, result: Result<Results, Failure>, now: Instant) {
        let Ok(place) = self.numbered.binary_search_by_key(&first, |entry| entry.first) else { return };
        let entry = &mut self.numbered[place];
        let end = first.saturating_add(entry.request.transactions.len() as u64);
        let result = result.map_err(|failure| match failure.code {
            // Its last transactions are not applied, and can be only once the first have been compared.
            Code::AlreadyApplied if failure.next.is_some_and(|next| next < end) => unknown(&failure),
            _ => failure,
        });
        match (result, &entry.state) {
            (Err(failure), &State::Sent { attempt, leads }) if failure.code != Code::AlreadyApplied => {
                if attempt == answered {
                    self.reject(place, leads, failure, now);
                }
            }
            (Err(failure), _) if failure.code != Code::AlreadyApplied => {}
            // It answers the whole of a request that has since been split. Its pieces will get their own answers.
            (Ok(results), _) if results.len() != entry.request.transactions.len() => {}
            // Results are good whichever attempt brings them.
            (result, _) => {
                let own_doing = entry.in_doubt;
                entry.request.finish(result.map(|it| Results {
                    replayed: it.replayed && !own_doing,
                    maybe_replayed: it.replayed && own_doing,
                    ..it
                }));
                self.in_flight -= usize::from(matches!(entry.state, State::Sent { .. }));
                entry.state = State::Applied;
                self.window = self.window.saturating_add(1);
                while self.numbered.pop_front_if(|entry| matches!(entry.state, State::Applied)).is_some() {}
            }
        }
    }

    fn is_holding_back(&self) -> bool {
        self.retry_at.is_some() || self.resend_from < u64::MAX || !self.waiting.is_empty()
    }

    fn divert(&mut self, first: u64, refused: u64, times_max: usize, now: Instant) -> bool {
        let Ok(place) = self.numbered.binary_search_by_key(&first, |entry| entry.first) else { return false };
        let (due_again, Numbered { state, request, .. }) = (self.due_again(), &mut self.numbered[place]);
        let is_latest = matches!(*state, State::Sent { attempt, .. } if attempt == refused);
        if !is_latest || request.diversions >= times_max {
            return false;
        }
        (*state, request.diversions) = (due_again, request.diversions + 1);
        (self.in_flight, self.retry_at) = (self.in_flight - 1, self.retry_at.max(Some(now)));
        true
    }

    fn abandon(&mut self, now: Instant) {
        for entry in &mut self.numbered {
            if matches!(entry.state, State::Sent { .. }) {
                entry.in_doubt = true;
                entry.state = State::Rejected(Code::OutcomeUnknown.because("the gateway did not answer"));
                (self.retry_at, self.in_flight) = (Some(now), 0);
                self.doubt_at = self.doubt_at.max(entry.first);
            }
        }
    }

    fn note_trouble(&mut self, failure: Failure) {
        let newest = self.waiting.back().or(self.numbered.back().map(|entry| &entry.request));
        self.trouble.note(failure, newest.map(|request| request.deadline));
    }

    fn expire(&mut self, now: Instant, outage: Option<&Failure>) {
        let numbered = self.numbered.iter().map(|entry| &entry.request);
        let oldest = numbered.chain(&self.waiting).find(|request| request.done.is_some());
        let Some(oldest) = oldest.filter(|request| request.deadline <= now) else { return };
        let failure = self.trouble.explain(oldest.deadline, outage);
        if self.is_patient() {
            return self.fail_all(&failure);
        }
        for entry in self.numbered.iter_mut().take_while(|entry| entry.request.deadline <= now) {
            entry.request.finish(Err(unknown(&failure)));
        }
        while let Some(mut request) = self.waiting.pop_front_if(|request| request.deadline <= now) {
            request.finish(Err(failure.clone()));
        }
    }

    fn fail_all(&mut self, failure: &Failure) {
        for mut entry in self.numbered.drain(..) {
            let is_certain = entry.is_unused(self.may_repeat);
            entry.request.finish(Err(if is_certain { failure.clone() } else { unknown(failure) }));
        }
        let failure = self.unless_repeated(failure);
        self.waiting.drain(..).for_each(|mut request| request.finish(Err(failure.clone())));
        (self.broken, self.in_flight) = (Some(failure), 0);
    }
}

/// How long to wait before a request that failed in this way is sent again.
pub fn retry_pause(failure: &Failure) -> Duration {
    match failure.code {
        Code::SettlementBacklog | Code::StorageFull => BACKLOG_PAUSE,
        _ => failure.retry_after.unwrap_or(RETRY_PAUSE),
    }
}

fn unknown(cause: &Failure) -> Failure {
    cause.in_doubt("it was sent, and may have been sequenced")
}

#[cfg(test)]
mod tests;
