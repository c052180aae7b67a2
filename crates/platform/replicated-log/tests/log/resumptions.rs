//! An operator's record of its orders keeps a replica that they left out from passing for one with every commit.

use keelhaul_replicated_log::{
    Resumptions,
    operator::{self, Refusal},
};

use crate::cluster::{Cluster, node};

/// Resumes as the command does, up to where it would note the outcome.
fn resume(cluster: &mut Cluster, record: &mut Resumptions, cut_off: Option<usize>) -> Result<(), Refusal> {
    cluster.load_for(2_000);
    let mut surveys = cluster.survey();
    surveys.extend(cut_off.map(|index| (node(index), None)));
    let orders = operator::resume(&surveys).unwrap();
    if !orders.is_empty() {
        record.check(&surveys)?;
        record.note_orders(&surveys);
        cluster.give(orders);
    }
    cluster.load_for(2_000);
    Ok(())
}

/// Has the log go on with an excused replica in the place of one that runs on. The command may be interrupted before it
/// `sees_outcome`.
fn leave_out(cluster: &mut Cluster, left_out: usize, excused: usize, sees_outcome: bool) -> Resumptions {
    let mut record = Resumptions::default();
    cluster.isolate(&[left_out]);
    cluster.start(excused);
    resume(cluster, &mut record, Some(left_out)).unwrap();
    if sees_outcome {
        record.note_outcome(&cluster.survey()).unwrap();
    }
    record
}

#[test]
fn a_replica_that_ran_on_after_it_was_left_out_admits_no_empty_one() {
    for (was_leader, sees_outcome) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut cluster, [leader, follower, excused]) = Cluster::after_a_loss(0);
        let (left_out, emptied) = if was_leader { (leader, follower) } else { (follower, leader) };
        let mut record = leave_out(&mut cluster, left_out, excused, sees_outcome);

        cluster.world.kill(node(excused));
        cluster.restart_empty(emptied);
        cluster.load_for(100);
        cluster.world.heal();
        assert!(resume(&mut cluster, &mut record, None).is_err());
        cluster.assert_stands_still();

        cluster.start(excused);
        resume(&mut cluster, &mut record, None).unwrap();
        cluster.settle();
    }
}

#[test]
fn a_replica_that_was_left_out_and_has_rejoined_admits_an_empty_one() {
    for sees_outcome in [false, true] {
        let (mut cluster, [emptied, left_out, excused]) = Cluster::after_a_loss(0);
        let mut record = leave_out(&mut cluster, left_out, excused, sees_outcome);
        cluster.world.heal();
        cluster.await_roster();

        cluster.world.kill(node(excused));
        cluster.load_for(500);
        cluster.restart_empty(emptied);
        resume(&mut cluster, &mut record, None).unwrap();
        cluster.settle();
    }
}

#[test]
fn a_resume_that_was_interrupted_before_its_orders_can_be_repeated() {
    for has_returned in [false, true] {
        let (mut cluster, [_, emptied, excused]) = Cluster::after_a_loss(0);
        let mut record = Resumptions::default();
        cluster.restart_empty(emptied);
        cluster.load_for(2_000);
        record.note_orders(&cluster.survey());
        if has_returned {
            cluster.start(excused);
        }
        resume(&mut cluster, &mut record, None).unwrap();
        cluster.settle();
    }
}
