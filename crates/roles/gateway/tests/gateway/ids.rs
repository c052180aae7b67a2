//! What a request with an id is told, case by case, when no resolver remembers its original.

use keelhaul_clearing::BrokerId;
use keelhaul_gateway::{Call, Reply, Settings};
use keelhaul_protocol::{
    Message, RequestId, Role, Timestamp,
    api::Code,
    log::{Command, Reference, fingerprint},
    results::ResultMessage,
    settlement::BatchNumber,
};
use keelhaul_sim_world::Delivery;

use crate::{Scene, marked, ms, submission};

const NOW: u64 = 1_800_000_000_000;
const ID: u128 = 1;

fn scene() -> Scene {
    let scene = Scene::new(1, 100_000, Settings { backlog_budget_bytes: 1_000, ..Settings::default() });
    scene.model.borrow_mut().time = Timestamp(NOW);
    scene
}

/// Gives the sequence numbers, and whether they were replayed.
fn submit(scene: &mut Scene, id: u128, marks: &[u64]) -> Result<(Vec<u64>, bool), Code> {
    let Call::Submit(mut request) = submission(7, None, marks.iter().copied()) else { unreachable!() };
    request.reference = Some(Reference::Id(BrokerId(7), RequestId::new(NOW, id)));
    let Reply::Results(results, provenance) = scene.ask(0, Call::Submit(request)).map_err(|it| it.code)?
    else {
        panic!("another kind of reply")
    };
    assert!(results.iter().map(|(_, outcome)| &outcome.amount.0).eq(marks));
    Ok((results.iter().map(|(seq, _)| seq.0).collect(), provenance.is_replayed))
}

#[test]
fn only_the_very_same_transactions_are_replayed_however_old_the_id_is() {
    for is_last in [true, false] {
        let scene = &mut scene();
        assert_eq!(submit(scene, ID, &[10, 11]), Ok((vec![1, 2], false)));
        if !is_last {
            submit(scene, ID + 1, &[12]).unwrap();
        }
        for time in [NOW, NOW + 600_000] {
            scene.model.borrow_mut().time = Timestamp(time);
            assert_eq!(submit(scene, ID, &[10, 11]), Ok((vec![1, 2], true)));
            for marks in [&[10][..], &[11], &[10, 12], &[10, 11, 12]] {
                assert_eq!(submit(scene, ID, marks), Err(Code::IdConflict), "{marks:?}");
            }
        }
        assert_eq!(submit(scene, ID + 2, &[13]), Err(Code::Expired));
        assert!(!scene.model.borrow().marks.contains(&13));
    }
}

#[test]
fn a_sender_is_told_where_its_own_request_was_cut_and_no_other() {
    // It sends so many of the marks, as a piece unless that is all.
    let send = |scene: &mut Scene, id, take: usize, marks: &[u64]| {
        let [Call::Submit(whole), Call::Submit(mut request)] =
            [marks, &marks[..take]].map(|marks| submission(7, None, marks.iter().copied()))
        else {
            unreachable!()
        };
        let (broker, id) = (BrokerId(7), RequestId::new(NOW, id));
        let piece = Reference::Piece(broker, id, fingerprint(&whole.transactions, &whole.notes));
        request.reference = Some(if take < marks.len() { piece } else { Reference::Id(broker, id) });
        scene.ask(0, Call::Submit(request)).map(drop).map_err(|it| (it.code, it.fits))
    };
    let scene = &mut scene();
    let conflict = |fits| Err((Code::IdConflict, fits));
    send(scene, ID, 2, &[10, 11, 12, 13]).unwrap();
    send(scene, ID + 1, 3, &[20, 21, 22]).unwrap();
    for (id, take, marks, told) in [
        (ID, 2, &[10, 11, 12, 13][..], Ok(())),
        (ID, 1, &[10, 11, 12, 13], conflict(Some(2))),
        (ID, 3, &[10, 11, 12, 13], conflict(Some(2))),
        (ID, 4, &[10, 11, 12, 13], conflict(Some(2))),
        (ID, 4, &[10, 99, 12, 13], conflict(None)),
        (ID, 4, &[10, 11, 12, 99], conflict(None)),
        (ID, 2, &[10, 11, 12, 99], conflict(None)),
        (ID, 2, &[10, 11], conflict(None)),
        (ID, 5, &[10, 11, 12, 13, 14], conflict(None)),
        (ID, 2, &[10, 11, 12, 13, 14], conflict(None)),
        (ID + 1, 1, &[20, 21, 22], conflict(Some(3))),
        (ID + 1, 1, &[20, 21, 99], conflict(None)),
        (ID + 1, 1, &[20, 21, 22, 23], conflict(None)),
        (ID + 1, 3, &[20, 21, 22, 23], conflict(None)),
    ] {
        assert_eq!(send(scene, id, take, marks), told, "{take} of {marks:?}");
    }
}

