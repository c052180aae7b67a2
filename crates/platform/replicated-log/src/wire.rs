//! What replicas say to each other.
//!
//! The Raft library's messages are copied field by field into our own, so no protobuf is ever parsed, and
//! only the kinds that we use can reach it.

use bytes::Bytes;
use keelhaul_protocol::{Message, Time};
use raft::eraftpb::{self, MessageType};
use serde::{Deserialize, Serialize};

use crate::{
    attendance::Sightings,
    lives::Lives,
    log::{Entry, Position},
    raft_storage::{self, RaftStorage},
    recovery::Fingerprint,
    roster::Roster,
};

/// A replica's name in the Raft library: its node's index plus one.
pub type Peer = u64;

/// A random name for one run of a replica, from a start to the next crash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    /// As it travels in the context of a request for votes, and of the answers.
    pub fn to_context(self) -> Bytes {
        self.0.to_le_bytes().to_vec().into()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// A message of Raft itself.
    Raft(RaftMessage),
    /// From the leader of this term: elect another without waiting.
    Resign {
        term: u64,
        /// Whether that is because it is much slower than its heir.
        is_outranked: bool,
    },
    /// Asks for a pong with the sender's clock. It says how quickly the sender would commit if it led.
    Ping {
        sent: Time,
        score: Option<Time>,
    },
    Pong {
        sent: Time,
        /// What the slower of the sender's last two writes took. It says nothing during the next.
        sync_time: Time,
    },
    /// From a replica that is recovering: what is the state of your log?
    RecoveryRequest(RecoveryRequest),
    LogState(RecoveryRequest, LogState),
    /// From a replica that is recovering: send about so many bytes of what follows this index.
    FetchRange {
        after: u64,
        bytes: usize,
    },
    LogRange(LogRange),
    /// From a replica with a hole.
    FetchEntry(Position),
    EntryCopy(Position, EntryCopy),
    /// From a replica that is recovering, to a life that it cannot count. The lives that go with it say why.
    Outlived,
    /// To the leader.
    Sightings(Sightings),
    /// Goes in front of a message that has rosters. Few have any, so entries need no field for one.
    Rosters {
        /// The one that a log ends with, or that a pruned stretch did.
        base: Option<Roster>,
        /// Those that its entries carry.
        changes: Vec<Roster>,
    },
    /// From the leader of this term: it hears no quorum, and says no more until it does.
    Unheard(u64),
    /// The sender's process is about to end.
    Stopping,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryRequest {
    pub incarnation: Incarnation,
    pub round: u64,
    /// Of the log that this incarnation began with.
    pub fingerprint: Fingerprint,
}

/// How far a replica is from taking part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Its disk has never taken part, whatever it has copied so far.
    Empty,
    /// Its disk has, but not since this start.
    Whole,
    Joined,
}

/// What a replica has on its disk.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LogState {
    pub incarnation: Incarnation,
    pub stage: Stage,
    pub term: u64,
    pub last: Position,
    /// From a leader: an entry that it made after the asker's incarnation began, and has committed.
    pub marker: Option<Position>,
    pub fingerprint: Fingerprint,
    /// An index at which this log contradicts the asker's fingerprint.
    pub contradiction: Option<u64>,
    /// The last in its log.
    #[serde(skip)]
    pub roster: Option<Roster>,
}

/// A stretch of a replica's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogRange {
    /// The sender's.
    pub incarnation: Incarnation,
    pub pruned: Position,
    /// The entry before the first of these.
    pub previous: Position,
    pub entries: Vec<Entry>,
    /// The end of the whole log.
    pub last: Position,
    pub committed: u64,
    /// The last up to the pruned point.
    #[serde(skip)]
    pub roster: Option<Roster>,
}

/// What a replica has of one entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EntryCopy {
    Intact(Bytes),
    /// It has pruned all up to here.
    Pruned(u64),
    /// No sound copy, and no knowledge that it was committed.
    Nothing,
}

