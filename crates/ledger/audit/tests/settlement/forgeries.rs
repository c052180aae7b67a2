//! A dishonest venue is caught, the first wrong batch is named, and a challenge of it is upheld.

use std::{cell::RefCell, iter::repeat, rc::Rc};

use bytes::Bytes;
use keelhaul_audit::{Audit, Defect, Error, InvalidBatch, LedgerSource, Referee, confirm_published};
use keelhaul_base_ledger::Chain;
use keelhaul_clearing::{AssetId, BrokerId, FeatureLevel, Operation, Packed, Price, Seq, Transaction};
use keelhaul_ledger_format::{
    BatchEnd, BodyEncoder, CodecSegment, Frame, Notice, Payload, Verdict, Watermarks, compose,
};
use keelhaul_protocol::{
    Message, Role,
    keys::{HaltKey, HaltKeys},
    ledger::{Append, Author, Height},
    log::{Command, LogMessage},
    results::{Progress, ResultMessage},
    settlement::{BatchNumber, Header},
};
use keelhaul_sim_world::{Delivery, NetworkConditions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    assert_settles, audit,
    snapshots::{assert_ranges_agree, store_of},
    stage::{History, SLOT, Stage, archives_key, node},
    traffic,
};

pub const HALT_KEY: HaltKey = HaltKey([9; 32]);

pub const BATCH: usize = 200;

pub fn honest() -> History {
    History::new(traffic(3, 4 * BATCH), repeat(BATCH))
}

/// One entry for each batch, whose body is the given transactions whatever its header says.
fn entries(headers: &[Header], bodies: &[&[Transaction]]) -> Vec<Payload> {
    let (mut stream, mut watermarks, mut fed) =
        (BodyEncoder::new(CodecSegment::default()), Watermarks::default(), 0);
    let mut entries = Vec::new();
    for (header, body) in headers.iter().zip(bodies) {
        fed += body.len() as u64;
        let transactions_hash = blake3::hash(body.iter().collect::<Packed<Transaction>>().bytes()).into();
        let truthful = Header { last: Seq(fed), transactions_hash, ..*header };
        body.iter().for_each(|transaction| _ = stream.push(&truthful, transaction.clone()).unwrap());
        // A forger links each header to the last, however that was altered.
        let entry =
            compose(&watermarks, &[Header { parent: watermarks.header_hash, ..*header }], &stream).unwrap();
        watermarks = entry.watermarks;
        entries.push(entry);
    }
    entries
}

/// The unsigned entries in which 0.4 would have posted the first batches.
pub fn unsigned_entries(history: &History, batches: usize, mut stream: BodyEncoder) -> Vec<Bytes> {
    let (headers, mut watermarks, mut entries) =
        (&history.headers[..batches], Watermarks::default(), Vec::new());
    for header in headers {
        for transaction in &history.transactions[header.first.0 as usize - 1..header.last.0 as usize] {
            stream.push(header, transaction.clone()).unwrap();
        }
    }
    while watermarks.published.batch.0 < batches as u64 {
        let entry = compose(&watermarks, &headers[watermarks.anchored.batch.0 as usize..], &stream).unwrap();
        watermarks = entry.watermarks;
        entries.push(entry.encode());
    }
    entries
}

pub fn entries_of(history: &History) -> Vec<Payload> {
    entries(&history.headers, &history.transactions.chunks(BATCH).collect::<Vec<_>>())
}

fn chain_of(payloads: impl IntoIterator<Item = Bytes>) -> Chain {
    let mut chain = Chain::default();
    extend(&mut chain, payloads);
    chain
}

/// Appends entries, and lets them become final.
pub fn extend(chain: &mut Chain, payloads: impl IntoIterator<Item = Bytes>) {
    for payload in payloads {
        let tip = Chain::head(chain).tip();
        chain.append(Append { height: tip.height.next(), parent: tip.hash, payload }).unwrap();
        chain.tick();
    }
    (0..4).for_each(|_| chain.tick());
}

pub fn with_third_header(forge: impl FnOnce(&mut Header)) -> Vec<Payload> {
    let mut history = honest();
    forge(&mut history.headers[2]);
    entries_of(&history)
}

