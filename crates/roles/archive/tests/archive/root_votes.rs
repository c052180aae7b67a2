//! Executors that give false roots, as one would whose memory is faulty or whose certificate was stolen.

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Message, NodeId, Role,
    archive::{ArchiveMessage, ShardRoots},
    chain::ChainHash,
    settlement::SettlementProgress,
};
use keelhaul_sim_world::Delivery;

use crate::rig::{ARCHIVES, Rig, SHARDS, archive, node};

/// The stand-ins hold one copy of each shard. These two executors hold everything, and say what the test tells them to.
const LIAR: u16 = SHARDS;
const HONEST: u16 = SHARDS + 1;

/// A rig that has played half its script, and the roots of the batch that will be sealed next.
fn half_played() -> (Rig, ShardRoots) {
    let mut rig = Rig::new(6, 200, Settings::small());
    rig.play(100);
    rig.settle();
    let next = rig.script.roots[rig.position().batch.0 as usize].clone();
    (rig, next)
}

fn vote(rig: &mut Rig, executor: u16, roots: &ShardRoots) {
    for index in ARCHIVES {
        rig.world.send(
            node(Role::Executor, executor),
            archive(index),
            ArchiveMessage::Roots(roots.clone()).into(),
        );
    }
    rig.world.run_for(Duration::from_millis(10));
}

fn forged(mut roots: ShardRoots) -> ShardRoots {
    roots.partitions[7][0] ^= 1;
    roots
}

fn assert_all_headers_are_true(rig: &mut Rig) {
    rig.play_out();
    ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
}

#[test]
fn a_false_root_is_outvoted_though_it_comes_first() {
    let (mut rig, next) = half_played();
    vote(&mut rig, LIAR, &forged(next.clone()));
    vote(&mut rig, HONEST, &next);
    assert_all_headers_are_true(&mut rig);
    assert!(rig.metric(0, "roots_contradicted_total") > 0);
}

#[test]
fn roots_of_another_history_do_not_count_however_many_give_them() {
    let (mut rig, next) = half_played();
    let foreign = ShardRoots { log_hash: ChainHash([1; 32]), ..forged(next) };
    [LIAR, HONEST].into_iter().for_each(|executor| vote(&mut rig, executor, &foreign));
    assert_all_headers_are_true(&mut rig);
}

#[test]
fn a_false_root_of_the_catalog_is_outvoted_whoever_gives_it() {
    for (liar, honest) in [(LIAR, HONEST), (HONEST, LIAR)] {
        let (mut rig, next) = half_played();
        vote(&mut rig, liar, &ShardRoots { catalog: [7; 32], ..next.clone() });
        vote(&mut rig, honest, &next);
        assert_all_headers_are_true(&mut rig);
        assert!(rig.metric(0, "roots_contradicted_total") > 0);
    }
}

#[test]
fn a_tie_holds_up_the_batch_and_shows_in_the_health_until_it_is_broken() {
    let (mut rig, next) = half_played();
    vote(&mut rig, LIAR, &forged(next.clone()));
    rig.play(100);
    rig.world.run_for(Duration::from_secs(10));
    let report = rig.world.report(archive(0)).unwrap();
    assert_eq!((report.metric("stored_index"), report.metric("rooted_batch")), (200, next.batch.0 - 1));
    assert!(report.not_ready.unwrap().contains("executors disagree"));

    vote(&mut rig, LIAR, &next);
    assert_all_headers_are_true(&mut rig);
}

#[test]
fn a_false_root_for_a_finished_batch_is_counted_and_changes_nothing() {
    let (mut rig, _) = half_played();
    let false_roots = forged(rig.script.roots[0].clone());
    vote(&mut rig, LIAR, &false_roots);
    assert_all_headers_are_true(&mut rig);
    assert_eq!(rig.metric(0, "roots_contradicted_total"), 1);
}

