//! How many rows each read of the state passes, and how large its answer is, in a book and in one that is ten times as large.

use keelhaul_clearing::{PARTITIONS, Table};
use keelhaul_protocol::results::{balances::BalanceQuery, open_items::ItemScan};
use keelhaul_state::visits;

use super::*;
use crate::overlay::growth::{Order, operations::life};

const LIMIT: u32 = 10;

fn pages() -> Vec<Read> {
    let items = |table| Read::OpenItems(ItemScan { table, from: 0, through: u128::MAX, limit: LIMIT });
    let transfer = parse(r#"{"op":"transfer","by":1,"from":1,"to":1000,"asset":2,"amount":1}"#);
    vec![
        Read::Balances(BalanceQuery { limit: LIMIT, ..BalanceQuery::of([AccountId(1)]) }),
        Read::Account(AccountId(1_000)),
        Read::Brokers(vec![(AccountId(1_000), LIMIT)]),
        Read::Assets((1..LIMIT).map(AssetId).collect()),
        Read::AssetsFrom { first: AssetId(1_000), limit: LIMIT },
        Read::AssetsNamed { symbol: "B".into(), first: AssetId(0), limit: LIMIT },
        items(Table::Instruction),
        items(Table::Reservation),
        items(Table::Order),
        Read::DryRun([transfer].into_iter().collect(), true),
    ]
}

/// The book has all its open items, and is paying an event.
fn costs(size: u32, order: Order) -> Vec<[u64; 2]> {
    let (mut serial, requests) = life(size, order, true);
    for (_, request) in requests.iter().take_while(|(line, _)| !line.starts_with(r#""capture""#)) {
        serial.execute_all(request);
    }
    let pipeline = Pipeline::new(serial.state().clone(), Registry::default());
    Vec::from_iter(pages().into_iter().map(|read| {
        let (mut service, mut io, began) = (ReadService::default(), Recorder::default(), visits());
        push(&mut service, 1, 0, read, io.now);
        while io.answers.is_empty() {
            io.now = service.serve_due(&pipeline, &mut io).min(io.now + SLICE_TIME);
        }
        let bytes = postcard::to_stdvec(&io.answers[0].1).unwrap().len();
        assert!(bytes > 5, "{:?}", io.answers);
        [visits() - began, bytes as u64]
    }))
}

#[test]
fn no_page_of_the_state_grows_with_the_book() {
    for order in Order::ALL {
        let [small, large] = [100, 1_000].map(|size| costs(size, order));
        for ((read, small), large) in pages().iter().zip(small).zip(large) {
            println!("{order:?}: {small:?}, then {large:?} for {read:?}");
            // A scan of many owners' rows begins with the first in each partition.
            let is_flat = large[0] <= 2 * small[0] + u64::from(PARTITIONS) && large[1] <= 2 * small[1];
            assert!(is_flat, "{order:?}: {small:?}, then {large:?} for {read:?}");
        }
    }
}
