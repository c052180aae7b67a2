//! What one broker may ask for: the size of a request, calls to rules, the backlog and new state.

use keelhaul_clearing::{AccountId, BrokerId, Operation, Packed, Seq, Transaction};
use keelhaul_gateway::{Call, Settings};
use keelhaul_protocol::{
    Message, Role,
    api::{Code, Share},
    keys::KeyProof,
    log::{Reference, StreamId},
    results::{Read, ResultMessage},
};
use keelhaul_sim_world::Delivery;

use crate::{
    Scene, gateway,
    load::{CASH, Load, SECONDS, market, offer, submit, transfers},
    model::{BOND, CAPPED_EXOTIC, EXOTIC},
    ms, submission,
};

/// About what the real cluster does without rules.
const CAPACITY: u64 = 1_500_000;

fn scene() -> Scene {
    Scene::new(1, CAPACITY, Settings::default())
}

fn honest(rate: u64) -> Load {
    Load { brokers: 10..200, asset: BOND, ..market(rate) }
}

fn attackers(count: u16) -> Load {
    Load { brokers: 1..1 + count, is_spread: true, during_ms: 1_000..SECONDS * 1_000, ..market(0) }
}

#[test]
fn a_request_that_is_too_costly_is_told_how_much_of_it_fits() {
    let mut scene = scene();
    for (asset, fits) in [(BOND, 2_048), (CAPPED_EXOTIC, 2_048), (EXOTIC, 2_048)] {
        let refusal = scene.ask(0, submit(1, transfers(asset, 1, 8_000))).unwrap_err();
        assert_eq!((refusal.code, refusal.fits), (Code::TooLarge, Some(fits)));
        scene.ask(0, submit(1, transfers(asset, 1, fits.into()))).unwrap();
        scene.ask(0, submit(0, transfers(asset, 1, 8_000))).expect("the venue is trusted");
    }
}

/// Its price rests on many calls, or on few that have held up the log.
#[test]
fn a_request_that_is_known_to_take_over_200_ms_is_split() {
    for earlier in [&[190; 4][..], &[450]] {
        let mut scene = scene();
        for &count in earlier {
            scene.ask(0, submit(2, transfers(BOND, 500, count))).unwrap();
        }
        let refusal = scene.ask(0, submit(2, transfers(BOND, 500, 600))).unwrap_err();
        assert_eq!(refusal.code, Code::TooLarge);
        assert!((390..440).contains(&refusal.fits.unwrap()), "{refusal:?}");
    }
}

#[test]
fn a_broker_that_has_stalled_the_log_may_for_a_time_make_only_payments() {
    let mut scene = scene();
    scene.ask(0, submit(1, transfers(BOND, 120_000, 30))).unwrap();
    let refusal = scene.ask(0, submit(1, transfers(BOND, 1, 1))).unwrap_err();
    assert_eq!((refusal.code, refusal.share), (Code::Overloaded, Some(Share::Execution)));
    scene.ask(0, submit(1, transfers(CASH, 1, 1))).expect("its payments call no rule");
    scene.ask(0, submit(2, transfers(BOND, 1, 1))).expect("nobody else is refused");
    scene.world.run_for(refusal.retry_after.unwrap());
    scene.ask(0, submit(1, transfers(BOND, 1, 1))).unwrap();
}

#[test]
#[should_panic(expected = "the first slow calls hold up the others")]
fn known_issue_a_broker_that_behaves_and_then_makes_slow_calls_does_no_harm() {
    let polite = Load { asset: BOND, rate: 4_000, size: 1, during_ms: 0..3_000, ..attackers(1) };
    let abuse = Load { rule_us: 5_000, during_ms: 3_000..SECONDS * 1_000, ..polite.clone() };
    let [polite, _, others] = offer(&mut scene(), [polite, abuse, honest(2_000)], |_, _| {});
    assert_eq!((polite.refused, others.refused, others.unknown), (0, 0, 0));
    assert!(others.late == 0, "the first slow calls hold up the others: {others:?}");
    others.assert_unharmed();
}

