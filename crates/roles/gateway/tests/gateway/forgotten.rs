//! A broker that has more streams than the registry keeps.

use keelhaul_clearing::BrokerId;
use keelhaul_gateway::{Call, Reply, Settings};
use keelhaul_protocol::{
    Role,
    api::Code,
    log::{Reference, StreamId},
};
use keelhaul_sim_world::Delivery;

use crate::{Scene, ms, submission};

fn on(name: &str, number: u64, mark: u64) -> Call {
    let Call::Submit(mut submission) = submission(7, None, [mark]) else { unreachable!() };
    submission.reference =
        Some(Reference::Stream(StreamId { broker: BrokerId(7), name: name.into() }, number));
    Call::Submit(submission)
}

fn submit(scene: &mut Scene, name: &str, number: u64, mark: u64) -> Result<u64, Code> {
    match scene.ask(0, on(name, number, mark)).map_err(|failure| failure.code)? {
        Reply::Results(results, _) => Ok(results[0].0.0),
        other => panic!("{other:?}"),
    }
}

/// The streams `a` and `b` are forgotten, and `c` and `d` are kept.
fn scene(seed: u64) -> Scene {
    keelhaul_sequencing::simulate_streams_kept(2);
    let mut scene =
        Scene::new(seed, 100_000, Settings { backlog_budget_bytes: 100_000, ..Settings::default() });
    for (seq, name) in (1..).zip(["a", "b", "c", "d"]) {
        assert_eq!(submit(&mut scene, name, 1, seq), Ok(seq));
    }
    scene
}

#[test]
fn a_forgotten_stream_is_told_what_any_other_is() {
    let cases =
        [(1, 1, Ok(1)), (1, 9, Err(Code::StreamConflict)), (3, 9, Err(Code::OutOfOrder)), (2, 9, Ok(5))];
    for (number, mark, expected) in cases {
        assert_eq!(submit(&mut scene(1), "a", number, mark), expected);
    }
}

#[test]
fn the_brake_lets_its_repeats_through() {
    let scene = &mut scene(1);
    scene.model.borrow_mut().backlog_bytes = 100_001;
    scene.world.run_for(ms(200));
    let answers = [("a", 1), ("a", 2), ("new", 1)].map(|(name, number)| submit(scene, name, number, 1));
    assert_eq!(answers, [Ok(1), Err(Code::SettlementBacklog), Err(Code::SettlementBacklog)]);
}

#[test]
fn without_the_history_only_the_streams_that_are_kept_go_on() {
    let scene = &mut scene(1);
    scene.world.set_filter(|_, to, _| if to.role == Role::Archive { Delivery::Drop } else { Delivery::Pass });
    let answers = [("a", 1), ("new", 1), ("d", 2)].map(|(name, number)| submit(scene, name, number, 1));
    assert_eq!(answers, [Err(Code::Unavailable), Err(Code::Unavailable), Ok(5)]);
}

#[test]
fn pipelined_requests_keep_their_order() {
    for seed in 0..20 {
        let (scene, mut replies) = (&mut scene(seed), Vec::new());
        // The log is slower than the archives.
        scene.world.set_filter(|_, to, _| {
            if to.role == Role::Sequencer { Delivery::Delay(ms(10)) } else { Delivery::Pass }
        });
        for number in 1..=100 {
            scene.call(0, number, on("new", number, number));
            replies.extend(if number % (1 + seed) == 0 { scene.step() } else { Vec::new() });
        }
        replies.extend((0..1_000).flat_map(|_| scene.step()));
        assert!(replies.len() == 100 && replies.iter().all(|(_, reply)| reply.is_ok()), "{replies:?}");
    }
}

/// The venue's key may use the stream of a broker's file, and then they wait in the venue's queue.
#[test]
fn they_keep_it_while_some_wait_for_admission_whoever_sends_them() {
    const SIZE: u64 = 4_000;
    for sender in [7, 0] {
        let (scene, mut replies) = (&mut scene(1), Vec::new());
        scene.world.set_filter(|_, to, _| {
            if to.role == Role::Sequencer { Delivery::Delay(ms(10)) } else { Delivery::Pass }
        });
        for place in 0..45 {
            let Call::Submit(mut request) = submission(sender, None, 0..SIZE) else { unreachable!() };
            let stream = StreamId { broker: BrokerId(7), name: "new".into() };
            request.reference = Some(Reference::Stream(stream, 1 + place * SIZE));
            scene.call(0, place, Call::Submit(request));
            replies.extend(if place >= 25 { scene.step() } else { Vec::new() });
        }
        replies.extend((0..5_000).flat_map(|_| scene.step()));
        let codes = Vec::from_iter(replies.into_iter().map(|(_, reply)| reply.err().map(|it| it.code)));
        assert_eq!(codes, [None; 45], "with the key of {sender}");
    }
}
