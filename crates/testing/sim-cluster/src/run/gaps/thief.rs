//! Gaps whose transactions were published by a thief with a poster's file, who left out their memos.

use keelhaul_clearing::Seq;
use keelhaul_ledger_format::Memo;
use keelhaul_poster::Poster;
use keelhaul_protocol::{Timestamp, keys::MemoKey, log::StreamId};

use super::{clocks::under_id, *};

impl Run {
    /// Pauses the second poster, and puts one with this key in the place of the first. Nobody can read the memos of another key.
    fn with_one_poster(key: MemoKey) -> Result<Self, Violation> {
        let mut run = Self::with_right_clocks()?;
        let posters = run.cluster.of(Role::Poster);
        run.cluster.world.set_paused(posters[1], true);
        run.cluster.kill(posters[0]);
        let poster = Poster::new(posters[0], &run.cluster.scenario.topology, key);
        run.cluster.world.start(posters[0], poster);
        Ok(run)
    }

    fn wake_second_poster(&mut self) -> Result<(), Violation> {
        self.await_finality()?;
        let poster = self.cluster.of(Role::Poster)[1];
        self.cluster.world.set_paused(poster, false);
        self.pass(Duration::from_secs(5))
    }

    fn recover_from_the_ledger(&mut self) -> Result<(), Violation> {
        self.lose_all_but(&[], &["backup", "transactions", "index"])?;
        self.recover().map(drop)
    }

    /// Tells the ledger that the first request had an id of another time.
    fn leave_false_memo(&mut self) {
        let time = Timestamp(self.true_time() - 30_000);
        self.leave_memo(Memo::Ids { first: Seq(1), last: Seq(REQUEST_SIZE), oldest: time, newest: time });
    }
}

#[test]
fn a_payment_that_a_thief_published_without_its_true_memo_is_not_taken_again_after_a_gap()
-> Result<(), Violation> {
    for has_false_memo in [false, true] {
        let mut run = Run::with_one_poster(MemoKey::default())?;
        let request = run.requests(0..1).remove(0);
        assert_eq!(run.try_one(request.clone()), Ok(()));
        if has_false_memo {
            run.leave_false_memo();
        }
        run.wake_second_poster()?;
        run.recover_from_the_ledger()?;
        assert_eq!(run.try_one(request.clone()), Err(Code::Unavailable));
        run.set_time(run.true_time() + 3_600_000)?;
        assert_eq!(run.try_one(request), Err(Code::Unavailable), "it is not called expired either");
    }
    Ok(())
}

#[test]
fn a_stream_whose_opening_a_thief_published_without_its_memo_is_not_new_after_a_gap() -> Result<(), Violation>
{
    let mut run = Run::with_one_poster(MemoKey::default())?;
    let reference = Some(Reference::Stream(StreamId { broker: BrokerId::VENUE, name: "desk".into() }, 1));
    let [first, other] =
        [0, 1].map(|it| Submission { reference: reference.clone(), ..run.requests(it..it + 1).remove(0) });
    assert_eq!(run.try_one(first), Ok(()));
    run.wake_second_poster()?;
    run.recover_from_the_ledger()?;
    assert_eq!(run.try_one(other), Err(Code::Unavailable));
    Ok(())
}

#[test]
fn a_poster_that_falls_behind_an_honest_one_puts_no_more_ids_in_doubt() -> Result<(), Violation> {
    let mut run = Run::with_one_poster(crate::cluster::MEMO_KEY)?;
    let began = run.true_time();
    assert_eq!(run.try_one(run.requests(0..1).remove(0)), Ok(()));
    run.pass(Duration::from_secs(20))?;
    assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()));
    run.wake_second_poster()?;
    run.recover_from_the_ledger()?;
    let between = under_id(&run.requests(2..3)[0], RequestId::new(began + 10_000, 7));
    assert_eq!(run.try_one(between), Ok(()));
    Ok(())
}

/// The ledger is then just as it would be if the false memo were true.
#[test]
#[should_panic(expected = "it was paid twice")]
fn known_issue_a_payment_that_only_a_thief_had_read_is_not_taken_again_after_a_gap() {
    let mut run = Run::with_one_poster(MemoKey::default()).unwrap();
    let request = run.requests(0..1).remove(0);
    assert_eq!(run.try_one(request.clone()), Ok(()));
    run.leave_false_memo();
    let honest = run.cluster.of(Role::Poster)[1];
    run.cluster.kill(honest);
    run.recover_from_the_ledger().unwrap();
    assert!(run.try_one(request).is_err(), "it was paid twice");
}

/// The log's time stands still after the jump, so one step holds the ids of both times, and the later seems to be used last.
#[test]
#[should_panic(expected = "a new payment was refused")]
fn known_issue_a_poster_that_slept_through_a_jump_does_not_have_a_gaps_payment_refused_under_a_new_id() {
    let mut run = Run::with_one_poster(crate::cluster::MEMO_KEY).unwrap();
    let false_time = run.true_time() + 720 * 3_600_000;
    run.set_time(false_time).unwrap();
    assert_eq!(run.try_one(under_id(&run.requests(0..1)[0], RequestId::new(false_time, 0))), Ok(()));
    run.set_time(run.true_time()).unwrap();
    run.await_finality().unwrap();
    run.pass(Duration::from_secs(2)).unwrap();
    assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()));
    run.wake_second_poster().unwrap();
    run.recover_from_the_ledger().unwrap();
    run.pass(Duration::from_secs(20)).unwrap();
    assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()), "a new payment was refused");
}
