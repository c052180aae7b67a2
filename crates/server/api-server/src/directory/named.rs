//! The brokers that some entries come with, from their blocks or from a feed's page.

use keelhaul_clearing::{AccountId, BrokerId, Seq};
use keelhaul_protocol::history::{Entry, ExecutedBundle};

/// Each holds for its own entry only, as an account may move with the next.
#[derive(Default)]
pub struct Named {
    first: Seq,
    /// Where each transaction's end in `brokers`.
    ends: Vec<u32>,
    /// Each entry's are in order of account.
    brokers: Vec<(AccountId, BrokerId)>,
    /// For each transaction, whether it is said to come with all its parties.
    are_whole: Vec<bool>,
}

impl Named {
    /// One that is yet to get entries from `first` on.
    pub fn starting_at(first: Seq) -> Self {
        Self { first, ..Self::default() }
    }

    /// Those of consecutive entries of these bundles.
    pub fn new(entries: &[Entry], bundles: &[ExecutedBundle]) -> Self {
        let first = entries.first().map_or(Seq(0), |entry| entry.seq);
        let lists = bundles.iter().flat_map(|bundle| (bundle.first.0..).zip(bundle.brokers.iter()));
        let (mut lists, mut named) =
            (lists.skip_while(|&(seq, _)| seq < first.0).peekable(), Self::starting_at(first));
        for entry in entries {
            if let Some((_, list)) = lists.next_if(|&(seq, _)| seq == entry.seq.0) {
                named.push(entry.seq, list.by_account(&entry.transaction), false);
            }
        }
        named
    }

    /// Adds those of a later entry.
    pub fn push(&mut self, seq: Seq, brokers: impl Iterator<Item = (AccountId, BrokerId)>, is_whole: bool) {
        let start = self.brokers.len();
        self.ends.resize((seq.0 - self.first.0) as usize, start as u32);
        self.are_whole.resize(self.ends.len(), false);
        self.are_whole.push(is_whole);
        self.brokers.extend(brokers);
        self.brokers[start..].sort_unstable();
        self.ends.push(self.brokers.len() as u32);
    }

    /// Who carried an account after an entry, if that one came with it.
    pub fn broker(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let place = seq.0.checked_sub(self.first.0)? as usize;
        let (end, start) =
            (*self.ends.get(place)?, place.checked_sub(1).map_or(0, |before| self.ends[before]));
        let own = &self.brokers[start as usize..end as usize];
        own.binary_search_by_key(&account, |&(named, _)| named).ok().map(|place| own[place].1)
    }

    /// Whether no other account of an entry need be looked up.
    pub fn is_whole(&self, seq: Seq) -> bool {
        seq.0.checked_sub(self.first.0).is_some_and(|place| self.are_whole.get(place as usize) == Some(&true))
    }

    pub fn size_bytes(&self) -> usize {
        self.are_whole.capacity()
            + self.ends.capacity() * size_of::<u32>()
            + self.brokers.capacity() * size_of::<(AccountId, BrokerId)>()
    }
}

#[tokio::test]
async fn no_resolver_is_asked_about_an_account_whose_broker_its_own_entry_names() {
    use keelhaul_clearing::Packed;

    use super::{Directory, issue};

    // The last names more brokers than it has accounts.
    let entries = Vec::from_iter((1..=4).map(|seq| Entry { seq: Seq(seq), ..issue(7 + seq as u32 / 4, 1) }));
    let brokers = Packed::from_parts(4, vec![1, 4, 1, 5, 1, 6, 2, 6, 6].into());
    let (bundle, directory) =
        (ExecutedBundle { brokers, ..ExecutedBundle::of(&entries) }, Directory::default());
    let named = Named::new(&entries[1..], &[bundle]);
    let (carriers, lacking) = directory.cached_carriers(&entries[1..], named, 100).await;
    assert_eq!(lacking, [(AccountId(8), 1)]);
    let carrier = |entry| carriers.broker(AccountId(7), entry, &directory.known()).map(|broker| broker.0);
    assert_eq!(Vec::from_iter(entries.iter().map(carrier)), [None, Some(5), Some(6), None]);
}
