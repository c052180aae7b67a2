//! Noticing a leader that is slow, but never silent.
//!
//! Such a leader cannot itself tell a slow link or processor from a slow network. Its followers can. Each pings all
//! its peers, and complains if the leader takes far longer to answer than a quorum without it would. A leader resigns
//! if a quorum complains.
//!
//! A leader that carries a heavy load is slow too, and its successor would be no quicker. So the time that it may
//! reasonably need for the entries that it sends is not held against it.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Io, Time, timing::Periodic};

use crate::{
    member::Member,
    persistence::Durable,
    wire::{Peer, PeerMessage},
};

/// Heartbeats between two pings. A round number would keep in step with whatever throttles a leader.
const PERIOD_HEARTBEATS: f64 = 5.35;
/// A round trip is the median of this many, so a hiccup does not count.
const SAMPLES: usize = 5;
/// A leader is slow if its round trip is this many times the others'.
const SLOW_FACTOR: u32 = 4;
/// A leader that answers within this time is not worth an election, however quick the others are.
const ROUND_TRIP_TOLERATED: Duration = Duration::from_millis(10);
/// A follower complains after more than 2^n slow answers in a row, where n counts the leaders that it has lately
/// complained of, up to this. It backs off because elections do not cure a slowness that comes with leading.
const DOUBLINGS_MAX: u32 = 9;
/// Any leader that is well replicates at least this quickly.
const BYTES_PER_SECOND_MIN: f64 = 40e6;
/// One doubling is undone after this many quick answers from a leader.
const QUICK_ANSWERS_TO_RELAX: u32 = 200;

#[derive(Debug)]
pub struct SlowLeaderDetector {
    period: Duration,
    ping: Periodic,
    /// The sender and the timestamp of each ping that is yet to be answered.
    unanswered: Vec<(Peer, Time)>,
    /// The latest round trips to each peer, newest first.
    round_trips: BTreeMap<Peer, [Duration; SAMPLES]>,
    /// What each peer has sent since its last pong.
    received_bytes: BTreeMap<Peer, usize>,
    /// The term of the leader that is being judged.
    term: u64,
    slow_answers: u32,
    quick_answers: u32,
    doublings: u32,
    /// When each follower last complained, and of which term.
    complaints: BTreeMap<Peer, (Duration, u64)>,
}

impl SlowLeaderDetector {
    pub fn new(member: &Member) -> Self {
        let period = member.timers.heartbeat.mul_f64(PERIOD_HEARTBEATS);
        Self {
            period,
            ping: Periodic::new(period),
            unanswered: Vec::new(),
            round_trips: BTreeMap::new(),
            received_bytes: BTreeMap::new(),
            term: 0,
            slow_answers: 0,
            quick_answers: 0,
            doublings: 0,
            complaints: BTreeMap::new(),
        }
    }

    /// Answers this turn's pings, and sends its own if they are due. Returns when the next are due.
    pub fn advance(&mut self, _: &Durable, member: &Member, io: &mut dyn Io) -> Duration {
        for (peer, sent) in self.unanswered.drain(..) {
            member.send(peer, &PeerMessage::Pong(sent), io);
        }
        if self.ping.due(member.now()) {
            let complaint = self.complains().then_some(self.term);
            member.broadcast(&PeerMessage::Ping { sent: io.now(), complaint }, io);
        }
        self.ping.next()
    }

    pub fn on_ping(&mut self, member: &Member, from: Peer, sent: Time, complaint: Option<u64>) {
        if let Some(term) = complaint {
            self.complaints.insert(from, (member.now(), term));
        }
        self.unanswered.push((from, sent));
    }

    pub fn on_message(&mut self, from: Peer, bytes: usize) {
        *self.received_bytes.entry(from).or_default() += bytes;
    }

    pub fn on_pong(&mut self, member: &Member, from: Peer, round_trip: Duration) {
        let bytes = self.received_bytes.remove(&from).unwrap_or_default();
        let round_trip =
            round_trip.saturating_sub(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND_MIN));
        let samples = self.round_trips.entry(from).or_insert([round_trip; SAMPLES]);
        samples.rotate_right(1);
        samples[0] = round_trip;
        if from != member.raft.leader_id {
            return;
        }
        let to_leader = self.round_trip(from).unwrap_or_default();
        let to_others =
            member.peers.iter().filter(|&&peer| peer != from).filter_map(|&peer| self.round_trip(peer));
        let quicker = to_others.filter(|&other| other < to_leader / SLOW_FACTOR).count();
        self.judge(member.raft.term, to_leader > ROUND_TRIP_TOLERATED && quicker + 1 >= member.quorum());
    }

    /// Whether a quorum has lately complained of this term's leader.
    pub fn is_found_slow(&self, member: &Member) -> bool {
        let is_current = |&&(heard_at, term): &&(Duration, u64)| {
            term == member.raft.term && member.now() < heard_at + self.period * 2
        };
        self.complaints.values().filter(is_current).count() >= member.quorum()
    }

    /// The round trip in which enough peers answer to make a quorum without the leader.
    pub fn round_trip_to_quorum(&self, member: &Member) -> Option<Duration> {
        let others = member.peers.iter().filter(|&&peer| peer != member.raft.leader_id);
        let mut round_trips: Vec<_> = others.filter_map(|&peer| self.round_trip(peer)).collect();
        round_trips.sort_unstable();
        round_trips.get(member.quorum().checked_sub(2)?).copied()
    }

    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        let mut samples = *self.round_trips.get(&peer)?;
        samples.sort_unstable();
        Some(samples[SAMPLES / 2])
    }

    fn complains(&self) -> bool {
        self.slow_answers > 1 << self.doublings
    }

    fn judge(&mut self, term: u64, is_slow: bool) {
        if std::mem::replace(&mut self.term, term) != term {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + u32::from(self.complains()));
            self.slow_answers = 0;
        }
        if is_slow {
            self.slow_answers = self.slow_answers.saturating_add(1);
            self.quick_answers = 0;
        } else {
            self.slow_answers = 0;
            self.quick_answers += 1;
        }
        if self.quick_answers == QUICK_ANSWERS_TO_RELAX {
            self.doublings = self.doublings.saturating_sub(1);
            self.quick_answers = 0;
        }
    }
}
