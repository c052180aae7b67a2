//! Decides which submissions go on to the log, and when. Nothing that is sequenced can be undone, so every shared
//! resource is reserved here, before.
//!
//! | a request | is |
//! |---|---|
//! | whose worst-case `cost` is more than a broker may ever have in flight | refused, with how much of it would fit |
//! | of a broker whose `usage` of execution, the ledger or the state is over its share | refused, with which and until when |
//! | that finds the whole cluster in `overload` | refused at once, unless its broker asks for little |
//! | that does not fit in its broker's `window`, whose size comes from `lending` | queued behind that broker's own requests |
//! | with which the venue stops an abuse | always sent on at once |
//!
//! The venue is trusted, so it has no shares, and its window serves only to keep its bulk work from delaying brokers.

mod cost;
mod lending;
mod overload;
mod usage;
mod window;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    NodeId, Report, Time,
    api::{Code, Failure, Share},
    log::StreamId,
    timing::{FAILOVER_MAX, LogLimiter},
    usage::{BrokerUsage, RequestUsage},
};
use tracing::warn;

pub(crate) use self::{cost::is_urgent, usage::Backlog};
use self::{
    cost::{Cost, CostLimits, RequestLimit},
    lending::{Lending, WINDOW_TRANSACTIONS_MIN},
    overload::Overload,
    usage::{FRACTION_OF_OTHERS, Shares, UsageRecord},
    window::{Slot, Window, Work},
};
use crate::{call::Submission, settings::Settings};

/// On a quiet venue a request may make as many calls as one group can, whatever their `cost_max`.
const QUIET_REQUEST_CALLS: usize = 16;
/// A broker's new requests are refused while its oldest has been queued for this long, stalls aside.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(250);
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
    /// Its place in the window, once it has left its broker's queue. Urgent requests need none.
    slot: Option<Slot>,
    /// It holds this gateway's turn for a heavy broker's request that is larger than the broker's whole window.
    is_oversize: bool,
    /// It counts towards the ordinary traffic, of which every broker may have a fraction in flight.
    is_ordinary: bool,
}

struct Queued<Job> {
    job: Job,
    reservation: Reservation,
    since: Time,
}

struct Broker<Job> {
    queue: VecDeque<Queued<Job>>,
    queued_bytes: u64,
    /// Its transactions that were sent on and have no result yet.
    in_flight: u64,
    window: Window,
    usage: UsageRecord,
}

impl<Job> Default for Broker<Job> {
    fn default() -> Self {
        let (queue, window, usage) = Default::default();
        Self { queue, queued_bytes: 0, in_flight: 0, window, usage }
    }
}

/// What [`Admission::next`] hands back.
pub(crate) enum Dequeued<Job> {
    /// It is to be proposed, and its reservation to be given to [`Admission::finish`] in the end.
    Send(Job, Reservation),
    Refuse(Job, Failure),
}

pub(crate) struct Admission<Job> {
    pub cost_limits: CostLimits,
    overload: Overload,
    shares: Shares,
    lending: Lending,
    brokers: BTreeMap<BrokerId, Broker<Job>>,
    /// The brokers whose queues may be able to move.
    ready: VecDeque<BrokerId>,
    /// Heavy brokers take turns at requests that are larger than their windows.
    is_oversize_in_flight: bool,
    oversize_waiting: VecDeque<BrokerId>,
    /// How many brokers have anything in flight.
    busy_brokers: u64,
    in_flight_bytes: u64,
    /// How many brokers have anything queued.
    queueing_brokers: usize,
    request_cost_max: u64,
    /// Where each stream's run of refused requests ends, and when it was last refused.
    refused: BTreeMap<StreamId, (u64, Time)>,
    reviewed_at: Time,
    shed: u64,
    over_share: BTreeMap<Share, u64>,
    refusal_log: LogLimiter,
}

