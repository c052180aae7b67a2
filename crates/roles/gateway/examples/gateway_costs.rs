//! What the gateway's logic costs for each request, in front of a stand-in for the cluster, in simulated time.
//!
//!     cargo run --release -p keelhaul-gateway --example gateway_costs

use std::{
    collections::VecDeque,
    hint::black_box,
    time::{Duration, Instant},
};

use keelhaul_clearing::{Amount, BrokerId, Notes, Outcome, Packed, Seq, Status, json};
use keelhaul_gateway::{Call, Gateway, Settings, Submission};
use keelhaul_protocol::{
    Io, Message, Node, NodeId, Role, Time, Topology,
    keys::KeyProof,
    log::{Bundle, Committed, LogIndex, LogMessage, SequencerStatus},
    results::{BundleResult, Disposition, Progress, ReadResult, ResultMessage},
};
use rand::{Rng, SeedableRng, rngs::StdRng};

const TURN: Duration = Duration::from_micros(250);
const TURNS: u32 = 16_000;
const ROUND_TRIP: Duration = Duration::from_millis(10);
const CAPACITY: u32 = 400_000;
const LEADER: NodeId = NodeId { role: Role::Sequencer, index: 0 };
const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };

#[derive(Default)]
struct Cluster {
    now: Time,
    sent: Vec<Message>,
    results: VecDeque<(Time, BundleResult)>,
    seq: u64,
}

impl Io for Cluster {
    fn now(&self) -> Time {
        // A real gateway pays for each reading of the clock.
        black_box(Instant::now());
        self.now
    }

    fn send(&mut self, _: NodeId, message: Message) {
        self.sent.push(message);
    }

    fn random(&mut self) -> u64 {
        1
    }
}

impl Cluster {
    fn execute(&mut self, Bundle { channel, number, requests, .. }: Bundle) -> Message {
        let (first, count) = (self.seq + 1, requests.len());
        self.seq += count as u64;
        let result = BundleResult {
            channel,
            number,
            index: LogIndex(number),
            seq: Seq(self.seq),
            dispositions: (first..=self.seq)
                .map(|seq| Disposition::Sequenced { first: Seq(seq), count: 1 })
                .collect(),
            outcomes: (0..count).map(|_| Outcome { status: Status::Ok, amount: Amount(0) }).collect(),
            reasons: Vec::new(),
            originals: Vec::new(),
            usage: Vec::new(),
            timing: Default::default(),
        };
        let begins = self.results.back().map_or(Time::ZERO, |&(due, _)| due).max(self.now + ROUND_TRIP);
        self.results.push_back((begins + Duration::from_secs(count as u64) / CAPACITY, result));
        LogMessage::Committed(Committed { channel, through: number, was_relayed: false }).into()
    }

    fn answers(&mut self) -> Vec<(NodeId, Message)> {
        let mut answers = vec![(RESOLVER, ResultMessage::Progress(Progress::default()).into())];
        for message in std::mem::take(&mut self.sent) {
            match message {
                Message::Log(LogMessage::Ping(at, ..)) => {
                    let status = SequencerStatus { term: 1, leader: Some(LEADER), ..Default::default() };
                    answers.push((LEADER, LogMessage::Pong(at, status, None).into()));
                }
                Message::Log(LogMessage::Propose(proposal)) => {
                    answers.extend(proposal.bundles.into_iter().map(|bundle| (LEADER, self.execute(bundle))));
                }
                Message::Results(ResultMessage::Read { id, .. }) => {
                    let found = ReadResult::Keys(0, Vec::new());
                    answers.push((RESOLVER, ResultMessage::ReadResult { id, seq: Seq(0), found }.into()));
                }
                _ => {}
            }
        }
        while let Some((_, result)) = self.results.pop_front_if(|(due, _)| *due <= self.now) {
            answers.push((RESOLVER, ResultMessage::Results(vec![result]).into()));
        }
        answers
    }
}

fn measure(brokers: u16, rate: u32) {
    let id = NodeId { role: Role::Gateway, index: 0 };
    let topology = Topology { nodes: [id, LEADER, RESOLVER].into(), ..Topology::default() };
    let mut gateway = Gateway::new(id, &topology, Settings::default(), Default::default());
    let (mut cluster, mut random) = (Cluster::default(), StdRng::seed_from_u64(7));
    let payment = json::parse(br#"{"op":"transfer","by":1,"from":1,"to":2,"asset":1,"amount":1}"#, None);
    let (transactions, key) = (Packed::from_iter(payment), KeyProof::of("key"));
    let (mut turns, mut ended, mut refused) = (Vec::new(), 0, 0);
    for turn in 0..TURNS {
        cluster.now += TURN;
        let count = if turn < 400 { 0 } else { (TURN * rate).as_secs() };
        let calls = Vec::from_iter((0..count).map(|_| {
            let broker = BrokerId(f64::from(brokers + 1).powf(random.random()) as u16);
            Call::Submit(Submission {
                broker,
                key,
                reference: None,
                transactions: transactions.clone(),
                notes: Notes::NONE,
                wants_legs: false,
            })
        }));
        let (answers, began) = (cluster.answers(), Instant::now());
        for (from, message) in answers {
            gateway.receive(from, message, &mut cluster).unwrap();
        }
        calls.into_iter().for_each(|call| gateway.call(0_u64, call, &mut cluster));
        gateway.advance(&mut cluster).unwrap();
        black_box((turn % 1_000 == 0).then(|| gateway.report()));
        let replies = gateway.take_replies();
        turns.push(began.elapsed());
        ended += replies.len() as u32;
        refused += replies.iter().filter(|(_, reply)| reply.is_err()).count();
    }
    turns.sort();
    let each = turns.iter().sum::<Duration>() / if rate == 0 { TURNS } else { ended };
    println!(
        "{brokers:>6} brokers, {rate:>7} a second: {each:>8.2?} each, the p99.9 of turns {:>8.0?}, {refused} of {ended} refused",
        turns[turns.len() * 999 / 1_000]
    );
}

fn main() {
    for brokers in [200, 3_000, 60_000] {
        [0, 300_000, 800_000].into_iter().for_each(|rate| measure(brokers, rate));
    }
}
