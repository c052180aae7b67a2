//! What an honest venue meets in its daily life, none of which may stop it for good: nodes that are added, disks that
//! fill, and gateways that restart while no poster is up.

use std::sync::mpsc;

use keelhaul_clearing::{BrokerId, Notes, Operation, RuleId, Transaction};
use keelhaul_gateway::Submission;
use keelhaul_protocol::{
    Message,
    ledger::{self, LedgerMessage},
    settlement::SettlementProgress,
};
use keelhaul_replicated_log::operator;
use keelhaul_rules::Module;
use keelhaul_sim_world::Delivery;
use keelhaul_store::{MemoryStore, Store};

use super::*;
use crate::cluster::venue_key;

/// Adds a node under a new name while the venue runs, and takes the others of its role away.
fn replace_role(run: &mut Run, role: Role) -> Result<NodeId, Violation> {
    let (old, new) = (run.cluster.of(role), NodeId { role, index: 9 });
    let nodes = &mut run.cluster.scenario.topology.nodes;
    nodes.retain(|node| node.role != role);
    nodes.push(new);
    nodes.sort_unstable();
    run.cluster.world.reconfigure(&run.cluster.scenario.topology);
    old.into_iter().for_each(|id| run.cluster.kill(id));
    run.cluster.start(new);
    run.await_health().map(|()| new)
}

fn settlement(run: &mut Run) -> Result<Option<SettlementProgress>, Violation> {
    Ok(run.cluster.call_and_wait(Call::Overview)?.unwrap_overview().settled)
}

/// Adds 64 KB to both the log and the state, and says whether that was taken.
fn install_ballast(run: &mut Run, rule: u32) -> bool {
    const RULE: &[u8] =
        b"\0asm\x01\0\0\0\x01\x0c\x01\x60\x07\x7e\x7e\x7e\x7e\x7e\x7e\x7e\x01\x7e\x03\x02\x01\0\
        \x07\x09\x01\x05check\0\0\x0a\x06\x01\x04\0\x42\0\x0b";
    const PADDING: &[u8] = b"\0\x80\xf8\x03\x01x";
    let module = Box::new(Module::new([RULE, PADDING, &[0; 64_510]].concat().into()));
    let operation = Operation::InstallRule { rule: RuleId(1_000 + rule), module };
    let transactions = [&Transaction { by: BrokerId::VENUE, operation }].into_iter().collect();
    let submission = Submission {
        broker: BrokerId::VENUE,
        key: venue_key(),
        reference: None,
        transactions,
        notes: Notes::NONE,
        wants_legs: false,
    };
    run.cluster.call_and_wait(Call::Submit(submission)).is_ok()
}

fn await_room(run: &mut Run, rule: u32) -> Result<(), Violation> {
    run.wait(|run| (!install_ballast(run, rule)).then(|| format!("rule {rule} is not taken")))
}

#[test]
fn a_gateway_that_is_added_hears_the_posters_and_brakes_for_full_disks() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    replace_role(&mut run, Role::Gateway)?;
    run.pass(Duration::from_secs(2))?;
    // Only a poster knows this.
    assert!(settlement(&mut run)?.is_some_and(|settled| settled.drain_bytes_per_second > 0));
    for id in run.cluster.of(Role::Sequencer) {
        let mut disk = run.cluster.drive(id).disk.clone();
        disk.set_capacity(Some(40 << 20));
        disk.write("another program's", 0, &vec![0; 31 << 20]).unwrap();
    }
    pass_with_all_up(&mut run, 2)?;
    assert!(refusals_for_room(&run) > 0);
    Ok(())
}

#[test]
fn a_resolver_that_is_added_hears_the_executors() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    run.cluster.scenario.resolver.speculation_cost_min = 0;
    let resolver = replace_role(&mut run, Role::Resolver)?;
    run.wait(|run| {
        (run.cluster.report(resolver).metric("traces_validated_total") == 0).then(|| "no trace comes".into())
    })?;
    run.heal()?;
    run.check()
}

