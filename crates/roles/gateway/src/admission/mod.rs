//! Decides which submissions go on to the log, and when. Nothing that is sequenced can be undone, so every shared
//! resource is reserved here, before.
//!
//! | a request | is |
//! |---|---|
//! | whose worst-case `cost` is more than others may ever have to wait | refused, with how much of it would fit |
//! | of a broker whose `usage` of execution, the ledger or the state is over its share | refused, with which and until when |
//! | that finds the whole cluster in `overload` | refused at once, unless its broker asks for little |
//! | that is ahead of its broker's `pace`, or does not fit in its `window` | queued behind that broker's own requests |
//! | with a transaction that could take long | given a `trial` on an executor first, and refused if it does |
//! | with which the venue stops an abuse | always sent on at once |
//!
//! The venue is trusted, so it has no shares. Its pace and window only keep its bulk work from delaying brokers.

mod cost;
mod overload;
mod pace;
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
    api::{Code, Failure, Share},
    log::StreamId,
    speculation::{TrialRequest, TrialResult},
    timing::{FAILOVER_MAX, LogLimiter},
    usage::{BrokerUsage, RequestUsage},
};
use tracing::warn;

pub(crate) use self::{cost::is_urgent, usage::Backlog};
use self::{
    cost::{CallTimes, Cost, RequestLimit},
    overload::Overload,
    pace::Pace,
    trial::Trial,
    usage::{Shares, UsageRecord},
    window::{Windows, Work},
};
use crate::{call::Submission, settings::Settings};

/// A broker may be this far ahead of its pace, at all gateways together. The venue may be ten times as far at each.
const BURST: Duration = Duration::from_millis(10);
/// What a broker has in flight may take this long before that counts as an overrun.
const OVERRUN_TOLERANCE: Duration = Duration::from_millis(20);
/// By this long after a stall, another gateway's word of who caused it has come.
const NEWS_TIME: Duration = Duration::from_millis(20);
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
/// About what a request costs in memory, besides its transactions.
const REQUEST_BYTES: u64 = 256;
/// How long, and for how many streams, a refusal is remembered.
const REFUSAL_MEMORY: Duration = Duration::from_millis(100);
const REFUSED_STREAMS_MAX: usize = 16_384;

/// What an admitted request holds until it ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reservation {
    broker: BrokerId,
    count: u64,
    bytes: u64,
    cost: Cost,
    /// The venue is stopping an abuse.
    is_urgent: bool,
    /// What its broker's pace was charged for it.
    charged: Duration,
    /// Its broker was heavy when it was sent on.
    is_heavy: bool,
    /// The totals of its broker's and the ordinary brokers' rule time, when it was sent on.
    rule_times: [Duration; 2],
}

impl Reservation {
    fn work(&self) -> Work {
        Work { rules: self.cost.rules, transactions: self.count }
    }
}

struct Queued<Job> {
    job: Job,
    reservation: Reservation,
    since: Time,
    trial: Trial,
}

struct Broker<Job> {
    queue: VecDeque<Queued<Job>>,
    queued_bytes: u64,
    /// What was sent on and has no result yet.
    in_flight: Work,
    pace: Pace,
    /// It has one trial at a time.
    is_on_trial: bool,
    /// The time that its rules have ever taken here.
    rule_time: Duration,
    usage: UsageRecord,
}

impl<Job> Default for Broker<Job> {
    fn default() -> Self {
        let (queue, in_flight, pace, rule_time, usage) = Default::default();
        Self { queue, queued_bytes: 0, in_flight, pace, is_on_trial: false, rule_time, usage }
    }
}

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
    pub has_news: bool,
    overload: Overload,
    shares: Shares,
    windows: Windows,
    brokers: BTreeMap<BrokerId, Broker<Job>>,
    /// The brokers whose queues may be able to move.
    ready: VecDeque<BrokerId>,
    /// Those whose queues could not, and when they are next looked at.
    waiting: BTreeSet<BrokerId>,
    poll_at: Time,
    /// What the heavy brokers' requests in flight are expected to take.
    heavy_in_flight: Duration,
    /// The time that the rules of brokers who are not heavy have ever taken here.
    ordinary_rule_time: Duration,
    /// How many brokers have anything in flight.
    busy_brokers: u64,
    in_flight_bytes: u64,
    /// Where each stream's run of refused requests ends, and when it was last refused.
    refused: BTreeMap<StreamId, (u64, Time)>,
    reviewed_at: Time,
    shed: u64,
    trials_unanswered: u64,
    over_share: BTreeMap<Share, u64>,
    refusal_log: LogLimiter,
}

