//! What a gateway must know of the state in order to show an entry: who carries each account, and each asset's terms.
//!
//! Neither ever changes once it is set. So whatever a resolver has said is kept, and is true of every entry.

use std::sync::{RwLock, RwLockReadGuard};

use futures_util::future::try_join_all;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Operation, Seq, Status, Terms};
use keelhaul_protocol::{
    api::Failure,
    history::Entry,
    results::{Read, ReadResult},
};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::service::{Service, wrong_reply_kind};

/// Accounts are opened in ranges, so their neighbours are asked for along with them.
const PAGE_ACCOUNTS: u32 = 64;
/// Either keeps a resolver for well under a millisecond.
const READ_ACCOUNTS_MAX: usize = 8192;
const READ_ASSETS_MAX: usize = 2048;
const READS_AT_ONCE: usize = 8;

/// The broker of each of some consecutive accounts, as far as they were open when a resolver was last asked.
type Page = [Option<BrokerId>; PAGE_ACCOUNTS as usize];

/// What is known so far.
#[derive(Default)]
pub struct Known {
    /// A page in which no account is open is not kept, as anybody can name any number of those.
    pages: FxHashMap<u32, Box<Page>>,
    /// Cash has no terms.
    terms: FxHashMap<AssetId, Option<Terms>>,
}

impl Known {
    pub fn broker(&self, account: AccountId) -> Option<BrokerId> {
        self.pages.get(&(account.0 / PAGE_ACCOUNTS))?[(account.0 % PAGE_ACCOUNTS) as usize]
    }

    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        *self.terms.get(&asset)?
    }
}

#[derive(Default)]
pub struct Directory(RwLock<Known>);

const UNPOISONED: &str = "nothing panics while it changes the directory";

impl Directory {
    pub fn known(&self) -> RwLockReadGuard<'_, Known> {
        self.0.read().expect(UNPOISONED)
    }

    /// Learns the terms of every asset that these entries moved, and the broker of every account that they name or
    /// touch. They must be in order.
    pub async fn learn(&self, service: &Service, entries: &[Entry<'_>]) -> Result<(), Failure> {
        let Some(last) = entries.last().map(|entry| entry.seq) else { return Ok(()) };
        for assets in self.unknown_assets(entries).chunks(READ_ASSETS_MAX) {
            let (_, ReadResult::Assets(found)) =
                service.read(Read::Assets(assets.to_vec()), Some(last)).await?
            else {
                wrong_reply_kind()
            };
            assert_eq!(found.len(), assets.len(), "an asset that has moved is listed");
            let terms = found
                .into_iter()
                .map(|(asset, record)| (asset, record.listing.security.map(|it| it.terms())));
            self.0.write().expect(UNPOISONED).terms.extend(terms);
        }
        // A transaction that failed may name any accounts at all. Asking for a page around each would let one broker
        // hold up every feed, so it is first found out which of them are open.
        let [mut open, doubtful] = self.unknown_accounts(entries);
        let doubtful = possibly_open(service, doubtful, last).await?;
        let found = brokers(service, &doubtful, 1, last).await?;
        open.extend(
            doubtful.into_iter().zip(found).filter_map(|(account, broker)| broker.and(Some(account))),
        );

        let pages: FxHashSet<_> = open.into_iter().map(|account| account.0 / PAGE_ACCOUNTS).collect();
        let firsts: Vec<_> = pages.into_iter().map(|page| AccountId(page * PAGE_ACCOUNTS)).collect();
        let found = brokers(service, &firsts, PAGE_ACCOUNTS, last).await?;
        for (first, brokers) in firsts.into_iter().zip(found.chunks(PAGE_ACCOUNTS as usize)) {
            let mut known = self.0.write().expect(UNPOISONED);
            let page = known.pages.entry(first.0 / PAGE_ACCOUNTS).or_insert_with(|| Box::new([None; _]));
            // Another caller may have been told of a later state meanwhile, in which more accounts are open.
            page.iter_mut().zip(brokers).for_each(|(known, &found)| *known = known.or(found));
        }
        Ok(())
    }

    fn unknown_assets(&self, entries: &[Entry]) -> Vec<AssetId> {
        let known = self.known();
        let settled = entries.iter().filter(|entry| entry.outcome.status == Status::Ok);
        let moved = settled.flat_map(|entry| entry.transaction.movements()).map(|movement| movement.asset());
        let unknown: FxHashSet<_> = moved.filter(|asset| !known.terms.contains_key(asset)).collect();
        unknown.into_iter().collect()
    }

    /// The accounts whose brokers are not known: those that must be open, and those that need not be.
    fn unknown_accounts(&self, entries: &[Entry]) -> [Vec<AccountId>; 2] {
        let (known, mut unknown) = (self.known(), [Vec::new(), Vec::new()]);
        for entry in entries {
            let is_doubtful = entry.outcome.status != Status::Ok;
            let accounts = &mut unknown[usize::from(is_doubtful)];
            for_each_account(entry, &known, |account| {
                // One open account stands for its page, which spares listing the thousand of an `issue`.
                let page = |account: &AccountId| account.0 / PAGE_ACCOUNTS;
                let is_listed = !is_doubtful && accounts.last().map(page) == Some(page(&account));
                if !is_listed && known.broker(account).is_none() {
                    accounts.push(account);
                }
            });
        }
        unknown
    }
}

/// Thins out a list of accounts that is too long for one read. None that is open after that transaction is lost.
///
/// One broker's failing groups can name millions a second, which is more than could be asked about even singly.
async fn possibly_open(
    service: &Service,
    mut accounts: Vec<AccountId>,
    after: Seq,
) -> Result<Vec<AccountId>, Failure> {
    if accounts.len() > READ_ACCOUNTS_MAX {
        let (_, ReadResult::OpenRanges(ranges)) = service.read(Read::OpenRanges, Some(after)).await? else {
            wrong_reply_kind()
        };
        accounts.retain(|account| {
            let place = ranges.partition_point(|(_, last)| last < account);
            ranges.get(place).is_some_and(|(first, _)| first <= account)
        });
        accounts.sort_unstable();
        accounts.dedup();
    }
    Ok(accounts)
}

/// The brokers of `count` accounts from each of these on, after some transaction or later.
async fn brokers(
    service: &Service,
    firsts: &[AccountId],
    count: u32,
    after: Seq,
) -> Result<Vec<Option<BrokerId>>, Failure> {
    let read = |firsts: &[AccountId]| {
        service.read(Read::Brokers(firsts.iter().map(|&first| (first, count)).collect()), Some(after))
    };
    let mut brokers = Vec::new();
    for firsts in firsts.chunks(READS_AT_ONCE * READ_ACCOUNTS_MAX / count as usize) {
        for (_, found) in try_join_all(firsts.chunks(READ_ACCOUNTS_MAX / count as usize).map(read)).await? {
            let ReadResult::Brokers(found) = found else { wrong_reply_kind() };
            brokers.extend(found);
        }
    }
    Ok(brokers)
}

/// Gives `visit` each account that an entry names, or that one of its legs touches, perhaps more than once.
pub fn for_each_account(entry: &Entry, known: &Known, mut visit: impl FnMut(AccountId)) {
    entry.transaction.named_accounts().flat_map(|(first, count)| first.range(count)).for_each(&mut visit);
    // An issue's legs touch only the accounts that it names, and there may be a thousand.
    if !matches!(entry.transaction.operation, Operation::Issue { .. }) {
        entry.for_each_leg(|asset| known.terms(asset), |leg| leg.accounts().for_each(&mut visit));
    }
}
