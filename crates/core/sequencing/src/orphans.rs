//! The *orphans*: transactions that a recovery took from the base ledger, which does not say what streams they were on.
//!
//! A stream that was last used among them expects too low a number, and a resend would be applied a second time. Nobody
//! knows which streams those are, and even one that seems new may be one. But such a resend begins with an orphan, so a
//! request is refused if it does, until its stream has passed every number that the gap can have used.
//!
//! The orphans are kept in a Bloom filter, of which only the words that are not zero take room. However many there are,
//! it stays under 80 MB and misses none. It only takes more and more other transactions for orphans.

use keelhaul_clearing::{Packed, Transaction};

use crate::{StreamKey, paged_map::PagedMap};

const WORD_COUNT: u32 = 1 << 23;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Orphans {
    pub words: PagedMap<u32, u32>,
    /// Each stream that was used after the last orphan, with a number of it that no orphan can have reached.
    pub used_since: PagedMap<StreamKey, u64>,
    pub count: u64,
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
        (self.used_since, self.count) = (PagedMap::default(), self.count + 1);
    }

    /// Notes a use of a stream that expected `next`.
    pub fn note_used(&mut self, stream: StreamKey, next: u64) {
        if self.count > 0 && self.used_since.get(stream).is_none() {
            self.used_since.insert(stream, next + self.count);
        }
    }

    /// Whether a request that has the number which its stream expects may have been applied all the same.
    pub fn may_repeat(&self, stream: StreamKey, number: u64, transactions: &Packed<Transaction>) -> bool {
        self.used_since.get(stream).is_none_or(|beyond| number < beyond) && self.has_first_of(transactions)
    }

    /// Whether a request begins with an orphan.
    pub fn has_first_of(&self, transactions: &Packed<Transaction>) -> bool {
        let is_orphan = |transaction| {
            let (place, bits) = locate(&transaction);
            self.words.get(place).is_some_and(|word| word & bits == bits)
        };
        self.count > 0 && transactions.iter().next().is_some_and(is_orphan)
    }
}

#[test]
fn among_a_million_none_is_missed_and_few_others_are_taken_for_one() {
    use keelhaul_clearing::{BrokerId, Date, Operation};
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
