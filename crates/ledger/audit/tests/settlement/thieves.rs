//! Whoever can append, but lacks the archives' key, changes nothing that any reader finds. Nor does an old generation.

use std::{iter::repeat, rc::Rc};

use bytes::Bytes;
use keelhaul_audit::{Defect, Error, LedgerSource, confirm_published};
use keelhaul_base_ledger::Chain;
use keelhaul_ledger_format::{
    BatchEnd, BodyEncoder, ChainTail, CodecSegment, Notice, Payload, Signed, SigningKey, Succession,
    Watermarks, compose,
};
use keelhaul_protocol::{
    Role,
    ledger::{Append, Author, Request, Response},
    settlement::{BatchNumber, GenerationName},
};

use crate::{
    assert_settles, audit,
    forgeries::{challenge, start_referee},
    snapshots::{assert_ranges_agree, store_of},
    stage::{History, SLOT, Stage, archives_key, node},
    traffic,
};

fn thiefs_key() -> SigningKey {
    SigningKey::derive(&[66; 32])
}

/// The next batch of a history, whole and with right roots, in a segment of its own.
fn next_batch(history: &History, tip: &Watermarks) -> Payload {
    let mut stream = BodyEncoder::new(CodecSegment { after: tip.anchored, start: tip.cursor });
    let header = history.headers[tip.anchored.batch.0 as usize];
    for transaction in &history.transactions[tip.anchored.seq.0 as usize..header.last.0 as usize] {
        stream.push(&header, transaction.clone()).unwrap();
    }
    compose(tip, &[header], &stream).unwrap()
}

fn batches(generation: GenerationName, payload: Payload) -> Signed {
    Signed::batches(generation, payload)
}

/// One of each thing that can be appended without the key.
fn forgeries(chain: &mut Chain, history: &History) -> Vec<Bytes> {
    let standing = chain.standing().unwrap();
    let (tip, sound) = (standing.head.tip(), next_batch(history, &standing.tip.watermarks));
    let body = Bytes::from_static(b"\x08junk");
    let cursor = standing.tip.watermarks.cursor.past(&body);
    let false_body = Payload { body, watermarks: Watermarks { cursor, ..sound.watermarks }, ..sound.clone() };
    let far = BatchEnd::after(history.headers.last().unwrap());
    let false_marks = Payload {
        watermarks: Watermarks { anchored: far, published: far, ..sound.watermarks },
        ..sound.clone()
    };
    let usurping =
        Succession { previous: GenerationName::default(), name: GenerationName([6; 16]), cut: far };
    let replayed = chain.entries(keelhaul_protocol::ledger::Height(3), 1).unwrap().1.remove(0).payload;
    // A poster is handed the true entry, and could change any byte of it.
    let mut altered =
        batches(GenerationName::default(), sound.clone()).sign(&archives_key(), tip).payload.to_vec();
    *altered.last_mut().unwrap() ^= 1;
    vec![
        Bytes::from_static(b"twelve bytes"),
        Bytes::from_static(b"KEEL\x03"),
        Bytes::from_static(b"KEEL\x09 of a later release"),
        sound.encode(),
        false_body.encode(),
        false_marks.encode(),
        batches(GenerationName::default(), sound).sign(&thiefs_key(), tip).payload,
        Signed::succession(usurping, standing.tip.watermarks).sign(&thiefs_key(), tip).payload,
        replayed,
        altered.into(),
    ]
}

fn append(chain: &mut Chain, payload: Bytes) {
    chain.append(Append::after(Chain::head(chain).tip(), payload)).unwrap();
}