/// Until it has run, nothing tells it from an honest request of quick calls.
#[test]
#[should_panic(expected = "one request holds up the others")]
fn known_issue_nor_does_one_that_makes_them_in_one_request() {
    let polite = Load { asset: BOND, rate: 4_000, size: 1, during_ms: 0..3_000, ..attackers(1) };
    let abuse =
        Load { rule_us: 150, size: 2_000, rate: 2_000_000, during_ms: 3_000..3_001, ..polite.clone() };
    let [.., others] = offer(&mut scene(), [polite, abuse, honest(2_000)], |_, _| {});
    assert!(others.late == 0, "one request holds up the others: {others:?}");
}

#[test]
fn a_broker_whose_calls_turn_slow_stalls_the_others_once_and_briefly() {
    let polite = Load { asset: BOND, rate: 4_000, size: 1, during_ms: 0..3_000, ..attackers(1) };
    let abuse = Load { rule_us: 5_000, during_ms: 3_000..SECONDS * 1_000, ..polite.clone() };
    let [at_first, later] =
        [0..3_500, 3_500..SECONDS * 1_000].map(|during_ms| Load { during_ms, ..honest(2_000) });
    let [.., at_first, later] = offer(&mut scene(), [polite, abuse, at_first, later], |_, _| {});
    assert!(at_first.refused + at_first.unknown == 0 && at_first.wait_max_ms <= 400, "{at_first:?}");
    later.assert_unharmed();
}

/// It has earned a low price, and each of its requests then stalls the log for 300 ms.
#[test]
fn a_broker_that_has_stalled_the_log_gets_no_more_calls_in_while_the_stall_lasts() {
    let polite =
        Load { asset: BOND, rate: 4_000, size: 20, gateway: Some(0), during_ms: 0..1_000, ..attackers(1) };
    let abuse =
        Load { rule_us: 150, size: 2_000, rate: 40_000_000, during_ms: 2_000..2_001, ..polite.clone() };
    let [_, abuse] = offer(&mut scene(), [polite, abuse], |_, _| {});
    assert!(abuse.confirmed() + abuse.unknown <= 4 * 2_000, "{abuse:?}");
}

#[test]
fn a_broker_with_half_the_traffic_is_served_until_the_backlog_has_used_most_of_its_budget() {
    const BUDGET: u64 = 2 << 20;
    let mut scene = Scene::new(1, CAPACITY, Settings { backlog_budget_bytes: BUDGET, ..Settings::default() });
    for broker in (2..).flat_map(|other| [1, other]) {
        if scene.ask(0, submit(broker, transfers(CASH, 1, 1_000))).is_err() {
            break;
        }
    }
    assert!(scene.model.borrow().backlog_bytes > BUDGET * 3 / 4);
}

#[test]
fn a_broker_adds_only_so_much_more_to_the_state_than_its_transactions_earn() {
    let mut scene = scene();
    scene.model.borrow_mut().new_entries_each = 1;
    let dust = Load { rate: 500_000, size: 500, gateway: Some(0), ..attackers(1) };
    let [dust, others] = offer(&mut scene, [dust, honest(2_000)], |_, _| {});
    others.assert_undisturbed();
    assert!(
        (2_000_000..2_100_000).contains(&dust.confirmed()) && dust.over_share[&Share::State] > 0,
        "{dust:?}"
    );
}

#[test]
fn a_repeat_that_cannot_be_looked_up_is_not_called_too_large() {
    let mut scene = scene();
    let request = || {
        let Call::Submit(mut request) = submit(1, transfers(BOND, 1, 8_000)) else { unreachable!() };
        request.reference = Some(Reference::Stream(StreamId { broker: BrokerId(1), name: "desk".into() }, 1));
        Call::Submit(request)
    };
    assert_eq!(scene.ask(0, request()).unwrap_err().code, Code::TooLarge);
    scene
        .world
        .set_filter(|from, _, _| if from.role == Role::Resolver { Delivery::Drop } else { Delivery::Pass });
    for _ in ["the lookup times out", "none is begun"] {
        assert_eq!(scene.ask(0, request()).unwrap_err().code, Code::Unavailable);
        scene.world.run_for(ms(200));
    }
}

