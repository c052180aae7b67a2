//! Which number each stream expects next.
//!
//! Each number of a stream is applied once, ever. So a stream that is forgotten must never be taken for a new one,
//! or a late resend of its first request would be applied again. There are two kinds of stream:
//!
//! - A *permanent* stream is never forgotten, so a broker may open only so many.
//! - A *temporary* stream has the time of its opening in its name. When a broker has too many, the least recently
//!   used ones *end*. All that is kept of them is the latest of their opening times, and from then on an unknown
//!   temporary stream is accepted only if it was opened later than that. The times are only compared with each other,
//!   so the outcome depends on no clock.

use std::{collections::BTreeMap, ops::RangeInclusive};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{log::StreamId, results::Disposition};
use serde::{Deserialize, Serialize};

use crate::paged_map::PagedMap;

/// The most permanent streams that one broker may ever open.
pub const STREAMS_PER_BROKER_MAX: u32 = 65_536;
/// The most temporary streams that one broker has at a time.
pub const TEMPORARY_STREAMS_PER_BROKER_MAX: u32 = 8_192;
/// This many end together, so that the search for the least recently used is seldom made.
const ENDED_TOGETHER: u32 = TEMPORARY_STREAMS_PER_BROKER_MAX / 8;

/// Stands for a stream in a fixed 16 bytes: its broker, and then 112 bits of its name's BLAKE3 hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamKey([u8; 16]);

impl StreamKey {
    /// The key of a stream. Streams of different brokers never share one.
    pub fn of(stream: &StreamId) -> Self {
        Self::joining(stream.broker, &blake3::hash(stream.name.as_bytes()).as_bytes()[..14])
    }

    fn joining(broker: BrokerId, name_hash: &[u8]) -> Self {
        let mut bytes = [0; 16];
        bytes[..2].copy_from_slice(&broker.0.to_be_bytes());
        bytes[2..].copy_from_slice(name_hash);
        Self(bytes)
    }

    fn all_of(broker: BrokerId) -> RangeInclusive<Self> {
        Self::joining(broker, &[0; 14])..=Self::joining(broker, &[u8::MAX; 14])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TemporaryStream {
    next: u64,
    opened_at: u64,
    /// The first transaction of its latest request.
    last_used: Seq,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct BrokerStreams {
    permanent_count: u32,
    temporary_count: u32,
    /// The latest opening time of any temporary stream that has ended.
    ended_through: Option<u64>,
}

/// The two large maps are not serialized with the rest, since a checkpoint holds them in pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Streams {
    brokers: BTreeMap<BrokerId, BrokerStreams>,
    #[serde(skip)]
    pub permanent: PagedMap<StreamKey, u64>,
    #[serde(skip)]
    pub temporary: PagedMap<StreamKey, TemporaryStream>,
}

/// What is known of one stream.
pub(crate) struct Stream {
    broker: BrokerId,
    key: StreamKey,
    /// `None` for a permanent stream.
    opened_at: Option<u64>,
    /// `None` if it is new, or has ended.
    next: Option<u64>,
}

impl Stream {
    pub fn next(&self) -> u64 {
        self.next.unwrap_or(1)
    }
}

impl Streams {
    pub fn find(&self, id: &StreamId) -> Stream {
        let (key, opened_at) = (StreamKey::of(id), id.opened_at());
        let next = match opened_at {
            Some(_) => self.temporary.get(key).map(|stream| stream.next),
            None => self.permanent.get(key),
        };
        Stream { broker: id.broker, key, opened_at, next }
    }

    /// Whether the stream may have been used and then forgotten.
    pub fn has_ended(&self, stream: &Stream) -> bool {
        let ended_through = || self.brokers.get(&stream.broker).and_then(|broker| broker.ended_through);
        stream.next.is_none() && stream.opened_at.is_some() && stream.opened_at <= ended_through()
    }

    /// Uses a stream's next `count` numbers for the transactions from `first` on, and opens it if it is new.
    pub fn advance(&mut self, stream: &Stream, first: Seq, count: u32) -> Result<(), Disposition> {
        if stream.next.is_none() {
            self.open(stream)?;
        }
        let next = stream.next() + u64::from(count);
        match stream.opened_at {
            Some(opened_at) => {
                self.temporary.insert(stream.key, TemporaryStream { next, opened_at, last_used: first })
            }
            None => self.permanent.insert(stream.key, next),
        }
        Ok(())
    }

    fn open(&mut self, stream: &Stream) -> Result<(), Disposition> {
        assert!(!self.has_ended(stream), "a stream that has ended is never opened again");
        let broker = self.brokers.entry(stream.broker).or_default();
        match stream.opened_at {
            None if broker.permanent_count == STREAMS_PER_BROKER_MAX => {
                return Err(Disposition::TooManyStreams);
            }
            None => broker.permanent_count += 1,
            Some(_) => {
                if broker.temporary_count == TEMPORARY_STREAMS_PER_BROKER_MAX {
                    let mut streams: Vec<_> =
                        self.temporary.range(StreamKey::all_of(stream.broker)).collect();
                    assert_eq!(streams.len(), broker.temporary_count as usize, "every stream is counted");
                    streams.select_nth_unstable_by_key(ENDED_TOGETHER as usize, |&(key, it)| {
                        (it.last_used, key)
                    });
                    for &(key, idle) in &streams[..ENDED_TOGETHER as usize] {
                        self.temporary.remove(key);
                        broker.ended_through = broker.ended_through.max(Some(idle.opened_at));
                    }
                    broker.temporary_count -= ENDED_TOGETHER;
                }
                broker.temporary_count += 1;
            }
        }
        Ok(())
    }
}
