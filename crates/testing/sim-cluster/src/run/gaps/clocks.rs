//! Gaps in a venue whose clocks are wrong, or once were.

use keelhaul_clearing::Notes;
use keelhaul_protocol::{
    keys::{KeyGrant, KeyProof},
    results::{Read, ReadResult},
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

    pub(super) fn recover_at(&mut self, time: u64) -> Result<(), Violation> {
        let (recovered, _) = self.rebuild();
        self.resume_at(recovered, time)
    }

    /// Starts a recovered venue at a time that its operator confirms, however far back that is.
    pub(super) fn resume_at(&mut self, recovered: Recovered, time: u64) -> Result<(), Violation> {
        self.cluster.generation = recovered.generation;
        self.set_clocks(time);
        self.start_anew(recovered);
        self.pass(Duration::from_secs(3))?;
        self.set_time(time + 3_000)?;
        self.await_health()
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
    run.recover_at(id.made_at_ms() - 9 * HOUR)?;
    run.set_time(id.made_at_ms() - 9 * HOUR)?;
    run.set_time(id.made_at_ms())?;
    assert_eq!(run.try_one(under_id(&requests[1], id)), Err(Code::Unavailable));
    Ok(())
}

#[test]
fn a_gap_doubts_no_id_that_was_made_before_its_first_or_after_its_last() -> Result<(), Violation> {
    let mut run = Run::with_right_clocks()?;
    let (request, now) = (run.requests(0..1).remove(0), run.true_time());
    assert_eq!(run.try_one(request.clone()), Ok(()));
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    run.recover()?;
    let other = run.requests(1..2).remove(0);
    let answers = [(&request, now - HOUR), (&other, now - 1), (&other, now), (&request, now + 1)]
        .map(|(request, made_at)| run.try_one(under_id(request, RequestId::new(made_at, 7))));
    assert_eq!(answers, [Err(Code::Expired), Ok(()), Err(Code::Unavailable), Ok(())]);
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
    run.recover_at(made_at)?;
    Ok(run.try_one(late))
}

#[test]
fn an_id_that_expired_in_a_gap_is_not_taken_by_clocks_that_are_a_little_slow_and_never_pays_twice()
-> Result<(), Violation> {
    for (age, is_made_anew) in [(70_000, false), (HOUR, true)] {
        let answer = resend_expired(
            Run::with_right_clocks()?,
            age,
            is_made_anew,
            &["backup", "transactions", "index"],
        )?;
        assert_eq!(answer, Err(Code::Expired));
    }
    Ok(())
}

#[test]
fn an_id_that_expired_in_a_gap_from_the_tables_is_not_taken_by_clocks_that_are_a_little_slow()
-> Result<(), Violation> {
    for (age, is_made_anew) in [(70_000, false), (70_000, true), (600_000, true)] {
        assert_eq!(
            resend_expired(Run::with_right_clocks()?, age, is_made_anew, &["backup"])?,
            Err(Code::Expired)
        );
    }
    Ok(())
}

#[test]
fn an_id_that_expired_after_a_gaps_last_id_is_not_taken_by_clocks_that_are_a_little_slow()
-> Result<(), Violation> {
    for wait in [12, 4, 0].map(Duration::from_secs) {
        let mut run = Run::with_right_clocks()?;
        let mut requests = run.requests(0..3);
        assert_eq!(run.try_one(under_id(&requests[0], RequestId::new(run.true_time() - 50_000, 0))), Ok(()));
        run.pass(wait)?;
        let made_at = run.true_time() - 66_000;
        let late = under_id(&requests[1], RequestId::new(made_at, 7));
        assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
        assert_eq!(run.try_one(Submission { reference: None, ..requests.remove(1) }), Ok(()));
        run.lose_all_but(&[], &["backup", "transactions", "index"])?;
        run.recover_at(made_at)?;
        let other = Submission { reference: late.reference.clone(), ..requests.remove(1) };
        assert_eq!([late, other].map(|request| run.try_one(request)), [Err(Code::Expired); 2]);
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
        assert_eq!(answer, Err(Code::Expired));
    }
    Ok(())
}

/// Has a payment called `expired` while nobody trades, and loses the entry that did so. Then sends it again to clocks that
/// have gone back to its time, under the new key. Only if it `is_followed` by a transaction does an annex have the refusal.
fn resend_expired_late(
    mut run: Run,
    lost: &[&str],
    is_followed: bool,
) -> Result<Result<(), Code>, Violation> {
    let (old_key, grant) = (KeyProof::of("old"), Some(KeyGrant::full(BrokerId::VENUE)));
    run.cluster.call_and_wait(Call::SetKey {
        key: old_key.key_id(),
        grant,
        author: crate::cluster::venue_key(),
    })?;
    let mut requests = run.requests(1..3);
    assert_eq!(run.try_one(Submission { reference: None, ..requests.remove(0) }), Ok(()));
    run.await_finality()?;
    run.pass(Duration::from_secs(2))?;
    let (spared, made_at) = (run.objects(""), run.true_time() + 120_000);
    run.set_time(made_at + 180_000)?;
    let late = under_id(&requests[0], RequestId::new(made_at, 7));
    assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
    if is_followed {
        run.set_time(made_at + HOUR)?;
        assert_eq!(run.try_one(Submission { reference: None, ..run.requests(3..4).remove(0) }), Ok(()));
    }
    run.lose_all_but(&spared, &["backup"])?;
    lost.iter().for_each(|folder| run.delete(&run.objects(folder)));
    run.recover_at(made_at)?;
    assert!(run.try_one(Submission { key: old_key, ..late.clone() }).is_err(), "a late copy was taken");
    Ok(run.try_one(late))
}

#[test]
fn an_id_that_expired_long_before_the_next_transaction_is_not_taken_by_slow_clocks() -> Result<(), Violation>
{
    for lost in [&[][..], &["backup"], &["backup", "transactions", "index"]] {
        assert_eq!(
            resend_expired_late(Run::with_right_clocks()?, lost, true)?,
            Err(Code::Expired),
            "{lost:?}"
        );
    }
    Ok(())
}

#[test]
fn an_id_that_expired_while_the_logs_time_stood_still_is_not_taken_by_slow_clocks() -> Result<(), Violation> {
    for lost in [&[][..], &["backup", "transactions", "index"]] {
        assert_eq!(resend_expired_late(Run::after_a_jump()?, lost, true)?, Err(Code::Expired), "{lost:?}");
    }
    Ok(())
}

#[test]
fn a_late_copy_of_an_id_that_expired_after_the_last_transaction_is_not_taken() -> Result<(), Violation> {
    for lost in [&[][..], &["backup"], &["backup", "transactions", "index"]] {
        for run in [Run::with_right_clocks()?, Run::after_a_jump()?] {
            _ = resend_expired_late(run, lost, false)?;
        }
    }
    Ok(())
}

/// But for a postscript, all that survives is what a venue that stopped before the refusal would have left.
#[test]
fn an_id_that_expired_after_the_last_transaction_is_not_taken_under_the_new_key() {
    let answer = resend_expired_late(Run::with_right_clocks().unwrap(), &[], false).unwrap();
    assert!(answer.is_err(), "an expired id was applied");
}

#[test]
fn an_id_that_expired_last_while_the_logs_time_stood_still_is_not_taken_under_the_new_key() {
    let answer = resend_expired_late(Run::after_a_jump().unwrap(), &[], false).unwrap();
    assert!(answer.is_err(), "an expired id was applied");
}

#[test]
fn an_id_that_expired_last_in_a_false_future_is_not_taken_by_right_clocks_under_the_new_key() {
    close_ids_in_a_false_future(false).unwrap();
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
        run.recover_at(made_at)?;
        assert_eq!(run.try_one(late.clone()), Err(Code::Expired));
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
    let (recovered, _) = run.rebuild();
    run.resume_at(recovered, run.true_time())?;
    let answers = [requests[0].clone(), run.requests(3..4).remove(0)].map(|request| run.try_one(request));
    assert_eq!(answers, [Err(Code::Expired), Ok(())]);
    Ok(())
}

/// One broker has ids of many times closed in a jump that is believed: at once, or by trading now and then.
#[test]
fn what_one_broker_has_closed_in_a_false_future_leaves_the_others_their_ids_after_a_recovery()
-> Result<(), Violation> {
    close_ids_in_a_false_future(true)
}

fn close_ids_in_a_false_future(is_followed: bool) -> Result<(), Violation> {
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
        if is_followed {
            assert_eq!(run.try_one(Submission { reference: None, ..requests[1].clone() }), Ok(()));
        }
        run.pass(Duration::from_secs(10))?;
        run.lose_all_but(&[], &["backup", "transactions", "index"])?;
        let (recovered, _) = run.rebuild();
        run.resume_at(recovered, run.true_time())?;
        assert_eq!(run.try_one(requests[0].clone()), Err(Code::Expired), "an expired id was applied");
        let text = br#"{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}"#;
        let transactions = [json::parse(text, Some(broker)).unwrap()].into_iter().collect();
        let reference = Some(Reference::Id(broker, RequestId::new(run.true_time(), 0)));
        let key = KeyProof::of(&run.cluster.keys.recoveries.renewed("another"));
        run.cluster.call_and_wait(Call::SetKey { key: key.key_id(), grant, author })?;
        let fresh =
            Submission { key, broker, reference, transactions, notes: Notes::NONE, wants_legs: false };
        assert_eq!(run.try_one(fresh), Ok(()), "{step} {is_trading}");
        if is_trading {
            assert_eq!(run.try_one(run.requests(20..21).remove(0)), Ok(()));
        }
    }
    Ok(())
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

#[test]
fn a_revocation_that_no_transaction_follows_outlives_the_end_of_the_store() -> Result<(), Violation> {
    for count in [0, 1, 25] {
        let mut run = Run::with_right_clocks()?;
        let (keys, author) = (
            Vec::from_iter((0..count).map(|number| KeyProof::of(&format!("{number}")).key_id())),
            crate::cluster::venue_key(),
        );
        for &key in &keys {
            run.cluster.call_and_wait(Call::SetKey {
                key,
                grant: Some(KeyGrant::full(BrokerId(1))),
                author,
            })?;
        }
        assert_eq!(run.try_one(run.requests(0..1).remove(0)), Ok(()));
        run.await_finality()?;
        run.pass(Duration::from_secs(2))?;
        let spared = run.objects("");
        for &key in &keys {
            run.cluster.call_and_wait(Call::SetKey { key, grant: None, author })?;
        }
        run.lose_all_but(&spared, &["backup"])?;
        assert_eq!(run.recover()?.may_have_lost, keelhaul_protocol::recoveries::Loss::Revocations);
        let read = Call::Read { reader: BrokerId::VENUE, read: Read::Keys, min_seq: None };
        let (_, known) = run.cluster.call_and_wait(read)?.unwrap_found().1.unwrap_keys();
        assert!(known.iter().all(|(id, grant)| grant.is_none() || !keys.contains(id)), "{known:?}");
    }
    Ok(())
}

/// The ledger is healthy, but no batch reaches it in time. Or it is away until the archives have lost their memory.
#[test]
fn a_revocation_among_payments_outlives_the_end_of_the_store() -> Result<(), Violation> {
    for (count, do_archives_restart) in [(0, false), (1, false), (12, false), (12, true)] {
        let mut run = Run::with_right_clocks()?;
        let keys = Vec::from_iter((0..count).map(|number| KeyProof::of(&format!("{number}")).key_id()));
        let set = |key, grant| Call::SetKey { key, grant, author: crate::cluster::venue_key() };
        for &key in &keys {
            run.cluster.call_and_wait(set(key, Some(KeyGrant::full(BrokerId(1)))))?;
        }
        assert_eq!(run.try_one(run.requests(0..1).remove(0)), Ok(()));
        run.await_finality()?;
        run.pass(Duration::from_secs(2))?;
        let spared = run.objects("");
        run.nemesis.keep_down(&run.cluster.of(Role::Poster), &mut run.cluster);
        let ledgers = run.cluster.of(Role::Ledger);
        ledgers.iter().for_each(|&id| run.cluster.world.set_paused(id, do_archives_restart));
        for (&key, payment) in keys.iter().zip(run.requests(1..1 + count)) {
            assert_eq!(run.try_one(Submission { reference: None, ..payment }), Ok(()));
            run.cluster.call_and_wait(set(key, None))?;
        }
        if do_archives_restart {
            run.pass(Duration::from_secs(2))?;
            for id in run.cluster.of(Role::Archive) {
                run.cluster.kill(id);
                run.cluster.start(id);
            }
            ledgers.iter().for_each(|&id| run.cluster.world.set_paused(id, false));
        }
        run.pass(Duration::from_secs(10))?;
        run.strike(Loss::Everything)?;
        let objects = ["backup", "transactions", "legs", "index"].map(|folder| run.objects(folder)).concat();
        run.delete(&Vec::from_iter(objects.into_iter().filter(|object| !spared.contains(object))));
        assert_eq!(run.recover()?.may_have_lost, keelhaul_protocol::recoveries::Loss::Revocations);
        let read = Call::Read { reader: BrokerId::VENUE, read: Read::Keys, min_seq: None };
        let (_, known) = run.cluster.call_and_wait(read)?.unwrap_found().1.unwrap_keys();
        assert!(known.iter().all(|(id, grant)| grant.is_none() || !keys.contains(id)), "{known:?}");
    }
    Ok(())
}

impl Run {
    /// A venue that has a batch open after each refusal, and gets none onto its healthy ledger. Gives what the store has.
    fn with_backlog() -> Result<(Self, Vec<Object>), Violation> {
        let mut run = Self::with_right_clocks()?;
        assert_eq!(run.try_one(Submission { reference: None, ..run.requests(0..1).remove(0) }), Ok(()));
        run.await_finality()?;
        run.pass(Duration::from_secs(2))?;
        run.nemesis.keep_down(&run.cluster.of(Role::Poster), &mut run.cluster);
        let stored = run.objects("");
        Ok((run, stored))
    }

    /// Sends a payment, and with it requests whose ids have these ages. Gives those that are called `expired`.
    fn expire(&mut self, ages: impl Iterator<Item = u64>) -> Vec<Submission> {
        let (payment, now) = (self.requests(1..2).remove(0), self.true_time());
        let late = ages.map(|age| under_id(&payment, RequestId::new(now - age, 7)));
        let requests =
            Vec::from_iter([Submission { reference: None, ..payment.clone() }].into_iter().chain(late));
        let answers = self.send(&requests);
        assert!(answers[0].is_ok() && answers[1..].iter().all(Result::is_err));
        requests.into_iter().zip(answers).filter(|(_, it)| *it == Err(Code::Expired)).map(|it| it.0).collect()
    }

    /// Loses all that came after `stored` at once, and sends each request again to clocks that have gone back to its time.
    fn resend_after_disaster(
        &mut self,
        stored: &[Object],
        expired: Vec<Submission>,
    ) -> Result<(), Violation> {
        self.strike(Loss::Everything)?;
        let objects = ["backup", "transactions", "legs", "index"].map(|folder| self.objects(folder)).concat();
        self.delete(&Vec::from_iter(objects.into_iter().filter(|object| !stored.contains(object))));
        let made_at = |it: &Submission| it.reference.as_ref().unwrap().id().unwrap().made_at_ms();
        self.recover_at(made_at(&expired[0]))?;
        for late in expired {
            self.set_time(made_at(&late))?;
            assert_eq!(self.try_one(late), Err(Code::Expired));
        }
        Ok(())
    }

    fn note_count(&mut self) -> u64 {
        self.with_sources(&[], |sources| sources.ledger.head().unwrap().notes)
    }
}

#[test]
fn an_id_that_expired_among_payments_outlives_the_end_of_the_store() -> Result<(), Violation> {
    for (count, step) in [(1, 70_000), (12, 70_000), (12, HOUR)] {
        let (mut run, stored) = Run::with_backlog()?;
        let expired = run.expire((1..=count).rev().map(|turn| turn * step));
        assert_eq!(expired.len() as u64, count);
        run.resend_after_disaster(&stored, expired)?;
    }
    Ok(())
}

#[test]
fn a_flood_of_old_ids_costs_the_ledger_little_and_is_called_expired_only_as_far_as_that_is_posted()
-> Result<(), Violation> {
    let (mut run, stored) = Run::with_backlog()?;
    let before = run.note_count();
    let expired = run.expire((1..=200).rev().map(|turn| turn * HOUR));
    assert!(expired.len() >= 32 && run.note_count() - before <= 64, "{} expired", expired.len());
    run.resend_after_disaster(&stored, expired.into_iter().step_by(4).collect())
}

#[test]
fn an_id_expires_while_the_ledger_is_away_and_is_posted_when_that_returns() -> Result<(), Violation> {
    let (mut run, stored) = Run::with_backlog()?;
    let ledgers = run.cluster.of(Role::Ledger);
    ledgers.iter().for_each(|&id| run.cluster.world.set_paused(id, true));
    let expired = run.expire([HOUR, 70_000].into_iter());
    assert_eq!(expired.len(), 2);
    run.pass(Duration::from_secs(5))?;
    ledgers.iter().for_each(|&id| run.cluster.world.set_paused(id, false));
    run.pass(Duration::from_secs(5))?;
    run.resend_after_disaster(&stored, expired)
}
