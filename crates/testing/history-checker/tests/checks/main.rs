//! Every check can fail, and passes the nearest honest run.

mod ids;
mod story;

use std::time::Duration;

use keelhaul_clearing::{AccountId, Amount, AssetId, Seq};
use keelhaul_history_checker::{
    Check, Due, Failed, FaultKind, Incident, Observation, Question, Record, Stages,
};
use keelhaul_protocol::api::Code;

use crate::story::{Story, desk};

/// The check that fails, if a story goes on so.
fn after<T>(events: impl FnOnce(&mut Story) -> T) -> Option<Check> {
    let mut story = Story::new();
    events(&mut story);
    let chain = story.chain(|_| {});
    story.verdict_on(chain)
}

#[test]
fn an_acknowledged_transaction_must_be_in_the_log_with_its_result() {
    assert_eq!(after(|story| _ = story.submit(None, 0..3)), None);
    let lost = |story: &mut Story| {
        let claimed = (Seq(story.end().0 + 1), story.log[0].1);
        story.tell(None, 0..1, Ok(vec![claimed]));
    };
    assert_eq!(after(lost), Some(Check::Durable));
    assert_eq!(
        after(|story| story.submit(None, 0..3).answer.as_mut().unwrap().swap(0, 1)),
        Some(Check::Durable)
    );
    assert_eq!(
        after(|story| story.submit(None, 0..3).answer.as_mut().unwrap()[1].1.amount.0 += 1),
        Some(Check::Durable)
    );
}

#[test]
fn a_request_in_doubt_is_in_the_log_whole_and_once_or_not_at_all() {
    for (logged, verdict) in
        [(&[][..], None), (&[3], None), (&[2], Some(Check::AllOrNone)), (&[3, 3], Some(Check::AllOrNone))]
    {
        let found = after(|story| {
            story.fail(None, 0..3, Code::OutcomeUnknown);
            logged.iter().for_each(|&count| _ = story.sequence(0..count));
        });
        assert_eq!(found, verdict, "{logged:?}");
    }
}

#[test]
fn a_request_may_be_split_only_where_an_earlier_attempt_ended() {
    for (earlier, verdict) in [(2, None), (1, Some(Check::AllOrNone))] {
        let found = after(|story| {
            story.fail(Some(1), 0..earlier, Code::OutcomeUnknown);
            let head = story.sequence(0..2);
            story.submit(None, 10..11);
            let tail = story.sequence(2..3);
            story.tell(Some(1), 0..3, Ok([head, tail].concat()));
        });
        assert_eq!(found, verdict);
    }
}

#[test]
fn a_resend_must_give_the_original_results() {
    let resent = |story: &mut Story| {
        let results = story.submit(Some(1), 0..3).answer.clone();
        story.tell(Some(1), 0..3, results);
    };
    assert_eq!(after(resent), None);
    assert_eq!(after(|story| (0..2).for_each(|_| _ = story.submit(Some(1), 0..3))), Some(Check::ExactlyOnce));
    let replayed = |story: &mut Story| {
        story.submit(None, 0..3);
        story.sequence(0..3)
    };
    assert_eq!(after(replayed), Some(Check::ExactlyOnce));
}

#[test]
fn a_transaction_passes_for_a_clerks_only_as_often_as_clerks_sent_it() {
    for (sent, verdict) in [(2, None), (1, Some(Check::ExactlyOnce))] {
        let found = after(|story| {
            (0..2).for_each(|_| _ = story.sequence(0..1));
            story.record.sent_by_clerks = vec![story.log.last().unwrap().0.clone(); sent];
        });
        assert_eq!(found, verdict);
    }
}

#[test]
fn a_stream_has_no_gaps() {
    assert_eq!(after(|story| _ = story.submit(Some(2), 0..3)), Some(Check::StreamOrder));
}

