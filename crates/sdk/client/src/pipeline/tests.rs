//! A pipeline against a stream that loses, delays, reorders and refuses attempts, and has some split.

use std::sync::{Arc, Mutex};

use keelhaul_clearing::{
    Amount, AssetId, BrokerId, Operation, Outcome, Packed, Price, Seq, Status, Transaction,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const REQUESTS: u64 = 60;

struct Attempt {
    id: u64,
    first: u64,
    transactions: Vec<Transaction>,
}

/// Every transaction of a request carries the request's number.
fn marked(request: u64) -> Transaction {
    Transaction {
        by: BrokerId(0),
        operation: Operation::SetPrice { asset: AssetId(1), price: Price(request) },
    }
}

fn serve(log: &mut Vec<Transaction>, attempt: &Attempt) -> Result<Results, Failure> {
    let start = attempt.first as usize - 1;
    if start > log.len() {
        return Err(Code::OutOfOrder.because("a gap"));
    }
    // A late attempt at a whole request may find that only its first pieces were applied.
    let used = (log.len() - start).min(attempt.transactions.len());
    assert_eq!(log[start..start + used], attempt.transactions[..used], "numbers were used for two requests");
    log.extend_from_slice(&attempt.transactions[used..]);
    let outcome = Outcome { status: Status::Ok, amount: Amount(0) };
    let outcomes =
        (attempt.first..).take(attempt.transactions.len()).map(|seq| (Seq(seq), outcome)).collect();
    Ok(Results { outcomes, replayed: used > 0, ..Results::default() })
}

type Told = Vec<(u64, Result<Results, Failure>)>;

fn run(seed: u64, on_refusal: OnRefusal, timeout: Duration) -> (Vec<Transaction>, Told) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut pipeline = Pipeline::new(1, on_refusal);
    let (mut log, mut network, mut attempts) = (Vec::new(), Vec::new(), 0);
    let told = Arc::new(Mutex::new(Told::new()));
    let mut now = Instant::now();
    for step in 0.. {
        now += Duration::from_millis(5);
        if step % 4 == 0 && step / 4 < REQUESTS {
            let (told, request) = (told.clone(), step / 4);
            let transactions =
                (0..rng.random_range(1..4)).map(|_| marked(request)).collect::<Packed<_>>().into();
            let done = Box::new(move |result| told.lock().unwrap().push((request, result)));
            pipeline.push(None, transactions, done, now + timeout);
        }
        pipeline.expire(now, None);
        pipeline.poll(now, &mut |first, _, transactions| {
            attempts += 1;
            network.push(Attempt {
                id: attempts,
                first,
                transactions: transactions.transactions.iter().collect(),
            });
            attempts
        });
        if network.is_empty() && told.lock().unwrap().len() as u64 == REQUESTS {
            break;
        }
        for _ in 0..network.len().div_ceil(3) {
            let place = if rng.random_bool(0.1) { rng.random_range(0..network.len()) } else { 0 };
            let attempt = network.remove(place);
            match rng.random_range(0..40) {
                0..4 => pipeline.answer(attempt.first, attempt.id, Err(Code::Overloaded.because("")), now),
                4 => {
                    pipeline.answer(attempt.first, attempt.id, Err(Code::OutcomeUnknown.because("")), now);
                    network.push(attempt);
                }
                5 => {
                    pipeline.abandon(now);
                    network.push(attempt);
                }
                6..12 if attempt.transactions.len() > 1 => {
                    let fits = rng.random_range(1..attempt.transactions.len() as u32);
                    pipeline.answer(
                        attempt.first,
                        attempt.id,
                        Err(Code::TooLarge.because("").with_fits(fits)),
                        now,
                    );
                }
                _ => pipeline.answer(attempt.first, attempt.id, serve(&mut log, &attempt), now),
            }
        }
    }
    (log, std::mem::take(&mut told.lock().unwrap()))
}

