//! `expired` is a final "never", on which a broker pays again under another id. So it is said only once the backup in the
//! store holds the entry that closed the id. An empty bundle finds an entry that is at least as late.
//!
//! Only the log closes an id. So where the gateway itself refuses a request whose id looks too old, it sends that id
//! alone, and the request does not stay in doubt for as long as the refusal lasts.
//!
//! The refusal of a struck request waits likewise. The request is still in the log, and a recovery that had lost the
//! strike would apply it. The backup has a marker in its place.

use keelhaul_protocol::{
    Io, Time,
    api::{Code, Failure, Share},
    log::{LogIndex, Reference},
    timing::GATEWAY_CALL_TIMEOUT,
};

use super::Gateway;
use crate::job::{Job, Task, outcome_unknown};

impl<Ticket> Gateway<Ticket> {
    /// Goes on with the refusal of a submission whose reference is unused, and not closed yet.
    pub(super) fn refuse_unless_expired(&mut self, job: Job<Ticket>, failure: Failure, io: &mut dyn Io) {
        let time = self.venue_time(io.uptime()).unwrap_or_default().max(self.key_time());
        let is_old = |it: &Reference| it.id().is_some_and(|id| *id.window_ms().end() < time.0);
        // These say that the log would not take even that much.
        let is_log_away =
            matches!(failure.code, Code::Unavailable | Code::OutcomeUnknown | Code::StorageFull);
        match job.task {
            Task::Submit { submission, .. }
                if !is_log_away && submission.reference.as_ref().is_some_and(is_old) =>
            {
                self.send(Job { task: Task::CloseId(submission, failure.into()), ..job })
            }
            _ => self.fail(job.ticket, failure),
        }
    }

    /// Holds the answer to an expired id or a struck request until the backup has an entry.
    pub(super) fn await_backup(&mut self, index: LogIndex, job: Job<Ticket>) {
        let place = self.expiries.partition_point(|(_, other)| other.timed_from() <= job.timed_from());
        self.expiries.insert(place, (index, job));
    }

    pub(super) fn advance_expiries(&mut self, now: Time, io: &mut dyn Io) {
        let backed_up = self.keys.progress.backed_up_through;
        let is_due = |(index, job): &mut (LogIndex, Job<Ticket>)| {
            *index <= backed_up || now >= job.timed_from() + GATEWAY_CALL_TIMEOUT
        };
        while let Some((index, job)) = self.expiries.pop_front_if(is_due) {
            let failure = match (&job.task, index <= backed_up) {
                (Task::Expiry(expired), true) => expired.clone(),
                (Task::Expiry(_), false) => job.unless_in_doubt(
                    Code::Unavailable
                        .because("this `id` is too old, but the store has yet to record that: ask again"),
                ),
                (_, true) => {
                    self.refuse_unless_duplicate(job, struck(), io);
                    continue;
                }
                (_, false) => outcome_unknown(),
            };
            self.fail(job.ticket, failure);
        }
    }
}

fn struck() -> Failure {
    let message = "this request was struck from the log and not applied, as this broker's calls to rules, or a rule that \
                   it calls, held up the others";
    Code::Overloaded.because(message).over_share(Share::Execution, None)
}
