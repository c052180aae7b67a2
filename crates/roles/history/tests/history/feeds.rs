//! A gateway's page of the log, against one-at-a-time execution.

use std::collections::BTreeSet;

use keelhaul_clearing::{AccountId, BrokerId, FeatureLevel, Operation, Seq, Transaction, View};
use keelhaul_history::Feeds;
use keelhaul_protocol::history::{
    Audience, Entry,
    feed::{Facts, FeedPage, FeedQuery},
};
use keelhaul_state::Serial;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    book::Book,
    moments::scattered,
    rig::{GATEWAY, Rig, SLOT},
};

fn page(rig: &Rig, feeds: &mut Feeds, query: &FeedQuery, has_moves: bool) -> FeedPage {
    let executed = || rig.book.bundles.iter().take_while(|it| it.last() <= rig.executed);
    feeds.ask(
        (GATEWAY, 1),
        query.clone(),
        executed().filter(|it| it.last() >= query.from).cloned().collect(),
    );
    let moves_after = |after| {
        let entries = executed().filter(|it| it.last() > after).flat_map(|it| it.entries());
        has_moves.then(|| {
            (entries.filter_map(|it| it.moved()).filter(|it| it.seq > after).collect(), rig.executed)
        })
    };
    loop {
        if let Some((_, page)) = feeds.advance(&rig.historians[0], moves_after, rig.now).0.pop() {
            return page.unwrap_feed();
        }
    }
}

/// Gives the share of the entries that were left out, in hundredths.
fn follow(transactions: Vec<Transaction>, rng: &mut ChaCha8Rng) -> u64 {
    let (mut rig, mut serial, mut feeds) =
        (Rig::new(Book::new(transactions, rng), 1), Serial::new(), Feeds::new(true));
    let mut left_out = 0;
    while rig.executed < rig.book.end() {
        let from = Seq(rig.executed.0 + 1);
        rig.execute(rng.random_range(1..200));
        // The store is sometimes far behind, and sometimes ahead of the gateway.
        rig.run_for(if rng.random_bool(0.2) { 2 * SLOT } else { SLOT / 100 });
        let broker = BrokerId(rng.random_range(0..4));
        let min_seq = if rng.random_bool(0.5) { from } else { Seq(0) };
        let page =
            page(&rig, &mut feeds, &FeedQuery { from, min_seq, brokers: vec![broker] }, rng.random_bool(0.8));
        let (mut given, mut facts) = (Vec::new(), Facts::default());
        assert!(page.decode(&mut facts, |entry, facts| given.push((
            entry,
            facts.carriers.clone(),
            facts.is_whole
        ))));
        assert_eq!(page.end.0, rig.executed.0 + 1);
        let mut given = given.into_iter().peekable();
        let entries = rig.book.bundles_from(from).iter().flat_map(|it| it.entries());
        for entry in entries.take_while(|entry: &Entry| entry.seq < page.end) {
            serial.execute(&entry.transaction);
            let carrier = |account| Some(serial.state().account(account)?.broker);
            let mut readers = BTreeSet::from([BrokerId::VENUE, entry.transaction.by]);
            let terms = |asset| Some(serial.state().asset(asset)?.listing.security?.terms());
            entry.for_each_party(terms, |(first, count)| {
                readers.extend(first.range(count).filter_map(carrier))
            });
            let is_for_all = entry.audience() == Audience::Everyone
                || entry.moved().is_some()
                || matches!(entry.transaction.operation, Operation::SetPrice { .. });
            let Some((copy, carriers, is_whole)) = given.next_if(|(copy, ..)| copy.seq == entry.seq) else {
                assert!(!is_for_all && !readers.contains(&broker), "{broker} misses {entry:?}");
                left_out += 1;
                continue;
            };
            assert_eq!(copy, entry);
            entry.for_each_party(terms, |(account, count)| {
                assert!(
                    !is_whole || count == 1 && carriers.iter().any(|it| it.0 == account),
                    "{account} at {entry:?}"
                )
            });
            for (account, said) in carriers.into_iter().filter(|it| !entry.may_precede_opening(it.0)) {
                assert_eq!(Some(said), carrier(account), "{account} at {entry:?}");
            }
        }
        assert_eq!(given.next(), None);
        let terms = |asset| Some(serial.state().asset(asset)?.listing.security?.terms());
        assert!(facts.terms.iter().all(|&(asset, said)| terms(asset) == Some(said)));
    }
    100 * left_out / rig.executed.0
}

