//! The migration of what a recovery by 0.4 left in the registry.
//!
//! 0.4 had no annexes, and guessed what a gap had held. It kept the gap's transactions, the *orphans*, in a Bloom filter,
//! and held each later request against that. Until the switch, its nodes may run beside this release's, and all must make
//! the same of each request and write the same checkpoints. So those doubts are kept up here, though nothing adds to
//! them. The switch turns them into one span of lost ids and some closed streams, and all of this is empty from then on.

use std::collections::BTreeMap;

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::{RequestId, Timestamp, clocks::Skew, log::StreamId};
use serde::{Deserialize, Serialize};

use crate::{Registry, StreamKey, closed::REACH_MS, paged_map::PagedMap};

const WORD_COUNT: u32 = 1 << 23;

/// The first and last millisecond of each stretch, in order and apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Stretches(Vec<(u64, u64)>);

impl Stretches {
    fn contains(&self, id: RequestId) -> bool {
        let place = self.0.partition_point(|&(_, last)| last < id.made_at_ms());
        self.0.get(place).is_some_and(|&(first, _)| first <= id.made_at_ms())
    }
}

/// The stretch in which ids were forgotten last, which only 0.4 reads.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Traded(Option<(u64, u64)>);

impl Traded {
    pub fn add(&mut self, first: u64, last: u64) {
        let near = self.0.filter(|&(from, to)| (from..=to.saturating_add(REACH_MS)).contains(&first));
        self.0 = Some(near.map_or((first, last), |(from, to)| (from, to.max(last))));
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdDoubts {
    /// When the id was made that a gap used last.
    reached: Timestamp,
    /// When the lost ids may have been made, by the clocks before and after each gap.
    spans: Stretches,
    /// What earlier logs had closed, to each broker and to all.
    closed: BTreeMap<Option<BrokerId>, Stretches>,
}

impl IdDoubts {
    /// Notes a time after all gaps, at which every span ends.
    pub fn pass(&mut self, time: u64) {
        while self.spans.0.pop_if(|(first, _)| *first > time).is_some() {}
        if let Some((_, last)) = self.spans.0.last_mut() {
            *last = time.min(*last);
        }
    }

    pub fn may_hide(&self, id: RequestId) -> bool {
        self.spans.contains(id)
    }

    /// Whether an id may have expired in entries that are lost, and seem fresh only to slow clocks.
    pub fn may_have_refused(
        &self,
        broker: BrokerId,
        id: RequestId,
        is_orphan: impl FnOnce() -> bool,
    ) -> bool {
        let overdue_ms = self.reached.0.saturating_sub(*id.window_ms().end());
        [None, Some(broker)].iter().filter_map(|whose| self.closed.get(whose)).any(|it| it.contains(id))
            || (1..=Skew::PLAUSIBLE_MAX.as_millis() as u64).contains(&overdue_ms)
            || id.made_at_ms() < self.reached.0 && is_orphan()
    }
}

/// The large maps are not serialized with the rest, since a checkpoint holds them in pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Orphans {
    /// The words of the filter that are not zero.
    #[serde(skip)]
    pub words: PagedMap<u32, u32>,
    #[serde(skip)]
    pub uses: PagedMap<StreamKey, Use>,
    /// How many may have been on each broker's streams.
    counts: BTreeMap<BrokerId, u64>,
    /// A transaction that none of those comes after.
    ends: BTreeMap<BrokerId, Seq>,
}

/// A stream's first use after some orphans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Use {
    /// How many its broker had by then.
    orphan_count: u64,
    /// A number of the stream that none of them can have reached.
    beyond: u64,
}

impl Orphans {
    pub fn note_used(&mut self, stream: StreamKey, number: u64) {
        if self.is_in_doubt(stream) {
            let orphan_count = self.counts[&stream.broker()];
            self.uses.insert(stream, Use { orphan_count, beyond: number + orphan_count });
        }
    }

    /// Whether a broker has orphans, which all came before a transaction.
    pub fn are_before(&self, broker: BrokerId, seq: Seq) -> bool {
        self.ends.get(&broker).is_some_and(|&end| end < seq)
    }

    /// Whether a stream may have been used by orphans, and was not used since.
    pub fn is_in_doubt(&self, stream: StreamKey) -> bool {
        let is_later = |&count| self.uses.get(stream).is_none_or(|it| it.orphan_count < count);
        self.counts.get(&stream.broker()).is_some_and(is_later)
    }

    /// Whether a request may have been applied, though its number is not below the one that its stream expects.
    pub fn may_repeat(&self, stream: StreamKey, number: u64, transactions: &Packed<Transaction>) -> bool {
        match self.is_in_doubt(stream) {
            true => number > 1 || self.has_first_of(transactions),
            false => {
                self.uses.get(stream).is_some_and(|it| number < it.beyond) && self.has_first_of(transactions)
            }
        }
    }

    /// Whether a request begins with an orphan.
    pub fn has_first_of(&self, transactions: &Packed<Transaction>) -> bool {
        let is_orphan = |transaction: Transaction| {
            let encoded = postcard::to_stdvec(&transaction).expect("encoding into memory cannot fail");
            let [a, b, c, d, .., w, x, y, z] = *blake3::hash(&encoded).as_bytes();
            let bits = [w, x, y, z].into_iter().fold(0, |bits, byte| bits | 1 << (byte % 32));
            self.words
                .get(u32::from_le_bytes([a, b, c, d]) % WORD_COUNT)
                .is_some_and(|word| word & bits == bits)
        };
        !self.words.is_empty() && transactions.iter().next().is_some_and(is_orphan)
    }
}

impl Registry {
    pub(crate) fn migrate_doubts(&mut self) {
        self.ids.traded = Traded::default();
        let IdDoubts { reached, spans, closed } = std::mem::take(&mut self.ids.old_doubts);
        let ends = closed.values().chain([&spans]).filter_map(|stretches| Some(stretches.0.last()?.1));
        // The ids that a gap is known to have held stay lost whatever their time. A guess must not stop the present's.
        if let Some(last) = ends.chain((reached.0 > 0).then_some(reached.0)).max() {
            self.lose_ids(Timestamp(0)..=self.key_time.min(Timestamp(last)));
        }

        let orphans = std::mem::take(&mut self.streams.orphans);
        for &broker in orphans.counts.keys() {
            let last = orphans.ends.get(&broker).copied().unwrap_or(self.position.seq);
            let hides_names = self.streams.was_opened_in_a_hole(&StreamId::any_of(broker));
            self.streams.add_hole(broker, last, hides_names, |stream| orphans.is_in_doubt(stream));
        }
    }
}
