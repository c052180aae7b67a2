//! What all parts of a replica share: its Raft state machine, its clock, and the way to its peers.

use std::{
    cell::{Ref, RefMut},
    time::Duration,
};

use keelhaul_disk::Disk;
use keelhaul_protocol::{Fatal, Io, NodeId, Topology};
use raft::{
    INVALID_ID, ProgressState, Raft, StateRole,
    eraftpb::{Message, MessageType},
};

use crate::{
    lives::Lives,
    log::{Log, Position, weight},
    raft_storage::RaftStorage,
    settings::Settings,
    timers::Timers,
    wire::{Peer, PeerMessage},
};

/// The entries in one message, unless a single one is larger. Copying this much takes well under 1 ms.
pub const MESSAGE_BYTES_MAX: usize = 512 << 10;
/// Appends on their way to one follower. At one batch a millisecond, it covers the time of an election.
const APPENDS_IN_FLIGHT_MAX: usize = 64;
/// The same for large ones, as when a follower catches up. More would hold up the leader's other traffic, and
/// overflow the link's queue, after which all would be sent again.
const LARGE_APPENDS_IN_FLIGHT_MAX: usize = 4;

/// One member of a Raft group.
pub struct Member {
    pub id: NodeId,
    /// The other members.
    pub peers: Vec<Peer>,
    /// Those that an operator has said it need not wait for, until it has joined.
    pub absent: Vec<Peer>,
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
        if !topology.nodes.contains(&id) {
            return Err(Fatal::other(format!("{id} is not in the cluster's configuration")));
        }
        let voters: Vec<Peer> = topology.of(id.role).map(peer_of).collect();
        let config = raft::Config {
            id: peer_of(id),
            pre_vote: true,
            max_size_per_msg: MESSAGE_BYTES_MAX as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // Followers learn of a commit with the next append or heartbeat, which halves the messages.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let log = Log::open(disk, settings)?;
        let lives = Lives { newest: log.lives().clone(), ..Lives::default() };
        let storage = RaftStorage::new(log, voters.clone());
        let no_logger = slog::Logger::root(slog::Discard, slog::o!());
        Ok(Self {
            id,
            peers: voters.into_iter().filter(|&peer| peer != config.id).collect(),
            absent: Vec::new(),
            lives,
            raft: Raft::new(&config, storage, &no_logger).map_err(Fatal::other)?,
            timers: Timers::new(settings),
        })
    }

    /// The waking time, on which all of a replica's timers run.
    pub fn now(&self) -> Duration {
        self.timers.now()
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether a newer life of this replica is known.
    pub fn is_outlived(&self) -> bool {
        self.lives.is_outlived(self.raft.id, self.lives.own)
    }

    /// How many members, this one included, make a quorum.
    pub fn quorum(&self) -> usize {
        self.peers.len().div_ceil(2) + 1
    }

    /// The peers that must all answer before anything is taken to exist nowhere.
    pub fn awaited(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| !self.absent.contains(peer))
    }

    /// The last entry that is known to be committed and can be read from this replica's log.
    pub fn committed(&self) -> u64 {
        let log = &self.raft.raft_log;
        // A quorum of followers may have synced an entry before the leader has.
        log.committed.min(if self.is_leader() { log.unstable.offset - 1 } else { log.persisted })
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
        let progress = self.raft.mut_prs().get_mut(follower).expect("only members vote");
        progress.become_replicate();
        progress.next_idx = last.index + 1;
        self.raft.msgs.retain(|probe| (probe.to, probe.msg_type) != (follower, MessageType::MsgAppend));
        self.raft.send_append(follower);
    }

    /// Bounds what an append, and those after it, put on the link to a follower that is behind.
    pub fn bound_in_flight(&mut self, append: &mut Message) {
        // The library repeats a probe at every heartbeat until it is answered, and one entry probes as well as many.
        if self.raft.prs().get(append.to).is_some_and(|follower| follower.state == ProgressState::Probe) {
            append.entries.truncate(1);
        }
        let bytes: usize = append.entries.iter().map(|entry| weight(&entry.data)).sum();
        if bytes > 0 {
            let window = if bytes > MESSAGE_BYTES_MAX / 2 {
                LARGE_APPENDS_IN_FLIGHT_MAX
            } else {
                APPENDS_IN_FLIGHT_MAX
            };
            self.raft.adjust_max_inflight_msgs(append.to, window);
        }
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

    pub fn send(&self, to: Peer, message: &PeerMessage, io: &mut dyn Io) {
        io.send(self.node_of(to), message.encode(&self.lives));
    }

    pub fn broadcast(&self, message: &PeerMessage, io: &mut dyn Io) {
        self.peers.iter().for_each(|&peer| self.send(peer, message, io));
    }
}

pub fn peer_of(node: NodeId) -> Peer {
    Peer::from(node.index) + 1
}
