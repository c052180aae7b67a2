//! What a request on a stream is told, case by case.

use keelhaul_gateway::{Call, Gateway, Reply, Settings};
use keelhaul_protocol::keys::KeyProof;
use keelhaul_protocol::{
    Message, NodeId, Role, api::Code, log::Command, results::ResultMessage, settlement::BatchNumber,
    timing::REPORT_TIMEOUT,
};
use keelhaul_sim_world::Delivery;

use crate::{Scene, gateway, ms, submission};

type Told = Result<Vec<u64>, (Code, Option<u64>)>;

fn scene() -> Scene {
    Scene::new(1, 100_000, Settings { backlog_budget_bytes: 1_000, ..Settings::default() })
}

/// Submits to a gateway, and gives the sequence numbers.
fn submit(scene: &mut Scene, index: u16, first: u64, marks: &[u64]) -> Told {
    match scene.ask(index, submission(7, Some(first), marks.iter().copied())) {
        Ok(Reply::Results(results, _)) => {
            assert!(results.iter().map(|(_, outcome)| &outcome.amount.0).eq(marks));
            Ok(results.iter().map(|(seq, _)| seq.0).collect())
        }
        Ok(other) => panic!("{other:?}"),
        Err(failure) => Err((failure.code, failure.next)),
    }
}

#[test]
fn a_repeat_gets_its_first_results_and_anything_else_is_explained() {
    let scene = &mut scene();
    assert_eq!(submit(scene, 0, 1, &[10, 11]), Ok(vec![1, 2]));
    scene.ask(0, submission(8, None, [99])).unwrap();
    assert_eq!(submit(scene, 1, 1, &[10, 11]), Ok(vec![1, 2]));
    assert_eq!(submit(scene, 1, 2, &[11, 12]), Ok(vec![2, 4]), "a new tail is added");
    assert_eq!(submit(scene, 0, 2, &[11, 13, 14]), Err((Code::StreamConflict, Some(4))));
    assert_eq!(submit(scene, 0, 5, &[15]), Err((Code::OutOfOrder, Some(4))));
    assert_eq!(scene.model.borrow().marks, [10, 11, 99, 12]);
}

#[test]
fn results_are_given_up_only_when_no_archive_has_them() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    for keeper in 0..3 {
        scene.model.borrow_mut().forgetful = (0..3).filter(|&index| index != keeper).collect();
        assert_eq!(submit(scene, 0, 1, &[10]), Ok(vec![1]));
    }
    scene.model.borrow_mut().forgetful = vec![0, 1, 2];
    assert_eq!(submit(scene, 0, 1, &[10]), Err((Code::AlreadyApplied, Some(2))));
}

#[test]
fn the_brake_holds_until_the_backlog_is_well_down_and_lets_repeats_through() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    let braked = Err((Code::SettlementBacklog, None));
    for (backlog_bytes, expected) in
        [(Some(1_001), braked.clone()), (None, braked.clone()), (Some(950), braked), (Some(850), Ok(vec![2]))]
    {
        scene.model.borrow_mut().backlog_bytes = backlog_bytes.unwrap_or(1);
        scene.model.borrow_mut().is_backlog_unknown = backlog_bytes.is_none();
        scene.world.run_for(ms(200));
        assert_eq!(submit(scene, 0, 1, &[10]), Ok(vec![1]));
        assert_eq!(submit(scene, 0, 2, &[11]), expected);
    }
}

#[test]
fn a_repeat_that_cannot_be_looked_up_is_not_refused_for_the_backlog() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    scene.model.borrow_mut().backlog_bytes = 1_001;
    scene.world.run_for(ms(200));
    scene
        .world
        .set_filter(|from, _, _| if from.role == Role::Resolver { Delivery::Drop } else { Delivery::Pass });
    for _ in ["the lookup times out", "none is begun"] {
        assert_eq!(submit(scene, 0, 1, &[10]), Err((Code::Unavailable, None)));
        scene.world.run_for(ms(200));
    }
}

