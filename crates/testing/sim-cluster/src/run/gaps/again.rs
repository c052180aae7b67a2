//! Recoveries that are interrupted or repeated, and losses that come on top of a gap.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
};

use bytes::Bytes;
use keelhaul_archive::Remains;
use keelhaul_audit::LedgerSource;
use keelhaul_ledger_format::Memo;
use keelhaul_protocol::{
    Hash,
    keys::KeyGrant,
    ledger,
    log::StreamId,
    results::{Read, ReadResult, Standing},
};
use keelhaul_store::{MemoryStore, Owner, VenueStore};

use super::*;

const KEY: Hash = [7; 32];

/// A store that takes only so many more changes.
struct Dying(MemoryStore, AtomicI64);

impl Dying {
    fn spend(&self) -> io::Result<&MemoryStore> {
        (self.1.fetch_sub(1, Ordering::Relaxed) > 0).then_some(&self.0).ok_or(io::ErrorKind::TimedOut.into())
    }
}

impl Store for Dying {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.spend()?.put(key, bytes)
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.spend()?.create(key, bytes)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.spend()?.delete(key)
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

    fn is_simulated(&self) -> bool {
        true
    }
}

fn stream() -> StreamId {
    StreamId { broker: BrokerId::VENUE, name: "desk".to_owned() }
}

impl Run {
    /// Adds a key and revokes it, opens a stream, and loses every disk once that is final.
    fn stricken() -> Result<Self, Violation> {
        let mut run = quiet_venue()?;
        run.set_key(Some(KeyGrant::full(BrokerId(1))))?;
        run.set_key(None)?;
        let reference = Some(Reference::Stream(stream(), 1));
        assert!(run.send(&[Submission { reference, ..run.requests(0..1).remove(0) }])[0].is_ok());
        run.await_finality()?;
        run.strike(Loss::Everything)?;
        Ok(run)
    }

    fn set_key(&mut self, grant: Option<KeyGrant>) -> Result<(), Violation> {
        self.cluster.call_and_wait(Call::SetKey { key: KEY, grant, author: crate::cluster::venue_key() })?;
        self.pass(Duration::from_secs(1))
    }

    fn lose(&self, folders: &[&str]) {
        folders.iter().for_each(|folder| self.delete(&self.objects(folder)));
    }

    fn copy_of_revocation(&self) -> String {
        self.objects("keys").into_iter().find(|it| it.key.ends_with(".revoked")).unwrap().key
    }

    /// Does so as a poster would.
    pub(super) fn leave_memo(&mut self, memo: Memo) {
        for replica in self.cluster.of(Role::Ledger) {
            let request = ledger::Request::Memo(memo.seal(&crate::cluster::MEMO_KEY));
            self.cluster.ask_ledger(replica, ledger::Author::Venue, request);
        }
        self.cluster.world.run_for(Duration::from_secs(1));
    }

    fn refusal(&mut self) -> String {
        self.with_sources(&[], |sources| {
            keelhaul_recovery::rehearse(sources).report.refusal.unwrap_or_default()
        })
    }

    /// Unless it needs more changes to the store than these, gives the number that the stream then expects at least.
    fn recover_within(&mut self, change_count: i64) -> Option<u64> {
        let objects = Arc::new(Dying(self.cluster.store.clone(), change_count.into()));
        let store =
            VenueStore::new(objects, Owner { venue: "simulated".into(), generation: 0, key: [0; 32] });
        let (recovered, _) = self.with_sources(&[], |sources| {
            sources.store = store.clone();
            let rehearsal = keelhaul_recovery::rehearse(sources);
            keelhaul_recovery::recover(sources, rehearsal).ok()
        })?;
        let mut backup = Remains::of_backup(&store.of_generation(recovered.generation)).unwrap();
        Some(backup.load(recovered.start).unwrap().unwrap().1.stream_next(&stream()))
    }
}

#[test]
fn wherever_a_recovery_is_interrupted_the_next_knows_as_much() -> Result<(), Violation> {
    let mut run = Run::stricken()?;
    run.lose(&["backup", "transactions"]);
    let (remains, objects) = (run.cluster.store.clone(), run.objects(""));
    for change_count in 0.. {
        run.cluster.store = MemoryStore::default();
        objects.iter().for_each(|it| run.cluster.store.put(&it.key, remains.get(&it.key).unwrap()).unwrap());
        if run.recover_within(change_count).is_some() {
            break;
        }
        assert_eq!(run.recover_within(i64::MAX), Some(2), "after {change_count} changes");
    }
    Ok(())
}

