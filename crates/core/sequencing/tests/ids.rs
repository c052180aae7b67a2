//! What the registry makes of requests with ids.

use keelhaul_clearing::{BrokerId, Date, Notes, Operation, Seq, Transaction};
use keelhaul_protocol::{
    NodeId, RequestId, Role, Timestamp,
    clocks::Skew,
    log::{Bundle, Channel, Command, LogIndex, Reference, Request},
    results::{
        Disposition::{self, Halted, IdAhead, IdInDispute, Repeat, Sequenced},
        Precedent,
    },
    settlement::BatchNumber,
};
use keelhaul_sequencing::{Admitted, Bridge, Registry};

const NOW: u64 = 1_800_000_000_000;
const OLD: Disposition = Repeat(Precedent::OldId { may_be_lost: false });
const LOST: Disposition = Repeat(Precedent::OldId { may_be_lost: true });
const MINUTE: u64 = 60_000;
const DAY: u64 = 24 * 60 * MINUTE;

fn admit(registry: &mut Registry, command: &Command) -> Admitted {
    registry.admit(registry.position().index.next(), Default::default(), command).unwrap()
}

fn transaction(broker: u16) -> Transaction {
    Transaction { by: BrokerId(broker), operation: Operation::SetDate { date: Date(1) } }
}

fn submit(registry: &mut Registry, time: u64, broker: u16, id: RequestId) -> Disposition {
    submit_skewed(registry, time, time, broker, id)
}

/// Submits two transactions at a time of the log, when most clocks show `shown`, and takes the registry through a checkpoint.
fn submit_skewed(registry: &mut Registry, time: u64, shown: u64, broker: u16, id: RequestId) -> Disposition {
    let gateway = NodeId { role: Role::Gateway, index: 0 };
    let channel = Channel { gateway, nonce: registry.position().index.0, opened: LogIndex(0) };
    let reference = Some(Reference::Id(BrokerId(broker), id));
    let requests = vec![Request::Submit {
        reference,
        transactions: vec![transaction(broker); 2].iter().collect(),
        notes: Notes::NONE,
        recall: None,
    }];
    let (time, skew) = (Timestamp(time), Skew::between(Timestamp(time), Timestamp(shown)));
    let bundle = Bundle { requests, time, skew, ..Bundle::new(channel, 0, []) };
    let Admitted::Bundle(dispositions, _) = admit(registry, &Command::Bundle(bundle)) else {
        panic!("it counts")
    };
    let mut loaded = Registry::default();
    registry.clone().into_pages().for_each(|page| loaded.load_page(&page).unwrap());
    assert_eq!(loaded, *registry);
    *registry = loaded;
    dispositions[0]
}

fn sequenced(first: u64) -> Disposition {
    Sequenced { first: Seq(first), count: 2 }
}

fn repeat(first: u64) -> Disposition {
    Repeat(Precedent::Id { first: Seq(first) })
}

#[test]
fn an_id_is_applied_once_for_each_broker_and_a_halt_does_not_hide_it() {
    let (registry, id) = (&mut Registry::default(), RequestId::new(NOW, 7));
    assert_eq!(submit(registry, NOW, 1, id), sequenced(1));
    assert_eq!(submit(registry, NOW, 2, id), sequenced(3));
    // These differ from it in one bit of the time, of the first random field and of the second.
    for (place, other) in (0..).zip([(NOW + 1, 7), (NOW, 7 | 1 << 70), (NOW, 6)]) {
        assert_eq!(submit(registry, NOW, 1, RequestId::new(other.0, other.1)), sequenced(5 + 2 * place));
    }
    admit(registry, &Command::Halt(BatchNumber(1)));
    assert_eq!([1, 2, 3].map(|broker| submit(registry, NOW, broker, id)), [repeat(1), repeat(3), Halted]);
}

#[test]
fn an_id_is_taken_from_10_s_before_its_time_until_65_s_after() {
    let registry = &mut Registry::default();
    let times = [NOW + 10_001, NOW + 10_000, NOW - 65_000, NOW - 65_001, 0, (1 << 48) - 1];
    let found = times.map(|time| submit(registry, NOW, 1, RequestId::new(time, 0)));
    assert_eq!(found, [IdAhead, sequenced(1), sequenced(3), OLD, OLD, IdAhead]);
}

