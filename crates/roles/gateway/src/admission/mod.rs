//! Decides which submissions go on to the log, and when: one fair queue before one window.
//!
//! What is in the log can be neither reordered nor dropped, so the `window` keeps that queue short. It is measured in
//! the `price` of requests, which follows what they really take. Whatever finds the window full waits in the `queue`.
//!
//! A full window alone refuses nobody, since noise fills it too. The brokers who are to blame for an `overload` are
//! refused, and *throttled* for a moment: they go last, and their window, deadline and largest request are all smaller.
//!
//! A price is only what calls usually take, so there are `rule_limits` too. The backlog and the state fill up too slowly
//! for a queue to guard them, so a broker has `shares` of those. A `brake` keeps the venue from outrunning its background
//! work. docs/operators/overload.md describes all this as brokers see it, and journal/one-order-at-the-door.md has the reasons.

mod brake;
mod broker;
mod clerks;
mod meter;
mod metrics;
mod mix;
mod overload;
mod price;
mod queue;
mod request_limits;
mod rule_limits;
mod shares;
mod shortfall;
mod turns;
mod window;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Operation, Transaction};
use keelhaul_protocol::{
    Role, Time, Topology,
    api::{Code, Failure},
    results::RequestUsage,
    timing::{FAILOVER_MAX, Periodic, QUEUE_DEADLINE},
};
use rustc_hash::FxHashMap;

use self::{
    brake::Brake,
    broker::Brokers,
    meter::Meter,
    metrics::Metrics,
    mix::Mix,
    price::{AssetRules, CallTimes, Size},
    queue::{Class, FairQueue},
    shares::Shares,
    shortfall::Shortfall,
    window::{Sample, Window},
};
pub(crate) use self::{broker::Reservation, shares::Backlog};
use crate::{call::Submission, gateway::Caller, job::Job, settings::Settings};

/// However long the cluster stalls, nothing waits longer than this, so that what is sent has time to get its result.
pub(crate) const QUEUE_TIMEOUT: Duration = FAILOVER_MAX.saturating_add(QUEUE_DEADLINE);
/// How often the waiting requests are held to their deadline.
const DEADLINE_POLL: Duration = Duration::from_millis(4);
/// A broker that was refused for overload is throttled for this long.
const THROTTLE_TIME: Duration = Duration::from_millis(500);
/// An urgent request holds no more transactions than this, so that it cannot be a flood itself.
const URGENT_TRANSACTIONS_MAX: usize = 256;

/// Whether a request is the venue's and only does what stops an abuse.
pub fn is_urgent(Submission { broker, transactions, .. }: &Submission) -> bool {
    *broker == BrokerId::VENUE
        && transactions.len() <= URGENT_TRANSACTIONS_MAX
        && transactions.iter().all(|transaction| stops_abuse(&transaction))
}

/// Whether a transaction freezes an account, suspends an asset, changes a rule or takes back an authority.
pub fn stops_abuse(transaction: &Transaction) -> bool {
    matches!(
        transaction.operation,
        Operation::SetFrozen { .. }
            | Operation::SetAsset { suspended: Some(true), .. }
            | Operation::SetRule { .. }
            | Operation::SetAuthority { allowed: false, .. }
    )
}

/// A job that is to be sent on, or one that is refused.
pub(crate) type Decision<Ticket> = Result<Job<Ticket>, (Job<Ticket>, Failure)>;

pub(crate) struct Admission<Ticket> {
    pub rules: AssetRules,
    window: Window,
    brokers: Brokers<Ticket>,
    queue: FairQueue,
    /// The parked brokers for whom anybody's result may make room, and whether one has come since.
    awaiting_room: BTreeSet<BrokerId>,
    has_more_room: bool,
    refused: VecDeque<(Job<Ticket>, Failure)>,
    /// Those of all brokers together.
    call_times: CallTimes,
    /// The movements and the calls that were answered in the calm that the window remembers.
    usual: [Meter; 2],
    mix: Mix,
    /// Whether the latest result was one of that calm.
    is_calm: bool,
    shortfall: Shortfall,
    /// How long the latest commit took.
    commit_time: Duration,
    is_overload_suspected: bool,
    /// When requests last waited without that.
    bearable_at: Time,
    /// Until then less is tolerated, as overload has just been found.
    shedding_until: Time,
    deadline_timer: Periodic,

    shares: Shares,
    brake: Brake,
    reviewed_at: Time,
    metrics: Metrics,
}

fn submission_of<Ticket>(job: &Job<Ticket>) -> &Submission {
    job.submission().expect("only submissions need admission")
}

