//! Promise 1: finds the sender of every transaction in the log.
//!
//! Acknowledgements name their places. Each place that is left must be explained by an attempt whose outcome
//! stayed in doubt, whole and only once. So a refused request that was sequenced anyway, or a transaction
//! applied twice, shows as a place that nobody can claim.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use keelhaul_clearing::{Outcome, Seq};
use keelhaul_protocol::{
    Time,
    api::Code,
    log::{Reference, StreamId},
};

use crate::{Check, Failed, Log, Record, Violation, frontier::Frontier, record::Attempt, violation::require};

/// How many ways to explain a log are tried. Giving up too soon can fail a good log, but never pass a bad one.
const WALKS_MAX: usize = 64;

/// A stream, known by the reference of its first number. An id counts as a stream that has only one request.
type Series<'a> = Reference<&'a str>;

/// The series of a request, and its first transaction's number in that.
fn series(reference: &Reference) -> (Series<'_>, u64) {
    match reference.borrowed() {
        Reference::Stream(stream, first) => (Reference::Stream(stream, 1), first),
        id => (id.plain(), 1),
    }
}

/// The sequence numbers that each series' numbers got, from 1 on.
#[derive(Default)]
pub(crate) struct Streams<'a>(BTreeMap<Series<'a>, Vec<Seq>>);

impl<'a> Streams<'a> {
    fn all_of(&self, series: Series<'a>) -> &[Seq] {
        self.0.get(&series).map_or(&[], Vec::as_slice)
    }

    /// What was applied under an id, or under a stream's numbers from this one on.
    pub fn used_from(&self, reference: &'a Reference) -> &[Seq] {
        let (series, first) = series(reference);
        self.all_of(series).get(first.saturating_sub(1) as usize..).unwrap_or_default()
    }

    /// The number that a stream expected after exactly `seq` transactions.
    pub fn next_at(&self, stream: &'a StreamId, seq: Seq) -> u64 {
        let series = Reference::Stream(StreamId { broker: stream.broker, name: &stream.name[..] }, 1);
        self.all_of(series).partition_point(|&placed| placed <= seq) as u64 + 1
    }
}

/// Who sent one transaction of the log.
#[derive(Clone, Copy)]
struct Claim<'a> {
    number: Option<(Series<'a>, u64)>,
    /// When the first attempt left that can have brought it.
    sent: Time,
}

pub(crate) fn check<'a>(record: &'a Record, log: &Log, seen: &Frontier) -> Result<Streams<'a>, Violation> {
    let mut claims = vec![None; log.len()];
    let ends: BTreeSet<_> = record
        .submits
        .iter()
        .filter_map(|attempt| number(attempt, size(attempt)))
        .filter(|(series, _)| series.id().is_none())
        .collect();
    for attempt in &record.submits {
        if let Ok(results) = &attempt.answer {
            check_acknowledgement(attempt, results, log, &ends)?;
            claim(attempt, results.iter().map(|result| result.0).enumerate(), &mut claims)?;
        }
    }
    let mut doubts: Vec<_> = record.submits.iter().filter(|attempt| attempt.is_in_doubt()).collect();
    let id = |attempt: &'a Attempt| number(attempt, 0).map(|(series, _)| series);
    let has_expired = |attempt: &&Attempt| matches!(attempt.answer, Err(Failed::Error(Code::Expired, _)));
    let expired: BTreeSet<_> = record.submits.iter().filter(has_expired).map(id).collect();
    // Of two that fit a place, the longer explains more, and the earlier is the more lenient. But one whose id was called
    // expired comes last, since to take it is to call that answer untrue.
    doubts.sort_by_key(|attempt| (expired.contains(&id(attempt)), Reverse(size(attempt)), attempt.sent));
    search(record, log, seen, &doubts, &claims)
}

fn size(attempt: &Attempt) -> usize {
    attempt.request.transactions.len()
}

/// The stream and number of an attempt's transaction.
fn number(attempt: &Attempt, offset: usize) -> Option<(Series<'_>, u64)> {
    attempt.request.reference.as_ref().map(series).map(|(stream, first)| (stream, first + offset as u64))
}

