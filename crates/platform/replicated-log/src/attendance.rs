//! When a leader changes the roster.
//!
//! It excuses a replica that is gone, so that the others can restart without it, and counts it again when it is back. It
//! also brings the voters into line with the cluster's configuration. A wrong guess at who is gone is safe, but it costs
//! a spare. So every replica tells the leader whom it hears, and one that any of them hears is not gone.
//!
//! The spare is worth less than a restart that is about to happen. So a replica that is told to stop says so, and if there is
//! no quorum without it, it stays until the silent have been excused.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Io,
    timing::{FAILOVER_MAX, Periodic},
};
use serde::{Deserialize, Serialize};

use crate::{
    member::Member,
    proposals::Proposals,
    roster::{Peers, Roster, Standing},
    settings::Settings,
    wire::{Peer, PeerMessage},
};

/// A replica whose process has ended can rejoin only with the help of those that would excuse it. So little is lost by
/// excusing it this many times sooner than one that may only be cut off.
const STOPPED_HASTE: u32 = 60;

/// What one replica knows of the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sightings {
    /// Those that take part, the sender among them.
    present: Peers,
    gone: Peers,
}

#[derive(Debug)]
pub struct Attendance {
    silence_max: Duration,
    heard_at: BTreeMap<Peer, Duration>,
    /// When each peer last said something that it says only once it has joined.
    present_at: BTreeMap<Peer, Duration>,
    /// Those that an operator has called gone, and that have not been heard since.
    given_up: Peers,
    /// When each replica, this one too, last said that it is about to stop.
    stopping_at: BTreeMap<Peer, Duration>,
    /// When this one first did.
    stopping_since: Option<Duration>,
    reports: BTreeMap<Peer, (Sightings, Duration)>,
    report_timer: Periodic,
}

impl Attendance {
    pub fn new(settings: &Settings) -> Self {
        Self {
            silence_max: Duration::from_millis(settings.excuse_ms),
            heard_at: BTreeMap::new(),
            present_at: BTreeMap::new(),
            given_up: Peers::NONE,
            stopping_at: BTreeMap::new(),
            stopping_since: None,
            reports: BTreeMap::new(),
            report_timer: Periodic::new(settings.election()),
        }
    }

    pub fn on_message(&mut self, member: &mut Member, from: Peer, has_joined: bool) {
        self.heard_at.insert(from, member.now());
        if has_joined {
            self.present_at.insert(from, member.now());
        }
        if self.given_up.contains(from) {
            self.given_up = self.given_up - Peers::only(from);
            member.vouch_for(Peers::NONE);
        }
    }

    pub fn on_report(&mut self, member: &Member, from: Peer, sightings: Sightings) {
        self.reports.insert(from, (sightings, member.now()));
    }

    pub fn on_stopping(&mut self, member: &Member, peer: Peer) {
        self.stopping_at.insert(peer, member.now());
    }

    /// Says that this replica is about to stop. Returns whether the others will go on without it, or else its next start
    /// will wait only for those that answer or are being stopped too.
    pub fn prepare_to_stop(&mut self, member: &Member, io: &mut dyn Io) -> bool {
        self.on_stopping(member, member.raft.id);
        member.broadcast(&PeerMessage::Stopping, io);
        let since = *self.stopping_since.get_or_insert(member.now());
        let [heard, present] = [&self.heard_at, &self.present_at].map(|it| those(it, |at| at > since));
        let stopping = self.stopping(member);
        member.is_quorum(present - stopping)
            || (member.roster.awaited - heard - stopping).is_empty()
                && member.roster.since <= member.committed()
    }

    fn stopping(&self, member: &Member) -> Peers {
        those(&self.stopping_at, |at| member.now() < at + FAILOVER_MAX)
    }

    /// Takes an operator's word that these are gone.
    pub fn give_up(&mut self, absent: Peers) {
        self.given_up = absent;
    }

    /// The voters that must count in spite of the roster, if it leaves no quorum without those that were given up.
    pub fn stand_ins(&self, member: &Member) -> Peers {
        let roster = member.roster;
        let has_quorum = roster.is_quorum(roster.voters - self.given_up);
        if has_quorum { Peers::NONE } else { roster.voters - roster.counted - self.given_up }
    }

