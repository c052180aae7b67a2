//! What each read fetches from the store, and what is stored, for one history and for one that is ten times as long.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, Date, Instruction, InstructionId, Note, Record, Ref, Seq, Status,
};
use keelhaul_history::{CloseRecord, Historian};
use keelhaul_protocol::{
    archive::Lookup,
    history::{
        ReferenceQuery, StatementQuery,
        moment::{MomentQuery, PageQuery, PositionKey, Unsettled},
        subjects::StepsQuery,
    },
    log::Reference,
};
use keelhaul_state::Serial;
use keelhaul_store::{MemoryStore, Object, Owner, Store, VenueStore};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    book::Book,
    instructions::{TERMS, after_set_up},
    rig::{Rig, SLOT},
    statement, whole,
};

const LIMIT: u32 = 10;
/// Broker 1 is the buyer. One stays open to the end, and the other settles there.
const OPEN: InstructionId = InstructionId { seller: AccountId(3), buyer: AccountId(1), reference: Ref(1) };
const SETTLED: InstructionId = InstructionId { reference: Ref(2), ..OPEN };

/// Counts the reads of ranges and their bytes. Only questions and merges make those.
struct Metered(MemoryStore, [AtomicU64; 2]);

impl Store for Metered {
    fn get_range(&self, key: &str, range: Range<u64>) -> io::Result<Bytes> {
        // A footer is read with all else in so small a file.
        let bytes = if range.start > 0 { range.end - range.start } else { 0 };
        self.1.iter().zip([1, bytes]).for_each(|(sum, more)| _ = sum.fetch_add(more, Relaxed));
        self.0.get_range(key, range)
    }
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(key, bytes)
    }
    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.0.create(key, bytes)
    }
    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.0.get(key)
    }
    fn size(&self, key: &str) -> io::Result<u64> {
        self.0.size(key)
    }
    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        self.0.list(folder)
    }
    fn delete(&self, key: &str) -> io::Result<()> {
        self.0.delete(key)
    }
    fn is_simulated(&self) -> bool {
        true
    }
}