#[test]
fn few_small_pieces_at_a_time_read_all_of_a_longer_original() {
    let scene = &mut scene();
    submit(scene, ID, &[10, 11, 12, 13]).unwrap();
    let Call::Submit(mut piece) = submission(7, None, [10, 11, 12, 13]) else { unreachable!() };
    let whole = fingerprint(&piece.transactions, &piece.notes);
    piece.reference = Some(Reference::Piece(BrokerId(7), RequestId::new(NOW, ID), whole));
    piece.transactions = [marked(10)].iter().collect();
    for (count, codes) in [(500, &[Code::IdConflict, Code::Overloaded][..]), (100, &[Code::IdConflict])] {
        let (wide_count, replies) = scene.repeat_at_once(count, || Call::Submit(piece.clone()));
        assert!((1..=128).contains(&wide_count), "{wide_count} read it at once");
        for failure in replies.into_iter().map(Result::unwrap_err) {
            assert!(codes.contains(&failure.code), "{failure:?}");
            assert_eq!(failure.fits, (failure.code == Code::IdConflict).then_some(4));
        }
    }
}

#[test]
fn an_old_id_is_said_to_have_expired_only_if_the_history_shows_it() {
    let scene = &mut scene();
    submit(scene, ID, &[10]).unwrap();
    scene.model.borrow_mut().time = Timestamp(NOW + 600_000);
    scene.model.borrow_mut().forgetful = vec![0, 1, 2];
    assert_eq!([ID, ID + 1].map(|id| submit(scene, id, &[10]).unwrap_err()), [Code::Unavailable; 2]);
    scene.model.borrow_mut().has_store = true;
    scene
        .world
        .set_filter(|from, _, _| if from.role == Role::Archive { Delivery::Drop } else { Delivery::Pass });
    assert_eq!([ID, ID + 1].map(|id| submit(scene, id, &[10]).unwrap_err()), [Code::Unavailable; 2]);
}

#[test]
fn an_id_that_a_recovery_may_have_lost_is_neither_applied_nor_said_to_have_expired() {
    let scene = &mut scene();
    submit(scene, ID, &[10]).unwrap();
    scene.model.borrow_mut().registry.lose_ids(Timestamp(NOW)..=Timestamp(NOW + 1));
    for time in [NOW + 20_000, NOW + 600_000] {
        scene.model.borrow_mut().time = Timestamp(time);
        assert_eq!(submit(scene, ID + 1, &[11]), Err(Code::Unavailable));
        assert_eq!(submit(scene, ID, &[10]), Ok((vec![1], true)));
    }
}

#[test]
fn a_lasting_refusal_does_not_keep_a_broker_from_its_results() {
    let lasting = [Code::SettlementBacklog, Code::Halted, Code::Unavailable];
    for refusal in lasting {
        let scene = &mut scene();
        submit(scene, ID, &[10]).unwrap();
        match refusal {
            Code::SettlementBacklog => scene.model.borrow_mut().backlog_bytes = 1_001,
            Code::Halted => scene.model.borrow_mut().append(&Command::Halt(BatchNumber(1))),
            _ => scene.model.borrow_mut().leader = None,
        }
        scene.world.run_for(ms(2_000));
        assert_eq!(submit(scene, ID + 1, &[11]), Err(refusal));
        assert_eq!(submit(scene, ID, &[10]), Ok((vec![1], true)));
        assert_eq!(submit(scene, ID, &[11]), Err(Code::IdConflict));
    }
}

#[test]
fn a_lasting_refusal_does_not_keep_an_id_from_expiring_and_a_clock_that_is_set_back_lets_nothing_in() {
    let scene = &mut scene();
    scene.model.borrow_mut().time = Timestamp(NOW + 600_000);
    scene.ask(0, submission(7, None, [10])).unwrap();
    scene.model.borrow_mut().backlog_bytes = 1_001;
    scene.world.run_for(ms(2_000));
    for (time, code) in [(NOW, Code::SettlementBacklog), (NOW + 600_000, Code::Expired)] {
        // The gateway has last heard of the later time.
        scene.model.borrow_mut().time = Timestamp(NOW + 600_000);
        scene.ask(0, Call::Barrier).unwrap();
        scene.world.run_for(ms(100));
        scene.model.borrow_mut().time = Timestamp(time);
        assert_eq!(submit(scene, ID, &[11]), Err(code));
    }
    assert_eq!(scene.model.borrow().marks, [10]);
}

#[test]
fn a_copy_that_was_given_up_is_never_said_to_have_added_nothing() {
    let scene = &mut scene();
    scene.model.borrow_mut().forgetful = vec![0, 1, 2];
    scene.model.borrow_mut().is_doomed = true;
    scene.world.set_filter(|_, _, message| match message {
        Message::Results(ResultMessage::Results(_)) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    assert_eq!(submit(scene, ID, &[10]), Err(Code::OutcomeUnknown));
    assert_eq!(scene.model.borrow().marks, [10]);
}

#[test]
fn an_id_is_called_expired_only_once_the_store_has_that() {
    let scene = &mut scene();
    scene.model.borrow_mut().time = Timestamp(NOW + 600_000);
    for (is_store_away, code) in [(true, Code::Unavailable), (false, Code::Expired)] {
        scene.model.borrow_mut().is_store_away = is_store_away;
        assert_eq!(submit(scene, ID, &[10]), Err(code));
    }
}

#[test]
fn a_struck_request_is_refused_only_once_the_store_has_the_strike() {
    let scene = &mut scene();
    scene.model.borrow_mut().strikes = true;
    for (is_store_away, code) in [(true, Code::OutcomeUnknown), (false, Code::Overloaded)] {
        scene.model.borrow_mut().is_store_away = is_store_away;
        assert_eq!(submit(scene, ID, &[10]), Err(code));
    }
}
