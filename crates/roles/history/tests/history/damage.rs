//! Each kind of file in the store is harmed in each way. No answer is ever wrong, and the file is made again unasked.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use keelhaul_clearing::{AccountId, Seq};
use keelhaul_protocol::{
    archive::{Lookup, LookupResult},
    history::Statement,
    log::Reference,
};
use keelhaul_store::{Call, Fault, Store};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    book,
    rig::{Rig, SLOT},
    statement, whole,
};

const FOLDERS: [&str; 6] =
    ["transactions", "legs", "index/manifests", "index/lines", "index/references", "index/brokers"];
/// Long enough for the checker to come round.
const A_WHILE: Duration = Duration::from_secs(8);
/// The second copies of the index's manifests.
const COPIES: &str = "backup/0/manifests";

/// A store that holds merged runs and others.
fn stored_venue(seed: u64) -> Rig {
    let mut rig = Rig::new(book(seed, 1_900, &mut ChaCha8Rng::seed_from_u64(seed)), 1);
    rig.execute(u32::MAX.into());
    rig.run_for(10 * SLOT);
    rig
}

/// What is set aside is given only if that folder is asked for.
fn objects(rig: &Rig, folder: &str) -> BTreeMap<String, Bytes> {
    let listed = rig.store.list(folder).unwrap().into_iter();
    let listed =
        listed.filter(|object| !folder.is_empty() || !object.key.starts_with("set-aside/0/transactions/"));
    listed.map(|object| (object.key.clone(), rig.store.get(&object.key).unwrap())).collect()
}

/// Asks for a statement and for each stream's last number. It returns how many went unanswered.
fn ask_around(rig: &mut Rig, expected: &Statement) -> usize {
    let found = statement(rig, 0, whole(AccountId(1), rig.book.end()));
    assert!(found.as_ref().is_none_or(|found| found == expected));
    let mut silences = usize::from(found.is_none());
    for (stream, seqs) in rig.book.streams.clone().into_iter().take(4) {
        let end = (seqs.len() as u64 + 1, seqs[seqs.len() - 1]);
        assert!(crate::recall(rig, 0, &stream).is_none_or(|found| found == end));
        let reference = Reference::Stream(stream, seqs.len() as u64);
        match rig.ask(0, &Lookup::Reference { reference, min_seq: rig.book.end() }) {
            Some(LookupResult::Reference(found)) => assert_eq!(found.as_ref(), seqs.last()),
            _ => silences += 1,
        }
    }
    silences
}

#[test]
fn any_file_that_is_harmed_is_made_again_and_meanwhile_gives_no_wrong_answer() {
    let (mut rig, rng) = (stored_venue(1), &mut ChaCha8Rng::seed_from_u64(1));
    let end = rig.book.end();
    let (intact, expected) = (objects(&rig, ""), statement(&mut rig, 0, whole(AccountId(1), end)).unwrap());
    for folder in FOLDERS {
        let keys: Vec<_> = objects(&rig, folder).into_keys().collect();
        for harm in ["flip", "flip near the end", "truncate", "delete", "copy", "swap", "bad sector"] {
            for is_asked in [false, true] {
                let [key, other] = keys.choose_multiple_array(rng).unwrap();
                println!("{harm} of {key}, asked: {is_asked}");
                let mut left = intact[&key].to_vec();
                let size = left.len();
                match harm {
                    "flip" => left[rng.random_range(0..size)] ^= 1 << rng.random_range(0..8),
                    "flip near the end" => left[size - rng.random_range(1..size.min(400))] ^= 1,
                    "truncate" => left.truncate(rng.random_range(0..size)),
                    _ => left = intact[&other].to_vec(),
                }
                rig.store.put(&key, left.into()).unwrap();
                match harm {
                    "delete" => rig.store.delete(&key).unwrap(),
                    "bad sector" => rig.store.make_unreadable(&key),
                    "swap" => rig.store.put(&other, intact[&key].clone()).unwrap(),
                    _ => {}
                }
                if is_asked {
                    rig.historians[0] = rig.start(0);
                    ask_around(&mut rig, &expected);
                }
                rig.run_for(A_WHILE);
                let found = objects(&rig, "");
                let differing =
                    intact.keys().chain(found.keys()).find(|key| found.get(*key) != intact.get(*key));
                assert_eq!(differing, None);
                assert_eq!(ask_around(&mut rig, &expected), 0);
            }
        }
    }
}

#[test]
fn a_file_of_transactions_that_is_harmed_together_with_the_index_is_made_again() {
    let mut rig = stored_venue(1);
    let intact = objects(&rig, "");
    objects(&rig, "index").keys().for_each(|key| rig.store.delete(key).unwrap());
    let keys: Vec<_> = objects(&rig, "transactions").into_keys().collect();
    rig.store.put(&keys[1], "rubbish".into()).unwrap();
    rig.store.delete(&keys[3]).unwrap();
    rig.run_for(A_WHILE);
    assert!(objects(&rig, "") == intact);
    assert_eq!(Vec::from_iter(objects(&rig, "set-aside").into_values()), ["rubbish"]);
}

