//! What a sequencer does only while it leads. None of it outlives the term.

use std::{collections::VecDeque, time::Duration};

use keelhaul_protocol::{
    Io, Message, NodeId, Role, Time, Topology,
    log::{Channel, Command, LogIndex, LogMessage},
};
use keelhaul_replicated_log::Replica;

/// How often the leader says that it leads. Its listeners take a few of these missed as its loss.
const ANNOUNCEMENT_PERIOD: Duration = Duration::from_millis(25);

pub struct Leadership {
    term: u64,
    listeners: Vec<NodeId>,
    announce_at: Time,
    batch_period: Duration,
    seal_at: Time,
    /// Whether a bundle may follow the last seal. A new leader does not know, so it assumes one does.
    unsealed: bool,
    /// Bundles appended in this term and not yet committed. The replica bounds those.
    waiting: VecDeque<(LogIndex, Channel, u64)>,
}

impl Leadership {
    pub fn new(term: u64, now: Time, topology: &Topology) -> Self {
        let roles = [Role::Gateway, Role::Resolver, Role::Archive, Role::Poster];
        Self {
            term,
            listeners: roles.into_iter().flat_map(|role| topology.of(role)).collect(),
            announce_at: now,
            batch_period: topology.batch_period(),
            seal_at: now,
            unsealed: true,
            waiting: VecDeque::new(),
        }
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Appends a command, unless the replica's queue is full.
    pub fn propose(&mut self, command: &Command, replica: &mut Replica) -> bool {
        let payload = postcard::to_stdvec(command).expect("encoding into memory cannot fail");
        let Some(index) = replica.propose(payload.into()) else { return false };
        if let Command::Bundle(bundle) = command {
            self.unsealed = true;
            self.waiting.push_back((index, bundle.channel, bundle.number));
        }
        true
    }

    /// Ends the batch, if its period is over. A seal that finds the queue full is tried in the next turn.
    pub fn seal(&mut self, replica: &mut Replica, now: Time) {
        if now >= self.seal_at && (!self.unsealed || self.propose(&Command::Seal, replica)) {
            self.unsealed = false;
            self.seal_at = now + self.batch_period;
        }
    }

    /// Announces this leader, and confirms the bundles that are committed. A leader never drops its own
    /// entries, so within one term an index still names the bundle that was put there.
    pub fn publish(&mut self, committed: LogIndex, pruned: LogIndex, io: &mut dyn Io) {
        if io.now() >= self.announce_at {
            self.announce_at = io.now() + ANNOUNCEMENT_PERIOD;
            for &listener in &self.listeners {
                io.send(listener, Message::Log(LogMessage::Leading { term: self.term, committed, pruned }));
            }
        }
        while let Some((_, channel, number)) = self.waiting.pop_front_if(|waiting| waiting.0 <= committed) {
            io.send(channel.gateway, Message::Log(LogMessage::Committed { channel, number }));
        }
    }

    /// When there is next something to do. Seals are noticed on the way.
    pub fn due(&self) -> Time {
        self.announce_at
    }
}
