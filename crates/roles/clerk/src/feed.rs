//! Every write since the clerk began, from any archive.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{Packed, Seq, Shard, Write};
use keelhaul_protocol::{
    Io, ReplicaClient, Time,
    archive::{ArchiveMessage, Delta},
    chain::ChainHash,
    log::LogIndex,
};

const POLL_PERIOD: Duration = Duration::from_millis(20);
/// An archive with nothing new is silent too, so moving on is routine.
const TIMEOUT: Duration = Duration::from_millis(300);
/// A reply this large suggests that more is waiting.
const BEHIND_BYTES: usize = 128 << 10;
const WAITING_BYTES_MAX: usize = 32 << 20;

/// The writes that follow are gone, or are of another history.
pub(crate) struct Lost;

pub(crate) struct Feed {
    archives: ReplicaClient,
    pub received: LogIndex,
    hash: Option<ChainHash>,
    waiting: VecDeque<Delta>,
    waiting_bytes: usize,
    /// How many archives in a row have lacked what follows.
    refusals: usize,
    pub applied: Seq,
    /// What a resolver had executed at some time, if that is not applied yet.
    goal: Option<(Seq, Time)>,
    /// All that was executed by then is applied.
    pub current_at: Time,
}

impl Feed {
    pub fn new(mut archives: ReplicaClient, after: LogIndex, applied: Seq, now: Time) -> Self {
        archives.timeout = TIMEOUT;
        let (hash, waiting, waiting_bytes, refusals, goal) = Default::default();
        Self {
            archives,
            received: after,
            hash,
            waiting,
            waiting_bytes,
            refusals,
            applied,
            goal,
            current_at: now,
        }
    }

    pub fn on_progress(&mut self, executed: Seq, now: Time) {
        self.goal.get_or_insert((executed, now));
        self.review();
    }

    fn review(&mut self) {
        if let Some((_, time)) = self.goal.take_if(|&mut (seq, _)| seq <= self.applied) {
            self.current_at = time;
        }
    }

    pub fn on_deltas(&mut self, after: LogIndex, deltas: Vec<Delta>, now: Time) -> Result<(), Lost> {
        if after != self.received {
            return Ok(());
        }
        if deltas.is_empty() {
            self.refusals += 1;
            self.archives.avoid_current(now);
            self.archives.ask_again_at(now);
            return if self.refusals < self.archives.nodes().len() { Ok(()) } else { Err(Lost) };
        }
        let bytes: usize = deltas.iter().map(|delta| delta.writes.bytes().len()).sum();
        for delta in deltas {
            if self.hash.replace(delta.end.hash).is_some_and(|hash| hash != delta.previous) {
                return Err(Lost);
            }
            self.received = delta.end.index;
            self.waiting.push_back(delta);
        }
        (self.waiting_bytes, self.refusals) = (self.waiting_bytes + bytes, 0);
        self.archives.ask_again_at(if bytes > BEHIND_BYTES { now } else { now + POLL_PERIOD });
        Ok(())
    }

    /// The next writes to apply, if they end by this entry.
    pub fn take(&mut self, through: LogIndex) -> Option<Packed<Write>> {
        let delta = self.waiting.pop_front_if(|delta| delta.end.index <= through)?;
        self.waiting_bytes -= delta.writes.bytes().len();
        // One entry's deltas all end at its last transaction.
        if self.waiting.front().is_none_or(|next| next.end.index != delta.end.index) {
            self.applied = self.applied.max(delta.end.seq);
        }
        self.review();
        Some(delta.writes)
    }

    pub fn poll(&mut self, io: &mut dyn Io) -> Time {
        if self.waiting_bytes > WAITING_BYTES_MAX {
            return Time::MAX;
        }
        self.archives.poll(io, |_| ArchiveMessage::GetDeltas { shard: Shard::WHOLE, after: self.received })
    }
}
