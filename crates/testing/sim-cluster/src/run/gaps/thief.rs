//! Gaps whose transactions were published by a thief with a poster's file, who left out their memos.

use std::{cell::Cell, rc::Rc};

use keelhaul_audit::LedgerSource;
use keelhaul_clearing::Seq;
use keelhaul_ledger_format::{Memo, Payload};
use keelhaul_poster::Poster;
use keelhaul_protocol::{
    keys::MemoKey,
    ledger::{self, Append, Rewrite},
    log::StreamId,
    results::{Precedent, Read},
};

use super::{clocks::under_id, *};

impl Run {
    /// Pauses the second poster, and puts one with this key in the place of the first. Nobody can read the memos of another key.
    fn with_one_poster(_: MemoKey) -> Result<Self, Violation> {
        let mut run = Self::with_right_clocks()?;
        let posters = run.cluster.of(Role::Poster);
        run.cluster.world.set_paused(posters[1], true);
        run.cluster.kill(posters[0]);
        let poster = Poster::new(posters[0], &run.cluster.scenario.topology, Default::default());
        run.cluster.world.start(posters[0], poster);
        Ok(run)
    }

    /// One whose only poster is a thief's, and a payment that it has published with a false memo.
    fn with_hidden_payment(before: impl FnOnce(&mut Self)) -> Result<(Self, Submission), Violation> {
        Self::with_hidden_payment_ahead(0, before)
    }

    fn with_hidden_payment_ahead(
        lead_ms: u64,
        before: impl FnOnce(&mut Self),
    ) -> Result<(Self, Submission), Violation> {
        let mut run = Self::with_one_poster(MemoKey::default())?;
        before(&mut run);
        let request = under_id(&run.requests(0..1)[0], RequestId::new(run.true_time() + lead_ms, 0));
        assert_eq!(run.try_one(request.clone()), Ok(()));
        run.leave_false_memo();
        run.await_finality()?;
        // It is started again, too late to tell of the payment.
        let honest = run.cluster.of(Role::Poster)[1];
        run.cluster.kill(honest);
        Ok((run, request))
    }

    fn precedent(&mut self, request: &Submission) -> Result<Option<Precedent>, Violation> {
        let read = Read::Precedent(request.reference.clone().expect("it has an id"));
        let call = Call::Read { reader: BrokerId::VENUE, read, min_seq: None };
        let Reply::Found(_, found) = self.cluster.call_and_wait(call)? else { panic!("it was a read") };
        Ok(found.unwrap_precedent().0)
    }

    fn wake_second_poster(&mut self) -> Result<(), Violation> {
        self.await_finality()?;
        let poster = self.cluster.of(Role::Poster)[1];
        self.cluster.world.set_paused(poster, false);
        self.pass(Duration::from_secs(5))
    }

    /// Nothing but the memos then says which ids were lost.
    fn recover_from_the_ledger(&mut self) -> Result<(), Violation> {
        self.lose_all_but(&[], &["backup", "transactions", "index"])?;
        self.recover_by_memos().map(drop)
    }

