//! The whole venue, while its logs go on in new epochs, or are kept from it by the archives' floors.

use std::{cell::Cell, collections::BTreeMap};

use keelhaul_audit::LedgerSource;
use keelhaul_protocol::{
    Message,
    archive::ArchiveMessage,
    epochs::{Claim, Epoch, EpochMessage},
    ledger::{self, Append, Head},
};
use keelhaul_replicated_log::operator;
use keelhaul_sim_world::Delivery;

use super::*;
use crate::run::left_out::ArchivesFate;

fn healthy_venue(seed: u64) -> Result<Run, Violation> {
    let mut run = Run::new(seed);
    run.cluster.scenario.topology.slot = Duration::from_millis(300);
    run.store_faults.end(&run.cluster.store);
    run.heal()?;
    run.await_finality()?;
    Ok(run)
}

/// The lowest epoch of a role's replicas that run.
fn epoch(run: &Run, role: Role) -> Epoch {
    let running = run.cluster.of(role).into_iter().filter(|&id| run.cluster.world.is_up(id));
    running.map(|id| Epoch::of(run.cluster.report(id).metric("term"))).min().unwrap()
}

fn a_left_out_replica_takes_nothing_back(role: Role) -> Result<(), Violation> {
    let cases = [false, true].into_iter().flat_map(|it| ArchivesFate::ALL.map(|fate| (it, fate)));
    for (seed, (are_emptied, fate)) in (0..).zip(cases) {
        let mut run = healthy_venue(seed)?;
        let left_out = run.leave_out_a_hung_replica(role)?;
        run.wake_beside_forgetful_disks(&left_out, are_emptied, fate)?;
        run.heal()?;
        assert!(epoch(&run, role) > Epoch(0));
        run.check()?;
    }
    Ok(())
}

#[test]
fn a_left_out_ledger_takes_nothing_back_whatever_becomes_of_the_archives() -> Result<(), Violation> {
    a_left_out_replica_takes_nothing_back(Role::Ledger)
}

#[test]
fn a_left_out_sequencer_takes_nothing_back_whatever_becomes_of_the_archives() -> Result<(), Violation> {
    a_left_out_replica_takes_nothing_back(Role::Sequencer)
}

#[test]
fn the_archives_disks_keep_the_floor_if_the_store_loses_it() -> Result<(), Violation> {
    let mut run = healthy_venue(1)?;
    let left_out = run.leave_out_a_hung_replica(Role::Ledger)?;
    run.pass(Duration::from_secs(1))?;
    let backup = run.cluster.venue_store().backup();
    let objects = backup.list("epochs").unwrap();
    assert_ne!(objects, []);
    objects.iter().for_each(|object| backup.delete(&object.key).unwrap());
    run.wake_beside_forgetful_disks(&left_out, false, ArchivesFate::LosePower)?;
    run.heal()?;
    run.check()
}

#[test]
fn a_restart_beside_an_excused_replica_takes_an_epoch_and_one_beside_all_does_not() -> Result<(), Violation> {
    for role in [Role::Sequencer, Role::Ledger] {
        let mut run = healthy_venue(2)?;
        let (minority, majority) = run.split(role);
        for gone in [&[][..], &minority] {
            run.nemesis.keep_down(gone, &mut run.cluster);
            run.pass(Duration::from_secs(4))?;
            majority.iter().for_each(|&id| run.cluster.kill(id));
            run.pass(POLL_PERIOD)?;
            run.await_service()?;
            run.await_finality()?;
            assert_eq!(epoch(&run, role) > Epoch(0), !gone.is_empty());
        }
    }
    Ok(())
}

/// Has the archives promise an epoch to a replica that never enters it, as when it dies in the middle of a `resume`.
fn promise_in_vain(run: &mut Run, role: Role) -> Result<(), Violation> {
    let claim = Some(Claim { epoch: Epoch(7), life: (0, 0) });
    for id in ARCHIVES {
        let ask =
            EpochMessage::Ask { claim, lead: None, void_below: Epoch(0), claimants: Default::default() };
        run.cluster.world.send(NodeId { role, index: 0 }, id, ask.into());
    }
    run.pass(Duration::from_millis(300))
}

