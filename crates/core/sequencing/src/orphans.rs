//! The *orphans*: transactions that a recovery took from the base ledger, which does not say what streams they were on.
//!
//! A stream that was last used among them expects too low a number. So each stream of a broker that has orphans is *in
//! doubt*, unless a later entry shows where it stands. One that was open before them, or that the ledger's memos show to
//! have been opened among them, takes nothing more. Any other is new, but its sender may be trying their payments again. So
//! a request that begins with an orphan is refused, until its stream has passed every number that the gap can have used.
//!
//! The orphans are kept in a Bloom filter, of which only the words that are not zero take room. However many there are,
//! it stays under 80 MB and misses none. It only takes more and more other transactions for orphans.

use std::collections::BTreeMap;

use keelhaul_clearing::{BrokerId, Packed, Seq, Transaction};
use keelhaul_protocol::log::StreamId;
use serde::{Deserialize, Serialize};

use crate::{StreamKey, paged_map::PagedMap};

const WORD_COUNT: u32 = 1 << 23;

/// The large maps are not serialized with the rest, since a checkpoint holds them in pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Orphans {
    #[serde(skip)]
    pub words: PagedMap<u32, u32>,
    #[serde(skip)]
    pub uses: PagedMap<StreamKey, Use>,
    /// The short hashes of streams that are known to have been opened among them.
    #[serde(skip)]
    pub opened: PagedMap<u64, ()>,
    /// How many may have been on each broker's streams. The venue may submit for anyone.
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

/// The place of a transaction's word, and its bits in that.
fn locate(transaction: &Transaction) -> (u32, u32) {
    let encoded = postcard::to_stdvec(transaction).expect("encoding into memory cannot fail");
    let [a, b, c, d, .., w, x, y, z] = *blake3::hash(&encoded).as_bytes();
    let bits = [w, x, y, z].into_iter().fold(0, |bits, byte| bits | 1 << (byte % 32));
    (u32::from_le_bytes([a, b, c, d]) % WORD_COUNT, bits)
}

impl Orphans {
    pub fn add(&mut self, transaction: &Transaction) {
        let (place, bits) = locate(transaction);
        self.words.insert(place, self.words.get(place).unwrap_or(0) | bits);
        *self.counts.entry(BrokerId::VENUE).or_default() += 1;
        *self.counts.entry(transaction.by).or_default() += u64::from(transaction.by != BrokerId::VENUE);
    }

    /// Takes the others into the filter, but casts no doubt on any stream.
    pub fn recognize(&mut self, others: Self) {
        for (place, bits) in others.words.into_entries() {
            self.words.insert(place, self.words.get(place).unwrap_or(0) | bits);
        }
    }

    /// Notes a use of a stream from `number` on, when it expected `next`.
    pub fn note_used(&mut self, stream: StreamKey, next: u64, number: u64) {
        let Some(&orphan_count) = self.counts.get(&stream.broker()) else { return };
        // Only a sender that was told of the gap's numbers can have skipped them.
        if number > next {
            self.uses.insert(stream, Use { orphan_count, beyond: number });
        } else if self.is_in_doubt(stream) {
            self.uses.insert(stream, Use { orphan_count, beyond: next + orphan_count });
        }
    }

    /// Notes what the history says of a stream that was forgotten.
    pub fn note_recalled(&mut self, stream: StreamKey, next: u64, last_used: Seq) {
        if self.are_before(stream.broker(), last_used) {
            self.note_used(stream, next, next);
        }
    }

    /// Whether all of a broker's orphans came before a transaction.
    pub fn are_before(&self, broker: BrokerId, seq: Seq) -> bool {
        !self.counts.contains_key(&broker) || self.ends.get(&broker).is_some_and(|&end| end < seq)
    }

    /// Notes that a broker's latest orphans end by a transaction.
    pub fn end_by(&mut self, broker: BrokerId, last: Seq) {
        let end = self.ends.entry(broker).or_default();
        *end = last.max(*end);
    }

    /// Counts more orphans for a broker, which add nothing to the doubt about these streams.
    pub fn doubt_all_but(&mut self, broker: BrokerId, count: u64, streams: impl Iterator<Item = StreamKey>) {
        let sure = Vec::from_iter(streams.filter(|&stream| !self.is_in_doubt(stream)));
        let orphan_count = self.counts.get(&broker).unwrap_or(&0) + count;
        self.counts.insert(broker, orphan_count);
        for stream in sure {
            let beyond = self.uses.get(stream).map_or(0, |it| it.beyond);
            self.uses.insert(stream, Use { orphan_count, beyond });
        }
    }

    /// Whether a stream may have been used by orphans, and was not used since.
    pub fn is_in_doubt(&self, stream: StreamKey) -> bool {
        let is_later = |&count| self.uses.get(stream).is_none_or(|it| it.orphan_count < count);
        self.counts.get(&stream.broker()).is_some_and(is_later)
    }

    /// Whether a stream is in doubt, and is known to have been opened by an orphan.
    pub fn has_opened(&self, stream: &StreamId) -> bool {
        !self.counts.is_empty()
            && self.is_in_doubt(StreamKey::of(stream))
            && [stream.short_hash(), StreamId::any_of(stream.broker).short_hash()]
                .iter()
                .any(|hash| self.opened.get(hash.cast_unsigned()).is_some())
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
        let is_orphan = |transaction| {
            let (place, bits) = locate(&transaction);
            self.words.get(place).is_some_and(|word| word & bits == bits)
        };
        !self.words.is_empty() && transactions.iter().next().is_some_and(is_orphan)
    }
}

#[test]
fn among_a_million_none_is_missed_and_few_others_are_taken_for_one() {
    use keelhaul_clearing::{Date, Operation};
    let numbered = |number: u32| Transaction {
        by: BrokerId((number % 1_000) as u16),
        operation: Operation::SetDate { date: Date((number / 1_000) as _) },
    };
    let mut orphans = Orphans::default();
    (0..1_000_000).for_each(|number| orphans.add(&numbered(number)));
    let is_refused =
        |number: &u32| orphans.may_repeat(StreamKey::default(), 1, &[numbered(*number)].iter().collect());
    assert_eq!((0..1_000_000).filter(is_refused).count(), 1_000_000);
    let mistaken = (1_000_000..2_000_000).filter(is_refused).count();
    println!("{mistaken} of a million others are taken for orphans");
    assert!(mistaken < 200);
}