#[test]
fn a_file_counts_as_safely_stored_only_while_it_can_be_read() {
    let mut rig = Rig::new(book(1, 1_900, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    rig.execute(u32::MAX.into());
    let end = rig.book.end();
    for (is_refused, stored, safe) in
        [(true, Seq(0), Seq(0)), (false, end, end), (true, end, Seq(0)), (false, end, end)]
    {
        rig.store.fail_when(move |call, key| {
            (is_refused && call == Call::Read && key.starts_with("transactions")).then_some(Fault::Refused)
        });
        rig.run_for(A_WHILE);
        assert_eq!((rig.historians[0].stored(), rig.historians[0].safely_stored()), (stored, safe));
        assert_eq!(rig.metric(0, "history_unchecked_files") > 0, is_refused);
        assert_eq!(rig.metric(0, "history_damage_total") + rig.metric(0, "history_lost_files"), 0);
    }
}

#[test]
fn an_old_file_is_made_again_while_the_store_grows_faster_than_it_is_checked() {
    let mut rig = Rig::new(book(1, 6_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    let trade = |rig: &mut Rig, slots| {
        for _ in 0..slots {
            rig.execute(1);
            rig.run_for(SLOT);
        }
    };
    trade(&mut rig, 20);
    let (key, intact) = objects(&rig, "transactions").pop_first().unwrap();
    rig.store.delete(&key).unwrap();
    trade(&mut rig, 100);
    assert!(rig.executed < rig.book.end(), "the store has stopped growing");
    assert_eq!(rig.store.get(&key).ok(), Some(intact));
}

#[test]
fn a_merged_run_that_is_deleted_before_its_maker_has_seen_it_is_merged_again() {
    let mut rig = Rig::new(book(1, 1_900, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    rig.execute(u32::MAX.into());
    let merged = loop {
        rig.tick();
        let keys = objects(&rig, "index/manifests").into_keys();
        if let Some(key) = keys.filter(|key| key.contains("/0000000000000001-")).nth(1) {
            break key;
        }
    };
    rig.store.delete(&merged).unwrap();
    rig.run_for(A_WHILE);
    assert!(objects(&rig, "") == objects(&stored_venue(1), ""));
}

#[test]
fn a_file_of_transactions_that_the_archive_has_pruned_is_reported_lost_until_it_is_put_back() {
    let mut rig = stored_venue(1);
    rig.pruned = rig.executed;
    let (key, intact) = objects(&rig, "transactions").pop_first().unwrap();
    rig.store.delete(&key).unwrap();
    rig.run_for(A_WHILE);
    assert_eq!(["history_damage_total", "history_lost_files"].map(|name| rig.metric(0, name)), [1, 1]);
    rig.store.put(&key, intact).unwrap();
    rig.run_for(A_WHILE);
    assert_eq!(rig.metric(0, "history_lost_files"), 0);
}

/// A venue that has pruned what it stored, and has then lost its second file of transactions and its index.
fn with_an_old_hole_and_no_index(is_deleted: bool) -> (Rig, String, Bytes) {
    let mut rig = Rig::new(book(1, 6_000, &mut ChaCha8Rng::seed_from_u64(1)), 2);
    rig.execute(1_900);
    rig.run_for(10 * SLOT);
    rig.pruned = rig.executed;
    let (key, intact) = objects(&rig, "transactions").into_iter().nth(1).unwrap();
    if is_deleted { rig.store.delete(&key) } else { rig.store.put(&key, "rubbish".into()) }.unwrap();
    objects(&rig, "index").keys().for_each(|key| rig.store.delete(key).unwrap());
    (rig, key, intact)
}

fn lose_the_copies(rig: &Rig) {
    objects(rig, COPIES).keys().for_each(|key| rig.store.delete(key).unwrap());
}

#[test]
fn the_backup_has_a_copy_of_each_manifest_and_of_no_other() {
    let mut rig = stored_venue(1);
    let (names, copies) = (
        |it: BTreeMap<String, _>| {
            Vec::from_iter(it.keys().map(|key| key.rsplit('/').next().map(str::to_owned)))
        },
        objects(&rig, COPIES),
    );
    assert_eq!(names(copies.clone()), names(objects(&rig, "index/manifests")));
    copies.keys().for_each(|key| rig.store.put(key, "rubbish".into()).unwrap());
    rig.run_for(A_WHILE);
    assert!(objects(&rig, COPIES) == copies);

    // A new generation's backup has none, and cannot wait for the checker to come round.
    lose_the_copies(&rig);
    rig.historians[0] = rig.start(0);
    rig.run_for(2 * SLOT);
    assert!(objects(&rig, COPIES) == copies);
}

#[test]
fn storing_goes_on_past_an_old_hole_though_the_index_is_lost_and_all_is_mended_when_the_file_is_back() {
    let mut unharmed = Rig::new(book(1, 6_000, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    unharmed.execute(u32::MAX.into());
    unharmed.run_for(A_WHILE);
    let end = unharmed.book.end();
    let expected = statement(&mut unharmed, 0, whole(AccountId(1), end)).unwrap();
    for (is_deleted, has_seen_index) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut rig, key, intact) = with_an_old_hole_and_no_index(is_deleted);
        match has_seen_index {
            true => lose_the_copies(&rig),
            false => rig.historians = vec![rig.start(0), rig.start(1)],
        }
        rig.execute(u32::MAX.into());
        rig.run_for(A_WHILE);
        rig.historians = vec![rig.start(0), rig.start(1)];
        rig.run_for(2 * A_WHILE);
        assert_eq!(["history_stored_seq", "history_lost_files"].map(|name| rig.metric(0, name)), [end.0, 1]);
        assert!(rig.metric(0, "history_index_runs") < 8, "the later runs are merged");
        assert!(ask_around(&mut rig, &expected) > 0);

        rig.store.put(&key, intact).unwrap();
        rig.run_for(4 * A_WHILE);
        assert_eq!(ask_around(&mut rig, &expected), 0);
        assert_eq!(rig.seqs_in("legs"), unharmed.seqs_in("legs"));
    }
}

/// Only that answer sends an export to the base ledger.
#[test]
fn the_transactions_of_a_lost_file_are_said_to_be_pruned_until_it_is_back() {
    let with_an_index = |is_deleted| {
        let mut rig = stored_venue(1);
        rig.pruned = rig.executed;
        let (key, intact) = objects(&rig, "transactions").into_iter().nth(1).unwrap();
        if is_deleted { rig.store.delete(&key) } else { rig.store.put(&key, "rubbish".into()) }.unwrap();
        (rig, key, intact)
    };
    for lose in [with_an_old_hole_and_no_index, with_an_index] {
        for is_deleted in [false, true] {
            let (mut rig, key, intact) = lose(is_deleted);
            rig.run_for(A_WHILE);
            let first_of = |key: &String| Seq(key.rsplit(['/', '.']).nth(1).unwrap().parse().unwrap());
            let from = first_of(&key);
            let next =
                objects(&rig, "transactions").into_iter().map(|it| first_of(&it.0)).find(|&it| it > from);
            let read = |rig: &mut Rig, from| {
                rig.ask(0, &Lookup::Entries { from, limit: 1, min_seq: from, repeater: None })
            };
            let found = read(&mut rig, from);
            assert!(matches!(found, Some(LookupResult::Pruned(kept)) if Some(kept) == next), "{found:?}");
            assert!(matches!(read(&mut rig, next.unwrap()), Some(LookupResult::Entries(_))));
            assert!(matches!(read(&mut rig, Seq(1)), Some(LookupResult::Entries(_))));
            rig.store.put(&key, intact).unwrap();
            assert!(matches!(read(&mut rig, from), Some(LookupResult::Entries(_))));
        }
    }
}

#[test]
fn a_historian_that_starts_before_an_old_hole_and_has_no_index_is_not_ready_until_the_file_is_back() {
    let is_ready = |rig: &Rig| rig.historians[0].report(keelhaul_protocol::Report::healthy()).is_ready();
    for is_deleted in [false, true] {
        let (mut rig, key, intact) = with_an_old_hole_and_no_index(is_deleted);
        lose_the_copies(&rig);
        rig.historians = vec![rig.start(0)];
        rig.run_for(A_WHILE);
        assert!(!is_ready(&rig));
        rig.store.put(&key, intact).unwrap();
        rig.run_for(A_WHILE);
        assert!(is_ready(&rig) && rig.metric(0, "history_stored_seq") == rig.executed.0);
    }
}

#[test]
#[should_panic(expected = "storing waits at the hole")]
fn known_issue_storing_goes_on_past_an_old_hole_though_the_backup_is_lost_too_and_no_historian_saw_the_index()
{
    let (mut rig, ..) = with_an_old_hole_and_no_index(true);
    lose_the_copies(&rig);
    rig.historians = vec![rig.start(0), rig.start(1)];
    rig.execute(u32::MAX.into());
    rig.run_for(2 * A_WHILE);
    assert_eq!(rig.metric(0, "history_stored_seq"), rig.executed.0, "storing waits at the hole");
}

#[test]
fn a_store_of_another_history_stops_the_historian_before_it_answers_or_writes() {
    let (mut rig, other) = (stored_venue(1), stored_venue(3));
    rig.store = other.store;
    let (before, mut historian) = (objects(&rig, ""), rig.start(0));
    let question = Lookup::Statement(whole(AccountId(1), rig.book.end()));
    let failure = (1..1000).map(Duration::from_millis).find_map(|now| {
        historian.ask((crate::rig::GATEWAY, 1), question.clone(), now);
        historian.advance(rig.book.end(), Some, now);
        historian.feed(rig.book.bundles_from(historian.wanted()?).to_vec()).err()
    });
    assert!(failure.unwrap().to_string().contains("of another history"));
    assert!(historian.take_answers().is_empty() && objects(&rig, "") == before);
}
