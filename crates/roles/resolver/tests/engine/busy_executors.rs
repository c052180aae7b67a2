//! Executors whose work takes simulated time, and which stall now and then, near their capacity.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_executor::Executor;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time,
    speculation::{SpeculationMessage, Traces},
};
use keelhaul_resolver::Settings;
use keelhaul_workload::Params;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{rig::Rig, set_up};

/// Each instruction stands for so many, which makes `close` at this `param` about as costly as `heavy`.
const SCALE: u64 = 24;
const PARAM: u64 = 88;
const SLICE: Duration = Duration::from_micros(250);

type Replies = Vec<(NodeId, Traces)>;

/// An executor that holds each chunk's traces back for as long as its rules would have taken.
struct Timed {
    executor: Executor,
    /// In instructions a microsecond.
    speed: u64,
    /// The traces for each resolver, and the work that is left, earliest transaction first.
    held: BTreeMap<(Seq, NodeId, u64), (Replies, Duration)>,
    slice_end: Option<Time>,
}

struct Intercept<'a>(&'a mut dyn Io, Replies);

impl Io for Intercept<'_> {
    fn now(&self) -> Time {
        self.0.now()
    }

    fn send(&mut self, to: NodeId, message: Message) {
        match message {
            Message::Speculation(SpeculationMessage::Traces(traces)) => self.1.push((to, traces)),
            other => self.0.send(to, other),
        }
    }

    fn random(&mut self) -> u64 {
        self.0.random()
    }
}

impl Node for Timed {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.executor.receive(from, message, io)
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let mut intercept = Intercept(io, Vec::new());
        let wake = self.executor.advance(&mut intercept)?;
        for (to, mut traces) in intercept.1 {
            let header = traces.header;
            traces.busy_us = (header.cost * SCALE / self.speed) as u32;
            if to != header.resolver {
                io.send(to, SpeculationMessage::Claim(header).into());
            }
            let work = (Vec::new(), Duration::from_micros(traces.busy_us.into()));
            self.held
                .entry((header.first, header.resolver, header.number))
                .or_insert(work)
                .0
                .push((to, traces));
        }
        if self.slice_end.take_if(|end| *end <= io.now()).is_some()
            && let Some(mut first) = self.held.first_entry()
        {
            first.get_mut().1 = first.get().1.saturating_sub(SLICE);
            if first.get().1.is_zero() {
                for (to, traces) in first.remove().0 {
                    io.send(to, SpeculationMessage::Traces(traces).into());
                }
            }
        }
        if let Some((_, left)) = self.held.values().next() {
            self.slice_end.get_or_insert(io.now() + SLICE.min(*left));
        }
        Ok(self.slice_end.map_or(wake, |end| end.min(wake)))
    }

    fn reconfigure(&mut self, _: &keelhaul_protocol::Topology) {}

    fn report(&self) -> Report {
        self.executor.report()
    }
}

/// Offers `count` transactions in each millisecond, and gives the 99th percentile of the waits and the number of
/// executions that were repeated. Each executor stalls about twice a second, for 20 ms on average.
fn offer_with_stalls(seed: u64, executors: u16, count: usize, cross_check: bool) -> (Duration, u64) {
    let mut rig = Rig::with(2 * seed, executors, |settings| {
        let usual = Settings::default();
        settings.cross_check = cross_check;
        settings.chunk_cost_min = usual.chunk_cost_min / SCALE;
        settings.chunk_cost_max = usual.chunk_cost_max / SCALE;
    });
    let ids = Vec::from_iter(rig.topology.of(Role::Executor));
    for &id in &ids {
        let (executor, speed) = (Executor::new(id, &rig.topology), 3000 + 250 * u64::from(id.index % 9));
        rig.world.start(id, Timed { executor, speed, held: BTreeMap::new(), slice_end: None });
    }
    let (mut rig, workload) =
        set_up(rig, Params { param: Some(PARAM), ..Params::named("close", 20_000, seed) });
    let mut traffic = workload.traffic();
    // The resolvers learn the executors' speeds.
    for _ in 0..300 {
        rig.send(traffic.by_ref().take(count / 2), count);
        rig.world.run_for(Duration::from_millis(1));
    }
    rig.take_waits();
    rig.open_loop();
    let repeated = |rig: &Rig| rig.total("executions_total") - rig.total("transactions_total");
    let before = repeated(&rig);
    let (mut stalled_until, mut random) = (vec![Time::ZERO; ids.len()], SmallRng::seed_from_u64(seed));
    for _ in 0..1500 {
        let now = rig.world.now();
        for (&id, until) in ids.iter().zip(&mut stalled_until) {
            if random.random_ratio(2, 1000) {
                *until = now + Duration::from_millis(20).mul_f64(-(1.0 - random.random::<f64>()).ln());
            }
            rig.world.set_paused(id, now < *until);
        }
        rig.send(traffic.by_ref().take(count), count);
        rig.world.run_for(Duration::from_millis(1));
    }
    ids.iter().for_each(|&id| rig.world.set_paused(id, false));
    let waits = rig.take_waits();
    (waits[waits.len() * 99 / 100], repeated(&rig) - before)
}

#[test]
fn a_stalled_executor_holds_up_the_rest_only_briefly_at_nine_tenths_of_the_capacity() {
    // It is 63 ms if chunks grow to their full size sooner, and 79 if the sender puts off every hedge.
    let (p99, _) = offer_with_stalls(2, 64, 195, false);
    assert!(p99 < Duration::from_millis(60), "{p99:?}");
}

#[test]
fn a_stalled_executor_holds_up_the_rest_only_briefly_at_nine_tenths_of_the_cross_checked_capacity() {
    let (p99, _) = offer_with_stalls(2, 64, 97, true);
    assert!(p99 < Duration::from_millis(60), "{p99:?}");
}

#[test]
fn a_few_busy_executors_seldom_run_a_chunk_twice() {
    // It is 118 if they are hedged as early as many are.
    let (_, repeated) = offer_with_stalls(1, 4, 10, false);
    assert!(repeated < 75, "{repeated}");
}
