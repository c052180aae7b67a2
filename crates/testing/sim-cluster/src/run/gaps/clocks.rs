//! Gaps in a venue whose clocks are wrong, or once were.

use keelhaul_ledger_format::Memo;
use keelhaul_protocol::{
    keys::{KeyGrant, KeyProof},
    results::{Closure, Read, ReadResult},
};

use super::*;

const HOUR: u64 = 3_600_000;

pub(super) fn under_id(request: &Submission, id: RequestId) -> Submission {
    Submission { reference: Some(Reference::Id(BrokerId::VENUE, id)), ..request.clone() }
}

impl Run {
    pub(super) fn with_right_clocks() -> Result<Self, Violation> {
        let mut run = quiet_venue()?;
        run.clock_faults.end();
        run.set_time(run.true_time())?;
        Ok(run)
    }

    /// A venue that has traded a month ahead, and whose time was then set back.
    fn after_a_jump() -> Result<Self, Violation> {
        let mut run = Self::with_right_clocks()?;
        let false_time = run.true_time() + 720 * HOUR;
        run.set_time(false_time)?;
        assert_eq!(run.try_one(under_id(&run.requests(0..1)[0], RequestId::new(false_time, 0))), Ok(()));
        run.set_time(run.true_time())?;
        run.await_finality()?;
        run.pass(Duration::from_secs(2))?;
        Ok(run)
    }

    /// One whose posters hear no resolver, and so post no memo of what has expired.
    fn with_deaf_posters() -> Result<Self, Violation> {
        let mut run = Self::with_right_clocks()?;
        for resolver in run.cluster.of(Role::Resolver) {
            run.cluster
                .of(Role::Poster)
                .into_iter()
                .for_each(|poster| run.cluster.world.cut(resolver, poster));
        }
        Ok(run)
    }

    pub(super) fn true_time(&self) -> u64 {
        self.cluster.world.wall_clock().0
    }

    pub(super) fn try_one(&mut self, request: Submission) -> Result<(), Code> {
        self.send(&[request]).remove(0).map(drop)
    }

    /// Loses every disk, and all of some folders of the store but the objects that are `spared`.
    pub(super) fn lose_all_but(&mut self, spared: &[Object], folders: &[&str]) -> Result<(), Violation> {
        self.await_finality()?;
        self.strike(Loss::Everything)?;
        let objects = folders.iter().flat_map(|folder| self.objects(folder));
        self.delete(&Vec::from_iter(objects.filter(|object| !spared.contains(object))));
        Ok(())
    }
}

#[test]
fn a_gaps_id_is_not_taken_for_other_transactions_when_slow_clocks_come_to_it() -> Result<(), Violation> {
    let mut run = Run::with_right_clocks()?;
    let (requests, id) = (run.requests(0..2), RequestId::new(run.true_time(), 7));
    assert_eq!(run.try_one(under_id(&requests[0], id)), Ok(()));
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    run.set_clocks(id.made_at_ms() - 9 * HOUR);
    run.recover()?;
    run.set_time(id.made_at_ms() - 9 * HOUR)?;
    run.set_time(id.made_at_ms())?;
    assert_eq!(run.try_one(under_id(&requests[1], id)), Err(Code::Unavailable));
    Ok(())
}

#[test]
fn a_gaps_memos_doubt_no_id_that_was_made_before_its_first_or_after_its_last() -> Result<(), Violation> {
    let mut run = Run::with_right_clocks()?;
    let (request, now) = (run.requests(0..1).remove(0), run.true_time());
    assert_eq!(run.try_one(request.clone()), Ok(()));
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    run.recover_by_memos()?;
    let other = run.requests(1..2).remove(0);
    let answers = [(&request, now - HOUR), (&other, now - 1), (&other, now), (&request, now + 1)]
        .map(|(request, made_at)| run.try_one(under_id(request, RequestId::new(made_at, 7))));
    assert_eq!(answers, [Err(Code::Expired), Ok(()), Err(Code::Unavailable), Ok(())]);
    Ok(())
}