/// Keeps the archives' answers from the replicas, and if need be their epoch from the resolvers, while the result holds true.
fn withhold_epoch(run: &mut Run, from_resolvers: bool) -> Rc<Cell<bool>> {
    let is_withheld = Rc::new(Cell::new(true));
    let is_on = is_withheld.clone();
    run.cluster.world.set_filter(move |_, to, message| match message {
        Message::Epoch(EpochMessage::Answer(_)) if is_on.get() => Delivery::Drop,
        Message::Archive(ArchiveMessage::Status(_))
            if is_on.get() && from_resolvers && to.role == Role::Resolver =>
        {
            Delivery::Drop
        }
        _ => Delivery::Pass,
    });
    is_withheld
}

#[test]
fn what_sequencers_commit_in_an_ended_epoch_is_ignored_until_their_leader_has_stood_again()
-> Result<(), Violation> {
    for have_resolvers_heard in [true, false] {
        let mut run = healthy_venue(2)?;
        let is_withheld = withhold_epoch(&mut run, !have_resolvers_heard);
        promise_in_vain(&mut run, Role::Sequencer)?;
        let progress = |run: &Run| {
            let stored = ARCHIVES.map(|id| run.cluster.report(id).metric("stored_index"));
            (stored, run.clients.record.submits.iter().filter(|it| it.answer.is_ok()).count())
        };
        let (stored, acknowledged) = progress(&run);
        run.is_trading = true;
        run.pass(Duration::from_secs(1))?;
        assert_eq!(progress(&run).0, stored);
        assert_eq!(progress(&run).1 == acknowledged, have_resolvers_heard);

        is_withheld.set(false);
        run.wait(|run| {
            (epoch(run, Role::Sequencer) <= Epoch(7)).then(|| "the leader does not stand again".into())
        })?;
        run.heal()?;
        run.check()?;
    }
    Ok(())
}

#[test]
fn what_ledgers_commit_in_an_ended_epoch_is_ignored_until_their_leader_has_stood_again()
-> Result<(), Violation> {
    let mut run = healthy_venue(2)?;
    let is_withheld = withhold_epoch(&mut run, false);
    promise_in_vain(&mut run, Role::Ledger)?;
    let height = |run: &Run| run.cluster.report(run.cluster.of(Role::Ledger)[0]).metric("final_height");
    run.is_trading = true;
    // The archives sign one more entry, on the last head that they believed.
    run.pass(Duration::from_secs(3))?;
    let before = height(&run);
    run.pass(Duration::from_secs(3))?;
    assert_eq!(height(&run), before);

    is_withheld.set(false);
    run.heal()?;
    run.check()?;
    assert!(epoch(&run, Role::Ledger) > Epoch(7));
    Ok(())
}

/// Puts every ledger's disk back to before some final entries. The archives are down until the ledgers have a leader.
fn put_all_ledgers_back(run: &mut Run) -> Result<Vec<(NodeId, keelhaul_disk::DiskImage)>, Violation> {
    let (ledgers, old_disks) = (run.cluster.of(Role::Ledger), run.copy_disks());
    for _ in 0..4 {
        run.await_service()?;
        run.await_finality()?;
    }
    run.pass(Duration::from_secs(1))?;
    run.nemesis.keep_down(&[&ledgers[..], &ARCHIVES].concat(), &mut run.cluster);
    let true_disks = run.copy_disks();
    ledgers.iter().for_each(|id| run.cluster.drive(*id).disk.restore(&old_disks[id]));
    run.nemesis.release();
    run.nemesis.keep_down(&ARCHIVES, &mut run.cluster);
    run.pass(POLL_PERIOD)?;
    run.wait(|run| {
        operator::has_started(&run.cluster.survey(Role::Ledger)).err().map(|it| format!("{it:?}"))
    })?;
    run.nemesis.release();
    run.expect_no_resume(Role::Ledger)?;
    Ok(true_disks.into_iter().filter(|(id, _)| ledgers.contains(id)).collect())
}

