//! An empty disk is no witness, and only an operator's order lets a log begin, or go on without a replica.

use keelhaul_disk::Disk;
use keelhaul_protocol::{NodeId, log::OutageKind};
use keelhaul_replicated_log::operator::{self, Order, Refusal, Survey, Surveys};

use crate::{
    cluster::{Cluster, node},
    host::Host,
};

impl Cluster {
    pub fn tell(&mut self, id: NodeId, order: Option<Order>) -> Option<Survey> {
        self.world.call(id, |host: &mut Host, io| host.replica.answer_operator(order, io).unwrap())
    }

    pub fn survey(&mut self) -> Surveys {
        self.all().map(node).map(|id| (id, self.tell(id, None))).collect()
    }

    pub fn give(&mut self, orders: Vec<(NodeId, Order)>) {
        orders.into_iter().for_each(|(id, order)| drop(self.tell(id, Some(order))));
    }

    pub fn restart_empty(&mut self, index: usize) {
        self.disks[index].wipe();
        self.start(index);
    }

    #[track_caller]
    pub fn assert_stands_still(&mut self) {
        let elections = self.elections();
        assert!(self.load_for(1000) >= 1000 && self.elections() == elections, "it went on");
    }

    /// A cluster whose replicas have only ever had empty disks.
    fn blank(size: usize) -> Self {
        let mut cluster = Self::new(size, 0);
        cluster.all().for_each(|index| cluster.restart_empty(index));
        cluster.history.take();
        cluster
    }
}

#[test]
fn empty_disks_begin_only_when_all_have_been_surveyed_and_only_once() {
    for size in [1, 3, 5] {
        let mut cluster = Cluster::blank(size);
        cluster.assert_stands_still();
        cluster.world.kill(node(0));
        assert!(matches!(operator::bootstrap(&cluster.survey()), Err(Refusal::NotYet(_))));
        cluster.start(0);
        cluster.assert_stands_still();
        let orders = operator::bootstrap(&cluster.survey()).unwrap();
        cluster.give(orders);
        cluster.settle();
        assert!(matches!(operator::bootstrap(&cluster.survey()), Err(Refusal::Never(_))));
    }
}

#[test]
fn a_replica_that_is_surveyed_before_its_first_turn_takes_its_order() {
    let mut cluster = Cluster::blank(3);
    let orders = operator::bootstrap(&cluster.survey()).unwrap();
    cluster.give(orders);
    cluster.settle();
}

#[test]
fn an_order_does_nothing_to_a_later_incarnation() {
    let mut cluster = Cluster::blank(3);
    cluster.assert_stands_still();
    let orders = operator::bootstrap(&cluster.survey()).unwrap();
    cluster.all().for_each(|index| cluster.restart_empty(index));
    cluster.assert_stands_still();
    cluster.give(orders);
    cluster.assert_stands_still();
}

#[test]
fn a_majority_of_empty_disks_does_not_follow_one_that_lagged_whether_or_not_that_restarts() {
    for (size, restarts) in [(3, false), (3, true), (5, false), (5, true)] {
        let mut cluster = Cluster::new(size, 0);
        let majority = &cluster.ranks::<3>()[..=size / 2];
        cluster.isolate(majority);
        cluster.load_for(50);
        majority.iter().for_each(|&index| cluster.restart_empty(index));
        cluster.world.heal();
        // A second round finds the empty disks with whatever they have copied in the first.
        for _ in 0..2 {
            cluster
                .all()
                .filter(|index| restarts || majority.contains(index))
                .for_each(|index| cluster.start(index));
            cluster.assert_stands_still();
        }
        let surveys = cluster.survey();
        let outage = surveys[&node(majority[0])].clone().unwrap().outage.unwrap();
        assert_eq!(outage.kind, OutageKind::EmptyDisks);
        assert!(operator::bootstrap(&surveys).is_err() && operator::resume(&surveys).is_err());
    }
}

