//! A resolver that is short of time leaves a chunk's reads to the spare.
//!
//! Work takes no simulated time, so no resolver here would ever be pressed if it were not slowed down.

use std::{cell::Cell, rc::Rc, time::Duration};

use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, Report, Role, Time};
use keelhaul_resolver::{Reads, Resolver};
use keelhaul_workload::Params;

use crate::{
    rig::{Rig, node},
    set_up,
};

/// Each look at the clock costs as much as so many do.
type Slowness = Rc<Cell<u32>>;

struct SlowIo<'a>(&'a mut dyn Io, u32);

impl Io for SlowIo<'_> {
    fn now(&self) -> Time {
        (0..self.1).map(|_| self.0.now()).last().expect("a look costs something")
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.0.send(to, message);
    }

    fn random(&mut self) -> u64 {
        self.0.random()
    }
}

struct SlowResolver(Resolver, Slowness);

impl Node for SlowResolver {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.0.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.0.advance(&mut SlowIo(io, self.1.get()))
    }

    fn report(&self) -> Report {
        self.0.report()
    }
}

/// Reads that were enclosed for each transaction sent out: at ease, then slowed down, then at ease again.
fn enclosed_by_phase(reads: Reads, has_spare: bool) -> [f64; 3] {
    let (mut rig, slowness) = (Rig::new(1, 16), Rc::new(Cell::new(1)));
    rig.reads = reads;
    for resolver in [0, 1].map(|index| node(Role::Resolver, index)) {
        rig.world.start(resolver, SlowResolver(rig.resolver(resolver), slowness.clone()));
    }
    if !has_spare {
        rig.world.kill(node(Role::Resolver, 1));
    }
    let (mut rig, workload) = set_up(rig, Params { param: Some(5), ..Params::named("close", 2000, 1) });
    let mut traffic = workload.traffic();
    [1, 2000, 1].map(|times| {
        slowness.set(times);
        rig.world.run_for(Duration::from_secs(1));
        let counts = |rig: &Rig| ["reads_enclosed_total", "dispatched_total"].map(|name| rig.total(name));
        let before = counts(&rig);
        rig.send(traffic.by_ref().take(8000), 50);
        rig.check();
        let after = counts(&rig);
        (after[0] - before[0]) as f64 / (after[1] - before[1]) as f64
    })
}

#[test]
fn reads_are_enclosed_only_while_the_resolver_has_the_time() {
    let (adaptive, always) =
        (enclosed_by_phase(Reads::Adaptive, true), enclosed_by_phase(Reads::Enclosed, true));
    let [before, pressed, after] = [0, 1, 2].map(|phase| adaptive[phase] / always[phase]);
    assert!(before > 0.95 && pressed < 0.8 && after > 0.95, "{adaptive:?} against {always:?}");
}

#[test]
fn without_a_spare_they_are_always_enclosed() {
    assert_eq!(enclosed_by_phase(Reads::Adaptive, false), enclosed_by_phase(Reads::Enclosed, false));
}