fn named(id: InstructionId) -> String {
    format!(r#""seller":{},"buyer":{},"ref":{}"#, id.seller.0, id.buyer.0, id.reference.0)
}

fn instruct(id: InstructionId, by: u16) -> String {
    format!(r#""instruct","by":{by},{},{TERMS}"#, named(id))
}

fn settle(id: InstructionId) -> String {
    format!(r#""settle","items":[{{{}}}]"#, named(id))
}

fn stored(book: Book) -> Rig {
    let mut rig = Rig::new(book, 1);
    rig.execute(u32::MAX.into());
    while rig.historians[0].stored() < rig.book.end() {
        rig.run_for(SLOT);
    }
    rig.run_for(30 * SLOT);
    rig
}

/// Both instructions are matched, the `middle` follows, and one settles. Every transaction has the same `reference`.
fn history(middle: impl Iterator<Item = String>) -> Rig {
    let first = [OPEN, SETTLED].into_iter().flat_map(|id| [instruct(id, 1), instruct(id, 2)]);
    let transactions = after_set_up(first.chain(middle).chain([settle(SETTLED)]));
    let mut serial = Serial::new();
    assert!(serial.execute_all(&transactions).iter().all(|outcome| outcome.status == Status::Ok));
    let mut book = Book::new(transactions, &mut ChaCha8Rng::seed_from_u64(1));
    for bundle in &mut book.bundles {
        bundle.notes = std::iter::repeat_n(Note::Reference("R"), bundle.outcomes.len()).collect();
    }
    let rig = stored(book);
    let instruction = Instruction::read(serial.state(), OPEN).unwrap();
    let fail = Unsettled { id: OPEN, instruction, status: Status::Ok, shortfall: None, account: OPEN.seller };
    let record = CloseRecord::new(0, rig.book.end(), &[(fail, [BrokerId(2), BrokerId(1)])]);
    record.store(&VenueStore::simulated(&rig.store)).unwrap();
    rig
}

/// A short page of each kind that a broker can ask the store for.
fn questions(book: &Book) -> Vec<(&'static str, Lookup)> {
    let (reader, to, limit) = (BrokerId(1), book.end(), LIMIT);
    let middle = Seq(to.0 / 2);
    let lines = |from, is_from_end| {
        Lookup::Statement(StatementQuery { account: OPEN.buyer, from, to, limit, is_from_end, reader })
    };
    let steps =
        |from, first| Lookup::Steps(StepsQuery { id: OPEN, visible: vec![first..=to], from, to, limit });
    let moment = |query| Lookup::Moment { reader, query };
    let page = |at| PageQuery { at, carrier: reader, from: PositionKey(0), limit };
    let positions = |at, asset| moment(MomentQuery::Positions { page: page(at), asset, with_marks: true });
    let stream = book.streams.keys().next().unwrap().clone();
    let reference = |reference| Lookup::Reference { reference, min_seq: to };
    vec![
        ("first lines", lines(Seq(1), false)),
        ("middle lines", lines(middle, false)),
        ("last lines", lines(Seq(1), true)),
        ("first steps", steps(Seq(1), Seq(1))),
        ("middle steps", steps(middle, Seq(1))),
        ("last visible steps", steps(Seq(1), to)),
        ("fails", moment(MomentQuery::Instructions(page(to)))),
        ("positions", positions(to, None)),
        ("earlier positions", positions(middle, None)),
        ("holders", positions(middle, Some(AssetId(2)))),
        ("accounts", moment(MomentQuery::Accounts(page(middle)))),
        ("day", moment(MomentQuery::Day { date: Date(0), through: to })),
        (
            "reference",
            Lookup::ByReference(ReferenceQuery { reader, reference: "R".into(), from: middle, to, limit }),
        ),
        ("entries", Lookup::Entries { from: middle, limit, min_seq: to, repeater: None }),
        ("id", reference(book.ids[0].0.clone())),
        ("number", reference(Reference::Stream(stream.clone(), 1))),
        ("stream", Lookup::Recall { stream, through: to }),
        ("skip", Lookup::Skip { broker: reader, from: middle }),
        ("moves", Lookup::Moves { after: Seq(0), through: to }),
    ]
}

/// The calls and the bytes that each question takes of a historian that has just started.
fn costs(mut rig: Rig) -> Vec<(&'static str, [u64; 2])> {
    Vec::from_iter(questions(&rig.book).into_iter().map(|(name, lookup)| {
        let store = Arc::new(Metered(rig.store.clone(), Default::default()));
        let owner = Owner { venue: "simulated".into(), generation: 0, key: [0; 32] };
        rig.historians[0] = Historian::new(VenueStore::new(store.clone(), owner), 0, SLOT);
        assert!(rig.ask(0, &lookup).is_some(), "{name}");
        (name, store.1.each_ref().map(|it| it.load(Relaxed)))
    }))
}

/// `step` gives the transactions for each of some numbers, which come in every order.
fn assert_pages_cost_what_they_show(step: fn(u64) -> Vec<String>) {
    let (mut table, mut grown) = (String::new(), Vec::new());
    for order in ["ascending", "descending", "random"] {
        let [short, long] = [1_500, 15_000].map(|length| {
            let mut numbers = Vec::from_iter(1..=length / step(1).len() as u64);
            match order {
                "descending" => numbers.reverse(),
                "random" => numbers.shuffle(&mut ChaCha8Rng::seed_from_u64(1)),
                _ => {}
            }
            costs(history(numbers.into_iter().flat_map(step)))
        });
        for ((name, short), (_, long)) in short.into_iter().zip(long) {
            table += &format!("{order}, {name}: {short:?}, then {long:?}\n");
            // The runs grow with the logarithm of the length, and so do the steps that bisect for a last page.
            grown.extend((0..2).any(|it| long[it] > 4 * short[it]).then_some((order, name)));
        }
    }
    println!("{table}");
    assert_eq!(grown, []);
}

#[test]
fn no_page_grows_with_holds() {
    assert_pages_cost_what_they_show(|_| {
        [OPEN, SETTLED].map(|id| format!(r#""set_hold","by":2,{},"held":false"#, named(id))).into()
    });
}

#[test]
fn no_page_grows_with_one_sides_cancels() {
    assert_pages_cost_what_they_show(|_| {
        [OPEN, SETTLED].map(|id| format!(r#""cancel","by":2,{}"#, named(id))).into()
    });
}

#[test]
fn no_page_grows_with_instructions_whose_refs_are_chosen_to_share_a_hash() {
    assert_pages_cost_what_they_show(|number| {
        // This is the inverse of the multiplier in the keys of 0.6.
        let step = number.wrapping_mul(0xf1de_83e1_9937_733d);
        let sides = u64::from(OPEN.seller.0 ^ OPEN.buyer.0).rotate_left(32);
        let reference = (OPEN.reference.0 ^ sides).wrapping_add(step) ^ sides;
        let id = InstructionId { reference: Ref(reference & u64::MAX >> 1), ..OPEN };
        vec![instruct(id, 2), format!(r#""cancel","by":2,{}"#, named(id))]
    });
}

#[test]
fn no_page_grows_with_the_accounts_settled_instructions() {
    assert_pages_cost_what_they_show(|number| {
        let id = InstructionId { reference: Ref(2 + number), ..OPEN };
        vec![instruct(id, 1), instruct(id, 2), settle(id)]
    });
}

#[test]
fn no_page_grows_with_the_uses_of_one_ref() {
    assert_pages_cost_what_they_show(|_| vec![settle(SETTLED), instruct(SETTLED, 1), instruct(SETTLED, 2)]);
}

#[test]
fn no_page_grows_with_payments_and_prices() {
    assert_pages_cost_what_they_show(|number| {
        let transfer = format!(r#""transfer","from":1,"to":{},"asset":2,"amount":1"#, 2 + number % 30);
        vec![transfer, format!(r#""set_price","asset":2,"price":{number}"#)]
    });
}

/// Groups of so many transfers, each with the longest note, which no codec can shorten much.
fn with_memos(group_count: u32, members: u32) -> (Rig, u64) {
    let transfer = |nth| {
        format!(r#"{{"op":"transfer","from":{},"to":{},"asset":1,"amount":1}}"#, 2 * nth + 1, 2 * nth + 2)
    };
    let group = format!(r#""atomic","txs":[{}]"#, Vec::from_iter((0..members).map(transfer)).join(","));
    let (rng, mut text_bytes) = (&mut ChaCha8Rng::seed_from_u64(1), 0);
    let mut book = Book::new(after_set_up(std::iter::repeat_n(group, group_count as usize)), rng);
    for bundle in &mut book.bundles {
        let mut text =
            |length| String::from_iter((0..length).map(|_| rng.random_range('\u{20000}'..'\u{2a000}')));
        let notes = Vec::from_iter((0..bundle.outcomes.len()).map(|_| Note::Both(text(35), text(140))));
        bundle.notes = notes.iter().map(Note::borrowed).collect();
        text_bytes += bundle.notes.bytes().len() as u64;
    }
    (stored(book), text_bytes)
}

#[test]
fn a_long_note_on_many_accounts_is_indexed_once_and_pages_from_either_end_have_it() {
    let (mut rig, text_bytes) = with_memos(400, 16);
    let notes = rig.store.list("index/notes").unwrap();
    let stored_bytes: u64 = notes.iter().map(|it| it.size).sum();
    // Row groups are tiny here, so most of that is their footers.
    assert!(stored_bytes < 12 * text_bytes, "{stored_bytes} bytes for {text_bytes}");

    let bundles = rig.book.bundles.clone();
    let entries = Vec::from_iter(bundles.iter().flat_map(|it| it.entries()));
    for is_from_end in [false, true] {
        let (mut query, mut seqs) =
            (StatementQuery { is_from_end, ..whole(AccountId(7), rig.executed) }, Vec::new());
        loop {
            let page = statement(&mut rig, 0, query).unwrap();
            // A page ends once it has read a few dozen row groups of shared notes.
            assert!(page.lines.len() <= 200 && page.notes.len() == page.lines.len());
            assert!(page.notes.iter().all(|it| it.note.borrowed() == entries[it.seq.0 as usize - 1].note));
            seqs.extend(page.lines.iter().map(|line| line.seq));
            match (page.has_more, is_from_end) {
                (false, _) => break,
                (true, false) => query.from = Seq(page.to.0 + 1),
                (true, true) => query.to = Seq(page.from.0 - 1),
            }
        }
        seqs.sort_unstable();
        assert!(seqs.into_iter().eq(rig.book.lines[&AccountId(7)].iter().map(|line| line.seq)));
    }
}

#[test]
fn a_file_ends_sooner_if_its_notes_are_long() {
    // A file may weigh 1,200 here, which is 300 such groups without notes, and ends with a request of up to 20.
    let (rig, _) = with_memos(1_000, 2);
    let file_count = rig.store.list("transactions").unwrap().len();
    assert!(file_count >= 1_000 / 60, "{file_count} files");
}
