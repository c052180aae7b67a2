//! Requests against a venue that loses, delays, reorders and refuses their copies, lets ids expire, and has some split.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use keelhaul_clearing::{
    Amount, AssetId, BrokerId, Noted, Operation, Outcome, Packed, Price, Seq, Status, Transaction,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const REQUESTS: u64 = 60;
const SIZE: u64 = 3;

type Told = Vec<(u64, Result<Results, Failure>)>;

fn marked(mark: u64) -> Transaction {
    Transaction { by: BrokerId(0), operation: Operation::SetPrice { asset: AssetId(1), price: Price(mark) } }
}

#[derive(Default)]
struct Venue {
    log: Vec<Transaction>,
    /// Each id's first transaction and their count, or `None` if it has expired.
    ids: BTreeMap<RequestId, Option<(u64, usize)>>,
}

impl Venue {
    fn serve(
        &mut self,
        label: Label,
        Noted { transactions, .. }: &Noted,
        is_old: bool,
    ) -> Result<Results, Failure> {
        assert_eq!(label.piece_of.map_or(transactions.len() as u64, u64::from), SIZE);
        let transactions: Packed<_> =
            transactions.iter().take(label.take.unwrap_or(u32::MAX) as usize).collect();
        let replayed = self.ids.contains_key(&label.id);
        let new = (!is_old).then_some((self.log.len() as u64 + 1, transactions.len()));
        let (first, count) =
            self.ids.entry(label.id).or_insert(new).ok_or_else(|| Code::Expired.because(""))?;
        if !replayed {
            self.log.extend(transactions.iter());
        }
        assert!(
            transactions.iter().zip(&self.log[first as usize - 1..][..count]).all(|(sent, it)| sent == *it)
        );
        if count != transactions.len() {
            return Err(Code::IdConflict.because("").with_fits(count as u32));
        }
        let outcome = Outcome { status: Status::Ok, amount: Amount(0) };
        let outcomes = (first..).take(count).map(|seq| (Seq(seq), outcome)).collect();
        Ok(Results { outcomes, replayed, ..Results::default() })
    }
}

fn run(seed: u64, on_refusal: OnRefusal, timeout: Duration, ids_expire: bool) -> (Vec<Transaction>, Told) {
    let (mut rng, mut requests) = (StdRng::seed_from_u64(seed), Unordered::new(on_refusal, timeout));
    let (mut venue, mut network, mut attempts) = (Venue::default(), Vec::new(), 0);
    let (told, mut now) = (Arc::new(Mutex::new(Told::new())), Instant::now());
    for step in 0.. {
        now += Duration::from_millis(5);
        if step < REQUESTS {
            let told = told.clone();
            let done = Box::new(move |result| told.lock().unwrap().push((step, result)));
            requests.push(
                None,
                (step * SIZE..).take(SIZE as usize).map(marked).collect::<Packed<_>>().into(),
                done,
                now + timeout,
            );
        } else if network.is_empty() && !requests.is_awaited() {
            break;
        }
        requests.expire(now, None);
        requests.poll(now, &mut |key, id, transactions| {
            attempts += 1;
            network.push((key, attempts, id.unwrap(), transactions.clone()));
            attempts
        });
        for _ in 0..network.len().div_ceil(3) {
            let (key, attempt, id, transactions) = network.remove(rng.random_range(0..network.len()));
            let answer = match rng.random_range(0..40) {
                0..6 => Err(Code::Overloaded.because("")),
                6..8 => {
                    requests.abandon(now);
                    network.push((key, attempt, id, transactions));
                    continue;
                }
                // The copy may still land, but no more is heard of it.
                8..11 => {
                    network.push((u64::MAX, attempt, id, transactions));
                    Err(Code::OutcomeUnknown.because(""))
                }
                11..16 if id.take.unwrap_or(transactions.len() as u32) > 1 => {
                    Err(Code::TooLarge.because("").with_fits(1))
                }
                choice => venue.serve(id, &transactions, ids_expire && choice == 16),
            };
            requests.answer(key, attempt, answer, now);
        }
    }
    (venue.log, std::mem::take(&mut told.lock().unwrap()))
}