#[test]
fn a_small_broker_is_not_blamed_for_a_backlog_that_the_market_has_all_but_filled() {
    const BUDGET: u64 = 1 << 20;
    let mut scene = Scene::new(1, CAPACITY, Settings { backlog_budget_bytes: BUDGET, ..Settings::default() });
    while scene.model.borrow().backlog_bytes < BUDGET / 20 {
        scene.ask(0, submit(1, transfers(CASH, 1, 100))).unwrap();
    }
    scene.model.borrow_mut().backlog_bytes = BUDGET * 99 / 100;
    scene.world.run_for(ms(300));
    scene.ask(0, submit(1, transfers(CASH, 1, 1))).unwrap();
}

#[test]
fn brokers_who_fill_the_backlog_are_stopped_while_there_is_room_for_the_rest() {
    for count in [1, 5] {
        let settings = Settings { backlog_budget_bytes: 6 << 20, ..Settings::default() };
        let mut scene = Scene::new(1, CAPACITY, settings);
        let flood = Load { rate: 500_000, size: 500, ..attackers(count) };
        let [flood, others] = offer(&mut scene, [flood, honest(2_000)], |_, _| {});
        println!("{count} fill {} bytes: {flood:?}", scene.model.borrow().backlog_bytes);
        others.assert_undisturbed();
        assert!(flood.over_share[&Share::Ledger] > flood.confirmed(), "{flood:?}");
    }
}

#[test]
fn the_venue_can_freeze_and_revoke_when_all_else_is_refused() {
    let freeze = Operation::SetFrozen { account: AccountId(1), frozen: true };
    let freeze = submit(0, [Transaction { by: BrokerId::VENUE, operation: freeze }].iter().collect());
    let revoke =
        Call::SetKey { key: KeyProof::of("first").key_id(), grant: None, author: KeyProof::of("venue") };

    let mut backlogged = scene();
    backlogged.model.borrow_mut().backlog_bytes = u64::MAX / 2;
    backlogged.world.run_for(ms(200));
    assert_eq!(
        backlogged.ask(0, submit(0, transfers(CASH, 1, 1))).unwrap_err().code,
        Code::SettlementBacklog
    );
    backlogged.ask(0, freeze.clone()).unwrap();
    backlogged.ask(0, revoke.clone()).unwrap();

    let mut overloaded = scene();
    (0..120).for_each(|_| overloaded.call(0, 0, submit(0, transfers(CASH, 1, 8_000))));
    overloaded.call(0, 1, freeze);
    overloaded.call(0, 1, revoke);
    let replies: Vec<_> = (0..1_000).flat_map(|_| overloaded.step()).collect();
    assert!(replies.iter().any(|(_, reply)| reply.is_err()));
    assert_eq!(replies.iter().filter(|(ticket, reply)| *ticket == 1 && reply.is_ok()).count(), 2);
}

#[test]
fn a_freeze_is_taken_though_it_comes_in_the_turn_in_which_the_venues_queue_is_refused() {
    let freeze = Operation::SetFrozen { account: AccountId(1), frozen: true };
    let freeze = submit(0, [Transaction { by: BrokerId::VENUE, operation: freeze }].iter().collect());
    let (mut scene, mut replies) = (scene(), Vec::new());
    for _ in 0..200 {
        (0..4).for_each(|broker| scene.call(0, 0, submit(broker, transfers(CASH, 1, 8_000))));
        // Each freeze is the first thing that the gateway sees after its deadlines have passed.
        scene.world.set_paused(gateway(0), true);
        scene.world.run_for(ms(4));
        scene.world.set_paused(gateway(0), false);
        scene.call(0, 1, freeze.clone());
        replies.extend(scene.step());
    }
    replies.extend((0..1_000).flat_map(|_| scene.step()));
    assert!(replies.iter().any(|(ticket, reply)| *ticket == 0 && reply.is_err()));
    assert_eq!(replies.iter().filter(|(ticket, reply)| *ticket == 1 && reply.is_ok()).count(), 200);
}