pub fn with_third_body(forge: impl FnOnce(&mut Vec<Transaction>)) -> Vec<Payload> {
    let history = honest();
    let mut bodies: Vec<_> = history.transactions.chunks(BATCH).collect();
    let mut third = bodies[2].to_vec();
    forge(&mut third);
    assert!(third != bodies[2]);
    bodies[2] = &third;
    entries(&history.headers, &bodies)
}

fn with_entries(forge: impl FnOnce(&mut Vec<Payload>)) -> Vec<Payload> {
    let mut entries = entries_of(&honest());
    forge(&mut entries);
    entries
}

/// The venue executes one thing, and posts and commits to another.
fn with_third_batch_restated(forge: impl FnOnce(&mut [Transaction])) -> Vec<Payload> {
    let mut history = honest();
    let third = &mut history.transactions[2 * BATCH..3 * BATCH];
    forge(third);
    history.headers[2].transactions_hash =
        blake3::hash(third.iter().collect::<Packed<Transaction>>().bytes()).into();
    entries_of(&history)
}

pub fn challenge(stage: &mut Stage, batch: u64) -> Verdict {
    let batch = BatchNumber(batch);
    stage.chain().post(Author::Public, Notice::Challenge(batch).encode(), 0).unwrap();
    let verdict = |stage: &Stage| stage.chain().verdict(batch).unwrap();
    assert!(stage.run_until(SLOT * 20, |stage| verdict(stage).is_some()), "no verdict came");
    verdict(stage).unwrap()
}

/// Publishes the archives' key, as of a venue whose first entries are unsigned.
pub fn admit_unsigned_past(stage: &mut Stage) {
    let key = Notice::Key { key: archives_key().public(), has_unsigned_past: true };
    stage.chain().post(Author::Archive, key.encode(), 0).unwrap();
    stage.has_unsigned_past = true;
}

fn stage_with_referee(history: History, chain: Chain) -> Stage {
    let mut stage = Stage::new(1, Rc::new(history));
    *stage.chain() = chain;
    admit_unsigned_past(&mut stage);
    stage.world.set_network_conditions(NetworkConditions::LOSSY);
    start_referee(&mut stage);
    stage
}

pub fn start_referee(stage: &mut Stage) {
    let id = node(Role::Referee, 0);
    stage.world.start(
        id,
        Referee::new(id, &stage.topology, HALT_KEY, Box::new(keelhaul_disk::SimulatedDisk::new())),
    );
}

/// Each way to falsify the third batch of the honest history.
pub fn forgeries() -> Vec<(&'static str, Vec<Payload>, Defect)> {
    let zero_price = Operation::SetPrice { asset: AssetId(1), price: Price(0) };
    vec![
        ("a forged root", with_third_header(|header| header.root[0] ^= 1), Defect::Root),
        ("forged results", with_third_header(|header| header.results_hash[0] ^= 1), Defect::Results),
        ("another start", with_third_header(|header| header.previous_root[0] ^= 1), Defect::PreviousRoot),
        ("a skipped number", with_third_header(|header| header.first.0 += 1), Defect::Range),
        ("a changed transaction", with_third_body(|body| body[9].by.0 ^= 1), Defect::Transactions),
        (
            "a dropped transaction",
            with_third_body(|body| drop(body.remove(9))),
            Defect::FalseWatermarks(Height(3)),
        ),
        ("an added transaction", with_third_body(|body| body.push(body[0].clone())), Defect::Transactions),
        ("reordered transactions", with_third_body(|body| body.swap(9, 10)), Defect::Transactions),
        ("executed in another order", with_third_batch_restated(<[_]>::reverse), Defect::Root),
        (
            "a malformed transaction",
            with_third_batch_restated(|body| body[0].operation = zero_price),
            Defect::Malformed(Seq(2 * BATCH as u64 + 1)),
        ),
        ("a gap", with_entries(|entries| drop(entries.remove(2))), Defect::Gap(BatchNumber(4))),
        (
            "a duplicate",
            with_entries(|entries| entries.insert(2, entries[1].clone())),
            Defect::Duplicate(BatchNumber(2)),
        ),
        ("a fork", with_entries(|entries| entries[2].headers[0].parent[0] ^= 1), Defect::Parent),
    ]
}

