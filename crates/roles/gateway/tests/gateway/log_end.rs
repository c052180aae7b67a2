//! A gateway says where the log ends only on the word of most sequencers, and adds no entry for that.

use keelhaul_clearing::Seq;
use keelhaul_gateway::{Call, Reply, Settings};
use keelhaul_protocol::{
    Message, NodeId, Role,
    log::{LogIndex, LogMessage, SequencerStatus},
    results::{Progress, ResultMessage},
};
use keelhaul_sim_world::Delivery;

use crate::{Scene, gateway, ms};

fn sequencer(index: u16) -> NodeId {
    NodeId { role: Role::Sequencer, index }
}

/// What a gateway says after 400 ms in which the sequencers answer its pings in these terms, or not at all. The first leads
/// term 5 with a commit of 9, and the resolver has finished the entry `finished`.
fn end_after(scene: &mut Scene, terms: [Option<u64>; 3], finished: u64, delay_ms: u64) -> Option<Seq> {
    for _ in 0..20 {
        let sent = scene.world.call(gateway(0), |_: &mut keelhaul_gateway::Gateway, io| io.now()).unwrap();
        for (index, term) in (0..).zip(terms).filter_map(|(index, term)| Some((index, term?))) {
            let (leader, head) = ((term == 5).then_some(sequencer(0)), Some(LogIndex(9)));
            let status = SequencerStatus { term, leader, head, ..SequencerStatus::default() };
            let pong = LogMessage::Pong(sent.saturating_sub(ms(delay_ms)), status, None);
            scene.world.send(sequencer(index), gateway(0), pong.into());
        }
        let progress =
            Progress { index: LogIndex(finished), executed: Seq(10 * finished), ..Progress::default() };
        let resolver = NodeId { role: Role::Resolver, index: 0 };
        scene.world.send(resolver, gateway(0), ResultMessage::Progress(progress).into());
        scene.world.run_for(ms(20));
    }
    let Ok(Reply::Pong { log_end, .. }) = scene.ask(0, Call::Ping) else { panic!("a ping has a pong") };
    log_end
}

/// One whose sequencers and resolver say nothing by themselves.
fn quiet_scene() -> Scene {
    let mut scene = Scene::new(0, 100_000, Settings::default());
    let others = scene.topology.of(Role::Sequencer).chain(scene.topology.of(Role::Resolver));
    others.for_each(|id| scene.world.kill(id));
    scene.world.set_filter(|_, _, message| {
        assert!(!matches!(message, Message::Log(LogMessage::Propose(_) | LogMessage::Relay(_))));
        Delivery::Pass
    });
    scene.world.run_for(ms(2_000));
    scene
}

#[test]
fn the_logs_end_is_known_only_while_the_leader_and_most_sequencers_answer_in_its_term() {
    let (mut scene, ours) = (quiet_scene(), Some(5));
    assert_eq!(end_after(&mut scene, [ours; 3], 8, 0), None, "the resolver is behind the commit");
    for (terms, is_known) in [
        ([ours, None, ours], true),
        ([None; 3], false),
        ([ours; 3], true),
        ([ours, None, None], false),
        ([ours, ours, Some(6)], true),
        ([ours, Some(6), Some(6)], false),
        ([None, ours, ours], false),
    ] {
        assert_eq!(end_after(&mut scene, terms, 9, 0), is_known.then_some(Seq(90)), "{terms:?}");
    }
}

#[test]
fn a_far_gateway_knows_the_logs_end_but_not_from_answers_that_waited_out_a_pause() {
    for (delay_ms, end) in [(300, Some(Seq(90))), (1_000, None)] {
        assert_eq!(end_after(&mut quiet_scene(), [Some(5); 3], 9, delay_ms), end);
    }
}