#[test]
fn ledgers_that_started_below_the_floor_while_the_archives_were_down_stop_until_the_true_disks_are_back()
-> Result<(), Violation> {
    let mut run = healthy_venue(2)?;
    for (id, true_disk) in put_all_ledgers_back(&mut run)? {
        run.cluster.kill(id);
        run.cluster.drive(id).disk.restore(&true_disk);
    }
    run.heal()?;
    run.check()
}

#[test]
fn ledgers_go_on_below_the_floor_once_an_operator_accepts_the_loss() -> Result<(), Violation> {
    let mut run = healthy_venue(2)?;
    put_all_ledgers_back(&mut run)?;
    // Final entries are to be made again, which the detector of forks would not let pass.
    run.cluster.world.set_filter(|_, _, _| Delivery::Pass);
    for (id, order) in operator::resume_accepting_loss(&run.cluster.survey(Role::Ledger)).unwrap() {
        run.cluster.tell_replica(id, Some(order));
    }
    run.pass(Duration::from_secs(2))?;
    for _ in 0..2 {
        run.cluster.nodes().into_iter().for_each(|id| run.cluster.kill(id));
        run.heal()?;
        run.await_finality()?;
    }
    run.cluster.check_chain().map(drop)
}

fn ledgers_head(run: &mut Run) -> Head {
    loop {
        if let Ok(head) = run.cluster.head() {
            return head;
        }
    }
}

/// Puts the ledgers back while the archives are paused, and lets them reach the floor's term and index again. By then they
/// have more final entries and notes than were lost, but either the entries or the notes are others.
fn outrun_the_floor(run: &mut Run, loses_entries: bool) -> Result<(), Violation> {
    let ledgers = run.cluster.of(Role::Ledger);
    let post = |run: &mut Run, body: &'static str| {
        run.cluster.ask(ledger::Request::Post { body: body.into(), stamp: 0 }).unwrap();
    };
    let restart = |run: &mut Run, disks: Option<&BTreeMap<NodeId, keelhaul_disk::DiskImage>>| {
        for id in &ledgers {
            run.cluster.kill(*id);
            disks.into_iter().for_each(|disks| run.cluster.drive(*id).disk.restore(&disks[id]));
        }
        ledgers.iter().for_each(|&id| run.cluster.start(id));
        ledgers_head(run).term
    };
    run.pass(Duration::from_secs(3))?;
    let old_disks = run.copy_disks();
    restart(run, None);
    if loses_entries {
        run.await_service()?;
        run.await_finality()?;
    } else {
        post(run, "lost");
    }
    run.pass(Duration::from_secs(2))?;
    let lost = ledgers_head(run);

    run.cluster.world.set_filter(|_, _, _| Delivery::Pass);
    ARCHIVES.into_iter().for_each(|id| run.cluster.world.set_paused(id, true));
    let mut term = 0;
    while term != lost.term {
        term = restart(run, (term == 0 || term > lost.term).then_some(&old_disks));
    }
    post(run, "another");
    post(run, "and one more");
    loop {
        let head = ledgers_head(run);
        if head.index > lost.index && head.finalized.height > lost.finalized.height {
            assert_eq!(head.term, lost.term);
            break;
        }
        run.cluster.ask(ledger::Request::Append(Append::after(head.tip(), "filler".into()))).unwrap();
        run.cluster.world.run_for(Duration::from_millis(300));
    }
    ARCHIVES.into_iter().for_each(|id| run.cluster.world.set_paused(id, false));
    Ok(())
}

#[test]
fn ledgers_that_outran_the_floor_stop_until_the_loss_is_accepted_and_then_no_node_needs_a_restart()
-> Result<(), Violation> {
    for loses_entries in [true, false] {
        let mut run = healthy_venue(2)?;
        outrun_the_floor(&mut run, loses_entries)?;
        run.expect_no_resume(Role::Ledger)?;
        assert!(run.cluster.head().is_err());

        for (id, order) in operator::resume_accepting_loss(&run.cluster.survey(Role::Ledger)).unwrap() {
            run.cluster.tell_replica(id, Some(order));
        }
        run.heal()?;
        let end = run.await_finality()?;
        assert!(run.cluster.standing().unwrap().finalized.watermarks.published.seq >= end);
    }
    Ok(())
}