#[test]
fn a_page_has_all_that_its_broker_may_see_with_true_brokers_as_accounts_open_and_move() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    assert!((0..4).all(|_| follow(scattered(3_000, rng), rng) > 3));
}

#[test]
fn a_page_leaves_out_most_of_other_brokers_trading() {
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    let left_out = follow(crate::book(1, 6_000, rng).transactions, rng);
    assert!(left_out > 20, "{left_out}");
}

#[test]
fn a_live_page_is_answered_before_the_late_ones_that_wait() {
    let rng = &mut ChaCha8Rng::seed_from_u64(3);
    let (rig, mut feeds) = (Rig::new(crate::book(1, 1_000, rng), 1), Feeds::new(true));
    for (id, min_seq) in (0..20).map(|id| (id, Seq(1))).chain([(20, Seq(0))]) {
        let query = FeedQuery { from: Seq(1), min_seq, brokers: vec![BrokerId(1)] };
        feeds.ask((GATEWAY, id), query, rig.book.bundles.clone());
    }
    let mut answers = Vec::new();
    while answers.len() < 21 {
        answers.extend(feeds.advance(&rig.historians[0], |_| None, rig.now).0);
    }
    assert!(answers.iter().position(|((_, id), _)| *id == 20).unwrap() < 3);
    let pages = Vec::from_iter(answers.into_iter().map(|(_, page)| page.unwrap_feed()));
    assert!(pages.iter().all(|page| *page == pages[0]));
}

#[test]
fn a_trade_that_pays_a_fee_is_not_sent_for_a_broker_that_has_no_part_in_it() {
    let mut rig = Rig::new(crate::book(1, 3_000, &mut ChaCha8Rng::seed_from_u64(4)), 1);
    assert!(rig.book.lines.contains_key(&AccountId::FEES));
    rig.execute(3_000);
    while rig.historians[0].stored() < rig.executed {
        rig.tick();
    }
    let query = FeedQuery { from: Seq(1), min_seq: Seq(0), brokers: vec![BrokerId(9_999)] };
    let page = page(&rig, &mut Feeds::new(true), &query, true);
    assert!(page.decode(&mut Facts::default(), |entry, _| assert_eq!(entry.transaction.movements(), [])));
}

#[test]
fn gateways_that_share_a_splitter_get_the_pages_that_each_would_get_alone() {
    let rng = &mut ChaCha8Rng::seed_from_u64(5);
    let (mut rig, mut shared) = (Rig::new(crate::book(1, 2_000, rng), 1), Feeds::new(true));
    rig.execute(2_000);
    while rig.historians[0].stored() < rig.executed {
        rig.tick();
    }
    for broker in [1, 2, 1, 3, 2, 0, 3] {
        let from = Seq(rng.random_range(1..2_000));
        let query = FeedQuery { from, min_seq: Seq(0), brokers: vec![BrokerId(broker)] };
        assert_eq!(page(&rig, &mut shared, &query, true), page(&rig, &mut Feeds::new(true), &query, true));
    }
}

#[test]
fn a_page_lacks_nothing_whatever_the_operations_and_whoever_carries_the_fees_account() {
    for seed in 0..4 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut transactions = crate::book(seed, 3_000, rng).transactions;
        transactions[1_400].operation = Operation::SetFeatureLevel { level: FeatureLevel::SECOND };
        for (place, broker) in [(1_500, 3), (2_000, 0), (2_500, 1)] {
            let broker = Some(BrokerId(broker));
            transactions[place].operation =
                Operation::SetAccount { account: AccountId::FEES, broker, class: None };
        }
        [1_400, 1_500, 2_000, 2_500].into_iter().for_each(|place| transactions[place].by = BrokerId::VENUE);
        follow(transactions, rng);
    }
}