#[test]
fn results_name_the_right_transactions_and_a_refused_request_is_never_applied() {
    let (mut refused, mut unknown) = (0, 0);
    // Only an impatient client ever gives up in doubt. The refusals that count are the patient one's.
    for (seed, timeout_ms) in (0..500).flat_map(|seed| [(seed, 100), (seed, 15)]) {
        let (log, told) = run(seed, OnRefusal::Report, Duration::from_millis(timeout_ms));
        for (request, result) in told {
            let applied = (1..).zip(&log).filter(|(_, logged)| **logged == marked(request));
            let applied: Vec<_> = applied.map(|(seq, _)| Seq(seq)).collect();
            match result {
                Ok(results) => assert!(
                    !results.replayed && results.iter().map(|result| result.0).eq(applied),
                    "seed {seed}"
                ),
                Err(failure) if failure.code == Code::OutcomeUnknown => unknown += 1,
                Err(_) => {
                    assert_eq!(applied, [], "seed {seed}");
                    refused += usize::from(timeout_ms == 100);
                }
            }
        }
    }
    assert!(refused > 100 && unknown > 100, "the test met {refused} refusals and {unknown} unknowns");
}

#[test]
fn with_retries_every_request_is_applied_once_and_in_order() {
    for seed in 0..500 {
        let (mut log, told) = run(seed, OnRefusal::Retry, Duration::from_secs(3600));
        assert_eq!(told.iter().map(|(_, result)| result.as_ref().unwrap().len()).sum::<usize>(), log.len());
        log.dedup();
        assert!(log.into_iter().eq((0..REQUESTS).map(marked)), "seed {seed}");
    }
}

/// A client has moved with 200 requests in flight, and the next gateway refuses everything for a second.
#[test]
fn what_an_overloaded_gateway_refuses_is_not_all_sent_again_at_every_retry() {
    for on_refusal in [OnRefusal::Report, OnRefusal::Retry] {
        let (mut pipeline, mut now) = (Pipeline::new(1, on_refusal), Instant::now());
        let told = Arc::new(Mutex::new(Told::new()));
        let push = |pipeline: &mut Pipeline, request, now| {
            let told = told.clone();
            let done = Box::new(move |result| told.lock().unwrap().push((request, result)));
            pipeline.push(
                None,
                [marked(request)].iter().collect::<Packed<_>>().into(),
                done,
                now + Duration::from_secs(10),
            );
        };
        (0..200).for_each(|request| push(&mut pipeline, request, now));
        pipeline.poll(now, &mut |_, _, _| 0);
        pipeline.abandon(now);

        let (mut log, mut attempts) = (Vec::new(), 0);
        for round_trip in 0..110 {
            now += Duration::from_millis(10);
            if round_trip == 50 {
                push(&mut pipeline, 200, now);
            }
            let mut network = Vec::new();
            pipeline.poll(now, &mut |first, _, transactions| {
                attempts += 1;
                network.push(Attempt {
                    id: attempts,
                    first,
                    transactions: transactions.transactions.iter().collect(),
                });
                attempts
            });
            for attempt in network {
                let answer = if round_trip < 100 {
                    Err(Code::Overloaded.because(""))
                } else {
                    serve(&mut log, &attempt)
                };
                pipeline.answer(attempt.first, attempt.id, answer, now);
            }
            if round_trip == 53 && on_refusal == OnRefusal::Report {
                let told = told.lock().unwrap();
                assert!(matches!(&told[..], [(200, Err(failure))] if failure.code == Code::Overloaded));
            }
        }
        assert!(attempts < 500, "{attempts} attempts");
        assert_eq!(log.len(), if on_refusal == OnRefusal::Retry { 201 } else { 200 });
    }
}

/// A gateway refuses the first of each round for overload, so the log finds all the others out of order.
#[test]
fn what_is_behind_a_reported_overload_is_not_sent_round_and_round() {
    let (mut pipeline, now) = (Pipeline::new(1, OnRefusal::Report), Instant::now());
    let told = Arc::new(Mutex::new(Told::new()));
    let mut attempts = 0;
    for round in 0..100 {
        for request in round * 50..(round + 1) * 50 {
            let told = told.clone();
            let done = Box::new(move |result| told.lock().unwrap().push((request, result)));
            pipeline.push(
                None,
                [marked(request)].iter().collect::<Packed<_>>().into(),
                done,
                now + Duration::from_secs(10),
            );
        }
        let mut sent = Vec::new();
        pipeline.poll(now, &mut |first, _, _| {
            attempts += 1;
            sent.push((first, attempts));
            attempts
        });
        for (first, attempt) in sent {
            let code = if first == 1 { Code::Overloaded } else { Code::OutOfOrder };
            pipeline.answer(first, attempt, Err(code.because("")), now);
        }
        pipeline.poll(now, &mut |_, _, _| panic!("nothing is left to send"));
    }
    let told = told.lock().unwrap();
    assert_eq!((attempts, told.len()), (5_000, 5_000));
    assert!(told.iter().all(|(_, result)| result.as_ref().unwrap_err().code == Code::Overloaded));
}

