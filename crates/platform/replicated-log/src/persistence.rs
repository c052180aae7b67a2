//! Fsync before answering.
//!
//! Votes and acknowledgements are promises. Sending one takes a [`Durable`], which only [`Persistence::persist`] makes.
//!
//! A leader's appends promise nothing, so they leave at once, and its own copy is written on another thread. That copy
//! counts towards a quorum only once it is synced, like any follower's. So a leader's disk can stall without delaying
//! a commit or a heartbeat, and is no reason for an election. It does make the leader unhealthy, as a copy is missing.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Fatal, Histogram, Io, Time, timing::CatchUp};
use raft::eraftpb::{Message, MessageType};

use crate::{
    lives::Lives,
    log::{Entry, weight},
    member::Member,
    raft_storage,
    ranking::Ranking,
    roster::Roster,
    settings::Settings,
    window,
    wire::{Incarnation, PeerMessage, RaftMessage},
};

/// A follower can acknowledge only whole messages, and a link that was idle, as a new leader's are, carries little in its
/// first round trips. In pieces of about this size, the oldest entries do not wait for the youngest to cross it.
const PIECE_BYTES: usize = 16 << 10;

/// Proof that everything this replica may promise in this turn is on the disk: its term, its vote, the lives that it
/// knows of, and unless it leads, every entry.
pub struct Durable(());

#[derive(Debug)]
pub struct Persistence {
    write_behind_bytes_max: usize,
    /// Messages that wait for the fsync of this turn.
    held: Vec<Message>,
    /// How well the disk follows the entries that are written behind.
    disk: CatchUp<u64>,
    /// When the last of those that have begun were handed to the disk, by the clock and in waking time.
    handed_over_at: (Time, Duration),
    pub sync_times: Histogram,
}

impl Persistence {
    pub fn new(settings: &Settings) -> Self {
        Self {
            write_behind_bytes_max: settings.write_behind_bytes_max,
            held: Vec::new(),
            disk: CatchUp::default(),
            handed_over_at: Default::default(),
            sync_times: Histogram::default(),
        }
    }

    /// Sends what may go early, then saves the term, the vote and all new entries.
    pub fn persist(
        &mut self,
        member: &mut Member,
        ranking: &Ranking,
        io: &mut dyn Io,
    ) -> Result<Durable, Fatal> {
        window::refill(member, ranking);
        self.send_early(member, ranking, io);
        if self.may_write_behind(member) {
            member.log_mut().write_behind();
            save(member)?;
            let now = io.now();
            let durable = member.log_mut().advance_writes()?;
            if let Some(durable) = durable {
                let (began, _) = std::mem::replace(&mut self.handed_over_at, (now, member.now()));
                if durable.index > member.raft.raft_log.persisted {
                    member.timers.note_sync(io.now().saturating_sub(began));
                }
                member.raft.on_persist_entries(durable.index, durable.term);
            }
        } else {
            self.write_through(member, io)?;
            self.handed_over_at = (io.now(), member.now());
        }
        assert!(!has_unsaved_state(member), "nothing is promised before it is saved");
        let saved = member.log().roster_at(u64::MAX).unwrap_or(member.founders);
        assert_eq!(member.roster, saved, "a replica goes by the last roster in its log");
        // The library reads whatever is not applied before it campaigns. We apply nothing.
        member.raft.commit_apply(member.raft.raft_log.committed.min(member.raft.raft_log.persisted));
        self.disk.hear(member.log().last().index, io.now());
        self.disk.review(io.now(), |&index| {
            member.raft.raft_log.persisted >= index || !has_unsynced_entries(member)
        });
        Ok(Durable(()))
    }

    /// Whether entries have waited for the disk so long that this copy cannot be counted on.
    pub fn is_lagging(&self) -> bool {
        self.disk.is_behind() && !self.disk.is_current()
    }

    /// How long the disk has been at its present write. It goes by the waking time, so that no pause is blamed on the disk.
    pub fn write_time(&self, member: &Member) -> Duration {
        member.now().saturating_sub(self.handed_over_at.1)
    }

    /// Whether entries may be written on another thread. A leader that is a quorum gains nothing by that. One whose
    /// disk is too far behind waits for the disk, and is replaced if that takes long.
    fn may_write_behind(&self, member: &Member) -> bool {
        member.is_leader()
            && member.roster.quorum() > 1
            && !has_unsaved_hard_state(member)
            && member.log().queued_bytes() < self.write_behind_bytes_max
    }

    fn write_through(&mut self, member: &mut Member, io: &mut dyn Io) -> Result<(), Fatal> {
        let has_work = has_unsaved_state(member) || has_unsynced_entries(member);
        if has_work {
            io.flush();
        }
        let began = io.now();
        member.log_mut().write_through()?;
        if has_work {
            save(member)?;
            let last = member.log().last();
            member.raft.on_persist_entries(last.index, last.term);
            member.timers.note_sync(io.now().saturating_sub(began));
            self.sync_times.observe(1, member.timers.sync_time);
        }
        Ok(())
    }

