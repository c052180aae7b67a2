//! Decides which submissions go on to the log, and when: one fair queue, with one deadline, before one window.
//!
//! What is in the log can be neither reordered nor dropped, so the `window` keeps that queue short. It is measured in
//! the `price` of requests, which follows what they really take. Whatever finds the window full waits here, and the
//! `broker` that would then have least in flight goes next.
//!
//! A full window alone refuses nobody, since noise fills it too. A request that has waited long is *overdue*, and goes
//! first, unless the venue shows signs of `overload`. The brokers who are to blame for that are refused, and *restrained*
//! for a moment: they go last, and their window, deadline and largest request are all smaller.
//!
//! A price is only what calls usually take. So a broker also has no more calls in flight than one full request may
//! make, and one that the resolvers name for a *holdup* is restrained, and has far fewer.
//!
//! The backlog and the state fill up too slowly for a queue to guard them, so a broker has `shares` of those. A
//! `brake` keeps the venue from outrunning its background work.
//! docs/operators/shares.md describes all this as brokers see it, and journal/late-rather-than-refused.md has the reasons.

mod brake;
mod broker;
mod metrics;
mod overload;
mod price;
mod shares;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_clearing::{AssetId, BrokerId, Demands, Operation, RuleId, Transaction};
use keelhaul_protocol::{
    Role, Time, Topology,
    api::{Code, Failure, Share},
    results::{Holdup, RequestUsage, rule_list::RulePage},
    timing::{FAILOVER_MAX, HOLDUP_MIN, PENALTY_FACTOR, Periodic, QUEUE_DEADLINE},
};
use tracing::warn;

use self::{
    brake::Brake,
    broker::{Broker, Class, Turn},
    metrics::Refusals,
    price::{AssetRules, CallTimes, Size},
    shares::Shares,
    window::{Place, Sample, Window},
};
pub(crate) use self::{broker::Reservation, price::rules_set_by, shares::Backlog};
use crate::{call::Submission, job::Job, settings::Settings};

/// However long the cluster stalls, nothing waits longer than this, so that what is sent has time to get its result.
pub(crate) const QUEUE_TIMEOUT: Duration = FAILOVER_MAX.saturating_add(QUEUE_DEADLINE);
/// How often the waiting requests are held to their deadline.
const DEADLINE_POLL: Duration = Duration::from_millis(4);
/// A request that cannot go yet is passed over, but only so many brokers are tried.
const TURNS_TRIED_MAX: usize = 16;
/// A broker that was refused for overload is restrained for this long.
const RESTRAINT: Duration = Duration::from_millis(500);
/// A restrained broker's deadline and largest request are divided by these.
const RESTRAINED_DEADLINE_DIVISOR: u32 = 4;
const RESTRAINED_REQUEST_DIVISOR: u32 = 16;
/// No restraint outlasts a day.
const PENALTY_MAX: Duration = Duration::from_secs(24 * 3_600);
/// A price is only an average, so this bounds the calls of one request, and of all that a broker has in flight.
pub(crate) const REQUEST_CALLS_MAX: u32 = 2_048;
const GROUP_CALLS_MAX: u32 = 16;
/// The longest that the calls to unvetted rules can take which one gateway has in flight. A broker that has stalled the
/// log is held to this for all of its calls.
const RISK_MAX: Duration = Duration::from_millis(250);
/// A request that calls them and takes longer than this has all of them suspended here, for this long.
const UNVETTED_TIME_MAX: Duration = Duration::from_millis(25);
const SUSPENSION: Duration = Duration::from_secs(600);
/// The memory of all requests here. A broker may take no more of it than it leaves free.
const MEMORY_BYTES_MAX: u64 = 256 << 20;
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
type Decision<Ticket> = Result<Job<Ticket>, (Job<Ticket>, Failure)>;