#[test]
fn disks_that_fill_without_any_brake_are_pruned_when_the_store_is_back() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    run.is_trading = false;
    let is_warning = |message: &Message| matches!(message, Message::Room(_));
    run.cluster.world.set_filter(move |_, to, message| {
        if to.role == Role::Gateway && is_warning(message) { Delivery::Drop } else { Delivery::Pass }
    });
    let sequencers = run.cluster.of(Role::Sequencer);
    cramp(&mut run, &sequencers, 32 << 20);
    run.cluster.store.set_condition(Condition::Away);
    let disk = run.cluster.drive(sequencers[0]).disk.clone();
    // A sequencer takes entries in down to a quarter of its reserve, which is a quarter of so small a disk.
    let exhausted_bytes = disk.space().unwrap().total_bytes / 16;
    while install_ballast(&mut run, 0) || disk.space().unwrap().free_bytes > exhausted_bytes {
        assert!(run.cluster.world.now() < Duration::from_secs(600), "the disks never filled");
        run.pass(Duration::from_millis(20))?;
    }
    run.pass(Duration::from_secs(2))?;
    // A real node would wait in a write that finds no room, and never come to prune.
    for id in sequencers {
        assert!(run.cluster.drive(id).disk.space().unwrap().free_bytes > 256 << 10, "{id}'s disk is full");
    }
    run.cluster.store.set_condition(Condition::Healthy);
    await_room(&mut run, 0)?;
    run.await_health()
}

#[test]
fn a_log_that_fills_its_disks_is_pruned_though_the_state_is_too_large_for_a_checkpoint_to_be_due()
-> Result<(), Violation> {
    let mut run = Run::new(0);
    let scenario = &mut run.cluster.scenario;
    scenario.topology.slot = Duration::from_millis(300);
    (scenario.archive.segment_batches, scenario.gateway.backlog_budget_bytes) = (u64::MAX, 1 << 30);
    (scenario.sequencer.segment_bytes, run.is_trading) = (256 << 10, false);
    run.store_faults.end(&run.cluster.store);
    run.await_health()?;
    let sequencers = run.cluster.of(Role::Sequencer);
    cramp(&mut run, &sequencers, 4 << 20);
    for rule in 0..200 {
        await_room(&mut run, rule)?;
        run.pass(Duration::from_millis(50))?;
    }
    Ok(())
}

fn restart_gateways_without(run: &mut Run, roles: &[Role]) -> Result<(), Violation> {
    let absent: Vec<_> = roles.iter().flat_map(|&role| run.cluster.of(role)).collect();
    run.nemesis.keep_down(&absent, &mut run.cluster);
    run.pass(Duration::from_secs(1))?;
    run.cluster.of(Role::Gateway).into_iter().for_each(|id| run.cluster.kill(id));
    run.await_service()
}

#[test]
fn gateways_that_restart_while_no_poster_is_up_serve_and_know_what_is_final() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    let finalized = settlement(&mut run)?.unwrap().finalized;
    restart_gateways_without(&mut run, &[Role::Poster])?;
    assert!(finalized > Seq(0) && settlement(&mut run)?.is_some_and(|now| now.finalized >= finalized));
    Ok(())
}

#[test]
fn a_gateway_that_has_never_heard_of_the_ledger_does_not_say_that_nothing_is_final() -> Result<(), Violation>
{
    let mut run = seasoned_venue()?;
    restart_gateways_without(&mut run, &[Role::Poster, Role::Ledger])?;
    assert_eq!(settlement(&mut run)?, None);
    Ok(())
}

#[test]
fn a_backlog_that_only_the_tables_hold_is_published_with_its_annexes() -> Result<(), Violation> {
    let mut run = Run::new(0);
    (run.cluster.scenario.archive.segment_bytes, run.cluster.scenario.archive.compaction_bytes) =
        (2 << 10, 4 << 10);
    let mut run = season(run)?;
    run.nemesis.keep_down(&run.cluster.of(Role::Poster), &mut run.cluster);
    run.pass(Duration::from_secs(3))?;
    let (published, backup) = (settlement(&mut run)?.unwrap().certified, run.cluster.venue_store().backup());
    let old_pieces = backup.list("pieces/").unwrap();
    // A refill can pass over the hole only to a later snapshot.
    let newest_snapshot = || backup.list("snapshots/").unwrap().into_iter().map(|it| it.key).max();
    for _ in 0..2 {
        let before = newest_snapshot();
        run.wait(|_| (newest_snapshot() == before).then(|| "no snapshot is stored".to_owned()))?;
    }
    run.pass(Duration::from_secs(2))?;
    ARCHIVES.into_iter().for_each(|id| run.cluster.kill(id));
    // Nor can it do without a header, so only pieces that add none are lost. A key ends with its last batch.
    let adds_none =
        old_pieces.windows(2).filter(|it| it[0].key.rsplit('-').next() == it[1].key.rsplit('-').next());
    adds_none.for_each(|pair| backup.delete(&pair[1].key).unwrap());
    ARCHIVES.into_iter().for_each(|id| run.cluster.drive(id).disk.wipe());
    run.pass(Duration::from_secs(5))?;
    for id in ARCHIVES {
        assert!(run.cluster.report(id).metric("pruned_seq") > published.0, "{id} still holds the backlog");
    }
    run.nemesis.release();
    run.await_service()?;
    run.await_finality()?;
    run.cluster.check_chain()
}

