//! Historians against one-at-a-time execution, with a store that fails and historians that crash.

mod book;
mod damage;
mod feeds;
mod growth;
mod instructions;
mod merging;
mod moments;
mod notes;
mod rig;
mod salvage;
mod subjects;

use std::{sync::Arc, time::Duration};

use book::Book;
use keelhaul_clearing::{AccountId, BrokerId, Date, Operation, Seq, Transaction, json};
use keelhaul_history::Historian;
use keelhaul_protocol::{
    archive::{Lookup, LookupResult},
    history::{Statement, StatementQuery},
    log::{Reference, StreamId},
};
use keelhaul_store::{Condition, Owner, Store, VenueStore};
use keelhaul_workload::{Params, Workload, conflict};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rig::{GATEWAY, Rig, SLOT};

/// Every operation and every status, on a few accounts. Or else a market, with fees, charges and several days.
fn book(seed: u64, length: usize, rng: &mut ChaCha8Rng) -> Book {
    if seed.is_multiple_of(2) {
        return Book::new(conflict::random(seed, length), rng);
    }
    let params =
        Params { param: Some(5), bonds: Some(20), funds: Some(3), ..Params::named("close", 300, seed) };
    let workload = Workload::new(params);
    let mut transactions: Vec<_> = workload.setup().chain(workload.traffic()).take(length).collect();
    let start: Date = "2027-01-04".parse().unwrap();
    for (day, place) in [(1, length / 3), (1, length / 2), (3, length - 50)] {
        let operation = Operation::SetDate { date: Date(start.0 + day) };
        transactions[place] = Transaction { by: BrokerId::VENUE, operation };
    }
    Book::new(transactions, rng)
}

fn statement(rig: &mut Rig, rank: usize, query: StatementQuery) -> Option<Statement> {
    let LookupResult::Statement(statement) = rig.ask(rank, &Lookup::Statement(query))? else {
        panic!("another answer")
    };
    Some(statement)
}

fn whole(account: AccountId, to: Seq) -> StatementQuery {
    StatementQuery { account, from: Seq(1), to, limit: u32::MAX, is_from_end: false, reader: BrokerId::VENUE }
}

fn assert_tables_are_whole(rig: &Rig) {
    assert!(rig.seqs_in("transactions").into_iter().eq(1..=rig.book.end().0), "a row is missing or repeated");
    let legs = rig.seqs_in("legs");
    assert!(legs.is_sorted() && legs.len() == rig.book.leg_count, "a leg is missing or repeated");
}

/// A stream's next number and its last transaction, if the historian answers.
fn recall(rig: &mut Rig, rank: usize, stream: &StreamId) -> Option<(u64, Seq)> {
    let found = rig.ask(rank, &Lookup::Recall { stream: stream.clone(), through: rig.executed })?;
    found.unwrap_recall().map(|recall| (recall.next.number(), recall.last_used))
}