pub(crate) struct Admission<Ticket> {
    pub rules: AssetRules,
    window: Window,
    /// The setting `window_ms`, from which the other times follow.
    margin: Duration,
    /// A request that takes longer than this has held up the log.
    request_time_max: Duration,
    /// Those of all brokers together.
    call_times: CallTimes,
    shares: Shares,
    brake: Brake,
    /// Only the venue can make a key for another broker, so none need be forgotten.
    brokers: BTreeMap<BrokerId, Broker<Ticket>>,
    /// The fair queue: the brokers that have requests waiting.
    turns: BTreeSet<Turn>,
    refused: VecDeque<(Job<Ticket>, Failure)>,
    risk_in_flight: Duration,
    /// Until then no call to an unvetted rule is taken.
    suspended_until: Time,
    /// A request that was priced by a guess has held up the log. No other such goes outside the window until then, so that
    /// their stalls do not add up.
    guesses_doubted_until: Time,
    memory_bytes: u64,
    deadline_timer: Periodic,
    /// Requests that came before this are overdue. None is while there are signs of overload.
    overdue_before: Option<Time>,
    /// When a request was last overdue with no such signs.
    bearable_at: Time,
    /// A broker that makes nearly all of such a queue. The others do not wait behind it.
    hog: Option<BrokerId>,
    /// Whether any request with calls to rules has ended here.
    has_ended_calls: bool,
    reviewed_at: Time,
    refusals: Refusals,
}

impl<Ticket> Admission<Ticket> {
    pub fn new(settings: &Settings, topology: &Topology) -> Self {
        let margin = Duration::from_millis(settings.window_ms);
        Self {
            rules: AssetRules::new(settings.vetted_rules.clone()),
            window: Window::new(margin, topology.of(Role::Gateway).count()),
            margin,
            request_time_max: margin * 5 / 2,
            call_times: CallTimes::new(topology.of(Role::Executor).count()),
            shares: Shares::new(settings),
            brake: Brake::default(),
            brokers: BTreeMap::new(),
            turns: BTreeSet::new(),
            refused: VecDeque::new(),
            risk_in_flight: Duration::ZERO,
            suspended_until: Time::ZERO,
            guesses_doubted_until: Time::ZERO,
            memory_bytes: 0,
            deadline_timer: Periodic::new(DEADLINE_POLL),
            overdue_before: Some(Time::ZERO),
            bearable_at: Time::ZERO,
            hog: None,
            has_ended_calls: false,
            reviewed_at: Time::ZERO,
            refusals: Refusals::default(),
        }
    }

    /// Takes in a submission. [`Self::next`] hands it back, to be sent on or refused.
    pub fn push(&mut self, job: Job<Ticket>, now: Time) {
        let submission = job.submission().expect("only submissions need admission");
        let (id, is_urgent) = (submission.broker, is_urgent(submission));
        self.brokers.entry(id).or_insert_with(|| Broker::new(self.call_times.unmeasured()));
        let size = if is_urgent { Ok(Size::default()) } else { self.check(submission, now) };
        match size {
            Ok(size) => {
                let reservation =
                    Reservation::new(submission, size, is_urgent, now.saturating_sub(job.waited));
                self.memory_bytes += reservation.memory_bytes();
                self.broker(id).enqueue(job, reservation);
                self.schedule(id, now);
            }
            Err(failure) => self.refuse(job, failure),
        }
    }

    /// Counts against a broker's shares what it adds to the annexes without a transaction, unless it is over one.
    pub fn charge(&mut self, id: BrokerId, bytes: u64) -> Result<(), Failure> {
        let broker = self.brokers.entry(id).or_insert_with(|| Broker::new(self.call_times.unmeasured()));
        if id != BrokerId::VENUE {
            self.shares.check(&broker.holding)?;
        }
        broker.holding.add_sequenced(0, bytes, 0);
        self.shares.add_backlog(bytes);
        Ok(())
    }

    /// What waits in a broker's queue.
    pub fn queued(&self, broker: BrokerId) -> impl Iterator<Item = &Job<Ticket>> {
        self.brokers.get(&broker).into_iter().flat_map(|broker| &broker.queue).map(|(job, _)| job)
    }