#[test]
fn a_second_recovery_without_a_snapshot_knows_the_streams_that_the_first_found() -> Result<(), Violation> {
    let mut run = Run::stricken()?;
    for _ in 0..2 {
        run.lose(&["backup", "transactions"]);
        assert_eq!(run.recover_within(i64::MAX), Some(2));
    }
    Ok(())
}

#[test]
fn a_second_recovery_without_a_snapshot_knows_how_many_keys_were_revoked() -> Result<(), Violation> {
    let mut run = Run::stricken()?;
    run.recover_within(i64::MAX).unwrap();
    run.cluster.store.delete(&run.copy_of_revocation()).unwrap();
    run.lose(&["backup/1/snapshots", "transactions"]);
    assert!(run.refusal().contains("only 0 of the 1 keys"));
    Ok(())
}

#[test]
fn a_revocation_whose_only_copy_is_unreadable_or_damaged_is_not_passed_over() -> Result<(), Violation> {
    let mut run = Run::stricken()?;
    let (copy, store) = (run.copy_of_revocation(), run.cluster.store.clone());
    store.make_unreadable(&copy);
    assert_eq!(run.refusal(), "", "the backup has it");
    run.lose(&["backup", "transactions"]);
    assert!(run.refusal().contains(&copy));
    store.put(&copy, "rubbish".into()).unwrap();
    assert!(run.refusal().contains(&copy));
    Ok(())
}

#[test]
fn a_lost_revocation_shows_if_only_the_base_ledger_is_left_from_after_it() -> Result<(), Violation> {
    let mut run = Run::stricken()?;
    run.lose(&["backup", "transactions", "legs", "index"]);
    assert_eq!(run.refusal(), "", "no revocation is lost");
    run.cluster.store.delete(&run.copy_of_revocation()).unwrap();
    assert!(run.refusal().contains("only 0 of the 1 keys"));
    Ok(())
}

#[test]
fn a_lost_revocation_shows_though_no_transaction_followed_it() -> Result<(), Violation> {
    let mut run = quiet_venue()?;
    run.set_key(Some(KeyGrant::full(BrokerId(1))))?;
    assert!(run.send(&run.requests(0..1))[0].is_ok());
    run.await_finality()?;
    run.pass(Duration::from_secs(2))?;
    let before = run.objects("backup");
    run.set_key(None)?;
    run.strike(Loss::Everything)?;
    run.cluster.store.delete(&run.copy_of_revocation()).unwrap();
    run.delete(&Vec::from_iter(run.objects("backup").into_iter().filter(|it| !before.contains(it))));
    assert!(run.refusal().contains("only 0 of the 1 keys"));
    Ok(())
}

/// While the posters are down, no memo shows it.
#[test]
fn without_memos_each_other_witness_shows_a_lost_revocation_by_itself() -> Result<(), Violation> {
    let witnesses = ["backup", "transactions", "keys", "generations"];
    for witness in witnesses {
        let mut run = quiet_venue()?;
        run.set_key(Some(KeyGrant::full(BrokerId(1))))?;
        run.set_key(None)?;
        assert!(run.send(&run.requests(0..1))[0].is_ok());
        run.await_finality()?;
        let (copy, hole) = (run.copy_of_revocation(), run.objects("backup/0/pieces"));
        let (grant, author) = (Some(KeyGrant::full(BrokerId(2))), crate::cluster::venue_key());
        run.cluster.call_and_wait(Call::SetKey { key: [8; 32], grant, author })?;
        assert!(run.send(&run.requests(1..2))[0].is_ok());
        run.await_finality()?;
        run.strike(Loss::Everything)?;
        if witness == "generations" {
            run.recover_within(i64::MAX).unwrap();
        }
        run.delete(&hole);
        run.cluster.store.delete(&copy).unwrap();
        run.lose(&Vec::from_iter(witnesses.into_iter().filter(|&it| it != witness)));
        let refusal = run.with_sources(&[], |sources| {
            sources.memo_key = Default::default();
            keelhaul_recovery::rehearse(sources).report.refusal.unwrap_or_default()
        });
        assert!(refusal.contains("only 0 of the 1 keys"), "{witness}: {refusal}");
    }
    Ok(())
}