/// Only a payment like the gap's is in doubt besides, and only under an id from before the recovery.
#[test]
fn a_recovery_by_a_right_or_a_fast_clock_leaves_other_payments_their_answers() -> Result<(), Violation> {
    for lead in [0, 720 * HOUR] {
        let mut run = Run::with_right_clocks()?;
        let (requests, now) = (run.requests(0..4), run.true_time());
        assert_eq!(run.try_one(requests[0].clone()), Ok(()));
        run.lose_all_but(&[], &["backup", "transactions", "index"])?;
        run.recover_at(run.true_time() + lead)?;
        let answers = [(1, now - HOUR), (1, now - 1), (2, now), (2, now + 1), (0, now - HOUR), (0, now + 2)]
            .map(|(place, made_at)| run.try_one(under_id(&requests[place], RequestId::new(made_at, 7))));
        let doubt = Err(Code::Unavailable);
        assert_eq!(answers, [Err(Code::Expired), Ok(()), doubt, Ok(()), doubt, doubt]);
        assert_eq!(run.try_one(run.requests(0..1).remove(0)), Ok(()));
    }
    Ok(())
}

/// Has a payment called `expired` in a gap, and sends it under that id again when slow clocks make it seem fresh.
fn resend_expired(
    mut run: Run,
    age: u64,
    is_made_anew: bool,
    lost: &[&str],
) -> Result<Result<(), Code>, Violation> {
    let (mut requests, made_at) = (run.requests(0..2), run.true_time() - age);
    let late = under_id(&requests[0], RequestId::new(made_at, 7));
    assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
    assert_eq!(run.try_one(requests.remove(usize::from(!is_made_anew))), Ok(()));
    run.lose_all_but(&[], lost)?;
    run.set_clocks(made_at);
    run.recover_by_memos()?;
    Ok(run.try_one(late))
}

#[test]
fn an_id_that_expired_in_a_gap_is_not_taken_by_clocks_that_are_a_little_slow_and_never_pays_twice()
-> Result<(), Violation> {
    for (age, is_made_anew) in [(70_000, false), (HOUR, true)] {
        let answer = resend_expired(
            Run::with_deaf_posters()?,
            age,
            is_made_anew,
            &["backup", "transactions", "index"],
        )?;
        assert_eq!(answer, Err(Code::Unavailable));
    }
    Ok(())
}

#[test]
fn an_id_that_expired_in_a_gap_from_the_tables_is_not_taken_by_clocks_that_are_a_little_slow()
-> Result<(), Violation> {
    for (age, is_made_anew) in [(70_000, false), (70_000, true), (600_000, true)] {
        assert_eq!(
            resend_expired(Run::with_deaf_posters()?, age, is_made_anew, &["backup"])?,
            Err(Code::Unavailable)
        );
    }
    Ok(())
}

#[test]
fn an_id_that_expired_after_a_gaps_last_id_is_not_taken_by_clocks_that_are_a_little_slow()
-> Result<(), Violation> {
    for wait in [12, 4, 0].map(Duration::from_secs) {
        let mut run = Run::with_deaf_posters()?;
        let mut requests = run.requests(0..3);
        assert_eq!(run.try_one(under_id(&requests[0], RequestId::new(run.true_time() - 50_000, 0))), Ok(()));
        run.pass(wait)?;
        let made_at = run.true_time() - 66_000;
        let late = under_id(&requests[1], RequestId::new(made_at, 7));
        assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
        assert_eq!(run.try_one(Submission { reference: None, ..requests.remove(1) }), Ok(()));
        run.lose_all_but(&[], &["backup", "transactions", "index"])?;
        run.set_clocks(made_at);
        run.recover_by_memos()?;
        let other = Submission { reference: late.reference.clone(), ..requests.remove(1) };
        assert_eq!([late, other].map(|request| run.try_one(request)), [Err(Code::Unavailable); 2]);
    }
    Ok(())
}

