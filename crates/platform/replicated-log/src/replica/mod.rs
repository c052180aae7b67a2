//! One copy of the log: the Raft library, and all that surrounds it.
//!
//! [`Replica::receive`] only changes memory and queues letters. [`Replica::advance`] then writes all that
//! the burst brought with one fsync, and sends what was waiting for it.

mod election;
mod persist;
mod proposals;
mod recover;
mod repair;
mod sounding;
#[cfg(test)]
mod tests;

use std::cell::{Ref, RefMut};

use bytes::Bytes;
use keelhaul_disk::Disk;
use keelhaul_protocol::{Fatal, Io, NodeId, Report, Time, Topology, log::LogIndex};
use raft::{Raft, StateRole};

use self::{
    election::Election, persist::Outbox, proposals::Proposals, recover::Witness, repair::Repair,
    sounding::Sounding,
};
use crate::{
    Settings,
    log::Log,
    recovery::Recovery,
    store::Store,
    timers::Timers,
    wire::{Letter, Life, Peer},
};

/// The entries in one message, unless a single one is larger. Copying this much takes well under 1 ms.
const MESSAGE_BYTES_MAX: usize = 512 << 10;
/// Appends on their way to one follower. At one batch every 2 ms, it covers the time of an election.
const APPENDS_IN_FLIGHT_MAX: usize = 64;

/// One copy of a replicated log. Its peers are the other nodes of its role.
///
/// Its owner passes on every `Message::Consensus`, and calls [`advance`](Self::advance) after every burst
/// of messages or proposals and by the time that it names.
pub struct Replica {
    id: NodeId,
    peers: Vec<Peer>,
    settings: Settings,
    raft: Raft<Store>,
    /// Drawn in the first turn.
    life: Option<Life>,
    /// Present from every start until this replica has caught up.
    recovery: Option<Recovery>,
    timers: Timers,
    election: Election,
    sounding: Sounding,
    outbox: Outbox,
    witness: Witness,
    repair: Repair,
    proposals: Proposals,
}

impl Replica {
    /// Opens the log on a disk, which may be empty, old or damaged.
    pub fn open(
        id: NodeId,
        topology: &Topology,
        settings: Settings,
        disk: Box<dyn Disk>,
    ) -> Result<Self, Fatal> {
        let voters: Vec<Peer> = topology.of(id.role).map(peer_of).collect();
        if !topology.nodes.contains(&id) {
            return Err(Fatal::other(format!("{id} is not in the cluster's configuration")));
        }
        let config = raft::Config {
            id: peer_of(id),
            pre_vote: true,
            max_size_per_msg: MESSAGE_BYTES_MAX as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            // Followers learn of a commit with the next append or heartbeat, which halves the messages.
            skip_bcast_commit: true,
            ..raft::Config::default()
        };
        let store = Store::new(Log::open(disk, &settings)?, voters.clone());
        let silence = slog::Logger::root(slog::Discard, slog::o!());
        Ok(Self {
            id,
            peers: voters.into_iter().filter(|&peer| peer != config.id).collect(),
            settings,
            raft: Raft::new(&config, store, &silence).map_err(Fatal::other)?,
            life: None,
            recovery: Some(Recovery::default()),
            timers: Timers::new(&settings),
            election: Election::default(),
            sounding: Sounding::default(),
            outbox: Outbox::default(),
            witness: Witness::default(),
            repair: Repair::default(),
            proposals: Proposals::default(),
        })
    }

    /// Takes in the contents of a `Message::Consensus`.
    pub fn receive(&mut self, from: NodeId, message: &[u8], io: &mut dyn Io) -> Result<(), Fatal> {
        let known = from.role == self.id.role && self.peers.contains(&peer_of(from));
        let Some(letter) = Letter::decode(message).filter(|_| known) else { return Ok(()) };
        let (from, life) = (peer_of(from), self.begin_turn(io));
        match letter {
            // Recover before voting: until then Raft hears nothing, so it neither votes nor acknowledges.
            Letter::Raft(..) | Letter::Resign(_) | Letter::Sound { .. } if self.recovery.is_some() => {}
            Letter::Raft(message, sync_time) => {
                if let Some(message) = message.unpack(from, self.raft.store()) {
                    self.step(message, sync_time, life);
                }
            }
            Letter::Resign(term) => self.hear_resignation(term),
            Letter::Sound { sent, complaint } => self.hear_sound(from, sent, complaint, io),
            Letter::Echo(sent) => self.hear_echo(from, io.now().saturating_sub(sent)),
            Letter::Survey(survey) => self.hear_survey(from, survey),
            Letter::Standing(survey, standing) if survey.life == life => {
                self.hear_standing(from, survey.round, standing);
            }
            Letter::Standing(..) => {}
            Letter::WantExcerpt(after) => self.want_excerpt(from, after),
            Letter::Excerpt(excerpt) => self.copy_excerpt(from, excerpt),
            Letter::WantEntry(position) => self.show_holding(from, position, io)?,
            Letter::Holding(position, holding) => self.hear_holding(from, position, holding)?,
        }
        Ok(())
    }

