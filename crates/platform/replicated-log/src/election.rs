//! Changing leaders quickly, and only for a reason.
//!
//! Followers take turns to campaign, so that votes are not split: those in the preferred site first, and within a
//! site by their `ranking`. A site that is measured to be remote is never preferred. Each first asks for pre-votes, which a replica that still hears its leader
//! ignores, so a replica that returns from a partition disturbs nobody. A leader that should no longer lead resigns
//! and says so, which spares its followers the wait for their timeout.
//!
//! A follower is silent while it syncs, and an election would only give it more to sync. So a leader that hears no quorum
//! first falls silent itself. Followers that are awake then replace it, and those that were syncing answer, and it goes on.
//!
//! Silence alone says little, since an idle leader is silent for a whole heartbeat. But while work is known to wait for
//! the leader, every wait here is cut to the *patience*, which is a few round trips.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Histogram, Io, Site, Topology,
    timing::{Backoff, FAILOVER_MAX, HEALTHY_LAG_MAX, Periodic},
};
use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};

use crate::{
    log::Position,
    member::{Member, peer_of},
    ranking::Ranking,
    roster::Peers,
    wire::{Incarnation, Peer, PeerMessage},
};

/// A leader hands over to a preferred site once a follower there has kept up for this long. By then the rest of a
/// site that was lost has caught up too.
const HANDOVER_DELAY_MIN: Duration = Duration::from_secs(5);
/// The delay doubles with each handover, so that a site that cannot keep the lead is seldom given it.
const HANDOVER_DELAY_MAX: Duration = Duration::from_secs(300);
/// A site that has kept the lead for this long is trusted with it again as at first.
const LEAD_PROOF_TIME: Duration = HANDOVER_DELAY_MIN.saturating_mul(2);
/// Replicas that start together are cleared to join at different moments. Those of the preferred site may be this late.
const HEAD_START: Duration = Duration::from_millis(200);
/// A leader whose write has taken this long makes way, since only a follower can be excused. It has by then been unhealthy
/// for long enough to say why.
const HUNG_WRITE_MAX: Duration = HEALTHY_LAG_MAX.saturating_mul(2);

/// Why a leader gives up its term.
#[derive(Clone, Copy, Debug)]
enum Resignation {
    /// It can commit nothing, and no sync explains that.
    QuorumIsSilent,
    DiskHangs,
    HeirIsQuicker,
    PreferredSiteIsReady(Site),
    /// A leader never changes its own standing, so another must let it go.
    IsLeaving,
}

/// What a leader knows of one follower.
#[derive(Clone, Copy, Debug)]
struct Follower {
    heard_at: Duration,
    /// Since when it has answered without a gap of an election timeout, and has been quick enough to keep the lead.
    steady_since: Duration,
}

#[derive(Debug)]
pub struct Election {
    /// Where every member runs, this one too.
    sites: BTreeMap<Peer, Site>,
    pub ranking: Ranking,
    last_leader: Peer,
    /// A candidate whose log was shorter than this one, if no leader has been heard since.
    outdone: Peer,
    /// The last term whose leader resigned. Its appends may still be on their way.
    resigned_term: u64,
    /// When this replica last heard a leader that has not resigned since.
    leader_heard_at: Option<Duration>,
    /// Since when work has waited for a leader, with no word from one.
    awaited_since: Option<Duration>,
    /// When the wait before the next campaign began, and how long it is.
    planned: (Duration, Duration),
    /// Until when the last vote that this replica has asked for or given may still make a leader.
    voting_until: Duration,
    /// The term for which each rival was last given the time to win, if no leader has been heard since.
    yielded: BTreeMap<Peer, u64>,
    /// Those that have asked for pre-votes since this leader fell silent. They are awake, and will say no more to it.
    given_up: Peers,
    heartbeat: Periodic,
    /// Where the log ended at the last heartbeat.
    last_at_heartbeat: u64,
    followers: BTreeMap<Peer, Follower>,
    /// The term in which each peer last voted for this replica, and where its log ended then.
    voters: BTreeMap<Peer, (u64, Position)>,
    handover_delay: Backoff,
    /// The site for which this replica last resigned, until that has shown that it can keep the lead.
    handed_to: Option<Site>,
    /// When each peer last resigned for being slower than its heir. That may come with leading, so its score as a follower
    /// proves nothing, and it is not handed the lead for the longest delay, unless it restarts.
    outranked_at: BTreeMap<Peer, Duration>,
    /// When this replica began to follow the last leader.
    followed_since: Duration,
    /// The furthest that a leader has said the log is committed.
    pub leader_committed: u64,
    /// Shows an operator how much room the election timeout leaves.
    pub leader_silences: Histogram,
}