impl<Ticket> Admission<Ticket> {
    pub fn new(settings: &Settings, topology: &Topology) -> Self {
        Self {
            rules: AssetRules::default(),
            window: Window::new(
                Duration::from_millis(settings.window_ms),
                topology.of(Role::Gateway).count(),
            ),
            brokers: Brokers::default(),
            queue: FairQueue::default(),
            awaiting_room: BTreeSet::new(),
            has_more_room: false,
            refused: VecDeque::new(),
            call_times: CallTimes::new(topology.of(Role::Executor).count()),
            usual: Default::default(),
            mix: Mix::default(),
            is_calm: false,
            shortfall: Shortfall::new(topology.of(Role::Gateway).count()),
            commit_time: Duration::ZERO,
            is_overload_suspected: false,
            bearable_at: Time::ZERO,
            shedding_until: Time::ZERO,
            deadline_timer: Periodic::new(DEADLINE_POLL),

            shares: Shares::new(settings),
            brake: Brake::default(),
            reviewed_at: Time::ZERO,
            metrics: Metrics::default(),
        }
    }

    /// Takes in a submission. Unless it is decided at once, [`Self::next`] hands it back.
    pub fn push(&mut self, mut job: Job<Ticket>, now: Time) -> Option<Decision<Ticket>> {
        self.window.note_if_idle(now);
        if let Caller::Clerk(call) = &mut job.ticket {
            let size = self.size_of_calls(call, now);
            return Some(self.decide_for_clerk(job, size, now));
        }
        let id = submission_of(&job).broker;
        let reservation = match self.check(submission_of(&job), now) {
            Ok(reservation) => reservation,
            Err(failure) => return Some(Err(self.refusal(job, failure))),
        };
        if std::mem::replace(&mut self.brokers[id].voted_after, self.reviewed_at) != self.reviewed_at {
            self.mix.add(reservation.size, self.is_calm);
        }
        let queue = &self.brokers[id].queue;
        let is_next = if reservation.is_urgent {
            job.stream().is_none() || !queue.iter().any(|(other, _)| job.shares_stream_with(other))
        } else {
            queue.is_empty()
                && self.queue.first().is_none_or(|(class, _)| class > self.class_of(id, &reservation, now))
        };
        if is_next && let Ok(place) = self.find_place(id, &reservation, now, now) {
            return Some(Ok(self.send(job, reservation, place, now)));
        }
        let broker = &mut self.brokers[id];
        broker.queued += reservation.size;
        broker.queue.push_back((job, reservation));
        self.metrics.queued += 1;
        self.schedule(id, now);
        None
    }

    fn check(&mut self, submission: &Submission, now: Time) -> Result<Reservation, Failure> {
        let broker = self.brokers.add(submission.broker, &self.call_times);
        if is_urgent(submission) {
            return Ok(Reservation::URGENT);
        }
        // The log would refuse it as out of order, but only after it had waited, and taken the room of another.
        if broker.follows_gap(submission, now) {
            broker.add_gap(submission);
            return Err(Code::Overloaded.because("the request before it in its stream was refused"));
        }
        // It could not go in time, and so is not worth decoding.
        if broker.is_throttled(now)
            && broker.entry.is_some_and(|it| it.class == Class::Throttled)
            && broker.call_times.price(broker.queued) > self.window.work_in(self.window.span())
        {
            broker.add_gap(submission);
            broker.throttled_until = broker.throttled_until.max(now + THROTTLE_TIME);
            return Err(overload::overloaded());
        }
        self.brake.check(submission.broker)?;
        self.shares.check(submission.broker)?;
        self.size_up(submission, now)
    }

    /// What waits in a broker's queue.
    pub fn queued(&self, broker: BrokerId) -> impl Iterator<Item = &Job<Ticket>> {
        self.brokers.get(broker).into_iter().flat_map(|broker| &broker.queue).map(|(job, _)| job)
    }

    /// A job whose wait is over, if there is any. One that is not refused has a reservation for [`Self::finish`].
    pub fn next(&mut self, oldest_in_flight: Option<Time>, now: Time) -> Option<Decision<Ticket>> {
        self.window.note_if_idle(now);
        if self.deadline_timer.due(now) {
            self.enforce_deadlines(oldest_in_flight, now);
        }
        self.next_in_turn(now).or_else(|| self.refused.pop_front().map(Err))
    }

    /// Notes how long the log took to commit a bundle.
    pub fn on_committed(&mut self, took: Duration) {
        self.commit_time = took.min(FAILOVER_MAX);
    }

    /// For how long the request that was last answered was in flight.
    pub fn latest_wait(&self) -> Duration {
        self.window.latest_wait
    }

    /// When [`Self::next`] may have more, if nothing else happens.
    pub fn due(&self) -> Time {
        if self.queue.is_empty() { Time::MAX } else { self.deadline_timer.next() }
    }