#[test]
fn what_is_sent_after_an_acknowledgement_comes_after_it() {
    let overtaken = |story: &mut Story| {
        let early = story.sequence(0..1);
        story.submit(None, 1..2);
        story.tell(None, 0..1, Ok(early));
    };
    assert_eq!(after(overtaken), Some(Check::RealTime));
}

#[test]
fn a_place_is_not_credited_to_a_later_request_in_doubt_while_an_earlier_one_explains_it() {
    for (earlier, verdict) in
        [(&[0..1, 1..3][..], None), (&[][..], Some(Check::RealTime)), (&[0..1, 2..3], Some(Check::AllOrNone))]
    {
        let found = after(|story| {
            earlier.iter().for_each(|places| _ = story.fail(None, places.clone(), Code::OutcomeUnknown));
            story.sequence(0..3);
            story.submit(None, 10..11);
            story.fail(None, 0..3, Code::OutcomeUnknown);
        });
        assert_eq!(found, verdict, "{earlier:?}");
    }
}

#[test]
fn a_long_request_in_doubt_that_fits_by_chance_does_not_hide_those_that_explain_the_log() {
    for (others, verdict) in [(&[0..1, 1..5][..], None), (&[0..1, 2..5], Some(Check::AllOrNone))] {
        let found = after(|story| {
            story.fail(None, 0..3, Code::OutcomeUnknown);
            others.iter().for_each(|places| _ = story.fail(None, places.clone(), Code::OutcomeUnknown));
            story.sequence(0..5);
        });
        assert_eq!(found, verdict, "{others:?}");
    }
}

#[test]
fn a_guess_that_leaves_a_place_to_a_request_that_was_sent_too_late_is_taken_back() {
    for (earlier, verdict) in [(&[0..2, 0..1, 1..3][..], None), (&[0..2, 0..1], Some(Check::RealTime))] {
        let found = after(|story| {
            earlier.iter().for_each(|places| _ = story.fail(None, places.clone(), Code::OutcomeUnknown));
            story.sequence(0..3);
            story.submit(None, 10..11);
            story.fail(None, 2..3, Code::OutcomeUnknown);
        });
        assert_eq!(found, verdict, "{earlier:?}");
    }
}

#[test]
fn the_log_must_have_the_serial_results() {
    let wrong_throughout = |story: &mut Story| {
        story.submit(None, 0..1).answer.as_mut().unwrap()[0].1.amount.0 += 1;
        story.log.last_mut().unwrap().1.amount.0 += 1;
    };
    assert_eq!(after(wrong_throughout), Some(Check::Serial));
}

#[test]
fn the_chain_must_pass_the_audit_and_be_the_whole_log() {
    let (mut story, mut other) = (Story::new(), Story::new());
    let (forged, short) = (story.chain(|header| header.root[0] ^= 1), story.chain(|_| {}));
    assert_eq!(story.verdict_on(forged), Some(Check::Chain));
    story.submit(None, 0..1);
    other.submit(None, 1..2);
    assert_eq!(story.verdict_on(other.chain(|_| {})), Some(Check::Chain));
    assert_eq!(story.verdict_on(short), Some(Check::Recovery));
}

#[test]
fn stages_must_be_in_order_and_end_with_batches() {
    let behind = |[executed, anchored]: [u64; 2]| {
        after(|story| {
            let [sequenced, executed, anchored] = [0, executed, anchored].map(|lag| Seq(story.end().0 - lag));
            _ = story.see(
                Question::Status,
                Observation::Status(Stages { sequenced, executed, anchored, ..Stages::default() }),
            );
        })
    };
    assert_eq!([[0, 0], [1, 0], [0, 1]].map(behind), [None, Some(Check::Stages), Some(Check::Stages)]);
}

