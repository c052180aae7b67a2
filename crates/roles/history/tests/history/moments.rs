//! The book as of any moment, against one-at-a-time execution.

use std::collections::BTreeMap;

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Date, Operation, Seq, Transaction, View, json};
use keelhaul_protocol::{
    Formats,
    archive::Lookup,
    history::moment::{Day, MomentQuery, MomentResult, NextPage, PageQuery, PositionKey},
};
use keelhaul_state::{Serial, State};
use keelhaul_store::Store;
use keelhaul_workload::conflict;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::{
    book::Book,
    rig::{Rig, SLOT},
};

/// Accounts from all over the 32 bits, which are opened and moved between brokers all the time. The first is a wide and busy one.
pub fn scattered(length: usize, rng: &mut ChaCha8Rng) -> Vec<Transaction> {
    let mut firsts = vec![1, u32::MAX - 19];
    let mut all = vec![
        json!({"op": "set_feature_level", "level": 2}),
        json!({"op": "open_accounts", "first": firsts[0], "count": 20, "broker": 1}),
        json!({"op": "open_accounts", "first": firsts[1], "count": 20, "broker": 2}),
        json!({"op": "list_asset", "asset": 0, "symbol": "C", "kind": "cash"}),
    ];
    while all.len() < length {
        let (first, broker, amount) =
            (*firsts.choose(rng).unwrap(), rng.random_range(1..4), rng.random_range(1..3));
        let (account, count) = (first + rng.random_range(0..20), rng.random_range(1..=20));
        let asset = *[0, 1, u32::MAX, rng.random_range(2..300)].choose(rng).unwrap();
        let list = json!({"op": "list_asset", "asset": asset, "symbol": "F", "kind": "fund", "cash": 0, "issuer": 1, "price": 7});
        all.push(match rng.random_range(0..100) {
            0..15 => {
                firsts.push(rng.random_range(100..u32::MAX - 100));
                json!({"op": "open_accounts", "first": firsts.last(), "count": count.max(15), "broker": broker})
            }
            15..20 => json!({"op": "set_account", "account": firsts[all.len() % 9 % firsts.len()] + count % 20, "broker": broker}),
            20..35 => list,
            35..45 => json!({"op": "set_price", "asset": asset, "price": all.len()}),
            45..60 => json!({"op": "issue", "asset": asset, "first": first, "count": count, "amount": amount}),
            60..70 => json!({"op": "issue", "asset": asset, "first": 1, "amount": amount}),
            70..75 => json!({"op": "retire", "asset": asset, "account": account, "amount": amount}),
            75 => json!({"op": "set_date", "date": Date(all.len() as u32 / 200).to_string()}),
            76..88 => json!({"op": "sweep", "asset": asset, "from": account.max(2), "to": 1, "keep": 0}),
            _ => json!({"op": "transfer", "asset": asset, "from": 1, "to": account.max(2), "amount": amount}),
        });
    }
    all.iter().map(|it| json::parse(it.to_string().as_bytes(), Some(BrokerId::VENUE)).unwrap()).collect()
}

fn ask(rig: &mut Rig, query: MomentQuery) -> MomentResult {
    rig.ask(0, &Lookup::Moment { reader: BrokerId::VENUE, query }).expect("an answer").unwrap_moment()
}

fn all_pages<T>(
    mut page: PageQuery,
    mut read: impl FnMut(PageQuery) -> (Vec<T>, Option<NextPage>),
) -> Vec<T> {
    let mut all = Vec::new();
    loop {
        let (items, next) = read(page);
        assert!(items.len() <= page.limit as usize && next.is_none_or(|next| next.from > page.from));
        all.extend(items);
        let Some(next) = next else { return all };
        page.from = next.from;
    }
}

fn check(rig: &mut Rig, at: Seq, state: &State, rng: &mut ChaCha8Rng) {
    let broker_of = |account| state.account(account).unwrap().broker;
    let assets = Vec::from_iter(state.balances().map(|it| Some(it.1)).chain([Some(AssetId(1))]));
    for carrier in [BrokerId::VENUE, BrokerId(rng.random_range(1..4))] {
        let limit = *[rng.random_range(20..200), u32::MAX].choose(rng).unwrap();
        let first = PageQuery { at, carrier, from: PositionKey::default(), limit };
        let is_carried = |account| [BrokerId::VENUE, broker_of(account)].contains(&carrier);
        for asset in [None, *assets.choose(rng).unwrap(), *assets.choose(rng).unwrap()] {
            let positions = all_pages(first, |page| {
                let query = MomentQuery::Positions { page, asset, with_marks: true };
                let (positions, marks, next) = ask(rig, query).unwrap_positions();
                let mark = |(_, asset, _)| Some((asset, state.asset(asset)?.listing.security?.price));
                assert!(marks.iter().eq(BTreeMap::from_iter(positions.iter().filter_map(mark))), "{query:?}");
                (positions.iter().collect(), next)
            });
            let due =
                state.balances().filter(|it| is_carried(it.0) && asset.is_none_or(|asset| asset == it.1));
            assert_eq!(positions, Vec::from_iter(due), "{first:?} of {asset:?}");
        }
        let accounts = all_pages(first, |page| {
            let (accounts, next) = ask(rig, MomentQuery::Accounts(page)).unwrap_accounts();
            (accounts.iter().collect(), next)
        });
        let open =
            (0..keelhaul_clearing::PARTITIONS).flat_map(|it| state.partition_accounts(it, AccountId(0)));
        let due = BTreeMap::from_iter(open.filter(|it| is_carried(it.0)).map(|it| (it.0, broker_of(it.0))));
        assert_eq!(accounts, Vec::from_iter(due), "{first:?}");
    }
}

