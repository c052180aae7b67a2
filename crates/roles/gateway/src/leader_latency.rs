//! Whether this gateway is much further from the log than another is.
//!
//! A gateway whose links are slow still answers its clients' pings at once, and its results are late just as
//! under overload. So each times an echo from the leader, which waits in no queue of work, and tells the
//! others. One that is far behind another says so to clients, who move. It still serves those who stay.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Io, NodeId, Role, Time, log::LogMessage};

use crate::cluster_view::ClusterView;

const PERIOD: Duration = Duration::from_millis(100);
/// This gateway's quickest of so many round trips is held against another's slowest, so hiccups move nobody.
const SAMPLES: usize = 4;
/// It is remote if it takes twice as long, and this much more.
const MARGIN: Duration = Duration::from_millis(20);
/// Another that has not spoken for this long is no place to send clients to.
const PEER_TIMEOUT: Duration = Duration::from_millis(350);

pub(crate) struct LeaderLatency {
    id: NodeId,
    echo_at: Time,
    /// Newest first.
    round_trips: Option<[Duration; SAMPLES]>,
    /// The other gateways' round trips, and when they were told.
    others: BTreeMap<NodeId, (Duration, Time)>,
}

impl LeaderLatency {
    pub fn new(id: NodeId) -> Self {
        Self { id, echo_at: Time::ZERO, round_trips: None, others: BTreeMap::new() }
    }

    /// Sends the leader an echo and tells the others, if it is time.
    pub fn poll(&mut self, cluster: &ClusterView, io: &mut dyn Io) {
        let now = io.now();
        let Some(leader) = cluster.leader.filter(|_| now >= self.echo_at && cluster.is_connected(now)) else {
            return;
        };
        self.echo_at = now + PERIOD;
        io.send(leader.id, LogMessage::Echo(now).into());
        if let Some(slowest) = self.round_trips.into_iter().flatten().max() {
            let others = cluster.topology.of(Role::Gateway).filter(|&other| other != self.id);
            others.for_each(|other| io.send(other, LogMessage::RoundTrip(slowest).into()));
        }
    }

    pub fn on_echo(&mut self, sent: Time, now: Time) {
        let round_trips = self.round_trips.get_or_insert_default();
        round_trips.rotate_right(1);
        round_trips[0] = now.saturating_sub(sent);
    }

    pub fn on_other(&mut self, other: NodeId, round_trip: Duration, now: Time) {
        self.others.insert(other, (round_trip, now));
    }

    pub fn is_remote(&self, now: Time) -> bool {
        let quickest = self.round_trips.into_iter().flatten().min().unwrap_or_default();
        let is_nearer = |&(theirs, told): &(Duration, Time)| {
            now < told + PEER_TIMEOUT && theirs < quickest.saturating_sub(MARGIN) / 2
        };
        self.others.values().any(is_nearer)
    }
}
