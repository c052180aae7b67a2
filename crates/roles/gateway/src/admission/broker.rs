//! What a gateway keeps for one broker: its requests that wait, what it has in flight, and what it has used.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{Time, log::StreamId};

use super::{
    GROUP_CALLS_MAX,
    price::{self, CallTimes, Size},
    shares::Holding,
    window::Place,
};
use crate::{call::Submission, job::Job};

/// About what a request costs in memory, besides its transactions.
const REQUEST_BYTES: u64 = 256;
/// So many calls of a newcomer are not taken to be costly.
const TRIAL_CALLS: u32 = 32;

/// What an admitted request holds until it ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reservation {
    pub(super) broker: BrokerId,
    /// How many transactions it has, and their length.
    pub(super) count: u64,
    pub(super) bytes: u64,
    pub(super) size: Size,
    pub(super) is_urgent: bool,
    /// When it reached the gateway, and later when it was sent on.
    pub(super) since: Time,
    /// Once it is sent on: its price, where it is in the window, and how much had been answered by then.
    pub price: Duration,
    pub(super) place: Place,
    pub(super) answered: Duration,
}

impl Reservation {
    pub(super) fn new(submission: &Submission, size: Size, is_urgent: bool, since: Time) -> Self {
        Self {
            broker: submission.broker,
            count: submission.transactions.len() as u64,
            bytes: submission.transactions.bytes().len() as u64,
            size,
            is_urgent,
            since,
            price: Duration::ZERO,
            place: Place::Anywhere,
            answered: Duration::ZERO,
        }
    }

    /// How much it takes of its broker's bound on calls in flight.
    pub fn possible_calls(&self) -> u32 {
        self.size.possible_calls
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        REQUEST_BYTES + self.bytes
    }
}

/// Which brokers go before which.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Class {
    /// The venue, when its next request stops an abuse.
    Urgent,
    /// One whose next request has waited long, with no sign of overload. These go in the order of their arrival.
    /// If one broker makes nearly all of the queue, the others count as overdue at once, and go before it.
    Overdue,
    Ordinary,
    /// One that was lately refused for overload, or has stalled the log.
    Restrained,
}

/// A broker's place in the fair queue. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    pub class: Class,
    /// The price of what it has in flight, and of its next request.
    work: Duration,
    pub since: Time,
    pub broker: BrokerId,
}

pub(super) struct Broker<Ticket> {
    pub queue: VecDeque<(Job<Ticket>, Reservation)>,
    /// The size of those together, and of those in flight.
    pub held: Size,
    /// Its entry in the fair queue, which it has while any request waits.
    pub turn: Option<Turn>,
    /// The price of what was sent on and has no result yet, and its calls to rules.
    pub in_flight: Duration,
    pub calls_in_flight: u32,
    pub possible_calls_in_flight: u32,
    /// By when the first of its calls should be answered, but for their price.
    pub calls_due: Time,
    /// The longest that those calls can take.
    pub worst_in_flight: Duration,
    /// The memory of its requests, waiting or in flight.
    pub memory_bytes: u64,
    pub restrained_until: Time,
    /// Until then its requests are limited by their price, as one of them has held up the log.
    pub limited_until: Time,
    /// Until then its calls are counted at their worst, whatever they have lately taken, as it has stalled the log.
    pub distrusted_until: Time,
    /// It may still send one group at a time, as a group cannot be split. But not until then, if one has been slow.
    pub groups_barred_until: Time,
    /// For each stream whose waiting requests were last refused, the number after them.
    pub gaps: BTreeMap<StreamId, u64>,
    pub call_times: CallTimes,
    /// When the last of those was taken.
    pub measured_at: Time,
    /// The movements and the calls that it had answered in the calm that the window remembers.
    pub usual: [f64; 2],
    pub holding: Holding,
    /// The transactions that were refused, and the seconds that the rest took, in about the last second.
    pub refusals: f64,
    pub execution: f64,
}

impl<Ticket> Broker<Ticket> {
    pub fn new(call_times: CallTimes) -> Self {
        Self {
            queue: VecDeque::new(),
            held: Size::default(),
            turn: None,
            in_flight: Duration::ZERO,
            calls_in_flight: 0,
            possible_calls_in_flight: 0,
            calls_due: Time::ZERO,
            worst_in_flight: Duration::ZERO,
            memory_bytes: 0,
            restrained_until: Time::ZERO,
            limited_until: Time::ZERO,
            distrusted_until: Time::ZERO,
            groups_barred_until: Time::ZERO,
            gaps: BTreeMap::new(),
            call_times,
            measured_at: Time::ZERO,
            holding: Holding::default(),
            refusals: 0.0,
            execution: 0.0,
            usual: [0.0; 2],
        }
    }