    /// Refuses all of a broker's requests that wait: what follows a refusal in a stream is of no use.
    fn refuse_queue(&mut self, id: BrokerId, failure: Failure, now: Time) {
        self.brokers[id].gaps.clear();
        while let Some((job, _)) = self.dequeue(id) {
            self.brokers[id].add_gap(submission_of(&job));
            let refusal = self.refusal(job, failure.clone());
            self.refused.push_back(refusal);
        }
        self.schedule(id, now);
    }

    fn refusal(&mut self, job: Job<Ticket>, failure: Failure) -> (Job<Ticket>, Failure) {
        // One that is too large comes back in pieces, so it is not counted.
        if failure.code != Code::TooLarge {
            let Submission { broker, transactions, .. } = submission_of(&job);
            self.metrics.count_refusal(*broker, transactions.len(), &failure);
        }
        (job, failure)
    }

    /// Ends a job's reservation, if it has one. `usage` is what it took, or `None` if it is not known to be sequenced.
    pub fn finish(&mut self, job: &mut Job<Ticket>, usage: Option<RequestUsage>, now: Time) {
        let Some(Reservation { size, price, place, answered, .. }) = job.reservation.take() else { return };
        let &Submission { broker: id, ref transactions, .. } = submission_of(job);
        // The result may show that what waits is far too much, and then no more of it must go.
        if self.window.is_stalled(now) {
            self.deadline_timer = Periodic::new(DEADLINE_POLL);
        }
        let wait = now - job.admitted_at;
        // A pause that stopped several executors is charged once for each.
        let held_up = usage.unwrap_or_default().rule_time.min(wait);
        let is_queueing =
            self.queue.waiting(Class::Ordinary).len() + self.queue.waiting(Class::Bulk).len() > 0;
        let work = price::fixed(size) + held_up;
        let sample = Sample { price, work, answered, wait, is_queueing };
        let silence = self.window.silence(now);
        self.is_calm = self.window.on_result(sample, now);
        self.shortfall.on_result(price, transactions.len(), silence, self.is_calm);
        if self.is_calm {
            self.usual[0].add(id, size.movements.into());
            self.usual[1].add(id, size.calls.into());
        }
        self.window.in_flight[place as usize] -= price;
        self.shortfall.limit_to(self.window.total() + self.queue.backlog);
        self.brokers[id].sent -= size;

        self.has_more_room = true;
        if let Some(RequestUsage { rule_time, new_entries }) = usage {
            self.metrics.execution.add(id, (price::fixed(size) + rule_time).as_secs_f64());
            self.shares.add_sequenced(id, transactions.len(), transactions.bytes().len(), new_entries);
            self.brake.add_sequenced(id, transactions.len());
            self.measure_calls(id, size, rule_time, held_up, now);
        } else {
            self.shares.add_unsequenced(id, submission_of(job).size_bytes());
        }
        self.schedule(id, now);
    }

    /// Lets what the brokers have used fade. It should be called several times a second.
    pub fn review(&mut self, backlog: Backlog, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.shares.review(elapsed, backlog);
        self.brake.review(backlog.limits, backlog.executed);
        self.shortfall.review(elapsed, backlog.executed);
        self.metrics.review(elapsed);
        let kept = self.window.fade_calm();
        self.usual.iter_mut().for_each(|meter| meter.fade(kept));
        self.mix.review(kept, self.is_calm);
    }

    /// Asserts that the totals are those of the brokers' queues, and of the jobs that are `in_flight`.
    pub fn check_invariants<'a>(&'a self, in_flight: impl Iterator<Item = &'a Job<Ticket>>) {
        let (mut sent, mut by_place) = (FxHashMap::<_, Size>::default(), [Duration::ZERO; 3]);
        for (job, reservation) in in_flight.filter_map(|job| Some((job, job.reservation.as_ref()?))) {
            *sent.entry(submission_of(job).broker).or_default() += reservation.size;
            by_place[reservation.place as usize] += reservation.price;
        }
        assert_eq!(self.window.in_flight, by_place);
        assert!(sent.iter().all(|(&id, &size)| self.brokers[id].sent == size));

        let (mut count, mut backlog, mut usual) = (0, Duration::ZERO, Duration::ZERO);
        for broker in self.queue.all().map(|id| &self.brokers[id]) {
            let (entry, mut queued) = (broker.entry.expect("it waits"), Size::default());
            broker.queue.iter().for_each(|(_, reservation)| queued += reservation.size);
            assert_eq!((broker.queued, entry.since), (queued, broker.queue[0].0.received_at()));
            count += broker.queue.len();
            if entry.class == Class::Ordinary {
                (backlog, usual) = (backlog + entry.backlog, usual + entry.usual);
            }
        }
        assert_eq!((self.metrics.queued, self.queue.backlog, self.queue.usual), (count, backlog, usual));
    }
}
