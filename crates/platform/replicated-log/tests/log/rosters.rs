//! The log excuses a replica that is gone, takes it back, and changes its number of replicas.

use keelhaul_disk::Disk;
use keelhaul_protocol::{Message, log::LogIndex};
use keelhaul_replicated_log::operator;
use keelhaul_sim_world::Delivery;

use crate::cluster::{Cluster, node};

const EXCUSE_MS: u64 = 6_000;
/// Kinds of message, as tests/golden/consensus.schema numbers them.
const ROSTERS: u8 = 12;
const ACKNOWLEDGEMENT: [u8; 2] = [0, 1];

impl Cluster {
    /// Three replicas, of which the last by rank has stopped and is excused.
    pub fn after_a_loss(seed: u64) -> (Self, [usize; 3]) {
        let mut cluster = Self::with_roster(3, seed, EXCUSE_MS);
        let ranks = cluster.ranks();
        cluster.world.kill(node(ranks[2]));
        cluster.load_for(500);
        assert_eq!(cluster.metric(ranks[1], "log_excused_voters"), 1);
        (cluster, ranks)
    }

    fn black_out(&mut self, group: &[usize]) {
        group.iter().for_each(|&index| self.disks[index].fail_syncs(true));
        self.load_for(4);
        group.iter().for_each(|&index| self.cut_power(index));
        group.iter().for_each(|&index| self.start(index));
    }

    /// Loses the messages that are meant by their first two bytes after the lives, which tell their kind.
    fn drop_messages(&mut self, is_meant: fn([u8; 2]) -> bool) {
        type Lives = ((u64, u64), Vec<(u64, u64, u64)>);
        self.world.set_filter(move |_, _, message| match message {
            Message::Consensus(bytes)
                if postcard::from_bytes(bytes).is_ok_and(|(_, kinds): (Lives, _)| is_meant(kinds)) =>
            {
                Delivery::Drop
            }
            _ => Delivery::Pass,
        });
    }

    /// Whether any of its files has a roster in its name.
    pub fn has_roster(&self, index: usize) -> bool {
        self.disks[index].list().unwrap().iter().any(|name| name.matches('-').count() > 5)
    }

    /// An empty disk waits for an operator's word, and gets it.
    fn admit(&mut self) {
        self.load_for(2_000);
        assert!(operator::has_started(&self.survey()).is_err());
        self.resume();
    }

    fn resume(&mut self) {
        let orders = operator::resume(&self.survey()).unwrap();
        self.give(orders);
        self.settle();
        self.load_for(200);
        assert_eq!(operator::have_excused_the_silent(&self.survey()), Ok(()));
    }

    /// Waits until the listed replicas, and no others, are voters that count.
    #[track_caller]
    pub fn await_roster(&mut self) {
        self.until("the roster is as listed", |cluster| {
            cluster.listed().all(|index| {
                cluster.world.report(node(index)).is_some_and(|report| report.is_ready())
                    && cluster.metric(index, "log_voters") == cluster.listed().end as u64
                    && cluster.metric(index, "log_excused_voters") == 0
            })
        });
    }
}

#[test]
fn after_a_loss_either_of_the_others_restarts_with_a_sound_an_old_or_an_empty_disk() {
    for (rank, disk) in (0..2).flat_map(|rank| ["sound", "old", "empty"].map(|disk| (rank, disk))) {
        let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
        let ranks = cluster.ranks::<3>();
        let before_the_loss = cluster.disks[ranks[rank]].snapshot();
        cluster.world.kill(node(ranks[2]));
        cluster.load_for(500);
        match disk {
            "old" => cluster.disks[ranks[rank]].restore(&before_the_loss),
            "empty" => cluster.disks[ranks[rank]].wipe(),
            _ => {}
        }
        cluster.start(ranks[rank]);
        if disk == "empty" {
            cluster.admit();
        }
        cluster.settle();
    }
}

#[test]
fn after_a_loss_an_empty_disk_can_be_admitted_though_the_only_whole_one_has_restarted() {
    for restarted in 1..=2 {
        let (mut cluster, [whole, emptied, _]) = Cluster::after_a_loss(0);
        cluster.restart_empty(emptied);
        cluster.load_for(2_000);
        cluster.black_out(&[whole, emptied][..restarted]);
        cluster.admit();
    }
}

