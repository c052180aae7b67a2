//! Decides which submissions go on to the log, and when. Nothing that is sequenced can be undone, so every shared
//! resource is reserved here, before.
//!
//! | a request that | is | see |
//! |---|---|---|
//! | could keep others waiting too long in the worst case | refused, with how much of it would fit | `cost` |
//! | comes from a broker that is over its share of execution, the ledger or the state | refused, with which share and until when | `usage`, `shares` |
//! | finds the whole cluster overloaded | refused at once, unless its broker asks for little | `overload` |
//! | is ahead of its broker's rate limit, or would give the broker too much in flight | queued behind that broker's own requests | `pace`, `window`, `broker` |
//! | has a transaction that could take long | run on an executor first, and refused if it does take long | `trial` |
//! | is the venue's, and stops an abuse | *urgent*, and always sent on at once | `cost` |
//!
//! A request passes through [`Admission::reserve`], [`Admission::enqueue`], [`Admission::next`] and
//! [`Admission::finish`], in that order. The venue is trusted, so it has no shares. Its pace and window only keep its
//! bulk work from delaying brokers. docs/shares.md describes all this as brokers see it.

mod broker;
mod cost;
mod overload;
mod pace;
mod refusals;
mod shares;
mod trial;
mod usage;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Packed, Transaction};
use keelhaul_protocol::{
    NodeId, Report, Time,
    api::{Code, Failure},
    speculation::{TrialRequest, TrialResult},
    timing::FAILOVER_MAX,
    usage::{BrokerUsage, RequestUsage},
};

pub(crate) use self::{broker::Reservation, cost::is_urgent, shares::Backlog};
use self::{
    broker::{Broker, Queued},
    cost::{CallTimes, Cost, RequestLimit},
    overload::Overload,
    refusals::{Refusals, overloaded, queue_too_long, too_large, too_slow_unless_quiet},
    shares::Shares,
    trial::Trial,
    usage::OVERRUN_TOLERANCE,
    window::Windows,
};
use crate::{call::Submission, settings::Settings};

/// A broker may be this far ahead of its pace, at all gateways together.
const BURST: Duration = Duration::from_millis(10);
/// The venue may be this far ahead at each gateway.
const VENUE_BURST: Duration = BURST.saturating_mul(10);
/// By this long after a stall, any gateway that knows which broker caused it has told the others.
const OVERRUN_REPORT_DELAY: Duration = Duration::from_millis(20);
/// How often the queues that could not move are looked at again.
const QUEUE_POLL: Duration = Duration::from_millis(1);
/// A broker's new requests are refused while its oldest has been queued for this long, stalls aside.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(250);
/// After a stall, a broker has this long to work off its queue.
const CATCH_UP_TIME: Duration = Duration::from_millis(750);
/// What is still queued after this long is refused, so that whatever is sent has time to get its result.
pub(crate) const QUEUE_TIMEOUT: Duration = FAILOVER_MAX.saturating_add(QUEUE_DELAY_MAX);
/// The memory that requests may take while they are in one broker's queue, and while they are in flight.
const QUEUE_BYTES_MAX: u64 = 8 << 20;
const IN_FLIGHT_BYTES_MAX: u64 = 64 << 20;

/// What [`Admission::next`] hands back.
pub(crate) enum Dequeued<Job> {
    /// It is to be proposed, and its reservation to be given to [`Admission::finish`] in the end.
    Send(Job, Reservation),
    Refuse(Job, Failure),
    /// It is to be sent to an executor, and can take this long there. [`Admission::on_tried`] must follow.
    Try(TrialRequest, Duration),
}

pub(crate) struct Admission<Job> {
    pub call_times: CallTimes,
    /// A broker has overrun, here or elsewhere, so the next review should not wait.
    pub is_review_due: bool,
    overload: Overload,
    shares: Shares,
    windows: Windows,
    brokers: BTreeMap<BrokerId, Broker<Job>>,
    /// The brokers whose queues may be able to move.
    ready: VecDeque<BrokerId>,
    /// Those whose queues could not, and when they are next looked at.
    waiting: BTreeSet<BrokerId>,
    poll_at: Time,
    /// The time that the heavy brokers' requests in flight are expected to take.
    heavy_in_flight: Duration,
    /// The running total of the time that the rules of brokers who are not heavy have taken here.
    ordinary_rule_time: Duration,
    /// How many brokers have anything in flight.
    busy_brokers: u64,
    in_flight_bytes: u64,
    reviewed_at: Time,
    refusals: Refusals,
    trials_unanswered: u64,
}