    /// The size of a request that may join the queue.
    fn check(&mut self, submission: &Submission, now: Time) -> Result<Size, Failure> {
        let broker = self.brokers.get_mut(&submission.broker).expect("no broker is forgotten");
        // The log would refuse it as out of order, but only after it had waited, and taken the room of another.
        if broker.follows_gap(submission, now) {
            broker.add_gap(submission);
            return Err(Code::Overloaded.because("the request before it in its stream was refused"));
        }
        if broker.memory_bytes + self.memory_bytes > MEMORY_BYTES_MAX {
            return Err(Code::Overloaded.because("too much of this broker's is under way"));
        }
        self.brake.check(submission.broker)?;
        if submission.broker != BrokerId::VENUE {
            self.shares.check(&broker.holding)?;
        }
        self.check_size(submission, now)
    }

    /// The size of a request, unless it could keep the others waiting too long.
    fn check_size(&mut self, submission: &Submission, now: Time) -> Result<Size, Failure> {
        let mut demands = Demands::default();
        let mut add = |size, transaction: &Transaction, fits| {
            demands.add(transaction);
            if demands.fit() { Ok(self.rules.add(size, transaction)) } else { Err(too_large(fits)) }
        };
        if submission.broker == BrokerId::VENUE {
            let mut numbered = (0..).zip(submission.transactions.iter());
            let size = numbered.try_fold(Size::EMPTY_REQUEST, |size, (fits, it)| add(size, &it, fits))?;
            return Ok(Size { risk: Duration::ZERO, ..size });
        }
        let broker = self.brokers.get_mut(&submission.broker).expect("no broker is forgotten");
        let is_restrained = broker.is_restrained(now);
        let time_max = match () {
            _ if is_restrained => self.request_time_max / RESTRAINED_REQUEST_DIVISOR,
            _ if now < broker.limited_until || broker.call_times.is_settled() => self.request_time_max,
            _ => Duration::MAX,
        };
        let mut size = Size::EMPTY_REQUEST;
        for (fits, transaction) in (0..).zip(submission.transactions.iter()) {
            size = add(size, &transaction, fits)?;
            let is_too_slow = broker.call_times.price(size) > time_max;
            // One transaction cannot be split, and a request may always make as many calls as one group can.
            let can_split = fits > 0 && !(1..=GROUP_CALLS_MAX).contains(&size.calls);
            if size.possible_calls > REQUEST_CALLS_MAX || size.risk > RISK_MAX || (is_too_slow && can_split) {
                return Err(too_large(fits));
            }
            if !size.risk.is_zero() && now < self.suspended_until {
                return Err(too_slow(
                    "it calls an unvetted rule, and one of those was slow",
                    self.suspended_until - now,
                ));
            }
            if is_too_slow && is_restrained {
                // Only a result can lower its price, so the renewals must come to an end.
                let end = broker.measured_at + self.request_time_max * PENALTY_FACTOR;
                broker.restrained_until = broker.restrained_until.max(end.min(now + RESTRAINT));
                return Err(too_slow(
                    "this broker's calls to rules have been slow",
                    broker.restrained_until - now,
                ));
            }
            let is_lone_group = fits == 0 && broker.may_send_group(size, now);
            if size.worst > RISK_MAX && now < broker.distrusted_until && !is_lone_group {
                return Err(match fits {
                    0 => too_slow(
                        "this broker's calls to rules have held up the log",
                        broker.distrusted_until - now,
                    ),
                    _ => too_large(fits),
                });
            }
        }
        Ok(size)
    }

    /// Takes in which assets have a rule.
    pub fn on_rules(&mut self, seq: keelhaul_clearing::Seq, page: &RulePage, now: Time) {
        if self.rules.learn(seq, page) {
            self.resize_queued(now);
        }
    }

    /// Takes in that these assets are about to get these rules. The resolvers tell of one only once it is in force.
    pub fn expect_rules(&mut self, assets: &[(AssetId, RuleId, u32)], now: Time) {
        self.rules.expect(assets, now);
        self.resize_queued(now);
    }

