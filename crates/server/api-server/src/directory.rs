//! What a gateway must know of the state in order to show an entry: who carries each account, and each asset's terms.
//!
//! Blocks have [`Named`] most of those brokers, and a feed's page has nearly all of both. A resolver is asked for the rest.
//!
//! Terms never change, and an account's broker only by one of the [`Moves`]. So whatever a resolver has said stays of
//! use, once the moves up to that moment are known. There may be too many accounts to keep them all, so their brokers
//! are only cached here, and each stretch of entries keeps its own [`Carriers`].

mod named;

use std::ops::RangeInclusive;

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Seq, Status, Terms};
use keelhaul_protocol::history::{Entry, Move};
use parking_lot::{RwLock, RwLockReadGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::task::yield_now;

pub use self::named::Named;
use crate::{entries::QUICK_PARTIES_MAX, moves::Moves};

/// The cache has 4,194,304 places, in 32 MiB of which a small venue touches little.
const CACHE_BITS: u32 = 22;

/// A first account, and how many there are from that one on.
pub type Accounts = (AccountId, u32);

/// What is known so far.
#[derive(smart_default::SmartDefault)]
pub struct Known {
    /// Each account has one place. That holds its id in the low half and 1 more than its broker in the high, or else 0.
    #[default(vec![0; 1 << CACHE_BITS])]
    cache: Vec<u64>,
    /// Cash has no terms.
    terms: FxHashMap<AssetId, Option<Terms>>,
    pub moves: Moves,
}

/// Neighbours stay together, but no stride of ids maps to few places.
fn cache_place(AccountId(id): AccountId) -> usize {
    (((id >> 6).wrapping_mul(0x9e37_79b9) >> (32 - CACHE_BITS)) ^ (id & 63)) as usize
}

impl Known {
    fn cached(&self, account: AccountId) -> Option<BrokerId> {
        let word = self.cache[cache_place(account)];
        (word >> 32).checked_sub(1).filter(|_| word as u32 == account.0).map(|broker| BrokerId(broker as u16))
    }

    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        *self.terms.get(&asset)?
    }
}

/// The brokers of the accounts of some entries.
#[derive(Default)]
pub struct Carriers {
    named: Named,
    /// Consecutive other accounts of one broker, at whatever moment a resolver was asked. The range of an `issue` is mostly one run.
    runs: Vec<(Accounts, BrokerId)>,
}

impl Carriers {
    fn push(&mut self, account: AccountId, broker: BrokerId) {
        match self.runs.last_mut() {
            Some(((first, count), its))
                if *its == broker && account.0.checked_sub(first.0) == Some(*count) =>
            {
                *count += 1
            }
            _ => self.runs.push(((account, 1), broker)),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.runs.capacity() * size_of::<(Accounts, BrokerId)>() + self.named.size_bytes()
    }

    /// Who carried an account of one of the entries, after that entry.
    pub fn broker(&self, account: AccountId, entry: &Entry, known: &Known) -> Option<BrokerId> {
        if entry.may_precede_opening(account) {
            return None;
        }
        self.named.broker(account, entry.seq).or_else(|| known.moves.broker(account, entry.seq)).or_else(
            || {
                let &((first, count), broker) =
                    self.runs[..self.runs.partition_point(|run| run.0.0 <= account)].last()?;
                (account.0 - first.0 < count).then_some(broker)
            },
        )
    }
}

/// It is locked for writing only if there is news. A writer waits for readers that may have lost their cores, and
/// meanwhile every thread that serves calls waits for it.
#[derive(Default)]
pub struct Directory(RwLock<Known>);

impl Directory {
    pub fn known(&self) -> RwLockReadGuard<'_, Known> {
        self.0.read()
    }

    /// Keeps all the moves among some transactions, if those before them are known.
    pub fn add_moves(&self, span: RangeInclusive<Seq>, moves: impl Iterator<Item = Move>) {
        let mut moves = moves.peekable();
        if moves.peek().is_some() {
            self.0.write().moves.extend(span, moves);
        } else {
            self.known().moves.pass(&span);
        }
    }

    /// Keeps the terms of these assets. Those that are known stay, as entries that are at hand rely on them.
    pub fn add_terms(&self, terms: impl Iterator<Item = (AssetId, Option<Terms>)>) {
        let known = self.known();
        let new = Vec::from_iter(terms.filter(|(asset, _)| !known.terms.contains_key(asset)));
        drop(known);
        if !new.is_empty() {
            let known = &mut self.0.write().terms;
            new.into_iter().for_each(|(asset, terms)| _ = known.entry(asset).or_insert(terms));
        }
    }

    /// The assets that these entries moved, and whose terms are not known.
    pub fn unknown_assets(&self, entries: &[&Entry]) -> Vec<AssetId> {
        let known = self.known();
        let settled = entries.iter().filter(|entry| entry.outcome.status == Status::Ok);
        let moved = settled.flat_map(|entry| entry.transaction.movements()).map(|movement| movement.asset());
        let unknown: FxHashSet<_> = moved.filter(|asset| !known.terms.contains_key(asset)).collect();
        unknown.into_iter().collect()
    }