impl<Job> Admission<Job> {
    pub fn new(settings: &Settings, gateways: usize) -> Self {
        Self {
            call_times: CallTimes::default(),
            is_review_due: false,
            overload: Overload::new(Duration::from_millis(settings.queue_delay_ms)),
            shares: Shares::new(settings),
            windows: Windows::new(Duration::from_millis(settings.broker_window_ms), gateways),
            brokers: BTreeMap::new(),
            ready: VecDeque::new(),
            waiting: BTreeSet::new(),
            poll_at: Time::ZERO,
            heavy_in_flight: Duration::ZERO,
            ordinary_rule_time: Duration::ZERO,
            busy_brokers: 0,
            in_flight_bytes: 0,
            reviewed_at: Time::ZERO,
            refusals: Refusals::new(),
            trials_unanswered: 0,
        }
    }

    /// Decides whether to take a submission. If so, the reservation must go to [`Self::enqueue`].
    pub fn reserve(&mut self, submission: &Submission, now: Time) -> Result<Reservation, Failure> {
        let count = submission.transactions.len() as u64;
        let reservation = self.check(submission, now);
        match (&reservation, &submission.stream) {
            // A request that was too large comes back in pieces, so it is neither counted nor held against its stream.
            (Err(failure), _) if failure.code == Code::TooLarge => {}
            (Err(failure), stream) => {
                self.note_refusal(submission.broker, count, failure, now);
                if let Some((stream, first)) = stream {
                    self.refusals.remember(stream, first.saturating_add(count), now);
                }
            }
            (Ok(_), _) => {}
        }
        reservation
    }

    fn check(&mut self, submission: &Submission, now: Time) -> Result<Reservation, Failure> {
        let Submission { broker: id, stream, transactions, .. } = submission;
        self.brokers.entry(*id).or_default();
        let refused_up_to = stream.as_ref().and_then(|(stream, _)| self.refusals.take_end(stream));
        if is_urgent(submission) {
            return Ok(Reservation { is_urgent: true, ..Reservation::new(submission, Cost::default()) });
        }
        let broker = &self.brokers[id];
        if !self.has_room(broker, transactions.len() as u64) {
            self.overload.on_refused(now);
            return Err(overloaded());
        }
        let cost = self.cost_of(submission)?;
        let broker = &self.brokers[id];
        if *id != BrokerId::VENUE {
            self.shares.check(&broker.usage, cost.calls > 0)?;
        }
        self.check_queue(broker, now)?;
        // The log would refuse it as out of order, but only after the whole wait of the queue.
        if refused_up_to.zip(stream.as_ref()).is_some_and(|(end, (_, first))| end == *first) {
            return Err(Code::Overloaded.because("the request before it in its stream was refused"));
        }
        Ok(Reservation::new(submission, cost))
    }

    /// Whether the cluster as a whole can take `count` more transactions of this broker's.
    fn has_room(&self, broker: &Broker<Job>, count: u64) -> bool {
        let (in_flight, limit) = (self.overload.in_flight, self.overload.limit());
        // A broker with less than half of an equal share is not the cause of an overload, so it may pass the limit.
        // All such brokers together add about half the limit at most.
        let is_light =
            (broker.in_flight.transactions + count) * 2 * self.busy_brokers.max(self.shares.active as u64)
                <= limit;
        let fits = in_flight + count / 2 < limit || is_light;
        in_flight == 0 || (fits && self.in_flight_bytes < IN_FLIGHT_BYTES_MAX)
    }

    fn cost_of(&mut self, submission: &Submission) -> Result<Cost, Failure> {
        let Submission { broker: id, transactions, .. } = submission;
        if *id == BrokerId::VENUE {
            return Ok(CallTimes::cost_to_venue(transactions));
        }
        // A single transaction, such as a group, cannot be split, so it may take more than a whole window.
        let (window, is_quiet) = (self.windows.time, self.shares.is_quiet(&self.brokers[id].usage));
        let limit = RequestLimit { rules: window * 2 / 3, single: window * 4 / 3, is_quiet };
        self.call_times.cost_within(submission, limit).map_err(|fits| match fits {
            0 => too_slow_unless_quiet(),
            _ => too_large(fits),
        })
    }