#[test]
fn a_shard_with_one_copy_does_not_wait_for_a_second_vote_every_time() {
    let (mut rig, _) = half_played();
    rig.play(100);
    rig.world.run_for(Duration::from_millis(50));
    assert_eq!(rig.metric(0, "rooted_batch"), rig.position().batch.0);
}

#[test]
fn a_second_vote_is_awaited_again_once_a_second_copy_has_been_heard() {
    let (mut rig, next) = half_played();
    let late = rig.script.roots[0].clone();
    vote(&mut rig, HONEST, &late);
    rig.play(100);
    rig.world.run_for(Duration::from_millis(50));
    assert_eq!(rig.metric(0, "rooted_batch"), next.batch.0 - 1);
    assert_all_headers_are_true(&mut rig);
}

#[test]
fn a_tie_is_not_won_by_the_false_root_when_the_archives_restart() {
    for (restarted, is_wiped) in [(1, false), (3, false), (1, true)] {
        let (mut rig, next) = half_played();
        vote(&mut rig, LIAR, &forged(next.clone()));
        rig.play(100);
        rig.world.run_for(Duration::from_secs(10));

        // The log names both executors, so the operator may restart the one that was right.
        let honest = node(Role::Executor, 7 % SHARDS);
        rig.world.kill(honest);
        if is_wiped {
            rig.disks[0] = SimulatedDisk::new();
        }
        (0..restarted).for_each(|index| rig.start(archive(index)));
        let anchored = rig.script.headers[next.batch.0 as usize - 2].last;
        rig.post(&SettlementProgress { anchored, ..SettlementProgress::default() });
        for _ in 0..10 {
            vote(&mut rig, LIAR, &forged(next.clone()));
            rig.world.run_for(Duration::from_millis(500));
        }
        assert_eq!(ARCHIVES.map(|index| rig.metric(index, "rooted_batch")), [next.batch.0 - 1; 3]);

        rig.start(honest);
        vote(&mut rig, LIAR, &next);
        assert_all_headers_are_true(&mut rig);
    }
}