#[test]
fn a_repeat_gets_its_results_without_a_majority_but_not_without_the_lease() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    scene.model.borrow_mut().leader = None;
    for (lacks_lease, expected) in [(true, Err((Code::Unavailable, None))), (false, Ok(vec![1]))] {
        scene.model.borrow_mut().lacks_lease = lacks_lease;
        scene.world.run_for(ms(5_000));
        assert_eq!(submit(scene, 0, 1, &[10]), expected);
    }
}

#[test]
fn a_halted_venue_takes_nothing_and_still_answers_repeats() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    scene.model.borrow_mut().append(&Command::Halt(BatchNumber(1)));
    for _ in ["before the gateway has heard", "and after"] {
        assert_eq!(submit(scene, 0, 2, &[11]), Err((Code::Halted, None)));
        assert_eq!(submit(scene, 0, 1, &[10]), Ok(vec![1]));
        scene.world.run_for(ms(200));
    }
}

#[test]
fn without_a_majority_what_was_sent_is_unknown_and_the_rest_is_refused() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    scene.model.borrow_mut().leader = None;
    assert_eq!(submit(scene, 0, 2, &[11]), Err((Code::OutcomeUnknown, None)));
    assert_eq!(submit(scene, 0, 2, &[11]), Err((Code::Unavailable, None)));
    assert_eq!(submit(scene, 1, 1, &[10]), Ok(vec![1]));
    scene.model.borrow_mut().leader = Some((2, 1));
    scene.world.run_for(ms(100));
    assert_eq!(submit(scene, 0, 2, &[11]), Ok(vec![2]));
}

#[test]
fn a_repeat_that_was_sent_just_as_the_majority_was_lost_gets_its_results() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    scene.model.borrow_mut().leader = None;
    assert_eq!(submit(scene, 0, 1, &[10]), Ok(vec![1]));
}

#[test]
fn a_request_that_was_given_up_is_not_refused_for_the_numbers_that_it_used_itself() {
    let scene = &mut scene();
    scene.model.borrow_mut().forgetful = vec![0, 1, 2];
    scene.world.set_filter(|_, _, message| match message {
        Message::Results(ResultMessage::Results(_)) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    scene.call(0, 1, submission(7, Some(1), [10]));
    scene.world.run_for(ms(20));
    scene.model.borrow_mut().leader = None;
    let (_, reply) = (0..5_000).find_map(|_| scene.step().pop()).unwrap();
    assert_eq!(scene.model.borrow().marks, [10]);
    assert_eq!(reply.unwrap_err().code, Code::OutcomeUnknown);
}

#[test]
fn such_a_repeat_is_already_applied_if_its_results_are_pruned() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    scene.model.borrow_mut().forgetful = vec![0, 1, 2];
    scene.model.borrow_mut().leader = None;
    assert_eq!(submit(scene, 0, 1, &[10]), Err((Code::AlreadyApplied, Some(2))));
}

#[test]
fn a_request_that_was_sequenced_and_pruned_unanswered_is_never_said_to_have_added_nothing() {
    let scene = &mut scene();
    scene.model.borrow_mut().forgetful = vec![0, 1, 2];
    scene.model.borrow_mut().is_doomed = true;
    // At one a second, the answer comes too late.
    scene.model.borrow_mut().rate = 1;
    assert_eq!(submit(scene, 0, 1, &[10; 20]), Err((Code::OutcomeUnknown, None)));
    assert_eq!(scene.model.borrow().marks.len(), 20);
}

#[test]
fn a_restarted_gateway_knows_no_key_until_it_knows_the_revocations() {
    let scene = &mut scene();
    let knows_key = |scene: &Scene| {
        let keyring = scene.world.node::<Gateway>(gateway(1)).unwrap().keyring();
        keyring.map(|keyring| keyring.contains_key(&KeyProof::of("first").key_id()))
    };
    assert_eq!(knows_key(scene), Some(true));
    scene
        .ask(
            0,
            Call::SetKey { key: KeyProof::of("first").key_id(), grant: None, author: KeyProof::of("venue") },
        )
        .unwrap();
    scene.world.run_for(ms(100));
    assert_eq!(knows_key(scene), Some(false));
    scene.world.cut(NodeId { role: Role::Resolver, index: 0 }, gateway(1));
    scene.start_gateway(1);
    scene.world.run_for(ms(3_000));
    assert_eq!(knows_key(scene), None);
    scene.world.heal();
    scene.world.run_for(ms(1_000));
    assert_eq!(knows_key(scene), Some(false));
}

#[test]
fn a_new_tail_behind_a_slow_duplicate_lookup_is_still_answered_in_time() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    let cut_off =
        |scene: &mut Scene, role| scene.topology.of(role).for_each(|it| scene.world.cut(gateway(0), it));
    cut_off(scene, Role::Archive);
    scene.call(0, 1, submission(7, Some(1), [10, 11]));
    scene.world.run_for(ms(2_000));
    // The tail comes to stand behind a younger request, while no proposal reaches the log.
    scene.world.heal();
    cut_off(scene, Role::Sequencer);
    scene.call(0, 2, submission(8, None, [99]));
    assert!((2_000..5_000).any(|_| scene.step().iter().any(|&(ticket, _)| ticket == 1)));
}