/// Where each of a request's transactions is in the log, as often as it is there.
fn places(log: &[Transaction], request: u64) -> Vec<Seq> {
    let of =
        |mark| (1..).zip(log).filter(move |(_, logged)| **logged == marked(mark)).map(|(seq, _)| Seq(seq));
    (request * SIZE..).take(SIZE as usize).flat_map(of).collect()
}

#[test]
fn nothing_is_applied_twice_and_a_refused_request_never() {
    let (mut refused, mut unknown) = (0, 0);
    for (seed, timeout_ms) in (0..300).flat_map(|seed| [(seed, 200), (seed, 15)]) {
        let (log, told) = run(seed, OnRefusal::Report, Duration::from_millis(timeout_ms), true);
        assert_eq!(told.len() as u64, REQUESTS);
        for (request, result) in told {
            let places = places(&log, request);
            assert!(places.len() as u64 <= SIZE && places.is_sorted(), "seed {seed}");
            match result {
                Ok(results) => {
                    assert!(!results.replayed && results.iter().map(|it| it.0).eq(places), "seed {seed}")
                }
                Err(Failure { progress: Some(progress), .. }) => {
                    let confirmed: Vec<_> = progress.confirmed.iter().map(|it| it.0).collect();
                    assert!(places.starts_with(&confirmed), "seed {seed}");
                    assert!(progress.refusal.is_none() || places == confirmed, "seed {seed}");
                    unknown += 1;
                }
                Err(_) => {
                    assert_eq!(places, [], "seed {seed}");
                    refused += 1;
                }
            }
        }
    }
    assert!(refused > 100 && unknown > 100, "the test met {refused} refusals and {unknown} unknowns");
}

#[test]
fn with_retries_every_request_is_applied_once() {
    for seed in 0..300 {
        let (log, told) = run(seed, OnRefusal::Retry, Duration::from_secs(3600), false);
        assert_eq!((log.len() as u64, told.len() as u64), (REQUESTS * SIZE, REQUESTS));
        for (request, result) in told {
            assert!(result.unwrap().iter().map(|it| it.0).eq(places(&log, request)), "seed {seed}");
        }
    }
}

#[test]
fn an_id_that_expires_is_replaced_only_if_it_has_grown_old_by_waiting() {
    let (timeout, start) = (Duration::from_secs(120), Instant::now());
    let (mut requests, (done, told)) =
        (Unordered::new(OnRefusal::Retry, timeout), std::sync::mpsc::channel());
    let done = Box::new(move |result| done.send(result).unwrap());
    requests.push(None, [marked(0)].iter().collect::<Packed<_>>().into(), done, start + timeout);
    let mut expire = |now| {
        let mut sent = Vec::new();
        requests.poll(now, &mut |key, label, _| {
            sent.push((key, label.unwrap().id));
            key
        });
        let [(key, id)] = sent[..] else { panic!("one copy goes") };
        requests.answer(key, key, Err(Code::Expired.because("")), now);
        id
    };
    let later = start + RequestId::AGE_MAX;
    assert_ne!(expire(later), expire(later));
    let failure = told.try_recv().unwrap().unwrap_err();
    assert!(failure.code == Code::Expired && failure.message.contains("clock"), "{failure}");
}

