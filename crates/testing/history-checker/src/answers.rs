//! Promise 5: every request is answered in time, every error is true, and service comes back.

use std::{fmt::Debug, time::Duration};

use keelhaul_protocol::{
    api::Code,
    log::{Reference, StreamId},
};

use crate::{
    Due, Exchange, Failed, Log, Record, Submit, Violation, frontier::Frontier, placement::Streams,
    record::Attempt, violation::require,
};

const DEADLINE: Duration = Duration::from_secs(5);
/// An id is promised to be taken from this long before its time, until this long after.
const ID_LEAD: Duration = Duration::from_secs(10);
const ID_AGE: Duration = Duration::from_secs(60);
/// How far the venue's clock may be from the record's.
const CLOCK_ERROR: Duration = Duration::from_secs(2);

pub(crate) fn check<'a>(
    record: &'a Record,
    log: &Log,
    seen: &Frontier,
    streams: &Streams<'a>,
) -> Result<(), Violation> {
    record.reads.iter().try_for_each(check_deadline)?;
    for attempt in &record.submits {
        check_deadline(attempt)?;
        let (Submit { reference, transactions }, at) = (&attempt.request, attempt.returned);
        let used = reference.as_ref().map_or(&[][..], |reference| streams.used_from(reference));
        let differs = || transactions.iter().zip(used).any(|(sent, seq)| sent != log[seq.0 as usize - 1].0);
        let made_at =
            reference.as_ref().and_then(Reference::id).map(|id| Duration::from_millis(id.made_at_ms()));
        let epoch = Duration::from_millis(record.epoch.0);
        if attempt.answer.is_ok()
            && let Some(made_at) = made_at
        {
            require!(used.len() == transactions.len(), ExactlyOnce, "{reference:?} stands for two requests");
            require!(
                made_at <= epoch + at + ID_LEAD + CLOCK_ERROR,
                Refusal,
                "{reference:?} was taken before its time, at {at:?}"
            );
        }
        let Err(Failed::Error(code, next)) = attempt.answer else { continue };
        let is_true = match (code, reference.as_ref().and_then(Reference::stream), next, made_at) {
            (Code::OutOfOrder, Some((stream, first)), Some(next), _) => {
                (streams.next_at(stream, seen.before(attempt.sent))..first).contains(&next)
            }
            (Code::StreamConflict, Some(_), ..) => differs(),
            (Code::AlreadyApplied, Some((stream, first)), ..) => {
                !used.is_empty() && is_old(record, attempt, stream, first)
            }
            (Code::IdConflict, .., Some(_)) => {
                !used.is_empty() && (used.len() != transactions.len() || differs())
            }
            (Code::Expired, .., Some(made_at)) => used.is_empty() && made_at + ID_AGE < epoch + at,
            (Code::Malformed, .., Some(made_at)) => made_at + CLOCK_ERROR > epoch + attempt.sent + ID_LEAD,
            // Whether it was too costly depends on the rules at that moment, but one transaction never is.
            (Code::TooLarge, ..) => transactions.len() > 1,
            (Code::Halted, ..) => record.halts.iter().any(|halt| halt.contains(&at)),
            _ => code.is_retryable(),
        };
        require!(is_true, Refusal, "{code:?} with next {next:?} was untrue of {reference:?} at {at:?}");
    }
    Ok(())
}

/// Whether a stream's number was first sent so long before this attempt that its result may be gone.
fn is_old(record: &Record, attempt: &Attempt, stream: &StreamId, number: u64) -> bool {
    record.submits.iter().any(|earlier| {
        let count = earlier.request.transactions.len() as u64;
        let covers = |(id, first): (&StreamId, u64)| id == stream && (first..first + count).contains(&number);
        earlier.sent + record.results_kept <= attempt.returned
            && earlier.request.reference.as_ref().and_then(Reference::stream).is_some_and(covers)
    })
}

fn check_deadline<Request, Reply: Debug>(exchange: &Exchange<Request, Reply>) -> Result<(), Violation> {
    let Exchange { sent, returned, due, answer, .. } = exchange;
    let is_answered = !matches!(answer, Err(Failed::Silence)) && *returned <= *sent + DEADLINE;
    let is_met = match due {
        Due::Nothing => true,
        Due::Answer => is_answered,
        Due::Success => is_answered && answer.is_ok(),
    };
    require!(is_met, Deadline, "a request of {sent:?}, due {due:?}, ended at {returned:?} in {answer:?}");
    Ok(())
}

pub(crate) fn check_recovery(record: &Record) -> Result<(), Violation> {
    let healed = record.incidents.iter().map(|incident| incident.ended).max().unwrap_or_default();
    let has_written = record.submits.iter().any(|submit| submit.sent >= healed && submit.answer.is_ok());
    require!(has_written, Recovery, "nothing was acknowledged after the last fault ended at {healed:?}");
    let has_read = record.reads.iter().any(|read| read.sent >= healed && read.answer.is_ok());
    require!(has_read, Recovery, "nothing was read after the last fault ended at {healed:?}");
    Ok(())
}