#[test]
fn a_flood_of_repeats_is_refused_and_leaves_room_for_another_brokers() {
    let scene = &mut scene();
    let repeat = |broker| submission(broker, Some(1), [10]);
    [7, 8].into_iter().for_each(|broker| drop(scene.ask(0, repeat(broker)).unwrap()));
    (1..=3_000).for_each(|ticket| scene.call(0, ticket, repeat(7)));
    scene.call(0, 0, repeat(8));
    let replies: Vec<_> = (0..5_000).flat_map(|_| scene.step()).collect();
    let refusals: Vec<_> =
        replies.iter().filter_map(|(ticket, reply)| Some((*ticket, reply.as_ref().err()?.code))).collect();
    assert_eq!(replies.len(), 3_001);
    assert!(
        refusals.len() > 1_000
            && refusals.iter().all(|&(ticket, code)| ticket > 0 && code == Code::Overloaded)
    );
    assert_eq!(submit(scene, 0, 1, &[10]), Ok(vec![1]), "the room is given back");
}

#[test]
fn few_repeats_at_a_time_read_ahead_for_their_other_portions_and_all_get_their_results() {
    let scene = &mut scene();
    for (first, mark) in (1..).zip([10, 11, 12]) {
        submit(scene, 0, first, &[mark]).unwrap();
        scene.ask(0, submission(8, None, [99])).unwrap();
    }
    let (wide_count, replies) = scene.repeat_at_once(500, || submission(7, Some(1), [10, 11, 12]));
    assert!((1..=128).contains(&wide_count), "{wide_count} read ahead at once");
    for reply in replies {
        let Ok(Reply::Results(results, _)) = reply else { panic!("{reply:?}") };
        assert!(results.iter().map(|(seq, _)| seq.0).eq([1, 3, 5]));
    }
}

#[test]
fn a_different_transaction_under_a_pruned_number_is_a_conflict_and_not_already_applied() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10, 11]).unwrap();
    scene.ask(0, submission(8, None, [99])).unwrap();
    submit(scene, 0, 3, &[12]).unwrap();
    scene.model.borrow_mut().forgetful = vec![0, 1, 2];
    scene.model.borrow_mut().has_store = true;
    assert_eq!(submit(scene, 0, 1, &[10, 11, 12]), Ok(vec![1, 2, 4]));
    for marks in [&[20][..], &[10, 21], &[10, 11, 22]] {
        assert_eq!(submit(scene, 0, 1, marks), Err((Code::StreamConflict, Some(4))), "{marks:?}");
    }
    assert_eq!(submit(scene, 0, 3, &[12, 13]), Ok(vec![4, 5]));
}

