//! Archives whose processes and disks fail.

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::{BrokerId, FeatureLevel, Notes, Operation, Seq, Shard, Transaction, Write};
use keelhaul_disk::{Disk, DiskImage};
use keelhaul_protocol::{
    Role,
    log::{Command, Request},
    settlement::SettlementProgress,
};
use keelhaul_sim_world::{NetworkConditions, World};
use keelhaul_store::{Condition, Store};
use rand::Rng;

use crate::{
    rig::{ARCHIVES, Rig, SHARDS, archive, node},
    script::{STREAMS, Script},
};

/// Long enough for the scrub to come round.
const SCRUB: Duration = Duration::from_secs(6);
/// Seeds that have found bugs.
const ONCE_FAILED: [u64; 5] = [576, 837, 1003, 1941, 2167];

pub fn contents(rig: &Rig, index: usize, prefix: &str) -> Vec<(String, Vec<u8>)> {
    let mut disk = rig.disks[index].clone();
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with(prefix));
    names.map(|name| (name.clone(), disk.read(&name, 0, 1 << 30).unwrap())).collect()
}

#[test]
fn a_restart_reads_only_what_follows_the_checkpoint() {
    let mut rig = Rig::new(1, 3000, Settings::small());
    rig.play_out();
    rig.disks[0].lose_power(1);
    let before = rig.disks[0].bytes_read();
    rig.start(archive(0));
    assert_eq!(rig.metric(0, "durable_index"), 3000);
    assert!(rig.disks[0].bytes_read() - before < rig.disks[0].used_bytes() / 2);
    rig.examine(0).unwrap();
}

/// The results of repeated requests come from the archives, and a site takes a gateway and a resolver with it.
#[test]
fn archives_turn_to_the_other_resolver_sooner_than_a_leader_is_replaced() {
    for (lost, idle_ms) in [(0, 100), (1, 100), (0, 250), (1, 250)] {
        let mut rig = Rig::new(1, 40, Settings::small());
        rig.world.run_for(Duration::from_millis(idle_ms));
        rig.play(20);
        rig.world.kill(node(Role::Resolver, lost));
        rig.play(12);
        for index in ARCHIVES {
            assert!(rig.metric(index, "stored_index") > 24, "archive {index} without resolver {lost}");
        }
    }
}

fn emptied_archive() -> Rig {
    let mut rig = Rig::new(2, 800, Settings::small());
    rig.play_out();
    rig.world.run_for(Duration::from_secs(2));
    rig.stage.dropped.set(800);
    rig.disks[0].wipe();
    rig.start(archive(0));
    rig
}

fn assert_silent_though_all_is_final(rig: &mut Rig) {
    rig.post(&SettlementProgress { finalized: rig.position().seq, ..SettlementProgress::default() });
    assert_eq!(
        (rig.read_history(0, Seq(1), 1), rig.stream_range(0, 0, 1, 1), rig.released(0)),
        (None, None, None)
    );
}

#[test]
fn an_empty_disk_is_filled_without_delay() {
    let mut rig = emptied_archive();
    rig.world.run_for(Duration::from_secs(2));
    assert_eq!((rig.metric(0, "stored_index"), rig.metric(0, "refills_total")), (800, 1));
}

#[test]
fn an_empty_disk_answers_and_releases_nothing_until_the_store_has_filled_it() {
    let mut rig = emptied_archive();
    rig.store.set_condition(Condition::Away);
    for wait in [2, 10] {
        rig.world.run_for(Duration::from_secs(wait));
        assert_silent_though_all_is_final(&mut rig);
        assert!(!rig.world.report(archive(0)).unwrap().is_ready());
    }

    rig.store.set_condition(Condition::Healthy);
    rig.settle();
    rig.examine(0).unwrap();
    assert!(contents(&rig, 0, "history") == contents(&rig, 1, "history"));
    rig.world.run_for(Duration::from_secs(1));
    assert!(rig.released(0).is_some());
}

#[test]
fn three_copies_damaged_in_different_places_all_recover_unasked() {
    let mut rig = Rig::new(3, 500, Settings::small());
    rig.play_out();
    let intact = contents(&rig, 0, "h");
    for (disk, quarter) in rig.disks.iter().zip(1..) {
        intact[..3].iter().for_each(|(name, bytes)| disk.flip_bit_in(name, bytes.len() as u64 * 2 * quarter));
    }
    rig.world.run_for(SCRUB);
    rig.settle();
    assert!((0..3).all(|index| contents(&rig, index, "h") == intact));
}