/// Sends more than the archives can hold, all within the codec's first segment.
fn outgrow_the_archives() -> Result<Run, Violation> {
    let mut run = Run::new(0);
    run.cluster.scenario.poster_segment_bytes = Some(1 << 30);
    let mut run = season(run)?;
    cramp(&mut run, &ARCHIVES, 8 << 20);
    for _ in 0..160 {
        await_room(&mut run, 0)?;
        run.pass(Duration::from_millis(50))?;
    }
    assert_eq!(settlement(&mut run)?.unwrap().released, Seq(0), "the first segment has ended");
    for id in ARCHIVES {
        assert!(run.cluster.report(id).metric("pruned_seq") > 0, "{id} has the whole segment");
    }
    Ok(run)
}

#[test]
fn archives_that_are_smaller_than_the_codecs_segment_prune_it_and_post_on_after_a_restart()
-> Result<(), Violation> {
    let mut run = outgrow_the_archives()?;
    ARCHIVES.into_iter().for_each(|id| run.cluster.kill(id));
    await_room(&mut run, 0)?;
    run.heal()?;
    run.await_finality()?;
    run.cluster.check_chain()
}

#[test]
fn a_recovered_venue_fits_archives_that_are_smaller_than_the_codecs_segment() -> Result<(), Violation> {
    let mut run = outgrow_the_archives()?;
    let pruned = run.highest("pruned_seq");
    let start = |store: &_| keelhaul_archive::Remains::of_backup(store).unwrap().start;
    while start(&run.cluster.venue_store()) < Some(Seq(pruned)) {
        assert!(run.cluster.world.now() < Duration::from_secs(600), "the backup is not pruned");
        run.pass(Duration::from_secs(1))?;
    }
    let survivors = run.strike(disaster::Loss::Everything)?;
    run.recover_from(&survivors)?;
    assert!(start(&run.cluster.venue_store()) >= Some(Seq(pruned)), "the new backup has the whole segment");
    await_room(&mut run, 0)?;
    assert_none_is_full(&mut run, &ARCHIVES);
    run.heal()?;
    run.await_finality()?;
    run.cluster.check_chain()
}

#[test]
#[should_panic(expected = "publishing has stopped")]
fn known_issue_publishing_outlives_a_lost_table_of_the_pruned_part_of_the_codecs_segment() {
    let mut run = outgrow_the_archives().unwrap();
    let first = run.cluster.store.list("transactions").unwrap().remove(0);
    run.cluster.store.delete(&first.key).unwrap();
    ARCHIVES.into_iter().for_each(|id| run.cluster.kill(id));
    await_room(&mut run, 0).unwrap();
    let end = Seq(run.highest("executed_seq"));
    run.is_trading = false;
    run.pass(Duration::from_secs(20)).unwrap();
    assert!(settlement(&mut run).unwrap().unwrap().certified >= end, "publishing has stopped");
}

/// With small segments, a restarted archive has little to compress again.
fn venue_for_small_archives() -> Result<Run, Violation> {
    let mut run = Run::new(0);
    run.cluster.scenario.poster_segment_bytes = Some(256 << 10);
    season(run)
}

/// A real node would wait in a write that finds no room, and never come to prune.
fn assert_none_is_full(run: &mut Run, nodes: &[NodeId]) {
    for &id in nodes {
        assert!(run.cluster.drive(id).disk.space().unwrap().free_bytes > 128 << 10, "{id}'s disk is full");
    }
}

