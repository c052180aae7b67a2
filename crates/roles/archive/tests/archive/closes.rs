//! Each close's record reaches the store, whatever happens in between.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_archive::{Remains, Settings};
use keelhaul_clearing::{AccountId, Amount, AssetId, Date, Deal, InstructionId, Operation, Packed, Ref, Seq};
use keelhaul_disk::Disk;
use keelhaul_history::CloseRecord;
use keelhaul_store::{Call, Fault, KeyRing, Store, StoreKeys};

use crate::{
    rig::{ARCHIVES, Rig, archive},
    script::Script,
};

const CLOSE: Operation = Operation::CloseDay { date: Date(0) };
const OTHER: Operation = Operation::SetDateLimit { days: 1 };

fn rig_of(length: u64, operation: fn(u32) -> Operation) -> Rig {
    let mut script = Script::default();
    script.operation = Some(operation);
    Rig::playing(5, script.written(5, length, Packed::default()), Settings::small())
}

fn closes(rig: &Rig) -> BTreeSet<Seq> {
    let all = (1..).map(Seq).zip(&rig.script.history);
    all.filter(|(_, (transaction, _))| transaction.operation == CLOSE).map(|(seq, _)| seq).collect()
}

fn refuse_records(rig: &Rig) {
    rig.store.fail_when(|call, key| {
        (call == Call::Change && key.starts_with("closes/")).then_some(Fault::Refused)
    });
}

fn has_file(rig: &Rig, index: u16, start: &str) -> bool {
    rig.disks[usize::from(index)].list().unwrap().iter().any(|name| name.starts_with(start))
}

fn cut_power(rig: &mut Rig) {
    for index in ARCHIVES {
        rig.world.kill(archive(index));
        rig.disks[usize::from(index)].lose_power(index.into());
    }
    ARCHIVES.into_iter().for_each(|index| rig.start(archive(index)));
}

fn assert_all_get_stored(rig: &mut Rig) {
    rig.store.fail_when(|_, _| None);
    rig.play_out();
    rig.world.run_for(Duration::from_secs(30));
    let mut missing = closes(rig);
    assert!(missing.len() > 5);
    missing.retain(|&at| !CloseRecord::is_in(&rig.destination, at).unwrap());
    assert_eq!(missing, BTreeSet::new());
    rig.settle();
    assert!(ARCHIVES.into_iter().all(|index| !has_file(rig, index, "close.")));
}

#[test]
fn records_wait_on_the_disk_through_checkpoints_and_a_power_cut_and_are_overdue_meanwhile() {
    let mut rig = rig_of(1000, |it| if it % 200 == 0 { CLOSE } else { OTHER });
    refuse_records(&rig);
    rig.play(500);
    rig.world.run_for(Duration::from_secs(130));
    rig.play(500);
    rig.world.run_for(Duration::from_secs(5));
    let (first, count) = (closes(&rig).pop_first().unwrap(), closes(&rig).len() as u64);
    for index in ARCHIVES {
        let reason = rig.world.report(archive(index)).unwrap().not_ready.unwrap_or_default();
        assert!(reason.contains(&format!("transaction {first} is overdue: the store")), "{reason}");
        assert_eq!(rig.metric(index, "closes_unstored"), count);
        assert_eq!(rig.metric(index, "damaged_files_total"), 0);
        assert!(rig.metric(index, "checkpoint_index") > 800 && !has_file(&rig, index, "unrecorded"));
    }
    cut_power(&mut rig);
    assert_all_get_stored(&mut rig);
}

#[test]
fn a_record_is_stored_under_the_key_that_is_in_force_by_then() {
    let mut rig = rig_of(600, |it| if it % 200 == 0 { CLOSE } else { OTHER });
    let ring = |in_use| KeyRing { keys: vec![[0; 32], [1; 32]], in_use, oldest_valid: 0 };
    let keys = StoreKeys::new(ring(0));
    rig.destination = rig.destination.clone().with_keys(keys.clone());
    cut_power(&mut rig);
    refuse_records(&rig);
    rig.play(300);
    keys.replace(ring(1));
    assert_all_get_stored(&mut rig);
}

#[test]
fn a_close_that_checkpoints_have_passed_is_worked_out_after_a_power_cut() {
    // They come faster than they are recorded.
    let mut rig = rig_of(600, |it| if it % 2 == 0 { CLOSE } else { OTHER });
    refuse_records(&rig);
    rig.play(600);
    assert!(ARCHIVES.into_iter().all(|index| has_file(&rig, index, "unrecorded")));
    cut_power(&mut rig);
    // A recovery would begin there too.
    let remains = |rig: &Rig| Remains::of_folder(rig.disks[0].share()).unwrap();
    assert!(remains(&rig).before_unrecorded.unwrap().0 < rig.metric(0, "checkpoint_index"));
    assert_all_get_stored(&mut rig);
    assert_eq!(remains(&rig).before_unrecorded, None);
    let manifests = rig.disks[0].list().unwrap().into_iter().filter(|name| name.starts_with("manifest"));
    assert_eq!(manifests.count(), 1);
}

#[test]
fn no_snapshot_passes_a_close_that_is_not_stored_so_that_empty_archives_find_it_again() {
    let mut rig = rig_of(1000, |it| if it % 200 == 0 { CLOSE } else { OTHER });
    refuse_records(&rig);
    rig.play_out();
    rig.world.run_for(Duration::from_secs(5));
    for index in ARCHIVES {
        rig.world.kill(archive(index));
        rig.disks[usize::from(index)].wipe();
    }
    assert!(rig.store.list("snapshots").unwrap().is_empty());
    ARCHIVES.into_iter().for_each(|index| rig.start(archive(index)));
    assert_all_get_stored(&mut rig);
    assert!(!rig.store.list("snapshots").unwrap().is_empty());
}

#[test]
fn a_close_whose_block_gives_other_results_is_left_for_later_and_stops_nothing() {
    // The script says of every transaction that it is `ok`.
    let mut rig = rig_of(600, |it| {
        let id = InstructionId { seller: AccountId(1), buyer: AccountId(2), reference: Ref(1) };
        let (quantity, cash_amount) = (Amount(1), Amount(1));
        let deal = Deal { asset: AssetId(1), quantity, cash_amount, settle_date: Date(1), partial: false };
        if it % 200 == 0 { CLOSE } else { Operation::Instruct { id, deal: Box::new(deal), held: false } }
    });
    rig.play_out();
    rig.world.run_for(Duration::from_secs(120));
    assert!(closes(&rig).into_iter().any(|at| !CloseRecord::is_in(&rig.destination, at).unwrap()));
    for index in ARCHIVES {
        assert!(rig.metric(index, "closes_missing") > 0);
        assert_eq!(rig.metric(index, "closes_unstored"), 0);
    }
    assert!(!rig.store.list("snapshots").unwrap().is_empty());
}
