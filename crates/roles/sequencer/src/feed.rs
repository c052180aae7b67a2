//! Pushing committed entries to those who follow the log.
//!
//! A follower names a window, and each entry in it is pushed once. If one is lost, the follower rewinds.
//! Each gets one message a turn, so one that is far behind does not hold up commits.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    Fatal, Io, Message, NodeId, Time,
    log::{Command, LogIndex, LogMessage},
};
use keelhaul_replicated_log::Replica;

/// A follower that has not asked again for this long is forgotten.
const LAPSE: Duration = Duration::from_millis(500);
/// The entries in one message, unless a single one is larger. Copying this much takes well under 1 ms.
const PUSH_BYTES_MAX: usize = 512 << 10;

struct Follower {
    pushed: LogIndex,
    limit: LogIndex,
    lapses_at: Time,
}

#[derive(Default)]
pub struct Feed {
    followers: BTreeMap<NodeId, Follower>,
    has_more: bool,
}

impl Feed {
    pub fn follow(&mut self, from: NodeId, have: LogIndex, limit: LogIndex, rewind: bool, now: Time) {
        let known = self.followers.get(&from).filter(|_| !rewind);
        let pushed = known.map_or(have, |follower| follower.pushed.max(have));
        self.followers.insert(from, Follower { pushed, limit, lapses_at: now + LAPSE });
    }

    pub fn push(&mut self, replica: &mut Replica, io: &mut dyn Io) -> Result<(), Fatal> {
        let (now, pruned) = (io.now(), replica.pruned());
        self.followers.retain(|_, follower| now < follower.lapses_at);
        for (id, _) in self.followers.extract_if(.., |_, follower| follower.pushed < pruned) {
            io.send(id, Message::Log(LogMessage::Pruned(pruned)));
        }
        self.has_more = false;
        for (&id, follower) in &mut self.followers {
            let end = follower.limit.min(replica.committed());
            if follower.pushed >= end {
                continue;
            }
            let first = follower.pushed.next();
            let mut payloads = replica.read(first, PUSH_BYTES_MAX)?;
            payloads.truncate((end.0 - follower.pushed.0) as usize);
            let commands = payloads.iter().map(|payload| decode(payload)).collect::<Result<Vec<_>, _>>()?;
            if !commands.is_empty() {
                follower.pushed.0 += commands.len() as u64;
                self.has_more |= follower.pushed < end;
                io.send(id, Message::Log(LogMessage::Entries { first, commands }));
            }
        }
        Ok(())
    }

    /// Whether the last push left a follower with more to come.
    pub fn has_more(&self) -> bool {
        self.has_more
    }
}

fn decode(payload: &[u8]) -> Result<Command, Fatal> {
    if payload.is_empty() {
        return Ok(Command::Nothing);
    }
    postcard::from_bytes(payload)
        .map_err(|error| Fatal::other(format!("the log was written by another version of Keelhaul: {error}")))
}