#[test]
fn a_request_waits_as_long_as_it_is_asked_to_and_holds_up_no_other() {
    let (began, hour) = (Instant::now(), Duration::from_secs(3_600));
    let mut requests = Unordered::new(OnRefusal::Retry, hour);
    let sent_after = |requests: &mut Unordered, seconds| {
        let (now, mut keys) = (began + Duration::from_secs(seconds), Vec::new());
        requests.push(
            None,
            [marked(1)].into_iter().collect::<Packed<_>>().into(),
            Box::new(drop),
            now + hour,
        );
        requests.expire(now, None);
        requests.poll(now, &mut |key, _, _| {
            keys.push(key);
            key
        });
        keys
    };
    let first = sent_after(&mut requests, 0)[0];
    let refusal = Failure { retry_after: Some(Duration::from_secs(60)), ..Code::Overloaded.because("") };
    requests.answer(first, first, Err(refusal), began);
    let other = sent_after(&mut requests, 59);
    assert_eq!(other, [first + KEYS_PER_PIECE]);
    requests.answer(other[0], other[0], Ok(Results::default()), began);
    assert!(sent_after(&mut requests, 60).contains(&first));
}

/// Gives each copy's key and attempt.
fn poll(requests: &mut Unordered, attempts: &mut u64, now: Instant) -> Vec<(u64, u64)> {
    let mut sent = Vec::new();
    requests.poll(now, &mut |key, _, _| {
        *attempts += 1;
        sent.push((key, *attempts));
        *attempts
    });
    sent
}

fn push(requests: &mut Unordered, now: Instant) -> std::sync::mpsc::Receiver<Result<Results, Failure>> {
    let (done, told) = std::sync::mpsc::channel();
    let (transactions, deadline) = (Packed::from_iter([marked(1)]).into(), now + requests.timeout);
    requests.push(None, transactions, Box::new(move |result| _ = done.send(result)), deadline);
    told
}

#[test]
fn whatever_answers_and_diversions_meet_in_a_turn_every_request_ends_and_later_ones_are_sent() {
    for seed in 0..2_000 {
        let (mut rng, mut now, attempts) = (StdRng::seed_from_u64(seed), Instant::now(), &mut 0);
        let on_refusal = [OnRefusal::Report, OnRefusal::Retry][seed as usize % 2];
        let (requests, mut network) =
            (&mut Unordered::new(on_refusal, Duration::from_secs(3_600)), Vec::new());
        let mut told = Vec::from_iter((0..2).map(|_| push(requests, now)));
        for _ in 0..40 {
            match rng.random_range(0..8) {
                0 | 1 => network.extend(poll(requests, attempts, now)),
                2 => requests.abandon(now),
                3 => now += Duration::from_millis(20),
                choice if !network.is_empty() => {
                    let (key, attempt) = network.remove(rng.random_range(0..network.len()));
                    let retry_after = rng.random_bool(0.2).then_some(Duration::from_secs(1));
                    let refusal = Failure { retry_after, ..Code::Unavailable.because("") };
                    if choice == 4 {
                        requests.answer(key, attempt, Ok(Results::default()), now);
                    } else if choice == 5 || !requests.divert(key, attempt, 1, now) {
                        requests.answer(key, attempt, Err(refusal), now);
                    }
                }
                _ => {}
            }
        }
        told.push(push(requests, now));
        for _ in 0..4 {
            now += Duration::from_secs(2);
            requests.expire(now, None);
            network.extend(poll(requests, attempts, now));
            network.drain(..).for_each(|(key, it)| requests.answer(key, it, Ok(Results::default()), now));
        }
        assert!(told.iter().all(|it| it.try_recv().is_ok()) && requests.is_drained(), "seed {seed}");
    }
}

#[test]
fn a_timeout_is_not_blamed_on_a_refusal_from_before_its_request() {
    let (start, timeout) = (Instant::now(), Duration::from_secs(10));
    let requests = &mut Unordered::new(OnRefusal::Retry, timeout);
    let earlier = push(requests, start);
    let (key, attempt) = poll(requests, &mut 0, start)[0];
    requests.answer(key, attempt, Err(Code::StorageFull.because("")), start);
    let later = push(requests, start + timeout / 2);
    requests.expire(start + 2 * timeout, None);
    let codes = [earlier, later].map(|it| it.try_recv().unwrap().unwrap_err().code);
    assert_eq!(codes, [Code::StorageFull, Code::Unavailable]);
}