impl<Job> Admission<Job> {
    pub fn new(settings: &Settings, gateways: usize) -> Self {
        Self {
            call_times: CallTimes::default(),
            has_news: false,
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
            refused: BTreeMap::new(),
            reviewed_at: Time::ZERO,
            shed: 0,
            trials_unanswered: 0,
            over_share: Share::ALL.map(|share| (share, 0)).into(),
            refusal_log: LogLimiter::default(),
        }
    }

    /// Decides whether to take a submission. If so, the reservation must go to [`Self::enqueue`].
    pub fn reserve(&mut self, submission: &Submission, now: Time) -> Result<Reservation, Failure> {
        let count = submission.transactions.len() as u64;
        let reservation = self.check(submission, now);
        match (&reservation, &submission.stream) {
            // A request that was too large comes back in pieces, and what follows it may as well be told so too.
            (Err(failure), _) if failure.code == Code::TooLarge => {}
            (Err(failure), stream) => {
                self.note_refusal(submission.broker, count, failure, now);
                if let Some((stream, first)) = stream
                    && self.refused.len() < REFUSED_STREAMS_MAX
                {
                    self.refused.insert(stream.clone(), (first.saturating_add(count), now));
                }
            }
            (Ok(_), _) => {}
        }
        reservation
    }

    fn check(&mut self, submission: &Submission, now: Time) -> Result<Reservation, Failure> {
        let Submission { broker: id, stream, transactions, .. } = submission;
        let (count, bytes) = (transactions.len() as u64, transactions.bytes().len() as u64);
        let reservation = |cost| Reservation {
            broker: *id,
            count,
            bytes,
            cost,
            is_urgent: false,
            charged: Duration::ZERO,
            is_heavy: false,
            rule_times: Default::default(),
        };
        self.brokers.entry(*id).or_default();
        let refused_up_to = stream.as_ref().and_then(|(stream, _)| self.refused.remove(stream));
        if is_urgent(submission) {
            return Ok(Reservation { is_urgent: true, ..reservation(Cost::default()) });
        }
        let broker = &self.brokers[id];
        if !self.has_room(broker, count) {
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
        if refused_up_to.zip(stream.as_ref()).is_some_and(|((end, _), (_, first))| end == *first) {
            return Err(Code::Overloaded.because("the request before it in its stream was refused"));
        }
        Ok(reservation(cost))
    }

    fn has_room(&self, broker: &Broker<Job>, count: u64) -> bool {
        let (in_flight, limit) = (self.overload.in_flight, self.overload.limit());
        // A broker with less than half of an equal share is not the cause, and all such add about half the limit at most.
        let is_modest =
            (broker.in_flight.transactions + count) * 2 * self.busy_brokers.max(self.shares.active as u64)
                <= limit;
        let fits = in_flight + count / 2 < limit || is_modest;
        in_flight == 0 || (fits && self.in_flight_bytes < IN_FLIGHT_BYTES_MAX)
    }

    fn cost_of(&mut self, submission: &Submission) -> Result<Cost, Failure> {
        let Submission { broker: id, transactions, .. } = submission;
        if *id == BrokerId::VENUE {
            return Ok(CallTimes::cost_to_venue(transactions));
        }
        // A group cannot be split, so it may take more than a window, and any time if nobody would notice.
        let (window, is_quiet) = (self.windows.time, self.shares.is_quiet(&self.brokers[id].usage));
        let limit = RequestLimit { rules: window * 2 / 3, single: window * 4 / 3, is_quiet };
        self.call_times.cost_within(submission, limit).map_err(|fits| match fits {
            0 => too_risky(),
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
            return Err(queue_too_long());
        }
        Ok(())
    }

    fn note_refusal(&mut self, broker: BrokerId, count: u64, failure: &Failure, now: Time) {
        let Some(share) = failure.share else {
            self.shed += count;
            return;
        };
        *self.over_share.entry(share).or_default() += count;
        self.broker(broker).usage.here.refusals += count as f64;
        if let Some(suppressed) = self.refusal_log.admit(now) {
            warn!(broker = broker.0, share = share.name(), suppressed, "refused: {}", failure.message);
        }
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
        let broker = self.broker(reservation.broker);
        broker.queued_bytes += REQUEST_BYTES + reservation.bytes;
        // An urgent request passes all others, except those before it in its own stream.
        let place = if reservation.is_urgent {
            broker
                .queue
                .iter()
                .rposition(|queued| must_follow(&job, &queued.job))
                .map_or(0, |before| before + 1)
        } else {
            broker.queue.len()
        };
        let trial = Trial::of(reservation.cost, transactions);
        broker.queue.insert(place, Queued { job, reservation, since: now, trial });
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

    fn next_of(&mut self, id: BrokerId, now: Time) -> Option<Dequeued<Job>> {
        let broker = self.brokers.get(&id)?;
        let &Queued { mut reservation, since, ref trial, .. } = broker.queue.front()?;
        let refusal = match (id, trial) {
            _ if reservation.is_urgent => None,
            _ if now > since + QUEUE_TIMEOUT => Some(queue_too_long()),
            (BrokerId::VENUE, _) => None,
            (_, &Trial::Failed(wait)) => Some(trial::too_slow(wait)),
            // The broker may have gone over a share since this was queued.
            _ => self.shares.check(&broker.usage, reservation.cost.calls > 0).err(),
        };
        if refusal.is_none() && !reservation.is_urgent {
            if !self.is_in_step(id, now) {
                return None;
            }
            if self.awaits_trial(id) {
                return self.begin_trial(id);
            }
            // The stall may be this broker's own, from another gateway, which will say so when it is over.
            let is_unsettled = self.overload.is_stalled(now) || now < self.overload.resumed_at + NEWS_TIME;
            if is_unsettled
                && !self.windows.is_log_stalled
                && self.windows.exceeds_part(reservation.cost.rules)
            {
                return None;
            }
            reservation = self.enter_window(reservation)?;
        }
        let broker = self.brokers.get_mut(&id)?;
        let Queued { job, .. } = broker.queue.pop_front()?;
        broker.queued_bytes -= REQUEST_BYTES + reservation.bytes;
        if let Some(failure) = refusal {
            self.note_refusal(id, reservation.count, &failure, now);
            return Some(Dequeued::Refuse(job, failure));
        }
        self.busy_brokers += u64::from(broker.in_flight.transactions == 0);
        let in_flight = broker.in_flight + reservation.work();
        self.windows.set(&mut broker.in_flight, in_flight);
        broker.usage.here.backlog_bytes += reservation.bytes as f64;
        self.in_flight_bytes += REQUEST_BYTES + reservation.bytes;
        self.overload.on_sent(reservation.count, now);
        Some(Dequeued::Send(job, reservation))
    }

    /// Whether a broker's pace lets it send more.
    fn is_in_step(&mut self, id: BrokerId, now: Time) -> bool {
        let Broker { pace, usage, .. } = self.brokers.get_mut(&id).expect("it has a request queued");
        pace.repay(self.shares.execution_share(id, usage) * usage.portion(self.windows.gateways), now);
        let burst = if id == BrokerId::VENUE { 10 * BURST } else { BURST / self.windows.gateways as u32 };
        let is_ahead = pace.debt >= burst && self.shares.has_lighter_company(usage, pace.debt);
        // Its results would show that too, but only after the queue that it is building.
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
        // Heavy brokers share one more window, so that their bursts do not land together, and a queue in the log stops them.
        let is_heavy = usage.is_heavy && self.shares.has_lighter_company(usage, pace.debt + charged);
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
            rule_times: [*rule_time, self.ordinary_rule_time],
            ..reservation
        })
    }

    /// Whether the request at the front of a broker's queue must be tried before it is sent on.
    fn awaits_trial(&self, id: BrokerId) -> bool {
        let Broker { queue, usage, .. } = &self.brokers[&id];
        match queue[0].trial {
            Trial::Needed(_) => !self.shares.is_quiet(usage),
            Trial::Running => true,
            Trial::Passed | Trial::Failed(_) => false,
        }
    }

    /// One trial covers as many of a broker's requests as its window holds.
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
        let is_risky = tried.any(|queued| self.windows.exceeds_part(queued.reservation.cost.rules));
        let barred_ms = if is_risky { QUEUE_DELAY_MAX.as_millis() as u32 } else { 0 };
        self.on_tried(id, TrialResult { busy_us: 0, barred_ms });
    }