#[test]
fn every_forgery_is_caught_at_its_batch_and_a_challenge_of_it_is_upheld() {
    let store = store_of(&honest(), 1..=3);
    for (case, entries, defect) in forgeries() {
        let mut chain = chain_of(entries.iter().map(Payload::encode));
        let invalid = InvalidBatch { batch: BatchNumber(3), defect };
        match audit(&mut chain) {
            Err(Error::Wrong(found)) => assert_eq!(found, invalid, "{case}"),
            other => panic!("{case}: {:?}", other.map(|(summary, _)| summary)),
        }
        assert_ranges_agree(&chain, &store, case);
        let mut stage = stage_with_referee(honest(), chain);
        let wrong = [4, 2, 3].map(|batch| challenge(&mut stage, batch).wrong);
        assert_eq!(wrong, [Some(invalid.batch), None, Some(invalid.batch)], "{case}");
    }
}

/// A longer history than the honest one, and entries that post it behind enough empty ones to mislead a binary search.
fn second_history() -> (History, Vec<Bytes>) {
    let history = History::new(traffic(4, 6 * BATCH), repeat(BATCH));
    let empty = Payload { headers: Vec::new(), watermarks: Watermarks::default(), body: Bytes::new() };
    let entries = [vec![empty; 12], entries_of(&history)].concat();
    (history, entries.iter().map(Payload::encode).collect())
}

#[test]
fn a_second_history_misleads_no_search() {
    let (first, (second, fork)) = (honest(), second_history());
    let mut chain = chain_of(entries_of(&first).iter().map(Payload::encode).chain(fork));
    assert_eq!(chain.anchored_header(BatchNumber(3)).unwrap().unwrap().header, first.headers[2]);
    assert!(matches!(chain.anchored_header(BatchNumber(6)), Err(Error::Wrong(_))));
    assert!(matches!(confirm_published(&mut chain, BatchNumber(6)), Err(Error::Wrong(_))));

    let (true_store, false_store) = (store_of(&first, 1..=3), store_of(&second, 1..=5));
    let mut run = |store, last: Option<u64>| {
        let mut audit = Audit::start_near(&mut chain, store, last.map(BatchNumber))?;
        while Some(audit.summary().batches) != last && audit.step()?.is_some() {}
        Ok(audit.summary().root)
    };
    assert_eq!(run(&true_store, Some(3)).unwrap(), hex::encode(first.headers[2].root));
    assert!(matches!(run(&false_store, Some(3)), Err(Error::Unchecked(_))));
    for last in [Some(6), None] {
        assert!(matches!(run(&false_store, last), Err(Error::Wrong(found)) if found.batch.0 == 5));
    }
    [true_store, false_store].iter().for_each(|store| assert_ranges_agree(&chain, store, "a fork"));
}

#[test]
fn a_challenge_of_a_batch_with_a_second_history_is_upheld_though_it_was_rejected_before() {
    let mut stage = stage_with_referee(honest(), chain_of(entries_of(&honest()).iter().map(Payload::encode)));
    assert_eq!(challenge(&mut stage, 2).wrong, None);
    extend(&mut stage.chain(), second_history().1);
    stage.run_for(SLOT * 5);
    assert_eq!([2, 3].map(|batch| challenge(&mut stage, batch).wrong), [Some(BatchNumber(5)); 2]);
}

/// The watermarks once these batches follow `before` in a segment of their own, and their bodies.
fn fresh_segment(before: Watermarks, after: usize, through: usize) -> (Watermarks, Bytes) {
    let History { headers, transactions, .. } = honest();
    let published = after.checked_sub(1).map_or_else(BatchEnd::default, |it| BatchEnd::after(&headers[it]));
    let mut stream = BodyEncoder::new(CodecSegment { after: published, start: before.cursor });
    for (header, body) in headers.iter().zip(transactions.chunks(BATCH)).take(through).skip(after) {
        body.iter().for_each(|transaction| _ = stream.push(header, transaction.clone()).unwrap());
    }
    let entry = compose(&before, &[], &stream).unwrap();
    (entry.watermarks, entry.body)
}

