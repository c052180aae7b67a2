//! Bounds the harm of calls to rules that take far longer than their price said.
//!
//! The resolvers strike such calls, and name the broker or the rule. A rule that is named is suspended, and the calls of a broker
//! that is named count at their worst. But a strike can fail, so a broker
//! may also have only so many calls in flight. See journal/stalls-that-no-strike-ends.md.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Time,
    api::{Code, Failure, Share},
    results::Holdup,
    timing::{HOLDUP_MIN, PENALTY_FACTOR},
};
use tracing::warn;

use super::{
    Admission, Reservation, THROTTLE_TIME,
    price::{Size, movements_for_notes},
    request_limits::RequestLimits,
    submission_of,
};
use crate::{call::Submission, job::Job};

/// A price is only an average, so this bounds the calls of one request. Any broker may have as many in flight.
pub(crate) const REQUEST_CALLS_MAX: u32 = 2_048;
const GROUP_CALLS_MAX: u32 = 16;
/// A broker that uses half of its bound earns room for two more with each quick one, up to
/// so many. The whole then holds a quarter of 300,000 calls a second for as long as results are in time.
/// A call is quick if the whole bound of such calls would take no longer than [`RISK_MAX`].
const EARNED_CALLS_MAX: u32 = 7 * REQUEST_CALLS_MAX;
/// The longest that the calls in flight can take, of a broker that has stalled the log.
const RISK_MAX: Duration = Duration::from_millis(250);
/// For so long after one of its requests is struck, the venue may have one part in so many of the calls in flight that it had then.
const VENUE_PENALTY: Duration = Duration::from_secs(100);
const STRUCK_CALLS_DIVISOR: u32 = 4;
const PENALTY_MAX: Duration = Duration::from_secs(24 * 3_600);

/// What a gateway knows of one broker's calls.
#[derive(Default)]
pub(super) struct Record {
    /// By when its calls in flight should be answered. It is kept only until they have been measured.
    pub calls_due: Time,
    measured_at: Time,
    earned_calls: u32,
    /// Until then its requests are limited by their price, as one of them has held up the log.
    limited_until: Time,
    /// Until then its calls are counted at their worst, whatever they have lately taken, as it has stalled the log.
    distrusted_until: Time,
    /// It may still send one group at a time, as a group cannot be split. But not until then, if one has been slow.
    groups_barred_until: Time,
    /// The venue is not throttled, so this is how its struck requests get through in pieces: a bound on calls, and its end.
    bound_after_strike: (u32, Time),
}

impl Record {
    fn calls_max_after_strike(&self, now: Time) -> Option<u32> {
        let (calls, until) = self.bound_after_strike;
        (now < until).then_some(calls)
    }

    /// Whether calls that can take this long may be in flight, if `next` is among them, and perhaps `is_alone`.
    fn allows(&self, worst: Duration, next: Size, is_alone: bool, now: Time) -> bool {
        now >= self.distrusted_until
            || worst <= RISK_MAX
            || (is_alone && next.calls <= GROUP_CALLS_MAX && now >= self.groups_barred_until)
    }
}

impl<Ticket> Admission<Ticket> {
    /// Sizes a request, unless it could keep the others waiting too long.
    pub(super) fn size_up(&mut self, submission: &Submission, now: Time) -> Result<Reservation, Failure> {
        let (is_venues, broker) =
            (submission.broker == BrokerId::VENUE, &mut self.brokers[submission.broker]);
        let (is_throttled, time_max) = (broker.is_throttled(now), self.window.request_time_max());
        let price_max = match () {
            _ if is_throttled => time_max / 16,
            _ if now < broker.record.limited_until || broker.call_times.is_settled() => time_max,
            _ => Duration::MAX,
        };
        let (mut size, mut limits) =
            (Size::EMPTY_REQUEST, RequestLimits::new(submission.broker, submission.wants_legs));
        let mut is_bulk = is_venues && submission.transactions.len() > 1;
        let calls_max = broker
            .record
            .calls_max_after_strike(now)
            .filter(|_| !submission.transactions.iter().any(|it| it.operation.is_venue_only()));
        for (fits, transaction) in (0..).zip(submission.transactions.iter()) {
            size = self.rules.add(size, &transaction);
            limits.add(fits, &transaction, size)?;
            if let Some((_, wait)) =
                transaction.called_assets().find_map(|asset| self.rules.suspension_of(asset, now))
            {
                return Err(too_slow(
                    "it calls a rule that is suspended, as its calls have held up the log",
                    wait,
                ));
            }
            if !submission.notes.is_empty() {
                size.movements +=
                    movements_for_notes(submission, fits + 1) - movements_for_notes(submission, fits);
            }
            if is_venues {
                is_bulk &= transaction.movements().is_empty();
                if fits > 0 && calls_max.is_some_and(|max| size.calls > max) {
                    return Err(too_large(fits));
                }
                continue;
            }
            let is_too_slow = broker.call_times.price(size) > price_max;
            // One transaction cannot be split, and a request may always make as many calls as one group can.
            let can_split = fits > 0 && !(1..=GROUP_CALLS_MAX).contains(&size.calls);
            if is_too_slow && can_split {
                return Err(too_large(fits));
            }
            if is_too_slow && is_throttled {
                // Only a result can lower its price, so the renewals must come to an end.
                let end = broker.record.measured_at + time_max * PENALTY_FACTOR;
                broker.throttled_until = broker.throttled_until.max(end.min(now + THROTTLE_TIME));
                return Err(too_slow(
                    "this broker's calls to rules have been slow",
                    broker.throttled_until - now,
                ));
            }
            if !broker.record.allows(size.worst, size, fits == 0, now) {
                return Err(match fits {
                    0 => too_slow(
                        "this broker's calls to rules have held up the log",
                        broker.record.distrusted_until - now,
                    ),
                    _ => too_large(fits),
                });
            }
        }
        Ok(Reservation {
            size,
            rules_version: self.rules.version,
            is_urgent: false,
            is_bulk,
            ..Reservation::URGENT
        })
    }