    /// What is `named` or cached of these entries' accounts, and the other accounts, in ranges of up to `range_max`.
    pub async fn cached_carriers(
        &self,
        entries: &[Entry<'_>],
        named: Named,
        range_max: u32,
    ) -> (Carriers, Vec<Accounts>) {
        let mut ranges = Vec::new();
        in_steps(
            entries,
            || self.known(),
            |known, entry| {
                if named.is_whole(entry.seq) {
                    return 0;
                }
                let mut range_count = 0;
                entry.for_each_party(
                    |asset| known.terms(asset),
                    |(first, count)| {
                        range_count += 1;
                        if count != 1 || named.broker(first, entry.seq).is_none() {
                            ranges.push((first, count));
                        }
                    },
                );
                range_count
            },
        )
        .await;
        ranges.sort_unstable_by_key(|&(first, _)| first);
        let (mut carriers, mut lacking, mut next) =
            (Carriers { named, runs: Vec::new() }, Vec::<Accounts>::new(), 0);
        in_steps(
            ranges,
            || self.known(),
            |known, (first, count)| {
                let end = (u64::from(first.0) + u64::from(count)).min(1 << 32);
                for account in (next.max(first.0.into())..end).map(|id| AccountId(id as u32)) {
                    match (known.cached(account), lacking.last_mut()) {
                        (Some(broker), _) => carriers.push(account, broker),
                        (None, Some((first, count)))
                            if account.0 - first.0 == *count && *count < range_max =>
                        {
                            *count += 1
                        }
                        (None, _) => lacking.push((account, 1)),
                    }
                }
                next = end.max(next);
                count as usize
            },
        )
        .await;
        (carriers, lacking)
    }

    /// Adds what a resolver has said of the accounts that were lacking, to their `carriers` and to the cache.
    pub async fn complete(
        &self,
        carriers: &mut Carriers,
        lacking: &[Accounts],
        brokers: &[Option<BrokerId>],
    ) {
        if lacking.is_empty() {
            return carriers.runs.shrink_to_fit();
        }
        let mut brokers = brokers.iter();
        in_steps(
            lacking,
            || self.0.write(),
            |known, &(first, count)| {
                for (account, &broker) in first.range(count).zip(&mut brokers) {
                    let Some(broker) = broker else { continue };
                    known.cache[cache_place(account)] =
                        (u64::from(broker.0) + 1) << 32 | u64::from(account.0);
                    carriers.push(account, broker);
                }
                count as usize
            },
        )
        .await;
        carriers.runs.sort_by_key(|&((first, _), _)| first);
        carriers.runs.shrink_to_fit();
    }
}

/// Visits items under a lock, but lets go of that and of the thread whenever `visit` has told of many accounts.
async fn in_steps<Item, Guard>(
    items: impl IntoIterator<Item = Item>,
    lock: impl Fn() -> Guard,
    mut visit: impl FnMut(&mut Guard, Item) -> usize,
) {
    let mut items = items.into_iter();
    let mut step = move || {
        let (mut guard, mut account_count) = (lock(), 0);
        items.any(|item| {
            account_count += visit(&mut guard, item);
            account_count > QUICK_PARTIES_MAX
        })
    };
    while step() {
        yield_now().await;
    }
}

#[cfg(test)]
pub fn issue(first: u32, count: u32) -> Entry<'static> {
    use keelhaul_clearing::{Amount, Operation, Outcome, Transaction};
    Entry {
        seq: Seq(1),
        note: Default::default(),
        time: Default::default(),
        date: Default::default(),
        transaction: Transaction {
            by: BrokerId::VENUE,
            operation: Operation::Issue {
                asset: AssetId(1),
                first: AccountId(first),
                count,
                amount: Amount(1),
            },
        },
        outcome: Outcome { status: Status::Ok, amount: Amount(0) },
        detail: None,
        reference: None,
    }
}

#[tokio::test]
async fn the_brokers_of_many_accounts_are_looked_up_and_kept_in_several_steps() {
    use futures_util::FutureExt;
    let (directory, brokers) = (Directory::default(), vec![Some(BrokerId(3)); 100_000]);
    let entries = Vec::from_iter((0..100).map(|place| issue(place * 1_000, 1_000)));
    assert!(directory.cached_carriers(&entries, Named::default(), 500).now_or_never().is_none());
    let (mut carriers, lacking) = directory.cached_carriers(&entries, Named::default(), 500).await;
    assert!(directory.complete(&mut Carriers::default(), &lacking, &brokers).now_or_never().is_none());
    directory.complete(&mut carriers, &lacking, &brokers).await;
    assert_eq!(carriers.runs, [((AccountId(0), 100_000), BrokerId(3))]);
}

#[tokio::test]
async fn entries_keep_their_brokers_when_other_accounts_take_their_places_in_the_cache() {
    let rival = (100..).find(|&id| cache_place(AccountId(id)) == cache_place(AccountId(0))).unwrap();
    let directory = Directory::default();
    let learn = async |entries: &[Entry], broker| {
        let (mut carriers, lacking) = directory.cached_carriers(entries, Named::default(), 4).await;
        directory.complete(&mut carriers, &lacking, &[Some(BrokerId(broker)); 9]).await;
        (carriers, Vec::from_iter(lacking.iter().map(|&(first, count)| (first.0, count))))
    };
    let entries = [issue(u32::MAX, 1), issue(3, 3), issue(0, 5)];
    let (carriers, asked) = learn(&entries, u16::MAX).await;
    assert_eq!(asked, [(0, 4), (4, 2), (u32::MAX, 1)]);
    assert_eq!(learn(&[issue(rival, 1)], 0).await.1, [(rival, 1)]);
    let brokers = [0, 5, 6].map(|id| carriers.broker(AccountId(id), &entries[0], &directory.known()));
    assert_eq!(brokers, [Some(BrokerId(u16::MAX)), Some(BrokerId(u16::MAX)), None]);
    assert_eq!(learn(&entries, u16::MAX).await.1, [(0, 1)]);
}