#[test]
fn an_id_is_forgotten_only_once_it_is_too_old_to_be_taken_again() {
    for made_at in NOW..NOW + 4_200 {
        let (registry, id) = (&mut Registry::default(), RequestId::new(made_at, 0));
        assert_eq!(submit(registry, made_at - 10_000, 1, id), sequenced(1));
        assert_eq!(submit(registry, made_at + 65_000, 1, id), repeat(1));
        assert_eq!(submit(registry, made_at + 70_000, 1, id), OLD);
        assert_eq!(registry.id_count(), 0);
        assert_eq!(submit(registry, made_at, 1, id), OLD, "a clock that is set back does not revive it");
    }
}

#[test]
fn an_id_of_a_time_that_was_recovered_without_ids_is_neither_new_nor_expired() {
    let registry = &mut Registry::default();
    let known = RequestId::new(NOW, 0);
    submit(registry, NOW, 1, known);
    registry.lose_ids(Timestamp(NOW - 65_000)..=Timestamp(NOW + 15_000));
    assert_eq!(submit(registry, NOW + 20_000, 1, known), repeat(1));
    let times = [NOW - 65_001, NOW - 65_000, NOW + 15_000, NOW + 15_001];
    let found = times.map(|time| submit(registry, NOW + 20_000, 1, RequestId::new(time, 1)));
    assert_eq!(found, [OLD, LOST, LOST, sequenced(3)]);
    assert_eq!(submit(registry, 2 * NOW, 1, RequestId::new(NOW, 1)), LOST);
}

#[test]
fn fresh_ids_are_taken_again_once_clocks_return_from_the_future_and_no_answer_is_taken_back() {
    let (registry, month_later) = (&mut Registry::default(), NOW + 30 * 86_400_000);
    let [applied, refused, fresh] = [NOW, NOW + 9_000, NOW + 9_001].map(|time| RequestId::new(time, 0));
    let early = RequestId::new(month_later, 0);
    assert_eq!(submit(registry, NOW, 1, applied), sequenced(1));
    assert_eq!(submit(registry, month_later, 2, refused), OLD);
    assert_eq!(submit(registry, month_later, 2, early), sequenced(3));

    assert_eq!(submit(registry, NOW + 10_000, 1, applied), OLD, "it was forgotten, so the store must say");
    assert_eq!(submit(registry, NOW + 10_000, 2, refused), OLD, "it was said to have expired");
    assert_eq!(submit(registry, NOW + 10_000, 2, early), repeat(3));
    assert_eq!(
        [1, 2].map(|broker| submit(registry, NOW + 10_000, broker, fresh)),
        [sequenced(5), sequenced(7)]
    );
    assert_eq!(submit(registry, NOW + 80_000, 3, fresh), OLD, "ids go on expiring");
    assert_eq!(registry.time(), Timestamp(month_later));
}

fn precedent(registry: &Registry, broker: u16, id: RequestId) -> Option<Disposition> {
    registry.precedent(&Reference::Id(BrokerId(broker), id)).map(Repeat)
}

#[test]
fn a_read_calls_an_id_too_old_only_once_the_log_has_closed_it() {
    let (registry, id) = (&mut Registry::default(), RequestId::new(NOW, 0));
    submit(registry, NOW + 2 * MINUTE, 1, RequestId::new(NOW + 2 * MINUTE, 0));
    assert_eq!(precedent(registry, 1, id), None);
    assert_eq!(submit(&mut registry.clone(), NOW, 1, id), sequenced(3), "the time may yet be set back");
    assert_eq!(submit(registry, NOW + 2 * MINUTE, 1, id), OLD);
    assert_eq!(precedent(registry, 1, id), Some(OLD));
    assert_eq!(submit(registry, NOW, 1, id), OLD);
}