    /// Whether a broker's next request must wait for one of its own results.
    pub(super) fn has_too_many_calls(&self, id: BrokerId, next: Size, now: Time) -> bool {
        if next.calls == 0 {
            return false;
        }
        let broker = &self.brokers[id];
        let (sent, times, record) = (broker.sent, &broker.call_times, &broker.record);
        // Its calls in flight were priced before they turned slow, or by a guess that now seems far too low.
        let is_mispriced = match times.is_measured() {
            true => times.surprise() * sent.calls > self.window.span() / 4,
            false => sent.calls > 0 && sent.calls + next.calls > GROUP_CALLS_MAX && now > record.calls_due,
        };
        is_mispriced
            || record
                .calls_max_after_strike(now)
                .is_some_and(|max| sent.calls > 0 && sent.calls + next.calls > max)
            || (id != BrokerId::VENUE && !record.allows(sent.worst + next.worst, next, sent.calls == 0, now))
    }

    /// Whether a broker's next request would give it more calls in flight than it may have, however quick they seem.
    pub(super) fn is_over_call_bound(&self, id: BrokerId, next: Size) -> bool {
        let broker = &self.brokers[id];
        id != BrokerId::VENUE
            && broker.sent.calls + next.calls > REQUEST_CALLS_MAX + broker.record.earned_calls
    }

    /// Takes in what a request's calls were said to take, and for how much of that the log can have been `held_up`.
    pub(super) fn measure_calls(
        &mut self,
        id: BrokerId,
        size: Size,
        rule_time: Duration,
        held_up: Duration,
        now: Time,
    ) {
        let broker = &mut self.brokers[id];
        if held_up > self.window.request_time_max() {
            warn!(broker = id.0, ?held_up, calls = size.calls, "a request held up the log");
            broker.record.limited_until = broker.record.limited_until.max(now + held_up * PENALTY_FACTOR);
        }
        if size.calls > 0 {
            broker.call_times.add(size.calls, rule_time, broker.queued.calls + broker.sent.calls);
            broker.record.measured_at = now;
            self.call_times.add(size.calls, rule_time, 0);
            let (earned, wanted) =
                (&mut broker.record.earned_calls, broker.queued.calls + broker.sent.calls + size.calls);
            let raised = (*earned + 2 * size.calls).min(EARNED_CALLS_MAX);
            let are_quick = held_up * (REQUEST_CALLS_MAX + raised) <= RISK_MAX * size.calls;
            if are_quick && 2 * wanted > REQUEST_CALLS_MAX + *earned {
                *earned = raised;
            }
        }
        if held_up > HOLDUP_MIN {
            self.on_holdup(Holdup { broker: id, time: held_up, ago: Duration::ZERO }, now);
        }
        if held_up > RISK_MAX && size.calls <= GROUP_CALLS_MAX {
            let record = &mut self.brokers[id].record;
            record.groups_barred_until = record.distrusted_until;
        }
    }

    /// Takes in that a job was struck, before it is [finished](Self::finish). The resolvers name a broker themselves.
    pub fn on_struck(&mut self, job: &Job<Ticket>, now: Time) {
        if submission_of(job).broker != BrokerId::VENUE {
            return;
        }
        let venue = &mut self.brokers[BrokerId::VENUE];
        // All that it has in flight are struck together, and must lower the bound only once.
        if job.admitted_at + VENUE_PENALTY >= venue.record.bound_after_strike.1 {
            let calls = (venue.sent.calls / STRUCK_CALLS_DIVISOR).max(GROUP_CALLS_MAX);
            venue.record.bound_after_strike = (calls, now + VENUE_PENALTY);
            // What waits must be sized again.
            self.rules.version = self.rules.version.wrapping_add(1);
        }
    }

    /// Names and throttles a broker that has stalled the log, through whichever gateway. The venue is only named.
    pub fn on_holdup(&mut self, Holdup { broker: id, time, ago }: Holdup, now: Time) {
        let penalty = time.saturating_mul(PENALTY_FACTOR).saturating_sub(ago).min(PENALTY_MAX);
        let broker = self.brokers.add(id, &self.call_times);
        // The resolvers repeat it for as long as the penalty lasts.
        let is_news = broker.record.distrusted_until <= now && penalty > THROTTLE_TIME;
        broker.record.distrusted_until = broker.record.distrusted_until.max(now + penalty);
        if is_news {
            warn!(broker = id.0, held_up = ?time, ?ago, "a broker's calls to rules have held up the log");
        }
        if id != BrokerId::VENUE {
            broker.throttled_until = broker.throttled_until.max(now + penalty);
            if is_news {
                self.refuse_queue(
                    id,
                    Code::Overloaded.because("this broker's calls to rules have held up the log"),
                    now,
                );
            }
        }
    }
}

pub(super) fn too_large(fits: u32) -> Failure {
    let message =
        format!("this request could keep others waiting too long: send its first {fits} transactions alone");
    Code::TooLarge.because(message).with_fits(fits)
}

fn too_slow(message: &str, wait: Duration) -> Failure {
    Code::Overloaded.because(message).over_share(Share::Execution, Some(wait))
}
