//! How much of the base ledger annexes take. With `--nocapture` this prints the journal's figures.

use keelhaul_clearing::Notes;
use std::collections::BTreeMap;

use super::*;

const BROKERS: u64 = 3_000;
/// What the codec makes of a market's transaction, and what a header takes in an entry.
const TRANSACTION_BYTES: f64 = 5.5;
const HEADER_BYTES: f64 = 99.0;

/// The mean size of an annex, once every stream is open. Each request is on any of its broker's streams, and half of them
/// have an id instead if it `has_ids`.
fn annex_bytes(batch_size: u64, stream_count: u64, request_size_max: u64, has_ids: bool) -> f64 {
    let (registry, mut dice, mut numbers) = (&mut switched(), Dice(1), BTreeMap::new());
    let mut request = |broker: u64, desk: u64, count: u64| {
        let stream = StreamId { broker: BrokerId(1 + broker as u16), name: format!("desk-{desk}") };
        let used = numbers.entry((broker, desk)).or_insert(0);
        *used += count;
        on_stream(&stream, *used + 1 - count, (0..count).map(|day| payment(stream.broker, day)).collect())
    };
    let mut seal_bytes = |time, requests| {
        let command = bundle(registry, time, requests);
        assert!(admit(registry, &command).are_sequenced().all(|it| it));
        KEY.seal(&seal(registry).unwrap()).len() as f64
    };
    seal_bytes(
        START,
        Vec::from_iter((0..BROKERS * stream_count).map(|it| request(it % BROKERS, it / BROKERS, 1))),
    );
    let batches = (1..=4).map(|batch| {
        let (mut requests, mut left, time) = (Vec::new(), batch_size, START + 2_000 * batch);
        while left > 0 {
            let (broker, count) = (dice.below(BROKERS), left.min(1 + dice.below(request_size_max)));
            left -= count;
            requests.push(if has_ids && dice.below(2) == 0 {
                let (broker, id) =
                    (BrokerId(1 + broker as u16), RequestId::new(time - dice.below(2_000), left.into()));
                let transactions = (0..count).map(|day| payment(broker, day)).collect();
                Request::Submit {
                    reference: Some(Reference::Id(broker, id)),
                    transactions,
                    notes: Notes::NONE,
                    recall: None,
                }
            } else {
                request(broker, dice.below(stream_count), count)
            });
        }
        seal_bytes(time, requests)
    });
    batches.sum::<f64>() / 4.0
}

#[test]
fn with_3000_brokers_on_streams_annexes_take_under_a_tenth_of_the_ledger() {
    for (stream_count, request_size_max, has_ids) in
        [(1, 1, false), (1, 4, false), (4, 1, false), (16, 1, false), (4, 1, true)]
    {
        for rate in [1, 50, 500, 3_900, 80_000] {
            let bytes = annex_bytes(2 * rate, stream_count, request_size_max, has_ids);
            let share = |rate: u64| bytes / (bytes + HEADER_BYTES + TRANSACTION_BYTES * (2 * rate) as f64);
            println!(
                "{stream_count} streams each, up to {request_size_max} a request, ids {has_ids}, {rate} a second: \
                 {bytes:.0} bytes a batch, {:.1}% of what is posted",
                100.0 * share(rate)
            );
            // Below that rate most of each entry is empty, and an annex takes room that nothing else wants.
            assert!(share(rate.max(500)) < 0.1);
        }
    }
}