impl PeerMessage {
    /// Every message goes with what its sender knows of lives.
    pub fn encode(&self, lives: &Lives) -> Message {
        let (base, entries) = match self {
            Self::Raft(RaftMessage { roster, entries, .. })
            | Self::LogRange(LogRange { roster, entries, .. }) => (*roster, &entries[..]),
            Self::LogState(_, state) => (state.roster, &[][..]),
            _ => (None, &[][..]),
        };
        let changes: Vec<_> = entries.iter().filter_map(|entry| entry.roster).collect();
        let bytes = if base.is_none() && changes.is_empty() {
            postcard::to_stdvec(&(lives, self))
        } else {
            postcard::to_stdvec(&(lives, Self::Rosters { base, changes }, self))
        };
        Message::Consensus(bytes.expect("encoding into memory cannot fail").into())
    }

    pub fn decode(bytes: &[u8]) -> Option<(Lives, Self)> {
        let ((lives, first), rest) = postcard::take_from_bytes(bytes).ok()?;
        let Self::Rosters { base, changes } = first else { return Some((lives, first)) };
        base.iter().chain(&changes).all(Roster::is_sound).then_some(())?;
        let mut message = postcard::from_bytes(rest).ok()?;
        let (roster, entries) = match &mut message {
            Self::Raft(RaftMessage { roster, entries, .. })
            | Self::LogRange(LogRange { roster, entries, .. }) => (roster, &mut entries[..]),
            Self::LogState(_, state) => (&mut state.roster, &mut [][..]),
            _ => return None,
        };
        *roster = base;
        for change in changes {
            entries.iter_mut().find(|entry| entry.position.index == change.since)?.roster = Some(change);
        }
        Some((lives, message))
    }
}

const KINDS: [MessageType; 9] = [
    MessageType::MsgAppend,
    MessageType::MsgAppendResponse,
    MessageType::MsgHeartbeat,
    MessageType::MsgHeartbeatResponse,
    MessageType::MsgSnapshot,
    MessageType::MsgRequestPreVote,
    MessageType::MsgRequestPreVoteResponse,
    MessageType::MsgRequestVote,
    MessageType::MsgRequestVoteResponse,
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    /// A place in `KINDS`.
    kind: usize,
    term: u64,
    position: Position,
    entries: Vec<Entry>,
    commit: u64,
    reject_hint: Option<u64>,
    context: Bytes,
    /// A snapshot's.
    #[serde(skip)]
    roster: Option<Roster>,
}

impl RaftMessage {
    pub fn pack(message: &eraftpb::Message) -> Self {
        let position = Position { term: message.log_term, index: message.index };
        Self {
            kind: KINDS.iter().position(|&kind| kind == message.msg_type).expect("Raft sends no other kind"),
            term: message.term,
            position: message.snapshot.as_ref().map_or(position, raft_storage::position_of),
            entries: message.entries.iter().map(Into::into).collect(),
            commit: message.commit,
            reject_hint: message.reject.then_some(message.reject_hint),
            context: message.context.clone(),
            roster: message.snapshot.as_ref().and_then(|snapshot| Roster::from_bytes(&snapshot.data)),
        }
    }

    pub fn unpack(self, from: Peer, storage: &RaftStorage) -> Option<eraftpb::Message> {
        let msg_type = *KINDS.get(self.kind)?;
        let snapshot =
            (msg_type == MessageType::MsgSnapshot).then(|| storage.snapshot_at(self.position, self.roster));
        Some(eraftpb::Message {
            msg_type,
            from,
            term: self.term,
            log_term: self.position.term,
            index: self.position.index,
            entries: self.entries.into_iter().map(Into::into).collect(),
            commit: self.commit,
            snapshot: snapshot.into(),
            reject: self.reject_hint.is_some(),
            reject_hint: self.reject_hint.unwrap_or_default(),
            context: self.context,
            ..eraftpb::Message::default()
        })
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<(Lives, PeerMessage)>("a message").assert_pinned("consensus");
}