    pub fn on_tried(&mut self, id: BrokerId, result: TrialResult) {
        let broker = self.broker(id);
        broker.is_on_trial = false;
        broker.pace.charge(Duration::from_micros(result.busy_us.into()));
        broker.queue.iter_mut().for_each(|queued| queued.trial.end(result));
        self.ready.push_back(id);
    }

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
        let Reservation { broker: id, count, bytes, cost, charged, is_heavy, rule_times, .. } = reservation;
        self.overload.in_flight -= count;
        self.in_flight_bytes -= REQUEST_BYTES + bytes;
        self.heavy_in_flight -= if is_heavy { charged } else { Duration::ZERO };
        let broker = self.brokers.get_mut(&id).expect("a broker is remembered while it has requests here");
        let in_flight = broker.in_flight - reservation.work();
        self.windows.set(&mut broker.in_flight, in_flight);
        if let Some(RequestUsage { rule_time, new_entries }) = usage {
            let mut overrun = Duration::ZERO;
            if id != BrokerId::VENUE {
                broker.pace.settle(cost, charged, rule_time);
                // All that it had in flight before the request counts, so many small ones overrun as one large one does.
                broker.rule_time += rule_time;
                let beyond = (broker.rule_time - rule_times[0]).saturating_sub(OVERRUN_TOLERANCE);
                // A large honest broker's short calls add up too, before they are compiled or on a machine that stutters.
                // So those count half, and only beyond what the others' took meanwhile, and not among equals.
                let of_others = (self.ordinary_rule_time - rule_times[1]) * self.windows.gateways as u32;
                if cost.needs_trial() {
                    overrun = beyond.min(rule_time);
                } else if self.shares.has_lighter_company(&broker.usage, rule_time) {
                    overrun = beyond.saturating_sub(of_others).min(rule_time) / 2;
                }
            }
            self.has_news |= overrun > OVERRUN_TOLERANCE;
            broker.usage.add(count, (cost.fixed() + rule_time).as_secs_f64(), overrun, new_entries);
            if id != BrokerId::VENUE && broker.usage.here.execution > self.shares.heavy_from() {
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
        self.has_news |= self.shares.on_report(gateway, brokers);
    }

    /// Lets the past fade, adds up the gateways' counts, and returns this gateway's own for the others.
    pub fn review(&mut self, backlog: Backlog, now: Time) -> Vec<(BrokerId, BrokerUsage)> {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.overload.advance(now);
        self.call_times.advance(now);
        self.refused.retain(|_, (_, refused_at)| now < *refused_at + REFUSAL_MEMORY);
        for id in self.shares.reported() {
            self.brokers.entry(id).or_default();
        }
        let records = self.brokers.iter_mut().map(|(&id, broker)| (id, &mut broker.usage));
        if self.shares.review(records, elapsed, backlog) > OVERRUN_TOLERANCE {
            // The queue is one broker's doing, and that broker is being stopped. Refusing others would not help.
            self.overload.excuse_all(now);
        }
        self.brokers.retain(|_, broker| {
            broker.pace.fade(elapsed);
            let is_busy = broker.in_flight.transactions > 0 || !broker.queue.is_empty() || broker.is_on_trial;
            is_busy || !broker.usage.is_blank()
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
        let mut report = report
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
            )
            .counter("transactions_shed_total", "Transactions refused for overload.", self.shed);
        for (share, &count) in &self.over_share {
            let help = "Transactions refused because their broker was over a share.";
            report =
                report.counter("transactions_over_share_total", help, count).label("share", share.name());
        }
        usage::report_heaviest(report, self.usage())
    }
}

fn overloaded() -> Failure {
    Code::Overloaded.because("more is offered than the cluster can take")
}

fn too_large(fits: u32) -> Failure {
    let message = format!(
        "this request could keep others waiting too long, by the rules and `cost_max` of the assets that it names: \
         send its first {fits} transactions alone"
    );
    Code::TooLarge.because(message).with_fits(fits)
}

fn too_risky() -> Failure {
    let message = "this request's first transaction could keep others waiting too long, so it is taken only while the \
                   venue is quiet: make fewer calls in one group, or have the venue lower its assets' `cost_max`";
    Code::Overloaded.because(message).over_share(Share::Execution, None)
}

fn queue_too_long() -> Failure {
    let message = "this broker is over its share of execution: it sends more than can be executed without delaying others";
    Code::Overloaded.because(message).over_share(Share::Execution, Some(QUEUE_DELAY_MAX))
}