#[test]
fn nothing_that_a_thief_appends_or_publishes_counts_and_each_entry_raises_an_alert() {
    let history = Rc::new(History::new(traffic(11, 4000), repeat(20)).with_annexes_from(1));
    let mut stage = Stage::signed(1, history.clone(), Some(9000));
    // The thief is first, with a key of its own and a first batch in each form.
    let first = next_batch(&History::new(traffic(12, 20), [20]), &Watermarks::default());
    for author in [Author::Venue, Author::Public, Author::Referee] {
        let notice = Notice::Key { key: thiefs_key().public(), has_unsigned_past: true };
        stage.chain().post(author, notice.encode(), 0).unwrap();
    }
    append(&mut stage.chain(), first.encode());
    let signed =
        batches(GenerationName::default(), first).sign(&thiefs_key(), Chain::head(&stage.chain()).tip());
    append(&mut stage.chain(), signed.payload);
    start_referee(&mut stage);
    stage.run_for(SLOT * 6);
    for kind in 0..10 {
        let forgery = forgeries(&mut stage.chain(), &history).remove(kind);
        append(&mut stage.chain(), forgery);
        // These must find the end of the chain behind the forgery.
        stage.start_archive(1 + kind as u16 % 2);
        stage.start_poster(kind as u16 % 2);
        stage.run_for(SLOT * 5 / 2);
    }
    assert_settles(&mut stage, "beside a thief");
    let last = BatchNumber(history.headers.len() as u64);
    assert_eq!([1, last.0].map(|batch| challenge(&mut stage, batch).wrong), [None; 2]);
    for id in [node(Role::Referee, 0), node(Role::Archive, 0)] {
        assert_eq!(stage.world.report(id).unwrap().metric("entries_skipped_total"), 12, "{id}");
    }
    assert!(
        [Role::Referee, Role::Poster].iter().all(|&role| stage
            .world
            .report(node(role, 0))
            .unwrap()
            .is_ready())
    );
    let chain = &mut *stage.chain();
    let summary = audit(chain).unwrap().0;
    assert_eq!((summary.skipped_entries, summary.archives_key), (12, Some(archives_key().public())));
    assert_eq!(chain.headers_from(BatchNumber(1)).unwrap(), history.headers);
    assert_eq!(chain.anchored_header(BatchNumber(1)).unwrap().unwrap().header, history.headers[0]);
    assert_eq!(chain.standing().unwrap().tip.generation, GenerationName::default());
    confirm_published(chain, last).unwrap();
    assert_ranges_agree(chain, &store_of(&history, [40, 90, 150]), "beside a thief");
}

#[test]
fn a_thief_who_takes_each_slot_first_does_not_keep_the_venue_off_the_ledger() {
    let history = Rc::new(History::new(traffic(13, 600), repeat(20)).with_annexes_from(1));
    let mut stage = Stage::signed(1, history, None);
    let is_final = stage.run_until(SLOT * 20, |stage| {
        if Chain::head(&stage.chain()).next_slot_is_free() {
            append(&mut stage.chain(), Bytes::from_static(b"mine"));
        }
        stage.shared.borrow().settled.finalized.0 == 600
    });
    assert!(is_final);
}

/// Whether the venue settles beside a thief who has the chain at every step.
fn settles_beside(thief: impl Fn(&mut Chain)) -> bool {
    let history = Rc::new(History::new(traffic(13, 600), repeat(20)).with_annexes_from(1));
    Stage::signed(1, history, None).run_until(SLOT * 40, |stage| {
        thief(&mut stage.chain());
        stage.shared.borrow().settled.finalized.0 == 600
    })
}

#[test]
fn settlement_goes_on_while_a_thief_keeps_the_ledgers_queue_full() {
    let fill = |chain: &mut Chain| {
        while chain.append(Append::after(Chain::head(chain).tip(), Bytes::from_static(b"mine"))).is_ok() {}
    };
    assert!(settles_beside(|_| {}));
    assert!(settles_beside(fill), "the thief has stopped settlement");
}

/// The chain, as `recover` speaks to it.
struct AsOperator(Chain);

impl LedgerSource for AsOperator {
    fn ask(&mut self, request: Request) -> Result<Response, Error> {
        Ok(self.0.serve(Author::Archive, request))
    }
}

impl AsOperator {
    fn new() -> Self {
        let mut ledger = Self(Chain::default());
        ledger.publish_key(&archives_key(), false).unwrap();
        ledger
    }

    /// Signs an entry with the true key, whatever it says, and lets it become final.
    fn force(&mut self, entry: &Signed) {
        self.0.append(entry.sign(&archives_key(), Chain::head(&self.0).tip())).unwrap();
        (0..4).for_each(|_| self.0.tick());
    }
}