#[test]
fn requests_that_fill_the_log_without_being_sequenced_use_up_a_share_too() {
    let mut scene =
        Scene::new(1, CAPACITY, Settings { broker_new_entries_max: 1_000, ..Settings::default() });
    let refusals = (0..20).map(|_| scene.ask(0, submission(1, Some(1_000_000), 0..8_000)).unwrap_err());
    let endings: Vec<_> = refusals.map(|refusal| (refusal.code, refusal.share)).collect();
    assert_eq!([endings[0], endings[19]], [(Code::OutOfOrder, None), (Code::Overloaded, Some(Share::State))]);
}

/// A freeze has no price, so it ends the stall without any time being counted for the result that comes with it.
#[test]
fn a_freeze_and_a_transfer_that_end_a_stall_after_a_quiet_minute_are_both_answered() {
    let mut scene = scene();
    scene.ask(0, submit(1, transfers(CASH, 1, 1))).unwrap();
    scene.world.run_for(ms(60_000));
    scene.model.borrow_mut().leader = None;
    let freeze = Operation::SetFrozen { account: AccountId(1), frozen: true };
    scene.call(0, 0, submit(0, [Transaction { by: BrokerId::VENUE, operation: freeze }].iter().collect()));
    scene.call(0, 1, submit(1, transfers(CASH, 1, 1)));
    scene.world.run_for(ms(150));
    scene.model.borrow_mut().leader = Some((2, 1));
    scene.world.run_for(ms(500));
    assert_eq!(scene.step().iter().filter(|(_, reply)| reply.is_ok()).count(), 2);
    scene.ask(0, submit(1, transfers(CASH, 1, 1))).unwrap();
}

#[test]
fn a_broker_that_goes_on_trading_gets_its_calls_back_when_it_was_told_that_it_would() {
    let mut scene = scene();
    scene.ask(0, submit(1, transfers(BOND, 120_000, 30))).unwrap();
    let promised = scene.ask(0, submit(1, transfers(BOND, 1, 1))).unwrap_err().retry_after.unwrap();
    let is_served = (0..3 * promised.as_millis() / 100).any(|_| {
        scene.world.run_for(ms(100));
        scene.ask(0, submit(1, transfers(BOND, 1, 1))).is_ok()
    });
    assert!(is_served, "still refused after three times {promised:?}");
}

#[test]
fn a_broker_whose_dry_runs_wait_at_the_resolvers_leaves_room_for_others_reads() {
    for (bytes, count, taken_max) in [(10, 70_000, 8_192), (3 << 20, 16, 3)] {
        let mut scene = scene();
        scene.world.set_filter(|_, _, message| match message {
            Message::Results(ResultMessage::Read { reader: BrokerId(1), .. }) => Delivery::Drop,
            _ => Delivery::Pass,
        });
        let read = |reader, read| Call::Read { reader: BrokerId(reader), read, min_seq: Some(Seq(0)) };
        let dry_run = read(1, Read::DryRun(Packed::from_parts(1, vec![0; bytes].into()), false));
        (0..count).for_each(|_| scene.call(0, 1, dry_run.clone()));
        let refused = scene
            .step()
            .into_iter()
            .filter(|(_, reply)| reply.as_ref().is_err_and(|it| it.code == Code::Overloaded));
        assert!((2..=taken_max).contains(&(count - refused.count())));
        scene.ask(0, read(2, Read::Keys)).unwrap();

        scene.world.run_for(ms(5_000));
        scene.step();
        scene.world.set_filter(|_, _, _| Delivery::Pass);
        scene.ask(0, dry_run).expect("its room is free again");
    }
}
