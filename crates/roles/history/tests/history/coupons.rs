//! What the index says of each asset's coupons, against a search of the entries.

use keelhaul_clearing::{AssetId, BrokerId, Date, Operation, Seq, Status, Transaction, json};
use keelhaul_protocol::{
    archive::Lookup,
    history::{
        Entry,
        moment::{CouponHistory, MomentQuery, OPEN_DAY_STREAM, OTHER_DECLARES_MAX},
    },
};
use keelhaul_store::Store;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::{
    book::Book,
    rig::{Rig, SLOT},
};

fn assets() -> impl Iterator<Item = u32> {
    (0..60).chain([u32::MAX])
}

/// Nobody holds these funds, so each event ends at once.
fn events(rng: &mut ChaCha8Rng) -> Vec<Transaction> {
    let mut all = vec![
        json!({"op": "set_feature_level", "level": 2}),
        json!({"op": "open_accounts", "first": 1, "broker": 1}),
        json!({"op": "list_asset", "asset": 99, "symbol": "C", "kind": "cash"}),
    ];
    all.extend(assets().map(|asset| {
        json!({"op": "list_asset", "asset": asset, "symbol": "F", "kind": "fund", "cash": 99, "issuer": 1, "price": 7})
    }));
    for date in (1..80).map(|day| Date(day).to_string()) {
        all.push(json!({"op": "set_date", "date": date}));
        for _ in 0..100 {
            let asset = assets().nth(rng.random_range(0..70)).unwrap_or(7);
            all.push(match rng.random_range(0..8) {
                0 => json!({"op": "announce", "asset": asset}),
                _ => json!({"op": "announce", "asset": asset, "record_date": date}),
            });
            all.push(json!({"op": "declare", "asset": asset, "rate": 1}));
        }
    }
    all.iter().map(|it| json::parse(it.to_string().as_bytes(), Some(BrokerId::VENUE)).unwrap()).collect()
}

fn search(entries: &[Entry], asset: AssetId) -> Option<CouponHistory> {
    let (mut history, mut is_found) = (CouponHistory::default(), false);
    for entry in entries.iter().rev() {
        let (is_declare, settles) = match entry.transaction.operation {
            Operation::Declare { asset: its, .. } if its == asset => (true, true),
            Operation::Announce { asset: its, record_date } if its == asset => (false, record_date.is_none()),
            _ => continue,
        };
        let stream = entry.reference.as_ref().and_then(|it| it.stream()).map(|(it, _)| (it.broker, it.name));
        if stream == Some((BrokerId::VENUE, OPEN_DAY_STREAM)) {
            (history.settled, is_found) = (Some((entry.seq, entry.date)), true);
            if settles {
                break;
            }
        } else if is_declare && history.other_declares.len() < OTHER_DECLARES_MAX {
            history.other_declares.insert(0, entry.seq);
            is_found = true;
        }
    }
    is_found.then_some(history)
}

#[test]
fn each_assets_coupons_are_exact_over_any_span_in_pages_of_any_size_as_runs_merge() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let name_of = |number| if number < 3 { OPEN_DAY_STREAM.into() } else { "desk".into() };
    let mut rig = Rig::new(Book::on_streams(events(rng), name_of, rng), 1);
    while rig.executed < rig.book.end() {
        rig.execute(rng.random_range(1..900));
        rig.run_for(SLOT * rng.random_range(0..4) / 2);
        let past = rng.random_range(0..=rig.executed.0);
        let some_span = (Seq(rng.random_range(0..=past)), Seq(past), rng.random_range(1..30));
        for (since, at, limit) in [(Seq(0), rig.executed, u32::MAX), some_span] {
            let (mut found, mut next) = (Vec::new(), Some(AssetId(0)));
            while let Some(from) = next {
                let query = MomentQuery::Coupons { from, since, at, limit };
                let answer =
                    rig.ask(0, &Lookup::Moment { reader: BrokerId::VENUE, query }).expect("an answer");
                let page;
                (page, next) = answer.unwrap_moment().unwrap_coupons();
                assert!(page.len() <= limit as usize && next.is_none_or(|next| next > from));
                found.extend(page);
            }
            let counts = |it: &Entry| since < it.seq && it.seq <= at && it.outcome.status == Status::Ok;
            let entries = Vec::from_iter(rig.book.bundles.iter().flat_map(|it| it.entries()).filter(counts));
            let due = assets().map(AssetId).filter_map(|asset| Some((asset, search(&entries, asset)?)));
            assert_eq!(found, Vec::from_iter(due), "after {since} up to {at}");
        }
    }
    assert!(
        !rig.store.list("index/coupons").unwrap().is_empty() && rig.metric(0, "history_merges_total") > 0
    );
}