#[test]
fn a_read_must_show_the_state_at_its_own_number() {
    let mislabelled = |story: &mut Story| {
        let before = story.end();
        story.submit(None, 0..10);
        let Ok(Observation::Accounts(seq, _)) = &mut story.query(Some(before)).answer else { unreachable!() };
        *seq = before;
    };
    assert_eq!(after(mislabelled), Some(Check::Consistent));
    let proof = Question::Proof(AccountId(1), AssetId(1));
    assert_eq!(
        after(|story| _ = story.see(proof, Observation::Proof(story.end(), Amount(7)))),
        Some(Check::Consistent)
    );
    assert_eq!(
        after(|story| _ = story.see(Question::Log(Seq(2)), Observation::Log(story.log[..1].to_vec()))),
        Some(Check::Consistent)
    );
    assert_eq!(
        after(|story| _ = story.see(Question::Stream(desk()), Observation::Stream(2))),
        Some(Check::Consistent)
    );
}

#[test]
fn a_read_must_cover_its_min_seq_or_else_all_that_was_acknowledged() {
    let stale = |ahead: Option<u64>| {
        after(|story| {
            let (before, old) = (story.end(), story.query(None).clone());
            let (Question::Accounts(accounts, _), Ok(seen)) = (old.request, old.answer) else {
                unreachable!()
            };
            story.submit(None, 0..1);
            story.see(Question::Accounts(accounts, ahead.map(|ahead| Seq(before.0 + ahead))), seen);
        })
    };
    assert_eq!([Some(0), Some(1), None].map(stale), [None, Some(Check::Fresh), Some(Check::Fresh)]);
    let stale_stream = |story: &mut Story| {
        story.submit(Some(1), 0..1);
        story.see(Question::Stream(desk()), Observation::Stream(1));
    };
    assert_eq!(after(stale_stream), Some(Check::Fresh));
}

#[test]
fn a_refused_request_must_never_reach_the_log() {
    for (logged, verdict) in [(0, None), (3, Some(Check::Refusal))] {
        let found = after(|story| {
            story.fail(None, 0..3, Code::Overloaded);
            story.sequence(0..logged)
        });
        assert_eq!(found, verdict);
    }
}

#[test]
fn an_error_about_a_stream_must_be_true() {
    let cases = [
        (Code::OutOfOrder, 9, 3, 0, None),
        (Code::OutOfOrder, 3, 3, 0, Some(Check::Refusal)),
        (Code::OutOfOrder, 9, 1, 0, Some(Check::Refusal)),
        (Code::StreamConflict, 1, 3, 1, None),
        (Code::StreamConflict, 1, 3, 0, Some(Check::Refusal)),
        (Code::AlreadyApplied, 1, 3, 0, Some(Check::Refusal)),
    ];
    for (code, first, next, place, verdict) in cases {
        let found = after(|story| {
            story.submit(Some(1), 0..2);
            story.tell(Some(first), place..place + 1, Err(Failed::Error(code, Some(next))));
        });
        assert_eq!(found, verdict, "{code:?} of number {first}");
    }
}

#[test]
fn only_a_gateway_that_was_struck_may_be_silent_or_late() {
    let silent = |due| after(|story| story.tell(None, 0..1, Err(Failed::Silence)).due = due);
    assert_eq!([Due::Nothing, Due::Answer].map(silent), [None, Some(Check::Deadline)]);
    assert_eq!(after(|story| story.query(None).returned += Duration::from_secs(5)), Some(Check::Deadline));
    assert_eq!(
        after(|story| story.fail(None, 0..1, Code::Unavailable).due = Due::Success),
        Some(Check::Deadline)
    );
}

#[test]
fn service_must_come_back_after_the_last_fault() {
    let ended = Duration::from_secs(60);
    let incident = Incident { kind: FaultKind::Kill, nodes: Vec::new(), began: Duration::ZERO, ended };
    assert_eq!(after(|story| story.record.incidents.push(incident)), Some(Check::Recovery));
}

#[test]
fn a_record_can_be_saved_and_read_again() {
    let mut story = Story::new();
    story.fail(Some(1), 0..2, Code::Overloaded);
    let saved = serde_json::to_string(&story.record).unwrap();
    assert_eq!(serde_json::from_str::<Record>(&saved).unwrap(), story.record);
}
