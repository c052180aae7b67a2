//! Moves requests from the brokers' queues into the window.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{Time, timing::QUEUE_DEADLINE};

use super::{
    Admission, Decision, Reservation,
    price::{self, Size},
    queue::{Class, Entry},
    submission_of,
    window::{Place, scaled},
};
use crate::job::Job;

/// A broker that sends up to this multiple of its usual traffic has no excess.
const USUAL_SLACK: f64 = 1.25;
/// Unless its calls have turned so slow that a second of that traffic takes the cluster this long.
const USUAL_TIME_MAX: Duration = Duration::from_secs(3);
/// While overload is suspected, a request is put back by this multiple of the time for its broker's excess.
const EXCESS_WEIGHT: f64 = 4.0;
/// So many calls of a new broker are not taken to be costly.
const TRIAL_CALLS: u32 = 32;

/// What a request must wait for.
pub(super) enum Obstacle {
    /// Nothing else can go either.
    FullWindow,
    OwnResult,
    AnyResult,
}

impl<Ticket> Admission<Ticket> {
    pub(super) fn class_of(&self, id: BrokerId, next: &Reservation, now: Time) -> Class {
        match () {
            _ if next.is_urgent => Class::Urgent,
            _ if next.is_bulk => Class::Bulk,
            _ if self.brokers[id].is_throttled(now) => Class::Throttled,
            _ => Class::Ordinary,
        }
    }

    /// Brings a broker's entry in the fair queue up to date.
    pub(super) fn schedule(&mut self, id: BrokerId, now: Time) {
        let broker = &self.brokers[id];
        if broker.entry.is_some() || !broker.queue.is_empty() {
            let entry = self.entry_of(id, now);
            let broker = &mut self.brokers[id];
            self.queue.replace(std::mem::replace(&mut broker.entry, entry), entry);
            if entry.is_none() {
                broker.queue.shrink_to(4);
            }
        }
    }

    /// One request, however large, is no sign of overload, and nor is a guess. So the backlog leaves the next one out, and
    /// until a broker's own calls are measured they are taken to be no dearer than all others.
    fn entry_of(&self, id: BrokerId, now: Time) -> Option<Entry> {
        let (broker, all, window) = (&self.brokers[id], &self.call_times, &self.window);
        let (job, next) = broker.queue.front()?;
        let price = |size| match (broker.call_times.is_measured(), all.is_measured()) {
            (true, _) => broker.call_times.price(size),
            (false, true) => broker.call_times.price(size).min(all.price(size)),
            (false, false) => price::fixed(size),
        };
        let mut held = broker.sent;
        held += broker.queued;
        held -= next.size;
        let [movements, calls] = self.usual.each_ref().map(|meter| meter.get(id));
        let each_second = |count: f64| (count * USUAL_SLACK / window.calm_seconds()) as u32;
        let [movements, calls] = [movements, calls + movements * self.mix.shift()].map(each_second);
        let usual =
            price(Size { movements, calls, ..Size::default() }).min(window.capacity_in(USUAL_TIME_MAX));
        let (since, backlog) = (job.received_at(), price(held));
        let allowed = scaled(usual, (now - since + window.span()).as_secs_f64());
        let excess = (backlog + broker.call_times.price(next.size)).saturating_sub(allowed);
        let weight = match () {
            _ if self.is_overload_suspected => EXCESS_WEIGHT,
            // Its price may hold a pause of the machines, which only its next result can show.
            _ if !window.stall(now).is_zero() && !broker.call_times.surprise().is_zero() => 0.0,
            // With little calm to go by, a large excess may only be a large broker.
            _ => window.calm_seconds().max(0.5),
        };
        let due = since + scaled(window.time_for(excess), weight);
        Some(Entry { broker: id, class: self.class_of(id, next, now), since, due, backlog, usual })
    }

    pub(super) fn next_in_turn(&mut self, now: Time) -> Option<Decision<Ticket>> {
        if std::mem::take(&mut self.has_more_room) {
            std::mem::take(&mut self.awaiting_room).into_iter().for_each(|id| self.schedule(id, now));
        }
        loop {
            let (_, id) = self.queue.first()?;
            let (job, reservation) = &self.brokers[id].queue[0];
            if !reservation.is_urgent && reservation.rules_version != self.rules.version {
                match self.resize_next(id, now) {
                    None => continue,
                    refusal => return refusal,
                }
            }
            match self.find_place(id, reservation, job.received_at(), now) {
                Ok(place) => {
                    let (job, reservation) = self.dequeue(id)?;
                    return Some(Ok(self.send(job, reservation, place, now)));
                }
                Err(Obstacle::FullWindow) => return None,
                Err(Obstacle::AnyResult) => _ = self.awaiting_room.insert(id),
                Err(Obstacle::OwnResult) => {}
            }
            self.queue.park_first();
        }
    }

