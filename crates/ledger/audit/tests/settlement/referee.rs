//! The referee verifies the chain unasked, so that neither other challenges nor a restart keep a verdict waiting.

use std::{iter::repeat, time::Duration};

use keelhaul_audit::{LedgerSource, Referee};
use keelhaul_disk::SimulatedDisk;
use keelhaul_ledger_format::{BodyEncoder, CodecSegment, Notice};
use keelhaul_protocol::{Role, ledger::Author, settlement::BatchNumber};
use keelhaul_sim_world::NetworkConditions;

use crate::{
    forgeries::{HALT_KEY, admit_unsigned_past, challenge, extend, unsigned_entries},
    snapshots::{dishonest, settle},
    stage::{History, SLOT, Stage, node},
    traffic,
};

/// Starts a referee on a lossy network, with the poster gone so that no verdict halts anything.
fn start_referee(stage: &mut Stage, disk: &SimulatedDisk) {
    let id = node(Role::Referee, 0);
    stage.world.kill(node(Role::Poster, 0));
    stage.world.start(id, Referee::new(id, &stage.topology, HALT_KEY, Box::new(disk.clone())));
    stage.world.set_network_conditions(NetworkConditions::LOSSY);
    // Execution takes no time in this world, unless turns are slow.
    stage.world.set_slow(id, Some(SLOT / 60));
}

/// A wrong batch of an unsigned chain gets its verdict only when it is challenged.
fn unsigned(history: History) -> Stage {
    let stream = BodyEncoder::new(CodecSegment::default()).with_segment_bytes(9000);
    let entries = unsigned_entries(&history, history.headers.len(), stream);
    let mut stage = Stage::new(1, history.into());
    extend(&mut stage.chain(), entries);
    admit_unsigned_past(&mut stage);
    stage
}

/// A chain on which batch 1 takes the referee minutes, and the last batch is wrong. The referee has had its time.
fn verified_stage(disk: &SimulatedDisk) -> (Stage, u64) {
    let transactions = [vec![traffic(1, 1).remove(0); 60_000], traffic(13, 5000)].concat();
    let mut history = History::new(transactions, [60_000].into_iter().chain(repeat(100)));
    history.headers.last_mut().unwrap().root[0] ^= 1;
    let last = history.headers.len() as u64;
    let mut stage = unsigned(history);
    start_referee(&mut stage, disk);
    stage.run_for(SLOT * 15);
    (stage, last)
}

fn post_challenges(stage: &Stage, batches: impl IntoIterator<Item = u64>) {
    for batch in batches {
        let body = Notice::Challenge(BatchNumber(batch)).encode();
        // A busy board asks for some work.
        assert!((0..1 << 20).any(|stamp| stage.chain().post(Author::Public, body.clone(), stamp).is_ok()));
    }
}

fn time_to_uphold(stage: &mut Stage, batch: u64) -> Duration {
    let began = stage.world.now();
    assert_eq!(challenge(stage, batch).wrong, Some(BatchNumber(batch)));
    stage.world.now() - began
}

#[test]
fn a_flood_of_old_challenges_delays_no_verdict() {
    let (mut stage, wrong) = verified_stage(&SimulatedDisk::new());
    // The board takes only so many in a slot, so they gather while the referee is paused.
    stage.world.set_paused(node(Role::Referee, 0), true);
    for batches in [21..=40, 1..=20] {
        post_challenges(&stage, batches.rev());
        stage.run_for(SLOT);
    }
    stage.world.set_paused(node(Role::Referee, 0), false);
    assert!(time_to_uphold(&mut stage, wrong) < SLOT / 2);
    stage.run_for(SLOT * 10);
    assert!(
        (1..=40).all(|batch| stage.chain().verdict(BatchNumber(batch)).unwrap().unwrap().wrong.is_none())
    );
}

#[test]
fn a_restart_goes_on_from_the_checkpoint_unless_that_is_damaged() {
    for is_damaged in [false, true] {
        let disk = SimulatedDisk::new();
        let (mut stage, wrong) = verified_stage(&disk);
        disk.lose_power(1);
        if is_damaged {
            disk.flip_bit(1);
        }
        start_referee(&mut stage, &disk);
        assert_eq!(time_to_uphold(&mut stage, wrong) > SLOT * 5, is_damaged);
        assert_eq!(challenge(&mut stage, 7).wrong, None);
    }
}