    fn check_queue(&self, broker: &Broker<Job>, now: Time) -> Result<(), Failure> {
        // During a stall and just after it, a long queue is no fault of the broker's.
        let is_excused = self.overload.is_stalled(now) || now < self.overload.resumed_at + CATCH_UP_TIME;
        let is_slow = broker.queue.front().is_some_and(|oldest| now - oldest.since > QUEUE_DELAY_MAX);
        // Under overload the log's own queue already takes up all the time that a request has.
        if self.overload.is_shedding() && !broker.queue.is_empty() {
            return Err(overloaded());
        }
        if broker.queued_bytes > QUEUE_BYTES_MAX || (is_slow && !is_excused) {
            return Err(queue_too_long(QUEUE_DELAY_MAX));
        }
        Ok(())
    }

    fn note_refusal(&mut self, broker: BrokerId, count: u64, failure: &Failure, now: Time) {
        if failure.share.is_some() {
            self.broker(broker).usage.here.refusals += count as f64;
        }
        self.refusals.count(broker, count, failure, now);
    }

    fn broker(&mut self, id: BrokerId) -> &mut Broker<Job> {
        self.brokers.get_mut(&id).expect("a broker is remembered while it has requests here")
    }

    /// Puts a job in its broker's queue. [`Self::next`] hands it back.
    pub fn enqueue(
        &mut self,
        job: Job,
        reservation: Reservation,
        transactions: Packed<Transaction>,
        must_follow: fn(&Job, &Job) -> bool,
        now: Time,
    ) {
        let trial = Trial::of(reservation.cost, transactions);
        self.broker(reservation.broker).enqueue(Queued { job, reservation, since: now, trial }, must_follow);
        self.ready.push_back(reservation.broker);
    }

    /// A job that has come to the end of its wait, if there is any.
    pub fn next(&mut self, now: Time) -> Option<Dequeued<Job>> {
        self.windows.advance(now);
        if now >= self.poll_at {
            self.poll_at = now + QUEUE_POLL;
            self.ready.extend(std::mem::take(&mut self.waiting));
        }
        while let Some(&id) = self.ready.front() {
            if let Some(dequeued) = self.next_of(id, now) {
                return Some(dequeued);
            }
            self.ready.pop_front();
            if self.brokers.get(&id).is_some_and(|broker| !broker.queue.is_empty()) {
                self.waiting.insert(id);
            }
        }
        None
    }

    /// When [`Self::next`] may have more, if nothing else happens.
    pub fn due(&self) -> Time {
        if self.waiting.is_empty() { Time::MAX } else { self.poll_at }
    }

    /// Deals with the request at the front of a broker's queue, unless that must wait.
    fn next_of(&mut self, id: BrokerId, now: Time) -> Option<Dequeued<Job>> {
        let broker = self.brokers.get(&id)?;
        let &Queued { mut reservation, since, ref trial, .. } = broker.queue.front()?;
        let refusal = match (id, trial) {
            _ if reservation.is_urgent => None,
            _ if now > since + QUEUE_TIMEOUT => Some(queue_too_long(QUEUE_DELAY_MAX)),
            (BrokerId::VENUE, _) => None,
            (_, &Trial::Failed(wait)) => Some(trial::too_slow(wait)),
            // The broker may have gone over a share since this was queued.
            _ => self.shares.check(&broker.usage, reservation.cost.calls > 0).err(),
        };
        if refusal.is_none() && !reservation.is_urgent {
            if !self.is_within_pace(id, now) {
                return None;
            }
            if self.brokers[&id].awaits_trial(&self.shares) {
                return self.begin_trial(id);
            }
            // If the log commits and yet no results come, a slow rule is the cause. It may be this broker's, sent
            // through another gateway, so a costly request waits until that gateway has had time to report it.
            let may_have_overrun =
                self.overload.is_stalled(now) || now < self.overload.resumed_at + OVERRUN_REPORT_DELAY;
            if may_have_overrun
                && !self.windows.is_log_stalled
                && self.windows.exceeds_gateway_part(reservation.cost.rules)
            {
                return None;
            }
            reservation = self.enter_window(reservation)?;
        }
        let broker = self.brokers.get_mut(&id)?;
        let job = broker.dequeue()?;
        if let Some(failure) = refusal {
            self.note_refusal(id, reservation.count, &failure, now);
            return Some(Dequeued::Refuse(job, failure));
        }
        self.busy_brokers += u64::from(broker.in_flight.transactions == 0);
        let in_flight = broker.in_flight + reservation.work();
        self.windows.set(&mut broker.in_flight, in_flight);
        broker.usage.here.backlog_bytes += reservation.bytes as f64;
        self.in_flight_bytes += reservation.memory_bytes();
        self.overload.on_sent(reservation.count, now);
        Some(Dequeued::Send(job, reservation))
    }