    /// The requests that wait were sized by what was known of the rules when they came.
    fn resize_queued(&mut self, now: Time) {
        for Turn { broker: id, .. } in Vec::from_iter(self.turns.iter().copied()) {
            for (job, reservation) in std::mem::take(&mut self.broker(id).queue) {
                let submission = job.submission().expect("only submissions need admission");
                let is_unchanged =
                    reservation.is_urgent || self.rules.size_of(&submission.transactions) == reservation.size;
                let size = if is_unchanged { Ok(reservation.size) } else { self.check_size(submission, now) };
                let broker = self.broker(id);
                broker.held -= reservation.size;
                match size {
                    Ok(size) => {
                        broker.held += size;
                        broker.queue.push_back((job, Reservation { size, ..reservation }));
                    }
                    Err(failure) => {
                        broker.memory_bytes -= reservation.memory_bytes();
                        self.memory_bytes -= reservation.memory_bytes();
                        self.refuse(job, failure);
                    }
                }
            }
            self.schedule(id, now);
        }
    }

    fn broker(&mut self, id: BrokerId) -> &mut Broker<Ticket> {
        self.brokers.get_mut(&id).expect("no broker is forgotten")
    }

    /// Brings a broker's entry in the fair queue up to date.
    fn schedule(&mut self, id: BrokerId, now: Time) {
        let broker = self.brokers.get_mut(&id).expect("no broker is forgotten");
        let turn = broker.next_turn(self.overdue_before, self.hog, now);
        if turn != broker.turn {
            broker.turn.inspect(|old| _ = self.turns.remove(old));
            self.turns.extend(turn);
            broker.turn = turn;
        }
    }

    /// A job whose wait is over, if there is any. One that is not refused has a reservation for [`Self::finish`].
    pub fn next(&mut self, oldest_in_flight: Option<Time>, now: Time) -> Option<Decision<Ticket>> {
        if self.window.total().is_zero() {
            self.window.on_idle(now);
        }
        if self.deadline_timer.due(now) {
            self.enforce_deadline(oldest_in_flight, now);
        }
        if let Some((id, place)) = self.next_in_turn(now) {
            return Some(Ok(self.send(id, place, now)));
        }
        self.refused.pop_front().map(Err)
    }

    /// When [`Self::next`] may have more, if nothing else happens.
    pub fn due(&self) -> Time {
        if self.turns.is_empty() { Time::MAX } else { self.deadline_timer.next() }
    }

    /// The first broker whose next request may go, and where in the window.
    fn next_in_turn(&self, now: Time) -> Option<(BrokerId, Place)> {
        let risk_max =
            if now < self.suspended_until { Duration::ZERO } else { RISK_MAX - self.risk_in_flight };
        let [_, half, outside] = self.window.in_flight;
        for turn in self.turns.iter().take(TURNS_TRIED_MAX) {
            if !self.rules.is_known && turn.class != Class::Urgent {
                break;
            }
            let broker = &self.brokers[&turn.broker];
            let size = broker.queue[0].1.size;
            // Its calls in flight were priced before they turned slow, and it gets no more until it is known what they take.
            let is_on_hold = || {
                broker.call_times.surprise() * broker.calls_in_flight > self.window.span() / 4
                    || broker.must_await_calls(size, now)
            };
            let may_call = || {
                let is_trusted = now >= broker.distrusted_until
                    || broker.worst_in_flight + size.worst <= RISK_MAX
                    || (broker.possible_calls_in_flight == 0 && broker.may_send_group(size, now));
                let calls = broker.possible_calls_in_flight + size.possible_calls;
                turn.broker == BrokerId::VENUE || (is_trusted && calls <= REQUEST_CALLS_MAX)
            };
            if size.risk > risk_max
                || (size.calls > 0 && is_on_hold())
                || (size.possible_calls > 0 && !may_call())
            {
                continue;
            }
            let price = broker.next_price(&self.call_times);
            // The window may be too small for a cluster that has moved away. But a slow rule may be the cause of a stall,
            // and must not be given more calls, nor must a guess be trusted.
            let may_pass = || {
                now >= turn.since + QUEUE_DEADLINE
                    && (size.calls == 0 || (broker.call_times.is_measured() && !self.window.is_stalled(now)))
                    && outside + price <= self.window.done_in(self.window.span())
            };
            let place = match turn.class {
                Class::Urgent => return Some((turn.broker, Place::Anywhere)),
                Class::Overdue if may_pass() => return Some((turn.broker, Place::Outside)),
                Class::Overdue | Class::Ordinary => Place::Anywhere,
                Class::Restrained => Place::Half,
            };
            // Otherwise small requests would keep taking the room that a basket waits for.
            let overdraft = self.window.work_in(self.margin) * u32::from(turn.class == Class::Overdue);
            let fits = price <= self.window.room(place)? + overdraft;
            let may_stand_outside = match turn.class {
                Class::Restrained => half.is_zero(),
                _ if now < self.guesses_doubted_until
                    && size.calls > 0
                    && !broker.call_times.is_measured() =>
                {
                    false
                }
                _ => self.overdue_before.is_some(),
            };
            if fits || (outside.is_zero() && may_stand_outside) {
                return Some((turn.broker, if fits { place } else { Place::Outside }));
            }
        }
        None
    }

