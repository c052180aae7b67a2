//! Each kind of file and of object is damaged in each way, and is made whole again without being asked.

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::{Seq, Shard};
use keelhaul_disk::Disk;
use keelhaul_protocol::settlement::SettlementProgress;
use keelhaul_store::{Call, Condition, Fault, Store};

use crate::{
    faults::contents,
    rig::{ARCHIVES, Rig, archive},
};

/// Long enough for the scrub and the check of the backup to come round.
const A_WHILE: Duration = Duration::from_secs(12);

#[derive(Clone, Copy, Debug)]
enum Harm {
    Flip,
    Truncate,
    Delete,
    CopyAnotherOver,
}

impl Harm {
    const ALL: [Self; 4] = [Self::Flip, Self::Truncate, Self::Delete, Self::CopyAnotherOver];

    /// What is left of some bytes.
    fn apply(self, bytes: &[u8], another: &[u8]) -> Option<Vec<u8>> {
        let (mut left, middle) = (bytes.to_vec(), bytes.len() / 2);
        match self {
            Self::Flip => left[middle] ^= 4,
            Self::Truncate => left.truncate(middle),
            Self::Delete => return None,
            Self::CopyAnotherOver => left = another.to_vec(),
        }
        Some(left)
    }
}

fn backed_up_venue(length: u64) -> Rig {
    let mut rig = Rig::new(7, length, Settings::small());
    rig.play_out();
    rig.world.run_for(Duration::from_secs(3));
    rig
}

fn keys(rig: &Rig, folder: &str) -> Vec<String> {
    rig.store.list(folder).unwrap().into_iter().map(|object| object.key).collect()
}

fn harm_object(rig: &Rig, harm: Harm, key: &str, another: &str) {
    match harm.apply(&rig.store.get(key).unwrap(), &rig.store.get(another).unwrap()) {
        Some(left) => rig.store.put(key, left.into()).unwrap(),
        None => rig.store.delete(key).unwrap(),
    }
}

fn total(rig: &Rig, metric: &str) -> u64 {
    ARCHIVES.into_iter().map(|index| rig.metric(index, metric)).sum()
}

/// Empties every archive, and has the log and the resolvers forget all that they may.
fn lose_every_disk(rig: &mut Rig) {
    rig.post(&SettlementProgress { finalized: rig.position().seq, ..Default::default() });
    let released = rig.released(0).unwrap().0;
    rig.stage.pruned.set(released);
    rig.stage.dropped.set(released as usize);
    for index in ARCHIVES {
        rig.disks[usize::from(index)].wipe();
        rig.start(archive(index));
    }
}

#[test]
fn any_file_that_is_harmed_is_refilled_and_meanwhile_gives_no_wrong_answer() {
    for kind in ["floors", "headers", "history", "manifest", "state", "writes"] {
        for (harm, restarts) in Harm::ALL.into_iter().flat_map(|harm| [(harm, false), (harm, true)]) {
            println!("{harm:?} of {kind}, with a restart: {restarts}");
            let mut rig = backed_up_venue(400);
            rig.stage.dropped.set(400);
            let (name, bytes) = contents(&rig, 0, kind).remove(0);
            let (_, another) = contents(&rig, 0, "history").remove(1);
            rig.disks[0].remove(&name).unwrap();
            harm.apply(&bytes, &another).inspect(|left| rig.disks[0].write(&name, 0, left).unwrap());
            if restarts {
                rig.start(archive(0));
            }
            rig.read_history(0, Seq(1), 700);
            rig.stream_range(0, 0, 1, 10);
            rig.read_headers(0);
            rig.load(0, Shard::WHOLE);
            rig.world.run_for(A_WHILE);
            rig.settle();
            rig.examine(0).unwrap();
            let (refilled, intact) = (contents(&rig, 0, "h"), contents(&rig, 1, "h"));
            assert_eq!(refilled.len(), intact.len());
            assert!(refilled.iter().zip(intact).all(|((_, one), (_, other))| one.starts_with(&other)));
        }
    }
}