/// Executes the book bit by bit, with the formats of 0.4 for a while, and reads the present and a past moment each time.
fn read_as_it_grows(transactions: Vec<Transaction>, switch: u64, rng: &mut ChaCha8Rng) -> Rig {
    let (mut rig, mut present) = (Rig::new(Book::new(transactions, rng), 1), Serial::new());
    while rig.executed < rig.book.end() {
        let before = rig.executed.0;
        rig.historians[0].set_formats(if before < switch { Formats::V0_4 } else { Formats::V0_5 });
        rig.execute(rng.random_range(1..300));
        rig.run_for(SLOT * rng.random_range(0..4) / 2);
        present.execute_all(&rig.book.transactions[before as usize..rig.executed.0 as usize]);
        let (now, past, mut earlier) = (rig.executed, rng.random_range(0..=rig.executed.0), Serial::new());
        earlier.execute_all(&rig.book.transactions[..past as usize]);
        check(&mut rig, now, present.state(), rng);
        check(&mut rig, Seq(past), earlier.state(), rng);
        let got_decimals = |it: &Transaction| match it.operation {
            Operation::SetDecimals { asset, .. } => Some(asset),
            _ => None,
        };
        let since = rig.book.transactions[past as usize..now.0 as usize].iter().filter_map(got_decimals);
        let due = Vec::from_iter(
            since.filter(|&it| earlier.state().asset(it).is_none_or(|it| it.decimals.is_none())),
        );
        let query = MomentQuery::LaterDecimals { after: Seq(past), through: now };
        assert_eq!(ask(&mut rig, query).unwrap_later_decimals(), due, "{query:?}");

        for later in 0..3 {
            let date = Date(rig.book.dates.choose(rng).unwrap().0 + later);
            let found = ask(&mut rig, MomentQuery::Day { date, through: now }).unwrap_day();
            assert_eq!(found, day_of(&rig, date, now), "{date}");
        }
        assert!(before >= switch || rig.store.list("index/marks").unwrap().is_empty());
    }
    rig
}

#[test]
fn a_scattered_book_is_exact_at_any_moment_as_accounts_open_and_move_and_runs_merge() {
    for (seed, switch) in [(0, 0), (1, 1_500), (2, u64::MAX)] {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let rig = read_as_it_grows(scattered(5_000, rng), switch, rng);
        for table in ["index/marks", "index/holdings", "index/totals"] {
            assert_eq!(rig.store.list(table).unwrap().is_empty(), switch == u64::MAX, "{table}");
        }
    }
}

#[test]
fn positions_and_marks_follow_every_operation_of_both_levels() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    read_as_it_grows(conflict::random(0, 2_000), 0, rng);
    read_as_it_grows(conflict::level_2(1, 4_000), 0, rng);
    read_as_it_grows(conflict::level_2(2, 3_000), 2_000, rng);
}

#[test]
fn the_assets_that_got_their_decimals_since_any_moment_are_found_as_runs_merge() {
    let mut all = vec![json!({"op": "set_feature_level", "level": 4})];
    all.push(json!({"op": "open_accounts", "first": 1, "broker": 1}));
    all.push(json!({"op": "list_asset", "asset": 0, "symbol": "C", "kind": "cash"}));
    for asset in 1..1_000 {
        let symbol = format!("F{asset}");
        all.push(json!({"op": "list_asset", "asset": asset, "symbol": symbol, "kind": "fund", "cash": 0, "issuer": 1, "price": 9}));
        all.push(json!({"op": "set_price", "asset": asset, "price": 7}));
        all.extend((asset % 3 > 0).then(|| json!({"op": "set_decimals", "asset": asset, "decimals": 2})));
    }
    let parse =
        |it: &serde_json::Value| json::parse(it.to_string().as_bytes(), Some(BrokerId::VENUE)).unwrap();
    let rig = read_as_it_grows(all.iter().map(parse).collect(), 0, &mut ChaCha8Rng::seed_from_u64(0));
    assert!(!rig.store.list("index/marks").unwrap().is_empty());
}

/// The same as the historian should find, by looking at every transaction.
fn day_of(rig: &Rig, date: Date, through: Seq) -> Day {
    let entries = rig.book.bundles_from(Seq(1)).iter().flat_map(|bundle| bundle.entries());
    let entries = Vec::from_iter(entries.take(through.0 as usize));
    let Some(first) = entries.iter().find(|it| it.date >= date).map(|it| it.seq) else {
        return Day::ToCome { today: entries.last().unwrap().date };
    };
    let (until, later) = entries.split_at(entries.partition_point(|it| it.date <= date));
    let last_day = until.iter().filter(|it| it.date == until.last().unwrap().date);
    match (last_day.into_iter().find(|it| it.closes_day()), later) {
        (Some(close), _) => Day::Closed { first, last: close.seq },
        (None, []) => Day::Open { first },
        (None, _) => Day::Closed { first, last: Seq(until.len() as u64) },
    }
}
