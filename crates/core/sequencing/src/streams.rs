//! Which number each stream expects next.
//!
//! Each number of a stream is applied once, ever, and a broker may open any number of streams. So the registry keeps only
//! those that each broker used last, and leaves the others to the history. Once it has forgotten any of a broker's, it
//! cannot tell a new name from an old one. A request with such a name is taken only with a [`Recall`], and only if that
//! covers the last use of every stream that was forgotten. So no copy that comes late can open a stream again.

use std::{cell::Cell, collections::BTreeMap, ops::RangeInclusive};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::log::{Recall, StreamId};
use serde::{Deserialize, Serialize};

use crate::{holes::Hole, orphans::Orphans, paged_map::PagedMap};

/// How many of one broker's streams are kept. With one more, the half that has been idle longest is forgotten.
pub const STREAMS_KEPT: u32 = 65_536;

thread_local!(static ROOM: Cell<u32> = const { Cell::new(STREAMS_KEPT) });

/// Replaces [`STREAMS_KEPT`] on this thread. All nodes must agree on it for ever, so it is only for a simulation.
pub fn simulate_streams_kept(count: u32) {
    ROOM.set(count);
}

/// Stands for a stream in a fixed 16 bytes: its broker, and then 112 bits of its name's BLAKE3 hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamKey([u8; 16]);

impl StreamKey {
    /// The key of a stream. Streams of different brokers never share one.
    pub fn of(stream: &StreamId) -> Self {
        Self::join(stream.broker, &blake3::hash(stream.name.as_bytes()).as_bytes()[..14])
    }

    fn join(broker: BrokerId, hash: &[u8]) -> Self {
        let mut bytes = [0; 16];
        bytes[..2].copy_from_slice(&broker.0.to_be_bytes());
        bytes[2..].copy_from_slice(hash);
        Self(bytes)
    }

    fn all_of(broker: BrokerId) -> RangeInclusive<Self> {
        Self::join(broker, &[0; 14])..=Self::join(broker, &[u8::MAX; 14])
    }

    pub(crate) fn broker(self) -> BrokerId {
        BrokerId(u16::from_be_bytes([self.0[0], self.0[1]]))
    }
}

/// What is kept of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Kept {
    next: u64,
    /// Its last transaction, or [`NOT_IN_HISTORY`].
    last_used: Seq,
}

/// Marks a stream whose last use the history may have lost. It is not forgotten, and takes none of its broker's room.
const NOT_IN_HISTORY: Seq = Seq(0);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Owner {
    /// How many of its streams take room.
    count: u32,
    /// None of its streams that are not kept was used after this.
    forgotten_through: Seq,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Streams {
    owners: BTreeMap<BrokerId, Owner>,
    /// Not serialized with the rest, since a checkpoint holds it in pages.
    #[serde(skip)]
    pub kept: PagedMap<StreamKey, Kept>,
    pub orphans: Orphans,
}

impl Streams {
    /// The number that a stream expects. If it may have been forgotten, this says how far the history must be asked.
    pub fn next(&self, key: StreamKey) -> Result<u64, Seq> {
        match self.kept.get(key) {
            Some(kept) => Ok(kept.next),
            None => match self.owners.get(&key.broker()).map(|owner| owner.forgotten_through) {
                None | Some(Seq(0)) => Ok(1),
                Some(through) => Err(through),
            },
        }
    }

    /// The same, if need be on the history's word, by which a stream that was forgotten is kept again.
    pub fn recall(&mut self, key: StreamKey, recall: Option<Recall>) -> Result<u64, Seq> {
        self.next(key).or_else(|through| {
            let Recall { next, last_used, .. } = recall.filter(|it| it.holds_for(through)).ok_or(through)?;
            if next > 1 {
                self.keep(key, Kept { next, last_used });
                self.orphans.note_recalled(key, next, last_used);
            }
            Ok(next)
        })
    }

    /// Uses `count` numbers from `number` on for the transactions from `first` on, and opens the stream if it is new.
    pub fn advance(&mut self, key: StreamKey, number: u64, count: u64, first: Seq) {
        let next = self.next(key).unwrap_or(1);
        self.keep(key, Kept { next: number + count, last_used: Seq(first.0 + count - 1) });
        self.orphans.note_used(key, next, number);
    }

    /// Keeps for good the streams that a hole may have been the last to use, and doubts those that are forgotten already.
    pub fn lose_history(&mut self, broker: BrokerId, hole: Hole) {
        let streams = Vec::from_iter(self.kept.range(StreamKey::all_of(broker)));
        let owner = self.owners.entry(broker).or_default();
        for &(key, kept) in streams.iter().filter(|(_, kept)| kept.last_used <= hole.last) {
            owner.count -= u32::from(kept.last_used != NOT_IN_HISTORY);
            self.kept.insert(key, Kept { last_used: NOT_IN_HISTORY, ..kept });
        }
        if owner.forgotten_through >= hole.first {
            self.orphans.doubt_all_but(broker, hole.count, streams.iter().map(|&(key, _)| key));
        }
        self.orphans.end_by(broker, hole.last);
    }

    fn keep(&mut self, key: StreamKey, kept: Kept) {
        if self.kept.get(key).is_none_or(|known| known.last_used == NOT_IN_HISTORY) {
            if self.owners.entry(key.broker()).or_default().count >= ROOM.get() {
                self.forget_idle_half(key.broker());
            }
            self.owners.entry(key.broker()).or_default().count += 1;
        }
        self.kept.insert(key, kept);
    }

    fn forget_idle_half(&mut self, broker: BrokerId) {
        let streams = self.kept.range(StreamKey::all_of(broker)).map(|(key, kept)| (kept.last_used, key));
        let mut streams: Vec<_> = streams.filter(|&(last_used, _)| last_used != NOT_IN_HISTORY).collect();
        let half = streams.len().div_ceil(2);
        streams.select_nth_unstable(half - 1);
        let owner = self.owners.entry(broker).or_default();
        for &(last_used, key) in &streams[..half] {
            *owner =
                Owner { count: owner.count - 1, forgotten_through: owner.forgotten_through.max(last_used) };
            self.kept.remove(key);
            self.orphans.uses.remove(key);
        }
    }
}
