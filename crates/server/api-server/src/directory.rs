//! What a gateway must know of the state in order to show an entry: who carries each account, and each asset's terms.
//!
//! Terms never change, and an account's broker only by one of the [`Moves`]. So whatever a resolver has said is kept,
//! once the moves up to that moment are known.

use std::ops::RangeInclusive;

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Operation, Seq, Status, Terms};
use keelhaul_protocol::history::{Audience, Entry, Move};
use parking_lot::{RwLock, RwLockReadGuard};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::moves::Moves;

/// Accounts are opened in ranges, so their neighbours are asked for along with them.
pub const PAGE_ACCOUNTS: u32 = 64;

/// The broker of each of some consecutive accounts, as far as they were open when a resolver was last asked.
type Page = [Option<BrokerId>; PAGE_ACCOUNTS as usize];

/// What is known so far.
#[derive(Default)]
pub struct Known {
    /// A page in which no account is open is not kept.
    pages: FxHashMap<u32, Box<Page>>,
    /// Cash has no terms.
    terms: FxHashMap<AssetId, Option<Terms>>,
    pub moves: Moves,
}

impl Known {
    /// Who carried an account of an entry's, after that entry.
    pub fn broker(&self, account: AccountId, entry: &Entry) -> Option<BrokerId> {
        if entry.names_unopened(account) {
            return None;
        }
        self.moves.broker(account, entry.seq).or_else(|| self.broker_when_asked(account))
    }

    fn broker_when_asked(&self, account: AccountId) -> Option<BrokerId> {
        self.pages.get(&(account.0 / PAGE_ACCOUNTS))?[(account.0 % PAGE_ACCOUNTS) as usize]
    }

    pub fn terms(&self, asset: AssetId) -> Option<Terms> {
        *self.terms.get(&asset)?
    }
}

#[derive(Default)]
pub struct Directory(RwLock<Known>);

impl Directory {
    pub fn known(&self) -> RwLockReadGuard<'_, Known> {
        self.0.read()
    }

    /// Keeps all the moves among some transactions, if those before them are known.
    pub fn add_moves(&self, span: RangeInclusive<Seq>, moves: impl Iterator<Item = Move>) {
        self.0.write().moves.extend(span, moves);
    }

    /// Keeps the terms of these assets.
    pub fn add_terms(&self, terms: impl Iterator<Item = (AssetId, Option<Terms>)>) {
        self.0.write().terms.extend(terms);
    }

    /// Keeps the brokers of the page of accounts that begins with `first`.
    pub fn add_page(&self, first: AccountId, brokers: &[Option<BrokerId>]) {
        let mut known = self.0.write();
        let page = known.pages.entry(first.0 / PAGE_ACCOUNTS).or_insert_with(|| Box::new([None; _]));
        // Another caller may have been told of a later state meanwhile, in which more accounts are open.
        page.iter_mut().zip(brokers).for_each(|(known, &found)| *known = known.or(found));
    }

    /// The assets that these entries moved, and whose terms are not known.
    pub fn unknown_assets(&self, entries: &[Entry]) -> Vec<AssetId> {
        let known = self.known();
        let settled = entries.iter().filter(|entry| entry.outcome.status == Status::Ok);
        let moved = settled.flat_map(|entry| entry.transaction.movements()).map(|movement| movement.asset());
        let unknown: FxHashSet<_> = moved.filter(|asset| !known.terms.contains_key(asset)).collect();
        unknown.into_iter().collect()
    }

    /// The accounts whose brokers are not known: those that must be open, and those that need not be.
    pub fn unknown_accounts(&self, entries: &[Entry]) -> [Vec<AccountId>; 2] {
        let (known, mut unknown) = (self.known(), [Vec::new(), Vec::new()]);
        for entry in entries {
            let is_doubtful = entry.outcome.status != Status::Ok;
            let accounts = &mut unknown[usize::from(is_doubtful)];
            for_each_account(entry, &known, |account| {
                // One open account stands for its page, which spares listing the thousand of an `issue`.
                let page = |account: &AccountId| account.0 / PAGE_ACCOUNTS;
                let is_listed = !is_doubtful && accounts.last().map(page) == Some(page(&account));
                if !is_listed && known.broker(account, entry).is_none() && !entry.names_unopened(account) {
                    accounts.push(account);
                }
            });
        }
        unknown
    }
}

/// Gives `visit` each account whose broker sees an entry as a party to it, perhaps more than once.
pub fn for_each_account(entry: &Entry, known: &Known, mut visit: impl FnMut(AccountId)) {
    if entry.audience() != Audience::Parties {
        return;
    }
    entry.transaction.named_accounts().flat_map(|(first, count)| first.range(count)).for_each(&mut visit);
    entry.other_parties().iter().copied().for_each(&mut visit);
    // An issue's legs touch only the accounts that it names, and there may be a thousand.
    if !matches!(entry.transaction.operation, Operation::Issue { .. }) {
        entry.for_each_leg(|asset| known.terms(asset), |leg| leg.accounts().for_each(&mut visit));
    }
}
