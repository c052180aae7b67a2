//! Clerks yield to brokers. A clerk's request never waits in the queue: it goes at once if there is room to spare, and is
//! refused otherwise. It is held to a broker's bounds on calls to rules, though it is the venue's.

use keelhaul_clearing::{BrokerId, Demands};
use keelhaul_protocol::{Time, api::Code};

use super::{
    Admission, Decision, Reservation, overload::overloaded, price::Size, queue::Class,
    rule_limits::REQUEST_CALLS_MAX, submission_of, window::Place,
};
use crate::{gateway::ClerkCall, job::Job};

impl<Ticket> Admission<Ticket> {
    /// `None` if any is to a rule that is suspended, which the call then names.
    pub(super) fn size_of_calls(&self, call: &mut ClerkCall, now: Time) -> Option<Size> {
        let mut size = Size::EMPTY_REQUEST;
        call.calls.iter().for_each(|&asset| size += self.rules.call_of(asset));
        call.suspended =
            call.calls.iter().filter_map(|&asset| self.rules.suspension_of(asset, now)).collect();
        call.suspended.is_empty().then_some(size)
    }

    #[expect(clippy::result_large_err, reason = "either way it holds the job")]
    pub(super) fn decide_for_clerk(
        &mut self,
        job: Job<Ticket>,
        calls: Option<Size>,
        now: Time,
    ) -> Decision<Ticket> {
        let mut size = calls.unwrap_or_default();
        let mut demands = Demands::default();
        for transaction in submission_of(&job).transactions.iter() {
            demands.add(&transaction);
            size.movements = size.movements.saturating_add(transaction.operation.steps());
        }
        if !demands.fit() || size.calls > REQUEST_CALLS_MAX || calls.is_none() {
            return Err((job, Code::TooLarge.because("this request could keep others waiting too long")));
        }

        let price = self.brokers.add(BrokerId::VENUE, &self.call_times).call_times.price(size);
        let is_idle = self.window.in_flight.iter().all(|price| price.is_zero());
        let may_go = self.rules.is_known
            && self.queue.first().is_none_or(|(class, _)| class == Class::Throttled)
            && (is_idle || self.window.room(Place::Half).is_some_and(|room| price <= room))
            && self.brake.check(BrokerId::VENUE).is_ok();
        if !may_go {
            return Err((job, overloaded()));
        }
        let reservation = Reservation { size, is_urgent: false, ..Reservation::URGENT };
        Ok(self.send(job, reservation, (Place::Half, price), now))
    }
}
