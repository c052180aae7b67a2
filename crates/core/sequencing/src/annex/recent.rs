//! The streams that each broker used last. An annex gives one of those by its *rank*, and spells out any other.
//!
//! The ranks follow from the uses alone, however they were cut into requests and batches.

use std::{collections::BTreeMap, sync::Arc};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::log::StreamId;
use serde::{Deserialize, Serialize};

/// A broker that takes turns among more streams than this pays for a name with each request.
const RECENT_MAX: usize = 64;

/// Each stream's name and next number, the latest first.
pub(crate) type Recent = Vec<(String, u64)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecentStreams {
    /// Not serialized with the rest, since a checkpoint holds them in pages.
    #[serde(skip)]
    pub lists: BTreeMap<BrokerId, Arc<Recent>>,
    /// Of the sequence numbers of all the uses that it has seen.
    sum: u64,
}

impl RecentStreams {
    /// Moves a stream to the front, and gives the rank that it had, if that stood for this number.
    pub fn touch(&mut self, stream: &StreamId, number: u64, first: Seq, count: u64) -> Option<u8> {
        self.sum = (first.0..first.0 + count).fold(self.sum, u64::wrapping_add);
        let list = Arc::make_mut(self.lists.entry(stream.broker).or_default());
        let Some(rank) = list.iter().position(|(name, _)| *name == stream.name) else {
            list.truncate(RECENT_MAX - 1);
            list.insert(0, (stream.name.clone(), number + count));
            return None;
        };
        list[..=rank].rotate_right(1);
        (std::mem::replace(&mut list[0].1, number + count) == number).then_some(rank as u8)
    }

    pub fn get(&self, broker: BrokerId, rank: u8) -> Option<(StreamId, u64)> {
        let (name, next) = self.lists.get(&broker)?.get(usize::from(rank))?.clone();
        Some((StreamId { broker, name }, next))
    }

    /// Shows a recovery whether it has missed a use. It is 0 only if there has been none.
    pub fn digest(&self) -> u32 {
        if self.lists.is_empty() { 0 } else { 1 + (self.sum % ((1 << 28) - 1)) as u32 }
    }
}