/// A resend may be longer than what it repeats, so its numbers may jump where another request `ends`.
fn check_acknowledgement(
    attempt: &Attempt,
    results: &[(Seq, Outcome)],
    log: &Log,
    ends: &BTreeSet<(Series<'_>, u64)>,
) -> Result<(), Violation> {
    let (count, at) = (size(attempt), attempt.returned);
    require!(results.len() == count, AllOrNone, "{count} transactions got {} results", results.len());
    for (offset, (sent, &(seq, outcome))) in attempt.request.transactions.iter().zip(results).enumerate() {
        let logged = log.get((seq.0 as usize).wrapping_sub(1));
        require!(
            logged.is_some_and(|logged| logged.0 == sent && logged.1 == outcome),
            Durable,
            "{seq} was acknowledged at {at:?} as {sent:?} with {outcome:?}, but the log has {logged:?}"
        );
        let follows = offset == 0 || results[offset - 1].0.0 + 1 == seq.0;
        let may_jump = || number(attempt, offset).is_some_and(|number| ends.contains(&number));
        require!(follows || may_jump(), AllOrNone, "the request acknowledged at {at:?} is split at {seq}");
    }
    Ok(())
}

fn claim<'a>(
    attempt: &'a Attempt,
    places: impl Iterator<Item = (usize, Seq)>,
    claims: &mut [Option<Claim<'a>>],
) -> Result<(), Violation> {
    for (offset, seq) in places {
        let (number, place) = (number(attempt, offset), &mut claims[seq.0 as usize - 1]);
        let is_free = place.is_none_or(|earlier| number.is_some() && earlier.number == number);
        require!(is_free, ExactlyOnce, "{seq} was given to two transactions");
        let sent = place.map_or(attempt.sent, |earlier| earlier.sent.min(attempt.sent));
        *place = Some(Claim { number, sent });
    }
    Ok(())
}

/// A place that attempts of different lengths fit: how many lengths, and which of them is taken.
struct Fork {
    count: usize,
    taken: usize,
}

/// Walks until the whole log is explained. Traffic may repeat itself, so a long attempt that was never sequenced can
/// fit the places of several short ones. That shows only later, and then the latest fork is taken another way.
fn search<'a>(
    record: &Record,
    log: &Log,
    seen: &Frontier,
    doubts: &[&'a Attempt],
    acknowledged: &[Option<Claim<'a>>],
) -> Result<Streams<'a>, Violation> {
    let (mut forks, mut first_violation) = (Vec::new(), None);
    for _ in 0..WALKS_MAX {
        let mut claims = acknowledged.to_vec();
        let explained = walk(record, log, seen, doubts.to_vec(), &mut forks, &mut claims)
            .and_then(|streams| check_real_time(seen, doubts, &streams, claims).map(|()| streams));
        match explained {
            Ok(streams) => return Ok(streams),
            Err(violation) => _ = first_violation.get_or_insert(violation),
        }
        while forks.pop_if(|fork| fork.taken + 1 == fork.count).is_some() {}
        let Some(fork) = forks.last_mut() else { break };
        fork.taken += 1;
    }
    Err(first_violation.expect("at least one walk failed"))
}

/// Goes through the log in order, explains each place that is unclaimed, and follows every stream. It takes the
/// `forks` that are known as they say, and adds those that it meets after them.
fn walk<'a>(
    record: &Record,
    log: &Log,
    seen: &Frontier,
    mut doubts: Vec<&'a Attempt>,
    forks: &mut Vec<Fork>,
    claims: &mut [Option<Claim<'a>>],
) -> Result<Streams<'a>, Violation> {
    let mut streams = Streams::default();
    let mut forks_passed = 0;
    let mut sent_by_clerks = Vec::from_iter(&record.sent_by_clerks);
    for (place, seq) in (1..=log.len() as u64).map(Seq).enumerate() {
        if claims[place].is_none() {
            let fits = |attempt: &'a Attempt| fit(attempt, &streams, &log[place..], &claims[place..]);
            let is_clerks = record.places_of_clerks.binary_search(&seq).is_ok();
            let candidates = if is_clerks { &[] } else { &doubts[..] };
            let mut fitting: Vec<_> = candidates
                .iter()
                .enumerate()
                .filter_map(|(index, attempt)| Some((index, fits(attempt)?)))
                .collect();
            // An attempt that was sent long after this place was filled may fit it too. That one comes last, and if it
            // is taken, the check of real time says what is wrong with it.
            fitting.sort_by_key(|&(index, _)| seq <= seen.before(doubts[index].sent));
            fitting.dedup_by_key(|&mut (index, applied)| size(doubts[index]) - applied);
            let clerks = sent_by_clerks.iter().position(|&sent| *sent == log[place].0);
            let (count, mut taken) = (fitting.len() + usize::from(clerks.is_some()), 0);
            if count > 1 {
                if forks_passed == forks.len() {
                    forks.push(Fork { count, taken: 0 });
                }
                taken = forks[forks_passed].taken;
                forks_passed += 1;
            }
            if let Some(clerks) = clerks.filter(|_| taken == fitting.len()) {
                sent_by_clerks.remove(clerks);
                continue;
            }
            let &(index, applied) =
                fitting.get(taken).ok_or_else(|| unexplained(record, seq, &log[place..]))?;
            let attempt = doubts.remove(index);
            claim(attempt, (applied..size(attempt)).zip((seq.0..).map(Seq)), claims)?;
        }
        if let Some(Claim { number: Some((stream, number)), .. }) = claims[place] {
            let placed = streams.0.entry(stream).or_default();
            let next = placed.len() as u64 + 1;
            require!(number >= next, ExactlyOnce, "number {number} of {stream:?} is applied again at {seq}");
            require!(number == next, StreamOrder, "{seq} is number {number} of {stream:?}, not {next}");
            placed.push(seq);
        }
    }
    Ok(streams)
}

