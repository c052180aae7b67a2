//! A node is healthy only when the next of its role may be touched, and no node drops what only it has.

use std::time::Duration;

use keelhaul_protocol::{Message, Role, archive::ArchiveMessage};
use keelhaul_sim_world::Delivery;
use keelhaul_workload::{Params, Workload};

use crate::{
    rig::{Rig, node},
    venue,
};

/// Longer than any node waits before it gives up on another.
const LONG: Duration = Duration::from_secs(20);

/// A venue whose state can no longer be made from the log.
fn pruned_venue(seed: u64) -> (Rig, Workload) {
    let (mut rig, workload) = venue(Params::named("plain", 2000, seed), 4);
    rig.send(workload.traffic().take(2000), 20);
    rig.check();
    rig.prune_log();
    (rig, workload)
}

#[test]
fn archives_that_are_emptied_in_turn_as_soon_as_each_is_healthy_lose_nothing() {
    let (mut rig, workload) = pruned_venue(1);
    for id in (0..3).map(|index| node(Role::Archive, index)) {
        rig.start(id);
        rig.wait_for("the new archive", |rig| rig.is_ready(id));
    }
    (0..2).for_each(|index| rig.start(node(Role::Resolver, index)));
    rig.send(workload.traffic().take(100), 20);
    rig.check();
}

#[test]
fn a_node_that_is_cut_off_is_not_healthy_until_it_has_caught_up_again() {
    for role in [Role::Sequencer, Role::Resolver, Role::Executor, Role::Archive] {
        let (mut rig, workload) = pruned_venue(2);
        let id = node(role, 1);
        rig.wait_for("health", |rig| rig.is_ready(id));
        rig.cut_off(id, &Role::ALL);
        rig.send(workload.traffic().take(100), 20);
        rig.world.run_for(LONG);
        assert!(!rig.is_ready(id), "{id} is healthy");
        rig.world.heal();
        rig.wait_for("health", |rig| rig.is_ready(id));
    }
}

#[test]
fn a_node_that_wakes_and_has_read_only_old_messages_is_not_healthy() {
    for role in [Role::Sequencer, Role::Resolver, Role::Executor, Role::Archive] {
        let (mut rig, workload) = pruned_venue(2);
        let is_follower = |(_, report): &(_, keelhaul_protocol::Report)| !report.leader;
        let (id, _) = rig.reports(role).find(is_follower).unwrap();
        rig.wait_for("health", |rig| rig.is_ready(id));
        rig.world.set_paused(id, true);
        rig.world.run_for(Duration::from_secs(1));
        // The rest is further back in its sockets.
        rig.cut_off(id, &Role::ALL);
        rig.send(workload.traffic().take(100), 20);
        rig.world.run_for(LONG);
        rig.world.set_paused(id, false);
        for _ in 0..40 {
            rig.world.run_for(Duration::from_millis(50));
            assert!(!rig.is_ready(id), "{id} is healthy");
        }
        rig.world.heal();
        rig.wait_for("health", |rig| rig.is_ready(id));
    }
}

