//! Which number each stream expects next.
//!
//! Each number of a stream is applied once, ever. A stream that was forgotten would be taken for a new one, and a late
//! resend of its first request would be applied again. So none is forgotten, and a broker may open only so many.

use std::collections::BTreeMap;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{log::StreamId, results::Disposition};
use serde::{Deserialize, Serialize};

use crate::{orphans::Orphans, paged_map::PagedMap};

/// The most streams that one broker may ever open.
pub const STREAMS_PER_BROKER_MAX: u32 = 65_536;

/// Stands for a stream in a fixed 16 bytes: its broker, and then 112 bits of its name's BLAKE3 hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamKey([u8; 16]);

impl StreamKey {
    /// The key of a stream. Streams of different brokers never share one.
    pub fn of(stream: &StreamId) -> Self {
        let mut bytes = [0; 16];
        bytes[..2].copy_from_slice(&stream.broker.0.to_be_bytes());
        bytes[2..].copy_from_slice(&blake3::hash(stream.name.as_bytes()).as_bytes()[..14]);
        Self(bytes)
    }

    pub(crate) fn broker(self) -> BrokerId {
        BrokerId(u16::from_be_bytes([self.0[0], self.0[1]]))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Streams {
    opened: BTreeMap<BrokerId, u32>,
    /// Not serialized with the rest, since a checkpoint holds it in pages.
    #[serde(skip)]
    pub next: PagedMap<StreamKey, u64>,
    pub orphans: Orphans,
}

impl Streams {
    pub fn next(&self, key: StreamKey) -> u64 {
        self.next.get(key).unwrap_or(1)
    }

    /// Uses `count` numbers from `number` on, and opens the stream if it is new.
    pub fn advance(&mut self, key: StreamKey, number: u64, count: u64) -> Result<(), Disposition> {
        let (broker, next) = (key.broker(), self.next(key));
        if next == 1 {
            let opened = self.opened.entry(broker).or_default();
            if *opened == STREAMS_PER_BROKER_MAX {
                return Err(Disposition::TooManyStreams);
            }
            *opened += 1;
        }
        self.next.insert(key, number + count);
        self.orphans.note_used(key, next, number);
        Ok(())
    }
}
