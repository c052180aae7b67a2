//! Under an unreliable network, lost leaders and partitions, every answer comes in time and is true.

use std::collections::BTreeMap;

use keelhaul_gateway::{Call, Gateway, Reply, Settings, Submission};
use keelhaul_protocol::{Message, Role, api::Code, log::LogMessage};
use keelhaul_sim_world::{Delivery, NetworkConditions};
use rand::Rng;

use crate::{
    GATEWAYS, Scene, gateway,
    load::{Load, market, offer},
    ms, submission,
};

const FAULTS_MS: u64 = 30_000;
const CALM_MS: u64 = 8_000;

fn strike(scene: &mut Scene, term: u64) {
    let (kind, index) = (scene.world.rng().random_range(0..5), scene.world.rng().random_range(0..3));
    match kind {
        0 => scene.model.borrow_mut().leader = None,
        1 => scene.topology.nodes.iter().for_each(|&node| scene.world.cut(gateway(index % GATEWAYS), node)),
        2 => scene.topology.nodes.iter().for_each(|&node| scene.world.cut(node, gateway(index % GATEWAYS))),
        _ => {
            scene.world.heal();
            scene.model.borrow_mut().leader = Some((term, index));
        }
    }
}

#[test]
fn an_acknowledged_request_is_in_the_log_once_and_a_refused_one_never() {
    let mut codes = BTreeMap::<Code, u64>::new();
    for seed in 0..12 {
        let mut scene = Scene::new(seed, 50_000, Settings::default());
        scene.world.set_network_conditions(NetworkConditions::LOSSY);
        let mut replies = Vec::new();
        // A request's ticket and mark are the millisecond in which it was made.
        for now_ms in 1..FAULTS_MS + CALM_MS + 5_000 {
            if now_ms < FAULTS_MS && scene.world.rng().random_ratio(1, 1_500) {
                strike(&mut scene, now_ms);
            } else if now_ms == FAULTS_MS {
                scene.world.heal();
                scene.model.borrow_mut().leader = Some((now_ms, 0));
            }
            if now_ms % 9 == 0 && now_ms < FAULTS_MS + CALM_MS {
                scene.call(now_ms as u16 % GATEWAYS, now_ms, submission(1, None, [now_ms; 2]));
            }
            replies.extend(scene.step().into_iter().map(|(mark, reply)| (mark, now_ms - mark, reply)));
        }
        assert_eq!(replies.len() as u64, (FAULTS_MS + CALM_MS) / 9, "seed {seed}");
        let mut places = BTreeMap::<u64, Vec<u64>>::new();
        (1..)
            .zip(&scene.model.borrow().marks)
            .for_each(|(seq, &mark)| places.entry(mark).or_default().push(seq));
        for (mark, wait_ms, reply) in replies {
            let logged = places.remove(&mark).unwrap_or_default();
            assert!(ms(wait_ms) < ms(5_000) && logged.len() <= 2, "seed {seed}, request {mark}");
            match reply {
                Ok(Reply::Results(results, _)) => {
                    let told = results.iter().map(|(seq, outcome)| (seq.0, outcome.amount.0));
                    assert!(told.eq(logged.iter().map(|&seq| (seq, mark))), "seed {seed}, request {mark}");
                }
                Ok(other) => panic!("{other:?}"),
                Err(failure) => {
                    assert!(
                        logged.is_empty() || failure.code == Code::OutcomeUnknown,
                        "seed {seed}: {failure}"
                    );
                    assert!(mark < FAULTS_MS + 5_000, "seed {seed}: {failure}, long after the last fault");
                    *codes.entry(failure.code).or_default() += 1;
                }
            }
        }
    }
    assert!(codes.contains_key(&Code::OutcomeUnknown) && codes.contains_key(&Code::Unavailable), "{codes:?}");
}