    fn send(&mut self, id: BrokerId, place: Place, now: Time) -> Job<Ticket> {
        let broker = self.brokers.get_mut(&id).expect("no broker is forgotten");
        let price = broker.next_price(&self.call_times);
        let (job, reservation) = broker.queue.pop_front().expect("only a broker that waits has a turn");
        if broker.calls_in_flight == 0 {
            broker.calls_due = self.window.result_due(now);
        }
        broker.in_flight += price;
        broker.calls_in_flight += reservation.size.calls;
        broker.possible_calls_in_flight += reservation.size.possible_calls;
        broker.worst_in_flight += reservation.size.worst;
        self.window.in_flight[place as usize] += price;
        self.risk_in_flight += reservation.size.risk;
        self.schedule(id, now);
        let reservation =
            Reservation { since: now, price, place, answered: self.window.answered, ..reservation };
        Job { admitted_at: now, reservation: Some(reservation), ..job }
    }

    /// Refuses the requests that can wait no longer, and marks those that are overdue.
    fn enforce_deadline(&mut self, oldest_in_flight: Option<Time>, now: Time) {
        for id in self.find_culprits(oldest_in_flight, now) {
            self.restrain(id, RESTRAINT, now);
        }
        for Turn { class, since, broker: id, .. } in Vec::from_iter(self.turns.iter().copied()) {
            let patience = match class {
                Class::Restrained if !self.brokers[&id].is_setting_up() => {
                    QUEUE_DEADLINE / RESTRAINED_DEADLINE_DIVISOR
                }
                _ => QUEUE_TIMEOUT,
            };
            if now >= since + patience {
                if class != Class::Restrained && self.window.stall(now) > patience / 2 {
                    self.refuse_queue(
                        id,
                        Code::Unavailable.because("this gateway or the cluster has stood still"),
                    );
                } else {
                    self.restrain(id, RESTRAINT, now);
                }
            }
            self.schedule(id, now);
        }
    }

    fn restrain(&mut self, id: BrokerId, time: Duration, now: Time) {
        let broker = self.broker(id);
        broker.restrained_until = broker.restrained_until.max(now + time);
        self.refuse_queue(id, Code::Overloaded.because("more is offered than the cluster can take"));
    }