#[test]
fn archives_that_all_lose_everything_refill_from_the_resolvers() {
    let mut rig = Rig::new(4, 600, Settings::small());
    rig.play(400);
    for index in ARCHIVES {
        rig.disks[usize::from(index)].wipe();
        rig.start(archive(index));
    }
    rig.play_out();
    ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
}

/// The other two have lost their disks and the store its snapshots, so nothing can replace the state file of archive 2.
fn only_checkpoint_damaged(log_pruned: u64) -> Rig {
    let mut rig = Rig::new(2, 800, Settings::small());
    rig.play_out();
    rig.world.run_for(Duration::from_secs(1));
    rig.stage.dropped.set(800);
    rig.stage.pruned.set(log_pruned);
    let (name, bytes) = contents(&rig, 2, "state").pop().unwrap();
    rig.disks[2].flip_bit_in(&name, bytes.len() as u64);
    rig.store
        .list("backup/0/snapshots")
        .unwrap()
        .iter()
        .for_each(|object| rig.store.delete(&object.key).unwrap());
    for index in [0, 1] {
        rig.disks[usize::from(index)].wipe();
        rig.start(archive(index));
    }
    rig
}

#[test]
fn an_archive_that_gives_up_its_damaged_checkpoint_is_not_healthy_until_it_has_caught_up_again() {
    let mut rig = only_checkpoint_damaged(0);
    let report = |world: &mut World| world.report(archive(2)).unwrap();
    assert!(rig.world.run_until(SCRUB, |world| report(world).metric("stored_index") == 0));
    assert!(!rig.world.run_until(SCRUB, |world| report(world).is_ready()));
    rig.stage.dropped.set(0);
    rig.settle();
    rig.examine(2).unwrap();
}

#[test]
fn a_damaged_checkpoint_is_kept_if_nothing_could_make_it_again() {
    let mut rig = only_checkpoint_damaged(100);
    let has_fallen_back = |world: &mut World| world.report(archive(2)).unwrap().metric("stored_index") < 800;
    assert!(!rig.world.run_until(2 * SCRUB, has_fallen_back));
}

#[test]
fn a_failed_fsync_or_a_full_disk_stops_the_archive() {
    let mut rig = Rig::new(5, 300, Settings::small());
    rig.disks[0].fail_syncs(true);
    rig.disks[1].set_full(true);
    rig.play_out();
    assert_eq!(ARCHIVES.map(|index| rig.world.is_up(archive(index))), [false, false, true]);
}

/// The simulated network panics at a message of over 4 MiB.
#[test]
fn more_streams_than_fit_in_a_message_are_loaded_and_copied_in_pages() {
    let script = Script::opening_streams(6, 500, Default::default(), 200);
    let mut rig = Rig::playing(6, script, Settings::small());
    rig.play_out();
    rig.world.run_for(Duration::from_secs(2));
    assert!(rig.metric(1, "checkpoint_index") > 400);
    rig.stage.dropped.set(500);
    rig.disks[0].wipe();
    ARCHIVES.into_iter().for_each(|index| rig.start(archive(index)));
    rig.settle();
    rig.examine(0).unwrap();
}

#[test]
fn any_two_files_that_are_swapped_are_found_and_refilled() {
    let kinds = ["floors", "headers", "history", "manifest", "state", "writes"];
    let pairs = kinds
        .iter()
        .enumerate()
        .flat_map(|(place, one)| kinds[place..].iter().map(move |other| (one, other)));
    for ((one, other), restarts) in pairs.flat_map(|pair| [(pair, false), (pair, true)]) {
        println!("{one} and {other}, with a restart: {restarts}");
        let mut rig = Rig::new(7, 400, Settings::small());
        rig.play_out();
        let (first, second) = (contents(&rig, 0, one).remove(0), contents(&rig, 0, other).pop().unwrap());
        for (name, bytes) in [(&first.0, &second.1), (&second.0, &first.1)] {
            let disk = &mut rig.disks[0];
            disk.write(name, 0, bytes).unwrap();
            disk.truncate(name, bytes.len() as u64).unwrap();
        }
        if restarts {
            rig.start(archive(0));
        }
        // Until the damage is repaired there may be no answer, but there may never be a wrong one.
        rig.read_history(0, Seq(1), 700);
        rig.stream_range(0, 0, 1, 10);
        rig.read_headers(0);
        rig.load(0, Shard::WHOLE);
        rig.world.run_for(SCRUB);
        rig.settle();
        rig.examine(0).unwrap();
    }
}