    /// A request that waits was sized by what was known of the rules when it came. It may now be too large.
    fn resize_next(&mut self, id: BrokerId, now: Time) -> Option<Decision<Ticket>> {
        let (job, _) = self.dequeue(id)?;
        let refusal = match self.size_up(submission_of(&job), now) {
            Ok(reservation) => {
                self.metrics.queued += 1;
                self.brokers[id].queued += reservation.size;
                self.brokers[id].queue.push_front((job, reservation));
                None
            }
            Err(failure) => Some(Err(self.refusal(job, failure))),
        };
        self.schedule(id, now);
        refusal
    }

    pub(super) fn dequeue(&mut self, id: BrokerId) -> Option<(Job<Ticket>, Reservation)> {
        let broker = &mut self.brokers[id];
        let (job, reservation) = broker.queue.pop_front()?;
        broker.queued -= reservation.size;
        self.metrics.queued -= 1;
        Some((job, reservation))
    }

    /// Where in the window a broker's next request may go now, which has waited `since`, and at what price.
    pub(super) fn find_place(
        &self,
        id: BrokerId,
        next: &Reservation,
        since: Time,
        now: Time,
    ) -> Result<(Place, Duration), Obstacle> {
        let (broker, window, size) = (&self.brokers[id], &self.window, next.size);
        match () {
            _ if next.is_urgent => return Ok((Place::Anywhere, Duration::ZERO)),
            _ if !self.rules.is_known => return Err(Obstacle::FullWindow),
            _ if self.has_too_many_calls(id, size, now) => return Err(Obstacle::OwnResult),
            _ => {}
        }
        let (mut price, is_guess) =
            (broker.call_times.price(size), size.calls > 0 && !broker.call_times.is_measured());
        // Brokers who come from a gateway that has failed must not be held back by a guess.
        if is_guess && broker.sent.calls + size.calls <= TRIAL_CALLS {
            price = price.min(self.call_times.price(size));
        }
        let (class, [_, half, outside]) = (self.class_of(id, next, now), window.in_flight);
        let has_waited =
            |time| class == Class::Ordinary && !self.is_overload_suspected && now >= since + time;
        if self.is_over_call_bound(id, size) {
            // Others would only lengthen the log's queue by overtaking, and leave a slow spell's waiting to this broker.
            let keeps_turn = has_waited(QUEUE_DEADLINE) && window.is_queued(now);
            return Err(if keeps_turn { Obstacle::FullWindow } else { Obstacle::OwnResult });
        }
        // The window may be too small for a cluster that has moved away, or whose commits are slow: what awaits its commit
        // is in nobody's way. But a slow rule may be the cause of a stall, and must not be given more calls, nor must a
        // guess be trusted. And what is still put back for its excess may be a flood.
        if has_waited(QUEUE_DEADLINE)
            && broker.entry.is_some_and(|entry| now >= entry.due)
            && (size.calls == 0 || !(is_guess || window.is_stalled(now)))
            && outside + price <= window.done_in(window.span()) + self.shortfall.proven_in(self.commit_time)
        {
            return Ok((Place::Outside, price));
        }
        let place = if class == Class::Throttled { Place::Half } else { Place::Anywhere };
        // Otherwise small requests would keep taking the room that a basket waits for.
        let overdraft = if has_waited(window.margin * 3 / 4) { window.margin } else { window.margin / 16 };
        let room = window.room(place).ok_or(Obstacle::FullWindow)?;
        if price <= room || (place != Place::Half && price <= room + window.work_in(overdraft)) {
            return Ok((place, price));
        }
        let may_stand_outside = match class {
            Class::Throttled => half.is_zero(),
            _ => !self.is_overload_suspected,
        };
        (outside.is_zero() && may_stand_outside).then_some((Place::Outside, price)).ok_or(Obstacle::AnyResult)
    }

    pub(super) fn send(
        &mut self,
        mut job: Job<Ticket>,
        reservation: Reservation,
        (place, price): (Place, Duration),
        now: Time,
    ) -> Job<Ticket> {
        let id = submission_of(&job).broker;
        let broker = &mut self.brokers[id];
        if reservation.size.calls > 0 && !broker.call_times.is_measured() {
            let due =
                if broker.sent.calls == 0 { self.window.result_due(now) } else { broker.record.calls_due };
            broker.record.calls_due = due + price;
        }
        broker.sent += reservation.size;
        self.window.in_flight[place as usize] += price;

        self.schedule(id, now);
        job.admitted_at = now;
        job.reservation = Some(Reservation { price, place, answered: self.window.answered, ..reservation });
        job
    }
}
