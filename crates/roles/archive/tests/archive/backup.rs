//! The backup in the store: what waits for it, who keeps it up, and what can be made from it.

use std::time::Duration;

use keelhaul_archive::{Remains, Settings};
use keelhaul_disk::Disk;
use keelhaul_protocol::{
    Role,
    archive::{ArchiveMessage, Lookup, LookupResult},
    settlement::{BatchNumber, SettlementProgress},
};
use keelhaul_store::{Condition, Store};

use crate::rig::{ARCHIVES, Probe, Rig, archive, node};

/// Longer than the last archive waits before it steps in.
const A_WHILE: Duration = Duration::from_secs(10);

fn keeping_nothing() -> Settings {
    Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() }
}

fn settle_everything(rig: &mut Rig) {
    let seq = rig.position().seq;
    rig.post(&SettlementProgress { certified: seq, finalized: seq, released: seq, ..Default::default() });
}

/// The last transaction whose header an archive gives to a poster.
fn anchorable_seq(rig: &mut Rig, index: u16) -> u64 {
    let poster = keelhaul_protocol::NodeId::SIGNER;
    let lookup = Lookup::Headers { from: BatchNumber(1), limit: u32::MAX };
    rig.start(poster);
    rig.world.send(poster, archive(index), ArchiveMessage::Lookup { id: 0, lookup }.into());
    rig.world.run_for(Duration::from_millis(50));
    match &rig.world.node::<Probe>(poster).unwrap().answers[..] {
        [ArchiveMessage::LookupResult { result: LookupResult::Headers(headers), .. }] => {
            headers.last().map_or(0, |header| header.last.0)
        }
        other => panic!("{other:?}"),
    }
}

#[test]
fn nothing_is_anchored_pruned_or_released_beyond_the_backup() {
    let mut rig = Rig::new(8, 1000, keeping_nothing());
    rig.play(300);
    rig.world.run_for(A_WHILE);
    let backed_up = rig.position();
    rig.store.set_condition(Condition::Away);
    rig.play_out();
    settle_everything(&mut rig);
    for index in ARCHIVES {
        assert!((1..=backed_up.seq.0).contains(&anchorable_seq(&mut rig, index)));
        assert!(rig.metric(index, "pruned_seq") <= backed_up.seq.0);
        assert!(rig.released(index).is_some_and(|released| released <= backed_up.index));
    }

    rig.store.set_condition(Condition::Healthy);
    rig.world.run_for(A_WHILE);
    assert!(ARCHIVES.into_iter().all(|index| anchorable_seq(&mut rig, index) == rig.position().seq.0));
}

#[test]
fn any_one_archive_keeps_the_backup_up_and_it_gives_the_same_files_again() {
    let mut rig = Rig::new(8, 4000, Settings::small());
    rig.store.set_condition(Condition::Flaky(7));
    for survivor in [1, 0, 2] {
        ARCHIVES
            .into_iter()
            .filter(|&index| index != survivor)
            .for_each(|index| rig.world.kill(archive(index)));
        rig.play(1000);
        rig.world.run_for(A_WHILE);
        assert_eq!(rig.metric(survivor, "backup_seq"), rig.position().seq.0);
        ARCHIVES.into_iter().for_each(|index| rig.start(archive(index)));
        rig.settle();
    }
    rig.play_out();
    rig.world.run_for(A_WHILE);
    assert!(!rig.store.list("backup/0/headers").unwrap().is_empty(), "a page of headers was filled");

    rig.stage.dropped.set(4000);
    rig.disks[1].wipe();
    rig.start(archive(1));
    rig.settle();
    assert_eq!(rig.metric(1, "refills_total"), 1);
    let mut restored = rig.disks[1].clone();
    let remains = Remains::of_backup(&rig.destination).unwrap();
    assert_eq!((remains.end, remains.flaws), (rig.position(), Vec::new()));
    let original = &mut rig.disks[0];
    for name in original.list().unwrap().iter().filter(|name| name.starts_with('h')) {
        assert!(
            restored.read(name, 0, 1 << 30).unwrap() == original.read(name, 0, 1 << 30).unwrap(),
            "{name}"
        );
    }
}

#[test]
fn old_pieces_are_deleted_and_an_archive_still_starts_from_the_rest() {
    let mut rig = Rig::new(8, 6000, keeping_nothing());
    let pieces = |rig: &Rig| rig.store.list("backup/0/pieces").unwrap();
    rig.play(500);
    let oldest = pieces(&rig).remove(0);
    for _ in 0..11 {
        rig.play(500);
        settle_everything(&mut rig);
        rig.world.run_for(A_WHILE);
    }
    assert!(!pieces(&rig).contains(&oldest));

    ARCHIVES.into_iter().for_each(|index| rig.world.kill(archive(index)));
    rig.disks[0].wipe();
    rig.stage.dropped.set(6000);
    rig.start(archive(0));
    rig.world.run_for(A_WHILE);
    let checkpoint = rig.metric(0, "checkpoint_index");
    assert!(checkpoint > 4000);
    rig.stage.dropped.set(checkpoint as usize);
    rig.settle();
    assert_eq!(rig.read_headers(0), Some(rig.position().batch.0));
    assert_eq!(rig.metric(0, "damaged_files_total"), 0);
}

#[test]
fn a_long_stretch_that_every_archive_has_lost_comes_back_from_the_backup() {
    const PIECES: usize = 60;
    let name = "history-00000000000000000000";
    let mut rig = Rig::new(8, 1000, Settings::default());
    for _ in 0..PIECES {
        rig.play(1);
        rig.world.run_for(Duration::from_secs(2));
    }
    rig.play_out();
    rig.world.run_for(A_WHILE);
    let intact = rig.disks[0].read(name, 0, 1 << 30).unwrap();
    rig.disks.iter_mut().for_each(|disk| disk.truncate(name, 0).unwrap());
    // The scrub takes up to 5 s to notice.
    rig.world.run_for(A_WHILE);
    for disk in &mut rig.disks {
        assert!(disk.read(name, 0, 1 << 30).unwrap() == intact);
    }
}

