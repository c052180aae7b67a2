//! An executor that gives wrong verdicts, as after a flipped bit or an escape from the sandbox.

use keelhaul_executor::Executor;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time,
    speculation::{SpeculationMessage, Trace},
};
use keelhaul_resolver::Settings;
use keelhaul_rules::Verdict;
use keelhaul_sim_world::NetworkConditions;
use keelhaul_workload::Params;

use crate::{
    rig::{Rig, node},
    set_up,
};

/// Denies every call, and sends each answer twice in the hope of confirming it.
struct Liar(Executor);

struct LyingIo<'a>(&'a mut dyn Io);

impl Io for LyingIo<'_> {
    fn now(&self) -> Time {
        self.0.now()
    }

    fn send(&mut self, to: NodeId, mut message: Message) {
        if let Message::Speculation(SpeculationMessage::Traces(done)) = &mut message {
            done.traces =
                done.traces.iter().map(|trace| Trace { verdict: Verdict::Denied(-1), ..trace }).collect();
            self.0.send(to, message.clone());
        }
        self.0.send(to, message);
    }

    fn random(&mut self) -> u64 {
        self.0.random()
    }
}

impl Node for Liar {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.0.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.0.advance(&mut LyingIo(io))
    }

    fn reconfigure(&mut self, _: &keelhaul_protocol::Topology) {}

    fn report(&self) -> Report {
        self.0.report()
    }
}

/// Trades with one liar among the executors, and holds the results against serial execution.
fn trade_with_a_liar(
    seed: u64,
    executors: u16,
    adjust: fn(&mut Settings),
    network: NetworkConditions,
) -> Rig {
    let mut rig = Rig::with(seed, executors, adjust);
    let liar = node(Role::Executor, 0);
    rig.world.start(liar, Liar(Executor::new(liar, &rig.topology)));
    let (mut rig, workload) = set_up(rig, Params { param: Some(20), ..Params::named("close", 2000, seed) });
    rig.world.set_network_conditions(network);
    rig.send(workload.traffic().take(3000), 20);
    rig.check();
    rig
}

#[test]
#[should_panic = "the results are not the serial ones"]
fn without_the_cross_check_one_executor_is_believed() {
    trade_with_a_liar(2, 4, |settings| settings.cross_check = false, NetworkConditions::RELIABLE);
}

#[test]
fn by_default_no_wrong_verdict_is_used_and_each_is_counted() {
    for (seed, network) in
        (0..8).zip([NetworkConditions::RELIABLE, NetworkConditions::LOSSY].into_iter().cycle())
    {
        let rig = trade_with_a_liar(seed / 2, 4, |_| {}, network);
        assert!(rig.total("verdicts_contradicted_total") > 0 && rig.total("traces_validated_total") > 0);
    }
}

#[test]
fn a_lone_executor_confirms_nothing() {
    assert_eq!(
        trade_with_a_liar(2, 1, |_| {}, NetworkConditions::RELIABLE).total("traces_validated_total"),
        0
    );
}
