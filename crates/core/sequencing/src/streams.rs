//! Which number each stream expects next.
//!
//! Each number of a stream is applied once, ever, and a broker may open any number of streams. So the registry keeps only
//! those that each broker used last, and leaves the others to the history. Once it has forgotten any of a broker's, it
//! cannot tell a new name from an old one. A request with such a name is taken only with a [`Recall`], and only if that
//! covers the last use of every stream that was forgotten. So no copy that comes late can open a stream again.
//!
//! A batch that was recovered from the base ledger without an annex leaves a *hole*: the history does not say which streams
//! it used. Each stream that may have been last used there is *in doubt*, and takes no new number.

use std::{cell::Cell, collections::BTreeMap, ops::RangeInclusive};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    Formats,
    log::{Recall, StreamId},
    streams::NextNumber,
};
use serde::{Deserialize, Serialize};

use crate::{paged_map::PagedMap, v0_4::Orphans};

/// How many of one broker's streams are kept. With one more, the half that has been idle longest is forgotten.
pub const STREAMS_KEPT: u32 = 65_536;

/// Once all brokers together keep so many times that, which is 130 MB, each has room for only [`STREAMS_ASSURED`].
const CROWD: usize = 64;
const STREAMS_ASSURED: u32 = 1_024;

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

    pub(crate) fn all_of(broker: BrokerId) -> RangeInclusive<Self> {
        Self::join(broker, &[0; 14])..=Self::join(broker, &[u8::MAX; 14])
    }

    pub(crate) fn broker(self) -> BrokerId {
        BrokerId(u16::from_be_bytes([self.0[0], self.0[1]]))
    }
}

/// What is kept of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub next: NextNumber,
    /// Its last transaction, [`NOT_IN_HISTORY`] or [`IN_DOUBT`].
    pub last_used: Seq,
}

/// Marks a stream whose last use is known, but may be in a hole.
const NOT_IN_HISTORY: Seq = Seq(0);
/// Marks one that may have gone further in a hole.
const IN_DOUBT: Seq = Seq(u64::MAX);

impl Kept {
    /// One that is not is never forgotten, and takes none of its broker's room.
    pub fn is_in_history(self) -> bool {
        !matches!(self.last_used, NOT_IN_HISTORY | IN_DOUBT)
    }
}

/// The holes in which a broker's key may have sent something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holes {
    /// Where the last ends.
    last: Seq,
    /// Where the last ends that may have opened streams of any name.
    last_hiding_names: Option<Seq>,
}

impl Holes {
    fn may_have_used(self, kept: Kept) -> bool {
        kept.last_used == IN_DOUBT || kept.is_in_history() && kept.last_used <= self.last
    }
}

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
    #[serde(skip)]
    pub holes: BTreeMap<BrokerId, Holes>,
    /// The short hashes of the streams that 0.4 found to have been opened in holes.
    #[serde(skip)]
    pub opened: PagedMap<u64, ()>,
}

/// A name that begins with `after-N-` says that the stream is younger than transaction N.
fn is_named_after(stream: &StreamId, any_of: RangeInclusive<Seq>) -> bool {
    let after = || stream.name.strip_prefix("after-")?.split_once('-')?.0.parse().ok().map(Seq);
    after().is_some_and(|after| any_of.contains(&after))
}

impl Streams {
    /// Where a stream stands, and whether it is an old one of which only the history knows. If it may have been forgotten,
    /// and `recall` does not settle that, this says how far the history must be asked.
    pub fn find(&self, key: StreamKey, recall: Option<Recall>) -> Result<(Kept, bool), Seq> {
        if let Some(kept) = self.kept.get(key) {
            return Ok((kept, false));
        }
        let through = self.forgotten_through(key.broker());
        match recall.filter(|recall| recall.holds_for(through)) {
            _ if through == Seq(0) => {
                Ok((Kept { next: NextNumber::FIRST, last_used: NOT_IN_HISTORY }, false))
            }
            Some(Recall { next, last_used, .. }) => Ok((Kept { next, last_used }, next.number() > 1)),
            None => Err(through),
        }
    }