/// By its own roster, every quorum has the one that was left out.
#[test]
fn a_disk_that_an_earlier_resume_left_out_admits_no_empty_one() {
    let (mut cluster, [emptied, left_out, excused]) = Cluster::after_a_loss(0);
    cluster.world.kill(node(left_out));
    cluster.start(excused);
    cluster.admit();
    cluster.world.kill(node(excused));
    cluster.restart_empty(emptied);
    cluster.start(left_out);
    cluster.load_for(2_000);
    assert!(operator::resume(&cluster.survey()).is_err());
    cluster.start(excused);
    cluster.settle();
}

#[test]
fn a_filled_disk_that_loses_its_end_before_it_is_admitted_is_empty_again() {
    let (mut cluster, [lost, emptied, excused]) = Cluster::after_a_loss(0);
    cluster.restart_empty(emptied);
    cluster.load_for(2_000);
    cluster.world.kill(node(lost));
    let last_file = cluster.disks[emptied].list().unwrap().into_iter().rfind(|it| it.starts_with("log-"));
    cluster.disks[emptied].remove(&last_file.unwrap()).unwrap();
    [emptied, excused].into_iter().for_each(|index| cluster.start(index));
    cluster.assert_stands_still();
    assert!(operator::resume(&cluster.survey()).is_err());
}

fn assert_the_majority_commits(cluster: &mut Cluster) {
    cluster.world.run_for(std::time::Duration::from_millis(2 * EXCUSE_MS));
    let before = cluster.committed();
    cluster.load_for(100);
    assert!(cluster.committed() > before, "the majority waits for the third");
}

#[test]
#[should_panic(expected = "the majority waits for the third")]
fn a_follower_restarts_beside_its_leader_before_the_third_is_excused() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    let [_, restarted, silent] = cluster.ranks();
    cluster.isolate(&[silent]);
    cluster.load_for(500);
    cluster.start(restarted);
    assert_the_majority_commits(&mut cluster);
}

#[test]
#[should_panic(expected = "the majority waits for the third")]
fn an_excused_replica_returns_to_its_leader_after_the_third_is_lost() {
    let (mut cluster, [_, lost, excused]) = Cluster::after_a_loss(0);
    cluster.world.kill(node(lost));
    cluster.start(excused);
    assert_the_majority_commits(&mut cluster);
}

#[test]
fn an_excused_replicas_disk_admits_no_empty_one() {
    let (mut cluster, [lost, emptied, excused]) = Cluster::after_a_loss(0);
    cluster.world.kill(node(lost));
    cluster.restart_empty(emptied);
    cluster.start(excused);
    cluster.assert_stands_still();
    assert!(operator::resume(&cluster.survey()).is_err());
}

#[test]
fn after_the_loss_of_a_minority_power_cuts_in_mid_write_need_no_operator() {
    for seed in 0..40 {
        let size = [3, 5][seed as usize % 2];
        let mut cluster = Cluster::with_roster(size, seed, EXCUSE_MS);
        (0..size / 2).for_each(|index| cluster.world.kill(node(index)));
        cluster.load_for(1_000);
        for _ in 0..3 {
            cluster.black_out(&Vec::from_iter(size / 2..size));
            cluster.settle();
        }
    }
}

#[test]
fn a_replica_that_is_only_silent_is_excused_late_and_counts_again_as_soon_as_it_is_heard() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    let [leader, _, silent] = cluster.ranks();
    cluster.isolate(&[silent]);
    cluster.load_for(EXCUSE_MS - 500);
    assert_eq!(cluster.metric(leader, "log_excused_voters"), 0);
    cluster.load_for(1_000);
    assert_eq!(cluster.metric(leader, "log_excused_voters"), 1);
    cluster.world.heal();
    cluster.await_roster();
    cluster.world.kill(node(leader));
    cluster.settle();
}

#[test]
fn a_replica_that_only_the_leader_cannot_hear_is_not_excused() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    let [leader, _, cut_off] = cluster.ranks();
    cluster.world.cut(node(leader), node(cut_off));
    cluster.world.cut(node(cut_off), node(leader));
    cluster.load_for(2 * EXCUSE_MS);
    cluster.world.kill(node(leader));
    cluster.settle();
}