#[test]
fn a_gap_from_the_tables_refuses_no_fresh_id_by_right_clocks() -> Result<(), Violation> {
    for mut run in [Run::with_right_clocks()?, Run::after_a_jump()?] {
        let spared = run.objects("");
        assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()));
        run.lose_all_but(&spared, &["backup"])?;
        assert!(!run.recover()?.bridged.is_empty());
        let (request, now) = (run.requests(1..2).remove(0), run.true_time());
        let answers =
            [70_000, 59_000, 0].map(|age| run.try_one(under_id(&request, RequestId::new(now - age, 7))));
        assert_eq!(answers, [Err(Code::Expired), Ok(()), Ok(())]);
    }
    Ok(())
}

#[test]
fn an_id_that_expired_in_a_gap_is_not_taken_by_clocks_that_are_hours_slow() -> Result<(), Violation> {
    for age in [HOUR, 720 * HOUR] {
        let answer =
            resend_expired(Run::with_right_clocks()?, age, false, &["backup", "transactions", "index"])?;
        assert_eq!(answer, Err(Code::Unavailable));
    }
    Ok(())
}

/// Has a payment called `expired` five minutes after the last transaction, and loses the entry that did so. Then sends it
/// again to clocks that have gone back to its time.
fn resend_expired_late(mut run: Run, lost: &[&str]) -> Result<Result<(), Code>, Violation> {
    let mut requests = run.requests(1..3);
    assert_eq!(run.try_one(Submission { reference: None, ..requests.remove(0) }), Ok(()));
    run.await_finality()?;
    run.pass(Duration::from_secs(2))?;
    let (spared, made_at) = (run.objects(""), run.true_time() + 120_000);
    run.set_time(made_at + 180_000)?;
    let late = under_id(&requests[0], RequestId::new(made_at, 7));
    assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
    run.lose_all_but(&spared, &["backup"])?;
    lost.iter().for_each(|folder| run.delete(&run.objects(folder)));
    run.set_clocks(made_at);
    run.recover_by_memos()?;
    run.set_time(made_at)?;
    Ok(run.try_one(late))
}

#[test]
fn an_id_that_expired_after_the_last_transaction_is_not_taken_by_slow_clocks() -> Result<(), Violation> {
    for lost in [&[][..], &["backup"], &["backup", "transactions", "index"]] {
        assert_eq!(resend_expired_late(Run::with_right_clocks()?, lost)?, Err(Code::Unavailable), "{lost:?}");
    }
    Ok(())
}

#[test]
fn an_id_that_expired_while_the_logs_time_stood_still_is_not_taken_by_slow_clocks() -> Result<(), Violation> {
    for lost in [&[][..], &["backup", "transactions", "index"]] {
        assert_eq!(resend_expired_late(Run::after_a_jump()?, lost)?, Err(Code::Unavailable), "{lost:?}");
    }
    Ok(())
}

#[test]
fn an_id_that_expired_in_one_gap_is_not_taken_after_another_by_clocks_that_stayed_slow()
-> Result<(), Violation> {
    let mut run = Run::with_right_clocks()?;
    let (mut requests, made_at) = (run.requests(0..3), run.true_time() - 600_000);
    let late = under_id(&requests.remove(0), RequestId::new(made_at, 7));
    assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
    for request in requests {
        assert_eq!(run.try_one(Submission { reference: None, ..request }), Ok(()));
        run.lose_all_but(&[], &["backup", "transactions", "index"])?;
        run.set_clocks(made_at);
        run.recover_by_memos()?;
        assert_eq!(run.try_one(late.clone()), Err(Code::Unavailable));
    }
    Ok(())
}

#[test]
fn a_log_that_ended_in_a_false_future_leaves_right_clocks_all_but_the_ids_that_expired()
-> Result<(), Violation> {
    let mut run = Run::with_right_clocks()?;
    let (requests, false_time) = (run.requests(0..3), run.true_time() + 720 * HOUR);
    run.set_time(false_time)?;
    assert_eq!(run.try_one(requests[0].clone()), Err(Code::Expired));
    assert_eq!(
        run.try_one(under_id(&requests[1], RequestId::new(false_time - 70_000, 0))),
        Err(Code::Expired)
    );
    assert_eq!(run.try_one(under_id(&requests[2], RequestId::new(false_time, 0))), Ok(()));
    run.pass(Duration::from_secs(10))?;
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    run.set_clocks(run.true_time());
    run.recover()?;
    let answers = [requests[0].clone(), run.requests(3..4).remove(0)].map(|request| run.try_one(request));
    assert_eq!(answers, [Err(Code::Unavailable), Ok(())]);
    Ok(())
}

