//! What all parts of a replica share: its Raft state machine, its clock, and the way to its peers.

use std::{
    cell::{Ref, RefMut},
    time::Duration,
};

use bytes::Bytes;
use keelhaul_disk::Disk;
use keelhaul_protocol::{Fatal, Io, NodeId, Topology, epochs::Floor};
use raft::{
    Changer, INVALID_ID, Raft, StateRole,
    eraftpb::{ConfChangeSingle, ConfChangeType, Message, MessageType},
};

use crate::{
    lives::Lives,
    log::{Entry, Log, Position},
    raft_storage::RaftStorage,
    roster::{Peers, Roster},
    settings::Settings,
    stopped::FIRST_TERM,
    timers::Timers,
    window::APPENDS_IN_FLIGHT_MAX,
    wire::{Peer, PeerMessage},
};

/// The entries in one message, unless a single one is larger. Copying this much takes well under 1 ms.
pub const MESSAGE_BYTES_MAX: usize = 512 << 10;
/// The library knows only voters that count. So one that does not is a learner there, and its place among the voters
/// is kept by a placeholder that never answers, whose name is this much higher.
const PLACEHOLDER: Peer = 1 << 32;

/// One member of a Raft group.
pub struct Member {
    pub id: NodeId,
    /// The replicas that the cluster's configuration has now.
    pub listed: Peers,
    /// Those that it had before, and that may still be needed.
    leaving: Peers,
    /// What a log goes by until it holds a roster.
    pub founders: Roster,
    /// The last one in this replica's log, saved or not.
    pub roster: Roster,
    /// Those that an operator has said it need not wait for, until it has joined.
    pub absent: Peers,
    /// How far the witnesses have come, if its owner asks any. Within one history, no log is pruned beyond them.
    pub witnessed: u64,
    /// An entry that vouches for all before it, if not every entry does.
    pub compared_from: Option<u64>,
    /// The voters that it counts on an operator's word, until the roster changes.
    vouched: Peers,
    /// Since when it has led without hearing a quorum.
    pub unheard_since: Option<Duration>,
    pub lives: Lives,
    pub raft: Raft<RaftStorage>,
    pub timers: Timers,
}