    pub fn is_restrained(&self, now: Time) -> bool {
        now < self.restrained_until
    }

    /// Whether its very first calls are late, so that the guess at their price may be far too low. A few more do little
    /// harm even so.
    pub fn must_await_calls(&self, next: Size, now: Time) -> bool {
        !self.call_times.is_measured()
            && self.calls_in_flight > 0
            && self.calls_in_flight + next.calls > GROUP_CALLS_MAX
            && now > self.calls_due + self.in_flight
    }

    /// Whether a request is no larger than a group, and it may send one while it is distrusted.
    pub fn may_send_group(&self, size: Size, now: Time) -> bool {
        size.possible_calls <= GROUP_CALLS_MAX && now >= self.groups_barred_until
    }

    /// Adds a request at the back. An urgent one goes to the front, unless it would pass another of its stream.
    pub fn enqueue(&mut self, job: Job<Ticket>, reservation: Reservation) {
        self.held += reservation.size;
        self.memory_bytes += reservation.memory_bytes();
        if reservation.is_urgent && !self.queue.iter().any(|(other, _)| job.shares_stream_with(other)) {
            self.queue.push_front((job, reservation));
        } else {
            self.queue.push_back((job, reservation));
        }
    }

    /// The price of what it has in flight and waiting, and of so many `periods` of its usual traffic. One request, however
    /// large, is no sign of overload, and nor is a guess. So the next one is left out, and until its own calls are measured
    /// they are taken to be no dearer than `all` others.
    pub fn backlog_and_usual(&self, periods: f64, all: &CallTimes) -> (Duration, Duration) {
        let mut backlog = self.held;
        self.queue.front().inspect(|(_, next)| backlog -= next.size);
        let [movements, calls] = self.usual.map(|count| (count * periods) as u32);
        let price = |size| match (self.call_times.is_measured(), all.is_measured()) {
            (true, _) => self.call_times.price(size),
            (false, true) => self.call_times.price(size).min(all.price(size)),
            (false, false) => price::fixed(size),
        };
        (price(backlog), price(Size { movements, calls, ..Size::default() }))
    }

    /// The price of its next request. A newcomer's first few calls are taken to be like `all` others, so that brokers who
    /// come from a gateway that has failed are not held back by a guess.
    pub fn next_price(&self, all: &CallTimes) -> Duration {
        let size = self.queue[0].1.size;
        let own = self.call_times.price(size);
        let is_trial = !self.call_times.is_measured() && self.calls_in_flight + size.calls <= TRIAL_CALLS;
        if is_trial { own.min(all.price(size)) } else { own }
    }

    /// Whether it is the venue, and its next request is bulk work that moves nothing, such as opening accounts. That is
    /// in no hurry.
    pub fn is_setting_up(&self) -> bool {
        let next = self.queue.front().and_then(|(job, _)| job.submission());
        next.is_some_and(|Submission { broker, transactions, .. }| {
            *broker == BrokerId::VENUE
                && transactions.len() > 1
                && transactions.iter().all(|it| it.movements().is_empty())
        })
    }

    /// The entry that it should have in the fair queue.
    pub fn next_turn(&self, overdue_before: Option<Time>, hog: Option<BrokerId>, now: Time) -> Option<Turn> {
        let &(_, Reservation { broker, size, since, is_urgent, .. }) = self.queue.front()?;
        let is_overdue = Some(since) < overdue_before || hog.is_some_and(|hog| hog != broker);
        let class = match () {
            _ if is_urgent => Class::Urgent,
            _ if self.is_restrained(now) => Class::Restrained,
            _ if is_overdue && !self.is_setting_up() => Class::Overdue,
            _ => Class::Ordinary,
        };
        let work = self.in_flight + self.call_times.price(size);
        let goes_by_arrival = class == Class::Overdue && hog != Some(broker);
        Some(Turn { class, work: if goes_by_arrival { Duration::ZERO } else { work }, since, broker })
    }

    /// Notes that a request is refused, so that the next in its stream would be out of order.
    pub fn add_gap(&mut self, submission: &Submission) {
        if let Some((stream, first)) = submission.stream() {
            self.gaps.insert(stream.clone(), first.saturating_add(submission.transactions.len() as u64));
        }
    }

    /// Whether a request is the next in its stream after one that was just refused.
    pub fn follows_gap(&mut self, submission: &Submission, now: Time) -> bool {
        let Some((stream, first)) = submission.stream() else { return false };
        self.gaps.remove(stream) == Some(first) && self.is_restrained(now)
    }
}