    /// Whether a broker's pace lets it send more.
    fn is_within_pace(&mut self, id: BrokerId, now: Time) -> bool {
        let Broker { pace, usage, .. } = self.brokers.get_mut(&id).expect("it has a request queued");
        pace.repay(self.shares.execution_share(id, usage) * usage.local_fraction(self.windows.gateways), now);
        let burst = if id == BrokerId::VENUE { VENUE_BURST } else { BURST / self.windows.gateways as u32 };
        let is_ahead = pace.debt >= burst && self.shares.has_lighter_competitor(usage, pace.debt);
        // Its results would also show it to be heavy, but they are stuck behind the queue that it is building.
        if is_ahead && id != BrokerId::VENUE {
            self.shares.mark_heavy(usage);
        }
        !is_ahead
    }

    /// Gives a request its place in its broker's window, if there is room.
    fn enter_window(&mut self, reservation: Reservation) -> Option<Reservation> {
        let id = reservation.broker;
        let Broker { in_flight, pace, rule_time, usage, .. } = self.brokers.get_mut(&id)?;
        if !self.windows.has_room(
            (id, *in_flight, usage),
            (reservation.work(), reservation.cost),
            &self.shares,
            &self.overload,
        ) {
            return None;
        }
        let charged = pace.expected(reservation.cost, usage.is_active());
        // Heavy brokers also share one window between them, so that their bursts do not land together, and so that
        // a queue in the log holds them all back.
        let is_heavy = usage.is_heavy && self.shares.has_lighter_competitor(usage, pace.debt + charged);
        let is_full =
            self.heavy_in_flight >= BURST + self.overload.commit_floor() && !self.windows.is_log_stalled;
        if is_heavy && is_full {
            return None;
        }
        self.heavy_in_flight += if is_heavy { charged } else { Duration::ZERO };
        pace.charge(charged);
        Some(Reservation {
            charged,
            is_heavy,
            rule_time_before: *rule_time,
            ordinary_rule_time_before: self.ordinary_rule_time,
            ..reservation
        })
    }

    /// Begins a trial, unless the broker has one already. It covers as many requests as a window holds.
    fn begin_trial(&mut self, id: BrokerId) -> Option<Dequeued<Job>> {
        let broker = self.brokers.get_mut(&id)?;
        if std::mem::replace(&mut broker.is_on_trial, true) {
            return None;
        }
        let requests = broker.queue.iter_mut().map(|queued| (&mut queued.trial, queued.reservation.cost));
        let (request, time) = trial::begin(id, requests, &self.windows, &self.call_times);
        Some(Dequeued::Try(request, time))
    }

    /// Ends a trial that two executors have not answered in time. Its own slowness may be why, so only requests that
    /// can do little harm go on.
    pub fn on_trial_unanswered(&mut self, id: BrokerId) {
        self.trials_unanswered += 1;
        let mut tried =
            self.brokers[&id].queue.iter().filter(|queued| matches!(queued.trial, Trial::Running));
        let is_risky = tried.any(|queued| self.windows.exceeds_gateway_part(queued.reservation.cost.rules));
        let barred_ms = if is_risky { QUEUE_DELAY_MAX.as_millis() as u32 } else { 0 };
        self.on_tried(id, TrialResult { busy_us: 0, barred_ms });
    }

    /// Ends a broker's trial, and charges its pace for the executor's time.
    pub fn on_tried(&mut self, id: BrokerId, result: TrialResult) {
        let broker = self.broker(id);
        broker.is_on_trial = false;
        broker.pace.charge(Duration::from_micros(result.busy_us.into()));
        broker.queue.iter_mut().for_each(|queued| queued.trial.end(result));
        self.ready.push_back(id);
    }

    /// Notes that the log has committed a bundle, `delay` after it was proposed.
    pub fn on_commit(&mut self, delay: Duration, now: Time) {
        self.windows.committed_at = now;
        self.overload.on_commit(delay);
    }

    /// Notes that a bundle with `count` transactions was answered after `delay`. It comes before their [`Self::finish`].
    pub fn on_results(&mut self, count: u64, delay: Duration, now: Time) {
        self.overload.on_results(count, delay, now);
    }