/// A first entry with all the headers, and then one for each of these.
fn chain_of_bodies(bodies: impl FnOnce(Watermarks) -> Vec<(Watermarks, Bytes)>) -> Chain {
    let no_stream = BodyEncoder::new(CodecSegment::default());
    let first = compose(&Watermarks::default(), &honest().headers, &no_stream).unwrap();
    let rest = bodies(first.watermarks).into_iter();
    let rest = rest.map(|(watermarks, body)| Payload { headers: Vec::new(), watermarks, body });
    chain_of([first].into_iter().chain(rest).map(|entry| entry.encode()))
}

/// The first wrong batch that an audit finds from the snapshot after batch 2.
fn wrong_from_snapshot(chain: &mut Chain, last: Option<u64>) -> Option<InvalidBatch> {
    let mut audit = Audit::start_near(chain, &store_of(&honest(), [2]), last.map(BatchNumber)).unwrap();
    while Some(audit.summary().batches) != last {
        match audit.step() {
            Ok(Some(_)) => {}
            Ok(None) => break,
            Err(Error::Wrong(invalid)) => return Some(invalid),
            Err(error) => panic!("{error}"),
        }
    }
    None
}

#[test]
fn a_false_start_of_a_segment_hides_no_wrong_body_from_those_who_start_there() {
    let mut chain = chain_of_bodies(|anchoring| {
        let first = fresh_segment(anchoring, 0, 1);
        let (mut watermarks, second) = fresh_segment(first.0, 1, 2);
        let mut garbage = Vec::new();
        Frame { opens_segment: false, is_annex: false, block: b"garbage" }.write(&mut garbage);
        watermarks.cursor = watermarks.cursor.past(&garbage);
        let (watermarks, rest) = fresh_segment(watermarks, 2, 4);
        vec![first, (watermarks, [&second[..], &garbage, &rest].concat().into())]
    });
    let invalid = InvalidBatch { batch: BatchNumber(3), defect: Defect::Undecodable };
    assert!(matches!(audit(&mut chain), Err(Error::Wrong(found)) if found == invalid));
    let found = [Some(3), Some(4), None].map(|last| wrong_from_snapshot(&mut chain, last));
    let is_final = [2, 3, 4].map(|batch| confirm_published(&mut chain, BatchNumber(batch)).is_ok());
    assert_eq!((found, is_final), ([Some(invalid); 3], [true, false, false]));
    assert_ranges_agree(&chain, &store_of(&honest(), 1..=3), "a false start");
}

#[test]
fn a_body_that_the_watermarks_leave_out_makes_its_own_batch_wrong() {
    // Were batch 4 the first to be wrong, a second stream could lead those who start at a snapshot past its fault.
    let mut chain = chain_of_bodies(|anchoring| {
        let first = fresh_segment(anchoring, 0, 1);
        let (truth, unclaimed) = fresh_segment(first.0, 1, 3);
        let hiding = Watermarks { cursor: truth.cursor, ..first.0 };
        vec![first, (hiding, unclaimed), fresh_segment(hiding, 1, 4)]
    });
    let invalid = InvalidBatch { batch: BatchNumber(2), defect: Defect::FalseWatermarks(Height(3)) };
    assert_eq!(wrong_from_snapshot(&mut chain, Some(4)), Some(invalid));
    assert!(matches!(audit(&mut chain), Err(Error::Wrong(found)) if found == invalid));
}

/// Bodies in short segments, now and then out of turn or after garbage, under watermarks that now and then lie.
fn random_bodies(mut truth: Watermarks, rng: &mut ChaCha8Rng) -> Vec<(Watermarks, Bytes)> {
    let (mut entries, mut seen, mut done) = (Vec::new(), vec![truth], 0);
    while done < 4 {
        let mut body = Vec::new();
        if rng.random_ratio(1, 12) {
            Frame { opens_segment: rng.random(), is_annex: false, block: b"garbage" }.write(&mut body);
            truth.cursor = truth.cursor.past(&body);
        }
        while done < 4 && rng.random_ratio(3, 5) {
            let after = if rng.random_ratio(1, 8) { rng.random_range(0..4) } else { done };
            done = rng.random_range(after + 1..=after + 2).min(4);
            let (watermarks, bytes) = fresh_segment(truth, after, done);
            truth = watermarks;
            seen.push(truth);
            body.extend(bytes);
        }
        let (mut claim, other) = (truth, seen[rng.random_range(0..seen.len())]);
        match rng.random_range(0..16) {
            0 => claim.published = other.published,
            1 => claim.segment = other.segment,
            2 => claim.segment.start.offset += rng.random_range(0..3000),
            3 => claim.segment.after.batch.0 = rng.random_range(0..6),
            _ => {}
        }
        entries.push((claim, body.into()));
    }
    entries
}