#[test]
fn a_false_root_is_not_adopted_from_an_archive_that_never_heard_of_the_tie() {
    let (mut rig, next) = half_played();
    let (only_copy, honest) = (7 % SHARDS, node(Role::Executor, HONEST));
    rig.world.set_filter(move |from, to, message| match message {
        Message::Archive(ArchiveMessage::Roots(_)) if (from, to) == (honest, archive(0)) => Delivery::Drop,
        Message::Archive(ArchiveMessage::Status(_)) if to == archive(0) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    rig.world.kill(node(Role::Executor, only_copy));
    vote(&mut rig, only_copy, &forged(next.clone()));
    vote(&mut rig, HONEST, &next);
    rig.play(100);
    rig.world.run_for(Duration::from_secs(10));
    assert_eq!(
        [0, 1, 2].map(|index| rig.metric(index, "rooted_batch") >= next.batch.0),
        [true, false, false]
    );
}

/// As `half_played`, but the topology has a second copy of each shard, which has never started.
fn with_second_copies_down() -> (Rig, ShardRoots) {
    let (mut rig, next) = half_played();
    rig.topology.nodes.extend((SHARDS..2 * SHARDS).map(|index| node(Role::Executor, index)));
    ARCHIVES.into_iter().for_each(|index| rig.start(archive(index)));
    (rig, next)
}

#[test]
fn a_false_root_does_not_count_while_the_other_copy_is_down() {
    let (mut rig, next) = with_second_copies_down();
    let (honest, liar) = (node(Role::Executor, 7 % SHARDS), SHARDS + 7 % SHARDS);
    rig.world.kill(honest);
    rig.play(100);
    vote(&mut rig, liar, &forged(next.clone()));
    rig.world.run_for(Duration::from_secs(10));
    assert!(rig.metric(0, "rooted_batch") < next.batch.0, "one false vote finished the batch");
    assert!(rig.world.report(archive(0)).unwrap().not_ready.unwrap().contains("disagree"));

    // Its true vote is enough, though the other copy stays down and the archives forget their own hashes.
    ARCHIVES.into_iter().for_each(|index| rig.start(archive(index)));
    for roots in &rig.script.clone().roots[next.batch.0 as usize - 1..] {
        vote(&mut rig, liar, roots);
    }
    assert_all_headers_are_true(&mut rig);
}

#[test]
fn a_false_root_from_another_shards_executor_does_not_count_while_the_only_copy_is_down() {
    let (mut rig, next) = half_played();
    rig.world.kill(node(Role::Executor, 7 % SHARDS));
    rig.play(100);
    vote(&mut rig, LIAR, &forged(next.clone()));
    rig.world.run_for(Duration::from_secs(10));
    assert!(rig.metric(0, "rooted_batch") < next.batch.0, "one false vote finished the batch");
}

#[test]
fn batches_are_finished_without_a_wait_while_one_copy_of_each_shard_stays_down() {
    let (mut rig, next) = with_second_copies_down();
    while rig.position().batch < next.batch {
        rig.play(1);
    }
    rig.settle();
    let before = rig.position().batch;
    rig.play(100);
    rig.world.run_for(Duration::from_millis(200));
    assert!(rig.position().batch > before);
    assert_eq!(rig.metric(0, "rooted_batch"), rig.position().batch.0);
    assert_all_headers_are_true(&mut rig);
}

fn slices_loaded(rig: &mut Rig) -> [u64; 3] {
    ARCHIVES.map(|index| rig.metric(index, "slices_loaded_total"))
}

fn is_between_archives(from: NodeId, message: &Message) -> bool {
    from.role == Role::Archive && matches!(message, Message::Archive(ArchiveMessage::Roots(_)))
}

#[test]
fn each_archive_loads_only_its_share_of_the_shards_that_have_one_copy_up() {
    let (mut rig, _) = with_second_copies_down();
    assert_all_headers_are_true(&mut rig);
    assert_eq!(slices_loaded(&mut rig), [u64::from(SHARDS); 3]);
}

#[test]
fn the_share_of_an_archive_that_is_down_is_checked_by_the_next() {
    let (mut rig, _) = with_second_copies_down();
    rig.world.kill(archive(1));
    rig.play(100);
    rig.world.run_for(Duration::from_secs(8));
    assert_eq!(rig.metric(0, "rooted_batch"), rig.position().batch.0);
    assert_eq!(
        [0, 2].map(|index| rig.metric(index, "slices_loaded_total")),
        [1, 2].map(|it| it * u64::from(SHARDS))
    );
}

#[test]
fn an_archive_that_hears_no_hashes_from_the_others_checks_everything_in_the_end() {
    let (mut rig, _) = with_second_copies_down();
    rig.world.set_filter(
        |from, _, message| if is_between_archives(from, message) { Delivery::Drop } else { Delivery::Pass },
    );
    rig.play(100);
    rig.world.run_for(Duration::from_secs(30));
    assert_eq!(rig.metric(0, "rooted_batch"), rig.position().batch.0);
    assert_all_headers_are_true(&mut rig);
}

#[test]
fn a_false_hash_from_another_archive_neither_finishes_a_batch_nor_holds_it_up() {
    for is_of_another_history in [false, true] {
        let (mut rig, next) = with_second_copies_down();
        let (honest, liar) = (node(Role::Executor, 7 % SHARDS), SHARDS + 7 % SHARDS);
        let mut false_roots = forged(next.clone());
        if is_of_another_history {
            rig.world.kill(honest);
            vote(&mut rig, liar, &false_roots);
            false_roots.log_hash = ChainHash([1; 32]);
        }
        rig.world.kill(archive(2));
        for index in 0..2 {
            rig.world.send(archive(2), archive(index), ArchiveMessage::Roots(false_roots.clone()).into());
        }
        rig.play(100);
        rig.world.run_for(Duration::from_secs(8));
        assert_eq!(rig.metric(0, "rooted_batch") < next.batch.0, is_of_another_history);
    }
}