#[test]
fn after_a_crash_nothing_is_called_refused() {
    // The sender that crashed had one request applied, and the others may be held up in a gateway. So even after one
    // that proves to be new, the next may be applied. The last request here is refused, or cannot be sent at all.
    for (earlier, is_sent) in [(0, false), (0, true), (1, true), (2, true)] {
        let (mut pipeline, now) = (Pipeline::new(1, OnRefusal::Report).repeating(true), Instant::now());
        let (mut log, (done, told)) = (vec![marked(0)], std::sync::mpsc::channel());
        for request in 0..=earlier {
            let (done, transactions) = (done.clone(), vec![marked(request)]);
            pipeline.push(
                None,
                Packed::from_iter(&transactions).into(),
                Box::new(move |it| done.send(it).unwrap()),
                now,
            );
            if is_sent {
                pipeline.poll(now, &mut |first, _, _| first);
                let attempt = Attempt { id: request + 1, first: request + 1, transactions };
                let answer =
                    if request < earlier { serve(&mut log, &attempt) } else { Err(Code::Halted.because("")) };
                pipeline.answer(attempt.first, attempt.id, answer, now);
                pipeline.poll(now, &mut |_, _, _| panic!("nothing is left to send"));
            }
        }
        pipeline.expire(now, None);
        let failure = told.try_iter().last().unwrap().unwrap_err();
        assert_eq!(failure.code, Code::OutcomeUnknown, "after {earlier}");
    }
}

/// What a stream that was opened after a crash says of four transactions, if their only answer is this.
fn verdict_after_a_crash(answer: Failure) -> Code {
    let (mut pipeline, now) = (Pipeline::new(1, OnRefusal::Retry).repeating(true), Instant::now());
    let (tell, told) = std::sync::mpsc::channel();
    pipeline.push(
        None,
        (0..4).map(marked).collect::<Packed<_>>().into(),
        Box::new(move |it| tell.send(it).unwrap()),
        now,
    );
    pipeline.poll(now, &mut |_, _, _| 1);
    pipeline.answer(1, 1, Err(answer), now);
    pipeline.expire(now, None);
    told.try_recv().unwrap().unwrap_err().code
}

#[test]
fn a_repeated_request_that_times_out_just_as_it_is_split_is_not_refused() {
    assert_eq!(verdict_after_a_crash(Code::TooLarge.because("").with_fits(2)), Code::OutcomeUnknown);
}

#[test]
fn a_request_is_already_applied_only_if_all_its_numbers_are_used() {
    let verdicts = [4, 5].map(|next| verdict_after_a_crash(Code::AlreadyApplied.because("").with_next(next)));
    assert_eq!(verdicts, [Code::OutcomeUnknown, Code::AlreadyApplied]);
}

#[test]
fn a_serial_stream_sends_no_request_or_piece_until_the_one_before_has_its_results() {
    let (mut pipeline, now) = (Pipeline::new(1, OnRefusal::Retry).serial(true), Instant::now());
    for count in [4, 1] {
        pipeline.push(None, (0..count).map(marked).collect::<Packed<_>>().into(), Box::new(drop), now);
    }
    let mut log = Vec::new();
    for (id, due) in (1..).zip([1, 1, 3, 5]) {
        let mut sent = Vec::new();
        pipeline.poll(now, &mut |first, _, transactions| {
            sent.push(Attempt { id, first, transactions: transactions.transactions.iter().collect() });
            id
        });
        assert_eq!(Vec::from_iter(sent.iter().map(|it| it.first)), [due]);
        let answer =
            if id == 1 { Err(Code::TooLarge.because("").with_fits(2)) } else { serve(&mut log, &sent[0]) };
        pipeline.answer(due, id, answer, now);
    }
}