#[test]
fn whatever_is_wrong_after_a_snapshot_is_found_from_it() {
    let (mut rng, store, mut caught) = (ChaCha8Rng::seed_from_u64(1), store_of(&honest(), 1..=3), 0);
    for round in 0..100 {
        let mut chain = chain_of_bodies(|anchoring| random_bodies(anchoring, &mut rng));
        assert_ranges_agree(&chain, &store, &format!("round {round}"));
        let invalid = match audit(&mut chain) {
            Err(Error::Wrong(invalid)) if invalid.batch.0 <= 2 => continue,
            Err(Error::Wrong(invalid)) => Some(invalid),
            _ => None,
        };
        assert_eq!(wrong_from_snapshot(&mut chain, None), invalid, "round {round}");
        if let Some(InvalidBatch { batch, .. }) = invalid {
            assert!(confirm_published(&mut chain, batch).is_err(), "round {round}");
            caught += 1;
        }
    }
    assert!(caught >= 10, "only {caught} were caught");
}

/// An entry that anchors the first batch, and has none of its body.
fn first_header_alone() -> Payload {
    compose(&Watermarks::default(), &honest().headers[..1], &BodyEncoder::new(CodecSegment::default()))
        .unwrap()
}

#[test]
fn empty_frames_cannot_stand_in_for_a_withheld_body() {
    let (mut entry, mut body) = (first_header_alone(), Vec::new());
    Frame { opens_segment: true, is_annex: false, block: &keelhaul_codec::Encoder::new().encode(&[]) }
        .write(&mut body);
    entry.watermarks.cursor = entry.watermarks.cursor.past(&body);
    entry.body = body.into();
    let invalid = InvalidBatch { batch: BatchNumber(1), defect: Defect::Undecodable };
    assert!(matches!(audit(&mut chain_of([entry.encode()])), Err(Error::Wrong(found)) if found == invalid));
}

#[test]
fn a_claim_that_is_not_final_hides_no_withheld_body() {
    let anchoring = first_header_alone();
    let mut chain = chain_of([anchoring.encode()]);
    (0..20).for_each(|_| chain.tick());
    let watermarks = Watermarks { published: anchoring.watermarks.anchored, ..anchoring.watermarks };
    let (tip, claim) = (chain.head().tip(), Payload { headers: Vec::new(), watermarks, body: Bytes::new() });
    chain.append(Append { height: tip.height.next(), parent: tip.hash, payload: claim.encode() }).unwrap();
    (0..2).for_each(|_| chain.tick());
    assert_eq!(audit(&mut chain).unwrap().0.withheld_batch, Some(BatchNumber(1)));
}

#[test]
fn a_verdict_halts_the_venue_though_the_halt_key_is_replaced_before_a_poster_reads_it() {
    let forged = with_third_header(|header| header.root[0] ^= 1);
    let mut stage = stage_with_referee(honest(), chain_of(forged.iter().map(Payload::encode)));
    let (id, keys, new_key) = (node(Role::Referee, 0), HaltKeys::from(HALT_KEY), HaltKey([10; 32]));
    let disk = Box::new(keelhaul_disk::SimulatedDisk::new());
    stage.world.start(id, Referee::new(id, &stage.topology, keys.clone(), disk));
    assert_eq!(challenge(&mut stage, 3).wrong, Some(BatchNumber(3)));

    keys.replace(new_key, None);
    let proposed = Rc::new(RefCell::new(Vec::new()));
    let seen = proposed.clone();
    stage.world.set_filter(move |_, _, message| {
        if let Message::Log(LogMessage::ProposeHalt(order)) = message {
            seen.borrow_mut().push(*order);
        }
        Delivery::Pass
    });
    stage.start_poster(0);
    stage.run_for(SLOT * 3);
    assert!(proposed.borrow().contains(&new_key.sign(BatchNumber(3))));
    assert_eq!(
        stage.chain().head().notes,
        4,
        "besides the archives' key, the challenge has one verdict for each key"
    );
}

