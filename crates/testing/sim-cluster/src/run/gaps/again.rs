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
use keelhaul_protocol::{
    Hash,
    keys::KeyGrant,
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

    /// Unless it needs more changes to the store than these, gives the number that the stream then expects.
    fn recover_within(&mut self, change_count: i64) -> Option<u64> {
        let objects = Arc::new(Dying(self.cluster.store.clone(), change_count.into()));
        let store =
            VenueStore::new(objects, Owner { venue: "simulated".into(), generation: 0, key: [0; 32] });
        let (recovered, _) = self.with_sources(&[], |sources| {
            sources.store = store.clone();
            let rehearsal = keelhaul_recovery::rehearse(sources);
            keelhaul_recovery::recover(sources, rehearsal).ok()
        })?;
        let mut backup =
            Remains::of_backup(&store.of_generation(recovered.generation).named(recovered.name.0)).unwrap();
        let (_, registry) = backup.load(recovered.start).unwrap().unwrap();
        assert_eq!(registry.keys(), [(KEY, None)], "the key stays revoked");
        let Standing::Known { next, is_in_doubt: false } = registry.stream(&stream(), None) else {
            panic!("the stream is in doubt")
        };
        Some(next.number())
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
        assert_eq!(run.recover_within(i64::MAX), Some(REQUEST_SIZE + 1), "after {change_count} changes");
    }
    Ok(())
}

#[test]
fn a_second_recovery_without_a_snapshot_knows_the_streams_and_revocations_that_the_first_found()
-> Result<(), Violation> {
    let mut run = Run::stricken()?;
    for _ in 0..2 {
        run.lose(&["backup", "transactions"]);
        assert_eq!(run.recover_within(i64::MAX), Some(REQUEST_SIZE + 1));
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
                Reply::Found(_, ReadResult::Stream(Standing::Known { next, is_in_doubt: false })) if next.number() == REQUEST_SIZE + 1
            ),
            "{found:?}"
        );
        let answers = [stream(), StreamId { name: format!("new-{round}"), ..stream() }].map(|stream| {
            let other = run.requests(round..round + 1).remove(0);
            run.send(&[Submission { reference: Some(Reference::Stream(stream, 1)), ..other }])
                .remove(0)
                .map(drop)
        });
        assert_eq!(answers, [Err(Code::StreamConflict), Ok(())]);
        run.await_finality()?;
        run.strike(Loss::Everything)?;
    }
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
