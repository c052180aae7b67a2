//! The legs of one bundle of the tail, by account.
//!
//! Every statement goes through the whole tail. Most accounts are in few bundles, and a plain list of each bundle's accounts
//! finds those. The busiest are in all, so a bundle's legs are sorted once, for the first statement that needs any.

use keelhaul_clearing::{AccountId, AssetId, Movement, Operation, Seq, SettledLeg, Terms, for_each_leg};
use keelhaul_protocol::history::ExecutedBundle;

/// The accounts of a bundle's legs and a few more, in no order and with some repeats.
#[derive(Debug)]
pub(crate) struct Touched(Box<[AccountId]>);

impl Touched {
    /// A trade's legs name each of its accounts again.
    const REPEATS_WITHIN: usize = 3;

    pub fn new(bundle: &ExecutedBundle, terms: impl Fn(AssetId) -> Option<Terms>) -> Self {
        let mut accounts = Vec::with_capacity(3 * bundle.outcomes.len());
        accounts.push(AccountId::FEES);
        let mut details = bundle.particulars.details.iter().peekable();
        for (place, (transaction, outcome)) in
            (0..).zip(bundle.transactions.iter().zip(bundle.outcomes.iter()))
        {
            let detail = details.next_if(|&(of, _)| of == place).map(|(_, detail)| detail);
            let mut add = |account| {
                if !accounts[accounts.len().saturating_sub(Self::REPEATS_WITHIN)..].contains(&account) {
                    accounts.push(account);
                }
            };
            match (&transaction.operation, &detail) {
                // No issuer takes part in these, and to look up terms would take most of the time.
                (Operation::Move(plain @ (Movement::Transfer { .. } | Movement::Trade { .. })), None) => {
                    plain.accounts().for_each(add)
                }
                _ => for_each_leg(&transaction, outcome, detail.as_ref(), &terms, |leg| {
                    leg.accounts().for_each(&mut add)
                }),
            }
        }
        Self(accounts.into())
    }

    pub fn accounts(&self) -> &[AccountId] {
        &self.0
    }

    /// It never stops early, so that the compiler compares many at once.
    pub fn has(&self, account: AccountId) -> bool {
        self.0.iter().fold(false, |is_found, &it| is_found | (it == account))
    }
}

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

    /// In order.
    pub fn of(&self, account: AccountId) -> impl Iterator<Item = (Seq, SettledLeg)> {
        self.between(account, account).map(|(_, leg)| leg)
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