#[test]
fn while_no_archive_can_tell_the_backlog_its_bound_is_held_to_the_budget() {
    let scene = &mut scene();
    scene.model.borrow_mut().is_backlog_unknown = true;
    scene.world.run_for(ms(200));
    submit(scene, 0, 1, &[10]).unwrap();
    for (bound, expected) in [(1_001, Err((Code::Unavailable, None))), (950, Ok(vec![2]))] {
        scene.model.borrow_mut().backlog_bytes = bound;
        scene.world.run_for(ms(200));
        assert_eq!(submit(scene, 0, 1, &[10]), Ok(vec![1]));
        assert_eq!(submit(scene, 0, 2, &[11]), expected);
    }
}

fn kill_archives(scene: &mut Scene) {
    (0..3).for_each(|index| scene.world.kill(NodeId { role: Role::Archive, index }));
    scene.world.run_for(2 * REPORT_TIMEOUT);
}

#[test]
fn the_backlogs_budget_holds_while_no_archive_is_up() {
    let taken = |backlog_bytes, has_archives: bool| {
        let scene = &mut scene();
        scene.model.borrow_mut().backlog_bytes = backlog_bytes;
        scene.world.run_for(ms(200));
        if !has_archives {
            kill_archives(scene);
        }
        let is_refused = |&number: &u64| {
            scene.world.run_for(ms(200));
            submit(scene, 0, number, &[number]) == Err((Code::SettlementBacklog, None))
        };
        let taken = (1..1_000).find(is_refused).expect("the budget lapsed") - 1;
        assert_eq!(scene.model.borrow().marks.len() as u64, taken);
        assert!(scene.model.borrow().backlog_bytes < 1_016);
        // A repeat's results are with the archives, but it is never refused as if it were new.
        let repeated = if has_archives { Ok(vec![taken]) } else { Err((Code::OutcomeUnknown, None)) };
        assert_eq!(submit(scene, 0, taken, &[taken]), repeated);
        taken
    };
    for backlog_bytes in [0, 900] {
        assert_eq!(taken(backlog_bytes, false), taken(backlog_bytes, true));
    }
}

#[test]
fn a_gateway_that_restarts_while_no_archive_is_up_knows_a_backlog_of_large_transactions() {
    let scene = &mut scene();
    submit(scene, 0, 1, &[10]).unwrap();
    scene.model.borrow_mut().backlog_bytes = 1_001;
    scene.world.run_for(ms(200));
    assert_eq!(submit(scene, 0, 2, &[11]), Err((Code::SettlementBacklog, None)));
    kill_archives(scene);
    scene.start_gateway(0);
    scene.world.run_for(2 * REPORT_TIMEOUT);
    assert!(submit(scene, 0, 2, &[11]).is_err(), "the budget lapsed");
}

#[test]
fn a_late_set_date_is_not_refused_for_a_rise_of_the_level_that_was_refused_itself() {
    use keelhaul_clearing::{Date, FeatureLevel, Operation};
    let of_venue = |first, operations: &[Operation]| {
        let Call::Submit(empty) = submission(0, first, []) else { unreachable!() };
        let by_venue = |it: &Operation| crate::Transaction { operation: it.clone(), ..crate::marked(0) };
        Call::Submit(crate::Submission { transactions: operations.iter().map(by_venue).collect(), ..empty })
    };
    // The rise is out of order, or else it is sequenced.
    for (first, due) in [(9, Ok(())), (1, Err(Code::Malformed))] {
        let mut scene = Scene::new(1, 100_000, Settings::default());
        scene.model.borrow_mut().presumes_rises = true;
        scene.call(
            0,
            1,
            of_venue(Some(first), &[Operation::SetFeatureLevel { level: FeatureLevel::FOURTH }]),
        );
        scene.call(0, 2, of_venue(None, &[crate::marked(1).operation, Operation::SetDate { date: Date(9) }]));
        let (_, reply) = (0..5_000).flat_map(|_| scene.step()).find(|(ticket, _)| *ticket == 2).unwrap();
        assert_eq!(reply.map(drop).map_err(|failure| failure.code), due);
    }
}
