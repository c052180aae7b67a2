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
    if !operator::resume(&surveys).unwrap().is_empty() {
        cluster.give(record.resume(&surveys)?);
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
        record.resume(&cluster.survey()).unwrap();
        if has_returned {
            cluster.start(excused);
        }
        resume(&mut cluster, &mut record, None).unwrap();
        cluster.settle();
    }
}

#[test]
fn old_logs_elect_nobody_while_the_later_one_answers_only_the_operator() {
    for sees_outcome in [false, true] {
        let (mut cluster, [emptied, left_out, excused]) = Cluster::after_a_loss(0);
        let mut record = leave_out(&mut cluster, left_out, excused, sees_outcome);
        cluster.restart_empty(emptied);
        cluster.world.kill(node(excused));
        cluster.load_for(100);
        cluster.world.heal();
        cluster.isolate(&[excused]);
        cluster.start(excused);
        resume(&mut cluster, &mut record, None).unwrap();
        cluster.assert_stands_still();

        cluster.world.heal();
        cluster.settle();
    }
}

#[test]
fn a_replica_that_heard_of_the_new_term_but_not_of_the_new_roster_admits_no_empty_one() {
    let (mut cluster, [emptied, left_out, excused]) = Cluster::after_a_loss(0);
    cluster.isolate(&[left_out]);
    cluster.start(excused);
    cluster.load_for(2_000);
    // A hung process finds the new leader's first entry in its sockets. Here the record is put a term back instead.
    let mut surveys = cluster.survey();
    surveys.insert(node(left_out), None);
    surveys.values_mut().flatten().for_each(|survey| survey.last.0 -= 1);
    let mut record = Resumptions::default();
    cluster.give(record.resume(&surveys).unwrap());
    cluster.load_for(2_000);

    cluster.world.kill(node(excused));
    cluster.restart_empty(emptied);
    cluster.load_for(100);
    cluster.world.heal();
    assert!(resume(&mut cluster, &mut record, None).is_err());
    cluster.start(excused);
    resume(&mut cluster, &mut record, None).unwrap();
    cluster.settle();
}

#[test]
fn copies_of_a_left_out_disk_resume_and_their_record_replaces_the_old_one() {
    let (mut cluster, [first, left_out, excused]) = Cluster::after_a_loss(0);
    let mut record = leave_out(&mut cluster, left_out, excused, true);
    for _ in 0..4 {
        [first, excused].into_iter().for_each(|index| cluster.start(index));
        cluster.load_for(2_000);
    }
    record.note_outcome(&cluster.survey()).unwrap();
    let old_record = record.clone();

    cluster.all().for_each(|index| cluster.cut_power(index));
    cluster.load_for(100);
    let copy = cluster.disks[left_out].snapshot();
    cluster.disks.iter().for_each(|disk| disk.restore(&copy));
    cluster.history.take();
    cluster.world.heal();
    [first, left_out].into_iter().for_each(|index| cluster.start(index));
    cluster.settle();
    cluster.start(excused);
    cluster.await_roster();

    cluster.world.kill(node(excused));
    [first, left_out].into_iter().for_each(|index| cluster.start(index));
    resume(&mut cluster, &mut record, None).unwrap();
    cluster.settle();
    record.note_outcome(&cluster.survey()).unwrap();
    assert!(record > old_record);

    cluster.restart_empty(first);
    resume(&mut cluster, &mut record, None).unwrap();
    cluster.settle();
}

/// Nothing shows that it copied the later log to its end.
#[test]
fn a_disk_filled_from_a_left_out_replica_is_no_substitute_for_the_later_log_that_it_then_copied() {
    for sees_outcome in [true, false] {
        let (mut cluster, [emptied, left_out, excused]) = Cluster::after_a_loss(0);
        let mut record = leave_out(&mut cluster, left_out, excused, sees_outcome);
        cluster.world.kill(node(excused));
        cluster.restart_empty(emptied);
        cluster.load_for(100);
        cluster.world.heal();
        cluster.load_for(2_000);
        // Otherwise all three would go on by themselves.
        cluster.world.cut(node(left_out), node(excused));
        cluster.start(excused);
        cluster.load_for(2_000);
        assert!(resume(&mut cluster, &mut record, Some(excused)).is_err());

        cluster.world.heal();
        resume(&mut cluster, &mut record, None).unwrap();
        cluster.settle();
    }
}