/// Otherwise the two could commit, one of them could forget it, and the third would take its word.
#[test]
fn an_excused_replica_makes_no_quorum_while_one_that_excused_it_is_away() {
    for rank in 0..2 {
        let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
        let ranks = cluster.ranks::<3>();
        cluster.isolate(&[ranks[2]]);
        cluster.load_for(EXCUSE_MS + 500);
        cluster.world.heal();
        cluster.isolate(&[ranks[rank]]);
        cluster.load_for(10);
        cluster.assert_stands_still();
        cluster.world.kill(node(ranks[rank]));
        cluster.resume();
        cluster.black_out(&[ranks[1 - rank], ranks[2]]);
        cluster.settle();
    }
}

#[test]
fn an_excuse_that_was_never_committed_lets_nobody_start_without_that_replica() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    let [leader, follower, accused] = cluster.ranks();
    let old_disk = cluster.disks[follower].snapshot();
    cluster.drop_messages(|kinds| kinds[0] == ROSTERS);
    cluster.isolate(&[accused]);
    cluster.until("the leader has saved a roster", |cluster| cluster.has_roster(leader));
    cluster.world.kill(node(leader));
    assert!(!cluster.has_roster(follower));
    cluster.drop_messages(|_| false);
    cluster.world.heal();
    cluster.isolate(&[leader]);
    cluster.settle();

    cluster.world.heal();
    cluster.isolate(&[accused]);
    cluster.disks[follower].restore(&old_disk);
    [leader, follower].into_iter().for_each(|index| cluster.start(index));
    cluster.load_for(10);
    cluster.assert_stands_still();
    cluster.world.heal();
    cluster.settle();
}

/// The one that is leaving may still be standing for election, with a vote that its giver has forgotten.
#[test]
fn a_removal_that_was_never_committed_lets_nobody_start_without_that_replica() {
    let mut cluster = Cluster::with_roster(4, 0, EXCUSE_MS);
    cluster.drop_messages(|kinds| kinds[0] == ROSTERS);
    cluster.resize(3);
    cluster.until("a leader has saved a roster", |cluster| (0..3).any(|index| cluster.has_roster(index)));
    cluster.isolate(&[3]);
    (0..3).for_each(|index| cluster.start(index));
    cluster.drop_messages(|_| false);
    cluster.assert_stands_still();
    cluster.world.heal();
    cluster.await_roster();
}

/// An earlier leader's change may still be on some disk, and the two rosters need have no quorum in common.
#[test]
fn a_leader_changes_no_roster_before_it_has_committed_an_entry() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    let [leader, first, second] = cluster.ranks();
    cluster.drop_messages(|kinds| kinds == ACKNOWLEDGEMENT);
    cluster.world.kill(node(leader));
    cluster.load_for(2_000);
    assert!(!cluster.has_roster(first) && !cluster.has_roster(second));
    cluster.drop_messages(|_| false);
    cluster.until("it excuses the old leader", |cluster| cluster.has_roster(first));
}

#[test]
fn an_old_disk_that_remembers_an_excuse_does_not_act_on_it() {
    let (mut cluster, [forgetful, lagging, back]) = Cluster::after_a_loss(0);
    let old_disk = cluster.disks[forgetful].snapshot();
    cluster.start(back);
    cluster.await_roster();
    cluster.isolate(&[lagging]);
    cluster.load_for(300);
    cluster.world.heal();
    cluster.isolate(&[back]);
    cluster.disks[forgetful].restore(&old_disk);
    cluster.start(forgetful);
    cluster.load_for(10);
    cluster.assert_stands_still();
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn after_a_loss_a_power_cut_that_empties_another_disk_starts_nothing() {
    let (mut cluster, [whole, emptied, gone]) = Cluster::after_a_loss(0);
    cluster.start(whole);
    cluster.restart_empty(emptied);
    cluster.assert_stands_still();
    cluster.start(gone);
    cluster.settle();
}

#[test]
fn a_power_cut_from_which_one_never_returns_needs_one_resume() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    cluster.world.kill(node(2));
    cluster.isolate(&[2]);
    cluster.black_out(&[0, 1]);
    cluster.assert_stands_still();
    cluster.resume();
    cluster.black_out(&[0, 1]);
    cluster.settle();
}

#[test]
fn a_roster_outlives_the_pruning_of_its_entry() {
    let (mut cluster, [leader, follower, _]) = Cluster::after_a_loss(0);
    cluster.load_for(1_000);
    let through = LogIndex(cluster.committed().0 - 20);
    [leader, follower].into_iter().for_each(|index| cluster.prune(index, through));
    for emptied in [follower, leader] {
        cluster.restart_empty(emptied);
        // The order that admits it would excuse the third anew.
        cluster.until("it has copied the roster", |it| it.metric(emptied, "log_excused_voters") == 1);
        cluster.admit();
    }
    cluster.black_out(&[leader, follower]);
    cluster.settle();
}