    /// Recovers it by a clock that runs, and says how long the recovery waited.
    fn recover_in_time(&mut self) -> Result<Duration, Violation> {
        let (began, waited) = (self.true_time(), Rc::new(Cell::new(Duration::ZERO)));
        let passed = waited.clone();
        let recovery = self.rebuild(move |wait| {
            passed.set(passed.get() + wait);
            Timestamp(began + passed.get().as_millis() as u64)
        });
        self.cluster.world.run_for(waited.get());
        self.resume(recovery).map(|_| waited.get())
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

const LOST: Option<Precedent> = Some(Precedent::OldId { may_be_lost: true });

#[test]
fn a_payment_that_only_a_thief_had_read_is_not_taken_again_after_a_gap() -> Result<(), Violation> {
    for outage in [0, 100].map(Duration::from_secs) {
        let (mut run, request) = Run::with_hidden_payment(|_| ())?;
        run.lose_all_but(&[], &["backup", "transactions", "index"])?;
        run.cluster.world.run_for(outage);
        let other = run.requests(1..2).remove(0);
        run.recover()?;
        assert_eq!(run.precedent(&request)?, LOST);
        assert_eq!(run.try_one(request.clone()), Err(Code::Unavailable));
        assert_eq!(run.try_one(other), Ok(()), "no gap has its transactions");
        assert_eq!(run.try_one(run.requests(0..1).remove(0)), Ok(()), "its id is new");
        run.set_time(run.true_time() + 3_600_000)?;
        assert_eq!(run.try_one(request), Err(Code::Unavailable), "it is not called expired either");
    }
    Ok(())
}

#[test]
fn a_hidden_payment_whose_id_was_ahead_is_not_taken_again_after_a_recovery_at_once() -> Result<(), Violation>
{
    let (mut run, request) = Run::with_hidden_payment_ahead(9_900, |_| ())?;
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    let waited = run.recover_in_time()?;
    assert_eq!(run.try_one(request), Err(Code::Unavailable));
    assert_eq!(run.try_one(run.requests(0..1).remove(0)), Ok(()), "its id is new");
    run.lose_all_but(&[], &[])?;
    assert_eq!(
        (waited, run.recover_in_time()?),
        (RequestId::LEAD_MAX, Duration::ZERO),
        "only a gap costs time"
    );
    Ok(())
}

#[test]
fn a_payment_that_only_a_thief_had_read_stays_in_doubt_through_later_recoveries() -> Result<(), Violation> {
    let (mut run, request) = Run::with_hidden_payment(|_| ())?;
    for (number, lost) in
        (1..).zip([&["backup", "transactions", "index"][..], &[], &["backup"], &["backup", "generations"]])
    {
        run.lose_all_but(&[], lost)?;
        run.recover()?;
        assert_eq!(run.try_one(request.clone()), Err(Code::Unavailable), "{lost:?}");
        assert_eq!(run.try_one(run.requests(number..number + 1).remove(0)), Ok(()));
    }
    Ok(())
}

#[test]
fn a_gap_between_known_times_leaves_ids_of_other_times_their_answers() -> Result<(), Violation> {
    let trade = |run: &mut Run, number, wait| {
        assert_eq!(run.try_one(run.requests(number..number + 1).remove(0)), Ok(()));
        run.await_finality().and_then(|_| run.pass(Duration::from_secs(wait))).unwrap();
    };
    let (mut spared, mut began) = (Vec::new(), 0);
    let (mut run, request) = Run::with_hidden_payment(|run| {
        began = run.true_time();
        trade(run, 1, 2);
        spared = run.objects("transactions");
    })?;
    run.pass(Duration::from_secs(2))?;
    let (through_gap, ended) = (run.objects("transactions"), run.true_time());
    trade(&mut run, 2, 20);
    spared.extend(run.objects("transactions").into_iter().filter(|it| !through_gap.contains(it)));
    run.lose_all_but(&spared, &["backup", "transactions", "index"])?;
    assert_eq!(Vec::from_iter(run.recover()?.bridged.iter().map(|it| it.from_ledger)), [false, true, false]);
    let answers = [began - 66_000, began - 64_000, ended + 9_000, ended + 11_000]
        .map(|made_at| run.try_one(under_id(&request, RequestId::new(made_at, 7))));
    assert_eq!(answers, [Err(Code::Expired), Err(Code::Unavailable), Err(Code::Unavailable), Ok(())]);
    assert_eq!(run.try_one(request), Err(Code::Unavailable));
    Ok(())
}

#[test]
fn a_recovery_by_a_fast_clock_doubts_no_id_that_was_made_after_the_first_stamp() -> Result<(), Violation> {
    let (mut run, request) = Run::with_hidden_payment(|_| ())?;
    run.lose_all_but(&[], &["backup", "transactions", "index"])?;
    run.recover_at(run.true_time() + 24 * 3_600_000)?;
    assert_eq!(run.try_one(request), Err(Code::Unavailable));
    run.pass(Duration::from_millis(10))?;
    let anew = run.requests(0..1).remove(0);
    assert_eq!((run.precedent(&anew)?, run.try_one(anew)), (None, Ok(())));
    Ok(())
}

/// The ledger and the clock are then just as they would be if the false memo were true, and the id were new.
#[test]
#[should_panic(expected = "it was paid twice")]
fn known_issue_a_payment_that_only_a_thief_had_read_is_not_taken_again_after_a_recovery_by_a_slow_clock() {
    let (mut run, request) = Run::with_hidden_payment(|_| ()).unwrap();
    run.recover_from_the_ledger().unwrap();
    assert!(run.try_one(request).is_err(), "it was paid twice");
}

/// No payment is repeated, but the id then stands for two requests.
#[test]
#[should_panic(expected = "the id was used twice")]
fn known_issue_an_id_that_only_a_thief_had_read_is_not_taken_for_other_transactions_after_a_gap() {
    let (mut run, request) = Run::with_hidden_payment(|_| ()).unwrap();
    run.lose_all_but(&[], &["backup", "transactions", "index"]).unwrap();
    run.recover_in_time().unwrap();
    let other = Submission { reference: request.reference, ..run.requests(1..2).remove(0) };
    assert!(run.try_one(other).is_err(), "the id was used twice");
}

#[test]
#[should_panic(expected = "the number was used twice")]
fn known_issue_nor_is_the_first_number_of_a_stream_that_only_a_thief_had_read() {
    let mut run = Run::with_one_poster(MemoKey::default()).unwrap();
    let reference = Some(Reference::Stream(StreamId { broker: BrokerId::VENUE, name: "desk".into() }, 1));
    let [first, other] =
        [0, 1].map(|it| Submission { reference: reference.clone(), ..run.requests(it..it + 1).remove(0) });
    assert_eq!(run.try_one(first), Ok(()));
    run.await_finality().unwrap();
    run.cluster.kill(run.cluster.of(Role::Poster)[1]);
    run.lose_all_but(&[], &["backup", "transactions", "index"]).unwrap();
    run.recover_in_time().unwrap();
    assert!(run.try_one(other).is_err(), "the number was used twice");
}

#[test]
fn a_poster_that_started_at_a_false_entry_still_tells_of_what_a_thief_publishes() -> Result<(), Violation> {
    let mut run = Run::with_one_poster(MemoKey::default())?;
    let (honest, tip) = (run.cluster.of(Role::Poster)[1], run.cluster.head().unwrap().tip());
    let mut watermarks = run.cluster.watermarks_at(tip.height).unwrap();
    (watermarks.anchored.seq, watermarks.published.seq) = (Seq(1 << 60), Seq(1 << 60));
    let payload = Payload { headers: Vec::new(), watermarks, body: Default::default() }.encode();
    run.cluster.kill(honest);
    let append = Append { height: tip.height.next(), parent: tip.hash, payload };
    let replica = run.cluster.of(Role::Ledger)[0];
    run.cluster.ask_ledger(replica, ledger::Author::Venue, ledger::Request::Append(append));
    run.cluster.world.run_for(Duration::from_millis(100));
    run.cluster.start(honest);
    while run.cluster.head().unwrap().recent.is_empty() {
        run.cluster.world.run_for(STEP);
    }
    let rewrite = ledger::Request::Rewrite(Rewrite { depth: 1, replace: false });
    run.cluster.ask_ledger(replica, ledger::Author::Venue, rewrite);
    run.cluster.world.run_for(Duration::from_secs(1));
    assert_eq!(run.cluster.head().unwrap().tip(), tip);

    run.cluster.world.set_paused(honest, true);
    let request = run.requests(0..1).remove(0);
    assert_eq!(run.try_one(request.clone()), Ok(()));
    run.wake_second_poster()?;
    run.recover_from_the_ledger()?;
    assert_eq!(run.try_one(request), Err(Code::Unavailable));
    Ok(())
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