#[test]
fn a_stream_that_only_the_base_ledger_has_is_told_from_a_new_one_after_any_recovery() -> Result<(), Violation>
{
    let mut run = Run::stricken()?;
    for round in 1..=2 {
        run.lose(&["backup", "snapshots", "transactions", "legs", "index", "generations"]);
        run.recover()?;
        let read = Call::Read { reader: BrokerId::VENUE, read: Read::Stream(stream(), None), min_seq: None };
        let found = run.cluster.call_and_wait(read)?;
        assert!(
            matches!(
                found,
                Reply::Found(_, ReadResult::Stream(Standing::Known { next: 2, is_in_doubt: true }))
            ),
            "{found:?}"
        );
        let answers = [stream(), StreamId { name: format!("new-{round}"), ..stream() }].map(|stream| {
            let other = run.requests(round..round + 1).remove(0);
            run.send(&[Submission { reference: Some(Reference::Stream(stream, 1)), ..other }])
                .remove(0)
                .map(drop)
        });
        assert_eq!(answers, [Err(Code::Unavailable), Ok(())]);
        run.await_finality()?;
        run.strike(Loss::Everything)?;
    }
    Ok(())
}

/// The key of the memos outlives a poster's other secrets.
#[test]
fn whoever_has_stolen_the_key_of_the_memos_cannot_stop_a_recovery() -> Result<(), Violation> {
    let mut run = Run::stricken()?;
    let body = Memo::Revoked(u64::MAX).seal(&crate::cluster::MEMO_KEY);
    let posted = run.cluster.ask(ledger::Request::Post { body: body.clone(), stamp: 0 }).unwrap();
    assert!(matches!(posted.reply, ledger::Reply::Posted(_)));
    let refused = run.cluster.ask(ledger::Request::Memo(body)).unwrap();
    assert_eq!(refused.reply, ledger::Reply::Rejected(ledger::Rejection::Forbidden));
    assert_eq!(run.refusal(), "");
    Ok(())
}

#[test]
fn false_memos_of_a_live_poster_cost_a_recovery_only_the_flag_and_only_once() -> Result<(), Violation> {
    let (seq, time) = (keelhaul_clearing::Seq(u64::MAX), Timestamp(u64::MAX));
    for count in [100_000, u64::MAX] {
        let mut run = Run::stricken()?;
        run.leave_memo(Memo::Revoked(count));
        run.leave_memo(Memo::Time(seq, time));
        run.lose(&["backup", "transactions"]);
        assert!(run.refusal().contains(&format!("only 1 of the {count} keys")));
        let (recovered, _) = run.with_sources(&[], |sources| {
            sources.accepts_lost_revocations = true;
            let rehearsal = keelhaul_recovery::rehearse(sources);
            keelhaul_recovery::recover(sources, rehearsal).unwrap()
        });
        let mut backup = Remains::of_backup(&run.cluster.venue_store().of_generation(1)).unwrap();
        let known = backup.load(recovered.start).unwrap().unwrap().1.revocation_count();
        assert!(known < 2_000, "{known} revocations were made up");
        assert_eq!(run.refusal(), "");

        run.leave_memo(Memo::Revoked(known + 1));
        assert!(run.refusal().contains(&format!("only {known} of the {} keys", known + 1)));
    }
    Ok(())
}

/// The ledger takes a memo that is like a recent one for a repeat.
#[test]
fn a_false_memo_that_was_dismissed_does_not_stand_in_for_a_later_true_one() -> Result<(), Violation> {
    let mut run = quiet_venue()?;
    run.set_key(Some(KeyGrant::full(BrokerId(1))))?;
    assert!(run.send(&run.requests(0..1))[0].is_ok());
    run.leave_memo(Memo::Revoked(1_025));
    run.lose_all_but(&[], &[])?;
    let (recovered, _) = run.with_sources(&[], |sources| {
        sources.accepts_lost_revocations = true;
        let rehearsal = keelhaul_recovery::rehearse(sources);
        keelhaul_recovery::recover(sources, rehearsal).unwrap()
    });
    run.cluster.generation = recovered.generation;
    run.start_anew(recovered);
    run.await_health()?;
    run.pass(Duration::from_secs(2))?;

    let before = run.objects("");
    run.set_key(None)?;
    assert!(run.send(&run.requests(1..2))[0].is_ok());
    run.lose_all_but(&before, &[""])?;
    assert!(run.refusal().contains("only 1024 of the 1025 keys"), "the key would work again");
    Ok(())
}