impl Election {
    pub fn new(member: &Member, topology: &Topology) -> Self {
        Self {
            sites: sites(member, topology),
            ranking: Ranking::new(member),
            last_leader: raft::INVALID_ID,
            outdone: raft::INVALID_ID,
            resigned_term: 0,
            leader_heard_at: None,
            awaited_since: None,
            planned: Default::default(),
            voting_until: Duration::ZERO,
            yielded: BTreeMap::new(),
            given_up: Peers::NONE,
            heartbeat: Periodic::new(member.timers.heartbeat),
            last_at_heartbeat: 0,
            followers: BTreeMap::new(),
            voters: BTreeMap::new(),
            handover_delay: Backoff::new(HANDOVER_DELAY_MIN, HANDOVER_DELAY_MAX),
            handed_to: None,
            outranked_at: BTreeMap::new(),
            followed_since: Duration::ZERO,
            leader_committed: 0,
            leader_silences: Histogram::default(),
        }
    }

    pub fn reconfigure(&mut self, member: &Member, topology: &Topology) {
        self.sites = sites(member, topology);
    }

    /// A member that is no longer listed is the least preferred.
    fn preference(&self, member: &Member, peer: Peer) -> (bool, Site) {
        let Some(&site) = self.sites.get(&peer) else { return (true, Site(u16::MAX)) };
        let mut neighbours = self.sites.iter().filter(|(_, theirs)| **theirs == site);
        (neighbours.all(|(&neighbour, _)| self.ranking.is_remote(member, neighbour)), site)
    }

    /// Whether one member should leave the lead to another. The gateways are in the preferred site, so to lead from
    /// elsewhere costs each of their requests a trip there and back.
    fn is_clearly_worse(&self, member: &Member, leader: Peer, heir: Peer) -> bool {
        let leaves_the_site = self.preference(member, leader) < self.preference(member, heir);
        self.ranking.is_clearly_worse(member, leader, heir, leaves_the_site)
    }

    /// Hands a peer's message to Raft, and sets the timers by what it did.
    pub fn step(&mut self, member: &mut Member, message: Message, incarnation: Incarnation) {
        let Message { msg_type: kind, from, term, commit, reject, log_term, index, .. } = message;
        let context = message.context.clone();
        if kind == MessageType::MsgRequestPreVote && member.is_unheard() {
            self.given_up = self.given_up | Peers::only(from);
            // Short of a quorum, an election would have to wait for the same syncs.
            if member.is_quorum(self.given_up | Peers::only(member.raft.id)) {
                self.followers.clear();
            }
        }
        let is_ignored = match kind {
            MessageType::MsgRequestPreVote => member.is_leader() || self.has_heard_leader_lately(member),
            // A vote for an earlier incarnation was a judgement of another log.
            MessageType::MsgRequestVoteResponse => context != incarnation.to_context(),
            _ => false,
        };
        let queued_before = member.raft.msgs.len();
        let state_before = member.raft.state;
        if is_ignored || member.raft.step(message).is_err() {
            return;
        }
        member.follow_roster();
        let last =
            Position { term: member.raft.raft_log.last_term(), index: member.raft.raft_log.last_index() };
        let answer = member.raft.msgs.get_mut(queued_before);
        let is_granted = answer.as_ref().is_some_and(|answer| !answer.reject);
        match kind {
            MessageType::MsgRequestVote => {
                // The answer names the incarnation that asked, and says where this log ends.
                if let Some(answer) = answer {
                    answer.context = context;
                    (answer.log_term, answer.index) = (last.term, last.index);
                }
                if is_granted {
                    self.voting_until = member.now() + member.timers.voting_time();
                    self.campaign_after(member, member.timers.timeout());
                } else if term == member.raft.term
                    && member.raft.vote == raft::INVALID_ID
                    && member.raft.leader_id == raft::INVALID_ID
                {
                    // The old leader woke between the two rounds and sent more entries, so this candidate may well lose.
                    self.outdone = from;
                    self.awaited_since.get_or_insert(member.now());
                    self.campaign_after(member, member.timers.patience() / 2);
                }
            }
            MessageType::MsgRequestPreVote if is_granted => self.yield_to(member, from, term),
            // Stragglers from a term that is over must not put off the next election.
            _ if term != member.raft.term || term == self.resigned_term => {}
            MessageType::MsgRequestVoteResponse if !reject && state_before == StateRole::Candidate => {
                self.voters.insert(from, (term, Position { term: log_term, index }));
            }
            MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot => {
                self.leader_committed = self.leader_committed.max(commit);
                self.on_leader_heard(member, from);
            }
            MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse => {
                self.on_follower_heard(member, from);
            }
            _ => {}
        }
        if member.raft.state != state_before {
            self.on_state_change(member, state_before);
        }
    }