#[test]
fn a_broker_that_traded_in_the_future_keeps_the_ids_in_between() {
    let (registry, later) = (&mut Registry::default(), NOW + 30 * DAY);
    for time in [NOW, later, later + MINUTE, later + 2 * MINUTE] {
        submit(registry, time, 1, RequestId::new(time, 0));
    }
    for (count, time) in (0..).zip((1..100).map(|turn| NOW + turn * DAY / 4)) {
        assert_eq!(submit(registry, time, 1, RequestId::new(time, 0)), sequenced(9 + 2 * count));
    }
    assert_eq!(submit(registry, later, 1, RequestId::new(later, 0)), OLD, "it was applied and forgotten");
}

#[test]
fn while_most_clocks_are_minutes_off_an_id_may_go_by_them_or_by_the_venues_time() {
    for shown in [NOW + 5 * MINUTE, NOW - 5 * MINUTE] {
        let registry = &mut Registry::default();
        let times = [NOW, shown, NOW, shown, NOW.max(shown) + 10_001, NOW.min(shown) - 65_001];
        let found = times.map(|time| submit_skewed(registry, NOW, shown, 1, RequestId::new(time, 0)));
        assert_eq!(found, [sequenced(1), sequenced(3), repeat(1), repeat(3), IdAhead, OLD]);
    }
}

#[test]
fn an_id_that_goes_by_clocks_that_are_hours_off_is_neither_blamed_nor_closed() {
    for shown in [NOW + DAY / 8, NOW - DAY / 8] {
        let (registry, id) = (&mut Registry::default(), RequestId::new(shown, 0));
        assert_eq!(submit_skewed(registry, NOW, shown, 1, id), IdInDispute);
        assert_eq!(submit_skewed(registry, NOW, shown, 1, RequestId::new(NOW, 0)), sequenced(1));
        assert_eq!(submit(registry, shown, 1, id), sequenced(3), "the operator has confirmed the clocks");
    }
}

/// A registry that lost the ids of the minute up to `newest`.
fn with_gap(newest: u64) -> Registry {
    let mut registry = Registry::default();
    submit(&mut registry, NOW, 3, RequestId::new(NOW, 0));
    registry.lose_ids(Timestamp(newest - MINUTE)..=Timestamp(newest));
    registry
}

#[test]
fn ids_that_cannot_be_in_a_gap_get_their_answers_at_once_whatever_their_transactions() {
    let end = NOW + DAY;
    for broker in [1, 2] {
        let registry = &mut with_gap(end);
        let times = [NOW - DAY, end - MINUTE - 1, end - MINUTE, end, end + 1];
        let found = times.map(|time| submit(registry, end + 10_000, broker, RequestId::new(time, 0)));
        assert_eq!(found, [OLD, OLD, LOST, LOST, sequenced(3)]);
    }
}

#[test]
fn a_request_from_a_gap_is_neither_new_nor_expired_though_the_clocks_around_it_were_wrong() {
    // The venue comes back with slow clocks, or its time had stood in the future before the gap.
    for (made_at, restart) in
        [(NOW + 20 * MINUTE, NOW + 10 * MINUTE), (NOW + DAY, NOW - DAY), (NOW - 30 * DAY, NOW - 29 * DAY)]
    {
        let (registry, id) = (&mut with_gap(made_at), RequestId::new(made_at, 0));
        submit(registry, restart, 3, RequestId::new(restart, 1));
        for time in [restart, made_at, made_at + 2 * MINUTE] {
            assert_eq!(submit(registry, time, 1, id), LOST);
            assert_eq!(precedent(registry, 1, id), Some(LOST));
        }
    }
}

const MADE_IN_GAP: u64 = NOW + DAY;

/// The same, in a venue that has come back with clocks that are hours behind the gap's ids, and one such id.
fn with_slow_restart() -> (Registry, RequestId) {
    let (mut registry, restart) = (with_gap(MADE_IN_GAP), MADE_IN_GAP - DAY / 4);
    submit(&mut registry, restart, 3, RequestId::new(restart, 1));
    (registry, RequestId::new(MADE_IN_GAP, 0))
}

/// Lets an hour of that venue's time pass in trading.
fn trade_on(registry: &mut Registry) {
    let start = registry.time().0;
    for time in (1..=60).map(|minutes| start + minutes * MINUTE) {
        submit(registry, time, 3, RequestId::new(time, 1));
    }
}