#[test]
fn a_resolver_that_reloads_drops_its_state_once_the_first_page_of_the_next_has_come() {
    let (mut rig, workload) = pruned_venue(7);
    let away = node(Role::Resolver, 0);
    let held = rig.metric(away, "executed_seq");
    rig.cut_off(away, &Role::ALL);
    for _ in 0..5 {
        rig.send(workload.traffic().take(2000), 5);
        rig.check();
        rig.world.run_for(Duration::from_secs(2));
    }
    rig.prune_log();
    rig.world.run_for(Duration::from_secs(2));
    // A small checkpoint has one page. This makes that the first of many, of a checkpoint that no archive has.
    let first_page = std::rc::Rc::new(std::cell::Cell::new(None));
    let caught = first_page.clone();
    rig.world.set_filter(move |from, to, message| match message {
        Message::Archive(ArchiveMessage::Page(shard, page)) if to == away && page.count < u32::MAX => {
            let mut page = page.clone();
            (page.count, page.checkpoint.layout) = (u32::MAX, !page.checkpoint.layout);
            caught.set(Some((from, ArchiveMessage::Page(*shard, page))));
            Delivery::Drop
        }
        _ => Delivery::Pass,
    });
    rig.world.heal();
    let mut page = None;
    assert!(rig.world.run_until(LONG, |_| {
        page = first_page.take();
        page.is_some()
    }));
    assert_eq!(rig.metric(away, "executed_seq"), held, "it keeps its state until another can be had");
    let (archive, page) = page.unwrap();
    rig.world.send(archive, away, page.into());
    rig.world.run_for(Duration::from_millis(50));
    assert_eq!(["executed_seq", "live_ids", "block_buffer_bytes"].map(|name| rig.metric(away, name)), [0; 3]);

    rig.world.set_filter(|_, _, _| Delivery::Pass);
    rig.wait_for("health", |rig| rig.is_ready(away));
    rig.world.kill(node(Role::Resolver, 1));
    rig.send(workload.traffic().take(100), 20);
    rig.check();
}

#[test]
fn resolvers_keep_their_state_while_the_only_archive_that_has_it_is_away() {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 3), 4);
    let [stale, empty, paused] = [0, 1, 2].map(|index| node(Role::Archive, index));
    rig.cut_off(stale, &Role::ALL);
    rig.send(workload.traffic().take(2000), 20);
    rig.check();
    rig.world.run_for(Duration::from_secs(2));
    rig.prune_log();
    rig.world.set_paused(paused, true);
    rig.start(empty);
    rig.world.heal();
    rig.world.run_for(LONG);
    rig.send(workload.traffic().take(100), 20);
    rig.wait_for_answers();
    for id in [stale, empty, node(Role::Resolver, 0), node(Role::Resolver, 1)] {
        assert!(!rig.is_ready(id), "{id} is healthy, though a restart could now lose the state");
    }
    rig.world.set_paused(paused, false);
    rig.check();
}

#[test]
fn a_shard_whose_executors_are_cut_from_the_archives_is_taken_over() {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 4), 4);
    let copies = [1, 3].map(|index| node(Role::Executor, index));
    copies.into_iter().for_each(|id| rig.cut_off(id, &[Role::Archive]));
    rig.send(workload.traffic().take(100), 20);
    rig.check();
    assert!(!copies.into_iter().any(|id| rig.is_ready(id)));
}

#[test]
fn no_shard_changes_hands_because_every_archive_was_away() {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 5), 4);
    (0..3).for_each(|index| rig.cut_off(node(Role::Archive, index), &Role::ALL));
    rig.world.run_for(LONG);
    rig.world.heal();
    rig.send(workload.traffic().take(100), 20);
    rig.check();
    rig.world.run_for(LONG);
    let shards: Vec<_> = rig.reports(Role::Executor).map(|(_, report)| report.metric("shard")).collect();
    assert_eq!(shards, [0, 1, 0, 1]);
}

#[test]
fn one_resolver_goes_on_serving_while_the_other_is_slow_to_help_emptied_archives_but_not_for_ever() {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 6), 4);
    rig.send(workload.traffic().take(2000), 20);
    rig.check();
    let (helper, archives) = (node(Role::Resolver, 0), [0, 1, 2].map(|index| node(Role::Archive, index)));
    // It hears the archives, but they never get its requests.
    rig.world.set_filter(move |from, to, _| {
        if from == helper && to.role == Role::Archive { Delivery::Drop } else { Delivery::Pass }
    });
    archives.into_iter().for_each(|id| rig.start(id));
    for _ in 0..LONG.as_secs() {
        rig.send(workload.traffic().take(20), 20);
        rig.wait_for_answers();
        rig.world.run_for(Duration::from_secs(1));
        assert!(archives.iter().all(|&id| rig.metric(id, "stored_seq") == 0), "the other has gone back too");
    }
    rig.world.run_for(3 * LONG);
    rig.check();
    assert!(archives.into_iter().all(|id| rig.is_ready(id)));
}