    /// Sends the votes and acknowledgements that waited for the disk.
    pub fn send_held(&mut self, _: &Durable, member: &Member, incarnation: Incarnation, io: &mut dyn Io) {
        for mut message in std::mem::take(&mut self.held) {
            if message.msg_type == MessageType::MsgRequestVote {
                message.context = incarnation.to_context();
            }
            send(member, &message, io);
        }
    }

    fn send_early(&mut self, member: &mut Member, ranking: &Ranking, io: &mut dyn Io) {
        // Followers that keep up are all sent the same append, which is encoded once.
        let mut encoded = BTreeMap::new();
        for mut message in std::mem::take(&mut member.raft.msgs) {
            match message.msg_type {
                _ if !member.should_send(&message) => {}
                MessageType::MsgAppend => {
                    window::bound_in_flight(member, ranking, &mut message);
                    let identity = (message.term, message.index, message.entries.len(), message.commit);
                    let to = member.node_of(message.to);
                    for piece in encoded
                        .entry(identity)
                        .or_insert_with(|| encode_in_pieces(message, &member.lives))
                        .iter()
                    {
                        io.send(to, piece.clone());
                    }
                }
                MessageType::MsgHeartbeat => send(member, &message, io),
                MessageType::MsgSnapshot => {
                    send(member, &message, io);
                    // Expect no report on it. If it is lost, the next probe leads to another.
                    if let Some(progress) = member.raft.mut_prs().get_mut(message.to) {
                        progress.become_probe();
                    }
                }
                _ => self.hold(message),
            }
        }
    }

    /// Holds a message. An acknowledgement replaces the one before it, if that says less.
    ///
    /// So does an answer to a heartbeat. The leader sends entries for each that it gets, and a follower that wakes
    /// from a pause has hundreds of heartbeats to answer.
    fn hold(&mut self, message: Message) {
        let is_alike = |other: &Message| {
            matches!(other.msg_type, MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse)
                && !other.reject
                && (other.msg_type, other.to, other.term) == (message.msg_type, message.to, message.term)
        };
        if is_alike(&message) {
            self.held.retain(|earlier| !is_alike(earlier) || earlier.index > message.index);
        }
        self.held.push(message);
    }
}

/// Whether Raft has anything to save or to send, for which another turn is due at once.
pub fn has_pending_work(member: &Member) -> bool {
    !member.raft.msgs.is_empty() || has_unsaved_state(member)
}

/// Whether entries that were written behind are not yet known to be durable.
pub fn has_unsynced_entries(member: &Member) -> bool {
    member.raft.raft_log.persisted + 1 < member.raft.raft_log.unstable.offset
}

fn has_unsaved_state(member: &Member) -> bool {
    let unstable = &member.raft.raft_log.unstable;
    !unstable.entries.is_empty() || unstable.snapshot.is_some() || has_unsaved_hard_state(member)
}

fn has_unsaved_hard_state(member: &Member) -> bool {
    let log = member.log();
    log.hard_state() != (member.raft.term, member.raft.vote) || *log.lives() != member.lives.newest
}

fn save(member: &mut Member) -> Result<(), Fatal> {
    if has_unsaved_hard_state(member) {
        member.log_mut().set_lives(&member.lives.newest);
        member.log_mut().save_hard_state(member.raft.term, member.raft.vote)?;
    }
    if let Some(snapshot) = member.raft.snap() {
        let (pruned, roster) = (raft_storage::position_of(snapshot), Roster::from_bytes(&snapshot.data));
        tracing::info!(index = pruned.index, "skipping entries that the peers have pruned");
        member.log_mut().restart_after(pruned, roster)?;
        member.raft.raft_log.stable_snap(pruned.index);
        member.raft.on_persist_snap(pruned.index);
    }
    let entries: Vec<Entry> = member.raft.raft_log.unstable_entries().iter().map(Into::into).collect();
    if let Some(last) = entries.last().map(|entry| entry.position) {
        member.timers.saved_bytes += entries.iter().map(|entry| entry.payload.len()).sum::<usize>();
        member.log_mut().append(&entries, member.raft.raft_log.committed)?;
        member.raft.raft_log.stable_entries(last.index, last.term);
    }
    Ok(())
}

/// Encodes an append as several that follow each other.
fn encode_in_pieces(mut append: Message, lives: &Lives) -> Vec<keelhaul_protocol::Message> {
    let mut entries = std::mem::take(&mut append.entries).into_iter().peekable();
    let mut pieces = Vec::new();
    loop {
        let mut bytes = 0;
        while let Some(entry) = entries.next_if(|_| bytes < PIECE_BYTES) {
            bytes += weight(&entry.data);
            append.entries.push(entry);
        }
        pieces.push(PeerMessage::Raft(RaftMessage::pack(&append)).encode(lives));
        let (Some(last), Some(_)) = (append.entries.pop(), entries.peek()) else { return pieces };
        (append.log_term, append.index) = (last.term, last.index);
        append.entries.clear();
    }
}

fn send(member: &Member, message: &Message, io: &mut dyn Io) {
    member.send(message.to, &PeerMessage::Raft(RaftMessage::pack(message)), io);
}