#[test]
fn what_follows_a_level_that_this_release_does_not_know_is_neither_passed_nor_called_wrong() {
    let level = FeatureLevel(FeatureLevel::SUPPORTED.0 + 1);
    let raise = Transaction { by: BrokerId::VENUE, operation: Operation::SetFeatureLevel { level } };
    // The root is not the one that this release would find, as if the new level had changed a result.
    let mut entries = with_third_batch_restated(|body| body[9] = raise);
    // Nor can this release decode anything after the frame that raises the level.
    let (_, readable) = Frame::read(&entries[2].body).unwrap().unwrap();
    let mut body = entries[2].body[..readable].to_vec();
    assert!(body.len() < entries[2].body.len(), "a change of level ends its frame");
    body.extend([0xff; 9]);
    entries[2].watermarks.cursor = entries[1].watermarks.cursor.past(&body);
    entries[2].body = body.into();

    let mut chain = chain_of(entries[..3].iter().map(Payload::encode));
    assert!(matches!(audit(&mut chain), Err(Error::TooOld(too_old)) if too_old.0 == level));
    let mut stage = stage_with_referee(honest(), chain);
    assert_eq!(challenge(&mut stage, 2).wrong, None);
    stage.chain().post(Author::Public, Notice::Challenge(BatchNumber(3)).encode(), 0).unwrap();
    stage.world.run_for(SLOT * 5);
    assert!(stage.world.take_failures().is_empty(), "a challenge must not stop the referee");
    assert_eq!(stage.chain().verdict(BatchNumber(3)).unwrap(), None);
    assert!(stage.world.report(node(Role::Referee, 0)).unwrap().not_ready.unwrap().contains("level"));
    start_referee(&mut stage);
    assert_eq!(challenge(&mut stage, 1).wrong, None);
}

#[test]
fn a_bad_header_does_not_hide_an_earlier_batch_whose_body_comes_later() {
    let mut history = honest();
    history.headers[0].results_hash[0] ^= 1;
    let first = entries_of(&history).remove(0);
    let anchoring = Watermarks {
        anchored: first.watermarks.anchored,
        header_hash: first.watermarks.header_hash,
        ..Watermarks::default()
    };
    let header_only = Payload { watermarks: anchoring, body: Bytes::new(), ..first.clone() };
    let body_only = Payload { headers: Vec::new(), ..first };
    let mut chain = chain_of([&header_only, &header_only, &body_only].map(Payload::encode));
    let invalid = InvalidBatch { batch: BatchNumber(1), defect: Defect::Results };
    assert!(matches!(audit(&mut chain), Err(Error::Wrong(found)) if found == invalid));
}

#[test]
fn a_batch_is_not_published_just_because_the_venue_says_so() {
    let entries = with_entries(|entries| {
        entries.truncate(3);
        entries[2].body = Bytes::new();
        entries[2].watermarks.cursor = entries[1].watermarks.cursor;
    });
    let mut chain = chain_of(entries.iter().map(Payload::encode));
    assert!(chain.anchored_header(BatchNumber(3)).unwrap().unwrap().is_final, "the watermarks claim it");
    assert!(confirm_published(&mut chain, BatchNumber(2)).is_ok());
    assert!(matches!(confirm_published(&mut chain, BatchNumber(3)), Err(Error::Wrong(_))));
}

#[test]
fn garbage_on_the_ledger_gives_a_verdict_and_never_other_transactions() {
    let history = honest();
    let sound = entries_of(&history);
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let store = store_of(&history, 1..=3);
    let mut caught = 0;
    for round in 0..150 {
        let mut entries = sound.clone();
        let victim = rng.random_range(0..entries.len());
        let mut payloads: Vec<Bytes> = entries.iter().map(Payload::encode).collect();
        if round % 2 == 0 {
            payloads[victim] = mutate(&payloads[victim], &mut rng);
        } else {
            // With the marks made to fit, the damage gets as far as the decoder.
            entries[victim].body = mutate(&entries[victim].body, &mut rng);
            let mut cursor = Watermarks::default().cursor;
            for (entry, payload) in entries.iter_mut().zip(&mut payloads) {
                cursor = cursor.past(&entry.body);
                entry.watermarks.cursor = cursor;
                *payload = entry.encode();
            }
        }
        let mut chain = chain_of(payloads);
        assert_ranges_agree(&chain, &store, &format!("round {round}"));
        match audit(&mut chain) {
            Ok((_, transactions)) => assert!(transactions == history.transactions, "round {round}"),
            Err(Error::Wrong(invalid)) => {
                assert!(invalid.batch.0 > victim as u64, "round {round} blames a sound batch: {invalid}");
                caught += 1;
            }
            Err(error) => panic!("round {round}: {error}"),
        }
    }
    assert!(caught > 140, "only {caught} were caught");
}