/// One broker has ids of many times closed in a jump that is believed: at once, or by trading now and then.
#[test]
fn what_one_broker_has_closed_in_a_false_future_leaves_the_others_their_ids_after_a_recovery()
-> Result<(), Violation> {
    for (step, is_trading) in [(HOUR / 5, false), (HOUR, false), (HOUR, true)] {
        let mut run = Run::with_right_clocks()?;
        let (key, broker) = (KeyProof::of("another"), BrokerId(1));
        let (grant, author) = (Some(KeyGrant::full(broker)), crate::cluster::venue_key());
        run.cluster.call_and_wait(Call::SetKey { key: key.key_id(), grant, author })?;
        let (requests, began) = (run.requests(0..20), run.true_time());
        let false_time = began + 720 * HOUR;
        assert_eq!(run.try_one(Submission { reference: None, ..requests[0].clone() }), Ok(()));
        run.set_time(false_time)?;
        for (turn, request) in (0..).zip(&requests) {
            let (time, answer) = if is_trading && turn > 0 {
                run.set_time(false_time + turn * step)?;
                (false_time + turn * step, Ok(()))
            } else {
                (began + turn * step, Err(Code::Expired))
            };
            assert_eq!(run.try_one(under_id(request, RequestId::new(time, 0))), answer);
        }
        run.pass(Duration::from_secs(10))?;
        run.lose_all_but(&[], &["backup", "transactions", "index"])?;
        run.set_clocks(run.true_time());
        run.recover()?;
        assert_eq!(run.try_one(requests[0].clone()), Err(Code::Unavailable));
        let text = br#"{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}"#;
        let transactions = [json::parse(text, Some(broker)).unwrap()].into_iter().collect();
        let reference = Some(Reference::Id(broker, RequestId::new(run.true_time(), 0)));
        let fresh = Submission { key, broker, reference, transactions, wants_legs: false };
        assert_eq!(run.try_one(fresh), Ok(()), "{step} {is_trading}");
        if is_trading {
            assert_eq!(run.try_one(run.requests(20..21).remove(0)), Ok(()));
        }
    }
    Ok(())
}

/// All that survives is just what a venue that stopped before the refusal would have left.
#[test]
#[should_panic(expected = "an expired id was applied")]
fn known_issue_an_id_whose_expiry_reached_no_memo_and_no_entry_that_survives_is_taken_by_slow_clocks() {
    let answer = resend_expired_late(Run::with_deaf_posters().unwrap(), &[]).unwrap();
    assert!(answer.is_err(), "an expired id was applied");
}

/// A thief tells of the time at a transaction that will never be, at first or at the last moment. A payment is called
/// `expired` in a gap, after the gap's last id, and is sent again to slow clocks.
fn resend_expired_after_a_false_time(
    mut run: Run,
    time: u64,
    is_last: bool,
) -> Result<Result<(), Code>, Violation> {
    let memo = Memo::Time(Seq(u64::MAX), Timestamp(time));
    if !is_last {
        run.leave_memo(memo.clone());
    }
    let (mut requests, made_at) = (run.requests(0..2), run.true_time() - 70_000);
    let late = under_id(&requests[0], RequestId::new(made_at, 7));
    assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
    assert_eq!(run.try_one(Submission { reference: None, ..requests.remove(1) }), Ok(()));
    if is_last {
        run.await_finality()?;
        run.leave_memo(memo);
    }
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    run.set_clocks(made_at);
    run.recover_by_memos()?;
    Ok(run.try_one(late))
}