/// Sends more than these archives' disks can hold, while nothing becomes final, and then lets the posters return.
fn fill_without_posters(run: &mut Run, archives: &[NodeId]) -> Result<(), Violation> {
    let disks: Vec<_> = archives.iter().map(|&id| run.cluster.drive(id).disk.clone()).collect();
    cramp(run, archives, 16 << 20);
    run.nemesis.keep_down(&run.cluster.of(Role::Poster), &mut run.cluster);
    for _ in 0..280 {
        install_ballast(run, 0);
        run.pass(Duration::from_millis(20))?;
        assert_none_is_full(run, archives);
    }
    assert!(disks.iter().all(|disk| disk.space().unwrap().free_bytes < 2 << 20));
    run.nemesis.release();
    Ok(())
}

/// The others have room, so nothing brakes.
#[test]
fn an_archive_with_a_small_disk_stops_short_of_filling_it_and_catches_up_on_a_larger_one()
-> Result<(), Violation> {
    let mut run = venue_for_small_archives()?;
    fill_without_posters(&mut run, &[archive(0)])?;
    run.cluster.drive(archive(0)).disk.set_capacity(None);
    run.heal()?;
    run.await_finality().map(drop)
}

impl Run {
    pub(crate) fn exhaust_disk(&mut self, id: NodeId) {
        let mut disk = self.cluster.drive(id).disk.clone();
        disk.set_capacity(Some(disk.used_bytes() + (21 << 20)));
        disk.write("another program's", 0, &vec![0; 20 << 20]).unwrap();
    }
}

#[test]
fn a_venue_trades_and_settles_without_any_one_archive_whose_disk_is_exhausted() -> Result<(), Violation> {
    for id in ARCHIVES {
        let mut run = seasoned_venue()?;
        run.exhaust_disk(id);
        pass_with_all_up(&mut run, 5)?;
        run.await_service()?;
        let end = run.await_finality()?;
        run.wait(|run| match run.cluster.call_and_wait(Call::Overview) {
            Ok(Reply::Overview(overview)) if overview.stored == Some(end) => None,
            _ => Some(format!("not all is stored without {id}")),
        })?;
        run.cluster.drive(id).disk.remove("another program's").unwrap();
        run.heal()?;
        run.check()?;
    }
    Ok(())
}

#[test]
fn a_cold_start_can_be_resumed_without_a_sequencer_whose_disk_is_exhausted() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    let sequencers = run.cluster.of(Role::Sequencer);
    run.exhaust_disk(sequencers[0]);
    run.pass(Duration::from_secs(1))?;
    sequencers[1..].iter().for_each(|&id| run.cluster.kill(id));
    run.pass(Duration::from_secs(1))?;
    for (id, order) in operator::resume(&run.cluster.survey(Role::Sequencer)).unwrap() {
        run.cluster.tell_replica(id, Some(order));
    }
    run.await_service()
}

/// The first poster hears no more from the ledger, and the others post on without it.
fn cut_off_a_poster(run: &mut Run) -> Result<(), Violation> {
    let cut_off = run.cluster.of(Role::Poster)[0];
    run.cluster.world.set_filter(move |from, to, _| {
        if from.role == Role::Ledger && to == cut_off { Delivery::Drop } else { Delivery::Pass }
    });
    run.pass(Duration::from_secs(2))
}

/// Returns what is final by then.
fn settle_and_stop_the_other_posters(run: &mut Run) -> Result<Seq, Violation> {
    run.await_service()?;
    let finalized = run.await_finality()?;
    run.nemesis.keep_down(&run.cluster.of(Role::Poster)[1..], &mut run.cluster);
    Ok(finalized)
}

#[test]
fn a_gateway_that_restarts_does_not_take_the_stages_from_a_poster_that_is_cut_off_from_the_ledger()
-> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    cut_off_a_poster(&mut run)?;
    let finalized = settle_and_stop_the_other_posters(&mut run)?;
    restart_gateways_without(&mut run, &[])?;
    assert!(settlement(&mut run)?.unwrap().finalized >= finalized, "`final` went back");
    Ok(())
}

#[test]
fn a_gateway_that_restarts_does_not_take_the_stages_from_archives_that_are_cut_off_from_the_ledger()
-> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    run.cluster.world.set_filter(|from, to, _| {
        if from.role == Role::Ledger && ARCHIVES[..2].contains(&to) { Delivery::Drop } else { Delivery::Pass }
    });
    run.pass(Duration::from_secs(2))?;
    run.await_service()?;
    let finalized = run.await_finality()?;
    run.nemesis.keep_down(&[archive(2)], &mut run.cluster);
    restart_gateways_without(&mut run, &[])?;
    // A poster's word lets it serve a second before it has read the stages for itself.
    run.wait(|run| match settlement(run) {
        Ok(Some(settled)) => {
            assert!(settled.finalized >= finalized, "`final` went back");
            None
        }
        _ => Some("no gateway knows the stages".to_owned()),
    })
}