impl<Job> Admission<Job> {
    pub fn new(settings: &Settings, gateways: usize) -> Self {
        Self {
            cost_limits: CostLimits::default(),
            overload: Overload::new(Duration::from_millis(settings.queue_delay_ms)),
            shares: Shares::new(settings),
            lending: Lending::new(settings, gateways),
            brokers: BTreeMap::new(),
            ready: VecDeque::new(),
            is_oversize_in_flight: false,
            oversize_waiting: VecDeque::new(),
            busy_brokers: 0,
            in_flight_bytes: 0,
            queueing_brokers: 0,
            request_cost_max: settings.request_cost_max,
            refused: BTreeMap::new(),
            reviewed_at: Time::ZERO,
            shed: 0,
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
            slot: None,
            is_oversize: false,
            is_ordinary: false,
        };
        self.brokers.entry(*id).or_default();
        let refused_up_to = stream.as_ref().and_then(|(stream, _)| self.refused.remove(stream));
        if is_urgent(submission) {
            return Ok(Reservation { is_urgent: true, ..reservation(Cost::default()) });
        }
        let broker = &self.brokers[id];
        if !self.has_room(broker, count) {
            return Err(overloaded());
        }
        let cost = self.cost_of(submission, broker)?;
        if *id != BrokerId::VENUE {
            self.shares.check(&broker.usage, cost.rules > 0)?;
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
            (broker.in_flight + count) * 2 * self.busy_brokers.max(self.shares.active as u64) <= limit;
        let fits = in_flight + count / 2 < limit || is_modest;
        in_flight == 0 || (fits && self.in_flight_bytes < IN_FLIGHT_BYTES_MAX)
    }

    fn cost_of(&self, submission: &Submission, broker: &Broker<Job>) -> Result<Cost, Failure> {
        let (mut always_taken, mut limit) = (RequestLimit::VENUE, RequestLimit::VENUE);
        if submission.broker != BrokerId::VENUE {
            always_taken = RequestLimit::of_broker(self.request_cost_max);
            // A broker that has earned a wide window may as well fill it with one request.
            let earned = broker.window.capacity(self.window_size(submission.broker, broker));
            limit = RequestLimit::of_broker(earned.max(self.request_cost_max));
            limit.calls = if self.shares.is_quiet(&broker.usage) { QUIET_REQUEST_CALLS } else { 0 };
        }
        self.cost_limits.cost_within(&submission.transactions, limit).ok_or_else(|| {
            let fits = self.cost_limits.fits(&submission.transactions, always_taken);
            let message = format!(
                "this request could keep others waiting too long, by the `cost_max` of the assets that it names: \
                 send its first {fits} transactions alone"
            );
            Code::TooLarge.because(message).with_fits(fits)
        })
    }

    fn check_queue(&self, broker: &Broker<Job>, now: Time) -> Result<(), Failure> {
        // During a stall and just after it, a long queue is no fault of the broker's.
        let waited = |oldest: &Queued<Job>| now - oldest.since.max(self.overload.resumed_at);
        let is_slow = broker.queue.front().is_some_and(|oldest| waited(oldest) > QUEUE_DELAY_MAX);
        // Under overload the log's own queue already takes up all the time that a request has.
        let is_late = self.overload.is_shedding() && !broker.queue.is_empty();
        if is_late || broker.queued_bytes > QUEUE_BYTES_MAX || (is_slow && !self.overload.is_stalled(now)) {
            return Err(queue_too_long());
        }
        Ok(())
    }

    fn window_size(&self, id: BrokerId, broker: &Broker<Job>) -> Work {
        self.lending.window_size(id, &broker.window, &broker.usage, &self.shares, &self.overload)
    }

    fn note_refusal(&mut self, broker: BrokerId, count: u64, failure: &Failure, now: Time) {
        let Some(share) = failure.share else {
            self.shed += count;
            return self.overload.on_refused(now);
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
        broker.queue.insert(place, Queued { job, reservation, since: now });
        let is_first = broker.queue.len() == 1;
        self.queueing_brokers += usize::from(is_first);
        if self.lending.on_queueing(self.queueing_brokers, now) {
            self.ready.extend(
                self.brokers.iter().filter(|(_, broker)| !broker.queue.is_empty()).map(|(&id, _)| id),
            );
        }
        self.ready.push_back(reservation.broker);
    }

    /// A job that has come to the end of its wait, if there is any.
    pub fn next(&mut self, now: Time) -> Option<Dequeued<Job>> {
        while let Some(&id) = self.ready.front() {
            if let Some(dequeued) = self.next_of(id, now) {
                return Some(dequeued);
            }
            self.ready.pop_front();
        }
        None
    }

    fn next_of(&mut self, id: BrokerId, now: Time) -> Option<Dequeued<Job>> {
        let broker = self.brokers.get(&id)?;
        let Queued { mut reservation, since, .. } = *broker.queue.front()?;
        let refusal = match id {
            _ if reservation.is_urgent => None,
            _ if now > since + QUEUE_TIMEOUT => Some(queue_too_long()),
            BrokerId::VENUE => None,
            // The broker may have gone over a share since this was queued.
            _ => self.shares.check(&broker.usage, reservation.cost.rules > 0).err(),
        };
        if refusal.is_none() && !reservation.is_urgent {
            reservation = self.enter_window(reservation)?;
        }
        let broker = self.brokers.get_mut(&id)?;
        let Queued { job, .. } = broker.queue.pop_front()?;
        self.queueing_brokers -= usize::from(broker.queue.is_empty());
        broker.queued_bytes -= REQUEST_BYTES + reservation.bytes;
        if let Some(failure) = refusal {
            self.note_refusal(id, reservation.count, &failure, now);
            return Some(Dequeued::Refuse(job, failure));
        }
        let was_idle = broker.in_flight == 0;
        broker.in_flight += reservation.count;
        broker.usage.here.backlog_bytes += reservation.bytes as f64;
        self.busy_brokers += u64::from(was_idle);
        self.in_flight_bytes += REQUEST_BYTES + reservation.bytes;
        self.overload.on_sent(reservation.count, now);
        Some(Dequeued::Send(job, reservation))
    }

    /// Gives a request its place in its broker's window, if there is room.
    fn enter_window(&mut self, reservation: Reservation) -> Option<Reservation> {
        let (id, broker) = (reservation.broker, &self.brokers[&reservation.broker]);
        let (work, size) =
            (broker.window.measure(reservation.count, reservation.cost), self.window_size(id, broker));
        if !broker.window.has_room(work, size) {
            return None;
        }
        let is_oversize = id != BrokerId::VENUE && broker.usage.is_heavy && !work.fits(size);
        if is_oversize && self.is_oversize_in_flight {
            if !self.oversize_waiting.contains(&id) {
                self.oversize_waiting.push_back(id);
            }
            return None;
        }
        self.is_oversize_in_flight |= is_oversize;
        let allowed = self.lending.own_time(id, &broker.usage, &self.shares);
        let broker = self.brokers.get_mut(&id).expect("it was just looked at");
        let slot = Some(broker.window.open(work, allowed));
        let held = broker.window.in_flight.transactions as f64;
        if id != BrokerId::VENUE
            && held > WINDOW_TRANSACTIONS_MIN
            && held > self.overload.in_flight as f64 * FRACTION_OF_OTHERS
        {
            self.shares.mark_heavy(&mut broker.usage);
        }
        let is_ordinary = id != BrokerId::VENUE && !broker.usage.is_heavy;
        if is_ordinary {
            self.lending.ordinary += work;
        }
        Some(Reservation { slot, is_oversize, is_ordinary, ..reservation })
    }

    pub fn on_commit(&mut self, delay: Duration) {
        self.overload.on_commit(delay);
    }

    /// Notes that a bundle with `count` transactions was answered after `delay`. It comes before their [`Self::finish`].
    pub fn on_results(&mut self, count: u64, delay: Duration, now: Time) {
        self.overload.on_results(count, delay, now);
    }

    /// Ends a reservation. `usage` is what the request took, or `None` if it is not known to be sequenced.
    pub fn finish(&mut self, reservation: Reservation, usage: Option<RequestUsage>) {
        let Reservation { broker: id, count, bytes, cost, slot, is_oversize, is_ordinary, .. } = reservation;
        let work = slot.unwrap_or_default().work;
        self.overload.in_flight -= count;
        self.in_flight_bytes -= REQUEST_BYTES + bytes;
        if is_ordinary {
            self.lending.ordinary -= work;
        }
        if is_oversize {
            self.is_oversize_in_flight = false;
            // The brokers that waited for the turn come before the one that has just had it.
            self.ready.append(&mut self.oversize_waiting);
        }
        let broker = self.brokers.get_mut(&id).expect("a broker is remembered while it has requests here");
        broker.in_flight -= count;
        broker.window.in_flight -= work;
        if let Some(RequestUsage { rule_time, new_entries }) = usage {
            let overrun = slot.map(|slot| broker.window.observe(slot, cost, rule_time));
            let overrun = if id == BrokerId::VENUE { Duration::ZERO } else { overrun.unwrap_or_default() };
            broker.usage.add(
                count,
                window::fixed_seconds(cost) + rule_time.as_secs_f64(),
                overrun,
                new_entries,
            );
            if id != BrokerId::VENUE && broker.usage.here.execution > self.shares.heavy_from() {
                self.shares.mark_heavy(&mut broker.usage);
            }
        } else {
            broker.usage.add_unsequenced(bytes);
        }
        let (is_idle, has_queue) = (broker.in_flight == 0, !broker.queue.is_empty());
        self.busy_brokers -= u64::from(is_idle);
        if has_queue {
            self.ready.push_back(id);
        }
    }

    /// Takes in what brokers have used at another gateway.
    pub fn on_peer_usage(&mut self, gateway: NodeId, brokers: Vec<(BrokerId, BrokerUsage)>) {
        self.shares.on_report(gateway, brokers);
    }

    /// Lets the past fade, adds up the gateways' counts, and returns this gateway's own for the others.
    pub fn review(&mut self, backlog: Backlog, now: Time) -> Vec<(BrokerId, BrokerUsage)> {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.overload.advance(now);
        self.lending.advance(now);
        self.refused.retain(|_, (_, refused_at)| now < *refused_at + REFUSAL_MEMORY);
        for id in self.shares.reported() {
            self.brokers.entry(id).or_default();
        }
        let records = self.brokers.iter_mut().map(|(&id, broker)| (id, &mut broker.usage));
        if self.shares.review(records, elapsed, backlog) > 2 * self.lending.window_time {
            // The queue is one broker's doing, and that broker is being stopped. Refusing others would not help.
            self.overload.excuse_all(now);
        }
        let is_stalled = self.overload.is_stalled(now);
        self.brokers.retain(|&id, broker| {
            // What a broker has earned is not lost in a stall, after which it is needed most.
            if !is_stalled {
                broker.window.fade(elapsed);
            }
            // Windows grow with the others' traffic, and queued requests time out, without any result of their own.
            if !broker.queue.is_empty() {
                self.ready.push_back(id);
            }
            broker.in_flight > 0 || !broker.queue.is_empty() || !broker.usage.is_blank()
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
            .gauge("requests_queued", "Requests that wait for room in their broker's window.", queued)
            .gauge("shedding", "Whether the cluster is taken to be overloaded.", self.overload.is_shedding())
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

fn queue_too_long() -> Failure {
    let message = "this broker is over its share of execution: it sends more than can be executed without delaying others";
    Code::Overloaded.because(message).over_share(Share::Execution, Some(QUEUE_DELAY_MAX))
}
