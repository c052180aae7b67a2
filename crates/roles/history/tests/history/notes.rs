//! References and memos in the tables, the index and the tail.

use keelhaul_clearing::{AccountId, BrokerId, Note, Operation, Seq, Status, View};
use keelhaul_protocol::{
    archive::Lookup,
    history::{ExecutedBundle, ReferenceQuery, StatementQuery},
};
use keelhaul_state::Serial;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    book,
    book::Book,
    rig::{Rig, SLOT},
    statement, whole,
};

const REFERENCES: [&str; 4] = ["A", "AA", "INV-2027-0000000000417", "ééééééééééééééééééééééééééééééééééé"];

/// Gives most of a book's later transactions a note, so that its first runs have none.
fn add_notes(book: &mut Book, rng: &mut ChaCha8Rng) {
    let memo = "€".repeat(140);
    for bundle in book.bundles.iter_mut().filter(|bundle| bundle.first > Seq(500)) {
        let draw = |_| match rng.random_range(0..8) {
            place @ 0..4 => Note::Reference(REFERENCES[place]),
            4 => Note::Both(REFERENCES[0], &memo[..3 * rng.random_range(1..=140)]),
            5 => Note::Memo(REFERENCES[0]),
            6 => Note::Lost,
            _ => Note::None,
        };
        bundle.notes = (0..bundle.outcomes.len()).map(draw).collect();
    }
}

/// For each transaction, the brokers that see its note, by the state itself.
fn readers(book: &Book) -> Vec<Vec<BrokerId>> {
    let mut serial = Serial::new();
    Vec::from_iter(book.transactions.iter().map(|transaction| {
        let is_shared = serial.execute(transaction).status == Status::Ok
            && !["atomic", "settle", "instruct"].contains(&transaction.operation.name());
        let named = transaction.named_accounts().flat_map(|(first, count)| first.range(count));
        let brokers = named.filter_map(|account| Some(serial.state().account(account)?.broker));
        brokers.filter(|_| is_shared).chain([BrokerId::VENUE, transaction.by]).collect()
    }))
}

#[test]
fn a_lookup_a_statement_and_the_tables_give_every_note_wherever_it_lies() {
    let (mut found_count, mut private_count) = (0, 0);
    for seed in 0..4 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut book = book(seed, 5_000, rng);
        add_notes(&mut book, rng);
        let (readers, bundles) = (readers(&book), book.bundles.clone());
        let entries = Vec::from_iter(bundles.iter().flat_map(ExecutedBundle::entries));
        let mut rig = Rig::new(book, 1);
        while rig.executed < rig.book.end() {
            rig.run_for(SLOT * rng.random_range(0..3));
            rig.execute(rng.random_range(1..300));
            let (from, to) = (Seq(rng.random_range(1..=rig.executed.0)), rig.executed);
            let covered = &entries[from.0 as usize - 1..to.0 as usize];

            let (reader, reference) = (BrokerId(rng.random_range(0..4)), REFERENCES[rng.random_range(0..4)]);
            let limit = rng.random_range(1..300);
            let query = ReferenceQuery { reader, reference: reference.into(), from, to, limit };
            let found = rig.ask(0, &Lookup::ByReference(query)).unwrap().unwrap_by_reference();
            let expected = covered.iter().filter(|entry| {
                entry.note.reference() == Some(reference)
                    && readers[entry.seq.0 as usize - 1].contains(&reader)
            });
            assert_eq!(
                found,
                Vec::from_iter(expected.map(|entry| entry.seq).take(limit as usize)),
                "seed {seed}"
            );
            found_count += found.len();

            let account = *rig.book.lines.keys().nth(rng.random_range(0..8)).unwrap();
            let page = statement(
                &mut rig,
                0,
                StatementQuery { account, from, to, limit, is_from_end: false, reader: BrokerId::VENUE },
            )
            .unwrap();
            let expected = covered.iter().filter(|entry| {
                entry.note.has_text()
                    && entry.transaction.operation.name() != "settle"
                    && page.lines.iter().any(|line| line.seq == entry.seq)
            });
            let notes = page.notes.iter().map(|it| (it.seq, it.note.borrowed()));
            assert!(notes.eq(expected.map(|entry| (entry.seq, entry.note))), "seed {seed}");
            for note in &page.notes {
                let transaction = &entries[note.seq.0 as usize - 1].transaction;
                let is_named = transaction
                    .named_accounts()
                    .any(|(first, count)| first.range(count).any(|it| it == account));
                let is_private = !is_named || matches!(transaction.operation, Operation::Atomic(_));
                assert_eq!(note.only_for, is_private.then_some(transaction.by));
                private_count += usize::from(is_private);
            }

            let lookup = Lookup::Entries { from, limit: 50, min_seq: from, repeater: None };
            let bundles = rig.ask(0, &lookup).unwrap().unwrap_entries();
            assert!(
                bundles
                    .iter()
                    .flat_map(ExecutedBundle::entries)
                    .all(|it| it.note == entries[it.seq.0 as usize - 1].note)
            );
        }
        assert!(rig.metric(0, "history_merges_total") > 0);
    }
    assert!(found_count > 1_000 && private_count > 20, "{found_count} found, {private_count} private");
}

#[test]
fn a_statement_with_long_memos_comes_in_pages_that_add_up() {
    let parse = |text: &str| keelhaul_clearing::json::parse(text.as_bytes(), Some(BrokerId::VENUE)).unwrap();
    let start = [
        r#"{"op":"open_accounts","first":1,"broker":1}"#,
        r#"{"op":"list_asset","asset":1,"symbol":"E","kind":"cash"}"#,
    ];
    let issues = std::iter::repeat_n(r#"{"op":"issue","asset":1,"first":1,"amount":1}"#, 5_000);
    let mut book =
        Book::new(start.into_iter().chain(issues).map(parse).collect(), &mut ChaCha8Rng::seed_from_u64(0));
    let memo = "🏠".repeat(140);
    for bundle in &mut book.bundles {
        bundle.notes = std::iter::repeat_n(Note::Memo(&*memo), bundle.outcomes.len()).collect();
    }
    let mut rig = Rig::new(book, 1);
    rig.execute(6_000);
    rig.run_for(20 * SLOT);
    let query = whole(AccountId(1), rig.executed);
    let first = statement(&mut rig, 0, query).unwrap();
    let second = statement(&mut rig, 0, StatementQuery { from: Seq(first.to.0 + 1), ..query }).unwrap();
    assert!(first.has_more && !second.has_more && first.closing == second.opening);
    assert_eq!([first.lines.len() + second.lines.len(), first.notes.len() + second.notes.len()], [5_000; 2]);
    let newest = statement(&mut rig, 0, StatementQuery { is_from_end: true, ..query }).unwrap();
    assert!(
        newest.has_more && newest.closing == second.closing && 2 * newest.lines.len() > first.lines.len()
    );
}
