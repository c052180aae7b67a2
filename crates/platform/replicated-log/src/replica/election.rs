//! Changing leaders quickly, and only for a reason.
//!
//! Followers take turns to stand, starting with the one after the lost leader, so votes are not split.
//! Each first asks for pre-votes, which a replica that still hears its leader ignores. A leader that is
//! not answered, or whose disk or echoes are much slower than the others', resigns and says so.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::Io;
use raft::{
    INVALID_ID, StateRole,
    eraftpb::{Message, MessageType},
};

use super::{Replica, persist::Durable};
use crate::{
    timers::Every,
    wire::{Letter, Life, Peer},
};

/// A leader resigns if a majority's slowest recent fsyncs are this many times faster than its own fastest.
const SLOW_DISK_FACTOR: u32 = 4;

#[derive(Debug, Default)]
pub struct Election {
    last_leader: Peer,
    /// The last term whose leader resigned. Its appends may still be on their way.
    resigned_term: u64,
    loyal_until: Duration,
    stand_at: Duration,
    heartbeat: Every,
    /// When a leader last heard each follower, and how long that one's fsyncs take.
    followers: BTreeMap<Peer, (Duration, Duration)>,
}

impl Replica {
    /// Hands a peer's message to Raft, and sets the timers by what it did.
    pub(super) fn step(&mut self, message: Message, sync_time: Duration, life: Life) {
        let Message { msg_type: kind, from, term, .. } = message;
        let (now, context, led) = (self.timers.now(), message.context.clone(), self.is_leader());
        let unwelcome = match kind {
            MessageType::MsgRequestPreVote => led || now < self.election.loyal_until,
            // A vote for an earlier life was a judgement of another log.
            MessageType::MsgRequestVoteResponse => context != life.0.to_le_bytes()[..],
            _ => false,
        };
        let (queued, state) = (self.raft.msgs.len(), self.raft.state);
        if unwelcome || self.raft.step(message).is_err() {
            return;
        }
        let answer = self.raft.msgs.get_mut(queued);
        let granted = answer.as_ref().is_some_and(|answer| !answer.reject);
        match kind {
            MessageType::MsgRequestVote => {
                answer.into_iter().for_each(|answer| answer.context = context.clone());
                if granted {
                    self.stand_after(self.timers.timeout());
                }
            }
            MessageType::MsgRequestPreVote if granted => self.make_way(from),
            _ if term != self.raft.term || term == self.election.resigned_term => {}
            MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot => {
                self.follow(from)
            }
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                self.election.followers.insert(from, (now, sync_time));
            }
            _ => {}
        }
        if self.raft.state != state {
            self.change_role(led);
        }
    }

    pub(super) fn hear_resignation(&mut self, term: u64) {
        if term == self.raft.term && !self.is_leader() {
            self.election.resigned_term = term;
            self.election.loyal_until = Duration::ZERO;
            self.stand_after(Duration::ZERO);
        }
    }

    /// Does what the timers call for, and says at what waking time they next will.
    pub(super) fn keep_time(&mut self, _: &Durable, io: &mut dyn Io) -> Duration {
        let now = self.timers.now();
        if !self.is_leader() && now >= self.election.stand_at {
            self.stand_after(self.timers.timeout() / 2);
            self.raft.campaign(raft::CAMPAIGN_PRE_ELECTION);
        }
        self.sound_peers(io);
        if let Some(cause) = self.cause_to_resign().filter(|_| self.is_leader()) {
            tracing::warn!(term = self.raft.term, "resigning, as a majority {cause}");
            self.broadcast(&Letter::Resign(self.raft.term), io);
            self.raft.become_follower(self.raft.term, INVALID_ID);
            self.change_role(true);
        }
        if !self.is_leader() {
            return self.election.stand_at;
        }
        if self.election.heartbeat.is_due(now, self.timers.heartbeat) {
            self.raft.bcast_heartbeat();
        }
        self.election.heartbeat.due()
    }

    /// Plans to stand after this wait and then those whose turn is earlier.
    pub(super) fn stand_after(&mut self, wait: Duration) {
        let turn = |peer: Peer| peer.wrapping_sub(self.election.last_leader + 1);
        let earlier = self.peers.iter().filter(|&&peer| turn(peer) < turn(self.raft.id)).count();
        self.election.stand_at = self.timers.now() + wait + self.timers.stagger() * earlier as u32;
    }

    fn follow(&mut self, leader: Peer) {
        self.election.last_leader = leader;
        self.election.loyal_until = self.timers.now() + self.timers.loyalty();
        self.stand_after(self.timers.timeout());
    }

    /// Gives a rival that has our pre-vote the time to win. Of two that stand at once, the lower goes on.
    fn make_way(&mut self, rival: Peer) {
        if self.raft.state == StateRole::PreCandidate && rival < self.raft.id {
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        let planned = self.election.stand_at;
        self.stand_after(self.timers.timeout() / 2);
        self.election.stand_at = self.election.stand_at.max(planned);
    }

    fn change_role(&mut self, led: bool) {
        if self.is_leader() {
            tracing::info!(term = self.raft.term, "elected leader");
            let unknown = (self.timers.now(), Duration::MAX);
            self.election.followers = self.peers.iter().map(|&peer| (peer, unknown)).collect();
            self.election.last_leader = self.raft.id;
        } else if led || self.raft.state == StateRole::Candidate {
            self.stand_after(self.timers.timeout());
        }
    }

    fn cause_to_resign(&self) -> Option<&'static str> {
        let (timers, own) = (&self.timers, self.outbox.fastest_recent_sync());
        let heard = self.election.followers.values().filter(|(at, _)| timers.now() < *at + timers.timeout());
        let faster = heard.clone().filter(|(_, theirs)| *theirs < own / SLOW_DISK_FACTOR);
        let majority = self.majority();
        if heard.count() + 1 < majority {
            Some("is silent")
        } else if own > timers.heartbeat / 2 && faster.count() >= majority {
            Some("has faster disks")
        } else {
            self.is_complained_of().then_some("finds this leader slow")
        }
    }
}
