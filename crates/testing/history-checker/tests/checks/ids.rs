//! The checks of requests with ids.

use keelhaul_clearing::BrokerId;
use keelhaul_history_checker::{Check, Failed};
use keelhaul_protocol::{RequestId, Timestamp, api::Code, log::Reference};

use crate::{
    after,
    story::{Attempt, Story},
};

const EPOCH_S: u64 = 1_000;

/// Gives an attempt the id that was made so many seconds after the story began.
fn name(attempt: &mut Attempt, seconds: i64) {
    let id = RequestId::new(1_000 * EPOCH_S.saturating_add_signed(seconds), 0);
    attempt.request.reference = Some(Reference::Id(BrokerId(1), id));
}

fn with_clock(events: impl FnOnce(&mut Story)) -> Option<Check> {
    after(|story| {
        story.record.epoch = Timestamp(1_000 * EPOCH_S);
        events(story);
    })
}

#[test]
fn an_id_is_applied_once_and_stands_for_one_request() {
    let repeated = |count: usize| {
        with_clock(|story| {
            let results = story.sequence(0..2);
            name(story.tell(None, 0..2, Ok(results.clone())), 0);
            name(story.tell(None, 0..count, Ok(results[..count].into())), 0);
        })
    };
    assert_eq!([2, 1].map(repeated), [None, Some(Check::ExactlyOnce)]);
    let paid_twice = |story: &mut Story| (0..2).for_each(|_| name(story.submit(None, 0..2), 0));
    assert_eq!(with_clock(paid_twice), Some(Check::ExactlyOnce));
    let paid_twice_unseen = |story: &mut Story| {
        for _ in 0..2 {
            story.sequence(0..2);
            name(story.tell(None, 0..2, Err(Failed::Error(Code::OutcomeUnknown, None))), 0);
        }
    };
    assert!(with_clock(paid_twice_unseen).is_some());
    assert_eq!(with_clock(|story| name(story.submit(None, 0..2), 60)), Some(Check::Refusal));
}

#[test]
fn an_error_about_an_id_must_be_true() {
    // The id of second -58 is applied, and is over a minute old when the error comes.
    let cases = [
        (Code::IdConflict, -58, 1..3, true),
        (Code::IdConflict, -58, 0..1, true),
        (Code::IdConflict, -58, 0..2, false),
        (Code::IdConflict, -57, 0..1, false),
        (Code::Expired, -100, 0..2, true),
        (Code::Expired, -58, 0..2, false),
        (Code::Expired, -30, 0..2, false),
        (Code::Malformed, 60, 0..2, true),
        (Code::Malformed, 10, 0..2, false),
    ];
    for (code, seconds, places, is_true) in cases {
        let found = with_clock(|story| {
            name(story.submit(None, 0..2), -58);
            name(story.fail(None, places, code), seconds);
        });
        assert_eq!(found, (!is_true).then_some(Check::Refusal), "{code:?} of second {seconds}");
    }
}

#[test]
fn a_place_is_not_credited_to_an_expired_id_while_another_request_in_doubt_explains_it() {
    for (has_other, verdict) in [(true, None), (false, Some(Check::Refusal))] {
        let found = with_clock(|story| {
            name(story.fail(None, 0..2, Code::Expired), -100);
            name(story.fail(None, 0..1, Code::OutcomeUnknown), -100);
            if has_other {
                story.fail(None, 0..1, Code::OutcomeUnknown);
            }
            story.sequence(0..1);
        });
        assert_eq!(found, verdict, "{has_other}");
    }
}

#[test]
fn an_expired_id_is_cleared_of_a_place_only_if_a_clerk_sent_it_and_the_log_says_so() {
    for (is_sent, is_named, is_sound) in [(true, true, true), (true, false, false), (false, true, false)] {
        let found = with_clock(|story| {
            name(story.fail(None, 0..1, Code::Expired), -100);
            name(story.fail(None, 0..1, Code::OutcomeUnknown), -100);
            story.sequence(0..1);
            story.record.sent_by_clerks.extend(is_sent.then(|| story.traffic[0].clone()));
            story.record.places_of_clerks = Vec::from_iter(is_named.then(|| story.end()));
        });
        assert_eq!(found.is_none(), is_sound, "sent: {is_sent}, named: {is_named}, found: {found:?}");
    }
}
