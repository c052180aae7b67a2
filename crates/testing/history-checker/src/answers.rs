//! Promise 5: every request is answered in time, every error is true, and service comes back.

use std::{fmt::Debug, time::Duration};

use keelhaul_protocol::{api::Code, log::StreamId};

use crate::{
    Due, Exchange, Failed, Log, Record, Violation, frontier::Frontier, placement::Streams, record::Attempt,
    violation::require,
};

const DEADLINE: Duration = Duration::from_secs(5);

pub(crate) fn check(record: &Record, log: &Log, seen: &Frontier, streams: &Streams) -> Result<(), Violation> {
    record.reads.iter().try_for_each(check_deadline)?;
    for attempt in &record.submits {
        check_deadline(attempt)?;
        let Err(Failed::Error(code, next)) = attempt.answer else { continue };
        let is_true = match (code, &attempt.request.stream, next) {
            (Code::OutOfOrder, Some((stream, first)), Some(next)) => {
                (streams.next_at(stream, seen.before(attempt.sent))..*first).contains(&next)
            }
            (Code::StreamConflict, Some((stream, first)), _) => {
                let used = streams.of(stream).iter().skip(first.saturating_sub(1) as usize);
                let mut pairs = attempt.request.transactions.iter().zip(used);
                pairs.any(|(sent, seq)| sent != log[seq.0 as usize - 1].0)
            }
            (Code::AlreadyApplied, Some((stream, first)), _) => {
                *first <= streams.of(stream).len() as u64 && is_old(record, attempt, stream, *first)
            }
            // Whether it was too costly depends on the rules at that moment, but one transaction never is.
            (Code::TooLarge, ..) => attempt.request.transactions.len() > 1,
            _ => code.is_retryable(),
        };
        let (stream, at) = (&attempt.request.stream, attempt.returned);
        require!(is_true, Refusal, "{code:?} with next {next:?} was untrue of {stream:?} at {at:?}");
    }
    Ok(())
}

/// Whether a stream's number was first sent so long before this attempt that its result may be gone.
fn is_old(record: &Record, attempt: &Attempt, stream: &StreamId, number: u64) -> bool {
    record.submits.iter().any(|earlier| {
        let count = earlier.request.transactions.len() as u64;
        let covers =
            |(id, first): &(StreamId, u64)| id == stream && (*first..first + count).contains(&number);
        earlier.sent + record.results_kept <= attempt.returned
            && earlier.request.stream.as_ref().is_some_and(covers)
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
