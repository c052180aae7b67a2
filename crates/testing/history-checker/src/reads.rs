//! Promise 4, where it needs no state: every read is fresh enough, and pages of the log are true.

use keelhaul_clearing::Seq;

use crate::{
    Check, Log, Observation, Question, Record, Violation, frontier::Frontier, placement::Streams,
    violation::require,
};

pub(crate) fn check<'a>(
    record: &'a Record,
    log: &Log,
    seen: &Frontier,
    streams: &Streams<'a>,
) -> Result<(), Violation> {
    for read in &record.reads {
        let Ok(answer) = &read.answer else { continue };
        let (sent, before) = (read.sent, seen.before(read.sent));
        match (&read.request, answer) {
            (Question::Accounts(_, min_seq), Observation::Accounts(seq, _)) => {
                let least = min_seq.unwrap_or(before);
                require!(
                    *seq >= least,
                    Fresh,
                    "a read sent at {sent:?} is at {seq}, and had to cover {least}"
                );
            }
            (Question::Stream(stream), &Observation::Stream(next)) => {
                let (least, most) = (streams.next_at(stream, before), streams.next_at(stream, Seq(u64::MAX)));
                require!(
                    next >= least,
                    Fresh,
                    "at {sent:?} {stream:?} was said to expect {next}, not {least}"
                );
                require!(
                    next <= most,
                    Consistent,
                    "{stream:?} was said to expect {next}, and ends at {most}"
                );
            }
            (Question::Log(from), Observation::Log(entries)) => {
                let rest = log.get(from.0.saturating_sub(1) as usize..).unwrap_or_default();
                require!(rest.starts_with(entries), Consistent, "the log from {from} differed at {sent:?}");
            }
            (Question::Proof(..), Observation::Proof(..)) | (Question::Status, Observation::Status(_)) => {}
            _ => return Err(Check::Consistent.fails(format!("{read:?} answers another question"))),
        }
    }
    Ok(())
}