#[test]
fn every_answer_is_right_and_no_row_is_missing_or_repeated_whatever_fails() {
    let (mut contested, mut merges, mut pages) = (0, 0, 0);
    for seed in 0..8 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::new(book(seed, 5_000, rng), 3);
        let mut accounts: Vec<_> = rig.book.lines.keys().copied().take(8).collect();
        accounts.push(AccountId(4_000_000));
        let balances = rig.book.balances(&accounts);

        while rig.executed < rig.book.end() {
            rig.execute(rng.random_range(1..300));
            let rank = rng.random_range(0..3);
            match rng.random_range(0..8) {
                0 => rig.historians[rank] = rig.start(rank),
                1 => rig.paused_until[rank] = rig.now + SLOT * rng.random_range(1..6),
                2 => rig.store.set_condition(*[Condition::Away, Condition::Full].choose(rng).unwrap()),
                3 | 4 => rig.store.set_condition(Condition::Flaky(rng.random_range(1..9))),
                _ => rig.store.set_condition(Condition::Healthy),
            }
            rig.run_for(Duration::from_millis(rng.random_range(0..600)));
            rig.store.set_condition(Condition::Healthy);

            let stored = rig.seqs_in("transactions");
            assert!(stored.iter().copied().eq(1..=stored.len() as u64), "seed {seed}: a gap or a repeat");
            assert!(rig.historians.iter().all(|historian| historian.stored().0 <= stored.len() as u64));

            let account = *accounts.choose(rng).unwrap();
            let (from, to) = (Seq(rng.random_range(1..=rig.executed.0)), rig.executed);
            let mut query = StatementQuery {
                account,
                from,
                to,
                limit: rng.random_range(1..400),
                is_from_end: false,
                reader: BrokerId::VENUE,
            };
            let is_covered = |seq: Seq| (from..=to).contains(&seq);
            let all = rig.book.lines.get(&account).into_iter().flatten();
            let expected: Vec<_> = all.filter(|line| is_covered(line.seq)).copied().collect();
            let mut lines = Vec::new();
            loop {
                let page = statement(&mut rig, rank, query).expect("a store that works gives an answer");
                assert_eq!(
                    page.opening,
                    balances[page.from.0 as usize - 1][&account],
                    "seed {seed}: {query:?}"
                );
                assert_eq!(page.closing, balances[page.to.0 as usize][&account], "seed {seed}: {query:?}");
                let is_one_transaction = page.lines.iter().all(|line| line.seq == page.lines[0].seq);
                assert!(page.lines.len() <= query.limit as usize || is_one_transaction);
                lines.extend(page.lines);
                if !page.has_more {
                    break;
                }
                pages += 1;
                query.from = Seq(page.to.0 + 1);
            }
            assert_eq!(lines, expected, "seed {seed}: {query:?}");

            let streams: Vec<_> = rig.book.streams.clone().into_iter().collect();
            let (stream, seqs) = streams.choose(rng).unwrap();
            let number = rng.random_range(0..=seqs.len() + 1);
            let expected = number.checked_sub(1).and_then(|place| seqs.get(place)).filter(|&&seq| seq <= to);
            let lookup = Lookup::Reference {
                reference: Reference::Stream(stream.clone(), number as u64),
                min_seq: to,
            };
            assert!(
                matches!(rig.ask(rank, &lookup), Some(LookupResult::Reference(found)) if found.as_ref() == expected)
            );
            let used = &seqs[..seqs.partition_point(|&seq| seq <= to)];
            let end = (used.len() as u64 + 1, used.last().copied().unwrap_or_default());
            assert_eq!(recall(&mut rig, rank, stream), Some(end));
            let unknown = StreamId { name: format!("{}x", stream.name), ..*stream };
            assert_eq!(recall(&mut rig, rank, &unknown), Some((1, Seq(0))));
        }
        rig.run_for(10 * SLOT);
        assert_tables_are_whole(&rig);
        contested += (0..3).filter(|&rank| rig.metric(rank, "history_files_total") > 0).count() - 1;
        merges += (0..3).map(|rank| rig.metric(rank, "history_merges_total")).sum::<u64>();
    }
    assert!(
        contested > 0 && merges > 10 && pages > 50,
        "{contested} takeovers, {merges} merges, {pages} pages"
    );
}

#[test]
fn a_file_ends_between_two_requests_whether_it_is_full_of_transactions_or_of_legs() {
    for seed in 0..2 {
        let mut rig = Rig::new(book(seed, 5_000, &mut ChaCha8Rng::seed_from_u64(seed)), 1);
        rig.execute(u32::MAX.into());
        rig.run_for(10 * SLOT);
        assert_tables_are_whole(&rig);
        let requests = rig.book.bundles.iter().flat_map(|bundle| bundle.requests());
        let names: Vec<_> = requests.map(|(first, ..)| format!("{:016}.parquet", first.0)).collect();
        for file in rig.store.list("transactions").unwrap() {
            assert!(names.iter().any(|name| file.key.ends_with(name)), "{} begins in a request", file.key);
        }
    }
}

#[test]
fn every_entry_comes_back_from_the_store_as_it_went_in() {
    for seed in 0..4 {
        let mut rig = Rig::new(book(seed, 3_000, &mut ChaCha8Rng::seed_from_u64(seed)), 1);
        rig.execute(u32::MAX.into());
        rig.run_for(5 * SLOT);
        assert_eq!(rig.historians[0].stored(), rig.book.end());
        let mut read = Vec::new();
        while let from =
            read.last().map_or(1, |last: &keelhaul_protocol::history::ExecutedBundle| last.last().0 + 1)
            && from <= rig.book.end().0
        {
            let lookup = Lookup::Entries { from: Seq(from), limit: 150, min_seq: Seq(from), repeater: None };
            let Some(LookupResult::Entries(bundles)) = rig.ask(0, &lookup) else {
                panic!("no entries from {from}")
            };
            read.extend(bundles);
        }
        let (read, written) =
            (read.iter().flat_map(|it| it.entries()), rig.book.bundles.iter().flat_map(|it| it.entries()));
        read.zip(written).for_each(|(read, written)| assert_eq!(read, written));
    }
}