    /// Ends a reservation. `usage` is what the request took, or `None` if it is not known to be sequenced.
    pub fn finish(&mut self, reservation: Reservation, usage: Option<RequestUsage>) {
        let Reservation { broker: id, count, bytes, cost, charged, is_heavy, .. } = reservation;
        self.overload.in_flight -= count;
        self.in_flight_bytes -= reservation.memory_bytes();
        self.heavy_in_flight -= if is_heavy { charged } else { Duration::ZERO };
        let broker = self.brokers.get_mut(&id).expect("a broker is remembered while it has requests here");
        let in_flight = broker.in_flight - reservation.work();
        self.windows.set(&mut broker.in_flight, in_flight);
        if let Some(RequestUsage { rule_time, new_entries }) = usage {
            let mut overrun = Duration::ZERO;
            if id != BrokerId::VENUE {
                broker.pace.settle(cost, charged, rule_time);
                broker.rule_time += rule_time;
                let of_others = self.ordinary_rule_time - reservation.ordinary_rule_time_before;
                // The others are taken to have used as much at each of the other gateways.
                let of_others = of_others * self.windows.gateways as u32;
                overrun = broker.overrun(&reservation, rule_time, of_others, &self.shares);
            }
            self.is_review_due |= overrun > OVERRUN_TOLERANCE;
            broker.usage.add(count, (cost.fixed() + rule_time).as_secs_f64(), overrun, new_entries);
            if id != BrokerId::VENUE && broker.usage.here.execution > self.shares.heavy_threshold() {
                self.shares.mark_heavy(&mut broker.usage);
            } else if id != BrokerId::VENUE && !broker.usage.is_heavy {
                self.ordinary_rule_time += rule_time;
            }
        } else {
            broker.usage.add_unsequenced(bytes);
        }
        let (is_idle, has_queue) = (in_flight.transactions == 0, !broker.queue.is_empty());
        self.busy_brokers -= u64::from(is_idle);
        if has_queue {
            self.ready.push_back(id);
        }
    }

    /// Takes in what brokers have used at another gateway.
    pub fn on_peer_usage(&mut self, gateway: NodeId, brokers: Vec<(BrokerId, BrokerUsage)>) {
        self.is_review_due |= self.shares.on_report(gateway, brokers);
    }

    /// Lets past usage decay, adds up the gateways' counts, and returns this gateway's own for the others.
    pub fn review(&mut self, backlog: Backlog, now: Time) -> Vec<(BrokerId, BrokerUsage)> {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.overload.advance(now);
        self.call_times.advance(now);
        self.refusals.forget_old(now);
        for id in self.shares.reported() {
            self.brokers.entry(id).or_default();
        }
        let records = self.brokers.iter_mut().map(|(&id, broker)| (id, &mut broker.usage));
        if self.shares.review(records, elapsed, backlog) > OVERRUN_TOLERANCE {
            // The queue is one broker's doing, and that broker is being stopped. Refusing others would not help.
            self.overload.excuse_all(now);
        }
        self.brokers.retain(|_, broker| {
            broker.pace.decay(elapsed);
            broker.is_busy() || !broker.usage.is_negligible()
        });
        let own = self.brokers.iter().map(|(&id, broker)| (id, broker.usage.here));
        own.filter(|(_, usage)| *usage != BrokerUsage::default()).collect()
    }

    /// What each broker has lately used, at all gateways together.
    pub fn usage(&self) -> Vec<(BrokerId, BrokerUsage)> {
        self.brokers.iter().map(|(&id, broker)| (id, broker.usage.total())).collect()
    }

    /// Adds its metrics to a report.
    pub fn report(&self, report: Report) -> Report {
        let queued: usize = self.brokers.values().map(|broker| broker.queue.len()).sum();
        let report = report
            .gauge(
                "transactions_in_flight",
                "Transactions admitted and not yet answered.",
                self.overload.in_flight,
            )
            .gauge("requests_queued", "Requests that wait for their broker's pace, window or trial.", queued)
            .gauge("shedding", "Whether the cluster is taken to be overloaded.", self.overload.is_shedding())
            .counter(
                "trials_unanswered_total",
                "Trials that no executor answered in time.",
                self.trials_unanswered,
            );
        usage::report_heaviest(self.refusals.report(report), self.usage())
    }
}
