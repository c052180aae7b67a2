//! Noticing a leader that is slow, but steady.
//!
//! It is never silent, and cannot itself tell a slow link or a lack of time from a slow network. Its followers
//! can: each *sounds* all its peers, and complains if the leader takes far longer to echo than a majority
//! without it would. A leader resigns if a majority complains.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Io, Time};

use super::Replica;
use crate::{
    timers::Every,
    wire::{Letter, Peer},
};

/// Heartbeats between two soundings. A round number would keep in step with whatever throttles a leader.
const PERIOD_HEARTBEATS: f64 = 5.35;
/// A round trip is the median of this many, so a hiccup does not count.
const SAMPLES: usize = 5;
/// A leader is slow if its round trip is this many times the others'.
const SLOW_FACTOR: u32 = 4;
/// It must be so for one echo more, doubled for each leader that was lately complained of, as slowness that
/// comes with the office is not cured by elections.
const DOUBLINGS_MAX: u32 = 9;
/// One doubling is forgiven after this many echoes of a leader that is quick.
const CALM_ECHOES: u32 = 200;

#[derive(Debug, Default)]
pub struct Sounding {
    period: Every,
    /// The latest to each peer, newest first.
    round_trips: BTreeMap<Peer, [Duration; SAMPLES]>,
    /// The term of the leader that is being judged.
    term: u64,
    slow_echoes: u32,
    quick_echoes: u32,
    doublings: u32,
    /// When each follower last complained, and of which term.
    complaints: BTreeMap<Peer, (Duration, u64)>,
}

impl Sounding {
    fn round_trip(&self, peer: Peer) -> Option<Duration> {
        let mut samples = *self.round_trips.get(&peer)?;
        samples.sort_unstable();
        Some(samples[SAMPLES / 2])
    }

    fn complains(&self) -> bool {
        self.slow_echoes > 1 << self.doublings
    }

    fn judge(&mut self, term: u64, is_slow: bool) {
        if std::mem::replace(&mut self.term, term) != term {
            self.doublings = DOUBLINGS_MAX.min(self.doublings + u32::from(self.complains()));
            self.slow_echoes = 0;
        }
        (self.slow_echoes, self.quick_echoes) =
            if is_slow { (self.slow_echoes.saturating_add(1), 0) } else { (0, self.quick_echoes + 1) };
        if self.quick_echoes == CALM_ECHOES {
            (self.doublings, self.quick_echoes) = (self.doublings.saturating_sub(1), 0);
        }
    }
}

impl Replica {
    pub(super) fn sound_peers(&mut self, io: &mut dyn Io) {
        if self.sounding.period.is_due(self.timers.now(), self.sounding_period()) {
            let complaint = self.sounding.complains().then_some(self.sounding.term);
            self.broadcast(&Letter::Sound { sent: io.now(), complaint }, io);
        }
    }

    pub(super) fn hear_sound(&mut self, from: Peer, sent: Time, complaint: Option<u64>, io: &mut dyn Io) {
        self.sounding.complaints.extend(complaint.map(|term| (from, (self.timers.now(), term))));
        self.send(from, &Letter::Echo(sent), io);
    }

    pub(super) fn hear_echo(&mut self, from: Peer, round_trip: Duration) {
        let samples = self.sounding.round_trips.entry(from).or_insert([round_trip; SAMPLES]);
        samples.rotate_right(1);
        samples[0] = round_trip;
        if from == self.raft.leader_id {
            let others = self.peers.iter().filter(|&&peer| peer != from);
            let others = others.filter_map(|&peer| self.sounding.round_trip(peer));
            let leader = self.sounding.round_trip(from).unwrap_or_default();
            let quicker = others.filter(|&other| other < leader / SLOW_FACTOR).count();
            let is_slow = leader > self.timers.heartbeat / 2 && quicker + 1 >= self.majority();
            self.sounding.judge(self.raft.term, is_slow);
        }
    }

    pub(super) fn is_complained_of(&self) -> bool {
        let stands = |&&(heard, term): &&(Duration, u64)| {
            term == self.raft.term && self.timers.now() < heard + self.sounding_period() * 2
        };
        self.sounding.complaints.values().filter(stands).count() >= self.majority()
    }

    fn sounding_period(&self) -> Duration {
        self.timers.heartbeat.mul_f64(PERIOD_HEARTBEATS)
    }
}