    /// Writes, syncs and sends all that is due, and says when to be called again.
    pub fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        let life = self.begin_turn(io);
        self.append_batch();
        let durable = self.persist(io)?;
        self.send_held(&durable, life, io);
        self.answer_recovering_peers(&durable, life, io)?;
        self.repair(&durable, io)?;
        let due =
            if self.recovery.is_some() { self.recover(&durable, io) } else { self.keep_time(&durable, io) };
        self.raft.store().end_turn()?;
        Ok(if self.has_unsaved_work() {
            io.now()
        } else {
            self.timers.clock_at(due.min(self.proposals.due()))
        })
    }

    /// The last entry that is known to be committed and is on this disk.
    pub fn committed(&self) -> LogIndex {
        LogIndex(self.raft.raft_log.committed.min(self.raft.raft_log.persisted))
    }

    /// Committed entries from `first` on: about `bytes_max` of them, but at least one if it can. There
    /// are none if `first` is pruned, or is damaged and being repaired. Consensus's own entries are empty.
    pub fn read(&mut self, first: LogIndex, bytes_max: usize) -> Result<Vec<Bytes>, Fatal> {
        let entries = self.log_mut().read(first.0, self.committed().0, bytes_max)?;
        Ok(entries.into_iter().map(|entry| entry.payload).collect())
    }

    /// The last entry that is gone.
    pub fn pruned(&self) -> LogIndex {
        LogIndex(self.log().pruned().index)
    }

    /// Gives up committed entries up to here. A peer that lacks them will skip them.
    pub fn prune(&mut self, through: LogIndex) -> Result<(), Fatal> {
        self.log_mut().prune(through.min(self.committed()).0)
    }

    /// The term, if this replica leads and has committed an entry of its own, and so all earlier ones.
    pub fn leading(&self) -> Option<u64> {
        (self.is_leader() && self.raft.commit_to_current_term()).then_some(self.raft.term)
    }

    /// Who is believed to lead.
    pub fn leader(&self) -> Option<NodeId> {
        (self.raft.leader_id != raft::INVALID_ID).then(|| self.node_of(self.raft.leader_id))
    }

    /// Whether it has caught up since it started, and takes part.
    pub fn is_ready(&self) -> bool {
        self.recovery.is_none()
    }

    /// Its state and metrics.
    pub fn report(&self) -> Report {
        let log = self.log();
        Report::healthy()
            .not_ready_if(!self.is_ready(), "it has not caught up with its peers")
            .leading(self.leading().is_some())
            .gauge("term", "The Raft term, which grows with each election.", self.raft.term)
            .gauge("log_last_index", "The last entry in this replica's log.", log.last().index)
            .gauge("log_committed_index", "The last entry known to be committed.", self.committed().0)
            .gauge("log_pruned_index", "The last entry that was pruned.", log.pruned().index)
            .gauge("log_segments", "Files that hold the log.", log.segment_count())
            .gauge(
                "log_damaged_entries",
                "Entries that failed their checksum and await repair.",
                log.holes().len(),
            )
            .counter("log_repairs_total", "Damaged entries repaired from a peer.", self.repair.mended)
            .counter("log_syncs_total", "Syncs of the log to disk.", self.outbox.syncs)
            .counter("log_sync_seconds_total", "Time spent syncing the log.", self.outbox.sync_time_total)
            .gauge("election_timeout_seconds", "How long a leader may now be silent.", self.timers.timeout())
    }

    fn begin_turn(&mut self, io: &mut dyn Io) -> Life {
        self.timers.observe(io.now(), self.raft.term);
        *self.life.get_or_insert_with(|| Life(io.random()))
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn majority(&self) -> usize {
        self.peers.len().div_ceil(2) + 1
    }

    fn log(&self) -> Ref<'_, Log> {
        self.raft.store().log.borrow()
    }

    fn log_mut(&self) -> RefMut<'_, Log> {
        self.raft.store().log.borrow_mut()
    }

    fn node_of(&self, peer: Peer) -> NodeId {
        NodeId { role: self.id.role, index: (peer - 1) as u16 }
    }

    fn send(&self, to: Peer, letter: &Letter, io: &mut dyn Io) {
        io.send(self.node_of(to), letter.encode());
    }

    fn broadcast(&self, letter: &Letter, io: &mut dyn Io) {
        self.peers.iter().for_each(|&peer| self.send(peer, letter, io));
    }
}

fn peer_of(node: NodeId) -> Peer {
    Peer::from(node.index) + 1
}