impl Member {
    pub fn open(
        id: NodeId,
        topology: &Topology,
        settings: &Settings,
        disk: Box<dyn Disk>,
    ) -> Result<Self, Fatal> {
        if !topology.nodes.contains(&id) && !topology.leaving.contains(&id) {
            return Err(Fatal::other(format!("{id} is not in the cluster's configuration")));
        }
        if topology.of(id.role).chain(topology.founders_of(id.role)).any(|it| peer_of(it) > Peers::PEER_MAX) {
            return Err(Fatal::other(format!("there can be at most {} {}s", Peers::PEER_MAX, id.role)));
        }
        let founders = Roster::of_founders(topology.founders_of(id.role).map(peer_of).collect());
        let config = raft::Config {
            id: peer_of(id),
            pre_vote: true,
            max_size_per_msg: MESSAGE_BYTES_MAX as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // Followers learn of a commit with the next append or heartbeat, which halves the messages.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let log = Log::open(disk, settings)?.mending_unreadable_files();
        if !log.has_its_end() {
            let (last, synced) = (log.last().index, log.high_water().index);
            tracing::warn!(
                last,
                synced,
                "the log has lost its end, and proves nothing until it has caught up"
            );
        }
        let lives = Lives { newest: log.lives().clone(), ..Lives::default() };
        let storage = RaftStorage::new(log);
        let no_logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut member = Self {
            id,
            listed: Peers::NONE,
            leaving: Peers::NONE,
            founders,
            roster: founders,
            absent: Peers::NONE,
            witnessed: u64::MAX,
            compared_from: None,
            vouched: Peers::NONE,
            unheard_since: None,
            lives,
            raft: Raft::new(&config, storage, &no_logger).map_err(Fatal::other)?,
            timers: Timers::new(settings),
        };
        member.reconfigure(topology);
        member.follow_roster();
        Ok(member)
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        self.listed = topology.of(self.id.role).map(peer_of).collect();
        self.leaving =
            topology.leaving.iter().copied().filter(|it| it.role == self.id.role).map(peer_of).collect();
        self.configure_raft();
    }

    /// Goes by the log's last roster. It must follow everything that may change the log.
    pub fn follow_roster(&mut self) {
        let unstable = &self.raft.raft_log.unstable;
        let unsaved = unstable.entries.iter().rev().find_map(|entry| Roster::from_bytes(&entry.context));
        let roster = unsaved.or_else(|| match &unstable.snapshot {
            Some(snapshot) => Roster::from_bytes(&snapshot.data),
            None => self.log().roster_at(unstable.offset - 1),
        });
        let roster = roster.unwrap_or(self.founders);
        if std::mem::replace(&mut self.roster, roster) != roster {
            self.vouch_for(Peers::NONE);
        }
    }

    /// Gives an empty log the first entry that names its voters, unless those are its founders. Every replica makes the same.
    pub fn begin_among(&mut self, voters: Peers) {
        if self.raft.raft_log.last_index() > 0 || voters == self.founders.voters {
            return;
        }
        if self.raft.term < FIRST_TERM {
            self.step_down(FIRST_TERM);
        }
        let (position, roster) = (Position { term: FIRST_TERM, index: 1 }, Roster::first_after(0, voters));
        self.raft.raft_log.append(&[Entry { position, payload: Bytes::new(), roster: Some(roster) }.into()]);
        self.follow_roster();
    }

    /// Whether it has seen no election, and holds at most that first entry.
    pub fn is_unused(&self) -> bool {
        let has_only_begun =
            (self.raft.term, self.raft.raft_log.last_index(), self.roster.since) == (FIRST_TERM, 1, 1);
        self.raft.term == 0 || has_only_begun
    }

    pub fn vouched(&self) -> Peers {
        self.vouched
    }

    pub fn vouch_for(&mut self, voters: Peers) {
        self.vouched = voters;
        self.configure_raft();
    }

    /// The library takes one change at a time, and counts nothing until it has them all.
    fn configure_raft(&mut self) {
        let counted = self.counted();
        if !counted.contains(self.raft.id) && self.raft.state != StateRole::Follower {
            self.step_down(self.raft.term);
        }
        let placeholders = (self.roster.voters - counted).iter().map(|peer| peer + PLACEHOLDER);
        let learners = (self.peers() | Peers::only(self.raft.id)) - counted;
        let voters = counted.iter().chain(placeholders).map(|id| (id, ConfChangeType::AddNode));
        let wanted: Vec<_> =
            voters.chain(learners.iter().map(|id| (id, ConfChangeType::AddLearnerNode))).collect();
        let known = self.raft.prs().iter().map(|(&id, _)| (id, ConfChangeType::RemoveNode));
        let unwanted: Vec<_> = known.filter(|(id, _)| wanted.iter().all(|(other, _)| other != id)).collect();
        for (node_id, change_type) in wanted.into_iter().chain(unwanted) {
            let change = ConfChangeSingle { node_id, change_type, ..ConfChangeSingle::default() };
            let (configuration, changes) = Changer::new(self.raft.prs())
                .simple(&[change])
                .expect("voters are added before any is removed");
            let next_index = self.raft.raft_log.last_index() + 1;
            self.raft.mut_prs().apply_conf(configuration, changes, next_index);
        }
        self.raft.mut_store().configuration = self.raft.post_conf_change();
    }

    /// The other replicas, in the configuration or in the roster.
    pub fn peers(&self) -> Peers {
        (self.listed | self.leaving | self.roster.voters | self.roster.awaited) - Peers::only(self.raft.id)
    }

    /// Those whose votes and acknowledgements count.
    pub fn counted(&self) -> Peers {
        self.roster.counted | self.vouched
    }

    pub fn is_quorum(&self, peers: Peers) -> bool {
        (peers & self.counted()).are_most_of(self.roster.voters)
    }

    /// Whether one of the library's messages should leave. A replica is not told that it no longer counts until that is
    /// committed. Otherwise it might refuse its vote to all whose logs are shorter, and be unable to stand itself.
    pub fn should_send(&self, message: &Message) -> bool {
        let is_early = message.msg_type == MessageType::MsgAppend
            && !self.counted().contains(message.to)
            && self.roster.since > self.raft.raft_log.committed;
        message.to < PLACEHOLDER && !is_early
    }

    /// The waking time, on which all of a replica's timers run.
    pub fn now(&self) -> Duration {
        self.timers.now()
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether it leads, but sends neither heartbeats nor new entries until a quorum answers again.
    pub fn is_unheard(&self) -> bool {
        self.is_leader() && self.unheard_since.is_some()
    }

    /// Whether a newer life of this replica is known.
    pub fn is_outlived(&self) -> bool {
        self.lives.is_outlived(self.raft.id, self.lives.own)
    }

    /// The peers that must all answer before anything is taken to exist nowhere.
    pub fn awaited(&self) -> Peers {
        self.roster.awaited - self.absent - Peers::only(self.raft.id)
    }

    /// The last entry that is known to be committed and can be read from this replica's log.
    pub fn committed(&self) -> u64 {
        let log = &self.raft.raft_log;
        // A quorum of followers may have synced an entry before the leader has.
        log.committed.min(if self.is_leader() { log.unstable.offset - 1 } else { log.persisted })
    }

    /// The term and the index of that entry.
    pub fn committed_floor(&self) -> Floor {
        let index = self.committed();
        Floor { term: self.raft.raft_log.term(index).unwrap_or_default(), index }
    }

    /// Becomes a follower with no leader, in this term or a later one.
    pub fn step_down(&mut self, term: u64) {
        assert!(term >= self.raft.term, "terms only grow");
        self.raft.become_follower(term, INVALID_ID);
    }

    /// Spares a new leader the round trip in which it would probe where a follower's log ends, if that end is in its
    /// own log. This is only a guess at what to send: the follower checks it, and counts once it has answered.
    pub fn replicate_after(&mut self, follower: Peer, last: Position) {
        if !self.raft.raft_log.match_term(last.index, last.term) {
            return;
        }
        let Some(progress) = self.raft.mut_prs().get_mut(follower) else { return };
        progress.become_replicate();
        progress.next_idx = last.index + 1;
        self.raft.msgs.retain(|probe| (probe.to, probe.msg_type) != (follower, MessageType::MsgAppend));
        self.raft.send_append(follower);
    }

    pub fn log(&self) -> Ref<'_, Log> {
        self.raft.store().log.borrow()
    }

    pub fn log_mut(&self) -> RefMut<'_, Log> {
        self.raft.store().log.borrow_mut()
    }

    pub fn node_of(&self, peer: Peer) -> NodeId {
        NodeId { role: self.id.role, index: (peer - 1) as u16 }
    }

    pub fn nodes_of(&self, peers: Peers) -> Vec<NodeId> {
        peers.iter().map(|peer| self.node_of(peer)).collect()
    }

    pub fn send(&self, to: Peer, message: &PeerMessage, io: &mut dyn Io) {
        io.send(self.node_of(to), message.encode(&self.lives));
    }

    pub fn broadcast(&self, message: &PeerMessage, io: &mut dyn Io) {
        self.peers().iter().for_each(|peer| self.send(peer, message, io));
    }
}

pub fn peer_of(node: NodeId) -> Peer {
    Peer::from(node.index) + 1
}