    pub fn on_resignation(&mut self, member: &Member, leader: Peer, term: u64, is_outranked: bool) {
        if is_outranked {
            self.outranked_at.insert(leader, member.now());
        }
        if term == member.raft.term && !member.is_leader() {
            self.resigned_term = term;
            self.ranking.on_resignation(member);
            self.leader_heard_at = None;
            self.campaign_after(member, Duration::ZERO);
        }
    }

    /// Notes that work waits for the leader. Word that came while this replica was held up may be of that very delay.
    pub fn await_leader(&mut self, member: &Member) {
        if !member.timers.has_just_woken() {
            self.awaited_since.get_or_insert(member.now());
        }
    }

    /// Notes that the leader of this term has fallen silent, as it hears no quorum.
    pub fn on_unheard(&mut self, member: &Member, term: u64) {
        if term == member.raft.term {
            self.await_leader(member);
        }
    }

    /// Notes that a peer is recovering, so that no sync is the cause of its silence as a follower.
    pub fn on_recovering(&mut self, member: &Member, peer: Peer) {
        self.outranked_at.remove(&peer);
        if member.is_unheard() {
            self.followers.remove(&peer);
        }
    }

    /// Campaigns, resigns or sends heartbeats, as is due. Returns the waking time at which to be called again.
    /// `write_time` is how long the disk has been at its present write.
    pub fn advance(
        &mut self,
        member: &mut Member,
        write_time: Duration,
        may_stand: bool,
        io: &mut dyn Io,
    ) -> Duration {
        let now = member.now();
        // Without a quorum, haste would only flood the network.
        self.awaited_since.take_if(|since| member.is_leader() || now > *since + member.timers.timeout());
        if !member.is_leader() && now >= self.campaign_at(member) {
            if member.raft.leader_id != raft::INVALID_ID && member.raft.term != self.resigned_term {
                let leader = member.node_of(member.raft.leader_id);
                tracing::debug!(%leader, term = member.raft.term, "the leader is silent; asking for pre-votes");
            }
            self.campaign_after(member, member.timers.pre_vote_period());
            if may_stand {
                member.raft.campaign(raft::CAMPAIGN_PRE_ELECTION);
            } else {
                member.step_down(member.raft.term);
            }
        }
        if member.is_leader()
            && let Some(cause) = self.cause_to_resign(member, write_time, io)
        {
            self.resign(member, cause, io);
        }
        let is_unheard =
            member.is_leader() && !self.has_quorum(member, member.timers.quorum_timeout(), true, |_| true);
        if is_unheard && member.unheard_since.is_none() {
            self.given_up = Peers::NONE;
            tracing::debug!(term = member.raft.term, "no quorum answers; falling silent");
            member.broadcast(&PeerMessage::Unheard(member.raft.term), io);
        }
        member.unheard_since = is_unheard.then(|| member.unheard_since.unwrap_or(now));
        if !member.is_leader() {
            return self.campaign_at(member);
        }
        if is_unheard {
            return Duration::MAX;
        }
        if self.heartbeat.due(now) {
            self.send_heartbeats(member);
        }
        self.heartbeat.next()
    }

    /// A follower that has acknowledged a new entry since the last heartbeat needs none. Its answer would also bring it
    /// an empty append, so each costs four messages.
    fn send_heartbeats(&mut self, member: &mut Member) {
        let known = std::mem::replace(&mut self.last_at_heartbeat, member.raft.raft_log.last_index());
        let queued = member.raft.msgs.len();
        member.raft.bcast_heartbeat();
        let mut heartbeats = member.raft.msgs.split_off(queued);
        heartbeats
            .retain(|heartbeat| member.raft.prs().get(heartbeat.to).is_none_or(|sent| sent.matched <= known));
        member.raft.msgs.append(&mut heartbeats);
    }

    /// Plans the first campaign of a replica that has just joined.
    pub fn on_join(&mut self, member: &Member) {
        let is_preferred = self
            .sites
            .keys()
            .all(|&peer| self.preference(member, member.raft.id) <= self.preference(member, peer));
        let head_start = if is_preferred { Duration::ZERO } else { HEAD_START };
        self.campaign_after(member, member.timers.timeout() + head_start);
    }

    /// Plans to campaign after this wait, and after those whose turn is earlier.
    fn campaign_after(&mut self, member: &Member, wait: Duration) {
        self.planned = (member.now(), wait);
    }

