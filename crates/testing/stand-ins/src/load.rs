//! Makes the bundles and the reads that brokers and their gateways would.

use std::{
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, Instant},
};

use keelhaul_bench::Schedule;
use keelhaul_clearing::{Notes, Operation, Packed, Transaction};
use keelhaul_protocol::{
    NodeId, RequestId, Role, Timestamp,
    log::{Bundle, Channel, LogIndex, Reference, Request},
    results::{Read, balances::BalanceQuery},
};
use keelhaul_workload::{Lane, Workload};

use crate::{
    Rig,
    gateway::{Gateway, Sent},
    host::Running,
};

/// How often a lane bundles what has come due.
const TICK: Duration = Duration::from_millis(1);
/// A lane that is behind, or that looks for the capacity, sends bundles of this size.
const BUNDLE_TRANSACTIONS_MAX: usize = 400;
/// As many as `keelhaul bench` asks for.
const READ_BALANCES: u32 = 100_000;

/// One lane's channel to the log.
pub struct Sender<'a> {
    rig: &'a Rig,
    gateway: &'a Running<Gateway>,
    channel: Channel,
    next: u64,
}

impl<'a> Sender<'a> {
    pub fn new(rig: &'a Rig, lane: usize) -> Self {
        let index = lane % rig.gateways.len();
        let gateway = NodeId { role: Role::Gateway, index: index as u16 };
        let opened = LogIndex(rig.sequencer.call(|sequencer| sequencer.end()));
        Self {
            rig,
            gateway: &rig.gateways[index],
            channel: Channel { gateway, nonce: rand::random(), opened },
            next: 0,
        }
    }

    /// Sends a bundle of requests, each with an id and its broker's key.
    pub fn send(&mut self, requests: Vec<(usize, Sent)>) {
        let (channel, number, now) = (self.channel, self.next, Timestamp::now().0);
        self.next += 1;
        let submissions = requests.iter().map(|(key, (transactions, _))| {
            let (broker, proof) = self.rig.keys[*key];
            let reference = Some(Reference::Id(broker, RequestId::new(now, rand::random())));
            (
                Request::Submit {
                    reference,
                    transactions: transactions.clone(),
                    notes: Notes::NONE,
                    recall: None,
                },
                proof,
            )
        });
        let bundle = Bundle::new(channel, number, submissions);
        let requests: Vec<_> = requests.into_iter().map(|(_, sent)| sent).collect();
        self.rig.in_flight.fetch_add(requests.iter().map(|(_, due)| due.len()).sum(), Relaxed);
        // By way of the gateway's thread, so that no result can come before it is expected.
        let sequencer = self.rig.sequencer.clone();
        self.gateway.cast(move |gateway, _| {
            gateway.expect(channel.nonce, number, requests);
            sequencer.cast(|sequencer, _| sequencer.append(bundle));
        });
    }

    /// What a broker has in one tick is one request.
    fn send_tick(&mut self, mut tick: Vec<(Transaction, Duration)>) {
        tick.sort_by_key(|(transaction, _)| transaction.by);
        let request = |own: &[(Transaction, Duration)]| {
            let transactions: Packed<_> = own.iter().map(|(transaction, _)| transaction).collect();
            (usize::from(own[0].0.by.0), (transactions, own.iter().map(|&(_, due)| due).collect()))
        };
        let is_same_request = |(one, _): &(Transaction, _), (next, _): &(Transaction, _)| {
            one.by == next.by && !matches!(next.operation, Operation::SetDate { .. })
        };
        self.send(tick.chunk_by(is_same_request).map(request).collect());
    }
}

/// One measurement.
pub struct Load<'a> {
    pub workload: &'a Workload,
    pub schedule: &'a Schedule,
    /// If given, the rates are ignored, and this many transactions are kept in flight.
    pub in_flight: Option<usize>,
    pub reads: u32,
    pub seed: u64,
    pub start: Instant,
}

impl Load<'_> {
    pub fn offer(&self, rig: &Rig, lane: Lane) {
        let mut sender = Sender::new(rig, lane.index as usize);
        let mut traffic = self.workload.lane(lane, self.seed);
        let mut traffic = std::iter::from_fn(|| traffic.next().map(|it| (traffic.position(), it))).peekable();
        let read_schedule = self.schedule.at_rate(self.reads);
        let read_places = (lane.index..).step_by(lane.count as usize);
        let read_times = read_places.map_while(|place| read_schedule.due(place.into()));
        let readers = self.workload.readers(self.seed.wrapping_add(lane.index.into()));
        let mut reads = read_times.map(Duration::from_secs_f64).zip(readers).peekable();
        let mut tick_at = self.start + TICK * lane.index / lane.count;
        loop {
            thread::sleep(tick_at.saturating_duration_since(Instant::now()));
            let now = self.start.elapsed();
            while let Some((due, (reader, account))) = reads.next_if(|&(due, _)| due <= now) {
                let query = BalanceQuery {
                    accounts: vec![account],
                    assets: vec![],
                    after: None,
                    limit: READ_BALANCES,
                };
                sender.gateway.cast(move |gateway, io| gateway.read(reader, Read::Balances(query), due, io));
            }
            let has_room = self.in_flight.is_none_or(|most| rig.in_flight.load(Relaxed) < most);
            let mut tick = Vec::new();
            let is_over = loop {
                let Some(due) = traffic.peek().and_then(|&(position, _)| self.due(position, now)) else {
                    break true;
                };
                if !has_room || due > now || tick.len() == BUNDLE_TRANSACTIONS_MAX {
                    break false;
                }
                tick.extend(traffic.next().map(|(_, transaction)| (transaction, due)));
            };
            if tick.len() < BUNDLE_TRANSACTIONS_MAX {
                tick_at = (tick_at + TICK).max(self.start + now);
            }
            if !tick.is_empty() {
                sender.send_tick(tick);
            }
            if is_over {
                return;
            }
        }
    }

    fn due(&self, position: f64, now: Duration) -> Option<Duration> {
        match self.in_flight {
            Some(_) => (now.as_secs() < self.schedule.seconds()).then_some(now),
            None => self
                .schedule
                .due(position)
                .map(|even| Duration::from_secs_f64(self.workload.shape().with_bursts(even))),
        }
    }
}
