//! The time with which the leader stamps a bundle.
//!
//! The log's time never decreases, so one stamp from the far future would be the time of every later entry, and would
//! make every key expire that has an expiry. A stamp is therefore at most a second later than a time that the clocks
//! of a majority of the sequencers have shown.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Io, NodeId, Role, Timestamp, Topology,
    log::LogMessage,
    timing::{LogLimiter, Periodic},
};

/// How often a sequencer tells the others what its clock shows.
const PERIOD: Duration = Duration::from_millis(200);
/// Leaves room for a few lost messages, and for clocks that differ a little.
const LEAD_MAX: Duration = PERIOD.saturating_mul(5);

pub struct Clocks {
    peers: Vec<NodeId>,
    /// What each peer's clock showed when it last said so.
    readings: BTreeMap<NodeId, Timestamp>,
    /// The latest time that enough peers have shown to be a majority together with this sequencer.
    confirmed: Option<Timestamp>,
    timer: Periodic,
    log: LogLimiter,
}

impl Clocks {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            peers: topology.of(Role::Sequencer).filter(|&peer| peer != id).collect(),
            readings: BTreeMap::new(),
            confirmed: None,
            timer: Periodic::new(PERIOD),
            log: LogLimiter::default(),
        }
    }

    /// Tells the peers the time if that is due. A new leader may have just started, and must not be kept waiting.
    pub fn announce(&mut self, is_new_leader: bool, io: &mut dyn Io) {
        if self.timer.due(io.now()) || is_new_leader {
            let reading = io.wall_clock();
            self.peers.iter().for_each(|&peer| io.send(peer, LogMessage::Clock(reading).into()));
        }
    }

    pub fn hear(&mut self, peer: NodeId, reading: Timestamp) {
        self.readings.insert(peer, reading);
        let mut readings: Vec<_> = self.readings.values().copied().collect();
        readings.sort_unstable();
        self.confirmed = readings.into_iter().rev().nth(self.peers.len().saturating_sub(1) / 2);
    }

    /// The time for a bundle, once enough peers have been heard.
    pub fn stamp(&mut self, io: &dyn Io) -> Option<Timestamp> {
        let own = io.wall_clock();
        if self.peers.is_empty() {
            return Some(own);
        }
        let latest = Timestamp(self.confirmed?.0.saturating_add(LEAD_MAX.as_millis() as u64));
        if own > latest
            && let Some(suppressed) = self.log.admit(io.now())
        {
            tracing::warn!(%own, %latest, suppressed, "this clock is ahead of the other sequencers': using theirs");
        }
        Some(own.min(latest))
    }
}