#[test]
fn any_object_that_is_harmed_is_noticed_and_the_backup_then_stands_in_for_every_disk() {
    let first_middle_last: [fn(usize) -> usize; 3] = [|_| 0, |count| count / 2, |count| count - 1];
    let pieces = first_middle_last.map(|choose| ("backup/0/pieces", choose));
    let others = [
        "backup/0/headers",
        "backup/0/snapshots",
        "backup/0/registry",
        "snapshots/manifests",
        "snapshots/parts",
    ];
    for (folder, choose) in pieces.into_iter().chain(others.map(|folder| (folder, first_middle_last[2]))) {
        for harm in Harm::ALL {
            let mut rig = backed_up_venue(if folder.ends_with("headers") { 4000 } else { 600 });
            let objects = keys(&rig, folder);
            let (key, another) = (&objects[choose(objects.len())], &objects[objects.len() / 3]);
            let another = if key == another { &keys(&rig, "backup/0/pieces")[1] } else { another };
            println!("{harm:?} of {key}");
            harm_object(&rig, harm, key, another);
            rig.world.run_for(2 * A_WHILE);
            let found = total(&rig, "backup_damage_total");
            // The uploader itself replaces a last piece that has gone.
            assert!(found > 0 || keys(&rig, folder) == objects);
            rig.world.run_for(2 * A_WHILE);
            assert_eq!((total(&rig, "backup_damage_total"), total(&rig, "backup_holes")), (found, 0));

            lose_every_disk(&mut rig);
            rig.settle();
            ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
        }
    }
}

#[test]
fn an_unreadable_object_is_stored_again_and_hides_no_damage_behind_it() {
    let mut rig = backed_up_venue(600);
    let pieces = keys(&rig, "backup/0/pieces");
    rig.store.make_unreadable(&pieces[0]);
    rig.store.make_unreadable(&keys(&rig, "backup/0/snapshots").pop().unwrap());
    harm_object(&rig, Harm::Flip, &pieces[2], &pieces[2]);
    rig.world.run_for(2 * A_WHILE);
    assert!(total(&rig, "backup_damage_total") >= 3 && total(&rig, "backup_holes") == 0);
    lose_every_disk(&mut rig);
    rig.settle();
    rig.examine(0).unwrap();
}

#[test]
fn a_check_goes_on_after_each_outage_and_past_what_it_cannot_store_again() {
    let mut rig = backed_up_venue(4000);
    let before = total(&rig, "backup_checks_total");
    for condition in [Condition::Away, Condition::Healthy].repeat(200) {
        rig.store.set_condition(condition);
        rig.world.run_for(Duration::from_millis(130));
    }
    assert!(total(&rig, "backup_checks_total") > before + 3);

    let pieces = keys(&rig, "backup/0/pieces");
    [0, 2].into_iter().for_each(|place| rig.store.delete(&pieces[place]).unwrap());
    rig.store.set_condition(Condition::Full);
    rig.world.run_for(3 * A_WHILE);
    assert_eq!(rig.metric(0, "backup_holes"), 2);
    rig.store.set_condition(Condition::Healthy);
    rig.settle();
}

#[test]
fn a_backup_that_is_lost_altogether_is_made_again() {
    let mut rig = backed_up_venue(600);
    ["backup", "snapshots"]
        .iter()
        .flat_map(|it| keys(&rig, it))
        .for_each(|it| rig.store.delete(&it).unwrap());
    rig.world.run_for(A_WHILE);
    lose_every_disk(&mut rig);
    rig.settle();
    rig.examine(0).unwrap();
}

#[test]
fn an_intact_backup_is_never_taken_for_damaged_while_the_archives_prune() {
    let forgetful = Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() };
    let mut rig = Rig::new(3, 6000, forgetful);
    for _ in 0..20 {
        rig.play(300);
        let seq = rig.position().seq;
        rig.post(&SettlementProgress { finalized: seq, released: seq, ..Default::default() });
    }
    assert!(total(&rig, "pruned_seq") > 0 && total(&rig, "backup_checks_total") > 6);
    assert_eq!(total(&rig, "backup_damage_total") + total(&rig, "refills_total"), 0);
}

