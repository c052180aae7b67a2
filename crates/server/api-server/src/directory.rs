//! What a gateway must know of the state in order to show an entry: who carries each account, and each asset's terms.
//!
//! Neither ever changes once it is set. So whatever a resolver has said is kept, and is true of every entry.

use std::sync::{RwLock, RwLockReadGuard};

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
const READ_PAGES_MAX: usize = 128;
const READ_ASSETS_MAX: usize = 2048;

struct Page {
    brokers: Box<[Option<BrokerId>]>,
    /// The accounts that have no broker here were not open after this transaction.
    as_of: Seq,
}

/// What is known so far.
#[derive(Default)]
pub struct Known {
    /// A page in which no account is open is not kept, as anybody can name any number of those.
    pages: FxHashMap<u32, Page>,
    /// Cash has no terms.
    terms: FxHashMap<AssetId, Option<Terms>>,
}

impl Known {
    pub fn broker(&self, account: AccountId) -> Option<BrokerId> {
        self.pages.get(&(account.0 / PAGE_ACCOUNTS))?.brokers[(account.0 % PAGE_ACCOUNTS) as usize]
    }

    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        *self.terms.get(&asset)?
    }

    fn knows(&self, account: AccountId, seq: Seq) -> bool {
        let page = self.pages.get(&(account.0 / PAGE_ACCOUNTS));
        page.is_some_and(|page| {
            page.as_of >= seq || page.brokers[(account.0 % PAGE_ACCOUNTS) as usize].is_some()
        })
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
        for pages in self.unknown_pages(entries).chunks(READ_PAGES_MAX) {
            let ranges = pages.iter().map(|page| (AccountId(page * PAGE_ACCOUNTS), PAGE_ACCOUNTS)).collect();
            let (as_of, ReadResult::Brokers(found)) = service.read(Read::Brokers(ranges), Some(last)).await?
            else {
                wrong_reply_kind()
            };
            let mut known = self.0.write().expect(UNPOISONED);
            for (&number, brokers) in pages.iter().zip(found.chunks(PAGE_ACCOUNTS as usize)) {
                // Another caller may have been told of a later state meanwhile.
                let is_news = known.pages.get(&number).is_none_or(|page| page.as_of < as_of);
                if is_news && brokers.iter().any(Option::is_some) {
                    known.pages.insert(number, Page { brokers: brokers.into(), as_of });
                }
            }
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

    fn unknown_pages(&self, entries: &[Entry]) -> Vec<u32> {
        let (known, mut unknown) = (self.known(), FxHashSet::default());
        for entry in entries {
            for_each_account(entry, &known, |account| {
                if !known.knows(account, entry.seq) {
                    unknown.insert(account.0 / PAGE_ACCOUNTS);
                }
            });
        }
        unknown.into_iter().collect()
    }
}

/// Gives `visit` each account that an entry names, or that one of its legs touches, perhaps more than once.
pub fn for_each_account(entry: &Entry, known: &Known, mut visit: impl FnMut(AccountId)) {
    entry.transaction.named_accounts().flat_map(|(first, count)| first.range(count)).for_each(&mut visit);
    // An issue's legs touch only the accounts that it names, and there may be a thousand.
    if !matches!(entry.transaction.operation, Operation::Issue { .. }) {
        entry.for_each_leg(|asset| known.terms(asset), |leg| leg.accounts().for_each(&mut visit));
    }
}
