//! What lines are about, pages from the end, and instructions' steps, wherever they lie.

use keelhaul_clearing::{BrokerId, Operation, Seq, Status, json};
use keelhaul_protocol::{
    archive::Lookup,
    history::{ExecutedBundle, StatementQuery, subjects::StepsQuery},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    book,
    book::Book,
    rig::{Rig, SLOT},
    statement, whole,
};

/// Instructions among eight accounts, whose few refs are used again and again.
fn instructed(rng: &mut ChaCha8Rng) -> Book {
    let mut lines = Vec::from(
        [
            r#""set_feature_level","level":2"#,
            r#""open_accounts","first":1,"count":8,"broker":1"#,
            r#""list_asset","asset":1,"symbol":"E","kind":"cash""#,
            r#""list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":1,"price":1000000,"fee_bps":100"#,
            r#""issue","asset":1,"first":1,"count":8,"amount":1000000"#,
            r#""issue","asset":2,"first":1,"count":8,"amount":1000000"#,
        ]
        .map(String::from),
    );
    for _ in 0..4_000 {
        let [seller, buyer, reference] = [1..5, 5..9, 1..9].map(|range| rng.random_range(range));
        let id = format!(r#""seller":{seller},"buyer":{buyer},"ref":{reference}"#);
        lines.push(match rng.random_range(0..5) {
            0 => format!(r#""cancel",{id}"#),
            1 | 2 => format!(r#""settle","items":[{{{id}}}]"#),
            _ => format!(
                r#""instruct",{id},"asset":2,"quantity":1,"cash_amount":500,"settle_date":"1970-01-01""#
            ),
        });
    }
    let parse = |line| json::parse(format!(r#"{{"op":{line}}}"#).as_bytes(), Some(BrokerId::VENUE)).unwrap();
    Book::new(lines.iter().map(parse).collect(), rng)
}

#[test]
fn pages_from_the_end_have_every_line_with_its_subject_and_instructions_have_every_step() {
    let (mut settled_count, mut step_count) = (0, 0);
    for seed in 0..7 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut rig = Rig::new(if seed < 5 { book(seed, 5_000, rng) } else { instructed(rng) }, 1);
        let bundles = rig.book.bundles.clone();
        let entries = Vec::from_iter(bundles.iter().flat_map(ExecutedBundle::entries));
        while rig.executed < rig.book.end() {
            rig.run_for(SLOT * rng.random_range(0..3));
            rig.execute(rng.random_range(1..900));
            let (account, to) = (*rig.book.lines.keys().nth(rng.random_range(0..8)).unwrap(), rig.executed);
            let mut query =
                StatementQuery { limit: rng.random_range(20..200), is_from_end: true, ..whole(account, to) };
            let mut lines = Vec::new();
            loop {
                let page = statement(&mut rig, 0, query).unwrap();
                assert_eq!((page.to, page.subjects.len()), (query.to, page.lines.len()));
                for (line, subject) in page.lines.iter().zip(&page.subjects) {
                    let entry = &entries[line.seq.0 as usize - 1];
                    assert_eq!(
                        (subject.date, subject.cause.op_name()),
                        (entry.date, Some(entry.transaction.operation.name()))
                    );
                    if let Some(id) = subject.instruction {
                        assert!(entry.transaction.items().iter().any(|item| item.id == id));
                        assert!([id.seller, id.buyer].contains(&account));
                        settled_count += 1;
                    }
                }
                lines.splice(0..0, page.lines);
                if !page.has_more {
                    break;
                }
                query.to = Seq(page.from.0 - 1);
            }
            assert!(rig.book.lines[&account].iter().filter(|line| line.seq <= to).eq(&lines), "seed {seed}");

            let done = entries[..to.0 as usize].iter().filter(|entry| entry.outcome.status == Status::Ok);
            let steps = Vec::from_iter(done.flat_map(|entry| {
                let own = match entry.transaction.operation {
                    Operation::Instruct { id, .. }
                    | Operation::SetHold { id, .. }
                    | Operation::Cancel { id } => Some(id),
                    _ => None,
                };
                entry.transaction.items().iter().map(|item| item.id).chain(own).map(|id| (id, entry.seq))
            }));
            for &(id, _) in steps.iter().step_by(if seed < 5 { 25 } else { 150 }) {
                let query = StepsQuery { id, visible: vec![Seq(1)..=to], from: Seq(1), to, limit: 1_000 };
                let found = rig.ask(0, &Lookup::Steps(query)).unwrap().unwrap_steps().seqs;
                assert_eq!(
                    found,
                    Vec::from_iter(steps.iter().filter(|it| it.0 == id).map(|it| it.1)),
                    "seed {seed}"
                );
                step_count += found.len();
            }
        }
    }
    assert!(settled_count > 0 && step_count > 50, "{settled_count} settled lines, {step_count} steps");
}