#[test]
fn nothing_is_deleted_from_the_backup_until_a_later_snapshot_has_been_read() {
    let forgetful = Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() };
    let mut rig = Rig::new(3, 3000, forgetful);
    rig.play_out();
    rig.store.fail_when(|call, key| {
        (call == Call::Read && key.starts_with("snapshots/parts")).then_some(Fault::Refused)
    });
    rig.world.run_for(A_WHILE);
    let (seq, first) = (rig.position().seq, keys(&rig, "backup/0/pieces").remove(0));
    rig.post(&SettlementProgress { finalized: seq, released: seq, ..Default::default() });
    rig.world.run_for(2 * A_WHILE);
    assert!(total(&rig, "pruned_seq") > 0 && total(&rig, "backup_holes") > 0);
    assert!(keys(&rig, "backup/0/pieces").contains(&first));
    rig.store.fail_when(|_, _| None);
    rig.world.run_for(2 * A_WHILE);
    assert!(!keys(&rig, "backup/0/pieces").contains(&first));
    assert_eq!(total(&rig, "backup_holes") + total(&rig, "backup_damage_total"), 0);
}

#[test]
fn what_the_store_refuses_is_reported_and_is_no_damage() {
    let mut rig = backed_up_venue(600);
    for (refused, folder) in
        [(Call::Read, "backup/0/pieces"), (Call::List, "backup/0/pieces"), (Call::List, "backup/0/start")]
    {
        rig.store.fail_when(move |call, key| {
            assert!(call != Call::Change || !key.starts_with(folder), "{key} is written again");
            (call == refused && key.starts_with(folder)).then_some(Fault::Refused)
        });
        rig.world.run_for(2 * A_WHILE);
        assert!(rig.metric(0, "backup_holes") > 0, "{refused:?} of {folder}");
        rig.store.fail_when(|_, _| None);
        rig.world.run_for(3 * A_WHILE);
        assert_eq!(total(&rig, "backup_holes") + total(&rig, "backup_damage_total"), 0);
    }
}

#[test]
fn a_refill_gives_up_no_history_that_the_store_will_not_give_back() {
    let mut rig = backed_up_venue(600);
    let history = |rig: &Rig| {
        Vec::from_iter(rig.disks[0].list().unwrap().into_iter().filter(|it| it.starts_with("history-")))
    };
    let before = history(&rig);
    let pieces = keys(&rig, "backup/0/pieces");
    let refused = pieces[..pieces.len() / 2].to_vec();
    rig.store.fail_when(move |call, key| {
        (call == Call::Read && refused.iter().any(|it| it == key)).then_some(Fault::Refused)
    });
    rig.disks.iter().for_each(|disk| disk.flip_bit_in(&before[1], 200));
    rig.world.run_for(3 * A_WHILE);
    assert_eq!(history(&rig), before);
    rig.store.fail_when(|_, _| None);
    rig.world.run_for(3 * A_WHILE);
    assert!(rig.metric(0, "refills_total") > 0);
    rig.examine(0).unwrap();
}

#[test]
fn a_mark_that_the_venue_did_not_make_lets_no_piece_go() {
    let mut rig = backed_up_venue(600);
    let pieces = keys(&rig, "backup/0/pieces");
    rig.store.put("backup/0/start/00000000000000000500", "".into()).unwrap();
    rig.world.run_for(A_WHILE);
    assert_eq!(keys(&rig, "backup/0/pieces"), pieces);
}

#[test]
fn a_hole_that_nobody_can_mend_is_reported_until_what_it_held_is_no_longer_needed() {
    let mut rig = backed_up_venue(600);
    rig.store.delete(&keys(&rig, "backup/0/pieces")[0]).unwrap();
    rig.disks.iter_mut().for_each(|disk| disk.remove("history-00000000000000000000").unwrap());
    rig.world.run_for(5 * A_WHILE);
    for index in ARCHIVES {
        let report = rig.world.report(archive(index)).unwrap();
        assert!(!report.is_ready() && report.metric("backup_holes") == 1, "{report:?}");
        assert_eq!(report.metric("stored_index"), 600);
    }

    rig.post(&SettlementProgress { released: rig.position().seq, ..Default::default() });
    rig.settle();
}

