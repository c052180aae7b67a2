//! Brokers' own references and pages of steps, against a walk through the whole history.

use std::collections::BTreeMap;

use keelhaul_clearing::{
    AccountId, BrokerId, InstructionId, Note, Operation, Seq, Status, Transaction, json,
};
use keelhaul_protocol::{
    Formats,
    archive::Lookup,
    history::{
        Entry, ExecutedBundle, StatementQuery,
        subjects::{Steps, StepsQuery},
    },
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    book::Book,
    rig::{Rig, SLOT},
    statement, whole,
};

pub const TERMS: &str =
    r#""asset":2,"quantity":3,"cash_amount":30,"settle_date":"1970-01-01","partial":true"#;

/// Broker 1 carries accounts 1 and 2, and broker 2 accounts 3 to 40. Each line lacks its braces and its `"op":`.
pub fn after_set_up(lines: impl IntoIterator<Item = String>) -> Vec<Transaction> {
    let set_up = [
        r#""set_feature_level","level":2"#,
        r#""open_accounts","first":1,"count":2,"broker":1"#,
        r#""open_accounts","first":3,"count":38,"broker":2"#,
        r#""list_asset","asset":1,"symbol":"E","kind":"cash""#,
        r#""list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":40,"price":1000000"#,
        r#""issue","asset":1,"first":1,"count":40,"amount":100000000"#,
        r#""issue","asset":2,"first":1,"count":40,"amount":100000000"#,
    ];
    let parse = |line| json::parse(format!(r#"{{"op":{line}}}"#).as_bytes(), Some(BrokerId::VENUE)).unwrap();
    set_up.map(String::from).into_iter().chain(lines).map(parse).collect()
}

/// A few refs are used again and again. Most transactions have their own number as a `reference`, of any length.
fn book(rng: &mut ChaCha8Rng) -> Book {
    let lines = Vec::from_iter((0..6_000).map(|_| {
        let [seller, buyer, reference, by] = [1..3, 3..5, 1..4, 0..3].map(|range| rng.random_range(range));
        let id = format!(r#""seller":{seller},"buyer":{buyer},"ref":{reference}"#);
        match rng.random_range(0..10) {
            0 | 1 => format!(r#""cancel","by":{by},{id}"#),
            2 | 3 => format!(r#""set_hold","by":{by},{id},"held":false"#),
            4..7 => format!(r#""settle","items":[{{{id},"quantity":1}}]"#),
            _ => format!(r#""instruct","by":{by},{id},{TERMS}"#),
        }
    }));
    let mut book = Book::new(after_set_up(lines), rng);
    for bundle in &mut book.bundles {
        let text = |seq| rng.random_bool(0.8).then(|| format!("{seq:0>0$}", rng.random_range(1..=35)));
        let texts = Vec::from_iter((bundle.first.0..=bundle.last().0).map(text));
        bundle.notes = texts.iter().map(|text| Note::new(text.as_deref(), None)).collect();
    }
    book
}

fn id_of(entry: &Entry) -> Option<InstructionId> {
    match entry.transaction.operation {
        _ if entry.outcome.status != Status::Ok => None,
        Operation::Instruct { id, .. } | Operation::SetHold { id, .. } | Operation::Cancel { id } => Some(id),
        _ => entry.transaction.items().first().map(|item| item.id),
    }
}

/// For each `settle`, the references that brokers had given to its instruction.
fn references(entries: &[Entry]) -> BTreeMap<(Seq, BrokerId), String> {
    let (mut open, mut found) = (BTreeMap::<_, (BTreeMap<_, _>, u32)>::new(), BTreeMap::new());
    for (entry, id) in entries.iter().filter_map(|entry| Some((entry, id_of(entry)?))) {
        let (given, settled_count) = open.entry(id).or_default();
        match entry.transaction.operation {
            Operation::Instruct { .. } => {
                given.extend(entry.note.reference().map(|it| (entry.transaction.by, it)))
            }
            Operation::Settle { .. } => {
                found.extend(given.iter().map(|(&by, &text)| ((entry.seq, by), text.to_owned())));
                *settled_count += 1;
            }
            Operation::Cancel { .. } if entry.outcome.amount.0 > 0 => *settled_count = 3,
            _ => {}
        }
        if *settled_count == 3 {
            open.remove(&id);
        }
    }
    found
}

#[test]
fn references_and_pages_of_steps_are_right_in_any_mixture_of_runs_with_former_and_secret_keys() {
    let (mut reference_count, mut step_count) = (0, 0);
    for seed in 0..4 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::new(book(rng), 1);
        let bundles = rig.book.bundles.clone();
        let entries = Vec::from_iter(bundles.iter().flat_map(ExecutedBundle::entries));
        let references = references(&entries);
        while rig.executed < rig.book.end() {
            let is_old = rng.random_bool(seed as f64 / 4.0);
            rig.historians[0].set_formats(if is_old { Formats::V0_4 } else { Formats::V0_5 });
            rig.run_for(SLOT * rng.random_range(0..3));
            rig.execute(rng.random_range(1..200));
            let (to, reader) = (rig.executed, BrokerId(rng.random_range(0..3)));
            let (account, from) = (AccountId(rng.random_range(1..5)), Seq(rng.random_range(1..=to.0)));
            let page = statement(&mut rig, 0, StatementQuery { from, reader, ..whole(account, to) }).unwrap();
            for (line, subject) in page.lines.iter().zip(&page.subjects) {
                assert_eq!(
                    subject.reference.as_ref(),
                    references.get(&(line.seq, reader)),
                    "seed {seed}: {line:?}"
                );
                reference_count += usize::from(subject.reference.is_some());
            }

            let ids = Vec::from_iter(entries.iter().filter_map(id_of));
            for &id in ids.choose_multiple(rng, 4) {
                let stretch = |_| {
                    let first = rng.random_range(1..=to.0);
                    Seq(first)..=Seq(first + [3, 300, u64::MAX - first].choose(rng).unwrap())
                };
                let (visible, limit) = (Vec::from_iter((0..2).map(stretch)), rng.random_range(1..40));
                let life = || entries[..to.0 as usize].iter().filter(|entry| id_of(entry) == Some(id));
                let is_visible = |entry: &&Entry| visible.iter().any(|it| it.contains(&entry.seq));
                let seqs = || life().filter(is_visible).map(|entry| entry.seq);
                let is_cancel = |last: &Entry| last.transaction.operation.name() == "cancel";
                let expected = Steps {
                    seqs: seqs().filter(|&seq| seq >= from).take(limit as usize).collect(),
                    is_any_visible: seqs().next().is_some(),
                    ends_with_cancel: life().next_back().filter(is_visible).map(is_cancel),
                    known_from: None,
                };
                let lookup = Lookup::Steps(StepsQuery { id, visible, from, to, limit });
                assert_eq!(rig.ask(0, &lookup).unwrap().unwrap_steps(), expected, "seed {seed}: {lookup:?}");
                step_count += expected.seqs.len();
            }
        }
        assert!(rig.metric(0, "history_merges_total") > 0);
    }
    assert!(
        reference_count > 1_000 && step_count > 1_000,
        "{reference_count} references, {step_count} steps"
    );
}