#[test]
fn a_checkpoint_of_another_ledger_neither_clears_a_batch_nor_condemns_one() {
    let disk = SimulatedDisk::new();
    verified_stage(&disk);
    let mut stage = settle(dishonest(), 9000);
    start_referee(&mut stage, &disk);
    assert_eq!([25, 24].map(|batch| challenge(&mut stage, batch).wrong), [Some(BatchNumber(25)), None]);
}

#[test]
fn a_challenge_that_must_wait_holds_up_no_other_and_nor_does_a_full_disk() {
    let (mut stage, disk) =
        (settle(History::new(traffic(14, 3000), repeat(100)), 9000), SimulatedDisk::new());
    disk.set_full(true);
    start_referee(&mut stage, &disk);
    post_challenges(&stage, [0, 1000, u64::MAX]);
    stage.run_for(SLOT * 5);
    assert_eq!([3, 29, 12].map(|batch| challenge(&mut stage, batch).wrong), [None; 3]);
    assert_eq!(stage.chain().verdict(BatchNumber(1000)).unwrap(), None);
}

#[test]
#[should_panic(expected = "it executed the chain again")]
fn known_issue_a_referee_that_restarts_between_checkpoints_keeps_what_it_had_verified() {
    let disk = SimulatedDisk::new();
    let transactions = [traffic(13, 5000), vec![traffic(1, 1).remove(0); 60_000]].concat();
    let mut history = History::new(transactions.clone(), [transactions.len() - 60_000, 60_000]);
    history.headers.last_mut().unwrap().root[0] ^= 1;
    let wrong = history.headers.len() as u64;
    let mut stage = unsigned(history);
    start_referee(&mut stage, &disk);
    stage.run_for(SLOT * 40);
    start_referee(&mut stage, &disk);
    assert!(time_to_uphold(&mut stage, wrong) < SLOT * 5, "it executed the chain again");
}

#[test]
fn a_referee_that_starts_is_unhealthy_until_it_has_verified_what_was_final() {
    let mut stage = settle(History::new(traffic(14, 3000), repeat(100)), 9000);
    let last = stage.history.headers.len() as u64;
    let report = |stage: &Stage| stage.world.report(node(Role::Referee, 0)).unwrap();
    let disk = SimulatedDisk::new();
    for _ in 0..2 {
        start_referee(&mut stage, &disk);
        assert!(stage.run_until(SLOT * 15, |stage| report(stage).is_ready()));
        assert_eq!(report(&stage).metric("verified_batch"), last);
    }
}

#[test]
fn a_running_referee_judges_what_comes_in_the_place_of_a_ledgers_lost_end() {
    // In the second case it sees no lower revision, as if it had been paused meanwhile.
    for (lost_slots, later_slots) in [(1000, 0), (0, 1000)] {
        let mut stage = settle(History::new(traffic(14, 2600), repeat(100)), 9000);
        start_referee(&mut stage, &SimulatedDisk::new());
        (0..lost_slots).for_each(|_| stage.chain().tick());
        assert_eq!(challenge(&mut stage, 25).wrong, None);

        let mut other = settle(dishonest(), 9000).chain().clone();
        (0..later_slots).for_each(|_| other.tick());
        *stage.chain() = other;
        stage.run_for(SLOT);
        assert_eq!([25, 24].map(|batch| challenge(&mut stage, batch).wrong), [Some(BatchNumber(25)), None]);
    }
}

#[test]
fn a_referee_reads_the_notes_that_come_in_the_place_of_lost_ones() {
    // It never sees a lower revision, as if it had been paused until the other notes were as many, or more.
    for others in [2, 3] {
        let mut stage = settle(History::new(traffic(14, 2600), repeat(100)), 9000);
        start_referee(&mut stage, &SimulatedDisk::new());
        let mut survivor = stage.chain().clone();
        assert_eq!(challenge(&mut stage, 25).wrong, None);
        stage.run_for(SLOT);

        for batch in 1..=others {
            survivor.post(Author::Public, Notice::Challenge(BatchNumber(batch)).encode(), 0).unwrap();
        }
        (0..1000).for_each(|_| survivor.tick());
        *stage.chain() = survivor;
        let is_decided = |stage: &Stage| stage.chain().verdict(BatchNumber(1)).unwrap().is_some();
        assert!(stage.run_until(SLOT * 20, is_decided), "no verdict came");
    }
}