/// Only archive 0 runs. It has been refilled from a backup that lacks its first piece.
fn refilled_around_a_hole() -> Rig {
    let mut rig = backed_up_venue(600);
    rig.store.delete(&keys(&rig, "backup/0/pieces")[0]).unwrap();
    rig.stage.pruned.set(100);
    rig.stage.dropped.set(100);
    ARCHIVES.into_iter().for_each(|index| rig.world.kill(archive(index)));
    rig.disks[0].wipe();
    rig.start(archive(0));
    rig.world.run_for(A_WHILE);
    assert!(rig.metric(0, "stored_index") == 600 && !rig.world.report(archive(0)).unwrap().is_ready());
    rig
}

#[test]
fn an_archive_that_was_refilled_around_a_hole_gets_the_rest_when_another_returns_and_mends_it() {
    let mut rig = refilled_around_a_hole();
    rig.start(archive(1));
    rig.settle();
    rig.examine(0).unwrap();
}

#[test]
fn an_archive_that_lacks_the_start_of_history_knows_so_even_if_its_floors_are_lost_or_old() {
    // A refill that is killed just after it has saved the manifest leaves those of an empty archive.
    let mut new = Rig::new(7, 0, Settings::small());
    new.world.run_for(Duration::from_secs(1));
    for floors in [contents(&new, 0, "floors").pop(), None] {
        let mut rig = refilled_around_a_hole();
        let pieces = keys(&rig, "backup/0/pieces");
        rig.world.kill(archive(0));
        rig.disks[0].remove("floors").unwrap();
        floors.inspect(|(name, bytes)| rig.disks[0].write(name, 0, bytes).unwrap());
        rig.start(archive(0));
        rig.world.run_for(A_WHILE);
        assert!(keys(&rig, "backup/0/start").is_empty() && keys(&rig, "backup/0/pieces") == pieces);
        assert!(!rig.world.report(archive(0)).unwrap().is_ready());

        rig.start(archive(1));
        rig.settle();
        assert_eq!(rig.metric(0, "pruned_seq"), 0);
        rig.examine(0).unwrap();
    }
}

#[test]
fn an_archive_that_lacks_the_start_of_history_does_not_take_it_from_the_backup() {
    let mut rig = refilled_around_a_hole();
    // The backup now ends before this archive's history begins, so it uploads all that it has.
    keys(&rig, "backup/0/pieces").iter().for_each(|key| rig.store.delete(key).unwrap());
    rig.world.run_for(A_WHILE);
    assert_eq!(rig.metric(0, "backup_seq"), rig.position().seq.0);

    rig.start(archive(1));
    rig.settle();
    lose_every_disk(&mut rig);
    rig.settle();
    assert_eq!(total(&rig, "pruned_seq"), 0);
    rig.examine(0).unwrap();
}

#[test]
fn history_that_the_settings_keep_is_not_given_up_while_another_archive_may_have_it() {
    let mut rig = refilled_around_a_hole();
    let pieces = keys(&rig, "backup/0/pieces");
    rig.post(&SettlementProgress { released: rig.position().seq, ..Default::default() });
    rig.world.run_for(A_WHILE);
    assert!(rig.metric(0, "history_stored_seq") > rig.metric(0, "pruned_seq"));
    assert!(keys(&rig, "backup/0/start").is_empty() && keys(&rig, "backup/0/pieces") == pieces);

    rig.start(archive(1));
    rig.settle();
    assert_eq!(rig.metric(0, "pruned_seq"), 0);
    rig.examine(0).unwrap();
}

#[test]
fn a_damaged_archive_keeps_what_the_store_lacks_and_works_on_while_that_is_away() {
    let mut rig = Rig::new(7, 900, Settings::small());
    rig.play(300);
    rig.world.run_for(Duration::from_secs(3));
    [1, 2].into_iter().for_each(|index| rig.world.kill(archive(index)));
    rig.store.set_condition(Condition::Away);
    rig.disks[0].flip_bit_in("history-00000000000000000000", 999);
    rig.world.run_for(A_WHILE);
    rig.play(600);
    rig.world.run_for(A_WHILE);
    assert_eq!(["damaged_files_total", "durable_index"].map(|name| rig.metric(0, name)), [1, 900]);
    assert!(rig.world.report(archive(0)).unwrap().fractional_metric("backup_lag_seconds") > 12.0);

    // Nothing else has the later blocks, and the store takes none of them.
    rig.stage.dropped.set(900);
    rig.store.set_condition(Condition::Full);
    rig.settle();
    rig.examine(0).unwrap();
}