#[test]
fn a_disk_that_has_not_finished_catching_up_is_still_no_witness() {
    let mut cluster = Cluster::new(3, 0);
    cluster.load_for(3000);
    let [leader, follower, filling] = cluster.ranks();
    cluster.restart_empty(filling);
    cluster.until("it has copied something", |cluster| cluster.metric(filling, "log_last_index") > 0);
    assert!(!cluster.is_ready(filling));
    cluster.world.kill(node(leader));
    [follower, filling].into_iter().for_each(|index| cluster.start(index));
    cluster.assert_stands_still();
    assert!(operator::resume(&cluster.survey()).is_err());
}

#[test]
fn a_majority_of_whole_disks_resumes_even_with_a_torn_entry_and_takes_the_others_back() {
    let mut cluster = Cluster::new(3, 0);
    assert_eq!(operator::resume(&cluster.survey()), Ok(Vec::new()));
    let [torn, _, gone] = cluster.ranks();
    cluster.isolate(&[torn]);
    let mut disk = cluster.disks[torn].clone();
    let mark = disk.read("high-water", 0, usize::MAX).unwrap();
    cluster.load_for(20);
    cluster.all().for_each(|index| cluster.world.kill(node(index)));
    // A torn write was never synced, so the mark has not passed it.
    disk.write("high-water", 0, &mark).unwrap();
    let last_file = disk.list().unwrap().pop().unwrap();
    disk.truncate(&last_file, disk.filled_bytes(&last_file) - 1).unwrap();
    cluster.world.heal();
    cluster.all().filter(|&index| index != gone).for_each(|index| cluster.start(index));
    cluster.assert_stands_still();
    assert_eq!(cluster.metric(torn, "log_damaged_entries"), 1);

    let orders = operator::resume(&cluster.survey()).unwrap();
    cluster.give(orders);
    cluster.settle();
    cluster.restart_empty(gone);
    cluster.settle();
}

#[test]
fn resume_goes_on_without_those_that_the_operator_reaches_and_the_majority_does_not() {
    for (size, restarted, rank) in [(3, 2, 0), (3, 2, 1), (3, 1, 1), (3, 3, 1), (5, 3, 0), (5, 1, 2)] {
        let mut cluster = Cluster::new(size, 0);
        let order = Vec::from_iter(cluster.ranks::<10>().into_iter().skip(rank).take(size));
        let (apart, rest) = order.split_at(size / 2);
        cluster.isolate(apart);
        cluster.load_for(500);
        rest.iter().chain(apart).take(restarted).for_each(|&index| cluster.start(index));
        cluster.load_for(10);
        cluster.assert_stands_still();
        let orders = operator::resume(&cluster.survey()).unwrap();
        cluster.give(orders);
        let before = cluster.committed();
        cluster.load_for(2_000);
        assert!(cluster.committed() > before, "{restarted} of {size} restarted");
        assert_eq!(operator::have_excused_the_silent(&cluster.survey()), Ok(()));
        cluster.world.heal();
        cluster.settle();
    }
}

#[test]
fn resume_leaves_out_no_replica_that_shows_a_commit_which_the_others_lack() {
    let mut cluster = Cluster::new(3, 0);
    let [apart, forgetful, lagging] = cluster.ranks();
    let old_disk = cluster.disks[forgetful].snapshot();
    cluster.isolate(&[lagging]);
    cluster.load_for(200);
    cluster.world.heal();
    cluster.isolate(&[apart]);
    cluster.disks[forgetful].restore(&old_disk);
    cluster.start(forgetful);
    cluster.load_for(10);
    cluster.assert_stands_still();
    assert!(matches!(operator::resume(&cluster.survey()), Err(Refusal::Never(_))));
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn resume_gives_no_order_while_no_two_replicas_hear_each_other() {
    let mut cluster = Cluster::new(3, 0);
    cluster.all().for_each(|index| cluster.isolate(&[index]));
    cluster.load_for(10);
    cluster.assert_stands_still();
    assert!(
        matches!(operator::resume(&cluster.survey()), Err(Refusal::NotYet(why)) if why.contains("cut off"))
    );
}