#[test]
fn a_gateway_tells_clients_how_far_it_is_from_the_log() {
    let mut scene = Scene::new(0, 100_000, Settings::default());
    let distance_ms = |scene: &mut Scene, index, slow_gateways: &'static [u16]| {
        let is_slow = |from| slow_gateways.iter().any(|&slow| gateway(slow) == from);
        scene.world.set_filter(
            move |from, _, _| if is_slow(from) { Delivery::Delay(ms(100)) } else { Delivery::Pass },
        );
        scene.world.run_for(ms(1_000));
        match scene.ask(index, Call::Ping) {
            Ok(Reply::Pong { is_connected: true, log_round_trip, .. }) => log_round_trip.as_millis(),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!([distance_ms(&mut scene, 0, &[0]), distance_ms(&mut scene, 1, &[0])], [102, 2]);
    assert_eq!(distance_ms(&mut scene, 0, &[0]), 102);
    assert!(scene.ask(0, submission(1, None, [1])).is_ok(), "it still serves");
    assert_eq!(distance_ms(&mut scene, 0, &[]), 2);
}

#[test]
fn a_submission_that_wants_its_legs_is_refused_unsequenced_while_no_archive_is_up() {
    let mut scene = Scene::new(0, 50_000, Settings::default());
    let with_legs = |first| {
        let Call::Submit(plain) = submission(1, Some(first), [first]) else { unreachable!() };
        Call::Submit(Submission { wants_legs: true, ..plain })
    };
    assert!(scene.ask(0, with_legs(1)).is_ok());
    scene.topology.of(Role::Archive).for_each(|archive| scene.world.kill(archive));
    scene.world.run_for(ms(2_000));
    assert_eq!(scene.ask(0, with_legs(2)).err().map(|failure| failure.code), Some(Code::Unavailable));
    // Its number is still free for another transaction.
    assert!(scene.ask(0, submission(1, Some(2), [7])).is_ok());
}

/// If one gateway's whole pile stood before the other's oldest bundle, that would wait for 30 ms more.
#[test]
fn a_new_leader_gets_the_oldest_bundles_of_all_gateways_first() {
    let mut scene = Scene::new(0, 60_000, Settings::default());
    let load = Load { during_ms: 0..1_000, ..market(40_000) };
    let [summary] = offer(&mut scene, [load], |scene, now_ms| match now_ms {
        // Its followers still name the silent leader, so the gateways go on sending to it.
        500 => scene.world.set_filter(|_, to, message| match message {
            Message::Log(LogMessage::Propose(_)) if to.index == 0 => Delivery::Drop,
            _ => Delivery::Pass,
        }),
        595 => scene.model.borrow_mut().leader = Some((2, 1)),
        _ => {}
    });
    assert_eq!(summary.confirmed(), 40_000);
    assert!(summary.wait_max_ms <= 115, "{summary:?}");
}

#[test]
fn a_gateway_that_was_cut_off_serves_at_full_speed_as_soon_as_it_says_that_it_is_connected() {
    for cut_ms in [300, 700, 1_000] {
        let mut scene = Scene::new(0, 100_000, Settings::default());
        scene.topology.nodes.iter().for_each(|&node| scene.world.cut(gateway(0), node));
        scene.call(0, 1, submission(1, None, [1]));
        scene.world.run_for(ms(cut_ms));
        scene.world.heal();
        scene.world.run_for(ms(25));
        scene.step();
        assert!(matches!(scene.ask(0, Call::Ping), Ok(Reply::Pong { is_connected: true, .. })));
        let asked_at = scene.world.now();
        assert!(scene.ask(0, submission(1, None, [2])).is_ok());
        assert_eq!(scene.model.borrow().marks, [1, 2]);
        assert!(scene.world.now() < asked_at + ms(50), "after a cut of {cut_ms} ms");
    }
}

#[test]
fn a_gateway_sends_no_copy_of_a_bundle_that_a_slow_leader_holds_but_repeats_one_that_was_lost() {
    let mut scene = Scene::new(0, 100_000, Settings::default());
    scene.model.borrow_mut().says_what_it_holds = true;
    let slow_commits = |is_lossy| {
        move |_, to: keelhaul_protocol::NodeId, message: &Message| match message {
            Message::Log(LogMessage::Committed(_))
            | Message::Results(keelhaul_protocol::results::ResultMessage::Results(_)) => {
                Delivery::Delay(ms(400))
            }
            Message::Log(LogMessage::Propose(it)) if is_lossy && to.index == 0 && !it.bundles.is_empty() => {
                Delivery::Drop
            }
            _ => Delivery::Pass,
        }
    };
    let copies = |scene: &Scene| scene.world.report(gateway(0)).unwrap().metric("bundles_resent_total");
    scene.world.set_filter(slow_commits(false));
    for mark in 0..200 {
        scene.call(0, mark, submission(1, None, [mark]));
        scene.world.run_for(ms(5));
    }
    assert_eq!((0..1_000).flat_map(|_| scene.step()).filter(|(_, reply)| reply.is_ok()).count(), 200);
    assert_eq!(copies(&scene), 0);

    scene.world.set_filter(slow_commits(true));
    scene.call(0, 1, submission(1, None, [200]));
    scene.world.run_for(ms(10));
    scene.world.set_filter(slow_commits(false));
    assert!(scene.ask(0, submission(1, None, [201])).is_ok());
    assert!(copies(&scene) > 0 && scene.model.borrow().marks.iter().copied().eq(0..202));
}

/// They may be late because the followers are slow.
#[test]
fn a_gateway_proposes_bundles_to_no_follower_however_late_they_are() {
    let mut scene = Scene::new(0, 100_000, Settings::default());
    scene.world.set_filter(|_, to, message| match message {
        Message::Log(LogMessage::Propose(proposal)) => {
            assert!(to.index == 0 || proposal.bundles.is_empty(), "{to} was sent bundles");
            Delivery::Drop
        }
        _ => Delivery::Pass,
    });
    scene.call(0, 1, submission(1, None, [1]));
    scene.world.run_for(ms(2_000));
    assert!(scene.world.report(gateway(0)).unwrap().metric("bundles_resent_total") > 0);
}

#[test]
fn a_heavy_load_gets_through_a_network_that_swaps_messages() {
    let mut scene = Scene::new(0, 200_000, Settings::default());
    scene.world.set_network_conditions(NetworkConditions { jitter: ms(5), ..NetworkConditions::RELIABLE });
    let [summary] = offer(&mut scene, [Load { during_ms: 0..2_000, ..market(40_000) }], |_, _| {});
    assert_eq!(summary.confirmed(), 80_000, "{summary:?}");
    assert!(summary.wait_max_ms < 400, "{summary:?}");
}

/// Its clients need about twice as long again to move, and to get their results elsewhere.
#[test]
fn a_gateway_that_is_cut_from_the_sequencers_says_so_within_60_ms() {
    for phase_ms in 0..20 {
        let mut scene = Scene::new(0, 100_000, Settings::default());
        scene.world.run_for(ms(phase_ms));
        scene.topology.of(Role::Sequencer).for_each(|sequencer| scene.world.cut(gateway(0), sequencer));
        scene.world.run_for(ms(60));
        assert!(matches!(scene.ask(0, Call::Ping), Ok(Reply::Pong { is_connected: false, .. })));
    }
}

/// A broker takes `replayed` for a sign that somebody else uses its stream.
#[test]
fn a_gateway_that_gives_up_on_a_request_and_then_finds_it_applied_does_not_call_it_replayed() {
    for deaf_ms in (3_000..4_600).step_by(20) {
        let mut scene = Scene::new(0, 100_000, Settings::default());
        scene.topology.nodes.iter().for_each(|&node| scene.world.cut(node, gateway(0)));
        scene.call(0, 1, submission(1, Some(1), [1]));
        scene.world.run_for(ms(deaf_ms));
        scene.world.heal();
        scene.world.run_for(ms(2_000));
        match scene.step().pop().expect("every call is answered").1 {
            Ok(Reply::Results(_, provenance)) => assert!(!provenance.is_replayed, "deaf for {deaf_ms} ms"),
            other => assert_eq!(other.err().map(|failure| failure.code), Some(Code::OutcomeUnknown)),
        }
        assert_eq!(scene.model.borrow().marks, [1]);
    }
}

/// A sequencer would close the connection, and the same proposal would be sent for ever.
#[test]
fn a_backlog_of_small_requests_is_proposed_in_messages_that_a_sequencer_will_decode() {
    let mut scene = Scene::new(0, 1_000_000, Settings { window_ms: 3_600_000, ..Settings::default() });
    let sequencers: Vec<_> = scene.topology.of(Role::Sequencer).collect();
    sequencers.iter().for_each(|&sequencer| scene.world.cut(gateway(0), sequencer));
    (0..60_000).for_each(|mark| scene.call(0, mark, submission(7, None, [mark % 100])));
    scene.world.run_for(ms(300));
    scene.world.heal();
    let acknowledged = (0..1_000).flat_map(|_| scene.step()).filter(|(_, reply)| reply.is_ok()).count();
    assert!(acknowledged > 30_000, "{acknowledged}");
}

#[test]
fn a_busy_gateway_proposes_fewer_bundles_where_commits_take_longer() {
    let bundles_in_a_second = |delay_ms| {
        let mut scene = Scene::new(1, 1_000_000, Settings::default());
        scene.world.set_filter(move |from, _, _| {
            if from.role == Role::Gateway { Delivery::Delay(ms(delay_ms)) } else { Delivery::Pass }
        });
        let clock = |scene: &mut Scene| scene.world.call(gateway(0), |_: &mut Gateway, io| io.now()).unwrap();
        // A node's own clock gains on the world's with every look at it.
        let end = clock(&mut scene) + ms(1_000);
        while clock(&mut scene) < end {
            scene.call(0, 0, submission(7, None, [1]));
            scene.world.run_for(ms(1) / 10);
        }
        scene.world.report(gateway(0)).unwrap().metric("bundles_total")
    };
    let [near, far] = [0, 10].map(bundles_in_a_second);
    assert!((800..=2_000).contains(&near) && (450..=550).contains(&far), "{near} and {far}");
}
