//! `expired` is a final "never", on which a broker pays again under another id. So it is said only once the backup in the
//! store holds the entry that closed the id. An empty bundle finds an entry that is at least as late.

use keelhaul_protocol::{Time, api::Code, timing::GATEWAY_CALL_TIMEOUT};

use super::Gateway;
use crate::job::Task;

impl<Ticket> Gateway<Ticket> {
    pub(super) fn advance_expiries(&mut self, now: Time) {
        while let Some((index, job)) = self.expiries.front() {
            let is_safe = *index <= self.keys.progress.backed_up_through;
            let failure = match &job.task {
                Task::Expiry(expired) if is_safe => expired.clone(),
                _ if now >= job.timed_from() + GATEWAY_CALL_TIMEOUT => job.unless_in_doubt(
                    Code::Unavailable
                        .because("this `id` is too old, but the store has yet to record that: ask again"),
                ),
                _ => return,
            };
            let (_, job) = self.expiries.pop_front().expect("there is one");
            self.fail(job.ticket, failure);
        }
    }
}