#[test]
fn records_that_are_damaged_on_every_archive_come_back_from_the_backup() {
    let mut rig = Rig::new(8, 1000, Settings::small());
    rig.play_out();
    rig.world.run_for(A_WHILE);
    for name in ["headers", "history-00000000000000000000"] {
        let intact = rig.disks[0].read(name, 0, 1 << 30).unwrap();
        rig.disks.iter().for_each(|disk| disk.flip_bit_in(name, intact.len() as u64 * 4));
        assert!(rig.disks[0].read(name, 0, 1 << 30).unwrap() != intact);
        rig.world.run_for(2 * A_WHILE);
        for disk in &mut rig.disks {
            assert!(disk.read(name, 0, 1 << 30).unwrap() == intact, "{name}");
        }
    }
}

#[test]
fn a_poster_hears_that_a_batch_is_missing_only_if_the_log_ends_before_it() {
    let mut rig = Rig::new(8, 1000, Settings::small());
    rig.play_out();
    rig.world.run_for(A_WHILE);
    let (poster, last) = (node(Role::Poster, 1), rig.script.headers.last().unwrap().last);
    let is_missing = |rig: &mut Rig, seq| {
        rig.start(poster);
        rig.world.send(
            poster,
            archive(0),
            ArchiveMessage::Lookup { id: 0, lookup: Lookup::HeaderOf(seq) }.into(),
        );
        rig.world.run_for(Duration::from_millis(50));
        let answers = &rig.world.node::<Probe>(poster).unwrap().answers;
        matches!(answers[..], [ArchiveMessage::LookupResult { result: LookupResult::HeaderOf(None), .. }])
    };
    let beyond = keelhaul_clearing::Seq(rig.position().seq.0 + 1);
    assert!(is_missing(&mut rig, beyond));

    // It has lost its disk, and neither a peer nor the store can tell it what it lacks.
    ARCHIVES.into_iter().for_each(|index| rig.world.kill(archive(index)));
    rig.stage.dropped.set(1000);
    rig.store.set_condition(Condition::Away);
    rig.disks[0].wipe();
    rig.start(archive(0));
    assert!(!is_missing(&mut rig, last));
}

/// So the loss of one piece need not be damage.
#[test]
fn pieces_overlap_if_archives_that_cannot_hear_each_other_upload_at_once() {
    let mut rig = Rig::new(8, 2000, Settings::small());
    rig.world.cut(archive(0), archive(1));
    rig.play_out();
    rig.world.run_for(A_WHILE);
    let is_spare = |key: &str| {
        let piece = rig.store.get(key).unwrap();
        rig.store.delete(key).unwrap();
        let remains = Remains::of_backup(&rig.destination).unwrap();
        rig.store.put(key, piece).unwrap();
        remains.flaws.is_empty() && remains.end == rig.position()
    };
    let pieces = rig.store.list("backup/0/pieces").unwrap();
    assert!(pieces[..pieces.len() - 1].iter().any(|piece| is_spare(&piece.key)));
}

#[test]
fn archives_that_all_lose_their_disks_need_only_the_last_blocks_from_a_resolver() {
    let mut rig = Rig::new(8, 3000, Settings::small());
    rig.play(1500);
    // From here on they make no checkpoint, and so no snapshot.
    (0..crate::rig::SHARDS).for_each(|index| rig.world.set_paused(node(Role::Executor, index), true));
    rig.play(1000);
    rig.world.run_for(A_WHILE);
    rig.stage.dropped.set(2500);
    for index in ARCHIVES {
        rig.world.kill(archive(index));
        rig.disks[usize::from(index)].wipe();
        rig.start(archive(index));
    }
    (0..crate::rig::SHARDS).for_each(|index| rig.world.set_paused(node(Role::Executor, index), false));
    rig.play_out();

    rig.world.run_for(A_WHILE);
    let oldest = rig.store.list("backup/0/writes").unwrap().into_iter().next();
    assert!(
        oldest.is_none_or(|it| *it.key > *"backup/0/writes/00000000000000002000"),
        "snapshots replace them"
    );
}

/// A broker that sends its lost ids again one at a time waits for this before each `expired`.
#[test]
fn a_gateway_that_awaits_the_backup_hears_of_it_without_waiting_for_a_period_or_a_heartbeat() {
    let (mut rig, gateway) = (Rig::new(8, 1000, Settings::small()), node(Role::Gateway, 0));
    rig.topology.nodes.push(gateway);
    ARCHIVES.map(archive).into_iter().chain([gateway]).for_each(|id| rig.start(id));
    rig.play(100);
    rig.world.run_for(A_WHILE);
    let deadline = rig.world.now() + 100 * Duration::from_millis(50);
    for _ in 0..100 {
        rig.play(1);
        let wanted = rig.position().index;
        for index in ARCHIVES {
            rig.world.send(gateway, archive(index), ArchiveMessage::AwaitBackup(wanted).into());
        }
        let tells = |message: &ArchiveMessage| matches!(message, ArchiveMessage::Status(it) if it.backup.is_some_and(|end| end.position.index >= wanted));
        while !rig.world.node::<Probe>(gateway).unwrap().answers.iter().any(tells) {
            assert!(rig.world.now() < deadline, "{wanted:?}");
            rig.world.run_for(Duration::from_millis(1));
        }
    }
}