/// Only archive 0 loses its whole disk, since no design survives the loss of every copy.
fn strike(rig: &mut Rig, old: &DiskImage) {
    let (victim, seed) = (rig.world.rng().random_range(0..3), rig.world.rng().random());
    let disk = rig.disks[usize::from(victim)].clone();
    match rig.world.rng().random_range(0..8) {
        0 => rig.world.kill(archive(victim)),
        1 => rig.start(archive(victim)),
        2 => ARCHIVES.into_iter().for_each(|index| {
            rig.disks[usize::from(index)].lose_power(seed ^ u64::from(index));
            rig.start(archive(index));
        }),
        3 if victim < 2 => drop(disk.flip_bit(seed)),
        4 => {
            if seed % 2 == 0 {
                rig.disks[0].wipe()
            } else {
                rig.disks[0].restore(old)
            }
            rig.start(archive(0));
        }
        5 => rig.world.cut(node(Role::Resolver, victim % 2), archive(victim)),
        6 => rig.world.cut(archive(victim), archive((victim + 1) % 3)),
        _ => rig.world.heal(),
    }
}

/// Asks for something at random. Silence is fine.
fn question(rig: &mut Rig) {
    let (end, script) = (rig.position(), rig.script.clone());
    let (index, number) = (rig.world.rng().random_range(0..3), rig.world.rng().random_range(0..STREAMS));
    let first = rig.world.rng().random_range(1..script.streams[number].len() as u64 - 10);
    let from = Seq(rig.world.rng().random_range(1..=end.seq.0));
    rig.read_history(index, from, 50);
    rig.stream_range(index, number, first, 10);
    rig.read_headers(index);
    if let Some((mut state, position)) = rig.load(index, Shard { index, count: SHARDS }) {
        rig.follow((index + 1) % 3, &mut state, position.index);
    }
}

/// `ARCHIVE_SEEDS=500..900` runs others.
#[test]
fn random_faults_cost_time_but_never_an_answer() {
    let seeds = std::env::var("ARCHIVE_SEEDS").unwrap_or("0..25".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in (first.parse().unwrap()..end.parse().unwrap()).chain(ONCE_FAILED) {
        println!("seed {seed}");
        let mut rig = Rig::new(seed, 1000, Settings { compaction_bytes: 8 << 10, ..Settings::small() });
        rig.world.set_network_conditions(NetworkConditions::LOSSY);
        rig.play(150);
        let old = rig.disks[0].snapshot();
        for _ in 0..20 {
            strike(&mut rig, &old);
            rig.play(40);
            question(&mut rig);
            // As real resolvers do, these drop what is durable on the archive that keeps its disk.
            let durable = rig.world.report(archive(2)).map_or(0, |report| report.metric("durable_index"));
            rig.stage.dropped.update(|dropped| dropped.max(durable as usize));
        }
        rig.world.heal();
        rig.world.set_network_conditions(NetworkConditions::RELIABLE);
        for id in ARCHIVES.map(archive) {
            if !rig.world.is_up(id) {
                rig.start(id);
            }
        }
        rig.play_out();
        rig.world.run_for(SCRUB);
        rig.settle();
        ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
        assert!(rig.world.take_failures().is_empty());
    }
}

#[test]
fn an_archive_stores_no_block_from_a_level_that_it_does_not_know() {
    let level = FeatureLevel(FeatureLevel::SUPPORTED.0 + 1);
    let raise = Transaction { by: BrokerId::VENUE, operation: Operation::SetFeatureLevel { level } };
    let mut script = Script::new(1, 60, Default::default());
    let place = script.blocks.iter().rposition(|block| !block.outcomes.is_empty()).unwrap();
    let block = &mut script.blocks[place];
    let Command::Bundle(bundle) = &mut block.command else { unreachable!() };
    bundle.requests.push(Request::Submit {
        reference: None,
        transactions: [raise].iter().collect(),
        notes: Notes::NONE,
        recall: None,
    });
    block.writes = [Write::FeatureLevel(level)].iter().collect();

    let mut rig = Rig::playing(1, script, Settings::small());
    rig.play(place);
    rig.settle();
    assert!(rig.world.take_failures().is_empty());
    rig.play(1);
    rig.world.run_for(Duration::from_secs(2));
    let failures = rig.world.take_failures();
    assert_eq!(failures.len(), ARCHIVES.len());
    assert!(failures.iter().all(|(_, failure)| failure.to_string().contains("run a later release")));
}
