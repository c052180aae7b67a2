//! The legs of one bundle of the tail, by account. Each page of the whole book needs a few of every bundle's.

use keelhaul_clearing::{AccountId, AssetId, Seq, SettledLeg, Terms};
use keelhaul_protocol::history::ExecutedBundle;

#[derive(Debug)]
pub(crate) struct LegsByAccount {
    legs: Vec<(Seq, SettledLeg)>,
    /// Each account with the place of each of its legs, in order.
    places: Vec<(AccountId, u32)>,
}

impl LegsByAccount {
    pub fn new(bundle: &ExecutedBundle, terms: impl Fn(AssetId) -> Option<Terms>) -> Self {
        let (mut legs, mut places) = (Vec::new(), Vec::new());
        for entry in bundle.entries() {
            entry.for_each_leg(&terms, |leg| {
                places.extend(leg.accounts().map(|account| (account, legs.len() as u32)));
                legs.push((entry.seq, leg));
            });
        }
        places.sort_unstable();
        places.dedup();
        legs.shrink_to_fit();
        Self { legs, places }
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