#[test]
fn a_roster_outlives_the_loss_of_any_file_but_the_last() {
    for place in 0.. {
        let (mut cluster, [_, follower, _]) = Cluster::after_a_loss(0);
        let mut disk = cluster.disks[follower].clone();
        let files: Vec<_> =
            disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect();
        if place + 1 == files.len() {
            break;
        }
        disk.remove(&files[place]).unwrap();
        cluster.start(follower);
        cluster.settle();
        assert_eq!(cluster.metric(follower, "log_excused_voters"), 1);
    }
}

#[test]
fn three_become_five_and_three_again_while_commits_go_on() {
    for seed in 0..10 {
        let mut cluster = Cluster::with_roster(3, seed, EXCUSE_MS);
        cluster.resize(5);
        assert!(cluster.load_for(1_000) < 20);
        cluster.await_roster();
        [0, 1].into_iter().for_each(|index| cluster.world.kill(node(index)));
        cluster.settle();
        [0, 1].into_iter().for_each(|index| cluster.restart_empty(index));
        cluster.await_roster();

        // The leader may be among those that leave, which takes an election.
        cluster.load_for(1_000);
        cluster.resize(3);
        assert!(cluster.load_for(1_000) < 60);
        cluster.await_roster();
        [3, 4].into_iter().for_each(|index| cluster.world.kill(node(index)));
        cluster.black_out(&[0, 1, 2]);
        cluster.settle();
        cluster.world.kill(node(0));
        cluster.settle();
    }
}

#[test]
fn newcomers_that_never_start_cost_no_spare() {
    let mut cluster = Cluster::with_roster(3, 0, EXCUSE_MS);
    cluster.resize(5);
    [3, 4].into_iter().for_each(|index| cluster.world.kill(node(index)));
    cluster.load_for(1_000);
    cluster.black_out(&[0, 1, 2]);
    cluster.settle();
    cluster.world.kill(node(0));
    cluster.settle();
}

#[test]
fn newcomers_that_never_start_hold_up_no_restart_beside_an_excused_replica() {
    for rank in 0..2 {
        let (mut cluster, ranks) = Cluster::after_a_loss(0);
        cluster.resize(5);
        [3, 4].into_iter().for_each(|index| cluster.world.kill(node(index)));
        cluster.load_for(1_000);
        cluster.start(ranks[rank]);
        assert_the_majority_commits(&mut cluster);
    }
}

/// Neither has run on, so their roster of three may be an old one.
#[test]
fn two_old_disks_of_five_do_not_go_on_by_their_roster_of_three() {
    let (mut cluster, [first, second, excused]) = Cluster::after_a_loss(0);
    let old_disks = [first, second].map(|index| (index, cluster.disks[index].snapshot()));
    cluster.start(excused);
    cluster.resize(5);
    cluster.await_roster();
    cluster.isolate(&[first, second]);
    for (index, old_disk) in &old_disks {
        cluster.disks[*index].restore(old_disk);
        cluster.start(*index);
    }
    cluster.load_for(2_000);
    assert!(!cluster.is_ready(first) && !cluster.is_ready(second));
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn a_disk_from_when_its_replica_was_alone_does_not_go_on_alone() {
    let mut cluster = Cluster::with_roster(1, 0, EXCUSE_MS);
    let old_disk = cluster.disks[0].snapshot();
    cluster.resize(3);
    cluster.await_roster();
    cluster.isolate(&[0]);
    cluster.disks[0].restore(&old_disk);
    cluster.start(0);
    cluster.load_for(1_000);
    assert!(!cluster.is_ready(0));
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn the_roster_comes_to_rest_while_those_that_have_left_still_run() {
    let mut cluster = Cluster::with_roster(5, 0, EXCUSE_MS);
    cluster.resize(3);
    cluster.until("two have left", |cluster| cluster.metric(0, "log_voters") == 3);
    let [first, second] = [(); 2].map(|()| {
        cluster.world.run_for(std::time::Duration::from_secs(1));
        cluster.committed()
    });
    assert_eq!(first, second);
}