    /// The longest that any wait may be just now.
    fn wait_max(&self, member: &Member) -> Duration {
        if self.awaited_since.is_some() { member.timers.patience() } else { Duration::MAX }
    }

    /// Members campaign in the order of this key. The lost leader comes last even in the preferred site, as it is the
    /// least likely to be well. Scores count in whole milliseconds, so that the order seldom changes.
    fn turn(&self, member: &Member, peer: Peer) -> impl Ord + use<> {
        let score = self.ranking.score(member, peer).map(|score| score.as_millis());
        let after_leader = peer.wrapping_sub(self.last_leader + 1);
        (
            peer == self.outdone,
            peer == self.last_leader,
            score.is_none(),
            self.preference(member, peer),
            score,
            after_leader,
        )
    }

    fn campaign_at(&self, member: &Member) -> Duration {
        let own_turn = self.turn(member, member.raft.id);
        let earlier = member.counted().iter().filter(|&peer| self.turn(member, peer) < own_turn).count();
        let ((since, wait), wait_max) = (self.planned, self.wait_max(member));
        // A leader that was only idle needs a trip to show that it has the work too.
        let earliest =
            self.awaited_since.map_or(Duration::ZERO, |awaited_since| awaited_since + wait_max / 2);
        // This is enough for the one before to have asked for pre-votes.
        let stagger = (member.timers.timeout() / 7).min(wait_max / 2);
        earliest.clamp(since + wait.min(wait_max), since + wait).max(self.voting_until)
            + stagger * earlier as u32
    }

    /// It is a shorter time than the timeout, as replicas do not hear their last from a leader at the same moment.
    fn has_heard_leader_lately(&self, member: &Member) -> bool {
        let lately = member.timers.timeout().min(self.wait_max(member)) * 2 / 3;
        self.leader_heard_at.is_some_and(|heard_at| member.now() < heard_at + lately)
    }

    fn on_leader_heard(&mut self, member: &Member, leader: Peer) {
        let heard_at = self.leader_heard_at.replace(member.now());
        if self.last_leader != leader {
            tracing::info!(leader = %member.node_of(leader), term = member.raft.term, "following a new leader");
            self.followed_since = member.now();
        } else if let Some(heard_at) = heard_at {
            self.leader_silences.observe(1, member.now() - heard_at);
        }
        if member.now() >= self.followed_since + LEAD_PROOF_TIME
            && self.handed_to.take_if(|site| self.sites.get(&leader) == Some(site)).is_some()
        {
            self.handover_delay.reset();
        }
        (self.last_leader, self.outdone) = (leader, raft::INVALID_ID);
        (self.awaited_since, self.voting_until) = (None, Duration::ZERO);
        self.yielded.clear();
        self.campaign_after(member, member.timers.timeout());
    }

    fn on_follower_heard(&mut self, member: &Member, from: Peer) {
        let (now, own) = (member.now(), member.raft.id);
        let is_too_slow = self.is_clearly_worse(member, from, own) && member.listed.contains(own);
        let follower = self.followers.entry(from).or_insert(Follower { heard_at: now, steady_since: now });
        if is_too_slow || now >= follower.heard_at + member.timers.timeout() {
            follower.steady_since = now;
        }
        follower.heard_at = now;
    }

    /// Gives a rival that has our pre-vote the time to win. Of two that campaign at once, the one in the preferred
    /// site goes on, or else the lower.
    ///
    /// One that hears no quorum would ask for ever. So a replica that does hear one gives it that time only once.
    fn yield_to(&mut self, member: &mut Member, rival: Peer, term: u64) {
        let hears_quorum = |peer| self.ranking.score(member, peer).is_some();
        let is_deaf = hears_quorum(member.raft.id) && !hears_quorum(rival);
        if self.yielded.insert(rival, term) == Some(term) && is_deaf {
            return;
        }
        let priority = |peer: Peer| (self.preference(member, peer), peer);
        if member.raft.state == StateRole::PreCandidate && priority(rival) < priority(member.raft.id) {
            member.step_down(member.raft.term);
        }
        if member.raft.state == StateRole::Follower {
            self.voting_until = member.now() + member.timers.voting_time();
        }
        let (since, wait) = self.planned;
        let left = (since + wait).saturating_sub(member.now());
        self.campaign_after(member, left.max(member.timers.timeout() / 2));
    }