#[test]
fn a_broker_skips_every_block_in_which_it_has_nothing_and_never_an_entry() {
    const BLOCK: usize = 4_096;
    let parse = |text: &str| json::parse(text.as_bytes(), Some(BrokerId::VENUE)).unwrap();
    let mut transactions = vec![parse(r#"{"op":"set_date_limit","days":1}"#); 7 * BLOCK];
    let script = [
        (0, r#"{"op":"open_accounts","first":10,"count":2,"broker":1}"#),
        (1, r#"{"op":"open_accounts","first":12,"broker":2}"#),
        (2, r#"{"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}"#),
        (
            3,
            r#"{"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":11,"price":1000000}"#,
        ),
        (4, r#"{"op":"issue","asset":1,"first":12,"amount":50}"#),
        (5, r#"{"op":"issue","asset":2,"first":11,"amount":50}"#),
        // Broker 1 is concerned by a leg alone, by a name alone, as the submitter alone, and as one of all.
        (2 * BLOCK - 1, r#"{"op":"subscribe","by":2,"account":12,"asset":2,"cash_amount":5}"#),
        (3 * BLOCK, r#"{"op":"transfer","from":12,"to":10,"asset":1,"amount":999}"#),
        (4 * BLOCK, r#"{"op":"transfer","by":2,"from":12,"to":10,"asset":1,"amount":999}"#),
        (5 * BLOCK + 9, r#"{"op":"transfer","by":1,"from":77,"to":78,"asset":1,"amount":1}"#),
        (6 * BLOCK + 9, r#"{"op":"set_date","date":"1970-01-02"}"#),
    ];
    script.into_iter().for_each(|(place, text)| transactions[place] = parse(text));
    let mut rig = Rig::new(Book::new(transactions, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    // A historian that starts halfway must learn from the store who carries each account.
    for count in [BLOCK as u64, u32::MAX.into()] {
        rig.historians[0] = rig.start(0);
        rig.execute(count);
        rig.run_for(10 * SLOT);
    }
    assert!(rig.historians[0].stored() == rig.book.end() && rig.metric(0, "history_merges_total") > 0);

    let (first, second) = (
        [0, 2, 3, 5, 2 * BLOCK - 1, 3 * BLOCK, 5 * BLOCK + 9, 6 * BLOCK + 9],
        [1, 2, 3, 4, 2 * BLOCK - 1, 3 * BLOCK, 4 * BLOCK, 6 * BLOCK + 9],
    );
    for (broker, places) in [(1, &first[..]), (2, &second), (3, &[2, 3, 6 * BLOCK + 9])] {
        for place in (0..7).flat_map(|block| [block * BLOCK, block * BLOCK + 7, (block + 1) * BLOCK - 1]) {
            let first_from = |from| places.iter().copied().find(|&it| it >= from).unwrap_or(7 * BLOCK);
            let (block, entry) = (first_from(place / BLOCK * BLOCK) / BLOCK, first_from(place));
            let lookup = Lookup::Skip { broker: BrokerId(broker), from: Seq(place as u64 + 1) };
            let Some(LookupResult::Skip(next)) = rig.ask(0, &lookup) else {
                panic!("no answer to {lookup:?}")
            };
            assert!(
                (place.max(block * BLOCK)..=entry).contains(&(next.0 as usize - 1)),
                "{lookup:?} gives {next}"
            );
        }
    }
}

#[test]
fn an_hour_without_the_store_leaves_no_gap_or_repeat_and_takes_bounded_memory() {
    for condition in [Condition::Away, Condition::Full] {
        let mut rig = Rig::new(book(1, 16_000, &mut ChaCha8Rng::seed_from_u64(1)), 3);
        rig.execute(1_000);
        rig.run_for(5 * SLOT);
        let stored = rig.historians[0].stored();
        rig.store.set_condition(condition);
        for second in 0..3_600 {
            if second % 10 == 0 {
                rig.execute(20);
            }
            // Each attempt to store encodes a whole file, so there is time for only a few.
            rig.now += Duration::from_secs(1);
            if second % 100 == 0 {
                rig.run_for(SLOT / 4);
            }
        }
        assert_eq!(rig.historians[0].stored(), stored);
        assert!(
            rig.historians[0].wanted().is_none(),
            "the tail is full, and the rest waits in the archive's files"
        );
        rig.store.set_condition(Condition::Healthy);
        rig.execute(u32::MAX.into());
        rig.run_for(20 * SLOT);
        assert_tables_are_whole(&rig);
    }
}

#[test]
fn one_historian_writes_while_it_can_and_the_last_of_three_still_stores_within_five_slots() {
    let mut rig = Rig::new(book(1, 3_000, &mut ChaCha8Rng::seed_from_u64(1)), 3);
    let trickle = |rig: &mut Rig| {
        let mut executed = std::collections::VecDeque::new();
        for _ in 0..20 {
            rig.execute(1);
            executed.push_back(rig.executed);
            rig.run_for(SLOT);
            if executed.len() == 5 {
                assert!(rig.historians[2].stored() >= executed.pop_front().unwrap());
            }
        }
    };
    trickle(&mut rig);
    assert_eq!([1, 2].map(|rank| rig.metric(rank, "history_files_total")), [0, 0]);
    rig.paused_until[..2].fill(Duration::MAX);
    trickle(&mut rig);
}

#[test]
fn a_writer_that_is_behind_stores_many_ranges_in_one_visit() {
    let mut rig = Rig::new(book(1, 3_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    // The set-up's ranges have so many legs that few fit in one visit.
    rig.execute(2_000);
    rig.run_for(10 * SLOT);
    rig.store.set_condition(Condition::Full);
    for _ in 0..8 {
        rig.execute(1);
        rig.run_for(SLOT);
    }
    let before = rig.metric(0, "history_files_total");
    rig.store.set_condition(Condition::Healthy);
    while rig.metric(0, "history_files_total") == before {
        rig.tick();
    }
    assert_eq!(rig.metric(0, "history_files_total") - before, 8);
}

#[test]
fn merging_keeps_the_index_short_and_deletes_what_it_replaced() {
    let mut rig = Rig::new(book(1, 12_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    rig.execute(u32::MAX.into());
    rig.run_for(30 * SLOT);
    let (files, runs) = (rig.metric(0, "history_files_total"), rig.metric(0, "history_index_runs"));
    assert!(files >= 27 && runs <= 7, "{files} files are in {runs} runs");
    let mut spans: Vec<_> = rig.store.list("index").unwrap().into_iter().map(|it| it.key).collect();
    spans = spans.iter().map(|key| key.rsplit('/').next().unwrap()[..33].to_owned()).collect();
    spans.sort();
    spans.dedup();
    assert_eq!(spans.len() as u64, runs);
    assert_tables_are_whole(&rig);
}

#[test]
fn a_store_that_has_lost_its_index_or_everything_is_filled_again() {
    for folder in ["index", ""] {
        let mut rig = Rig::new(book(1, 2_000, &mut ChaCha8Rng::seed_from_u64(1)), 2);
        for _ in 0..10 {
            rig.execute(200);
            rig.run_for(SLOT);
        }
        rig.run_for(5 * SLOT);
        let query = whole(AccountId(1), rig.book.end());
        let expected = statement(&mut rig, 1, query);
        let lost = rig.store.list(folder).unwrap().into_iter().filter(|it| !it.key.starts_with("owner/"));
        lost.for_each(|object| rig.store.delete(&object.key).unwrap());
        if folder == "index" {
            // The table of transactions is enough, so nothing is fed any more.
            rig.pruned = rig.executed;
        }
        rig.run_for(20 * SLOT);
        assert_tables_are_whole(&rig);
        assert_eq!(statement(&mut rig, 1, query), expected);
    }
}

#[test]
fn another_venues_store_is_neither_read_nor_written() {
    let mut rig = Rig::new(book(1, 1_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    rig.execute(500);
    rig.run_for(5 * SLOT);
    let before = rig.store.list("").unwrap();
    let owner = Owner { venue: "another".into(), generation: 0, key: [1; 32] };
    let store = VenueStore::new(Arc::new(rig.store.clone()), owner);
    rig.historians[0] = Historian::new(store, 0, SLOT);
    rig.execute(500);
    let stream = StreamId { broker: BrokerId(0), name: "desk/0".into() };
    assert!(
        rig.ask(0, &Lookup::Reference { reference: Reference::Stream(stream, 1), min_seq: Seq(1) }).is_none()
    );
    assert_eq!((rig.historians[0].stored(), rig.store.list("").unwrap()), (Seq(0), before));
}

/// A server that checks `If-None-Match` and then writes, in two steps, lets a slow rival replace a file.
#[test]
fn a_file_that_was_replaced_by_a_shorter_one_proves_no_reference_absent() {
    let stored_through = |count| {
        let mut rig = Rig::new(book(1, 300, &mut ChaCha8Rng::seed_from_u64(1)), 1);
        rig.execute(count);
        rig.run_for(10 * SLOT);
        rig
    };
    let (mut rig, rival) = (stored_through(300), stored_through(100));
    let key = &rival.store.list("transactions").unwrap()[0].key;
    rig.store.put(key, rival.store.get(key).unwrap()).unwrap();
    rig.historians[0] = rig.start(0);
    let mut refusals = 0;
    for (stream, seqs) in rig.book.streams.clone() {
        let lookup = Lookup::Reference {
            reference: Reference::Stream(stream, seqs.len() as u64),
            min_seq: rig.book.end(),
        };
        match rig.ask(0, &lookup) {
            Some(LookupResult::Reference(found)) => assert_eq!(found.as_ref(), seqs.last()),
            other => refusals += usize::from(other.is_none()),
        }
    }
    assert!(refusals > 0);
}

#[test]
fn an_id_leads_to_its_first_transaction_and_only_for_its_own_broker() {
    let mut rig = Rig::new(book(1, 4_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    rig.execute(rig.book.end().0);
    let min_seq = rig.book.end();
    for _ in ["while some are in the tail", "once all are stored and merged"] {
        for (reference, first) in rig.book.ids.clone() {
            let anothers = Reference::Id(BrokerId(2), reference.id().unwrap());
            for (reference, expected) in [(reference, Some(first)), (anothers, None)] {
                let found = rig.ask(0, &Lookup::Reference { reference, min_seq });
                assert!(
                    matches!(found, Some(LookupResult::Reference(found)) if found == expected),
                    "{found:?}"
                );
            }
        }
        rig.run_for(20 * SLOT);
    }
    assert!(rig.book.ids.len() > 30 && rig.metric(0, "history_merges_total") > 0);
}

#[test]
fn the_ids_that_are_in_doubt_after_an_outage_are_looked_for_together() {
    let mut rig = Rig::new(book(1, 4_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    rig.execute(rig.book.end().0 / 2);
    rig.run_for(20 * SLOT);
    rig.execute(rig.book.end().0);
    let mut expected = Vec::new();
    for (applied, first) in rig.book.ids.clone() {
        let id = applied.id().unwrap();
        let others = (100..120).map(|broker| (Reference::Id(BrokerId(broker), id), None));
        for (reference, found) in others.chain([(applied, Some(first))]) {
            let lookup = Lookup::Reference { reference, min_seq: rig.book.end() };
            rig.historians[0].ask((GATEWAY, expected.len() as u64), lookup, rig.now);
            expected.push(Some(found));
        }
    }
    // One at a time, the three workers would need a tick each at the very least.
    rig.run_for(Duration::from_millis(expected.len() as u64 / 3));
    for ((_, number), answer) in rig.historians[0].take_answers() {
        let LookupResult::Reference(found) = answer else { panic!("{answer:?}") };
        assert_eq!(expected[number as usize].take(), Some(found));
    }
    assert_eq!(expected.iter().flatten().count(), 0);
}

#[test]
fn a_flood_of_one_brokers_questions_does_not_keep_another_from_opening_a_stream() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let mut rig = Rig::new(book(1, 2_000, rng), 1);
    rig.execute(u32::MAX.into());
    rig.run_for(10 * SLOT);
    let (through, now) = (rig.book.end(), rig.now);
    let of = |broker| Lookup::Recall {
        stream: StreamId { broker: BrokerId(broker), name: "new".into() },
        through,
    };
    (1_000..10_000).for_each(|id| rig.historians[0].ask((GATEWAY, id), of(1), now));
    assert!(rig.ask(0, &of(2)).is_some());
    assert!(rig.metric(0, "history_answers_total") < 20);
}

#[test]
fn a_statement_that_finds_no_worker_in_time_is_left_to_the_next_archive_but_one_that_waits_for_the_log_is_not()
 {
    let mut rig = Rig::new(book(1, 1_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    rig.execute(500);
    rig.run_for(SLOT);
    for id in 0..=5_000 {
        let to = if id == 0 { rig.book.end() } else { rig.executed };
        rig.historians[0].ask((GATEWAY, id), Lookup::Statement(whole(AccountId(4_000_000), to)), rig.now);
    }
    rig.run_for(Lookup::SEARCH_PATIENCE * 3 / 4);
    assert!((1..4_000).contains(&rig.historians[0].take_answers().len()));
    rig.execute(500);
    rig.run_for(Lookup::SEARCH_PATIENCE);
    assert_eq!(Vec::from_iter(rig.historians[0].take_answers().iter().map(|((_, id), _)| *id)), [0]);
}