#[test]
fn only_the_first_successor_of_a_generation_counts_and_the_old_one_anchors_no_more() {
    let (mut ledger, history) = (AsOperator::new(), History::new(traffic(14, 60), repeat(20)));
    let fork = History::new([&history.transactions[..20], &traffic(15, 20)].concat(), repeat(20));
    let [old, winner, twin] = [0, 1, 2].map(|byte| GenerationName([byte; 16]));
    ledger.force(&batches(old, next_batch(&history, &Watermarks::default())));

    let before = ledger.standing().unwrap();
    let marks = before.tip.watermarks;
    let to = |name| Succession { previous: old, name, cut: marks.anchored };
    let short = Succession { cut: BatchEnd::default(), ..to(winner) };
    assert!(ledger.append_succession(&archives_key(), &before, short).is_err());
    let appended =
        [winner, twin].map(|name| ledger.append_succession(&archives_key(), &before, to(name)).unwrap());
    assert_eq!(appended, [true, false]);
    let after = ledger.standing().unwrap();
    assert_eq!((after.finalized.generation, after.tip.generation), (old, winner));
    assert!(ledger.append_succession(&archives_key(), &after, to(twin)).is_err());

    let mut tail = ChainTail::default();
    let mut follow = |ledger: &mut AsOperator| {
        tail.receive(&ledger.ask(Request::Head).unwrap());
        while let Some(request) = tail.next_request() {
            tail.receive(&ledger.ask(request).unwrap());
        }
        tail.standing().unwrap().tip
    };
    follow(&mut ledger);
    let rival = next_batch(&fork, &marks);
    for entry in [Signed::succession(to(twin), marks), batches(old, rival.clone()), batches(twin, rival)] {
        ledger.force(&entry);
        assert_eq!((follow(&mut ledger).generation, follow(&mut ledger).watermarks), (winner, marks));
    }
    ledger.force(&batches(winner, next_batch(&history, &marks)));
    let (summary, transactions) = audit(&mut ledger).unwrap();
    assert!(summary.skipped_entries == 3 && transactions == history.transactions[..40]);
    assert_eq!(ledger.anchored_header(BatchNumber(2)).unwrap().unwrap().header, history.headers[1]);
}

#[test]
fn an_audit_that_has_passed_unsigned_batches_stops_if_the_key_disowns_them() {
    for has_unsigned_past in [true, false] {
        let (mut ledger, history) = (AsOperator(Chain::default()), History::new(traffic(16, 20), [20]));
        append(&mut ledger.0, next_batch(&history, &Watermarks::default()).encode());
        (0..5).for_each(|_| ledger.0.tick());
        let folder = tempfile::TempDir::new().unwrap();
        let file = folder.path().join("state");
        let mut audit = keelhaul_audit::Audit::start(&mut ledger).unwrap();
        while audit.step().unwrap().is_some() {}
        assert_eq!(audit.summary().checked_batches, 1);
        audit.save(&file).unwrap();
        drop(audit);
        ledger.publish_key(&archives_key(), has_unsigned_past).unwrap();
        assert_eq!(keelhaul_audit::Audit::resume(&mut ledger, &file).is_ok(), has_unsigned_past);
    }
}

#[test]
fn only_the_first_key_counts() {
    let mut ledger = AsOperator::new();
    assert!(ledger.publish_key(&thiefs_key(), true).is_err());
    let second = Notice::Key { key: thiefs_key().public(), has_unsigned_past: true };
    ledger.0.post(Author::Archive, second.encode(), 0).unwrap();
    assert_eq!(ledger.published_key().unwrap().unwrap().key, archives_key().public());
}

#[test]
fn neither_an_old_plan_nor_an_archives_old_file_brings_a_replaced_key_back() {
    let keys = [archives_key(), SigningKey::replacement(&[2; 32]), SigningKey::replacement(&[3; 32])];
    for old in &keys[..2] {
        let mut ledger = AsOperator::new();
        keys.iter().for_each(|key| ledger.publish_key(key, false).unwrap());
        assert!(ledger.publish_key(old, false).is_err());

        let mut stage = Stage::new(1, Rc::new(History::new(traffic(16, 20), [20])));
        *stage.chain() = ledger.0;
        stage.start_archive_with(0, old.clone());
        stage.run_for(SLOT * 2);
        assert_eq!(stage.chain().published_key().unwrap().unwrap().key, keys[2].public());
    }
}

#[test]
fn a_false_root_that_is_signed_is_wrong_and_the_referee_says_so_unasked() {
    let (mut ledger, mut history) = (AsOperator::new(), History::new(traffic(16, 20), [20]));
    history.headers[0].root[0] ^= 1;
    ledger.force(&batches(GenerationName::default(), next_batch(&history, &Watermarks::default())));
    assert!(matches!(audit(&mut ledger), Err(Error::Wrong(invalid)) if invalid.defect == Defect::Root));

    let mut stage = Stage::new(1, Rc::new(history));
    *stage.chain() = ledger.0;
    start_referee(&mut stage);
    stage.run_for(SLOT / 4);
    let report = stage.world.report(node(Role::Referee, 0)).unwrap();
    assert_eq!(report.metric("wrong_batch"), 1);
    let verdict = stage.chain().verdict(BatchNumber(1)).unwrap().unwrap();
    assert!(verdict.reason.starts_with("batch 1 is wrong") && verdict.halt.is_some());
    assert_eq!(challenge(&mut stage, 1).wrong, Some(BatchNumber(1)));
    stage.run_for(SLOT / 4);
    assert!(
        stage.world.report(node(Role::Referee, 0)).unwrap().is_ready(),
        "a halted venue's nodes are healthy"
    );
}