    /// Refuses all of a broker's requests that wait: what follows a refusal in a stream is of no use. Only the urgent
    /// ones at the front stay, which go next.
    fn refuse_queue(&mut self, id: BrokerId, failure: Failure) {
        let broker = self.brokers.get_mut(&id).expect("no broker is forgotten");
        broker.gaps.clear();
        let urgent_count = broker.queue.iter().take_while(|(_, reservation)| reservation.is_urgent).count();
        let queue = broker.queue.split_off(urgent_count);
        for (job, reservation) in &queue {
            job.submission().inspect(|submission| broker.add_gap(submission));
            broker.held -= reservation.size;
            broker.memory_bytes -= reservation.memory_bytes();
            self.memory_bytes -= reservation.memory_bytes();
        }
        for (job, _) in queue {
            self.refuse(job, failure.clone());
        }
    }

    fn refuse(&mut self, job: Job<Ticket>, failure: Failure) {
        // One that is too large comes back in pieces, so it is not counted.
        if let Some(Submission { broker, transactions, .. }) = job.submission()
            && failure.code != Code::TooLarge
        {
            self.broker(*broker).refusals += transactions.len() as f64;
            self.refusals.count(*broker, transactions.len() as u64, &failure);
        }
        self.refused.push_back((job, failure));
    }

    /// Ends a reservation. `usage` is what the request took, or `None` if it is not known to be sequenced.
    pub fn finish(&mut self, reservation: Reservation, usage: Option<RequestUsage>, now: Time) {
        let Reservation { broker: id, count, bytes, size, price, .. } = reservation;
        let was_stalled = self.window.is_stalled(now);
        let broker = self.brokers.get_mut(&id).expect("no broker is forgotten");
        let wait = now - reservation.since;
        // A pause that stopped several executors is charged once for each.
        let held_up = usage.unwrap_or_default().rule_time.min(wait);
        let sample = Sample {
            price,
            work: price::fixed(size) + held_up,
            answered: reservation.answered,
            wait,
            is_queueing: self.turns.first().is_some_and(|turn| turn.class != Class::Restrained),
        };
        if self.window.on_result(sample, now) {
            broker.usual[0] += f64::from(size.movements);
            broker.usual[1] += f64::from(size.calls);
        }
        self.window.in_flight[reservation.place as usize] -= price;
        broker.in_flight -= price;
        broker.held -= size;
        broker.calls_in_flight -= size.calls;
        broker.possible_calls_in_flight -= size.possible_calls;
        broker.worst_in_flight -= size.worst;
        self.risk_in_flight -= size.risk;
        self.has_ended_calls |= size.calls > 0;
        broker.memory_bytes -= reservation.memory_bytes();
        self.memory_bytes -= reservation.memory_bytes();
        if let Some(RequestUsage { rule_time, new_entries }) = usage {
            if held_up > self.request_time_max && !broker.call_times.is_measured() {
                self.guesses_doubted_until = now + QUEUE_TIMEOUT;
            }
            broker.call_times.add(size.calls, rule_time, broker.held.calls);
            self.call_times.add(size.calls, rule_time, 0);
            if size.calls > 0 {
                broker.measured_at = now;
            }
            broker.execution += (price::fixed(size) + rule_time).as_secs_f64();
            broker.holding.add_sequenced(count, bytes, new_entries);
            self.shares.add_backlog(bytes);
            self.brake.add_sequenced(id, count);
            if !size.risk.is_zero() && rule_time > UNVETTED_TIME_MAX {
                self.suspended_until = now + SUSPENSION;
            }
            if held_up > self.request_time_max {
                warn!(broker = id.0, ?held_up, ?price, calls = size.calls, "a request held up the log");
                broker.limited_until = broker.limited_until.max(now + held_up * PENALTY_FACTOR);
            }
            let is_slow_group = held_up > RISK_MAX && size.calls <= GROUP_CALLS_MAX;
            if held_up > HOLDUP_MIN {
                self.on_holdup(Holdup { broker: id, time: held_up, ago: Duration::ZERO }, now);
            }
            if is_slow_group {
                let broker = self.broker(id);
                broker.groups_barred_until = broker.distrusted_until;
            }
        } else {
            broker.holding.add_unsequenced(bytes);
        }
        self.schedule(id, now);
        // The result may show that what waits is far too much, and then no more of it must go.
        if was_stalled {
            self.deadline_timer = Periodic::new(DEADLINE_POLL);
        }
    }

