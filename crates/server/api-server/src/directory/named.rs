//! The brokers that the blocks of some entries name.

use keelhaul_clearing::{AccountId, BrokerId, Seq};
use keelhaul_protocol::history::{Entry, ExecutedBundle};

/// Each holds for its own entry only, as an account may move with the next.
#[derive(Default)]
pub struct Named {
    first: Seq,
    /// Where each entry's begin in `brokers`, and where the last one's end.
    bounds: Vec<u32>,
    brokers: Vec<(AccountId, BrokerId)>,
}

impl Named {
    /// Those of consecutive entries of these bundles.
    pub fn new(entries: &[Entry], bundles: &[ExecutedBundle]) -> Self {
        let first = entries.first().map_or(Seq(0), |entry| entry.seq);
        let lists = bundles.iter().flat_map(|bundle| (bundle.first.0..).zip(bundle.brokers.iter()));
        let mut lists = lists.skip_while(|&(seq, _)| seq < first.0).peekable();
        let (mut bounds, mut brokers) = (vec![0], Vec::with_capacity(2 * entries.len()));
        for entry in entries {
            if let Some((_, list)) = lists.next_if(|&(seq, _)| seq == entry.seq.0) {
                brokers.extend(list.by_account(&entry.transaction));
            }
            bounds.push(brokers.len() as u32);
        }
        Self { first, bounds, brokers }
    }

    /// Who carried an account after an entry, if that one's block says so.
    pub fn broker(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let &[start, end] = self.bounds.get(seq.0.checked_sub(self.first.0)? as usize..)?.first_chunk()?;
        let own = &self.brokers[start as usize..end as usize];
        own.iter().find(|&&(named, _)| named == account).map(|&(_, broker)| broker)
    }

    pub fn size_bytes(&self) -> usize {
        self.bounds.capacity() * size_of::<u32>()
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
