//! Running an entry's rules while it is being replicated. Waits are on the simulated clock.

use std::time::Duration;

use keelhaul_clearing::{BrokerId, Notes};
use keelhaul_protocol::{
    Role,
    log::{Bundle, Channel, LogIndex, LogMessage, Proposal, Reference, Request, StreamId},
};
use keelhaul_workload::{Params, Workload};

use crate::{
    rig::{Rig, node},
    set_up,
};

fn venue(early_dispatch: bool) -> (Rig, Workload) {
    let rig = Rig::with(2, 8, |settings| {
        settings.early_dispatch = early_dispatch;
        settings.chunk_cost_min = 5_000_000;
    });
    let (mut rig, workload) = set_up(rig, Params { param: Some(20), ..Params::named("close", 2000, 2) });
    rig.send(workload.traffic().take(200), 10);
    rig.check();
    rig.take_longest_wait();
    (rig, workload)
}

#[test]
fn the_round_trip_to_an_executor_is_hidden_behind_replication() {
    let [early, late] = [true, false].map(|early_dispatch| {
        let (mut rig, workload) = venue(early_dispatch);
        rig.send(workload.traffic().take(10), 10);
        let wait = rig.take_longest_wait();
        rig.check();
        wait
    });
    assert!(early + Duration::from_micros(1_500) < late, "{early:?} against {late:?}");
}

#[test]
fn requests_that_the_log_turns_down_waste_few_chunks_and_change_no_result() {
    let (mut rig, workload) = venue(true);
    let counts = |rig: &Rig| {
        ["speculated_total", "traces_validated_total", "wrong_guesses_total"].map(|it| rig.total(it))
    };
    let before = counts(&rig);
    let channel = Channel { gateway: node(Role::Gateway, 1), nonce: 2, opened: LogIndex(0) };
    let traffic: Vec<_> = workload.traffic().take(6000).collect();
    for (number, honest) in (0..).zip(traffic.chunks(10)) {
        // It leaves a gap in its stream, so its transactions get no numbers and all guesses after it are wrong.
        let reference = Some(Reference::Stream(StreamId { broker: BrokerId(1), name: "gap".into() }, 7));
        let request = Request::Submit {
            reference,
            transactions: honest[..3].iter().collect(),
            notes: Notes::NONE,
            recall: None,
        };
        let bundles = vec![Bundle::new(channel, number, [(request, crate::rig::venue_key())])];
        for sequencer in (0..3).map(|index| node(Role::Sequencer, index)) {
            let proposal = Proposal { first_uncommitted: number, bundles: bundles.clone() };
            rig.world.send(channel.gateway, sequencer, LogMessage::Propose(proposal).into());
        }
        rig.send(honest.to_vec(), 10);
        rig.world.run_for(Duration::from_millis(2));
    }
    rig.check();
    let [speculated, validated, wrong] = [0, 1, 2].map(|place| counts(&rig)[place] - before[place]);
    assert!(wrong > 0 && validated * 100 >= speculated * 95, "{wrong}: {validated} of {speculated}");
}

#[test]
fn repeated_requests_do_not_stop_chunks_from_going_early() {
    let (mut rig, workload) = venue(true);
    let before = rig.total("wrong_guesses_total");
    let channel = Channel { gateway: node(Role::Gateway, 1), nonce: 2, opened: LogIndex(0) };
    let traffic: Vec<_> = workload.traffic().take(600).collect();
    for (number, honest) in (0..).zip(traffic.chunks(10)) {
        // Each comes four times, both before and after its first copy is committed.
        let stream = StreamId { broker: BrokerId(1), name: format!("copies-{}", number / 4) };
        let reference = Some(Reference::Stream(stream, 1));
        let request = Request::Submit {
            reference,
            transactions: traffic[..3].iter().collect(),
            notes: Notes::NONE,
            recall: None,
        };
        let bundles = vec![Bundle::new(channel, number, [(request, crate::rig::venue_key())])];
        for sequencer in (0..3).map(|index| node(Role::Sequencer, index)) {
            let proposal = Proposal { first_uncommitted: number, bundles: bundles.clone() };
            rig.world.send(channel.gateway, sequencer, LogMessage::Propose(proposal).into());
        }
        rig.send(honest.to_vec(), 10);
        rig.world.run_for(Duration::from_millis(2));
    }
    assert_eq!(rig.total("wrong_guesses_total"), before);
}