#[test]
fn an_id_from_a_gap_stays_in_doubt_when_slow_clocks_are_soon_put_right() {
    for corrected in [MADE_IN_GAP + 30_000, MADE_IN_GAP + 40 * MINUTE] {
        let (mut registry, id) = with_slow_restart();
        assert_eq!(precedent(&registry, 1, id), Some(LOST));
        submit(&mut registry, corrected, 3, RequestId::new(corrected, 1));
        assert_eq!(precedent(&registry, 1, id), Some(LOST));
        assert_eq!(submit(&mut registry, corrected, 1, id), LOST);
        assert_eq!(submit(&mut registry, corrected, 1, RequestId::new(corrected, 0)), sequenced(7));
    }
}

#[test]
fn a_resend_from_a_gap_that_is_ahead_of_slow_clocks_is_not_taken_when_its_time_comes() {
    let (mut registry, id) = with_slow_restart();
    trade_on(&mut registry);
    let (now, other) = (registry.time().0, RequestId::new(MADE_IN_GAP + 1, 1));
    assert_eq!([submit(&mut registry, now, 1, id), submit(&mut registry, now, 2, other)], [LOST, IdAhead]);
    assert_eq!(submit(&mut registry, now, 2, RequestId::new(now, 0)), sequenced(125));
    assert_eq!(submit(&mut registry, MADE_IN_GAP, 1, id), LOST);
    assert_eq!(precedent(&registry, 1, id), Some(LOST));
    assert_eq!(submit(&mut registry, MADE_IN_GAP, 2, other), sequenced(127));
}

#[test]
fn a_resend_from_a_gap_is_never_called_expired_however_long_the_clocks_were_slow() {
    let (mut registry, id) = with_slow_restart();
    (0..7).for_each(|_| trade_on(&mut registry));
    let now = registry.time().0;
    assert_eq!([1, 2].map(|broker| submit(&mut registry, now, broker, id)), [LOST, LOST]);
}

#[test]
fn a_first_resend_is_not_taken_just_as_clocks_that_stayed_slow_reach_its_id() {
    let (mut registry, id) = with_slow_restart();
    (0..6).for_each(|_| trade_on(&mut registry));
    assert_eq!(submit(&mut registry, MADE_IN_GAP, 1, id), LOST, "it was applied again");
}

#[test]
fn a_lookup_doubts_an_id_of_a_gap_after_clocks_that_stayed_slow_and_no_later_one() {
    let (mut registry, id) = with_slow_restart();
    (0..7).for_each(|_| trade_on(&mut registry));
    assert_eq!(precedent(&registry, 1, id), Some(LOST), "the lookup denies the gap's id");
    assert_eq!(precedent(&registry, 1, RequestId::new(MADE_IN_GAP + 1, 0)), None);
}

#[test]
fn a_resend_is_not_called_expired_when_a_checkpoint_from_after_its_gap_has_survived() {
    let (mut later, id) = (Registry::default(), RequestId::new(NOW + 5 * MINUTE, 0));
    assert_eq!(submit_skewed(&mut later, NOW, id.made_at_ms(), 1, id), sequenced(1));
    submit(&mut later, NOW + DAY, 3, RequestId::new(NOW + DAY, 0));
    let mut registry = later;
    registry.lose_ids(Timestamp(id.made_at_ms())..=Timestamp(id.made_at_ms()));
    assert_eq!(submit(&mut registry, NOW + DAY, 1, id), LOST);
}

#[test]
fn a_recovery_remembers_an_id_that_was_taken_ahead_of_the_logs_time() {
    let (registry, id) = (&mut Registry::default(), RequestId::new(NOW + 5 * MINUTE, 0));
    let channel =
        Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
    let reference = Some(Reference::Id(BrokerId(1), id));
    let requests = vec![Request::Submit {
        reference,
        transactions: [transaction(1)].iter().collect(),
        notes: Notes::NONE,
        recall: None,
    }];
    let row = Bundle { requests, time: Timestamp(NOW), ..Bundle::new(channel, 0, []) };
    Bridge::new(registry, None).take(row.time, &mut Command::Bundle(row), &mut vec![true]);
    assert_eq!(submit(registry, NOW + 5 * MINUTE, 1, id), repeat(1));
}