    pub fn forgotten_through(&self, broker: BrokerId) -> Seq {
        self.owners.get(&broker).map_or(Seq(0), |owner| owner.forgotten_through)
    }

    /// Whether a stream that was [found](Self::find) so is in doubt, when the last transaction is `now`.
    pub fn is_in_doubt(&self, stream: &StreamId, key: StreamKey, kept: Kept, now: Seq) -> bool {
        if self.orphans.is_in_doubt(key) {
            let is_any_opened = || self.was_opened_in_a_hole(&StreamId::any_of(stream.broker));
            return match kept.next.number() {
                1 => self.was_opened_in_a_hole(stream) || is_any_opened(),
                _ => !self.orphans.are_before(stream.broker, kept.last_used),
            };
        }
        let Some(holes) = self.holes.get(&stream.broker) else { return false };
        if kept.next.number() > 1 {
            return holes.may_have_used(kept);
        }
        let hides = |end| !is_named_after(stream, end..=now);
        holes.last_hiding_names.is_some_and(hides) || self.was_opened_in_a_hole(stream)
    }

    pub fn was_opened_in_a_hole(&self, stream: &StreamId<impl AsRef<str>>) -> bool {
        self.opened.get(stream.short_hash().cast_unsigned()).is_some()
    }

    /// Stops relying on the history for a broker's streams that were not used after `last`. Those are kept for good.
    pub fn add_hole(
        &mut self,
        broker: BrokerId,
        last: Seq,
        hides_names: bool,
        closes: impl Fn(StreamKey) -> bool,
    ) {
        let streams = Vec::from_iter(self.kept.range(StreamKey::all_of(broker)));
        let (owner, holes) = (self.owners.entry(broker).or_default(), self.holes.entry(broker).or_default());
        for (key, kept) in streams.into_iter().filter(|(_, kept)| kept.last_used <= last) {
            owner.count -= u32::from(kept.is_in_history());
            let last_used = if closes(key) || holes.may_have_used(kept) { IN_DOUBT } else { NOT_IN_HISTORY };
            self.kept.insert(key, Kept { last_used, ..kept });
        }
        holes.last = holes.last.max(last);
        holes.last_hiding_names = holes.last_hiding_names.max(hides_names.then_some(last));
    }

    pub fn keep(&mut self, key: StreamKey, kept: Kept, formats: Formats) {
        if !self.kept.get(key).is_some_and(Kept::is_in_history) {
            let is_crowded = !formats.is_old() && self.kept.len() >= CROWD * ROOM.get() as usize;
            let room = if is_crowded { ROOM.get().min(STREAMS_ASSURED) } else { ROOM.get() };
            if self.owners.entry(key.broker()).or_default().count >= room {
                self.forget_idle_half(key.broker());
            }
            self.owners.entry(key.broker()).or_default().count += 1;
        }
        self.kept.insert(key, kept);
    }

    fn forget_idle_half(&mut self, broker: BrokerId) {
        let streams = self.kept.range(StreamKey::all_of(broker)).filter(|(_, kept)| kept.is_in_history());
        let mut ages = Vec::from_iter(streams.map(|(key, kept)| (kept.last_used, key)));
        let half = ages.len().div_ceil(2);
        let last = *ages.select_nth_unstable(half - 1).1;
        self.kept.remove_where(StreamKey::all_of(broker), |key, kept| {
            kept.is_in_history() && (kept.last_used, key) <= last
        });
        if !self.orphans.uses.is_empty() {
            ages[..half].iter().for_each(|&(_, key)| self.orphans.uses.remove(key));
        }
        let owner = self.owners.entry(broker).or_default();
        *owner = Owner {
            count: owner.count - half as u32,
            forgotten_through: owner.forgotten_through.max(last.0),
        };
    }
}