    /// Names and restrains a broker that has stalled the log, through whichever gateway. The venue is only named.
    pub fn on_holdup(&mut self, Holdup { broker: id, time, ago }: Holdup, now: Time) {
        let penalty = time.saturating_mul(PENALTY_FACTOR).saturating_sub(ago).min(PENALTY_MAX);
        let broker = self.brokers.entry(id).or_insert_with(|| Broker::new(self.call_times.unmeasured()));
        // The resolvers repeat it for as long as the penalty lasts.
        let is_news = broker.distrusted_until <= now && penalty > RESTRAINT;
        broker.distrusted_until = broker.distrusted_until.max(now + penalty);
        if is_news {
            warn!(broker = id.0, held_up = ?time, ?ago, "a broker's calls to rules have held up the log");
        }
        if id != BrokerId::VENUE {
            broker.restrained_until = broker.restrained_until.max(now + penalty);
            if is_news {
                self.refuse_queue(
                    id,
                    Code::Overloaded.because("this broker's calls to rules have held up the log"),
                );
            }
            self.schedule(id, now);
        }
    }

    /// Lets what the brokers have used fade. It should be called several times a second.
    pub fn review(&mut self, backlog: Backlog, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.shares.review(self.brokers.values_mut().map(|broker| &mut broker.holding), elapsed, backlog);
        self.brake.review(backlog.limits, backlog.executed);
        let kept = self.window.fade_calm();
        self.brokers.values_mut().for_each(|broker| broker.usual = broker.usual.map(|count| count * kept));
        self.age_rates(elapsed);
    }

    /// Asserts that the totals are those of the brokers' queues, and of the reservations that are `in_flight`.
    pub fn check_invariants<'a>(&self, in_flight: impl Iterator<Item = &'a Reservation>) {
        let mut held = BTreeMap::<_, (Duration, u32, Size, u64)>::new();
        let (mut risk, mut by_place) = (Duration::ZERO, [Duration::ZERO; 3]);
        for reservation in in_flight {
            let (price, calls, size, bytes) = held.entry(reservation.broker).or_default();
            *price += reservation.price;
            *calls += reservation.size.calls;
            *size += reservation.size;
            *bytes += reservation.memory_bytes();
            risk += reservation.size.risk;
            by_place[reservation.place as usize] += reservation.price;
        }
        for (id, broker) in &self.brokers {
            let (price, calls, mut size, mut bytes) = held.get(id).copied().unwrap_or_default();
            assert_eq!(
                (broker.worst_in_flight, broker.possible_calls_in_flight),
                (size.worst, size.possible_calls)
            );
            for (_, reservation) in &broker.queue {
                size += reservation.size;
                bytes += reservation.memory_bytes();
            }
            assert_eq!((broker.in_flight, broker.calls_in_flight), (price, calls));
            assert_eq!((broker.held, broker.memory_bytes), (size, bytes));
            assert_eq!(broker.turn.is_some(), !broker.queue.is_empty());
        }
        let turns: BTreeSet<_> = self.brokers.values().filter_map(|broker| broker.turn).collect();
        assert_eq!(self.turns, turns);
        assert_eq!(self.memory_bytes, self.brokers.values().map(|broker| broker.memory_bytes).sum::<u64>());
        assert_eq!(self.window.in_flight, by_place);
        assert!(self.risk_in_flight == risk && risk <= RISK_MAX);
    }
}

fn too_large(fits: u32) -> Failure {
    let message = match fits {
        0 => "its first transaction calls unvetted rules that could keep others waiting too long: make fewer calls in \
              one group, or have the venue vet them or lower their assets' `cost_max`"
            .to_owned(),
        _ => format!("this request could keep others waiting too long: send its first {fits} transactions alone"),
    };
    Code::TooLarge.because(message).with_fits(fits)
}

fn too_slow(message: &str, wait: Duration) -> Failure {
    Code::Overloaded.because(message).over_share(Share::Execution, Some(wait))
}