    fn on_state_change(&mut self, member: &mut Member, before: StateRole) {
        if member.is_leader() {
            tracing::info!(term = member.raft.term, "elected leader");
            // Every follower gets a full timeout in which to answer, after the trip there and back.
            let fresh = Follower {
                heard_at: member.now() + member.timers.longest_round_trip,
                steady_since: member.now(),
            };
            self.followers = member.peers().iter().map(|peer| (peer, fresh)).collect();
            (self.last_leader, self.outdone) = (member.raft.id, raft::INVALID_ID);
            self.ranking.outranked_since = None;
            for (&voter, &(term, last)) in &self.voters {
                if term == member.raft.term {
                    member.replicate_after(voter, last);
                }
            }
            return;
        }
        if before == StateRole::Leader {
            tracing::warn!(term = member.raft.term, "no longer the leader, as a peer is in a later term");
        }
        if member.raft.state == StateRole::Candidate {
            self.voting_until = member.now() + member.timers.voting_time();
        }
        if before == StateRole::Leader || member.raft.state == StateRole::Candidate {
            self.campaign_after(member, member.timers.timeout());
        }
    }

    /// Whether there is a quorum among this leader's own copy, if that counts, and the followers that it has heard `within` some time.
    fn has_quorum(
        &self,
        member: &Member,
        within: Duration,
        has_own_copy: bool,
        is_up: impl Fn(Peer) -> bool,
    ) -> bool {
        let heard =
            self.followers.iter().filter(|&(&peer, it)| member.now() < it.heard_at + within && is_up(peer));
        member.is_quorum(heard.map(|(&peer, _)| peer).chain(has_own_copy.then_some(member.raft.id)).collect())
    }

    fn cause_to_resign(&mut self, member: &Member, write_time: Duration, io: &dyn Io) -> Option<Resignation> {
        let now = member.now();
        let heir = (member.peers() & member.counted()).iter().min_by_key(|&peer| self.turn(member, peer));
        let is_worse = heir.is_some_and(|heir| self.is_clearly_worse(member, member.raft.id, heir));
        let is_outranked = self.ranking.is_outranked(member, is_worse);
        let mut heard =
            self.followers.iter().filter(|(_, follower)| now < follower.heard_at + member.timers.timeout());
        let is_leaving = !member.listed.contains(member.raft.id);
        let can_take_over = |(&peer, follower): (&Peer, &Follower)| {
            self.preference(member, peer) < self.preference(member, member.raft.id)
                && member.counted().contains(peer)
                && (is_leaving
                    || self.outranked_at.get(&peer).is_none_or(|&at| now >= at + HANDOVER_DELAY_MAX))
                && now
                    >= follower.steady_since
                        + if is_leaving { member.timers.timeout() } else { self.handover_delay.delay() }
                && member
                    .raft
                    .prs()
                    .get(peer)
                    .is_some_and(|sent| sent.matched >= member.raft.raft_log.committed)
        };
        let (timeout, is_disk_sound) = (member.timers.quorum_timeout(), write_time < HEALTHY_LAG_MAX);
        if !self.has_quorum(member, timeout, is_disk_sound, |_| true) {
            let is_up = |peer| !io.has_stopped(member.node_of(peer));
            let may_be_syncing = is_disk_sound && self.has_quorum(member, FAILOVER_MAX, true, is_up);
            (!may_be_syncing).then_some(Resignation::QuorumIsSilent)
        } else if write_time >= HUNG_WRITE_MAX {
            Some(Resignation::DiskHangs)
        } else if is_outranked {
            Some(Resignation::HeirIsQuicker)
        } else {
            // The best site that is up campaigns first, whichever was found ready.
            let (_, site) = heard.clone().map(|(&peer, _)| self.preference(member, peer)).min()?;
            heard.any(can_take_over).then_some(if is_leaving {
                Resignation::IsLeaving
            } else {
                Resignation::PreferredSiteIsReady(site)
            })
        }
    }

    fn resign(&mut self, member: &mut Member, cause: Resignation, io: &mut dyn Io) {
        tracing::warn!(term = member.raft.term, ?cause, "resigning as leader");
        if let Resignation::PreferredSiteIsReady(site) = cause {
            self.handover_delay.fail();
            self.handed_to = Some(site);
        }
        self.ranking.on_resignation(member);
        let is_outranked = matches!(cause, Resignation::HeirIsQuicker);
        member.broadcast(&PeerMessage::Resign { term: member.raft.term, is_outranked }, io);
        member.step_down(member.raft.term);
        // The others have had the time of its silence to go first.
        let silence = member.unheard_since.map_or(Duration::ZERO, |since| member.now() - since);
        self.campaign_after(member, member.timers.timeout().saturating_sub(silence));
    }
}

fn sites(member: &Member, topology: &Topology) -> BTreeMap<Peer, Site> {
    topology.of(member.id.role).map(|node| (peer_of(node), topology.site_of(node))).collect()
}
