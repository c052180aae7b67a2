//! What an archive does with the object store: it prunes only what is there, and answers from it afterwards.

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::{AccountId, BrokerId, Detail, Operation, Seq};
use keelhaul_disk::Disk;
use keelhaul_protocol::{
    archive::{Lookup, LookupResult},
    history::Move,
    log::Reference,
    settlement::SettlementProgress,
};
use keelhaul_store::Condition;

use crate::{
    rig::{ARCHIVES, Rig, archive},
    script::{self, Script},
};

fn forgetful_archives() -> Rig {
    Rig::new(8, 600, Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() })
}

/// Lets the archives store what they will, and then prune what they may.
fn store_and_prune(rig: &mut Rig) {
    rig.world.run_for(Duration::from_secs(60));
    rig.post(&SettlementProgress { released: rig.position().seq, ..SettlementProgress::default() });
}

fn assert_remembers_everything(rig: &mut Rig, index: u16) {
    let (script, end, mut from) = (rig.script.clone(), rig.position().seq, Seq(1));
    while from <= end {
        let found = rig.look_up(index, Lookup::Entries { from, limit: 300, min_seq: from, repeater: None });
        let Some(LookupResult::Entries(bundles)) = found else { panic!("from {from}: {found:?}") };
        for entry in bundles.iter().flat_map(|bundle| bundle.entries()) {
            assert_eq!((entry.transaction, entry.outcome), script.history[entry.seq.0 as usize - 1]);
            from = Seq(entry.seq.0 + 1);
        }
    }
    let first = rig.look_up(
        index,
        Lookup::Reference { reference: Reference::Stream(script::stream(0), 1), min_seq: end },
    );
    assert!(matches!(first, Some(LookupResult::Reference(Some(seq))) if seq == script.streams[0][0]));
}

#[test]
fn nothing_is_pruned_while_the_store_is_away_or_full() {
    for condition in [Condition::Away, Condition::Full] {
        let mut rig = forgetful_archives();
        rig.store.set_condition(condition);
        rig.play_out();
        store_and_prune(&mut rig);
        assert_eq!(rig.metric(0, "pruned_seq"), 0);
        assert_remembers_everything(&mut rig, 0);

        rig.store.set_condition(Condition::Healthy);
        store_and_prune(&mut rig);
        assert!(rig.metric(0, "pruned_seq") > 1_000);
        assert_remembers_everything(&mut rig, 0);
    }
}

#[test]
fn an_archive_that_was_emptied_answers_from_the_store_for_what_all_have_pruned() {
    let mut rig = forgetful_archives();
    rig.play_out();
    store_and_prune(&mut rig);
    let pruned = ARCHIVES.map(|index| rig.metric(index, "pruned_seq"));
    assert!(pruned.iter().all(|&seq| seq > 900), "{pruned:?}");

    rig.stage.dropped.set(600);
    rig.disks[1].wipe();
    rig.start(archive(1));
    rig.settle();
    assert_remembers_everything(&mut rig, 1);
}

/// Forgetful archives, and a log in which each block's first transaction moves an account.
fn moving_accounts() -> (Rig, Vec<Move>) {
    const FROM: BrokerId = BrokerId(1);
    const TO: BrokerId = BrokerId(2);
    let mut script = Script::default();
    script.ends_range = true;
    script.operation =
        Some(|it| Operation::SetAccount { account: AccountId(it), broker: Some(TO), class: None });
    let (mut script, mut moves) = (script.written(8, 600, Default::default()), Vec::new());
    for (block, before) in
        script.blocks.iter_mut().zip(&script.positions).filter(|it| !it.0.outcomes.is_empty())
    {
        let Operation::SetAccount { account, .. } = script.history[before.seq.0 as usize].0.operation else {
            unreachable!()
        };
        block.particulars.details = [(0, Detail::FormerBroker(FROM))].iter().collect();
        moves.push(Move { seq: Seq(before.seq.0 + 1), account, from: FROM, to: TO });
    }
    let settings = Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() };
    (Rig::playing(8, script, settings), moves)
}

fn assert_knows_moves(rig: &mut Rig, moves: &[Move]) {
    for (after, through, expected) in
        [(Seq(0), rig.position().seq, moves), (moves[4].seq, moves[9].seq, &moves[5..10])]
    {
        let found = rig.look_up(0, Lookup::Moves { after, through }).expect("it answers");
        assert_eq!(found.unwrap_moves(), (expected.to_vec(), through));
    }
}

#[test]
fn the_moves_of_accounts_are_known_without_the_store_after_pruning_and_a_restart() {
    let (mut rig, moves) = moving_accounts();
    rig.play(400);
    store_and_prune(&mut rig);
    assert!(rig.metric(0, "pruned_seq") > 0);
    rig.store.set_condition(Condition::Away);
    rig.play_out();
    rig.start(archive(0));
    rig.settle();
    assert_knows_moves(&mut rig, &moves);
}

#[test]
fn an_archive_without_its_file_of_moves_needs_the_store_only_once() {
    let (mut rig, moves) = moving_accounts();
    rig.play_out();
    store_and_prune(&mut rig);
    rig.disks[0].remove("moves").unwrap();
    rig.store.set_condition(Condition::Away);
    rig.start(archive(0));
    rig.settle();
    assert!(rig.look_up(0, Lookup::Moves { after: Seq(0), through: moves[9].seq }).is_none());
    for condition in [Condition::Healthy, Condition::Away] {
        rig.store.set_condition(condition);
        rig.start(archive(0));
        rig.world.run_for(Duration::from_secs(5));
        assert_knows_moves(&mut rig, &moves);
    }
}

#[test]
fn an_archive_is_unhealthy_while_a_stage_stands_still_with_work_waiting() {
    let (mut rig, _) = moving_accounts();
    let reason_after = |rig: &mut Rig, seconds| {
        rig.world.run_for(Duration::from_secs(seconds));
        rig.world.report(archive(0)).unwrap().not_ready.unwrap_or_default()
    };
    rig.store.set_condition(Condition::Full);
    assert_eq!(reason_after(&mut rig, 130), "", "no work waits");
    rig.play(598);
    rig.post(&SettlementProgress::default());
    assert_eq!(reason_after(&mut rig, 60), "");
    assert!(reason_after(&mut rig, 70).starts_with("`backed_up`"));
    rig.store.set_condition(Condition::Healthy);
    assert!(reason_after(&mut rig, 60).starts_with("`anchored`"));
    rig.post(&SettlementProgress { anchored: rig.position().seq, ..SettlementProgress::default() });
    assert!(reason_after(&mut rig, 130).starts_with("`stored`"));
    rig.play(2);
    assert_eq!(reason_after(&mut rig, 130), "");
}