fn mutate(bytes: &[u8], rng: &mut ChaCha8Rng) -> Bytes {
    let mut bytes = bytes.to_vec();
    // Half of the damage goes to the front, where the structure is.
    let reach = if rng.random() { bytes.len().min(250) } else { bytes.len() };
    let at = rng.random_range(0..reach);
    match rng.random_range(0..4) {
        0 => bytes[at] ^= 1 << rng.random_range(0..8),
        1 => bytes.truncate(at),
        2 => drop(bytes.splice(at..at, [0xff; 9])),
        _ => rng.fill(&mut bytes[at..]),
    }
    bytes.into()
}

#[test]
fn a_false_challenge_waits_for_its_batch_and_changes_nothing() {
    let mut stage = stage_with_referee(History::new(traffic(5, 2000), repeat(40)), Chain::default());
    stage.world.set_filter(|_, _, message| {
        assert!(!matches!(message, Message::Log(_)), "a poster proposed {message:?}");
        Delivery::Pass
    });
    stage.start_poster(0);
    let forged = Verdict {
        batch: BatchNumber(1),
        wrong: Some(BatchNumber(1)),
        reason: "I say so".into(),
        halt: None,
        last_good: None,
    };
    stage.chain().post(Author::Public, Notice::Verdict(forged).encode(), 0).unwrap();
    assert_eq!(challenge(&mut stage, 8).wrong, None);
    assert!(stage.chain().anchored_header(BatchNumber(8)).unwrap().unwrap().is_final);
    start_referee(&mut stage);
    assert_eq!(challenge(&mut stage, 9).wrong, None);
    assert_settles(&mut stage, "after false challenges");
    assert_eq!(stage.chain().head().notes, 6, "besides the archives' key, each challenge has one verdict");
}

#[test]
fn an_upheld_challenge_stops_the_posting_and_halts_the_venue() {
    let mut history = History::new(traffic(6, 2000), repeat(10));
    history.headers[2].results_hash[0] ^= 1;
    for index in 3..history.headers.len() {
        history.headers[index].parent = history.headers[index - 1].hash();
    }
    let mut stage = stage_with_referee(history, Chain::default());
    let proposed = Rc::new(RefCell::new(Vec::new()));
    let seen = proposed.clone();
    stage.world.set_filter(move |_, _, message| {
        if let Message::Log(LogMessage::ProposeHalt(order)) = message {
            assert_eq!(*order, HALT_KEY.sign(order.batch));
            seen.borrow_mut().push(Command::Halt(order.batch));
        }
        Delivery::Pass
    });
    stage.start_poster(0);
    assert_eq!(challenge(&mut stage, 3).wrong, Some(BatchNumber(3)));
    let tip = stage.chain().head().tip();
    stage.run_for(SLOT * 2);
    assert_eq!(proposed.take().last(), Some(&Command::Halt(BatchNumber(3))));

    stage.start_poster(0);
    stage.run_for(SLOT * 2);
    assert_eq!(stage.chain().head().tip(), tip, "a restarted poster posts no more either");
    assert!(!proposed.take().is_empty());

    stage.world.set_network_conditions(NetworkConditions::RELIABLE);
    let progress = Progress { halted: Some(BatchNumber(3)), ..Progress::default() };
    let progress = Message::Results(ResultMessage::Progress(progress));
    stage.world.send(node(Role::Resolver, 0), node(Role::Poster, 0), progress);
    stage.run_for(SLOT);
    proposed.take();
    stage.run_for(SLOT);
    assert!(proposed.take().is_empty(), "the halt is in, and is proposed no more");
}