/// If all that is left of an attempt can be what stands at the start of `log`: how much of it came earlier.
fn fit<'a>(
    attempt: &'a Attempt,
    streams: &Streams<'a>,
    log: &Log,
    claims: &[Option<Claim>],
) -> Option<usize> {
    let applied = match number(attempt, 0) {
        Some((id @ Reference::Id(..), _)) => streams.all_of(id).is_empty().then_some(0)?,
        Some((stream, first)) => (streams.all_of(stream).len() + 1).checked_sub(first as usize)?,
        None => 0,
    };
    let left = size(attempt).checked_sub(applied).filter(|left| (1..=log.len()).contains(left))?;
    let mut pairs = attempt.request.transactions.iter().skip(applied).zip(log);
    let is_open = |(offset, claim): (usize, &Option<Claim>)| {
        claim.is_none_or(|claim| claim.number.is_some() && claim.number == number(attempt, offset))
    };
    (pairs.all(|(sent, logged)| sent == logged.0) && (applied..).zip(&claims[..left]).all(is_open))
        .then_some(applied)
}

/// Says what a transaction that nobody can claim most looks like.
fn unexplained(record: &Record, seq: Seq, log: &Log) -> Violation {
    let transaction = &log[0].0;
    let senders = record.submits.iter();
    let sender =
        senders.filter(|attempt| attempt.request.transactions.iter().any(|sent| sent == *transaction));
    match sender.min_by_key(|attempt| (attempt.answer.is_err(), !attempt.is_in_doubt())) {
        Some(attempt) if attempt.is_in_doubt() => Check::AllOrNone
            .fails(format!("{seq} is a part, or a repeat, of the request sent at {:?}", attempt.sent)),
        Some(Attempt { answer: Err(error), returned, .. }) => {
            Check::Refusal.fails(format!("{seq} is in the log, but was refused at {returned:?}: {error:?}"))
        }
        _ => Check::ExactlyOnce.fails(format!("{seq} is in the log more often than sent: {transaction:?}")),
    }
}

/// No transaction may stand before one that had been seen when it was sent.
fn check_real_time<'a>(
    seen: &Frontier,
    doubts: &[&'a Attempt],
    streams: &Streams<'a>,
    mut claims: Vec<Option<Claim>>,
) -> Result<(), Violation> {
    for attempt in doubts {
        backdate(attempt, streams, &mut claims);
    }
    for (seq, claim) in (1..).map(Seq).zip(claims) {
        // A place that nobody claims is a clerk's.
        let Some(Claim { sent, .. }) = claim else { continue };
        let before = seen.before(sent);
        require!(seq > before, RealTime, "{seq} was sent at {sent:?}, when {before} had been seen");
    }
    Ok(())
}

/// A stream's transaction may have come with an earlier attempt than the one that was acknowledged.
fn backdate<'a>(attempt: &'a Attempt, streams: &Streams<'a>, claims: &mut [Option<Claim>]) {
    let Some(reference) = &attempt.request.reference else { return };
    for seq in streams.used_from(reference).iter().take(size(attempt)) {
        if let Some(claim) = &mut claims[seq.0 as usize - 1] {
            claim.sent = claim.sent.min(attempt.sent);
        }
    }
}