/// Puts the venue back to a copy that is as old as the first poster's view, and checks that it is never served.
fn restore_beside_a_poster_that_is_cut_off(
    mut run: Run,
    meanwhile: impl FnOnce(&mut Run, NodeId),
) -> Result<(), Violation> {
    cut_off_a_poster(&mut run)?;
    let (disks, store) = (run.copy_disks(), MemoryStore::default());
    for object in run.cluster.store.list("").unwrap() {
        store.put(&object.key, run.cluster.store.get(&object.key).unwrap()).unwrap();
    }
    run.pass(Duration::from_secs(2))?;
    settle_and_stop_the_other_posters(&mut run)?;
    for id in run.cluster.nodes().into_iter().filter(|id| !matches!(id.role, Role::Poster | Role::Ledger)) {
        run.cluster.kill(id);
        run.cluster.drive(id).disk.restore(&disks[&id]);
    }
    (run.cluster.store, run.is_trading) = (store, true);
    let restored = run.cluster.world.now();
    run.pass(Duration::from_secs(8))?;
    let poster = run.cluster.of(Role::Poster)[0];
    meanwhile(&mut run, poster);
    run.pass(Duration::from_secs(3))?;
    let submits = &run.clients.record.submits;
    assert!(
        !submits.iter().any(|it| it.sent > restored && it.answer.is_ok()),
        "numbers were given out again"
    );
    let outage = run.cluster.call_and_wait(Call::Overview)?.unwrap_overview().outage;
    assert!(outage.as_ref().is_some_and(|outage| outage.starts_with("the base ledger holds")), "{outage:?}");
    Ok(())
}

#[test]
fn a_venue_that_was_restored_is_not_served_on_the_word_of_a_poster_that_is_cut_off_from_the_ledger()
-> Result<(), Violation> {
    restore_beside_a_poster_that_is_cut_off(seasoned_venue()?, |_, _| {})
}

#[test]
fn a_poster_that_is_back_in_touch_vouches_for_nothing_until_it_has_read_the_new_entries()
-> Result<(), Violation> {
    restore_beside_a_poster_that_is_cut_off(seasoned_venue()?, |run, poster| {
        run.cluster.world.set_filter(move |_, to, message| match message {
            Message::Ledger(LedgerMessage::Response { response, .. })
                if to == poster && matches!(response.reply, ledger::Reply::Entries(_)) =>
            {
                Delivery::Drop
            }
            _ => Delivery::Pass,
        });
    })
}

/// A poster that wakes from a pause finds such an answer in its socket.
#[test]
fn a_poster_does_not_vouch_for_its_old_view_on_an_answer_that_comes_late() -> Result<(), Violation> {
    let (mut run, (sender, answers)) = (seasoned_venue()?, mpsc::channel());
    run.cluster.world.set_filter(move |from, to, message| {
        if from.role == Role::Ledger && to.role == Role::Poster {
            _ = sender.send((from, message.clone()));
        }
        Delivery::Pass
    });
    run.pass(Duration::from_secs(1))?;
    let (ledger, answer) = answers.try_recv().unwrap();
    restore_beside_a_poster_that_is_cut_off(run, |run, poster| {
        run.cluster.world.set_filter(|_, _, _| Delivery::Pass);
        run.cluster.world.send(ledger, poster, answer);
        cut_off_a_poster(run).unwrap();
    })
}

#[test]
fn gateways_that_restart_while_the_ledger_is_down_serve() -> Result<(), Violation> {
    restart_gateways_without(&mut seasoned_venue()?, &[Role::Ledger])
}

#[test]
fn archives_that_fill_without_any_brake_are_pruned_when_settlement_is_back() -> Result<(), Violation> {
    let mut run = venue_for_small_archives()?;
    run.cluster.world.set_filter(|_, _, message| match message {
        Message::Room(_) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    fill_without_posters(&mut run, &ARCHIVES)?;
    // The first that they prune leaves less room than the blocks that they have missed need.
    for _ in 0..300 {
        run.pass(Duration::from_millis(20))?;
        assert_none_is_full(&mut run, &ARCHIVES);
    }
    run.heal()?;
    run.await_finality().map(drop)
}