#[test]
fn a_false_memo_of_the_time_revives_no_id_whose_expiry_reached_a_memo() -> Result<(), Violation> {
    for is_last in [false, true] {
        let answer = resend_expired_after_a_false_time(Run::with_right_clocks()?, 0, is_last)?;
        assert_eq!(answer, Err(Code::Unavailable));
    }
    Ok(())
}

#[test]
fn a_false_memo_of_the_time_does_not_hide_the_true_ones_that_follow_it() -> Result<(), Violation> {
    for time in [0, u64::MAX] {
        let answer = resend_expired_after_a_false_time(Run::with_deaf_posters()?, time, false)?;
        assert_eq!(answer, Err(Code::Unavailable));
    }
    Ok(())
}

#[test]
fn a_false_memo_of_the_time_does_not_hide_the_true_ones_before_it() -> Result<(), Violation> {
    for time in [0, u64::MAX] {
        let answer = resend_expired_after_a_false_time(Run::with_deaf_posters()?, time, true)?;
        assert_eq!(answer, Err(Code::Unavailable));
    }
    Ok(())
}

#[test]
fn a_false_memo_of_ids_does_not_hide_which_was_used_last_after_it() -> Result<(), Violation> {
    let mut run = Run::with_deaf_posters()?;
    let (oldest, newest) = (Timestamp(0), Timestamp(0));
    run.leave_memo(Memo::Ids { first: Seq(0), last: Seq(u64::MAX), oldest, newest });
    let answer = resend_expired(run, HOUR, true, &["backup", "transactions", "index"])?;
    assert_eq!(answer, Err(Code::Unavailable));
    Ok(())
}

/// Has a payment called `expired` and made anew in a gap, after which a thief tells of an older id. It is sent again when
/// slow clocks come to its time. The machine that recovers may be as slow as those.
fn resend_expired_after_a_false_id(is_all_slow: bool) -> Result<Result<(), Code>, Violation> {
    let mut run = Run::with_deaf_posters()?;
    let (request, made_at) = (run.requests(0..1).remove(0), run.true_time() - HOUR);
    let late = under_id(&request, RequestId::new(made_at, 7));
    assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
    assert_eq!(run.try_one(request), Ok(()));
    run.await_finality()?;
    let (oldest, newest) = (Timestamp(0), Timestamp(0));
    run.leave_memo(Memo::Ids { first: Seq(0), last: Seq(u64::MAX), oldest, newest });
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    let slow = made_at - 60_000;
    run.set_clocks(slow);
    run.recover_at(if is_all_slow { slow } else { run.true_time() })?;
    run.set_time(slow)?;
    run.set_time(made_at)?;
    Ok(run.try_one(late))
}

#[test]
fn a_false_memo_of_ids_does_not_hide_which_was_used_last_before_it() {
    assert_eq!(resend_expired_after_a_false_id(false).unwrap(), Err(Code::Unavailable));
}

/// All is then just as if the gap had begun in a false future, which was taken back.
#[test]
#[should_panic(expected = "an expired id was applied")]
fn known_issue_a_false_memo_of_ids_does_not_hide_the_last_from_a_recovery_by_a_slow_clock() {
    assert!(resend_expired_after_a_false_id(true).unwrap().is_err(), "an expired id was applied");
}

#[test]
#[should_panic(expected = "a fresh id was refused")]
fn known_issue_a_false_memo_of_closed_times_does_not_stop_all_ids_after_a_gap() {
    let mut run = Run::with_right_clocks().unwrap();
    let mut requests = run.requests(0..1);
    run.leave_memo(Memo::Closed(vec![Closure { broker: None, first: 0, last: u64::MAX }]));
    assert_eq!(run.try_one(Submission { reference: None, ..requests.remove(0) }), Ok(()));
    run.lose_all_but(&[], &["backup", "transactions", "index"]).unwrap();
    run.recover().unwrap();
    run.set_time(run.true_time() + HOUR).unwrap();
    let fresh = under_id(&run.requests(1..2)[0], RequestId::new(run.true_time() + HOUR, 0));
    assert_eq!(run.try_one(fresh), Ok(()), "a fresh id was refused");
}