#[test]
#[should_panic(expected = "only 1 of the 2 keys")]
fn known_issue_a_false_memo_of_a_live_poster_does_not_make_a_recovery_refuse() {
    let mut run = Run::stricken().unwrap();
    run.leave_memo(Memo::Revoked(2));
    assert_eq!(run.refusal(), "");
}

/// A poster, the referee and a challenger each read all of it before they can go on.
#[test]
fn memos_do_not_lengthen_the_notice_board() -> Result<(), Violation> {
    let mut run = Run::stricken()?;
    let mut authors = Vec::new();
    run.cluster.read_notes(&mut |note| authors.push(note.author)).unwrap();
    assert!(!authors.contains(&ledger::Author::Venue));
    Ok(())
}

/// A venue that has lost every disk, and has a file in each table for each of its requests.
fn with_four_files() -> Result<Run, Violation> {
    let mut run = quiet_venue()?;
    for number in 0..4 {
        assert!(run.send(&run.requests(number..number + 1))[0].is_ok());
        run.pass(2 * run.cluster.scenario.topology.slot)?;
    }
    run.await_finality()?;
    run.strike(Loss::Everything)?;
    Ok(run)
}

/// The index has the true times of what the base ledger gave without any.
#[test]
fn an_index_that_ends_in_a_gap_is_not_taken_for_another_history() -> Result<(), Violation> {
    let mut run = with_four_files()?;
    run.lose(&["backup"]);
    run.delete(&run.objects("transactions")[2..3]);
    run.delete(&run.objects("index/manifests")[1..]);
    assert!(
        run.objects("index/manifests")[0].key.contains(&format!("0{}", 3 * REQUEST_SIZE)),
        "three were merged"
    );
    assert_eq!(run.recover()?.kept_through, 4 * REQUEST_SIZE);
    Ok(())
}

/// Nothing proves where the second file began, so the two are made again as one.
#[test]
fn a_damaged_file_of_legs_does_not_stay_beside_one_that_has_its_rows_too() -> Result<(), Violation> {
    let mut run = with_four_files()?;
    let damaged = run.objects("legs").remove(2).key;
    run.cluster.store.put(&damaged, "rubbish".into()).unwrap();
    run.delete(&run.objects("transactions")[1..3]);
    run.lose(&["index"]);
    run.recover()?;
    run.wait(|run| run.cluster.store.get(&damaged).is_ok_and(|it| it == "rubbish").then(|| "it stays".into()))
}

/// To make an old file again, a recovery executes all that came after it.
#[test]
fn in_a_long_history_an_old_file_is_made_again_only_once_its_run_is_gone() -> Result<(), Violation> {
    let forgetful = keelhaul_archive::Settings {
        history_bytes: 0,
        history_ms: 0,
        history_batches: 0,
        ..keelhaul_archive::Settings::small()
    };
    let mut run = quiet_venue_with(forgetful)?;
    for first in (0..1_120).step_by(40) {
        assert!(run.send(&run.requests(first..first + 40)).iter().all(Result::is_ok));
        run.pass(Duration::from_millis(300))?;
    }
    let end = run.await_finality()?;
    run.pass(Duration::from_secs(8))?;
    let old = run.objects("transactions").remove(1).key;
    run.strike(Loss::Everything)?;
    run.cluster.store.delete(&old).unwrap();
    let tables = |run: &mut Run| {
        let report = run.with_sources(&[], |sources| keelhaul_recovery::rehearse(sources).report);
        format!("{:?}", report.sources.iter().find(|source| source.name == "tables").unwrap())
    };
    assert!(tables(&mut run).contains("is missing, and stays so"), "{}", tables(&mut run));
    let kept = run.recover()?;
    assert!(
        kept.kept_through == end.0 && kept.executed_after > end.0 / 2 && kept.bridged.is_empty(),
        "{kept:?}"
    );

    run.strike(Loss::Everything)?;
    run.delete(&run.objects("index/manifests")[..1]);
    run.recover()?;
    run.wait(|run| (run.highest("history_stored_seq") < end.0).then(|| "storing stalls".into()))?;
    assert!(run.cluster.store.get(&old).is_ok());
    assert!(tables(&mut run).contains("Whole"), "{}", tables(&mut run));
    Ok(())
}