    /// Reports to the leader, or as the leader takes the next step.
    pub fn advance(&mut self, member: &Member, proposals: &mut Proposals, io: &mut dyn Io) {
        if !member.is_leader() {
            if member.raft.leader_id != raft::INVALID_ID && self.report_timer.due(member.now()) {
                member.send(
                    member.raft.leader_id,
                    &PeerMessage::Sightings(self.own_sightings(member, io)),
                    io,
                );
            }
            return;
        }
        let is_settled = member.roster.since <= member.committed() && !proposals.has_queued_roster();
        if is_settled
            && member.raft.commit_to_current_term()
            && let Some(roster) = self.next_roster(member, io)
        {
            for peer in member.peers().iter().chain([member.raft.id]) {
                let (from, to) = (member.roster.standing(peer), roster.standing(peer));
                if from != to {
                    tracing::info!(replica = %member.node_of(peer), ?from, ?to, "changing the roster");
                }
            }
            proposals.enqueue_roster(member, roster);
        }
    }

    fn own_sightings(&self, member: &Member, io: &dyn Io) -> Sightings {
        let present = those(&self.present_at, |at| member.timers.is_recent(at)) | Peers::only(member.raft.id);
        // One that has already ended is no longer present, and is no reason for haste.
        let stopping = self.stopping(member) & present;
        let is_urgent = !stopping.is_empty() && !member.is_quorum(present - stopping);
        let is_gone = |peer: &Peer| {
            let silence = member.now() - self.heard_at.get(peer).copied().unwrap_or_default();
            silence >= self.silence_max
                || silence >= FAILOVER_MAX && is_urgent
                || silence >= self.silence_max / STOPPED_HASTE && io.has_stopped(member.node_of(*peer))
        };
        let gone = self.given_up | member.peers().iter().filter(is_gone).collect();
        Sightings { present: present - gone, gone }
    }

    fn next_roster(&self, member: &Member, io: &dyn Io) -> Option<Roster> {
        let roster = member.roster;
        if !member.vouched().is_empty() {
            return Some(member.vouched().iter().fold(roster, |it, peer| it.with(peer, Standing::Counted)));
        }
        let Sightings { present, mut gone } = self.own_sightings(member, io);
        let (mut seen_by_any, mut seen_by_all, mut reporters) =
            (present, present, Peers::only(member.raft.id));
        for (&peer, &(theirs, at)) in &self.reports {
            if roster.counted.contains(peer) && present.contains(peer) && member.timers.is_recent(at) {
                (seen_by_any, seen_by_all) = (seen_by_any | theirs.present, seen_by_all & theirs.present);
                (gone, reporters) = (gone & theirs.gone, reporters | Peers::only(peer));
            }
        }
        let have_reported = ((present & roster.counted) - reporters).is_empty();
        let step = |peer| {
            let (is_listed, is_gone) = (member.listed.contains(peer), have_reported && gone.contains(peer));
            let keeps_up = have_reported
                && seen_by_all.contains(peer)
                && member.raft.prs().get(peer).is_some_and(|sent| sent.matched >= roster.since.max(1));
            Some(match roster.standing(peer) {
                Standing::Excused | Standing::Learner if !is_listed => Standing::Outside,
                Standing::Excused if seen_by_any.contains(peer) => Standing::Suspended,
                Standing::Suspended if is_gone || !is_listed => Standing::Excused,
                Standing::Suspended => Standing::Counted,
                Standing::Counted if !is_listed => Standing::Learner,
                Standing::Counted if is_gone => Standing::Suspended,
                Standing::Learner if is_gone => Standing::Outside,
                Standing::Learner if keeps_up => Standing::Counted,
                Standing::Outside if is_listed && keeps_up => Standing::Learner,
                Standing::Excused | Standing::Counted | Standing::Learner | Standing::Outside => return None,
            })
        };
        let mut steps = member.peers().iter().filter_map(|peer| Some(roster.with(peer, step(peer)?)));
        steps.find(|next| next.is_quorum(present))
    }
}

fn those(moments: &BTreeMap<Peer, Duration>, is_meant: impl Fn(Duration) -> bool) -> Peers {
    moments.iter().filter(|&(_, &at)| is_meant(at)).map(|(&peer, _)| peer).collect()
}