/// Has a payment applied in a gap after a thief has left these memos, and sends it again under its id.
fn resend_after(memos: Vec<Memo>) -> Result<Result<(), Code>, Violation> {
    let mut run = Run::with_right_clocks()?;
    memos.into_iter().for_each(|memo| run.leave_memo(memo));
    let request = run.requests(0..1).remove(0);
    assert_eq!(run.try_one(request.clone()), Ok(()));
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    run.recover_by_memos()?;
    Ok(run.try_one(request))
}

#[test]
fn a_false_memo_of_ids_that_ends_before_it_begins_does_not_hide_the_true_ones() {
    assert_eq!(resend_after(Vec::new()).unwrap(), Err(Code::Unavailable));
    let (oldest, newest) = (Timestamp(u64::MAX), Timestamp(0));
    let answer =
        resend_after(vec![Memo::Ids { first: Seq(0), last: Seq(u64::MAX), oldest, newest }]).unwrap();
    assert!(answer.is_err(), "it was paid twice");
}

#[test]
fn a_false_closure_that_ends_before_it_begins_does_not_hide_the_true_ones() {
    let mut run = Run::with_right_clocks().unwrap();
    let closure = |first| Closure { broker: Some(BrokerId::VENUE), first, last: 0 };
    run.leave_memo(Memo::Closed(vec![closure(u64::MAX - 1), closure(u64::MAX)]));
    let answer = resend_expired(run, HOUR, false, &["backup", "transactions", "index"]).unwrap();
    assert!(answer.is_err(), "an expired id was applied");
}

#[test]
fn a_payment_like_a_gaps_is_taken_under_a_new_id_though_the_venue_once_traded_in_the_future()
-> Result<(), Violation> {
    for is_jump_in_gap in [false, true] {
        let mut run = Run::after_a_jump()?;
        let spared = if is_jump_in_gap { Vec::new() } else { run.objects("") };
        let request = run.requests(1..2).remove(0);
        assert_eq!(run.try_one(request.clone()), Ok(()));
        run.lose_all_but(&spared, &["backup", "transactions", "index"])?;
        run.recover()?;
        run.set_time(run.true_time())?;
        assert_eq!(run.try_one(request), Err(Code::Unavailable));
        assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()));
    }
    Ok(())
}

/// All is then just as if that time were true, the sequencers slow, and the memo of the later payment a thief's.
#[test]
#[should_panic(expected = "a new payment was refused")]
fn known_issue_a_recovery_by_a_clock_that_is_still_in_the_false_future_has_no_new_payment_refused() {
    let mut run = Run::after_a_jump().unwrap();
    assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()));
    run.lose_all_but(&[], &["backup", "transactions", "index"]).unwrap();
    run.recover_at(run.true_time() + 720 * HOUR).unwrap();
    run.set_time(run.true_time()).unwrap();
    assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()), "a new payment was refused");
}

#[test]
fn a_gap_does_not_end_a_key_by_the_time_of_a_jump_that_was_taken_back() -> Result<(), Violation> {
    let mut run = Run::after_a_jump()?;
    let (key, expires) = ([7; 32], Some(Timestamp(run.true_time() + HOUR)));
    let grant = Some(KeyGrant { expires, ..KeyGrant::full(BrokerId(1)) });
    run.cluster.call_and_wait(Call::SetKey { key, grant, author: crate::cluster::venue_key() })?;
    assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()));
    run.await_finality()?;
    let spared = run.objects("");
    assert_eq!(run.try_one(run.requests(2..3).remove(0)), Ok(()));
    run.lose_all_but(&spared, &["backup"])?;
    assert!(!run.recover()?.bridged.is_empty());
    run.set_time(run.true_time())?;
    let read = Call::Read { reader: BrokerId::VENUE, read: Read::Keys, min_seq: None };
    let Reply::Found(_, ReadResult::Keys(_, keys)) = run.cluster.call_and_wait(read)? else {
        panic!("the keys were asked for")
    };
    assert!(keys.contains(&(key, grant)), "{keys:?}");
    Ok(())
}
