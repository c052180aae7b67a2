//! The legs of one bundle of the tail, by account.
//!
//! Every statement goes through the whole tail, and the busiest accounts are in every bundle. With this, a bundle is
//! decoded for the first statement alone.

use keelhaul_clearing::{AccountId, AssetId, Seq, SettledLeg, Terms};
use keelhaul_protocol::history::ExecutedBundle;

const FILTER_WORDS: usize = 32;

#[derive(Debug)]
pub(crate) struct LegsByAccount {
    /// A bit for each account's hash. It spares most statements the search, in which every step would miss the cache.
    filter: [u64; FILTER_WORDS],
    legs: Vec<(Seq, SettledLeg)>,
    /// Each account with the place of each of its legs, in order.
    places: Vec<(AccountId, u32)>,
}

fn locate(account: AccountId) -> (usize, u64) {
    let hash = account.0.wrapping_mul(0x9e37_79b9) as usize >> 21;
    (hash / 64 % FILTER_WORDS, 1 << (hash % 64))
}

impl LegsByAccount {
    pub fn new(bundle: &ExecutedBundle, terms: impl Fn(AssetId) -> Option<Terms>) -> Self {
        let (mut filter, mut legs, mut places) = ([0; FILTER_WORDS], Vec::new(), Vec::new());
        for entry in bundle.entries() {
            entry.for_each_leg(&terms, |leg| {
                places.extend(leg.accounts().map(|account| (account, legs.len() as u32)));
                legs.push((entry.seq, leg));
            });
        }
        places.sort_unstable();
        places.dedup();
        legs.shrink_to_fit();
        places.iter().map(|&(account, _)| locate(account)).for_each(|(word, bit)| filter[word] |= bit);
        Self { filter, legs, places }
    }

    /// In order.
    pub fn of(&self, account: AccountId) -> impl Iterator<Item = (Seq, SettledLeg)> {
        let (word, bit) = locate(account);
        let legs = (self.filter[word] & bit != 0).then(|| self.between(account, account));
        legs.into_iter().flatten().map(|(_, leg)| leg)
    }

    /// Each account from `first` to `last` with each of its legs, in order.
    pub fn between(
        &self,
        first: AccountId,
        last: AccountId,
    ) -> impl Iterator<Item = (AccountId, (Seq, SettledLeg))> {
        let later = self.places[self.places.partition_point(|&(account, _)| account < first)..].iter();
        later.take_while(move |it| it.0 <= last).map(|&(account, place)| (account, self.legs[place as usize]))
    }
}
